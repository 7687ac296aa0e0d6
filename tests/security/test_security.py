"""Who may do what, tried from outside. `test_abuse.py` tries to bring the cluster down instead."""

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
def it(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(2, "--cache=1GiB"), tmp_path)


def addresses(it: MultiUserCluster) -> list[str]:
    return [node["address"] for node in it.cluster.status()["nodes"]]


# Who is let in


def test_every_port_wants_the_clusters_own_certificate(it, new_cluster):
    own, foreign = it.folder / "identity.pem", new_cluster(1).location / "identity.pem"
    assert own.stat().st_mode & 0o777 == 0o600
    for address in addresses(it):
        assert w.Channel(address, identity=own).call(w.PROBE).message
        assert w.Channel(address).call(w.PROBE) == w.Answer(w.UNAUTHENTICATED)
        assert w.Channel(address, identity=foreign).call(w.PROBE) == w.Answer(None)
        assert w.Channel(address, "gst_" + "0" * 64).call(w.STATUS).status == w.UNAUTHENTICATED


def test_only_a_node_may_send_frames(it, new_cluster):
    foreign = new_cluster(1).location / "identity.pem"
    for address in addresses(it):
        node = w.connect_tls(address, w.FRAMES, it.folder / "identity.pem")
        for identity in (None, foreign):
            stranger = w.connect_tls(address, w.FRAMES, identity)
            stranger.settimeout(8)  # Sooner than any connection is dropped for saying nothing.
            assert w.is_hung_up(stranger)
        node.settimeout(0.1)
        assert not w.is_hung_up(node)


def test_a_client_gives_no_token_to_an_impostor(it, new_cluster):
    shutil.copy(new_cluster(1).location / "certificate.pem", it.folder)
    outcome = it.command("ada", "status", it.folder, "--patience=1s", status=1)
    assert "certificate" in outcome["error"]


def test_a_token_does_not_make_a_node(it):
    for address in addresses(it):
        with w.Channel(address, it.tokens["ada"]) as channel:
            for topic in range(256):
                for body in (b"", w.text("0" * 16)):
                    assert channel.call(bytes([topic]) + body) == w.Answer(w.OK)
            assert channel.call(w.STATUS).message


def test_revoking_ends_open_connections_and_the_view_of_the_page(it):
    page, channel = it.command("ada", "status", it.folder)["page"], it.channel("ada")
    assert wait_until(lambda: ask(page, "/status"), "the page")["viewer"] == "ada"
    assert channel.call(w.STATUS).status == w.OK
    gridshift("token", "revoke", it.folder, "ada")
    gridshift("token", "create", it.folder, "ada")
    wait_until(lambda: channel.call(w.STATUS).status == w.UNAUTHENTICATED, "the token to end")
    wait_until(lambda: ask(page, "/status") is None, "the view key to end")
    assert "revoked" in it.run("ada", it.era, it.ada / "out", status=2)["error"]
    it.run("bo", it.era, it.bo / "out")


def test_a_view_key_opens_one_view_and_is_no_token(it):
    address, key = urlsplit(it.command("ada", "status", it.folder)["page"])[1::3]
    for wrong in (None, key.replace("ada", "bo", 1), key.split("~")[1], key[:-1], it.tokens["ada"]):
        assert get(address, "/status", wrong)[0] == 403
    assert get(address, "/status", key, method="POST")[0] == 405
    for path in ("/identity.pem", "/../identity.pem", f"/{it.folder}/identity.pem", "/maps/../.."):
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
        it = MultiUserCluster(cluster, Path(home))
        it.run("bo", it.era, it.bo / "embargoed")
        cancelled = it.run("bo", ENDLESS, it.bo / "cancelled", *MAIN_JOB, "--detach")["job"]
        it.command("bo", "cancel", it.folder, cancelled)
        it.run("bo", ENDLESS, it.bo / "embargoed-too", *MAIN_JOB, "--detach")

        def nobody(*command, token="") -> subprocess.CompletedProcess:
            env = {"GRIDSHIFT_TOKEN": token, "PATH": os.defpath}
            account = dict(user=65534, group=65534, extra_groups=[], cwd="/", env=env)
            return subprocess.run(command, capture_output=True, text=True, **account)

        assert "token" in nobody(binary, "down", it.folder).stderr
        assert nobody(binary, "node", it.folder).returncode != 0
        assert nobody(binary, "token", "create", it.folder, "mallory").returncode != 0
        assert nobody(binary, "allow", it.folder, "--read=/").returncode != 0
        found = nobody("grep", "-rlE", "PRIVATE KEY|embargoed", it.folder, cluster.scratch)
        assert found.stdout == ""
        # The lease follows the umask. To forge it misleads nobody, since the certificate is pinned.
        assert nobody("find", it.folder, "-writable", "!", "-path", "*/lease/*").stdout == ""
        folders = nobody("find", it.folder, "-mindepth", "1", "-type", "d", "-readable").stdout
        assert {Path(folder).name for folder in folders.split()} == {"lease", "launches", "tokens"}
        assert files(it.folder / "cache")
        (it.folder / "cache").rename(it.vault / "cache")  # At once, since a job writes to it.
        it.run("bo", it.era, it.bo / "again", "--reduce=max")
        assert files(it.folder / "cache")
        assert nobody("ls", it.folder / "cache").returncode != 0
        job = ("run", it.era, it.ada / "out", "--cluster", it.folder, *MEAN)
        done = nobody(binary, *job, token=it.tokens["ada"])
        assert done.returncode == 0, done.stderr


