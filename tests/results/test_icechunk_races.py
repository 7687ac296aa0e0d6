"""Icechunk's own package changes a repository in a folder while Gridshift replaces its head."""

import contextlib
import datetime
import re
import shutil
import subprocess

import icechunk
import pytest
import zarr

import gridshift as gs
from support import files, gridshift
from support.data.archives import weather, write
from support.data.repositories import commit, expire, read, repository, snapshots

DATA = weather(4, (2, 2))
NO_EXCHANGE = "--inject=renameat2:error=EINVAL"
needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="run `make strace` as root")


@pytest.fixture
def source(tmp_path):
    return write(DATA, tmp_path / "in.zarr", {"time": 1})


@pytest.fixture
def dest(cluster, source, tmp_path):
    cluster.run(source, path := tmp_path / "out.icechunk", "--isel=time=0:1")
    return path


def append_day(source, dest, day: int):
    gs.source(source).isel(time=[day]).to_zarr(dest, append_dim="time", threads=1)


def add_title(dest, title="theirs"):
    with commit(dest) as store:
        zarr.open_group(store).attrs["title"] = title


def add_tag(dest, name="v1"):
    repository(dest).create_tag(name, snapshots(dest)[-1])


@contextlib.contextmanager
def update_held_at(nodes, source, dest, call: str, *injections: str):
    """Holds the node of an update before the `call` that names the head, and yields the job."""
    strace = ["strace", "-f", "-y", f"-p{nodes.nodes[0].pid}", "-P", dest, *injections]
    strace += [f"--trace={call},renameat2", f"--inject={call}:delay_enter=500s"]
    with subprocess.Popen(strace, stderr=subprocess.PIPE, bufsize=0) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            job, seen = nodes.submit(source, dest, "--isel=time=0:2", "--update"), b""
            while not re.search(rf'{call}\(.*"repo"'.encode(), seen):
                seen += (sent := tracer.stderr.read(4096))
                assert sent
            yield job
        finally:
            tracer.kill()


@needs_strace
@pytest.mark.parametrize("hold", [("renameat2",), ("renameat", NO_EXCHANGE)], ids=["local", "nfs"])
def test_a_commit_and_a_tag_just_before_gridshifts_stay(new_cluster, source, dest, hold):
    with update_held_at(nodes := new_cluster(1), source, dest, *hold) as job:
        add_title(dest)
        add_tag(dest)
    nodes.wait(job)
    assert (read(dest).title, read(dest).sizes["time"]) == ("theirs", 2)
    assert repository(dest).list_tags() == {"v1"}
    assert not files(dest / "__gridshift/staged")


@needs_strace
def test_a_head_that_a_killed_writer_has_left_aside_on_nfs_is_put_back(new_cluster, source, dest):
    add_tag(dest)
    with update_held_at(nodes := new_cluster(1), source, dest, "linkat", NO_EXCHANGE):
        nodes.nodes[0].kill()
    nodes.kill()
    assert not (dest / "repo").exists()
    assert gs.open(dest).sizes["time"] == 1
    assert "interrupted" in gridshift("verify", dest, status=1)["warnings"][-1]
    append_day(source, dest, 1)
    assert read(dest).t2m.equals(DATA.t2m[:2])
    assert repository(dest).list_tags() == {"v1"}
    gridshift("verify", dest)


def kill_after_displacing(source, dest, *changes):
    """The state after an append has displaced a head with `changes`, and has been killed."""
    old = (head := dest / "repo").read_bytes()
    for change in changes:
        change(dest)
    theirs = head.rename(dest.with_name("their head"))
    head.write_bytes(old)
    receipts = set(files(dest / "__gridshift/published"))
    append_day(source, dest, 1)
    for receipt in files(dest / "__gridshift/published").keys() - receipts:
        receipt.unlink()
    (staged := dest / "__gridshift/staged").mkdir(exist_ok=True)
    theirs.rename(staged / "-".join(digit * 16 for digit in "123"))


def test_what_a_killed_writer_has_displaced_is_put_back(source, dest):
    kill_after_displacing(source, dest, add_title, add_tag)
    assert "interrupted" in gridshift("verify", dest, status=1)["warnings"][-1]
    append_day(source, dest, 1)
    assert read(dest).t2m.equals(DATA.t2m[:2])
    assert (read(dest).title, repository(dest).list_tags()) == ("theirs", {"v1"})
    assert not files(dest / "__gridshift/staged")
    gridshift("verify", dest)


