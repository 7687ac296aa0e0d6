"""An Icechunk result whose owner expires, collects, protects or copies it."""

import datetime
import os
import re
import shutil

import icechunk
import pytest
import zarr

import gridshift as gs
from support import files, gridshift, start, tree_hashes
from support.data.archives import chunk_path, weather, write
from support.data.repositories import commit, expire, read, repository, snapshots
from support.faults import Held

MIN, MAX = ("--by=month", "--reduce=min"), ("--by=month", "--reduce=max")
MONTHS = weather().t2m.resample(time="MS")


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def dest(cluster, source, tmp_path):
    cluster.run(source, path := tmp_path / "out.icechunk", *MIN)
    return path


def add_mask(dest):
    with commit(dest) as store:
        mask = weather().t2m[0].drop_vars("time").rename("mask")
        mask.to_zarr(store, mode="a", consolidated=False)


def add_title(dest):
    with commit(dest) as store:
        zarr.open_group(store).attrs["title"] = "theirs"


def correct_january(dest):
    january = gs.source(dest).isel(time=[0])
    january.assign(t2m=january.t2m.clip(0, 1)).to_zarr(
        dest, region="auto", same_units=True, threads=1
    )


@pytest.mark.parametrize("theirs", [add_mask, add_title])
@pytest.mark.parametrize("then", ["update", "edit"])
def test_delete_spares_the_work_of_others_after_expiry(cluster, source, dest, theirs, then):
    theirs(dest)
    if then == "update":
        cluster.run(source, dest, *MAX, "--update")
    else:
        correct_january(dest)
    expire(dest)
    before = tree_hashes(dest)
    for flags in ([], ["--cluster", cluster.location]):
        assert "another program" in gridshift("delete", dest, *flags, status=2)["error"]
    assert tree_hashes(dest) == before


@pytest.mark.parametrize("has_copies", [True, False])
def test_an_edited_result_verifies_and_is_deleted_after_expiry(dest, has_copies):
    if not has_copies:
        shutil.rmtree(dest / "__gridshift/contents", ignore_errors=True)
    correct_january(dest)
    expire(dest)
    assert not gridshift("verify", dest)["warnings"]
    gridshift("delete", dest)
    assert not dest.exists()


@pytest.mark.parametrize("has_copies", [True, False])
def test_an_update_keeps_the_work_of_others_after_expiry(cluster, source, dest, has_copies):
    if not has_copies:
        shutil.rmtree(dest / "__gridshift/contents", ignore_errors=True)
    for theirs in (add_mask, add_title):
        theirs(dest)
        expire(dest, collect=has_copies)
    assert "Another program" in gridshift("verify", dest)["warnings"][0]
    assert cluster.run(source, dest, *MIN, "--update")["bytes_read"] == 0
    cluster.run(source, dest, *MAX, "--update")
    stored = read(dest)
    assert stored.t2m.equals(MONTHS.max())
    assert (stored.title, stored["mask"].dims) == ("theirs", ("lat", "lon"))


@pytest.mark.parametrize("is_collected", [False, True])
@pytest.mark.parametrize(
    ("data", "name"),
    [
        (weather(2, (40_000, 1)), "lat"),
        (weather(2, (2, 2)).assign_coords(crs=0), "crs"),
        (weather(2, (2, 2)).assign_coords(crs=float("nan")), "crs"),
    ],
    ids=["several chunks", "zero", "nan"],
)
def test_xarray_may_write_any_coordinate_again(cluster, tmp_path, data, name, is_collected):
    def update():
        source.max("time").to_zarr(dest, mode="update", cluster=cluster.location)

    source, dest = gs.source(write(data, tmp_path / "in", {})).t2m, tmp_path / "out.icechunk"
    update()
    with commit(dest) as store:
        data.t2m[0].drop_vars("time").rename("mask").to_zarr(store, mode="a", consolidated=False)
    if is_collected:
        expire(dest)
    gridshift("verify", dest)
    update()
    assert read(dest)["mask"].equals(data.t2m[0].drop_vars("time"))

    with commit(dest) as store:
        labels = zarr.open_array(store, path=name)
        labels[(-1,) * labels.ndim] = 7
    gridshift("verify", dest, status=1)
    with pytest.raises(gs.DestinationInUse, match=f"/{name} has been changed"):
        update()


