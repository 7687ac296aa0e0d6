"""A revoked token and a withdrawn grant admit no job, and end those that need them."""

import contextlib
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xxhash
import zarr

from support import files, gridshift, wait_until
from support.clients import wire as w
from support.clients.page import ask
from support.data.archives import synthetic
from support.faults import Held, Proxy, Recorder
from support.multi_user import MEAN, MultiUserCluster
from support.servers.clouds import WebServer, files_in

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture
def shared(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(1), tmp_path)


def revoke(shared: MultiUserCluster):
    """Returns once the coordinator refuses ada's old token. She has a new one by then."""
    gridshift("token", "revoke", shared.folder, "ada")
    gridshift("token", "create", shared.folder, "ada")
    with shared.channel("ada") as channel:
        wait_until(lambda: channel.call(w.STATUS).status == w.UNAUTHENTICATED, "the token to end")


@pytest.mark.parametrize("in_bucket", [False, True])
def test_no_edit_of_the_policy_is_lost_beside_others(tmp_path, s3, in_bucket):
    cluster = f"{s3.bucket()}/cluster" if in_bucket else tmp_path / "cluster"
    folders = [str(tmp_path / f"{number:02}") for number in range(48)]
    old, new = folders[::2], folders[1::2]
    gridshift("allow", cluster, *(f"--read={folder}" for folder in old), env=s3.env)

    def edit(folder: str):
        withdraw = ["--withdraw"] if folder in old else []
        gridshift("allow", cluster, f"--read={folder}", *withdraw, env=s3.env)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(edit, folders))
    assert gridshift("allow", cluster, env=s3.env)["read"] == new


def test_a_call_that_was_held_open_ends_with_its_token(shared):
    with shared.channel("ada") as channel:
        held = channel.begin(len(w.STATUS))
        assert channel.call(w.STATUS).status == w.OK
        revoke(shared)
        assert channel.finish(held, w.STATUS) == w.Answer(w.UNAUTHENTICATED)


@pytest.mark.parametrize("lost", ["token", "source", "dest"])
def test_access_that_is_lost_while_a_job_is_planned_admits_no_job(shared, lost):
    assert jobs_after_losing(shared, lost) == []
    assert not os.listdir(shared.ada)


def test_a_job_is_not_refused_for_a_grant_that_it_does_not_need(shared):
    (job,) = jobs_after_losing(shared, "other")
    shared.cluster.wait(job["id"])


def jobs_after_losing(shared: MultiUserCluster, lost: str) -> list[dict]:
    """The cluster's jobs, after ada has lost something while her submission was being planned."""
    zarr.consolidate_metadata(shared.era)
    is_planning, may_go_on = threading.Event(), threading.Event()

    def respond(request):
        is_planning.set()
        may_go_on.wait()
        return files_in(shared.data)(request)

    with WebServer(respond) as server, ThreadPoolExecutor() as pool, shared.channel("ada") as ada:
        gridshift("allow", shared.folder, f"--read={server.origin}")
        message = w.submission(f"{server.origin}/era.zarr", shared.ada / "out")
        reply = pool.submit(ada.submit, message)
        is_planning.wait()
        grants = {
            "source": [f"--read={server.origin}"],
            "dest": ["--user=ada", f"--write={shared.ada}"],
            "other": [f"--read={shared.data}"],
        }
        if lost == "token":
            revoke(shared)
        else:
            gridshift("allow", shared.folder, "--withdraw", *grants[lost])
        may_go_on.set()
        reply.result()
        # Submissions for one DEST go one at a time, so ada's is decided before this is refused.
        shared.cluster.run(shared.era, shared.ada / "out", "--var=absent", status=2)
        jobs = shared.cluster.status()["jobs"]
        for job in jobs:  # A job needs the server until it ends.
            shared.cluster.wait(job["id"], status=None)
    return jobs