# What one user can do to another


def test_users_cancel_only_their_own_jobs_and_never_the_cluster(it):
    theirs = it.run("ada", ENDLESS, it.ada / "out", *MAIN_JOB, "--detach", "--user=bo")["job"]
    operators = it.cluster.submit(ENDLESS, it.vault / "out", *MAIN_JOB)
    for job in (theirs, operators):
        assert "only they" in it.command("bo", "cancel", it.folder, job, status=2)["error"]
    it.command("bo", "down", it.folder, status=2)
    assert b"only the operator" in it.channel("bo").call(w.SHUT_DOWN).message
    # Naming a submission after another's job neither replaces that job nor takes it over.
    assert it.channel("bo").submit(w.submission(it.era, it.bo / "out", job=theirs, user="ada"))
    gridshift("token", "create", it.folder, "operator", status=2)

    status = it.cluster.status()
    assert len(status["nodes"]) == 2
    assert {(job["user"], job["error"]) for job in status["jobs"]} == {
        ("ada", None),
        ("operator", None),
    }
    assert it.command("ada", "cancel", it.folder, theirs)["state"] == "cancelled"


def test_a_user_learns_nothing_of_anothers_places_errors_or_maps(it):
    source = write(weather().rename(t2m="embargoed"), it.ada / "embargoed.zarr", {"time": 100})
    done = it.run("ada", source, it.ada / "embargoed-mean", "--reduce=mean")["job"]
    (source / "embargoed/c/0/0/0").unlink()
    failed = it.run("ada", source, it.ada / "embargoed-max", "--reduce=max", status=1)["job"]

    def all_that_is_shown_to(user: str) -> list[str]:
        status = it.command(user, "status", it.folder)
        page = status["page"]
        wait_until(lambda: "failed" in str(ask(page, "/status")), "the page to have both jobs")
        shown = [status, it.command(user, "status", it.folder, failed), ask(page, "/status")]
        shown += [it.command(user, "wait", it.folder, done), ask(page, f"/maps/{done}")]
        assert (ask(page, f"/maps/{done}/0") is not None) == (user == "ada")
        return [json.dumps(each) for each in shown]

    assert all("embargoed" in shown for shown in all_that_is_shown_to("ada"))
    assert not any("embargoed" in shown for shown in all_that_is_shown_to("bo"))
    assert "ada" not in get(it.coordinator()["address"], "/metrics")[1]


def test_anothers_result_is_no_way_around_the_policy(it):
    private = write(weather(), it.ada / "private.zarr", {"time": 100})
    it.run("ada", private, it.ada / "out")
    it.cluster.run(it.secret, it.vault / "out", *MEAN)
    for source in (private, it.secret, it.ada / "out"):
        it.run("bo", source, it.bo / "out", status=2)
    it.run("bo", private, it.ada / "out", status=2)

    # The same metadata over no chunks at all must not be taken for the same input.
    shutil.copytree(it.secret, it.bo / "twin.zarr")
    shutil.rmtree(it.bo / "twin.zarr/t2m/c")
    it.run("bo", it.bo / "twin.zarr", it.bo / "twin-out", *MEAN, "--absent-chunks=fill")
    assert open_zarr(it.bo / "twin-out").t2m.isnull().all()

    # Nor does a grant that was withdrawn live on in what was computed under it.
    it.run("bo", it.era, it.bo / "before")
    gridshift("allow", it.folder, f"--read={it.data}", "--withdraw")
    it.run("bo", it.era, it.bo / "after", status=2)


def test_a_user_who_rewrites_their_result_poisons_nobody_elses(it):
    it.run("ada", it.era, it.ada / "out")
    expected = open_zarr(it.ada / "out").load()
    first, second = chunk_path(it.ada / "out", 0), chunk_path(it.ada / "out", 1)
    with first.open("r+b") as chunk:  # In place, which would reach any hard link to it.
        chunk.write(second.read_bytes())
    assert it.run("bo", it.era, it.bo / "out")["input_chunks"] == 0
    assert open_zarr(it.bo / "out").identical(expected)


