"""`delete` removes a result and nothing else, beside running jobs, and after any kill."""

import itertools
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

import gridshift as package
from support import BINARY, files, gridshift, tree_hashes
from support.data.archives import chunk_path, synthetic, weather, write
from support.faults import BadDisk, Gate, Held, Proxy, last_reply

MONTHLY = ("--by=month", "--reduce=max")


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def dest(tmp_path, source, cluster):
    cluster.run(source, tmp_path / "out.zarr", *MONTHLY)
    return tmp_path / "out.zarr"


def assert_no_reader_sees_holes(dest, whole):
    left = tree_hashes(dest, lambda key: key.parts[0] != "__gridshift")
    if any(key.endswith("zarr.json") for key in left):
        assert {key for key in whole if "/c/" in key} <= left.keys()
    if "zarr.json" in left:
        assert {key for key in whole if not key.startswith("__gridshift")} <= left.keys()


def test_only_recorded_files_are_deleted(dest, tmp_path):
    foreign = ["notes#1", "t2m/c/999", "t2m/c/0/0/7", "mine/zarr.json", "__gridshift/notes.txt"]
    for name in foreign:
        (dest / name).parent.mkdir(exist_ok=True)
        (dest / name).write_text("the only copy")
    (outside := tmp_path / "outside").mkdir()
    (outside / "0").write_text("the only copy")
    (dest / "__gridshift/intermediate").symlink_to(outside)
    (dest / "t2m/c/0/0/0").unlink()
    (dest / "t2m/c/0/0/0").symlink_to(outside / "0")

    with pytest.warns(match="other files"):
        assert package.delete(dest)

    assert set(tree_hashes(dest)) == {*foreign, "t2m/c/0/0/0"}
    assert os.listdir(outside) == ["0"]
    assert "no Gridshift result" in gridshift("delete", dest, status=2)["error"]


def test_no_link_is_followed(dest, tmp_path, source):
    (link := tmp_path / "link").symlink_to(dest)
    assert "symbolic link" in gridshift("delete", link, status=2)["error"]
    before = tree_hashes(source)
    shutil.rmtree(dest / "t2m/c")
    (dest / "t2m/c").symlink_to(source / "t2m/c")

    assert "symbolic link" in gridshift("delete", dest, status=1)["error"]
    gridshift("delete", source, status=2)

    assert tree_hashes(source) == before
    (dest / "t2m/c").unlink()
    assert package.delete(dest)
    assert not dest.exists()
    assert not package.delete(dest)


def test_the_same_command_finishes_after_a_kill(cluster, source, dest, tmp_path):
    if not shutil.which("strace"):
        pytest.skip("strace is not installed: run `make strace` as root")
    whole, kills = tree_hashes(dest), 0
    for nth in (2**power for power in itertools.count()):
        copy = shutil.copytree(dest, tmp_path / f"copy{nth}")
        strace = ["strace", "-f", "-o/dev/null", f"--inject=unlinkat:signal=KILL:when={nth}"]
        ended = subprocess.run([*strace, BINARY, "delete", copy], capture_output=True)
        if ended.returncode == 0:
            break
        assert ended.returncode == -signal.SIGKILL
        kills += 1
        assert_no_reader_sees_holes(copy, whole)
        if (copy / "__gridshift/claim.json").exists():
            assert "partly deleted" in cluster.run(source, copy, *MONTHLY, status=2)["error"]
            assert "partly deleted" in gridshift("verify", copy, status=2)["error"]
        gridshift("delete", copy)
        assert not copy.exists()
    assert kills > 1


def test_a_result_whose_keys_fill_a_large_request_is_deleted_from_a_bucket(s3):
    url = "/".join([s3.bucket(), *["long" * 50] * 3])
    request = ("--sel=time=2019-01-01..2019-01-02", "--chunks=time=all,lat=1,lon=1")
    gridshift("run", synthetic("2019..2019", "20x15"), url, *request, env=s3.env)
    gridshift("delete", url, env=s3.env)
    assert not files(s3.path(url))


@pytest.mark.parametrize("deletes", [0, 1, 3, 9])
def test_a_new_coordinator_finishes_a_deletion_in_a_bucket(s3, new_cluster, source, deletes):
    dest, nodes = s3.path(url := f"{s3.bucket()}/out.zarr"), new_cluster(0)
    gridshift("run", source, url, *MONTHLY, env=s3.env)
    whole = tree_hashes(dest)
    with (
        Gate(s3, rb"DELETE |POST \S*delete", letting=deletes) as gate,
        ThreadPoolExecutor() as pool,
    ):
        (coordinator,) = nodes.add(1, env=gate.node_env())
        nodes.add(1, env=s3.env)
        deleting = pool.submit(gridshift, "delete", url, f"--cluster={nodes.location}")
        gate.wait_for_sender()
        assert_no_reader_sees_holes(dest, whole)
        coordinator.kill()
        assert deleting.result()["deleted"]
    assert not files(dest)


