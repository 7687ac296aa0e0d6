"""`t2m - 273.15` of 560 MB into NetCDF, alternately with xarray on Dask's threads and zarrs.

    python -m bench.speed.to_netcdf FOLDER [HOURS]

Gridshift syncs its file to the disk and xarray does not, so xarray is also timed with a sync.
"""

import os
import sys
import time
from pathlib import Path

import numcodecs
import numpy as np
import xarray as xr
import zarr

import gridshift
from bench.common.fields import MIDDLE_K, STEP_K, levels

GRID, RUNS = (180, 360), 3
PACKED = {"dtype": "int16", "scale_factor": 0.005, "_FillValue": -32768}
ENCODINGS = {
    "plain": {"zlib": False},
    "deflate": {"zlib": True, "complevel": 1},
    "packed": {"zlib": True, "complevel": 4, **PACKED},
}


def write_source(store: Path, hours: int) -> None:
    maps = [(levels(0, GRID, hour) * STEP_K + MIDDLE_K).astype("f4") for hour in range(hours)]
    times = {"time": xr.date_range("2019", periods=hours, freq="h")}
    encoding = {"t2m": {"chunks": (1, *GRID), "compressors": numcodecs.Blosc("lz4")}}
    data = xr.Dataset({"t2m": (("time", "lat", "lon"), np.stack(maps))}, times)
    data.to_zarr(store, zarr_format=2, encoding=encoding)
    time.sleep(11)  # Gridshift reads a file twice if it has just changed.


def main(folder: str, hours: str = "2160") -> None:
    source, ours, theirs = (Path(folder, name) for name in (f"{hours}.zarr", "a.nc", "b.nc"))
    if not source.exists():
        write_source(source, int(hours))
    for name, encoding in ENCODINGS.items():
        for _ in range(RUNS):
            marks = [time.perf_counter()]
            (gridshift.source(source).t2m - 273.15).to_netcdf(ours, encoding={"t2m": encoding})
            marks.append(time.perf_counter())
            with zarr.config.set({"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"}):
                celsius = xr.open_zarr(source, chunks={"time": 240}).t2m - 273.15
                celsius.to_netcdf(
                    theirs, engine="netcdf4", encoding={"t2m": encoding | chunked(encoding)}
                )
            marks.append(time.perf_counter())
            with theirs.open("rb") as file:
                os.fsync(file)
            seconds = np.diff([*marks, time.perf_counter()])
            with xr.open_dataarray(ours) as found, xr.open_dataarray(theirs) as expected:
                np.testing.assert_allclose(
                    found[::97], expected[::97], atol=0.0051 * (name == "packed")
                )
            print(
                f"{name}: Gridshift {seconds[0]:.2f} s, {ours.stat().st_size / 1e6:.0f} MB;",
                f"xarray {seconds[1]:.2f} s, synced {seconds[1:].sum():.2f} s,",
                f"{theirs.stat().st_size / 1e6:.0f} MB",
            )
            ours.unlink()
            theirs.unlink()


def chunked(encoding: dict) -> dict:
    """Without chunks that fit Dask's, the NetCDF library would compress each several times."""
    return {"chunksizes": (2, *GRID)} if encoding["zlib"] else {}


if __name__ == "__main__":
    main(*sys.argv[1:])
