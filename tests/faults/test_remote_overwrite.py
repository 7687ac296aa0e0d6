"""The cluster overwrites and updates for a client that has no file system, and that may go away."""

import os
import signal
import warnings

import pytest
import xarray as xr
import zarr

import gridshift as gs
from gridshift.errors import ResultReplaced
from support import Cluster, gridshift, wait_until
from support.clients.https import HTTPS, new_id
from support.clients.results import Results
from support.data.archives import chunk_path
from support.data.growing import visible
from support.faults import Gate, Held, completion_of
from support.multi_user import MEAN, MultiUserCluster
from support.servers.s3 import free_port

MAXIMUM = ("--var=t2m", "--by=year", "--reduce=max")
MINIMUM = ("--var=t2m", "--by=year", "--reduce=min")
KINDS = {
    "mean": MEAN,
    "format 2": (*MAXIMUM, "--zarr-format=2"),
    "groups": ("--var=t2m", "--chunks=time=year,lat=5"),
    "withheld": ("--var=t2m", "--by=month", "--reduce=count"),
    "no time": ("--var=t2m", "--reduce=min"),
    "unconsolidated": (*MAXIMUM, "--no-consolidated"),
}


@pytest.fixture(scope="module")
def site(tmp_path_factory, s3):
    home = tmp_path_factory.mktemp("site")
    with Cluster(home / "service", env=s3.env) as cluster:
        cluster.add(1, HTTPS)
        yield MultiUserCluster(cluster, home)


@pytest.fixture(scope="module")
def ada(site):
    return Results(site)


@pytest.fixture
def two_nodes(new_cluster, tmp_path):
    """They share a port, so the address outlives either."""
    https = f"--https=127.0.0.1:{free_port()}"
    return MultiUserCluster(new_cluster(2, https, "--silence=2s"), tmp_path)


def new_bucket(site, s3) -> str:
    gridshift("allow", site.folder, "--user=ada", f"--write={(url := s3.bucket())}", env=s3.env)
    return url


def fresh(site, *request) -> dict[str, bytes]:
    """The files that `request` gives in an empty DEST."""
    site.run("ada", site.era, dest := site.ada / new_id(), *request)
    return visible(dest)


def kill_coordinator(site):
    pid = site.coordinator()["pid"]
    os.kill(pid, signal.SIGKILL)
    next(node for node in site.cluster.nodes if node.pid == pid).wait()


@pytest.mark.parametrize("store", ["folder", "bucket"])
def test_an_overwrite_leaves_just_the_new_result_whatever_was_there(site, ada, s3, store):
    dest = f"{new_bucket(site, s3)}/out" if store == "bucket" else site.ada / "kinds"
    folder = s3.path(dest) if store == "bucket" else dest
    for name in [*KINDS, "groups", "format 2", "mean"]:
        assert ada.run(*KINDS[name], dest=dest, mode="w")["state"] == "committed", name
        assert visible(folder) == fresh(site, *KINDS[name]), name
        assert ada.open(dest)["report"]["complete"], name
    assert ada.run(dest=dest, mode="update")["bytes_read"] == 0
    ada.post("delete", dest, version=ada.post("identify", dest)["version"])
    assert not visible(folder)


def test_a_failed_overwrite_leaves_the_old_result(site, ada):
    ada.run(dest=(dest := site.ada / "failed"))
    before, last = visible(dest), chunk_path(site.era, 7)
    last.rename(aside := site.home / "aside")
    failed = ada.run(*MAXIMUM, dest=dest, mode="w")
    aside.rename(last)
    assert failed["state"] == "failed"
    assert visible(dest) == ada.download(dest) == before
    assert ada.open(dest)["report"]["complete"]
    assert gridshift("verify", dest)["complete"]
    assert "unfinished" in ada.open(dest, job=failed["job"], status=400)["error"]
    assert ada.run(*MAXIMUM, dest=dest, mode="w")["state"] == "committed"
    assert visible(dest) == fresh(site, *MAXIMUM)


