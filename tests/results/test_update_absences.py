"""An update that fills absent chunks turns no value into NaN."""

import numpy as np
import pytest
import zarr

import gridshift
from support.data.archives import weather, write
from support.data.repositories import commit

DATA = weather(40, (4, 5), "2010-01-01").fillna(280)
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture
def update(cluster, tmp_path):
    return lambda lazy: lazy.to_zarr(tmp_path / "out", mode="update", cluster=cluster.location)


def filled(data, path, rows=4):
    data.to_zarr(path, mode="w", encoding={"t2m": {"chunks": (10, rows, 5)}})
    return gridshift.source(path, absent_chunks="fill").t2m


def test_steps_move_only_to_where_they_have_chunks(update, tmp_path):
    def joined(written, first):
        final = filled(DATA.where(DATA.time < DATA.time[written]), tmp_path / "final")
        recent = filled(DATA.isel(time=slice(first, None)), tmp_path / "recent")
        return gridshift.concat([final[:first], recent], "time")

    update(joined(20, 20))
    with pytest.raises(gridshift.GridshiftError, match="lost 10 of its 20 steps"):
        update(joined(20, 30))
    assert update(joined(30, 30)).t2m.equals(DATA.t2m)


def test_a_chunk_that_a_shard_of_a_repository_has_lost(update, tmp_path):
    import icechunk

    icechunk.Repository.create(icechunk.local_filesystem_storage(str(source := tmp_path / "in")))
    encoding = {"t2m": {"chunks": (10, 4, 5), "shards": (40, 4, 5)}}
    with commit(source) as store:
        DATA.to_zarr(store, consolidated=False, encoding=encoding)
    update(gridshift.source(source, absent_chunks="fill").t2m)
    with commit(source) as store:
        zarr.open_array(store, path="t2m")[:10] = np.nan
    with pytest.raises(gridshift.GridshiftError, match="lost chunks"):
        update(gridshift.source(source, absent_chunks="fill").t2m)


OCEAN = DATA.where((DATA.lat != DATA.lat[0]) & (DATA.lon != DATA.lon[0]))


@pytest.mark.parametrize("days", [30, 40])
@pytest.mark.parametrize("outage", [slice(0), slice(10, 20)], ids=str)
def test_a_source_may_get_smaller_chunks_of_which_some_are_empty(update, tmp_path, days, outage):
    data = OCEAN.copy(deep=True)
    data.t2m[outage] = np.nan
    update(filled(data.isel(time=slice(days)), tmp_path / "in"))
    assert update(filled(data, tmp_path / "in", rows=1)).t2m.equals(data.t2m)


@pytest.mark.parametrize("days", [30, 40])
@pytest.mark.parametrize("lost", [np.s_[10:20, 1], np.s_[:, 1], np.s_[:10], np.s_[20:]], ids=str)
def test_smaller_chunks_hide_no_lost_one(update, tmp_path, days, lost):
    data = OCEAN.where(OCEAN.lon > OCEAN.lon[2])
    before = update(filled(data.isel(time=slice(days)), tmp_path / "in")).load()
    data.t2m[lost] = np.nan
    with pytest.raises(gridshift.GridshiftError, match="lose data"):
        update(filled(data, tmp_path / "in", rows=1))
    assert gridshift.open(tmp_path / "out", partial=True).t2m.equals(before.t2m)


def test_a_tile_that_has_come_hides_no_lost_one(update, tmp_path):
    def yearly(absent_row, rows, bias=0):
        data = (years + bias).where(years.lat != years.lat[absent_row])
        return filled(data, tmp_path / "in", rows).resample(time="YS").max().chunk(lat=4)

    years = weather(80, (4, 5), "2010-01-01", freq="10D").fillna(280)
    before = update(yearly(0, rows=4)).load()
    with pytest.raises(gridshift.GridshiftError, match="lose data"):
        update(yearly(1, rows=1))
    assert gridshift.open(tmp_path / "out", partial=True).t2m.equals(before.t2m)
    assert update(yearly(0, rows=1, bias=1)).t2m.equals(before.t2m + 1)


def test_a_gap_that_has_moved_into_smaller_chunks_is_noticed(update, tmp_path):
    def yearly(gap, rows):
        data = DATA.copy(deep=True)
        data.t2m[gap, 0] = np.nan
        return filled(data, tmp_path / "in", rows).resample(time="YS").mean()

    update(yearly(slice(10), rows=4))
    update(yearly(slice(10), rows=2))
    with pytest.raises(gridshift.GridshiftError, match="lacks chunks that it may have had"):
        update(yearly(slice(10, 20), rows=1))


def test_a_tile_that_has_come_hides_no_lost_one_in_a_growing_year(update, tmp_path):
    def yearly(days, absent_row, rows):
        data = DATA.isel(time=slice(days)).where(DATA.lat != DATA.lat[absent_row])
        return filled(data, tmp_path / "in", rows).resample(time="YS").max()

    update(yearly(20, 0, rows=4))
    with pytest.raises(gridshift.GridshiftError, match="missing in 5 cells"):
        update(yearly(40, 1, rows=1))
    assert update(yearly(40, 0, rows=1)).t2m_count.max() == 40


@pytest.mark.parametrize("days", [30, 40], ids=["same", "grown"])
@pytest.mark.parametrize(
    ("data", "request_"),
    [(DATA.astype("i2"), lambda t2m: t2m), (DATA, lambda t2m: t2m > 280)],
    ids=["zeros", "comparison"],
)
def test_the_manifest_knows_a_late_chunk_that_no_count_would_miss(
    update, tmp_path, data, request_, days
):
    def total(absent_chunks="fill"):
        t2m = gridshift.source(source, absent_chunks=absent_chunks).t2m
        return request_(t2m).resample(time="YS").sum()

    source = write(data.isel(time=slice(30)), tmp_path / "in", {"time": 10})
    late = (chunk := source / "t2m/c/1/0/0").rename(tmp_path / "late")
    with pytest.raises(gridshift.GridshiftError, match="t2m/c/1/0/0"):
        update(total("error"))
    late.rename(chunk)
    # A resumed run keeps its first record, which says nothing of absent chunks.
    total().to_zarr(tmp_path / "out")
    data.isel(time=slice(30, days)).to_zarr(source, append_dim="time", consolidated=False)
    chunk.rename(late)
    with pytest.raises(gridshift.GridshiftError, match="has lost chunks with 200 values"):
        update(total())
    late.rename(chunk)
    (source / "t2m/c/3/0/0").unlink(missing_ok=True)
    update(total())
