"""Groups whose key is data: a lazy array, or a large one. Coordinates that are lazy or large."""

import json
import math

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray.groupers import BinGrouper, UniqueGrouper

import gridshift
from gridshift.api import carried, keyed, operands
from support.data.both import Both

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def both(tmp_path_factory, cluster):
    random, dims, shape = np.random.default_rng(3), ("time", "lat", "lon"), (40, 7, 9)
    x = np.where(random.random(shape) < 0.2, np.nan, random.normal(280, 5, shape))
    wet = np.where(random.random(shape) < 0.1, np.nan, random.integers(0, 80, shape))
    variables = {
        "x": (dims, x.astype("f4"), {"units": "K"}, {"chunks": (11, 4, 9)}),
        "wet": (dims, wet, {"units": "mm"}, {"chunks": (11, 7, 3)}),
        "wild": (dims, random.normal(size=shape) * 10.0 ** random.integers(-60, 60, shape)),
        "phase": ("time", random.choice([1, 2, 5], 40)),
        "zone": (dims[1:], random.choice([3, 4, 9, np.nan], shape[1:])),
    }
    labels = {"time": pd.date_range("2019-12-11", periods=40), "lon": np.arange(9) * 40.0}
    archive = xr.Dataset(variables, labels | {"lat": [-80.0, -50, -5, 0, 10, 45, 85]})
    zoned = archive[["wet", "zone"]].set_coords("zone")
    both = Both(tmp_path_factory.mktemp("keys"), cluster, ds=archive, zoned=zoned)
    both.run("stored = zoned.wet")
    for names in (both.eager, both.lazy):
        names |= {"Bins": BinGrouper, "Unique": UniqueGrouper, "known": archive, "pd": pd}
    return both


@pytest.fixture
def all_is_large(monkeypatch):
    monkeypatch.setattr(keyed, "MAX_LISTED_ELEMENTS", 0)
    monkeypatch.setattr(keyed, "MAX_LISTABLE_ELEMENTS", 0)
    monkeypatch.setattr(operands, "MAX_PLANNED_ELEMENTS", 0)


def assert_identical(both, code):
    """Compares the order of dimensions, and all coordinates too. It runs a job, and in memory."""
    with xr.set_options(use_flox=False):
        theirs = eval(code, both.eager)
    lazy = eval(code, both.lazy)
    assert {*lazy.coords} == {*theirs.coords}
    for ours in (both.compute(lazy), lazy.compute()):
        xr.testing.assert_allclose(ours, theirs, rtol=1e-5, atol=1e-3)


@pytest.mark.parametrize(
    "code",
    [
        *(
            f"ds.x.groupby_bins(ds.wet, np.arange(0, 71, 10)).{call}"
            for call in ("count()", "sum()", "mean()", "min()", "max()", "std()", "var(ddof=1)")
        ),
        "ds.x.groupby_bins(ds.wet, [-np.inf, 3, 4, 50, np.inf], right=False).count()",
        "ds.x.groupby_bins(ds.wet, [0, 1, 79, 99, 200], include_lowest=True).mean()",
        "ds.x.groupby_bins(ds.wet, pd.IntervalIndex.from_tuples([(40, 50), (0, 9)])).max()",
        "ds.x.groupby_bins(ds.wet, 4, labels=[*'abcd']).mean()",
        "ds.x.groupby_bins(ds.wet, [0, 1, 2, 80]).sum(min_count=30)",
        "ds.x.groupby_bins(ds.wet, [0, 40, 80]).median()",
        "ds.x.groupby_bins(ds.x.mean('lon') - 280, [-9, 0, 9]).mean().isel(x_bins=1, lon=[3, 1])",
        "(ds.x > 280).groupby_bins(ds.wet, [0, 40, 80]).sum()",
        "ds.x.groupby(ds.phase).mean()",
        "ds.x.groupby(ds.phase).mean(skipna=False).sel(phase=2)",
        "ds.x.groupby(ds.phase).max(...)",
        "ds.x.groupby(ds.zone).mean().resample(time='MS').max()",
        "ds.x.groupby((ds.wet > 30).rename('is_wet')).std()",
        "ds.x.assign_coords(z=ds.zone).sel(lat=slice(-5, 50)).groupby('z').mean()",
        "ds.x.assign_coords(p=ds.phase).groupby(p=Unique(labels=np.array([1, 2, 5]))).count()",
        "ds.x.assign_coords(w=ds.wet, z=ds.zone).groupby(w=Bins([0, 40, 80]), z=Unique()).mean()",
        "ds.x.assign_coords(w=ds.wet).groupby(w=Bins([0, 9, 80]), lat=Bins([-90, 0, 90])).count()",
        "ds[['x', 'wet', 'phase']].groupby('phase').mean()",
        "ds[['x', 'wet', 'zone']].groupby_bins('wet', [0, 40, 80]).mean()",
        "ds[['x', 'phase', 'zone']].groupby('zone').max()",
        *(
            f"ds.x.where(ds.wet > 9).groupby_bins(ds.wet, [0, 9, 80, 99]).{call}"
            for call in ("count()", "sum()", "sum(skipna=False)", "sum(min_count=0)")
        ),
        "(ds.x > 280).groupby_bins(ds.wet, [0, 80, 99]).sum()",
        "ds.x.groupby_bins(ds.wet, [0, 40, 80]).count().cumsum()",
        "ds[['x', 'phase']].groupby_bins(ds.zone, [0, 1, 5, 10]).max()",
        "ds.x.groupby(ds.phase).fillna(ds.x.groupby(ds.phase).max())",
        "~(ds.x > 270).groupby(ds.phase).all()",
        "ds.x.groupby(ds.phase) - ds.x.groupby(ds.phase).mean()",
    ],
)
def test_groups_of_a_lazy_key_are_xarrays(both, code):
    assert_identical(both, code)


