"""The types and the units of labels, and the types of values, outlast a request."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused

pytestmark = pytest.mark.filterwarnings("ignore")


def along(dim, labels, **attrs):
    values = np.random.default_rng(len(labels)).random((len(labels), 2))
    return xr.Dataset({"x": ((dim, "lon"), values)}, {dim: (dim, labels, attrs), "lon": [0, 1]})


def assert_alike(both, code):
    """In memory and as a job, the result has xarray's values and all its types."""
    theirs = eval(code, both.eager)
    for ours in (both.ours(code), eval(code, both.lazy).compute()):
        xr.testing.assert_allclose(ours, theirs)
        assert ours.dtype == theirs.dtype
        assert all(ours[dim].dtype == theirs[dim].dtype for dim in theirs.dims)


@pytest.mark.recent
@pytest.mark.parametrize("kind", ["s", "us", "cftime"])
@pytest.mark.parametrize(
    "code",
    [
        "own.integrate('time')",
        "own.rename(time='day').sel(day=slice('2019-01-03', None)).differentiate('day')",
        "own.resample(time='2D').max().integrate('time')",
        "(ds.x.max('time') * own).coarsen(time=2).mean().integrate('time')",
        "lib.concat([own[:2], own[2:]], 'time').integrate('time')",
        "ds.x[:6].assign_coords(time=days).differentiate('time')",
        "own.interp(time=days[1:4]).integrate('time')",
    ],
)
def test_time_counts_in_the_unit_of_the_dates_that_were_given(new_both, kind, code):
    both = new_both(ds=along("time", pd.date_range("2019", periods=9)))
    days = xr.date_range("2019-01-02", periods=6, use_cftime=kind == "cftime")
    days = days if kind == "cftime" else days.as_unit(kind)
    own = along("time", days).x
    both.eager |= {"days": days, "own": own}
    both.lazy |= {"days": days, "own": gridshift.source(own, temp_store=both.options["temp_store"])}
    assert_alike(both, code)


@pytest.mark.parametrize("code", ["own[2:] + ds.x", "lib.Dataset({'a': ds.x, 'b': own}).b"])
def test_dates_of_two_resolutions_are_joined_in_xarrays(new_both, tmp_path, code):
    data = along("time", pd.date_range("2019", periods=9, unit="s"))
    both = new_both(ds=data)
    both.eager["own"], both.lazy["own"] = data.x, gridshift.source(data.x, temp_store=tmp_path)
    assert_alike(both, f"({code}).integrate('time')")


@pytest.fixture
def runs(new_both):
    years = xr.date_range("2000", "2300", freq="10YS", use_cftime=True)
    both = new_both(past=along("time", years[:2]), future=along("time", years[2:]))
    both.run("part = future.x.sel(time=slice('2020', '2100'))")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "part.integrate('time')",
        "(past.x.max('time') + part).differentiate('time')",
        "lib.concat([part[:2], part[2:]], 'time').integrate('time')",
        "2 * part - future.x",
    ],
)
def test_a_part_of_a_run_to_2300_keeps_its_dates_of_cftime(runs, code):
    assert_alike(runs, code)


def test_dates_of_one_calendar_meet_whatever_their_type(runs):
    assert runs.ours("lib.concat([past.x, part], 'time')").time.dt.year[-1] == 2100
    runs.lazy["years"] = pd.DatetimeIndex(["2030", "2040"])
    for method in ("reindex", "sel", "interp"):
        runs.assert_same(f"part.{method}(time=years)", "part[1:3]")
    runs.assert_same("part + xr.DataArray([0, 0], {'time': years})", "part[1:3]")


def test_coarsened_dates_that_are_rounded_do_not_lose_steps(new_both):
    both = new_both(ds=along("time", pd.date_range("2019", periods=35, freq="MS")))
    ours, theirs = (scope["ds"].x.coarsen(time=7).mean() for scope in (both.lazy, both.eager))
    for meet in (lambda: ours - theirs, lambda: ours.reindex_like(theirs)):
        with pytest.raises(RequestRefused, match="rounding to a microsecond"):
            meet()
    advised = ours.reindex_like(theirs, method="nearest", tolerance="1us")
    xr.testing.assert_allclose((advised + theirs).compute(), 2 * theirs)


@pytest.fixture
def levels(new_both):
    return new_both(
        hpa=along("level", [1000.0, 850], units="hPa"),
        mbar=along("level", [500.0], units="millibars"),
        pa=along("level", [85000.0, 1000], units="Pa"),
    )


