"""Ten users each repeat two hourly years at once, and another repeats all years among them.

All answers are in the result cache, so the time goes to listings and to checks of access. Prints
the waits, and what the store was asked for. The last line is a summary for programs to read.
"""

import argparse
import collections
import itertools
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr

from bench.common import fields
from bench.common.distant_store import BUCKET, DistantStore, list_objects
from bench.sharing.blame import kind_of
from bench.sharing.session import add_node
from support import Cluster, gridshift

FIRST_YEAR, GRID, POOL_CHUNKS, USERS = 1980, (8, 8), 1009, 10
SOURCE, FORMAT = f"s3://{BUCKET}/hourly", fields.FORMATS["none"]


class HourlyArchive:
    """Tiny chunks of one hour, each a random one of a pool."""

    def __init__(self, home: Path, years: range):
        chance = np.random.default_rng(0)
        self.times = np.arange(f"{years[0]}", f"{years.stop}", dtype="M8[h]")
        self.pool = chance.normal(size=(POOL_CHUNKS, *GRID)).astype("f4")
        self.members = chance.integers(POOL_CHUNKS, size=len(self.times))
        files = [home / f"member-{member}" for member in range(POOL_CHUNKS)]
        for file, values in zip(files, self.pool, strict=True):
            values.tofile(file)
        fields.write_metadata(home / "archive", FORMAT, GRID, self.times.astype("M8[ns]"), ["t2m"])
        chunks = {FORMAT.key(hour): files[member] for hour, member in enumerate(self.members)}
        self.store_option = list_objects(home / "archive", chunks)

    def check(self, result: Path, years: range):
        year_of = self.times.astype("M8[Y]").astype(int) + 1970
        each = (self.pool[self.members[year_of == year]].astype("f8") for year in years)
        expected = [np.quantile(values, 0.9, axis=0) for values in each]
        np.testing.assert_array_equal(xr.open_zarr(result)["t2m"], expected)


class Users:
    def __init__(self, archive: HourlyArchive, cluster: Cluster, store: DistantStore):
        self.archive, self.cluster, self.store = archive, cluster, store
        self._numbers = itertools.count()

    def run(self, years: range) -> tuple[float, Path]:
        dest, began = self.cluster.home / f"result-{next(self._numbers)}", time.time()
        request = (f"--sel=time={years[0]}..{years[-1]}", "--by=year", "--reduce=quantile:0.9")
        self.cluster.run(SOURCE, dest, "--var=t2m", f"--user={dest.name}", *request)
        return time.time() - began, dest

    def measure(self, name: str, requests: list[range]) -> list[float]:
        """Submits all `requests` at once, checks their answers, and returns their waits."""
        began = time.time()
        with ThreadPoolExecutor(len(requests)) as users:
            waits_s, results = zip(*users.map(self.run, requests), strict=True)
        kinds = collections.Counter(map(kind_of, self.store.log(began)))
        for result, years in zip(results, requests, strict=True):
            self.archive.check(result, years)
        print(f"{name}: {min(waits_s):.1f} to {max(waits_s):.1f} s, {dict(kinds)}", flush=True)
        return list(waits_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--years", type=int, default=45, help="at least 20")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--uniform-access", action="store_true", help="pass it to `allow`")
    parser.add_argument("--work", help="for the nodes' files and the results")
    options = parser.parse_args()
    years = range(FIRST_YEAR, FIRST_YEAR + options.years)
    pairs = [years[first : first + 2] for first in np.linspace(0, len(years) - 2, USERS, dtype=int)]
    with tempfile.TemporaryDirectory(dir=options.work) as home:
        archive = HourlyArchive(Path(home), years)
        conditions = ("--delay-ms=30", "--max-requests-per-s=5500")
        with (
            DistantStore(archive.store_option, *conditions) as store,
            Cluster(Path(home), env=store.env()) as cluster,
        ):
            for _ in range(options.nodes):
                add_node(cluster, "--memory=1GiB")
            policy = ["--uniform-access"] * options.uniform_access
            gridshift("allow", cluster.location, f"--read={SOURCE}", *policy, env=cluster.env)
            users, trials = Users(archive, cluster, store), range(options.repeats)
            users.measure("cold", [years])
            alike = [max(users.measure("the same two years", [pairs[-1]] * USERS)) for _ in trials]
            mixed = [users.measure("ten pairs and all years", [*pairs, years]) for _ in trials]
    two_s = statistics.median(max(waits_s[:-1]) for waits_s in mixed)
    all_s = statistics.median(waits_s[-1] for waits_s in mixed)
    print(f"summary same_two_years_s={statistics.median(alike):.1f} {two_s=:.1f} {all_s=:.1f}")


if __name__ == "__main__":
    main()
