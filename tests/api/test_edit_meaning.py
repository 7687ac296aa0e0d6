"""New values mean what their store says that they mean, and nothing else in the store changes."""

import itertools

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import gridshift, tree_hashes
from support.data.archives import weather
from support.data.realistic import regional_model

DATA = weather(8, (3, 4))
YEAR = weather(365, (2, 2))
APPEND, AUTO = {"append_dim": "time"}, {"region": "auto"}
pytestmark = pytest.mark.filterwarnings("ignore")


class Store:
    def __init__(self, folder, cluster):
        self.path, self._cluster, self._numbers = folder / "out.zarr", cluster, itertools.count()
        self._folder = folder

    def lazy(self, data, encoding=None, **options):
        """`data` from a NetCDF file."""
        data.to_netcdf(path := self._folder / f"{next(self._numbers)}.nc", encoding=encoding)
        return gs.source(path, **options)

    def write(self, data, **how):
        data = self.lazy(data) if isinstance(data, xr.Dataset) else data
        return data.to_zarr(self.path, cluster=self._cluster.location, **how)

    def refuses(self, message, data, **how):
        before = tree_hashes(self.path)
        with pytest.raises(gs.RequestRefused, match=message):
            self.write(data, **how)
        assert tree_hashes(self.path) == before

    def read(self):
        return xr.load_dataset(self.path, engine="zarr")


@pytest.fixture
def store(tmp_path, cluster):
    return Store(tmp_path, cluster)


def early(data=DATA):
    return data.isel(time=slice(4))


def late(data=DATA):
    return data.isel(time=slice(4, None))


def with_attrs(name, data=DATA, **attrs):
    data = data.copy(deep=True)
    data[name].attrs.update(attrs)
    return data


def projected(meridian, name="crs"):
    attrs = {"grid_mapping_name": "transverse_mercator", "longitude_of_central_meridian": meridian}
    return with_attrs("t2m", grid_mapping=name).assign({name: ((), 0, attrs)})


@pytest.mark.parametrize(
    ("name", "key", "stored", "new"),
    [
        ("t2m", "standard_name", "air_temperature", "dew_point_temperature"),
        ("t2m", "flag_meanings", "land sea", "sea land"),
        ("t2m", "height_m", 2, 10),
        ("t2m", "reference_period", "1961-1990", "1991-2020"),
        ("t2m", "cell_methods", "time: mean", "time: mean time: maximum"),
        ("t2m", "cell_methods", "area: time: mean", "area: time: mean time: sum"),
        ("lat", "units", "m", "km"),
        ("lat", "positive", "up", "down"),
    ],
)
def test_an_attribute_that_contradicts_the_store_is_refused(store, name, key, stored, new):
    early(with_attrs(name, **{key: stored})).to_zarr(store.path)
    store.refuses(repr(new), late(with_attrs(name, **{key: new})), **APPEND)


def test_attributes_that_differ_from_file_to_file_are_no_obstacle(store):
    def file(number, methods, degrees):
        texts = dict.fromkeys(("history", "long_name", "creation_date", "GRIB_dataDate"), number)
        attrs = {"actual_range": [number, 9], "cell_methods": methods, "height": np.float32(0.1)}
        return with_attrs("lat", with_attrs("t2m", **texts, **attrs), units=degrees)

    early(file(1, "area: time: mean", "degrees_north")).to_zarr(store.path)
    store.write(late(file(2, "area: time: mean time: mean", "degree_N")), **APPEND)
    xr.testing.assert_equal(store.read(), DATA)


@pytest.mark.parametrize("name", ["crs", "spatial_ref"])
def test_only_the_projection_of_the_store_is_accepted_under_any_name(store, name):
    early(projected(9.0)).to_zarr(store.path)
    store.refuses("central_meridian", late(projected(15.0, name)), **APPEND)
    store.refuses("central_meridian", early(projected(15.0, name)), **AUTO)
    store.write(late(projected(9.0, name)), **APPEND)
    xr.testing.assert_equal(store.read(), projected(9.0))


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_variable_does_not_replace_a_group(store, zarr_format):
    DATA.to_zarr(store.path, group="t2m", zarr_format=zarr_format)
    store.refuses("has a group 't2m'", DATA, mode="a")


