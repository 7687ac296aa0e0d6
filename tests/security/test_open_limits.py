"""Limits on what a token's holder, or a process on a node's machine, can make a node do."""

import base64
import contextlib
import json
import mmap
import os
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from urllib.parse import urlsplit

import numpy as np
import pytest
import zarr

import gridshift as gs
from support import gridshift, wait_until
from support.clients import wire as w
from support.clients.page import ask
from support.data.archives import weather, write
from support.events import log_filter
from support.faults import BadDisk, Held, Proxy
from support.half_read import CHUNKS, HalfRead
from support.multi_user import MEAN, MultiUserCluster
from support.servers.clouds import WebServer, files_in
from support.watch import resident_bytes


def test_calls_with_a_token_stay_within_a_small_nodes_budget(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1, "--memory=40MiB"), tmp_path)
    pid = shared.coordinator()["pid"]
    address, idle_bytes = shared.coordinator()["address"], resident_bytes(pid, "VmHWM")
    with contextlib.ExitStack() as stack:
        channels = []
        for _ in range(500):
            channels.append(stack.enter_context(w.Channel(address, shared.tokens["ada"])))
            channels[-1].call(w.SUBMIT)  # Shows the token, and so makes room for the next.
        for channel in channels:
            with contextlib.suppress(OSError):
                for _ in range(60):
                    channel.http.send_data(channel.begin(), bytes(2000))
                channel.link.sendall(channel.http.data_to_send())
        shared.run("bo", shared.era, shared.bo / "out")
        assert resident_bytes(pid, "VmHWM") - idle_bytes < 40 << 20


def test_parsing_a_users_request_stays_within_a_small_nodes_budget(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1, "--memory=40MiB"), tmp_path)
    idle_bytes = resident_bytes(pid := shared.coordinator()["pid"], "VmHWM")
    zero = {"dtype": "float64", "data": base64.b64encode(zlib.compress(bytes(8))).decode()}
    zero["attributes"] = {"note": [{"": 0}] * 140_000}
    operators = [
        {"op": "scan", "variables": ["t2m"]},
        {"op": "literal", "dims": [], "shape": [], "values": {"numbers": zero}},
        {"op": "map", "inputs": [0, 1], "expr": [{"input": 0}]},
        {"op": "write", "outputs": [{"input": 2}]},
    ]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"version": 3, "operators": operators}))

    refusal = shared.run("ada", shared.era, shared.ada / "out", f"--plan={plan}", status=2)

    assert "--memory" in refusal["error"]
    assert resident_bytes(pid, "VmHWM") - idle_bytes < 40 << 20


def test_a_users_clients_are_all_served_while_another_user_fills_a_small_node(
    new_cluster, tmp_path
):
    shared = MultiUserCluster(new_cluster(1, "--memory=40MiB"), tmp_path)
    address = shared.coordinator()["address"]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(100) as pool:
        for _ in range(30):  # More than may stay connected.
            stack.enter_context(w.Channel(address, shared.tokens["ada"])).call(w.STATUS)
        list(pool.map(lambda _: shared.run("bo", shared.era, shared.bo / "out"), range(100)))


def test_a_flood_from_a_nodes_own_address_does_not_evict_its_handshake(new_cluster):
    (cluster := new_cluster(0)).add(1, wrapper=("prlimit", "--nofile=1024"))  # For 256 handshakes.
    address = cluster.status()["nodes"][0]["address"]
    with w.connect(address) as slow_node, contextlib.ExitStack() as flood:
        for _ in range(300):
            flood.enter_context(w.connect(address))
        w.connect_tls(address).close()  # Now the node has accepted all before it.
        slow_node.settimeout(0.5)
        assert not w.is_hung_up(slow_node)


@contextlib.contextmanager
def denying(s3, denied: list[bytes]):
    """Gives the environment of a node to which `s3` denies the keys that are put in `denied`."""

    def deny(request: bytes):
        is_denied = request.startswith(b"GET ") and any(key in request for key in denied)
        denial = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
        return denial if is_denied else None

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), deny) as proxy:
        yield s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}


def allow_reading(cluster, archive: str, is_uniform: bool):
    flags = ["--uniform-access"] * is_uniform
    grants = gridshift("allow", cluster.location, f"--read={archive}", *flags, env=cluster.env)
    assert (archive in grants["uniform_access"]) == is_uniform


