"""Conservative regridding of hours from 0.25 to 1.5 degrees, against CDO and xESMF on Dask.

    python -m bench.speed.regrid [--hours N] [--xesmf PYTHON] [--folder DIR]

xESMF comes from conda-forge, so `--xesmf` names a Python that has it, with Dask and zarr. Each run
is a whole command, from stored input to a stored result. The peers are given their weights.
Gridshift runs both without them, and from a saved plan that has them.
"""

from __future__ import annotations

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import xarray as xr

import gridshift
from gridshift.engine.command import binary

XESMF = """
import sys, os, dask, numpy as np, xarray as xr, xesmf
source, scheduler, hours = sys.argv[1:]
if __name__ == "__main__":
    t2m, grid = xr.open_dataset(source, chunks={"time": int(hours)}).t2m, xr.open_dataset("grid.nc")
    known = "xesmf.nc" if os.path.exists("xesmf.nc") else None
    # The edges that xESMF would guess lie beyond the poles, whose rows then come out 2% too high.
    lat_b, lon_b = (90.125 - np.arange(722) / 4).clip(-90, 90), np.arange(1441) / 4 - 0.125
    cells = t2m.to_dataset().assign_coords(lat_b=lat_b, lon_b=lon_b)
    regridder = xesmf.Regridder(cells, grid, "conservative", weights=known)
    known or regridder.to_netcdf("xesmf.nc")
    with dask.config.set(scheduler=scheduler):
        regridder(t2m).to_dataset(name="t2m").to_zarr("out/result.zarr")
"""
PYTHON = "import gridshift; gridshift.source({!r}).t2m.regrid(1.5).to_zarr('out/result.zarr')"


def write_inputs(hours: int) -> None:
    """The same hours as Zarr with zstd, and as NetCDF with deflate, one hour to a chunk."""
    t2m = gridshift.source("synth://?years=2020..2020&grid=721x1440").t2m.isel(time=slice(hours))
    lat = xr.Variable("lat", np.linspace(90, -90, 721), {"units": "degrees_north"})
    lon = xr.Variable("lon", np.arange(1440) / 4, {"units": "degrees_east"})
    # CDO would make its weights anew for each step that has other missing values.
    t2m.fillna(280).assign_coords(lat=lat, lon=lon).to_zarr("in.zarr")
    packing = {"zlib": True, "complevel": 1, "chunksizes": (1, 721, 1440)}
    xr.open_zarr("in.zarr").drop_encoding().to_netcdf("in.nc", encoding={"t2m": packing})
    subprocess.run(["cdo", "-s", "-f", "nc", "const,0,global_1.5", "grid.nc"], check=True)
    subprocess.run(["cdo", "-s", "gencon,grid.nc", "in.nc", "cdo.nc"], check=True)
    gridshift.source("in.zarr").t2m.regrid(1.5).plan().save("plan.json")


def commands(xesmf: str | None) -> dict[str, list[str]]:
    remap = ["remap,grid.nc,cdo.nc", "in.nc", "out/result.nc"]
    threads = map(str, (1, len(os.sched_getaffinity(0))))
    named = {f"CDO -P {count}, in.nc": ["cdo", "-s", "-P", count, *remap] for count in threads}
    for source in ("in.nc", "in.zarr"):
        named[f"Gridshift, {source}"] = [binary(), "run", source, "out/result.zarr", "--regrid=1.5"]
        named[f"Gridshift, Python, {source}"] = [sys.executable, "-c", PYTHON.format(source)]
        saved = [binary(), "run", source, "out/result.zarr", "--plan=plan.json"]
        named[f"Gridshift, saved, {source}"] = saved
        for scheduler in ("threads", "processes") if xesmf else ():
            named[f"xESMF, {scheduler}, {source}"] = [str(xesmf), "peer.py", source, scheduler, "8"]
    return named


def timed(command: list[str]) -> tuple[float, np.ndarray]:
    shutil.rmtree("out", ignore_errors=True)
    os.mkdir("out")
    start = time.perf_counter()
    subprocess.run(command, check=True, capture_output=True)
    return time.perf_counter() - start, xr.load_dataset(next(Path("out").iterdir())).t2m.values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=2208)
    parser.add_argument("--xesmf")
    parser.add_argument("--folder")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        os.chdir(folder)
        # After the warm-up, every Python has its bytecode cached, as an installed one has.
        os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
        os.environ.setdefault("PYTHONPYCACHEPREFIX", os.path.abspath("bytecode"))
        Path("peer.py").write_text(XESMF)
        write_inputs(options.hours)
        expected = None
        for run in ("warm-up", 1, 2, 3):
            for name, command in commands(options.xesmf).items():
                wall_s, values = timed(command)
                expected = values if expected is None else expected
                error = abs(values - expected).max()
                assert error < (0.05 if name.startswith("xESMF") else 1e-4), error
                print(f"{run:>8} {name:28}{wall_s:7.2f} s, {error:.1e} K from CDO", flush=True)


if __name__ == "__main__":
    main()