def test_a_local_job_does_not_give_what_a_remote_client_has_overwritten(site, ada, monkeypatch):
    monkeypatch.setenv("GRIDSHIFT_TOKEN", site.tokens["ada"])
    mean = gs.source(site.era)["t2m"].resample(time="YS").mean()
    job = mean.submit(dest := site.ada / "both", cluster=site.folder)
    opened = job.result()
    assert ada.run(*MAXIMUM, dest=dest, mode="w")["state"] == "committed"
    assert ada.run(*MAXIMUM, dest=dest, mode="update")["state"] == "committed"
    for read in (opened.load, job.result):
        with pytest.raises(ResultReplaced):
            read()
    # The command replaces it in turn.
    site.run("ada", site.era, dest, *MINIMUM, "--overwrite")
    assert visible(dest) == fresh(site, *MINIMUM)


@pytest.mark.parametrize("suffix", ["zarr", "icechunk"])
def test_a_job_never_gives_the_values_of_a_later_update(site, suffix):
    t2m, dest = gs.source(site.era)["t2m"].max("time"), site.home / f"updated.{suffix}"
    job = t2m.submit(dest, cluster=site.folder)
    first = job.result().load()
    (t2m + 1).assign_attrs(t2m.attrs).to_zarr(dest, mode="update", cluster=site.folder)
    if suffix == "icechunk":
        xr.testing.assert_identical(job.result(), first)
    else:
        with pytest.raises(ResultReplaced):
            job.result()


def test_an_edited_result_is_refused_by_name(site, ada):
    ada.run(dest=(dest := site.ada / "edited"))
    extra = gs.source(site.era)["t2m"].resample(time="YS").max().rename("hottest")
    extra.to_zarr(dest, mode="a")
    before = visible(dest)
    assert "delete it first" in ada.run(*MAXIMUM, dest=dest, mode="w", status=400)["error"]
    assert visible(dest) == ada.download(dest) == before


def add_array(dest):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Consolidated metadata is not in Zarr's specification.
        xr.Dataset({"mask": ("lat", [1] * 9)}).to_zarr(dest, mode="a")


def test_an_overwrite_destroys_nothing_that_no_job_wrote(site, ada):
    ada.run(dest=(dest := site.ada / "added"))
    with Held(chunk_path(site.era, 7)) as held:
        job = ada.run(*MAXIMUM, dest=dest, mode="w", wait=0)["job"]
        held.wait_for_reader()
        add_array(dest)
        before = visible(dest)
    assert ada.end_of(job)["state"] == "failed"
    assert "`mask`" in ada.run(*MAXIMUM, dest=dest, mode="w", status=400)["error"]
    assert visible(dest) == before

    ada.run(dest=(dest := site.ada / "changed"))
    (dest / "t2m/c/0/0/0").write_bytes(b"corrected by hand")
    before = visible(dest)
    assert ada.run(*MAXIMUM, dest=dest, mode="w")["state"] == "failed"
    assert visible(dest) == before

    (dest := site.ada / "notes").mkdir()
    (dest / "zarr.json").write_text("{}")
    assert "other data" in ada.run(dest=dest, mode="w", status=400)["error"]

    ada.run(dest=(dest := site.ada / "read"))
    assert "reads it" in ada.run(source=dest, dest=dest, mode="w", status=400)["error"]


def test_an_overwrite_follows_no_link(site, ada):
    ada.run(dest=(dest := site.ada / "linked"))
    (dest / "t2m").rename(elsewhere := site.vault / "t2m")
    (dest / "t2m").symlink_to(elsewhere)
    before, plan = visible(elsewhere), gridshift("plan", site.era, *MAXIMUM)["logical_plan"]
    body = {"source": str(site.era), "plan": plan, "dest": str(dest), "mode": "w"}
    assert ada.send("PUT", f"/v1/jobs/{new_id()}?wait=30", body).json["state"] != "committed"
    assert visible(elsewhere) == before