def test_a_coordinate_that_has_lost_its_chunk_has_been_changed(cluster, source, dest):
    with commit(dest) as store:
        labels = zarr.open_array(store, path="lat")
        labels[:] = labels.fill_value
    gridshift("verify", dest, status=1)
    assert "/lat has been changed" in cluster.run(source, dest, *MIN, "--update", status=2)["error"]


@pytest.mark.parametrize("how", ["--overwrite", "--update"])
def test_a_run_mends_manifests_that_are_damaged_and_have_their_length(cluster, source, dest, how):
    for manifest, size in files(dest / "manifests").items():
        manifest.write_bytes(bytes(size))
    cluster.run(source, dest, *MIN, how)
    gridshift("verify", dest)
    assert read(dest).t2m.equals(MONTHS.min())


@pytest.mark.parametrize("is_collected", [False, True])
@pytest.mark.parametrize("then", ["update", "edit"])
def test_an_amended_title_is_no_damage(cluster, source, dest, then, is_collected):
    cluster.run(source, dest, *MAX, "--update") if then == "update" else correct_january(dest)
    session = repository(dest).writable_session("main")
    zarr.open_group(session.store).attrs["title"] = "theirs"
    session.amend("Monthly extremes")
    if is_collected:
        expire(dest)
    gridshift("verify", dest)


@pytest.mark.parametrize("edits", [0, 2])
@pytest.mark.parametrize("changed", ["t2m", "lat", None])
def test_verify_knows_the_values_after_a_collection(dest, edits, changed):
    for _ in range(edits):
        correct_january(dest)
    if changed:
        with commit(dest) as store:
            zarr.open_array(store, path=changed)[-1] = -999
    else:
        repository(dest).rewrite_manifests("tidy up", branch="main")
    expire(dest)
    problems = gridshift("verify", dest, status=int(bool(changed)))["findings"]
    assert [problem["key"] for problem in problems] == [f"/{changed}"] * bool(changed)
    assert len(files(dest / "__gridshift/contents/edit")) <= 1


def test_an_update_still_notices_an_edit_after_expiry(cluster, source, dest):
    correct_january(dest)
    expire(dest)
    assert "/t2m has been changed" in cluster.run(source, dest, *MIN, "--update", status=2)["error"]


@pytest.mark.parametrize(
    ("flag", "update"),
    [
        ("commit", MAX),
        ("update_chunks", MAX),
        ("update_array_metadata", MAX),
        ("update_group_metadata", (*MIN, "--attr=title=new")),
        ("create_new_nodes", ("--by=month", "--reduce=quantile:0.5")),
    ],
)
def test_a_change_that_the_owner_has_turned_off_is_refused(cluster, source, dest, flag, update):
    repository(dest).set_feature_flag(flag, False)
    assert f"`{flag}`" in cluster.run(source, dest, *update, "--update", status=None)["error"]
    assert len(snapshots(dest)) == 1
    gridshift("verify", dest)
    repository(dest).set_feature_flag(flag, None)
    cluster.run(source, dest, *update, "--update")
    assert len(snapshots(dest)) == 2


def test_a_flag_stops_only_the_changes_that_it_names(cluster, source, dest):
    repository(dest).set_feature_flag("delete_nodes", False)
    correct_january(dest)
    refused = cluster.run(source, dest, "--reduce=max", "--overwrite", status=1)
    assert "`delete_nodes`" in refused["error"]


@pytest.mark.parametrize("protection", ["read-only", "commit", "delete_nodes"])
def test_a_protected_repository_is_deleted_only_by_force(dest, protection):
    if protection == "read-only":
        repository(dest).set_status(icechunk.RepoStatus(icechunk.RepoAvailability.read_only))
    else:
        repository(dest).set_feature_flag(protection, False)
    assert protection in gridshift("delete", dest, status=2)["error"]
    assert read(dest).t2m.equals(MONTHS.min())
    gridshift("delete", dest, "--force")
    assert not dest.exists()


