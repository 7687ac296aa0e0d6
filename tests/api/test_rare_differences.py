"""Rare differences from xarray that the random programs have found (journal 3485)."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift.api.operands import holding
from gridshift.bounds import Bounds

X = xr.DataArray(np.ones((2, 4)), {"lat": [1.0, 2], "lon": [1.0, 2, 3, 4]}, name="x")


def test_dates_of_cftime_are_sent_with_bounds_of_numpy():
    days = xr.date_range("2000", periods=3)
    labels = xr.Variable("time", xr.date_range("2000", periods=2, use_cftime=True).values)
    bounds = Bounds("time_bnds", "bnds", np.stack([days[:-1], days[1:]], -1))
    assert holding("time", labels, bounds).node.fields["coordinates"].keys() == {
        "time",
        "time_bnds",
    }


@pytest.mark.xfail(reason="their digest names the source", raises=gridshift.RequestRefused)
def test_coarsened_cells_of_a_second_source_are_unstacked():
    cells = gridshift.source(X).coarsen(lon=2).max().stack(cell=["lat", "lon"])
    gridshift.DataTree.from_dict({"first": gridshift.source(X + 1), "x": cells.unstack()}).plan()


@pytest.mark.xfail(reason="it goes with the dimension of its name", raises=AssertionError)
def test_a_dataset_keeps_a_scalar_that_its_weights_have_as_a_dimension():
    row = X.isel(lat=[0])
    assert "lat" in gridshift.source(row).to_dataset().squeeze().weighted(row).sum().coords


def test_bounds_of_another_calendar_are_not_sent():
    days = xr.date_range("1500", periods=3, calendar="proleptic_gregorian", use_cftime=True).values
    labels = xr.Variable("time", xr.date_range("1500", periods=2, use_cftime=True).values)
    bounds = Bounds("time_bnds", "bnds", np.stack([days[:-1], days[1:]], -1))
    assert holding("time", labels, bounds).node.fields["coordinates"].keys() == {"time"}


@pytest.mark.xfail(reason="it was pinned without labels", raises=gridshift.RequestRefused)
def test_auxiliary_times_are_resampled_after_a_shift(tmp_path):
    times = xr.date_range("2019", periods=8, freq="6h")
    xr.DataArray(np.ones(8), {"XTIME": ("Time", times)}, "Time", "x").to_netcdf(tmp_path / "in.nc")
    x = gridshift.source(tmp_path / "in.nc").x
    assert (x - x.shift(Time=1)).resample(Time="D").sum().values.tolist() == [0, 0]
