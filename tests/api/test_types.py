"""The type and the precision of each value, and how a missing one is stored, beside xarray's."""

import cftime
import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command

pytestmark = pytest.mark.filterwarnings("ignore")


def daily(**columns) -> xr.Dataset:
    """A Dataset of series, or of arrays over time and latitude."""
    variables = {name: (("time", "lat")[: np.ndim(own)], own) for name, own in columns.items()}
    ds = xr.Dataset(variables)
    return ds.assign_coords(time=xr.date_range("2000", periods=ds.sizes["time"]))


@pytest.fixture
def tenths(new_both):
    """Kelvins in float32, reported to a tenth of a degree, so that many values tie."""
    steps = np.random.default_rng(0).integers(-3, 4, (400, 6))
    both = new_both(ds=daily(t=(273.15 + steps / 10).astype("f4")))
    both.run("c = ds.t - 273.15")
    return both


def test_an_integer_to_the_left_of_a_boolean_gives_integers(tenths):
    tenths.assert_same("(100 * (c > 0)).mean('time')")
    tenths.assert_same("sum(c > limit for limit in (-0.15, 0.05, 0.15))")
    tenths.assert_same("lib.where(c < -0.15, -1, c > 0) + (1 - (c > 0))")


@pytest.mark.parametrize("text", ["pr >= 1/86400", "t >= 273.15 + 30", "t * 10**-3 > 0.30315"])
def test_arithmetic_on_the_constants_of_a_formula_is_pythons(new_both, cluster, tmp_path, text):
    steps = np.arange(90) % 3
    ds = daily(pr=(steps / 86400).astype("f4"), t=(302.15 + steps).astype("f4"))
    source, dest = new_both(ds=ds).paths["ds"], tmp_path / "out"
    command(
        "run", source, dest, "--expr", f"x={text}", "--reduce", "sum", "--cluster", cluster.location
    )
    assert gridshift.open(dest).x == eval(text, dict(ds.data_vars)).sum()


def test_unsigned_integers_can_be_inverted(new_both):
    both = new_both(ds=daily(flags=np.uint8([0, 4, 5]), wide=np.uint32([0, 4, 5])))
    both.assert_same("~ds & 4")
    both.assert_same("~ds")


@pytest.mark.parametrize(
    "code",
    [
        "c == c.rolling(time=5, center=True).max()",
        "c.rolling(time=3).max() < 0",
        "c == computed(c.max('time'))",
        "c == c.reduce(np.max, 'time')",
        "(m := ds.t.rolling(time=5, min_periods=1).mean()) > m.quantile(1, 'time')",
        "(m := ds.t.cumsum('time')) > m.quantile(1, 'time')",
        "(m := ds.t.resample(time='7D').mean()) > computed(m.max('time'))",
    ],
)
def test_float32_values_tie_with_their_own_extremes(tenths, code):
    tenths.assert_same(f"({code}).sum('time')")


@pytest.fixture
def rain(new_both):
    """Tenths of a millimetre in float32. Sums that are equal in float32 differ in more bits."""
    tenths = np.random.default_rng(1).integers(0, 12, (800, 6))
    both = new_both(ds=daily(pr=(tenths / 10).astype("f4")))
    both.run("sums = ds.pr.resample(time='2D').sum()")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "sums > sums.quantile(0.9, 'time')",
        "sums.quantile(0.5, 'time') <= sums.where(sums > 0.2)",
        "sums.groupby('time.month') > sums.groupby('time.month').quantile(0.75)",
        "(m := ds.pr.rolling(time=2).mean()) > m.quantile(0.9, 'time')",
        "sums > sums.quantile(0.9, 'time').where(ds.lat > 0).assign_attrs(units='mm')",
        "sums > np.maximum(sums.quantile(0.9, 'time'), 1)",
        "sums.astype(float) > sums.quantile(1, 'time')",
    ],
)
def test_sums_that_are_equal_in_float32_tie_with_their_quantile(rain, code):
    rain.assert_same(f"({code}).sum('time')")


def assert_tie_fails(both, code):
    with pytest.raises(gridshift.JobFailed, match=r'astype\("float32"\)'):
        both.ours(code)


