"""`gridshift.apply`, against the plain call of the same function in xarray."""

import datetime
import functools
import time

import numpy as np
import pytest
import xarray as xr
from xarray import apply_ufunc

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

GRID = {"lat": np.linspace(60, 40, 5), "lon": np.arange(7)}
LIMITS = xr.DataArray(
    280 + np.arange(35.0).reshape(7, 5) / 9, {"lon": GRID["lon"], "lat": GRID["lat"]}
)


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    """Observations, and a model with another calendar and period. Both have far larger values than
    a trial in a few places."""
    home, random = tmp_path_factory.mktemp("apply"), np.random.default_rng(5)
    for name, first, calendar in (("obs", "2001", "standard"), ("model", "2002", "noleap")):
        days = xr.date_range(first, "2003-12-31", freq="5D", calendar=calendar)
        values = random.normal(283, 4, (len(days), 5, 7)).astype("f4")
        values[9, 2, 3] = 999
        data = xr.Dataset(
            {
                "t": (("time", "lat", "lon"), values, {"units": "K", "model": name}),
                "height": (("lon", "lat"), random.normal(size=(7, 5))),
            },
            {"time": days, **GRID, "level": 2.0, "area": (("lat", "lon"), random.random((5, 7)))},
            {"title": name},
        )
        data.coords["step"] = ("time", np.arange(len(days)))
        data.to_zarr(home / name, encoding={"t": {"chunks": (30, 5, 7)}})
    return home


@pytest.fixture
def obs(stores):
    return gridshift.source(stores / "obs").chunk(lat=2, lon=3)


def plain_call(func, *args, along, **kwargs):
    return func(*args, **kwargs)


def adjusted(sim, ref):
    """The seasons of `sim` get the means of `ref`."""
    ours, theirs = (own.astype("f8").groupby("time.season").mean() for own in (sim, ref))
    return (sim.groupby("time.season") + (theirs - ours)).drop_vars("season")


def summary(ds):
    yearly = ds.t.resample(time="YS").max().assign_attrs(long_name="Peak")
    parts = {"peak": yearly, "step": ds.t.argmax("time"), "twice": ds.height * 2}
    return xr.Dataset(parts, attrs={"about": ds.title})


def with_a_zonal_variable(ds):
    return xr.Dataset({"peak": ds.t.max("time"), "zonal": ds.t.max(["time", "lon"])})


def without_labels(x):
    return xr.DataArray(np.sort(x.values, axis=0), dims=x.dims)


