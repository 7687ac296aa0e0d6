"""The ETCCDI indices against xclim and CDO, and the conventions against their definitions.

The input is real output of CMIP6 models, in three calendars. The sample has only the air
temperature near the pole, so it is made warmer, and the precipitation is made of its changes.
"""

import subprocess
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused, climate
from support.clients.cdo import cdo
from support.data.archives import synthetic

pytestmark = pytest.mark.filterwarnings("ignore")
SCIENCE_PYTHON = Path(__file__).parents[2] / ".tools/science/bin/python"
# Importing the package would need Iris.
SAMPLES = Path(find_spec("esmvaltool_sample_data").origin).parent
BASE = slice("2001", "2005")
FLUX = {"units": "kg m-2 s-1", "standard_name": "precipitation_flux"}
MODELS = {"standard": "MRI-ESM2-0", "noleap": "CESM2", "360_day": "KACE-1-0-G"}


def weather(model: str) -> xr.Dataset:
    files = sorted(SAMPLES.glob(f"**/{model}/**/day/**/*.nc"))
    ta = xr.concat([xr.load_dataset(file).ta for file in files], "time")
    ta = ta.isel(plev=1, lat=slice(2), lon=slice(2), drop=True).sel(time=slice("2000", "2007-03"))
    tas = (ta - ta.mean()) * 1.6 + 280
    change = (ta - ta.roll(time=1)).clip(0)
    ds = xr.Dataset(
        {
            "tas": tas,
            # Rounded, as stations report, so that values often equal their percentile.
            "tasmax": (tas + change + 3).round(),
            "tasmin": tas - 3,
            "pr": change**2 / 86400,
        }
    ).astype("f4")
    for name, array in ds.data_vars.items():
        array[[400, 401, 1500], 0, 1] = np.nan
        array.attrs = FLUX if name == "pr" else {"units": "K"}
    ds.lat.attrs, ds.lon.attrs, ds.time.attrs = (
        {"units": "degrees_north"},
        {"units": "degrees_east"},
        {},
    )
    return ds.drop_encoding()


@pytest.fixture(scope="module")
def archives(tmp_path_factory):
    home = tmp_path_factory.mktemp("indices")

    def archive(calendar: str) -> tuple[xr.Dataset, Path]:
        if not (path := home / calendar).exists():
            ds = weather(MODELS.get(calendar, MODELS["standard"]))
            if calendar == "all_leap":  # No model of the sample has this calendar.
                ds["time"] = xr.date_range("2000", periods=ds.time.size, calendar=calendar)
            ds.chunk(time=200).to_zarr(path, write_empty_chunks=True)
        return xr.open_zarr(path, chunks=None).load(), path

    return archive


def of_temperature(ds) -> list[gridshift.DataArray]:
    tx, tn = ds.tasmax, ds.tasmin
    return [
        *(index(tx) for index in (climate.su, climate.id, climate.txx, climate.txn)),
        *(index(tn) for index in (climate.fd, climate.tr, climate.tnx, climate.tnn)),
        climate.gsl(ds.tas),
        climate.dtr(tn, tx),
    ]


def of_percentiles(ds) -> list[gridshift.DataArray]:
    pairs = [(climate.tx10p, ds.tasmax), (climate.tx90p, ds.tasmax)]
    pairs += [(climate.tn10p, ds.tasmin), (climate.tn90p, ds.tasmin)]
    return [
        *(index(daily, BASE) for index, daily in pairs),
        *(index(daily, BASE, True).rename(f"{index.__name__}_bootstrap") for index, daily in pairs),
        climate.wsdi(ds.tasmax, BASE),
        climate.csdi(ds.tasmin, BASE),
    ]


def of_precipitation(ds) -> list[gridshift.DataArray]:
    plain = ["rx1day", "rx5day", "sdii", "r10mm", "r20mm", "cdd", "cwd", "prcptot"]
    return [
        *(getattr(climate, name)(ds.pr) for name in plain),
        climate.rnnmm(ds.pr, 3),
        climate.r95ptot(ds.pr, BASE),
        climate.r99ptot(ds.pr, BASE),
    ]


@pytest.mark.filterwarnings("ignore")
def test_a_count_of_days_is_nan_in_a_year_with_a_missing_day(archives, cluster, tmp_path):
    """xarray would read a missing integer whose units are days as the least int64."""
    ds = gridshift.source(archives("standard")[1]).sel(time=slice("2000", "2002"))
    counts = gridshift.merge([climate.cdd(ds.pr), climate.wsdi(ds.tasmax, slice("2000", "2002"))])
    counts.to_zarr(tmp_path / "out", cluster=cluster.location)
    for count in xr.open_zarr(tmp_path / "out").data_vars.values():
        assert count.attrs["units"] == "days"
        assert count.transpose("time", ...)[:, 0, 1].isnull().values.tolist() == [0, 1, 0]


