"""A Zarr store's coordinates are read as they were written, or the job fails."""

import shutil

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr

from support import files, gridshift, tree_hashes
from support.data.archives import weather
from support.data.oracle import open_zarr

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(
    ("zarr_format", "steps", "key"),
    [
        (3, 3, "time/c/1"),
        (2, 3, "time/1"),
        (3, 1, "time/c/4"),
        (3, 3, "lat/c/0"),
        (3, 3, "area/c/0"),
    ],
)
def test_a_lost_chunk_of_a_coordinate_fails_the_job(tmp_path, cluster, zarr_format, steps, key):
    data = weather(6, (3, 4)).assign_coords(lat=[0, 30, 60], area=("lat", [3.0, 2.0, 1.0]))
    data.to_zarr(tmp_path / "in", zarr_format=zarr_format, encoding={"time": {"chunks": steps}})
    (tmp_path / "in" / key).unlink()
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=mean", status=1)["error"]
    assert f"{key} is missing" in error


def test_chunks_that_zarr_omits_are_read_as_the_fill_value(tmp_path, cluster):
    data = weather(6).assign_coords(crs=0)
    data.to_zarr(tmp_path / "in", encoding={"time": {"chunks": 1}})
    assert not (tmp_path / "in/time/c/0").exists()
    cluster.run(tmp_path / "in", tmp_path / "out", "--chunks=time=all")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), data)

    data.coords["hour"] = data["time"].dt.hour
    data.to_zarr(tmp_path / "zeros")
    cluster.run(tmp_path / "zeros", tmp_path / "filled", "--absent-chunks=fill")
    assert list(open_zarr(tmp_path / "filled")["hour"]) == [0] * 6


def test_an_auxiliary_count_from_zero_in_chunks_of_one_step(tmp_path, cluster):
    data = weather(6).assign_coords(lead=("time", range(6)))
    data.to_zarr(tmp_path / "in", encoding={"lead": {"chunks": 1}})
    assert not (tmp_path / "in/lead/c/0").exists()
    cluster.run(tmp_path / "in", tmp_path / "out", "--isel=time=0:2")
    assert list(open_zarr(tmp_path / "out")["lead"]) == [0, 1]

    (tmp_path / "in/lead/c/3").unlink()
    assert "is missing" in cluster.run(tmp_path / "in", tmp_path / "lost", status=1)["error"]


def test_a_lost_scalar_reads_as_the_zero_that_zarr_omits(tmp_path, cluster):
    """As docs/limits.md says: the damaged store is, byte for byte, that of member 0."""
    weather(3).assign_coords(number=0).to_zarr(tmp_path / "sound")
    weather(3).assign_coords(number=7).to_zarr(tmp_path / "in")
    (tmp_path / "in/number/c").unlink()
    assert tree_hashes(tmp_path / "in") == tree_hashes(tmp_path / "sound")
    cluster.run(tmp_path / "in", tmp_path / "out")
    assert open_zarr(tmp_path / "out")["number"] == open_zarr(tmp_path / "in")["number"] == 0


@pytest.mark.parametrize(
    ("attrs", "label", "dims"),
    [
        ({"units": "millibars"}, 850, ()),
        ({"units": "hPa"}, 850.0, ()),
        ({"units": "Pa"}, [85000], "level"),
        ({"units": "m", "actual_range": [10, 2]}, 2, ()),
    ],
    ids=["pressure", "float", "dimension of one", "range"],
)
def test_a_lone_label_is_lost_if_its_attributes_rule_out_zero(
    tmp_path, cluster, attrs, label, dims
):
    data = weather(3).expand_dims([dims] if dims else [])
    data.assign_coords(level=(dims, label, attrs)).to_zarr(tmp_path / "in")
    (chunk,) = (file for file in files(tmp_path / "in/level") if file.name != "zarr.json")
    chunk.unlink()
    assert "is missing" in cluster.run(tmp_path / "in", tmp_path / "out", status=1)["error"]