@pytest.mark.parametrize("lost", ["token", "source", "dest", "other"])
@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "while down"])
def test_an_open_job_ends_with_the_access_that_it_needs(shared, lost, is_restarted):
    zarr.consolidate_metadata(shared.era)
    is_reading, may_go_on = threading.Event(), threading.Event()

    def respond(request):
        if "/t2m/c/" in request.path:
            is_reading.set()
            may_go_on.wait()
        return files_in(shared.data)(request)

    with WebServer(respond) as server, contextlib.ExitStack() as stack:
        stack.callback(may_go_on.set)
        source = f"{server.origin}/era.zarr"
        grants = {
            "source": [f"--read={server.origin}", f"--read={source}"],
            "dest": ["--user=ada", f"--write={shared.ada}"],
            "other": [f"--read={server.origin}", f"--read={shared.data}"],
        }
        gridshift("allow", shared.folder, *grants["source"])
        job = shared.run("ada", source, shared.ada / "out", *MEAN, "--detach")["job"]
        witness = shared.run("bo", source, shared.bo / "out", *MEAN, "--detach")["job"]
        is_reading.wait()
        if is_restarted:
            (node,) = shared.cluster.nodes
            node.kill()
            node.wait()
        if lost == "token":
            gridshift("token", "revoke", shared.folder, "ada")
            gridshift("token", "create", shared.folder, "ada")
        else:
            gridshift("allow", shared.folder, "--withdraw", *grants[lost])
        gridshift("allow", shared.folder, "--withdraw", "--user=bo", f"--write={shared.bo}")
        if is_restarted:
            shared.cluster.add(1)

        for ended in [witness] if lost == "other" else [witness, job]:
            assert "the operator has" in shared.cluster.wait(ended, status=1)["error"]
        may_go_on.set()
        shared.cluster.wait(job, status=int(lost != "other"))
    assert (shared.ada / "out/t2m/c").exists() == (lost == "other")


def test_a_job_ends_with_the_token_of_its_last_subscriber(shared):
    gridshift("allow", shared.folder, "--user=bo", f"--write={shared.ada}")
    endless = synthetic("1700..2200", "300x600")
    job = shared.run("ada", endless, shared.ada / "out", *MEAN, "--detach")["job"]
    shared.run("bo", endless, shared.ada / "out", *MEAN, "--detach")
    witness = shared.run("bo", endless, shared.bo / "out", *MEAN, "--detach")["job"]
    shared.command("ada", "cancel", shared.folder, job, f"--submission={job}")

    gridshift("token", "revoke", shared.folder, "bo")

    shared.cluster.wait(witness, status=1)
    assert "revoked" in shared.cluster.wait(job, status=1)["error"]


@pytest.mark.parametrize(("adas", "bos"), [("token", "grant"), ("grant", "token")])
def test_a_job_goes_on_while_any_of_its_subscribers_has_access(shared, adas, bos):
    gridshift("allow", shared.folder, "--user=bo", f"--write={shared.ada}")
    endless, dest = synthetic("1700..2200", "300x600"), shared.ada / "out"
    job = shared.run("ada", endless, dest, *MEAN, "--detach")["job"]
    witness = shared.run("ada", endless, shared.ada / "witness", *MEAN, "--detach")["job"]
    assert shared.run("bo", endless, dest, *MEAN, "--detach")["job"] == job

    def take(user: str, what: str):
        if what == "token":
            gridshift("token", "revoke", shared.folder, user)
        else:
            gridshift(
                "allow", shared.folder, "--withdraw", f"--user={user}", f"--write={shared.ada}"
            )

    take("ada", adas)
    shared.cluster.wait(witness, status=1)
    take("bo", bos)
    assert ("revoked" in shared.cluster.wait(job, status=1)["error"]) == (bos == "token")


def test_a_job_ends_with_the_grant_that_opened_anothers_private_result(shared):
    gridshift("allow", shared.folder, "--user=bo", f"--write={shared.ada}")
    shared.run("ada", shared.era, private := shared.ada / "private.zarr", "--var=t2m")
    gridshift("allow", shared.folder, f"--read={private}")
    with Held(next(iter(files(private / "t2m/c")))):
        job = shared.run("bo", private, shared.bo / "out", *MEAN, "--detach")["job"]
        gridshift("allow", shared.folder, f"--read={private}", "--withdraw")
        assert "the right to read" in shared.cluster.wait(job, status=1)["error"]


