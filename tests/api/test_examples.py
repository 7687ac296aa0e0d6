"""The examples run as a reader would run them, and what they leave is right."""

import os
import subprocess
import sys

import iris_sample_data
import matplotlib.image
import numpy as np
import xarray as xr

from support import ROOT


def run_example(name, folder) -> str:
    command = [sys.executable, ROOT / "examples" / name]
    env = os.environ | {"MPLBACKEND": "agg"}
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def colours(picture) -> int:
    return len(np.unique(matplotlib.image.imread(picture).reshape(-1, 4), axis=0))


def test_warm_hours(tmp_path):
    assert "17,544" in run_example("warm_hours.py", tmp_path)
    p90 = xr.open_zarr(tmp_path / "p90.zarr")["t2m"]
    assert p90.sizes == {"time": 2, "lat": 90, "lon": 180}
    assert p90.sel(lat=slice(20, -20)).mean() > p90.sel(lat=slice(90, 70)).mean()
    assert colours(tmp_path / "p90.png") > 200


def test_sea_temperature(tmp_path):
    run_example("sea_temperature.py", tmp_path)
    sst = xr.load_dataset(iris_sample_data.path + "/ostia_monthly.nc")["surface_temperature"]
    years = sst.sel(time=slice("2007", "2009")).astype("f8").resample(time="YS")
    yearly = xr.open_zarr(tmp_path / "yearly.zarr", chunks=None)
    for op in ("mean", "min", "max"):
        ours = yearly[f"surface_temperature_{op}"]
        xr.testing.assert_allclose(ours, getattr(years, op)(), rtol=1e-14)
    assert colours(tmp_path / "yearly.png") > 200
