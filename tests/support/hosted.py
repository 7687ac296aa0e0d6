"""Shared by the Dask and Slurm tests: a job that can be held halfway, and process checks."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import psutil

import gridshift as gs
from support.binary import gridshift
from support.data.archives import weather, write
from support.data.oracle import Request
from support.faults import Held
from support.watch import wait_until


class Years:
    """The main job on two small years of days."""

    request = Request(
        chunks={"time": "year", "lat": 4, "lon": 5}, reduce=("quantile:0.9",), by="year"
    )

    def __init__(self, home: Path):
        days = weather(steps=731, grid=(8, 10), start="2019-01-01")
        self.source = write(days, home / "era.zarr", {"time": 1})
        self.dest = home / "p90.zarr"
        self.last_chunk = self.source / "t2m/c/730/0/0"

    def in_python(self) -> gs.Computation:
        tiles = gs.source(self.source)["t2m"].chunk(time="year", lat=4, lon=5)
        return tiles.resample(time="YS").quantile(0.9)

    def run(self, cluster, *options, status=0):
        command = ("run", self.source, self.dest, *self.request, f"--cluster={cluster}")
        return gridshift(*command, *options, status=status)

    @contextlib.contextmanager
    def blocked_in_2020(self, cluster):
        """Yields the job, once it has committed 2019 and cannot finish 2020."""
        with Held(self.last_chunk) as last_day:
            job = self.run(cluster, "--detach")["job"]
            last_day.wait_for_reader()
            wait_until(lambda: gridshift("status", cluster, job)["sub_shuffles_committed"], "2019")
            yield job

    def check(self):
        gridshift("verify", self.dest)
        self.request.check(self.source, self.dest)


def node_pids(status) -> set[int]:
    return {node["pid"] for node in status["nodes"]}


def node_processes(status) -> list[psutil.Process]:
    """Call this while the nodes run. A busy machine reuses a pid within seconds (journal 1720)."""
    return [psutil.Process(pid) for pid in node_pids(status)]


def gone(processes: Iterable[psutil.Process]) -> bool:
    def runs(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            # Only `is_running` notices that the pid now belongs to another process.
            return process.status() != psutil.STATUS_ZOMBIE and process.is_running()
        return False

    return not any(map(runs, processes))
