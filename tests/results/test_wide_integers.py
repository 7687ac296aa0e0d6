"""Reductions of 64-bit integers, which float64 cannot hold above 2^53."""

import shutil

import numpy as np
import pytest
import xarray as xr

from support import gridshift
from support.data.archives import weather, write
from support.data.oracle import OPS, Request, open_zarr


def integers(dtype: str, least: int, spread=1000) -> xr.Dataset:
    days = weather(steps=120, grid=(3, 4)).drop_attrs()
    offsets = np.random.default_rng(3).integers(0, spread, days["t2m"].shape, dtype)
    return days.copy(data={"t2m": offsets + np.array(least, dtype)})


def without_february(days: xr.Dataset) -> xr.Dataset:
    return days.isel(time=days["time"].dt.month != 2)


@pytest.mark.parametrize(
    "reduce",
    [("min", "max"), ("quantile:0.9", "max"), ("quantile:0.1", "min"), OPS],
    ids=" ".join,
)
@pytest.mark.parametrize(
    ("dtype", "least"),
    [("i8", 2**53), ("i8", -(2**63)), ("i8", 2**63 - 1000), ("u8", 2**64 - 1000)],
)
def test_extremes_are_exact_and_sums_are_rounded_once(tmp_path, cluster, dtype, least, reduce):
    source = write(integers(dtype, least), tmp_path / "in", {"time": 7})
    request = Request(reduce=reduce, by="month", chunks={"lon": 3})
    cluster.run(source, tmp_path / "out", *request)
    request.check(source, tmp_path / "out")


@pytest.mark.parametrize(("dtype", "fill"), [("i8", -(2**63)), ("u8", 2**64 - 1)])
def test_an_absent_chunk_of_extremes_is_no_plausible_number(tmp_path, cluster, dtype, fill):
    source = write(integers(dtype, 0), tmp_path / "in", {"time": 7})
    cluster.run(source, tmp_path / "out", "--reduce=max")
    shutil.rmtree(tmp_path / "out/t2m/c")
    assert set(open_zarr(tmp_path / "out")["t2m"].values.ravel().tolist()) == {fill}


def test_an_empty_period_is_nan_beside_extremes_that_float64_holds(tmp_path, cluster):
    days = without_february(integers("i8", 2**53 - 1000))
    cluster.run(write(days, tmp_path / "in", {}), tmp_path / "out", "--reduce=max", "--by=month")
    expected = days["t2m"].resample(time="MS").max()
    xr.testing.assert_equal(open_zarr(tmp_path / "out")["t2m"], expected)


@pytest.mark.parametrize("option", ["--by=month", "--min-count=2"])
def test_extremes_that_need_nan_fail_rather_than_round(tmp_path, option):
    source = write(without_february(integers("i8", 2**60)), tmp_path / "in", {})
    outcome = gridshift("run", source, tmp_path / "out", "--reduce=max", option, status=1)
    assert "cannot be written exactly as float64" in outcome["error"]


@pytest.mark.parametrize("kind", ["datetime64[ns]", "timedelta64[ns]"])
@pytest.mark.parametrize("fill", [None, -9999, -(2**63) + 2])
def test_extremes_of_times_keep_their_nanoseconds(tmp_path, cluster, kind, fill):
    days = without_february(integers("i8", 1_700_000_000 * 10**9))
    times = days["t2m"].values.view(kind)
    times[::3], times[:, 0, 0] = "NaT", "NaT"
    units = "nanoseconds since 1970-01-01" if kind.startswith("date") else "nanoseconds"
    encoding = {"units": units, "dtype": "i8", "_FillValue": fill}
    source = write(days.copy(data={"t2m": times}), tmp_path / "in", {"time": 7}, **encoding)

    cluster.run(source, tmp_path / "out", "--reduce=min", "--by=month")

    months = days["time"].dt.month.values
    nat = np.array("NaT", kind)
    expected = [np.fmin.reduce(times[months == month], initial=nat) for month in range(1, 5)]
    found = open_zarr(tmp_path / "out")["t2m"].values
    assert found.dtype == kind
    np.testing.assert_array_equal(found.view("i8"), np.array(expected).view("i8"))
