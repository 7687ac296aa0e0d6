"""Input that is replaced just before its leader is lost costs only time."""

import zarr

from support import wait_until
from support.events import log_filter, read_events
from support.half_read import HalfRead


def test_chunks_that_an_earlier_leader_has_read_are_read_again(tmp_path, new_cluster):
    logged = {"GRIDSHIFT_LOG": log_filter("leader_started")}
    job, nodes = HalfRead(tmp_path, ("median",)), new_cluster(3, env=HalfRead.env | logged)
    with job.held():
        submitted = nodes.submit(*job.arguments)
        wait_until(lambda: job.is_past_half(nodes.status(submitted)), "most of the input")
        zarr.open_group(job.source)["t2m"][:1800] = 999
        for number, node in enumerate(nodes.nodes):
            if read_events(nodes.home / f"node-{number}.log", "leader_started"):
                node.kill()
                break
        wait_until(lambda: len(nodes.events("leader_started")) > 1, "the next leader")

    nodes.wait(submitted)
    job.check()
