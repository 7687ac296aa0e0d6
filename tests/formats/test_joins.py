"""Files and stores are joined along whatever they differ in, but for harmless differences."""

import contextlib
import itertools
import os

import numpy as np
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift
from support.data.archives import weather
from support.data.netcdf import packed, write_file, write_files

pytestmark = pytest.mark.filterwarnings("ignore")

DATA = weather(12, (5, 4), "2020-01-30", "6h")
EARLY, LATE = DATA.isel(time=slice(4)), DATA.isel(time=slice(4, None))
LEVELS = xr.DataArray([9, 6, 3, 0], {"level": ("level", [1e3, 850, 500, 0.1], {"units": "hPa"})})
MEMBERS = xr.DataArray([0, 20], {"number": [0, 1]})
CUBE = (DATA + LEVELS + MEMBERS).astype("f4").transpose("time", "level", ...)

CUTS = {
    "time": [
        [slice(None)],
        [slice(5), slice(5, None)],
        [slice(7), slice(4, None)],
        [slice(hour, None, 4) for hour in range(4)],
    ],
    "level": [[slice(None)], [0, 1, 2, 3], [[0, 2], [3, 1]], [[0], [1, 2, 3]]],
    "number": [[slice(None)], [0, 1], [[0], [1]]],
    "lat": [[slice(None)], [slice(2), slice(2, None)]],
}


def joined(cluster, source):
    return gridshift.source(source).compute(cluster=cluster.location)


def refusal(cluster, home, *files) -> str:
    return cluster.run(write_files(home / "in", files), home / "out", status=2)["error"]


@settings(max_examples=int(os.environ.get("GRIDSHIFT_EXAMPLES", 12)))
@given(st.data())
def test_a_dataset_that_was_cut_anyhow_comes_back(tmp_path_factory, cluster, draws):
    draw, home = draws.draw, tmp_path_factory.mktemp("cut")
    dims = draw(st.lists(st.sampled_from(list(CUTS)), min_size=1, max_size=3, unique=True))
    boxes = list(itertools.product(*(draw(st.sampled_from(CUTS[dim])) for dim in dims)))
    suffix = draw(st.sampled_from(["nc", "zarr"]))
    for number, box in enumerate(draw(st.permutations(boxes))):
        part = CUBE.isel(dict(zip(dims, box, strict=True)))
        part["t2m"] = part["t2m"].assign_attrs(cell_methods="time: point")
        chunks = [draw(st.integers(min(size, 2), size)) for size in part["t2m"].shape]
        packing = draw(st.sampled_from([{}, {}, packed(part)]))
        if suffix == "nc":
            write_file(part, home / f"{number}.nc", chunksizes=chunks, zlib=True, **packing)
        else:
            encoding = {"t2m": {"chunks": chunks} | packing}
            part.to_zarr(home / f"{number}.zarr", encoding=encoding, write_empty_chunks=True)
    t2m = gridshift.source(home / f"*.{suffix}")["t2m"]
    for request in (lambda x: x, lambda x: x.sel(level=[500, 850]).resample(time="D").max()):
        expected, found = request(CUBE["t2m"]), request(t2m).compute(cluster=cluster.location)
        found = found.sortby("level").transpose(*expected.dims)
        xr.testing.assert_allclose(found, expected.sortby("level"), atol=0.01)


def test_one_year_has_a_file_for_each_level_and_the_next_one_for_all(tmp_path, cluster):
    early = [CUBE.isel(time=slice(4), level=[at]) for at in range(4)]
    folder = write_files(tmp_path / "in", [*early, CUBE.isel(time=slice(4, None))])
    xr.testing.assert_equal(joined(cluster, folder), CUBE)