def test_a_third_writer_that_has_built_on_the_displacement_loses_nothing(source, dest):
    def add_branch(dest):
        repository(dest).create_branch("draft", snapshots(dest)[-1])

    kill_after_displacing(source, dest, add_title, add_tag, add_branch)
    add_title(dest, "a third's")
    add_tag(dest, "v2")
    append_day(source, dest, 2)
    repo = repository(dest)
    assert (read(dest).title, read(dest).sizes["time"]) == ("a third's", 3)
    assert repo.list_tags() == {"v1", "v2"}
    assert read(dest, displaced := repo.lookup_tag("v1")).title == "theirs"
    assert repo.lookup_branch("draft") == repo.lookup_branch(f"lost-{displaced}") == displaced
    assert list(repo.ops_log())
    gridshift("verify", dest)
    gridshift("delete", dest, "--force")
    assert not dest.exists()


def test_deletions_resets_and_settings_outlast_a_third_writer(source, dest):
    def tidy(dest):
        repo = repository(dest)
        repo.delete_tag("v1")
        repo.delete_branch("draft")
        repo.delete_branch("busy")
        repo.reset_branch("stable", empty)
        repo.set_metadata({"owner": "ada"})
        repo.set_feature_flag("create_tag", False)
        repo.reopen(icechunk.RepositoryConfig(inline_chunk_threshold_bytes=7)).save_config()

    add_tag(dest)
    first = repository(dest).lookup_branch("main")
    empty = [*repository(dest).ancestry(branch="main")][-1].id
    for branch in ("draft", "busy", "stable"):
        repository(dest).create_branch(branch, first)
    kill_after_displacing(source, dest, tidy)
    session = repository(dest).writable_session("busy")
    zarr.open_group(session.store).attrs["title"] = "a third's"
    third = session.commit("a third's")
    append_day(source, dest, 2)
    repo = repository(dest)
    assert (repo.list_tags(), repo.list_branches()) == (set(), {"main", "busy", "stable"})
    assert (repo.lookup_branch("stable"), repo.lookup_branch("busy")) == (empty, third)
    assert repo.get_metadata() == {"owner": "ada"}
    assert [flag.name for flag in repo.disabled_feature_flags()] == ["create_tag"]
    assert repo.config.inline_chunk_threshold_bytes == 7
    gridshift("verify", dest)


def test_a_reset_of_a_branch_that_has_moved_on_gets_a_branch_of_its_own(source, dest):
    first = repository(dest).lookup_branch("main")
    add_title(dest)
    kill_after_displacing(source, dest, lambda dest: repository(dest).reset_branch("main", first))
    add_title(dest, "a third's")
    append_day(source, dest, 2)
    assert (read(dest).title, read(dest).sizes["time"]) == ("a third's", 3)
    assert repository(dest).lookup_branch(f"lost-{first}") == first


def test_write_protection_outlasts_a_third_writer(source, dest):
    status = icechunk.RepoStatus(availability=icechunk.RepoAvailability.read_only)
    kill_after_displacing(source, dest, lambda dest: repository(dest).set_status(status))
    add_tag(dest)
    with pytest.raises(gs.GridshiftError, match=r"read.only"):
        append_day(source, dest, 2)
    assert read(dest).sizes["time"] == 2


def collect_after_displacing(source, dest):
    kill_after_displacing(source, dest, add_title, add_tag)
    repository(dest).garbage_collect(datetime.datetime.now(datetime.UTC))


def test_a_displaced_commit_that_was_collected_is_reported_and_not_listed(source, dest):
    collect_after_displacing(source, dest)
    with pytest.raises(gs.GridshiftError, match="has lost another program's snapshot"):
        append_day(source, dest, 2)
    append_day(source, dest, 2)
    assert (repository(dest).list_branches(), repository(dest).list_tags()) == ({"main"}, set())
    expire(dest)
    assert read(dest).t2m.equals(DATA.t2m[:3])
    gridshift("verify", dest)


@needs_strace
def test_a_commit_under_way_outlasts_a_kill_and_a_collection(new_cluster, source, dest):
    old = (head := dest / "repo").read_bytes()
    add_title(dest)
    theirs = head.rename(dest.with_name("their head"))
    head.write_bytes(old)  # Only the last rename of their commit is still to come.
    with update_held_at(nodes := new_cluster(1), source, dest, "renameat2"):
        with pytest.raises(icechunk.IcechunkError):
            repository(dest).garbage_collect(datetime.datetime.now(datetime.UTC))
        (aside,) = (dest / "__gridshift/staged").glob("*.earlier")
        theirs.rename(aside)  # As if that rename had come just before the head was moved aside.
        nodes.nodes[0].kill()
    nodes.kill()
    append_day(source, dest, 1)
    assert (read(dest).title, read(dest).sizes["time"]) == ("theirs", 2)
    gridshift("verify", dest)
