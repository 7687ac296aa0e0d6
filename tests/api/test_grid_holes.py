"""No method of `regrid` gives values where the source has no cells."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift.weights.holes import holes

pytestmark = pytest.mark.filterwarnings("ignore")

KEPT = {
    "two bands": np.r_[2:7, 25:30],
    "a last lone row": np.r_[2:9, 20],
    "a first lone row": np.r_[2, 4:12],
    "a lone row between": np.r_[2:6, 14, 23:28],
    "lone rows": np.r_[2:5, 9, 16, 27],
    "evenly spaced lone rows": np.r_[2:5, 12, 20, 28:31],
    "three rows": np.r_[2, 3, 9],
}


@pytest.fixture(scope="module")
def x():
    return gridshift.source("synth://?years=2001&grid=36x36").t2m.isel(time=0)


@pytest.mark.parametrize("dim", ["lat", "lon"])
@pytest.mark.parametrize("kept", KEPT)
def test_cells_beside_any_hole_have_no_known_size(kept, dim, x):
    with pytest.raises(gridshift.RequestRefused, match="has a hole from"):
        x.isel({dim: KEPT[kept]}).regrid(30)


@pytest.mark.parametrize("method", ["bilinear", "nearest"])
@pytest.mark.parametrize("dim", ["lat", "lon"])
@pytest.mark.parametrize("kept", ["two bands", "lone rows"])
def test_dropped_cells_are_as_missing_as_masked_ones(kept, dim, method, x):
    target = xr.Dataset(coords={"lat": np.arange(-88.3, 90, 3), "lon": np.arange(-179.3, 180, 7)})
    masked = x.where(x[dim].isin(x[dim][KEPT[kept]])).regrid(target, method, skipna=False)
    dropped = x.isel({dim: KEPT[kept]}).regrid(target, method, skipna=False).compute()
    xr.testing.assert_allclose(dropped, masked.compute())
    assert 0 < dropped.count() < dropped.size


@pytest.mark.parametrize("dtype", ["f4", "i2"])
@pytest.mark.parametrize("na_thres", [0, 0.45, 1])
def test_na_thres_counts_the_area_beyond_the_source_as_missing(na_thres, dtype, x):
    x = x if dtype == "f4" else x.fillna(0).astype(dtype)
    part = x.isel(lat=slice(4, 23), lon=slice(2, 20))
    masked = x.where(x.lat.isin(part.lat) & x.lon.isin(part.lon)).regrid(30, na_thres=na_thres)
    found = part.regrid(30, na_thres=na_thres).compute()
    xr.testing.assert_allclose(found, masked.compute())
    assert (found.dtype, found.attrs) == (x.regrid(30).dtype, x.regrid(30).attrs)


@pytest.mark.parametrize(
    "steps",
    [
        np.diff(np.rad2deg(np.arcsin(np.polynomial.legendre.leggauss(32)[0]))),
        1.3 ** np.arange(12),
        [2, 2, 2, 1, 1, 1, 1, 2, 2, 2],
        [1, 1, 1, 1, 0.625, 0.25, 0.25, 0.25, 0.625, 1, 1, 1, 1],
        [0.5, 1, 1, 1, 1, 0.5],
        [35, 20, 7.5, 5, 5, 5, 7.5, 20, 35],
        [25, 15, 7.5, 5, 12.5, 20, 12.5, 5, 7.5, 15, 25],
        [1] * 20 + [1e-5] + [1] * 20,
        [0.25] * 9 + [0.5, 0.5] + [1] * 9,
        [0.25] * 9 + [1] * 9,
        [0.25] * 9 + [0.5] + [1] * 9,
        [0.25] * 9 + [*0.5 * 1.25 ** np.arange(9)],
    ],
)
def test_the_uneven_steps_of_whole_grids_are_no_holes(steps):
    assert not holes(np.cumsum([0, *steps])).any()
    assert not holes(np.cumsum([0, *steps]), has_lone_rows=True).any()


@pytest.mark.parametrize("method", ["bilinear", "nearest", "conservative"])
@pytest.mark.parametrize("count", [2, 4, 7])
def test_nothing_is_filled_between_lone_rows_at_alternating_distances(count, method):
    lat = np.cumsum([-80.0] + [2] * 9 + [8, 10] * count)
    ones = gridshift.source(xr.DataArray(np.ones((len(lat), 2)), {"lat": lat, "lon": [0.0, 1]}))
    between = xr.Dataset(coords={"lat": [-50.0, -49], "lon": [0.0, 1]})
    with pytest.raises(gridshift.RequestRefused, match='long_steps="gaps" or "cells"'):
        ones.regrid(between, method)
    assert ones.regrid(between, method, long_steps="cells").compute().notnull().all()
    if method != "conservative":
        assert ones.regrid(between, method, long_steps="gaps").compute().isnull().all()


def test_a_hole_makes_no_holes_of_the_coarser_part_behind_it():
    centres = np.cumsum([0] + [0.25] * 9 + [9] + [1] * 9)
    assert np.flatnonzero(holes(centres)).tolist() == [9]


@pytest.mark.parametrize("method", ["bilinear", "nearest"])
@pytest.mark.parametrize(
    ("rows", "long_steps"),
    [
        (np.r_[0:12:4, 12:22, 25:34:4], "cells"),
        (np.r_[0:12:2, 12:22, 23:34:2], None),
        (np.arange(0, 34, 1.25).round().astype(int), None),
    ],
)
def test_a_sponge_or_a_thinned_grid_has_no_stripes(rows, long_steps, method, x):
    target = xr.Dataset(coords={"lat": np.arange(-70.0, 70), "lon": [10.0, 20]})
    regridded = x.fillna(0).isel(lat=rows).regrid(target, method, long_steps=long_steps)
    assert regridded.compute().notnull().all()


@pytest.mark.parametrize("method", ["bilinear", "nearest", "conservative"])
@pytest.mark.parametrize("dim", ["lat", "lon"])
@pytest.mark.parametrize("rows", [np.r_[2:6, 9:22:4], np.r_[0:15:3, 15:20]])
def test_nothing_is_filled_between_evenly_spaced_lone_rows(rows, dim, method, x):
    kept = x.fillna(0).where(x[dim].isin(x[dim][rows]), drop=True)
    with pytest.raises(gridshift.RequestRefused, match='long_steps="gaps" or "cells"'):
        kept.regrid(x, method)
    between = x.isel({dim: [7, 11]})
    assert kept.regrid(between, method, long_steps="cells").compute().notnull().all()
    if method != "conservative":
        assert kept.regrid(between, method, long_steps="gaps").compute().isnull().all()


@pytest.mark.parametrize("method", ["bilinear", "nearest", "conservative"])
def test_long_steps_need_no_argument_if_bounds_join_them_or_no_new_cell_lies_there(method):
    lat, lon = np.r_[0.0:12:4, 12:22], [0.0, 1]
    edges = np.r_[-2, (lat[1:] + lat[:-1]) / 2, 22]
    ones = xr.Dataset({"x": (("lat", "lon"), np.ones((13, 2)))}, {"lat": lat, "lon": lon})
    target = xr.Dataset(coords={"lat": np.arange(0.5, 20), "lon": lon})
    bounded = gridshift.source(ones.assign_coords(lat_b=edges)).x
    np.testing.assert_allclose(bounded.regrid(target, method).compute(), 1)
    if method != "conservative":
        fine = gridshift.source(ones).x.regrid(target.sel(lat=slice(13, 20)), method)
        np.testing.assert_allclose(fine.compute(), 1)


@pytest.mark.parametrize(
    ("code", "method"),
    [
        ("t.isel(lat=[*range(0, 58, 4), 57])", "bilinear"),
        ("t.isel(lat=[*range(0, 58, 4), 57])", "conservative"),
        ("t.sel(lat=np.arange(1.0, 66, 7), method='nearest')", "bilinear"),
        ("centred(t[:, ::17])", "bilinear"),
        ("centred(t[:, ::7])", "conservative"),
    ],
)
def test_the_short_last_step_of_a_thinned_grid_makes_no_holes(code, method):
    def centred(thin):
        return thin.assign_coords(lon=(thin.lon + 180) % 360 - 180).sortby("lon")

    ones = xr.DataArray(np.ones((60, 360)), {"lat": np.arange(60.0), "lon": np.arange(360.0)})
    grid = eval(code, {"t": gridshift.source(ones), "centred": centred, "np": np})
    target = xr.Dataset(coords={"lat": np.arange(3.5, 50), "lon": np.arange(0.5, 360)})
    np.testing.assert_allclose(grid.regrid(target, method).compute(), 1)
