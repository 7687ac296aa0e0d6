"""Appends to an Icechunk result that something else has happened to."""

import pytest
import zarr

import gridshift as gs
from support import gridshift, tree_hashes
from support.data.archives import weather, write
from support.data.repositories import commit, read

DATA = weather(8, (3, 4))


@pytest.fixture
def dest(tmp_path):
    return tmp_path / "out.icechunk"


@pytest.fixture
def edit(tmp_path, dest, cluster):
    """Writes some days to a result that has the first four."""
    source = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 2}))

    def edit(start, stop, **how):
        days = source.isel(time=slice(start, stop)).chunk(time=2)
        return days.to_zarr(dest, cluster=cluster.location, **how)

    edit(0, 4)
    return edit


def begin_to_delete(dest):
    with (dest / "__gridshift/claim.json").open("ab") as claim:
        claim.write(b"\0")  # The tombstone of a full volume.


@pytest.mark.parametrize("has_foreign_commit", [False, True])
def test_a_repeated_deletion_spares_what_was_committed_since(edit, dest, has_foreign_commit):
    begin_to_delete(dest)
    if has_foreign_commit:
        with commit(dest) as store:
            zarr.open_group(store).attrs["title"] = "Checked"
        assert "another program has committed" in gridshift("delete", dest, status=2)["error"]
    gridshift("delete", dest, *["--force"] * has_foreign_commit)
    assert not (dest / "repo").exists()


def test_updates_that_keep_an_added_variable_need_no_force_to_be_deleted(tmp_path, dest, cluster):
    t2m = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 2})).t2m
    t2m[:4].to_zarr(dest, mode="update", cluster=cluster.location)
    t2m.max("time").rename("record").to_zarr(dest, mode="a", cluster=cluster.location)
    for stop in (6, 8):
        assert "record" in read(dest)
        t2m[:stop].to_zarr(dest, mode="update", cluster=cluster.location)
    assert gridshift("delete", dest)["deleted"]


def test_a_partly_deleted_repository_is_not_changed(edit, dest):
    begin_to_delete(dest)
    before = tree_hashes(dest)
    for days, how in (((4, 8), {"append_dim": "time"}), ((0, 4), {"mode": "a"})):
        with pytest.raises(gs.RequestRefused, match="partly deleted"):
            edit(*days, **how)
    assert tree_hashes(dest) == before


def test_an_append_vouches_for_no_chunk_that_another_program_has_changed(edit, dest):
    with commit(dest) as store:
        zarr.open_group(store)["t2m"][0] = -999
    edit(4, 6, append_dim="time")
    with commit(dest) as store:
        zarr.open_group(store).attrs["title"] = "Checked"
    edit(6, 8, append_dim="time")
    assert [found["key"] for found in gridshift("verify", dest, status=1)["findings"]] == ["/t2m"]
    edit(0, 2, region="auto")
    gridshift("verify", dest)


def test_other_commits_between_edits_are_no_damage(edit, dest):
    edit(0, 2, region="auto")
    with commit(dest) as store:
        group = zarr.open_group(store)
        group["t2m"].attrs["comment"] = "Checked"
        group["t2m"][:] = group["t2m"][:]
    edit(4, 8, append_dim="time")
    gridshift("verify", dest)


def test_a_region_vouches_for_no_change_in_the_rest_of_its_chunk(edit, dest):
    with commit(dest) as store:
        zarr.open_group(store)["t2m"][0] = -999
    edit(1, 2, region="auto")
    gridshift("verify", dest, status=1)
