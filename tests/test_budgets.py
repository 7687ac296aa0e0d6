"""Memory and scratch stay within their budgets, as the kernel counts them."""

import contextlib
import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pytest
import zarr

from archives import chunk_path, synthetic, weather, write
from oracle import Request, open_zarr
from rig import MAIN_JOB, Cluster, Peak, chunk_hashes, folder_bytes, gridshift, wait_until
from rig.faults import BadDisk, Held, Proxy, Throttle
from rig.s3 import free_port
from rig.watch import resident_bytes

MIB = 1 << 20
MEDIAN = ("--var=t2m", "--chunks=time=year,lat=20,lon=20", "--by=year", "--reduce=median")
RECHUNK = MEDIAN[:2]


class Budgeted:
    """Nodes with equal budgets and a scratch disk each. `held()` fails if one passes its own."""

    def __init__(self, cluster: Cluster, memory_mib: int, scratch_mib: int):
        self.cluster = cluster
        self.memory_bytes, self.scratch_bytes = memory_mib * MIB, scratch_mib * MIB
        self.peak_scratch_bytes = 0

    def add(self, *options, env=None):
        disk = self.disk(len(self.cluster.nodes))
        disk.mkdir()
        budgets = (f"--memory={self.memory_bytes}", f"--scratch-budget={self.scratch_bytes}")
        self.cluster.add(1, *budgets, f"--scratch={disk}", *options, env=env)

    def disk(self, node: int):
        return self.cluster.scratch / str(node)

    def scratch_in_use(self) -> list[int]:
        nodes = enumerate(self.cluster.nodes)
        return [folder_bytes(self.disk(index), [node.pid]) for index, node in nodes]

    @contextlib.contextmanager
    def held(self):
        idle = {node.pid: resident_bytes(node.pid) for node in self.cluster.nodes}
        with Peak(lambda: max(self.scratch_in_use())) as scratch:
            yield
        self.peak_scratch_bytes = scratch.value
        assert scratch.value <= self.scratch_bytes
        for pid, idle_bytes in idle.items():
            assert resident_bytes(pid, "VmHWM") - idle_bytes <= self.memory_bytes
        self.wait_for_empty_scratch()

    def wait_for_empty_scratch(self):
        wait_until(lambda: not any(self.scratch_in_use()), "scratch to be empty")


@pytest.fixture
def budgeted(new_cluster):
    def new(nodes, memory_mib, scratch_mib) -> Budgeted:
        group = Budgeted(new_cluster(0), memory_mib, scratch_mib)
        for _ in range(nodes):
            group.add()
        return group

    return new


@pytest.fixture
def assert_as_without_pressure(tmp_path, cluster):
    def compare(source, dest, request):
        roomy = tmp_path / f"roomy-{dest.name}"
        cluster.run(source, roomy, *request)
        assert chunk_hashes(dest) == chunk_hashes(roomy) != {}

    return compare


