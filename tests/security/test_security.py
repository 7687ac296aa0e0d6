"""Authentication and authorisation, tested from outside. Denial of service is in test_abuse.py."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from support import (
    BINARY,
    MAIN_JOB,
    Cluster,
    Opens,
    files,
    gridshift,
    start,
    tree_hashes,
    wait_until,
)
from support.clients import wire as w
from support.clients.page import ask, get
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.oracle import open_zarr
from support.faults import Gate, exchange
from support.multi_user import MEAN, MultiUserCluster
from support.servers.s3 import SECRET

ENDLESS = synthetic("1700..2200", "300x600")


@pytest.fixture
def shared(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(2, "--cache=1GiB"), tmp_path)


def addresses(shared: MultiUserCluster) -> list[str]:
    return [node["address"] for node in shared.cluster.status()["nodes"]]


# Authentication


def test_every_port_wants_the_clusters_own_certificate(shared, new_cluster):
    own, foreign = shared.folder / "identity.pem", new_cluster(1).location / "identity.pem"
    assert own.stat().st_mode & 0o777 == 0o600
    for address in addresses(shared):
        assert w.Channel(address, identity=own).call(w.PROBE).message
        assert w.Channel(address).call(w.PROBE) == w.Answer(w.UNAUTHENTICATED)
        assert w.Channel(address, identity=foreign).call(w.PROBE) == w.Answer(None)
        assert w.Channel(address, "gst_" + "0" * 64).call(w.STATUS).status == w.UNAUTHENTICATED


def test_only_a_node_may_send_frames(shared, new_cluster):
    foreign = new_cluster(1).location / "identity.pem"
    for address in addresses(shared):
        node = w.connect_tls(address, w.FRAMES, shared.folder / "identity.pem")
        for identity in (None, foreign):
            stranger = w.connect_tls(address, w.FRAMES, identity)
            stranger.settimeout(8)  # This is shorter than the timeout for idle connections.
            assert w.is_hung_up(stranger)
        node.settimeout(0.1)
        assert not w.is_hung_up(node)


def test_a_client_gives_no_token_to_an_impostor(shared, new_cluster):
    shutil.copy(new_cluster(1).location / "certificate.pem", shared.folder)
    outcome = shared.command("ada", "status", shared.folder, "--patience=1s", status=1)
    assert "certificate" in outcome["error"]


def test_a_token_does_not_make_a_node(shared):
    for address in addresses(shared):
        with w.Channel(address, shared.tokens["ada"]) as channel:
            for topic in range(256):
                for body in (b"", w.text("0" * 16)):
                    assert channel.call(bytes([topic]) + body) == w.Answer(w.OK)
            assert channel.call(w.STATUS).message


def test_revoking_ends_open_connections_and_the_view_of_the_page(shared):
    page, channel = shared.command("ada", "status", shared.folder)["page"], shared.channel("ada")
    assert wait_until(lambda: ask(page, "/status"), "the page")["viewer"] == "ada"
    assert channel.call(w.STATUS).status == w.OK
    gridshift("token", "revoke", shared.folder, "ada")
    gridshift("token", "create", shared.folder, "ada")
    wait_until(lambda: channel.call(w.STATUS).status == w.UNAUTHENTICATED, "the token to end")
    wait_until(lambda: ask(page, "/status") is None, "the view key to end")
    assert "revoked" in shared.run("ada", shared.era, shared.ada / "out", status=2)["error"]
    shared.run("bo", shared.era, shared.bo / "out")


def test_a_view_key_opens_one_view_and_is_no_token(shared):
    address, key = urlsplit(shared.command("ada", "status", shared.folder)["page"])[1::3]
    for wrong in (
        None,
        key.replace("ada", "bo", 1),
        key.split("~")[1],
        key[:-1],
        shared.tokens["ada"],
    ):
        assert get(address, "/status", wrong)[0] == 403
    assert get(address, "/status", key, method="POST")[0] == 405
    for path in (
        "/identity.pem",
        "/../identity.pem",
        f"/{shared.folder}/identity.pem",
        "/maps/../..",
    ):
        assert get(address, path, key)[0] == 404
    assert w.Channel(address, key).call(w.STATUS).status == w.UNAUTHENTICATED


@pytest.mark.parametrize("umask", ["000", "022"])
def test_a_second_account_has_only_what_its_token_gives(umask):
    if os.geteuid() != 0:
        pytest.skip("only root can act as a second account")
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "service")) as cluster:
        os.chmod(home, 0o755)
        binary = shutil.copy(BINARY, home)
        cluster.add(1, "--cache=1GiB", wrapper=("sh", "-c", f'umask {umask}; exec "$@"', "sh"))
        shared = MultiUserCluster(cluster, Path(home))
        shared.run("bo", shared.era, shared.bo / "embargoed")
        cancelled = shared.run("bo", ENDLESS, shared.bo / "cancelled", *MAIN_JOB, "--detach")["job"]
        shared.command("bo", "cancel", shared.folder, cancelled)
        shared.run("bo", ENDLESS, shared.bo / "embargoed-too", *MAIN_JOB, "--detach")

        def nobody(*command, token="") -> subprocess.CompletedProcess:
            env = {"GRIDSHIFT_TOKEN": token, "PATH": os.defpath}
            account = dict(user=65534, group=65534, extra_groups=[], cwd="/", env=env)
            return subprocess.run(command, capture_output=True, text=True, **account)

        assert "token" in nobody(binary, "down", shared.folder).stderr
        assert nobody(binary, "node", shared.folder).returncode != 0
        assert nobody(binary, "token", "create", shared.folder, "mallory").returncode != 0
        assert nobody(binary, "allow", shared.folder, "--read=/").returncode != 0
        found = nobody("grep", "-rlE", "PRIVATE KEY|embargoed", shared.folder, cluster.scratch)
        assert found.stdout == ""
        # The lease follows the umask. To forge it misleads nobody, since the certificate is pinned.
        assert nobody("find", shared.folder, "-writable", "!", "-path", "*/lease/*").stdout == ""
        folders = nobody("find", shared.folder, "-mindepth", "1", "-type", "d", "-readable").stdout
        assert {Path(folder).name for folder in folders.split()} == {"lease", "launches", "tokens"}
        assert files(shared.folder / "cache")
        # At once, since a job writes to it.
        (shared.folder / "cache").rename(shared.vault / "cache")
        shared.run("bo", shared.era, shared.bo / "again", "--reduce=max")
        assert files(shared.folder / "cache")
        assert nobody("ls", shared.folder / "cache").returncode != 0
        job = ("run", shared.era, shared.ada / "out", "--cluster", shared.folder, *MEAN)
        done = nobody(binary, *job, token=shared.tokens["ada"])
        assert done.returncode == 0, done.stderr


# Isolation between users


def test_users_cancel_only_their_own_jobs_and_never_the_cluster(shared):
    submitted = shared.run("ada", ENDLESS, shared.ada / "out", *MAIN_JOB, "--detach", "--user=bo")
    assert "--user is ignored" in submitted.stderr
    theirs = submitted["job"]
    operators = shared.cluster.submit(ENDLESS, shared.vault / "out", *MAIN_JOB)
    for job in (theirs, operators):
        assert "only they" in shared.command("bo", "cancel", shared.folder, job, status=2)["error"]
    shared.command("bo", "down", shared.folder, status=2)
    node = shared.cluster.status()["nodes"][0]["id"]
    refusal = shared.command("bo", "drain", shared.folder, node, status=2)["error"]
    assert "only the operator" in refusal
    assert b"only the operator" in shared.channel("bo").call(w.SHUT_DOWN).message
    # Naming a submission after another's job neither replaces that job nor takes it over.
    assert shared.channel("bo").submit(
        w.submission(shared.era, shared.bo / "out", job=theirs, user="ada")
    )
    gridshift("token", "create", shared.folder, "operator", status=2)

    status = shared.cluster.status()
    assert len(status["nodes"]) == 2
    assert {(job["user"], job["error"]) for job in status["jobs"]} == {
        ("ada", None),
        ("operator", None),
    }
    assert shared.command("ada", "cancel", shared.folder, theirs)["state"] == "cancelled"


def test_a_user_learns_nothing_of_anothers_locations_errors_or_thumbnails(shared):
    source = write(weather().rename(t2m="embargoed"), shared.ada / "embargoed.zarr", {"time": 100})
    done = shared.run("ada", source, shared.ada / "embargoed-mean", "--reduce=mean")["job"]
    (source / "embargoed/c/0/0/0").unlink()
    failed = shared.run("ada", source, shared.ada / "embargoed-max", "--reduce=max", status=1)[
        "job"
    ]

    def all_that_is_shown_to(user: str) -> list[str]:
        status = shared.command(user, "status", shared.folder)
        page = status["page"]
        wait_until(lambda: "failed" in str(ask(page, "/status")), "the page to have both jobs")
        shown = [
            status,
            shared.command(user, "status", shared.folder, failed),
            ask(page, "/status"),
        ]
        shown += [shared.command(user, "wait", shared.folder, done), ask(page, f"/maps/{done}")]
        assert (ask(page, f"/maps/{done}/0") is not None) == (user == "ada")
        return [json.dumps(each) for each in shown]

    assert all("embargoed" in shown for shown in all_that_is_shown_to("ada"))
    assert not any("embargoed" in shown for shown in all_that_is_shown_to("bo"))
    assert "ada" not in get(shared.coordinator()["address"], "/metrics")[1]


def test_anothers_result_is_no_way_around_the_policy(shared):
    private = write(weather(), shared.ada / "private.zarr", {"time": 100})
    shared.run("ada", private, shared.ada / "out")
    shared.cluster.run(shared.secret, shared.vault / "out", *MEAN)
    for source in (private, shared.secret, shared.ada / "out"):
        shared.run("bo", source, shared.bo / "out", status=2)
    shared.run("bo", private, shared.ada / "out", status=2)

    # The same metadata over no chunks at all must not be taken for the same input.
    shutil.copytree(shared.secret, shared.bo / "twin.zarr")
    shutil.rmtree(shared.bo / "twin.zarr/t2m/c")
    shared.run("bo", shared.bo / "twin.zarr", shared.bo / "twin-out", *MEAN, "--absent-chunks=fill")
    assert open_zarr(shared.bo / "twin-out").t2m.isnull().all()

    # Nor does a grant that was withdrawn live on in what was computed under it.
    shared.run("bo", shared.era, shared.bo / "before")
    gridshift("allow", shared.folder, f"--read={shared.data}", "--withdraw")
    shared.run("bo", shared.era, shared.bo / "after", status=2)


def test_a_part_of_anothers_result_is_no_way_around_the_policy_either(shared):
    part, private = (*MEAN, "--isel=lat=2:5"), shutil.copytree(shared.era, shared.ada / "own.zarr")
    shared.run("ada", private, shared.ada / "private")
    shared.run("bo", private, shared.bo / "private", *part, status=2)

    shared.run("ada", shared.era, shared.ada / "public")
    assert shared.run("bo", shared.era, shared.bo / "before", *part)["input_chunks"] == 0
    gridshift("allow", shared.folder, f"--read={shared.data}", "--withdraw")
    shared.run("bo", shared.era, shared.bo / "after", *part, status=2)


def test_a_user_who_rewrites_their_result_poisons_nobody_elses(shared):
    shared.run("ada", shared.era, shared.ada / "out")
    expected = open_zarr(shared.ada / "out").load()
    first, second = chunk_path(shared.ada / "out", 0), chunk_path(shared.ada / "out", 1)
    with first.open("r+b") as chunk:  # In place, which would reach any hard link to it.
        chunk.write(second.read_bytes())
    assert shared.run("bo", shared.era, shared.bo / "out")["input_chunks"] == 0
    assert open_zarr(shared.bo / "out").identical(expected)


# Which locations nodes may read and write


def test_no_spelling_of_a_location_gets_around_the_policy(shared):
    (shared.ada / "door").symlink_to(shared.vault)
    (shared.home / "adam").symlink_to(shared.vault)
    before = tree_hashes(shared.vault)
    ways = [
        shared.vault,
        f"{shared.ada}/../vault",
        f"{shared.ada}/door",
        f"{shared.ada}/door/../vault",
    ]
    ways += [f"file://{shared.vault}", f"confined:{shared.vault}", f"/proc/self/root{shared.vault}"]
    ways += [shared.home / "adam", shared.folder, shared.bo]
    with shared.channel("ada") as channel, Opens(shared.vault) as opens:
        for way in ways:
            for source, dest in (
                (f"{way}/secret.zarr", shared.ada / "out"),
                (shared.era, f"{way}/out"),
            ):
                verdict = channel.submit(w.submission(source, dest))
                # Only the client resolves `..`. A node takes no such message.
                if "/../" in str(way):
                    assert verdict == b""
                    verdict = shared.run("ada", source, dest, status=2)["error"].encode()
                assert b"may not" in verdict or b"cluster's own" in verdict, (way, verdict)
        assert b"may not" in channel.submit(w.submission(shared.era, shared.data / "out"))
        assert channel.submit(w.submission(shared.era, shared.ada / "out")).startswith(w.ACCEPTED)
    assert not opens.paths
    assert tree_hashes(shared.vault) == before


@pytest.mark.parametrize("link", ["zarr.json", "t2m", "t2m/c", "t2m/c/3/0/0", "lat", "lat/c/0"])
def test_a_link_inside_a_source_is_not_followed(shared, link):
    source = shutil.copytree(shared.era, shared.ada / "era.zarr")
    (source / link).rename(shared.ada / "replaced")
    (source / link).symlink_to(shared.secret / link)
    with Opens(shared.vault) as opens:
        command = (BINARY, "run", source, shared.ada / "out", "--cluster", shared.folder, *MEAN)
        done = subprocess.run(command, env={"GRIDSHIFT_TOKEN": shared.tokens["ada"]})
    assert not opens.paths
    # A linked folder is not listed, so a coordinate is merely left out.
    assert done.returncode != 0 or link == "lat"


@pytest.fixture
def gated(new_cluster, s3, tmp_path):
    """`gated(request)` is a cluster, a bucket of ada's, and a gate that holds such requests."""
    with contextlib.ExitStack() as stack:

        def new(request: bytes) -> tuple[MultiUserCluster, str, Gate]:
            gate, bucket = stack.enter_context(Gate(s3, request)), s3.bucket()
            shared = MultiUserCluster(new_cluster(2, "--cache=1GiB", env=gate.node_env()), tmp_path)
            gridshift("allow", shared.folder, "--user=ada", f"--write={bucket}")
            return shared, bucket, gate

        yield new


