"""However one client uses the HTTPS API, the node keeps its budget and answers the others."""

import contextlib
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr

from support import gridshift, wait_until
from support.clients.https import HTTPS, Api, answer_on
from support.multi_user import MultiUserCluster
from support.servers.clouds import WebServer, files_in
from support.watch import resident_bytes

DESCRIBE = "/v1/queries/describe"
MEMORY_BYTES = 64 << 20


@pytest.fixture
def shared(new_cluster, tmp_path):
    """A small node, which must keep within its budget."""
    shared = MultiUserCluster(new_cluster(1, HTTPS, f"--memory={MEMORY_BYTES}"), tmp_path)
    idle_bytes = resident_bytes(pid := shared.coordinator()["pid"], "VmHWM")
    yield shared
    assert resident_bytes(pid, "VmHWM") - idle_bytes < MEMORY_BYTES


def begin_body(api: Api, length: int):
    """A connection on which the node now waits for a body. Or else the node's refusal."""
    link = api.connect()
    link.sendall(api.head("POST", DESCRIBE, length, "Expect: 100-continue"))
    return link, int(link.recv(4096).split()[1])


def test_a_body_that_is_too_long_or_has_no_length_is_refused_unread(shared):
    api = shared.api("ada")
    most = api.call("GET", "/v1/")["max_body_bytes"]
    body = json.dumps({"source": str(shared.era)}).encode()
    assert api.call("POST", DESCRIBE, body.ljust(most))["variables"]
    api.call("POST", DESCRIBE, body.ljust(most + 1), status=413)
    api.call("POST", DESCRIBE, bytes(20 << 20), status=413)
    api.call("PUT", "/v1/jobs/00000000000000ff/attachments", bytes(1 << 20), status=413)
    for head, status in [((1 << 50,), 413), ((None, "Transfer-Encoding: chunked"), 411)]:
        with api.connect() as link:
            link.sendall(api.head("POST", DESCRIBE, *head))
            assert answer_on(link).status == status
    with api.connect() as link:
        link.sendall(api.head("GET", "/v1/", 0, "Cookie: " + "x" * 40_000))
        assert answer_on(link).status == 431


def test_a_long_location_name_or_list_of_readers_gets_a_short_refusal(shared):
    api, job = shared.api("ada"), "/v1/jobs/00000000000000ff"
    for long in ("/" + "a" * 40_000, "a" * 40_000):
        refusals = [api.call("POST", "/v1/results/identify", {"dest": long}, 400)]
        refusals += [api.query("plan", 400, source=long * 30, plan={})]
        refusals += [api.submit(status=400, source=shared.era, plan={}, dest=long * 30)]
        assert all("a location may take 32 KiB" in refusal["error"] for refusal in refusals)
    sharing = {"dest": str(shared.ada), "version": "0-0", "readers": ["a"] * 250_000}
    api.call("POST", "/v1/results/share", sharing, 413)
    plan = {"version": 3, "operators": [{"op": "a" * 1_000_000}]}
    answer = api.send("PUT", job, {"source": str(shared.era), "plan": plan})
    assert (answer.status, len(answer.body) < 5000) == (400, True)


def test_a_plan_that_would_take_much_memory_to_parse_is_refused(shared):
    plan = {"version": 3, "operators": [{"": 0}] * 100_000}
    refusal = shared.api("ada").submit(status=400, source=shared.era, plan=plan, dest=shared.ada)
    assert refusal["failure"]["kind"] == "insufficient_resources"


def test_one_users_unfinished_calls_are_limited_and_shut_out_nobody_else(shared):
    ada = shared.api("ada")
    with contextlib.ExitStack() as stack:
        statuses = []
        for _ in range(80):
            link, status = begin_body(ada, 100)
            statuses.append(status)
            stack.enter_context(link)
        assert statuses == [100] * 64 + [429] * 16
        assert ada.send("GET", "/v1/").headers["Retry-After"] == "1"
        assert shared.api("bo").query("describe", source=shared.era)["variables"]
    wait_until(lambda: ada.send("GET", "/v1/").status == 200, "her calls to end")


def test_one_users_unfinished_bodies_take_only_their_own_memory(shared):
    ada, bo = shared.api("ada"), shared.api("bo")
    most = ada.call("GET", "/v1/")["max_body_bytes"]
    (first, admitted), (second, refused) = begin_body(ada, most), begin_body(ada, most)
    with first, second:
        assert (admitted, refused) == (100, 429)
        body = json.dumps({"source": str(shared.era)}).encode().ljust(most)
        assert bo.call("POST", DESCRIBE, body)["variables"]


@pytest.mark.parametrize("kind", ["handshake", "headers", "idle"])
def test_connections_that_say_nothing_more_shut_out_nobody(shared, kind):
    ada, bo = shared.api("ada"), shared.api("bo")
    with contextlib.ExitStack() as stack:
        kept = stack.enter_context(bo.connect())
        kept.sendall(bo.head("GET", "/v1/"))
        assert answer_on(kept).status == 200
        for _ in range(300):
            if kind == "handshake":
                address = (ada.url.hostname, ada.url.port)
                stack.enter_context(socket.create_connection(address)).sendall(b"\x16\x03\x01")
            elif kind == "headers":
                stack.enter_context(ada.connect()).sendall(
                    b"GET /v1/ HTTP/1.1\r\nX: " + b"x" * 30_000
                )
            else:
                link = stack.enter_context(ada.connect())
                link.sendall(ada.head("GET", "/v1/"))
                assert answer_on(link).status == 200
        kept.sendall(bo.head("GET", "/v1/"))
        assert answer_on(kept).json["user"] == "bo"
        assert bo.query("describe", source=shared.era)["variables"]


def test_one_users_queries_of_a_silent_store_hold_up_nobody_else(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1, HTTPS, "--memory=2GiB"), tmp_path)
    zarr.consolidate_metadata(shared.era)
    ada, asked, may_go_on = shared.api("ada"), set(), threading.Event()

    def respond(request):
        number, _, request.path = request.path[1:].partition("/era.zarr")
        asked.add(number.partition("/")[0])
        may_go_on.wait()
        return files_in(shared.era)(request)

    with WebServer(respond) as server, ThreadPoolExecutor(8) as pool:
        gridshift("allow", shared.folder, f"--read={server.origin}")
        sources = [f"{server.origin}/{number}/era.zarr" for number in range(8)]
        answers = [pool.submit(ada.query, "describe", source=source) for source in sources]
        try:
            wait_until(lambda: len(asked) >= 4, "four queries to run")
            assert shared.api("bo").query("describe", source=shared.era)["variables"]
            assert len(asked) == 4
        finally:
            may_go_on.set()
        assert all(answer.result()["variables"] for answer in answers)


@pytest.mark.parametrize(("labels", "status"), [(150_000, 200), (600_000, 400)])
def test_a_long_answer_comes_whole_or_is_refused(new_cluster, tmp_path, labels, status):
    shared = MultiUserCluster(new_cluster(1, HTTPS, "--memory=128MiB"), tmp_path)
    x = np.random.default_rng(7).random(labels).cumsum()
    source = shared.data / "long.zarr"
    xr.Dataset({"t2m": ("x", np.zeros(labels, "u1"))}, {"x": x}).to_zarr(source, consolidated=False)
    plan = gridshift("plan", source)["logical_plan"]
    answer = shared.api("ada").query("schema", status, source=source, plan=plan)
    if status == 200:
        assert answer == gridshift("schema", source)
    else:
        assert answer["failure"]["kind"] == "insufficient_resources"
