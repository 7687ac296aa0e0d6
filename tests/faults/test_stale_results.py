"""A job that reports `committed` has the values that its source had after it was asked for."""

import contextlib
import tempfile
import threading
import time
from email.utils import formatdate
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as python_api
from support import wait_until
from support.data.archives import chunk_path, weather, write
from support.faults import Gate, Held
from support.servers.clouds import WebServer, files_in

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

YEARLY_MAX = ("--by=year", "--reduce=max")
DAY = 24 * 60 * 60


def two_years(path, **encoding):
    return write(weather(730, (2, 3), "2021-01-01").fillna(280), path, {"time": 73}, **encoding)


@contextlib.contextmanager
def between_the_years(cluster, source, dest, *request):
    """A job that has committed 2021, and cannot read all of 2022 until the block has ended."""
    with Held(chunk_path(source, 7)):
        job = cluster.submit(source, dest, *YEARLY_MAX, *request)
        wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "2021 to commit")
        yield job


@pytest.mark.parametrize("asks_again", [False, True], ids=["alone", "joined"])
def test_a_chunk_that_changes_after_its_year_has_committed(new_cluster, tmp_path, asks_again):
    cluster, source, dest = new_cluster(1), two_years(tmp_path / "in"), tmp_path / "out"
    with between_the_years(cluster, source, dest) as job:
        zarr.open_array(source / "t2m")[0] = 1000
        if asks_again:
            job = cluster.submit(source, dest, *YEARLY_MAX)

    assert "t2m/c/0/0/0 has changed" in cluster.wait(job, status=1)["error"]


def test_the_final_check_outlasts_a_failover(new_cluster, tmp_path):
    cluster, source, dest = new_cluster(0), two_years(tmp_path / "in"), tmp_path / "out"
    (node,) = cluster.add(1, "--settle-time=1h")  # So that the check opens each chunk.
    with contextlib.ExitStack() as stack:
        with between_the_years(cluster, source, dest) as job:
            zarr.open_array(source / "t2m")[0] = 1000
            held = stack.enter_context(Held(chunk_path(source, 1)))
        held.wait_for_reader()
        node.kill()
        cluster.add(1)

    assert "has changed" in cluster.wait(job, status=1)["error"]


@pytest.mark.parametrize("days", [730, 700])
def test_an_append_after_a_variable_has_committed(new_cluster, tmp_path, days):
    cluster, source, dest = new_cluster(1), tmp_path / "in", tmp_path / "out"
    all_days = weather(800, (2, 3), "2021-01-01").fillna(280)
    all_days["tmax"] = all_days.t2m + 5
    write(all_days.isel(time=slice(days)), source, {"time": 73})
    with Held(source / "tmax/c/0/0/0"):
        job = cluster.submit(source, dest, *YEARLY_MAX, "--sel=time=..2022-11-30")
        wait_until(lambda: len([*dest.glob("t2m/c/*")]) == 2, "t2m to commit")
        all_days.isel(time=slice(days, None)).to_zarr(source, append_dim="time", consolidated=False)

    cluster.wait(job)


def test_two_stages_that_read_one_source_under_two_names(new_cluster, tmp_path, s3):
    source, dest = two_years(tmp_path / "in"), f"{s3.bucket()}/out"
    (tmp_path / "link").symlink_to(source)
    t2m, base = (python_api.source(tmp_path / name).t2m for name in ("in", "link"))
    (t2m - base.max("time")).max("time").plan().save(tmp_path / "plan.json")
    with Gate(s3, rb"PUT \S*/slots/0\.") as gate:
        cluster = new_cluster(0, env=s3.env)
        cluster.add(1, env=gate.node_env())
        job = cluster.submit(source, dest, "--plan", tmp_path / "plan.json")
        gate.wait_for_sender()
        zarr.open_array(source / "t2m")[0] = 1000
        gate.deliver()

        assert "has changed" in cluster.wait(job, status=1)["error"]
    assert not list(s3.path(dest).glob("t2m/c/*"))


@pytest.mark.parametrize("encoding", [{}, {"shards": (365, 2, 3)}], ids=["chunks", "shards"])
def test_a_result_with_filled_chunks_does_not_satisfy_a_strict_run(cluster, tmp_path, encoding):
    source, dest = two_years(tmp_path / "in", **encoding), tmp_path / "out"
    zarr.open_array(source / "t2m")[73:146] = np.nan  # Zarr removes a chunk that is all fill.
    cluster.run(source, dest, *YEARLY_MAX, "--absent-chunks=fill")

    strict = cluster.run(source, dest, *YEARLY_MAX, status=1)
    assert "(2021-03-15 00:00) is missing" in strict["error"]
    cluster.run(source, dest, *YEARLY_MAX, "--absent-chunks=fill")


