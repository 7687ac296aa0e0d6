"""Appends to an Icechunk result that something else has happened to."""

import pytest

import gridshift as gs
from support import tree_hashes
from support.data.archives import weather, write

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