@pytest.mark.parametrize(
    "code",
    [
        "sums >= computed(sums.quantile(0.9, 'time'))",
        "np.less(computed(sums.quantile(0.6, 'time')).drop_attrs(), sums)",
        "sums >= computed(sums.quantile(0.5))",
        "sums >= computed(sums.quantile(0.5)).values[()]",
        "(m := sums.rolling(time=2).min()) >= computed(m.quantile(0.9, 'time'))",
        "sums.groupby('time.year') > computed(sums.groupby('time.year').quantile(0.5))",
        "sums > xr.DataArray(np.full(6, 0.6), dims='lat')",
    ],
)
@pytest.mark.parametrize("sums", ["resample(time='2D').sum()", "rolling(time=2).sum()"])
def test_a_tie_that_a_computed_threshold_does_not_decide_fails_the_job(rain, sums, code):
    rain.run(f"sums = ds.pr.{sums}")
    assert_tie_fails(rain, f"({code}).sum('time')")
    rain.run("sums = sums.astype('float32')")
    rain.assert_same(f"({code}).sum('time')")


@pytest.mark.parametrize(
    "step", ["", ".where(ds.lat > 0)", ".assign_attrs(cell_methods='')", ".fillna(9)"]
)
def test_a_tie_with_a_stored_quantile_fails_the_job(rain, cluster, tmp_path, step):
    rain.lazy["sums"].quantile(0.9, "time").to_zarr(tmp_path / "q", cluster=cluster.location)
    rain.lazy["q"] = gridshift.source(tmp_path / "q").pr
    rain.eager["q"] = rain.eager["sums"].quantile(0.9, "time")
    assert_tie_fails(rain, f"(sums >= q{step}).sum('time')")
    rain.assert_same(f"(sums >= q{step}.astype('float32')).sum('time')")


@pytest.mark.parametrize(
    "code",
    [
        "(m := ds.pr.astype(float).cumsum('time')) >= computed(m.quantile(1, 'time'))",
        "sums >= xr.DataArray([0, 0.5, 1, 1.5, 0.55, 0.65], dims='lat')",
        "sums > computed(sums.astype('float32').max('time') - 1)",
        "sums > 0.6",
    ],
)
def test_a_threshold_that_decides_every_sum_needs_no_cast(rain, code):
    rain.assert_same(f"({code}).sum('time')")


def test_a_computed_mean_is_compared_with_all_its_bits(new_both):
    both = new_both(ds=daily(x=np.float32([[1], [0], [1], [2**-23]])))
    both.run("sums = ds.x.resample(time='2D').sum()")
    assert both.ours("sums >= computed(sums.mean('time'))").values.tolist() == [[False], [True]]


def test_a_computed_quantile_of_stored_values_keeps_all_its_bits(new_both):
    both = new_both(ds=daily(x=np.float32([[1], [1 + 2**-23]])))
    both.run("q = computed(ds.x.quantile(0.25, 'time'))")
    both.assert_same("ds.x.rolling(time=2, min_periods=1).min() >= q")
    assert_tie_fails(both, "ds.x.resample(time='D').mean() >= q")
    both.assert_same("ds.x.resample(time='D').mean().astype('float32') >= q")


def test_monthly_sums_above_their_quantile_are_counted_as_if_numpy_added_exactly(new_both):
    """NumPy rounds at each of the days, so its own counts depend on the layout in memory."""
    tenths = np.random.default_rng(2).integers(0, 4, (1461, 40))
    both = new_both(ds=daily(pr=(tenths / 10).astype("f4")))
    count = "((s := {}) > s.quantile([0.25, 0.5, 0.9], 'time')).sum('time')"
    exact = "ds.pr.astype(float).resample(time='MS').sum().astype('f4')"
    both.assert_same(count.format("ds.pr.resample(time='MS').sum()"), count.format(exact))


