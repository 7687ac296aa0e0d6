"""A short job runs while a long one is in the middle of its work, and the long one loses nothing.

Nothing here is timed. Each long job is held in the store, or has batches that would take hours.
"""

import contextlib
import re
import threading

import pytest
import zarr

from support import chunk_hashes, gridshift, wait_until
from support.data import archives
from support.events import log_filter
from support.faults import Held, Proxy
from support.servers.clouds import WebServer, files_in

MEAN = ("--var=t2m", "--reduce=mean")
LONG_BATCHES = {"GRIDSHIFT_TUNING": "long_batch_bytes=512GiB"}
TINY = archives.synthetic("2000", "4x4")
# Its accumulators are large, so its eight threads borrow nearly all of a node's memory.
CROWDED_NODE, CROWDING_GRID = ("--threads=8", "--memory=256MiB"), "375x450"
MEDIAN = ("--var=t2m", "--reduce=median", "--over=time", "--no-reuse")
NODE_FOR_ONE_MEDIAN = ("--memory=128MiB", "--threads=2", "--scratch-budget=40MiB")


@pytest.fixture
def stored(tmp_path):
    """128 chunks of 256 KiB, which make more batches than a node takes at once."""
    return archives.write(archives.weather(128, (256, 256)), tmp_path / "in.zarr", {"time": 1})


@contextlib.contextmanager
def held(source, steps):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(Held(archives.chunk_path(source, step))) for step in steps]


def begin_mean(cluster, source, dest) -> str:
    job = cluster.submit(source, dest, *MEAN, "--user=ada")
    wait_until(lambda: cluster.status(job)["input_chunks"], "the mean to begin")
    return job


def test_a_long_mean_pauses_in_the_middle_of_a_batch_and_says_why(new_cluster, tmp_path):
    cluster = new_cluster(1, "--threads=1", env=LONG_BATCHES)
    mean = begin_mean(cluster, archives.synthetic("1925..2024", "500x500"), tmp_path / "mean")
    shorter = archives.synthetic("1995..2024", "500x500")
    short = cluster.submit(shorter, tmp_path / "short", *MEAN, "--user=bo")
    wait_until(lambda: cluster.status(mean)["waiting_for"] == "jobs that go first", "a pause")
    assert cluster.status(short)["waiting_for"] != "jobs that go first"
    gridshift("cancel", cluster.location, short)

    paused = cluster.status(mean)
    assert paused["bytes_sent"] == 0, "no batch has ended, or was cut short"
    wait_until(lambda: cluster.status(mean)["input_chunks"] > paused["input_chunks"], "it to go on")


def test_a_paused_mean_goes_on_when_the_short_job_has_ended(new_cluster, tmp_path):
    cluster = new_cluster(1, "--threads=1", "--log", log_filter("batch_paused"), env=LONG_BATCHES)
    mean = begin_mean(cluster, archives.synthetic("1925..2024", "500x500"), tmp_path / "mean")
    assert not cluster.events("batch_paused")
    cluster.run(archives.synthetic("2024", "300x300"), tmp_path / "short", *MEAN, "--user=bo")
    wait_until(lambda: cluster.events("batch_paused"), "a pause")

    paused = cluster.status(mean)
    assert paused["bytes_sent"] == 0, "no batch has ended, or was cut short"
    wait_until(lambda: cluster.status(mean)["input_chunks"] > paused["input_chunks"], "it to go on")


def test_a_long_mean_gives_back_the_memory_that_it_borrowed(new_cluster, stored, tmp_path):
    cluster = new_cluster(
        1, *CROWDED_NODE, "--log", log_filter("batch_preempted"), env=LONG_BATCHES
    )
    mean = begin_mean(cluster, archives.synthetic("1925..2024", CROWDING_GRID), tmp_path / "mean")
    cluster.run(stored, tmp_path / "short", "--reduce=median", "--user=bo")
    assert cluster.status(mean)["bytes_sent"] == 0, "no batch has ended"
    assert cluster.events("batch_preempted")


def test_a_mean_that_yields_again_and_again_has_the_same_bytes(new_cluster, stored, tmp_path):
    cluster, source = new_cluster(1, *CROWDED_NODE), archives.synthetic("2019", CROWDING_GRID)
    alone = cluster.run(source, tmp_path / "alone", *MEAN)
    mean = cluster.submit(source, tmp_path / "mean", *MEAN, "--user=ada")
    for number in range(3):
        cluster.run(stored, tmp_path / f"{number}", "--reduce=median", "--user=bo")
    assert cluster.wait(mean)["valid_elements"] == alone["valid_elements"]
    assert chunk_hashes(tmp_path / "mean") == chunk_hashes(tmp_path / "alone") != {}