@pytest.mark.long
@pytest.mark.parametrize("calendar", [*MODELS, "all_leap"])
def test_all_indices_equal_xclims(archives, cluster, tmp_path, calendar):
    if not SCIENCE_PYTHON.exists():
        pytest.skip("xclim is not installed: run `make test`")
    _, path = archives(calendar)
    script = [SCIENCE_PYTHON, Path(__file__).with_name("with_xclim.py"), path, tmp_path / "xclim"]
    with subprocess.Popen(script) as xclim:
        ds = gridshift.source(path)
        indices = [*of_temperature(ds), *of_percentiles(ds), *of_precipitation(ds)]
        ours = gridshift.merge(indices).compute(cluster=cluster.location)
        p90 = climate.percentile_doy(ds.tasmax, per=90, base=BASE)
        ours["p90"] = p90.compute(cluster=cluster.location)
    assert xclim.returncode == 0
    theirs = xr.open_zarr(tmp_path / "xclim", chunks=None).load()
    assert set(ours) == set(theirs)
    assert len(ours) == 27 + 4 + 1
    for name, expected in theirs.data_vars.items():
        result = ours[name].reset_coords(drop=True).transpose(*expected.dims)
        assert np.unique(expected.fillna(0)).size > 1, f"{name} is trivial here"
        # xclim adds precipitation in float32. Its counts must be met exactly.
        is_count = ours[name].attrs["units"] == "days"
        np.testing.assert_allclose(result, expected, 1e-12 if is_count else 2e-5, err_msg=name)
        assert result.coords.equals(expected.coords)


def test_cdo_agrees(archives, cluster, tmp_path):
    stored, path = archives("standard")
    whole = {"time": slice("2005", "2006")}
    ds, stored = gridshift.source(path).sel(whole), stored.sel(whole)
    stored["mm"] = stored.pr * 86400
    for name in stored:
        stored[name].to_netcdf(tmp_path / f"{name}.nc")
    operators = {
        "etccdi_fd tasmin": climate.fd(ds.tasmin),
        "etccdi_su tasmax": climate.su(ds.tasmax),
        "etccdi_id tasmax": climate.id(ds.tasmax),
        "etccdi_tr tasmin": climate.tr(ds.tasmin),
        "yearmax tasmax": climate.txx(ds.tasmax),
        "yearmin tasmin": climate.tnn(ds.tasmin),
        "etccdi_rx1day mm": climate.rx1day(ds.pr),
        # These make one value of all their input, and CDO's yearly spells reach over New Year.
        "eca_rr1 -selyear,2006 mm": climate.rnnmm(ds.pr, 1),
        "eca_cdd -selyear,2006 mm": climate.cdd(ds.pr),
        "eca_cwd -selyear,2006 mm": climate.cwd(ds.pr),
        "eca_sdii -selyear,2006 mm": climate.sdii(ds.pr),
        "eca_r10mm -selyear,2006 mm": climate.r10mm(ds.pr),
        "eca_r20mm -selyear,2006 mm": climate.r20mm(ds.pr),
        "eca_rx5day -runsum,5 -seldate,2005-12-28,2007-01-01 mm": climate.rx5day(ds.pr),
    }
    ours = gridshift.merge(operators.values()).compute(cluster=cluster.location)
    for command, index in operators.items():
        *chain, name = command.split()
        cdo(*chain, tmp_path / f"{name}.nc", out := tmp_path / f"{index.name}-out.nc")
        theirs = xr.load_dataset(out, decode_times=False)
        first = next(it for it in theirs.data_vars.values() if it.ndim == 3)
        np.testing.assert_allclose(ours[index.name][-len(first) :], first, 1e-5, err_msg=command)


def test_cdos_convention_is_ydrunpctl(archives, cluster, tmp_path):
    """CDO keeps the values themselves until there are too many for its histogram's memory."""
    stored, path = archives("standard")
    stored.tas.sel(time=BASE).isel(lon=[0]).to_netcdf(base := tmp_path / "base.nc")
    cdo("ydrunpctl,90,5", base, "-ydrunmin,5", base, "-ydrunmax,5", base, tmp_path / "out.nc")
    theirs = xr.load_dataset(tmp_path / "out.nc").tas
    theirs = theirs.sortby(100 * theirs.time.dt.month + theirs.time.dt.day)
    lazy = climate.percentile_doy(gridshift.source(path).tas, per=90, base=BASE, convention="cdo")
    ours = lazy.isel(lon=[0]).compute(cluster=cluster.location)
    np.testing.assert_array_equal(ours.transpose("monthday", ...), theirs)


