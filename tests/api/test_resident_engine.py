"""`compute` from memory, and the engine that stays up for it."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
import xarray as xr

import gridshift
from gridshift.api.computation import _MAX_INPUT_BYTES_BESIDE_CLUSTER, Computation
from gridshift.engine.resident import ResidentEngine
from support import wait_until
from support.data.archives import chunk_path, synthetic, weather, write
from support.faults import Held
from support.hosted import gone

ENDLESS = f"gridshift.source({synthetic('2019..2019', '1000x1500')!r}).t2m.max()"


def engines(parent: int | None = None) -> list[psutil.Process]:
    living = [it for it in psutil.Process(parent).children() if it.status() != "zombie"]
    return [child for child in living if "serve" in child.cmdline()]


@pytest.fixture
def no_jobs(monkeypatch):
    """Call it, and from then on any job fails the test."""

    def start(*_, **__):
        pytest.fail("a job was started")

    limit = "gridshift.api.computation._MAX_INPUT_BYTES_BESIDE_CLUSTER"
    monkeypatch.setattr(limit, _MAX_INPUT_BYTES_BESIDE_CLUSTER)  # As it is outside the tests.
    return lambda: monkeypatch.setattr(Computation, "_start", start)


@pytest.fixture
def archive(tmp_path):
    return write(weather(), tmp_path / "in", {"time": 100})


@pytest.mark.parametrize(
    "code",
    [
        "ds",
        "x.isel(time=3, lat=1, lon=2)",
        "x.chunk(time='month', lat=2, lon=3).T",
        "x.resample(time='7D').quantile([0.1, 0.9]).transpose('lon', ...)",
        "x.chunk(lat=2).groupby(['time.month', 'time.year']).agg(['mean', 'std', 'median'])",
        "(x.groupby('time.month') > x.groupby('time.month').quantile(0.9)).sum('time')",
        "(x - x.chunk(lat=2, lon=3).mean('time')).isel(lat=slice(1, None)).max('lon')",
        "x.chunk(time=50).rolling(time=5).mean().idxmax('time')",
        "x.isel(time=[0, 1, 300, 301]).resample(time='MS').min()",
        "(x.mean('lat') - x.max('lat')).std('time') + x.rolling(time=3).sum().min(['time', 'lat'])",
        "gridshift.DataTree.from_dict({'y': x.resample(time='YS').max(), 'm': x.mean('lat')})",
    ],
)
def test_an_answer_from_memory_is_that_of_a_job(code, archive, cluster, tmp_path, no_jobs):
    ds = gridshift.source(archive)
    lazy = eval(code, {"gridshift": gridshift, "ds": ds, "x": ds.t2m})
    of_job = lazy.compute(cluster=cluster.location, temp_store=tmp_path)
    no_jobs()
    for options in ({"threads": 1}, {"threads": 5}, {"cluster": cluster.location}):
        answer = lazy.compute(**options)
        for result in (answer, of_job):
            for group in getattr(result, "subtree", [result]):
                group.attrs.pop("history", None)  # It names the options of the write.
        xr.testing.assert_identical(answer, of_job)


@pytest.mark.parametrize(
    "code",
    [
        "x.chunk(lat=2, lon=3).reduce(np.nanmedian, 'time')",
        "x.isel(time=[0, 1, 300, 301]).resample(time='MS').reduce(np.max)",
        "(x - x.groupby('time.month').reduce(np.nanmin).max('month')).mean('lon')",
        "gridshift.apply_ufunc(np.hypot, x, x + 1, dask='parallelized').max('time')",
        "x.chunk(lat=2).map_blocks(lambda block: block - block.mean())",
    ],
)
def test_a_function_needs_a_job_only_on_a_cluster(code, archive, cluster, tmp_path, no_jobs):
    lazy = eval(code, {"gridshift": gridshift, "np": np, "x": gridshift.source(archive).t2m})
    of_job = lazy.compute(cluster=cluster.location, temp_store=tmp_path)
    no_jobs()
    assert lazy._in_memory(cluster.location, False, {}) is None
    for threads in (1, 3):
        xr.testing.assert_identical(lazy.compute(threads=threads), of_job)
    children = []
    for engine in engines():
        # Only a fork server stays, which has run no function.
        lines = {own: own.as_dict(["cmdline"])["cmdline"] or () for own in engine.children()}
        servers = [own for own, line in lines.items() if "forks a child" in " ".join(line)]
        children += [own for own in engine.children(recursive=True) if own not in servers[:1]]
    wait_until(lambda: gone(children), "the function's processes to end")


def untried(func, memory="200MiB"):
    return gridshift.function(func, memory=memory, dtype="f4", per_cell=True)


@pytest.mark.parametrize(
    ("fault", "words"),
    [
        (lambda: 1 / 0, "ZeroDivisionError"),
        (lambda: os._exit(7), r"crashed its process \(exit status: 7"),
        (lambda: np.ones(1 << 30), "may use 200 MiB"),
    ],
)
def test_a_function_that_fails_ends_its_other_calls(fault, words, archive, tmp_path, no_jobs):
    def peak(values, axis):
        try:
            os.symlink(str(os.getpid()), tmp_path / "hanging")
        except FileExistsError:
            fault()
        time.sleep(10**6)

    no_jobs()
    with pytest.raises(gridshift.FunctionFailed, match=words) as raised:
        gridshift.source(archive).t2m.chunk(lat=1).reduce(untried(peak), "time").compute(threads=2)
    assert raised.value.failure.name == "peak"
    with contextlib.suppress(psutil.NoSuchProcess):
        hanging = psutil.Process(int(os.readlink(tmp_path / "hanging")))
        wait_until(lambda: gone([hanging]), "the other call to end")


def test_the_processes_of_a_function_count_against_the_memory(archive):
    rows = gridshift.source(archive).t2m.chunk(lat=1)
    peak = rows.reduce(untried(np.max, memory="1GiB"), "time")
    assert peak._in_memory(None, False, {"memory": "2GiB", "threads": 1}) is not None
    assert peak._in_memory(None, False, {"memory": "2GiB", "threads": 2}) is None


@pytest.fixture(scope="module")
def large(tmp_path_factory):
    """Arrays that need several streams, of which one is too short to have a part in each."""
    numbers = np.arange(41 * 331 * 449, dtype="i4").reshape(41, 331, 449)
    dims = ("time", "lat", "lon")
    data = xr.Dataset(
        {"a": (dims, numbers), "b": ("time", -numbers[:, 0, 0]), "c": (dims, ~numbers)}
    )
    data.to_zarr(path := tmp_path_factory.mktemp("large") / "in.zarr", zarr_format=2)
    return path, data


@pytest.mark.parametrize("can_start_threads", [True, False])
def test_a_large_result_comes_over_several_streams(large, can_start_threads, no_jobs, monkeypatch):
    no_jobs()
    lazy, process = gridshift.source(large[0]), psutil.Process()
    if not can_start_threads:
        monkeypatch.setattr("gridshift.engine.resident.in_thread", lambda *_: None)
    before = process.num_fds()
    for threads in (1, 2, 7):
        xr.testing.assert_equal(lazy.compute(threads=threads), large[1])
        assert process.num_fds() <= before


@pytest.mark.parametrize("fault", ["killed", "stream lost"])
def test_a_result_that_is_cut_short_is_computed_again(large, fault, monkeypatch):
    read_into, faults = ResidentEngine.read_into, []

    def after_fault(engine, buffers):
        faults.append(len(buffers))
        engine._process.kill() if fault == "killed" else engine._receiver.streams.pop(0).close()
        read_into(engine, buffers)

    monkeypatch.setattr(ResidentEngine, "read_into", after_fault)
    xr.testing.assert_equal(gridshift.source(large[0]).compute(threads=3), large[1])
    assert faults == [3]


def test_one_engine_answers_all_questions(archive, monkeypatch):
    gridshift.source(archive)
    before = engines()
    monkeypatch.setattr(subprocess, "Popen", None)
    mean = gridshift.source(archive).t2m.mean("time")
    assert mean.plan().bytes_read > 0
    assert mean.compute().shape == mean.shape
    assert engines() == before != []


def test_what_does_not_fit_in_memory_becomes_a_job():
    median = gridshift.source(synthetic("2019..2019", "60x60")).t2m.median("time")
    assert median._in_memory(None, False, {"memory": "100MiB"}) is None
    assert median.compute(memory="100MiB", threads=2).identical(median.compute())


def test_what_no_later_stage_reads_takes_no_memory():
    x = gridshift.source(synthetic("2019..2019", "20x20")).t2m.chunk(time=-1)
    for _ in range(12):  # Each step stores 28 MB.
        x = (x + 1).rolling(time=2, min_periods=1).max()
    peak = x.max("time")
    assert peak.plan().bytes_written > 300e6
    assert peak._in_memory(None, False, {"memory": "300MB", "threads": 1}) is not None


def test_stages_that_do_not_read_each_other_run_together(archive, tmp_path, no_jobs):
    def meeting(own, other):
        def peak(values, axis):
            (tmp_path / own).touch()
            while not (tmp_path / other).exists():
                time.sleep(0.01)
            return np.nanmax(values, axis)

        return x.reduce(gridshift.function(untried(peak), timeout=120), "time")

    no_jobs()
    x = gridshift.source(archive).t2m
    total = (meeting("a", "b") + meeting("b", "a")).compute(threads=2, memory="2GiB")
    np.testing.assert_array_equal(total, 2 * x.max("time").compute())


@pytest.mark.parametrize("dims", [("time", "lat", "lon"), ("lat", "time", "lon")])
def test_a_large_operand_reaches_the_engine_beside_its_plan(dims, cluster, tmp_path, no_jobs):
    x = gridshift.source(synthetic("2019..2019", "4x6")).t2m
    values = x.compute()
    operand = values.copy(data=np.random.default_rng(0).random(x.shape)).transpose(*dims)
    expected = (values * operand).max("time")
    lazy = (x * operand).max("time")
    np.testing.assert_array_equal(
        lazy.compute(cluster=cluster.location, temp_store=tmp_path), expected
    )
    no_jobs()
    np.testing.assert_array_equal(lazy.compute(), expected)


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_a_source_that_has_changed_gives_its_new_values(tmp_path, suffix, no_jobs):
    no_jobs()
    path, total = tmp_path / f"in{suffix}", None
    for value, steps in [(1.0, 4), (2.0, 4), (2.0, 9)]:
        data = xr.Dataset({"x": ("time", np.full(steps, value))}, {"time": np.arange(steps)})
        data.to_netcdf(path) if suffix == ".nc" else data.to_zarr(path, mode="w", zarr_format=2)
        total = gridshift.source(path).x.sum() if total is None else total
        assert total.compute() == value * steps


def test_a_chunk_that_changes_after_its_read_is_not_in_the_answer(archive, tmp_path):
    warmer = write(weather() + 100, tmp_path / "warmer", {"time": 100})
    largest = gridshift.source(archive).t2m.max()
    with ThreadPoolExecutor() as threads:
        with Held(chunk_path(archive, 3)) as held:
            answer = threads.submit(largest.compute, threads=1)
            held.wait_for_reader()
            os.replace(chunk_path(warmer, 0), chunk_path(archive, 0))
        assert answer.result() == xr.open_zarr(archive, consolidated=False).t2m.max()


def test_a_missing_chunk_fails_as_in_a_job(archive):
    chunk_path(archive, 2).unlink()
    with pytest.raises(gridshift.MissingInput, match="absent_chunks"):
        gridshift.source(archive).t2m.max().compute()


def test_a_thread_does_not_wait_for_another(archive):
    t2m = gridshift.source(archive).t2m
    with ThreadPoolExecutor(9) as threads:
        with Held(chunk_path(archive, 3)) as held:
            slow = threads.submit(t2m.max().compute)
            held.wait_for_reader()
            steps = list(threads.map(lambda at: t2m.isel(time=at).compute(), range(40)))
        assert slow.result() == weather().t2m.max()
    xr.testing.assert_equal(xr.concat(steps, "time"), weather().t2m[:40])


@pytest.mark.parametrize("when", ["idle", "reading"])
def test_a_killed_engine_costs_only_time(archive, when):
    largest = gridshift.source(archive).t2m.max()
    with ThreadPoolExecutor() as threads:
        with Held(chunk_path(archive, 3)) as held:
            for engine in engines() if when == "idle" else []:
                engine.kill()
            answer = threads.submit(largest.compute)
            held.wait_for_reader()
            for engine in engines() if when == "reading" else []:
                engine.kill()
        assert answer.result() == weather().t2m.max()


def test_new_credentials_and_a_new_folder_take_effect(s3, tmp_path, monkeypatch):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    first_day = gridshift.source(synthetic("2019..2019", "4x6")).t2m.isel(time=slice(24))
    first_day.to_zarr(stored := f"{s3.bucket()}/in")
    assert gridshift.source(stored).t2m.compute().equals(first_day.compute())

    monkeypatch.setenv("GRIDSHIFT_STORES", "stores.json")
    (tmp_path / "stores.json").write_text("{}")
    monkeypatch.chdir(tmp_path)
    gridshift.source(stored)
    monkeypatch.chdir(tmp_path.parent)
    with pytest.raises(gridshift.GridshiftError, match="GRIDSHIFT_STORES"):
        gridshift.source(stored)

    monkeypatch.delenv("GRIDSHIFT_STORES")
    gridshift.source(stored)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "another key")
    with pytest.raises(gridshift.GridshiftError):
        gridshift.source(stored)


def python(script: str) -> subprocess.Popen:
    command = [sys.executable, "-c", f"import gridshift, os, sys\n{script}"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    return subprocess.Popen(command, **pipes)


def test_forks_ask_engines_of_their_own(archive):
    script = f"""
