"""No file speaks for another: what differs between files is joined, left out or refused."""

import itertools
import os

import netCDF4
import numpy as np
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift
from support.data.archives import weather
from support.data.netcdf import write_files

pytestmark = pytest.mark.filterwarnings("ignore")

PROJECTION = {
    "grid_mapping_name": "geostationary",
    "sweep_angle_axis": "x",
    "perspective_point_height": "35786023",
    "longitude_of_projection_origin": 9.5,
}
STEPS = np.array([6, 48], "m8[h]").astype("m8[ns]")


def described() -> xr.Dataset:
    data = weather(4, (4, 3)).expand_dims(number=[1, 2], axis=1).copy(deep=True)
    data["t2m"][:, 1] += 1
    data["t2m"].attrs |= {
        "standard_name": "air_temperature",
        "cell_methods": "time: mean",
        "comment": "raw",
        "grid_mapping": "crs",
    }
    data["lat"].attrs["bounds"], data["time"].attrs["bounds"] = "lat_bnds", "time_bnds"
    data["time"].encoding["units"] = "hours since 2019-01-01"
    for name, units in {"lat": "degrees_north", "lon": "degrees_east"}.items():
        data[name].attrs["units"] = units
    days = data["time"].values
    return data.assign_coords(
        height=((), 2.0, {"positive": "up", "units": "m"}),
        track=("time", [50.5, 51.5, 52.5, 53.5], {"units": "km"}),
        valid_time=("time", days + STEPS[0]),
        land=(("lat", "lon"), np.eye(4, 3)),
        crs=((), 0, PROJECTION),
        lat_bnds=(("lat", "side"), data["lat"].values[:, None] + [-1, 2]),
        time_bnds=(("time", "side"), np.stack([days, days + STEPS[0]], 1)),
    )


def with_last_value(name: str, added):
    def change(part):
        values = part[name].values.copy()
        values.reshape(-1)[-1] += added
        return part.assign_coords({name: part[name].variable.copy(data=values)})

    return change


def with_attribute(name: str, key: str, value):
    def change(part):
        attributes = part[name].attrs | {key: value}
        part[name].attrs = {key: value for key, value in attributes.items() if value}
        return part

    return change


CHANGES = (
    {name: with_last_value(name, 1) for name in ("height", "track", "land", "lat_bnds")}
    | {name: with_last_value(name, STEPS[0]) for name in ("valid_time", "time_bnds")}
    | {
        f"no {name}": lambda part, name=name: part.drop_vars(name)
        for name in ("height", "track", "land", "crs", "lat_bnds", "time_bnds")
    }
    | {
        f"{key} {value}": with_attribute(name, key, value)
        for name, key, value in [
            ("t2m", "standard_name", "dew_point_temperature"),
            ("t2m", "cell_methods", "time: maximum"),
            ("t2m", "cell_methods", None),
            ("t2m", "comment", "corrected"),
            ("height", "positive", "down"),
            ("crs", "sweep_angle_axis", "y"),
            ("crs", "perspective_point_height", "35785831"),
            ("crs", "false_easting", 5e5),
        ]
    }
)


def with_encoding(name: str, **encoding):
    def change(part):
        part[name].encoding |= encoding
        return part

    return change


def other_changes():
    """A change of each attribute and each label that `CHANGES` leaves alone, and of the storage."""
    for name, variable in described().variables.items():
        for key, value in variable.attrs.items():
            if key not in ("bounds", "grid_mapping", "cell_methods", "perspective_point_height"):
                other = "radians" if isinstance(value, str) else value + 1
                yield f"other {name} {key}", with_attribute(name, key, other)
    yield "no units", with_attribute("t2m", "units", None)
    for name, added in {"lat": -1, "lon": 1, "number": 5}.items():
        yield f"other {name}", with_last_value(name, added)
    yield "transposed", lambda part: part.transpose("lon", ...)
    yield "flipped", lambda part: part.isel(lon=slice(None, None, -1))
    yield "other epoch", with_encoding("time", units="minutes since 1999-03-01")
    yield "other calendar", with_encoding("time", calendar="noleap")
    yield "other mask", with_encoding("t2m", _FillValue=-9.0)
    yield "other type", with_encoding("t2m", dtype="f8")


