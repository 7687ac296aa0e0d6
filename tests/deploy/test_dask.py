"""Nodes beside the workers of a real Dask cluster."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import xarray as xr
from distributed import Client, LocalCluster

import gridshift as gs
from gridshift.dask import down, folder_for
from support import BINARY, gridshift, wait_until
from support.faults import pause
from support.hosted import Years, gone, node_pids, node_processes

MEMORY_LIMIT = 2**30


@contextlib.contextmanager
def two_workers(home, **options):
    with (
        LocalCluster(
            n_workers=2,
            threads_per_worker=2,
            memory_limit=MEMORY_LIMIT,
            local_directory=str(home / "workers"),
            dashboard_address="127.0.0.1:0",
            **options,
        ) as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        yield client


@pytest.fixture
def client(tmp_path):
    with two_workers(tmp_path) as client:
        yield client


@pytest.fixture
def years(tmp_path):
    return Years(tmp_path)


def up(client, folder, *options, status=0):
    address = client.scheduler.address
    return gridshift("up", folder, "--on=dask", f"--scheduler={address}", *options, status=status)


def worker_pids(client) -> dict[str, int]:
    return client.run(os.getpid)


@contextlib.contextmanager
def odd_worker(client, *wrapper, preload=""):
    """A third worker, which differs from the others."""
    command = [*wrapper, sys.executable, "-m", "dask", "worker", client.scheduler.address]
    command += ["--no-nanny", "--nthreads=1", "--host=127.0.0.1", "--no-dashboard"]
    with subprocess.Popen([*command, f"--preload={preload or 'os'}"]) as worker:
        try:
            client.wait_for_workers(3)
            yield worker
        finally:
            worker.kill()


def test_a_client_is_a_cluster_and_runs_no_task(client, years, tmp_path):
    p90 = years.in_python()

    result = p90.to_zarr(years.dest, cluster=client)
    job = p90.submit(tmp_path / "elsewhere" / "again.zarr", cluster=client)

    years.check()
    xr.testing.assert_equal(job.result(), result)
    (folder,) = tmp_path.rglob(".gridshift-Scheduler*")
    assert len(gridshift("status", folder)["jobs"]) == 2
    assert client.run_on_scheduler(lambda dask_scheduler: dask_scheduler.n_tasks) == 0


@pytest.mark.parametrize("processes", [True, False], ids=["processes", "threads"])
def test_only_the_result_outlives_dask(years, tmp_path, processes):
    with two_workers(tmp_path, processes=processes) as client:
        job = years.in_python().submit(years.dest, cluster=client)
        job.result()
        nodes = node_processes(gridshift("status", folder_for(client, str(years.dest))))

    assert len(nodes) == 2
    assert gone(nodes)
    assert not list(tmp_path.glob(".*"))
    assert job.status().state == "committed"
    years.check()


def test_an_up_that_fails_or_is_refused_leaves_the_running_cluster(client, years, tmp_path):
    up(client, folder := tmp_path / "cluster", "--threads=1")
    (tmp_path / "file").touch()

    up(client, folder, f"--scratch={tmp_path}/file/scratch", status=1)
    assert str(folder) in up(client, tmp_path / "other", status=2)["error"]

    assert [node["threads"] for node in gridshift("status", folder)["nodes"]] == [1, 1]
    assert folder_for(client, str(years.dest)) == str(folder)


def test_a_call_while_no_node_runs_keeps_the_nodes_options(client, years, tmp_path):
    up(client, folder := tmp_path / "cluster", "--scratch-budget=30MiB")
    gridshift("down", folder)
    nodes = gridshift("status", folder_for(client, str(years.dest)))["nodes"]
    assert [node["scratch_bytes"] for node in nodes] == [30 << 20] * 2


def test_a_refused_dest_leaves_no_cluster_inside_its_source(client, tmp_path):
    gridshift(
        "synth", source := tmp_path / "archive", "--years=2019", "--grid=2x2", "--chunks=time=1000"
    )
    before = set(source.iterdir())
    with pytest.raises(gs.RequestRefused):
        gs.source(source)["t2m"].mean("time").to_zarr(source / "mean", cluster=client)
    assert set(source.iterdir()) == before


def test_workers_on_one_machine_share_its_disk(client, tmp_path):
    free_before = shutil.disk_usage(tmp_path).free
    budgets = [node["scratch_bytes"] for node in up(client, tmp_path / "cluster")["nodes"]]
    assert 0 < sum(budgets) < 1.2 * max(free_before, shutil.disk_usage(tmp_path).free)


def test_the_folder_of_the_first_result_may_go(client, years, tmp_path):
    years.in_python().to_zarr(tmp_path / "first" / "p90.zarr", cluster=client)
    (tmp_path / "first").rename(tmp_path / "gone")
    shutil.rmtree(tmp_path / "gone")

    years.in_python().to_zarr(years.dest, cluster=client)

    years.check()


def test_cluster_and_result_on_s3(s3, years, tmp_path, monkeypatch):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    bucket = s3.bucket()

    with two_workers(tmp_path) as client:
        result = years.in_python().to_zarr(f"{bucket}/p90.zarr", cluster=client)
        assert folder_for(client, bucket).startswith(f"{bucket}/.gridshift-")
        assert len(up(client, f"{bucket}/chosen")["nodes"]) == 2
        years.run(f"{bucket}/chosen")

    years.check()
    xr.testing.assert_identical(result, gs.open(years.dest))
    objects = s3.client().list_objects_v2(Bucket=bucket.removeprefix("s3://"))["Contents"]
    assert {it["Key"].partition("/")[0] for it in objects} == {"p90.zarr", "chosen"}


def test_workers_with_other_keys_to_s3_are_named(s3, tmp_path):
    with two_workers(tmp_path, env=s3.env | {"AWS_SECRET_ACCESS_KEY": "wrong"}) as client:
        command = ("up", f"{s3.bucket()}/cluster", "--on=dask")
        failed = gridshift(*command, "--scheduler", client.scheduler.address, env=s3.env, status=1)

    assert "AWS_*" in failed["error"]


def test_the_chosen_folder_is_kept_through_a_restart(client, years, tmp_path):
    up(client, tmp_path / "cluster")
    client.restart()
    assert folder_for(client, str(years.dest)) == str(tmp_path / "cluster")


def test_up_says_that_it_waits_for_workers(client, tmp_path):
    command = [BINARY, "up", tmp_path / "cluster", "--on=dask", "--nodes=3"]
    command += [f"--scheduler={client.scheduler.address}", "--first-come-first-served"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiting:
        assert "3 or more workers" in waiting.stderr.readline()
        client.cluster.scale(3)
        assert waiting.wait() == 0
    for pid in node_pids(gridshift("status", tmp_path / "cluster")):
        assert "--first-come-first-served" in psutil.Process(pid).cmdline()


def test_each_worker_gets_one_node_with_its_budgets(client, tmp_path):
    nodes = up(client, tmp_path / "cluster", "--scratch-budget=1GiB", "--https=127.0.0.1:0")[
        "nodes"
    ]

    processes = [psutil.Process(node["pid"]) for node in nodes]
    assert sorted(node.ppid() for node in processes) == sorted(worker_pids(client).values())
    for node in nodes:
        assert (node["threads"], node["scratch_bytes"]) == (2, 2**30)
        assert node["https"]["url"].startswith("https://127.0.0.1:")
        assert MEMORY_LIMIT / 2 < node["memory_bytes"] < MEMORY_LIMIT
    for directory in client.run(lambda dask_worker: dask_worker.local_directory).values():
        assert len(list(Path(directory, "gridshift").iterdir())) == 1


def test_workers_come_and_go_during_a_job(client, years, tmp_path):
    folder = tmp_path / "cluster"
    first = node_processes(up(client, folder))
    retired, killed = worker_pids(client).items()

    with years.blocked_in_2020(folder) as job:
        client.cluster.scale(3)
        wait_until(lambda: len(node_pids(gridshift("status", folder))) == 3, "a third node")
        os.kill(killed[1], signal.SIGKILL)
        client.retire_workers([retired[0]], close_workers=True)
        wait_until(lambda: gone(first), "both nodes to follow their workers")

    gridshift("wait", folder, job)
    years.check()


def test_a_node_that_dies_is_restarted(client, tmp_path):
    folder = tmp_path / "cluster"
    workers, first = worker_pids(client), node_pids(up(client, folder))

    for pid in first:
        os.kill(pid, signal.SIGKILL)

    def replaced():
        return len(node_pids(gridshift("status", folder, "--patience=60s")) - first) == 2

    wait_until(replaced, "two new nodes")
    assert worker_pids(client) == workers


def test_no_node_outlives_the_dask_cluster(client, tmp_path):
    nodes = node_processes(up(client, tmp_path / "cluster"))
    client.cluster.close()
    assert gone(nodes)


def test_a_node_that_is_slow_to_leave_is_not_killed(client, tmp_path):
    nodes = node_processes(up(client, tmp_path / "cluster"))
    for node in nodes:
        pause(node.pid)
    with ThreadPoolExecutor() as pool:
        stopped = pool.submit(client.unregister_worker_plugin, "gridshift")
        killed, _ = psutil.wait_procs(nodes, timeout=15)
        for node in set(nodes).difference(killed):
            node.resume()
        stopped.result()
    assert not killed
    assert gone(nodes)


def test_nodes_stay_down_until_the_next_up(client, tmp_path):
    folder = tmp_path / "cluster"
    nodes = node_processes(up(client, folder))

    gridshift("down", folder)

    def have_given_up(dask_worker):
        return "launch" in (dask_worker.plugins["gridshift"].state().error or "")

    assert gone(nodes)
    wait_until(lambda: all(client.run(have_given_up).values()), "the restarts to be refused")
    nodes = node_processes(up(client, folder))
    assert len(nodes) == 2
    down(client)
    assert gone(nodes)


def test_a_wrong_address_is_refused(tmp_path):
    options = ("--on=dask", "--scheduler=tcp://127.0.0.1:1")
    assert "--scheduler" in gridshift("up", tmp_path / "cluster", *options, status=2)["error"]
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    "preload",
    [
        "import sys; sys.modules['gridshift'] = None",
        "import shutil; shutil.which = lambda *_, **__: None",
    ],
    ids=["package", "binary"],
)
def test_a_worker_without_gridshift_is_named(client, tmp_path, preload):
    with odd_worker(client, preload=preload) as worker:
        error = up(client, tmp_path / "cluster", status=2)["error"]
        (address,) = (name for name, pid in worker_pids(client).items() if pid == worker.pid)

    assert address in error
    assert "pip install" in error


@pytest.mark.skipif(os.geteuid() != 0, reason="hiding a folder from one process needs root")
def test_a_folder_that_one_worker_does_not_share_is_named(client, tmp_path):
    unshared = tmp_path / "unshared"
    unshared.mkdir()
    hide = ("unshare", "-m", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', unshared)

    with odd_worker(client, *hide):
        error = up(client, unshared / "cluster", status=1)["error"]

    assert str(unshared) in error
    assert "not shared" in error
    for pid in worker_pids(client).values():
        assert not psutil.Process(pid).children()


def test_nodes_get_their_local_caches(client, tmp_path):
    nodes = up(client, tmp_path / "cluster", "--local-cache=8MiB")["nodes"]

    assert {node["local_cache_bytes"] for node in nodes} == {8 << 20}


def test_compute_and_netcdf_use_the_workers_and_a_result_is_read_by_them(
    client, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    # A smaller input would need no job.
    yearly = gs.source("synth://?years=2019..2020&grid=30x40").t2m.resample(time="YS").max()

    computed = yearly.compute(cluster=client)
    yearly.to_netcdf("a.nc", cluster=client)
    stored = yearly.to_zarr("a.zarr", mode="w", cluster=client).t2m

    assert len(gs.Client(folder_for(client, "a.zarr"), set_as_default=False).jobs()) == 3
    assert xr.load_dataset("a.nc").t2m.equals(computed)
    assert client.compute(stored.max().data).result() == computed.max()


def test_up_runs_no_file_of_the_current_folder(tmp_path, monkeypatch):
    for name in ("gridshift", "numpy"):
        (tmp_path / f"{name}.py").write_text("open('ran', 'w'); raise SystemExit(1)")
    monkeypatch.chdir(tmp_path)
    gridshift("up", tmp_path / "cluster", "--on=dask", "--scheduler=none://", status=None)
    assert not (tmp_path / "ran").exists()
