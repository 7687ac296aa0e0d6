"""Checks promises 5 and 9 across a power loss. It needs a machine whose power can be cut.

Run `before`, with DISK on the file system under test and RECORD on one that keeps everything. Cut
the power while it runs, or as soon as it ends. Then run `after`.
"""

import argparse
import json
from pathlib import Path

from promises.record import Record, Recorder
from support import Cluster, chunk_hashes, gridshift

SOURCE = "synth://?years=2011..2020&grid=10x20&seed=7"
TILES = "--chunks=time=year,lat=5,lon=10"
REQUESTS = ((TILES,), (TILES, "--by=year", "--reduce=quantile:0.9"))
CANARY = b"never synced" * 1000


def before(disk: Path, folder: Path, jobs: int):
    record = Recorder(folder, "power")
    with Cluster(disk) as cluster:
        cluster.add(2)
        for number in range(jobs):
            dest, request = disk / f"{number}.zarr", REQUESTS[number % len(REQUESTS)]
            job = cluster.submit(SOURCE, dest, *request)
            record("acknowledged", job=job, dest=str(dest), request=request)
            dest.with_suffix(".canary").write_bytes(CANARY)
            while (status := cluster.status(job))["state"] in ("queued", "running"):
                record("told", job=job, status=status)
            record("told", job=job, status=status)


def after(disk: Path, folder: Path) -> dict:
    record = Record.load(folder)
    jobs = record.all("acknowledged")
    right = {}
    for number, request in enumerate(REQUESTS):
        gridshift("run", SOURCE, disk / f"reference{number}.zarr", *request)
        right[request] = chunk_hashes(disk / f"reference{number}.zarr")

    unfinished = 0
    for job in jobs:
        found, whole = chunk_hashes(Path(job["dest"])), right[tuple(job["request"])]
        assert found.items() <= whole.items(), f"a chunk is partial: {job}"
        told = [{"state": "queued", "sub_shuffles": 1, "sub_shuffles_committed": 0}]
        told += [event["status"] for event in record.all("told", job=job["job"])]
        promised = told[-1]["sub_shuffles_committed"] / told[-1]["sub_shuffles"]
        assert len(found) >= round(promised * len(whole)), f"chunks are lost: {told[-1]}"
        unfinished += told[-1]["state"] != "committed"

    with Cluster(disk) as cluster:
        cluster.add(2)
        for job in jobs:
            cluster.wait(job["job"])
            gridshift("verify", job["dest"])
            assert chunk_hashes(Path(job["dest"])) == right[tuple(job["request"])]

    canaries = [Path(job["dest"]).with_suffix(".canary") for job in jobs]
    lost = sum(not path.exists() or path.read_bytes() != CANARY for path in canaries)
    assert lost, "no unsynced file was lost, so this power loss shows nothing"
    return {"jobs": len(jobs), "struck midway": unfinished, "unsynced files lost": lost}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("when", choices=["before", "after"])
    parser.add_argument("disk", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("--jobs", type=int, default=100)
    given = parser.parse_args()
    if given.when == "before":
        before(given.disk, given.record, given.jobs)
    else:
        print(json.dumps(after(given.disk, given.record)))
