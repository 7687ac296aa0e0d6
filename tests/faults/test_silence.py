"""Stores that are silent or slow, on real nodes. The simulation tests the long deadlines."""

import contextlib
import os
import re
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from support import wait_until
from support.binary import BINARY, gridshift, start
from support.data.archives import chunk_path, synthetic, weather, write
from support.faults import BadDisk, Held, Proxy, Throttle, last_reply, pause
from support.multi_user import MEAN, MultiUserCluster
from support.watch import children


def test_a_request_on_a_silent_store_holds_up_no_other_request(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}/era.zarr"
        gridshift("allow", site.folder, f"--read={url}")

        def submit(source, name):
            request = ("run", source, site.ada / name, "--cluster", site.folder, *MEAN, "--detach")
            return start(*request, env={"GRIDSHIFT_TOKEN": site.tokens["ada"]})

        clients = [submit(url, "remote")]
        try:
            with silent.accept()[0]:
                clients.append(submit(site.era, "local"))
                clients[1].wait(timeout=50)
        finally:
            for client in clients:
                client.kill()
                client.communicate()
    assert clients[1].returncode == 0


def test_requests_on_silent_stores_leave_a_small_coordinator_memory_to_plan(new_cluster, tmp_path):
    cluster = new_cluster(1, "--memory=48MiB")
    with contextlib.ExitStack() as stack:
        silent = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        url = f"http://127.0.0.1:{silent.getsockname()[1]}/era.zarr"

        def submit(source, name) -> subprocess.Popen:
            request = ("run", source, tmp_path / name, "--cluster", cluster.location, *MEAN)
            client = stack.enter_context(start(*request, "--detach", stderr=subprocess.DEVNULL))
            stack.callback(client.kill)
            return client

        waiting = [submit(url, f"remote{number}") for number in range(2)]
        wait_until(lambda: len(children(cluster.nodes[0].pid)) >= 2, "planners to take the memory")
        assert submit(synthetic("2019..2019", "2x2"), "local").wait() == 0
        assert [client.poll() for client in waiting] == [None, None], "it waited for them to fail"


def test_a_submission_fails_if_its_dest_is_on_a_mount_that_hangs(new_cluster, tmp_path):
    (mount := tmp_path / "mount").mkdir()
    disk, cluster = BadDisk(tmp_path, mount, "hung-lookups"), new_cluster(0)
    cluster.add(1, env=disk.env)
    failed = cluster.run(synthetic("2019..2019", "2x2"), mount / "out", *MEAN, status=1)
    assert disk.struck()
    assert f"{mount}/out" in failed["error"]
    assert "no answer in 30 s" in failed["error"]


@pytest.mark.long
def test_a_mount_that_hangs_fails_the_planning_of_commands_and_of_python(tmp_path):
    source = write(weather(), tmp_path / "era.zarr", {"time": 100})
    env = os.environ | BadDisk(tmp_path, source, "hung-reads").env
    program = f"import gridshift; gridshift.source({str(source)!r})['t2m'].mean().compute()"
    commands = [(BINARY, "plan", source, *MEAN), (sys.executable, "-c", program)]

    def run(command):
        return subprocess.run(
            command, env=env, capture_output=True, text=True, timeout=400, check=False
        )

    with ThreadPoolExecutor() as pool:
        for ended in pool.map(run, commands):
            assert ended.returncode == 1
            assert f"the metadata of {source} has stalled" in ended.stderr


def test_a_local_run_waits_for_its_nodes_only_as_long_as_it_is_told(tmp_path):
    source = write(weather(), tmp_path / "era.zarr", {"time": 100})
    request = ("run", source, tmp_path / "out", *MEAN, "--patience=3s")
    with Held(chunk_path(source, 1)) as held, start(*request, stderr=subprocess.PIPE) as client:
        held.wait_for_reader()
        nodes = psutil.Process(client.pid).children()
        try:
            for node in nodes:
                pause(node.pid)
            client.wait(timeout=50)
        finally:
            for node in nodes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    node.kill()
    assert client.returncode == 1


def test_memory_that_hung_reads_keep_is_promised_to_no_other_job(new_cluster, tmp_path):
    cluster = new_cluster(1, "--memory=128MiB")
    hung, healthy = (write(weather(), tmp_path / name, {"time": 100}) for name in "ab")
    median = ("--var=t2m", "--reduce=median")

    def offered_bytes() -> int:
        return cluster.status()["nodes"][0]["memory_bytes"]

    budget_bytes = offered_bytes()
    with Held(chunk_path(hung, 1)) as held:
        job = cluster.submit(hung, tmp_path / "cancelled", *median)
        held.wait_for_reader()
        gridshift("cancel", cluster.location, job)
        wait_until(lambda: offered_bytes() < budget_bytes, "the node to offer less memory")
        assert cluster.run(healthy, tmp_path / "out", *median)["state"] == "committed"
    wait_until(lambda: offered_bytes() == budget_bytes, "the node to offer all its memory again")