def test_a_list_of_stores_with_their_own_epochs_and_a_land_mask(tmp_path, cluster):
    data = DATA.assign(land=DATA["t2m"][0].drop_vars("time"))
    data["time_bnds"] = data["time"] + xr.DataArray(np.array([0, 6], "m8[h]"), dims="bnds")
    data["time"].attrs["bounds"] = "time_bnds"
    stores = [tmp_path / "b/one", tmp_path / "a/other"]
    for store, steps in zip(stores, [slice(4), slice(4, None)], strict=True):
        part = data.isel(time=steps)
        part["time"].encoding["units"] = f"hours since {part['time'].values[0].astype('M8[D]')}"
        part.to_zarr(store)
    source = gridshift.source(stores)
    np.testing.assert_array_equal(source["time_bnds"], data["time_bnds"])
    xr.testing.assert_equal(joined(cluster, stores)[["t2m", "land"]], data[["t2m", "land"]])

    part.assign(land=part["land"] + 1).to_zarr(stores[1], mode="w")
    with pytest.raises(gridshift.RequestRefused, match=r"land in .* different values"):
        joined(cluster, stores)
    with pytest.raises(gridshift.RequestRefused, match="absent"):
        gridshift.source([*stores, tmp_path / "b/absent"])


HOLES = {
    "has time 2020-01-31": [CUBE.isel(level=0), CUBE.isel(level=1, time=slice(4))],
    "differ in number": [
        CUBE.isel(level=0, number=0),
        CUBE.isel(level=1, number=1),
        CUBE.isel(level=0, number=1),
    ],
    "some labels in common": [CUBE.isel(level=[0, 1]), CUBE.isel(level=[1, 2])],
    "not of one frequency": [DATA, weather(2, (5, 4), "2020-01-30 03:00")],
    "differ in lat": [DATA.isel(lat=[0, 2]), DATA.isel(lat=[1, 3])],
}


@pytest.mark.parametrize("problem", HOLES)
def test_files_that_make_no_whole_array_are_refused(tmp_path, cluster, problem):
    assert problem in refusal(cluster, tmp_path, *HOLES[problem])


def test_means_of_the_same_days_do_not_alternate(tmp_path, cluster):
    def daily(hour: int):
        data = weather(3, start=f"2020-01-01 {hour:02}:00")
        ends = xr.DataArray(np.array([-hour, 24 - hour], "m8[h]"), dims="bnds")
        data["time"].attrs["bounds"] = "time_bnds"
        data["time"].encoding["units"] = "hours since 2020-01-01"
        return data.assign(time_bnds=(data["time"] + ends).drop_attrs(deep=False))

    assert "cover the same period" in refusal(cluster, tmp_path, daily(0), daily(12))
    days = [daily(hour).isel(time=[day]) for hour in (0, 12) for day in range(3)]
    assert joined(cluster, write_files(tmp_path / "one set", days[:3])).sizes["time"] == 3
    with pytest.raises(gridshift.RequestRefused, match="cover the same period"):
        joined(cluster, write_files(tmp_path / "both", days))


@pytest.mark.parametrize(
    ("methods", "status"), [("time: sum", 2), ("area: time: mean", 2), ("time: point lat: mean", 0)]
)
def test_means_without_bounds_do_not_alternate(tmp_path, cluster, methods, status):
    days = [weather(3, start=f"2020-01-01 {hour}:00") for hour in ("00", "12")]
    files = [data.assign(t2m=data["t2m"].assign_attrs(cell_methods=methods)) for data in days]
    cluster.run(write_files(tmp_path / "in", files), tmp_path / "out", status=status)