@pytest.mark.parametrize(("job", "share"), [(RECHUNK, 0.4), (MEDIAN, 0.1)], ids=["all", "sieved"])
def test_a_fast_source_and_a_slow_network(
    tmp_path, budgeted, assert_as_without_pressure, job, share
):
    source, dest = synthetic("2019..2019", "80x160"), tmp_path / "out"  # 449 MB
    nodes, links = budgeted(0, memory_mib=64, scratch_mib=256), []
    with contextlib.ExitStack() as proxies:
        for _ in range(3):
            port, link = free_port(), Throttle(10e6)
            proxies.enter_context(Proxy(("127.0.0.2", port), ("127.0.0.1", port), link))
            nodes.add(f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2")
            links.append(link)
        with nodes.held():
            outcome = nodes.cluster.run(source, dest, *job, "--progress=json")

    assert sum(link.bytes_carried for link in links) > share * outcome["bytes_read"]
    assert '"waiting_for":"the network"' in outcome.stderr
    assert_as_without_pressure(source, dest, job)


def test_one_slow_disk(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "100x200"), tmp_path / "out"  # 701 MB
    nodes = budgeted(2, memory_mib=64, scratch_mib=512)
    disk = BadDisk(tmp_path, nodes.disk(2), "slow")
    nodes.add(env=disk.env)

    with nodes.held():
        nodes.cluster.run(source, dest, *MEDIAN)

    assert disk.struck()
    assert nodes.peak_scratch_bytes > 64 * MIB
    assert_as_without_pressure(source, dest, MEDIAN)


def test_input_chunks_of_a_gigabyte(tmp_path, budgeted):
    nodes = budgeted(2, memory_mib=3072, scratch_mib=4096)
    request = ("--var=t2m", "--isel=time=0:6", "--chunks=time=all,lat=750,lon=750", "--sink")

    with nodes.held():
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

    with nodes.held():
        pairs = list(zip(dests, requests, strict=True))
        for job in [nodes.cluster.submit(source, dest, *request) for dest, request in pairs]:
            nodes.cluster.wait(job)

    for dest, request in pairs:
        assert_as_without_pressure(source, dest, request)


def test_forty_users_and_a_takeover_under_the_least_budget(tmp_path, budgeted):
    nodes = budgeted(0, memory_mib=40, scratch_mib=32)
    cluster, source = nodes.cluster, synthetic("1980..2024", "20x40")

    def submit(year: int) -> str:
        return cluster.submit(
            source, tmp_path / str(year), *MEDIAN, f"--sel=time={year}..{year + 1}"
        )

    for _ in range(3):
        nodes.add()
    with ThreadPoolExecutor(40) as users, nodes.held():
        jobs = list(users.map(submit, range(1980, 2020)))
        cluster.nodes[0].send_signal(signal.SIGSTOP)
        list(users.map(cluster.wait, jobs))
        cluster.nodes[0].send_signal(signal.SIGCONT)


def source_whose_plan_fills_the_quota(path):
    hours = weather(steps=200_000, grid=(1, 2), freq="h").drop_isel(time=5)  # So all are listed.
    return write(hours, path, {"time": 200_000})


def test_a_job_waits_outside_until_the_coordinator_has_memory_for_its_plan(tmp_path, new_cluster):
    source = source_whose_plan_fills_the_quota(tmp_path / "in")
    cluster, request = new_cluster(1, "--memory=64MiB"), ("--var=t2m", "--reduce=max")

    with Held(chunk_path(source, 0)):
        first = cluster.submit(source, tmp_path / "first", *request)
        error = cluster.run(source, tmp_path / "second", *request, "--detach", status=2)["error"]
        assert "again later" in error

    cluster.wait(first)
    cluster.run(source, tmp_path / "second", *request)


def test_a_job_counts_against_the_quota_while_it_is_being_taken_in(tmp_path, s3, new_cluster):
    source, request = (
        source_whose_plan_fills_the_quota(tmp_path / "in"),
        ("--var=t2m", "--reduce=max"),
    )
    is_claiming, may_claim = Event(), Event()

    def hold_the_claim(data: bytes):
        if data.startswith(b"PUT "):
            is_claiming.set()
            may_claim.wait()

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), hold_the_claim) as proxy:
        env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        cluster = new_cluster(1, "--memory=64MiB", env=env)
        with Held(chunk_path(source, 0)), ThreadPoolExecutor() as pool:
            pool.submit(cluster.submit, source, f"{s3.bucket()}/first", *request)
            try:
                wait_until(is_claiming.is_set, "the first job to claim its DEST")
                second = cluster.run(source, tmp_path / "second", *request, "--detach", status=2)
            finally:
                may_claim.set()
    assert "again later" in second["error"]


def test_a_plan_too_large_for_the_coordinator_is_refused_with_a_budget(tmp_path, new_cluster):
    run = (synthetic("1980..2024", "2x2"), tmp_path / "o", "--chunks=time=4", "--sink", "--detach")

    error = new_cluster(1, "--memory=64MiB").run(*run, status=2)["error"]
    assert not (tmp_path / "o").exists()

    enough = re.search(r"cannot spare\n.*--memory (\d+MiB)", error)
    new_cluster(1, f"--memory={enough[1]}").run(*run)


def test_planning_takes_no_more_than_the_node_has(tmp_path, new_cluster):
    source = write(weather(steps=2, grid=(1, 2)), tmp_path / "in", {"time": 1})
    # Its two labels lie in a chunk of 64 MB.
    labels = {"dtype": "f8", "dimension_names": ["lon"], "overwrite": True}
    zarr.create_array(source / "lon", shape=(2,), chunks=(8_000_000,), **labels)[:] = [1, 2]
    run = (source, tmp_path / "out", "--reduce=max")

    assert "--memory" in new_cluster(1, "--memory=48MiB").run(*run, status=2)["error"]
    assert not (tmp_path / "out").exists()
    new_cluster(1, "--memory=512MiB").run(*run)


