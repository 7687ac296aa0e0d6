"""A job goes on if its source is appended to, and fails if labels that it depends on change."""

import contextlib
import itertools
import json
import os
import shutil
import warnings

import numpy as np
import pytest
import zarr
from zarr.codecs import GzipCodec

from support import chunk_hashes, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.cf_archive import cf_dataset, write_cf_archive
from support.data.oracle import Request
from support.faults import Held, exchange

DAYS = 4380  # 2019 to 2030, whose labels take 34 KiB.
MEDIAN = Request(reduce=("median",), by="year")
YEAR_2028 = "--sel=time=2028"
MID_2028 = 3470


def archive(path, data=None, **time_encoding):
    data = weather(DAYS, (2, 3)) if data is None else data
    data["time"].encoding = {"units": "hours since 2019-01-01", "compressors": None} | time_encoding
    return write(data, path, {"time": 73})


def relabel(source, day: int):
    zarr.open_array(source / "time")[day] += 1


@contextlib.contextmanager
def stuck_in_2028(cluster, source, dest, *request):
    with Held(chunk_path(source, MID_2028 // 73)) as held:
        job = cluster.submit(source, dest, *MEDIAN, *request)
        held.wait_for_reader()
        yield job


@pytest.mark.parametrize(
    "stored",
    [{"chunks": (DAYS,)}, {"chunks": (100,)}, {"chunks": (100,), "shards": (1000,)}],
    ids=["whole", "chunked", "sharded"],
)
def test_a_label_that_changes_far_from_the_first(tmp_path, cluster, stored):
    source, dest = archive(tmp_path / "in", **stored), tmp_path / "out"
    with stuck_in_2028(cluster, source, dest, YEAR_2028) as job:
        relabel(source, MID_2028)

    assert f"the labels of {source}/time" in cluster.wait(job, status=1)["error"]
    assert not chunk_hashes(dest)


def test_a_change_to_the_labels_of_other_years_fails_no_job(tmp_path, cluster):
    source = archive(tmp_path / "in", chunks=(DAYS,))
    with stuck_in_2028(cluster, source, tmp_path / "out", YEAR_2028) as job:
        relabel(source, 10)

    assert cluster.wait(job)["state"] == "committed"


@pytest.mark.parametrize("renamed", [False, True], ids=["stored anew", "renamed"])
def test_labels_that_are_text(tmp_path, cluster, renamed):
    names = np.array(["ab", "c"], dtype=object)
    source = archive(tmp_path / "in", weather(DAYS, (2, 3)).assign_coords(lat=names))
    with stuck_in_2028(cluster, source, tmp_path / "out", YEAR_2028) as job:
        zarr.open_array(source / "lat")[:] = ["a", "bc"] if renamed else names

    assert ("/lat " in str(cluster.wait(job, status=int(renamed)))) == renamed


@pytest.mark.parametrize(
    ("stored", "history"),
    [
        ({"chunks": (500,), "compressors": [GzipCodec()]}, ""),
        ({"chunks": (500,)}, ""),
        ({}, "regridded; " * 10_000),
    ],
    ids=["gzip", "partly filled", "long metadata"],
)
def test_an_append_fails_no_job(tmp_path, cluster, stored, history):
    data, dest = weather(438, (2, 3)), tmp_path / "out"
    data["t2m"].attrs["history"] = history
    source = archive(tmp_path / "in", data.isel(time=slice(365)), **stored)
    before = shutil.copytree(source, tmp_path / "before")
    with Held(chunk_path(source, 4)), warnings.catch_warnings(action="ignore"):
        job = cluster.submit(source, dest, *MEDIAN)
        data.isel(time=slice(365, None)).to_zarr(source, append_dim="time", consolidated=False)

    cluster.wait(job)
    MEDIAN.check(before, dest)


@pytest.mark.parametrize("name", ["area", "lat_bounds", "height", "time_bounds"])
def test_another_coordinate_that_the_result_holds_changes(tmp_path, cluster, name):
    source, dest = write_cf_archive(tmp_path / "in"), tmp_path / "out"
    with Held(chunk_path(source, 0)):
        job = cluster.submit(source, dest, "--var=t2m", "--chunks=time=all")
        values = zarr.open_array(source / name)
        values[(-1,) * values.ndim] += 1

    assert f"the labels of {source}/{name} " in cluster.wait(job, status=1)["error"]
    assert not chunk_hashes(dest)


def test_a_change_to_coordinates_that_it_leaves_out_fails_no_job(tmp_path, cluster):
    source = write_cf_archive(tmp_path / "in")
    with Held(chunk_path(source, 0)):
        job = cluster.submit(source, tmp_path / "out", "--isel=lon=0:3", *MEDIAN)
        zarr.open_array(source / "time_bounds")[0, 0] += 1
        zarr.open_array(source / "area")[0, 3] += 1

    assert cluster.wait(job)["state"] == "committed"


def test_an_append_to_bounds_fails_no_job(tmp_path, cluster):
    data, source = cf_dataset(), tmp_path / "in"
    with warnings.catch_warnings(action="ignore"):
        data.isel(time=slice(800)).to_zarr(source)
        with Held(chunk_path(source, 0)):
            job = cluster.submit(source, tmp_path / "out", "--var=t2m", "--chunks=time=all")
            later = data.drop_vars("rain").isel(time=slice(800, None))
            later.to_zarr(source, append_dim="time")

    assert cluster.wait(job)["state"] == "committed"


@pytest.mark.parametrize("name", ["area", "height"])
def test_a_resume_notices_new_values_and_new_units(tmp_path, cluster, name):
    source, dest = write_cf_archive(tmp_path / "in"), tmp_path / "out"
    cluster.run(source, dest, *MEDIAN)
    values = zarr.open_array(source / name)
    values[(0,) * values.ndim] += 1
    assert f"{dest}/{name}/" in cluster.run(source, dest, *MEDIAN, status=1)["error"]

    values[(0,) * values.ndim] -= 1
    values.attrs["units"] = "km"
    assert "has changed" in cluster.run(source, dest, *MEDIAN, status=2)["error"]


@pytest.mark.parametrize(
    ("lengths", "status"), [([[73, 6]], 0), ([[73, 5], 40, 33], 0), ([[73, 3], 72, 74, 73], 1)]
)
def test_a_rectilinear_grid_may_grow_but_not_be_rechunked(tmp_path, cluster, lengths, status):
    source = archive(tmp_path / "in", weather(438, (2, 3)))

    def describe(days, lengths):
        zarr.open_array(source / "time").resize(days)
        grid = {"kind": "inline", "chunk_shapes": [lengths, 2, 3]}
        metadata = json.loads((source / "t2m/zarr.json").read_text())
        metadata["shape"][0] = days
        metadata["chunk_grid"] = {"name": "rectilinear", "configuration": grid}
        (source / "t2m/zarr.json").write_text(json.dumps(metadata))

    describe(365, [[73, 5]])
    with Held(chunk_path(source, 4)):
        job = cluster.submit(source, tmp_path / "out", *MEDIAN)
        describe(438, lengths)

    assert (f"the labels of {source}/t2m " in str(cluster.wait(job, status=status))) == status


def test_a_copy_from_the_cache_checks_its_labels_too(tmp_path, new_cluster):
    source, cluster = archive(tmp_path / "in"), new_cluster(2, "--cache=1GiB")
    runs = (cluster.run(source, tmp_path / str(n), *MEDIAN, YEAR_2028) for n in itertools.count())
    wait_until(lambda: next(runs)["sub_shuffles_reused"], "the cache to keep it")
    (entry,) = cluster.location.glob("cache/*/entry")
    with Held(entry), Held(chunk_path(source, MID_2028 // 73)):
        job = cluster.submit(source, tmp_path / "out", *MEDIAN, YEAR_2028)
        relabel(source, MID_2028)

    assert f"the labels of {source}/time" in cluster.wait(job, status=1)["error"]
    assert not chunk_hashes(tmp_path / "out")


def test_a_source_that_is_rolled_back_while_its_labels_are_checked(tmp_path, cluster):
    planned, moved = (archive(tmp_path / name, chunks=(DAYS,)) for name in ("planned", "moved"))
    relabel(moved, MID_2028)
    (latest := tmp_path / "latest").symlink_to(planned)
    (other := tmp_path / "other").symlink_to(moved)
    # The chunks are shared, so that the job can be held in one while the labels are exchanged.
    (moved / "t2m").rename(tmp_path / "unused")
    shutil.copytree(planned / "t2m", moved / "t2m", copy_function=os.link)
    with Held(moved / "time/zarr.json") as labels:
        with stuck_in_2028(cluster, latest, tmp_path / "out", YEAR_2028) as job:
            exchange(latest, other)
        labels.wait_for_reader()
        shutil.copy(chunk := chunk_path(planned, MID_2028 // 73), tmp_path / "restored")
        (tmp_path / "restored").replace(chunk)
        exchange(latest, other)

    # What was read beside the other labels is not committed, but read again.
    once = cluster.run(planned, tmp_path / "fresh", *MEDIAN, YEAR_2028, "--no-reuse")
    assert cluster.wait(job)["bytes_read"] == 2 * once["bytes_read"]
    assert chunk_hashes(tmp_path / "out") == chunk_hashes(tmp_path / "fresh")


def test_what_was_computed_halfway_through_a_repacking_is_not_reused(tmp_path, new_cluster):
    def packed(path, scale):
        packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
        return write(weather(730), path, {"time": 73}, **packing)

    source, anew = packed(tmp_path / "in", 0.1), packed(tmp_path / "anew", 0.02)
    cluster = new_cluster(2, "--cache=1GiB")
    shutil.copytree(anew / "t2m/c", source / "t2m/c", dirs_exist_ok=True)
    cluster.run(source, tmp_path / "halfway", *MEDIAN)
    shutil.copyfile(anew / "t2m/zarr.json", source / "t2m/zarr.json")

    assert cluster.run(source, tmp_path / "out", *MEDIAN)["sub_shuffles_reused"] == 0
    MEDIAN.check(anew, tmp_path / "out")
    cluster.run(source, tmp_path / "halfway", *MEDIAN, status=2)
