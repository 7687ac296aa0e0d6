"""Spill is freed as years commit, and none is left when a job ends, however it ends."""

import contextlib
import os
import shutil

import numpy as np
import pytest

from support import chunk_hashes, folder_bytes, gridshift, wait_until
from support.budgeted import MEDIAN, Budgeted
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.oracle import Request, open_zarr
from support.faults import Held


def test_the_first_of_45_years_commits_before_the_last_is_read(tmp_path, cluster):
    days = weather(steps=45 * 365, grid=(4, 5), start="1980-01-01", calendar="noleap")
    source, dest = write(days, tmp_path / "in", {"time": 73}), tmp_path / "out"
    request = Request(reduce=("quantile:0.9",), by="year")

    with Held(chunk_path(source, 44 * 5)):
        job = cluster.submit(source, dest, *request)
        wait_until(lambda: any("/c/0/" in key for key in chunk_hashes(dest)), "1980 to commit")
        assert np.isnan(open_zarr(dest)["t2m"].sel(time="2024")).all()

    cluster.wait(job)
    request.check(source, dest)


def test_45_years_take_no_more_scratch_than_10(tmp_path, budgeted):
    peaks = []
    for years in ("1980..1989", "1980..2024"):
        nodes = budgeted(1, memory_mib=48, scratch_mib=16 * 1024)
        with nodes.enforced():
            nodes.cluster.run(synthetic(years, "40x60"), tmp_path / years, *MEDIAN)  # 84 MB a year
        peaks.append(nodes.peak_scratch_bytes)
    year_bytes = 8784 * 40 * 60 * 4
    # How far the years in flight overlap when a sample is taken is chance, up to one year's spill.
    assert 0 < peaks[1] < peaks[0] + year_bytes
    assert peaks[1] < 5 * year_bytes


@pytest.fixture(scope="module")
def large_year(tmp_path_factory):
    days = weather(steps=365, grid=(300, 600))  # 263 MB
    return write(days, tmp_path_factory.mktemp("year") / "in", {"time": 1}, compressors=None)


@contextlib.contextmanager
def stuck_with_spill(nodes: Budgeted, source, dest):
    with Held(chunk_path(source, 364)) as held:
        job = nodes.cluster.submit(source, dest, *MEDIAN)
        held.wait_for_reader()
        wait_until(lambda: any(nodes.scratch_in_use()), "some spill")
        yield job


def test_spill_is_gone_after_a_cancel(tmp_path, budgeted, large_year):
    nodes = budgeted(2, memory_mib=64, scratch_mib=512)
    with stuck_with_spill(nodes, large_year, tmp_path / "out") as job:
        gridshift("cancel", nodes.cluster.location, job)
    assert nodes.cluster.wait(job, status=1)["state"] == "cancelled"
    nodes.wait_for_empty_scratch()


def test_spill_is_gone_after_a_failure(tmp_path, budgeted, large_year):
    nodes = budgeted(2, memory_mib=64, scratch_mib=512)
    last = chunk_path(large_year, 364)
    copy = shutil.copy(last, tmp_path)
    try:
        with stuck_with_spill(nodes, large_year, tmp_path / "out") as job:
            last.unlink()
        assert nodes.cluster.wait(job, status=1)["state"] == "failed"
    finally:
        os.replace(copy, last)  # For the next test.
    nodes.wait_for_empty_scratch()


def test_kills_and_restarts_leave_nothing_in_scratch(tmp_path, new_cluster, large_year):
    source, dest, scratch = large_year, tmp_path / "out", tmp_path / "scratch"
    options = ("--memory=48MiB", f"--scratch={scratch}")
    for _ in range(3):
        cluster = new_cluster(2, *options)
        pids = [node.pid for node in cluster.nodes]
        with Held(chunk_path(source, 364)):
            cluster.submit(source, dest, *MEDIAN)
            wait_until(lambda pids=pids: folder_bytes(scratch, pids), "some spill")
            cluster.kill()

    gridshift("run", source, dest, *MEDIAN, *options, "--nodes=2")

    assert not list(scratch.iterdir())


@pytest.fixture(scope="module")
def thirty_years(tmp_path_factory):
    days = weather(steps=10958, grid=(120, 120), start="1991-01-01")  # 631 MB
    return write(days, tmp_path_factory.mktemp("thirty") / "in", {"time": 1}, compressors=None)


@pytest.mark.parametrize("by", ["dayofyear:window=5", "time.month"])
def test_a_climatology_needs_scratch_for_a_tenth_of_its_input(tmp_path, budgeted, thirty_years, by):
    input_bytes = 10958 * 120 * 120 * 4
    nodes = budgeted(1, memory_mib=48, scratch_mib=input_bytes // 10 >> 20)
    request = (f"--by={by}", "--reduce=median", "--chunks=lat=30,lon=30")
    with nodes.enforced():
        outcome = nodes.cluster.run(thirty_years, tmp_path / "out", *request)
    assert outcome["bytes_spilled"] > 0
    assert input_bytes <= outcome["bytes_read"] <= 1.3 * input_bytes
    corner = open_zarr(thirty_years)["t2m"][:, :2, :2].astype("f8")
    if "window" in by:
        groups = corner.rolling(time=5, center=True).construct("window").groupby("time.dayofyear")
        expected = groups.median(["time", "window"])
    else:
        expected = corner.groupby(by).median()
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"][:, :2, :2], expected)
