"""A notebook's small questions: `compute` from memory, as a job, and in plain xarray.

Prints the median and the worst milliseconds of alternating runs. Every answer is checked.
The default input is 5 MB. `--grid 180x360 --hours 8760` asks the same of 2.3 GB.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import xarray as xr

import gridshift

QUESTIONS = [
    "x.mean('time')",
    "x.std('time')",
    "x.isel(time=0)",
    "x.isel(lat=10, lon=10)",
    "x.mean('lon')",
    "x.resample(time='D').mean()",
    "x.groupby('time.hour').mean()",
    "x.median('time')",
    "(x > 290).sum('time')",
    "x.weighted(np.cos(np.deg2rad(x.lat))).mean(['lat', 'lon'])",
    "(x - x.mean('time')).max('time')",
    "x.rolling(time=24).mean().max('time')",
]
SETTLE_TIME_S = 12
"""A file that has changed more recently is also checked by its contents."""


def write_input(folder: Path, options) -> Path:
    made = gridshift.source(f"synth://?years=2019..2019&grid={options.grid}&seed={options.seed}")
    maps = made.isel(time=slice(options.hours)).chunk(time=1, lat=-1, lon=-1)
    path, shape = folder / f"in.{options.format}", (1, *maps.t2m.shape[1:])
    if options.format == "nc":
        maps.compute().to_netcdf(path, encoding={"t2m": {"zlib": True, "chunksizes": shape}})
    else:
        maps.compute().to_zarr(path, zarr_format=2, encoding={"t2m": {"chunks": shape}})
    time.sleep(SETTLE_TIME_S)
    return path


def compare(question: str, path: Path, runs: int) -> list[str]:
    lazy = gridshift.source(path)

    def in_xarray():
        with xr.open_dataset(path) as opened:
            return eval(question, {"np": np, "x": opened.t2m}).compute()

    ways = [
        lambda: eval(question, {"np": np, "x": lazy.t2m}).compute(),
        lambda: eval(question, {"np": np, "x": lazy.t2m}).compute(temp_store=path.parent),
        in_xarray,
    ]
    times_ms = [[] for _ in ways]
    for _ in range(runs):
        answers = []
        for way, own in zip(ways, times_ms, strict=True):
            began = time.perf_counter()
            answers.append(way())
            own.append(1000 * (time.perf_counter() - began))
        xr.testing.assert_identical(answers[0], answers[1])
        xr.testing.assert_allclose(answers[0], answers[2], rtol=1e-3, atol=0.05)
    return [f"{statistics.median(own):.1f} ({max(own):.0f})" for own in times_ms]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("questions", nargs="*", default=QUESTIONS)
    parser.add_argument("--grid", default="50x100")
    parser.add_argument("--hours", type=int, default=240)
    parser.add_argument("--format", choices=["nc", "zarr"], default="nc")
    parser.add_argument("--runs", type=int, default=7)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        path = write_input(Path(folder), options)
        print("| Question | From memory | As a job | xarray |\n|---|---|---|---|")
        for question in options.questions:
            print("", f"`{question}`", *compare(question, path, options.runs), "", sep=" | ")


if __name__ == "__main__":
    main()
