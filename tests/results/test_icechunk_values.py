"""`verify` judges the values in a repository, whatever has become of their files and snapshots."""

import shutil

import numpy as np
import pytest
import zarr
from numcodecs import Zstd
from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import collect_aiterator, sync

import gridshift as gs
from support import files, gridshift
from support.data.archives import weather, write
from support.data.repositories import commit, expire, repository

DATA = weather(8, (5, 7))


@pytest.fixture
def dest(tmp_path):
    return tmp_path / "out.icechunk"


@pytest.fixture
def days(tmp_path, dest, cluster):
    """Writes some days, in chunks of two, to a result that has the first four."""
    source = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 2}))

    def days(start, stop, name="t2m", **how):
        part = source.t2m.isel(time=slice(start, stop)).chunk(time=2).rename(name)
        part.to_zarr(dest, cluster=cluster.location, **how)

    days(0, 4)
    return days


def findings(dest) -> list[str]:
    report = gridshift("verify", dest, status=None)
    assert report["complete"] == (not report["findings"])
    return [finding["key"] for finding in report["findings"]]


def set_value(dest, name: str, index=0, value=-999):
    with commit(dest) as store:
        zarr.open_array(store, path=name)[index] = value


def write_again(dest):
    """Gives every array of the root other files with equal values."""
    with commit(dest) as store:
        for _, array in zarr.open_group(store).arrays():
            array[...] = array[...]
            if [codec.to_dict()["name"] for codec in array.compressors] != ["zstd"] or array.shards:
                continue
            for key in collect_aiterator(store.list_prefix(f"{array.path}/")):
                if not key.endswith("zarr.json"):
                    stored = sync(store.get(key, default_buffer_prototype()))
                    again = Zstd(level=7, checksum=True).encode(Zstd().decode(stored.to_bytes()))
                    sync(store.set(key, type(stored).from_bytes(again)))


def forget_audits(dest):
    """Leaves the records that an edit of 0.8.0 has."""
    for pattern in ("*.checked", "*.checksums"):
        for record in dest.glob(f"__gridshift/contents/{pattern}"):
            record.unlink()


PACKED = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280, "_FillValue": -32767}
REQUESTS = {
    "edges": lambda t2m: (t2m.chunk(time=3, lat=2, lon=4), {}),
    "reduction": lambda t2m: (t2m.quantile([0.1, 0.9], "time").chunk(lat=2, lon=4), {}),
    "booleans": lambda t2m: ((t2m > 280).chunk(time=3), {}),
    "only the fill": lambda t2m: (t2m.where(t2m > 1e9).chunk(time=3), {}),
    "packed": lambda t2m: (t2m.chunk(time=3), {"encoding": {"t2m": PACKED}}),
    "text": lambda t2m: (t2m.assign_coords(name=("lat", ["a", "", "ccc", "é", "e"])), {}),
    **{
        codec: lambda t2m, codec=codec: (t2m.chunk(time=3), {"codec": codec})
        for codec in ("none", "gzip", "blosc", "blosc:zstd:3:bitshuffle", "zlib")
    },
    "shards": lambda t2m: (t2m, {"encoding": {"t2m": {"chunks": (2, 2, 2), "shards": (6, 4, 4)}}}),
    "transposed shards": lambda t2m: (
        t2m.transpose("lon", "time", "lat"),
        {"encoding": {"t2m": {"chunks": (2, 2, 2), "shards": (4, 6, 4)}}},
    ),
}


@pytest.mark.filterwarnings("ignore:Numcodecs codecs")
@pytest.mark.parametrize("kind", REQUESTS)
def test_equal_values_pass_and_others_fail_after_a_collection(cluster, tmp_path, dest, kind):
    source = write(DATA, tmp_path / "in.zarr", {"time": 2})
    result, options = REQUESTS[kind](gs.source(source).t2m)
    result.rename("t2m").to_zarr(dest, cluster=cluster.location, **options)
    write_again(dest)
    assert findings(dest) == []
    expire(dest)
    assert findings(dest) == []
    with commit(dest) as store:
        array = zarr.open_array(store, path="t2m")
        array[-1, -1, -1] = np.nan_to_num(array[-1, -1, -1]) == 0
    assert findings(dest) == ["/t2m"]


@pytest.mark.parametrize(("dtype", "fill"), [("f4", 0), ("f4", -999), ("i2", 3)])
def test_what_lies_beyond_the_edge_of_a_copy_is_no_value(cluster, tmp_path, dest, dtype, fill):
    encoding = {"t2m": {"fill_value": fill, "_FillValue": -5}}
    DATA.astype(dtype).to_zarr(tmp_path / "in.zarr", encoding=encoding)
    gs.source(tmp_path / "in.zarr").chunk(lat=2, lon=4).to_zarr(dest, cluster=cluster.location)
    with commit(dest) as store:
        array = zarr.open_array(store, path="t2m")
        values, array[...] = array[...], array.fill_value
        array[...] = values
    expire(dest)
    assert findings(dest) == []


def test_a_long_coordinate_and_large_chunks_are_known_after_a_collection(cluster, tmp_path, dest):
    source = write(weather(12, (40_000, 3)), tmp_path / "in", {})
    gs.source(source).chunk(time=12, lat=-1).to_zarr(dest, cluster=cluster.location)
    write_again(dest)
    expire(dest)
    assert findings(dest) == []
    set_value(dest, "lat", -1)
    expire(dest)
    assert findings(dest) == ["/lat"]


