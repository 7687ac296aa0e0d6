"""The fixed cost of a job whose SOURCE and DEST are in an S3 that is 30 ms away.

Times a job of four chunks with and without the delay. The difference, over the delay, is the
number of round trips in a row. Then times two years of ERA5's grid against their reads alone.
Several builds are run alternately, and every answer is compared with NumPy's.
"""

import argparse
import contextlib
import itertools
import statistics
import tempfile
import time
import uuid
from collections import defaultdict
from pathlib import Path

import numpy as np
import xarray as xr

from bench.common.distant_store import DistantStore
from support import Cluster, S3Server, binary, gridshift

DELAY_MS = 30
REQUEST = ("--by=year", "--reduce=quantile:0.9", "--no-reuse")
SMALL_CASES = ("small", "cluster-in-bucket", "no-cluster")
STEPS_PER_YEAR = 24
SETTLE_TIME_S = 11
"""A file that has changed more recently is read twice."""


def write_source(path: Path, times, grid: tuple[int, int], steps_per_chunk: int) -> np.ndarray:
    """Writes random values, and returns the 90th percentile of each year."""
    values = np.random.default_rng().random((len(times), *grid), "f4")
    labels = {"time": times, "lat": np.arange(grid[0]) + 0.5, "lon": np.arange(grid[1]) + 0.5}
    encoding = {"t2m": {"chunks": (steps_per_chunk, *grid), "compressors": None}}
    xr.Dataset({"t2m": (tuple(labels), values)}, labels).to_zarr(
        path, encoding=encoding, consolidated=False
    )
    years = (values[times.year == year].astype("f8") for year in np.unique(times.year))
    return np.stack([np.quantile(year, 0.9, axis=0) for year in years])


class Bench:
    def __init__(self, work: Path, s3: S3Server, source_mb_s: int):
        self.work, self.s3, self.bucket, self.source_mb_s = work, s3, s3.bucket(), source_mb_s
        hours = xr.date_range("2019", periods=8760, freq="h")
        steps = xr.date_range("2019-01-02", "2020-12-30", periods=2 * STEPS_PER_YEAR).round("h")
        self.expected = {
            "small": write_source(s3.path(f"{self.bucket}/small"), hours, (20, 40), 2190),
            "globe": write_source(s3.path(f"{self.bucket}/globe"), steps, (721, 1440), 1),
        }
        time.sleep(SETTLE_TIME_S)

    @contextlib.contextmanager
    def distant(self, case: str, *conditions: str):
        """A store with these conditions, and the flags of a run on a cluster that reaches it."""
        location = f"{self.bucket}/{uuid.uuid4()}" if case == "cluster-in-bucket" else None
        with (
            DistantStore(f"--server={self.s3.host}:{self.s3.port}", *conditions) as store,
            tempfile.TemporaryDirectory(dir=self.work) as home,
            Cluster(Path(home), location, store.env()) as cluster,
        ):
            if case == "no-cluster":
                yield store, ()
                return
            cluster.add(1, "--memory=2GiB", "--threads=4")
            flags = (f"--cluster={cluster.location}",)
            self.run(store, "small", *flags)
            yield store, flags

    def run(self, store: DistantStore, source: str, *flags: str) -> tuple[float, int]:
        """The seconds of one job, and its requests that name DEST."""
        name = f"{uuid.uuid4().hex}.zarr"
        dest, began = f"{self.bucket}/{name}", time.time()
        gridshift("run", f"{self.bucket}/{source}", dest, *REQUEST, *flags, env=store.env())
        wall_s, log = time.time() - began, store.log(began)
        if "--sink" not in flags:
            with xr.open_zarr(self.s3.path(dest)) as result:
                found = result.t2m.values.reshape(self.expected[source].shape)
            np.testing.assert_array_equal(found, self.expected[source])
        return wall_s, sum(name in exchange.target for exchange in log)

    def small(self, case: str) -> dict[str, float]:
        with self.distant(case) as (store, flags):
            near_s, _ = self.run(store, "small", *flags)
        with self.distant(case, f"--delay-ms={DELAY_MS}") as (store, flags):
            far_s, requests = self.run(store, "small", *flags)
        trips = 1000 * (far_s - near_s) / DELAY_MS
        return {"wait_s": far_s, "round_trips": trips, "dest_requests": requests}

    def globe(self) -> dict[str, float]:
        conditions = (f"--delay-ms={DELAY_MS}", f"--total-mb-s={self.source_mb_s}")
        with self.distant("globe", *conditions) as (store, flags):
            flags += ("--chunks=time=year,lat=75,lon=75",)
            wait_s, requests = self.run(store, "globe", *flags)
        read_s = 2 * STEPS_PER_YEAR * 721 * 1440 * 4 / 1e6 / self.source_mb_s
        # Each of two years has 10 by 20 tiles, of values and of counts.
        return {"wait_s": wait_s, "over_reads": wait_s / read_s, "requests_a_file": requests / 800}


def describe(figures: dict[str, float]) -> str:
    return " ".join(f"{name}={value:.2f}" for name, value in figures.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--cases", nargs="+", default=[*SMALL_CASES, "globe"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--source-mb-s", type=int, default=50)
    options, runs = parser.parse_args(), defaultdict(list)
    with tempfile.TemporaryDirectory() as work, S3Server(Path(work)) as s3:
        bench = Bench(Path(work), s3, options.source_mb_s)
        builds = list(enumerate(options.builds))
        for _, case, (number, build) in itertools.product(
            range(options.repeats), options.cases, builds
        ):
            binary.BINARY = build
            figures = bench.globe() if case == "globe" else bench.small(case)
            runs[f"{case} #{number}"].append(figures)
            print(f"{case} #{number} {build}: {describe(figures)}", flush=True)
    medians = {
        name: {key: statistics.median(run[key] for run in own) for key in own[0]}
        for name, own in runs.items()
    }
    print("medians: " + "; ".join(f"{name} {describe(own)}" for name, own in medians.items()))


if __name__ == "__main__":
    main()
