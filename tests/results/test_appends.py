"""After an append to the source, a job reuses what the append did not touch, and nothing else."""

import json
import warnings

import pytest
import zarr

from support import chunk_hashes, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request

MEAN = Request(reduce=("mean",), by="year")
YEAR_2019 = "--sel=time=2019"
DATA = weather(1096)  # 2019 to 2021.


@pytest.fixture
def caching(new_cluster):
    return new_cluster(1, "--cache=1GiB")


def archive(path, days: int, days_a_chunk=73, **options):
    return write(DATA.isel(time=slice(days)), path, {"time": days_a_chunk}, **options)


def append(source, start: int, stop: int):
    with warnings.catch_warnings(action="ignore"):
        later = DATA.isel(time=slice(start, stop))
        later.to_zarr(source, append_dim="time", consolidated=False)


def run_and_wait_for_cache(cluster, source, dest, *request):
    entries = cluster.run(source, dest, *request)["sub_shuffles"]
    wait_until(lambda: len(list(cluster.location.glob("cache/*/entry"))) == entries, "the cache")


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_closed_range_resumes_and_is_reused(tmp_path, caching, zarr_format):
    source = archive(tmp_path / "in", 438, zarr_format=zarr_format)
    run_and_wait_for_cache(caching, source, tmp_path / "first", *MEAN, YEAR_2019)
    append(source, 438, 600)
    zarr.open_array(source / "t2m").attrs["last_updated"] = "today"

    for dest in ("first", "second"):
        outcome = caching.run(source, tmp_path / dest, *MEAN, YEAR_2019)
        assert (outcome["sub_shuffles_reused"], outcome["bytes_read"]) == (1, 0)
    assert chunk_hashes(tmp_path / "second") == chunk_hashes(tmp_path / "first")


def test_an_open_range_reuses_the_years_that_did_not_change(tmp_path, caching):
    source = archive(tmp_path / "in", 800, days_a_chunk=1)
    run_and_wait_for_cache(caching, source, tmp_path / "first", *MEAN)
    append(source, 800, 830)

    assert "another request" in caching.run(source, tmp_path / "first", *MEAN, status=2)["error"]
    outcome = caching.run(source, tmp_path / "second", *MEAN)
    assert (outcome["sub_shuffles_reused"], outcome["input_chunks"]) == (2, 830 - 731)
    MEAN.check(source, tmp_path / "second")


def test_a_year_that_grows_within_its_last_chunk_is_computed_again(tmp_path, caching):
    """The chunk keeps its version here: only the shape says that more of it counts."""
    source = archive(tmp_path / "in", 365)

    def resize(days):
        for name in ("t2m", "time"):
            metadata = json.loads((source / name / "zarr.json").read_text())
            metadata["shape"][0] = days
            (source / name / "zarr.json").write_text(json.dumps(metadata))

    resize(300)
    run_and_wait_for_cache(caching, source, tmp_path / "first", *MEAN, YEAR_2019)
    resize(365)

    caching.run(source, tmp_path / "first", *MEAN, YEAR_2019, status=2)
    assert caching.run(source, tmp_path / "second", *MEAN, YEAR_2019)["sub_shuffles_reused"] == 0
    MEAN.check(source, tmp_path / "second")


@pytest.mark.parametrize(("chunks", "named"), [([3], "t2m/c/3/0/0"), ([1, 3], "several input")])
def test_an_append_does_not_hide_a_replaced_chunk(tmp_path, caching, chunks, named):
    source = archive(tmp_path / "in", 365)
    run_and_wait_for_cache(caching, source, tmp_path / "first", *MEAN, YEAR_2019)
    append(source, 365, 438)
    for chunk in chunks:
        chunk_path(source, chunk).write_bytes(chunk_path(source, 0).read_bytes())

    assert named in caching.run(source, tmp_path / "first", *MEAN, YEAR_2019, status=1)["error"]
    assert caching.run(source, tmp_path / "second", *MEAN)["sub_shuffles_reused"] == 0
    MEAN.check(source, tmp_path / "second")


def test_labels_that_move_a_day_into_another_period_stop_a_resume(tmp_path, caching):
    data = DATA.isel(time=slice(730)).copy()
    data["time"].encoding = {"units": "hours since 2019-01-01"}
    source = write(data, tmp_path / "in", {"time": 730})
    caching.run(source, tmp_path / "out", *MEAN)
    zarr.open_array(source / "time")[365] = 365 * 24 - 1

    assert "has changed" in caching.run(source, tmp_path / "out", *MEAN, status=2)["error"]


def test_a_rectilinear_grid_may_grow(tmp_path, caching):
    source = archive(tmp_path / "in", 438)

    def describe(days, lengths):
        zarr.open_array(source / "time").resize(days)
        metadata = json.loads((source / "t2m/zarr.json").read_text())
        metadata["shape"][0] = days
        grid = {"kind": "inline", "chunk_shapes": [lengths, *metadata["shape"][1:]]}
        metadata["chunk_grid"] = {"name": "rectilinear", "configuration": grid}
        (source / "t2m/zarr.json").write_text(json.dumps(metadata))

    describe(365, [[73, 5]])
    run_and_wait_for_cache(caching, source, tmp_path / "first", *MEAN, YEAR_2019)
    describe(438, [[73, 5], 40, 33])

    for dest in ("first", "second"):
        assert caching.run(source, tmp_path / dest, *MEAN, YEAR_2019)["bytes_read"] == 0
