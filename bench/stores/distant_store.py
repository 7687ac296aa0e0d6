"""The main job on a zstd archive in S3: near, distant, stalling, and asking clients to slow down.

The node has its own cores, and the S3 server and the proxy that slows it have the others. Only
SOURCE is on S3. Several builds are run alternately, and every answer is compared with NumPy's.
"""

import argparse
import itertools
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import zarr

from bench.common import answers, fields
from bench.common.distant_store import DistantStore
from bench.common.measures import cpu_s
from support import MAIN_JOB, Cluster, S3Server, binary, folder_bytes

STORES = {
    "files": None,
    "near": (),
    "60ms": ("--delay-ms=60",),
    "stalls": ("--stall-share=0.01",),
    "60ms-stalls": ("--delay-ms=60", "--stall-share=0.01"),
    "60ms-body-stalls": ("--delay-ms=60", "--stall-share=0.01", "--stall-bodies"),
    "slow-down": ("--delay-ms=60", "--max-requests-per-s=2000"),
    "large-near": (),
    "large-80MB/s": ("--delay-ms=60", "--connection-mb-s=80"),
}
# The "large" stores hold the first hours of the same data in a few objects of 1 GB decoded.
LARGE_OBJECTS, LARGE_OBJECT_BYTES = 2, 10**9


def counts(store: DistantStore) -> dict:
    log = store.log()
    return {
        "requests": len(log),
        "refused": sum(exchange.is_refused for exchange in log),
        "served_bytes": sum(exchange.sent_bytes for exchange in log),
    }


def write_large_objects(data: Path) -> np.ndarray:
    """Writes the store `large` if it is not there, and returns its 90th percentile."""
    if not (data / "large.npy").exists():
        source = zarr.open_array(data / "none/t2m", mode="r")
        hours = LARGE_OBJECT_BYTES // (4 * source.shape[1] * source.shape[2])
        values = source[: LARGE_OBJECTS * hours]
        layout = {"chunks": (hours, *source.shape[1:]), "dimension_names": ["time", "lat", "lon"]}
        zarr.create_group(data / "large").create_array("t2m", data=values, **layout)
        np.save(data / "large.npy", np.quantile(values.astype("f8"), 0.9, axis=0))
    return np.load(data / "large.npy")


def run(options, home: Path, source, request, env) -> dict:
    cores = ",".join(map(str, options.node_cores))
    with Cluster(home, env=env) as cluster:
        size = (f"--threads={options.cores}", f"--memory={options.memory}")
        (node,) = cluster.add(1, *size, wrapper=("taskset", "-c", cores))
        began, idle_s = time.perf_counter(), cpu_s(node.pid)
        cluster.run(source, home / "out", *request)
        return {"wall_s": time.perf_counter() - began, "cpu_s": cpu_s(node.pid) - idle_s}


def compare(options, data: Path, work: Path, s3: S3Server, bucket: str) -> dict[str, list[dict]]:
    expected = {"zstd": answers.cached(data, ["p90"])["p90"]}
    if any(store.startswith("large") for store in options.stores):
        expected["large"] = write_large_objects(data)
    for name in expected:
        fields.link_into_bucket(data / name, s3.path(f"{bucket}/{name}"))
    stored_bytes, runs = {name: folder_bytes(data / name) for name in expected}, defaultdict(list)
    for _, store, build in itertools.product(
        range(options.repeats), options.stores, options.builds
    ):
        binary.BINARY, name = build, "large" if store.startswith("large") else "zstd"
        source = data / name if store == "files" else f"{bucket}/{name}"
        request = MAIN_JOB if name == "zstd" else ("--chunks=lat=75,lon=75", MAIN_JOB[-1])
        with (
            DistantStore(f"--server={s3.host}:{s3.port}", *STORES[store] or ()) as proxy,
            tempfile.TemporaryDirectory(dir=work) as home,
        ):
            figures = run(options, Path(home), source, request, proxy.env()) | counts(proxy)
            np.testing.assert_array_equal(answers.found(Path(home, "out"), "p90"), expected[name])
        figures["served_share"] = figures.pop("served_bytes") / stored_bytes[name]
        runs[f"{store} {build.name}"].append(figures)
        print(f"{store} {build.name}: {describe(figures)}", flush=True)
    return runs


def describe(figures: dict) -> str:
    return " ".join(f"{name}={round(value, 3)}" for name, value in figures.items())


def plain_client_cpu_s(s3: S3Server, bucket: str) -> float:
    """The processor time that curl takes to fetch every chunk and drop it."""
    name = bucket.removeprefix("s3://")
    public = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    policy = {"Statement": [public | {"Resource": f"arn:aws:s3:::{name}/*"}]}
    s3.client().put_bucket_policy(Bucket=name, Policy=json.dumps(policy))
    urls = f"{s3.endpoint}/{name}/zstd/t2m/c/[0-{fields.HOURS - 1}]/0/0"
    before = os.times()
    command = ["curl", "--no-progress-meter", "--fail", "--noproxy", "*", "--parallel", urls]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    return sum(os.times()[2:4]) - sum(before[2:4])


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="*", type=Path, default=[binary.BINARY])
    parser.add_argument("--stores", nargs="+", choices=STORES, default=list(STORES))
    parser.add_argument("--cores", type=int, default=8, help="the node's; at least as many more")
    parser.add_argument("--memory", default="16GiB")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--work", default="/dev/shm", help="needs 22 GB")
    parser.add_argument("--keep", type=Path, help="a folder in --work that keeps the input")
    parser.add_argument("--json", help="a file for every run")
    options = parser.parse_args()
    options.node_cores = sorted(os.sched_getaffinity(0))[: options.cores]
    return options


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="gridshift-bench-", dir=options.work) as work:
        data = options.keep or Path(work)
        fields.write(data, ["none", "zstd"], options.seed, (300, 600))
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.node_cores))
        with S3Server(Path(work)) as s3:
            bucket = s3.bucket()
            runs = compare(options, data, Path(work), s3, bucket)
            curl_s = plain_client_cpu_s(s3, bucket) if "files" in options.stores else None
        stored_gb = folder_bytes(data / "zstd") / 1e9
    print("medians")
    medians = {
        case: {name: statistics.median(run[name] for run in own) for name in own[0]}
        for case, own in runs.items()
    }
    for case, figures in medians.items():
        print(f"{case}: {describe(figures)}")
    for build in options.builds if {"files", "near"} <= set(options.stores) else ():
        added_s = medians[f"near {build.name}"]["cpu_s"] - medians[f"files {build.name}"]["cpu_s"]
        print(
            f"S3 adds {added_s / stored_gb:.2f} CPU s a stored GB to {build.name}; "
            f"curl takes {curl_s / stored_gb:.2f}"
        )
    if options.json:
        record = {"stored_gb": stored_gb, "curl_cpu_s": curl_s, "runs": runs}
        Path(options.json).write_text(json.dumps(record, indent=1) + "\n")


if __name__ == "__main__":
    main()