def test_a_variable_does_not_hide_the_groups_of_a_result(store):
    daily = store.lazy(YEAR).t2m
    store.write(gs.Dataset({freq: daily.resample(time=freq).max() for freq in ("MS", "YS")}))
    store.refuses("in groups", daily, mode="a")


@pytest.mark.parametrize("how", [AUTO, {"region": {"time": "auto"}}, {"mode": "r+"}], ids=str)
@pytest.mark.parametrize("assign", [xr.Dataset.assign, xr.Dataset.assign_coords])
def test_a_region_moves_no_station_of_another_variable(store, how, assign):
    DATA.assign(pr=DATA.t2m).assign_coords(height=("lat", [1.0, 2, 3])).to_zarr(store.path)
    moved = assign(DATA, height=("lat", [3.0, 2, 1]))
    store.refuses("height has other values", moved, **how)


@pytest.mark.parametrize("bounds", ["time_bounds", "time_bnds", None])
def test_a_year_does_not_replace_its_january(store, bounds):
    daily, months = store.lazy(YEAR).t2m, YEAR.resample(time="MS").max()
    if bounds:
        edges = xr.date_range("2019", periods=13, freq="MS").values
        months[bounds] = ("time", "nv"), np.stack([edges[:-1], edges[1:]], 1)
        months.time.attrs["bounds"], months.time.encoding["units"] = bounds, "days since 2019-01-01"
    months.assign(t2m=months.t2m * 0).to_zarr(store.path)
    store.refuses("has other values|also cover", daily.resample(time="YS").max(), **AUTO)
    for part in (slice("2019-01", "2019-02"), slice("2019-03", None)):
        store.write(daily.sel(time=part).resample(time="MS").max(), **AUTO)
    xr.testing.assert_equal(store.read(), months)


@pytest.mark.parametrize(
    "coding", [{"dtype": "f4"}, {"dtype": "i4", "scale_factor": 0.03}], ids=str
)
def test_a_label_that_the_store_rounds_is_appended_once(store, coding):
    years = DATA.assign_coords(time=2020 + np.arange(8) / 10)
    early(years).to_zarr(store.path, encoding={"time": coding})
    store.write(years.isel(time=[6]), **APPEND)
    store.refuses("repeat the label", years.isel(time=[6]), **APPEND)


def test_a_count_that_statistics_share_changes_only_with_all_of_them(store):
    whole, masked = (
        store.lazy(data).t2m.resample(time="MS")
        for data in (YEAR, YEAR.where(YEAR.time.dt.day > 20))
    )
    store.write(whole.agg(["mean", "max"]))
    store.refuses("t2m_count has other values", masked.mean().rename("t2m_mean"), **AUTO)
    store.refuses("t2m_count has other values", masked.agg(["min", "sum"]), mode="a")
    store.refuses("t2m_count", masked.mean().rename("t2m_mean"), compact=True, **AUTO)
    store.write(whole.mean().rename("t2m_mean"), **AUTO)
    store.write(masked.agg(["mean", "max"]), mode="r+")
    assert store.read().t2m_count.max() == 11


@pytest.mark.parametrize("is_ours", [False, True])
def test_a_new_coordinate_is_added_or_refused(store, is_ours):
    store.write(DATA) if is_ours else DATA.to_zarr(store.path)
    new = DATA.assign_coords(height=("lat", [120.0, 340, 560]))
    store.refuses("no coordinate 'height'", new, mode="r+")
    xr.testing.assert_equal(store.write(new, mode="a"), new)
    xr.testing.assert_equal(store.read(), new)


def test_flagged_values_do_not_become_data(store):
    flagged = with_attrs("t2m", valid_range=[150.0, 350.0])
    flagged.t2m[5, 0, 0] = -9999
    early().to_zarr(store.path)
    with pytest.raises(gs.GridshiftError, match="-9999"):
        store.write(late(flagged), **APPEND)
    store.write(store.lazy(late(flagged), valid_range="apply"), **APPEND)
    xr.testing.assert_equal(store.read(), flagged.where(flagged > 0))


def test_a_range_that_the_values_of_the_store_ignore_is_no_obstacle(store):
    early(with_attrs("t2m", valid_range=[7500, 65535])).to_zarr(store.path)
    xr.testing.assert_equal(store.write(late(), **APPEND), DATA)


def test_an_append_does_not_give_its_level_to_the_earlier_steps(store):
    early().to_zarr(store.path)
    store.refuses("no coordinate 'level'", late().assign_coords(level=500), **APPEND)


