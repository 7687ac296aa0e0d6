"""The attributes that CF defines are true of a result."""

import numpy as np
import pytest
import xarray as xr

import gridshift

ON_SCALE, DIFFERENCE = "temperature: on_scale", "temperature: difference"
UNITS_METADATA = {
    "mean": (lambda x: x.mean("time"), ON_SCALE),
    "quantile": (lambda x: x.quantile(0.9, "time"), ON_SCALE),
    "rolling": (lambda x: x.rolling(time=2).mean(), ON_SCALE),
    "std": (lambda x: x.std("time"), DIFFERENCE),
    "var": (lambda x: x.var("time"), DIFFERENCE),
    "mean of std": (lambda x: x.std("time").mean("lat"), DIFFERENCE),
    "weighted std": (lambda x: x.weighted(x.lat).std("lat"), DIFFERENCE),
    "rolling std": (lambda x: x.rolling(time=2).std(), DIFFERENCE),
    "rolling var": (lambda x: x.rolling(time=2).var(), DIFFERENCE),
    "rolling count": (lambda x: x.rolling(time=2).count(), None),
    "diff": (lambda x: x.diff("time"), DIFFERENCE),
    "count": (lambda x: x.count("time"), None),
    "idxmax": (lambda x: x.idxmax("lat"), None),
    # An expression has no units.
    "anomaly": (lambda x: x - x.mean("time"), None),
    "comparison": (lambda x: (x > 1).sum("time"), None),
}


@pytest.fixture
def temperature(tmp_path):
    labels = {"time": xr.date_range("2011", periods=4), "lat": [1.0, 2.0]}
    attrs = {"units": "K", "units_metadata": ON_SCALE}
    xr.DataArray(np.arange(8.0).reshape(4, 2), labels, name="x", attrs=attrs).to_zarr(
        tmp_path / "in"
    )
    return gridshift.source(tmp_path / "in").x


@pytest.mark.parametrize("name", UNITS_METADATA)
def test_units_metadata(temperature, name, tmp_path, cluster):
    request, expected = UNITS_METADATA[name]
    request(temperature).rename("x").to_zarr(tmp_path / "out", cluster=cluster.location)
    stored = xr.open_zarr(tmp_path / "out")
    assert stored["x"].attrs.get("units_metadata") == expected
    assert "x_count" not in stored or "units_metadata" not in stored["x_count"].attrs


def test_a_quantile_has_a_cell_method_that_cf_knows(temperature, cluster):
    found = temperature.quantile(0.9, "time", method="hazen").compute(cluster=cluster.location)
    assert found.attrs["cell_methods"] == "time: point (comment: quantile, hazen method)"
