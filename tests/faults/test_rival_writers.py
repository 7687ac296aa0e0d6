"""A command that has ended, or has lost a race, takes nothing from the result that stands."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import zarr

import gridshift as gs
from support import files, gridshift, wait_until
from support.binary import start
from support.data.archives import weather, write
from support.faults import Gate, Recorder, completion_of

MIN, MAX = (("--by=year", f"--reduce={name}") for name in ("min", "max"))
YEARS = weather().t2m.resample(time="YS")


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


def test_repeated_requests_bring_back_no_deleted_repository(s3, source):
    url = f"{s3.bucket()}/out.icechunk"
    with Recorder(s3, rb"(PUT|POST) \S*/(repo[ ?]|staged/)") as gateway:
        gridshift("run", source, url, *MIN, env=gateway.node_env())
    gridshift("delete", url, env=s3.env)
    assert gateway.replay()
    assert not (s3.path(url) / "repo").exists()
    gridshift("run", source, url, *MAX, env=s3.env)
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())


def test_a_late_swap_does_not_undo_an_update_that_changed_nothing(s3, source):
    update = ("run", source, url := f"{s3.bucket()}/out.icechunk", *MIN, "--update")
    gridshift(*update, first_year := "--isel=time=0:365", env=s3.env)
    with Gate(s3, rb"PUT \S*/repo .*if-match") as gate:
        gate.kill_sender(*update)
        assert gridshift(*update, first_year, env=s3.env)["bytes_read"] == 0
        assert gate.replay() == {412}
    assert gs.open(s3.path(url)).sizes["time"] == 1


@pytest.mark.parametrize("is_stopped", [True, False])
def test_of_two_overwrites_that_have_both_staged_one_leaves_its_result(s3, source, is_stopped):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *MIN, env=s3.env)
    overwrite = ("run", source, url, *MAX, "--overwrite")
    upload_of_claim = rb"POST \S*/out.zarr/__gridshift/claim.json\?uploads"

    class AfterDeletion(Gate):
        def _inspect(self, node_index, data):
            is_claimed = (s3.path(url) / "__gridshift/claim.json").exists()
            return None if is_claimed else super()._inspect(node_index, data)

    with (
        ThreadPoolExecutor() as pool,
        Gate(s3, upload_of_claim) as has_staged,
        AfterDeletion(s3, upload_of_claim) as has_deleted,
    ):
        winner = pool.submit(gridshift, *overwrite, env=has_staged.node_env())
        has_staged.wait_for_sender()
        with start(*overwrite, env=has_deleted.node_env(), stderr=subprocess.PIPE) as loser:
            try:
                has_deleted.wait_for_sender()
                if is_stopped:
                    loser.terminate()  # It ends its last step, and does not start again afterwards.
                has_staged.deliver()
                winner.result()
            finally:
                has_deleted.deliver()
            errors = loser.stderr.read()
            assert loser.wait() == is_stopped, errors
            assert ("holds a new result by now" in errors) == is_stopped
    gridshift("verify", url, env=s3.env)
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())
    assert not [file for file in files(s3.path(url)) if "/new-" in str(file)]


def test_an_overwrite_outlasts_a_deletion_that_removes_what_it_has_staged(s3, source):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *MIN, env=s3.env)
    upload_of_claim = rb"POST \S*/out.zarr/__gridshift/claim.json\?uploads"

    class AfterDeletion(Gate):
        def _inspect(self, node_index, data):
            is_claimed = (s3.path(url) / "__gridshift/claim.json").exists()
            return None if is_claimed else super()._inspect(node_index, data)

    with ThreadPoolExecutor() as pool, AfterDeletion(s3, upload_of_claim) as has_deleted:
        overwrite = ("run", source, url, *MAX, "--overwrite")
        overwriting = pool.submit(gridshift, *overwrite, env=has_deleted.node_env())
        has_deleted.wait_for_sender()
        gridshift("delete", url, env=s3.env)
        assert not files(s3.path(url))
        has_deleted.deliver()
        overwriting.result()
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())
    gridshift("verify", url, env=s3.env)


@pytest.mark.skipif(not shutil.which("strace"), reason="run `make strace` as root")
def test_an_update_that_met_a_full_store_is_installed_once_there_is_room(source, new_cluster):
    cluster, dest = new_cluster(1), source.with_name("out.zarr")
    cluster.run(source, dest, *MIN)
    strace = ["strace", "-f", "-o/dev/null", f"-p{cluster.nodes[0].pid}", "-P", dest / "t2m/c/1/0"]
    strace.append("--inject=?renameat,renameat2:error=ENOSPC")
    with subprocess.Popen(strace, stderr=subprocess.PIPE) as full:
        try:
            assert b"attached" in full.stderr.readline()
            failed = cluster.wait(cluster.submit(source, dest, *MAX, "--update"), status=1)
        finally:
            full.terminate()
    assert "No space left" in failed["error"]
    wait_until(lambda: gridshift("verify", dest, status=None)["complete"], "the last step", 90)
    assert gs.open(dest).t2m.equals(YEARS.max())


@pytest.mark.xfail(reason="a bucket replaces one key at a time", raises=AssertionError)
def test_a_killed_overwrite_leaves_the_old_result_or_the_new(s3, source):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *MIN, env=s3.env)
    with Gate(s3, completion_of(r"/out\.zarr/t2m/c/")) as gate:
        gate.kill_sender("run", source, url, *MAX, "--overwrite")
    assert (s3.path(url) / "zarr.json").exists()


@pytest.mark.skipif(not shutil.which("strace"), reason="run `make strace` as root")
def test_an_attribute_that_is_set_just_before_its_document_is_replaced_stays(source, new_cluster):
    cluster, dest = new_cluster(1), source.with_name("out.zarr")
    cluster.run(source, dest, *MIN, "--isel=time=0:365")
    strace = ["strace", "-f", "-y", f"-p{cluster.nodes[0].pid}", "-P", dest / "t2m"]
    strace += ["--trace=?renameat,renameat2", "--inject=?renameat,renameat2:delay_enter=500s"]
    with subprocess.Popen(strace, stderr=subprocess.PIPE, bufsize=0) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            job, seen = cluster.submit(source, dest, *MIN, "--update"), b""
            while b'"zarr.json"' not in seen:
                seen += (sent := tracer.stderr.read(4096))
                assert sent
            zarr.open_array(dest / "t2m").attrs["status"] = "checked"
        finally:
            tracer.kill()
    cluster.wait(job)
    assert zarr.open_array(dest / "t2m").attrs["status"] == "checked"


def test_a_killed_overwrite_is_finished_by_force_after_its_uploads_have_expired(s3, source):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *MIN, env=s3.env)
    overwrite, bucket = ("run", source, url, *MIN, "--overwrite"), url.split("/")[2]
    with Gate(s3, completion_of(r"/out\.zarr/t2m/c/")) as gate:
        gate.kill_sender(*overwrite)
    for upload in s3.client().list_multipart_uploads(Bucket=bucket)["Uploads"]:
        s3.client().abort_multipart_upload(
            Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"]
        )
    (record,) = s3.path(url).glob("__gridshift/*/markers/*")
    os.utime(record, (1, 1))
    # No request tells those uploads from ones that the server is still completing.
    assert "delete --force" in gridshift(*overwrite, env=s3.env, status=1)["error"]
    gridshift("delete", url, "--force", env=s3.env)
    gridshift(*overwrite, env=s3.env)
    assert gs.open(s3.path(url)).t2m.equals(YEARS.min())


@pytest.mark.parametrize("flags", [(), ("--update",), ("--overwrite",)], ids=str)
def test_a_run_mends_a_repository_that_has_lost_its_manifests(source, flags):
    gridshift("run", source, dest := source.with_name("out.icechunk"), *MIN, *flags)
    for manifest in files(dest / "manifests"):
        manifest.unlink()
    gridshift("run", source, dest, *MIN, *flags)
    assert gs.open(dest).t2m.equals(YEARS.min())


def test_a_collection_that_has_listed_manifests_spares_a_resumed_job(s3, source):
    run = ("run", source, url := f"{s3.bucket()}/out.icechunk", *MIN)
    with Gate(s3, rb"PUT \S*/repo .*if-match") as gate:
        gate.kill_sender(*run)
    garbage = files(s3.path(url) / "manifests")
    gridshift(*run, env=s3.env)
    for manifest in garbage:
        manifest.unlink()
    gridshift("verify", url, env=s3.env)


def test_a_record_of_aborted_markers_that_comes_back_refuses_no_rerun(s3, source):
    gridshift(*(run := ("run", source, url := f"{s3.bucket()}/out.zarr", *MIN)), env=s3.env)

    def kill_deletion():
        with Gate(s3, completion_of(r"/out\.zarr/t2m/c/")) as gate:
            gate.kill_sender("delete", url)

    kill_deletion()
    (record,) = s3.path(url).glob("__gridshift/*/markers/*")
    content = record.read_bytes()
    kill_deletion()
    assert not record.exists()
    # A late copy of its PUT arrives.
    bucket, key = record.relative_to(s3.folder).as_posix().split("/", 1)
    s3.client().put_object(Bucket=bucket, Key=key, Body=content)
    gridshift("delete", url, env=s3.env)
    assert not files(s3.path(url))
    gridshift(*run, env=s3.env)
    assert gs.open(s3.path(url)).t2m.equals(YEARS.min())