def test_data_does_not_become_flagged(store):
    early(with_attrs("t2m", valid_max=350.0)).to_zarr(store.path)
    store.refuses("valid_max", late(DATA + 100), **APPEND)
    store.write(late(), **APPEND)
    xr.testing.assert_equal(store.read(), DATA)


@pytest.mark.parametrize(
    ("codec", "spoilt"),
    [
        (numcodecs.FixedScaleOffset(280, 100, "f4", "i2"), 700),
        (numcodecs.FixedScaleOffset(280, 100, "f4", "i2"), np.nan),
        (numcodecs.AsType("f2", "f4"), 1e6),
        (numcodecs.Delta("f4"), np.nan),
        (numcodecs.BitRound(10), None),
        (numcodecs.Quantize(1, "f4"), None),
    ],
    ids=str,
)
def test_filters_may_round_a_value_and_not_spoil_it(store, codec, spoilt):
    data = DATA.fillna(280)
    encoding = {"t2m": {"filters": [codec], "chunks": (8, 3, 4)}}
    data.to_zarr(store.path, zarr_format=2, encoding=encoding)
    if spoilt is not None:
        store.refuses("cannot hold t2m", early(data.where(data.lat != 0, spoilt)), **AUTO)
    store.write(early(data + 1), **AUTO)
    xr.testing.assert_allclose(early(store.read()), early(data + 1), atol=0.2)


def test_text_of_netcdf_equals_the_bytes_that_xarray_has_stored(store):
    names = np.array([b"Abisko", b"Kiruna", "Luleå".encode()])
    data = DATA.assign_coords(lat=names, kind=np.array(b"sea_ice"))
    early(data).isel(lat=slice(2)).to_zarr(store.path)
    store.write(late(data).isel(lat=slice(2)), **APPEND)
    store.refuses("repeat the label", data.isel(lat=[1]), append_dim="lat")
    store.write(data.isel(lat=[2]), append_dim="lat")
    xr.testing.assert_equal(store.read(), data)


def test_a_store_with_two_marks_for_missing_values_takes_computed_ones(store):
    source = store.lazy(DATA, {"t2m": {"missing_value": np.float32(1e20), "_FillValue": None}})
    store.write(early(source))
    store.write(late(source) * 1, same_units=True, **APPEND)
    xr.testing.assert_equal(store.read(), DATA)


def test_durations_get_the_units_of_the_store(store):
    data = DATA.isel(time=slice(5)).assign_coords(time=np.arange(5) * np.timedelta64(12, "h"))
    early(data).to_zarr(store.path)
    store.write(late(data), **APPEND)
    xr.testing.assert_equal(store.read(), data)


def test_dates_of_another_calendar_may_have_gaps(store):
    data = weather(730, (2, 2), calendar="noleap")
    data.t2m[:, :, 0] = np.nan

    def hottest(row, since):
        part = store.lazy(data.isel(lat=[row]), {"time": {"units": f"days since {since}-01-01"}})
        return part.t2m.idxmax("time")

    store.write(hottest(0, 2000))
    stored = store.write(hottest(1, 2019), append_dim="lat").t2m
    xr.testing.assert_equal(stored.compute(), data.t2m.idxmax("time"))
    gridshift("verify", store.path)


@pytest.mark.parametrize("start", ["1674", "2258"])
def test_appends_cross_the_ends_of_numpys_dates(store, start):
    data = weather(12, (2, 2), start, "YS", use_cftime=True)
    store.write(early(data))
    for steps in (slice(4, 8), slice(8, 12)):
        store.write(data.isel(time=steps) * 0, **APPEND)
    for steps in (slice(0, 4), slice(4, 12)):
        store.write(data.isel(time=steps), **AUTO)
    xr.testing.assert_equal(store.read(), data)


def test_an_earlier_date_does_not_follow_the_only_one(store):
    DATA.isel(time=[3]).to_zarr(store.path)
    store.refuses("out of order", DATA.isel(time=[2]), **APPEND)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_every_edit_fits_the_store_that_xarray_has_made_of_the_same_file(store, zarr_format):
    source = store.lazy(regional_model())
    data = xr.load_dataset(store.path.with_name("0.nc"))
    early(data).to_zarr(store.path, zarr_format=zarr_format)
    store.write(late(source), **APPEND)
    store.write(source.isel(time=slice(2, 7), rlat=slice(1, 3)), **AUTO)
    store.write(early(source.packed) * 1, region={"time": slice(4)}, same_units=True)
    for mode in ("r+", "a", "a-"):
        store.write(source, mode=mode, same_units=True)
    xr.testing.assert_equal(store.read(), data)