def test_lone_labels_that_may_be_zero(tmp_path, cluster):
    depth, start = ((), 0, {"units": "dbar", "actual_range": [0, 50]}), np.datetime64("2019", "ns")
    data = weather(3).expand_dims(number=[0]).assign_coords(depth=depth, start=start)
    data["start"].attrs["actual_range"] = [1043136, 1043184]
    data.to_zarr(tmp_path / "in")
    cluster.run(tmp_path / "in", tmp_path / "out")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), data)


@pytest.mark.parametrize("first", [0, 2])
def test_its_bounds_tell_a_lost_label_from_an_omitted_zero(tmp_path, cluster, first):
    labels = np.array([first, 7, 11, 20])
    data = weather(3, (3, 4)).assign_coords(lon=("lon", labels, {"bounds": "lon_bnds"}))
    data["lon_bnds"] = ("lon", "side"), labels[:, None] + [-1, 1]
    data.to_zarr(tmp_path / "in", encoding={"lon": {"chunks": 1}})
    (tmp_path / "in/lon/c/0").unlink(missing_ok=True)

    done = cluster.run(tmp_path / "in", tmp_path / "out", status=1 if first else 0)
    if first:
        assert "lon/c/0 is missing" in done["error"]
    else:
        assert list(open_zarr(tmp_path / "out")["lon"]) == list(labels)


def test_a_grid_mapping_needs_no_values(tmp_path, cluster):
    crs = ("letters", np.zeros(4, "i1"), {"grid_mapping_name": "latitude_longitude"})
    data = weather(3).assign(crs=crs, t2m=lambda it: it["t2m"].assign_attrs(grid_mapping="crs"))
    data.to_zarr(tmp_path / "in")
    assert not (tmp_path / "in/crs/c").exists()
    cluster.run(tmp_path / "in", tmp_path / "out")
    assert open_zarr(tmp_path / "out")["crs"].attrs == crs[2]


def without_label(path, labels, lost=None):
    """A store whose longitudes are in chunks of one, of which that at `lost` is gone."""
    data = weather(3, (3, len(labels))).assign_coords(lon=labels)
    data.to_zarr(path, encoding={"lon": {"chunks": 1}})
    if lost is not None:
        (path / f"lon/c/{lost}").unlink()
    return path


@pytest.mark.parametrize(
    ("labels", "lost"), [([190, 280, 10, 100], 2), ([1, 2, 3, 4], 3), ([3, 4, 1, 2], 1)]
)
def test_a_lost_label_for_which_zero_would_be_out_of_order(tmp_path, cluster, labels, lost):
    source = without_label(tmp_path / "in", labels, lost)
    assert "is missing" in cluster.run(source, tmp_path / "out", status=1)["error"]


@pytest.mark.parametrize(
    ("labels", "lost"),
    [([1, 2, 3, 4], 0), ([30, 58, 89, 119], 0), ([-15, -5, 5, 15], 2), ([-4, -3, -2, -1], 3)],
)
def test_a_lost_label_for_which_zero_would_be_off_an_even_grid(tmp_path, cluster, labels, lost):
    source = without_label(tmp_path / "in", labels, lost)
    for absent in ("error", "fill"):
        failed = cluster.run(source, tmp_path / "out", f"--absent-chunks={absent}", status=1)
        assert "is missing" in failed["error"]


@pytest.mark.parametrize(
    "labels",
    [[0, 28, 59, 89], [0, 7, 11, 20], [0, 5, 15, 30], [30, 20, 10, 0], [0, 24], [0, 1, 3]],
    ids=str,
)
def test_an_omitted_label_among_months_or_uneven_labels(tmp_path, cluster, labels):
    cluster.run(without_label(tmp_path / "in", labels), tmp_path / "out")
    assert list(open_zarr(tmp_path / "out")["lon"]) == labels


