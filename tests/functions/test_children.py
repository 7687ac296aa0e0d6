"""What a function does to its process fails at most its own job, and no process is left behind."""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pytest
import xarray as xr
from distributed import Client, LocalCluster

import gridshift as gs
from support import Peak, chunk_hashes, wait_until
from support.data.archives import weather, write
from support.events import log_filter
from support.hosted import gone
from support.multi_user import MultiUserCluster

MIB = 2**20
LOGS_CALLS = {"GRIDSHIFT_LOG": f"info,{log_filter('function_called')}"}
DAYS = weather(steps=731, grid=(8, 10), start="2019-01-01").fillna(280)


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write(DAYS, tmp_path_factory.mktemp("functions") / "era.zarr", {"time": 1})


def yearly(source, func, lat=4, memory="200MiB", **limits):
    """`func` of each year, in four tiles unless `lat` says otherwise. There is no trial."""
    tiles = gs.source(source)["t2m"].chunk(lat=lat, lon=5).resample(time="YS")
    return tiles.reduce(gs.function(func, memory=memory, dtype="f4", per_cell=True, **limits))


def check(result):
    expected = DAYS["t2m"].resample(time="YS").reduce(np.max)
    np.testing.assert_array_equal(result["t2m"], expected)


def is_2020(values) -> bool:
    return len(values) == 366


def is_set(flag):
    """Asks the C library, since a file that Python tests would be part of the request."""
    return ctypes.CDLL(None).access(bytes(flag), os.F_OK) == 0


def wait_for(flag: Path):
    while not is_set(flag):
        time.sleep(0.02)


def pids_in(folder: Path) -> set[int]:
    return {int(path.name) for path in folder.iterdir() if path.name.isdigit()}


def processes_in(folder: Path) -> Iterator[psutil.Process]:
    """The processes that `pids_in` names. One that is younger than its file has a reused pid."""
    for pid in pids_in(folder):
        with contextlib.suppress(psutil.NoSuchProcess):
            process, noted_at = psutil.Process(pid), (folder / str(pid)).stat().st_mtime
            if process.create_time() < noted_at + 1:  # The time of boot is known to a second.
                yield process


def wait_for_processes(folder: Path, count: int):
    """Returns once so many processes have called this, and fails after two minutes."""
    (folder / str(os.getpid())).touch()
    deadline = time.monotonic() + 120
    while len(pids_in(folder)) < count:
        assert time.monotonic() < deadline
        time.sleep(0.02)


def raises(values):
    raise ZeroDivisionError("no fit for this year")


def exits(values):
    sys.exit(3)


def segfaults(values):
    ctypes.string_at(0)


def hangs_with_the_lock(values):
    ctypes.PyDLL(None).sleep(10**6)


def allocates_for_ever(values):
    kept = []
    while True:
        kept.append(np.ones(MIB))


def truncates_its_input(values):
    for descriptor in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if "memfd" in os.readlink(descriptor):
                os.truncate(descriptor, 0)
    os._exit(7)


