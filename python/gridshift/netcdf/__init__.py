"""Writes a result as CF NetCDF4 files (journals 147 and 1540). It needs `gridshift[netcdf]`.

    the nodes ──► a hidden Zarr result ── chunk by chunk ──► hidden files ── publish ──► NAME.nc

Only one process can write a NetCDF file, so the client does, once the job has committed.
The nodes compress the chunks.
"""