@pytest.mark.parametrize("ending", ["fails", "is cancelled"])
def test_a_result_verifies_after_an_edit_has_overtaken_an_update(cluster, source, dest, ending):
    other = write(weather(), source.with_name("other.zarr"), {"time": 73})
    with Held(chunk_path(other, 3)) as held:
        job = cluster.submit(other, dest, *MAX, "--update")
        held.wait_for_reader()
        correct_january(dest)
        if ending == "is cancelled":
            gridshift("cancel", cluster.location, job)
    assert cluster.wait(job, status=None)["state"] != "committed"
    assert read(dest).t2m[0].max() == 1
    gridshift("verify", dest)


@pytest.mark.parametrize("then", ["reset", "expiry", "expiry without a record"])
def test_a_job_that_is_restored_from_a_backup_does_not_commit_twice(
    new_cluster, source, dest, then
):
    nodes = new_cluster(1)
    with Held(chunk_path(source, 3)) as held:
        run = ("run", source, dest, *MAX, "--overwrite", "--cluster", nodes.location)
        client = start(*run)
        held.wait_for_reader()
        (job,) = (job["id"] for job in nodes.status()["jobs"])
        nodes.kill()
    backup = shutil.copytree(nodes.location, nodes.home / "backup")
    with client:
        nodes.add()
        nodes.wait(job)
    nodes.kill()
    if then == "reset":
        repository(dest).reset_branch("main", snapshots(dest)[0])
    else:
        correct_january(dest)
        expire(dest)
    for record in dest.glob("__gridshift/*/generations/*.published") if "record" in then else ():
        record.unlink()
    before = snapshots(dest)
    shutil.rmtree(nodes.location)
    backup.rename(nodes.location)
    nodes.add()
    nodes.wait(job)
    assert snapshots(dest) == before


def test_a_result_verifies_after_its_manifests_were_rewritten(dest):
    repository(dest).rewrite_manifests("tidy up", branch="main")
    gridshift("verify", dest)


def append_day(source, dest, day: int):
    gs.source(source).isel(time=[day]).to_zarr(dest, append_dim="time", threads=1)


def displace_two_appends(cluster, source, change):
    """A repository in which Icechunk has read the head for a `change`, and stalled meanwhile."""
    cluster.run(source, dest := source.with_name("days.icechunk"), "--isel=time=0:1")
    old = (head := dest / "repo").read_bytes()
    change(dest)
    theirs = head.rename(dest.with_name("their head"))
    head.write_bytes(old)
    append_day(source, dest, 1)
    append_day(source, dest, 2)
    theirs.replace(head)
    return dest


def add_tag(dest):
    repository(dest).create_tag("v1", snapshots(dest)[-1])


def test_appends_that_a_tag_has_displaced_are_noticed_and_put_back(cluster, source):
    dest = displace_two_appends(cluster, source, add_tag)
    assert len(gridshift("verify", dest, status=1)["findings"]) == 2
    append_day(source, dest, 3)
    assert read(dest).t2m.equals(weather().t2m[:4])
    assert repository(dest).list_tags() == {"v1"}
    assert len(list(repository(dest).ops_log())) == 6
    gridshift("verify", dest)


def test_displaced_appends_outlast_a_garbage_collection(cluster, source):
    dest = displace_two_appends(cluster, source, add_tag)
    assert repository(dest).garbage_collect(datetime.datetime.now(datetime.UTC)).chunks_deleted
    append_day(source, dest, 3)
    assert read(dest).t2m.equals(weather().t2m[:4])
    gridshift("verify", dest)
    gridshift("delete", dest, "--force")
    assert not dest.exists()


