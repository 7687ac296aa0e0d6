"""A client with only a token reads its own results as they are, and nothing else."""

import http.client
import os
import shutil

import pytest

import gridshift as gs
from support import Cluster, files, gridshift, wait_until
from support.clients.https import HTTPS, new_id
from support.clients.results import Results, attached
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.growing import visible
from support.faults import Held
from support.multi_user import MEAN, MultiUserCluster
from support.servers.s3 import free_port

MAXIMUM = ("--var=t2m", "--by=year", "--reduce=max")
CHUNK = "t2m/c/0/0/0"


@pytest.fixture(scope="module")
def site(tmp_path_factory, s3):
    home = tmp_path_factory.mktemp("site")
    with Cluster(home / "service", env=s3.env) as cluster:
        cluster.add(1, HTTPS, "--cache=64MiB")
        yield MultiUserCluster(cluster, home)


@pytest.fixture(scope="module")
def ada(site):
    return Results(site, "ada")


@pytest.fixture(scope="module")
def bo(site):
    return Results(site, "bo")


@pytest.fixture(scope="module")
def bucket(site, s3):
    """A bucket that both users may write."""
    url = s3.bucket()
    for user in site.tokens:
        gridshift("allow", site.folder, f"--user={user}", f"--write={url}", env=s3.env)
    return url


@pytest.fixture(params=["folder", "bucket"])
def place(request, site, s3, bucket):
    """A new DEST, and the folder in which its files lie."""
    if request.param == "folder":
        return (dest := site.ada / new_id()), dest
    return (url := f"{bucket}/{new_id()}"), s3.path(url)


@pytest.mark.parametrize(
    "request_",
    [
        MEAN,
        (*MEAN, "--zarr-format=2"),
        ("--var=t2m", "--chunks=time=year,lat=5"),
        ("--var=t2m", "--chunks=time=year,lat=5", "--layout=rectilinear"),
    ],
)
def test_a_small_result_comes_whole_in_one_answer(ada, place, request_):
    dest, folder = place
    job = ada.run(*request_, dest=dest)["job"]
    opened, of_job = ada.open(dest), ada.open(dest, job=job)
    assert opened["report"] == gridshift("verify", folder, "--quick")
    assert opened["has_all_files"]
    assert of_job == opened | {"report": None}
    assert attached(opened) == ada.download(dest) == visible(folder)


def test_of_a_large_result_only_what_is_asked_for_travels(ada, place):
    dest, folder = place
    request = ("--var=t2m", "--isel=time=0:600", "--chunks=time=all,lat=all,lon=all")
    ada.run(*request, source=synthetic("2019..2019", "40x40"), dest=dest)
    opened, stored = ada.open(dest), (folder / CHUNK).read_bytes()
    assert len(stored) > 2 << 20
    assert not opened["has_all_files"]
    assert attached(opened) == {key: own for key, own in visible(folder).items() if key != CHUNK}
    assert ada.file(dest, opened["version"], CHUNK).body == stored
    end = len(stored)
    for asked, (start, stop) in {
        "7-1500000": (7, 1500001),
        "1000-": (1000, end),
        "-16": (end - 16, end),
        f"-{end + 1}": (0, end),
        f"{end - 1}-{2**64 - 1}": (end - 1, end),
    }.items():
        part = ada.file(dest, opened["version"], CHUNK, f"Range: bytes={asked}")
        assert (part.status, part.body) == (206, stored[start:stop])
        assert part.headers["Content-Range"] == f"bytes {start}-{stop - 1}/{end}"
    for asked in (f"{end}-", "5-4", "-0", "-", "0-1,3-4", "a-b"):
        assert ada.file(dest, opened["version"], CHUNK, f"Range: bytes={asked}").status == 416


def test_a_missing_chunk_is_an_error(ada, place):
    dest, folder = place
    job = ada.run(dest=dest)["job"]
    version = ada.open(dest)["version"]
    (folder / CHUNK).unlink()
    missing = ada.file(dest, version, CHUNK)
    assert (missing.status, missing.json["failure"]["kind"]) == (404, "damaged_result")
    refused = ada.open(dest)
    assert (refused["report"]["complete"], refused["version"], refused["files"]) == (
        False,
        None,
        {},
    )
    assert not ada.open(dest, job=job)["has_all_files"]
    assert set(ada.open(dest, partial=True)["present"]) == set(visible(folder))