def test_a_computed_quantile_does_not_tell_whether_its_sums_tied(new_both):
    """Why the next job must fail: these thresholds differ in xarray, and are the same here."""
    apart, tied = np.float32([[1], [0], [1], [2**-23]]), np.float32([[1], [2**-25]] * 2)
    both = new_both(apart=daily(x=apart), tied=daily(x=tied))
    codes = [f"{name}.x.resample(time='2D').sum().quantile(0.25, 'time')" for name in both.paths]
    xr.testing.assert_identical(*map(both.ours, codes))
    assert [eval(f"1 >= {code}", both.eager).item() for code in codes] == [False, True]


def test_a_computed_quantile_lies_between_two_sums_that_are_neighbours_in_float32(new_both):
    both = new_both(ds=daily(x=np.float32([[1], [0], [1], [2**-23]])))
    both.run("sums = ds.x.resample(time='2D').sum()")
    assert_tie_fails(both, "sums >= computed(sums.quantile(0.25, 'time'))")
    both.assert_same("(s := sums.astype('float32')) >= computed(s.quantile(0.25, 'time'))")


@pytest.fixture
def gap(new_both):
    """Six days without the middle two."""
    ds = daily(x=np.ones((6, 1)), stored=[True] * 6)
    both = new_both(ds=ds.isel(time=[0, 1, 4, 5]))
    both.run("flags = ds.x.resample(time='2D').all()")
    return both


@pytest.mark.parametrize(
    "code",
    [
        "flags + flags",
        "True + flags.isel(time=0)",
        "flags.fillna(False).max('time') + (ds.x > 0).any('time')",
        "ds.stored.resample(time='2D').max() + True",
        "ds.x.isel(time=[0, 3]).groupby(['time.day', 'time.dayofyear']).any() + True",
        "flags - flags",
        "np.exp(flags)",
    ],
)
def test_booleans_with_an_empty_period_add_up_as_numbers(gap, code):
    gap.assert_same(code)


@pytest.mark.parametrize(
    "flags",
    [
        "ds.x.resample(time='3D').all()",
        "ds.stored.resample(time='3D').max(skipna=False)",
        "(flags > 0).resample(time='4D').max()",
        "lib.where(flags, True, False)",
    ],
)
def test_other_booleans_still_add_as_booleans(gap, flags):
    gap.assert_same(f"{flags} + True")


def test_booleans_with_an_empty_period_can_still_be_combined(gap):
    gap.assert_same("~flags.fillna(False) | False", "flags.fillna(0) == 0")


@pytest.mark.parametrize(("dtype", "unit"), [("f8", "days"), ("i4", "hours"), ("i8", "seconds")])
def test_xarray_opens_a_netcdf_file_with_a_missing_date_of_a_model(
    new_both, cluster, tmp_path, dtype, unit
):
    ds = daily(x=np.array([[1.0, np.nan], [2, np.nan], [0, np.nan]])).convert_calendar("noleap")
    ds.time.encoding = {"dtype": dtype, "units": f"{unit} since 1850-01-01"}
    peaks = new_both(ds=ds).lazy["ds"].x.idxmax("time")
    result = gridshift.Dataset({"gappy": peaks, "whole": peaks.isel(lat=0, drop=True)})
    result.to_netcdf(tmp_path / "peak.nc", cluster=cluster.location)
    found, date = xr.load_dataset(tmp_path / "peak.nc"), ds.indexes["time"][1]
    assert found.whole.item() == date
    assert found.gappy.isnull().values.tolist() == [False, True]
    assert cftime.num2date(found.gappy.item(0), found.gappy.units, found.gappy.calendar) == date


@pytest.mark.parametrize(("dtype", "gap"), [("f8", 0), ("f8", 1), ("i4", 1), ("i8", 0), ("i8", 1)])
def test_yearly_files_of_dates_are_one_source_if_only_one_has_a_gap(cluster, tmp_path, dtype, gap):
    time = xr.date_range("2001", periods=2, freq="YS", calendar="noleap")
    x = xr.DataArray(np.ones((2, 2)), {"lat": [0, 1], "time": time}, name="x")
    x[0, gap] = np.nan
    unit, a_day = ("microseconds", 86400e6) if dtype == "i8" else ("days", 1)
    x.time.encoding = {"dtype": dtype, "units": f"{unit} since 2000-01-01"}
    x.to_netcdf(tmp_path / "in.nc")
    peaks = gridshift.source(tmp_path / "in.nc").x.resample(time="YS").idxmax()
    peaks.to_netcdf(tmp_path / "peak_{year}.nc", cluster=cluster.location)
    found = gridshift.source(tmp_path / "peak_*.nc").x.compute(cluster=cluster.location)
    np.testing.assert_array_equal(found.transpose(*x.dims), x * [365, 730] * a_day)
    assert found.units.startswith(f"{unit} SINCE 2000-01-01")


