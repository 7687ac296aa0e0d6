"""`gridshift.source` of an xarray object holds its values, and copies them only if it must."""

import contextlib
import json
import shutil
import subprocess
import sys
import uuid

import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from hypothesis import example, given, reject, settings
from hypothesis import strategies as st

import gridshift
from gridshift.api import from_xarray
from support.data import netcdf
from support.data.archives import weather, write
from support.data.grib import write_grib

pytestmark = pytest.mark.filterwarnings("ignore")

OPENERS = {
    "zarr": lambda home: xr.open_zarr(home / "zarr"),
    "zarr without dask": lambda home: xr.open_zarr(home / "zarr", chunks=None),
    "zarr group": lambda home: xr.open_zarr(home / "tree", group="ocean"),
    "file": lambda home: xr.open_dataset(home / "files/2019-02.nc"),
    "files": lambda home: xr.open_mfdataset(sorted(home.glob("files/*.nc"))),
}
MOVES = {
    "as opened": lambda it: it,
    "sliced": lambda it: it.isel(time=slice(3, -4), lon=slice(2, None)),
    "one latitude": lambda it: it.isel(lat=2) if "lat" in it.dims else it,
    "rechunked": lambda it: it.chunk(time=7, lon=3),
    "renamed": lambda it: it.rename("tas"),
}


def edited(array: xr.DataArray) -> xr.DataArray:
    array = array.copy()
    array[{"time": 1}] = 0
    return array


def disguised(array: xr.DataArray) -> xr.DataArray:
    values = dask.array.map_blocks(
        np.negative, array.chunk().data, name=f"getitem-{uuid.uuid4().hex}"
    )
    return array.copy(data=values)


CHANGES = {
    "arithmetic": lambda it: it.copy(data=(it - 273.15).data),
    "edited": edited,
    "disguised": disguised,
    "masked": lambda it: it.where(it.lon < 100),
    "rolled": lambda it: it.roll(lon=2),
    "shifted": lambda it: it.shift(time=1),
    "reversed": lambda it: it.isel(lon=slice(None, None, -1)).assign_coords(lon=it.lon),
    "reordered": lambda it: it.isel(time=np.r_[1, 0, 2 : it.sizes["time"]]).assign_coords(
        time=it.time
    ),
    "later": lambda it: it.isel(time=slice(1, None)).assign_coords(time=it.time[:-1].values),
    "relabelled": lambda it: it.assign_coords(lon=it.lon - 180),
    "transposed": lambda it: it.transpose(*reversed(it.dims)),
    "narrowed": lambda it: it.astype("f2"),
}


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    home, data = tmp_path_factory.mktemp("sources"), weather(90, (6, 6))
    write(data, home / "zarr", {"time": 5})
    data.to_zarr(home / "tree", group="ocean")
    netcdf.monthly(home / "files", data, is_packed=True)
    return home


@pytest.fixture
def copies(monkeypatch):
    """The copies that are made."""
    made, copy = [], from_xarray._copy
    monkeypatch.setattr(from_xarray, "_copy", lambda *it: made.append(it) or copy(*it))
    return made


def assert_same(given, cluster):
    found = gridshift.source(given).compute(cluster=cluster.location, temp_store=cluster.home)
    xr.testing.assert_equal(found, given.compute())


@pytest.mark.parametrize("opener", OPENERS)
def test_what_was_only_selected_is_read_from_its_files(home, cluster, copies, opener):
    assert_same(OPENERS[opener](home), cluster)
    array = OPENERS[opener](home)["t2m"]
    for move in MOVES.values():
        assert_same(array := move(array), cluster)
    assert not copies


@pytest.mark.parametrize("opener", ["zarr", "file", "files"])
def test_what_was_changed_is_not(home, cluster, copies, opener):
    for number, change in enumerate(CHANGES.values(), 1):
        assert_same(change(OPENERS[opener](home)["t2m"]), cluster)
        assert len(copies) == number, list(CHANGES)[number - 1]


