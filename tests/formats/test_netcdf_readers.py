"""xarray, netCDF4 and CDO all read from a NetCDF result what the Zarr result holds."""

import os
import tempfile
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift
from support.clients.cdo import cdo, cdo_values
from support.data.archives import weather, write
from support.data.netcdf import write_series

pytestmark = pytest.mark.filterwarnings("ignore")

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 40))
COPY = "--chunks=time=all"


def assert_all_read(path, expected, name="air", rtol=0.0):
    """Asserts that each reader finds the `expected` series in every cell."""
    with netCDF4.Dataset(path) as file:
        found = {"netCDF4": file[name][:].astype("f8").filled(np.nan)}
    found["xarray"] = xr.load_dataset(path, decode_times=False)[name].values
    found["CDO"] = cdo_values(f"-selname,{name}", path)
    for reader, values in found.items():
        np.testing.assert_allclose(values.ravel(), np.repeat(expected, 4), rtol, err_msg=reader)


@st.composite
def stored_series(draw) -> tuple[np.ndarray, dict, np.ndarray]:
    """Stored numbers, their attributes, and the values that the CF conventions make of them."""
    dtype = np.dtype(draw(st.sampled_from(["f4", "f8", *(k + n for k in "iu" for n in "1248")])))
    # CDO holds all values as float64, so 64-bit integers stay within what that holds.
    ends = [np.nan, 1e20] if dtype.kind == "f" else [2**40, 2**31 + 1]
    if dtype.kind != "f" and dtype.itemsize < 8:
        ends = [-1, -56, netCDF4.default_fillvals[dtype.str[1:]]]
    stored, attrs = np.array([0, 1, 7, 100, *ends]).astype(dtype), {}
    numbers = stored
    if dtype.kind == "i" and draw(st.booleans()):
        attrs["_Unsigned"], numbers = "true", stored.view(f"u{dtype.itemsize}")
    values, element = numbers.astype("f8"), st.sampled_from(list(stored))
    unreachable = st.sampled_from([np.nan] if dtype.kind == "f" else [np.nan, 1e20, -np.inf])
    for key, most in [("_FillValue", 1), ("missing_value", 2)]:
        if masks := draw(st.lists(element, max_size=most)):
            attrs[key] = np.array(masks)
            values[np.isin(stored, masks)] = np.nan
        elif draw(st.booleans()):
            attrs[key] = draw(unreachable)
    if key := draw(st.sampled_from([None, None, "valid_range", "valid_min", "valid_max"])):
        # A copy keeps the values outside an ignored range, and no reader may mask them.
        least, greatest = 1 if key != "valid_max" else -np.inf, 7 if key != "valid_min" else np.inf
        attrs[key] = np.array([end for end in (least, greatest) if np.isfinite(end)], dtype)
    if draw(st.booleans()):
        number = draw(st.sampled_from([np.float32, np.float64]))
        attrs |= {"scale_factor": number(-0.5), "add_offset": number(256)}
        values = values * -0.5 + 256
    return stored, attrs, values


@st.composite
def time_encodings(draw) -> tuple[str, dict, int]:
    """The type and the attributes of times, and how many of their unit make a step."""
    steps = {"days": 40, "hours": 7, "seconds": 90, "milliseconds": 2000, "nanoseconds": 10**9}
    unit = draw(st.sampled_from(list(steps)))
    epoch = draw(st.sampled_from(["1970-01-01", "1850-1-1 06:00:00", "2261-12-01"]))
    calendars = ["standard", "proleptic_gregorian"]
    calendars += [] if unit == "nanoseconds" else ["noleap", "360_day"]
    attrs = {"units": f"{unit} since {epoch}", "calendar": draw(st.sampled_from(calendars))}
    types = ["i8", "f8"] + ([] if unit == "nanoseconds" else ["i4", "f4"])
    return draw(st.sampled_from(types)), attrs, steps[unit]


def dates_in(dataset: xr.Dataset) -> list[str]:
    return list(dataset["time"].dt.strftime("%Y-%m-%dT%H:%M:%S").values)