@pytest.mark.parametrize(
    ("steps", "chunks", "is_uniform"),
    [(400, b"/in/t2m/c/", False), (8, b"/in/t2m/c/57/", False), (8, b"/in/t2m/c/", True)],
    ids=["all of a few", "one of a listing", "all, with uniform access"],
)
def test_the_local_cache_serves_no_chunk_that_its_bucket_now_denies(
    new_cluster, s3, tmp_path, steps, chunks, is_uniform
):
    s3.upload(write(weather(), tmp_path / "in", {"time": steps}), source := f"{s3.bucket()}/in")
    with denying(s3, denied := []) as env:
        cluster = new_cluster(1, "--local-cache=64MiB", env=env)
        allow_reading(cluster, source, is_uniform)

        def is_all_cached() -> bool:
            outcome = cluster.run(source, tempfile.mkdtemp(dir=tmp_path), *MEAN)
            return outcome["local_cache_hits"] == outcome["input_chunks"]

        wait_until(is_all_cached, "the cache to fill")
        denied.append(chunks)
        failed = cluster.run(source, tmp_path / "denied", *MEAN, status=1)
    assert failed["failure"]["kind"] == "access_denied"


@pytest.mark.parametrize(
    ("chunks", "is_uniform"),
    [(b"/in/t2m/c/", False), (b"/in/t2m/c/57/", False), (b"/in/t2m/c/", True)],
    ids=["all", "one", "all, with uniform access"],
)
@pytest.mark.parametrize("is_declared", [False, True], ids=["a result", "statistics"])
def test_no_cached_result_is_served_whose_chunks_its_bucket_now_denies(
    new_cluster, s3, tmp_path, is_declared, chunks, is_uniform
):
    s3.upload(write(weather(), tmp_path / "in", {"time": 8}), source := f"{s3.bucket()}/in")
    with denying(s3, denied := []) as env:
        cluster = new_cluster(1, "--cache=1GiB", env=env)
        allow_reading(cluster, source, is_uniform)
        if is_declared:
            gridshift("precompute", cluster.location, source, *MEAN[:2], env=env)

        def run(status=0):
            return cluster.run(source, tempfile.mkdtemp(dir=tmp_path), *MEAN, status=status)

        def is_served() -> bool:
            outcome = run()
            is_derived = outcome["sub_shuffles_from_statistics"] > 0
            return outcome["input_chunks"] == 0 and is_derived == is_declared

        wait_until(is_served, "the cache to fill")
        denied.append(chunks)
        outcome = run(status=1)
    assert outcome["failure"]["kind"] == "access_denied"


def test_precomputing_the_missing_chunks_does_not_vouch_for_the_cached_ones(
    new_cluster, s3, tmp_path
):
    archive = write(weather(365, (12, 16)), tmp_path / "in", {"time": 30, "lat": 6})
    s3.upload(archive, source := f"{s3.bucket()}/in")
    yearly = ("--var=t2m", "--by=year")
    with denying(s3, denied := []) as env:
        cluster = new_cluster(1, "--cache=1GiB", env=env)
        gridshift("precompute", cluster.location, source, *yearly, env=env)
        half = cluster.run(source, tmp_path / "half", *yearly, "--reduce=max", "--isel=lat=0:6")
        assert half["sub_shuffles_precomputed"] == 1
        denied.append(b"/in/t2m/c/3/0/")
        both_halves = (*yearly, "--reduce=max", "--chunks=lat=all")
        outcome = cluster.run(source, tmp_path / "all", *both_halves, status=1)
    assert outcome["failure"]["kind"] == "access_denied"


def test_nodes_list_only_so_much_of_what_a_user_has_put_in_dest(new_cluster, s3, tmp_path):
    shared, bucket, pages = MultiUserCluster(new_cluster(0), tmp_path), s3.bucket(), []
    gridshift("allow", shared.folder, "--user=ada", f"--write={bucket}")
    (litter := s3.path(f"{bucket}/out/__gridshift/litter")).mkdir(parents=True)
    for number in range(6000):
        (litter / str(number)).touch()

    def count(request: bytes):
        pages.extend([request] * (b"continuation-token" in request))

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), count) as proxy:
        url = f"http://127.0.0.1:{proxy.server_address[1]}"
        shared.cluster.add(1, env=s3.env | {"AWS_ENDPOINT_URL": url})
        shared.run("ada", shared.era, f"{bucket}/out", *MEAN, "--detach", status=None)
    assert len(pages) < 5, "all pages were listed"


