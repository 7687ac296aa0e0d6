"""Groups by keys: their cost, their independence of the cluster, and other programs' answers.

`tests/api/test_random_chains.py` compares their values and labels with xarray's.
"""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import chunk_hashes, wait_until
from support.clients.cdo import cdo
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.oracle import filled
from support.faults import Held

pytestmark = pytest.mark.filterwarnings("ignore")

WINDOWED_P90 = ("--by=dayofyear:window=5", "--reduce=quantile:0.9")


@pytest.fixture(scope="module")
def days():
    return weather(steps=6 * 365 + 2, grid=(9, 14), start="2015-01-01")


@pytest.fixture(scope="module")
def daily(days, tmp_path_factory):
    return write(days, tmp_path_factory.mktemp("daily") / "in", {"time": 1})


def windowed_p90(array):
    windows = array.rolling(time=5, center=True).construct("window")
    return windows.groupby("time.dayofyear").quantile(0.9, ["time", "window"])


def hot_days(t2m):
    tmax = t2m.resample(time="D").max()
    p90 = windowed_p90(tmax.sel(time=slice("2015", "2016")))
    return (tmax.groupby("time.dayofyear") > p90).resample(time="YS").sum()


def test_a_window_has_numpys_bits_and_sends_only_its_halo_twice(cluster, days, daily, tmp_path):
    outcome = cluster.run(daily, tmp_path / "out", *WINDOWED_P90)
    result = xr.open_zarr(tmp_path / "out")
    xr.testing.assert_equal(result.t2m, windowed_p90(days.t2m.astype("f8")))
    assert result.t2m_count.sum() > 4.9 * days.t2m.count()
    assert outcome["sub_shuffles"] >= 10
    assert days.t2m.size < outcome["elements"] < 1.3 * days.t2m.size


@pytest.mark.parametrize("dims", [("time", "lat", "lon"), ("lat", "time", "lon")])
def test_long_windows_are_reduced_in_strips_of_padded_tiles(cluster, tmp_path, dims):
    def quantiles(t2m):
        windows = t2m.rolling(time=31).construct("window").groupby("time.season")
        return windows.quantile([0.2, 0.9], ["time", "window"])

    days = weather(steps=400, grid=(13, 17)).transpose(*dims)
    lazy = gridshift.source(write(days, tmp_path / "in", {"time": 50})).t2m.chunk(lat=9, lon=10)
    result = quantiles(lazy).compute(cluster=cluster.location)
    xr.testing.assert_equal(result, quantiles(days.t2m.astype("f8")))


@pytest.mark.parametrize("level", [0.1, 0.9])
@pytest.mark.parametrize("dims", [("time", "lat", "lon"), ("lat", "time", "lon")])
@pytest.mark.parametrize("over", [[], ["lat"]])
def test_a_tail_of_short_windows_in_any_layout(cluster, tmp_path, level, dims, over):
    def tail(t2m):
        windows = t2m.rolling(time=3).construct("window").groupby("time.month")
        return windows.quantile(level, ["time", "window", *over])

    days = weather(steps=100, grid=(2, 1500)).transpose(*dims)
    lazy = gridshift.source(write(days, tmp_path / "in", {"time": 50})).t2m.chunk(lon=1100)
    result = tail(lazy).compute(cluster=cluster.location)
    xr.testing.assert_equal(result, tail(days.t2m.astype("f8")))


@pytest.mark.parametrize("chunks", [{}, {"lat": 4}, {"time": 2}])
@pytest.mark.parametrize("freq", ["YS", "QS-DEC"])
@pytest.mark.parametrize("step", ["cumsum", "ffill"])
def test_periods_of_a_series_are_taken_on_its_tiles(
    cluster, days, daily, tmp_path, chunks, freq, step
):
    def spread(series):
        periods = series.resample(time=freq)
        return periods.max() - periods.min()

    t2m, eager = (
        it.t2m.astype("f8").sel(time=slice("2015-02-10", None))
        for it in (gridshift.source(daily), days)
    )
    lazy = spread(getattr(t2m, step)("time")).chunk(chunks)
    assert str(lazy.plan()).count("Stage") == 1 + ("time" in chunks)
    result = lazy.to_zarr(tmp_path / "out", cluster=cluster.location).t2m
    series = eager.cumsum("time") if step == "cumsum" else filled(eager, "ffill", "time")
    xr.testing.assert_allclose(result, spread(series))
    assert all(result.chunksizes[dim][0] == length for dim, length in chunks.items())


