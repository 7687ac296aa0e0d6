"""The processor time of a box of 1% of the cells, and of the globe, from the local cache.

Prints the nodes' seconds for each, in alternating runs, and their ratio (journal 1462).
"""

import argparse
import itertools
import statistics
import tempfile
from pathlib import Path

import numpy as np
import psutil
import xarray as xr
import zarr

from bench.common import fields
from support import Cluster

GRID = (721, 1440)
REGIONS = {"globe": np.s_[0:721, 0:1440], "box": np.s_[150:222, 20:164]}
# The hours repeat this many fields, as hard links, so that the source takes little space.
DISTINCT_HOURS = 10


def write_source(store: Path, hours: int) -> np.ndarray:
    """Writes `t2m` with zstd, an hour to a chunk, and returns the fields that it repeats."""
    times = xr.date_range("2020", periods=hours, freq="h")
    xr.Dataset(coords={"time": times}).to_zarr(store, zarr_format=3, consolidated=False)
    array = zarr.open_group(store).create_array(
        "t2m",
        shape=(hours, *GRID),
        chunks=(1, *GRID),
        dtype="f4",
        fill_value=np.nan,
        dimension_names=["time", "lat", "lon"],
    )
    levels = np.stack([fields.levels(0, GRID, hour) for hour in range(DISTINCT_HOURS)])
    array[:DISTINCT_HOURS] = values = (levels * fields.STEP_K + fields.MIDDLE_K).astype("f4")
    for hour in range(DISTINCT_HOURS, hours):
        (chunk := store / f"t2m/c/{hour}/0/0").parent.mkdir(parents=True)
        chunk.hardlink_to(store / f"t2m/c/{hour % DISTINCT_HOURS}/0/0")
    return values


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=300, help="each takes 3 MB of the cache")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--work", help="where the source and the nodes' files are kept")
    options, numbers = parser.parse_args(), itertools.count()
    with tempfile.TemporaryDirectory(dir=options.work) as work, Cluster(Path(work)) as cluster:
        values = write_source(source := Path(work, "source"), options.hours)
        row = values[np.arange(options.hours) % DISTINCT_HOURS, REGIONS["box"][0].start]
        expected = np.quantile(row.astype("f8"), 0.9, axis=0)
        cache = f"--local-cache={options.hours * values[0].nbytes}"
        nodes = cluster.add(2, "--memory=2GiB", "--settle-time=0", cache)

        def processor_s() -> float:
            return sum(sum(psutil.Process(node.pid).cpu_times()[:4]) for node in nodes)

        def measure(rows: slice, columns: slice) -> float:
            dest, before_s = Path(work, f"result{next(numbers)}"), processor_s()
            cluster.run(
                *(source, dest, "--reduce=quantile:0.9", "--chunks=lat=75,lon=75"),
                *(
                    f"--isel=lat={rows.start}:{rows.stop}",
                    f"--isel=lon={columns.start}:{columns.stop}",
                ),
            )
            used_s = processor_s() - before_s
            found = xr.open_zarr(dest, chunks=None)["t2m"][REGIONS["box"][0].start - rows.start]
            np.testing.assert_array_equal(found, expected[columns])
            return round(used_s, 2)

        print("globe, until it is cached:", [measure(*REGIONS["globe"]) for _ in range(2)])
        runs = [[measure(*region) for region in REGIONS.values()] for _ in range(options.repeats)]
    globe_s, box_s = zip(*runs, strict=True)
    ratio = statistics.median(globe_s) / statistics.median(box_s)
    print(f"globe {globe_s}, box {box_s}: the box takes 1/{ratio:.1f}")


if __name__ == "__main__":
    main()
