"""`verify` accepts only a real result: not a benchmark's, and not a damaged one."""

import json
import shutil
import warnings

import numpy as np
import pytest
import zarr

import gridshift as api
from support import chunk_hashes, gridshift
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.cf_archive import write_cf_archive
from support.data.oracle import Request
from support.data.records import forge
from support.faults import Held

MEDIAN = Request(reduce=("median",), by="year")
SOURCE = synthetic("2019..2020", "4x4")


def test_a_benchmark_leaves_nothing_in_dest(tmp_path, cluster):
    source, dest = write(weather(), tmp_path / "in", {"time": 73}), tmp_path / "out"

    outcome = cluster.run(source, dest, *MEDIAN, "--sink")
    assert outcome["sink"]
    assert outcome["elements"] == weather()["t2m"].size
    assert not dest.exists()

    assert cluster.run(source, dest, *MEDIAN)["sub_shuffles_reused"] == 0
    MEDIAN.check(source, dest)


def test_a_benchmark_reuses_nothing_from_dest_and_changes_nothing_there(tmp_path, cluster):
    dest = tmp_path / "out"
    cluster.run(SOURCE, dest, *MEDIAN)
    before = sorted(dest.rglob("*"))

    assert cluster.run(SOURCE, dest, *MEDIAN, "--sink")["sub_shuffles_reused"] == 0
    assert sorted(dest.rglob("*")) == before


@pytest.mark.parametrize("order", [("--sink", "--no-reuse"), ("--no-reuse", "--sink")])
def test_a_benchmark_and_a_real_job_never_join_each_other(tmp_path, cluster, order):
    source, dest = write(weather(), tmp_path / "in", {"time": 73}), tmp_path / "out"
    with Held(chunk_path(source, 0)):
        jobs = {cluster.submit(source, dest, *MEDIAN, option) for option in order}

    assert sorted(cluster.wait(job)["sink"] for job in jobs) == [False, True]
    MEDIAN.check(source, dest)


def edit(*keys, to):
    def damage(path):
        document = node = json.loads(path.read_text())
        for key in keys[:-1]:
            node = node[key]
        node[keys[-1]] = to
        path.write_text(json.dumps(document))

    return damage


def empty(path):
    path.write_bytes(b"")


def flip_a_bit(path):
    stored = path.read_bytes()
    path.write_bytes(stored[:-1] + bytes([stored[-1] ^ 1]))


COPIES = ("consolidated_metadata", "metadata")
DAMAGE = {
    "empty metadata": ("t2m/zarr.json", empty),
    "empty root": ("zarr.json", empty),
    "shape": ("t2m/zarr.json", edit("shape", to=[1, 4, 4])),
    "fill value": ("t2m_count/zarr.json", edit("fill_value", to=0)),
    "packing": ("t2m/zarr.json", edit("attributes", "scale_factor", to=2)),
    "epoch": ("time/zarr.json", edit("attributes", "units", to="days since 1066-01-01")),
    "consolidated copy": ("zarr.json", edit(*COPIES, "t2m", "data_type", to="int64")),
    "consolidated nothing": ("zarr.json", edit(*COPIES, to={})),
    "empty coordinate": ("lat/c.0", empty),
    "bit of a coordinate": ("lat/c.0", flip_a_bit),
}


@pytest.mark.parametrize("name", DAMAGE)
def test_damaged_metadata_or_coordinates_are_named_and_never_committed(tmp_path, cluster, name):
    dest, (key, damage) = tmp_path / "out", DAMAGE[name]
    cluster.run(SOURCE, dest, *MEDIAN)
    sound, chunks = (dest / key).read_bytes(), chunk_hashes(dest)
    damage(dest / key)

    assert gridshift("verify", dest, status=1)["findings"] == [{"key": key, "flaw": "damaged"}]
    assert f"{dest / key} is damaged" in cluster.run(SOURCE, dest, *MEDIAN, status=1)["error"]
    if damage is not flip_a_bit:  # Opening compares only the lengths of chunks.
        with pytest.raises(api.IncompleteResult, match=key):
            api.open(dest)

    (dest / key).unlink()
    assert cluster.run(SOURCE, dest, *MEDIAN)["bytes_read"] == 0
    assert ((dest / key).read_bytes(), chunk_hashes(dest)) == (sound, chunks)