@pytest.mark.parametrize("change", ["w", "update", "delete"])
def test_a_result_that_has_changed_since_it_was_opened_says_so(ada, place, change):
    dest, _ = place
    job = ada.run(dest=dest)["job"]
    version = ada.open(dest)["version"]
    if change == "delete":
        assert ada.post("delete", dest, version=version)["deleted"]
        ada.run(dest=dest)
    else:
        assert ada.run(dest=dest, mode=change)["state"] == "committed"
    assert ada.file(dest, version, CHUNK).status == 410
    assert ada.file(dest, version, "absent").status == 410
    ada.open(dest, job=job, status=410)
    assert ada.file(dest, ada.open(dest)["version"], CHUNK).status == 200


def test_a_file_that_is_replaced_on_its_way_is_cut_short(site, ada):
    request = ("--var=t2m", "--isel=time=0:1000", "--chunks=time=all,lat=all,lon=all")
    ada.run(*request, source=synthetic("2019..2019", "100x100"), dest=(dest := site.ada / "cut"))
    with ada.connect() as link:
        ada.ask_for_file(link, dest, ada.open(dest)["version"], CHUNK)
        response = http.client.HTTPResponse(link)
        response.begin()
        # The file is larger than the buffers on its way, so the node has not read all of it.
        assert response.status == 200
        assert response.length > 16 << 20
        assert ada.run(dest=dest, mode="w")["state"] == "committed"
        with pytest.raises((http.client.IncompleteRead, OSError)):
            response.read()


def test_a_repository_is_read_at_the_snapshot_of_each_job(site, ada):
    dest, source = site.ada / "history.icechunk", synthetic("2019..2019", "40x40")
    first = ada.run("--var=t2m", "--isel=time=0:600", source=source, dest=dest)["job"]
    opened = ada.open(dest, job=first)
    assert opened["snapshot"] == gridshift("snapshot", dest)
    second = ada.run(dest=dest, mode="w")["job"]
    assert ada.open(dest)["snapshot"] == ada.open(dest, job=second)["snapshot"]
    assert ada.open(dest)["snapshot"]["id"] != opened["snapshot"]["id"]
    assert ada.open(dest, job=first)["snapshot"]["id"] == opened["snapshot"]["id"]
    ada.open(dest, job=new_id(), status=410)
    (manifest, *_) = (own for own in opened["snapshot"]["manifests"] if own["array"] == "t2m")
    key, _, _ = manifest["chunks"]["c/0/0/0"]
    assert ada.file(dest, opened["version"], key).body == (dest / key).read_bytes()


def test_nobody_else_reads_deletes_or_shares_a_result(ada, bo, place):
    dest, folder = place
    ada.run(dest=dest)
    version, before = ada.open(dest)["version"], visible(folder)
    bo.open(dest, status=403)
    assert bo.file(dest, version, CHUNK).status == 403
    bo.post("identify", dest, status=403)
    bo.post("delete", dest, status=403, version=version)
    bo.post("share", dest, status=403, version=version, readers=["everyone"])
    assert bo.run(dest=dest, mode="w", status=403 if dest == folder else 400)["state"] == "refused"
    assert visible(folder) == before


def test_a_shared_folder_shows_only_what_is_shared(site, ada, bo):
    (team := site.home / "team").mkdir()
    for user in site.tokens:
        gridshift("allow", site.folder, f"--user={user}", f"--write={team}")
    ada.run(dest=(hers := team / "outer/hers"))
    bo.run(dest=(his := team / "his"))
    version = ada.open(hers)["version"]
    bo.open(hers, status=403)
    # With this, the folder around her result looks like a result of his.
    shutil.copytree(his / "__gridshift", team / "outer/__gridshift")
    assert bo.file(team / "outer", bo.open(his)["version"], f"hers/{CHUNK}").status == 403
    shutil.rmtree(team / "outer/__gridshift")

    ada.post("share", hers, status=400, version=version, readers=["no-such-account"])
    ada.post("share", hers, version=version, readers=["everyone"])
    assert bo.download(hers) == visible(hers)
    ada.run(*MAXIMUM, dest=hers, mode="w")
    ada.post("share", hers, status=400, version=version, readers=["everyone"])
    bo.open(hers, status=403)


