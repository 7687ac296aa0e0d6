"""An update notices lost input values, though its request makes numbers of missing ones."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather, write

DATA = weather(900, (4, 6), "2010-01-01")
DATA["t2m"] = DATA.t2m.fillna(280).where(DATA.lon > 0)
DATA["tmin"] = DATA.t2m - 8
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:All-NaN")


def yearly(array):
    return array.resample(time="YS")


def hot_days(data):
    return yearly(data.t2m > 290).sum()


def above_percentile(data):
    base = data.t2m.sel(time="2010").quantile(0.9, "time").drop_vars("quantile")
    return yearly(data.t2m > base).sum()


def both_maxima(data):
    def highest(t2m, tmin):
        return np.fmax(np.nanmax(t2m, -1), np.nanmax(tmin, -1))

    return gridshift.apply_ufunc(
        highest,
        data.t2m,
        data.tmin,
        input_core_dims=[["time"]] * 2,
        dask="parallelized",
        output_dtypes=["f4"],
    )


REQUESTS = {
    "comparison": hot_days,
    "fillna": lambda data: yearly(data.t2m.fillna(0)).mean(),
    "filled copy": lambda data: data.t2m.fillna(0),
    "where": lambda data: yearly(gridshift.where(data.t2m > 290, 1.0, 0.0)).sum(),
    "spell": lambda data: yearly(data.t2m > 285).longest_run(),
    "two variables": lambda data: yearly((data.tmin > 275) & (data.t2m > 290)).sum(),
    "percentile": above_percentile,
    "all years": lambda data: (data.t2m > 290).sum("time"),
    "climatology": lambda data: (data.t2m > 290).groupby("time.month").sum(),
    "monthly maxima": lambda data: yearly(data.t2m.resample(time="MS").max() > 300).sum(),
    "rolling": lambda data: yearly(data.t2m.rolling(time=5, min_periods=1).mean() > 283).sum(),
    "centred": lambda data: yearly(data.t2m.rolling(time=5, center=True).mean()).max() - 273,
    "function": both_maxima,
    "concat": lambda data: hot_days(
        gridshift.concat([data.isel(time=slice(200)), data.isel(time=slice(200, None))], "time")
    ),
    "formulas in concat": lambda data: yearly(
        gridshift.concat([data.t2m[:200] > 289, data.t2m[200:] > 290], "time")
    ).sum(),
    "members": lambda data: yearly(
        gridshift.concat([data.t2m.fillna(0), data.tmin], "member")
    ).mean(),
    "lag": lambda data: yearly((data.t2m > 290).shift(time=1)).sum(),
    "lag as an operand": lambda data: yearly((data.t2m > 290).shift(time=2) * data.tmin).sum(),
    "sorted concat": lambda data: yearly(
        gridshift.concat([data.t2m[200:] > 290, data.t2m[:200] > 289], "time").sortby("time")
    ).sum(),
}


def blanked(data, *where):
    data = data.copy(deep=True)
    data.t2m[where] = np.nan
    return data


class Result:
    """A result of `request`, whose source is written anew for each update."""

    def __init__(self, cluster, home, request, name="out", **encoding):
        self.path, self.source, self.request = home / name, home / "in", request
        self._cluster, self._encoding = cluster.location, encoding

    def write_source(self, data):
        own = {"chunks": (100, 2, 6)} | self._encoding
        encoding = dict.fromkeys(data, own)
        data.to_zarr(self.source, mode="w", encoding=encoding, write_empty_chunks=True)

    def update(self, data=None, **options):
        if data is not None:
            self.write_source(data)
        lazy = self.request(gridshift.source(self.source)).rename("out")
        return lazy.to_zarr(self.path, mode="update", cluster=self._cluster, **options).load()

    def check_refuses(self, data, match=""):
        before = gridshift.open(self.path).load()
        with pytest.raises(gridshift.GridshiftError, match=f"(?s)lose data.*{match}.*allow_loss="):
            self.update(data)
        xr.testing.assert_identical(gridshift.open(self.path), before)


@pytest.mark.parametrize("request_", REQUESTS.values(), ids=REQUESTS)
def test_growth_and_corrections_pass_and_one_lost_value_does_not(cluster, tmp_path, request_):
    result = Result(cluster, tmp_path, request_)
    result.update(DATA.isel(time=slice(761)))
    result.check_refuses(blanked(DATA, 740, 1, 1))
    result.update(blanked(DATA, slice(761, 770)).isel(time=slice(880)) + 1)
    result.check_refuses(blanked(DATA, slice(365, 730)))
    result.update(allow_loss=True)


def test_packed_values_are_counted_by_their_mask(cluster, tmp_path):
    packed = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280, "_FillValue": -9999}
    result = Result(cluster, tmp_path, hot_days, "out.icechunk", **packed)
    result.update(DATA)
    result.check_refuses(blanked(DATA, slice(400, 410), 0), "`t2m` had .* 50 are missing now")


def test_a_new_year_is_not_compared(cluster, tmp_path):
    result = Result(cluster, tmp_path, REQUESTS["rolling"])
    result.update(DATA.isel(time=slice(730)))
    assert result.update(blanked(DATA, slice(730, 800))).sizes["time"] == 3


def test_a_result_from_the_cache_has_the_count(cluster, tmp_path):
    first, second = (Result(cluster, tmp_path, hot_days, name) for name in ("first", "second"))
    first.update(DATA)
    second.update()
    second.update(DATA + 1)
    second.check_refuses(blanked(DATA, 400, 0), "5 are missing now")


@pytest.mark.parametrize("request_", [hot_days, lambda data: yearly(data.t2m).max() - 273])
def test_an_earlier_start_hides_no_loss(cluster, tmp_path, request_):
    result = Result(cluster, tmp_path, request_, "out.icechunk")
    result.update(DATA.isel(time=slice(400, 800)))
    result.check_refuses(blanked(DATA, 450, 1, 1), "1 are missing now")
    assert result.update(blanked(DATA, slice(380, 400))).sizes["time"] == 3


def test_other_places_hide_no_loss(cluster, tmp_path):
    result = Result(cluster, tmp_path, hot_days, "out.icechunk")
    result.update(DATA.isel(lat=slice(3)))
    result.check_refuses(blanked(DATA, slice(365, 730), 0), "no count of the same values")
    assert result.update(DATA.fillna(280)).sizes["lat"] == 4


def test_a_further_variable_leaves_the_others_as_they_are(cluster, tmp_path):
    source = gridshift.source(write(DATA, tmp_path / "in", {"time": 100}))
    for names in (["t2m"], ["t2m", "tmin"]):
        lazy = yearly(source[names] > 290).sum()
        result = lazy.to_zarr(tmp_path / "out", mode="update", cluster=cluster.location)
    assert result.t2m.equals(hot_days(DATA))


WITHOUT_COUNTS = {"comparison": hot_days, "offset": lambda data: yearly(data.t2m).max() - 273}
WITH_GAPS = WITHOUT_COUNTS | {"mean": lambda data: yearly(data.t2m).mean()}


@pytest.mark.parametrize("request_", WITH_GAPS.values(), ids=WITH_GAPS)
def test_filled_gaps_pass_and_hide_no_loss(cluster, tmp_path, request_):
    result, gappy = Result(cluster, tmp_path, request_), blanked(DATA, slice(400, 410))
    result.update(gappy.isel(time=slice(700)))
    result.check_refuses(blanked(DATA, slice(500, 510)), "gained others")
    result.check_refuses(blanked(DATA, slice(401, 411)).isel(time=slice(700)), "gained others")
    result.check_refuses(blanked(DATA, 500, 1, 1), "gained others")
    result.update(blanked(DATA, slice(402, 407), 1) + 1)
    result.update(DATA)


@pytest.mark.parametrize("request_", WITHOUT_COUNTS.values(), ids=WITHOUT_COUNTS)
def test_a_gap_that_moves_to_another_place_is_a_loss(cluster, tmp_path, request_):
    result = Result(cluster, tmp_path, request_)
    result.write_source(blanked(DATA, 400, 0))
    lazy = request_(gridshift.source(result.source)).rename("out")
    lazy.to_zarr(result.path, cluster=cluster.location)
    result.check_refuses(blanked(DATA, 400, 1), "gained others")


def test_other_places_hide_no_loss_from_a_result_without_counts(cluster, tmp_path):
    result = Result(cluster, tmp_path, WITHOUT_COUNTS["offset"], "out.icechunk")
    result.update(DATA.isel(lat=slice(3)))
    result.check_refuses(blanked(DATA, slice(400, 410), 0))
    assert result.update(DATA.fillna(280)).sizes["lat"] == 4


def test_a_formula_before_a_lead_hides_no_loss(cluster, tmp_path):
    result = Result(cluster, tmp_path, lambda data: yearly((data.t2m > 290).shift(time=-1)).sum())
    result.update(DATA.isel(time=slice(761)))
    result.check_refuses(blanked(DATA, 740, 1, 1))
    result.update(DATA + 1)


def test_the_growing_last_month_of_monthly_maxima_hides_no_loss(cluster, tmp_path):
    result = Result(cluster, tmp_path, REQUESTS["monthly maxima"])
    result.update(DATA.isel(time=slice(750)))
    result.check_refuses(blanked(DATA, 740, 1, 1), "1 are missing now")
    result.update(blanked(DATA, slice(750, 752)).isel(time=slice(755)))
    result.update(blanked(DATA, slice(750, 752)))


THREE_YEARS = xr.date_range("2010", "2012-12-31")
PADDED = {
    "comparison": lambda data: hot_days(data.reindex(time=THREE_YEARS)),
    "mean": lambda data: yearly(data.t2m.reindex(time=THREE_YEARS)).mean(),
    "repeated step": lambda data: hot_days(data.reindex(time=THREE_YEARS, method="ffill")),
}


@pytest.mark.parametrize("request_", PADDED.values(), ids=PADDED)
def test_steps_that_take_the_place_of_padding_hide_no_loss(cluster, tmp_path, request_):
    result = Result(cluster, tmp_path, request_)
    result.update(DATA.isel(time=slice(761)))
    result.check_refuses(blanked(DATA, 740, 1, 1))
    result.update(DATA + 1)


@pytest.mark.xfail(
    strict=True, raises=gridshift.GridshiftError, reason="the repeated last step is counted"
)
def test_the_step_that_a_lead_gains_may_have_gaps(cluster, tmp_path):
    result = Result(cluster, tmp_path, lambda data: yearly((data.t2m > 290).shift(time=-1)).sum())
    result.update(DATA.isel(time=slice(761)))
    result.update(blanked(DATA, 761, 1, 1))


@pytest.mark.xfail(strict=True, reason="a stage that groups no dates does not know its padding")
def test_steps_that_take_the_place_of_padding_hide_no_loss_from_a_filled_copy(cluster, tmp_path):
    result = Result(cluster, tmp_path, lambda data: data.t2m.reindex(time=THREE_YEARS).fillna(0))
    result.update(DATA.isel(time=slice(761)))
    result.check_refuses(blanked(DATA, 740, 1, 1))