@pytest.mark.parametrize("place", ["", "out", "out/t2m", "out/__gridshift"])
def test_a_link_swapped_into_dest_while_a_job_runs_is_not_followed(gated, s3, place):
    shared, bucket, last_chunk = gated(rb"GET \S*/t2m/c/9/0/0")
    s3.upload(
        write(weather(730, start="2018-01-01"), shared.ada / "in", {"time": 73}), f"{bucket}/in"
    )
    job = shared.run("ada", f"{bucket}/in", shared.ada / "out", *MAIN_JOB, "--detach")["job"]
    wait_until(lambda: chunk_path(shared.ada / "out", 0).exists(), "the first year")
    (shared.vault / "moved").symlink_to(shared.vault / "moved")
    exchange(shared.ada / place, shared.vault / "moved")
    last_chunk.deliver()
    assert "symbolic link" in shared.command("ada", "wait", shared.folder, job, status=1)["error"]


def test_a_link_swapped_into_a_source_after_it_was_accepted_is_not_followed(gated):
    shared, bucket, manifests = gated(rb"PUT \S*/slots/.*content-length: [1-9]")
    for source, offset in ((shared.ada / "long.zarr", 0), (shared.vault / "long.zarr", 1000)):
        write(weather(2000, (2, 2)) + offset, source, {"time": 1})
    (shared.ada / "replaced").symlink_to(shared.vault / "long.zarr")
    with Opens(shared.vault) as opens:
        job = shared.run(
            "ada", shared.ada / "long.zarr", f"{bucket}/out", "--chunks=time=1", "--detach"
        )
        manifests.wait_for_sender()  # Most days cannot begin until the first few have committed.
        exchange(shared.ada / "long.zarr", shared.ada / "replaced")
        manifests.deliver()
        error = shared.command("ada", "wait", shared.folder, job["job"], status=1)["error"]
    assert "symbolic link" in error
    assert not opens.paths


