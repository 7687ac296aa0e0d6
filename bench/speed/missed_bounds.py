"""How often quantile bounds miss when the time to read a chunk depends on its values.

A year of one region is served from S3. A request takes longer for a larger object, and nights and
dry hours compress to almost nothing. In "warm-summer" the summer is served from a faster tier.
Name several binaries to compare them. Every answer is compared with NumPy's.
"""

import argparse
import itertools
import tempfile
from pathlib import Path

import numcodecs
import numpy as np
import xarray as xr
import zarr

from bench.common.distant_store import BUCKET, DistantStore, list_objects
from support import Cluster, binary

SIDE, HOURS = 512, np.arange(8760)
# Each hour has one of this many maps, so that the archive is small.
LEVELS = 128
# The link is ample, and each connection is slow.
CONDITIONS = ("--delay-ms=30", "--connection-mb-s=2")

SEASON, DAY = -np.cos(2 * np.pi * HOURS / 8760), -np.cos(2 * np.pi * HOURS / 24)
WEATHER = np.convolve(np.random.default_rng(7).normal(size=HOURS.size), np.hanning(72), "same") / 5
TEMPERATURE = 30 + 12 * SEASON + 4 * DAY + 3 * WEATHER + HOURS / 4000
FIELDS = {
    "temperature": TEMPERATURE,
    "warm-summer": TEMPERATURE,
    "sunshine": np.maximum(DAY + 0.3 * SEASON, 0),
    "rain": np.maximum(WEATHER - 0.3, 0) ** 2,
}


def write(folder: Path, series: np.ndarray) -> tuple[dict[str, Path], np.ndarray]:
    """Stores `series`, times a noise of its own in each cell. Returns the file of each chunk,
    and the first row."""
    time_labels = {"time": xr.date_range("2019", periods=HOURS.size, freq="h")}
    xr.Dataset(coords=time_labels).to_zarr(folder / "zarr", consolidated=False)
    layout = {"chunks": (1, SIDE, SIDE), "dimension_names": ["time", "lat", "lon"]}
    zarr.open_group(folder / "zarr").create_array(
        "t2m", shape=(HOURS.size, SIDE, SIDE), dtype="f4", **layout
    )
    noise = np.random.default_rng(7).integers(4000, 4096, (LEVELS, SIDE, SIDE), "i2")
    levels = np.ceil(series / series.max() * (LEVELS - 1)).astype(int)
    for level in range(LEVELS):
        values = (level * noise[level].astype("f4")).tobytes()
        (folder / f"map-{level}").write_bytes(numcodecs.Zstd(1).encode(values))
    chunks = {f"t2m/c/{hour}/0/0": folder / f"map-{level}" for hour, level in enumerate(levels)}
    return chunks, levels[:, None] * noise[levels, 0].astype("f8")


def run(home: Path, store: DistantStore, options, level: float, first_row: np.ndarray) -> str:
    with Cluster(home, env=store.env()) as cluster:
        for node in range(options.nodes):
            size = (f"--threads={options.threads}", "--memory=4GiB")
            cluster.add(1, *size, f"--listen=127.0.0.{2 + node}:0")
        request = ("--var=t2m", "--chunks=time=year,lat=75,lon=75", "--by=year")
        status = cluster.run(
            f"s3://{BUCKET}/a", home / "out", *request, f"--reduce=quantile:{level}"
        )
        missed = len(cluster.events("shard_lost"))
    found = xr.open_zarr(home / "out", consolidated=False)["t2m"][0, 0]
    np.testing.assert_allclose(found, np.quantile(first_row, level, axis=0), rtol=1e-6)
    read, sent = (status[name] / status["bytes_planned"] for name in ("bytes_read", "bytes_sent"))
    return f"{missed:2} shards missed, read {read:.2f}, sent {sent:6.1%}, {status['wall_s']:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--fields", nargs="+", choices=FIELDS, default=FIELDS)
    parser.add_argument("--levels", nargs="+", type=float, default=[0.9, 0.5])
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--work", default="/dev/shm")
    options = parser.parse_args()
    for name in options.fields:
        with tempfile.TemporaryDirectory(dir=options.work) as work:
            chunks, first_row = write(Path(work), FIELDS[name])
            warm = set(itertools.compress(chunks, (SEASON > 0.7) & (name == "warm-summer")))
            objects = list_objects(Path(work, "zarr"), chunks, near=warm)
            cases = itertools.product(options.levels, range(options.repeats), options.builds)
            with DistantStore(objects, *CONDITIONS) as store:
                for level, _, binary.BINARY in cases:
                    with tempfile.TemporaryDirectory(dir=work) as home:
                        figures = run(Path(home), store, options, level, first_row)
                    print(f"{name:12} {level} {binary.BINARY.name:20} {figures}", flush=True)


if __name__ == "__main__":
    main()