@pytest.mark.parametrize(
    "code",
    [
        "ds.x.groupby(known.zone).mean()",
        "ds.x.groupby(known.zone.where((known.lat > -50) & (known.lon < 200))).sum()",
        "ds.x.groupby_bins(known.wet, [-9, -1, 40, 80]).count()",
        "ds.x.groupby_bins('lat', [-90, -30, -20, 30, 60]).sum()",
        "(ds.x > 290).groupby(known.zone).any()",
        "ds.x.groupby(known.zone.fillna(0)) - ds.x.groupby(known.zone.fillna(0)).max()",
        "ds.x.groupby(known.zone.fillna(0)) > known.x.groupby(known.zone.fillna(0)).min()",
        "ds.x.assign_coords(z=known.zone).groupby(['time.month', 'z']).var()",
        "ds.x.assign_coords(band=('lon', [2, 1, 2, 2, 1, 7, 7, 1, 1])).groupby('band').min()",
        "ds.x.assign_coords(band=('lon', [2, 1, 2, 2, 1, 7, 7, 1, 1])).groupby('band').median()",
    ],
)
def test_groups_of_a_large_key_are_xarrays(both, all_is_large, code):
    assert_identical(both, code)


def test_each_cell_has_a_histogram_in_which_a_bin_without_elements_is_nan(both):
    code = "ds.x.groupby_bins(ds.wet, np.arange(0, 81, 4)).count('time')"
    ds, edges = both.eager["ds"], xr.DataArray(np.arange(0, 80, 4), dims="wet_bins")
    is_inside = (ds.wet > edges) & (ds.wet <= edges + 4)
    counts = ds.x.where(is_inside).count("time").where(is_inside.any("time"))
    assert (counts == 0).any()
    np.testing.assert_array_equal(both.ours(code), counts)


def test_labels_keep_their_order_and_one_that_never_occurs_is_nan(both):
    ours = both.ours("ds.groupby(phase=Unique(labels=np.array([5, 3, 1]))).mean().x")
    theirs = both.eager["ds"].groupby("phase").mean().x.reindex(phase=[5, 3, 1])
    xr.testing.assert_allclose(ours, theirs, rtol=1e-5)


def test_sums_are_exact(both):
    ds, ours = both.eager["ds"], both.ours("ds.wild.groupby(ds.wet).sum()")
    exact = [math.fsum(ds.wild.values[ds.wet.values == label]) for label in ours.wet.values]
    assert ours.values.tolist() == exact


def test_the_work_does_not_grow_with_the_bins_and_the_key_is_not_computed(both, monkeypatch):
    ds = both.lazy["ds"]
    monkeypatch.setattr(gridshift.DataArray, "compute", None)
    few, many = (ds.x.groupby_bins(ds.wet, np.linspace(0, 80, n)).mean().plan() for n in (3, 3000))
    assert len(few.stages) == len(many.stages) == 1
    assert few.bytes_read == many.bytes_read