def test_the_other_sources_of_a_plan_are_bound_by_the_policy_too(shared):
    def run(other, status):
        operators = [
            {"op": "scan", "variables": ["t2m"]},
            {"op": "scan", "variables": ["t2m"], "source": str(other)},
            {"op": "map", "inputs": [0, 1], "expr": [{"input": 1}]},
            {"op": "write", "outputs": [{"input": 2}]},
        ]
        plan = shared.home / "plan.json"
        plan.write_text(json.dumps({"version": 3, "operators": operators}))
        return shared.run("ada", shared.era, shared.ada / "out", f"--plan={plan}", status=status)

    (shared.ada / "door").symlink_to(shared.secret)
    for other in (shared.secret, shared.ada / "door", shared.data / "../vault/secret.zarr"):
        assert run(other, status=2)["failure"]["kind"] == "access_denied"
    linked = shutil.copytree(shared.era, shared.ada / "linked.zarr")
    shutil.rmtree(linked / "t2m")
    (linked / "t2m").symlink_to(shared.secret / "t2m")
    assert "is a symbolic link" in run(linked, status=1)["error"]
    assert not (shared.ada / "out").exists()
    run(shutil.copytree(shared.era, shared.ada / "own.zarr"), status=0)


def test_a_map_follows_no_link_either(shared):
    shared.cluster.run(shared.secret, shared.vault / "out", *MEAN)
    job, page = (
        shared.run("ada", shared.era, shared.ada / "out")["job"],
        shared.cluster.status()["page"],
    )
    chunk_path(shared.ada / "out", 0).unlink()
    chunk_path(shared.ada / "out", 0).symlink_to(chunk_path(shared.vault / "out", 0))
    assert ask(page, f"/maps/{job}/0") is None
    assert ask(page, f"/maps/{job}/1")


