"""`regions` gives the weighted statistics of xarray, for all regions in one read."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command
from support.fuzz.scope import regional

pytestmark = pytest.mark.filterwarnings("ignore")

RANDOM = np.random.default_rng(2)
GRID = {"lat": np.linspace(80, -80, 17), "lon": np.arange(0, 360, 12.0)}
FRACTIONS = xr.DataArray(
    RANDOM.random((3, 17, 30)).round(1) * [[[1]], [[0]], [[1]]], {"region": ["a", "b", "c"], **GRID}
).assign_coords(number=("region", [7, 8, 9]))
AREA = np.cos(np.deg2rad(FRACTIONS.lat))


@pytest.fixture
def both(new_both):
    values = np.random.default_rng(3).normal(280, 5, (40, 17, 30)).astype("f4")
    values[::2, 3:6] = np.nan
    x = xr.DataArray(values, {"time": xr.date_range("2000", periods=40), **GRID})
    return new_both(ds=x.assign_attrs(units="K").to_dataset(name="x").chunk(time=7, lat=5, lon=8))


@pytest.mark.parametrize("name", ["mean", "sum", "std", "var", "min", "max"])
def test_overlapping_and_empty_regions(name, both):
    x = both.lazy["ds"].x.regions(FRACTIONS.sortby("lat").T, weights=AREA)
    for skipna in (True, False):
        expected = regional(both.eager["ds"].x.astype("f8"), FRACTIONS, AREA, name, skipna)
        found = both.compute(getattr(x, name)(skipna=skipna))
        xr.testing.assert_allclose(found, expected, rtol=1e-13)
        assert found.attrs.get("units") == (None if name in ("sum", "var") else "K")


def test_labels_give_the_groups_of_xarray(both):
    labels = (FRACTIONS[0] * 4).round().where(FRACTIONS[2] > 0.3).reset_coords(drop=True)
    found = both.compute(both.lazy["ds"].regions(labels.rename("zone"), weights=1).mean())
    expected = both.eager["ds"].astype("f8").groupby(labels.rename("zone")).mean()
    xr.testing.assert_allclose(found, expected.transpose("time", "zone"), rtol=1e-14)


def test_46_regions_read_an_archive_once():
    t2m = gridshift.source("synth://?years=1980..2024&grid=721x1440").t2m
    labels = xr.DataArray(np.arange(721 * 1440).reshape(721, 1440) % 46, dims=["lat", "lon"])
    plan = t2m.regions(labels, np.cos(np.deg2rad(t2m.lat)).clip(0)).mean().plan()
    assert plan.bytes_read < 1.02 * t2m.nbytes
    assert plan.bytes_sent < t2m.nbytes / 1000


@pytest.mark.parametrize(
    ("masks", "weights", "reason"),
    [
        (FRACTIONS[:, 1:], None, "labels along 'lat'"),
        (FRACTIONS * 100, None, "fractions from 0 to 1"),
        (FRACTIONS[0], None, "whole numbers or names"),
        (FRACTIONS.rename(lat="latitude", lon="longitude"), None, "do not fit"),
        (FRACTIONS[0].rename(lon="longitude"), None, "do not fit"),
        (FRACTIONS, AREA.where(AREA > 0.5), "missing"),
        (FRACTIONS.values, None, "must be a DataArray"),
    ],
)
def test_masks_that_do_not_fit_are_refused(masks, weights, reason, both):
    with pytest.raises(gridshift.RequestRefused, match=reason):
        both.lazy["ds"].x.regions(masks, weights)


@pytest.mark.parametrize("name", ["mean", "sum"])
@pytest.mark.parametrize("offset", [0, -0.5])
def test_weights_along_regions_are_xarrays(name, offset, both):
    weights = 7 * FRACTIONS * AREA + offset
    found, expected = (
        getattr(x.transpose("lat", ...).weighted(weights), name)(["lat", "lon"])
        for x in (both.lazy["ds"], both.eager["ds"].astype("f8"))
    )
    xr.testing.assert_allclose(both.compute(found), expected, rtol=1e-12)


def test_weights_along_regions_keep_a_grid_mapping(both):
    crs = (), 0, {"grid_mapping_name": "latitude_longitude"}
    x = both.lazy["ds"].x.assign_coords(spatial_ref=crs)
    assert "spatial_ref" in x.weighted(FRACTIONS).mean(["lat", "lon"]).coords


def test_stacked_masks_must_have_the_arrays_cells(both):
    cell = {"cell": ["lat", "lon"]}
    x, masks = both.lazy["ds"].x.stack(cell), FRACTIONS.stack(cell)
    expected = regional(both.eager["ds"].x.astype("f8"), FRACTIONS, None, "mean", True)
    xr.testing.assert_allclose(both.compute(x.regions(masks, weights=1).mean()), expected)
    for other in (FRACTIONS.sortby("lat").stack(cell), FRACTIONS.stack(cell=["lon", "lat"])):
        with pytest.raises(gridshift.RequestRefused, match="cell"):
            x.regions(other)
        with pytest.raises(gridshift.RequestRefused, match="cell"):
            x.regions(masks, weights=other[0])
        with pytest.raises(gridshift.RequestRefused, match="cell"):
            x.weighted(other).mean("cell")


def test_python_and_the_command_have_one_default_for_weights(both, tmp_path):
    FRACTIONS.to_dataset(name="masks").to_zarr(tmp_path / "masks")
    command("run", both.paths["ds"], tmp_path / "out", f"--regions={tmp_path}/masks")
    found = both.compute(both.lazy["ds"].x.regions(FRACTIONS).mean())
    np.testing.assert_allclose(found, xr.open_zarr(tmp_path / "out").x)


@pytest.mark.parametrize("name", ["mean", "std", "sum"])
@pytest.mark.parametrize("of_array", [{}, {"lon": 0}])
def test_by_default_areas_weigh_in_a_mean_and_not_in_a_sum(name, of_array, both):
    bands = FRACTIONS.isel(lon=0, drop=True)
    lazy, eager = (own["ds"].x.isel(of_array) for own in (both.lazy, both.eager))
    expected = regional(eager, bands, None if name == "sum" else AREA, name, True)
    xr.testing.assert_allclose(both.compute(getattr(lazy.regions(bands), name)()), expected, 1e-12)


def test_a_mean_of_cells_of_unknown_area_needs_weights(both):
    cell = {"cell": ["lat", "lon"]}
    regions = both.lazy["ds"].x.stack(cell).regions(FRACTIONS.stack(cell))
    assert regions.max().dims == ("time", "region")
    with pytest.raises(gridshift.RequestRefused, match="weights=1"):
        regions.mean()


def test_a_dimension_of_names_may_be_called_lat():
    x = xr.DataArray([1.0, 2], {"lat": ["north", "south"]})
    assert gridshift.source(x).regions(xr.ones_like(x)).max().item() == 2


STATIONS = xr.DataArray([0, 7, 9], dims="station")


@pytest.mark.parametrize(
    "part", [{"lat": [1]}, {"lon": [1]}, {"lat": [1], "lon": [1]}, dict.fromkeys(GRID, STATIONS)]
)
def test_one_row_one_column_and_stations_need_no_weights(part, both):
    lazy, eager = (own["ds"].x.isel(part) for own in (both.lazy, both.eager))
    masks, areas = FRACTIONS.isel(part), None if "lat" in part else AREA
    expected = regional(eager, masks, areas, "mean", True)
    xr.testing.assert_allclose(both.compute(lazy.regions(masks).mean()), expected, 1e-12)


@pytest.mark.parametrize(
    ("code", "are_stations"),
    [
        ("lazy(points)", False),
        ("lazy(points).isel(cell=[2, 0])", False),
        ("lazy(points.rename(cell='Station_ID'))", True),
        ("lazy(points.assign_coords(name=('cell', ['Oslo', 'Lima', 'Pune'])))", True),
        ("lazy(points.assign_coords(n=('cell', [4, 5, 6], {'cf_role': 'timeseries_id'})))", True),
        ("lazy(points.to_dataset().assign_attrs(featureType='timeSeries')).x", True),
        ("x.interp(lat=points.lat.variable, lon=points.lon.variable)", True),
        ("x.sel(lat=points.lat.variable, lon=points.lon.variable)", True),
    ],
)
def test_points_count_alike_only_if_they_are_known_to_be_no_mesh(code, are_stations, both):
    points = both.eager["ds"].x.isel(dict.fromkeys(GRID, STATIONS)).rename(station="cell")
    scope = {"lazy": gridshift.source, "points": points.compute(), "x": both.lazy["ds"].x}
    array = eval(code, scope)
    labels = xr.zeros_like(array.lat, int).rename("region")
    alike = array.regions(labels, weights=1).mean().compute()
    if are_stations:
        xr.testing.assert_equal(array.regions(labels).mean().compute(), alike)
    else:
        with pytest.raises(gridshift.RequestRefused, match="weights=1"):
            array.regions(labels).mean()


def test_a_list_of_cells_does_not_pass_for_stations(both):
    rows = both.eager["ds"].stack(cell=["lat", "lon"]).reset_index("cell").compute()
    mesh = rows.isel(cell=[0, 100, 200])
    for axis in GRID:
        mesh[f"{axis}_bnds"] = mesh[axis].variable + xr.Variable("vertex", [-1, 0, 1])
        mesh[axis].attrs["bounds"] = f"{axis}_bnds"
    for cells in (rows, mesh):
        labels = xr.DataArray(np.zeros(cells.sizes["cell"], int), dims="cell")
        with pytest.raises(gridshift.RequestRefused, match="weights=1"):
            gridshift.source(cells).x.regions(labels).mean()
