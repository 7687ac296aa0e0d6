"""The README, the tutorial and the recipes run, and their numbers are xarray's."""

import re

import matplotlib.image
import numpy as np
import xarray as xr

from support import ROOT
from support.pages import BLOCK, check_page, follow

TUTORIAL_IN_XARRAY = """
```python
import xarray as xr

months = xr.load_dataset(f"{iris_sample_data.path}/ostia_monthly.nc").surface_temperature
climatology = months.astype("f8").groupby("time.month").mean().astype("f4")
theirs = (months.groupby("time.month") - climatology).astype("f8").reset_coords(drop=True)
theirs_nino = theirs.sel(longitude=slice(190, 240)).mean(["latitude", "longitude"])
xr.testing.assert_allclose(index.reset_coords(drop=True), theirs_nino)
drawn = below.collections[0].get_array().filled(float("nan"))
expected = xr.corr(theirs, theirs_nino, "time")
xr.testing.assert_allclose(expected.copy(data=drawn), expected)
assert 0.5 < bias.mean() < 1.5
assert bias.count() > 0.7 * bias.size
```
"""

RECIPES_IN_XARRAY = """
```python
def same(ours, theirs, rtol=1e-9):
    assert theirs.std() > 0
    np.testing.assert_allclose(ours, theirs, rtol)


raw = xr.open_mfdataset("era5/*.nc").load().astype("f8")
speed = np.hypot(raw.u10, raw.v10).astype("f4").astype("f8").resample(valid_time="YS")
same(xr.load_dataset("wind_p98.nc").wind, speed.quantile(0.98))
same(once_in_50, speed.max().reduce(return_level, "valid_time", years=50), 1e-6)  # It gets float32.
hottest = heat_index(raw.t2m, raw.d2m).resample(valid_time="D").max()
same(dangerous_days, (hottest >= 103).resample(valid_time="YS").sum())
europe = raw.t2m.sel(latitude=slice(72, 35), longitude=[0, 30]).resample(valid_time="MS").mean()
same(regions.sel(region="europe"), europe.weighted(np.cos(np.deg2rad(europe.latitude))).mean(space))
same(stations.sel(station="Nairobi"), raw.t2m.sel(latitude=0, longitude=30))
months = raw.t2m.resample(valid_time="MS").mean().groupby("valid_time.month")
left, singular, _ = np.linalg.svd(((months - months.mean()) * area**0.5).values.reshape(36, -1))
np.testing.assert_allclose(explained, singular[:3] ** 2 / (singular**2).sum(), 1e-4)
np.testing.assert_allclose(abs(left[:, 0] @ pcs.values[:, 0]), 1, 1e-4)
assert dict(eofs.sizes) == {"latitude": 13, "longitude": 12, "mode": 3}
# The Weather Service's chart has 121 for 96 F at 65%, where the dew point is 27.9 C.
assert round(float(heat_index(xr.DataArray(308.7), 301.05))) == 121
```
"""


def test_the_readme(tmp_path):
    try_it, example = BLOCK.findall((ROOT / "README.md").read_text())
    follow([try_it, example], tmp_path)

    assert "chunk" not in example[1] + try_it[1]
    assert xr.load_dataset(tmp_path / "p90.nc").t2m.equals(xr.open_zarr(tmp_path / "p90.zarr").t2m)


def test_the_tutorial_ends_in_the_map_that_it_shows(tmp_path):
    check_page((ROOT / "docs/tutorial.md").read_text() + TUTORIAL_IN_XARRAY, tmp_path)

    for name in ("el-nino.png", "model-bias.png"):
        drawn, shown = (matplotlib.image.imread(own / name) for own in (tmp_path, ROOT / "docs"))
        assert abs(drawn - shown).mean() < 0.02


def write_stand_ins(folder):
    """A little of ERA5, named as by the Climate Data Store and as in Google's bucket."""
    random = np.random.default_rng(11)
    labels = {
        "valid_time": xr.date_range("2018-01-01", "2020-12-31T18", freq="6h"),
        "latitude": np.arange(90.0, -91, -15),
        "longitude": np.arange(0.0, 360, 30),
    }
    shape = [len(own) for own in labels.values()]
    fields = {"u10": (0, 5), "v10": (0, 5), "t2m": (300, 5), "d2m": (290, 2)}
    era5 = xr.Dataset(
        {
            name: (list(labels), random.normal(*own, shape).astype("f4"))
            for name, own in fields.items()
        },
        labels,
    )
    (folder / "era5").mkdir()
    for year, own in era5.groupby("valid_time.year"):
        own.to_netcdf(folder / f"era5/{year}.nc")
    arco = era5[["t2m"]].rename(valid_time="time", t2m="2m_temperature").chunk(time=100)
    arco.to_zarr(folder / "arco.zarr", zarr_format=2)


def test_the_recipes(tmp_path):
    write_stand_ins(tmp_path)
    page, buckets = re.subn(r'"gs://\S+"', '"arco.zarr"', (ROOT / "docs/recipes.md").read_text())

    assert buckets == 1
    check_page(page + RECIPES_IN_XARRAY, tmp_path)
