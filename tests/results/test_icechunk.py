"""An Icechunk repository as DEST, judged by Icechunk's own package."""

import contextlib
import datetime
import os
import pickle
import shutil
import time

import icechunk
import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import files, gridshift, tree_hashes
from support.data.archives import weather, write
from support.data.formats import new_repository
from support.data.repositories import commit, read, repository, snapshots
from support.faults import Held

MIN, MAX = ("--by=month", "--reduce=min"), ("--by=month", "--reduce=max")
MONTHS = weather().t2m.resample(time="MS")


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def dest(tmp_path):
    return tmp_path / "out.icechunk"


REQUESTS = {
    "quantiles": lambda t2m: t2m.chunk(lat=4, lon=5).resample(time="YS").quantile([0.1, 0.9]),
    "a rechunk in shards": lambda t2m: t2m.chunk(time=100, lat=2, lon=3),
    "transposed": lambda t2m: t2m.chunk(time=100, lat=4).transpose("lon", "time", "lat"),
    "one number": lambda t2m: t2m.mean(),
    "booleans": lambda t2m: (t2m > 280).chunk(time=100),
    "two stages": lambda t2m: (t2m > t2m.quantile(0.9, "time")).resample(time="YS").sum(),
    "named like a key": lambda t2m: t2m.rename("c").rename(lat="c.0").max("time"),
}


@pytest.mark.parametrize("request_name", REQUESTS)
def test_a_repository_holds_what_plain_zarr_does(cluster, source, dest, tmp_path, request_name):
    lazy = REQUESTS[request_name](gs.source(source).t2m)
    plain = lazy.to_zarr(tmp_path / "plain.zarr", cluster=cluster.location)
    returned = lazy.to_zarr(dest, cluster=cluster.location)
    for result in (returned, pickle.loads(pickle.dumps(gs.open(dest))), read(dest)):
        xr.testing.assert_identical(result, plain)
    assert list(gs.open(dest)) == list(gs.open(tmp_path / "plain.zarr"))
    assert len(snapshots(dest)) == 1
    verified = gridshift("verify", dest)
    assert verified["files"] == len(files(dest / "chunks")) > 0
    assert verified["files"] == gridshift("verify", tmp_path / "plain.zarr")["files"]


@pytest.mark.parametrize("layout", ["groups", "rectilinear"])
def test_periods_of_unequal_length(cluster, source, dest, layout):
    cluster.run(source, dest, "--chunks=time=year,lat=5", f"--layout={layout}")
    assert gs.open(dest).t2m.equals(weather().t2m)
    with zarr.config.set({"array.rectilinear_chunks": True}):
        stored = read(dest, group="2020" if layout == "groups" else None)
    assert stored.t2m.sel(time="2020").equals(weather().t2m.sel(time="2020"))


def test_a_result_is_a_source(cluster, source, dest):
    result = gs.source(source).t2m.chunk(time=100).to_zarr(dest, cluster=cluster.location)
    for again in (dest, result):
        assert gs.source(again).t2m.max().compute(cluster=cluster.location) == weather().t2m.max()


def test_the_same_request_again_commits_nothing(cluster, source, dest):
    gridshift("run", source, dest, *MIN)
    head = (dest / "repo").read_bytes()
    assert cluster.run(source, dest, *MIN)["bytes_read"] == 0
    assert "--overwrite" in cluster.run(source, dest, *MAX, status=2)["error"]
    assert (dest / "repo").read_bytes() == head


def test_an_empty_repository_keeps_its_settings(cluster, source, dest):
    new_repository(dest, inline_chunk_threshold_bytes=7).save_config()
    repository(dest).create_branch("other", repository(dest).lookup_branch("main"))
    cluster.run(source, dest, *MIN)
    assert read(dest).t2m.equals(MONTHS.min())
    assert repository(dest).config.inline_chunk_threshold_bytes == 7
    assert repository(dest).list_branches() == {"main", "other"}


def test_other_data_is_refused_and_untouched(cluster, source, dest, tmp_path):
    new_repository(dest)
    with commit(dest) as store:
        weather(3).to_zarr(store, consolidated=False)
    new_repository(first_format := tmp_path / "first.icechunk", spec_version=1)
    plain = write(weather(3), tmp_path / "plain.icechunk", {})
    for other in (dest, first_format, plain):
        before = tree_hashes(other)
        cluster.run(source, other, *MIN, status=2)
        gridshift("delete", other, status=None)
        assert tree_hashes(other) == before