CALLS = {
    "periods": lambda apply, obs, _: apply(
        lambda x: x.resample(time="QS").max(), obs.t, along="time"
    ),
    "elementwise": lambda apply, obs, _: apply(lambda x: x * x.area * x.step, obs.t, along=[]),
    "maps": lambda apply, obs, _: apply(
        lambda x: x - x.max(["lat", "lon"]), obs.t, along=["lat", "lon"]
    ),
    "everything": lambda apply, obs, _: apply(xr.DataArray.max, obs.t, along=...),
    "other calendar": lambda apply, obs, model: apply(adjusted, model.t, obs.t, along="time"),
    "labels of the second": lambda apply, obs, model: apply(
        lambda ref, sim: adjusted(sim, ref), obs.t, sim=model.t, along="time"
    ),
    "periods of one array": lambda apply, obs, _: apply(
        adjusted, obs.t.sel(time="2003"), obs.t.sel(time=slice("2002")), along="time"
    ),
    "new dates of cftime": lambda apply, _, model: apply(
        lambda x: x.resample(time="YS").max(), model.t, along="time"
    ).sel(time="2003"),
    "new dimensions": lambda apply, obs, _: apply(
        lambda x: x.groupby("time.season").quantile([0.1, 0.9]).transpose("lon", ..., "lat"),
        obs.t,
        along="time",
    ),
    "no labels": lambda apply, obs, _: apply(without_labels, obs.t, along="time").drop_vars(
        ["lat", "lon"], errors="ignore"
    ),
    "in memory": lambda apply, obs, _: apply(
        lambda x, limits, n: (x > limits["high"]).sum("time") * n,
        obs.t,
        {"high": LIMITS},
        n=2,
        along="time",
    ).isel(lat=slice(1, 4), lon=[0, 5]),
    "in a partial and a list": lambda apply, obs, _: apply(
        functools.partial(lambda parts, by: xr.concat(parts, "member") - by, by=LIMITS),
        [obs.t, obs.t * 2],
        along=[],
    ),
    "dataset": lambda apply, obs, _: apply(summary, obs.drop_vars("step"), along="time"),
    "fewer dimensions": lambda apply, obs, _: apply(with_a_zonal_variable, obs, along="time"),
    "static argument": lambda apply, obs, _: apply(np.add, obs.height, obs.t, along=[]),
    "series argument": lambda apply, obs, _: apply(
        lambda x, index: (x * index).max("time"), obs.t, obs.t.max(["lat", "lon"]), along="time"
    ),
    "one cell": lambda apply, obs, _: apply(
        lambda x: x.squeeze().cumsum("time"), obs.t.isel(lat=[1], lon=2), along="time"
    ),
    "tuple": lambda apply, obs, _: apply(
        lambda x: (x.resample(time="YS").min(), x.diff("time").to_dataset()), obs.t, along="time"
    ),
    "then reduced": lambda apply, obs, _: (
        apply(lambda x: x.diff("time"), obs.t, along="time").resample(time="YS").count()
    ),
    "twice": lambda apply, obs, _: apply(
        abs, apply(lambda x: x.diff("lon"), obs.t, along="lon"), along=[]
    ),
    "dates": lambda apply, obs, _: apply(
        lambda x: x.where(x.lat > 42).idxmax("time"), obs.t, along="time"
    ),
    "durations": lambda apply, obs, _: apply(
        lambda x: x.where(x.lat > 42).idxmax("time") - x.idxmin("time"), obs.t, along="time"
    ),
    "drops nothing": lambda apply, obs, _: apply(
        lambda x: x.rolling(time=3).max().dropna("time").min("time"), obs.t, along="time"
    ),
    "mixes what it gets whole": lambda apply, obs, _: apply(
        lambda x: (x.max(["time", "lon"]), x.shift(lon=3)), obs.t, along="time"
    )[1],
    "no dimensions": lambda apply, obs, _: apply(lambda x: x * 2, obs.t.max(), along=[]),
    "stacked cells": lambda apply, obs, _: apply(
        lambda x: x.diff("time") * x.lat, obs.t.stack(cell=[*GRID]), along="time"
    ).unstack(),
    "unstacks": lambda apply, obs, _: apply(
        lambda x: x.unstack().max("lon"), obs.t.stack(cell=[*GRID]), along="cell"
    ),
    "changes its arguments": lambda apply, obs, _: apply(
        lambda x, limits: x > limits.__imul__(1.01), obs.t, LIMITS.copy(), along=[]
    ),
}


@pytest.mark.parametrize("case", CALLS)
def test_it_gives_what_the_plain_call_gives(case, stores, obs):
    eager = [xr.open_zarr(stores / name).load() for name in ("obs", "model")]
    expected = CALLS[case](plain_call, *eager)
    lazy = CALLS[case](gridshift.apply, obs, gridshift.source(stores / "model"))
    for ours, theirs in zip(lazy, expected, strict=True) if case == "tuple" else [(lazy, expected)]:
        found = ours.compute()
        xr.testing.assert_equal(found, theirs)
        if isinstance(theirs, xr.DataArray):
            assert (found.name, found.dtype) == (theirs.name, theirs.dtype)


def test_a_job_stores_the_functions_attributes(obs, cluster, tmp_path):
    gridshift.apply(summary, obs.drop_vars("step"), along="time").to_zarr(
        tmp_path / "out", cluster=cluster.location
    )
    stored = xr.open_zarr(tmp_path / "out")
    assert stored.about == "obs"
    assert "title" not in stored.attrs
    assert stored.peak.attrs == {"units": "K", "model": "obs", "long_name": "Peak"}


@pytest.mark.parametrize(
    ("func", "units"),
    [
        (lambda x: x.rolling(time=3).mean(), "K"),
        (lambda x: (x + 1).assign_attrs(units=x.units), "K"),
        (lambda x: (x > 290).sum("time").assign_attrs(units="d"), "d"),
        (lambda x: x.mean("time") - 273.15, None),
        (lambda x: x.resample(time="YS").var(), None),
        (lambda x: x.resample(time="YS").count(), None),
        (lambda x: xr.apply_ufunc(np.log, x, keep_attrs=True), None),
        (lambda x: x.groupby("time.month").quantile(0.5), "K"),
        (lambda x: apply_ufunc(np.log, x, keep_attrs=True), None),
        (lambda x: x.coarsen(time=3).var(), None),
        (lambda x: x.weighted(x.step).mean("time"), "K"),
        (lambda x: x.weighted(x.step).sum("time"), None),
        (lambda x: x.copy(), "K"),
        (lambda x: x.copy(data=x.values - 273.15), None),
        (lambda x: (setattr(x, "values", x.values - 273.15), x)[1], None),
        (lambda x: (x.__setitem__(..., x.values - 273.15), x)[1], None),
        (lambda x: xr.ones_like(x).cumsum("time"), None),
        (lambda x: x.swap_dims(time="step").idxmax("step"), None),
    ],
)
def test_units_are_kept_unless_a_step_may_have_changed_them(func, units, obs):
    assert gridshift.apply(func, obs.t, along="time").attrs.get("units") == units