import multiprocessing
t2m = gridshift.source({str(archive)!r}).t2m
def largest(step):
    return t2m.isel(time=step).max().compute().item()
with multiprocessing.get_context("fork").Pool(3) as pool:
    in_forks = pool.map_async(largest, range(12))
    assert [*map(largest, range(12))] == in_forks.get()
print(largest(11))
"""
    with python(script) as user:
        printed, log = user.communicate()
    assert float(printed or "nan") == weather().t2m[11].max(), log


def test_an_interrupt_ends_the_work_and_the_next_question_is_answered(archive):
    script = f"""
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    {ENDLESS}.compute(progress=True, threads=1)
except KeyboardInterrupt:
    input()
    print(gridshift.source({str(archive)!r}).t2m.max().compute().item())
"""
    with python(script) as user:
        assert user.stderr.read(2) == b"\r["
        (working,) = engines(user.pid)
        user.send_signal(signal.SIGINT)
        wait_until(lambda: gone([working]), "the engine to end")
        assert float(user.communicate(b"\n")[0]) == weather().t2m.max()


def test_a_working_engine_ends_with_python_though_a_fork_lives_on():
    script = f"""
endless = {ENDLESS}
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
endless.compute(progress=True, threads=1)
"""
    with python(script) as user:
        while user.stderr.read(1) not in (b"\r", b""):  # Python may warn of the fork first.
            pass
        (working,) = engines(user.pid)
        user.kill()
        wait_until(lambda: gone([working]), "the engine to end")