@pytest.mark.parametrize(
    "labels",
    [[0, 50, 60, 70], [5, 0, 7, 9], [0, 2, 3, 4], [180, 270, 0, 90], [-10, 0, 5, 20]],
    ids=str,
)
def test_any_other_omitted_label_must_be_stored(tmp_path, cluster, labels):
    source = without_label(tmp_path / "in", labels)
    error = cluster.run(source, tmp_path / "out", "--absent-chunks=fill", status=1)["error"]
    assert "write_empty_chunks=True" in error
    xr.open_zarr(source)[["lon"]].to_zarr(source, mode="a", write_empty_chunks=True)
    cluster.run(source, tmp_path / "out")
    assert list(open_zarr(tmp_path / "out")["lon"]) == labels


@pytest.mark.parametrize(
    ("sound", "damaged"), [([0, 2, 3, 4], [1, 2, 3, 4]), ([0, 7, 11, 20], [2, 7, 11, 20])], ids=str
)
def test_a_store_that_has_lost_its_first_label_equals_one_that_starts_at_zero(
    tmp_path, sound, damaged
):
    """No reader can accept the one and refuse the other (journal 1122)."""
    stores = without_label(tmp_path / "sound", sound), without_label(tmp_path / "lost", damaged, 0)
    assert tree_hashes(stores[0]) == tree_hashes(stores[1])


def test_an_auxiliary_coordinate_of_zeros_fails_as_a_lost_one_does(tmp_path, cluster):
    weather(3).assign_coords(hour=("time", [0, 0, 0])).to_zarr(tmp_path / "in")
    assert (
        "--absent-chunks fill" in cluster.run(tmp_path / "in", tmp_path / "out", status=1)["error"]
    )


@pytest.mark.parametrize(
    ("sound", "damaged"),
    [
        (0, 850),
        (("time", [0, 0, 0]), ("time", [6, 12, 18])),
        (("time", [np.nan] * 3), ("time", [1.0] * 3)),
    ],
    ids=["scalar", "zeros", "NaN"],
)
def test_a_store_that_has_lost_a_coordinate_equals_a_sound_one(tmp_path, sound, damaged):
    """No reader can accept the one and refuse the other (journal 725)."""
    for name, values in {"sound": sound, "damaged": damaged}.items():
        weather(3).assign_coords(own=values).to_zarr(tmp_path / name)
    (lost,) = (file for file in files(tmp_path / "damaged/own") if file.name != "zarr.json")
    lost.unlink()
    assert tree_hashes(tmp_path / "sound") == tree_hashes(tmp_path / "damaged")


@pytest.mark.parametrize(
    ("zarr_format", "key"), [(3, "t2m/zarr.json"), (3, "lat/zarr.json"), (2, "t2m/.zattrs")]
)
def test_lost_metadata_of_which_there_is_a_copy_fails_the_job(tmp_path, cluster, zarr_format, key):
    weather(3).assign(d2m=lambda it: it["t2m"]).to_zarr(tmp_path / "in", zarr_format=zarr_format)
    (tmp_path / "in" / key).unlink()
    assert key in cluster.run(tmp_path / "in", tmp_path / "out", status=1)["error"]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_dimension_that_has_lost_the_folder_of_its_labels(tmp_path, cluster, zarr_format):
    weather(3).assign(d2m=lambda it: it["t2m"]).to_zarr(tmp_path / "in", zarr_format=zarr_format)
    shutil.rmtree(tmp_path / "in/d2m")
    cluster.run(tmp_path / "in", tmp_path / "of_the_rest")

    shutil.rmtree(tmp_path / "in/lat")
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--var=t2m", status=1)["error"]
    assert "in/lat/" in error

    zarr.consolidate_metadata(tmp_path / "in")
    cluster.run(tmp_path / "in", tmp_path / "without_labels")


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_zarrs_own_durations(tmp_path, cluster, zarr_format):
    group = zarr.open_group(tmp_path / "in", mode="w", zarr_format=zarr_format)
    v2, v3 = {"attributes": {"_ARRAY_DIMENSIONS": ["step"]}}, {"dimension_names": ["step"]}
    durations = np.arange(1, 5).astype("m8[s]")
    for name in ("step", "wait"):
        group.create_array(name, data=durations, **(v2 if zarr_format == 2 else v3))
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=wait", "--chunks=step=2")
    for name in ("step", "wait"):
        np.testing.assert_array_equal(open_zarr(tmp_path / "out")[name], durations)