@settings(max_examples=EXAMPLES)
@given(stored_series(), time_encodings(), st.booleans())
def test_any_type_packing_masks_and_units_of_time(cluster, series, time, is_padded):
    (stored, attrs, expected), (time_type, time_attrs, step) = series, time
    times = (step * np.arange(len(stored))).astype(time_type)
    with tempfile.TemporaryDirectory() as home:
        source, file = Path(home, "in.nc"), Path(home, "out.nc")
        write_series(source, stored, stored.dtype, attrs, times, time_attrs)
        # The default fill value is data.
        air = gridshift.source(source, absent_chunks="fill", valid_range="ignore")
        lazy = gridshift.Dataset({"air": air["air"]})
        if is_padded:
            lazy = gridshift.Dataset({"air": air["air"].isel(time=slice(1, 9)), "all": air["air"]})
            expected[0] = np.nan
        lazy.to_netcdf(file, cluster=cluster.location)
        cluster.run(source, Path(home, "zarr"), COPY, "--absent-chunks=fill")

        assert_all_read(file, expected, rtol=1e-7)
        dates = dates_in(xr.open_zarr(Path(home, "zarr")))
        assert dates_in(xr.load_dataset(file)) == cdo("showtimestamp", file).split() == dates
        with netCDF4.Dataset(file) as read:
            found = netCDF4.num2date(read["time"][:], read["time"].units, read["time"].calendar)
        assert [date.isoformat() for date in found] == dates
        counting = ("--var=air", "--reduce=count", "--valid-range=ignore")
        cluster.run(file, Path(home, "count"), *counting)
        assert (xr.open_zarr(Path(home, "count"))["air"] == np.isfinite(expected).sum()).all()


def test_a_missing_value_without_a_fill_value_stays_missing(tmp_path, cluster):
    source = write_series(
        tmp_path / "in.nc", [1, -999, 3], attrs={"missing_value": np.float32(-999)}
    )
    cluster.run(source, tmp_path / "out.nc", COPY)
    assert_all_read(tmp_path / "out.nc", [1, np.nan, 3])


def series_with_a_range(folder, values):
    attrs = {"valid_range": np.float32([150, 400])}
    return write_series(folder / "in.nc", values, attrs=attrs)


@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.5}], ids=["floats", "packed"])
def test_a_copy_unmasks_no_value_that_is_outside_its_valid_range(tmp_path, cluster, packing):
    attrs, scale = packing | {"valid_range": np.float32([10, 400])}, packing.get("scale_factor", 1)
    source = write_series(tmp_path / "in.nc", [500, 280], "i2" if packing else "f4", attrs)
    done = cluster.run(source, copy := tmp_path / "out.nc", COPY)
    assert xr.load_dataset(copy)["air"].values[:, 0, 0].tolist() == [500 * scale, 280 * scale]
    for path in (source, copy):
        with netCDF4.Dataset(path) as file:
            assert file["air"][:, 0, 0].tolist() == [None, 280 * scale]
    assert "outside its valid_range" in done["warnings"][0]


def test_a_valid_range_that_is_ignored_erases_no_value_and_masks_none(tmp_path, cluster):
    source = series_with_a_range(tmp_path, [7, 280])
    assert not cluster.run(source, tmp_path / "out.nc", COPY, "--valid-range=ignore")["warnings"]
    assert_all_read(tmp_path / "out.nc", [7, 280])
    assert list(xr.load_dataset(tmp_path / "out.nc")["air"].source_valid_range) == [150, 400]


@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.5}])
def test_a_job_on_a_copy_still_asks_about_the_range_that_was_renamed(tmp_path, cluster, packing):
    stored = np.array([14, 560, 600], "i2" if packing else "f4")
    attrs = packing | {"valid_range": np.float32([150.25, 700.25])}
    xr.Dataset({"air": ("step", stored, attrs)}).to_netcdf(tmp_path / "in.nc")
    copy = tmp_path / "out.nc"
    cluster.run(tmp_path / "in.nc", copy, "--chunks=step=all", "--valid-range=ignore")
    least = ("--reduce=min", "--over=step")

    assert "--valid-range apply" in cluster.run(copy, tmp_path / "a", *least, status=1)["error"]
    cluster.run(copy, tmp_path / "b", *least, "--valid-range=apply")
    air = gridshift.open(tmp_path / "b")["air"]
    assert air == 560 * packing.get("scale_factor", 1)
    assert "source_valid_range" not in air.attrs


@pytest.mark.parametrize(("first", "option"), [(200, "error"), (7, "apply")])
def test_a_valid_range_that_holds_or_is_applied_is_kept(tmp_path, cluster, first, option):
    source = series_with_a_range(tmp_path, [first, 280])
    done = cluster.run(source, tmp_path / "out.nc", COPY, f"--valid-range={option}")
    air = xr.load_dataset(tmp_path / "out.nc")["air"]
    assert air.values[:, 0, 0].tolist() == [first, 280]
    assert (list(air.valid_range), done["warnings"]) == ([150, 400], [])


def test_a_range_in_floats_masks_no_packed_integer(tmp_path, cluster):
    attrs = {"scale_factor": 0.5, "add_offset": 300.0, "valid_range": np.array([150.0, 400.0])}
    source = write_series(tmp_path / "in.nc", [-40, 0, 99], "i2", attrs, fill_value=99)
    cluster.run(source, tmp_path / "out.nc", COPY)
    assert_all_read(tmp_path / "out.nc", [280, 300, np.nan])


