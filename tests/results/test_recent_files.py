"""A file's bytes can change under one timestamp. No cache, commit or resume may miss that.

A memory map makes it happen at will: Linux stamps a file only when a clean page is stored to. A
slow `write` has the same effect. Unless a test says otherwise, files stay recent throughout.
"""

import itertools
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from support import Cluster, Opens, chunk_hashes, gridshift, wait_until
from support.data.archives import chunk_path, write
from support.faults import Held, preloading
from support.watch import is_cached_chunk

CACHES = ("--cache=1GiB", "--local-cache=16MiB")
AT_ONCE = "--settle-time=0s"
MEAN = ("--reduce=mean", "--over=time")
DAYS = 4


@pytest.fixture(autouse=True)
def long_settle_time(monkeypatch):
    monkeypatch.setattr(Cluster, "settle_time", "1h")


class Archive:
    """Zeros, a day to a chunk, whose first value is edited through a memory map that stays open."""

    def __init__(self, home, **encoding):
        data = xr.Dataset({"t2m": (("time", "lat", "lon"), np.zeros((DAYS, 2, 2), "f4"))})
        encoding = {"compressors": None} | encoding
        self.path = write(data, home / "in", {"time": 1}, **encoding)
        self.first = np.memmap(chunk_path(self.path, 0), "f4", "r+", shape=1)
        self.dests = (home / f"out{number}" for number in itertools.count())
        self.set_mean(1)

    def set_mean(self, mean):
        self.first[0] = mean * DAYS

    def mean(self, cluster, *request):
        """The first cell's mean, as a new job has it."""
        self.dest = next(self.dests)
        self.outcome = cluster.run(self.path, self.dest, *MEAN, *request)
        return float(xr.open_zarr(self.dest).t2m[0, 0])

    def is_reused(self):
        return self.outcome["sub_shuffles_reused"] == self.outcome["sub_shuffles"]


def restart(cluster, *options):
    cluster.kill()
    cluster.add(1, *CACHES, *options)


@pytest.mark.parametrize("encoding", [{}, {"shards": (DAYS, 2, 2)}], ids=["chunks", "shard"])
@pytest.mark.parametrize(
    "request_", [(), ("--no-reuse",), ("--isel=lat=0:1",)], ids=["same", "no-reuse", "contained"]
)
def test_an_edit_under_the_same_timestamp_is_seen(new_cluster, tmp_path, encoding, request_):
    cluster = new_cluster(2, *CACHES)
    archive = Archive(tmp_path, **encoding)
    assert archive.mean(cluster) == 1
    assert archive.mean(cluster, *request_) == 1
    assert archive.is_reused() == ("--no-reuse" not in request_)

    archive.set_mean(2)
    assert archive.mean(cluster, *request_) == 2
    assert not any(map(is_cached_chunk, cluster.scratch.glob("*/*")))
    assert cluster.events("recent_inputs_checked")[0]["inputs"] == DAYS


def test_an_edit_is_seen_under_the_default_settle_time(new_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(Cluster, "settle_time", None)
    cluster = new_cluster(2, *CACHES)
    archive = Archive(tmp_path)
    assert archive.mean(cluster) == 1
    assert cluster.events("recent_inputs_checked")

    archive.set_mean(2)
    assert archive.mean(cluster, "--no-reuse") == archive.mean(cluster) == 2


def test_an_edit_between_the_read_and_the_commit_fails_the_job(new_cluster, tmp_path):
    cluster = new_cluster(1, "--threads=1")
    archive, dest = Archive(tmp_path), tmp_path / "out"
    with Held(chunk_path(archive.path, DAYS - 1)), Opens(archive.path, once_read=True) as reads:
        job = cluster.submit(archive.path, dest, *MEAN)
        wait_until(lambda: chunk_path(archive.path, 0) in reads.paths, "the first chunk's read")
        archive.set_mean(2)

    assert "changed" in cluster.wait(job, status=1)["error"]
    assert not chunk_hashes(dest)


@pytest.mark.parametrize("is_edited", [False, True], ids=["unchanged", "edited"])
def test_a_file_that_has_settled_is_compared_once_more(new_cluster, tmp_path, is_edited):
    cluster = new_cluster(1, *CACHES)
    archive = Archive(tmp_path)
    archive.mean(cluster)
    first_dest = archive.dest
    if is_edited:
        archive.set_mean(2)
    restart(cluster, AT_ONCE)

    resumed = cluster.run(archive.path, first_dest, *MEAN, status=int(is_edited))
    assert ("t2m/c/0/0/0 has changed" in str(resumed["error"])) == is_edited
    assert archive.mean(cluster) == 1 + is_edited
    assert archive.is_reused() != is_edited

    with Opens(archive.path / "t2m/c") as opens:
        assert archive.mean(cluster) == 1 + is_edited
    assert not opens.paths, "an archive at rest is not read"

    archive.set_mean(3)
    assert archive.mean(cluster) == 3


def test_a_result_of_settled_files_is_reused_if_they_count_as_recent_again(new_cluster, tmp_path):
    cluster = new_cluster(1, *CACHES, AT_ONCE)
    archive = Archive(tmp_path)
    archive.mean(cluster)
    restart(cluster)
    assert archive.mean(cluster) == 1
    assert archive.is_reused()


def test_a_page_that_stays_dirty_after_its_file_has_settled(new_cluster, tmp_path):
    """As on a machine whose kernel writes pages back later than `--settle-time`."""
    cluster = new_cluster(1, *CACHES, AT_ONCE)
    archive = Archive(tmp_path)
    assert archive.mean(cluster) == 1
    wait_until(lambda: any(map(is_cached_chunk, cluster.scratch.glob("*/*"))), "a cached chunk")

    archive.set_mean(2)
    assert archive.mean(cluster) == 2


def test_nfs_is_asked_for_each_folder_on_the_way_to_a_chunk(tmp_path):
    """A file system in memory stands in for NFS, which also has no disk of its own."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as home:
        source = Archive(Path(home)).path
        strace = ("strace", "-f", "-s999", f"-o{tmp_path}/calls", "--trace=statx")
        gridshift("run", source, tmp_path / "out", *MEAN, wrapper=strace)
        calls = (tmp_path / "calls").read_text()
        for folder in chunk_path(source, DAYS - 1).parents:
            assert f'"{folder}", AT_STATX_FORCE_SYNC' in calls


def test_a_node_whose_clock_is_ahead_of_the_files_takes_none_for_settled(new_cluster, tmp_path):
    cluster = new_cluster(1, *CACHES, env=preloading(tmp_path, "fast_clock"))
    archive = Archive(tmp_path)
    assert archive.mean(cluster) == 1
    with Opens(archive.path / "t2m/c") as opens:
        assert archive.mean(cluster) == 1
    assert opens.paths, "recent files are compared before their result is reused"


def test_a_read_waits_for_a_write_that_outlasts_the_settle_time(tmp_path):
    """Looking for a file's data takes the lock that a `write` holds."""
    source = Archive(tmp_path).path
    strace = ("strace", "-f", "-y", "-s999", f"-o{tmp_path}/calls", "--trace=lseek")
    gridshift("run", source, tmp_path / "out", *MEAN, AT_ONCE, wrapper=strace)
    assert f"<{chunk_path(source, 0)}>, 0, SEEK_DATA" in (tmp_path / "calls").read_text()