def test_a_cancelled_mean_stops_in_the_middle_of_a_batch(new_cluster, tmp_path):
    cluster = new_cluster(1, "--threads=1", env=LONG_BATCHES)
    mean = begin_mean(cluster, archives.synthetic("1925..2024", "500x500"), tmp_path / "mean")
    gridshift("cancel", cluster.location, mean)
    wait_until(lambda: not cluster.status()["nodes"][0]["memory_used_bytes"], "its memory")


def test_work_that_cannot_be_paused_does_not_keep_the_cores(new_cluster, stored, tmp_path):
    cluster = new_cluster(1, "--threads=1")
    with held(stored, range(128)):
        long = cluster.submit(stored, tmp_path / "long", "--reduce=median", "--user=ada")
        wait_until(lambda: cluster.status(long)["waiting_for"] == "the store", "a stuck read")
        cluster.run(TINY, tmp_path / "short", *MEAN, "--user=bo")
        assert cluster.status(long)["input_chunks"] == 0, "the kernel breaks a lease after 45 s"
    assert cluster.wait(long)["input_chunks"] == 128


def test_jobs_that_wait_for_their_store_leave_the_node_to_a_job_behind_them(
    new_cluster, stored, tmp_path
):
    cluster = new_cluster(1, "--threads=1")
    with held(stored, range(128)):
        stuck = [
            cluster.submit(stored, tmp_path / f"{n}", "--reduce=median", f"--isel=time={n}:128")
            for n in range(12)
        ]
        larger = archives.synthetic("2000", "50x50")
        cluster.run(larger, tmp_path / "larger", *MEAN, "--user=bo")
        read = [cluster.status(job)["input_chunks"] for job in stuck]
        assert not any(read), "the kernel breaks a lease after 45 s"
    for job in stuck:
        cluster.wait(job)


def test_a_job_of_several_passes_leaves_memory_for_a_small_one(new_cluster, stored, tmp_path):
    cluster = new_cluster(1, "--threads=1", "--memory=64MiB", "--scratch-budget=0")
    rechunk = "--chunks=time=all,lat=16,lon=16"
    with held(stored, [127]) as [last_chunk]:
        long = cluster.submit(stored, tmp_path / "long", rechunk, "--user=ada")
        last_chunk.wait_for_reader()
        cluster.run(TINY, tmp_path / "short", *MEAN, "--isel=time=0:100", "--user=bo")
        assert cluster.status(long)["input_chunks"] < 128, "it is still in its first pass"
    assert cluster.wait(long)["input_chunks"] > 128, "it did take several passes"


def test_a_job_that_waits_for_its_store_gives_its_space_to_another(new_cluster, stored, tmp_path):
    cluster, serve = new_cluster(1, *NODE_FOR_ONE_MEDIAN), files_in(tmp_path)
    is_asked, may_answer = threading.Event(), threading.Event()
    zarr.consolidate_metadata(stored)

    def hold_chunks(request):
        if request.command == "GET" and "/t2m/c/" in request.path:
            is_asked.set()
            may_answer.wait()
        return serve(request)

    with WebServer(hold_chunks) as server:
        try:
            slow = cluster.submit(f"{server.origin}/{stored.name}", tmp_path / "slow", *MEDIAN)
            wait_until(is_asked.is_set, "the slow job to read")
            cluster.run(stored, tmp_path / "quick", *MEDIAN)
            assert {event["job"] for event in cluster.events("attempt_preempted")} == {slow}
        finally:
            may_answer.set()
        cluster.wait(slow)
    assert chunk_hashes(tmp_path / "slow") == chunk_hashes(tmp_path / "quick") != {}


@pytest.mark.parametrize(
    "request_line", [rb"\S*/intent ", rb"\S*/staging/(?!\S*/intent )"], ids=["opening", "staging"]
)
def test_a_job_whose_dest_is_silent_gives_its_space_to_one_that_writes_elsewhere(
    new_cluster, stored, tmp_path, s3, request_line
):
    """DEST falls silent before anything is read, or once all is."""
    is_asked, may_answer = threading.Event(), threading.Event()

    def hold(request: bytes):
        if re.match(b"PUT " + request_line, request):
            is_asked.set()
            may_answer.wait()

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), hold) as proxy:
        cluster = new_cluster(1, *NODE_FOR_ONE_MEDIAN, env=s3.env_through(proxy.server_address[1]))
        try:
            slow = cluster.submit(stored, url := f"{s3.bucket()}/slow", *MEDIAN)
            wait_until(is_asked.is_set, "the slow job to write")
            quick = cluster.submit(stored, tmp_path / "quick", *MEDIAN)
            first, *_ = wait_until(lambda: cluster.events("attempt_preempted"), "a preemption")
            assert (first["job"], first["by"]) == (slow, quick)
        finally:
            may_answer.set()
        cluster.wait(slow)
        cluster.wait(quick)
    assert chunk_hashes(s3.path(url)) == chunk_hashes(tmp_path / "quick") != {}
