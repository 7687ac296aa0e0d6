"""Times the main job, a rechunk, an update and an append, in a folder and on a local S3.

It measures the `gridshift` of the Python that runs it. To compare two releases, run it with the
environment of each in turn: python -m bench.speed.everyday FOLDER
"""

import argparse
import functools
import json
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

import gridshift as gs
from support import S3Server, gridshift

YEARLY_P90 = ("--by=year", "--reduce=quantile:0.9", "--chunks=time=year,lat=45,lon=90")
TWO_YEARS = "--sel=time=2019..2020"
SETTLED = "--settle-time=0s"


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return round(time.monotonic() - began, 2)


def measure(source: Path, home: str) -> dict[str, float]:
    def run(name: str, *request: str) -> Callable[[], object]:
        return functools.partial(gridshift, "run", source, f"{home}/{name}", *request, SETTLED)

    times = {
        "main job": seconds(run("p90.zarr", TWO_YEARS, *YEARLY_P90)),
        "rechunk": seconds(run("tiles.zarr", TWO_YEARS, "--chunks=time=year,lat=15,lon=30")),
    }
    (update := run("years.zarr", *YEARLY_P90, "--update"))()
    stored = zarr.open_array(source / "t2m")
    stored[-24:] = np.asarray(stored[-24:]) + 1
    times["update"] = seconds(update)
    require_equal(f"{home}/years.zarr", xr.open_zarr(source, consolidated=False).t2m)

    days = gs.source(source)["t2m"].resample(time="D").mean()
    days.sel(time=slice("2020-01", "2020-11")).to_zarr(f"{home}/days.zarr", progress=False)
    december = days.sel(time="2020-12")
    times["append"] = seconds(
        lambda: december.to_zarr(f"{home}/days.zarr", append_dim="time", progress=False)
    )
    for name in ("p90", "tiles", "days"):
        gridshift("verify", f"{home}/{name}.zarr")
    return times


def require_equal(updated: str, hours: xr.DataArray) -> None:
    cell = {"lat": 90, "lon": 7}
    expected = hours.sel(time="2020").isel(cell).quantile(0.9, "time")
    np.testing.assert_allclose(gs.open(updated).t2m.isel(cell)[-1], expected, 1e-6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="with room for 20 GB")
    with tempfile.TemporaryDirectory(dir=parser.parse_args().folder) as name:
        source = Path(name, "in.zarr")
        gridshift("synth", source, "--years=2017..2020", "--grid=180x360", "--chunks=time=24")
        with S3Server(Path(name)) as s3:
            os.environ.update(s3.env)
            times = {"folder": measure(source, name), "S3": measure(source, s3.bucket())}
    print(json.dumps(times))


if __name__ == "__main__":
    main()