def test_groups_commit_one_by_one_and_survive_a_lost_node(new_cluster, cluster, daily, tmp_path):
    nodes, dest = new_cluster(3), tmp_path / "out"
    with Held(chunk_path(daily, 5 * 365 + 300)) as held:  # Late in October of the last year.
        job = nodes.submit(daily, dest, *WINDOWED_P90)
        held.wait_for_reader()
        wait_until(lambda: any("/c/0/" in key for key in chunk_hashes(dest)), "January to commit")
        assert xr.open_zarr(dest).t2m.sel(dayofyear=300).isnull().all()
        nodes.nodes[1].kill()
    nodes.wait(job)
    cluster.run(daily, tmp_path / "undisturbed", *WINDOWED_P90)
    assert chunk_hashes(dest) == chunk_hashes(tmp_path / "undisturbed") != {}


def test_a_chain_reads_its_hours_once_and_stores_only_days(cluster, tmp_path):
    hours = weather(steps=3 * 8760, grid=(3, 4), start="2015-01-01", freq="h")
    lazy = hot_days(gridshift.source(write(hours, tmp_path / "in", {"time": 48})).t2m)
    plan = lazy.plan()
    assert str(plan).count("Scan: t2m") == 1
    written = [own for own in str(plan).splitlines() if "as intermediate" in own]
    assert len(written) == 2
    assert "float32 shape=[1095, 3, 4]" in written[0]
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), hot_days(hours.t2m))


@pytest.mark.parametrize("where", ["in memory", "stored"])
def test_a_climatology_from_elsewhere_is_an_operand(cluster, days, daily, tmp_path, where):
    usual = days.t2m.groupby("time.season").max().isel(season=[3, 1, 0, 2])
    operand = usual
    if where == "stored":
        operand = gridshift.source(write(usual.to_dataset(), tmp_path / "usual", {})).t2m
    ours = gridshift.source(daily).t2m.groupby("time.season") < operand
    expected = days.t2m.groupby("time.season") < usual
    xr.testing.assert_equal(ours.compute(cluster=cluster.location), expected)


@pytest.mark.parametrize("key", ["year", "month"])
@pytest.mark.parametrize("code", ["groups.fillna(p90)", "groups.where(p90 > 0)", "groups - p90"])
def test_the_level_of_a_quantile_stays_a_scalar_where_it_does_in_xarray(
    cluster, days, daily, key, code
):
    def chain(t2m):
        groups = t2m.groupby(f"time.{key}")
        combined = eval(code, {"groups": groups, "p90": groups.quantile(0.9, dim="time")})
        return combined, combined.std(dim="time")

    both = chain(gridshift.source(daily).t2m), chain(days.t2m.astype("f8"))
    for ours, theirs in zip(*both, strict=True):
        xr.testing.assert_allclose(ours.compute(cluster=cluster.location), theirs)


def test_anomalies_read_a_climatology_once_for_each_sub_shuffle(cluster, days, daily, tmp_path):
    usual = days.t2m.groupby("time.month").max()
    stored = gridshift.source(write(usual.to_dataset(), tmp_path / "usual", {})).t2m
    anomalies = (gridshift.source(daily).t2m.groupby("time.month") - stored).chunk(time=-1)
    job = anomalies.submit(tmp_path / "out", cluster=cluster.location)
    expected = days.t2m.astype("f8").groupby("time.month") - usual
    xr.testing.assert_equal(job.result().t2m, expected)
    assert cluster.status(job.id)["input_chunks"] == days.time.size + 1


@pytest.mark.parametrize("grid", [(130, 131), (50, 61)])
@pytest.mark.parametrize("key", ["time.month", "time.hour", None])
def test_anomalies_of_chunks_that_are_evaluated_in_slices(cluster, tmp_path, grid, key):
    """A slice is one map of the first grid, and five of the second. A chunk spans two months."""

    def anomalies(t2m):
        return (t2m.groupby(key) if key else t2m) - usual

    hours = weather(steps=96, grid=grid, start="2015-01-30", freq="h")
    lazy = gridshift.source(write(hours, tmp_path / "in", {"time": 36})).t2m
    usual = (hours.t2m.groupby(key) if key else hours.t2m).max("time").astype("f8")
    expected = anomalies(hours.t2m)
    xr.testing.assert_equal(anomalies(lazy).compute(cluster=cluster.location), expected)
    hottest = anomalies(lazy).resample(time="D").max().min("time")
    xr.testing.assert_equal(
        hottest.compute(cluster=cluster.location), expected.resample(time="D").max().min("time")
    )


