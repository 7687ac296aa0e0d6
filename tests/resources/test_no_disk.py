"""Nodes without a scratch disk reserve what a quantile should hold, and not its worst case."""

import numpy as np
import pytest
import xarray as xr

from support import gridshift
from support.data.archives import synthetic

YEARLY = ("--var=t2m", "--chunks=time=year,lat=20,lon=20", "--by=year")


def stored(path, values):
    hours = xr.date_range("2019-01-01", periods=len(values), freq="h")
    year = xr.Dataset({"t2m": (("time", "lat", "lon"), values)}, {"time": hours})
    encoding = {"t2m": {"chunks": (2, *values.shape[1:])}}
    year.to_zarr(path, encoding=encoding, consolidated=False, write_empty_chunks=True)
    return path


@pytest.mark.parametrize("level", [0.9, 0.5])
def test_a_year_of_six_times_the_memory_is_read_once(
    tmp_path, budgeted, assert_as_without_pressure, level
):
    source, dest = synthetic("2019..2019", "160x300"), tmp_path / "out"  # 1.7 GB
    job = (*YEARLY, f"--reduce=quantile:{level}")
    nodes = budgeted(1, memory_mib=256, scratch_mib=0)

    with nodes.enforced():
        outcome = nodes.cluster.run(source, dest, *job)

    assert outcome["bytes_read"] < 1.05 * 4 * outcome["elements"]
    assert_as_without_pressure(source, dest, job)


def test_values_that_bounds_cannot_prune_take_passes(tmp_path, budgeted):
    """The median lies between the only two values, so no bound excludes either."""
    values = np.random.default_rng(1).integers(0, 2, (8760, 60, 100), "u1").astype("f4")  # 210 MB
    source, dest = stored(tmp_path / "coin", values), tmp_path / "out"
    nodes = budgeted(1, memory_mib=128, scratch_mib=0)

    with nodes.enforced():
        outcome = nodes.cluster.run(source, dest, *YEARLY, "--reduce=median")

    assert outcome["bytes_read"] > 2 * values.nbytes
    np.testing.assert_array_equal(xr.open_zarr(dest)["t2m"][0], np.median(values, axis=0))


def test_nodes_on_one_address_send_little_of_rain(tmp_path, new_cluster):
    chance = np.random.default_rng(2)
    values = np.maximum(chance.standard_normal((8760, 60, 100), "f4") - 1, 0)
    source, dest = stored(tmp_path / "rain", values), tmp_path / "out"
    cluster = new_cluster(0)
    cluster.add(3, env={"GRIDSHIFT_TUNING": "member_input_bytes=1MiB"})

    outcome = cluster.run(source, dest, *YEARLY, "--reduce=quantile:0.9")

    assert outcome["bytes_sent"] < 0.2 * values.nbytes
    expected = np.quantile(values.astype("f8"), 0.9, axis=0)
    np.testing.assert_array_equal(xr.open_zarr(dest)["t2m"].squeeze(), expected)


def test_memory_that_is_kept_for_small_jobs_costs_few_passes():
    """A node has room for three of the 32 shards, and with a ninth less only for two."""
    job = ("--var=t2m", "--chunks=time=year,lat=12,lon=12")
    nodes = ("--nodes=1", "--threads=1", "--memory=72MiB", "--scratch-budget=0")
    assert gridshift("plan", synthetic("2019..2019", "48x96"), *job, *nodes)["passes"] <= 11