@pytest.mark.parametrize(
    ("step", "shift", "time", "attributes", "is_joined"),
    [
        ("MS", 14 * 24, "time", {}, False),
        ("MS", 14 * 24, "valid_time", {}, False),
        ("D", 12, "time", {}, False),
        ("D", 12, "valid_time", {}, False),
        ("D", 12, "time", {"GRIB_stepType": "instant"}, False),
        ("D", 12, "valid_time", {"cell_methods": "valid_time: point"}, True),
    ],
)
def test_files_alternate_only_if_they_say_that_they_hold_instants(
    tmp_path, cluster, step, shift, time, attributes, is_joined
):
    first = weather(5, (2, 3), "2020-01-01", step)["t2m"].assign_attrs(attributes)
    second = (first + 1).assign_coords(time=first["time"] + np.timedelta64(shift, "h"))
    files = [array.to_dataset().rename(time=time) for array in (first, second)]
    folder, expected = write_files(tmp_path / "in", files), xr.concat(files, time).sortby(time)
    if not is_joined:  # Daily means of ERA5 keep the metadata of its downloads for 00 and 12 UTC.
        with pytest.raises(gridshift.RequestRefused, match=r"(?s)same periods.*time_overlaps"):
            joined(cluster, folder)
    source = gridshift.source(folder, time_overlaps="error" if is_joined else "allow")
    xr.testing.assert_equal(source.compute(cluster=cluster.location), expected)
    sets = [gridshift.source(path) for path in sorted(folder.iterdir())]
    found = gridshift.concat(sets, time).sortby(time).compute(cluster=cluster.location)
    xr.testing.assert_equal(found, expected)


def test_other_names_for_the_sides_of_a_square_are_not_guessed(tmp_path, cluster):
    early, late = (
        data.isel(lat=slice(4)).assign_coords(lat=np.arange(4.0), lon=np.arange(4.0))
        for data in (EARLY, LATE)
    )
    late = late.transpose("time", "lon", "lat").rename(lon="x", lat="y")
    assert "their dimensions are" in refusal(cluster, tmp_path, early, late)


LATITUDES = np.array([-60.1, -30.7, 0, 30.7, 60.1])


@pytest.mark.parametrize(
    "later", [np.nextafter(LATITUDES, 99), LATITUDES.astype("f4"), LATITUDES + 1e-14]
)
def test_labels_may_differ_by_rounding(tmp_path, cluster, later):
    files = [LATE.assign_coords(lat=later), EARLY.assign_coords(lat=LATITUDES)]
    found = joined(cluster, write_files(tmp_path / "in", files))
    xr.testing.assert_equal(found, DATA.assign_coords(lat=LATITUDES))


@pytest.mark.parametrize(
    ("labels", "shift"),
    [(LATITUDES, 1e-3), (6.5e6 + np.arange(5.0), 0.5), (1e8 + 1e4 * np.arange(5), 1)],
    ids=["degrees", "metres", "stations"],
)
def test_a_grid_that_is_shifted_a_little_is_refused(tmp_path, cluster, labels, shift):
    files = EARLY.assign_coords(lat=labels), LATE.assign_coords(lat=labels + shift)
    assert "differ in lat" in refusal(cluster, tmp_path, *files)


@pytest.mark.parametrize("hole", [np.nan, -1, 0])
def test_a_curvilinear_grid_may_have_holes(tmp_path, cluster, hole):
    grid = xr.DataArray(40.5 + np.arange(20).reshape(5, 4), dims=["lat", "lon"])
    early = EARLY.assign_coords(nav_lat=grid.where(grid > 44, hole))
    late = LATE.assign_coords(nav_lat=grid.where(grid < 55, hole))
    found = joined(cluster, write_files(tmp_path / "in", [early, late]))
    xr.testing.assert_equal(found, DATA.assign_coords(nav_lat=grid))
    moved = LATE.assign_coords(nav_lat=grid + 0.01)
    assert "differ in nav_lat" in refusal(cluster, tmp_path, early, moved)


def test_bounds_that_differ_are_refused(tmp_path, cluster):
    def bounded(data, reach: float, dim: str):
        bounds = ("lat", dim), data["lat"].values[:, None] + [-reach, reach]
        return data.assign(lat_bnds=bounds, lat=data["lat"].assign_attrs(bounds="lat_bnds"))

    folder = write_files(tmp_path / "in", [bounded(EARLY, 1, "bnds"), bounded(LATE, 1, "nv")])
    assert gridshift.source(folder)["lat_bnds"].shape == (5, 2)
    assert "differ in lat_bnds" in refusal(cluster, tmp_path, bounded(EARLY, 2, "bnds"))


