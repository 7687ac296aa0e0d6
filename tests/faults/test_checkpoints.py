"""Nodes that are stopped or drained save their work in DEST, and other nodes go on from it."""

import contextlib
import stat
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import zarr

import gridshift as gs
from support import BINARY, gridshift, wait_until
from support.binary import start
from support.events import log_filter
from support.half_read import CHUNKS, HalfRead
from support.multi_user import MultiUserCluster

ONE_CHUNK_A_BATCH = {"GRIDSHIFT_TUNING": "max_batch_inputs=1"}


def stop_halfway(job: HalfRead, nodes, awaits_staging=False, submit=None, is_far=None) -> str:
    is_far = is_far or job.is_past_half
    with job.held():
        submitted = submit() if submit else nodes.submit(*job.arguments)
        wait_until(lambda: is_far(nodes.status(submitted)), "most of the input")
        if awaits_staging:
            is_repository = job.dest.suffix == ".icechunk"
            staged = "chunks/*" if is_repository else "__gridshift/**/staging/*/*.*.*"
            wait_until(lambda: list(job.dest.glob(staged)), "staging")
        for node in nodes.nodes:
            node.terminate()
        assert {node.wait(60) for node in nodes.nodes} == {0}
    assert job.checkpoints()
    return submitted


@pytest.mark.parametrize("reduce", [("quantile:0.9",), ("mean",), ("median", "std"), ()])
@pytest.mark.parametrize("later_nodes", [1, 3])
def test_another_number_of_nodes_goes_on_after_sigterm(tmp_path, new_cluster, reduce, later_nodes):
    job, nodes = HalfRead(tmp_path, reduce), new_cluster(2, env=HalfRead.env)
    submitted = stop_halfway(job, nodes)
    assert stat.S_IMODE(job.checkpoints()[0].parents[1].stat().st_mode) == 0o700

    nodes.add(later_nodes, env={"GRIDSHIFT_LOG": log_filter("shard_restored")})

    assert nodes.wait(submitted)["input_chunks"] < 1.4 * CHUNKS
    assert len({event["shard"] for event in nodes.events("shard_restored")}) == 12
    job.check()