def test_a_long_coordinate_in_one_blosc_block(tmp_path):
    for length in (1_200_000, 1_300_000, 1_400_000):
        labels = np.cumsum(np.random.default_rng(0).integers(1, 9999, length))
        blosc = numcodecs.Blosc("zstd", 5, 1, blocksize=labels.nbytes)
        encoding = {"time": {"chunks": length, "compressors": [blosc]}}
        data = xr.Dataset({"x": ("time", np.ones(length, "f4"))}, {"time": labels})
        data.to_zarr(source := tmp_path / f"{length}", zarr_format=2, encoding=encoding)
        request = ("--reduce=max", "--over=time", "--sel=time=5..500000")
        gridshift("run", source, f"{source}.out", *request, "--threads=1", "--memory=1GiB")


def test_a_result_is_not_resumed_under_a_projection_that_has_changed(tmp_path, cluster):
    data, request = weather(4), (tmp_path / "in", tmp_path / "out", "--by=year", "--reduce=max")
    data["t2m"].attrs["grid_mapping"] = "crs"
    data["crs"] = (), 0, {"grid_mapping_name": "mercator", "standard_parallel": 10}
    data.to_zarr(tmp_path / "in", consolidated=False)
    cluster.run(*request)
    zarr.open_array(tmp_path / "in/crs").attrs["standard_parallel"] = 20
    cluster.run(*request, status=2)
    assert "earlier `crs`" in cluster.run(*request, "--update", status=2)["error"]
    cluster.run(*request, "--overwrite")
    assert xr.open_zarr(tmp_path / "out")["crs"].attrs["standard_parallel"] == 20


def test_its_bounds_tell_a_lost_scalar_from_an_omitted_zero(tmp_path, cluster):
    data = weather(3).assign_coords(depth=((), 7, {"bounds": "depth_bnds"}))
    data.assign(depth_bnds=("side", [5, 9])).to_zarr(tmp_path / "in")
    (tmp_path / "in/depth/c").unlink()
    assert cluster.run(tmp_path / "in", tmp_path / "out", status=None)["state"] != "committed"


def test_a_scalar_of_zero_within_its_bounds_is_read(tmp_path, cluster):
    data = weather(3).assign_coords(depth=((), 0, {"bounds": "depth_bnds"}))
    data.assign(depth_bnds=("side", [0, 9])).to_zarr(tmp_path / "in")
    assert not (tmp_path / "in/depth/c").exists()
    cluster.run(tmp_path / "in", tmp_path / "out")
    assert xr.open_zarr(tmp_path / "out")["depth"] == 0


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize(
    "condition",
    ["lat <= 0.3", "0.3 == lat", "abs(lat) < 0.7", "lat * 10 >= 7", "not_equal(lat, a - 0.7)"],
)
def test_an_expression_compares_a_label_in_its_own_precision(tmp_path, cluster, condition, dtype):
    lat, a = np.array([-0.7, 0.1, 0.3, 0.7], dtype), np.ones(4, "f4")
    xr.Dataset({"a": ("lat", a)}, {"lat": lat}).to_zarr(tmp_path / "in")
    text = f"where({condition}, a * lat, -1)"
    cluster.run(tmp_path / "in", tmp_path / "out", f"--expr=b={text.replace('lat', 'coords.lat')}")
    is_met = eval(condition, vars(np) | {"a": a, "lat": lat})
    found = xr.open_zarr(tmp_path / "out")["b"].values
    np.testing.assert_array_equal(found, np.where(is_met, lat.astype("f8"), -1), strict=True)
