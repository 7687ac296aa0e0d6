"""A selection from a lazy result reads only the input chunks that its answer depends on."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command
from support.data.archives import write


def test_a_slice_after_rolling_reads_only_its_windows():
    t = gridshift.source("synth://?years=2001..2010&grid=2x2").t2m
    stage = t.rolling(time=5).mean().sel(time="2003").plan().stages[0]
    (scan,) = stage["scans"]
    # Each sub-shuffle after the first reads its halo again.
    assert scan["input_chunks"] - 4 * (stage["sub_shuffles"] - 1) <= 8760 + 2 * 4


@pytest.mark.parametrize("center", [False, True])
def test_a_slice_after_rolling_has_the_same_values_at_its_ends(new_both, center):
    values = np.random.default_rng(0).integers(0, 99, 40) * 1.0
    both = new_both(ds=xr.Dataset({"x": ("n", values)}, {"n": np.arange(40)}))
    both.run(f"smooth = ds.x.isel(n=slice(2, None)).rolling(n=6, center={center}).sum()")
    for ends in ("1, 9", "15, 20", "30, None"):
        both.assert_same(f"smooth.isel(n=slice({ends})).isel(n=slice(1, None))", rtol=0)


@pytest.mark.parametrize(
    ("method", "year"), [("cumsum", "2002"), ("ffill", "2002"), ("bfill", "2009")]
)
def test_a_slice_after_a_running_sum_or_a_fill_reads_only_one_side(method, year):
    t = gridshift.source("synth://?years=2001..2010&grid=2x2").t2m
    (scan,) = getattr(t, method)("time").sel(time=year).plan().stages[0]["scans"]
    assert scan["input_chunks"] == 2 * 8760


@pytest.mark.parametrize("method", ["cumsum", "ffill", "bfill"])
def test_a_part_of_a_running_sum_or_a_fill_has_the_values_of_the_whole(tmp_path, method):
    values = np.where(np.arange(60) % 19 == 4, np.arange(60), np.nan)
    data = xr.Dataset({"x": ("n", values)}, {"n": np.arange(60)})
    source = gridshift.source(write(data, tmp_path / "in", {"n": 7})).x
    lazy = getattr(source.isel(n=slice(2, None)), method)("n")
    whole = lazy.compute()
    parts = [slice(0, 2), slice(9, 15), slice(44, 50), [17, 5], [45, 30], 10, -1]
    for part in parts:
        xr.testing.assert_equal(lazy.isel(n=part).compute(), whole.isel(n=part))
    for then in (
        lambda own: own.isel(n=15) - own.isel(n=1),
        lambda own: own.cumsum("n").isel(n=slice(9, 15)),
        lambda own: own.coarsen(n=2).max().isel(n=[7, 22]),
    ):
        np.testing.assert_array_equal(then(lazy).compute(), then(whole))


YEARLY = "t.resample(time='YS').quantile(0.9)"
MONTHS = "t.groupby('time.month').mean()"
ANOMALIES = f"(t.groupby('time.month') - {MONTHS})"
HOT_DAYS = "tx90p(daily.assign_attrs(units='K'), base=slice('2001', '2003'), bootstrap=True)"
BOX = "isel(lat=slice(0, 2), lon=slice(2, 4))"


@pytest.fixture(scope="module")
def decade(tmp_path_factory):
    """The names for code on ten years, which are stored in boxes of ten days."""
    path = tmp_path_factory.mktemp("decade") / "in"
    command("synth", path, "--years=2001..2010", "--grid=4x4", "--chunks=time=240,lat=2,lon=2")
    t = gridshift.source(path).t2m
    daily = t.resample(time="D").max()
    return {"t": t, "daily": daily, "np": np, "xr": xr, "tx90p": gridshift.climate.tx90p}


def chunks_read(code, scope):
    return eval(code, scope).plan().input_chunks


@pytest.mark.parametrize(
    ("whole", "selection"),
    [
        (YEARLY, "sel(time=['2003-01-01', '2008-01-01'])"),
        (YEARLY, "isel(time=slice(2, None, 5))"),
        (MONTHS, "sel(month=7)"),
        ("t.rolling(time=5).mean()", "sel(time=t.time.dt.year.isin([2002, 2009]))"),
        ("daily.groupby('time.month').mean()", "sel(month=[7, 1])"),
        ("daily.resample(time='YS').mean()", "isel(time=[0, 9])"),
    ],
)
def test_a_small_part_of_a_result_reads_a_small_part_of_the_archive(whole, selection):
    t = gridshift.source("synth://?years=2001..2010&grid=2x2").t2m
    scope = {"t": t, "daily": t.resample(time="D").max()}
    assert chunks_read(f"{whole}.{selection}", scope) < 0.3 * chunks_read(whole, scope)


@pytest.mark.parametrize(
    ("whole", "selection"),
    [
        (ANOMALIES, BOX),
        (ANOMALIES, "sel(time='2003-07')"),
        (HOT_DAYS, BOX),
        ("t.cumsum('time').isel(time=slice(9, None))", BOX),
        ("t.resample(time='YS').reduce(np.max)", "sel(time=slice('2003', '2004'))"),
    ],
)
def test_a_box_of_a_result_reads_only_that_box(decade, whole, selection):
    assert chunks_read(f"{whole}.{selection}", decade) < 0.3 * chunks_read(whole, decade)


@pytest.mark.parametrize(
    "code",
    [
        f"{MONTHS}.sel(month=7) - {MONTHS}.sel(month=1)",
        f"{MONTHS}.sel(month=7) - {MONTHS}",
        f"{MONTHS}.sel(month=7) - t.groupby('time.month').max()",
    ],
)
def test_selections_of_one_result_share_one_read(decade, code):
    scans = [own for stage in eval(code, decade).plan().stages for own in stage["scans"]]
    assert [own["array"] for own in scans].count("t2m") == 1


def test_a_plan_whose_parts_pass_a_limit_is_planned_without_them(decade):
    """The parts of two inputs' sums have one input, and so one stage, which takes 32 branches."""
    inputs = [decade["t"], decade["t"].sel(time=slice("2001", "2008"))]
    sums = [inputs[at % 2].resample(time="YS").sum(min_count=at + 2) for at in range(33)]
    parts = {f"sum{at}": own.isel(time=[1, 0]) for at, own in enumerate(sums)}
    without_parts = gridshift.Dataset(parts).plan()
    parts.popitem()
    assert gridshift.Dataset(parts).plan().input_chunks < 0.3 * without_parts.input_chunks