def test_icechunk_commits_on_top_and_collects_garbage(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    with commit(dest) as store:
        zarr.open_array(store, path="t2m")[0] = 1
    now = datetime.datetime.now(datetime.UTC)
    assert repository(dest).garbage_collect(now).bytes_deleted == 0
    first, second = snapshots(dest)
    assert read(dest, first).t2m.equals(MONTHS.min())
    assert gs.open(dest).equals(read(dest))
    assert (read(dest).t2m[0] == 1).all()
    assert len(list(repository(dest).ops_log())) == 4
    verified = gridshift("verify", dest, status=1)
    assert "Another program" in verified["warnings"][0]
    assert verified["findings"] == [{"key": "/t2m", "flaw": "damaged"}]
    assert second in cluster.run(source, dest, *MIN, status=2)["error"]
    for flags in ([], ["--cluster", cluster.location]):
        assert second in gridshift("delete", dest, *flags, status=2)["error"]
    gridshift("delete", dest, "--force")
    assert not dest.exists()


def test_a_read_only_repository_is_refused(cluster, source, dest):
    new_repository(dest).set_status(icechunk.RepoStatus(icechunk.RepoAvailability.read_only))
    assert "read-only" in cluster.run(source, dest, *MIN, status=2)["error"]


@pytest.mark.parametrize("flaw", ["lost", "damaged"])
def test_verify_finds_a_chunk_that_is(cluster, source, dest, flaw):
    cluster.run(source, dest, *MIN)
    chunk = min(files(dest / "chunks"))
    if flaw == "lost":
        chunk.unlink()
        with pytest.raises(gs.ResultReplaced, match=chunk.name):
            gs.open(dest).load()
    else:
        chunk.write_bytes(chunk.read_bytes()[::-1])
    found = gridshift("verify", dest, status=1)["findings"]
    assert found == [{"key": f"chunks/{chunk.name}", "flaw": flaw}]


def test_delete_removes_the_repository_and_nothing_else(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    (notes := dest / "chunks/notes.txt").write_text("mine")
    assert gridshift("delete", dest)["other_files_kept"]
    assert list(files(dest)) == [notes]
    notes.unlink()
    cluster.run(source, dest, *MAX)
    assert np.array_equal(read(dest).t2m, MONTHS.max())


@pytest.mark.parametrize("kind", ["s3", "azure", "writable_gcs"])
def test_in_a_bucket(request, source, tmp_path, monkeypatch, kind):
    server = request.getfixturevalue(kind)
    url = f"{server.bucket()}/out.icechunk"
    gridshift("run", source, url, *MIN, env=server.env)
    gridshift("verify", url, env=server.env)
    assert read(server.download(url, tmp_path / "copy")).t2m.equals(MONTHS.min())
    if kind == "s3":
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        assert gs.open(url).t2m.equals(MONTHS.min())
    assert not gridshift("delete", url, env=server.env)["other_files_kept"]
    assert not files(server.download(url, tmp_path / "deleted"))


def test_readers_keep_their_snapshot_through_an_overwrite_and_can_go_back(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    opened, chunks = gs.open(dest), tree_hashes(dest / "chunks")
    cluster.run(source, dest, "--isel=time=0:50", "--overwrite")
    first, _ = snapshots(dest)
    assert read(dest).equals(weather().isel(time=slice(50)))
    assert opened.t2m.equals(MONTHS.min())
    assert read(dest, first).t2m.equals(MONTHS.min())
    assert chunks.items() < tree_hashes(dest / "chunks").items()
    now = datetime.datetime.now(datetime.UTC)
    repository(dest).expire_snapshots(now)
    assert repository(dest).garbage_collect(now).chunks_deleted == len(chunks)
    gridshift("verify", dest)
    assert cluster.run(source, dest, "--isel=time=0:50", "--overwrite")["bytes_read"] > 0


def test_a_session_that_began_before_a_run_cannot_be_rebased_over_it(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    session = repository(dest).writable_session("main")
    zarr.open_array(session.store, path="t2m")[0] = 1
    cluster.run(source, dest, *MAX, "--update")
    first, second = snapshots(dest)
    assert repository(dest).diff(from_snapshot_id=first, to_snapshot_id=second).updated_chunks
    with pytest.raises(icechunk.RebaseFailedError):
        session.commit("late", rebase_with=icechunk.ConflictDetector())


def test_an_update_keeps_the_attributes_and_arrays_that_others_have_added(cluster, source, dest):
    cluster.run(source, dest, *MIN, "--sel=time=2019..2019")
    with commit(dest) as store:
        zarr.open_array(store, path="t2m").attrs["long_name"] = "edited"
        weather().t2m[0].drop_vars("time").rename("mask").to_zarr(
            store, mode="a", consolidated=False
        )
    for request in ([*MIN, "--sel=time=2019..2020"], MAX):
        cluster.run(source, dest, *request, "--update")
    stored = read(dest)
    assert stored.t2m.equals(MONTHS.max())
    assert stored.t2m.long_name == "edited"
    assert "maximum" in stored.t2m.cell_methods
    assert np.array_equal(stored["mask"], weather().t2m[0], equal_nan=True)
    moved = cluster.run(source, dest, *MAX, "--isel=lat=1:9", "--update", status=2)
    assert "/mask has been added, whose `lat`" in moved["error"]


def test_an_update_notices_changed_values_and_an_overwrite_replaces_them(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    with commit(dest) as store:
        zarr.open_array(store, path="t2m")[0] = 1
    before = tree_hashes(dest)
    assert "/t2m has been changed" in cluster.run(source, dest, *MIN, "--update", status=2)["error"]
    assert tree_hashes(dest) == before
    cluster.run(source, dest, *MIN, "--overwrite")
    assert read(dest).t2m.equals(MONTHS.min())
    assert (read(dest, snapshots(dest)[1]).t2m[0] == 1).all()


def test_an_update_computes_a_lost_chunk_again_and_otherwise_commits_nothing(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    assert cluster.run(source, dest, *MIN, "--update")["bytes_read"] == 0
    assert len(snapshots(dest)) == 1
    min(files(dest / "chunks")).unlink()
    cluster.run(source, dest, *MIN, "--update")
    assert read(dest).t2m.equals(MONTHS.min())
    gridshift("verify", dest)


def test_a_commit_that_icechunk_replaces_is_made_again(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    # Icechunk is made to look as if it had read the head, and had yet to replace it.
    old = (head := dest / "repo").read_bytes()
    with commit(dest) as store:
        zarr.open_array(store, path="t2m").attrs["comment"] = "theirs"
    theirs = snapshots(dest)[-1]
    new = head.rename(dest.with_name("their head"))
    head.write_bytes(old)
    os.utime(snapshot := dest / "snapshots" / theirs, (time.time() + 3600,) * 2)
    shutil.copy2(snapshot, copy := dest.with_name("their snapshot"))
    with contextlib.ExitStack() as stack:
        # The job looks at that snapshot before its swap, and again after it.
        with Held(snapshot) as first_look:
            job = cluster.submit(source, dest, *MAX, "--update")
            first_look.wait_for_reader()
            second_look = stack.enter_context(Held(copy.replace(snapshot)))
        second_look.wait_for_reader()
        assert head.read_bytes() != old
        new.replace(head)
    cluster.wait(job)
    assert snapshots(dest)[1:-1] == [theirs]
    assert read(dest).t2m.equals(MONTHS.max())
    assert read(dest).t2m.comment == "theirs"


def test_a_commit_that_is_replaced_after_its_job_is_noticed(cluster, source, dest):
    cluster.run(source, dest, *MIN)
    old = (dest / "repo").read_bytes()
    cluster.run(source, dest, *MAX, "--update")
    (dest / "repo").write_bytes(old)
    with commit(dest) as store:
        zarr.open_array(store, path="t2m").attrs["comment"] = "theirs"
    gridshift("verify", dest, status=1)
    assert cluster.run(source, dest, *MAX, "--update")["bytes_read"] == 0
    assert read(dest).t2m.equals(MONTHS.max())