def test_the_next_write_frees_the_spare_links_of_an_edit_that_is_old(source, dest):
    correct_january(dest)
    first = set(files(spare := dest / "__gridshift/copy"))
    for link in first:
        assert link.stat().st_nlink == 2
    (gs.source(dest) + 1).to_zarr(dest, region="auto", same_units=True, threads=1)
    assert set() < first < set(files(spare))
    for link in first:
        os.utime(link, (1, 1))
    correct_january(dest)
    assert first.isdisjoint(files(spare))


def test_a_resume_whose_chunks_were_collected_does_not_advise_a_deletion(cluster, source, dest):
    cluster.run(source, dest, *MAX, "--update")
    repository(dest).reset_branch("main", snapshots(dest)[0])
    repository(dest).garbage_collect(datetime.datetime.now(datetime.UTC))
    error = cluster.run(source, dest, *MAX, status=1)["error"]
    assert "--update" in error
    assert "--force" not in error
    cluster.run(source, dest, *MAX, "--update")
    assert read(dest).t2m.equals(MONTHS.max())


@pytest.mark.xfail(reason="Icechunk replaces the head without a condition", raises=AssertionError)
def test_a_tag_at_the_same_time_hides_no_append_from_readers(cluster, source):
    assert read(displace_two_appends(cluster, source, add_tag)).sizes["time"] == 3


def test_appends_that_a_commit_has_displaced_are_kept_on_a_branch(cluster, source):
    dest = displace_two_appends(cluster, source, add_title)
    for _ in range(2):
        with pytest.raises(gs.GridshiftError, match="is now on the branch lost-") as refused:
            append_day(source, dest, 3)
    snapshot = re.search(r"lost-(\w+)", str(refused.value))[1]
    assert read(dest, snapshot).t2m.equals(weather().t2m[:3])
    append_day(source, dest, 1)


def test_a_commit_that_the_owner_has_undone_stays_undone(dest):
    correct_january(dest)
    repository(dest).reset_branch("main", snapshots(dest)[0])
    expire(dest, collect=False)
    config = icechunk.RepositoryConfig(num_updates_per_repo_info_file=2)
    with_short_log = repository(dest).reopen(config=config)
    for name in "abc":
        with_short_log.create_tag(name, snapshots(dest)[0])
    gridshift("verify", dest)


def test_a_copy_without_the_ending_is_not_half_deleted(dest):
    before = tree_hashes(copy := shutil.copytree(dest, dest.with_suffix(".bak")))
    for flags in ([], ["--force"]):
        assert ".icechunk" in gridshift("delete", copy, *flags, status=2)["error"]
    assert tree_hashes(copy) == before


def test_delete_removes_the_temporary_files_of_killed_writers(dest):
    for file in (dest / "repo", min(files(dest / "chunks")), min(files(dest / "snapshots"))):
        shutil.copy(file, f"{file}#123")
    (notes := dest / "chunks/notes#1").write_text("mine")
    gridshift("delete", dest)
    assert [path for path in dest.rglob("*") if path.is_file()] == [notes]


def test_the_folder_is_opened_before_the_head_so_that_nfs_looks_again(dest, tmp_path):
    strace = ("strace", "-f", "-y", "-s999", f"-o{tmp_path}/calls", "--trace=%file")
    gridshift("snapshot", dest, wrapper=strace)
    before_head, _ = (tmp_path / "calls").read_text().split(f"{dest}/repo", 1)
    assert f'<{dest}>, ".", O_RDONLY' in before_head


@pytest.mark.parametrize("has_copies", [True, False])
def test_a_title_that_is_amended_into_a_run_is_kept(cluster, source, dest, has_copies):
    if not has_copies:
        shutil.rmtree(dest / "__gridshift/contents")
    for title in ("first", "second"):
        session = repository(dest).writable_session("main")
        zarr.open_group(session.store).attrs["title"] = title
        session.amend("Monthly extremes")
    gridshift("verify", dest)

    cluster.run(source, dest, *MAX, "--update")

    assert gs.open(dest).t2m.equals(MONTHS.max())
    assert gs.open(dest).attrs["title"] == "second"