def test_a_box_of_an_index_has_the_values_of_the_whole(decade, cluster, tmp_path):
    options = {"cluster": cluster.location, "temp_store": tmp_path}
    whole = eval(HOT_DAYS, decade)
    part = whole.isel(lat=[3], lon=slice(1, 3), time=[8, 1])
    expected = whole.compute(**options).isel(lat=[3], lon=slice(1, 3), time=[8, 1])
    xr.testing.assert_equal(part.compute(**options), expected)


@pytest.fixture
def with_a_gap(new_both):
    """Three years of days, with missing values, and without February to April of the second."""
    time = xr.date_range("2000", "2002-12-31").delete(slice(397, 486))
    values = np.random.default_rng(0).permutation(time.size * 8).reshape(-1, 8) * 1.0
    values[values % 11 == 0] = np.nan
    ds = xr.Dataset({"x": (("time", "lat"), values)}, {"time": time, "lat": np.arange(8)})
    ds.x.encoding["chunks"] = (10, 8)
    both = new_both(ds=ds)
    both.run("x = ds.x; months = x.resample(time='MS'); by_month = x.groupby('time.month')")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "months.median().isel(time=[30, 2, 14, 2, 3])",
        "months.sum().isel(time=[13, 15])",
        "months.max().isel(time=slice(14, 20)).isel(lat=[7, 0])",
        "months.max().isel(time=slice(1, None, 3)).isel(time=slice(2, 5))",
        "by_month.quantile([0.1, 0.9]).sel(month=[12, 3, 4])",
        "x.groupby(['time.month', 'time.year']).mean().sel(month=[3, 9])",
        "x.rolling(time=7, center=True).construct('w').groupby('time.dayofyear')"
        ".max(['time', 'w']).sel(dayofyear=[1, 2, 60, 365])",
        "x.rolling(time=6, center=True, min_periods=1).sum().isel(time=[1006, 0, 400, 404, 2])",
        "(by_month - by_month.min()).isel(time=slice(40, 70), lat=slice(5, 7))",
        "by_month.max().sel(month=7) - by_month.max().sel(month=1)",
    ],
)
def test_a_part_has_the_values_of_the_whole(with_a_gap, code):
    with_a_gap.assert_same(code, rtol=1e-14)


