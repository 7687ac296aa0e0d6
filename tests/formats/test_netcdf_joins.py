"""Each NetCDF file that a source names is used, under its own labels, or the request is refused."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from support.data.archives import weather
from support.data.netcdf import packed, write_file, write_series
from support.data.oracle import open_zarr

pytestmark = pytest.mark.filterwarnings("ignore")


def year(number: int):
    """The quarters of a year, so that consecutive years leave no gap."""
    return weather(4, start=f"{number}-01-01", freq="QS")


def refusal(cluster, home, *files) -> str:
    for number, data in enumerate(files):
        write_file(data, home / f"in/{number}.nc")
    return cluster.run(home / "in", home / "out", "--var=t2m", "--reduce=max", status=2)["error"]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ((0, 9), (0, 9)),
        ((0, 6), (3, 9)),
        ((0, 9), (2, 4)),
        ((3, 4), (3, 4)),
        ((0, 9), (8, 9)),
        ((0, 1), (0, 9)),
        ((0, 5), (4, 9)),
    ],
)
def test_other_values_for_the_same_times_are_refused(tmp_path, cluster, first, second):
    data, other = weather(9), weather(9)
    other["t2m"][step := min(first[1], second[1]) - 1, -1, -1] = 0
    files = data.isel(time=slice(*first)), other.isel(time=slice(*second))
    error = refusal(cluster, tmp_path, *files)
    assert all(words in error for words in ("0.nc", "1.nc", f"values for 2019-01-0{step + 1}"))


def test_repeated_steps_with_the_same_values_are_read_once_however_they_are_packed(
    tmp_path, cluster
):
    data = weather(9)
    for name, steps in {"a": (0, 4), "b": (4, 7), "c": (2, 9), "copy": (4, 7)}.items():
        part = data.isel(time=slice(*steps))
        write_file(part, tmp_path / f"in/{name}.nc", **(packed(part) if name == "c" else {}))
    cluster.run(tmp_path / "in", tmp_path / "out", "--chunks=time=all")
    np.testing.assert_allclose(open_zarr(tmp_path / "out")["t2m"], data["t2m"], atol=1e-3)


@pytest.mark.parametrize(
    "rounding",
    [
        {"least_significant_digit": 1},
        {"significant_digits": 3},
        {"significant_digits": 3, "quantize_mode": "GranularBitRound"},
        {"significant_digits": 9, "quantize_mode": "BitRound"},
    ],
    ids=str,
)
def test_repeated_steps_may_differ_by_a_declared_quantisation(tmp_path, cluster, rounding):
    values = np.random.default_rng(0).uniform(250, 300, 30)
    write_series(tmp_path / "in/a.nc", values)
    write_series(tmp_path / "in/b.nc", values, **rounding)
    cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max")

    write_series(tmp_path / "in/b.nc", values + 2, **rounding)
    assert "different values" in cluster.run(tmp_path / "in", tmp_path / "no", status=2)["error"]


def test_repeated_steps_may_be_packed_by_cutting_off(tmp_path, cluster):
    values, packing = np.array([280.09, 281.19, 282.29]), {"scale_factor": 0.1}
    write_series(tmp_path / "in/a.nc", values)
    write_series(tmp_path / "in/b.nc", (values * 10).astype("i2"), "i2", packing)
    cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max")


def test_a_quantisation_that_both_members_declare_does_not_hide_their_difference(tmp_path, cluster):
    for name, rain, scale in [("a", [1000, 9000], 1e-8), ("b", [7000, 0], 2e-8)]:
        attrs = {"scale_factor": scale, "least_significant_digit": 1}
        write_series(tmp_path / f"in/{name}.nc", rain, "i2", attrs)
    assert "different values" in cluster.run(tmp_path / "in", tmp_path / "out", status=2)["error"]


def test_flags_that_differ_by_one_are_two_members(tmp_path, cluster):
    write_series(tmp_path / "in/a.nc", [0, 1, 1])
    write_series(tmp_path / "in/b.nc", [1, 0, 1], "i2", {"scale_factor": 1.0})
    assert "different values" in cluster.run(tmp_path / "in", tmp_path / "out", status=2)["error"]


def test_an_equal_step_that_two_files_share_at_their_boundary_is_read_once(tmp_path, cluster):
    write_series(tmp_path / "in/b.nc", [1, 2], times=[0.0, 1.0])
    write_series(tmp_path / "in/a.nc", [2, 3], times=[1.0, 2.0])
    assert not cluster.run(tmp_path / "in", tmp_path / "out", "--chunks=time=all")["warnings"]
    assert list(open_zarr(tmp_path / "out")["air"][:, 0, 0]) == [1, 2, 3]


def test_a_file_of_one_step_does_not_replace_the_first_of_another(tmp_path, cluster):
    write_series(tmp_path / "in/air_1.nc", [1, 2], times=[0.0, 1.0])
    write_series(tmp_path / "in/a_mean.nc", [4], times=[2.0])
    write_series(tmp_path / "in/air_2.nc", [3, 5], times=[2.0, 3.0])
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--var=air", status=2)["error"]
    assert all(words in error for words in ("a_mean.nc", "air_2.nc", "different values")), error


def test_floats_that_follow_booleans_stay_floats(tmp_path, cluster):
    (tmp_path / "in").mkdir()
    is_warm, share = (year(2000).t2m > 0), year(2001).t2m.fillna(0) * 0 + 0.5
    is_warm.drop_attrs(deep=False).to_netcdf(tmp_path / "in/0.nc")
    share.drop_attrs(deep=False).to_netcdf(tmp_path / "in/1.nc")
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=t2m")
    assert (open_zarr(tmp_path / "out")["t2m"][4:] == 0.5).all()


def test_units_and_projections_may_be_spelled_differently(tmp_path, cluster):
    spellings = [("degrees_north", "m", 9.1), ("degree_N", "Metres", np.float32(9.1))]
    for number, (lat, height, meridian) in enumerate(spellings):
        data = projected(year(2000 + number), meridian, crs_wkt=f"version {number}")
        data = data.assign_coords(height=((), 2, {"units": height}))
        data["lat"].attrs["units"] = lat
        write_file(data, tmp_path / f"in/{number}.nc")
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=t2m", "--reduce=max")


def test_more_spellings_of_one_unit_and_one_meridian(tmp_path, cluster):
    units = [("K", "kelvin"), ("dbar", "decibars"), ("m2", "m**2"), ("kg m-3", "kg/m^3")]
    units += [("degC", "Celsius"), ("rad", "radians"), ("%", "percent")]
    units += [("degrees_north", "N"), ("°E", "degrees east"), ("°C", "C"), ("[m]", "metres")]
    for number, meridian in enumerate([-95, 265]):
        levels = {f"level{at}": ((), 2, {"units": both[number]}) for at, both in enumerate(units)}
        data = projected(year(2000 + number), meridian).assign_coords(levels)
        write_file(data, tmp_path / f"in/{number}.nc")
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=t2m", "--reduce=max")


@pytest.mark.parametrize(
    "units",
    [
        ("hours", "days"),
        ("degC", "degF"),
        ("degrees_east", "degrees_west"),
        ("°east", "°west"),
        ("degrees_N", "degrees_S"),
    ],
)
def test_labels_in_other_units_are_refused(tmp_path, cluster, units):
    files = [year(2000).rename(lat="lead"), year(2001).rename(lat="lead")]
    files[0]["lead"].attrs["units"], files[1]["lead"].attrs["units"] = units
    assert "differ in lead" in refusal(cluster, tmp_path, *files)


def projected(data, meridian: float, **more):
    crs = {"grid_mapping_name": "transverse_mercator", "longitude_of_central_meridian": meridian}
    return data.assign(crs=((), 0, crs | more), t2m=data["t2m"].assign_attrs(grid_mapping="crs"))


def test_a_projection_as_text_may_differ_in_case_and_spacing(tmp_path, cluster):
    def in_crs(number: int, text: str):
        data = projected(year(number), 0)
        return data.assign(crs=((), 0, {"spatial_ref": text}))

    write_file(in_crs(2000, 'GEOGCS["WGS 84",DATUM["A"]]'), tmp_path / "in/a.nc")
    write_file(in_crs(2001, 'geogcs["WGS 84",\n  DATUM["A"]]'), tmp_path / "in/b.nc")
    cluster.run(tmp_path / "in", tmp_path / "same", "--var=t2m", "--reduce=max")
    assert "differ in crs" in refusal(cluster, tmp_path, in_crs(2002, 'GEOGCS["NAD27"]'))


def test_a_file_that_was_never_closed_is_not_passed_over(tmp_path, cluster):
    for number in range(3):
        write_file(year(2000 + number), tmp_path / f"in/{number}.nc", "NETCDF3_CLASSIC")
    write_file(year(2003).isel(time=slice(0)), tmp_path / "in/empty.nc", "NETCDF3_CLASSIC")
    cluster.run(tmp_path / "in", tmp_path / "whole", "--reduce=max")

    with (tmp_path / "in/1.nc").open("r+b") as file:
        file.seek(4)  # The number of records, which the library writes last.
        file.write(bytes(4))
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max", status=2)["error"]
    assert all(words in error for words in ("1.nc", "never closed")), error


def test_a_file_that_has_the_variable_only_in_a_group_is_not_passed_over(tmp_path, cluster):
    for number in (2000, 2002):
        path = write_file(year(number), tmp_path / f"in/{number}.nc")
        year(number).to_netcdf(path, mode="a", group="raw")
    year(2001).rename(t2m="other").to_netcdf(tmp_path / "in/other.nc", group="raw")
    cluster.run(tmp_path / "in", tmp_path / "roots", "--reduce=max", "--time-gaps=allow")

    year(2001).to_netcdf(tmp_path / "in/2001.nc", group="model/raw")
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max", status=2)["error"]
    assert all(words in error for words in ("2001.nc", "below its root group")), error


def test_a_group_in_the_file_of_another_variable_may_use_the_name(tmp_path, cluster):
    write_file(year(2000), tmp_path / "in/t2m.nc")
    other = write_file(year(2000).rename(t2m="u"), tmp_path / "in/u.nc")
    year(2000).to_netcdf(other, mode="a", group="raw")
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=t2m")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"], year(2000)["t2m"])


@pytest.mark.parametrize(
    "root", [xr.Dataset({"crs": 0}), year(2001).rename(t2m="u")], ids=["scalar", "variable"]
)
def test_a_period_in_a_group_is_not_passed_over_whatever_the_root_holds(tmp_path, cluster, root):
    year(2001).to_netcdf(write_file(root, tmp_path / "in/a.nc", records=False), "a", group="raw")
    assert "below its root group" in refusal(cluster, tmp_path, year(2000), year(2002))


def test_a_group_may_use_the_name_for_an_array_with_other_dimensions(tmp_path, cluster):
    write_file(year(2000), tmp_path / "in/t2m.nc")
    year(2000).mean("time").to_netcdf(tmp_path / "in/statistics.nc", group="mean")
    cluster.run(tmp_path / "in", tmp_path / "out")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"], year(2000)["t2m"])


@pytest.mark.parametrize("target", ["../gone.txt", "2000/gone.nc", "1999"])
def test_a_broken_link_that_never_led_to_a_file_of_the_glob_is_passed_over(
    tmp_path, cluster, target
):
    write_file(year(2000), tmp_path / "in/2000/t2m.nc")
    (tmp_path / "in/notes").symlink_to(target)
    outcome = cluster.run(tmp_path / "in/*/t2m.nc", tmp_path / "out", status=None)
    assert outcome["state"] == "committed"


def test_a_broken_link_that_may_have_led_to_a_folder_fails_the_glob(tmp_path, cluster):
    write_file(year(2000), tmp_path / "in/2000/t2m.nc")
    (tmp_path / "in/notes").symlink_to("../gone")
    error = cluster.run(tmp_path / "in/*/t2m.nc", tmp_path / "out", status=1)["error"]
    assert "in/notes: it is a link" in error
    cluster.run(tmp_path / "in/[0-9]*/t2m.nc", tmp_path / "out")


@pytest.mark.parametrize("disk", ["disk", "era5.2001", "in/.disk", "in/era5_2001", "2001.nc"])
def test_a_glob_does_not_pass_over_a_link_to_a_folder_that_is_gone(tmp_path, cluster, disk):
    write_file(year(2000), tmp_path / "in/2000/t2m.nc")
    (tmp_path / "in/2001").symlink_to(tmp_path / disk)
    error = cluster.run(tmp_path / "in/*/t2m.nc", tmp_path / "out", status=1)["error"]
    assert "in/2001: it is a link" in error

    (tmp_path / disk).mkdir()
    cluster.run(tmp_path / "in/*/t2m.nc", tmp_path / "out")


def test_a_glob_does_not_pass_over_a_folder_that_is_named_in_latin_1(tmp_path, cluster):
    for name, number in {"sommar": 2000, "höst": 2001}.items():
        write_file(year(number), tmp_path / f"in/{name}/t2m.nc")
    (tmp_path / "in/höst").rename(tmp_path / "in/h\udcf6st")
    error = cluster.run(tmp_path / "in/*/t2m.nc", tmp_path / "out", status=2)["error"]
    assert "is not UTF-8" in error
    (tmp_path / "in/h\udcf6st/t2m.nc").rename(tmp_path / "in/h\udcf6st/pr.nc")
    cluster.run(tmp_path / "in/*/t2m.nc", tmp_path / "out")


def test_other_projections_are_refused(tmp_path, cluster):
    files = projected(year(2000), 9), projected(year(2001), 15)
    assert "differ in crs" in refusal(cluster, tmp_path, *files)


def test_other_levels_are_refused_though_the_first_file_has_none(tmp_path, cluster):
    files = year(2000), year(2001).assign_coords(plev=850), year(2002).assign_coords(plev=500)
    assert "differ in plev" in refusal(cluster, tmp_path, *files)


def test_a_variable_that_one_file_marks_as_a_coordinate_is_refused(tmp_path, cluster):
    marked = year(2001).assign(u=lambda data: data["t2m"] + 1).set_coords("t2m")
    assert "1.nc" in refusal(cluster, tmp_path, year(2000), marked, year(2002))


def test_joined_times_lose_the_range_of_the_first_file(tmp_path, cluster):
    for first in (0.0, 2.0):
        times, own = [first, first + 1], {"valid_min": first, "valid_max": first + 1}
        write_series(tmp_path / f"in/{first}.nc", [1, 2], times=times, time_attrs=own)
    for name in ("out.nc", "out.zarr"):
        cluster.run(tmp_path / "in", tmp_path / name, "--chunks=time=all")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        np.testing.assert_array_equal(file["time"][:].filled(-1), range(4))
    assert "valid_max" not in open_zarr(tmp_path / "out.zarr")["time"].attrs
