"""`--regrid` and `--regions` give what Python's `regrid` and `regions` do."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command
from support.clients.cdo import cdo

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder, random = tmp_path_factory.mktemp("grids"), np.random.default_rng(1)
    coords = {
        "time": xr.date_range("2000", periods=90),
        "lat": ("lat", np.arange(85.0, -90, -10), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(0.0, 360, 10), {"units": "degrees_east"}),
    }
    data = xr.Dataset({name: ([*coords], random.random((90, 18, 36))) for name in "uv"}, coords)
    data["land"] = data.u[0].drop_vars("time")
    data.to_netcdf(folder / "in.nc")
    xr.Dataset({"zone": (data.land * 3).round(), "area": data.land}).to_netcdf(folder / "masks.nc")
    xr.Dataset(coords={"lat": [-20.0, 5, 30], "lon": [-9.0, 11]}).to_netcdf(folder / "grid.nc")
    cdo("gencon,global_30", folder / "in.nc", folder / "weights.nc")
    return folder


@pytest.mark.parametrize(
    ("flags", "code"),
    [
        ("--regrid=30", "ds.regrid(30)"),
        (
            "--regrid-weights=weights.nc --var=u --sel=time=2000-02",
            "ds[['u']].sel(time='2000-02').regrid(30)",
        ),
        (
            "--expr=u=u*v --regrid=grid.nc --regrid-method=bilinear --by=month --reduce=max",
            "(ds[['u']] * ds.v).regrid(grid, 'bilinear').resample(time='MS').max()",
        ),
        ("--regions=zone=masks.nc", "ds.regions(masks.zone, np.cos(np.deg2rad(ds.lat))).mean()"),
        (
            "--var=v --regions=zone=masks.nc --region-weights=area=masks.nc --reduce=median",
            "ds[['v']].regions(masks.zone, masks.area).mean().median('time')",
        ),
    ],
)
def test_the_options_are_pythons_methods(flags, code, folder, cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(folder)
    command("run", "in.nc", tmp_path / "out", *flags.split(), f"--cluster={cluster.location}")
    names = {name: xr.load_dataset(f"{name}.nc") for name in ("grid", "masks")}
    expected = eval(code, names | {"np": np, "ds": gridshift.source("in.nc")}).compute()
    xr.testing.assert_allclose(xr.open_zarr(tmp_path / "out")[list(expected)], expected, rtol=1e-12)


@pytest.mark.parametrize("long_steps", ["cells", "gaps"])
@pytest.mark.parametrize("encoding", [{}, {"lat": {"dtype": "i2", "scale_factor": 0.5}}])
def test_the_command_line_can_say_what_long_steps_are(long_steps, encoding, cluster, tmp_path):
    lat = np.cumsum([-40.0] + [2] * 20 + [8] * 4)
    x = xr.DataArray(np.ones((len(lat), 9)), {"lat": lat, "lon": np.arange(0.0, 18, 2)}, name="x")
    x.to_netcdf(tmp_path / "in.nc", encoding=encoding)
    request = tmp_path / "in.nc", tmp_path / "out", "--regrid=4", "--regrid-method=bilinear"
    assert "--regrid-long-steps" in command("run", *request, status=2).stderr
    cluster.run(*request, f"--regrid-long-steps={long_steps}")
    found = xr.open_zarr(tmp_path / "out").x.sel(lat=12, lon=6)
    assert bool(found.isnull()) == (long_steps == "gaps")


@pytest.mark.parametrize(
    ("flags", "reason"),
    [
        ("--regrid=7", "divides 180"),
        ("--regrid=absent.nc", "absent.nc"),
        ("--regions=masks.nc", "Name one"),
        ("--regrid-weights=masks.nc", "no weights"),
        ("--regrid=1 --var=w", "`w`"),
        ("--regrid=1 --regions=masks.nc", "cannot be used with"),
    ],
)
def test_bad_options_are_refused(flags, reason, folder, tmp_path, monkeypatch):
    monkeypatch.chdir(folder)
    assert reason in command("run", "in.nc", tmp_path / "out", *flags.split(), status=2).stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("target", ["30", "masks.nc"])
@pytest.mark.parametrize("packing", [{}, {"dtype": "i2", "scale_factor": 0.5}], ids=str)
def test_plain_regridding_needs_no_xarray(target, packing, folder, tmp_path, monkeypatch):
    monkeypatch.chdir(folder)
    data = xr.load_dataset("in.nc").isel(time=slice(2), lat=slice(3, 9))
    data["lat_bnds"] = ("lat", "side"), data.lat.values[:, None] + [7, -3]
    data.lat.attrs["bounds"], data.lat.encoding = "lat_bnds", packing
    data["bare"] = (data.u + 1).astype("i2").assign_coords(row=("lat", np.arange(6)))
    data.to_zarr(source := tmp_path / "in.zarr")
    env = {"PYTHONPROFILEIMPORTTIME": "1"}
    imports = command("run", source, tmp_path / "out", f"--regrid={target}", env=env).stderr
    assert "numpy" in imports
    assert ("pandas" in imports) == bool(packing)
    grid = 30 if target == "30" else xr.load_dataset(target)
    expected = gridshift.source(source).regrid(grid).compute()
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "out")[list(expected)], expected)


@pytest.mark.parametrize("flag", ["--regrid=", "--regions=zone="])
def test_warnings_about_grids_and_masks_are_passed_on(flag, folder, tmp_path):
    masks = xr.load_dataset(folder / "masks.nc")
    masks.assign(note=masks.zone.astype(complex)).to_zarr(tmp_path / "masks")
    done = command("run", folder / "in.nc", tmp_path / "out", f"{flag}{tmp_path}/masks")
    assert "warning: leaving out note" in done.stderr


@pytest.mark.parametrize("flag", ["--regions=zone=masks.nc", "--regrid-weights=weights.nc"])
def test_a_series_beside_a_grid_with_bounds_is_kept(flag, folder, tmp_path, monkeypatch):
    monkeypatch.chdir(folder)
    data = xr.load_dataset("in.nc").assign(co2=("time", np.arange(90.0)))
    data["lat_bnds"] = data.lat + xr.Variable("bnds", [5, -5])
    data["lat"].attrs["bounds"] = "lat_bnds"
    data.to_netcdf(tmp_path / "in.nc")
    command("run", tmp_path / "in.nc", tmp_path / "out", flag)
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "out").co2, data.co2)


@pytest.fixture
def u(folder, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    xr.load_dataset(folder / "masks.nc").to_netcdf("masks.nc")
    return xr.load_dataset(folder / "in.nc").u[:2]


def test_no_variable_gets_the_cell_methods_of_another(u):
    peaks = u.expand_dims(level=3).assign_attrs(cell_methods="time: maximum")
    means = u.expand_dims(depth=2).assign_attrs(cell_methods="time: mean")
    xr.Dataset({"peaks": peaks, "means": means}).to_netcdf("in.nc")
    command("run", "in.nc", "out", "--regions=zone=masks.nc")
    assert "maximum" not in xr.open_zarr("out").means.cell_methods


@pytest.mark.parametrize("flag", ["--regrid-weights={}/weights.nc", "--regrid=30"])
def test_weights_are_applied_although_a_larger_variable_has_no_grid(flag, u, folder):
    xr.Dataset({"u": u, "plants": (("time", "kind"), np.ones((2, 999)))}).to_netcdf("in.nc")
    command("run", "in.nc", "out", flag.format(folder))
    assert xr.open_zarr("out").u.shape == (2, 6, 12)


def test_regions_pass_over_a_larger_variable_without_a_grid(u):
    xr.Dataset({"u": u, "plants": (("time", "kind"), np.ones((2, 999)))}).to_netcdf("in.nc")
    command("run", "in.nc", "out", "--regions=zone=masks.nc")
    assert xr.open_zarr("out").u.dims == ("time", "zone")


def test_a_variable_on_a_second_grid_does_not_get_the_targets_labels(u):
    fine = u.rename(lat="latitude", lon="longitude")
    xr.Dataset({"fine": fine, "coarse": u[:, ::3, ::3]}).to_netcdf("in.nc")
    assert "--var" in command("run", "in.nc", "out", "--regrid=30", status=2)["error"]


def test_weights_of_regions_keep_to_their_valid_range(u):
    share = xr.full_like(u[0].drop_vars("time"), 10, "i2").where(u.lat < 80, 255)
    xr.Dataset({"u": u, "share": share.assign_attrs(valid_max=100)}).to_netcdf("in.nc")
    request = "--var=u", "--regions=zone=masks.nc", "--region-weights=share=in.nc"
    assert "valid" in command("run", "in.nc", "out", *request, status=2)["error"]
    assert (
        "missing"
        in command("run", "in.nc", "out", *request, "--valid-range=apply", status=2)["error"]
    )
    command("run", "in.nc", "out", *request, "--valid-range=ignore")


def test_masks_without_labels_do_not_follow_reordered_cells(u):
    u.to_netcdf("in.nc")
    xr.load_dataset("masks.nc").zone.drop_vars(["lat", "lon"]).to_netcdf("bare.nc")
    command("run", "in.nc", "out", "--regions=bare.nc")
    command("run", "in.nc", "across", "--regions=zone=masks.nc", "--sel=lon=350..,..20")
    request = "--regions=bare.nc", "--region-weights=none", "--sel=lon=180..,..179"
    assert "reordered" in command("run", "in.nc", "other", *request, status=2)["error"]


def test_masks_are_compared_by_their_latitudes_if_those_are_no_index(u):
    places = dict(zip(["lat", "lon"], xr.broadcast(u.lat, u.lon), strict=True))
    coords = {name: (("y", "x"), own.values) for name, own in places.items()}
    x = xr.DataArray(u.values[0], coords, ["y", "x"])
    lazy, north = gridshift.source(x), (x.lat > 0).astype(int).rename("north")
    expected = lazy.regions(north, 1).mean().compute()
    for same in (north.T, north.assign_coords(lat=north.lat + 0.04, lon=north.lon - 360)):
        xr.testing.assert_allclose(lazy.regions(same, 1).mean().compute(), expected)
    with pytest.raises(gridshift.RequestRefused, match="other latitudes"):
        lazy.regions(north[::-1], 1)


@pytest.mark.parametrize(("moved", "decimals"), [(2, 9), (10, 9), (10, 1)])
def test_a_mask_with_a_few_stations_in_another_order_is_refused(moved, decimals):
    lat, lon = np.random.default_rng(0).uniform(-60, 60, (2, 50))
    places = {"lat": ("station", lat), "lon": ("station", lon)}
    x = xr.DataArray(np.arange(50.0), places, "station")
    lazy, north = gridshift.source(x), (x.lat > 0).astype(int).rename("north")
    north = north.assign_coords(lat=x.lat.round(decimals), lon=x.lon.round(decimals))
    expected = x.groupby(north.reset_coords(drop=True)).mean()
    for unknown in (np.nan, 0):
        same = north.assign_coords({name: north[name].where(x > 4, unknown) for name in places})
        np.testing.assert_allclose(lazy.regions(same, 1).mean().compute(), expected)
    with pytest.raises(gridshift.RequestRefused, match="other latitudes"):
        lazy.regions(north[np.r_[np.roll(range(moved), 1), moved:50]], 1)


@pytest.mark.parametrize("are_coordinates", [False, True])
def test_stations_keep_their_names(are_coordinates, u):
    u.to_netcdf("in.nc")
    places = {"latitude": ("station", [59.9, -12.0]), "longitude": ("station", [10.7, 283.0])}
    table = xr.Dataset(places, {"name": ("station", ["Oslo", "Lima"])})
    (table.set_coords([*places]) if are_coordinates else table).to_netcdf("stations.nc")
    command("run", "in.nc", "out", "--regrid=stations.nc", "--regrid-method=bilinear")
    assert xr.open_zarr("out").name.values.tolist() == ["Oslo", "Lima"]


@pytest.mark.parametrize("changed", ["lat", "lat_bnds"])
def test_a_saved_regridding_is_refused_for_other_latitudes_or_bounds(changed, u):
    data = u.assign_coords(lat=u.lat.assign_attrs(bounds="lat_bnds")).to_dataset()
    data = data.assign(lat_bnds=data.lat + xr.Variable("bnds", [5, -5])).swap_dims(lat="y")
    data.to_netcdf("in.nc")
    data[changed].values = data[changed].values * 0.999
    data.to_netcdf("other.nc")
    command("plan", "in.nc", "--regrid=60", "--save=plan.json")
    command("run", "in.nc", "out", "--plan=plan.json")
    assert "changed" in command("run", "other.nc", "new", "--plan=plan.json", status=2)["error"]


def test_a_variable_of_a_staggered_grid_is_regridded_from_its_own(u, folder):
    data = xr.Dataset()
    for name, shift in ("u", 0), ("v", 2):
        for axis, centres in zip(["lat", "lon"], xr.broadcast(u.lat, u.lon), strict=True):
            data[f"{name}_{axis}"] = ("y", "x"), centres.values + shift, u[axis].attrs
        data[name] = ("y", "x"), u.values[0], {"coordinates": f"{name}_lon {name}_lat"}
    data.to_netcdf("in.nc")
    weights = f"--regrid-weights={folder}/weights.nc"
    command("run", "in.nc", "out", "--var=u", weights)
    np.testing.assert_allclose(xr.open_zarr("out").u, gridshift.source(u[0]).regrid(30).compute())
    assert "another grid" in command("run", "in.nc", "v", "--var=v", weights, status=2)["error"]
    command("run", "in.nc", "both", weights, status=2)


def test_the_coordinates_of_stations_do_not_replace_the_arrays(u):
    columns = {
        "lat": [59.9, -12.0],
        "lon": [10.7, 283.0],
        "height": [9.0, 150],
        "time": u.time.data,
    }
    columns["name"] = np.array(["Oslo", None], object)
    stations = xr.Dataset(coords={name: ("obs", own) for name, own in columns.items()})
    found = gridshift.source(u.assign_coords(height=2.0)).regrid(stations, "bilinear").compute()
    assert (found.height.item(), found.time.dims) == (2, ("time",))
    assert found["name"].isnull().values.tolist() == [False, True]