def edit_json(path: Path, edit):
    document = json.loads(path.read_text())
    edit(document)
    path.write_text(json.dumps(document))


def test_names_in_a_sources_metadata_lead_nowhere(shared):
    source = shutil.copytree(shared.era, shared.ada / "era.zarr")
    secret = json.loads((shared.secret / "t2m/zarr.json").read_text())
    names = ["../../vault/secret.zarr/lat", f"{shared.secret}/lat"]
    listed = {"kind": "inline", "must_understand": False, "metadata": dict.fromkeys(names, secret)}
    edit_json(source / "zarr.json", lambda root: root.update(consolidated_metadata=listed))
    references = dict.fromkeys(("coordinates", "bounds", "grid_mapping"), " ".join(names))
    edit_json(source / "t2m/zarr.json", lambda t2m: t2m["attributes"].update(references))
    before = tree_hashes(shared.vault)
    with Opens(shared.vault) as opens:
        shared.run("ada", source, shared.ada / "out")
        for name in names:
            shared.run("ada", source, shared.ada / "other", f"--var={name}", status=2)
        # A dimension's name becomes the name of the result's coordinate.
        dims = ["time", "../../vault/planted", str(shared.vault / "planted")]
        edit_json(source / "t2m/zarr.json", lambda t2m: t2m.update(dimension_names=dims))
        shared.run("ada", source, shared.ada / "renamed")
        keys = {"name": "default", "configuration": {"separator": "/../"}}
        edit_json(source / "t2m/zarr.json", lambda t2m: t2m.update(chunk_key_encoding=keys))
        assert "malformed" in shared.run("ada", source, shared.ada / "other", status=1)["error"]
    assert not opens.paths
    assert tree_hashes(shared.vault) == before