def test_all_tokens_are_revoked_though_each_deletion_finds_its_file_gone(s3):
    """GCS and Azure answer so if a deletion is repeated after a lost answer."""
    cluster = f"{s3.bucket()}/cluster"
    for _ in range(3):
        gridshift("token", "create", cluster, "ada", env=s3.env)

    def respond(request: bytes):
        is_deletion = request.startswith(b"DELETE ") or b"?delete" in request
        gone = b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
        return gone if is_deletion else None

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), respond) as proxy:
        env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        assert gridshift("token", "revoke", cluster, "ada", env=env)["revoked"] == 3
    assert gridshift("token", "list", cluster, env=s3.env)["users"] == {}


def test_an_ended_job_has_no_map_of_the_next_result_in_its_dest(shared):
    page, dest = shared.command("ada", "status", shared.folder)["page"], shared.ada / "out"
    job = shared.run("ada", shared.era, dest)["job"]
    shared.command("ada", "delete", dest, f"--cluster={shared.folder}")
    shared.cluster.run(shared.secret, dest, *MEAN)
    assert ask(page, f"/maps/{job}/0") is None


def test_a_job_under_a_forgotten_id_has_its_own_map(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)

    def map_of(user: str, source, job: str) -> dict:
        with shared.channel(user) as channel:
            channel.submit(w.submission(source, tmp_path / user / "map", job=job))
        page = shared.command(user, "status", shared.folder)["page"]
        return wait_until(lambda: ask(page, f"/maps/{job}/0"), "the map")

    adas = map_of("ada", synthetic("2019", "4x4", seed=1), job := "0" * 16)
    with shared.channel("ada") as channel:
        for _ in range(60):  # More than the coordinator keeps in memory.
            reply = channel.submit(w.submission(shared.era, shared.ada / "out"))
            shared.cluster.wait(reply[3:].decode())
    (shared.folder / "ended" / job).unlink()
    assert map_of("bo", synthetic("2019", "4x4", seed=2), job) != adas


def test_a_result_without_an_owner_is_changed_only_by_the_one_user_who_may_write_there(shared):
    """Gridshift 0.4.0 recorded no owner."""
    shared.run("ada", shared.era, dest := shared.ada / "out")
    stored = json.loads((claim := dest / "__gridshift/claim.json").read_text())
    del stored["record"]["user"]
    stored["checksum"] = xxhash.xxh3_64_intdigest(json.dumps(stored["record"]).encode())
    claim.write_text(json.dumps(stored))

    grant, cluster = ("--user=bo", f"--write={shared.ada}"), f"--cluster={shared.folder}"
    gridshift("allow", shared.folder, *grant)
    for words in (("share", dest, "everyone"), ("delete", dest)):
        assert "no owner" in shared.command("bo", *words, cluster, status=2)["error"]
    gridshift("allow", shared.folder, *grant, "--withdraw")
    assert shared.command("ada", "delete", dest, cluster)["deleted"]


@pytest.mark.parametrize("has_policy", [False, True])
def test_a_repeated_write_restores_no_token_and_no_grant(tmp_path, s3, has_policy):
    cluster = f"{s3.bucket()}/cluster"
    if has_policy:
        gridshift("allow", cluster, f"--read={tmp_path}/archive", env=s3.env)
    grant = ("allow", cluster, "--user=ada", f"--write={tmp_path}/ada")
    recorders = [Recorder(s3, rb".") for _ in range(2)]
    for recorder, command in zip(
        recorders, [grant, ("token", "create", cluster, "ada")], strict=True
    ):
        with recorder:
            gridshift(*command, env=recorder.node_env())
    gridshift(*grant, "--withdraw", env=s3.env)
    gridshift("token", "revoke", cluster, "ada", env=s3.env)

    for recorder in recorders:
        # A request's body may have been sent apart from its head.
        recorder.held = [b"".join(b"".join(recorder.held).rpartition(b"PUT /")[1:])]
        assert recorder.replay() <= {200, 412}

    assert "ada" not in json.loads(s3.path(f"{cluster}/policy.json").read_text())["write"]
    assert '"ada"' not in json.dumps(gridshift("token", "list", cluster, env=s3.env))
