"""What the holder of a token, or of none, can reach through the HTTPS API."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import zarr

from support import gridshift, wait_until
from support.clients.https import HTTPS, Api, answer_on, new_id
from support.multi_user import MEAN, MultiUserCluster
from support.servers.clouds import WebServer, files_in
from support.watch import Opens

ENDLESS = "synth://?years=1980..2024&grid=2000x4000"
SCAN = {"op": "scan", "variables": ["t2m"]}
COPY = {"version": 3, "operators": [SCAN, {"op": "write", "outputs": [{"input": 0}]}]}
JOB = "/v1/jobs/00000000000000ff"
ROUTES = [
    *(("GET", path) for path in ("/v1/", "/v1/status", JOB, "/v1/none")),
    *(("PUT", path) for path in (JOB, f"{JOB}/attachments")),
    ("POST", "/v1/queries/spell-units"),
    ("DELETE", JOB),
]


@pytest.fixture
def shared(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(1, HTTPS, env={"GRIDSHIFT_LOG": "debug"}), tmp_path)


def reading(source) -> list[tuple[str, dict]]:
    """Every query that opens `source`, with its body."""
    planned = {"source": source, "plan": COPY}
    with_options = [planned | {"options": {name: True}} for name in ("recipes", "files")]
    schemas = [("schema", body) for body in (planned, *with_options)]
    return [("describe", {"source": source}), ("plan", planned), *schemas]


def test_no_call_works_without_a_token(shared):
    url, key = shared.https(), shared.cluster.status()["page"].partition("#")[2]
    for wrong in (None, "gst_" + "0" * 64, shared.tokens["ada"][:-1], key):
        for method, path in ROUTES:
            answer = Api(url, wrong).send(method, path, {})
            assert (answer.status, answer.json["state"]) == (401, "refused")
            assert answer.headers["Connection"] == "close"
    for wrong in (None, "0" * 32):
        paths = ("/status", "/metrics", "/maps/00000000000000ff")
        assert {Api(url, wrong).send("GET", path).status for path in paths} == {403}
    assert Api(url).send("GET", "/page.js").status == 200
    assert b"gridshift_node_coordinates 1" in Api(url, key).send("GET", "/metrics").body


def test_a_token_is_in_no_log_and_no_answer_even_if_it_is_put_in_a_url(shared):
    api, token = shared.api("ada"), shared.tokens["ada"]
    api.submit(source=shared.era, plan=COPY, dest=shared.ada / "out")
    for path in (f"/v1/?token={token}", f"/v1/jobs/{token}", f"{JOB}?wait={token}", f"/{token}"):
        for answer in (api.send("GET", path), Api(shared.https()).send("GET", path)):
            assert answer.status in (400, 401, 403)
            assert token[4:].encode() not in answer.body
    assert token[4:] not in (shared.cluster.home / "node-0.log").read_text()


def test_revoking_ends_a_wait_and_a_call_whose_body_is_still_coming(shared):
    api, body = shared.api("ada"), json.dumps({"source": str(shared.era)}).encode()
    job = shared.cluster.submit(ENDLESS, shared.vault / "out", *MEAN)
    with api.connect() as waiting, api.connect() as sending:
        for link in (waiting, sending):
            link.sendall(api.head("GET", "/v1/"))
            assert answer_on(link).status == 200
        waiting.sendall(api.head("GET", f"/v1/jobs/{job}?wait=30"))
        sending.sendall(api.head("POST", "/v1/queries/describe", len(body)))
        gridshift("token", "revoke", shared.folder, "ada")
        wait_until(lambda: api.send("GET", "/v1/").status == 401, "the token to end")
        sending.sendall(body)
        assert [answer_on(link).status for link in (waiting, sending)] == [401, 401]


@pytest.mark.parametrize(("lost", "statuses"), [("token", {401}), ("grant", {403, 503})])
def test_access_that_is_lost_during_a_query_gives_no_answer(shared, lost, statuses):
    zarr.consolidate_metadata(shared.era)
    api, is_reading, may_go_on = shared.api("ada"), threading.Event(), threading.Event()

    def respond(request):
        is_reading.set()
        may_go_on.wait()
        return files_in(shared.data)(request)

    with WebServer(respond) as server, ThreadPoolExecutor() as pool:
        gridshift("allow", shared.folder, f"--read={server.origin}")
        body = {"source": f"{server.origin}/era.zarr"}
        answer = pool.submit(api.send, "POST", "/v1/queries/describe", body)
        is_reading.wait()
        if lost == "token":
            gridshift("token", "revoke", shared.folder, "ada")
            wait_until(lambda: api.send("GET", "/v1/").status == 401, "the token to end")
        else:
            gridshift("allow", shared.folder, "--withdraw", f"--read={server.origin}")
        may_go_on.set()
        assert answer.result().status in statuses


def test_a_query_tells_nothing_of_what_is_outside_the_grants(shared):
    api, absent = shared.api("ada"), shared.vault / "absent.zarr"
    (shared.ada / "link").symlink_to(shared.secret)
    closed = (shared.secret, shared.ada / "link", shared.vault / "*.zarr", shared.folder, shared.bo)
    with Opens(shared.vault) as opens:
        for place in closed:
            in_dest = [(name, {"dest": place}) for name in ("verify", "snapshot")]
            for name, body in reading(place) + in_dest:
                assert api.query(name, 403, **body)["failure"]["kind"] == "access_denied"
            api.submit(status=403, source=place, plan=COPY, dest=shared.ada / "out")
        for place in ("data/era.zarr", f"{shared.data}/../vault/secret.zarr", ""):
            api.query("describe", 400, source=place)
    assert not opens.paths
    errors = [api.query("describe", 403, source=at)["error"] for at in (shared.secret, absent)]
    assert errors[0].replace("secret", "absent") == errors[1]


def test_what_a_plan_or_a_source_names_is_bound_by_the_grants_too(shared):
    api, linked = shared.api("ada"), shutil.copytree(shared.era, shared.ada / "linked.zarr")
    shutil.rmtree(linked / "t2m")
    (linked / "t2m").symlink_to(shared.secret / "t2m")
    array = {"shape": [4], "chunks": [4], "dtype": "|u1", "zarr_format": 2, "order": "C"}
    array |= {"compressor": None, "filters": None, "fill_value": None}
    references = {".zgroup": '{"zarr_format": 2}'}
    for name in ("x", "t2m"):
        references[f"{name}/.zarray"] = json.dumps(array)
        references[f"{name}/.zattrs"] = '{"_ARRAY_DIMENSIONS": ["x"]}'
        references[f"{name}/0"] = [str(shared.secret / "zarr.json"), 0, 4]
    (kerchunk := shared.ada / "refs.json").write_text(
        json.dumps({"version": 1, "refs": references})
    )
    assert gridshift("schema", kerchunk)["objects"]

    def with_other(source) -> dict:
        operators = [SCAN, SCAN | {"source": str(source)}]
        operators += [{"op": "map", "inputs": [0, 1], "expr": [{"input": 1}]}]
        return {"version": 3, "operators": [*operators, {"op": "write", "outputs": [{"input": 2}]}]}

    with Opens(shared.vault) as opens:
        for name in ("schema", "plan"):
            api.query(name, 403, source=shared.era, plan=with_other(shared.secret))
            answer = api.query(name, 403, source=shared.era, plan=with_other(linked))
            assert "is a symbolic link" in answer["error"]
        api.query("schema", 403, source=kerchunk, plan=COPY)
        api.query("schema", 403, source=shared.era, plan=with_other(kerchunk))
    assert not opens.paths


def test_anothers_private_result_in_a_common_folder_stays_closed(shared):
    (common := shared.home / "common").mkdir()
    for user in ("ada", "bo"):
        gridshift("allow", shared.folder, f"--user={user}", f"--write={common}")
    ada, bo, dest = shared.api("ada"), shared.api("bo"), common / "out.icechunk"
    ada.submit(source=shared.era, plan=COPY, dest=dest)
    assert ada.query("describe", source=dest)["variables"]
    in_dest = [(name, {"dest": dest}) for name in ("verify", "snapshot")]
    for name, body in [*reading(dest)[:-1], *in_dest]:
        bo.query(name, 403, **body)
    bo.submit(status=403, source=dest, plan=COPY, dest=shared.bo / "copy")
    bo.submit(status=403, source=shared.era, plan=COPY, dest=dest, mode="w")


def test_a_user_sees_no_path_of_anothers_job_and_cannot_end_or_take_it(shared):
    ada, bo, id = shared.api("ada"), shared.api("bo"), new_id()
    plan = gridshift("plan", ENDLESS, *MEAN)["logical_plan"]
    ada.submit(id, wait=0, source=ENDLESS, plan=plan, dest=shared.ada / "hidden")
    for path in (f"/v1/jobs/{id}", "/v1/status"):
        assert b"hidden" in ada.send("GET", path).body
        assert b"hidden" not in bo.send("GET", path).body
    bo.call("DELETE", f"/v1/jobs/{id}", status=403)
    assert bo.call("DELETE", f"/v1/jobs/{id}?submission={id}")["state"] == "running"
    bo.submit(id, wait=0, status=403, source=shared.era, plan=COPY, dest=shared.bo / "out")
    bo.submit(status=403, source=shared.era, plan=COPY, dest=shared.ada / "out")


def test_no_path_of_anothers_ended_job_shows_while_there_is_no_coordinator(new_cluster, tmp_path):
    """The node could then read the job's ending from CLUSTER, as the operator's client does."""
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    shared.cluster.add(1, HTTPS)
    bo, job = shared.api("bo"), shared.run("ada", shared.era, shared.ada / "hidden")["job"]
    shared.cluster.nodes[0].kill()

    def is_answered() -> bool:
        answer = bo.send("GET", f"/v1/jobs/{job}")
        assert b"hidden" not in answer.body
        return answer.status == 200

    wait_until(is_answered, "a successor")


def test_a_malformed_call_is_refused_and_nothing_is_written(shared):
    api = shared.api("ada")
    job = {"source": shared.era, "plan": COPY, "dest": shared.ada / "out"}
    changes = [{name: 0} for name in ("user", "uid", "account", "sink", "plan", "mode")]
    changes += [{"dest": "out"}, {"dest": shared.ada / "out.nc"}, {"allow_loss": True}]
    for change in changes:
        assert api.submit(status=400, **job | change)["state"] == "refused"
    for extra in ({"dest": shared.era}, {"plan": COPY}, {"options": {"save": "plan.json"}}):
        api.query("describe", 400, source=shared.era, **extra)
    for body in (b"", b"[" * 100_000, b'{"' + b"x" * 100_000 + b'": 1}', b"\xff"):
        for method, path in (("POST", "/v1/queries/describe"), ("PUT", JOB)):
            assert len(api.call(method, path, body, status=400)["error"]) < 400
    for wait in ("31", "-1", "nan", "1&wait=1", "1&other=1"):
        api.call("GET", f"{JOB}?wait={wait}", status=400)
    api.call("POST", "/v1/queries/run", {}, status=404)
    api.call("POST", JOB, status=405)
    assert not list(shared.ada.iterdir())