@settings(max_examples=25)
@example("zarr", ["sliced"] * 3)
@given(st.sampled_from(list(OPENERS)), st.lists(st.sampled_from([*MOVES, *CHANGES]), max_size=3))
def test_any_steps(home, cluster, opener, steps):
    array = OPENERS[opener](home)["t2m"]
    try:
        for step in steps:
            array = (MOVES | CHANGES)[step](array)
    except NotImplementedError:
        reject()  # xarray cannot edit an array that is lazily transposed.
    if array.size:
        assert_same(array, cluster)
    else:
        with pytest.raises(gridshift.RequestRefused, match="empty"):
            assert_same(array, cluster)


def test_files_that_are_decoded_or_joined_otherwise(home, cluster, copies):
    january, _, march = paths = sorted(home.glob("files/*.nc"))
    raw = xr.open_dataset(january, mask_and_scale=False)
    rescaled = raw.copy()
    rescaled["t2m"].attrs["scale_factor"] = 2.0
    swapped = xr.open_mfdataset([march, january], combine="nested", concat_dim="time")
    swapped["time"] = np.sort(swapped["time"])
    mixed = xr.open_mfdataset(paths).assign(d2m=lambda it: it["t2m"] - 3)
    square = xr.open_zarr(home / "zarr").drop_vars(["lat", "lon"]).rename(lat="lon", lon="lat")
    for number, data in enumerate([raw, xr.decode_cf(rescaled), swapped, mixed, square], 1):
        assert_same(data, cluster)
        assert len(copies) == number


def test_each_variable_is_read_from_its_own_files(tmp_path, home, cluster, copies):
    january = xr.load_dataset(path := min(home.glob("files/*.nc")))[["t2m"]]
    (january + 5).to_netcdf(tmp_path / "model.nc")
    (january - 2).to_zarr(tmp_path / "other")
    observed, model = xr.open_dataset(path), xr.open_dataset(tmp_path / "model.nc")
    other = xr.open_zarr(tmp_path / "other")
    assert_same(xr.Dataset({"a": observed.t2m, "b": model.t2m, "c": other.t2m}), cluster)
    assert not copies


@pytest.mark.recent
def test_grib_icechunk_and_kerchunk(tmp_path, home, cluster, copies):
    import icechunk
    from kerchunk.hdf import SingleHdf5ToZarr

    data = weather(6, (5, 6))
    paths = [write_grib(data["t2m"][at : at + 3], tmp_path / f"{at}.grib") for at in (0, 3)]
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(f"{tmp_path}/ice"))
    with repository.transaction("main", message="first") as store:
        data.to_zarr(store, consolidated=False)
    references = SingleHdf5ToZarr(str(home / "files/2019-01.nc")).translate()
    (tmp_path / "refs.json").write_text(json.dumps(references))
    cfgrib = {"engine": "cfgrib", "indexpath": ""}

    for opened in [
        xr.open_mfdataset(paths, **cfgrib),
        xr.open_zarr(repository.readonly_session("main").store, consolidated=False),
        xr.open_zarr("reference://", storage_options={"fo": f"{tmp_path}/refs.json"}),
        xr.open_dataset(f"{tmp_path}/refs.json", engine="kerchunk"),
        xr.open_zarr(f"file://{home}/zarr"),
    ]:
        assert_same(opened.isel(time=slice(1, 5)), cluster)
        assert not copies

    uncommitted = repository.writable_session("main").store
    (data + 1).to_zarr(uncommitted, mode="r+", consolidated=False)
    assert_same(xr.open_zarr(uncommitted, consolidated=False), cluster)
    assert_same(xr.open_dataset(paths[0], values_dtype=np.dtype("f8"), **cfgrib), cluster)
    assert len(copies) == 2


def test_in_memory(cluster):
    data = weather(40, calendar="noleap").assign_coords(height=2.0)
    data["t2m"].attrs["valid_range"] = [0, 1]
    data["land"] = data["t2m"].isel(time=0, drop=True) > 280
    data["zeros"] = xr.zeros_like(data["t2m"], "i2")
    assert_same(data, cluster)
    assert_same(xr.DataArray(np.arange(6.0).reshape(2, 3)), cluster)
    assert data["t2m"].attrs["valid_range"] == [0, 1]


