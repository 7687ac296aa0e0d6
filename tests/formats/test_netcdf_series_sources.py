"""The files of one `NAME_{year}.nc` hold one computation, of one data set."""

import shutil

import pytest

import gridshift
from support.data.archives import weather, write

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
        try:
            return bool(
                result.to_netcdf(tmp_path / "p_{year}.nc", cluster=cluster.location, **options)
            )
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


@pytest.mark.xfail(reason="a file records nothing of its inputs", raises=AssertionError)
def test_other_data_with_the_same_attributes_add_no_year(store, add):
    add(store("in.zarr", YEARS, time=100).sel(time="2019"))
    assert not add(store("in.zarr", YEARS + 10, time=100).sel(time="2020"))


@pytest.mark.xfail(reason="only the first source's attributes count", raises=AssertionError)
def test_another_model_as_the_second_operand_adds_no_year(store, add):
    observed = store("observed.zarr", YEARS, time=100)

    def bias(year, model):
        return (observed - store("in.zarr", YEARS.assign_attrs(source_id=model))).sel(time=year)

    add(bias("2019", "A"))
    assert not add(bias("2020", "B"))


@pytest.mark.xfail(reason="a computed baseline is named by its chunks", raises=AssertionError)
def test_a_base_period_that_was_corrected_and_rechunked_adds_no_year(store, add):
    def anomalies(year, t2m):
        return t2m.sel(time=year) - t2m.sel(time="2019").mean("time")

    add(anomalies("2020", store("in.zarr", YEARS, time=100)))
    assert not add(anomalies("2021", store("in.zarr", YEARS + 1, time=50)))