FAULTS = {
    raises: ["in raises", 'raise ZeroDivisionError("no fit', "has time=2020-01-01..2020-12-31"],
    exits: ["SystemExit: 3"],
    segfaults: ["crashed its process (signal: 11", "in segfaults"],
    hangs_with_the_lock: ["took more than 15 s", "in hangs_with_the_lock"],
    allocates_for_ever: ["MemoryError", "may use 200 MiB"],
    truncates_its_input: ["crashed its process (exit status: 7)"],
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_fails_the_job_and_the_same_function_resumes(fault, source, new_cluster, tmp_path):
    cluster, dest = new_cluster(2, "--memory=1GiB"), tmp_path / "out.zarr"
    may_go_on, is_mended = tmp_path / "2019 is committed", tmp_path / "mended"

    def peak(values, axis):
        (tmp_path / str(os.getpid())).touch()
        if is_2020(values) and not is_set(is_mended):
            wait_for(may_go_on)
            fault(values)
        return values.max(axis)

    timeout = 15 if fault is hangs_with_the_lock else None
    job = yearly(source, peak, timeout=timeout, version=1).submit(dest, cluster=cluster.location)
    wait_until(lambda: cluster.status(job.id)["sub_shuffles_committed"], "2019")
    may_go_on.touch()
    with pytest.raises(gs.FunctionFailed) as raised:
        job.result()

    for words in ["the function peak", "in the tile time=365:731, lat=", *FAULTS[fault]]:
        assert words in str(raised.value)
    assert [node.poll() for node in cluster.nodes] == [None, None]
    wait_until(lambda: gone(processes_in(tmp_path)), "the children to end")
    is_mended.touch()
    job = yearly(source, peak, memory="250MiB", version=1).submit(dest, cluster=cluster.location)
    check(job.result())
    assert cluster.status(job.id)["sub_shuffles_reused"] == 1


def test_a_crash_in_the_trial_spares_the_session(source):
    def peak(values, axis):
        segfaults(values)

    with pytest.raises(gs.RequestRefused, match=r"(?s)a trial of the function peak.*in segfaults"):
        gs.source(source)["t2m"].reduce(peak, "time")


@pytest.mark.parametrize(
    ("python", "words"),
    [("/no/such/python", "cannot start /no/such/python"), ("/bin/false", "exit status: 1")],
)
def test_a_node_without_a_working_python_says_so(python, words, source, new_cluster, tmp_path):
    cluster = new_cluster(1, env={"GRIDSHIFT_PYTHON": python})

    with pytest.raises(gs.FunctionFailed, match=words):
        yearly(source, np.max).to_zarr(tmp_path / "out.zarr", cluster=cluster.location)


def test_a_child_that_is_killed_once_costs_only_time(source, new_cluster, tmp_path):
    def peak(values, axis):
        with contextlib.suppress(FileExistsError):
            (tmp_path / "killed").touch(exist_ok=False)
            values[...] = 0
            os.kill(os.getpid(), signal.SIGKILL)
        return values.max(axis)

    cluster = new_cluster(1)

    check(yearly(source, peak).to_zarr(tmp_path / "out.zarr", cluster=cluster.location))
    assert len(cluster.events("function_crashed")) == 1


@pytest.mark.parametrize("aborts", [False, True], ids=["raises", "aborts"])
def test_a_block_that_needs_too_much_memory_is_split(aborts, source, new_cluster, tmp_path):
    def greedy(values, axis):
        peak = values.max(axis)
        values[...] = 0  # The next try must not see this.
        try:
            np.ones(20 * MIB * peak.size, "u1")
        except MemoryError:
            if aborts:
                os.abort()
            raise
        return peak

    cluster = new_cluster(1, env=LOGS_CALLS)

    check(yearly(source, greedy).to_zarr(tmp_path / "out.zarr", cluster=cluster.location))
    if aborts:
        assert cluster.events("function_crashed")
    else:
        assert sum(call["splits"] for call in cluster.events("function_called")) > 0


def test_the_default_memory_is_enough_for_what_the_trial_did(source, new_cluster, tmp_path):
    def guarded(values, axis):
        try:
            return values.max(axis) * np.ones(400 * MIB, "u1")[0]
        except Exception:
            return values.max(axis) * np.nan

    cluster, t2m = new_cluster(1, "--memory=2GiB"), gs.source(source)["t2m"]
    request = t2m.resample(time="YS").reduce(guarded)
    check(request.to_zarr(tmp_path / "out.zarr", cluster=cluster.location))


@pytest.mark.parametrize("is_numpys", [True, False])
def test_a_function_that_catches_a_lack_of_memory_gets_smaller_blocks(
    source, cluster, tmp_path, is_numpys
):
    def guarded(values, axis):
        peak = values.max(axis)
        try:
            size = 20 * MIB * peak.size
            return peak * (np.ones(size, "u1") if is_numpys else b"\1" * size)[0]
        except Exception:
            return peak * np.nan

    check(yearly(source, guarded).to_zarr(tmp_path / "out.zarr", cluster=cluster.location))


def test_a_forked_process_does_not_answer_the_node(source, new_cluster, tmp_path):
    def peak(values, axis):
        for end in (sys.exit, lambda: values.min(axis)):
            if not (forked := os.fork()):
                return end()
            os.waitpid(forked, 0)
        return values.max(axis)

    cluster = new_cluster(1)
    check(yearly(source, peak, timeout=60).to_zarr(tmp_path / "out", cluster=cluster.location))


def leave_a_program(folder: Path):
    (folder / str(subprocess.Popen(["sleep", "200"]).pid)).touch()


def test_a_trial_ends_the_programs_that_the_function_leaves(source, tmp_path):
    def peak(values, axis):
        leave_a_program(tmp_path)
        return values.max(axis)

    gs.source(source)["t2m"].reduce(gs.function(peak, timeout=100), "time")
    wait_until(lambda: gone(processes_in(tmp_path)), "the program to end")


def test_a_program_ends_with_the_child_that_started_it(source, new_cluster, tmp_path):
    def peak(values, axis):
        leave_a_program(tmp_path)
        segfaults(values)

    cluster = new_cluster(1)
    with pytest.raises(gs.FunctionFailed) as raised:
        yearly(source, peak, lat=8).to_zarr(tmp_path / "out.zarr", cluster=cluster.location)
    assert "in segfaults" in str(raised.value)
    wait_until(lambda: gone(processes_in(tmp_path)), "the programs to end")


def test_a_timeout_may_be_infinite(source):
    gs.source(source)["t2m"].reduce(gs.function(np.max, timeout=float("inf")), "time").plan()


def test_a_node_and_its_children_stay_within_the_budget(source, new_cluster, tmp_path):
    def heavy(values, axis):
        (tmp_path / str(os.getpid())).touch()
        held = np.ones(150 * MIB, "u1")
        time.sleep(0.2)
        return values.max(axis) * held[-1]

    cluster = new_cluster(1, "--memory=800MiB", "--threads=8")
    node = psutil.Process(cluster.nodes[0].pid)

    def resident_bytes() -> int:
        total = 0
        for process in [node, *node.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                total += process.memory_info().rss
        return total

    idle_bytes, request = resident_bytes(), yearly(source, heavy, lat=1, memory="300MiB")
    with Peak(resident_bytes) as peak:
        check(request.to_zarr(tmp_path / "out.zarr", cluster=cluster.location))

    assert 150 * MIB < peak.value - idle_bytes <= 800 * MIB
    assert len(pids_in(tmp_path)) < 16, "children serve several of the 32 tiles"
    with pytest.raises(gs.ClusterTooSmall):
        yearly(source, heavy, memory="1GiB").to_zarr(tmp_path / "no", cluster=cluster.location)


def test_a_small_input_keeps_every_thread_of_every_node_busy(new_cluster, tmp_path):
    def peak(values, axis):
        wait_for_processes(tmp_path, 6)
        return values.max(axis)

    cluster = new_cluster(3, "--memory=1GiB")
    t2m = gs.source("synth://?years=2019..2019&grid=60x60")["t2m"].isel(time=slice(30))

    request = t2m.reduce(gs.function(peak, memory="200MiB", dtype="f4", per_cell=True), "time")
    request.to_zarr(tmp_path / "out.zarr", cluster=cluster.location)


def test_held_blocks_are_spilled_to_make_room_for_children(new_cluster, tmp_path):
    def peak(values, axis):
        wait_for_processes(tmp_path, 2)
        return values.max(axis)

    cluster = new_cluster(1, "--memory=1GiB", "--threads=1")
    t2m = gs.source("synth://?years=2019..2019&grid=160x200")["t2m"]

    request = t2m.reduce(gs.function(peak, memory="150MiB", dtype="f4", per_cell=True), "time")
    job = request.submit(tmp_path / "out.zarr", cluster=cluster.location)
    job.result()
    assert cluster.status(job.id)["bytes_spilled"] > 0


def holding(folder: Path):
    """A function that waits in 2020, with a process of its own, until `folder/go` exists."""

    def peak(values, axis):
        if is_2020(values) and not is_set(folder / "go"):
            sleeper = subprocess.Popen(["sleep", "1000"])
            (folder / str(sleeper.pid)).touch()
            (folder / str(os.getpid())).touch()
            wait_for(folder / "go")
        return values.max(axis)

    return peak


def family_of_a_waiting_child(folder: Path) -> tuple[psutil.Process, list[psutil.Process]]:
    """A node that runs the function of `holding`, and all its descendants."""
    wait_until(lambda: len(pids_in(folder)) >= 2, "the function to start")
    ancestors = psutil.Process(min(pids_in(folder))).parents()
    node = next(process for process in ancestors if process.name() == "gridshift")
    return node, node.children(recursive=True)


def test_a_killed_node_leaves_no_child_and_changes_no_byte(source, new_cluster, tmp_path):
    cluster, request = new_cluster(3), yearly(source, holding(tmp_path))
    job = request.submit(tmp_path / "out.zarr", cluster=cluster.location)
    node, family = family_of_a_waiting_child(tmp_path)

    node.kill()

    wait_until(lambda: gone(family), "the node's children to end")
    (tmp_path / "go").touch()
    check(job.result())
    request.to_zarr(tmp_path / "alone.zarr", nodes=1, memory="1GiB")
    assert chunk_hashes(tmp_path / "out.zarr") == chunk_hashes(tmp_path / "alone.zarr") != {}


def test_a_node_that_is_killed_during_apply_changes_no_byte(source, new_cluster, tmp_path):
    peak = holding(tmp_path)

    def above_first_year(t2m, first_year):
        if t2m.min() > 100:  # The values of the trial are lower, and it must not wait.
            peak(t2m.sel(time="2020").values, 0)
        return t2m.resample(time="MS").max() - first_year.max("time")

    t2m = gs.source(source)["t2m"].chunk(lat=4, lon=5).drop_attrs()
    request = gs.apply(above_first_year, t2m, t2m.sel(time="2019"), along="time")
    job = request.submit(tmp_path / "out.zarr", cluster=new_cluster(3, "--memory=1GiB").location)
    node, family = family_of_a_waiting_child(tmp_path)

    node.kill()

    wait_until(lambda: gone(family), "the node's children to end")
    (tmp_path / "go").touch()
    expected = DAYS["t2m"].resample(time="MS").max() - DAYS["t2m"].sel(time="2019").max("time")
    xr.testing.assert_equal(job.result()["t2m"], expected)
    request.to_zarr(tmp_path / "alone.zarr", nodes=1, memory="1GiB")
    assert chunk_hashes(tmp_path / "out.zarr") == chunk_hashes(tmp_path / "alone.zarr") != {}


def test_a_waiting_function_stops_no_other_job_and_ends_with_its_own(source, new_cluster, tmp_path):
    # The source stays recent, so the other job's last check needs the thread too.
    cluster = new_cluster(1, "--threads=1", "--memory=1GiB", "--settle-time=1h")
    job = yearly(source, holding(tmp_path)).submit(tmp_path / "out.zarr", cluster=cluster.location)
    _, family = family_of_a_waiting_child(tmp_path)

    other = gs.source(source)["t2m"].resample(time="YS").max()
    check(other.to_zarr(tmp_path / "other.zarr", cluster=cluster.location))
    job.cancel()

    wait_until(lambda: gone(family), "the children to end")


def test_one_slow_tile_is_not_taken_from_its_owner(source, new_cluster, tmp_path):
    first = DAYS["t2m"].values[0, 0, 0]

    def peak(values, axis):
        if values[0, 0, 0] == first:
            (tmp_path / f"{time.time_ns()}").touch()
            time.sleep(20)
        return values.max(axis)

    cluster = new_cluster(3)

    check(yearly(source, peak).to_zarr(tmp_path / "out.zarr", cluster=cluster.location))
    assert len(pids_in(tmp_path)) == 1


def test_on_dask_workers_with_one_node_killed(source, tmp_path):
    options = {"dashboard_address": "127.0.0.1:0", "local_directory": str(tmp_path / "workers")}
    with (
        LocalCluster(n_workers=2, threads_per_worker=2, memory_limit=2**30, **options) as workers,
        Client(workers, set_as_default=False) as client,
    ):
        job = yearly(source, holding(tmp_path)).submit(tmp_path / "out.zarr", cluster=client)
        node, family = family_of_a_waiting_child(tmp_path)
        node.kill()
        wait_until(lambda: gone(family), "the node's children to end")
        (tmp_path / "go").touch()

        check(job.result())


def test_users_need_a_grant_and_share_neither_results_nor_secrets(
    source, new_cluster, tmp_path, monkeypatch
):
    secrets = {"AWS_SECRET_ACCESS_KEY": "hush-1", "ANY_OTHER_NAME": "hush-2"}
    shared = MultiUserCluster(new_cluster(2, "--cache=1GiB", env=secrets), tmp_path)
    (calls := tmp_path / "calls").mkdir()
    password = "hush-3"

    def peak(values, axis):
        (calls / str(time.time_ns())).write_text(Path("/proc/self/environ").read_text())
        return values.max(axis) if password else None

    def run(user: str, name: str) -> xr.Dataset:
        request = yearly(shared.era, peak)
        with monkeypatch.context() as patched:
            patched.setenv("GRIDSHIFT_TOKEN", shared.tokens[user])
            return request.to_zarr(tmp_path / user / name, cluster=shared.folder)

    def allow(user: str, *options):
        gs.engine.call("allow", str(shared.folder), f"--user={user}", "--functions", *options)

    allow("bo")
    with pytest.raises(gs.AccessDenied, match="--user ada --functions"):
        run("ada", "refused")
    assert list(calls.iterdir()) == list(shared.ada.iterdir()) == []
    run("bo", "first")
    calls_of_one_job = len(list(calls.iterdir()))
    allow("ada")
    result = run("ada", "second")
    allow("ada", "--withdraw")

    assert len(list(calls.iterdir())) == 2 * calls_of_one_job > 0
    assert not any("hush" in path.read_text() for path in calls.iterdir())
    assert '"pickle":""' in result.attrs["history"]
    with pytest.raises(gs.AccessDenied):
        run("ada", "third")