@pytest.mark.parametrize("command", ["node", "up"])
def test_a_budget_that_no_node_could_keep_is_refused(tmp_path, command):
    error = gridshift(command, tmp_path / "cluster", "--memory=32MiB", status=2)["error"]
    assert "--memory 40MiB" in error
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize("job", [MEDIAN, RECHUNK], ids=["median", "rechunk"])
def test_a_year_larger_than_the_cluster_takes_passes(
    tmp_path, budgeted, assert_as_without_pressure, job
):
    source, dest = synthetic("2019..2019", "100x200"), tmp_path / "out"  # 701 MB
    nodes = budgeted(2, memory_mib=64, scratch_mib=64)

    with nodes.held():
        outcome = nodes.cluster.run(source, dest, *job)

    plan = gridshift("plan", source, *job, "--nodes=2", "--memory=64MiB", "--scratch-budget=64MiB")
    assert plan["passes"] > 2
    assert min(plan["bytes_read"], outcome["bytes_read"]) > 2 * outcome["elements"] * 4
    assert_as_without_pressure(source, dest, job)


def test_chunks_of_one_cell(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "50x100"), tmp_path / "out"  # 175 MB
    request = ("--var=t2m", "--chunks=time=year,lat=1,lon=1")
    nodes = budgeted(2, memory_mib=64, scratch_mib=16)

    with nodes.held():
        nodes.cluster.run(source, dest, *request)

    assert_as_without_pressure(source, dest, request)


def test_a_rechunk_tile_larger_than_memory_names_the_budget_that_holds_it(tmp_path, budgeted):
    whole = ("--var=t2m", "--chunks=time=all,lat=all,lon=all")
    run = (synthetic("2019..2019", "50x100"), tmp_path / "out", *whole)  # 175 MB

    error = budgeted(1, memory_mib=64, scratch_mib=256).cluster.run(*run, status=2)["error"]
    assert "--chunks" in error

    nodes = budgeted(1, int(re.search(r"--memory (\d+)MiB", error)[1]), scratch_mib=256)
    with nodes.held():
        nodes.cluster.run(*run)


def test_a_tile_larger_than_memory(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "100x100"), tmp_path / "out"  # 350 MB
    request = ("--var=t2m", "--chunks=lat=all,lon=all", "--by=year", "--reduce=median")
    nodes = budgeted(2, memory_mib=64, scratch_mib=512)

    with nodes.held():
        nodes.cluster.run(source, dest, *request)

    assert_as_without_pressure(source, dest, request)


def test_a_leader_of_a_million_inputs(tmp_path, budgeted):
    job = (synthetic("1900..2019", "2x3"), "--reduce=mean")
    least_bytes = gridshift("plan", *job, "--nodes=1", "--threads=2")["least_memory_bytes"]
    nodes = budgeted(1, memory_mib=least_bytes // MIB, scratch_mib=64)

    with nodes.held():
        nodes.cluster.run(job[0], tmp_path / "out", job[1])


def test_a_rechunk_needs_memory_for_one_chunk(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "75x150"), tmp_path / "out"  # Two chunks of 188 MiB.
    nodes = budgeted(2, memory_mib=256, scratch_mib=512)

    with nodes.held():
        nodes.cluster.run(source, dest, *MAIN_JOB[:2])

    assert_as_without_pressure(source, dest, MAIN_JOB[:2])


def test_only_the_tail_of_a_quantile_needs_room(tmp_path, budgeted, assert_as_without_pressure):
    source, dest = synthetic("2019..2019", "75x150"), tmp_path / "out"  # Two tiles of 197 MB.
    nodes = budgeted(2, memory_mib=128, scratch_mib=64)

    with nodes.held():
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
        with nodes.held():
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
    with stuck_with_spill(nodes, large_year, tmp_path / "out") as job:
        os.replace(copy, last)  # The same bytes, for the next test, but another version.
    assert nodes.cluster.wait(job, status=1)["state"] == "failed"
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


def test_a_plan_without_budgets_assumes_nodes_enough():
    plan = gridshift("plan", synthetic("2019..2020", "11250x22500"), *MAIN_JOB)
    assert plan["nodes"] > 1
    assert plan["least_memory_bytes"] < 2048 * MIB
