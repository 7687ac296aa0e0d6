"""Weighted statistics and `skipna` where values are missing or infinite, and their units."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def both(new_both):
    dims = ("lat", "lon")
    variables = {
        "x": (dims, [[1.0, 2, 3], [4, 5, 6]], {"units": "m"}),
        "gappy": (dims, [[1, np.nan, 3], [4, 5, 6]]),
        "dry": (dims, [[1.0, 0, 3], [4, 5, 6]]),
        "inverse": (dims, [[1, np.inf, 2], [3, 2, 1]]),
        "change": (dims, [[np.inf, -np.inf, 100], [1, 1, 1]]),
    }
    ds = xr.Dataset(variables, {"lat": [10.0, 60], "lon": [0, 1, 2]})
    return new_both(ds=ds, in_mm=ds.assign(x=ds.x.assign_attrs(units="mm")))


@pytest.mark.parametrize("how", ["mean", "sum"])
def test_a_weighted_statistic_of_both_infinities_is_nan(both, how):
    both.assert_same(f"ds.change.weighted(ds.lat).{how}()")


@pytest.mark.parametrize("weights", ["ds.inverse", "xr.DataArray([1, np.inf, 2], dims='lon')"])
@pytest.mark.parametrize("call", ["sum('lon')", "sum()", "mean('lon')", "sum_of_weights()"])
def test_an_infinite_weight_counts_also_where_the_value_is_zero_or_missing(both, weights, call):
    both.assert_same(f"ds[['x', 'dry', 'gappy']].weighted({weights}).{call}")


@pytest.mark.parametrize(("how", "expected"), [("mean", [np.nan, 28 / 6]), ("sum", [np.inf, 28])])
def test_the_command_line_skips_no_infinite_weight(both, cluster, tmp_path, how, expected):
    flags = ["--var=dry", "--weights=inverse", "--over=lon", f"--reduce={how}"]
    cluster.run(both.paths["ds"], tmp_path / "out", *flags)
    np.testing.assert_allclose(gridshift.open(tmp_path / "out").dry, expected)


@pytest.mark.parametrize(("how", "method"), [("var", "variance"), ("std", "standard_deviation")])
def test_a_weighted_spread_is_not_described_as_a_mean(both, how, method):
    spread = both.ours(f"ds.x.weighted(ds.lat).{how}(['lat', 'lon'])")
    assert spread.cell_methods == f"lat: lon: {method} (comment: weighted)"


@pytest.mark.parametrize(
    "call", ["mean(skipna=np.False_)", "sum(skipna=0)", "weighted(ds.lat).mean(skipna=np.False_)"]
)
def test_skipna_may_be_anything_false(both, call):
    both.assert_same(f"ds.gappy.{call}")


def test_weights_need_no_name(both):
    both.assert_same("ds.gappy.weighted(xr.DataArray([1, 2, 3], dims='lon')).mean(skipna=False)")


@pytest.mark.parametrize(
    "call",
    ["mean()", "sum()", "mean(skipna=False)", "sum('lat')", "var()", "std()", "sum_of_weights()"],
)
@pytest.mark.parametrize(
    "weights", ["ds.gappy", "ds.gappy.max('lat', skipna=False)", "in_mm.x.where(ds.lon != 1)"]
)
def test_a_missing_weight_fails_the_job(both, weights, call):
    with pytest.raises(gridshift.JobFailed, match=r"fillna\(0\)"):
        both.ours(f"ds[['x', 'gappy']].weighted({weights}).{call}")
    both.assert_same(f"ds[['x', 'gappy']].weighted({weights}.fillna(0)).{call}")


def test_a_missing_weight_outside_the_selection_does_no_harm(both):
    both.assert_same("(part := ds.isel(lon=[0, 2])).x.weighted(part.gappy).mean()")
    both.assert_same("(part := ds.isel(lat=slice(1, 2))).x.weighted(part.gappy).mean()")


@pytest.mark.parametrize(("how", "expected"), [("mean", 87 / 19), ("sum", 87)])
def test_the_command_line_fails_at_a_missing_weight(both, cluster, tmp_path, how, expected):
    flags = ["--var=x", "--over=lat,lon", f"--reduce={how}", "--cluster", cluster.location]
    failed = command("run", both.paths["ds"], tmp_path / "a", "--weights=gappy", *flags, status=1)
    assert "where(isnan(W), 0, W)" in str(failed)
    filled = "--weights=where(isnan(gappy), 0, gappy)"
    command("run", both.paths["ds"], tmp_path / "b", filled, *flags)
    assert gridshift.open(tmp_path / "b").x == expected


@pytest.mark.parametrize("call", ["weighted(ds.lat).mean('lat')", "diff('lon')"])
def test_a_saved_plan_takes_its_units_from_the_archive_that_it_reads(both, cluster, tmp_path, call):
    eval(f"ds.x.{call}", both.lazy).plan().save(plan := tmp_path / "plan.json")
    command(
        "run", both.paths["in_mm"], tmp_path / "out", "--plan", plan, "--cluster", cluster.location
    )
    assert gridshift.open(tmp_path / "out").x.units == "mm"


def test_the_slope_between_uneven_steps_is_infinite_beside_an_infinity(new_both):
    values = [1.0, 2, np.inf, 3, 5, -np.inf, 4, 6, 9]
    both = new_both(ds=xr.Dataset({"x": ("z", values)}, {"z": [0, 1, 3, 4, 7, 8, 10, 11, 15]}))
    both.assert_same("ds.x.differentiate('z')")