# Where nodes may be sent


def test_no_spelling_of_a_place_gets_around_the_policy(it):
    (it.ada / "door").symlink_to(it.vault)
    (it.home / "adam").symlink_to(it.vault)
    before = tree_hashes(it.vault)
    ways = [it.vault, f"{it.ada}/../vault", f"{it.ada}/door", f"{it.ada}/door/../vault"]
    ways += [f"file://{it.vault}", f"confined:{it.vault}", f"/proc/self/root{it.vault}"]
    ways += [it.home / "adam", it.folder, it.bo]
    with it.channel("ada") as channel, Opens(it.vault) as opens:
        for way in ways:
            for source, dest in ((f"{way}/secret.zarr", it.ada / "out"), (it.era, f"{way}/out")):
                verdict = channel.submit(w.submission(source, dest))
                assert b"may not" in verdict or b"cluster's own" in verdict, (way, verdict)
        assert b"may not" in channel.submit(w.submission(it.era, it.data / "out"))
        assert channel.submit(w.submission(it.era, it.ada / "out")).startswith(w.ACCEPTED)
    assert not opens.paths
    assert tree_hashes(it.vault) == before


@pytest.mark.parametrize("link", ["zarr.json", "t2m", "t2m/c", "t2m/c/3/0/0", "lat", "lat/c/0"])
def test_a_link_inside_a_source_is_not_followed(it, link):
    source = shutil.copytree(it.era, it.ada / "era.zarr")
    (source / link).rename(it.ada / "replaced")
    (source / link).symlink_to(it.secret / link)
    with Opens(it.vault) as opens:
        command = (BINARY, "run", source, it.ada / "out", "--cluster", it.folder, *MEAN)
        done = subprocess.run(command, env={"GRIDSHIFT_TOKEN": it.tokens["ada"]})
    assert not opens.paths
    # A linked folder is not listed, so a coordinate is merely left out.
    assert done.returncode != 0 or link == "lat"


@pytest.fixture
def gated(new_cluster, s3, tmp_path):
    """`gated(request)` is a cluster, a bucket of ada's, and a gate that holds such requests."""
    with contextlib.ExitStack() as stack:

        def new(request: bytes) -> tuple[MultiUserCluster, str, Gate]:
            gate, bucket = stack.enter_context(Gate(s3, request)), s3.bucket()
            it = MultiUserCluster(new_cluster(2, "--cache=1GiB", env=gate.door()), tmp_path)
            gridshift("allow", it.folder, "--user=ada", f"--write={bucket}")
            return it, bucket, gate

        yield new


@pytest.mark.parametrize("place", ["", "out", "out/t2m", "out/__gridshift"])
def test_a_link_swapped_into_dest_while_a_job_runs_is_not_followed(gated, s3, place):
    it, bucket, last_chunk = gated(rb"GET \S*/t2m/c/9/0/0")
    s3.upload(write(weather(730, start="2018-01-01"), it.ada / "in", {"time": 73}), f"{bucket}/in")
    job = it.run("ada", f"{bucket}/in", it.ada / "out", *MAIN_JOB, "--detach")["job"]
    wait_until(lambda: chunk_path(it.ada / "out", 0).exists(), "the first year")
    (it.vault / "moved").symlink_to(it.vault / "moved")
    exchange(it.ada / place, it.vault / "moved")
    last_chunk.deliver()
    assert "symbolic link" in it.command("ada", "wait", it.folder, job, status=1)["error"]


def test_a_link_swapped_into_a_source_after_it_was_accepted_is_not_followed(gated):
    it, bucket, manifests = gated(rb"PUT \S*/slots/.*content-length: [1-9]")
    for source, offset in ((it.ada / "long.zarr", 0), (it.vault / "long.zarr", 1000)):
        write(weather(2000, (2, 2)) + offset, source, {"time": 1})
    (it.ada / "replaced").symlink_to(it.vault / "long.zarr")
    with Opens(it.vault) as opens:
        job = it.run("ada", it.ada / "long.zarr", f"{bucket}/out", "--chunks=time=1", "--detach")
        manifests.wait_for_sender()  # Most days cannot begin until the first few have committed.
        exchange(it.ada / "long.zarr", it.ada / "replaced")
        manifests.deliver()
        error = it.command("ada", "wait", it.folder, job["job"], status=1)["error"]
    assert "symbolic link" in error
    assert not opens.paths


def test_a_map_follows_no_link_either(it):
    it.cluster.run(it.secret, it.vault / "out", *MEAN)
    job, page = it.run("ada", it.era, it.ada / "out")["job"], it.cluster.status()["page"]
    chunk_path(it.ada / "out", 0).unlink()
    chunk_path(it.ada / "out", 0).symlink_to(chunk_path(it.vault / "out", 0))
    assert ask(page, f"/maps/{job}/0") is None
    assert ask(page, f"/maps/{job}/1")