def test_what_depends_on_the_values_or_the_clock_is_left_out(stores, obs):
    def noted(x):
        now = datetime.datetime.now()
        notes = {
            "history": f"[{now:%Y-%m-%d %H:%M:%S}] noted",
            "made": time.ctime(),
            "n": np.int8(1),
        }
        peak = x.max("time").assign_attrs(notes, top=float(x.max()), cells=x[0].size)
        return peak.assign_coords(
            low=x.min("time"), least=x.min().item(), at=now, area=-x.area, k=3
        )

    with pytest.warns(UserWarning, match=r"coordinates \['area', 'at', 'least', 'low'\]"):
        found = gridshift.apply(noted, obs.t, along="time").compute()
    expected = xr.open_zarr(stores / "obs").t.max("time").drop_vars("area").assign_coords(k=3)
    xr.testing.assert_identical(found, expected.assign_attrs(history="noted", n=1))


def on_real_values(change):
    """A function whose result has a `change` in one block, and never in a trial."""

    def func(x):
        result = x.resample(time="YS").max().assign_coords(k=1).assign_attrs(n=1)
        return change(result) if x.max() > 900 else result

    return func


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda y: y[1:], "returned the shape"),
        (lambda y: y[::-1], "other labels along time"),
        (lambda y: y.sortby("lon", ascending=False), "other labels along lon"),
        (lambda y: y.max("time"), "returned the dimensions"),
        (lambda y: y.assign_coords(k=2), "another coordinate k"),
        (lambda y: y.assign_coords(area=-y.area), "another coordinate area"),
        (lambda y: y.assign_attrs(n=2), "the n 2, and in its trial 1"),
        (lambda y: y.assign_attrs(units="degC"), "units 'degC', and in its trial 'K'"),
        (lambda y: y.astype("f8") / 3, "float32 cannot hold|units"),
        (lambda y: y.to_dataset(), r"\['t'\], and its trial has \['a DataArray'\]"),
        (lambda y: y.values, "returned a ndarray"),
        (lambda y: 1 / 0, r"(?s)ZeroDivisionError.*lat=50.0\.\.45.0"),
    ],
)
def test_a_block_that_is_unlike_the_trial_fails_the_job(change, words, obs, cluster, tmp_path):
    lazy = gridshift.apply(on_real_values(change), obs.t, along="time")
    with pytest.raises(gridshift.FunctionFailed, match=words):
        lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    with pytest.raises(gridshift.GridshiftError):
        gridshift.open(tmp_path / "out")


@pytest.mark.parametrize(
    ("func", "words"),
    [
        (lambda x: x.mean(["time", "lat"]), r"lacks \['lat'\]"),
        (lambda x: x.diff("lon"), "labels or the length of lon"),
        (lambda x: x.sortby("lat"), "labels or the length of lat"),
        (lambda x: x - x.mean(), "depends on the other cells"),
        (lambda x: x.cumsum("lat"), "depends on the other cells"),
        (lambda x: x.shift(lon=-1), "depends on the other cells"),
        (lambda x: x.rolling(lon=3, center=True).max(), "depends on the other cells"),
        (lambda x: x.roll({"lon": 2}), "depends on the other cells"),
        (lambda x: x.interpolate_na("lon"), "depends on the other cells"),
        (lambda x: (x.max(["time", "lon"]), x.cumsum("lat")), r"of \['lat'\] depends on the other"),
        (lambda x: x * x.lat / x.lat.mean(), "depends on the other cells"),
        (lambda x: x.where(x > 290, drop=True), "the values or the block decide"),
        (lambda x: x.sortby(x.mean(["lat", "lon"])), "its labels along time"),
        (lambda x: x.sel(time="1850"), r"(?s)fails on stand-in values.*KeyError.*1850"),
        (lambda x: x.values, "returned a ndarray"),
        (lambda x: x * 1j, "real numbers"),
    ],
)
def test_a_function_that_cannot_run_on_tiles_is_refused(func, words, obs):
    with pytest.raises(gridshift.RequestRefused, match=words):
        gridshift.apply(func, obs.t, along="time")


