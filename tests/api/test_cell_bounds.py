"""Bounds stay with their labels through every step, so `regrid` never guesses known edges."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command

pytestmark = pytest.mark.filterwarnings("ignore")

EDGES = {
    "lat": np.array([-90.0, -60, -40, -30, -25, -20, 0, 20, 25, 30, 40, 60, 90]),
    "lon": np.array([0.0, 20, 90, 180, 200, 300, 360]),
}
COARSE = {"lat": np.array([-90.0, -10, 10, 90]), "lon": np.array([0.0, 30, 200, 360])}


def on_grid(edges, style="cf", calendar="standard"):
    days = xr.date_range("2000", periods=5, calendar=calendar).values
    centres = {dim: at[:-1] + np.diff(at) / 2 for dim, at in {"time": days, **edges}.items()}
    values = np.random.default_rng(1).normal(280, 9, [*map(len, centres.values())])
    data = xr.Dataset({"t": ([*centres], values)}, centres)
    for dim, at in {"time": days, **edges}.items():
        if style == "xesmf" and dim != "time":
            data.coords[f"{dim}_b"] = at
        elif style != "none":
            data[f"{dim}_bnds"] = (dim, "bnds"), np.stack([at[:-1], at[1:]], 1)
            data[dim].attrs["bounds"] = f"{dim}_bnds"
    data.time.encoding["units"] = "hours since 1999-01-01"
    return data.set_coords(data.keys() - {"t"}) if style == "coordinates" else data


def exactly(values, old, new):
    """The conservative regridding of `values` between two sets of edges."""

    def shares(dim, measure):
        ours, theirs = measure(old[dim]), measure(new[dim])[:, None]
        shared = np.minimum(ours[1:], theirs[1:]) - np.maximum(ours[:-1], theirs[:-1])
        return shared.clip(0) / shared.clip(0).sum(1, keepdims=True)

    return shares("lat", lambda at: np.sin(np.deg2rad(at))) @ values @ shares("lon", np.array).T


def opened(data, path):
    data.to_netcdf(path) if path.suffix == ".nc" else data.to_zarr(path)
    return gridshift.source(path)


@pytest.fixture(scope="module")
def names(tmp_path_factory):
    folder, bare = tmp_path_factory.mktemp("bounds"), xr.ones_like(on_grid(EDGES, "none"))
    ds, ones = opened(on_grid(EDGES), folder / "in.nc"), opened(bare, folder / "ones.nc").t
    in_memory = {"eager": on_grid(EDGES), "eager_ones": bare.t}
    return {"ds": ds, "x": ds.t, "ones": ones, "gs": gridshift, **in_memory}


@pytest.mark.parametrize("name", ["in.nc", "in.zarr"])
@pytest.mark.parametrize("style", ["coordinates", "xesmf"])
def test_edges_are_found_however_they_are_stored(style, name, tmp_path):
    data = on_grid(EDGES, style)
    x, target = opened(data, tmp_path / name).t, tmp_path / f"grid_{name}"
    grid, expected = opened(on_grid(COARSE, style), target), exactly(data.t.values, EDGES, COARSE)
    np.testing.assert_allclose(x.regrid(grid).compute(), expected, 1e-12)
    south = x.isel(lat=slice(5, None, -1)).regrid(grid).isel(lat=0)
    np.testing.assert_allclose(south.compute(), expected[:, 0], 1e-12)
    command("run", tmp_path / name, tmp_path / "out", f"--regrid={target}")
    stored = xr.open_zarr(tmp_path / "out")
    np.testing.assert_allclose(stored.t, expected, 1e-12)
    np.testing.assert_array_equal(stored[stored.lat.bounds][:, 0], COARSE["lat"][:-1])


@pytest.mark.parametrize("open_with", [xr.open_dataset, xr.load_dataset])
@pytest.mark.parametrize("decode_coords", [True, "all"])
def test_an_xarray_dataset_gives_its_bounds(open_with, decode_coords, tmp_path):
    (data := on_grid(EDGES)).to_netcdf(tmp_path / "in.nc")
    with open_with(tmp_path / "in.nc", decode_coords=decode_coords) as given:
        found = gridshift.source(given).t.regrid(on_grid(COARSE)).compute()
    np.testing.assert_allclose(found, exactly(data.t.values, EDGES, COARSE), 1e-12)


@pytest.mark.parametrize(
    "code",
    [
        "ones * x",
        "eager_ones * x",
        "gs.where(ones > 0, x, 0)",
        "gs.merge([ones.rename('one'), x]).t",
        "gs.concat([x.isel(lat=slice(5)), x.isel(lat=slice(5, None))], 'lat')",
        "gs.concat([ds.isel(lon=slice(2, None)), ds.isel(lon=slice(2))], 'lon').t",
        "gs.concat([ds.isel(lat=slice(5)), eager.isel(lat=slice(5, None))], 'lat').t",
        "gs.concat([x.isel(lon=at) for at in range(6)], 'lon')",
        "gs.concat([x.isel(time=[0]).compute(), x.isel(time=slice(1, None))], 'time')",
        "x.assign_coords(lat=x.lat.round())",
        "x.assign_coords(lat=x.lat.values.astype('f4'))",
        "x.assign_coords(lon=(x.lon + 180) % 360 - 180).sortby('lon')",
        "x.assign_coords(lon=x.lon - 180).assign_coords(lon=x.lon)",
        "x.assign_coords(lat=-x.lat).assign_coords(lat=x.lat)",
        "x.rename(lat='latitude').assign_coords(latitude=x.lat.values)",
        "x.reindex(lat=[*x.lat.values, 89.0]).isel(lat=slice(12))",
        "x.reindex(lat=[*x.lat.values, 3.0]).isel(lat=slice(12))",
        "x.isel(lat=slice(11)).reindex(lat=x.lat.values).fillna(eager.t)",
        "x.reindex(lat=x.lat + 1e-5, method='nearest')",
        "x.pad(lon=2, mode='wrap').isel(lon=slice(1, 7))",
        "x.isel(lat=slice(7)).combine_first(x.isel(lat=slice(4, None)))",
        "x.stack(cell=['lon', 'lat']).unstack()",
        "x.interp(lat=x.lat.values.astype('f4'))",
        "x.mean('lat').broadcast_like(x) * 0 + x.compute()",
        "x.isel(time=xr.DataArray([[at] * 6 for at in range(4)], dims=['time', 'lon']).rename("
        "time='step')).drop_vars('time').rename(step='time')",
        "x.roll(lon=2).roll(lon=-2)",
        "x.map_blocks(lambda block: block)",
        "x.regrid(ds)",
    ],
)
def test_no_step_loses_the_bounds(code, names):
    found = (
        eval(code, names | {"xr": xr})
        .regrid(on_grid(COARSE))
        .compute()
        .transpose("time", "lat", "lon")
    )
    np.testing.assert_allclose(found, exactly(on_grid(EDGES).t.values, EDGES, COARSE), 1e-12)


def test_a_dataset_has_the_bounds_of_any_of_its_variables(names):
    both = gridshift.merge([names["ones"].rename("one"), names["x"]])
    found = both.regrid(on_grid(COARSE)).compute().t
    np.testing.assert_allclose(found, exactly(on_grid(EDGES).t.values, EDGES, COARSE), 1e-12)


@pytest.mark.parametrize(
    ("options", "kept"),
    [
        ({"lat": 3}, [0, 3, 6, 9, 12]),
        ({"lat": 5, "boundary": "trim"}, [0, 5, 10]),
        ({"lat": 5, "boundary": "trim", "side": "right"}, [2, 7, 12]),
        ({"lat": 5, "boundary": "pad"}, [0, 5, 10, 12]),
        ({"lat": 5, "boundary": "pad", "side": "right"}, [0, 2, 7, 12]),
    ],
)
def test_a_block_ends_where_its_cells_do(options, kept, names):
    blocks = names["x"].coarsen(**options).mean()
    expected = exactly(blocks.compute().values, EDGES | {"lat": EDGES["lat"][kept]}, COARSE)
    np.testing.assert_allclose(blocks.regrid(on_grid(COARSE)).compute(), expected, 1e-12)


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
def test_a_concatenation_stores_the_bounds_of_its_times(calendar, tmp_path):
    data = on_grid(EDGES, calendar=calendar)
    parts = [opened(data.isel(time=at), tmp_path / f"{at[0]}.nc") for at in ([0], [1, 2, 3])]
    gridshift.concat(parts, "time").to_zarr(tmp_path / "out", threads=1)
    stored = xr.open_zarr(tmp_path / "out")
    xr.testing.assert_equal(stored[stored.time.bounds], data.time_bnds)


def test_time_bounds_survive_a_concatenation_across_2262(tmp_path):
    parts = []
    for start in (0.0, 110_000.0):
        time = "time", [start + 0.5], {"units": "days since 2000-01-01", "bounds": "time_bnds"}
        variables = {"t": ("time", [1.0]), "time_bnds": (("time", "bnds"), [[start, start + 1]])}
        parts.append(opened(xr.Dataset(variables, {"time": time}), tmp_path / f"{start}.nc"))
    bounds = gridshift.concat(parts, "time")["time_bnds"]
    assert bounds.dt.year.values.tolist() == [[2000, 2000], [2301, 2301]]


def test_parts_with_other_cells_are_not_concatenated(names, tmp_path):
    other = on_grid(EDGES)
    other["lat_bnds"] = other.lat_bnds.where(other.lat_bnds != 0, 5)
    parts = [names["x"], opened(other, tmp_path / "other.nc").t]
    with pytest.raises(gridshift.RequestRefused, match="cells differ in lat_bnds"):
        gridshift.concat(parts, "member")
    assert gridshift.concat(parts, "member", join="override").sizes["member"] == 2


def test_labels_outside_their_cells_have_no_bounds(names):
    ds = names["ds"]
    assert "lat_bnds" not in ds.assign_coords(lat=np.arange(12))
    assert "time_bnds" not in ds.assign_coords(time=ds.time + np.timedelta64(9, "D"))
    assert "time_bnds" in ds.assign_coords(time=ds.time.dt.floor("D"))


@pytest.mark.parametrize("lat", [[-90.0, 0, 90], [-90.0, -30, 30, 90]])
def test_cells_as_wide_as_a_hemisphere_are_exact(lat, names):
    edges = {"lat": np.array(lat), "lon": np.array([0.0, 180, 360])}
    found = names["x"].regrid(on_grid(edges, "none")).compute()
    np.testing.assert_allclose(found, exactly(on_grid(EDGES).t.values, EDGES, edges), 1e-12)


def test_bounds_that_were_added_to_an_opened_dataset_count(tmp_path):
    (data := on_grid(EDGES, "none")).to_netcdf(tmp_path / "in.nc")
    with xr.open_dataset(tmp_path / "in.nc") as bare:
        given = bare.assign_coords({f"{dim}_b": at for dim, at in EDGES.items()})
        found = gridshift.source(given).t.regrid(on_grid(COARSE)).compute()
    np.testing.assert_allclose(found, exactly(data.t.values, EDGES, COARSE), 1e-12)


def test_cells_lose_their_bounds_once_new_labels_lie_in_them(names):
    finer = names["ds"].reindex(lat=np.arange(-85.0, 90, 5), method="nearest")
    assert "lat_bnds" not in finer
    assert "lon_bnds" in finer


def test_a_cell_inside_the_bounds_of_its_neighbours_is_refused(names):
    between = names["ones"].isel(lat=[0]).assign_coords(lat=[0.0])
    with pytest.raises(gridshift.RequestRefused, match="leave no room"):
        gridshift.concat([names["x"], between], "lat").regrid(30)


def test_xesmfs_edges_do_not_describe_a_thinned_grid(tmp_path):
    edges = {"lat": np.arange(-90.0, 91, 15), "lon": np.arange(0.0, 361, 60)}
    found, expected = (
        opened(on_grid(edges, style), tmp_path / f"{style}.nc").t.isel(lat=slice(0, None, 2))
        for style in ("xesmf", "none")
    )
    xr.testing.assert_allclose(found.regrid(30).compute(), expected.regrid(30).compute())


def test_dates_with_bounds_keep_the_resolution_that_they_are_given(names):
    found, expected = (
        x.assign_coords(time=x.indexes["time"].as_unit("s")).integrate("time").compute()
        for x in (names["x"], names["x"].compute())
    )
    xr.testing.assert_allclose(found, expected)


def test_variables_with_their_own_times_and_bounds_are_regridded_together(names):
    both = gridshift.Dataset({"t": names["x"], "top": names["x"].resample(time="2D").max()})
    found = both.regrid(on_grid(COARSE)).t.compute().dropna("time")
    np.testing.assert_allclose(found, exactly(on_grid(EDGES).t.values, EDGES, COARSE), 1e-12)


def test_a_file_names_no_bounds_that_a_join_has_dropped(names, tmp_path):
    both = gridshift.Dataset({"mean": names["x"].coarsen(lat=2).mean(), "t": names["x"]})
    stored = xr.load_dataset(*both.to_netcdf(tmp_path / "out.nc"))
    assert stored.lat.attrs.get("bounds", "lat") in stored.variables


@pytest.mark.parametrize("lat", [np.arange(-85.0, 90, 5), np.array([-70.0, -21, 33, 71])])
def test_nearest_cells_under_other_labels_have_no_bounds(lat, names):
    moved = names["ds"].sel(lat=lat, method="nearest").assign_coords(lat=lat)
    assert "lat_bnds" not in moved
    assert "lon_bnds" in moved


def test_periods_that_are_lagged_by_one_lose_their_bounds(names):
    daily = names["ds"].resample(time="D").mean()
    assert "time_bounds" in daily.assign_coords(time=daily.time + np.timedelta64(12, "h"))
    assert "time_bounds" not in daily.assign_coords(time=daily.time + np.timedelta64(1, "D"))


def test_times_that_are_taken_from_their_bounds_keep_them(names):
    daily = names["ds"].resample(time="D").mean()
    side = daily.time_bounds.dims[1]
    at_ends = daily.assign_coords(time=daily.time_bounds.isel({side: 1}))
    at_starts = at_ends.assign_coords(time=at_ends.time_bounds.isel({side: 0}))
    np.testing.assert_array_equal(at_ends.time_bounds, daily.time_bounds)
    xr.testing.assert_equal(at_starts.time_bounds, daily.time_bounds)


def test_a_file_has_no_bounds_of_which_some_are_unknown(names, tmp_path):
    wider = names["x"].isel(lat=slice(3, 9)).reindex_like(names["ones"], fill_value=0)
    stored = xr.load_dataset(*wider.to_netcdf(tmp_path / "out.nc"))
    assert ("bounds" in stored.lat.attrs, "lat_bnds" in stored) == (False, False)
    assert "lon_bnds" in stored


@pytest.mark.parametrize("lon", ["ds.lon + 5", "(ds.lon + 185) % 360 - 180"])
def test_a_grid_that_is_displaced_within_its_cells_has_no_bounds(lon, names):
    assert "lon_bnds" not in names["ds"].assign_coords(lon=eval(lon, names))


def test_rounded_labels_of_two_bands_keep_their_bounds(names):
    bands = names["ds"].isel(lat=[0, 1, 10, 11])
    assert "lat_bnds" in bands.assign_coords(lat=bands.lat + np.array([0.1, -0.1, 0.1, 0]))
