"""A coordinate with an unusual name, or with missing dates, is kept as in xarray, or refused."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift


def stored(tmp_path, **coordinates):
    data = xr.Dataset({"p": (("time", "x", "p level"), np.ones((2, 6, 2)))}, coordinates)
    data.to_zarr(tmp_path / "in")
    return data.p, gridshift.source(tmp_path / "in").p


def test_a_scalar_coordinate_with_a_space_in_its_name_is_kept(tmp_path, cluster):
    arrays = stored(tmp_path, **{"p level": [500, 850]})
    expected, lazy = (array.isel({"p level": 1}).mean("time") for array in arrays)
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), expected)


def test_a_coordinate_with_the_name_of_a_count_is_refused(tmp_path, cluster):
    _, lazy = stored(tmp_path, p_count=("x", np.arange(6)))
    with pytest.raises(gridshift.RequestRefused, match="p_count"):
        lazy.mean("time").to_zarr(tmp_path / "out", cluster=cluster.location)
    assert "p_count" in lazy.rename("q").mean("time").compute(cluster=cluster.location).coords


def test_coarsen_skips_the_missing_dates_of_a_coordinate(tmp_path, cluster):
    dates = pd.to_datetime(["2001", "NaT", "2002", "2003", "NaT", "NaT"]).as_unit("ns")
    expected, lazy = (array.coarsen(x=2).mean() for array in stored(tmp_path, seen=("x", dates)))
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), expected)
