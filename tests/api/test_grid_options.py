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
