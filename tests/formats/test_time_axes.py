"""Time is found as the CF conventions say, whatever it is called and wherever a file keeps it."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.clients.cdo import cdo, cdo_values
from support.data.archives import weather
from support.data.netcdf import packed, write_file, write_files
from support.data.oracle import open_zarr

pytestmark = pytest.mark.filterwarnings("ignore")

DATA = weather(12, (3, 4), "2020-01-30", "6h")
DAYS = [day for _, day in DATA.resample(time="D")]
DAILY = DATA["t2m"].resample(time="D").max()


def as_wrf(data):
    return data.rename(time="XTIME").swap_dims(XTIME="Time")


def as_old_wrf(data):
    text = data["time"].dt.strftime("%Y-%m-%d_%H:%M:%S").values.astype("S19")
    return as_wrf(data).drop_vars("XTIME").assign(Times=("Time", text))


def as_mpas(data):
    text = as_old_wrf(data)["Times"].str.decode("ascii").str.ljust(64).values.astype("S64")
    notes = ("Time", np.full(text.size, "not a date, and as long", "S23"))
    return as_wrf(data).drop_vars("XTIME").assign(xtime=("Time", text), note=notes)


def as_nemo(data):
    counted = data.rename(time="time_centered").swap_dims(time_centered="time_counter")
    return counted.assign_coords(time_counter=range(data.sizes["time"]))


LAYOUTS = {
    "gridMET": (lambda data: data.rename(time="day"), "day", "day"),
    "WRF": (as_wrf, "Time", "XTIME"),
    "unlisted": (lambda data: as_wrf(data).reset_coords("XTIME"), "Time", "XTIME"),
    "old WRF": (as_old_wrf, "Time", "Times"),
    "MPAS": (as_mpas, "Time", "xtime"),
    "NEMO": (as_nemo, "time_counter", "time_centered"),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_files_are_ordered_and_grouped_by_their_dates(tmp_path, cluster, layout):
    laid_out, dim, dates = LAYOUTS[layout]
    folder = write_files(tmp_path / "in", map(laid_out, DAYS[::-1]))
    t2m = gridshift.source(folder)["t2m"]
    np.testing.assert_array_equal(t2m[dates], DATA["time"])
    np.testing.assert_array_equal(t2m.sel({dates: "2020-01-31"}).values, DAYS[1]["t2m"])
    daily = t2m.resample({dates: "D"}).max(dim).compute(cluster=cluster.location)
    xr.testing.assert_equal(daily.astype("f4"), DAILY.rename(time=dates))

    cluster.run(folder, tmp_path / "out", "--var=t2m", "--by=day", "--reduce=max")
    xr.testing.assert_equal(open_zarr(tmp_path / "out")["t2m"].rename({dim: "time"}), DAILY)


def test_a_dimension_without_labels_is_selected_by_its_dates(tmp_path, cluster):
    as_wrf(DATA).to_zarr(tmp_path / "in")
    cluster.run(tmp_path / "in", tmp_path / "out", "--sel=Time=2020-01-31", "--reduce=max")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"], DAILY[1])


def as_nwm(step):
    start = {"reference_time": [step["time"].values - np.timedelta64(1, "h")]}
    return step.drop_vars("time").assign_coords(**start, time=[step["time"].values])


@pytest.mark.parametrize("laid_out", [lambda step: step, as_nwm], ids=["scalar", "NWM"])
@pytest.mark.parametrize("options", [{"zlib": True}, {"format": "NETCDF3_CLASSIC"}], ids=str)
def test_a_file_for_each_step(tmp_path, cluster, laid_out, options):
    steps = [laid_out(DATA.isel(time=at)) for at in [*range(12), 3]]
    folder = write_files(tmp_path / "in", steps, **options)
    found = gridshift.source(folder)["t2m"].compute(cluster=cluster.location)
    xr.testing.assert_equal(found, DATA["t2m"])

    write_files(folder, [*steps, steps[4] + 1], **options)
    error = cluster.run(folder, tmp_path / "out", status=2)["error"]
    assert "different values for 2020-01-31 00:00" in error


def test_a_step_whose_file_lacks_the_variable_is_refused(tmp_path, cluster):
    steps = [as_nwm(DATA.assign(u=DATA["t2m"]).isel(time=at)) for at in range(3)]
    folder = write_files(tmp_path / "in", [*steps[:2], steps[2].drop_vars("u")])
    error = cluster.run(folder, tmp_path / "out", "--var=u", status=2)["error"]
    assert "u is missing at 2020-01-30 12:00" in error


def test_a_file_of_one_step_may_have_lost_its_dimension(tmp_path, cluster):
    folder = write_files(tmp_path / "in", [DATA.isel(time=0), DATA.isel(time=slice(12))])
    xr.testing.assert_equal(gridshift.source(folder).compute(cluster=cluster.location), DATA)


def test_old_and_new_files_of_the_cds(tmp_path, cluster):
    data = xr.concat([DATA, DATA + 9], xr.DataArray([500, 850], dims="level", name="level"))
    data = data.transpose("time", ...)
    old, new = data.isel(time=slice(5)), data.isel(time=slice(5, None), level=[1, 0])
    old["level"] = old["level"].astype("i4").assign_attrs(units="millibars")
    new["level"] = new["level"].astype("f8").assign_attrs(units="hPa")
    new = new.rename(time="valid_time", level="pressure_level").assign_coords(number=0)
    write_file(new, tmp_path / "in/a.nc", records=False)
    write_file(old, tmp_path / "in/b.nc", "NETCDF3_64BIT", **packed(old))
    found = gridshift.source(tmp_path / "in").compute(cluster=cluster.location)
    xr.testing.assert_allclose(found, data, atol=0.01)


def test_stores_may_have_other_names_for_their_time(tmp_path, cluster):
    DATA.isel(time=slice(5, None)).rename(time="valid_time").to_zarr(tmp_path / "a.zarr")
    DATA.isel(time=slice(5)).to_zarr(tmp_path / "b.zarr")
    found = gridshift.source(tmp_path / "*.zarr").resample(time="D").max()
    found = found.compute(cluster=cluster.location, temp_store=tmp_path)
    xr.testing.assert_allclose(found, DATA.resample(time="D").max())


@pytest.mark.parametrize("is_scalar", [False, True])
def test_files_may_count_their_steps_in_hours_and_in_days(tmp_path, is_scalar):
    steps = [
        (DATA + minutes).expand_dims(step=[np.timedelta64(minutes, "m")])
        for minutes in (1440, 0, 720, 2160, 90)
    ]
    files = [step.squeeze("step") if is_scalar else step for step in steps]
    found = gridshift.source(write_files(tmp_path / "in", files))["t2m"]
    expected = xr.concat(steps, "step").sortby("step")["t2m"]
    xr.testing.assert_equal(found.compute().transpose(*expected.dims), expected)
    day = {"step": np.timedelta64(1, "D")}
    xr.testing.assert_equal(found.sel(day).compute(), expected.sel(day))


def test_files_without_dates_are_refused_with_the_way_to_join_them(tmp_path, cluster):
    folder = write_files(tmp_path / "in", [day.drop_vars("time") for day in DAYS])
    assert "concat_dim" in cluster.run(folder, tmp_path / "out", status=2)["error"]


@pytest.mark.parametrize("calendar", ["proleptic_gregorian", "360_day"])
@pytest.mark.parametrize("name", ["absolute.nc", "absolute.zarr"])
def test_an_absolute_time_axis_has_the_days_that_cdo_sees(tmp_path, cluster, calendar, name):
    data = weather(20, (3, 4), "2020-02-27", "410min", calendar=calendar).fillna(0)
    cdo("-a", "copy", write_file(data, tmp_path / "in.nc"), path := tmp_path / "absolute.nc")
    assert xr.load_dataset(path)["time"].units == "day as %Y%m%d.%f"
    xr.load_dataset(path).to_zarr(tmp_path / "absolute.zarr")
    t2m = gridshift.source(tmp_path / name)["t2m"]
    assert list(t2m["time"].dt.strftime("%FT%H:%M:%S")) == cdo("showtimestamp", path).split()
    daily = t2m.resample(time="D").max().compute(cluster=cluster.location)
    np.testing.assert_allclose(daily.values.ravel(), cdo_values("-daymax", path), rtol=1e-6)
