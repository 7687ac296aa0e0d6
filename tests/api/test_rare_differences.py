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
