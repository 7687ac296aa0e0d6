"""Appends to an Icechunk result that something else has happened to."""

import pytest
import zarr

import gridshift as gs
from support import gridshift, tree_hashes
from support.data.archives import weather, write
from support.data.repositories import commit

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


def test_a_partly_deleted_repository_is_not_changed(edit, dest):
    with (dest / "__gridshift/claim.json").open("ab") as claim:
        claim.write(b"\0")  # The tombstone of a full volume.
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


@pytest.mark.xfail(reason="the edit's own chunk holds the change", raises=AssertionError)
def test_a_region_vouches_for_no_change_in_the_rest_of_its_chunk(edit, dest):
    with commit(dest) as store:
        zarr.open_group(store)["t2m"][0] = -999
    edit(1, 2, region="auto")
    gridshift("verify", dest, status=1)
