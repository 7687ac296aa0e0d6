"""What an update reads and takes, after one day is appended to 45 years and one month is corrected.

python -m bench.speed.updates FOLDER [--grid 24] [--hours-a-chunk 24]
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
import zarr

import gridshift

HOURS = 24 * (16_437 + 40)
"""From 1980 to February 2025."""
BASE = slice("1991", "2020")
REQUESTS: dict[str, Callable[[Any], Any]] = {
    "daily mean": lambda x: x.resample(time="D").mean(),
    "monthly mean": lambda x: x.resample(time="MS").mean(),
    "station": lambda x: x.isel(lat=1, lon=2),
    "yearly p90": lambda x: x.resample(time="YS").quantile(0.9),
    "hot days": lambda x: (x.resample(time="D").max() > 300).resample(time="YS").sum(),
    "fixed base": lambda x: (x > x.sel(time=BASE).quantile(0.9, "time")).resample(time="YS").sum(),
    "mean": lambda x: x.mean("time"),
    "monthly climatology": lambda x: x.groupby("time.month").mean(),
    "daily climatology": lambda x: x.groupby("time.dayofyear").mean(),
    "daily cycle": lambda x: x.groupby("time.hour").mean(),
}


def values(hours: int, grid: int) -> np.ndarray:
    return 280 + 10 * np.random.default_rng().standard_normal((hours, grid, grid), dtype="f4")


def steps(hours: range, grid: int) -> xr.Dataset:
    times = xr.Variable("time", np.array(hours), {"units": "hours since 1980-01-01"})
    return xr.Dataset({"t2m": (("time", "lat", "lon"), values(len(hours), grid))}, {"time": times})


def run(source: Path, dest: Path, request: Callable[[Any], Any], *flags: str) -> str:
    request(gridshift.source(source)["t2m"]).plan().save(plan := source.with_name("plan.json"))
    command = ["gridshift", "run", source, dest, "--plan", plan, "--settle-time=0s", "--json"]
    began = time.monotonic()
    status = json.loads(subprocess.check_output([*command, *flags], stderr=subprocess.DEVNULL))
    computed = status["sub_shuffles"] - status["sub_shuffles_reused"]
    return (
        f"{time.monotonic() - began:.2f} s, {status['bytes_read'] / 1e6:.0f} MB, "
        f"{computed} of {status['sub_shuffles']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--grid", type=int, default=24)
    parser.add_argument("--hours-a-chunk", type=int, default=24)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.folder) as name:
        source, grid = Path(name) / "in.zarr", args.grid
        encoding = {"t2m": {"chunks": (args.hours_a_chunk, grid, grid)}}
        steps(range(HOURS), grid).to_zarr(source, encoding=encoding, consolidated=False)

        def update(name: str) -> str:
            return run(source, source.with_name(name), REQUESTS[name], "--update")

        rows = {name: [update(name), update(name)] for name in REQUESTS}
        zarr.open_array(source / "t2m").append(values(24, grid))
        zarr.open_array(source / "time").append(np.arange(HOURS, HOURS + 24))
        zarr.open_array(source / "t2m")[HOURS - 24 * 101 : HOURS - 24 * 71] = values(720, grid)
        print("| | First update | Nothing changed | Update | Plain run |\n" + "|---" * 5 + "|")
        for row, request in REQUESTS.items():
            rows[row] += [update(row), run(source, fresh := source.with_name("fresh"), request)]
            xr.testing.assert_identical(
                gridshift.open(source.with_name(row)), gridshift.open(fresh)
            )
            shutil.rmtree(fresh)
            print(f"| {row} | {' | '.join(rows[row])} |", flush=True)


if __name__ == "__main__":
    main()