def test_a_strict_request_neither_joins_a_job_that_fills_nor_fails_without_need(
    new_cluster, tmp_path
):
    cluster, source, dest = new_cluster(1), two_years(tmp_path / "in"), tmp_path / "out"
    with between_the_years(cluster, source, dest, "--absent-chunks=fill") as job:
        assert "absent-chunks fill" in cluster.run(source, dest, *YEARLY_MAX, status=2)["error"]
    cluster.wait(job)

    assert cluster.run(source, dest, *YEARLY_MAX)["sub_shuffles_reused"] == 2


def mean(cluster, source, dest) -> float:
    cluster.run(source, dest, "--reduce=mean", "--over=time")
    return xr.open_zarr(dest).t2m.values.item()


def one_value(path) -> Path:
    data = xr.Dataset({"t2m": (("time", "lat", "lon"), np.ones((1, 1, 1), "f4"))})
    return write(data, path, {}, compressors=None)


def test_a_second_edit_through_a_memory_map_on_tmpfs(new_cluster, tmp_path):
    cluster = new_cluster(1, "--cache=1GiB", "--local-cache=16MiB")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        source = one_value(Path(folder, "in"))
        mapped = np.memmap(chunk_path(source, 0), "f4", "r+")
        for value in (2, 3):
            mapped[0] = value
            assert mean(cluster, source, tmp_path / f"out{value}") == value


@pytest.mark.parametrize("tag", [{}, {"ETag": '"second-size"'}], ids=["no ETag", "as nginx"])
def test_a_chunk_that_is_replaced_within_its_last_modified_second(new_cluster, tmp_path, tag):
    cluster = new_cluster(1, "--cache=1GiB", "--local-cache=16MiB", "--settle-time=1h")
    source, now = one_value(tmp_path / "in"), formatdate(usegmt=True)
    zarr.consolidate_metadata(source)

    def by_time(request):
        status, headers, body = files_in(tmp_path)(request)
        headers.pop("ETag", None)
        return status, headers | {"Last-Modified": now} | tag, body

    with WebServer(by_time) as server:
        for value in (2, 3):
            chunk_path(source, 0).write_bytes(np.float32(value).tobytes())
            assert mean(cluster, f"{server.origin}/in", tmp_path / f"out{value}") == value


def means_after_two_edits_under_one_stamp(cluster, home, stamped_ago, clock_lag):
    """The source is on a web server whose clock is late by `clock_lag`. Times are in seconds."""
    source, stamp = one_value(home / "in"), formatdate(time.time() - stamped_ago, usegmt=True)
    zarr.consolidate_metadata(source)

    def by_time(request):
        status, headers, body = files_in(home)(request)
        headers.pop("ETag", None)
        date = formatdate(time.time() - clock_lag, usegmt=True)
        return status, headers | {"Last-Modified": stamp, "Date": date}, body

    with WebServer(by_time) as server:
        for value in (2, 3):
            chunk_path(source, 0).write_bytes(np.float32(value).tobytes())
            yield mean(cluster, f"{server.origin}/in", home / f"out{value}")


def test_a_web_servers_objects_are_recent_by_its_own_clock(new_cluster, tmp_path):
    cluster = new_cluster(2, "--cache=1GiB", "--local-cache=16MiB", "--settle-time=1h")
    assert [*means_after_two_edits_under_one_stamp(cluster, tmp_path, DAY, DAY)] == [2, 3]


def test_an_object_at_rest_on_a_late_web_server_is_not_read_again(new_cluster, tmp_path):
    cluster = new_cluster(1, "--cache=1GiB", "--settle-time=1h")
    next(means_after_two_edits_under_one_stamp(cluster, tmp_path, 2 * DAY, DAY))
    assert not cluster.events("recent_inputs_checked")


def test_a_chunk_that_a_late_clock_has_just_stamped(new_cluster, tmp_path):
    """The server's `Date` is right. Its chunk is edited just after it has first been read."""

    def edit(value):
        chunk.write_bytes(np.float32(value).tobytes())
        stamps.append(time.monotonic())

    def by_late_clock(request):
        with lock:
            is_chunk = request.path.endswith(str(chunk.relative_to(tmp_path)))
            if is_chunk and not stamps:  # It was written at the start of a second, just now.
                edit(2)
            status, headers, body = files_in(tmp_path)(request)
            stamp = start + (int(stamps[-1] - stamps[0]) if is_chunk else 0)
            if is_chunk and request.command == "GET" and len(stamps) == 1:
                edit(3)
        headers.pop("ETag", None)
        return status, headers | {"Last-Modified": formatdate(stamp, usegmt=True)}, body

    cluster = new_cluster(1, "--cache=1GiB", "--local-cache=16MiB")
    chunk = chunk_path(source := one_value(tmp_path / "in"), 0)
    zarr.consolidate_metadata(source)
    start, stamps, lock = int(time.time()) - DAY, [], threading.Lock()
    with WebServer(by_late_clock) as server:
        means = [mean(cluster, f"{server.origin}/in", tmp_path / name) for name in "ab"]
    assert means[-1] == 3