@pytest.mark.parametrize(
    "func", [lambda x: x.dropna("time").sum("time"), lambda x: x.fillna(x.mean())]
)
def test_a_function_that_mixes_cells_through_missing_values_fails_on_those(func, obs):
    with pytest.raises(gridshift.FunctionFailed, match="values are missing here"):
        gridshift.apply(func, obs.t.where(obs.t < 900), along="time").compute()


def test_arguments_that_do_not_fit_are_refused(obs):
    with pytest.raises(gridshift.RequestRefused, match="along has 'tim'"):
        gridshift.apply(abs, obs.t, along="tim")
    for other in (obs.t.isel(lat=slice(3)), LIMITS.isel(lon=slice(None, None, -1))):
        with pytest.raises(gridshift.RequestRefused, match="do not match"):
            gridshift.apply(np.add, obs.t, other, along="time")
    normal = obs.t.mean("time")
    with pytest.raises(gridshift.RequestRefused, match="lazy array that is not among its arg"):
        gridshift.apply(lambda x: x - normal, obs.t, along="time")
    large = gridshift.source("synth://?years=2019&grid=1000x1000").t2m
    with pytest.raises(gridshift.RequestRefused, match="8,760,000,000 elements at once"):
        gridshift.apply(abs, large, along=...)


@pytest.mark.parametrize("accepts", [lambda x: x.max() <= 1, lambda x: (x.diff("time") >= 0).all()])
def test_other_stand_in_values_are_tried_if_a_function_rejects_the_first(accepts):
    def picky(x):
        assert accepts(x)
        return x.max("time")

    x = xr.DataArray(np.linspace(0, 1, 60).reshape(20, 3), dims=("time", "cell"), name="x")
    found = gridshift.apply(picky, gridshift.source(x), along="time").compute()
    xr.testing.assert_equal(found, picky(x))


def test_a_random_function_does_not_pass_for_one_that_mixes_cells(obs):
    def noise(x):
        return x.max("time") * 0 + np.random.default_rng().random(x.shape[1:])

    assert np.unique(gridshift.apply(noise, obs.t, along="time").values).size == 35


def test_an_accessor_reaches_the_nodes(obs, request):
    @xr.register_dataarray_accessor("peaks")
    class Peaks:
        def __init__(self, array):
            self.highest = array.max("time")

    request.addfinalizer(lambda: delattr(xr.DataArray, "peaks"))
    found = gridshift.apply(lambda x: x.peaks.highest, obs.t, along="time")
    xr.testing.assert_equal(found.compute(), obs.t.max("time").compute())


def test_a_dataset_comes_with_its_bounds_and_its_grid_mapping(tmp_path):
    def per_width(ds):
        return ds.x / ds.cell_bounds.diff("side").squeeze("side") * ds.crs.earth_radius

    data = xr.Dataset(
        {
            "x": (("time", "cell"), np.ones((2, 3)), {"grid_mapping": "crs"}),
            "cell_bounds": (("cell", "side"), [[0.0, 1], [1, 3], [3, 7]]),
            "crs": ((), 0, {"earth_radius": 6.0}),
        },
        {"cell": ("cell", [0.5, 2, 5], {"bounds": "cell_bounds"})},
    )
    data.to_zarr(tmp_path / "in")
    lazy = gridshift.apply(per_width, gridshift.source(tmp_path / "in").chunk(cell=2), along=[])
    xr.testing.assert_equal(lazy.compute(), per_width(data))


def test_a_large_array_in_memory_is_cut_as_a_small_one_is(stores, obs):
    def above(x, limits):
        ranks = (x.max("time") > limits - limits.mean("draw") + 290).sum("draw")
        return ranks.assign_attrs(of=f"{limits.name} in {limits.units}")

    values = np.random.default_rng(1).normal(0, 4, (7, 30_000, 5))
    limits = xr.DataArray(values, GRID, ("lon", "draw", "lat"), "limit", {"units": "K"})
    found = gridshift.apply(above, obs.t, limits, along="time").compute()
    xr.testing.assert_equal(found, above(xr.open_zarr(stores / "obs").t.load(), limits))
    assert found.of == "limit in K"
