"""The files of one `NAME_{year}.nc` hold one computation, of one data set."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import gridshift
import support
from gridshift.netcdf import trailer
from gridshift.netcdf.export import NetCdfExport
from support import Opens
from support.data.archives import chunk_path, weather, write

YEARS = weather(1096)


@pytest.fixture
def store(tmp_path):
    def store(name, data, **chunks):
        shutil.rmtree(tmp_path / name, ignore_errors=True)
        return gridshift.source(write(data, tmp_path / name, chunks)).t2m

    return store


@pytest.fixture
def add(cluster, tmp_path):
    """Writes a result into the series, and says whether it was taken."""

    def add(result, **options):
        options.setdefault("cluster", cluster.location)
        try:
            return bool(result.to_netcdf(tmp_path / "p_{year}.nc", **options))
        except gridshift.DestinationInUse:
            return False

    return add


def test_two_variables_keep_their_own_names(store, add):
    t2m = store("in.zarr", YEARS, time=100)

    def extremes(year, of_max, of_min):
        months = t2m.sel(time=year).resample(time="MS")
        return gridshift.merge([months.max().rename(of_max), months.min().rename(of_min)])

    assert add(extremes("2019", "high", "low"))
    assert not add(extremes("2020", "low", "high"))
    assert add(extremes("2020", "high", "low"))


def test_two_variables_keep_the_names_that_their_source_gives_them(tmp_path, add):
    wind = gridshift.source(write(YEARS.rename(t2m="u").assign(v=-YEARS.t2m), tmp_path / "in", {}))

    def extremes(year, of_u, of_v):
        own = wind.sel(time=year)
        return gridshift.Dataset({of_u: own.u.max("lon"), of_v: own.v.min("lon")})

    assert add(extremes("2019", "u", "v"))
    assert not add(extremes("2020", "v", "u"))


def test_an_overwrite_keeps_the_sum_of_a_year_that_its_source_has_partly_lost(store, add):
    def sums(data):
        return store("in.zarr", data, time=100).resample(time="YS").sum()

    assert add(sums(YEARS))
    assert not add(sums(YEARS.sel(time=slice("2019-11", None))), mode="w")
    assert add(sums(YEARS + 1), mode="w")


def test_a_stored_threshold_counts_by_its_values_whatever_its_chunks(store, add):
    t2m, limit = store("in.zarr", YEARS, time=100), YEARS.mean("time")

    def hot_days(year, threshold, **chunks):
        is_hot = t2m.sel(time=year) > store("limit.zarr", threshold, **chunks)
        return is_hot.resample(time="YS").sum()

    assert add(hot_days("2019", limit, lat=4))
    assert not add(hot_days("2020", limit + 1, lat=2))
    assert not add(hot_days("2020", limit.roll(lon=1), lat=2))
    assert add(hot_days("2020", limit, lat=2, lon=3))


def test_another_model_at_the_same_path_adds_no_year(store, add):
    def means(year, **attributes):
        t2m = store("in.zarr", YEARS.assign_attrs(attributes), time=100)
        return t2m.sel(time=year).resample(time="MS").mean()

    assert add(means("2019", source_id="A", history="made"))
    assert not add(means("2020", source_id="B", history="made"))
    assert add(means("2020", source_id="A", history="extended"))


def test_other_data_with_the_same_attributes_add_no_year(store, add):
    add(store("in.zarr", YEARS, time=100).sel(time="2019"))
    assert not add(store("in.zarr", YEARS + 10, time=100).sel(time="2020"))


def test_another_model_as_the_second_operand_adds_no_year(store, add):
    observed = store("observed.zarr", YEARS, time=100)

    def bias(year, model):
        return (observed - store("in.zarr", YEARS.assign_attrs(source_id=model))).sel(time=year)

    add(bias("2019", "A"))
    assert not add(bias("2020", "B"))


def test_a_base_period_that_was_corrected_and_rechunked_adds_no_year(store, add):
    def anomalies(year, t2m):
        return t2m.sel(time=year) - t2m.sel(time="2019").mean("time")

    add(anomalies("2020", store("in.zarr", YEARS, time=100)))
    assert not add(anomalies("2021", store("in.zarr", YEARS + 1, time=50)))


@pytest.mark.parametrize("is_corrected", [True, False])
def test_one_corrected_value_of_a_rechunked_base_period_is_noticed(store, add, is_corrected):
    def anomalies(year, t2m):
        return t2m.sel(time=year) - t2m.sel(time=slice("2019-03", "2019-12")).mean("time")

    assert add(anomalies("2020", store("in.zarr", YEARS.fillna(0), time=100)))
    later = YEARS.fillna(0).sel(time=slice("2019-02", None))
    later["t2m"][100, 0, 0] += is_corrected
    assert add(anomalies("2021", store("in.zarr", later, time=50))) != is_corrected


def save_years(folder, data, suffix, **encoding):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    for year, own in data.groupby("time.year"):
        save = own.to_netcdf if suffix == "nc" else own.to_zarr
        packing = encoding and encoding | {"add_offset": year - 1740.0}
        save(folder / f"{year}.{suffix}", encoding={"t2m": packing})
    return gridshift.source(folder).t2m.isel(lon=[0, 3])


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_files_may_be_written_again_but_not_packed_anew(tmp_path, add, suffix):
    folder, packing = tmp_path / "in", {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -32767}
    assert add(save_years(folder, YEARS, suffix, **packing).sel(time="2020"))
    repacked = packing | {"scale_factor": 0.011}
    assert not add(save_years(folder, YEARS, suffix, **repacked).sel(time="2021"))
    later = YEARS.sel(time=slice("2020", None))
    assert add(save_years(folder, later, suffix, **packing).sel(time="2021"))


def test_one_name_holds_each_year_in_turn_only_in_a_named_series(store, add):
    assert add(store("download.zarr", YEARS.sel(time="2019")), series="downloads")
    later = store("download.zarr", YEARS.sel(time="2020"))
    assert not add(later)
    assert add(later, series="downloads")


def test_corrected_years_are_overwritten_one_by_one_only_by_their_name(tmp_path, store, add):
    assert add(store("in.zarr", YEARS, time=100).sel(time=slice("2020")))
    corrected = store("in.zarr", YEARS + 1, time=100)
    assert not add(corrected.sel(time="2019"), mode="w")
    name = trailer.origin_of(tmp_path / "p_2020.nc").names()[0]
    assert add(corrected.sel(time="2019"), mode="w", series=name)
    assert not add(corrected.sel(time="2021"), mode="w")
    assert add(corrected.sel(time="2020"), mode="w")
    assert add(corrected.sel(time="2021"))


def test_other_flags_add_no_year(store, add):
    add(store("in.zarr", (YEARS > 280).astype("i1"), time=100).sel(time="2019"))
    assert not add(store("in.zarr", (YEARS > 200).astype("i1"), time=100).sel(time="2020"))


def test_an_equal_baseline_in_other_tiles_adds_a_year(store, add):
    def anomalies(year, **chunks):
        t2m = store("in.zarr", weather(1096, (40, 60)), **chunks)
        normal = t2m.sel(time="2019").groupby("time.month").mean()
        return t2m.sel(time=year).groupby("time.month") - normal

    add(anomalies("2020", time=137))
    assert add(anomalies("2021", time=1096, lat=10, lon=10))


def with_one_other_value(data):
    other = data.fillna(0).copy(deep=True)
    other["t2m"][400, 1, 2] += 0.001
    return other


OTHER_DATA = {
    "one value": with_one_other_value,
    "flipped": lambda data: data.fillna(0).roll(lon=1),
    "a day late": lambda data: data.fillna(0).roll(time=1),
    "masked": lambda data: data.fillna(0).where(data["lon"] != data["lon"][1]),
    "stamped at noon": lambda data: data.assign_coords(time=data["time"] + np.timedelta64(12, "h")),
}


@pytest.mark.parametrize("change", OTHER_DATA)
def test_each_year_of_one_request_knows_all_its_values(store, add, change):
    assert add(store("in.zarr", YEARS.fillna(0), time=7).sel(time=slice("2020")))
    other = OTHER_DATA[change](YEARS)
    assert not add(store("in.zarr", other, time=50, lat=3).sel(time="2021"))
    same = YEARS.fillna(0)
    assert add(store("in.zarr", same, time=50, lat=3).sel(time="2021"))


def test_a_year_is_compared_although_the_source_lacks_the_one_after_it(store, add):
    assert add(store("in.zarr", YEARS, time=100).sel(time=slice("2020")))
    other = (YEARS + 1).sel(time=YEARS["time"].dt.year != 2020)
    assert not add(store("in.zarr", other, time=100).sel(time="2021"))


def test_an_hourly_source_may_begin_and_end_within_a_day(store, add):
    hours = YEARS.assign_coords(time=pd.date_range("2019-12-01 05:00", periods=1096, freq="h"))
    assert add(store("in.zarr", hours.sel(time=slice("2019-12-31 11:00"))).sel(time="2019"))
    assert add(store("in.zarr", hours).sel(time="2020"))


def test_other_data_with_fewer_steps_a_day_add_no_year(store, add):
    hours = YEARS.assign_coords(time=pd.date_range("2019-12-01", periods=1096, freq="h"))
    assert add(store("in.zarr", hours).sel(time="2019"))
    assert not add(store("in.zarr", hours.thin(time=12) + 20).sel(time="2020"))
    assert add(store("in.zarr", hours).sel(time="2020"))


@pytest.mark.parametrize("harm", [Path.unlink, lambda chunk: chunk.write_bytes(b"damaged")])
def test_a_lost_chunk_of_an_earlier_year_counts_as_a_change(tmp_path, store, add, harm):
    assert add(store("in.zarr", YEARS.fillna(1).astype("i2"), time=100).sel(time="2019"))
    harm(tmp_path / "in.zarr/t2m/c/1/0/0")
    assert not add(gridshift.source(tmp_path / "in.zarr").t2m.sel(time="2020"))


def large(days, corrected_day=None):
    """A year of this has 350 MB."""
    values = np.ones((days, 1, 1))
    if corrected_day is not None:
        values[corrected_day] = 2
    values = np.broadcast_to(values, (days, 300, 400))
    return xr.Dataset({"t2m": (("time", "y", "x"), values)}, {"time": YEARS.time[:days]})


@pytest.mark.parametrize("where", [{"cluster": None}, {}], ids=["local", "on a cluster"])
def test_any_corrected_value_of_a_large_input_is_noticed(tmp_path, store, add, where):
    def add_means(years):
        t2m = gridshift.source(tmp_path / "in.zarr").t2m
        return add(t2m.sel(time=years).mean(["y", "x"]), **where)

    store("in.zarr", large(732), time=17)
    assert add_means(slice("2020"))
    zarr.open_array(tmp_path / "in.zarr/t2m")[20, 1, 2] = 2
    assert not add_means("2021")
    store("in.zarr", large(732, corrected_day=20), time=17)
    assert not add_means("2021")
    # A copy has other versions, and a cluster records no values that would show it to be equal.
    store("in.zarr", large(732), time=17)
    assert add_means("2021") == bool(where)


def append_to_zarr(folder, data, days):
    source = folder / "in.zarr"
    if not source.exists():
        return write(data.isel(time=slice(days)), source, {"time": 17})
    stored = xr.open_zarr(source).sizes["time"]
    data.isel(time=slice(stored, days)).to_zarr(source, append_dim="time")
    return source


def replace_newest_file(folder, data, days):
    """The first file is complete, and the second grows."""
    (source := folder / "in").mkdir(exist_ok=True)
    if not (source / "0.nc").exists():
        data.isel(time=slice(350)).to_netcdf(source / "0.nc")
    data.isel(time=slice(350, days)).to_netcdf(folder / "new.nc")
    (folder / "new.nc").rename(source / "1.nc")
    return source


@pytest.mark.parametrize("grow", [append_to_zarr, replace_newest_file])
def test_a_large_archive_that_only_grows_needs_no_argument(tmp_path, add, grow):
    def add_latest(data, days):
        t2m = gridshift.source(grow(tmp_path, data, days)).t2m
        return add(t2m.sel(time=str(t2m.indexes["time"][-1].year)).mean(["y", "x"]))

    assert all(add_latest(large(368), days) for days in (365, 366, 367))
    if grow is replace_newest_file:
        assert not add_latest(large(368, corrected_day=360), 368)


REACHES = {
    "running sum": (lambda t2m: t2m.cumsum("time"), 5),
    "window": (lambda t2m: t2m.rolling(time=9).mean(), 360),
    "base period": (lambda t2m: t2m - t2m.sel(time="2019").mean("time"), 5),
}


@pytest.mark.parametrize("name", REACHES)
@pytest.mark.parametrize("first", ["2019", "2020"])
def test_a_file_knows_the_days_of_other_years_that_it_depends_on(tmp_path, store, add, name, first):
    compute, day = REACHES[name]
    result = compute(store("in.zarr", YEARS.fillna(0), time=50))
    assert add(result.sel(time=slice(first, "2020")))
    zarr.open_array(tmp_path / "in.zarr/t2m")[day] = 2
    (tmp_path / "p_2019.nc").unlink(missing_ok=True)
    assert not add(result.sel(time="2021"))
    assert add(result.sel(time=slice(first, "2020")), mode="w")
    assert add(result.sel(time="2021"))


def test_a_corrected_year_outdates_no_other_of_the_same_request(tmp_path, store, add):
    t2m = store("in.zarr", YEARS, time=50)
    result = gridshift.merge([t2m.resample(time="MS").max(), t2m.lat.rename("height")])
    assert add(result.sel(time=slice("2020")))
    zarr.open_array(tmp_path / "in.zarr/t2m")[400] = 2
    assert add(result.sel(time="2020"), mode="w")
    assert add(result.sel(time="2021"))


@pytest.mark.parametrize(
    "baseline",
    [lambda t2m: t2m.sel(time="2019").mean("time"), lambda t2m: t2m.isel(time=5, drop=True)],
    ids=["a mean", "one step"],
)
def test_a_changed_baseline_is_not_overwritten_in_one_year_alone(tmp_path, store, add, baseline):
    t2m = store("in.zarr", YEARS, time=50)
    anomalies = t2m - baseline(t2m)
    assert add(anomalies.sel(time=slice("2020", None)))
    zarr.open_array(tmp_path / "in.zarr/t2m")[5] = 2
    assert not add(anomalies.sel(time="2020"), mode="w")
    assert add(anomalies.sel(time=slice("2020", None)), mode="w")


def test_a_correction_just_after_the_job_is_not_recorded_as_its_input(
    tmp_path, store, add, monkeypatch
):
    def corrected_first(export):
        zarr.open_array(tmp_path / "in.zarr/t2m")[5] = 2
        return write_files(export)

    t2m, write_files = store("in.zarr", YEARS, time=50), NetCdfExport.write
    with monkeypatch.context() as patch:
        patch.setattr(NetCdfExport, "write", corrected_first)
        assert add(t2m.sel(time="2019"))
    assert not add(t2m.sel(time="2020"))


def test_a_year_of_unsigned_ranges_may_lack_a_day(store, add):
    data = YEARS.fillna(1).astype("u2").drop_sel(time="2020-05-05")
    t2m = store("in.zarr", data, time=100)
    for year in ("2019", "2020", "2021"):
        days = t2m.sel(time=year).resample(time="D")
        assert add(days.max() - days.min())


def test_chunks_of_large_earlier_years_are_not_read_if_they_are_unchanged(tmp_path, store, add):
    means = store("in.zarr", large(366), time=5).mean(["y", "x"])
    assert add(means.sel(time="2019"), cluster=None)
    with Opens(tmp_path / "in.zarr/t2m/c", once_read=True) as reads:
        assert add(means.sel(time="2020"), cluster=None)
    assert set(reads.paths) == {chunk_path(tmp_path / "in.zarr", 73)}


@pytest.mark.parametrize("more", [{}, {"inputs": "", "bases": {}}], ids=["0.7.0", "0.8.0"])
def test_a_series_of_an_earlier_release_is_named_or_written_again(tmp_path, store, add, more):
    t2m, file = store("in.zarr", YEARS, time=100), tmp_path / "p_2019.nc"
    add(t2m.sel(time="2019"))
    request, recipes, *_ = trailer.origin_of(file)
    fields = {"request": request, "recipes": recipes, "series": None, "baselines": {}} | more
    trailer.append(file, SimpleNamespace(_asdict=fields.copy))
    assert not add(t2m.sel(time="2020"))
    assert add(t2m.sel(time="2020"), series=recipes[0])
    assert add(t2m.sel(time="2019"), mode="w")
    assert add(t2m.sel(time="2021"))


def test_joined_members_keep_the_recipe_that_0_7_0_gave_them(tmp_path):
    source = "synth://?years=2019..2020&grid=4x8"
    year = gridshift.source(source).t2m.sel(time="2020")
    gridshift.concat([year, year + 1], "member").plan().save(plan := tmp_path / "plan.json")
    found = support.gridshift("schema", source, "--recipes", f"--plan={plan}")
    assert "200a4bbd9b71f968c0fa113d24f288e6" in found["recipes"]


OPEN_ENDED = {
    "winter": lambda t2m, year: t2m.resample(time="QS-DEC").mean().sel(time=year),
    "window": lambda t2m, year: t2m.rolling(time=5, center=True).mean().sel(time=year),
    "lead": lambda t2m, year: t2m.shift(time=-1).sel(time=year),
}


@pytest.mark.parametrize("request_", OPEN_ENDED.values(), ids=OPEN_ENDED)
def test_no_year_is_added_beside_one_that_the_source_had_cut_short(store, add, request_):
    assert add(request_(store("in.zarr", YEARS.sel(time="2019"), time=73), "2019"))
    t2m = store("in.zarr", YEARS, time=73)
    assert not add(request_(t2m, "2020"))
    assert add(request_(t2m, slice("2019", "2020")), mode="w")
    assert add(request_(t2m, "2021"))


@pytest.mark.parametrize(("days", "is_taken"), [(350, False), (365, True)])
def test_a_year_is_added_only_beside_a_whole_last_month(store, add, days, is_taken):
    def months(data, year):
        return store("in.zarr", data, time=73).sel(time=year).resample(time="MS").mean()

    assert add(months(YEARS.isel(time=slice(days)), "2019"))
    assert add(months(YEARS, "2020")) == is_taken


def test_no_year_is_added_before_one_whose_first_window_was_cut_short(store, add):
    def means(data, year):
        return store("in.zarr", data, time=73).rolling(time=5).mean().sel(time=year)

    assert add(means(YEARS.sel(time="2020"), "2020"))
    assert not add(means(YEARS, "2019"))


@pytest.mark.parametrize(("days", "is_taken"), [(350, False), (365, True)])
def test_a_year_that_a_mask_has_picked_must_be_whole(store, add, days, is_taken):
    def total(data, year):
        t2m = store("in.zarr", data, time=73)
        return t2m.sel(time=t2m.time.dt.year == year).resample(time="YS").sum()

    assert add(total(YEARS.isel(time=slice(days)), 2019))
    assert add(total(YEARS, 2020)) == is_taken


WITHIN_A_YEAR = {
    "window": lambda year: year.rolling(time=5, center=True, min_periods=1).mean(),
    "weeks": lambda year: year.resample(time="7D").mean(),
    "anomaly": lambda year: year - year.mean("time"),
}


@pytest.mark.parametrize("request_", WITHIN_A_YEAR.values(), ids=WITHIN_A_YEAR)
def test_a_year_that_is_selected_first_needs_no_later_step(store, add, request_):
    assert add(request_(store("in.zarr", YEARS.sel(time="2019"), time=73).sel(time="2019")))
    assert add(request_(store("in.zarr", YEARS, time=73).sel(time="2020")))