@pytest.mark.long
def test_a_leader_whose_scratch_disk_hangs_still_commits(new_cluster, tmp_path):
    source = tmp_path / "era.zarr"
    gridshift("synth", source, "--years=2001..2002", "--grid=40x80", "--chunks=time=100")
    # The leader needs a core to check the contents of files that have changed recently.
    small = ("--threads=1", "--memory=48MiB", "--settle-time=1h")
    cluster = new_cluster(1, *small)
    disk = BadDisk(tmp_path, cluster.scratch, "hung-writes")
    cluster.add(1, *small, env=disk.env)

    job = cluster.submit(source, tmp_path / "out", "--by=year", "--reduce=median")

    wait_until(lambda: cluster.status(job)["state"] == "committed", "the commit", timeout_s=240)
    assert disk.struck()


@pytest.mark.long
def test_a_silent_chunk_fails_its_job_in_time_and_a_slow_uplink_does_not(s3, tmp_path):
    bucket, has_ended = s3.bucket(), threading.Event()
    s3.upload(write(weather(), tmp_path / "era.zarr", {"time": 100}), f"{bucket}/era.zarr")

    def ignore_one_chunk(request: bytes):
        if request.startswith(b"GET") and b"/t2m/c/1/0/0 " in request:
            has_ended.wait()

    def run_through(inspect, *request, status):
        with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
            env, began = s3.env_through(proxy.server_address[1]), time.monotonic()
            job = gridshift(
                "run", *request, "--threads=2", "--memory=512MiB", status=status, env=env
            )
            return job, time.monotonic() - began

    # Three files of 13 MB. Each needs longer than a request's timeout, and two wait their turn.
    rechunk = ("--chunks=time=all,lat=10,lon=36", "--codec=none")
    upload = (synthetic("2019..2019", "30x36"), f"{bucket}/uploaded.zarr", *rechunk)
    with ThreadPoolExecutor() as pool:
        uploading = pool.submit(run_through, Throttle(350e3), *upload, status=0)
        try:
            read = (f"{bucket}/era.zarr", tmp_path / "out", *MEAN)
            failed, failed_s = run_through(ignore_one_chunk, *read, status=1)
        finally:
            has_ended.set()

    assert failed_s < 180
    assert "t2m/c/1/0/0 does not answer" in failed["error"]
    assert uploading.result()[1] > 100


@pytest.mark.long
def test_a_bucket_may_take_longer_than_a_requests_timeout_to_copy_a_large_file(s3):
    copies = []

    def copy_slowly(request: bytes):
        if re.match(rb"PUT \S*/t2m/c/.*x-amz-copy-source", request, re.DOTALL):
            copies.append(request)
            time.sleep(35)

    request = (synthetic("2019..2019", "50x60"), f"{s3.bucket()}/out", "--codec=none")
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), copy_slowly) as proxy:
        one_file_of_105_mb = ("--chunks=time=all,lat=all,lon=all", "--memory=1GiB", "--threads=2")
        gridshift("run", *request, *one_file_of_105_mb, env=s3.env_through(proxy.server_address[1]))
    assert len(copies) == 1


@pytest.mark.parametrize("refused", ["the source", "a chunk", "DEST"])
def test_expired_credentials_are_named_and_do_not_pass_for_an_outage(s3, tmp_path, refused):
    bucket = s3.bucket()
    s3.upload(write(weather(730), tmp_path / "era.zarr", {"time": 73}), f"{bucket}/era.zarr")
    expired = last_reply(400, b"<Error><Code>ExpiredToken</Code></Error>")
    source = synthetic("2019..2019", "2x2") if refused == "DEST" else f"{bucket}/era.zarr"
    # The server itself accepts no session token.
    token = {} if refused == "a chunk" else {"AWS_SESSION_TOKEN": "short-lived"}

    def refuse(data: bytes) -> bytes | None:
        return expired if token or re.match(rb"GET \S*/t2m/c/9/0/0", data) else None

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), refuse) as proxy:
        env = s3.env_through(proxy.server_address[1]) | token
        failed = gridshift("run", source, f"{bucket}/out", *MEAN, env=env, status=1)
    assert failed["failure"]["kind"] == "access_denied"
    assert "The credentials have expired" in failed["error"]