def test_a_read_follows_no_link_and_stays_inside_its_result(site, ada):
    ada.run(dest=(dest := site.ada / "linked"))
    version, secret = ada.open(dest)["version"], chunk_path(site.secret, 0)
    (dest / CHUNK).unlink()
    (dest / CHUNK).symlink_to(secret)
    (dest / "vault").symlink_to(site.secret)
    os.mkfifo(dest / "pipe")
    outside = [f"../../vault/secret.zarr/{CHUNK}", str(secret), "__gridshift/claim.json", ""]
    for key in [CHUNK, f"vault/{CHUNK}", "pipe", "t2m", *outside]:
        answer = ada.file(dest, version, key)
        assert answer.status in (400, 403, 404, 422), key
        assert answer.json["state"] in ("refused", "failed")
    (dest / "zarr.json").unlink()
    (dest / "zarr.json").symlink_to(site.folder / "identity.pem")
    job = ada.call("GET", "/v1/status")["jobs"][0]["id"]
    for fields in ({}, {"partial": True}, {"job": job}):
        answer = ada.send("POST", "/v1/results/open", {"dest": str(dest), **fields})
        assert answer.status == 403, answer.body

    (site.ada / "to-vault").symlink_to(site.secret)
    for closed in (site.ada / "to-vault", site.secret, site.folder, site.folder / "temporary"):
        ada.open(closed, status=403)
        assert ada.file(closed, version, "zarr.json").status == 403
    # An archive is no result, although a job may read it.
    ada.open(site.era, status=400)
    assert ada.file(site.era, version, CHUNK).status == 410


def test_a_temporary_result_needs_no_grant_and_is_only_its_users(site, bo):
    site.tokens["cy"] = gridshift("token", "create", site.folder, "cy")["token"]
    cy, stored = Results(site, "cy"), site.ada / "stored"
    del site.tokens["cy"]
    site.run("ada", site.era, stored, *MAXIMUM)
    status = cy.run(*MAXIMUM)
    dest, job = status["dest"], status["job"]
    assert (status["state"], status["bytes_read"]) == ("committed", 0)
    opened = cy.open(dest, job=job)
    assert attached(opened) == cy.download(dest) == visible(stored)
    assert cy.query("describe", source=dest)["variables"]["t2m"]["shape"] == [3, 9, 14]
    assert (site.folder / "temporary").stat().st_mode & 0o077 == 0

    bo.open(dest, status=403)
    assert bo.file(dest, opened["version"], CHUNK).status == 403
    bo.query("describe", source=dest, status=403)
    bo.post("delete", dest, status=403, version=opened["version"])
    bo.run(dest=dest, status=403)
    cy.run(source=dest, status=403)
    for mode in ("w-", "w", "update"):
        cy.run(dest=dest, mode=mode, status=400)
    cy.post("share", dest, status=400, version=opened["version"], readers=["everyone"])

    assert cy.post("delete", dest)["deleted"]
    assert not cy.post("delete", dest)["deleted"]
    cy.open(dest, job=job, status=410)
    assert cy.run(*MAXIMUM, id=job)["dest"] == dest
    assert not list((site.folder / "temporary/of-cy").iterdir())


def backdate(site: MultiUserCluster, minutes: int):
    """Makes the last use of every temporary result so much older."""
    for record in site.folder.glob("temporary/*/[0-9a-f]*"):
        then = record.stat().st_mtime - 60 * minutes
        os.utime(record, (then, then))


