"""What holds for every format that is read through references: slices, resuming, sharing, the
caches, budgets, grants, damage and a killed node."""

import os
import shutil
from dataclasses import replace

import numpy as np
import pytest
import xarray as xr

import gridshift as python_api
from support import Opens, chunk_hashes, gridshift, wait_until
from support.data import formats
from support.data.archives import write
from support.data.formats import JUNE_2020, P90, WRITERS, Archive, two_years
from support.data.netcdf import check
from support.data.oracle import Request, open_zarr
from support.multi_user import MultiUserCluster

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

CACHES = ("--cache=1GiB", "--local-cache=64MiB")


@pytest.fixture(params=WRITERS, ids=lambda writer: writer.__name__)
def writer(request):
    return request.param


@pytest.fixture
def archive(tmp_path, writer) -> Archive:
    return writer(tmp_path / "data", two_years())


def held_in_2020(cluster, archive, dest, request=P90):
    held = archive.months[JUNE_2020]
    return formats.held_after_planning(cluster, archive.source, held, dest, request)


def wait_for_2019(cluster, job):
    wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "2019 to commit")


def test_describing_slicing_and_the_bytes_of_zarr(tmp_path, cluster, archive):
    described, expected = gridshift("describe", archive.source), archive.read()
    t2m = described["variables"]["t2m"]
    assert (t2m["dims"], t2m["shape"]) == (["time", "latitude", "longitude"], [731, 9, 14])
    assert (t2m["units"], t2m["bytes"], len(t2m["chunks"])) == ("K", expected["t2m"].nbytes, 3)
    assert described["dates"]["time"]["last"] == "2020-12-31 00:00"

    cluster.run(archive.source, tmp_path / "out", *P90)
    check(P90, expected, tmp_path / "out")
    zarr = write(expected[["t2m"]].drop_encoding(), tmp_path / "zarr", {"time": 1})
    cluster.run(zarr, tmp_path / "same", *P90)
    assert chunk_hashes(tmp_path / "out") == chunk_hashes(tmp_path / "same") != {}

    part = Request(sel={"time": ("2019-03-10", "2019-04")}, isel={"latitude": (2, 7)})
    job = cluster.submit(archive.source, tmp_path / "part", *part, "--chunks=time=all")
    cluster.wait(job)
    check(part, expected, tmp_path / "part")
    wait_until(lambda: not list(cluster.location.glob(f"references/{job}")), "the table to go")


def test_what_xarray_has_opened_is_read_from_its_files(tmp_path, cluster, archive):
    opened = archive.open().isel(time=slice(20, 400))
    lazy = python_api.source(opened, temp_store=tmp_path / "copies")["t2m"]
    assert not (tmp_path / "copies").exists()
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), opened["t2m"])


def test_a_killed_node_changes_nothing(tmp_path, new_cluster, archive):
    cluster = new_cluster(3)
    with held_in_2020(cluster, archive, tmp_path / "out") as job:
        wait_for_2019(cluster, job)
        cluster.nodes[0].kill()
    cluster.wait(job)
    check(P90, archive.read(), tmp_path / "out")


def test_a_job_resumes_on_new_nodes_and_reads_only_what_remains(
    tmp_path, new_cluster, writer, archive
):
    cluster = new_cluster(2)
    with held_in_2020(cluster, archive, tmp_path / "out") as job:
        wait_for_2019(cluster, job)
        cluster.kill()
    with Opens(archive.months[0].parent) as opens:
        cluster.add(2)
        cluster.wait(job)
    # Icechunk has a file for each day, of which `months` names one a month.
    assert set(opens.paths) & set(archive.months) == set(archive.months[12:])
    assert len(set(opens.paths)) == (366 if writer is formats.icechunk else 12)
    check(P90, archive.read(), tmp_path / "out")
    assert cluster.run(archive.source, tmp_path / "out", *P90)["sub_shuffles_reused"] == 2