def climdex_thresholds(years: np.ndarray, per: int) -> np.ndarray:
    """Of an array of years, 365 days and cells."""
    windows = np.concatenate([np.roll(years, shift, axis=1) for shift in range(-2, 3)])
    return np.nanquantile(windows, per / 100, axis=0, method="median_unbiased")


def test_climdexs_convention_and_its_bootstrap(archives, cluster):
    stored, path = archives("standard")
    daily, lazy = stored.tasmax.astype("f8"), gridshift.source(path).tasmax
    common = daily.convert_calendar("noleap").sel(time=BASE).values.reshape(5, 365, 2, 2)
    expected = []
    for year, days in daily.groupby("time.year"):
        ordinals = np.arange(len(days))
        ordinals -= (year % 4 == 0) & (ordinals >= 59)
        replicates = [common]
        if 0 <= (own := year - 2001) < 5:
            others = [other for other in range(5) if other != own]
            replicates = [common[[*others, other]] for other in others]
        limits = np.array([climdex_thresholds(one, 10)[ordinals] for one in replicates])
        expected.append((days.values < limits).sum(axis=1).mean(axis=0))
    ours = climate.tx10p(lazy, BASE, bootstrap=True, convention="climdex", skipna=True)
    np.testing.assert_allclose(ours.compute(cluster=cluster.location), expected, rtol=1e-12)


@pytest.mark.parametrize("skipna", [False, True])
def test_a_bootstrapped_period_may_lie_across_the_end_of_the_base(archives, cluster, skipna):
    _, path = archives("standard")
    lazy = gridshift.source(path).tasmax
    both = [climate.tx90p(lazy, BASE, True, freq=freq, skipna=skipna) for freq in ("MS", "YS-JUL")]
    months, years = (own.compute(cluster=cluster.location) for own in both)
    expected = months.resample(time="YS-JUL").sum(skipna=False)
    np.testing.assert_allclose(years[1:-1], expected[1:-1], rtol=1e-12)
    assert years[1:-1].notnull().any(["lat", "lon"]).all()


def test_a_bootstrap_stores_no_days_and_fits_a_small_node():
    lazy = gridshift.source(synthetic("2001..2006", "721x1440")).t2m.isel(time=slice(0, None, 24))
    plan = climate.tx90p(lazy, BASE, bootstrap=True).plan()
    assert "shape=[1826" not in str(plan)
    assert plan.least_memory_bytes < 2 << 30


def test_hobdays_convention(archives, cluster):
    stored, path = archives("standard")
    values, time = stored.tas.values.astype("f8"), stored.time.to_index()
    in_base, daily = (time.year >= 2001) & (time.year <= 2005), []
    for date in xr.date_range("2004-01-01", "2004-12-31"):
        centres = np.flatnonzero(in_base & (time.month == date.month) & (time.day == date.day))
        daily.append(np.nanquantile(values[(centres[:, None] + range(-5, 6)).ravel()], 0.9, axis=0))
    daily[59] = (daily[58] + daily[60]) / 2
    expected = np.mean([np.roll(daily, shift, axis=0) for shift in range(-15, 16)], axis=0)
    tas = gridshift.source(path).tas
    ours = climate.percentile_doy(tas, per=90, base=BASE, convention="hobday")
    result = ours.compute(cluster=cluster.location).transpose("monthday", ...)
    np.testing.assert_allclose(result, expected, rtol=1e-13)
    assert result.monthday.values[[0, 59, -1]].tolist() == [101, 229, 1231]


def test_hourly_input_and_other_units_and_periods(cluster):
    hourly = gridshift.source("synth://?years=2019..2021&grid=3x4").t2m
    tasmax = hourly.resample(time="D").max()
    celsius = (tasmax.astype("f8") - 273.15).assign_attrs(units="degC")
    seasons = climate.su(celsius, freq="QS-DEC").compute(cluster=cluster.location)
    expected = (tasmax.compute(cluster=cluster.location) > 298.15).resample(time="QS-DEC").sum()
    assert seasons[[0, -1]].isnull().all()
    assert expected.max() > 0
    np.testing.assert_array_equal(seasons[1:-1], expected[1:-1])
    for wrong, advice in [
        (lambda: climate.su(hourly), "one time step for each day"),
        (lambda: climate.su(tasmax - 273.15), "assign_attrs"),
        (lambda: climate.su(tasmax, freq="7D"), "freq must be"),
        (lambda: climate.tx90p(tasmax, slice("2019-02", "2021"), True), "whole calendar years"),
        (lambda: climate.tx90p(tasmax, slice("1961", "1990")), "has 0 days"),
    ]:
        with pytest.raises(RequestRefused, match=advice):
            wrong()