def test_a_copy_ends_with_its_process(tmp_path):
    script = f"""if True:
        import glob, gridshift, xarray
        gridshift.source(xarray.DataArray([1.0]), temp_store={str(tmp_path)!r})
        assert glob.glob("{tmp_path}/.*.zarr")"""
    subprocess.run([sys.executable, "-c", script], check=True)
    assert not list(tmp_path.iterdir())


def test_a_large_changed_array_is_refused(home, monkeypatch):
    monkeypatch.setattr(from_xarray, "_MAX_COMPUTED_BYTES", 1000)
    with pytest.raises(gridshift.RequestRefused, match="its values are computed"):
        gridshift.source(OPENERS["zarr"](home) - 273.15)


def test_a_bucket_keeps_its_options(home, s3, copies, monkeypatch):
    monkeypatch.setattr(gridshift.stores, "_given", {})
    s3.upload(home / "zarr", url := f"{s3.bucket()}/in")
    keys = {"key": s3.env["AWS_ACCESS_KEY_ID"], "secret": s3.env["AWS_SECRET_ACCESS_KEY"]}
    data = xr.open_zarr(url, storage_options=keys | {"endpoint_url": s3.endpoint})
    xr.testing.assert_equal(
        gridshift.source(data).max("time").compute(), data.max("time").compute()
    )
    assert not copies


def test_units_that_were_corrected_after_opening_are_kept(home):
    data = xr.open_zarr(home / "zarr")
    data["t2m"].attrs["units"] = "degF"
    assert gridshift.source(data).t2m.attrs["units"] == "degF"


@pytest.mark.parametrize("is_link", [False, True])
def test_a_file_that_was_replaced_after_it_was_opened_is_not_read(tmp_path, cluster, is_link):
    old = netcdf.write_file(weather(4), tmp_path / "old.nc")
    new = netcdf.write_file(weather(4) + 10, tmp_path / "new.nc")
    path = tmp_path / "latest.nc"
    path.symlink_to(old) if is_link else old.rename(path)
    opened = xr.open_dataset(path)
    path.unlink()
    path.symlink_to(new) if is_link else new.rename(path)
    assert_same(opened.copy(), cluster)
    for hold_open in xr.open_dataset, netCDF4.Dataset, open:
        with hold_open(path):
            assert_same(opened.copy(), cluster)
    opened.close()


def test_a_file_is_read_though_another_has_lost_its_name(tmp_path, home, cluster, copies):
    removed = netcdf.write_file(weather(4), tmp_path / "removed.nc")
    with xr.open_dataset(removed), OPENERS["file"](home) as opened:
        removed.unlink()
        assert_same(opened, cluster)
    assert not copies


def test_a_file_that_is_open_twice_is_read(home, cluster, copies):
    with OPENERS["file"](home) as first, OPENERS["file"](home):
        assert_same(first, cluster)
    assert not copies


@pytest.mark.parametrize("opener", ["zarr", "file"])
def test_coordinates_that_were_dropped_stay_away(home, cluster, opener):
    assert_same(OPENERS[opener](home).drop_vars("lat"), cluster)
    assert_same(OPENERS[opener](home).isel(time=3, drop=True), cluster)


def test_a_store_whose_consolidated_metadata_is_stale(tmp_path, cluster):
    data = weather(4)
    data.to_zarr(tmp_path / "in", zarr_format=2, encoding={"t2m": netcdf.packed(data)})
    zarr.open_array(tmp_path / "in/t2m").attrs["add_offset"] = 6.85
    assert_same(xr.open_zarr(tmp_path / "in"), cluster)


def test_a_folder_that_holds_both_zarr_formats(tmp_path, cluster):
    write(weather(4), tmp_path / "in", {}, zarr_format=2)
    shutil.copytree(write(weather(4) + 1, tmp_path / "v3", {}), tmp_path / "in", dirs_exist_ok=True)
    assert_same(xr.open_zarr(tmp_path / "in", zarr_format=2), cluster)


def test_an_inlined_graph_is_not_run(home, monkeypatch):
    opened = xr.open_dataset(home / "zarr", engine="zarr", chunks={}, inline_array=True)
    backend, reads = xr.backends.zarr.ZarrArrayWrapper, []
    read = backend.__getitem__
    monkeypatch.setattr(backend, "__getitem__", lambda *it: reads.append(it[0].shape) or read(*it))
    monkeypatch.setattr(from_xarray, "_MAX_COMPUTED_BYTES", 1000)
    with contextlib.suppress(gridshift.RequestRefused):
        gridshift.source(opened)
    assert opened["t2m"].shape not in reads


