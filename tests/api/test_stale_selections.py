"""A selection that was turned into positions is not run on a source whose labels have changed."""

import numpy as np
import pytest
import xarray as xr

import gridshift

SELECTIONS = {
    "list": lambda x: x.sel(time=["2011-01-02", "2011-01-05", "2011-01-06"]),
    "mask that keeps all": lambda x: x.sel(time=x.time.dt.year == 2011),
    "one label": lambda x: x.sel(time="2011-01-02T05", method="pad"),
    "positions": lambda x: x.isel(time=np.flatnonzero(x.time.dt.day % 2)),
    "sorted": lambda x: x.sortby("time", ascending=False),
}


def add_year(folder, year):
    labels = {"time": xr.date_range(str(year), periods=8), "lat": [1.0, 2.0, 3.0]}
    values = xr.DataArray(float(year), labels, ("time", "lat"), "x")
    values.to_netcdf(folder / f"{year}.nc")


@pytest.mark.parametrize("name", SELECTIONS)
def test_an_earlier_file_does_not_shift_a_selection(name, tmp_path, cluster):
    add_year(tmp_path, 2011)
    source = gridshift.source(tmp_path / "*.nc")
    largest = [(SELECTIONS[name](source.x) + 1).max(), SELECTIONS[name](source).max()]
    assert largest[0].compute(cluster=cluster.location) == 2012

    add_year(tmp_path, 2010)
    for lazy in largest:
        with pytest.raises(gridshift.RequestRefused, match="labels of time have changed"):
            lazy.compute(cluster=cluster.location)


def test_a_selection_along_another_dimension_takes_in_the_new_file(tmp_path, cluster):
    add_year(tmp_path, 2011)
    least = gridshift.source(tmp_path / "*.nc").x.sel(lat=[3.0, 1.0]).min()
    add_year(tmp_path, 2010)
    assert least.compute(cluster=cluster.location) == 2010
