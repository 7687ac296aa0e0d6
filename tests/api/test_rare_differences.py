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


def test_coarsened_cells_of_a_second_source_are_unstacked():
    cells = gridshift.source(X).coarsen(lon=2).max().stack(cell=["lat", "lon"])
    gridshift.DataTree.from_dict({"first": gridshift.source(X + 1), "x": cells.unstack()}).plan()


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


def test_stacked_cells_are_still_refused_once_their_labels_have_changed(tmp_path):
    X.to_zarr(path := tmp_path / "in", consolidated=False)
    first = gridshift.source(path).x.coarsen(lon=2).max().stack(cell=["lat", "lon"])[[2, 0]]
    X.assign_coords(lon=X.lon + 1).to_zarr(path, mode="w", consolidated=False)
    with pytest.raises(gridshift.RequestRefused, match="have changed"):
        first.compute()


def test_a_weighted_covariance_with_an_infinity_is_nan():
    a, b = gridshift.source(X.copy(data=[[1, np.inf, 2, 3], [1, 2, 3, 4]])), X * X.lon
    found = gridshift.cov(a, b, "lon", ddof=0, weights=xr.ones_like(X.lon)).values
    np.testing.assert_array_equal(found, [np.nan, 1.25])


SPARSE = xr.DataArray(
    np.arange(12).reshape(3, 2, 2),
    {"time": xr.date_range("2019", periods=3, freq="2D"), "year": [1, 2]},
    ("time", "lat", "year"),
    "x",
)


@pytest.mark.parametrize(
    "code",
    [
        "x.resample(time='D').sum().resample(time='MS').sum()",
        "x.resample(time='D').any().resample(time='MS').sum()",
        "x.resample(time='D').sum().count('time')",
        "(x.resample(time='D').sum() > 0).sum('time')",
        "(x > 0).pad(lat=0)",
        "x.pad(lat=(0, 0))",
        "x.groupby('time.year').cumsum()",
    ],
)
def test_it_has_xarrays_dimensions_and_room_for_nan(code):
    ours, theirs = eval(code, {"x": gridshift.source(SPARSE)}).compute(), eval(code, {"x": SPARSE})
    assert (ours.dims, ours.dtype.kind) == (theirs.dims, theirs.dtype.kind.replace("O", "f"))
    np.testing.assert_array_equal(ours, theirs.astype(float))


@pytest.mark.parametrize("write", ["to_zarr", "to_netcdf"])
def test_labels_of_text_are_not_stored_with_gaps(write, tmp_path):
    padded = gridshift.source(X.assign_coords(lat=["a", "b"])).pad(lat=1)
    with pytest.raises(gridshift.RequestRefused, match="assign_coords"):
        getattr(padded, write)(tmp_path / "out")
    assert padded.compute().lat.isnull().sum() == 2
    padded.assign_coords(lat=[*"wxyz"]).plan()
    padded.isel(lat=[1, 2]).plan()


def test_windows_do_not_take_the_name_of_a_variable():
    with pytest.raises(gridshift.RequestRefused, match="Rename one"):
        gridshift.source(X.to_dataset()).rolling(lon=2).construct("x")


@pytest.mark.xfail(reason="a result has no place for it", raises=AssertionError)
def test_a_copy_keeps_a_coordinate_that_no_variable_has(tmp_path):
    X.to_dataset().assign_coords(level=[1000, 850]).to_zarr(tmp_path / "in", consolidated=False)
    assert "level" in gridshift.source(tmp_path / "in").to_zarr(tmp_path / "out").coords