def test_a_base_period_that_is_not_one_is_refused(archives):
    ds = gridshift.source(archives("standard")[1])
    every_other_year = (ds.time.dt.year % 2 == 0).values
    for wrong, advice in [
        (lambda: climate.r95ptot(ds.pr, ["2001-01-01T12", "2002-12-31T12"]), "has 2 days"),
        (lambda: climate.r99ptot(ds.pr, slice("1971", "2000-01-02")), "has 2 days"),
        (lambda: climate.tx90p(ds.tasmax, every_other_year), "no gaps"),
        (lambda: climate.tx90p(ds.tasmax, slice("2000-07", "2001-06")), "lacks a day of the year"),
    ]:
        with pytest.raises(RequestRefused, match=advice):
            wrong()


def test_the_middle_of_a_growing_season_is_a_day_of_every_year(archives, cluster):
    tas = gridshift.source(archives("standard")[1]).tas.sel(time="2002")
    short, padded = (climate.gsl(tas, mid_date=date) for date in ("7-1", "07-01"))
    xr.testing.assert_equal(*(own.compute(cluster=cluster.location) for own in (short, padded)))
    for date in (None, "07/01", "02-29", "13-01"):
        with pytest.raises(RequestRefused, match="mid_date"):
            climate.gsl(tas, mid_date=date)


def daily(values: np.ndarray, units: str) -> gridshift.DataArray:
    time = xr.date_range("2001", periods=len(values))
    return gridshift.source(xr.DataArray(values, {"time": time}, name="x", attrs={"units": units}))


@pytest.mark.parametrize("number", [int, np.int64, np.float64, np.array])
def test_a_day_equals_its_threshold_whatever_the_type_of_that(cluster, number):
    reported = np.resize([0.0, 10, 20, 1, 5], 365)
    wet = climate.rnnmm(daily((reported / 86400).astype("f4"), FLUX["units"]), number(10))
    frost = climate.fd(daily((reported + 273.15).astype("f4"), "K"), number(0))
    assert [own.compute(cluster=cluster.location).item() for own in (wet, frost)] == [146, 0]


def test_a_year_is_missing_if_one_of_its_days_has_no_percentile(cluster):
    values = np.random.default_rng(0).normal(290, 3, (3, 365))
    values[:2, 100:110] = np.nan
    tasmax, base = daily(values.ravel(), "K"), slice("2001", "2002")
    for index in (climate.tx90p, climate.wsdi):
        assert index(tasmax, base).compute(cluster=cluster.location).isnull().all()
    bootstrapped = climate.tx90p(tasmax, slice("2001", "2003"), bootstrap=True)
    assert bootstrapped.compute(cluster=cluster.location).isnull().all()


def test_a_day_that_equals_its_stretched_percentile_does_not_exceed_it(cluster):
    """Rounding in xclim's interpolation counts some of these days."""
    values = np.tile(np.random.default_rng(0).normal(290, 3, 64), (1461, 1))
    days = xr.DataArray(values, {"time": xr.date_range("2000", periods=1461)}, ("time", "cell"))
    warm = climate.tx90p(gridshift.source(days), slice("2000-01", "2001-06"))
    assert (warm.compute(cluster=cluster.location) == 0).all()


def test_a_bootstrap_without_a_leap_year_spreads_its_percentiles_only_for_leap_years(
    archives, cluster
):
    tasmax, base = gridshift.source(archives("standard")[1]).tas, slice("2001", "2003")
    bootstrapped = climate.tx90p(tasmax, base, True, freq="MS").compute(cluster=cluster.location)
    p90 = climate.percentile_doy(tasmax, per=90, base=base).compute(cluster=cluster.location)
    for year in ("2004", "2005", "2006"):
        own = archives("standard")[0].tas.sel(time=year)
        places, days = np.linspace(1, 365, own.time.size), p90.dayofyear.values
        by_day = p90.transpose("dayofyear", ...).values
        limits = np.apply_along_axis(partial(np.interp, places, days), 0, by_day)
        expected = (own > limits).where(own.notnull()).resample(time="MS").sum(skipna=False)
        np.testing.assert_array_equal(bootstrapped.sel(time=year).transpose(*own.dims), expected)