@pytest.mark.parametrize("fill", [1e20, np.nan, 65536])
def test_a_fill_value_that_no_integer_can_have_masks_nothing(tmp_path, cluster, fill):
    source = write_series(tmp_path / "in.nc", [0, 5], "i2", {"_FillValue": fill})
    for name in ("out.nc", "out.zarr"):
        cluster.run(source, tmp_path / name, COPY)
    assert_all_read(tmp_path / "out.nc", [0, 5])
    assert xr.open_zarr(tmp_path / "out.zarr")["air"].values[:, 0, 0].tolist() == [0, 5]


@pytest.mark.parametrize(
    ("dtype", "attrs", "fill", "value"),
    [("i1", {"_Unsigned": "true"}, None, 200), ("f4", {}, 1e20, -56)],
)
def test_variables_with_different_labels_are_padded(tmp_path, cluster, dtype, attrs, fill, value):
    source = write_series(tmp_path / "in.nc", [-56] * 3, dtype, attrs, fill_value=fill)
    air = gridshift.source(source)["air"]
    both = gridshift.Dataset({"a": air.isel(time=slice(2)), "b": air.isel(time=slice(1, 3))})
    both.to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    assert_all_read(tmp_path / "out.nc", [value, value, np.nan], "a")
    assert_all_read(tmp_path / "out.nc", [np.nan, value, value], "b")


@pytest.mark.parametrize(
    ("units", "calendar"),
    [
        ("months since 1960-01-01", "360_day"),
        ("years since 1960-01-01", "standard"),
        ("hours since 2000-01-01 12", "noleap"),
    ],
)
def test_times_are_copied_as_they_are_stored(tmp_path, cluster, units, calendar):
    time_attrs = {"units": units, "calendar": calendar}
    source = write_series(tmp_path / "in.nc", [1, 2], time_attrs=time_attrs)
    cluster.run(source, tmp_path / "out.nc", COPY)
    assert cdo("showtimestamp", tmp_path / "out.nc") == cdo("showtimestamp", source)


def test_yearly_means_may_pass_2262(tmp_path, cluster):
    time_attrs = {"units": "days since 1850-01-01", "calendar": "gregorian"}
    times = 150_300 + 365.0 * np.arange(3)
    source = write_series(tmp_path / "in.nc", [1, 2, 3], times=times, time_attrs=time_attrs)
    cluster.run(source, tmp_path / "{year}.nc", "--by=year", "--reduce=mean")
    for value, year in enumerate(["2261", "2262", "2263"], 1):
        assert cdo("showyear", tmp_path / f"{year}.nc").split() == [year]
        assert_all_read(tmp_path / f"{year}.nc", [value])


def test_cdo_reads_the_times_of_files_with_their_own_epochs(tmp_path, cluster):
    times = (300 + np.arange(6) / 24).astype("f4")
    for year in (2000, 2001):
        time_attrs = {"units": f"days since {year}-01-01"}
        write_series(tmp_path / f"in/{year}.nc", [year] * 6, times=times, time_attrs=time_attrs)
    cluster.run(tmp_path / "in", tmp_path / "out.nc", COPY)
    assert cdo_values("-yearmean", tmp_path / "out.nc").tolist() == [2000] * 4 + [2001] * 4


def test_an_empty_label_is_missing(tmp_path, cluster):
    air = gridshift.source(write_series(tmp_path / "in.nc", [np.nan] * 2))["air"]
    warmest = air.groupby("time.month").mean().idxmax("month")
    warmest.to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    assert_all_read(tmp_path / "out.nc", [np.nan])


def test_attributes_whose_names_netcdf_forbids_are_renamed(tmp_path, cluster):
    attrs = {"_NCProperties": "version=2", "NAME": "a", "DODS/strlen": 3}
    data = weather(3).assign_attrs(attrs)
    data["t2m"].attrs |= attrs
    cluster.run(write(data, tmp_path / "in", {}), tmp_path / "out.nc", COPY)
    found = xr.load_dataset(tmp_path / "out.nc")
    for own in (found.attrs, found["t2m"].attrs):
        assert (own["NAME_"], own["DODS_strlen"]) == ("a", 3)


@pytest.mark.parametrize("unit", ["hours", "nanoseconds"])
def test_bounds_get_the_units_of_their_times(tmp_path, cluster, unit):
    data = weather(3)
    data["time_bnds"] = data["time"] + xr.DataArray(np.array([0, 30], "m8[m]"), dims="bnds")
    data["time"].attrs["bounds"] = "time_bnds"
    units = {"time": f"{unit} since 1970-01-01", "time_bnds": "minutes since 2019-01-01"}
    data.to_zarr(tmp_path / "in", encoding={name: {"units": own} for name, own in units.items()})
    cluster.run(tmp_path / "in", tmp_path / "out.nc", COPY)
    assert "units" not in xr.load_dataset(tmp_path / "out.nc", decode_cf=False)["time_bnds"].attrs
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc"), data)


