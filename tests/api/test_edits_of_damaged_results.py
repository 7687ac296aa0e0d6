"""An edit vouches only for the files that it has checked."""

import re

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as gs
from gridshift.errors import RequestRefused
from support import gridshift, tree_hashes
from support.data.archives import weather, write

DATA = weather(30, (3, 4))
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


@pytest.fixture
def path(tmp_path):
    return tmp_path / "out.zarr"


@pytest.fixture
def edit(path, tmp_path, cluster):
    """Writes some days to a result of 14, whose second chunk is filled in part."""
    source = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 10}))

    def edit(start, stop, **how):
        days = source.isel(time=slice(start, stop)).chunk(time=10)
        return days.to_zarr(path, cluster=cluster.location, **how)

    edit(0, 14, encoding={"t2m": {"chunks": (10, 3, 4), "shards": None}})
    return edit


@pytest.mark.parametrize("how", [{"append_dim": "time"}, {"region": "auto"}], ids=str)
@pytest.mark.parametrize("flaw", ["is lost", "is a copy from before"])
def test_an_edit_does_not_hide_a_damaged_chunk(edit, path, flaw, how):
    earlier = (chunk := path / "t2m/c/1/0/0").read_bytes()
    edit(14, 16, append_dim="time")
    edit(16, 18, append_dim="time")
    chunk.unlink() if flaw == "is lost" else chunk.write_bytes(earlier)
    before, start = tree_hashes(path), 18 if "append_dim" in how else 11
    with pytest.raises(gs.RequestRefused, match=f"t2m/c/1/0/0 {flaw}"):
        edit(start, start + 1, **how)
    assert tree_hashes(path) == before


def test_a_lost_chunk_is_named_until_a_region_replaces_all_of_it(edit, path):
    edit(14, 25, append_dim="time")
    (path / "t2m/c/1/0/0").unlink()
    edit(25, 30, append_dim="time")
    assert gridshift("verify", path, status=1)["findings"][0]["key"] == "t2m/c/1/0/0"
    edit(9, 21, region="auto")
    gridshift("verify", path)
    xr.testing.assert_equal(gs.open(path), DATA)


def test_a_region_mends_a_result_that_was_never_edited(edit, path):
    (path / "t2m/c/1/0/0").unlink()
    with pytest.raises(gs.RequestRefused, match="t2m/c/1/0/0 is lost"):
        edit(11, 12, region="auto")
    edit(10, 14, region="auto")
    gridshift("verify", path)
    xr.testing.assert_equal(gs.open(path), DATA.isel(time=slice(14)))


def test_a_region_mends_a_damaged_chunk_of_an_array_with_a_valid_range(path, tmp_path, cluster):
    ranged = DATA.assign(t2m=DATA.t2m.assign_attrs(valid_range=[100.0, 400.0]))
    source = gs.source(write(ranged, tmp_path / "in.zarr", {"time": 10}))
    ranged.to_zarr(path, encoding={"t2m": {"chunks": (10, 3, 4)}})
    (path / "t2m/c/1/0/0").write_bytes(b"junk")
    (source.t2m[10:20] + 1).to_zarr(path, region="auto", same_units=True, cluster=cluster.location)
    xr.testing.assert_equal(xr.open_zarr(path).t2m[10:20], DATA.t2m[10:20] + 1)


def test_an_edit_elsewhere_does_not_adopt_what_xarray_has_appended(edit, path):
    DATA.t2m.isel(time=slice(14, 30)).to_zarr(path, append_dim="time")
    with pytest.warns(UserWarning, match="ordinary Zarr store"):
        edit(0, 5, region="auto")
    gridshift("delete", path, status=2)
    xr.testing.assert_equal(xr.open_zarr(path), DATA)


def test_an_append_does_not_vouch_for_a_changed_label(edit, path):
    zarr.open_array(path / "time")[0] -= 5
    with pytest.warns(UserWarning, match="ordinary Zarr store"):
        edit(14, 20, append_dim="time")
    gridshift("verify", path, status=2)


def test_an_append_follows_one_by_xarray_that_has_removed_an_empty_chunk(edit, path):
    masked = DATA.copy(deep=True)
    masked.t2m[10:20] = np.nan
    masked.isel(time=slice(10, 14)).to_zarr(path, region="auto")
    masked.isel(time=slice(14, 20)).to_zarr(path, append_dim="time")
    assert not (path / "t2m/c/1/0/0").exists()
    with pytest.warns(UserWarning, match="ordinary Zarr store"):
        xr.testing.assert_equal(edit(20, 30, append_dim="time"), masked)


def test_attributes_that_a_user_has_added_stay_and_so_does_the_result(edit, path):
    zarr.open_array(path / "t2m").attrs["comment"] = "checked"
    zarr.consolidate_metadata(path)
    assert edit(14, 30, append_dim="time").t2m.comment == "checked"
    gridshift("verify", path)


@pytest.mark.parametrize("names", [["t2m"], ["time"], ["t2m", "time"]], ids=str)
def test_an_append_says_how_to_restore_a_shape_that_another_program_has_undone(edit, path, names):
    arrays = [zarr.open_array(path / name) for name in names]
    edit(14, 20, append_dim="time")
    for array in arrays:
        array.attrs["comment"] = "checked"
    for name in names:
        shape = (20, *DATA[name].shape[1:])
        with pytest.raises(RequestRefused, match=re.escape(f"path={name!r}).resize({shape})")):
            edit(20, 30, append_dim="time")
        zarr.open_array(path, path=name).resize(shape)
    edit(20, 30, append_dim="time")
    assert xr.open_zarr(path).t2m.equals(DATA.t2m)


@pytest.mark.xfail(reason="other programs write plain Zarr unconditionally", raises=AssertionError)
def test_an_append_outlasts_another_program_that_has_the_array_open(edit, path):
    array = zarr.open_array(path / "t2m")
    edit(14, 30, append_dim="time")
    array.attrs["comment"] = "checked"
    np.testing.assert_array_equal(zarr.open_array(path / "t2m"), DATA.t2m)