@pytest.mark.parametrize("fault", ["damaged", "cut short", "stale"])
def test_an_unusable_checkpoint_is_read_again(tmp_path, new_cluster, fault):
    job, nodes = HalfRead(tmp_path, ("quantile:0.9", "max")), new_cluster(2, env=HalfRead.env)
    submitted = stop_halfway(job, nodes)
    data = job.checkpoints()[0].with_suffix("") / "0"
    if fault == "stale":
        zarr.open_group(job.source)["t2m"][:400] = 999
    else:
        saved = bytearray(data.read_bytes())
        saved[len(saved) // 2] ^= fault == "damaged"
        data.write_bytes(saved if fault == "damaged" else saved[: len(saved) // 2])

    nodes.add(2)

    assert nodes.wait(submitted)["input_chunks"] >= CHUNKS
    assert nodes.events("checkpoint_discarded")
    job.check()


@pytest.mark.parametrize("ending", ["cancel", "delete"])
def test_checkpoints_go_with_their_job_or_result(tmp_path, new_cluster, ending):
    job, nodes = HalfRead(tmp_path), new_cluster(1, env=HalfRead.env)
    submitted = stop_halfway(job, nodes)

    gridshift(ending, *((nodes.location, submitted) if ending == "cancel" else (job.dest,)))

    assert not list(job.dest.glob("__gridshift/*/checkpoints"))


def test_a_run_without_a_cluster_goes_on_after_sigterm(tmp_path):
    job, progress = HalfRead(tmp_path), tmp_path / "progress"
    with job.held(), progress.open("w") as stderr:
        options = ("--threads=2", "--progress=json")
        with start("run", *job.arguments, *options, env=job.env, stderr=stderr) as run:
            wait_until(lambda: job.shows_past_half(progress), "most of the input")
            run.terminate()
            assert run.wait(60) == 1
    assert "Run the same command again" in progress.read_text()

    job.check_resumed(gridshift("run", *job.arguments, "--nodes=2", "--threads=2"))


def test_a_run_whose_parent_gets_sigterm_first_keeps_its_work(tmp_path):
    job, progress = HalfRead(tmp_path), tmp_path / "progress"
    with job.held(), progress.open("w") as stderr:
        options = ("--threads=2", "--progress=json")
        with start("run", *job.arguments, *options, env=job.env, stderr=stderr) as run:
            wait_until(lambda: job.shows_past_half(progress), "most of the input")
            (watcher,) = (name for name in thread_names(run.pid) if name.read_text() == "stdin\n")
            run.stdin.close()
            wait_until(lambda: not watcher.exists(), "the parent's death to be noticed")
            run.terminate()
            assert run.wait(60) == 1

    assert job.checkpoints()


def thread_names(pid: int) -> Iterator[Path]:
    """The files that name the lasting threads of a process."""
    for name in Path(f"/proc/{pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            if not name.read_text().startswith(("tokio", "gridshift")):
                yield name


def test_the_end_of_a_slurm_job_cancels_nothing_on_the_nodes_of_the_next(tmp_path, new_cluster):
    job, nodes, progress = HalfRead(tmp_path), new_cluster(1, env=HalfRead.env), tmp_path / "shown"
    with job.held(), progress.open("w") as stderr:
        options = ("--cluster", nodes.location, "--progress=json")
        env = {"SLURM_JOB_ID": "7"}
        with start("run", *job.arguments, *options, env=env, stderr=stderr) as run:
            wait_until(lambda: job.shows_past_half(progress), "most of the input")
            run.terminate()
            assert run.wait(60) == 1

    nodes.wait(nodes.status()["jobs"][0]["id"])
    job.check()


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_a_drained_node_hands_over_its_shards(tmp_path, new_cluster, is_coordinator):
    env = HalfRead.env | {"GRIDSHIFT_LOG": "info,gridshift_events=debug"}
    job, nodes = HalfRead(tmp_path, ()), new_cluster(2, env=env)
    status = nodes.status()
    (drained,) = (
        node for node in status["nodes"] if (node["id"] == status["coordinator"]) == is_coordinator
    )
    with job.held():
        submitted = nodes.submit(*job.arguments)
        wait_until(lambda: job.is_past_half(nodes.status(submitted)), "most of the input")

        assert gridshift("drain", nodes.location, drained["id"])["nodes_drained"] == [drained["id"]]

        assert len(nodes.status()["nodes"]) == 1
        assert next(node for node in nodes.nodes if node.pid == drained["pid"]).wait(60) == 0
    nodes.wait(submitted)
    (saved,) = nodes.events("checkpoint_saved")
    assert len(nodes.events("shard_restored")) == saved["shards"] > 0
    job.check()
    assert "has no node" in gridshift("drain", nodes.location, drained["id"], status=2)["error"]


@pytest.mark.parametrize("is_in_bucket", [False, True])
def test_another_cluster_keeps_the_shards_that_a_rechunk_has_staged(
    tmp_path, new_cluster, s3, is_in_bucket
):
    env = ONE_CHUNK_A_BATCH | s3.env | {"GRIDSHIFT_LOG": log_filter("shard_restored")}
    job = HalfRead(tmp_path, (), rows_per_chunk=7)  # Only half of the tiles need the held chunk.
    dest = f"{s3.bucket()}/out" if is_in_bucket else job.dest
    job.arguments = (job.source, dest, *job.request)
    job.dest = s3.path(dest) if is_in_bucket else dest
    stop_halfway(job, new_cluster(2, env=env), awaits_staging=True)

    nodes = new_cluster(3, env=env)
    status = nodes.run(*job.arguments)

    assert {event["is_staged"] for event in nodes.events("shard_restored")} == {False, True}
    job.check_resumed(status)
    gridshift("verify", dest, env=env)


def test_staged_shards_that_were_damaged_are_computed_again(tmp_path, new_cluster):
    job, nodes = HalfRead(tmp_path, rows_per_chunk=7), new_cluster(2, env=ONE_CHUNK_A_BATCH)
    submitted = stop_halfway(job, nodes, awaits_staging=True)
    for staged in job.dest.glob("__gridshift/*/staging/*/*.*.*"):
        staged.write_bytes(bytes(staged.stat().st_size))

    nodes.add(2)
    nodes.wait(submitted)

    job.check()
    gridshift("verify", job.dest)


def test_a_result_with_shards_from_before_a_restart_is_cached(tmp_path, new_cluster):
    job = HalfRead(tmp_path, rows_per_chunk=7)
    submitted = stop_halfway(
        job, nodes := new_cluster(2, "--cache=1GiB", env=ONE_CHUNK_A_BATCH), awaits_staging=True
    )

    nodes.add(2, "--cache=1GiB")
    nodes.wait(submitted)

    assert nodes.run(job.source, tmp_path / "copy", *job.request)["input_chunks"] == 0
    job.request.check(job.source, tmp_path / "copy")


def test_the_job_of_a_tokens_holder_is_handed_over_too(tmp_path, new_cluster):
    nodes = new_cluster(1, "--threads=1", env={"GRIDSHIFT_LOG": log_filter("shard_restored")})
    shared, endless = MultiUserCluster(nodes, tmp_path), "synth://?years=1980..2024&grid=600x600"
    job = shared.run("ada", endless, shared.ada / "out", "--reduce=max", "--detach")["job"]
    wait_until(lambda: nodes.status(job)["bytes_done"], "some input to arrive")

    gridshift("drain", nodes.location, nodes.status()["nodes"][0]["host"])
    nodes.add(1, "--threads=1")

    wait_until(
        lambda: any(event["elements"] for event in nodes.events("shard_restored")), "a restore"
    )
    shared.command("ada", "cancel", nodes.location, job)
    assert not list(shared.ada.glob("out/__gridshift/*/checkpoints"))


@contextlib.contextmanager
def drain_that_waits(job: HalfRead, nodes, name: str):
    """Runs `gridshift drain` while the held chunk keeps the nodes from finishing their batches."""
    with job.held():
        submitted = nodes.submit(*job.arguments)
        wait_until(lambda: job.is_past_half(nodes.status(submitted)), "most of the input")
        with subprocess.Popen([BINARY, "drain", nodes.location, name]) as command:
            try:
                wait_until(lambda: "hands over its work" in nodes.logs(), "the drain to begin")
                yield command
            finally:
                command.kill()


def test_down_during_a_drain_stops_the_node(tmp_path, new_cluster):
    job, nodes = HalfRead(tmp_path), new_cluster(1, "--silence=40s", env=HalfRead.env)
    with drain_that_waits(job, nodes, nodes.status()["nodes"][0]["id"]):
        assert gridshift("down", nodes.location)["nodes_stopped"] == 1


def test_sigterm_during_a_drain_saves_the_work_in_time(tmp_path, new_cluster):
    job, nodes = HalfRead(tmp_path), new_cluster(1, "--silence=30s", env=HalfRead.env)
    with drain_that_waits(job, nodes, nodes.status()["nodes"][0]["id"]):
        nodes.nodes[0].terminate()
        assert nodes.nodes[0].wait(60) == 0
    assert job.checkpoints()


def test_an_old_job_leaves_the_checkpoints_of_its_successor(tmp_path, new_cluster):
    job, first = HalfRead(tmp_path), new_cluster(1, env=HalfRead.env)
    old = stop_halfway(job, first)
    stop_halfway(job, new_cluster(1, env=HalfRead.env))
    gridshift("cancel", first.location, old, status=None)
    assert job.checkpoints()


def test_another_cluster_keeps_the_shards_that_a_rechunk_has_put_in_a_repository(
    tmp_path, new_cluster
):
    env = ONE_CHUNK_A_BATCH | {"GRIDSHIFT_LOG": log_filter("shard_restored")}
    job = HalfRead(tmp_path, (), rows_per_chunk=7)
    job.dest = tmp_path / "out.icechunk"
    job.arguments = (job.source, job.dest, *job.request)
    stop_halfway(job, new_cluster(2, env=env), awaits_staging=True)

    (nodes := new_cluster(2, env=env)).run(*job.arguments)

    assert any(event["is_staged"] for event in nodes.events("shard_restored"))
    gridshift("verify", job.dest)
    np.testing.assert_array_equal(gs.open(job.dest)["t2m"], zarr.open_group(job.source)["t2m"])


def stop_once_a_chunk_is_written(job: HalfRead, nodes, lazy, is_far=None):
    """Runs `lazy` into a repository until it has finished some tiles, and returns that DEST."""
    job.dest = job.dest.with_suffix(".icechunk")
    stop_halfway(job, nodes, True, lambda: lazy.submit(job.dest, cluster=nodes.location).id, is_far)
    return job.dest


@pytest.mark.parametrize("mode", ["w", "update"])
def test_a_repository_takes_no_finished_tile_under_its_old_name(tmp_path, new_cluster, mode):
    job = HalfRead(tmp_path, (), rows_per_chunk=7)
    tiles = gs.source(job.source)["t2m"].chunk(time=-1, lat=5, lon=10)
    nodes = new_cluster(2, env=ONE_CHUNK_A_BATCH)
    dest = stop_once_a_chunk_is_written(job, nodes, tiles.rename("old"))

    tiles.rename("new").to_zarr(dest, mode=mode)

    np.testing.assert_array_equal(gs.open(dest)["new"], zarr.open_group(job.source)["t2m"])


@pytest.mark.parametrize("mode", ["w", "update"])
def test_a_repository_takes_no_tile_of_a_function_without_a_version(tmp_path, new_cluster, mode):
    job, offset = HalfRead(tmp_path, (), rows_per_chunk=7), str(tmp_path / "offset.npy")

    def shifted_max(values, axis):
        return np.nanmax(values, axis).astype("f8") + np.load(offset)

    function = gs.function(shifted_max, memory="192MiB", dtype="f8", per_cell=True)
    lazy = gs.source(job.source)["t2m"].chunk(lat=5, lon=10).reduce(function, "time")
    np.save(offset, 100.0)
    nodes = new_cluster(2, env=ONE_CHUNK_A_BATCH)
    dest = stop_once_a_chunk_is_written(job, nodes, lazy, job.has_read_most)
    np.save(offset, 0.0)

    lazy.to_zarr(dest, mode=mode)

    expected = np.nanmax(zarr.open_group(job.source)["t2m"][:], 0)
    np.testing.assert_array_equal(gs.open(dest)["t2m"], expected)


@pytest.mark.xfail(reason="each try of an update has its own staging", raises=AssertionError)
def test_a_repeated_update_keeps_the_shards_that_were_staged(tmp_path, new_cluster):
    env = ONE_CHUNK_A_BATCH | {"GRIDSHIFT_LOG": log_filter("shard_restored")}
    job = HalfRead(tmp_path, (), rows_per_chunk=7)
    gridshift("run", *job.arguments, "--settle-time=0s")
    zarr.open_group(job.source)["t2m"][:4] = 999
    job.arguments += ("--update",)
    stop_halfway(job, new_cluster(2, env=env), awaits_staging=True)

    (nodes := new_cluster(2, env=env)).run(*job.arguments)

    assert any(event["is_staged"] for event in nodes.events("shard_restored"))