def edit_json(path: Path, edit):
    document = json.loads(path.read_text())
    edit(document)
    path.write_text(json.dumps(document))


def test_names_in_a_sources_metadata_lead_nowhere(it):
    source = shutil.copytree(it.era, it.ada / "era.zarr")
    secret = json.loads((it.secret / "t2m/zarr.json").read_text())
    names = ["../../vault/secret.zarr/lat", f"{it.secret}/lat"]
    listed = {"kind": "inline", "must_understand": False, "metadata": dict.fromkeys(names, secret)}
    edit_json(source / "zarr.json", lambda root: root.update(consolidated_metadata=listed))
    references = dict.fromkeys(("coordinates", "bounds", "grid_mapping"), " ".join(names))
    edit_json(source / "t2m/zarr.json", lambda t2m: t2m["attributes"].update(references))
    before = tree_hashes(it.vault)
    with Opens(it.vault) as opens:
        it.run("ada", source, it.ada / "out")
        for name in names:
            it.run("ada", source, it.ada / "other", f"--var={name}", status=2)
        # A dimension's name becomes the name of the result's coordinate.
        dims = ["time", "../../vault/planted", str(it.vault / "planted")]
        edit_json(source / "t2m/zarr.json", lambda t2m: t2m.update(dimension_names=dims))
        it.run("ada", source, it.ada / "renamed")
        keys = {"name": "default", "configuration": {"separator": "/../"}}
        edit_json(source / "t2m/zarr.json", lambda t2m: t2m.update(chunk_key_encoding=keys))
        assert "malformed" in it.run("ada", source, it.ada / "other", status=1)["error"]
    assert not opens.paths
    assert tree_hashes(it.vault) == before


def test_a_url_names_no_endpoint_and_secrets_appear_nowhere(new_cluster, s3, tmp_path):
    env = s3.env | {"GRIDSHIFT_LOG": "trace"}
    it = MultiUserCluster(new_cluster(2, "--cache=1GiB", env=env), tmp_path)
    bucket, closed = s3.bucket(), s3.bucket()
    for url in (f"{bucket}/open/era", f"{bucket}/opened/era", f"{closed}/era"):
        s3.upload(it.era, url)
    gridshift("allow", it.folder, f"--read={bucket}/open")

    with socket.create_server(("127.0.0.1", 0)) as trap, it.channel("ada") as channel:
        trap.setblocking(False)
        there = f"127.0.0.1:{trap.getsockname()[1]}"
        urls = [f"{bucket}@{there}/open/era", f"s3://{there}/open/era", f"http://{there}/era"]
        urls += [f"{bucket}/open/era?endpoint=http://{there}", f"{bucket}/open/era#@{there}"]
        urls += [f"{bucket}/open/{up}/opened/era" for up in ("..", "%2e%2e", "x\\..\\..")]
        urls += [f"{bucket}/opened/era", f"{closed}/era"]
        verdicts = [channel.submit(w.submission(url, it.ada / "out")) for url in urls]
        assert not any(verdict.startswith(w.ACCEPTED) for verdict in verdicts)
        with pytest.raises(BlockingIOError):
            trap.accept()

    done = it.run("ada", f"{bucket}/open/era", it.ada / "out")
    job = ("run", ENDLESS, it.ada / "endless", "--cluster", it.folder, *MAIN_JOB)
    with (tmp_path / "client.log").open("w") as log:
        client = start(*job, env=env | {"GRIDSHIFT_TOKEN": it.tokens["ada"]}, stderr=log)
    wait_until(lambda: len(it.cluster.status()["jobs"]) == 2, "the job to start")
    page = it.command("ada", "status", it.folder)["page"]
    wait_until(lambda: page in (tmp_path / "client.log").read_text(), "the client to name the page")
    shown = [done, verdicts, wait_until(lambda: ask(page, "/status"), "the page")]
    shown += [get(it.coordinator()["address"], path) for path in ("/", "/metrics")]
    shown += [Path(f"/proc/{p.pid}/cmdline").read_bytes() for p in (client, *it.cluster.nodes)]
    client.communicate()
    it.cluster.kill()

    identity = it.folder / "identity.pem"
    private_key = identity.read_text().split("PRIVATE KEY-----")[1].split()[:-1]
    secrets = [SECRET, it.tokens["ada"].removeprefix("gst_"), private_key[1]]
    kept = {path: path.read_bytes() for path in files(tmp_path) if path != identity}
    for secret in secrets:
        assert secret not in str(shown) + str(list(kept))
        assert [path for path, content in kept.items() if secret.encode() in content] == []
    view_key = urlsplit(page).fragment.encode()
    assert [path.name for path, content in kept.items() if view_key in content] == ["client.log"]