def test_data_behind_a_skipped_folder_of_a_users_dest_is_found(new_cluster, s3, tmp_path):
    shared, bucket = MultiUserCluster(new_cluster(1, env=s3.env), tmp_path), s3.bucket()
    gridshift("allow", shared.folder, "--user=ada", f"--write={bucket}")
    (litter := s3.path(f"{bucket}/out/__gridshift/litter")).mkdir(parents=True)
    for number in range(1500):
        (litter / str(number)).touch()
    s3.path(f"{bucket}/out/__gridshift0").write_text("mine")
    assert "other data" in shared.run("ada", shared.era, f"{bucket}/out", status=2)["error"]


def test_a_users_chunk_that_crashes_c_code_ends_no_node(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(0), tmp_path)
    source = write(weather(), shared.ada / "in", {"time": 100})
    shared.cluster.add(1, env=BadDisk(tmp_path, source / "t2m/c/2/0/0", "fatal-reads").env)
    (node,) = shared.cluster.nodes

    with shared.channel("ada") as channel, contextlib.suppress(OSError):
        channel.submit(w.submission(source, shared.ada / "out"))
    wait_until(lambda: node.poll() is not None or shared.cluster.events("job_ended"), "an end")

    assert node.poll() is None
    (job,) = shared.cluster.status()["jobs"]
    assert "t2m/c/2/0/0" in shared.cluster.wait(job["id"], status=1)["error"]


def test_the_map_of_a_users_chunk_that_crashes_c_code_ends_no_node(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(0), tmp_path)
    shared.cluster.add(1, env=BadDisk(tmp_path, shared.ada / "bad/t2m/c", "fatal-reads").env)
    good, bad = (shared.run("ada", shared.era, shared.ada / it)["job"] for it in ("good", "bad"))
    page = shared.command("ada", "status", shared.folder)["page"]
    assert ask(page, f"/maps/{bad}/0") is None
    assert ask(page, f"/maps/{good}/0")["values"]


@pytest.mark.xfail(reason="the operator's chunk is first decoded in a node", raises=AssertionError)
def test_a_chunk_that_crashes_c_code_ends_no_node(new_cluster, tmp_path):
    source = write(weather(), tmp_path / "in", {"time": 100})
    chunk = source / "t2m/c/2/0/0"
    cluster = new_cluster(1, env=BadDisk(tmp_path, chunk, "fatal-reads").env)
    (node,) = cluster.nodes
    with Held(chunk):
        cluster.submit(source, tmp_path / "out", *MEAN)

    wait_until(lambda: node.poll() is not None or cluster.events("job_ended"), "either to end")
    assert node.poll() is None


def test_a_users_intermediate_files_are_decoded_in_a_child(new_cluster, tmp_path):
    env = {"GRIDSHIFT_LOG": log_filter("decoding_in_child")}
    shared = MultiUserCluster(new_cluster(1, env=env), tmp_path)
    shared.run("ada", shared.era, shared.ada / "mean")
    assert not shared.cluster.events("decoding_in_child")

    months = gs.source(shared.era)["t2m"].groupby("time.month")
    (months - months.mean()).plan().save(plan := tmp_path / "anomaly.json")
    shared.run("ada", shared.era, shared.ada / "anomaly", f"--plan={plan}")
    assert shared.cluster.events("decoding_in_child")


def test_a_result_from_the_operators_checkpoints_in_a_bucket_is_not_cached(
    new_cluster, s3, tmp_path
):
    job, dest = HalfRead(tmp_path), f"{s3.bucket()}/out"
    env = s3.env | HalfRead.env | {"GRIDSHIFT_LOG": log_filter("shard_restored")}
    cluster = new_cluster(1, "--cache=1GiB", env=env)
    with job.held():
        submitted = cluster.submit(job.source, dest, *job.request)
        wait_until(lambda: job.is_past_half(cluster.status(submitted)), "most of the input")
        cluster.nodes[0].terminate()
        cluster.nodes[0].wait()
    cluster.add(1, "--cache=1GiB")
    cluster.wait(submitted)
    assert cluster.events("shard_restored")

    def chunks_read(name: str) -> int:
        return cluster.run(job.source, f"{dest}-{name}", *job.request)["input_chunks"]

    assert chunks_read("again") >= CHUNKS
    assert chunks_read("cached") == 0


