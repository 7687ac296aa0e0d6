"""A job that has lost two coordinators decodes in child processes, and gets the same bytes."""

import os
import signal

import pytest

from support import chunk_hashes, wait_until
from support.data.archives import weather, write
from support.data.formats import JUNE_2020, P90, WRITERS, held_after_planning, two_years
from support.faults import Gate, Held
from support.watch import children

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

LOG = {"GRIDSHIFT_LOG": "info,gridshift_events=debug"}


def crash_twice(cluster, *options, env=None):
    """Replaces the only node twice, each time once it leads the job. The last gets `env`."""
    for next_env in (None, env):
        log = cluster.home / f"node-{len(cluster.nodes) - 1}.log"
        wait_until(lambda log=log: "leader_started" in log.read_text(), "the job to run")
        cluster.kill()
        cluster.add(1, *options, env=next_env)


@pytest.mark.parametrize("writer", WRITERS, ids=lambda writer: writer.__name__)
def test_files_of_every_format(tmp_path, new_cluster, writer):
    archive, cluster = writer(tmp_path / "data", two_years()), new_cluster(1, env=LOG)
    held, dest = archive.months[JUNE_2020], tmp_path / "out"
    with held_after_planning(cluster, archive.source, held, dest, P90) as job:
        crash_twice(cluster)
    cluster.wait(job)
    assert cluster.events("decoding_in_child")
    cluster.run(archive.source, tmp_path / "quiet", *P90)
    assert chunk_hashes(dest) == chunk_hashes(tmp_path / "quiet") != {}


@pytest.mark.parametrize("encoding", [{}, {"compressors": None}], ids=["compressed", "in place"])
def test_large_objects_and_their_copies_in_the_local_cache(tmp_path, new_cluster, s3, encoding):
    source, request = f"{s3.bucket()}/era.zarr", ("--var=t2m", "--chunks=time=all")
    stored = write(weather(24, (300, 400)), tmp_path / "era.zarr", {"time": 4}, **encoding)
    s3.upload(stored, source)
    with Gate(s3, rb"GET \S*/era.zarr/t2m/c/\d") as gate:
        cluster = new_cluster(1, env=LOG | gate.node_env())
        job = cluster.submit(source, tmp_path / "out", *request)
        crash_twice(cluster, "--local-cache=64MiB", env=s3.env)
        cluster.wait(job)
    assert cluster.events("decoding_in_child")
    assert cluster.run(source, tmp_path / "cached", *request)["local_cache_hits"]
    cluster.run(stored, tmp_path / "quiet", *request)
    for dest in ("out", "cached"):
        assert chunk_hashes(tmp_path / dest) == chunk_hashes(tmp_path / "quiet") != {}


def test_a_child_that_is_killed_blames_no_chunk(tmp_path, new_cluster):
    source, cluster = write(weather(), tmp_path / "in", {}), new_cluster(1, env=LOG)
    with Held(source / "t2m/c/0/0/0"):
        job = cluster.submit(source, tmp_path / "out", "--var=t2m", "--reduce=max")
        crash_twice(cluster)
        wait_until(lambda: cluster.events("decoding_in_child"), "the read to begin")
        for child in wait_until(lambda: children(cluster.nodes[-1].pid), "the child to start"):
            os.kill(child, signal.SIGKILL)
    cluster.wait(job)
