"""Hundreds of nodes: enough that heartbeats slow down and the coordinator joins no gang."""

import os
import signal

import psutil

from support import MAIN_JOB, Cluster, chunk_hashes, gridshift, wait_until
from support.data.archives import synthetic

NODES = 300


def test_hundreds_of_nodes_outlive_their_coordinator_and_give_the_bytes_of_three(cluster, tmp_path):
    source, few, many = synthetic("2013..2020", "80x160"), tmp_path / "few", tmp_path / "many"
    cluster.run(source, few, *MAIN_JOB)
    crowd = Cluster(tmp_path)
    budgets = ("--memory=128MiB", "--scratch-budget=256MiB", "--threads=1")
    gridshift("up", crowd.location, f"--nodes={NODES}", f"--scratch={crowd.scratch}", *budgets)
    try:
        status = crowd.status()
        pids = {node["id"]: node["pid"] for node in status["nodes"]}
        coordinator = pids.pop(status["coordinator"])
        assert max(psutil.Process(pid).num_fds() for pid in pids.values()) < 30

        job = crowd.submit(source, many, *MAIN_JOB)
        wait_until(lambda: crowd.status(job)["bytes_read"], "reading to begin")
        os.kill(coordinator, signal.SIGKILL)
        assert crowd.wait(job)["state"] == "committed"

        wait_until(lambda: len(crowd.status()["nodes"]) == len(pids), "all the others to rejoin")
        assert len(chunk_hashes(few)) > 0
        assert chunk_hashes(many) == chunk_hashes(few)
    finally:
        gridshift("down", crowd.location)
