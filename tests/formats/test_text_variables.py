"""A request for a whole Dataset never leaves out a variable that xarray's result has."""

import numpy as np
import pytest
import xarray as xr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

NUMBERS = xr.Dataset(
    {"t": (("time", "station"), np.arange(8.0).reshape(4, 2))},
    {"time": xr.date_range("2019", periods=4), "station": [1, 2]},
)
DATA = NUMBERS.assign(name=("station", ["Oslo", "Bern"]))
WITH_NOTES = NUMBERS.assign(note=("time", [*"abcd"]))
FORMS = ["v2", "v3", "bytes", "objects", "netcdf4", "classic", "files", "stores"]


def stored(data, form, folder):
    """`data` as a source of that `form`."""
    text = [name for name in data if data[name].dtype.kind == "U"]
    if dtype := {"bytes": "S", "objects": object}.get(form):
        data = data.assign({name: data[name].astype(dtype) for name in text})
    if form in ("files", "stores"):
        for at in (0, 2):
            part = data.isel(time=slice(at, at + 2))
            (part.to_netcdf if form == "files" else part.to_zarr)(folder / f"in{at}.{form}")
        return folder / f"in*.{form}"
    if form in ("netcdf4", "classic"):
        data.to_netcdf(folder / "in.nc", format="NETCDF3_CLASSIC" if form == "classic" else None)
        return folder / "in.nc"
    data.to_zarr(folder / "in.zarr", zarr_format=2 if form == "v2" else 3)
    return folder / "in.zarr"


@pytest.mark.parametrize("form", FORMS)
def test_the_command_line_needs_the_other_variables_named(cluster, form, tmp_path):
    source, dest = stored(DATA, form, tmp_path), tmp_path / "out"
    for request in ("--chunks=station=1", "--reduce=mean"):
        error = cluster.run(source, dest, request, status=2)["error"]
        assert "`name` cannot be read: it holds text" in error
        assert "--var" in error
    assert not dest.exists()
    cluster.run(source, dest, "--var=t")


@pytest.mark.parametrize("form", ["v3", "classic", "stores"])
def test_the_command_line_drops_text_where_xarray_does(cluster, form, tmp_path):
    source = stored(WITH_NOTES, form, tmp_path)
    for request in (["--reduce=count"], ["--reduce=mean", "--over=station"]):
        cluster.run(source, tmp_path / "out", *request, status=2)
    cluster.run(source, tmp_path / "all", "--reduce=mean")
    cluster.run(source, tmp_path / "years", "--by=year", "--reduce=quantile:0.9")
    assert gridshift.open(tmp_path / "all").t.equals(NUMBERS.t.mean("time"))


@pytest.fixture(params=["v3", "classic", "memory", "memory of objects", "opened"])
def lazy(request, tmp_path):
    if request.param == "opened":
        return gridshift.source(xr.open_dataset(stored(DATA, "netcdf4", tmp_path)))
    if request.param.startswith("memory"):
        dtype = str if request.param == "memory" else object
        return gridshift.source(DATA.assign(name=DATA.name.astype(dtype)))
    return gridshift.source(stored(DATA, request.param, tmp_path))


def test_no_way_to_write_a_dataset_drops_its_text(cluster, lazy, tmp_path):
    NUMBERS.to_zarr(old := tmp_path / "old.zarr")
    later = lazy.assign_coords(time=xr.date_range("2020", periods=4))
    on = {"cluster": cluster.location}
    for write in (
        lambda: lazy.compute(),
        lambda: lazy.to_zarr(tmp_path / "out.zarr", **on),
        lambda: lazy.to_zarr(tmp_path / "out.icechunk", **on),
        lambda: lazy.to_netcdf(tmp_path / "out.nc", **on),
        lambda: lazy.to_zarr(old, region="auto", **on),
        lambda: later.to_zarr(old, append_dim="time", **on),
    ):
        with pytest.raises(gridshift.RequestRefused, match=r"(?s)name cannot be read.*drop_vars"):
            write()
    assert not [*tmp_path.glob("*out*")]
    xr.testing.assert_equal(lazy.drop_vars("name").compute(), NUMBERS)


@pytest.mark.parametrize(
    "step",
    [
        "ds.mean('station')",
        "ds.mean()",
        "ds.mean('time')",
        "ds.count('station')",
        "ds.resample(time='2D').mean()",
        "ds.rename(station='s').sum('s')",
        "ds.rename(station='time', time='station').sum('station')",
        "ds.isel(station=0)",
        "ds.assign(u=ds.t.mean('station')).drop_dims('station')",
        "ds[['t']].combine_first(ds)",
        "ds.reindex(station=[2, 3])",
        "ds.shift(time=1)",
        "lib.concat([ds, ds], 'run')",
        "lib.align(ds, ds.t)[0]",
        "ds.stack(cell=['time', 'station']).mean('cell')",
    ],
)
def test_a_result_is_refused_if_xarrays_has_the_text(step):
    expected = eval(step, {"ds": DATA, "lib": xr})
    result = eval(step, {"ds": gridshift.source(DATA), "lib": gridshift})
    if "name" in expected or "stack" in step:
        with pytest.raises(gridshift.RequestRefused, match="name cannot be read"):
            result.compute()
    else:
        xr.testing.assert_equal(result.compute(), expected)


@pytest.mark.parametrize("other", ["ERA5", ("station", [1j, 2j])], ids=["scalar", "complex"])
def test_other_values_that_are_no_real_numbers_are_not_dropped(cluster, other, tmp_path):
    source = stored(data := NUMBERS.assign(other=other), "v3", tmp_path)
    assert "other" in cluster.run(source, tmp_path / "out", "--reduce=mean", status=2)["error"]
    for lazy in map(gridshift.source, (source, data)):
        with pytest.raises(gridshift.RequestRefused, match="other cannot be read"):
            lazy.mean().compute()
        xr.testing.assert_equal(lazy.drop_vars("other").compute(), NUMBERS)