def test_the_group_above_lists_what_is_there(site, ada):
    def listed(root):
        return xr.open_zarr(root, group="yearly", consolidated=True)

    def consolidated(root):
        zarr.open_group(root, mode="a")
        ada.run(dest=root / "yearly")
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            zarr.consolidate_metadata(root)
        return root

    dest = (root := consolidated(site.ada / "archive.zarr")) / "yearly"
    for request, mode in [((*MAXIMUM, "--sel=time=2019"), "w"), (MAXIMUM, "update")]:
        status = ada.run(*request, dest=dest, mode=mode)
        assert (status["state"], status["warnings"]) == ("committed", [])
        xr.testing.assert_identical(listed(root), xr.open_zarr(dest))
    assert listed(root).sizes["time"] == 3
    ada.post("delete", dest, version=ada.post("identify", dest)["version"])
    assert "yearly" not in zarr.open_consolidated(root, mode="r")

    # The nodes could write this root, and the token may not.
    gridshift("allow", site.folder, "--user=ada", f"--write={site.vault}/archive.zarr/yearly")
    before = visible(root := consolidated(site.vault / "archive.zarr"))
    assert "consolidated" in ada.run(*MAXIMUM, dest=root / "yearly", mode="w")["error"]
    version = ada.post("identify", root / "yearly")["version"]
    assert "consolidated" in ada.post("delete", root / "yearly", 400, version=version)["error"]
    assert visible(root) == before


def test_no_repeated_call_removes_a_later_result(two_nodes):
    site = two_nodes
    ada, dest, first, joined = Results(site), site.ada / "out", new_id(), new_id()
    ada.run(dest=dest)
    with Held(chunk_path(site.era, 7)) as held:
        ada.run(*MAXIMUM, id=first, dest=dest, mode="w", wait=0)
        held.wait_for_reader()
        assert ada.run(*MAXIMUM, id=joined, dest=dest, mode="w", wait=0)["job"] == first
    assert ada.end_of(first)["state"] == "committed"
    version = ada.post("identify", dest)["version"]
    ada.run(*MINIMUM, dest=dest, mode="w")

    kill_coordinator(site)  # It remembers its latest answers.
    ada.end_of(first)
    for repeated in (first, joined):
        assert ada.run(*MAXIMUM, id=repeated, dest=dest, mode="w")["job"] == first
    assert "meanwhile" in ada.post("delete", dest, 400, version=version)["error"]
    ada.post("delete", dest, 400)
    ada.open(dest, job=first, status=410)
    assert visible(dest) == fresh(site, *MINIMUM)


def test_an_overwrite_outlives_its_client_and_a_coordinator_that_dies_early(two_nodes):
    site = two_nodes
    ada, dest = Results(site), site.ada / "out"
    ada.run(dest=dest)
    old, new = visible(dest), fresh(site, *MAXIMUM)
    with Held(chunk_path(site.era, 7)) as held:
        job = ada.run(*MAXIMUM, dest=dest, mode="w", wait=0)["job"]
        held.wait_for_reader()
        kill_coordinator(site)
        assert visible(dest) == old
    wait_until((site.folder / "ended" / job).exists, "the job to end with no client")
    assert ada.end_of(job)["state"] == "committed"
    assert visible(dest) == ada.download(dest, job=job) == new


@pytest.mark.parametrize("held", ["t2m/c/0/", "out/zarr.json"])
def test_a_coordinator_dies_while_it_replaces_the_files(new_cluster, tmp_path, s3, held):
    site = MultiUserCluster(cluster := new_cluster(0, env=s3.env), tmp_path)
    cluster.add(1, HTTPS)
    Results(site).run(dest=(url := f"{new_bucket(site, s3)}/out"))
    cluster.kill()
    with Gate(s3, completion_of(held)) as gate:
        cluster.add(1, HTTPS, "--silence=1s", env=gate.node_env())
        ada = Results(site)
        version = ada.open(url)["version"]
        job = ada.run(*MAXIMUM, dest=url, mode="w", wait=0)["job"]
        gate.wait_for_sender()
        assert ada.call("GET", f"/v1/jobs/{job}")["state"] == "running"
        assert ada.file(url, version, "t2m/c/1/0/0").status == 410
        half = ada.open(url, partial=True)
        assert (half["report"]["unfinished_update"], half["files"]) == ("publishing", {})
        cluster.kill()

        cluster.add(1, HTTPS)
        ada = Results(site)
        assert ada.end_of(job)["state"] == "committed"
        assert visible(s3.path(url)) == fresh(site, *MAXIMUM)
        assert ada.run(*MINIMUM, dest=url, mode="w")["state"] == "committed"
        gate.replay()
    assert visible(s3.path(url)) == fresh(site, *MINIMUM)