def test_unusual_types_of_coordinates_and_an_open_range(tmp_path, cluster):
    data = weather(3, (2, 2)).assign_coords(weight=("lon", np.array([0.5, 2], "f2")))
    data["lat"] = ("lat", np.array([1, -1], "i1"), {"_Unsigned": "true"})
    data["t2m"].attrs["valid_range"] = [-np.inf, 280]
    cluster.run(write(data, tmp_path / "in", {}), tmp_path / "out.nc", COPY)
    found = xr.load_dataset(tmp_path / "out.nc")
    assert (list(found["lat"]), list(found["weight"])) == ([1, 255], [0.5, 2])
    np.testing.assert_array_equal(found["t2m"], data["t2m"])
    cluster.run(tmp_path / "out.nc", tmp_path / "again", "--reduce=max", "--valid-range=apply")
    assert 270 < xr.open_zarr(tmp_path / "again")["t2m"].max().compute() <= 280


def test_bounds_that_a_join_pads_are_not_dated_at_the_epoch(tmp_path, cluster):
    t2m = gridshift.source(write(weather(40, calendar="noleap"), tmp_path / "in", {}))["t2m"]
    both = gridshift.Dataset({"monthly": t2m.resample(time="MS").max(), "daily": t2m})
    both.to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    found = xr.load_dataset(tmp_path / "out.nc")
    assert "time_bounds" not in found.variables
    assert list(found["monthly"].dropna("time", how="all")["time"].dt.month) == [1, 2]


def test_each_source_has_its_own_rule_for_valid_ranges(tmp_path, cluster):
    sources, data = [], weather(4).fillna(280).t2m.assign_attrs(valid_range=[0.0, 1.0])
    for rule in ("apply", "ignore"):
        data.to_dataset(name=rule).to_netcdf(tmp_path / f"{rule}.nc")
        sources.append(gridshift.source(tmp_path / f"{rule}.nc", valid_range=rule))

    gridshift.merge(sources).to_netcdf(tmp_path / "both.nc", cluster=cluster.location)

    with netCDF4.Dataset(tmp_path / "both.nc") as file:
        assert [np.ma.count_masked(file[rule][:]) for rule in ("apply", "ignore")] == [data.size, 0]


def test_an_encoding_without_a_name_covers_a_sources_ancillary_variable(tmp_path, cluster):
    t2m = weather(4).t2m.astype("f8")
    source = xr.Dataset({"t2m": t2m.assign_attrs(ancillary_variables="error"), "error": t2m / 100})
    source.to_netcdf(tmp_path / "in.nc")
    cluster.run(tmp_path / "in.nc", tmp_path / "out.nc", "--encoding=dtype=float32")
    assert xr.load_dataset(tmp_path / "out.nc").error.dtype == "float32"


@pytest.mark.parametrize(
    ("request_", "fields"),
    [
        ("--by=time.month --reduce=mean", 12),
        ("--by=season --reduce=mean", 4),
        ("--by=year --reduce=quantile:0.1,0.9", 2),
        ("--reduce=quantile:0.1,0.9", 2),
        ("--by=month --reduce=mean", 12),
    ],
)
def test_cdo_reads_a_climatology_with_a_scalar_height(tmp_path, cluster, request_, fields):
    height = ((), 2.0, {"units": "m", "axis": "Z", "positive": "up", "standard_name": "height"})
    (data := weather(365).assign_coords(height=height)).to_netcdf(tmp_path / "in.nc")
    cluster.run(tmp_path / "in.nc", tmp_path / "out.nc", *request_.split())
    assert cdo_values("-selname,t2m", tmp_path / "out.nc").size == fields * data.t2m[0].size
    assert xr.load_dataset(tmp_path / "out.nc").t2m.height == 2
    assert gridshift.source(tmp_path / "out.nc").t2m.coords["height"] == 2


def test_a_level_of_deflate_needs_no_zlib_beside_it(tmp_path, cluster):
    t2m = gridshift.source(write(weather(4), tmp_path / "in.zarr", {"time": 2})).t2m
    asked = {"complevel": 9, "shuffle": False}
    t2m.to_netcdf(tmp_path / "out.nc", encoding={"t2m": asked}, cluster=cluster.location)
    stored = xr.load_dataset(tmp_path / "out.nc").t2m.encoding
    assert {key: stored[key] for key in asked} == asked