def celsius(values, **_):
    return values - 273.15


WITHOUT_UNITS = {
    "arithmetic": celsius,
    "anomaly": lambda t: t - t.mean("time"),
    "comparison": lambda t: t > 280,
    "apply_ufunc": lambda t: gs.apply_ufunc(lambda x: np.minimum(celsius(x), 30), t),
    "map_blocks": lambda t: t.map_blocks(celsius, template=t),
    "reduce": lambda t: t.expand_dims("one").reduce(lambda x, axis: celsius(x[0]), "one"),
    "concat": lambda t: gs.concat([t[:2], celsius(t[2:])], "time"),
    "combine_first": lambda t: t[:2].combine_first(celsius(t[2:])),
}


@pytest.mark.parametrize("step", WITHOUT_UNITS)
def test_values_whose_units_may_have_changed_do_not_join_a_store(store, step):
    early().to_zarr(store.path)
    changed = WITHOUT_UNITS[step](store.lazy(late()).t2m)
    store.refuses("t2m has no units, and in the store it is in 'K'", changed, **APPEND)


@pytest.mark.parametrize("how", [APPEND, AUTO, {"mode": "a"}, {"mode": "r+"}], ids=str)
@pytest.mark.parametrize(("stored", "new"), [("K", None), (None, "1"), (None, None), ("", "")])
def test_an_edit_needs_units_on_both_sides_or_the_users_word(store, how, stored, new):
    def in_units(data, units):
        return data.drop_attrs() if units is None else with_attrs("t2m", data, units=units)

    in_units(early(), stored).to_zarr(store.path)
    values = in_units(late() if how is APPEND else early() + 1, new)
    store.refuses("same_units=True", values, **how)
    written = store.write(values, same_units=True, **how)
    xr.testing.assert_equal(written.sel(time=values.time), values)
    assert written.t2m.attrs.get("units") == stored


@pytest.mark.parametrize("units", [None, " "])
def test_empty_units_state_nothing_and_text_is_no_word(store, units):
    with_attrs("t2m", early(), units=units).to_zarr(store.path)
    values = store.lazy(late()).t2m.assign_attrs(units=units)
    store.refuses("has no units", values, **APPEND)
    store.refuses("True or False", values, same_units="False", **APPEND)


def test_stated_units_settle_an_edit_and_are_never_overruled(store):
    store.write(celsius(store.lazy(early()).t2m).assign_attrs(units="degC"))
    store.refuses("is in 'K'", late(), same_units=True, **APPEND)
    stored = store.write(celsius(store.lazy(late()).t2m).assign_attrs(units="degC"), **APPEND)
    xr.testing.assert_allclose(stored.t2m, celsius(DATA.t2m))


@pytest.mark.parametrize("blank", [np.nan, 0])
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_store_that_looks_blank_is_given_no_units(store, blank, zarr_format):
    xr.full_like(early(), blank).drop_attrs().to_zarr(store.path, zarr_format=zarr_format)
    store.refuses("in the store it has no units", late(), **APPEND)
    store.refuses("in the store it has no units", DATA.isel(time=[1]), **AUTO)
    assert "units" not in store.write(early(), same_units=True, **AUTO).t2m.attrs


def test_an_append_may_bring_the_stores_own_mask_without_units(store):
    data = DATA.assign(land=("lat", [0.0, 0.5, 1.0]))
    early(data).to_zarr(store.path)
    store.refuses("land has no units", late(data.assign(land=data.land * 100)), **APPEND)
    xr.testing.assert_equal(store.write(late(data), **APPEND), data)


def test_booleans_and_new_variables_need_no_units(store):
    store.write(store.lazy(early()) > 280)
    store.refuses("has no units", store.lazy(late()) * 1, **APPEND)
    store.write(store.lazy(late()) > 280, **APPEND)
    stored = store.write(celsius(store.lazy(DATA).t2m).rename("other"), mode="a")
    xr.testing.assert_equal(stored.t2m, DATA.t2m > 280)


