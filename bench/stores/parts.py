"""Regions, levels and globes from a distant store and from files: time, requests and bytes.

Builds take turns, and every answer is compared with NumPy's. The last line has each case's median
time for each build (journal 4110).
"""

import argparse
import contextlib
import itertools
import random
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
import zarr

from bench.common import fields
from bench.common.distant_store import BUCKET, DistantStore, list_objects
from support import Cluster, binary

GRID = (721, 1440)
# The steps of an archive repeat the files of this many.
DISTINCT_STEPS = 4
BLOSC = zarr.codecs.BloscCodec(cname="lz4", shuffle="shuffle")
DISTANT = ("--delay-ms=30", "--connection-mb-s=90")
STORES = {"slow": (*DISTANT, "--total-mb-s=200", "--max-requests-per-s=500"), "wide": DISTANT}
COUNTRY = {"lat": slice(140, 172), "lon": slice(20, 64)}


class Layout(NamedTuple):
    steps: int
    levels: int
    chunks: dict[str, tuple[int, ...]]
    compressors: Any = BLOSC


LAYOUTS = {
    "blosc": Layout(480, 1, {"chunks": (1, 1, *GRID)}),
    "plain": Layout(240, 1, {"chunks": (1, 1, *GRID)}, None),
    "levels": Layout(12, 37, {"chunks": (1, 37, *GRID)}),
    "shards": Layout(480, 1, {"chunks": (1, 1, 25, 1440), "shards": (1, 1, 725, 1440)}),
    "small": Layout(480, 1, {"chunks": (1, 1, 181, 360)}),
}
# The store, the layout and the selection of each case.
CASES = {
    "country": ("slow", "blosc", COUNTRY),
    "level": ("slow", "levels", {"level": slice(20, 21)}),
    "shards": ("slow", "shards", {}),
    "globe": ("slow", "blosc", {}),
    "plain_country": ("slow", "plain", COUNTRY),
    "small_country": ("slow", "small", COUNTRY),
    "wide_country": ("wide", "blosc", COUNTRY),
    "wide_half": ("wide", "blosc", {"lat": slice(0, 500)}),
    "files_country": ("files", "blosc", COUNTRY),
    "files_globe": ("files", "blosc", {}),
    "files_shards": ("files", "shards", {}),
}
USUAL_CASES = list(CASES)[:4]


def write(store: Path, layout: Layout, seed: int) -> np.ndarray:
    """Writes `t`, whose later steps are hard links to the first, and returns those first steps."""
    hours = range(DISTINCT_STEPS)
    values = np.stack([fields.levels(seed, GRID, 700 * hour) for hour in hours])[:, None]
    values = (values * fields.STEP_K + fields.MIDDLE_K).astype("f4")
    values = values + np.arange(layout.levels, dtype="f4")[:, None, None]
    times = xr.date_range("2020", periods=layout.steps, freq="h")
    xr.Dataset(coords={"time": times}).to_zarr(store, zarr_format=3, consolidated=False)
    array = zarr.open_group(store).create_array(
        "t",
        shape=(layout.steps, *values.shape[1:]),
        dtype="f4",
        fill_value=np.nan,
        compressors=layout.compressors,
        dimension_names=["time", "level", "lat", "lon"],
        **layout.chunks,  # type: ignore[arg-type]
    )
    array[:DISTINCT_STEPS] = values
    for step in range(DISTINCT_STEPS, layout.steps):
        first = store / f"t/c/{step % DISTINCT_STEPS}"
        for file in filter(Path.is_file, first.rglob("*")):
            link = store / f"t/c/{step}" / file.relative_to(first)
            link.parent.mkdir(parents=True, exist_ok=True)
            link.hardlink_to(file)
    return values


def serve(source: Path, conditions: tuple[str, ...]) -> DistantStore:
    """Serves `source`, with each of its distinct files in memory once."""
    files = [path for path in source.rglob("*") if path.is_file()]
    by_inode = {path.stat().st_ino: path for path in files}
    chunks = {str(path.relative_to(source)): by_inode[path.stat().st_ino] for path in files}
    return DistantStore(list_objects(source, chunks), *conditions)


def run(case: str, source: Path, values: np.ndarray, options) -> dict[str, float]:
    kind, layout, selection = CASES[case]
    with contextlib.ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=source.parent)))
        store = stack.enter_context(serve(source, STORES[kind])) if kind in STORES else None
        cluster = stack.enter_context(Cluster(home, env=store.env() if store else {}))
        cluster.add(options.nodes, f"--memory={options.memory}", "--settle-time=0")
        request = [f"--isel={dim}={own.start}:{own.stop}" for dim, own in selection.items()]
        began = time.perf_counter()
        location = f"s3://{BUCKET}/source" if store else source
        cluster.run(location, home / "out", "--reduce=quantile:0.9", *request)
        figures = {"wall_s": time.perf_counter() - began}
        if store:
            log = [exchange for exchange in store.log() if "/t/c/" in exchange.target]
            figures["requests_per_step"] = len(log) / LAYOUTS[layout].steps
            figures["served_mb"] = sum(exchange.sent_bytes for exchange in log) / 1e6
        # Each distinct step is a quarter of all, so the 90th percentile is the greatest of them.
        steps = xr.DataArray(values, dims=["time", "level", "lat", "lon"]).isel(selection)
        found = xr.open_zarr(home / "out", chunks=None)["t"]
        np.testing.assert_array_equal(found.squeeze(), steps.max("time").squeeze())
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=USUAL_CASES)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--memory", default="2GiB", help="of each node")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--work", help="needs 1 GB")
    options, times = parser.parse_args(), defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.work) as work:
        layouts = {CASES[case][1] for case in options.cases}
        values = {name: write(Path(work, name), LAYOUTS[name], options.seed) for name in layouts}
        for case, _, (number, build) in itertools.product(
            options.cases, range(options.repeats), enumerate(options.builds)
        ):
            binary.BINARY, layout = build, CASES[case][1]
            figures = run(case, Path(work, layout), values[layout], options)
            times[f"{case}_s_{number}"].append(figures["wall_s"])
            shown = " ".join(f"{name}={value:.2f}" for name, value in figures.items())
            print(f"{case} build {number}: {shown}", flush=True)
    print("summary", *(f"{name}={statistics.median(own):.2f}" for name, own in times.items()))


if __name__ == "__main__":
    main()