def test_a_lazy_coordinate_is_not_computed_while_a_request_is_built(both, monkeypatch):
    ds = both.lazy["ds"]
    monkeypatch.setattr(carried._Uncomputed, "__getitem__", None)
    x = ds[["x", "wild"]].assign_coords(w=ds.wet).rename(lon="longitude").isel(lat=[3, 1])
    x = (x - x.mean("time")).transpose().assign_coords(height=2)
    assert "w" in x.coords
    assert "longitude" in repr(x)
    assert x.groupby(w=BinGrouper([0, 9, 80])).mean().sizes == {"w_bins": 2}


def test_the_counts_are_stored_beside_the_groups(both, cluster, tmp_path):
    ds, known = both.lazy["ds"], both.eager["ds"]
    lazy = ds.x.groupby_bins(ds.wet, [0, 40, 80], labels=[20, 60]).agg(["mean", "max"])
    stored = lazy.to_zarr(tmp_path / "out.zarr", cluster=cluster.location)
    groups = known.x.groupby_bins(known.wet, [0, 40, 80])
    np.testing.assert_array_equal(stored.x_count, groups.count())
    np.testing.assert_array_equal(stored.x_max, groups.max())
    assert stored.x_mean.attrs["units"] == "K"


@pytest.mark.parametrize("zone", ["known.zone", "ds.zone"])
@pytest.mark.parametrize(
    "step",
    [
        "x.mean('time')",
        "x.mean('lat')",
        "x.isel(lat=slice(2, 5), lon=[7, 1])",
        "x.isel(lat=-1).sel(lon=slice(40, 170))",
        "x.sel(lat=10, lon=80)",
        "x.rename(lat='y', z='region').isel(y=[1, 0])",
        "x.coarsen(lon=3).max()",
        "(x - x.mean('time')).where(x.z > 3)",
        "x.isel(lon=xr.DataArray([[1, 2], [8, 1]], dims=['a', 'b']))",
        "x.shift(lon=1).resample(time='MS').max()",
        "x.transpose().isel(lon=[2]).squeeze('lon')",
        "x.weighted(xr.DataArray(np.arange(40), dims='time')).mean('time')",
        "x.diff('lon').diff('lat', label='lower')",
        "x.drop_vars('z')",
        "x.z",
    ],
)
def test_a_large_or_lazy_coordinate_follows_its_array(both, all_is_large, zone, step):
    both.run(f"x = ds.x.assign_coords(z={zone})")
    assert_identical(both, step)


@pytest.mark.parametrize(
    "code",
    [
        "stored + ds.x.assign_coords(zone=ds.zone + 1)",
        "ds.x.assign_coords(zone=known.zone + 1) + stored",
        "ds.x.assign_coords(zone=known.zone) + stored",
        "ds.x.assign_coords(zone=known.zone) + known.x.assign_coords(zone=known.zone + 1)",
        "ds.x.assign_coords(z=ds.zone) + ds.wet.assign_coords(z=ds.zone)",
        "ds.x.assign_coords(zone=known.zone + 1).weighted(stored.fillna(0)).mean('time')",
        "stored.groupby('time.month') - ds.x.assign_coords(zone=known.zone + 1)"
        ".groupby('time.month').max()",
        "(x := ds.x.assign_coords(z=known.phase * 0)).isel(time=0) - x",
        "ds[['x']].assign_coords(z=ds.zone).assign(wet=ds.wet).wet",
        "ds.x.assign_coords(a=('lon', np.arange(9) % 3), b=('lon', np.arange(9) // 3))"
        ".set_index(lon=['a', 'b']).unstack()",
    ],
)
def test_a_large_or_lazy_coordinate_meets_others(both, all_is_large, code):
    assert_identical(both, code)


def test_each_group_of_a_tree_has_its_own_lazy_coordinate(both):
    ds = both.lazy["ds"]
    x = ds.x.max("time").assign_coords(z=ds.zone)
    tree = gridshift.DataTree.from_dict({"all": x, "south": x.isel(lat=slice(3))})
    for result in (both.compute(tree), tree.compute()):
        np.testing.assert_array_equal(result["all"].coords["z"], both.eager["ds"].zone)
        np.testing.assert_array_equal(result["south"].coords["z"], both.eager["ds"].zone[:3])