CHANGES |= dict(other_changes())
CUTS = {
    "time": [[[0, 1], [2, 3]], [[0], [1], [2, 3]]],
    "number": [[0, 1], [[0], [1]]],
    "lat": [[[0, 1], [2, 3]]],
}


def join(home, parts, suffix="nc") -> xr.Dataset:
    home.mkdir(exist_ok=True)
    for number, part in enumerate(parts):
        (part.to_netcdf if suffix == "nc" else part.to_zarr)(home / f"{number}.{suffix}")
    return gridshift.source(home).compute()


def check_holds_for(part: xr.Dataset, found: xr.Dataset):
    """Asserts that all that `found` says at the place of `part` is what that file says."""
    there = found.sel({dim: part[dim].values for dim in CUTS})
    if "height" in there.dims:
        there = there.sel(height=part["height"].values)
    for name, array in there.variables.items():
        assert array.broadcast_equals(part[name].variable), name
        assert array.attrs.items() <= part[name].attrs.items(), name
    assert there["crs"].attrs == part["crs"].attrs


@pytest.mark.parametrize("change", [None, *CHANGES])
@settings(max_examples=int(os.environ.get("GRIDSHIFT_EXAMPLES", 5)))
@given(st.data())
def test_any_one_change_in_any_one_file(tmp_path_factory, change, draws):
    draw, whole = draws.draw, described()
    dims = draw(st.lists(st.sampled_from(["number", "time", "lat"]), min_size=1, unique=True))
    boxes = itertools.product(*(draw(st.sampled_from(CUTS[dim])) for dim in dims))
    parts = [whole.isel(dict(zip(dims, box, strict=True))).copy(deep=True) for box in boxes]
    if "time" not in dims and draw(st.booleans()):
        parts[-1:] = [parts[-1].isel(time=days).copy(deep=True) for days in CUTS["time"][0]]
    if change:
        odd = draw(st.integers(0, len(parts) - 1))
        parts[~odd] = CHANGES[change](parts[~odd])
    try:
        suffix = draw(st.sampled_from(["nc", "zarr"]))
        found = join(home := tmp_path_factory.mktemp("changed"), parts, suffix)
    except gridshift.RequestRefused as refusal:
        if not change or "cannot be joined" not in str(refusal):
            raise
        return
    source = gridshift.source(home)
    for name in ["lat_bnds", "time_bnds"][: 1 if change == "no time_bnds" else 2]:
        found.coords[name] = source[name].variable
    assert change or set(found.variables) == set(whole.variables)
    for part in parts:
        check_holds_for(part, found)


@pytest.mark.parametrize("dim", ["time", "step"])
def test_a_file_for_each_forecast_or_lead_time(tmp_path, dim):
    data = weather(3, (2, 2)) + xr.DataArray([0, 1], {"step": STEPS})
    data = data.assign_coords(valid_time=data["time"] + data["step"])
    found = join(tmp_path, [data.isel({dim: at}) for at in range(data.sizes[dim])])
    xr.testing.assert_equal(found.transpose(*data["t2m"].dims), data)


def test_harmless_differences_are_joined(tmp_path):
    data = weather(4, (3, 2))
    old, new = (data.isel(time=days).copy(deep=True) for days in CUTS["time"][0])
    old["t2m"].attrs |= {"cell_methods": "time: mean", "standard_name": "air_temperature"}
    new["t2m"].attrs |= {
        "cell_methods": "area: time: mean (interval: 1 hour)",
        "standard_name": "unknown",
    }
    old["lat_bnds"] = ("lat", "side"), data["lat"].values[:, None] + [40, -40]
    old["lat"].attrs["bounds"] = "lat_bnds"
    files = old.assign_coords(level=850), new.assign_coords(pressure_level=850.0, number=0)
    xr.testing.assert_equal(join(tmp_path, files), data.assign_coords(level=850))
    with pytest.raises(gridshift.RequestRefused, match="only the first has the coordinate level"):
        join(tmp_path, [files[0], new.assign_coords(pressure_level=500)])