def test_a_scalar_of_text_is_not_among_the_variables():
    with pytest.warns(UserWarning, match="leaving out model"):
        assert list(gridshift.source(weather(2).assign(model="ERA5"))) == ["t2m"]


def test_a_selected_step_stays_a_scalar_beside_a_variable_without_time(cluster, tmp_path):
    data = weather(2).assign(total=2.5, height=weather(2).t2m.isel(time=0, drop=True))
    stored = gridshift.source(data).isel(time=1).to_zarr(tmp_path / "out", cluster=cluster.location)
    xr.testing.assert_equal(stored, data.isel(time=1))


def test_a_scalar_variable_is_kept(cluster):
    data = weather(2).assign(total=((), 2.5, {"units": "m"}))
    lazy = gridshift.source(data)
    assert "total" in lazy
    assert lazy.total.attrs["units"] == "m"
    for chain in (lambda ds: ds.isel(lat=0), lambda ds: ds * 2, lambda ds: ds.t2m / ds.total):
        xr.testing.assert_equal(chain(lazy).compute(cluster=cluster.location), chain(data))


def test_a_scalar_variable_that_its_file_names_as_a_coordinate(tmp_path, cluster, copies):
    path = netcdf.write_file(weather(2).assign_coords(height=2.0), tmp_path / "in.nc")
    data = xr.open_dataset(path).reset_coords("height")
    for height, copied in ((2.0, 0), (10.0, 1)):
        found = gridshift.source(data.assign(height=height)).compute(cluster=cluster.location)
        assert (found["height"], len(copies)) == (height, copied)


@pytest.mark.parametrize("name", ["lat", "height", "lon"])
def test_corrected_units_of_a_coordinate_are_kept(tmp_path, cluster, copies, name):
    data = weather(2).assign_coords(height=2.0, width=lambda it: it["lon"] + 1)
    data[name].attrs["units"] = "km"
    data = xr.open_dataset(netcdf.write_file(data, tmp_path / "in.nc"))
    data[name].attrs["units"] = "m"
    found = gridshift.source(data).compute(cluster=cluster.location)
    xr.testing.assert_equal(found, data)
    assert (found[name].attrs["units"], len(copies)) == ("m", 0)


@pytest.mark.parametrize("name", ["u/v", "u\\v"])
def test_a_name_that_zarr_takes_for_a_path_is_refused(name):
    data = weather(2)
    for given_data in (data.assign({name: data["t2m"]}), data.assign_coords({name: 2.0})):
        with pytest.raises(gridshift.RequestRefused, match="Rename it"):
            gridshift.source(given_data)


@pytest.mark.parametrize(
    ("name", "attrs"),
    [
        ("lat", {"scale_factor": 2.0}),
        ("height", {"missing_value": 2.0}),
        ("kind", {"dtype": "bool"}),
    ],
)
def test_a_copy_is_not_decoded_again(cluster, name, attrs):
    data = weather(2).assign_coords(height=2.0)
    data["kind"] = xr.full_like(data["t2m"], 3, "i1")
    data[name].attrs |= attrs
    assert_same(data, cluster)
    assert attrs.items() <= data[name].attrs.items()


def test_other_coordinates_that_were_dropped_stay_away(tmp_path, cluster, copies):
    data = weather(2).assign_coords(height=2.0, width=lambda it: it["lon"] + 1)
    data = xr.open_dataset(netcdf.write_file(data, tmp_path / "in.nc"))
    assert_same(data.drop_vars("height"), cluster)
    assert_same(data["t2m"].drop_vars("width"), cluster)
    assert not copies


def test_a_coordinate_that_was_dropped_is_not_stored(tmp_path, cluster):
    path = netcdf.write_file(weather(2).assign_coords(height=2.0), tmp_path / "in.nc")
    lazy = gridshift.source(xr.open_dataset(path).drop_vars("height"))
    lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    assert "height" not in gridshift.open(tmp_path / "out").coords
