"""Memory and scratch stay within their budgets, as the kernel counts them."""

import contextlib
import re

import numpy as np
import psutil
import pytest
import xarray as xr

from support import MAIN_JOB, gridshift, wait_until
from support.budgeted import MEDIAN, MIB, RECHUNK
from support.data.archives import synthetic
from support.faults import BadDisk, Proxy, Throttle
from support.servers.s3 import free_port

# These lie too close together for bounds, so owners hold every value.
DECILES = (*MEDIAN[:3], "--reduce=quantile:0.1,0.2,0.3,0.4,0.5,0.6,0.7,0.8,0.9")


# The status shows only waits of over 0.1 s, so a job that sends less needs a slower link.
@pytest.mark.parametrize(
    ("job", "share", "bytes_per_s"),
    [(RECHUNK, 0.4, 10e6), (MEDIAN, 0.06, 4e6)],
    ids=["all", "filtered"],
)
def test_a_fast_source_and_a_slow_network(
    tmp_path, budgeted, assert_as_without_pressure, job, share, bytes_per_s
):
    source, dest = synthetic("2019..2019", "80x160"), tmp_path / "out"  # 449 MB
    nodes, links = budgeted(0, memory_mib=64, scratch_mib=256), []
    with contextlib.ExitStack() as proxies:
        for _ in range(3):
            port, link = free_port(), Throttle(bytes_per_s)
            proxies.enter_context(Proxy(("127.0.0.2", port), ("127.0.0.1", port), link))
            nodes.add(f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2")
            links.append(link)
        with nodes.enforced():
            outcome = nodes.cluster.run(source, dest, *job, "--progress=json")

    assert sum(link.bytes_carried for link in links) > share * outcome["bytes_read"]
    assert '"waiting_for":"the network"' in outcome.stderr
    assert_as_without_pressure(source, dest, job)


@pytest.mark.alone
def test_several_branches_on_one_scan(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "100x200"), tmp_path / "out"  # 701 MB
    job = (*MEDIAN, "--reduce=quantile:0.95", "--reduce=mean")
    nodes = budgeted(3, memory_mib=128, scratch_mib=512)

    with nodes.enforced():
        outcome = nodes.cluster.run(source, dest, *job)

    assert outcome["bytes_spilled"] > 0
    assert outcome["bytes_sent"] < 0.7 * outcome["bytes_read"]  # Readers filtered and aggregated.
    assert_as_without_pressure(source, dest, job)


def test_one_slow_disk(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "160x480"), tmp_path / "out"  # 2.7 GB
    nodes = budgeted(2, memory_mib=64, scratch_mib=512)
    disk = BadDisk(tmp_path, nodes.disk(2), "slow")
    nodes.add(env=disk.env)

    with nodes.enforced():
        nodes.cluster.run(source, dest, *MEDIAN)

    assert disk.struck()
    assert nodes.peak_scratch_bytes > 64 * MIB
    assert_as_without_pressure(source, dest, MEDIAN)


def test_input_chunks_of_a_gigabyte(tmp_path, budgeted):
    nodes = budgeted(2, memory_mib=3072, scratch_mib=4096)
    request = ("--var=t2m", "--isel=time=0:6", "--chunks=time=all,lat=750,lon=750", "--sink")

    with nodes.enforced():
        outcome = nodes.cluster.run(
            synthetic("2019..2019", "11250x22500"), tmp_path / "o", *request
        )

    assert outcome["elements"] == 6 * 11250 * 22500


def test_several_jobs_share_one_budget(tmp_path, budgeted, assert_as_without_pressure):
    source = synthetic("2019..2020", "60x120")  # 252 MB a year
    requests = [
        MEDIAN,
        RECHUNK,
        *((*MEDIAN[:3], f"--reduce={op}") for op in ("quantile:0.9", "var")),
    ]
    dests = [tmp_path / f"out{number}" for number in range(len(requests))]
    nodes = budgeted(2, memory_mib=96, scratch_mib=200)

    with nodes.enforced():
        pairs = list(zip(dests, requests, strict=True))
        for job in [nodes.cluster.submit(source, dest, *request) for dest, request in pairs]:
            nodes.cluster.wait(job)

    for dest, request in pairs:
        assert_as_without_pressure(source, dest, request)


@pytest.mark.parametrize("command", ["node", "up"])
def test_a_budget_that_no_node_could_keep_is_refused(tmp_path, command):
    error = gridshift(command, tmp_path / "cluster", "--memory=32MiB", status=2)["error"]
    assert "--memory 40MiB" in error
    assert not (tmp_path / "cluster").exists()


# 701 MB, or 4.2 GB for the median, whose bounds let the nodes keep far less.
@pytest.mark.parametrize(
    ("job", "grid"),
    [(MEDIAN, "300x400"), (DECILES, "100x200"), (RECHUNK, "100x200")],
    ids=["median", "deciles", "rechunk"],
)
def test_a_year_larger_than_the_cluster_takes_passes(
    tmp_path, budgeted, assert_as_without_pressure, job, grid
):
    source, dest = synthetic("2019..2019", grid), tmp_path / "out"
    nodes = budgeted(2, memory_mib=64, scratch_mib=64)

    with nodes.enforced():
        outcome = nodes.cluster.run(source, dest, *job)

    plan = gridshift("plan", source, *job, "--nodes=2", "--memory=64MiB", "--scratch-budget=64MiB")
    assert plan["passes"] > 2
    assert min(plan["bytes_read"], outcome["bytes_read"]) > 2 * outcome["elements"] * 4
    assert_as_without_pressure(source, dest, job)


def test_chunks_of_one_cell(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "50x100"), tmp_path / "out"  # 175 MB
    request = ("--var=t2m", "--chunks=time=year,lat=1,lon=1")
    nodes = budgeted(2, memory_mib=64, scratch_mib=16)

    with nodes.enforced():
        nodes.cluster.run(source, dest, *request)

    assert_as_without_pressure(source, dest, request)


def test_a_blosc_tile_larger_than_memory_names_the_budget_that_holds_it(tmp_path, budgeted):
    whole = ("--var=t2m", "--chunks=time=all,lat=all,lon=all", "--codec=blosc:4")
    run = (synthetic("2019..2019", "50x100"), tmp_path / "out", *whole)  # 175 MB

    error = budgeted(1, memory_mib=64, scratch_mib=256).cluster.run(*run, status=2)["error"]
    assert "--chunks" in error

    nodes = budgeted(1, int(re.search(r"--memory (\d+)MiB", error)[1]), scratch_mib=256)
    with nodes.enforced():
        nodes.cluster.run(*run)


def test_a_streamed_tile_runs_in_the_least_memory_that_its_plan_names(tmp_path, budgeted):
    source = synthetic("2019..2019", "50x100")  # 175 MB
    whole = ("--var=t2m", "--chunks=time=all,lat=all,lon=all")
    plan = gridshift("plan", source, *whole, "--nodes=1", "--threads=2")
    assert plan["least_memory_bytes"] < 128 * MIB
    nodes = budgeted(1, memory_mib=plan["least_memory_bytes"] // MIB, scratch_mib=256)

    with nodes.enforced():
        nodes.cluster.run(source, tmp_path / "out", *whole)


def test_a_tile_larger_than_memory(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "100x100"), tmp_path / "out"  # 350 MB
    request = ("--var=t2m", "--chunks=lat=all,lon=all", "--by=year", "--reduce=median")
    nodes = budgeted(2, memory_mib=64, scratch_mib=512)

    with nodes.enforced():
        nodes.cluster.run(source, dest, *request)

    assert_as_without_pressure(source, dest, request)


def test_a_leader_of_a_million_inputs(tmp_path, budgeted):
    job = (synthetic("1900..2019", "2x3"), "--reduce=mean")
    least_bytes = gridshift("plan", *job, "--nodes=1", "--threads=2")["least_memory_bytes"]
    nodes = budgeted(1, memory_mib=least_bytes // MIB, scratch_mib=64)

    with nodes.enforced():
        nodes.cluster.run(job[0], tmp_path / "out", job[1])


def test_a_rechunk_needs_memory_for_one_chunk(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "75x150"), tmp_path / "out"  # Two chunks of 188 MiB.
    nodes = budgeted(2, memory_mib=256, scratch_mib=512)

    with nodes.enforced():
        nodes.cluster.run(source, dest, *MAIN_JOB[:2])

    assert_as_without_pressure(source, dest, MAIN_JOB[:2])


def test_only_the_top_k_of_a_quantile_needs_memory(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "75x150"), tmp_path / "out"  # Two tiles of 197 MB.
    nodes = budgeted(2, memory_mib=128, scratch_mib=64)

    with nodes.enforced():
        outcome = nodes.cluster.run(source, dest, *MAIN_JOB)

    assert outcome["input_chunks"] == 8760
    assert_as_without_pressure(source, dest, MAIN_JOB)


def test_a_job_runs_on_the_one_node_that_fits_it(tmp_path, new_cluster, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "75x75"), tmp_path / "out"
    request = (*MAIN_JOB[:3], "--reduce=median")
    cluster = new_cluster(2, "--memory=128MiB", "--scratch-budget=0")
    cluster.add(1, "--memory=64MiB", "--scratch-budget=1GiB")

    cluster.run(source, dest, *request)

    assert_as_without_pressure(source, dest, request)


def test_a_budget_too_small_is_refused_with_one_that_works(tmp_path):
    hours = ("--var=t2m", "--isel=time=0:24", "--chunks=lat=500,lon=500", "--reduce=median")
    run = ("run", synthetic("2019..2019", "2000x4000"), tmp_path / "out", *hours, "--nodes=2")

    error = gridshift(*run, "--memory=40MiB", status=2)["error"]
    assert not (tmp_path / "out").exists()

    enough = re.search(r"--memory[ =]([\d.]+ ?\w*B)", error)
    assert enough, error
    assert gridshift(*run, f"--memory={enough[1]}")["state"] == "committed"


def test_a_plan_without_budgets_assumes_nodes_enough():
    plan = gridshift("plan", synthetic("2019..2020", "11250x22500"), *MAIN_JOB)
    assert plan["nodes"] > 1
    assert plan["least_memory_bytes"] < 2048 * MIB


def test_the_least_memory_is_that_of_the_file_which_takes_most_to_decode(tmp_path):
    for year in (2019, 2020):
        times = {"time": xr.date_range(str(year), periods=1)}
        day = xr.DataArray(np.ones((1, 1800, 3600), "f4"), times, ("time", "y", "x"), "t")
        encoding = {"t": {"chunksizes": day.shape, "zlib": year == 2020}}
        day.to_netcdf(tmp_path / f"{year}.nc", encoding=encoding)

    def least_bytes(*selection) -> int:
        request = ("--by=year", "--reduce=max", "--chunks=y=200,x=200", "--threads=1")
        return gridshift("plan", tmp_path, *request, *selection)["least_memory_bytes"]

    assert least_bytes() == least_bytes("--sel=time=2020") > least_bytes("--sel=time=2019")


@pytest.mark.parametrize("where", ["local", "cluster"])
def test_the_advised_memory_is_enough_beside_a_local_cache(tmp_path, new_cluster, where):
    request = ("--chunks=time=all,lat=60,lon=60", "--codec=blosc:4")

    def run(memory, status):
        node = (f"--memory={memory}", "--threads=1", "--local-cache=100MiB")
        if where == "cluster":
            node = (f"--cluster={new_cluster(1, *node).location}",)
        return gridshift(
            "run", synthetic("2019", "60x60"), tmp_path / "out", *request, *node, status=status
        )

    run(run("64MiB", status=2)["failure"]["min_memory_bytes"], status=0)


def test_a_cancel_frees_a_node_that_is_finishing_a_long_window(tmp_path, new_cluster):
    cluster = new_cluster(1, "--memory=746MiB", "--threads=1")
    request = ("--by=dayofyear:window=8001", "--reduce=median", "--chunks=lat=20,lon=20")
    job = cluster.submit(synthetic("2019", "20x20"), tmp_path / "out", *request)
    node = psutil.Process(cluster.nodes[0].pid)
    wait_until(lambda: node.cpu_times().user > 2, "the node to be past its reads")

    gridshift("cancel", cluster.location, job)

    wait_until(
        lambda: not cluster.status()["nodes"][0]["memory_used_bytes"], "memory", timeout_s=20
    )
