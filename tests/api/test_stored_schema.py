"""A store has just the dimensions, coordinates and attributes that xarray gives the same steps."""

import itertools
import os

import numpy as np
import pytest
import xarray as xr

import gridshift
import support
from support.data.archives import synthetic
from support.fuzz.plans import SUBTRACT, Plan, Steps, archive

pytestmark = pytest.mark.filterwarnings("ignore")

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 60))


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    path = tmp_path_factory.mktemp("archive") / "source.zarr"
    dataset = archive()
    dataset.x.attrs = {"units": "K", "long_name": "warmth"}
    for name in ("lat", "time"):
        dataset[name].attrs["is_index"] = 1
    dataset.to_zarr(path, encoding={"x": {"chunks": (2, 1, 3, 3)}})
    return path


@pytest.fixture
def run(cluster, tmp_path):
    """Runs a plan, and returns the folder of its result and the job's report."""
    numbers = itertools.count()

    def run(source, text, on=cluster):
        dest = tmp_path / f"{next(numbers)}.zarr"
        dest.with_suffix(".json").write_text(text)
        return dest, on.run(source, dest, "--plan", dest.with_suffix(".json"))

    return run


def assert_stored(dest, expected):
    stored = xr.open_zarr(dest)
    xr.testing.assert_allclose(stored.x, expected)
    assert {name: stored[name].dims for name in expected.coords} == {
        name: coordinate.dims for name, coordinate in expected.coords.items()
    }
    assert set(stored.get("x_count", stored.x).dims) <= set(expected.dims)
    assert set(stored.data_vars) <= {"x", "x_count"}


@pytest.mark.parametrize("seed", range(EXAMPLES))
def test_random_steps_store_what_xarray_computes(source, run, seed):
    plan = Plan(xr.load_dataset(source).x)
    last = Steps(plan, seed).draw(plan.scan(), 3 + seed % 8)
    dest, _ = run(source, plan.text(last))
    assert_stored(dest, plan.arrays[last])


@pytest.mark.parametrize("is_coalesced", [False, True])
def test_a_transposed_result_in_shards_is_right_from_the_cache_too(run, new_cluster, is_coalesced):
    """The second order is derived from the cached first, whose shards have another index."""
    source = synthetic("2019..2020" if is_coalesced else "2019", "41x53")
    plan = Plan(xr.DataArray(name="t2m"))
    last = plan.scan()
    if not is_coalesced:
        last = plan.add(None, "select", input=last, dim="time", by={"indices": [0, 48]})
    last = plan.add(None, "rechunk", input=last, chunks={"lat": 2, "lon": 1})
    quantiles = [{"name": "quantile", "parameters": {"q": [0.1, 0.9]}}]
    grouping = {"period": "year"}
    last = plan.add(None, "aggregate", inputs=[last], functions=quantiles, grouping=grouping)
    caching, results = new_cluster(2, "--cache=1GiB"), []
    for order in (["lon", "quantile", "lat"], ["lat", "lon"], []):
        dest, report = run(
            source, plan.text(plan.relabel(None, {"transpose": order}, last)), caching
        )
        results.append(xr.load_dataset(dest))
        assert results[-1].x.dims[: len(order)] == tuple(order)
        assert (report["bytes_read"] == 0) == (len(results) > 1)
        assert "sharding_indexed" in (dest / "x" / "zarr.json").read_text()
        support.gridshift("verify", dest)
        xr.testing.assert_equal(gridshift.open(dest).x, results[-1].x)
        xr.testing.assert_equal(
            gridshift.source(dest).x.max("lat").compute(), results[-1].x.max("lat")
        )
    for result in results:
        xr.testing.assert_equal(result.transpose(*results[-1].x.dims, ...).x, results[-1].x)
        xr.testing.assert_equal(result.x_count.transpose("time", "lat", "lon"), results[-1].x_count)
    assert np.unique(results[-1].x).size > 41 * 53


def test_attributes_are_changed_without_decoding(run, tmp_path):
    packed = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -1}
    x = xr.DataArray([1.0, np.nan, 3], dims="lat", name="x", attrs={"units": "K", "note": "old"})
    x.to_dataset().assign_attrs(title="t").to_zarr(tmp_path / "packed", encoding={"x": packed})
    plan = Plan(x)
    bare = plan.relabel(None, "drop_attributes", plan.scan())
    last = plan.relabel(None, {"attributes": {"units": "m", "scale_factor": 3}}, bare)
    dest, _ = run(tmp_path / "packed", plan.text(last, attributes={"title": "new"}))
    stored = xr.open_zarr(dest)
    xr.testing.assert_identical(stored.x.load(), x.drop_attrs().assign_attrs(units="m"))
    assert (stored.x.encoding["dtype"], stored.title) == ("int16", "new")


def test_bounds_follow_their_coordinate(run, tmp_path):
    edges = xr.Variable(("lat", "side"), [[0.0, 2], [2, 4], [4, 6]])
    lat = xr.Variable("lat", [1.0, 3, 5], {"bounds": "edges"})
    dataset = xr.Dataset({"x": ("lat", [7.0, 8, 9]), "edges": edges}, {"lat": lat})
    dataset.to_zarr(tmp_path / "source")
    plan = Plan(dataset.x)
    renamed = plan.relabel(None, {"rename": {"lat": "y"}}, plan.scan())
    one = {"input": renamed, "dim": "y", "by": {"label": "3"}, "squeeze": True}
    dest, _ = run(tmp_path / "source", plan.text(plan.add(None, "select", **one)))
    stored = xr.open_zarr(dest)
    assert (stored.y.bounds, stored.edges.values.tolist()) == ("edges", [2, 4])
    dest, _ = run(tmp_path / "source", plan.text(plan.add(None, "select", **one, drop=True)))
    assert list(xr.open_zarr(dest).variables) == ["x"]