@pytest.mark.parametrize("status", [403, 404, 501])
def test_nothing_is_deleted_if_uploads_cannot_be_listed_unless_by_force(s3, source, status):
    def inspect(data: bytes) -> bytes | None:
        return last_reply(status) if re.match(rb"GET \S*uploads=", data) else None

    dest = s3.path(url := f"{s3.bucket()}/out.zarr")
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        env = s3.env_through(proxy.server_address[1])
        gridshift("run", source, url, *MONTHLY, env=env)
        before = tree_hashes(dest.parent)
        for command in [("delete", url), ("run", source, url, "--reduce=max", "--overwrite")]:
            refusal = gridshift(*command, env=env, status=2)
            assert "s3:ListBucketMultipartUploads" in refusal["error"]
        assert tree_hashes(dest.parent) == before
        gridshift("delete", "--force", url, env=env)
    assert not files(dest)


def test_a_running_job_is_protected_by_its_cluster_and_otherwise_fenced(new_cluster, source, dest):
    nodes, second = new_cluster(2), dest.with_name("second.zarr")
    request = ("--var=t2m", "--reduce=mean")
    with Held(chunk_path(dest, 1)) as held:
        job = nodes.submit(dest, second, *request)
        held.wait_for_reader()
        for used in (dest, second):
            refusal = gridshift("delete", used, f"--cluster={nodes.location}", status=2)
            assert f"job {job} is using" in refusal["error"]
        assert gridshift("delete", second)["deleted"]
    assert "removed while the job ran" in nodes.wait(job, status=1)["error"]
    assert not [file for file in files(second) if "__gridshift" not in file.parts]

    nodes.run(dest, second, *request)
    opened = package.open(second)
    xr.testing.assert_allclose(opened.t2m, xr.open_zarr(dest).t2m.mean("time"))
    assert package.delete(second, cluster=nodes.location)
    with pytest.raises(package.ResultReplaced):
        opened.t2m.compute()


def test_a_job_that_reads_a_deleted_result_takes_no_chunk_for_absent(cluster, dest):
    second, request = dest.with_name("second.zarr"), ("--var=t2m", "--reduce=count")
    with Held(chunk_path(dest, 0)) as held:
        job = cluster.submit(dest, second, *request, "--absent-chunks=fill")
        held.wait_for_reader()
        gridshift("delete", dest)
    assert "t2m/c/0/0/0 (2019-01-01 00:00) has changed" in cluster.wait(job, status=1)["error"]


def test_a_result_is_deleted_from_a_full_volume(dest, tmp_path):
    gridshift("delete", dest, env=BadDisk(tmp_path, dest, "full").env)
    assert not dest.exists()


def test_a_delete_on_a_full_volume_spares_a_copy_by_hard_links(dest, tmp_path):
    shutil.copytree(dest, backup := tmp_path / "backup.zarr", copy_function=os.link)
    refusal = gridshift("delete", dest, env=BadDisk(tmp_path, dest, "full").env, status=2)
    assert "hard links" in refusal["error"]
    gridshift("delete", dest)
    assert gridshift("verify", backup)["complete"]


@pytest.mark.parametrize("is_begun_anew", [False, True])
def test_a_result_that_goes_just_after_its_check_is_not_opened(
    cluster, source, dest, monkeypatch, is_begun_anew
):
    call = package.engine.call

    def check_and_lose_a_chunk(*args, **options):
        report = call(*args, **options)
        monkeypatch.undo()
        if is_begun_anew:
            gridshift("delete", dest)
            cluster.run(source, dest, *MONTHLY)
        else:
            with (dest / "__gridshift/claim.json").open("ab") as claim:
                claim.write(b"\0")  # The tombstone of a full volume.
        chunk_path(dest, 0).unlink()
        return report

    monkeypatch.setattr(package.engine, "call", check_and_lose_a_chunk)
    with pytest.raises(package.IncompleteResult if is_begun_anew else package.ResultReplaced):
        package.open(dest).load()


def check_fails_without_its_labels(cluster, source, dest, labels):
    with Held(chunk_path(source, 1)) as held:
        job = cluster.submit(source, dest, *MONTHLY)
        held.wait_for_reader()
        labels.unlink()
    assert "lat/c.0 was removed while the job ran" in cluster.wait(job, status=1)["error"]
    cluster.run(source, dest, *MONTHLY)
    assert labels.exists()


def test_a_job_whose_result_has_lost_its_labels_fails_and_resumes(cluster, source, tmp_path):
    check_fails_without_its_labels(cluster, source, tmp_path / "out", tmp_path / "out/lat/c.0")


def test_a_job_in_a_bucket_notices_lost_labels_too(new_cluster, s3, source):
    dest = f"{s3.bucket()}/out"
    check_fails_without_its_labels(
        new_cluster(1, env=s3.env), source, dest, s3.path(dest) / "lat/c.0"
    )


def test_a_result_that_was_copied_into_a_gateways_folder_is_deleted(s3, source, tmp_path):
    gridshift("run", source, local := tmp_path / "local.zarr", *MONTHLY)
    shutil.copytree(local, s3.path(url := f"{s3.bucket()}/out.zarr"))  # So nothing has an ETag.
    assert gridshift("delete", url, env=s3.env)["deleted"]
    assert not files(s3.path(url))