def test_another_compressor_is_no_change(days, dest):
    with commit(dest) as store:
        old = zarr.open_array(store, path="t2m")
        values, codec = old[...], zarr.codecs.GzipCodec()
        like = {"dimension_names": old.metadata.dimension_names, "attributes": dict(old.attrs)}
        like |= {"chunks": old.chunks, "fill_value": old.fill_value, "compressors": codec}
        zarr.create_array(store, name="t2m", data=values, overwrite=True, **like)
    expire(dest)
    assert findings(dest) == []


@pytest.mark.parametrize("expires", ["before the edit", "after the edit", "never"])
@pytest.mark.parametrize(
    ("name", "edit"),
    [
        ("t2m", {"start": 1, "stop": 2, "region": "auto"}),
        ("t2m", {"start": 4, "stop": 6, "append_dim": "time"}),
        ("time", {"start": 4, "stop": 6, "append_dim": "time"}),
    ],
)
def test_an_edit_vouches_only_for_what_it_writes(days, dest, name, edit, expires):
    set_value(dest, name)
    if expires == "before the edit":
        expire(dest)
    days(**edit)
    days(2, 4, region="auto")
    if expires == "after the edit":
        expire(dest)
    assert findings(dest) == [f"/{name}"]
    days(0, 2, region={"time": slice(0, 2)}) if name == "t2m" else days(0, 4, mode="w")
    assert findings(dest) == []


def test_an_edit_does_not_vouch_for_another_programs_scale(days, dest):
    with commit(dest) as store:
        zarr.open_array(store, path="t2m").attrs["scale_factor"] = 2.0
    days(4, 6, append_dim="time")
    expire(dest)
    assert findings(dest) == ["/t2m"]


def test_an_edit_does_not_vouch_for_a_file_that_was_damaged(days, dest):
    shutil.rmtree(dest)
    days(0, 2, codec="none")
    (chunk,) = files(dest / "chunks")
    chunk.write_bytes(bytes(4) + chunk.read_bytes()[4:])
    days(1, 2, region="auto")
    assert findings(dest) == ["/t2m"]


def test_equal_values_pass_through_edits_and_collections(days, dest):
    for start, stop in [(4, 5), (5, 8)]:
        write_again(dest)
        days(start, stop, append_dim="time")
        expire(dest)
        assert findings(dest) == []
    write_again(dest)
    expire(dest)
    assert findings(dest) == []
    set_value(dest, "t2m")
    expire(dest)
    assert findings(dest) == ["/t2m"]


@pytest.mark.parametrize("is_updated", [False, True])
def test_an_array_that_an_edit_has_added_is_checked_and_theirs_is_not(days, dest, is_updated):
    with commit(dest) as store:
        zarr.create_array(store, name="theirs", data=np.ones(3), dimension_names=["other"])
    days(0, 4, name="added", mode="a")
    set_value(dest, "theirs")
    if is_updated:
        days(0, 4, mode="update", codec="gzip")
    expire(dest)
    assert findings(dest) == []
    set_value(dest, "added")
    assert findings(dest) == ["/added"]


@pytest.mark.parametrize("is_changed", [False, True])
def test_an_edit_without_an_audit_is_judged_by_what_it_was_made_from(days, dest, is_changed):
    set_value(dest, "t2m") if is_changed else write_again(dest)
    days(1, 2, region="auto")
    forget_audits(dest)
    assert findings(dest) == ["/t2m"] * is_changed
    old = shutil.copytree(dest, dest.with_name("old.icechunk"))
    days(4, 6, append_dim="time")
    expire(dest)
    assert findings(dest) == ["/t2m"] * is_changed
    # Nothing tells any more whether the edit or the other program has changed the chunk.
    expire(old)
    assert "/t2m" in findings(old) or not is_changed


def test_an_edit_without_an_audit_passes_above_a_collected_commit_of_other_arrays(days, dest):
    with commit(dest) as store:
        DATA.t2m[0].drop_vars("time").rename("mask").to_zarr(store, mode="a", consolidated=False)
    days(4, 5, append_dim="time")
    days(5, 6, append_dim="time")
    for audit in dest.glob("__gridshift/contents/*.checked"):
        audit.unlink()
    expire(dest)
    assert findings(dest) == []


def test_nothing_passes_that_was_built_on_a_snapshot_that_is_gone(days, dest):
    set_value(dest, "lat", value=DATA.lat.values[0])
    shutil.rmtree(dest / "__gridshift/contents")
    expire(dest)
    days(4, 6, append_dim="time")
    assert findings(dest) == ["/"]
    assert "may well be sound" in gridshift("verify", dest, status=1)["warnings"][-1]


@pytest.mark.parametrize("how", ["commit", "amend"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_a_commit_that_copies_gridshifts_metadata_is_still_another_programs(
    days, dest, how, is_edited
):
    if is_edited:
        days(4, 6, append_dim="time")
    ours = next(repository(dest).ancestry(branch="main"))
    session = repository(dest).writable_session("main")
    zarr.open_array(session.store, path="t2m")[0] = -999
    getattr(session, how)(ours.message, metadata=ours.metadata)
    assert findings(dest) == ["/t2m"]
    with pytest.raises(gs.DestinationInUse):
        days(0, 8, mode="update")
    assert "--force" in gridshift("delete", dest, status=2)["error"]
    expire(dest)
    assert "/t2m" in findings(dest)