@pytest.mark.parametrize("layout", ["groups", "rectilinear"])
def test_unequal_periods_are_stored_under_their_new_names(source, run, layout):
    plan = Plan(xr.load_dataset(source).x)
    expected = plan.source.isel(lat=1).rename(time="day").transpose("lon", "day", ...)
    one = {"dim": "lat", "by": {"indices": [1, 2]}, "squeeze": True}
    last = plan.add(None, "select", input=plan.scan(), **one)
    last = plan.relabel(None, {"rename": {"time": "day"}}, last)
    last = plan.relabel(None, {"transpose": ["lon", "day"]}, last)
    last = plan.add(None, "rechunk", input=last, chunks={"day": "year"})
    dest, _ = run(source, plan.text(last, layout=layout))
    xr.testing.assert_equal(gridshift.open(dest).x, expected)
    if layout == "groups":
        xr.testing.assert_equal(xr.open_zarr(dest, group="2000").x, expected.sel(day="2000"))


def test_a_result_is_not_resumed_under_another_schema(source, run, cluster):
    plan = Plan(xr.load_dataset(source).x)
    dest, _ = run(source, plan.text(plan.scan()))
    changes = [{"transpose": ["lon"]}, {"rename": {"lon": "y"}}, {"drop": ["area"]}]
    for change in [*changes, {"attributes": {"units": "m"}}]:
        dest.with_suffix(".json").write_text(plan.text(plan.relabel(None, change, 0)))
        cluster.run(source, dest, "--plan", dest.with_suffix(".json"), status=2)
    assert_stored(dest, plan.source)


@pytest.mark.parametrize(
    ("ours", "theirs", "is_kept"),
    [
        (xr.Variable((), 2.0), xr.Variable((), np.int16(2)), True),
        (xr.Variable((), 2.0), xr.Variable((), 10.0), False),
        (xr.Variable((), 2.0, {"units": "m"}), xr.Variable((), 2.0, {"units": "km"}), False),
        (xr.Variable((), "era5"), xr.Variable((), "era5"), True),
        (xr.Variable((), "era5"), xr.Variable((), "jra3q"), False),
        (xr.Variable("lat", [np.nan, 1]), xr.Variable("lat", [np.nan, 1]), True),
        (xr.Variable("lat", [0.0, 1]), xr.Variable("lat", [0.0, 2]), False),
        (xr.Variable("lat", [1.0, 1]), xr.Variable((), 1.0), True),
        *(
            (
                xr.Variable(
                    (), np.datetime64("2000-01-02"), {}, {"units": "days since 2000-01-01"}
                ),
                xr.Variable((), np.datetime64(date), {}, {"units": "hours since 2000-01-01"}),
                date == "2000-01-02",
            )
            for date in ("2000-01-02", "2000-01-01T01")
        ),
    ],
)
def test_coordinates_of_two_sources_are_compared_by_value(run, tmp_path, ours, theirs, is_kept):
    for name, coordinate in {"ours": ours, "theirs": theirs}.items():
        xr.Dataset({"x": ("lat", [1.0, 2])}, {"c": coordinate}).to_zarr(tmp_path / name)
    plan = Plan(xr.DataArray(name="x"))
    inputs = [plan.scan(), plan.add(None, "scan", variables=["x"], source=str(tmp_path / "theirs"))]
    last = plan.add(None, "map", inputs=inputs, expr=SUBTRACT)
    # As in xarray, a coordinate that was dropped does not return where the two agree.
    last = plan.add(None, "select", input=last, dim="lat", by={"indices": [0, 1]})
    dest, _ = run(tmp_path / "ours", plan.text(last))
    assert list(xr.open_zarr(dest).coords) == ["c"] * is_kept


def test_precomputed_statistics_serve_a_transposed_and_squeezed_request(run, new_cluster):
    source, cluster = synthetic("2019", "4x6"), new_cluster(1, "--cache=1GiB")
    support.gridshift("precompute", cluster.location, source, "--var=t2m", "--by=year")
    results = []
    for function in ({"name": "max"}, {"name": "quantile", "parameters": {"q": [0.1, 0.9]}}):
        plan = Plan(xr.DataArray(name="t2m"))
        grouping = {"dim": "time", "keys": ["year"]}
        years = {"inputs": [plan.scan()], "functions": [function], "grouping": grouping}
        last = plan.add(None, "aggregate", **years, like="data_array")
        last = plan.add(None, "select", input=last, dim="year", by={"label": "2019"}, squeeze=True)
        results.append(
            run(source, plan.text(plan.relabel(None, {"transpose": ["lon"]}, last)), cluster)
        )
    hours = gridshift.source(source).t2m.chunk(time=-1).compute().astype("f8")
    expected = hours.groupby("time.year").quantile([0.1, 0.9]).sel(year=2019).transpose("lon", ...)
    dest, report = results[1]
    assert report["bytes_read"] == 0
    xr.testing.assert_equal(xr.open_zarr(dest).x, expected)