def test_joined_levels_get_a_valid_range_that_holds_all(tmp_path, cluster):
    data, files = weather(2, (2, 2)).fillna(280), []
    for level, shift in ((200, -200), (850, 0)):
        t2m = (data["t2m"] + shift).assign_attrs(valid_range=np.float32([200, 350]) + shift)
        files.append(t2m.assign_coords(level=level).to_dataset())
    cluster.run(write_files(tmp_path / "in", files), tmp_path / "out.nc", "--valid-range=apply")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert not np.ma.is_masked(file["t2m"][:])
        assert (file["t2m"].valid_min, file["t2m"].valid_max) == (0, 350)


def test_an_outdated_valid_range_hides_no_difference_between_repeats(tmp_path):
    t2m = weather(3, (2, 2))["t2m"] - 273
    files = [(t2m + added).assign_attrs(valid_range=[185.0, 331.0]) for added in (1, 5)]
    with pytest.raises(gridshift.RequestRefused, match="different values"):
        join(tmp_path, files)


@pytest.mark.parametrize(("epoch", "dtype"), [("0001", "f8"), ("1990", "f4")])
@pytest.mark.parametrize("shared", [1, 2])
def test_a_repeated_step_is_known_despite_the_rounding_of_its_time(tmp_path, epoch, dtype, shared):
    data = weather(6, (2, 2), freq="h", calendar="noleap")
    files = [data.isel(time=at).copy(deep=True) for at in (slice(shared + 1), slice(shared, None))]
    files[0]["time"].encoding = {"units": f"days since {epoch}-01-01", "dtype": dtype}
    np.testing.assert_array_equal(join(tmp_path, files)["t2m"], data["t2m"])


@pytest.mark.parametrize("order", [1, -1])
def test_compat_override_takes_a_static_variable_from_the_first_file(tmp_path, order):
    data = weather(4, (2, 2))
    files = [data.isel(time=days).assign(land=("lat", days)) for days in CUTS["time"][0]]
    options = {"data_vars": "minimal", "coords": "minimal", "compat": "override"}
    found = gridshift.open_mfdataset(write_files(tmp_path, files[::order]) / "*.nc", **options)
    np.testing.assert_array_equal(found["land"].compute(), files[0]["land"])
    with pytest.raises(gridshift.RequestRefused, match="different values"):
        gridshift.open_mfdataset(tmp_path / "*.nc")["land"].compute()


def test_lone_times_that_single_precision_hardly_tells_apart_are_no_repeats(tmp_path):
    data = xr.zeros_like(weather(6, (2, 2), freq="10min"))
    data["time"].encoding = {"units": "hours since 1900-01-01", "dtype": "f4"}
    write_files(tmp_path, [data.isel(time=[at]) for at in range(6)])
    assert gridshift.source(tmp_path).sizes["time"] == 6


def test_a_restart_may_count_anew_and_name_a_geographic_system(tmp_path):
    data = weather(5, (2, 2))
    files = [
        data.isel(time=at).assign_coords(n=("time", [0, 1, 2])) for at in ([0, 1, 2], [2, 3, 4])
    ]
    files[0].coords["crs"] = (), 0, {"spatial_ref": 'GEOGCS["WGS 84"]'}
    xr.testing.assert_equal(join(tmp_path, files), data.assign_coords(n=("time", [0, 1, 2, 1, 2])))


def test_open_mfdataset_asks_whether_to_pad_a_variable_to_the_times_of_the_others(tmp_path):
    data = weather(8, (2, 2))
    files = write_files(tmp_path, [data, data.rename(t2m="u").isel(time=slice(4, None))]) / "*.nc"
    for paths in (files, f"file://{files}"):
        with pytest.raises(gridshift.RequestRefused, match='join="outer"'):
            gridshift.open_mfdataset(paths)
    expected = xr.open_mfdataset(str(files), join="outer", compat="no_conflicts")
    xr.testing.assert_equal(gridshift.open_mfdataset(files, join="outer").compute(), expected)


def test_an_outer_join_notices_a_missing_file_although_the_variables_differ(tmp_path):
    data = weather(50, (2, 2))
    parts = [data.isel(time=slice(start, start + 10)) for start in (0, 10, 30, 40)]
    files = write_files(tmp_path, [*parts, parts[0].rename(t2m="u")]) / "*.nc"
    with pytest.raises(gridshift.RequestRefused, match='time_gaps="allow"'):
        gridshift.open_mfdataset(files, join="outer")
