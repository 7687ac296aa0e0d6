"""A request is refused once a coordinate that Python has read for it has other values."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support import gridshift as cli

pytestmark = pytest.mark.filterwarnings("ignore")


def forecast(path, changed=""):
    """Stores a forecast whose indexes never change. The `changed` coordinates have other values."""
    step = pd.to_timedelta(np.arange(4) * 12, "h")
    start, valid = (np.datetime64("2019-01-01", "ns") for _ in range(2))
    coords = {"step": step, "lat": [0.0, 1, 2], "lon": [0.0, 1], "time": start}
    ds = xr.Dataset({"x": (("step", "lat", "lon"), np.arange(24.0).reshape(4, 3, 2))}, coords)
    ds.coords["valid_time"] = "step", valid + step.values
    ds.coords["height"] = "lat", [30.0, 10, 20]
    ds.coords["distance"] = ("lat", "lon"), np.arange(6.0).reshape(3, 2)
    ds["lat_bnds"] = ("lat", "side"), [[-0.5, 0.5], [0.5, 1.5], [1.5, 2.5]]
    ds.lat.attrs.update(bounds="lat_bnds", units="degrees_north")
    for name in changed.split():
        ds[name].values += np.timedelta64(10, "D") if ds[name].dtype.kind == "M" else 0.25
    ds.to_zarr(path, mode="w")
    return ds.x


def request(code, x):
    return eval(code, {"x": x, "lib": xr if isinstance(x, xr.DataArray) else gridshift, "np": np})


@pytest.mark.parametrize(
    ("code", "read"),
    [
        ("lib.concat([x, x.assign_coords(time=x.valid_time.values[1])], 'time')", "time"),
        ("lib.concat([x[2:], x[:2]], 'step')", "valid_time"),
        ("x.reindex(step=x.step.values * 2)", "valid_time"),
        ("x.interp(lat=[0.5])", "distance"),
        ("x.groupby('valid_time.day').mean()", "valid_time"),
        ("x.groupby('distance').mean()", "distance"),
        ("x.groupby_bins('height', [5, 15, 25]).mean()", "height"),
        ("x.rolling(step=2).construct('w').groupby('valid_time.day').mean(...)", "valid_time"),
        ("x.sortby('height')", "height"),
        ("x.sel(height=10)", "height"),
        ("x.isel(lat=x.height.values > 15)", "height"),
        ("x.isel(lat=x.height.argsort().drop_vars('lat'))", "height"),
        ("x.where(x.distance > 2)", "distance"),
        ("x.weighted(x.height).mean()", "height"),
        ("x.integrate('height')", "height"),
        ("x.interpolate_na('step', use_coordinate='valid_time')", "valid_time"),
        ("x.isel(lat=0).swap_dims(lon='distance')", "distance"),
        ("x.isel(lat=0, lon=1).expand_dims('distance')", "distance"),
        ("x.assign_coords(end=x.time + x.step)", "time"),
        ("x * x.time.dt.day", "time"),
        ("x.map_blocks(lambda block: block * block.time.dt.day, template=x)", "time"),
        ("x.stack(cell=['lat', 'lon']).unstack()", "distance"),
        ("x.regrid(x.coarsen(lat=1).mean())", "lat_bnds"),
    ],
)
def test_new_values_do_not_get_what_was_read_of_the_old_source(tmp_path, code, read):
    forecast(path := tmp_path / "in")
    lazy = request(code, gridshift.source(path).x)
    forecast(path)
    lazy.plan()
    forecast(path, read)
    name = read.removesuffix("_bnds")
    with pytest.raises(gridshift.RequestRefused, match=f"labels of {name} have changed"):
        lazy.compute()


@pytest.mark.parametrize(
    "code",
    [
        "x.sel(step=x.step.values[[2, 0]])",
        "x.isel(step=slice(None, None, 2))",
        "x - x.shift(step=1)",
        "x - x[1:]",
        "x.weighted(np.cos(x.lat)).mean('lat')",
        "x.assign_coords(lon=x.lon - 180).sortby('lon')",
        "x.swap_dims(step='valid_time')",
    ],
)
def test_dates_that_were_not_read_follow_the_source(tmp_path, code):
    forecast(path := tmp_path / "in")
    lazy = request(code, gridshift.source(path).x)
    xr.testing.assert_allclose(request(code, forecast(path, "time valid_time")), lazy.compute())


def test_a_coordinate_may_grow_along_a_dimension_that_was_not_read(tmp_path):
    x = forecast(tmp_path / "whole")
    x.isel(lon=[0]).to_zarr(path := tmp_path / "in")
    lazy = gridshift.source(path).x.sortby("height")
    x.isel(lon=[1]).to_zarr(path, append_dim="lon")
    xr.testing.assert_equal(lazy.compute(), x.sortby("height"))


def test_a_cluster_refuses_a_saved_plan_once_a_coordinate_is_corrected(tmp_path, cluster):
    forecast(path := tmp_path / "in")
    gridshift.source(path).x.sortby("height").isel(lat=0).plan().save(tmp_path / "plan")
    run = ["run", path, "--plan", tmp_path / "plan", "--cluster", cluster.location]
    cli(*run, tmp_path / "before")
    forecast(path, "height")
    assert "labels of height have changed" in cli(*run, tmp_path / "after", status=2)["error"]


def bootstrap(x):
    return gridshift.climate.tx90p(x, slice("2000", "2001"), bootstrap=True)


@pytest.mark.parametrize(
    ("make", "other"),
    [
        (bootstrap, {"end": "2002-12-31"}),
        (bootstrap, {"calendar": "standard"}),
        (lambda x: x.mean("time").broadcast_like(x), {"start": "2090", "end": "2091-12-31"}),
        (lambda x: x.round(), {"dtype": "f4"}),
    ],
)
def test_a_saved_plan_is_refused_for_an_archive_that_needs_another(make, other, tmp_path):
    def store(name, start="2000", end="2001-12-31", calendar="noleap", dtype="i2"):
        time = xr.date_range(start, end, calendar=calendar)
        x = xr.DataArray((np.arange(len(time)) / 7).astype(dtype), {"time": time}, name="x")
        x.assign_attrs(units="K").to_zarr(tmp_path / name)
        return tmp_path / name

    make(gridshift.source(own := store("own")).x).plan().save(plan := tmp_path / "plan.json")
    cli("run", own, tmp_path / "out", "--plan", plan)
    cli("run", store("other", **other), tmp_path / "refused", "--plan", plan, status=2)


@pytest.mark.parametrize("code", ["x - x.mean()", "x.max(...)", "x.weighted(x.lat).mean()"])
def test_a_saved_reduction_of_all_dimensions_leaves_none_on_another_archive(code, tmp_path):
    x = xr.DataArray(np.ones((2, 3)), {"lat": [1.0, 2], "lon": [3, 4, 5]}, name="x")
    x.to_zarr(own := tmp_path / "own")
    x.expand_dims(level=[500, 850]).to_zarr(other := tmp_path / "other")
    eval(code, {"x": gridshift.source(own).x}).plan().save(plan := tmp_path / "plan.json")
    cli("run", own, tmp_path / "out", "--plan", plan)
    assert "`level`" in cli("run", other, tmp_path / "refused", "--plan", plan, status=2)["error"]
