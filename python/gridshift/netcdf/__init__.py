"""Writes a result as CF NetCDF4 files (journal 147). It needs `gridshift[netcdf]`.

    the nodes ──► a hidden Zarr result ── block by block ──► hidden files ── publish ──► NAME.nc

Only one process can write a NetCDF file, so the client does, once the job has committed.
"""
