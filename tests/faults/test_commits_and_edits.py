"""Kills, paused writers and races in an Icechunk repository, and in the edits of any store."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import xarray as xr

import gridshift as gs
from support import BINARY, files, gridshift, wait_until
from support.data.archives import weather, write
from support.faults import Gate, Recorder, completion_of

MIN, MAX = ("--by=month", "--reduce=min"), ("--by=month", "--reduce=max")
MONTHS = weather().t2m.resample(time="MS")
SWAP = rb"PUT \S*/repo .*if-match"
STEPS = {
    "writing a chunk": rb"PUT \S*/chunks/",
    "writing a manifest": rb"PUT \S*/manifests/",
    "swapping the head": SWAP,
}
APPEND = """
import sys, gridshift
source, dest, start, stop = sys.argv[1:]
gridshift.source(source).isel(time=slice(int(start), int(stop))).to_zarr(dest, append_dim="time")
"""
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


def history(folder) -> list[str]:
    """The snapshots of the main branch, newest first, without the first, empty one."""
    return gridshift("snapshot", folder)["history"][:-1]


@contextlib.contextmanager
def killed_afterwards(*command, env=None):
    environment = os.environ | (env or {})
    with subprocess.Popen(list(map(str, command)), env=environment, process_group=0) as process:
        try:
            yield process
        finally:
            if process.returncode is None:  # Once it is reaped, its id may be another's.
                os.killpg(process.pid, signal.SIGKILL)


def test_no_chunk_is_copied_or_written_twice(s3, source):
    url = f"{s3.bucket()}/out.icechunk"
    with Recorder(s3, rb"(PUT|POST) \S*/(chunks|staging)/(?!\S*intent)") as writes:
        gridshift("run", source, url, *MIN, env=writes.node_env())
    assert len(writes.held) == len(files(s3.path(url) / "chunks")) > 0


@pytest.mark.parametrize("step", STEPS)
def test_an_overwrite_that_is_killed_leaves_the_old_result(s3, source, new_cluster, step):
    folder = s3.path(url := f"{s3.bucket()}/out.icechunk")
    gridshift("run", source, url, *MIN, env=s3.env)
    with Gate(s3, STEPS[step]) as gate:
        cluster = new_cluster(1, env=gate.node_env())
        cluster.submit(source, url, *MAX, "--update")
        gate.wait_for_sender()
        cluster.kill()
        assert gs.open(folder).t2m.equals(MONTHS.min())
        gridshift("verify", url, env=s3.env, status=1)
        again = gridshift("run", source, url, *MAX, "--update", env=s3.env)
        assert (again["bytes_read"] == 0) == (step != "writing a chunk")
        gate.deliver()
    assert gs.open(folder).t2m.equals(MONTHS.max())
    assert len(history(folder)) == 2
    gridshift("verify", url, env=s3.env)


def test_a_first_run_shows_nothing_until_it_is_resumed(s3, source, new_cluster):
    folder = s3.path(url := f"{s3.bucket()}/out.icechunk")
    with Gate(s3, SWAP) as gate:
        cluster = new_cluster(1, env=gate.node_env())
        cluster.submit(source, url, *MIN)
        gate.wait_for_sender()
        cluster.kill()
    for partial in (False, True):
        with pytest.raises(gs.IncompleteResult):
            gs.open(folder, partial=partial)
    assert gridshift("verify", folder, status=1)["findings"][0]["flaw"] == "unpublished"
    assert gridshift("run", source, url, *MIN, env=s3.env)["bytes_read"] == 0
    assert gs.open(folder).t2m.equals(MONTHS.min())


@pytest.mark.parametrize("then", ["overwrite", "delete"])
def test_a_coordinator_that_is_paused_at_the_swap_commits_nothing_later(
    s3, source, new_cluster, then
):
    folder = s3.path(url := f"{s3.bucket()}/out.icechunk")
    with Gate(s3, SWAP) as gate:
        cluster = new_cluster(0, env=s3.env)
        for _ in range(2):
            cluster.add(1, env=gate.node_env())
        job = cluster.submit(source, url, *MIN)
        cluster.nodes[gate.wait_for_sender()].send_signal(signal.SIGSTOP)
        gate.admit_the_others()
        cluster.wait(job)
        assert gs.open(folder).t2m.equals(MONTHS.min())
        if then == "delete":
            gridshift("delete", url, env=s3.env)
        gridshift("run", source, url, *MAX, "--overwrite", env=s3.env)
        assert gate.replay() == {412}
    assert gs.open(folder).t2m.equals(MONTHS.max())
    assert len(history(folder)) == 1 + (then == "overwrite")


def add_group(dest, name: str, base: str) -> list:
    """The arguments of a command that commits an empty group on the snapshot `base`."""
    (folder := dest.with_name(name)).mkdir(exist_ok=True)
    (folder / "group").write_text('{"zarr_format": 3, "node_type": "group"}')
    key = f"{name}/zarr.json"
    plan = {"base": base, "request": 0, "description": name, "documents": [key], "seen": {}}
    plan |= {"merged": [], "folders": {str(folder): {key: "group"}}}
    (folder / "plan").write_text(json.dumps(plan))
    return ["edit", dest, f"--plan={folder}/plan"]


def test_no_racing_commit_is_lost_on_a_file_system(cluster, source, tmp_path):
    cluster.run(source, dest := tmp_path / "out.icechunk", *MIN)

    def commit(number):
        while not (done := gridshift(*add_group(dest, f"g{number}", history(dest)[0])))["applied"]:
            pass
        return done["snapshot"]

    with ThreadPoolExecutor(4) as threads:
        acknowledged = set(threads.map(commit, range(44)))
    assert acknowledged == set(history(dest)[:-1])
    assert len(acknowledged) == 44


def test_a_writer_that_is_paused_before_its_rename_replaces_no_later_head(
    cluster, source, tmp_path
):
    cluster.run(source, dest := tmp_path / "out.icechunk", *MIN)
    (base,) = history(dest)
    # The rename fails once, and stops the process. Its retry then follows without another look.
    strace = ["strace", "-f", f"-o{tmp_path}/calls", "-P", dest]
    strace.append("--inject=?renameat,renameat2:signal=STOP:error=EINTR:when=1")
    with killed_afterwards(*strace, BINARY, *add_group(dest, "late", base)) as sleeper:
        calls = tmp_path / "calls"
        wait_until(lambda: calls.exists() and "SIGSTOP" in calls.read_text(), "the rename")
        first = gridshift(*add_group(dest, "first", base))["snapshot"]
        wait_until(
            lambda: os.killpg(sleeper.pid, signal.SIGCONT) or sleeper.poll() is not None, "its end"
        )
    assert history(dest) == [first, base]


@pytest.mark.parametrize("is_ours", [True, False])
@pytest.mark.parametrize("step", ["committing", "t2m/c/", "out.zarr/zarr.json"])
def test_an_append_that_is_killed_finishes_when_it_is_run_again(
    s3, source, tmp_path, is_ours, step
):
    folder = s3.path(url := f"{s3.bucket()}/out.zarr")
    old, new = (weather().t2m[:days] for days in (25, 40))
    if is_ours:
        gridshift("run", source, url, "--isel=time=0:25", "--chunks=time=10", env=s3.env)
    else:
        old.to_zarr(tmp_path / "theirs", encoding={"t2m": {"chunks": (10, 9, 14)}})
        s3.upload(tmp_path / "theirs", url)
    append = (sys.executable, "-c", APPEND, source, url, "25", "40")
    request = rb"PUT \S*\.next" if step == "committing" else completion_of(step)
    with Gate(s3, request) as gate:
        with killed_afterwards(*append, env=gate.node_env()) as python:
            gate.wait_for_sender()
            children = psutil.Process(python.pid).children(recursive=True)
        for child in children:
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
    assert xr.open_zarr(folder).t2m.equals(old)
    subprocess.run(append, env=os.environ | s3.env, check=True)
    assert xr.open_zarr(folder).t2m.equals(new)
    assert not any(map(files, folder.parent.glob(".gridshift-*")))
    if is_ours:
        gridshift("verify", url, env=s3.env)
    else:
        assert not files(folder / "__gridshift")


@pytest.mark.parametrize("name", ["ours.zarr", "theirs.zarr", "out.icechunk"])
def test_of_two_appends_at_once_the_paused_one_goes_after_the_other(s3, source, tmp_path, name):
    folder = s3.path(url := f"{s3.bucket()}/{name}")
    if name == "theirs.zarr":
        s3.upload(write(weather().isel(time=slice(25)), tmp_path / name, {"time": 10}), url)
    else:
        gridshift("run", source, url, "--isel=time=0:25", "--chunks=time=10", env=s3.env)
    append = (sys.executable, "-c", APPEND, source, url)
    with (
        Gate(s3, rb"PUT \S*\.next|" + SWAP) as gate,
        killed_afterwards(*append, 27, 40, env=gate.node_env()) as paused,
    ):
        gate.wait_for_sender()
        subprocess.run([*append, "25", "27"], env=os.environ | s3.env, check=True)
        gate.deliver()
        assert paused.wait() == 0
    stored = xr.open_zarr(folder, consolidated=False) if "zarr" in name else gs.open(folder)
    assert stored.t2m.equals(weather().t2m[:40])
