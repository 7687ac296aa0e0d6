"""Given weights are applied only to the cells, and the mask, for which they were made."""

from types import SimpleNamespace

import numpy as np
import pytest
import scipy.sparse
import xarray as xr

import gridshift
from gridshift.weights.grids import Grid
from gridshift.weights.rectilinear import METHODS
from support import gridshift as command
from support.clients.cdo import cdo

pytestmark = pytest.mark.filterwarnings("ignore")

GLOBE = np.arange(-85.0, 90, 10), np.arange(5.0, 360, 10)


def field(lat, lon):
    coords = {
        "time": xr.date_range("2000", periods=2),
        "lat": ("lat", lat, {"units": "degrees_north"}),
        "lon": ("lon", lon, {"units": "degrees_east"}),
    }
    values = np.random.default_rng(1).normal(280, 9, (2, len(lat), len(lon)))
    return xr.DataArray(values, coords, [*coords], "t", {"units": "K", "comment": "kept"})


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def opened(data, name="in.nc"):
    data.to_netcdf(name)
    return gridshift.source(name).t


def remapped(make, target):
    """What CDO makes of in.nc. Its weights are in weights.nc afterwards."""
    target.to_netcdf("grid.nc")
    cdo(f"{make},grid.nc", "in.nc", "weights.nc")
    cdo("-b", "F64", "remap,grid.nc,weights.nc", "in.nc", "cdo.nc")
    return xr.load_dataset("cdo.nc").t


@pytest.mark.parametrize("columns", [18, 36])
def test_without_latitudes_rows_and_columns_are_told_apart(columns):
    opened(data := field(GLOBE[0], GLOBE[1][:columns]))
    expected = remapped("genbil", field(np.arange(-40.0, 40, 9), np.arange(20.0, 160, 11)))
    x = opened(data.drop_vars(["lat", "lon"]).rename(lat="j", lon="i"), "bare.nc")
    for same in (
        x.transpose("time", "i", "j"),
        x.transpose("i", "time", "j").rename(i="a") + 0,
        x.stack(cell=["j", "i"]),
    ):
        found = same.regrid(weights="weights.nc").compute()
        np.testing.assert_allclose(found.transpose(*expected.dims), expected, 1e-12)
    for moved in (x.isel(j=slice(None, None, -1)), x.roll(i=3), x.stack(cell=["i", "j"])):
        with pytest.raises(gridshift.RequestRefused, match="rearranged"):
            moved.regrid(weights="weights.nc")
    other = opened(xr.DataArray(np.zeros((9, 2 * columns)), name="t"), "other.nc")
    with pytest.raises(gridshift.RequestRefused, match=f"for 18 by {columns} cells"):
        other.regrid(weights="weights.nc")


def test_a_rotated_pole_says_where_the_cells_are():
    data = field(np.arange(-9.0, 9), np.arange(-9.0, 9)).rename(lat="rlat", lon="rlon")
    data = data.assign_attrs(grid_mapping="pole").to_dataset()
    data.rlat.attrs = {"standard_name": "grid_latitude", "units": "degrees", "axis": "Y"}
    data.rlon.attrs = {"standard_name": "grid_longitude", "units": "degrees", "axis": "X"}
    pole = {"grid_north_pole_latitude": 39.25, "grid_north_pole_longitude": -162.0}
    data["pole"] = (), np.int32(0), pole | {"grid_mapping_name": "rotated_latitude_longitude"}
    x = opened(data).transpose("time", "rlon", "rlat")
    expected = remapped("genbil", field(np.arange(47.0, 55), np.arange(13.0, 23)))
    np.testing.assert_allclose(x.regrid(weights="weights.nc").compute(), expected, 1e-12)
    with pytest.raises(gridshift.RequestRefused, match="another grid"):
        opened(data.sortby("rlat", ascending=False), "flipped.nc").regrid(weights="weights.nc")