@pytest.mark.parametrize(
    ("attrs", "encoding"),
    [
        ({"valid_min": np.int16(0)}, {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -999}),
        ({"valid_range": np.float32([0, 400])}, {"_FillValue": np.float32(-9.96921e36)}),
    ],
)
def test_a_missing_value_need_not_lie_in_the_valid_range(store, attrs, encoding):
    data = with_attrs("t2m", DATA.clip(max=300), **attrs)
    data.t2m[:, 0, 0] = np.nan
    early(data).to_zarr(store.path, encoding={"t2m": encoding})
    stored = store.write(store.lazy(late(data).drop_attrs()) + 0, same_units=True, **APPEND)
    xr.testing.assert_allclose(stored.t2m, data.t2m, atol=0.01)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("group", ["daily", "model/daily"])
def test_an_edit_of_a_group_is_seen_from_its_consolidated_root(store, zarr_format, group):
    root = store.path
    early().to_zarr(root, group=group, zarr_format=zarr_format, consolidated=False)
    store.path = root / group
    store.write(store.lazy(DATA).isel(time=[4]), **APPEND)
    zarr.consolidate_metadata(root)
    store.write(store.lazy(DATA).isel(time=[5]), **APPEND)
    store.write(other := DATA.isel(time=slice(6)).rename(t2m="other"), mode="a")
    seen = xr.open_zarr(root, group=group, consolidated=True)
    xr.testing.assert_equal(seen, DATA.isel(time=slice(6)).merge(other))


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_an_append_leaves_out_no_group_that_inherits_its_labels(store, zarr_format):
    flags = early().rename(t2m="flag")
    xr.DataTree.from_dict({"/": early(), "/a/qc": flags}).to_zarr(
        store.path, zarr_format=zarr_format
    )
    store.refuses("a/qc/flag", late(), **APPEND)
    store.write(early() + 1, **AUTO)
    flags.to_zarr(store.path, group="a/qc", mode="a", zarr_format=zarr_format)
    store.refuses("a/qc", late(), **APPEND)
    late().rename(t2m="flag").to_zarr(store.path, group="a/qc", **APPEND)
    store.write(late(), **APPEND)
    assert xr.open_datatree(store.path, engine="zarr")["a/qc"].sizes["time"] == 8


@pytest.mark.parametrize("case", ["new variable", "no labels", "copied labels"])
def test_an_edit_of_the_root_leaves_a_tree_aligned(store, case):
    data = DATA.drop_vars("time") if case == "no labels" else DATA
    (xr.Dataset() if case == "new variable" else early(data)).to_zarr(store.path)
    early(data).rename(t2m="flag").to_zarr(store.path, group="qc", mode="a")
    store.refuses("'/qc'", late(data), **({"mode": "a"} if case == "new variable" else APPEND))
    store.write(early(data).rename(t2m="other"), mode="a")
    xr.open_datatree(store.path, engine="zarr")


def test_groups_that_are_no_tree_or_have_other_dimensions_are_no_obstacle(store):
    early().to_zarr(store.path)
    early().isel(time=0).to_zarr(store.path, group="static", mode="a")
    store.write(DATA.isel(time=[4]), **APPEND)
    DATA.isel(time=slice(5)).to_zarr(store.path, group="copy", mode="a")
    DATA.isel(time=[0]).to_zarr(store.path, group="monthly", mode="a")
    xr.testing.assert_equal(store.write(DATA.isel(time=slice(5, 8)), **APPEND), DATA)


@pytest.mark.parametrize("labels", [DATA.time.values, list("abcdefgh")], ids=["dates", "names"])
def test_auxiliary_labels_tell_the_place_along_a_dimension_without_an_index(store, labels):
    (data := DATA.drop_vars("time").assign_coords(label=("time", labels))).to_zarr(store.path)
    store.refuses("label has other values", late(data), region={"time": slice(4)})
    store.write(late(data), region={"time": slice(4, 8)})
    if data.label.dtype.kind == "M":
        store.refuses("repeat the label", late(data), **APPEND)
        store.write(data.assign_coords(label=data.label + np.timedelta64(8, "D")), **APPEND)


def test_an_append_repeats_no_auxiliary_date(store):
    data = DATA.drop_vars("time").assign_coords(label=("time", DATA.time.values))
    early(data).to_zarr(store.path)
    store.refuses("repeat the label", data.isel(time=slice(3, 8)), **APPEND)


def dated(**others):
    labels = {"label": DATA.time.values, **others}
    return DATA.drop_vars("time").assign_coords({name: ("time", it) for name, it in labels.items()})