def test_a_compact_result_has_no_count_and_float32_extremes(cluster, days, daily, tmp_path):
    cluster.run(daily, tmp_path / "out", "--by=season", "--reduce=max", "--reduce=min", "--compact")
    result, seasons = xr.open_zarr(tmp_path / "out"), days.t2m.groupby("time.season")
    assert {name: own.dtype for name, own in result.items()} == {"t2m_max": "f4", "t2m_min": "f4"}
    xr.testing.assert_equal(result.t2m_max, seasons.max())
    xr.testing.assert_equal(result.t2m_min, seasons.min())


def test_groups_are_never_taken_from_a_result_with_other_keys(new_cluster, days, tmp_path):
    """Long chunks leave all groups in one tile. These two then have equal lengths."""
    source, caching = write(days, tmp_path / "in", {}), new_cluster(1, "--cache=1GiB")
    lazy = gridshift.source(source).t2m
    for labels in ([0, 1], [0, 0, 1, 1]):
        key = days.time.copy(data=np.resize(labels, days.time.size)).rename("key")
        for array, expected in ((lazy.groupby(key), days.t2m.groupby(key)), (lazy, days.t2m)):
            result = array.max("time").compute(cluster=caching.location)
            xr.testing.assert_equal(result, expected.max("time"))


def test_dates_of_extremes_are_those_of_the_source(cluster, days, daily):
    ours = gridshift.source(daily).t2m.groupby("time.month").idxmax()
    theirs = days.t2m.groupby("time.month").map(lambda month: month.idxmax("time"))
    np.testing.assert_array_equal(ours.compute(cluster=cluster.location), theirs)


@pytest.mark.parametrize(
    ("operator", "by", "reduction", "order"),
    [
        ("ymonmean", "time.month", "mean", slice(None)),
        ("yseasmax", "season", "max", [0, 2, 1, 3]),
        ("seasmean", "QS-DEC", "mean", slice(None)),
        ("dhourmin", "hour", "min", slice(None)),
    ],
)
def test_cdo_agrees(cluster, tmp_path, operator, by, reduction, order):
    source = tmp_path / "in.nc"
    weather(steps=3000, freq="6h").to_netcdf(source, encoding={"t2m": {"_FillValue": -9e33}})
    cdo(operator, source, tmp_path / "cdo.nc")
    cluster.run(source, tmp_path / "out", f"--by={by}", f"--reduce={reduction}")
    ours = xr.open_zarr(tmp_path / "out").t2m
    # CDO 2.1.1 sometimes labels the seasons of `yseasmax` with numbers that are no dates.
    theirs = xr.open_dataset(tmp_path / "cdo.nc", decode_times=operator == "dhourmin").t2m
    if operator == "dhourmin":  # CDO's hours begin with the first after midnight.
        theirs = theirs.sortby(theirs.time.dt.hour)
    np.testing.assert_allclose(ours.values[order], theirs, rtol=1e-6)


def window_of(array):
    return array.rolling(time=5).construct("window").groupby("time.dayofyear")


REFUSED = {
    "must be reduced too": lambda a: window_of(a).mean(),
    "always skip missing": lambda a: window_of(a).mean(["time", "window"], skipna=False),
    "cannot reduce windows": lambda a: window_of(a).idxmax(["time", "window"]),
    "can only be reduced": lambda a: a.groupby(["time.month", "lat"]) - 1,
    "the array's labels": lambda a: a.groupby(a["time.month"].isel(time=slice(1, None))).mean(),
    "needs the dimension 'month'": lambda a: a.groupby("time.month") - a.mean("time"),
    "has one key": lambda a: a.groupby(["time.month", "time.hour"]) - a,
    "no dayofyear 366": lambda a: (
        a.groupby("time.dayofyear") - a.sel(time="2019").groupby("time.dayofyear").mean()
    ),
}


@pytest.mark.parametrize(("message", "words"), REFUSED.items(), ids=REFUSED)
def test_what_would_differ_from_xarray_is_refused(message, words):
    with pytest.raises(gridshift.RequestRefused, match=message):
        words(gridshift.source(synthetic("2019..2020", "2x3")).t2m).plan()
