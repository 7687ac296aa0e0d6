"""A copy in series, for archives whose chunks cannot be cut (journal 4134)."""

import numpy as np
import pytest
import xarray as xr

import gridshift
import support
from support.data.archives import synthetic, weather
from support.data.growing import GrowingArchive

ERA5 = synthetic("1980..2024", "721x1440")
A_PLACE = ("--isel=lat=100:101", "--isel=lon=7:8", "--by=year", "--reduce=max")


def written_chunks(lazy) -> list[int]:
    plan = lazy.plan(memory="8GiB", scratch_budget="1TiB")
    return plan.stages[-1]["writes"][0]["chunks"]


@pytest.mark.parametrize(
    ("chunks", "expected"),
    [
        ({"time": 8760, "lat": "auto", "lon": "auto"}, [8760, 10, 11]),
        ({"time": -1, "lat": "auto", "lon": "auto"}, [394_488, 1, 2]),
        ({"time": 8760, "lat": 1, "lon": "auto"}, [8760, 1, 119]),
        ({"time": "auto", "lat": 32, "lon": 32}, [1024, 32, 32]),
        ("auto", [1, 721, 1440]),
    ],
)
def test_auto_takes_what_the_other_lengths_leave_of_a_few_megabytes(chunks, expected):
    assert written_chunks(gridshift.source(ERA5)["t2m"].chunk(chunks)) == expected


def test_auto_keeps_an_earlier_length_and_leaves_a_reduction_its_own_tiles():
    t2m = gridshift.source(ERA5)["t2m"]
    assert written_chunks(t2m.chunk(lat=7).chunk(time=8760, lat="auto", lon=9)) == [8760, 7, 9]
    yearly = t2m.chunk(time="year", lat="auto", lon="auto").resample(time="YS").median()
    assert written_chunks(yearly) == [1, 75, 75]


def test_plan_advises_a_copy_only_where_it_saves_much():
    advice = support.gridshift("plan", ERA5, *A_PLACE)["series_copy"]
    assert advice["chunks"] == "time=8760,lat=auto,lon=auto"
    assert advice["bytes_read"] < 250e6
    assert "a copy in" in repr(gridshift.source(ERA5)["t2m"].isel(lat=3, lon=4).plan())
    for request in [A_PLACE[2:], (*A_PLACE, "--isel=time=0:24"), (*A_PLACE, "--isel=time=0:1")]:
        assert support.gridshift("plan", ERA5, *request)["series_copy"] is None


def test_an_update_of_a_copy_reads_only_its_last_year(cluster, tmp_path):
    data = weather(1200, (60, 80), "2010-01-01")
    archive, dest = GrowingArchive(data, tmp_path / "in", 1000, 5), tmp_path / "series"
    request = ("--chunks=time=365,lat=auto,lon=auto", "--update")
    cluster.run(archive.path, dest, *request)
    archive.append(200)
    assert cluster.run(archive.path, dest, *request)["input_chunks"] == (1200 - 730) // 5
    copy = xr.open_zarr(dest)["t2m"]
    assert copy.encoding["chunks"] == (365, 53, 54)
    np.testing.assert_array_equal(copy, data["t2m"])


@pytest.mark.parametrize(("length", "first", "added"), [(8760, 72, 168), ("all", 1035, 46)])
def test_the_auto_lengths_of_an_updated_copy_stay_as_its_archive_grows(
    cluster, tmp_path, length, first, added
):
    """Other chunks of the same size would mislead an earlier reader, and so be refused."""
    data = weather(first + added, (121, 122), "2010-01-01")
    archive, dest = GrowingArchive(data, tmp_path / "in", first, 24), tmp_path / "series"
    request = (f"--chunks=time={length},lat=auto,lon=auto", "--update")
    cluster.run(archive.path, dest, *request)
    before = xr.open_zarr(dest)["t2m"].encoding["chunks"]
    archive.append(added)
    cluster.run(archive.path, dest, *request)
    copy = xr.open_zarr(dest)["t2m"]
    assert copy.encoding["chunks"] == (first + added, *before[1:])
    np.testing.assert_array_equal(copy, data["t2m"])