@pytest.mark.parametrize(("year", "status"), [(1583, 0), (1500, 2)])
def test_the_gregorian_calendars_are_one_since_1582(tmp_path, cluster, year, status):
    for number, calendar in enumerate(["standard", "proleptic_gregorian"]):
        time = xr.date_range(
            f"{year + number}", periods=4, freq="QS", calendar=calendar, use_cftime=True
        )
        write_file(EARLY.assign_coords(time=time), tmp_path / f"in/{number}.nc")
    cluster.run(tmp_path / "in", tmp_path / "out", "--by=year", "--reduce=max", status=status)


@pytest.mark.parametrize(
    ("name", "values"), [("reftime", DATA["time"].values[[0, 4]]), ("expver", ["0001", "0005"])]
)
def test_a_scalar_that_changes_with_time_lies_along_it(tmp_path, cluster, name, values):
    land = DATA["t2m"][0].drop_vars("time")
    files = [
        data.assign(land=land).assign_coords({name: value})
        for data, value in zip([EARLY, LATE], values, strict=True)
    ]
    source = gridshift.source(write_files(tmp_path / "in", files))
    expected = xr.concat(files, "time", data_vars="minimal", coords="different", compat="equals")
    xr.testing.assert_equal(source.compute(cluster=cluster.location), expected)


def test_variables_may_disagree_about_what_does_not_locate_their_values(tmp_path, cluster):
    t2m = DATA.assign_coords(height=2, expver=("time", ["0001"] * 5 + ["0005"] * 7))
    u10 = DATA.rename(t2m="u10").assign_coords(height=10, expver=("time", ["0001"] * 12))
    source = gridshift.source(write_files(tmp_path / "in", [t2m, u10]))
    found = (source["t2m"] + source["u10"]).compute(cluster=cluster.location)
    xr.testing.assert_equal(found, t2m["t2m"] + u10["u10"])
    xr.testing.assert_equal(source["t2m"].compute(cluster=cluster.location), t2m["t2m"])


def test_a_folder_of_stores_with_their_bounds(tmp_path, cluster):
    data = weather(6, (3, 4), "2020-01-30", "D")
    data["time_bnds"] = ("time", "side"), np.stack([data["time"], data["time"]], 1)
    data["time"].attrs["bounds"] = "time_bnds"
    for name, days in {"b.zarr": slice(2), "a.zarr": slice(2, None)}.items():
        data.isel(time=days).to_zarr(tmp_path / "in" / name)
    (tmp_path / "in/notes").mkdir()
    np.testing.assert_array_equal(gridshift.source(tmp_path / "in").time_bnds, data["time_bnds"])
    cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max")
    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "out")["t2m"], data["t2m"].max("time"))


def test_a_file_with_two_versions_of_era5_is_refused_with_the_way_to_join_it(tmp_path, cluster):
    data = weather(6, (3, 4), "2020-01-30", "D")
    mixed = data.isel(time=slice(3, None)).expand_dims(expver=[1, 5], axis=1)
    assert "expver=5" in refusal(cluster, tmp_path, data.isel(time=slice(3)), mixed)


@pytest.mark.parametrize(
    ("old", "new", "is_joined"),
    [
        ("time: maximum within days", "time: maximum", True),
        ("time: maximum within days time: mean over days", "time: maximum time: mean", True),
        ("time: mean within days time: mean over days", "time: mean", True),
        ("time: maximum within days time: mean over days", "time: maximum", False),
        ("time: maximum within days", "time: minimum", False),
    ],
)
def test_cell_methods_may_leave_out_the_days(tmp_path, old, new, is_joined):
    data = weather(6)
    files = [
        data.assign(t2m=data["t2m"].assign_attrs(cell_methods=methods)).isel(time=steps)
        for methods, steps in ((old, slice(3)), (new, slice(3, None)))
    ]
    with (
        contextlib.nullcontext()
        if is_joined
        else pytest.raises(gridshift.RequestRefused, match="cell_methods")
    ):
        assert gridshift.source(write_files(tmp_path, files)).sizes["time"] == 6