def test_results_statistics_and_chunks_are_shared(tmp_path, new_cluster, archive):
    cluster, expected = new_cluster(2, *CACHES), archive.read()

    def run(name: str, request: Request) -> dict:
        outcome = cluster.run(archive.source, tmp_path / name, *request)
        check(request, expected, tmp_path / name)
        return outcome

    assert run("first", P90)["sub_shuffles_reused"] == 0
    assert run("repeated", P90)["sub_shuffles_reused"] == 2
    contained = replace(P90, sel={"time": ("2020", "2020")}, isel={"latitude": (1, 3)})
    assert run("contained", contained)["input_chunks"] == 0
    assert run("other", replace(P90, reduce=("max",), by="month"))["local_cache_hits"] > 0
    gridshift("precompute", cluster.location, archive.source, "--var=t2m", "--by=year")
    assert run("widened", replace(contained, reduce=("mean",)))["input_chunks"] > 0
    median = replace(contained, reduce=("median",), isel={"latitude": (2, 4)})
    assert run("precomputed", median)["input_chunks"] == 0


def test_the_caches_follow_an_archive_that_is_written_anew(tmp_path, new_cluster, writer):
    cluster = new_cluster(2, *CACHES)
    for number in range(2):
        shutil.rmtree(tmp_path / "data", ignore_errors=True)
        archive = writer(tmp_path / "data", two_years().isel(time=slice(200)) + number)
        cluster.run(archive.source, tmp_path / f"out{number}", *P90)
        check(P90, archive.read(), tmp_path / f"out{number}")


def test_a_file_that_is_replaced_during_the_job_commits_nothing(tmp_path, new_cluster, archive):
    cluster, late = new_cluster(1), archive.months[-2]
    with held_in_2020(cluster, archive, tmp_path / "out") as job:
        cluster.kill()
    late.write_bytes(archive.months[-4].read_bytes() if late.suffix else b"")
    cluster.add(1)
    assert str(late) in cluster.wait(job, status=1)["error"]
    assert np.isnan(open_zarr(tmp_path / "out")["t2m"].sel(time="2020")).all()


def test_damaged_files_are_named_and_end_no_node(tmp_path, cluster, archive):
    nodes, random = cluster.status()["nodes"], np.random.default_rng(0)
    for path in (archive.months[3], archive.index):
        whole = path.read_bytes()
        for damaged in (b"", whole[:50], whole[: len(whole) // 2 + 1], random.bytes(len(whole))):
            path.write_bytes(damaged)
            outcome = cluster.run(archive.source, tmp_path / "out", *P90, status=None)
            assert path.name in outcome["error"]
            shutil.rmtree(tmp_path / "out", ignore_errors=True)
        path.write_bytes(whole)
    # Few of these formats have checksums, so a flipped bit may be another valid archive.
    for at in random.choice(len(whole), 12):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 0x41]) + whole[at + 1 :])
        outcome = cluster.run(archive.source, tmp_path / f"out{at}", *P90, status=None)
        assert "internal error" not in (outcome.get("error") or "")
    assert [node["pid"] for node in nodes] == [node["pid"] for node in cluster.status()["nodes"]]


def test_a_user_reads_only_within_the_grants(tmp_path, new_cluster, archive):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    site.run("ada", archive.source, site.ada / "out", *P90)
    check(P90, archive.read(), site.ada / "out")

    moved = shutil.move(archive.months[3], site.vault)
    os.symlink(moved, archive.months[3])
    error = site.run("ada", archive.source, site.ada / "stolen", *P90, status=None)["error"]
    assert "is a symbolic link" in error
    assert "vault" not in error
    assert not list(site.ada.glob("stolen/t2m/c/0"))


def test_budgets_hold(tmp_path, budgeted, writer):
    data = two_years((161, 800)).isel(time=slice(200))  # 103 MB.
    archive, nodes = writer(tmp_path / "data", data), budgeted(2, memory_mib=96, scratch_mib=512)
    request = Request(chunks={"time": "all", "latitude": 50, "longitude": 100})
    with nodes.enforced():
        nodes.cluster.run(archive.source, tmp_path / "out", *request)
    check(request, archive.read(), tmp_path / "out")