def test_a_key_of_middling_size_is_reduced_as_data_and_listed_otherwise(both, monkeypatch):
    monkeypatch.setattr(keyed, "MAX_LISTED_ELEMENTS", 0)
    both.run("bands = ds.x.groupby(xr.DataArray(ds.lon % 3, name='band'))")
    assert "numbered" in both.lazy["bands"].max()._split({})[0]
    both.assert_same("bands.max() - bands")


def test_an_update_gives_the_groups_of_the_changed_key(both, cluster, tmp_path):
    archive, source = both.eager["ds"][["x", "wet"]].drop_encoding(), tmp_path / "in.zarr"
    for wet in (archive.wet, 79 - archive.wet):
        archive.assign(wet=wet).to_zarr(source, mode="w", write_empty_chunks=True)
        ds = gridshift.source(source)
        lazy = ds.x.groupby_bins(ds.wet, [-1, 30, 80]).sum()
        stored = lazy.to_zarr(
            tmp_path / "out.zarr", mode="update", allow_loss=True, cluster=cluster.location
        )
        expected = archive.x.astype("f8").groupby_bins(wet, [-1, 30, 80]).sum()
        np.testing.assert_array_equal(stored.x, expected)


def test_an_append_extends_one_lazy_coordinate_and_compares_another(both, cluster, tmp_path):
    ds, known, dest = both.lazy["ds"], both.eager["ds"], tmp_path / "out.zarr"
    x, options = ds.x.assign_coords(z=ds.zone, p=ds.phase), {"cluster": cluster.location}
    x[:22].to_zarr(dest, **options)
    with pytest.raises(gridshift.RequestRefused, match="z has other values"):
        x.assign_coords(z=ds.zone + 1)[22:].to_zarr(dest, append_dim="time", **options)
    x[22:].to_zarr(dest, append_dim="time", **options)
    expected = known.x.assign_coords(z=known.zone, p=known.phase)
    xr.testing.assert_equal(xr.open_zarr(dest).x, expected)


def test_a_large_coordinate_is_sent_only_if_it_is_stored(both, all_is_large, cluster, tmp_path):
    x = both.lazy["ds"].x.assign_coords(z=both.eager["ds"].zone.variable)
    plan, _ = x.mean("lon")._split({})
    assert "literal" not in {operator["op"] for operator in json.loads(plan)["operators"]}
    x.max("time").to_zarr(tmp_path / "out.zarr", cluster=cluster.location)
    stored = xr.open_zarr(tmp_path / "out.zarr")
    x.max("time").to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    again = gridshift.source(tmp_path / "out.zarr").x.compute()
    opened = gridshift.open(tmp_path / "out.zarr").x
    for result in (stored.x, xr.load_dataset(tmp_path / "out.nc").x, again, opened):
        np.testing.assert_array_equal(result.z, both.eager["ds"].zone)


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("ds.x.groupby(ds.wild).mean()", "distinct values"),
        ("ds.x.groupby_bins(ds.wet, np.arange(20000)).mean()", "16384 groups"),
        ("ds.groupby(wet=Bins(np.arange(2000)), x=Bins(np.arange(2000))).count()", "3996001"),
        ("ds.groupby(phase=Unique(labels=np.array([1, 1]))).count()", "repeat"),
        ("ds.x.groupby(known.zone[::-1]).mean()", "labels along 'lat'"),
        ("ds.x.groupby(ds.zone[::-1]).mean().compute()", "lat"),
        ("ds.x.groupby(ds.zone).mean('time')", "include one of"),
        ("ds.x.groupby(ds.zone).median('lat')", "all of the key's dimensions"),
        (
            "lib.Dataset({'x': ds.x.assign_coords(zone=ds.zone + 1), 'wet': stored}).compute()",
            "disagree about",
        ),
        ("ds.x.groupby(ds.zone) - 1", "can only be reduced"),
        ("ds.x.groupby_bins(ds.wet, [0, 9]).agg(['sum', 'max'])", "one reduction at a time"),
    ],
)
def test_what_has_no_answer_is_refused(both, code, reason):
    with pytest.raises(gridshift.RequestRefused, match=reason):
        eval(code, both.lazy)
