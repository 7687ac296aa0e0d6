"""A result is plain Zarr: xarray opens it by itself, without a warning, and finds all it needs."""

import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import tree_hashes
from support.data.archives import weather, write
from support.data.cf_archive import write_cf_archive

pytestmark = pytest.mark.filterwarnings("error")


@pytest.fixture(scope="module", params=[2, 3], ids=["v2", "v3"])
def archive(request, tmp_path_factory):
    return write_cf_archive(tmp_path_factory.mktemp("layout") / "in.zarr", request.param)


@pytest.fixture
def dest(tmp_path):
    return tmp_path / "out.zarr"


def opened(path, **options) -> xr.Dataset:
    return xr.open_zarr(path, chunks=None, **options)


def without_history(dataset):
    assert dataset.attrs.pop("history").startswith("made up\ngridshift ")
    return dataset.assign_attrs(history="made up")


def lose_chunks(dest, *arrays):
    for array in arrays:
        shutil.rmtree(dest / array / "c")


@pytest.mark.parametrize("codec", ["none", "zstd:3", "gzip", "blosc", "blosc:zstd:1"])
def test_a_rechunk_is_the_selection_itself(cluster, archive, dest, codec):
    request = ("--isel=time=5:400", "--isel=lat=1:5", "--chunks=time=100,lat=3,lon=4")
    cluster.run(archive, dest, "--var=t2m", "--var=rain", *request, f"--codec={codec}")
    for decoded in (True, False):
        expected = opened(archive, mask_and_scale=decoded).isel(time=slice(5, 400), lat=slice(1, 5))
        result = without_history(opened(dest, mask_and_scale=decoded))
        if decoded:
            xr.testing.assert_identical(result, expected)
        for name in ("t2m", "rain"):
            assert result[name].values.tobytes() == expected[name].values.tobytes()


def test_unequal_years_are_groups(cluster, archive, dest):
    cluster.run(archive, dest, "--var=t2m", "--chunks=time=year")
    tree = xr.open_datatree(dest, engine="zarr")
    assert list(tree.children) == ["2018", "2019", "2020"]
    for year, node in tree.children.items():
        expected = opened(archive)["t2m"].sel(time=year)
        for group in (node, opened(dest, group=year), opened(dest / year)):
            xr.testing.assert_identical(group["t2m"], expected)


@pytest.mark.recent
def test_unequal_years_on_a_rectilinear_grid(cluster, archive, dest):
    cluster.run(archive, dest, "--var=t2m", "--chunks=time=year,lat=4", "--layout=rectilinear")
    with zarr.config.set({"array.rectilinear_chunks": True}):
        xr.testing.assert_identical(opened(dest)["t2m"], opened(archive)["t2m"])


def test_a_reduction_describes_itself(cluster, archive, dest):
    reductions = ("--reduce=max", "--reduce=quantile:0.1,0.9")
    cluster.run(archive, dest, "--var=rain", "--by=month", *reductions)
    result = opened(dest)
    names = {"rain_max", "rain_quantile", "rain_count", "lat_bounds", "crs"}
    assert set(result.data_vars) == names
    assert result["rain_quantile"].dims == ("quantile", "time", "lat", "lon")
    assert result["rain_max"].attrs == {
        "units": "mm",
        "grid_mapping": "crs",
        "cell_methods": "time: sum time: maximum",
        "ancillary_variables": "rain_count",
    }
    assert "scale_factor" not in result["rain_max"].encoding
    assert result["rain_count"].attrs["units"] == "1"
    assert result["time"].attrs["bounds"] == "time_bounds"
    expected = opened(archive)["rain"].resample(time="MS").max()
    xr.testing.assert_equal(result["rain_max"], expected)


def test_reducing_every_dimension_leaves_a_scalar(cluster, archive, dest):
    cluster.run(archive, dest, "--var=t2m", "--over=time,lat,lon", "--reduce=count")
    assert set(opened(dest).data_vars) == {"t2m"}
    xr.testing.assert_equal(opened(dest)["t2m"], opened(archive)["t2m"].count())


def test_absent_chunks_never_look_like_data(cluster, archive, tmp_path):
    cluster.run(archive, tmp_path / "copy", "--var=t2m", "--var=rain", "--chunks=time=all")
    lose_chunks(tmp_path / "copy", "t2m", "rain")
    assert opened(tmp_path / "copy")[["t2m", "rain"]].to_dataarray().isnull().all()
    cluster.run(archive, tmp_path / "sum", "--var=rain", "--reduce=sum")
    lose_chunks(tmp_path / "sum", "rain", "rain_count")
    assert np.isnan(opened(tmp_path / "sum")["rain"]).all()
    assert (opened(tmp_path / "sum")["rain_count"] == -1).all()


def test_only_the_history_says_where_a_result_came_from(cluster, archive, tmp_path):
    moved = shutil.copytree(archive, tmp_path / "moved.zarr")
    results = []
    for source, dest in ((archive, tmp_path / "a"), (moved, tmp_path / "b")):
        cluster.run(source, dest, "--var=t2m", "--by=year", "--reduce=median")
        root = (dest / "zarr.json").read_text()
        (dest / "zarr.json").write_text(root.replace(f"gridshift run {source} ", "", 1))
        results.append(tree_hashes(dest, lambda key: key.parts[0] != "__gridshift"))
    assert results[0] == results[1]


def test_a_coordinate_that_only_another_variable_names(cluster, archive, tmp_path, dest):
    source = shutil.copytree(archive, tmp_path / "in.zarr")
    del zarr.open_array(source / "rain").attrs["coordinates"]
    cluster.run(source, dest, "--var=rain", "--chunks=time=all")
    xr.testing.assert_identical(opened(dest)["rain"], opened(source, consolidated=False)["rain"])


def test_a_calendar_is_carried_over(cluster, tmp_path, dest):
    archive = write_cf_archive(tmp_path / "in.zarr", calendar="360_day", use_cftime=True)
    cluster.run(archive, dest, "--var=t2m", "--by=month", "--reduce=min")
    expected = opened(archive)["t2m"].resample(time="MS").min()
    xr.testing.assert_equal(opened(dest)["t2m"], expected)


@pytest.mark.parametrize("name", ["out.zarr", "out.icechunk"])
def test_a_long_coordinate_has_several_chunks(tmp_path, name):
    data = weather(70_000, (1, 1), freq="h").fillna(280)
    lazy = gs.source(write(data, tmp_path / "in", {}))
    assert lazy.compute().equals(data)
    assert lazy.to_zarr(tmp_path / name).equals(data)
    assert gs.source(tmp_path / name).compute().equals(data)
