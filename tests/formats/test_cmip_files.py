"""Bounds, grid mappings and fill values on their way from a model's file into a NetCDF result."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

import gridshift
from support.clients.cdo import cdo
from support.data.archives import weather

pytestmark = pytest.mark.filterwarnings("ignore")

POLE = {"grid_mapping_name": "rotated_latitude_longitude", "grid_north_pole_latitude": 39.25}


@pytest.fixture
def file(tmp_path):
    data = weather(60, (2, 4), "2020-01-01")
    sides = xr.DataArray([0, 1], dims="bnds")
    days = sides * np.timedelta64(1, "D")
    data = xr.Dataset(
        {"time_bnds": data.time + days, "lon_bnds": data.lon + sides, "t2m": data.t2m}
    )
    data["crs"] = (), 0, POLE
    data.t2m.attrs["grid_mapping"] = "crs"
    for dim in ("time", "lon"):
        data[dim].attrs["bounds"] = f"{dim}_bnds"
    data.to_netcdf(tmp_path / "in.nc", encoding={"time": {"units": "hours since 2000-01-01"}})
    return tmp_path / "in.nc"


@pytest.fixture
def stored(cluster, tmp_path):
    def stored(lazy, **options):
        lazy.to_netcdf(tmp_path / "out.nc", cluster=cluster.location, **options)
        return xr.load_dataset(tmp_path / "out.nc")

    return stored


@pytest.mark.parametrize(
    "compute",
    [
        lambda t2m: t2m.where(t2m.lat > 0),
        lambda t2m: t2m.weighted(t2m.time.dt.days_in_month).mean("time"),
    ],
    ids=["mask", "weights"],
)
def test_an_operand_without_a_grid_mapping_does_not_remove_it(file, stored, compute):
    found = stored(compute(gridshift.source(file).t2m))
    assert (found.t2m.attrs.get("grid_mapping"), found.crs.attrs) == ("crs", POLE)


def test_a_copy_keeps_a_grid_mapping_that_xarray_has_made_a_coordinate(file, stored):
    found = stored(gridshift.source(xr.load_dataset(file, decode_coords="all")))
    assert found.t2m.attrs.get("grid_mapping") == "crs"


@pytest.mark.parametrize("steps", [slice(None), 3])
def test_bounds_of_time_that_were_corrected_in_xarray_are_stored(file, stored, steps):
    opened = xr.open_dataset(file).isel(time=steps)
    assert str(file) in gridshift.source(opened)._source
    opened["time_bnds"] = opened.time_bnds.variable - np.timedelta64(6, "h")
    np.testing.assert_array_equal(stored(gridshift.source(opened)).time_bnds, opened.time_bnds)


def test_a_grid_mapping_that_was_corrected_in_xarray_is_stored(file, stored):
    opened = xr.open_dataset(file)
    opened.crs.attrs["grid_north_pole_latitude"] = 6.5
    assert stored(gridshift.source(opened)).crs.grid_north_pole_latitude == 6.5


def test_unchanged_bounds_and_grid_mappings_need_no_copy(file):
    for opened in (xr.open_dataset(file).isel(time=slice(3, 9)), xr.open_mfdataset([file])):
        assert str(file) in gridshift.source(opened)._source


def test_bounds_that_have_lost_their_labels_are_a_variable(file, stored):
    opened = xr.open_dataset(file)
    shifted = opened.assign_coords(lon=opened.lon.values - 180)
    np.testing.assert_array_equal(stored(gridshift.source(shifted).t2m).lon, shifted.lon)


def test_bounds_that_xarray_has_left_in_another_calendar_are_named(file, stored):
    with pytest.raises(gridshift.RequestRefused, match="bounds of time"):
        stored(gridshift.source(xr.open_dataset(file).convert_calendar("noleap")))


def test_a_count_gets_the_fill_value_that_was_asked_for(file, stored, tmp_path):
    days = (gridshift.source(file).t2m > 285).resample(time="MS").sum()
    stored(days, encoding={"t2m": {"_FillValue": -99}})
    with netCDF4.Dataset(tmp_path / "out.nc") as result:
        assert result["t2m"]._FillValue == -99


def test_cdo_finds_the_levels_of_a_seasonal_climatology(stored, tmp_path):
    data = weather(365, (2, 2)).expand_dims(plev=[850.0, 500.0], axis=1)
    data.plev.attrs["units"] = "hPa"
    stored(gridshift.source(data).groupby("time.season").mean())
    assert cdo("showlevel", "-selname,t2m", tmp_path / "out.nc").split() == ["850", "500"]


def test_an_area_mean_lends_its_grid_mapping_to_no_other_grid(file, stored):
    t2m = gridshift.source(file).t2m
    other = xr.DataArray(np.ones((60, 2, 3)), {"time": t2m.time}, ["time", "y", "x"], "t2m")
    found = stored(gridshift.source(other).where(t2m.mean(["lat", "lon"]) > 0))
    assert "grid_mapping" not in found.t2m.attrs
    assert "crs" not in found


def test_a_weighted_area_mean_has_no_grid_mapping(file, stored):
    t2m = gridshift.source(file).t2m
    assert "crs" not in stored(t2m.weighted(abs(t2m.lat)).mean(["lat", "lon"]))