def block_means(rows, columns):
    """The matrix that averages blocks of 3 by 3 cells."""
    along = [scipy.sparse.kron(np.eye(n // 3), np.full((1, 3), 1 / 3)) for n in (rows, columns)]
    return scipy.sparse.kron(*along, "csr")


def as_xesmf_stores(matrix):
    matrix = matrix.tocoo()
    entries = {"row": matrix.row + 1, "col": matrix.col + 1, "S": matrix.data}
    return xr.Dataset({name: ("n_s", values) for name, values in entries.items()})


@pytest.mark.parametrize("form", [as_xesmf_stores, scipy.sparse.csr_matrix])
def test_weights_without_a_grid_are_refused_for_cells_in_another_order(form):
    x, weights = opened(field(*GLOBE)), form(block_means(18, 36))
    target = field(*GLOBE).coarsen(lat=3, lon=3).mean()
    np.testing.assert_allclose(x.regrid(target, weights=weights).compute(), target, 1e-12)
    rolled = x.assign_coords(lon=(x.lon + 180) % 360 - 180).sortby("lon")
    for array, grid in [
        (x.sortby("lat", ascending=False), target),
        (rolled, target),
        (rolled.sortby("lat", ascending=False), target),
        (x, target.sortby("lat", ascending=False)),
    ]:
        with pytest.raises(gridshift.RequestRefused, match="another grid"):
            array.regrid(grid, weights=weights)


def test_xesmfs_file_may_use_few_cells_but_not_those_of_a_smaller_grid():
    x, target = opened(field(*GLOBE)), field(*GLOBE).coarsen(lat=3, lon=3).mean()
    south = x.regrid(target[:, :2], weights=as_xesmf_stores(block_means(6, 36)))
    np.testing.assert_allclose(south.compute(), target[:, :2], 1e-12)
    finer = opened(field(np.arange(-84.0, 90, 7), np.arange(0.0, 360, 7)), "finer.nc")
    with pytest.raises(gridshift.RequestRefused, match="use only 648 cells"):
        finer.regrid(target, weights=as_xesmf_stores(block_means(18, 36)))


@pytest.mark.parametrize("gap", [np.s_[10:15, 6:11], np.s_[:4, :]], ids=["mountain", "ice"])
def test_a_value_in_a_cell_that_the_weights_mask_fails_the_job(gap):
    data = field(*GLOBE).astype("f4")
    data[0][gap] = np.nan
    x = opened(data)
    expected = remapped("gencon", data.coarsen(lat=3, lon=3).mean())
    for fitting in (x.isel(time=[0]), x.where(data[0].notnull().drop_vars("time"))):
        found = fitting.regrid(weights="weights.nc").compute()
        np.testing.assert_allclose(found[0], expected[0], 1e-6)
        assert (found.dtype, found.attrs) == (data.dtype, fitting.attrs)
    with pytest.raises(gridshift.GridshiftError, match="another mask"):
        x.regrid(weights="weights.nc").compute()
    failed = command("run", "in.nc", "out", "--regrid-weights=weights.nc", status=1)
    assert "another mask" in failed.stderr


def test_the_command_checks_the_mask_of_each_variable():
    sea = field(*GLOBE).where(lambda x: x.lat < 50)
    data = xr.Dataset({"t": sea, "s": (sea / 8).assign_attrs(units="psu", comment="salt")})
    data.to_netcdf("in.nc")
    remapped("gencon", sea.coarsen(lat=3, lon=3).mean())
    data.assign(index=sea.mean(["lat", "lon"])).to_netcdf("more.nc")
    command("run", "more.nc", "out", "--regrid-weights=weights.nc")
    for name, expected in xr.load_dataset("cdo.nc").items():
        np.testing.assert_allclose(xr.open_zarr("out")[name], expected, 1e-12)
        assert xr.open_zarr("out")[name].attrs.items() >= data[name].attrs.items()
    assert xr.open_zarr("out")["index"].dims == ("time",)
    data.assign(z=field(*GLOBE)).to_netcdf("land.nc")
    failed = command("run", "land.nc", "bad", "--regrid-weights=weights.nc", status=1)
    assert "another mask" in failed.stderr


def test_a_mask_far_from_the_target_does_not_matter():
    data = field(*GLOBE)
    data[0, :3] = np.nan
    x = opened(data)
    expected = remapped("gencon", field(np.arange(40.0, 60, 4), np.arange(10.0, 30, 4)))
    np.testing.assert_allclose(x.regrid(weights="weights.nc").compute(), expected, 1e-12)


@pytest.mark.parametrize("lon", [np.arange(25.0, 380, 10), np.arange(-175.0, 180, 10)])
def test_a_target_that_crosses_greenwich_keeps_its_longitudes(lon):
    x = opened(field(*GLOBE))
    remapped("genbil", field(np.arange(40.0, 45), lon))
    np.testing.assert_array_equal(x.regrid(weights="weights.nc").lon, lon)


def test_a_target_west_of_greenwich_keeps_its_longitudes_if_it_is_passed():
    x, lon, files = opened(field(GLOBE[0], GLOBE[1] - 180)), np.arange(-9.0, -1), []
    for labels in (lon, lon + 360):
        remapped("genbil", target := field(np.arange(40.0, 45), labels))
        np.testing.assert_array_equal(x.regrid(target, weights="weights.nc").lon, labels)
        np.testing.assert_array_equal(x.regrid(weights="weights.nc").lon, lon + 360)
        files.append(xr.load_dataset("weights.nc"))
    xr.testing.assert_allclose(*files, rtol=1e-12)  # So the weights alone cannot tell.


def linear(old, new):
    """The matrix that interpolates bilinearly between two pairs of axes."""
    along = [
        np.stack([np.interp(points, labels, unit) for unit in np.eye(len(labels))], 1)
        for labels, points in zip(old, new, strict=True)
    ]
    return scipy.sparse.csr_matrix(np.kron(*along))


@pytest.mark.parametrize(
    ("form", "north", "east"),
    [
        (as_xesmf_stores, 0, 0.5),
        (as_xesmf_stores, -0.5, 0),
        (as_xesmf_stores, -70, 100),
        (scipy.sparse.csr_matrix, 0, -3),
        (scipy.sparse.csr_matrix, -70, 100),
    ],
)
def test_weights_without_a_grid_are_refused_for_as_many_cells_elsewhere(form, north, east):
    lat, lon, new = np.arange(40.0, 60), np.arange(30.0), (np.r_[42:58:1.7], np.r_[3:27:2.3])
    weights, target = form(linear((lat, lon), new)), field(*new)
    found = opened(field(lat, lon)).regrid(target, weights=weights).compute()
    np.testing.assert_allclose(found, field(lat, lon).interp_like(target), 1e-12)
    with pytest.raises(gridshift.RequestRefused, match="another grid"):
        opened(field(lat + north, lon + east), "moved.nc").regrid(target, weights=weights)
    with pytest.raises(gridshift.RequestRefused, match="another grid"):
        gridshift.source("in.nc").regrid(field(new[0] + north, new[1] + east), weights=weights)


def test_a_regridder_is_refused_for_grids_that_are_shifted_slightly():
    lat, lon, new = np.arange(40.0, 60), np.arange(30.0), (np.r_[42:58:1.7], np.r_[3:27:2.3])
    target, x = field(*new), opened(field(lat, lon))
    regridder = SimpleNamespace(
        weights=linear((lat, lon), new), method="bilinear", out_coords=target.coords.to_dataset()
    )
    found = x.regrid(target, weights=regridder).compute()
    np.testing.assert_allclose(found, field(lat, lon).interp_like(target), 1e-12)
    with pytest.raises(gridshift.RequestRefused, match="another grid"):
        opened(field(lat, lon + 0.125), "moved.nc").regrid(target, weights=regridder)
    with pytest.raises(gridshift.RequestRefused, match="another grid"):
        x.regrid(field(new[0] + 0.005, new[1]), weights=regridder)


def test_weights_without_a_grid_do_not_tell_a_slight_shift():
    """Two grids have the same sound weights, so no check of those can refuse either of them."""
    target = Grid.of_centres(np.r_[42.0:58:2], np.r_[2.0:28:2])
    each = [
        METHODS["nearest"](Grid.of_centres(np.arange(40.0, 60), np.arange(30.0) + east), target)
        for east in (0, 0.25)
    ]
    np.testing.assert_equal(*(matrix.compressed() for (matrix,) in each))