@pytest.mark.parametrize(
    ("whole", "dim"),
    [("months.max()", "time"), ("by_month.max()", "month"), ("x.rolling(time=2).max()", "time")],
)
def test_one_part_does_not_resume_another(with_a_gap, cluster, tmp_path, whole, dim):
    first, second = (eval(whole, with_a_gap.lazy).isel({dim: [2, at]}) for at in (6, 7))
    first.to_zarr(tmp_path / "out", cluster=cluster.location)
    with pytest.raises(gridshift.GridshiftError, match="another request"):
        second.to_zarr(tmp_path / "out", cluster=cluster.location)


@pytest.mark.parametrize(("groups", "dim"), [("months", "time"), ("by_month", "month")])
def test_a_part_has_the_dates_of_its_extremes(with_a_gap, groups, dim):
    part = f"isel({dim}=[9, 4])"
    in_xarray = f"{groups}.map(lambda group: group.idxmax('time').rename('x')).{part}"
    with_a_gap.assert_same(f"{groups}.idxmax('time').{part}", in_xarray)


@pytest.mark.parametrize(
    ("whole", "selection"),
    [
        ("t.resample(time='YS').reduce(np.max)", "isel(time=[0, 9])"),
        ("t.groupby('time.month').reduce(np.max)", "sel(month=7)"),
        ("t.reduce(np.max, 'lat')", "isel(time=[0, -1])"),
    ],
)
def test_a_list_of_a_functions_periods_reads_only_those(decade, whole, selection):
    assert chunks_read(f"{whole}.{selection}", decade) < 0.3 * chunks_read(whole, decade)


@pytest.mark.parametrize(
    "code",
    [
        "months.reduce(last).isel(time=[30, 2, 14, 2, 3])",
        "months.reduce(last).isel(time=slice(3, None)).isel(time=[30, 2], lat=[7, 0])",
        "by_month.reduce(last).sel(month=[12, 3, 4])",
        "x.isel(time=slice(40, None)).groupby('time.month').reduce(last).sel(month=2)",
        "lib.apply_ufunc(np.add, x, steps).isel(time=[1006, 3, 4, 400], lat=[7, 0])",
        "lib.apply_ufunc(np.add, x.isel(time=odd), steps[odd]).isel(time=[440, 3, 4])",
    ],
)
def test_a_part_of_a_functions_result_has_the_values_of_the_whole(with_a_gap, code):
    last = {"last": lambda values, axis: values.take(-1, axis)}
    with_a_gap.eager |= last
    with_a_gap.lazy |= last
    with_a_gap.run("steps = xr.DataArray(np.arange(x.sizes['time']) * 1e4, dims='time')")
    with_a_gap.run("odd = slice(5, 900, 2)")
    with_a_gap.assert_same(code)


@pytest.mark.parametrize(
    ("part", "days"),
    [
        ("months.reduce(fails).isel(time=[1, 30])", "2002-07-01..2002-07-31"),
        ("by_month.reduce(fails).sel(month=[2, 7])", "2000-07-01..2002-07-31"),
    ],
)
def test_an_exception_in_a_part_names_the_labels_of_its_block(with_a_gap, part, days):
    def fails_in_july(values, axis):
        assert len(values) % 31, "it is July"
        return values.max(axis)

    with_a_gap.lazy["fails"] = gridshift.function(fails_in_july, dtype="f8", memory="200MiB")
    with pytest.raises(gridshift.JobFailed, match=f"The block has time={days}"):
        with_a_gap.ours(part)