def test_temporary_results_are_limited_for_each_user(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1, HTTPS, "--temporary-space=1MiB"), tmp_path)
    ada, bo, copy = Results(site, "ada"), Results(site, "bo"), ("--var=t2m",)
    huge = ada.run(*copy, source=synthetic("2019..2019", "40x40"), status=400)
    assert huge["failure"]["kind"] == "insufficient_resources"
    assert "may take 1.0 MiB" in huge["error"]
    tiny_chunks = ("--sel=time=2019-01", "--chunks=time=1,lat=1,lon=1")
    assert "may take 1.0 MiB" in ada.run(*copy, *tiny_chunks, status=400)["error"]
    first, _ = ada.run(*copy), ada.run(*copy)
    assert "your other temporary results take" in ada.run(*copy, status=400)["error"]
    assert bo.run(*copy)["state"] == "committed"
    ada.post("delete", first["dest"])
    assert ada.run(*copy)["state"] == "committed"

    for _ in range(62):
        (site.folder / f"temporary/of-ada/{new_id()}.1").touch()
    assert "64 temporary results" in ada.run(status=400)["error"]
    backdate(site, 61)
    assert ada.run(*copy)["state"] == "committed"
    assert len(list((site.folder / "temporary/of-ada").iterdir())) == 2


def test_a_temporary_result_expires_unless_it_is_written_or_read(new_cluster, tmp_path):
    site = MultiUserCluster(cluster := new_cluster(1, HTTPS), tmp_path)
    ada = Results(site)
    forgotten, read = ada.run()["dest"], ada.run()["dest"]
    with Held(chunk_path(site.era, 7)) as held:
        running = ada.run(wait=0)
        held.wait_for_reader()
        backdate(site, 40)
        ada.download(read)
        ada.post("delete", running["dest"], status=400)
        cluster.kill()
        backdate(site, 40)
        cluster.add(1, HTTPS, "--silence=1s")
        ada = Results(site)
        # A submission first removes its user's expired results, also if it is then refused.
        ada.run("--var=t2m", source=synthetic("2019..2019", "2000x4000"), status=400)
        assert not os.path.exists(forgotten)
    assert ada.end_of(running["job"])["state"] == "committed"
    ada.run()
    assert ada.download(running["dest"], job=running["job"]) == ada.download(read)

    backdate(site, 61)
    folder = site.folder / "temporary/of-ada"
    wait_until(lambda: not list(folder.iterdir()), "the results to expire with no client")


def test_a_job_that_does_not_succeed_leaves_no_temporary_result(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1, HTTPS), tmp_path)
    ada = Results(site)
    endless = ada.run(source=synthetic("1700..2200", "30x60"), wait=0)
    assert ada.call("DELETE", f"/v1/jobs/{endless['job']}")["state"] == "cancelled"
    chunk_path(site.era, 7).unlink()
    assert ada.run()["state"] == "failed"
    records = site.folder.glob
    wait_until(lambda: not list(records("temporary/*/[0-9a-f]*")), "the space to be freed")


@pytest.mark.parametrize("kind", ["bucket", "link"])
def test_a_job_of_two_stages_is_computed_wherever_the_cluster_lies(new_cluster, tmp_path, s3, kind):
    (tmp_path / "real").mkdir()
    (tmp_path / "link").symlink_to("real")
    location = f"{s3.bucket()}/cluster" if kind == "bucket" else tmp_path / "link/cluster"
    cluster = new_cluster(2, f"--https=127.0.0.1:{free_port()}", location=location, env=s3.env)
    era = write(weather(), tmp_path / "data/era.zarr", {"time": 100})
    gridshift("allow", location, f"--read={era.parent}", env=s3.env)
    token, https = (
        gridshift("token", "create", location, "..", env=s3.env),
        cluster.status()["https"],
    )

    def hot_days(t2m):
        return (t2m > t2m.quantile(0.9, "time").drop_vars("quantile")).resample(time="YS").sum()

    remote = gs.connect(https["url"], token=token["token"], fingerprint=https["fingerprint"])
    computed = hot_days(remote.source(str(era))["t2m"]).compute()
    assert (computed == hot_days(weather().t2m.astype("f8"))).all()
    folder = (s3.path(location) if kind == "bucket" else location) / "temporary/of-.."
    wait_until(lambda: not files(folder), "the client's deletion")