@pytest.mark.parametrize(
    "code",
    [
        "lib.concat([hpa, pa], 'level')",
        "lib.concat([hpa.x, computed(pa.x)], 'level')",
        "lib.concat([hpa.x[0], pa.x[0]], 'level')",
        "lib.concat([hpa.x[0], pa.x[1]], 'level')",
        "lib.concat([hpa, pa], 'model', join='outer')",
        "lib.combine_by_coords([hpa, pa])",
        "lib.merge([hpa, pa.rename(x='y')])",
        "hpa.combine_first(pa)",
        "hpa.x - pa.x",
    ],
)
def test_labels_in_other_units_are_not_joined_as_numbers(levels, code):
    with pytest.raises(RequestRefused, match="level have different units: 'Pa' and 'hPa'"):
        eval(code, levels.lazy)


@pytest.mark.parametrize(
    "code",
    [
        "lib.concat([hpa, mbar], 'level')",
        "hpa.x - pa.x.assign_coords(level=(pa.level / 100).assign_attrs(pa.level.attrs))",
        "hpa.x - computed(pa.x).assign_coords(level=pa.level / 100)",
    ],
)
def test_another_spelling_and_converted_labels_are_joined(levels, code):
    levels.assert_same(code)


@pytest.mark.parametrize("test", ["> 0", ".isnull()"])
def test_a_test_of_an_empty_period_is_a_boolean(new_both, test):
    both = new_both(ds=along("time", pd.date_range("2019", periods=3, freq="2MS")))
    assert_alike(both, "(ds.x > 0.5).resample(time='MS').max()" + test)


def test_equal_lead_times_match_in_any_units(new_both):
    hours, days = (along("step", pd.to_timedelta([0, 24, 48], "h")) for _ in range(2))
    hours.step.encoding["units"], days.step.encoding["units"] = "hours", "days"
    both = new_both(hours=hours, days=days)
    both.lazy["own"] = both.eager["own"] = hours.x.drop_encoding()
    for code in ("hours.x + days.x", "hours.x + own", "lib.where(days.x > 0.5, hours.x, own)"):
        both.assert_same(code)


@pytest.mark.parametrize(
    "code",
    [
        "f.reindex(n=np.arange(-20, 30), fill_value=-999.9)",
        "f.reindex(n=np.arange(-1, 30), fill_value=-999.9)",
        "f.pad(n=9, constant_values=np.float64(1e20))",
        "f.shift(n=1, fill_value=np.float64(0.1))",
        "lib.concat([f.to_dataset(), f.to_dataset(name='y')], 'n', fill_value=-99999).x",
        "~(f > 0.5).shift(n=1, fill_value=0)",
        "~(f > 0.5).pad(n=1, constant_values=1)",
        "~(f > 0.5).pad(n=9, constant_values=0)",
        "~(f > 0.5).reindex(n=np.arange(60), fill_value=0)",
        "(f * 9).astype(int).shift(n=1, fill_value=0.0)",
        "~(f > 0.5).stack(cell=f.dims)[1:].unstack(fill_value=0)",
        "f.argmax('n')",
        "f.idxmin('n').astype(int)",
    ],
)
def test_a_fill_value_or_a_position_has_xarrays_type(new_both, code):
    both = new_both(ds=along("n", np.arange(30)).astype("f4"))
    both.run("f = ds.x")
    assert_alike(both, code)


@pytest.mark.parametrize(
    "code",
    [
        "ds.x[:2].combine_first(ds.x[1:] * 2)",
        "ds.x.reindex(station=[2, 7])",
        "lib.concat([ds.x[:2], ds.x[1:]], 'run', join='outer', coords='all')",
        "ds.isel(station=[1]).combine_first(ds.rename(x='y')).drop_vars('name', errors='ignore')",
    ],
)
def test_stations_with_names_can_have_gaps(new_both, code):
    both = new_both(
        ds=along("station", [1, 2, 3]).assign_coords(name=("station", np.array([*"abc"], object)))
    )
    # xarray itself cannot put gaps into NumPy's strings.
    both.eager["ds"].coords["name"] = both.eager["ds"]["name"].astype(object)
    xr.testing.assert_equal(both.ours(code), eval(code, both.eager))


def test_bins_of_a_dataset_are_stored_as_text(new_both, cluster, tmp_path):
    ds = new_both(ds=along("lat", [1, 2, 3]).assign(y=lambda ds: ds.x)).lazy["ds"]
    ds.groupby_bins("lat", [0, 2, 4]).max().to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    assert xr.load_dataset(tmp_path / "out.nc").lat_bins.values.tolist() == ["(0, 2]", "(2, 4]"]