@pytest.mark.parametrize(
    "data",
    [dated(), dated(end=DATA.time.values + np.timedelta64(1, "D"))],
    ids=["alone", "two dates"],
)
@pytest.mark.parametrize(
    ("stored", "new"), [([4, 5], [0, 1]), ([0], [0]), ([0, 1], [1, 2]), ([0, 1], [3, 2])], ids=str
)
def test_auxiliary_dates_are_appended_in_order(store, data, stored, new):
    data.isel(time=stored).to_zarr(store.path)
    store.refuses("label", data.isel(time=new), **APPEND)
    store.write(data.isel(time=[6, 7]), **APPEND)
    store.write(data.isel(time=new).assign_attrs(featureType="point"), **APPEND)


@pytest.mark.parametrize("other", [list("abcdefgh"), np.arange(8), [1] * 4 + [2] * 4], ids=str)
def test_a_further_coordinate_tells_apart_elements_with_one_date(store, other):
    data = dated(label=np.tile(early().time.values, 2), other=other)
    early(data).to_zarr(store.path)
    store.refuses("repeat the label", early(data), **APPEND)
    xr.testing.assert_equal(store.write(late(data), **APPEND), data)


def test_a_count_of_the_steps_does_not_tell_them_apart(store):
    (data := dated(step=np.arange(8))).isel(time=slice(2, 6)).to_zarr(store.path)
    for steps in ([0, 1], [5, 6], [7, 6]):
        store.refuses("label", data.isel(time=steps), **APPEND)
    store.write(data.isel(time=[6, 7]), **APPEND)


@pytest.mark.parametrize("has_time", [False, True])
def test_stations_may_be_appended_in_any_order_of_their_dates(store, has_time):
    data = DATA.drop_vars("lat").assign_coords(since=("lat", DATA.time.values[[1, 2, 0]]))
    if not has_time:
        data = data.isel(time=0, drop=True).assign_coords(number=("lat", [384, 865, 637]))
    data.isel(lat=[0, 1]).to_zarr(store.path)
    xr.testing.assert_equal(store.write(data.isel(lat=[2]), append_dim="lat"), data)


def test_forecasts_may_overlap(store):
    data = dated(label=DATA.time.values[[0, 1, 2, 3, 1, 2, 3, 4]], lead=[0, 24, 48, 72] * 2)
    early(data).to_zarr(store.path)
    xr.testing.assert_equal(store.write(late(data), **APPEND), data)


def test_a_region_fills_the_coordinates_of_a_template(store):
    data = DATA.drop_vars(["lat", "lon"])
    data = data.assign_coords(height=data.t2m[0].drop_vars("time").fillna(0))
    data.chunk(lat=1).to_zarr(store.path, compute=False)
    for row in range(3):
        store.write(data.isel(lat=[row]), region={"lat": slice(row, row + 1)})
    xr.testing.assert_equal(store.read(), data)


def test_a_region_and_an_append_by_a_link_are_seen_from_a_consolidated_root(store):
    early().to_zarr(root := store.path, group="daily")
    (link := root.with_name("link.zarr")).symlink_to(root / "daily")
    store.path = link
    store.write(early() + 1, **AUTO)
    xr.testing.assert_equal(xr.open_zarr(root, group="daily"), early() + 1)
    store.write(late() + 1, **APPEND)
    xr.testing.assert_equal(xr.open_zarr(root, group="daily"), DATA + 1)


def test_an_update_of_a_group_is_seen_from_its_consolidated_root(store):
    root, source = store.path, store.lazy(DATA)
    zarr.create_group(root)
    store.path = root / "daily"
    store.write(early(source), mode="update")
    zarr.consolidate_metadata(root)
    store.write(source, mode="update")
    assert xr.open_zarr(root, group="daily").sizes["time"] == 8


@pytest.mark.parametrize("sides", [("m", None), (None, "m")])
def test_an_auxiliary_coordinate_states_its_units_on_both_sides_or_on_neither(store, sides):
    def with_depth(data, units):
        return data.assign_coords(depth=("time", np.arange(4.0), {"units": units} if units else {}))

    store.write(with_depth(early(), sides[0]))
    store.refuses("depth .* no units", with_depth(late(), sides[1]), **APPEND)
    assert store.write(with_depth(late(), sides[0]), **APPEND).sizes["time"] == 8