def test_another_machine_gets_no_page_that_would_send_its_key(new_cluster):
    page = urlsplit(new_cluster(1).status()["page"])

    def status_of(path: str) -> int:
        elsewhere = HTTPConnection(page.netloc, source_address=("127.0.0.2", 0))
        with contextlib.closing(elsewhere):
            elsewhere.request("GET", path, headers={"Authorization": f"Bearer {page.fragment}"})
            return elsewhere.getresponse().status

    assert {status_of(path) for path in ("/", "/page.js", "/status")} == {403}
    assert status_of("/metrics") == 200
    assert ask(page.geturl(), "/status")


@pytest.mark.parametrize("place", ["shared memory", "subprocesses"])
def test_all_of_a_functions_memory_counts_against_its_limit(new_cluster, tmp_path, place):
    def greedy(values, axis):
        if place == "shared memory":
            memory = mmap.mmap(-1, 400 << 20)
            for page in range(0, len(memory), mmap.PAGESIZE):
                memory[page] = 1
        else:
            holder = "import time; held = b'1' * (150 << 20); time.sleep(100)"
            for _ in range(3):
                subprocess.Popen([sys.executable, "-c", holder])
        time.sleep(100)

    t2m = gs.source("synth://?years=2019&grid=2x2")["t2m"]
    limited = gs.function(greedy, memory="300MiB", dtype="float32", timeout=40, per_cell=True)
    with pytest.raises(gs.GridshiftError, match=r"(?s)its subprocesses.*300 MiB"):
        t2m.reduce(limited, "time").to_zarr(
            tmp_path / "out", cluster=new_cluster(1, "--memory=1GiB", "--threads=1").location
        )


def test_a_program_that_is_being_started_does_not_double_a_functions_memory(new_cluster, tmp_path):
    os.mkfifo(pipe := str(tmp_path / "pipe"))

    def model(values, axis):
        table = b"1" * (200 << 20)
        # Opening the pipe holds the child between its `vfork` and its `exec`.
        with subprocess.Popen(["sh", "-c", f"sleep 2; exec 3>{pipe}"]):
            opening = (os.POSIX_SPAWN_OPEN, 0, pipe, os.O_RDONLY, 0)
            os.waitpid(os.posix_spawn("/bin/true", ["true"], {}, file_actions=[opening]), 0)
        return np.full_like(values.max(axis), table[0])

    t2m = gs.source("synth://?years=2019&grid=2x2")["t2m"]
    limited = gs.function(model, memory="380MiB", dtype="float32", per_cell=True)
    cluster = new_cluster(1, "--memory=1GiB", "--threads=1")
    result = t2m.reduce(limited, "time").to_zarr(tmp_path / "out", cluster=cluster.location)
    assert (result.t2m.values == ord("1")).all()


def test_a_new_coordinator_counts_the_attachments_that_a_user_has_sent(new_cluster, tmp_path):
    shared, job = MultiUserCluster(new_cluster(1), tmp_path), "1" * 16

    def attach(user: str, contents: str) -> bytes:
        with shared.channel(user) as channel:
            return channel.submit(w.ATTACH + w.text(job) + w.text(contents))

    assert attach("ada", "first") == w.DONE
    for number in range(8191):
        (shared.folder / f"references/{job}/attachments/{number}").touch()
    shared.cluster.nodes[0].kill()
    shared.cluster.nodes[0].wait()
    shared.cluster.add(1)

    assert b"4 GiB" in attach("ada", "second")
    assert attach("bo", "second") == w.DONE


def test_a_request_is_planned_though_many_users_sources_hang(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1, "--memory=2GiB"), tmp_path)
    zarr.consolidate_metadata(shared.era)
    waiting, may_go_on = set(), threading.Event()

    def respond(request):
        if "/hanging" in request.path:
            waiting.add(request.path.split("/")[1])
            may_go_on.wait()
        return files_in(shared.data)(request)

    with WebServer(respond) as server, ThreadPoolExecutor(8) as pool, contextlib.ExitStack() as end:
        end.callback(may_go_on.set)
        gridshift("allow", shared.folder, f"--read={server.origin}")
        for user in (f"hanging{number}" for number in range(8)):
            shared.tokens[user] = gridshift("token", "create", shared.folder, user)["token"]
            gridshift("allow", shared.folder, f"--user={user}", f"--write={shared.bo}")
        hanging = [
            pool.submit(shared.run, user, f"{server.origin}/{user}", shared.bo / user, status=None)
            for user in shared.tokens
            if user.startswith("hanging")
        ]
        wait_until(lambda: len(waiting) == 8, "all planners to wait")
        shared.run("ada", f"{server.origin}/era.zarr", shared.ada / "out", *MEAN, "--detach")
        assert not any(request.done() for request in hanging)