def test_labels_of_float32_are_compared_as_float32(new_both):
    ds = daily(x=np.eye(3)).assign_coords(lat=np.float32([0.1, 0.3, 0.7]))
    both = new_both(ds=ds)
    both.assert_same("ds.x.idxmax('lat') > 0.3")
    both.assert_same("ds.x.idxmax('lat').isel(time=slice(2)) == 0.1")


def test_min_count_leaves_a_count_as_it_is(tenths):
    tenths.assert_same("ds.t.count('time', min_count=500)", "ds.t.count('time')")


def test_a_quantile_that_picks_a_float32_is_compared_as_one(tenths):
    tenths.assert_same("ds.t.quantile(0.5, 'time', method='lower') == 273.15")


@pytest.mark.parametrize(
    "code",
    [
        "ds.x.idxmax('lead')",
        "ds.wet.resample(time='D').max().diff('time')",
        "ds.wet.resample(time='D').max().assign_attrs(long_name='wet hours')",
    ],
)
def test_a_missing_integer_with_the_units_of_a_duration_is_nan(new_both, code):
    x, hours = np.array([[1.0, 3], [5, 2], [np.nan, np.nan], [0, 4]]), {"units": "hours"}
    dims, time = ("time", "lead"), xr.date_range("2000", periods=5).delete(2)
    variables = {"x": (dims, x), "wet": (dims, np.nan_to_num(x).astype("i4"), hours)}
    ds = xr.Dataset(variables, {"time": time, "lead": ("lead", [6, 12], hours)})
    new_both(ds=ds).assert_same(code)


@pytest.mark.parametrize("step", ["assign_attrs(units='1')", "shift(time=1, fill_value=False)"])
def test_a_period_without_stored_booleans_is_nan_after_a_map(new_both, step):
    ds = daily(flag=[False, True, False, False, False, False]).drop_isel(time=[2, 3])
    new_both(ds=ds).assert_same(f"ds.flag.resample(time='D').max().{step}")


@pytest.mark.parametrize("flags", ["ds.flag", "(ds.flag * 2 > 1)"])
def test_a_quantile_that_picks_a_boolean_is_a_boolean(new_both, flags):
    both = new_both(ds=daily(flag=[False, True, False, False, False, False]).drop_isel(time=[2, 3]))
    both.assert_same(f"{flags}.quantile(1, method='higher') + True")
    both.assert_same(f"{flags}.resample(time='D').quantile(1, method='lower').shift(time=1)")


def test_dates_of_cftime_with_a_gap_are_refused_as_a_source():
    (date,) = xr.date_range("2000", periods=1, calendar="360_day")
    with pytest.raises(gridshift.RequestRefused, match="cannot store"):
        gridshift.source(xr.DataArray([date, np.nan], dims="n", name="peak"))


def test_a_stored_threshold_does_not_say_how_xarray_would_break_a_tie():
    """Both medians are exactly 1, and so is the sum. xarray rounds one of them down."""
    days = np.float32([[[1.5, 0], [0.5, 0]], [[1.5, 2**-25], [0.5, -(2**-25)]]])
    base = xr.DataArray(days, dims=["case", "year", "day"])
    later = xr.DataArray(np.float32([[0.5, 0.5]] * 2), dims=["case", "day"])
    medians = gridshift.source(base).sum("day").quantile(0.5, "year").compute()
    assert medians.values.tolist() == [1, 1]
    assert (gridshift.source(later).sum("day") > medians).values.tolist() == [False, False]
    theirs = later.sum("day") > base.sum("day").astype(float).quantile(0.5, "year")
    assert theirs.values.tolist() == [False, True]