def test_a_url_names_no_endpoint_and_secrets_appear_nowhere(new_cluster, s3, tmp_path):
    env = s3.env | {"GRIDSHIFT_LOG": "trace"}
    shared = MultiUserCluster(new_cluster(2, "--cache=1GiB", env=env), tmp_path)
    bucket, closed = s3.bucket(), s3.bucket()
    for url in (f"{bucket}/open/era", f"{bucket}/opened/era", f"{closed}/era"):
        s3.upload(shared.era, url)
    gridshift("allow", shared.folder, f"--read={bucket}/open")

    with socket.create_server(("127.0.0.1", 0)) as trap, shared.channel("ada") as channel:
        trap.setblocking(False)
        there = f"127.0.0.1:{trap.getsockname()[1]}"
        urls = [f"{bucket}@{there}/open/era", f"s3://{there}/open/era", f"http://{there}/era"]
        urls += [f"{bucket}/open/era?endpoint=http://{there}", f"{bucket}/open/era#@{there}"]
        urls += [f"{bucket}/open/{up}/opened/era" for up in ("..", "%2e%2e", "x\\..\\..")]
        urls += [f"{bucket}/opened/era", f"{closed}/era"]
        verdicts = [channel.submit(w.submission(url, shared.ada / "out")) for url in urls]
        assert not any(verdict.startswith(w.ACCEPTED) for verdict in verdicts)
        with pytest.raises(BlockingIOError):
            trap.accept()

    done = shared.run("ada", f"{bucket}/open/era", shared.ada / "out")
    job = ("run", ENDLESS, shared.ada / "endless", "--cluster", shared.folder, *MAIN_JOB)
    with (tmp_path / "client.log").open("w") as log:
        client = start(*job, env=env | {"GRIDSHIFT_TOKEN": shared.tokens["ada"]}, stderr=log)
    wait_until(lambda: len(shared.cluster.status()["jobs"]) == 2, "the job to start")
    page = shared.command("ada", "status", shared.folder)["page"]
    wait_until(
        lambda: "job " in (tmp_path / "client.log").read_text(), "the client to name its job"
    )
    shown = [done, verdicts, wait_until(lambda: ask(page, "/status"), "the page")]
    shown += [get(shared.coordinator()["address"], path) for path in ("/", "/metrics")]
    shown += [Path(f"/proc/{p.pid}/cmdline").read_bytes() for p in (client, *shared.cluster.nodes)]
    client.communicate()
    shared.cluster.kill()

    identity = shared.folder / "identity.pem"
    private_key = identity.read_text().split("PRIVATE KEY-----")[1].split()[:-1]
    secrets = [SECRET, shared.tokens["ada"].removeprefix("gst_"), private_key[1]]
    kept = {path: path.read_bytes() for path in files(tmp_path) if path != identity}
    for secret in secrets:
        assert secret not in str(shown) + str(list(kept))
        assert [path for path, content in kept.items() if secret.encode() in content] == []
    view_key = urlsplit(page).fragment.encode()
    assert [path.name for path, content in kept.items() if view_key in content] == []