def test_a_damaged_chunk_is_never_reported_as_committed(tmp_path, cluster):
    cluster.run(SOURCE, dest := tmp_path / "out", *MEDIAN)
    flip_a_bit(dest / (key := max(chunk_hashes(dest))))
    assert key in cluster.run(SOURCE, dest, *MEDIAN, status=1)["error"]


@pytest.mark.parametrize("name", ["valid_range", "valid_min", "cftime_fill_value"])
def test_a_changed_valid_range_is_damage(tmp_path, cluster, name):
    data, dest = weather(4), tmp_path / "out"
    data["t2m"].attrs["valid_range"] = [150.0, 400.0]
    cluster.run(write(data, tmp_path / "in", {"time": 2}), dest)
    edit("attributes", name, to=[150.0, 285.0] if name == "valid_range" else 285.0)(
        dest / "t2m/zarr.json"
    )
    assert gridshift("verify", dest, status=1)["findings"][0]["key"] == "t2m/zarr.json"


def of_awkward_types(path):
    data = weather(400).assign_coords(name=("lat", [f"row {n}" for n in weather(1)["lat"].data]))
    data["flag"] = (data["t2m"] > 280).astype("i1")
    data["wet"] = data["t2m"] > 280
    return write(data.assign_coords(code=np.bytes_("ab")), path, {"time": 73})


@pytest.mark.parametrize("make", [write_cf_archive, of_awkward_types])
@pytest.mark.parametrize(
    "request_",
    [MEDIAN, ("--chunks=time=year",), ("--chunks=time=all,lat=1,lon=1", "--codec=blosc")],
    ids=["reduced", "groups", "sharded"],
)
def test_attributes_may_be_added_with_zarr_python(tmp_path, cluster, make, request_):
    dest = tmp_path / "out"
    with warnings.catch_warnings(action="ignore"):
        source = make(tmp_path / "in")
        cluster.run(source, dest, *request_)
        for document in dest.rglob("zarr.json"):
            zarr.open(document.parent, mode="r+").attrs.update(comment="checked", bias=np.nan)
        zarr.consolidate_metadata(dest)

    gridshift("verify", dest)
    assert cluster.run(source, dest, *request_)["bytes_read"] == 0


def test_new_labels_are_noticed_even_if_the_old_ones_were_removed(tmp_path, cluster):
    source, dest = write(weather(), tmp_path / "in", {"time": 73}), tmp_path / "out"
    cluster.run(source, dest, *MEDIAN)
    (dest / "lat/c.0").unlink()
    zarr.open_array(source / "lat")[0] += 1

    assert "has changed in the source" in cluster.run(source, dest, *MEDIAN, status=1)["error"]


def test_a_coordinate_that_is_no_longer_written_is_not_said_to_have_changed(tmp_path, cluster):
    source, dest = write(weather(10), tmp_path / "in", {"time": 5}), tmp_path / "out"
    cluster.run(source, dest, *MEDIAN)
    (contents,) = dest.glob("__gridshift/*/contents.json")
    objects = json.loads(contents.read_text())["record"]["objects"]
    forge(contents, objects=objects | {"area/c.0": objects["lat/c.0"]})

    assert "has lost that" in cluster.run(source, dest, *MEDIAN, status=2)["error"]
    cluster.run(source, dest, *MEDIAN, "--overwrite")


@pytest.mark.parametrize("name", ["__gridshift", "zarr.json"])
def test_an_array_that_would_take_a_reserved_name_is_refused(tmp_path, cluster, name):
    group = write(weather(10), tmp_path / "in", {"time": 5})
    source = shutil.copytree(group / "t2m", tmp_path / f"{name}.zarr")

    assert "rename it" in cluster.run(source, tmp_path / "out", "--reduce=max", status=2)["error"]
    assert not (tmp_path / "out").exists()


def test_a_dest_in_another_format_is_refused_before_it_is_parsed(tmp_path, cluster):
    dest = tmp_path / "out"
    cluster.run(SOURCE, dest, *MEDIAN)
    claim = dest / "__gridshift/claim.json"

    claim.write_text(json.dumps({"format": 999, "fields": "of the future"}))
    assert "record format 999" in cluster.run(SOURCE, dest, *MEDIAN, status=2)["error"]
    assert "another version of Gridshift" in gridshift("verify", dest, status=2)["error"]
