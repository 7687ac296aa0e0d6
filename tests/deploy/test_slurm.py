"""Nodes on a real Slurm of three machines: by sbatch, by srun, and through dask-jobqueue."""

import json
import shlex
import shutil
import signal
import subprocess
import sys

import pytest
import zarr
from dask_jobqueue import SLURMCluster
from distributed import Client

from gridshift.dask import folder_for
from support import BINARY, S3Server, gridshift, wait_until
from support.half_read import CHUNKS, HalfRead
from support.hosted import Years, gone, node_processes
from support.servers.slurm import CORES, MACHINES, MEMORY_MIB, Slurm, why_slurm_cannot_run

pytestmark = pytest.mark.skipif(bool(why_slurm_cannot_run()), reason=str(why_slurm_cannot_run()))


@pytest.fixture
def slurm(tmp_path_factory, monkeypatch):
    zarr.zeros(1)  # Starts Zarr's thread, which later tests need outside Slurm's network.
    home = tmp_path_factory.mktemp("slurm")  # Short, for the paths of sockets.
    monkeypatch.setenv("SLURM_CONF", str(home / "slurm.conf"))
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    monkeypatch.chdir(home)
    with Slurm.running(home) as slurm:
        yield slurm


@pytest.fixture
def years(tmp_path):
    return Years(tmp_path)


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "a cluster"


def up(folder, *options, **expected):
    return gridshift("up", folder, "--on=slurm", *options, **expected)


def machines(status) -> list[str]:
    return sorted(node.environ()["SLURMD_NODENAME"] for node in node_processes(status))


def test_up_run_down(slurm, folder, years, tmp_path):
    local_disk = tmp_path / "local"
    options = ("--nodes=3", "--partition=other", "--account=climate", "--time=0:10:00")

    status = up(folder, *options, env={"SLURM_TMPDIR": str(local_disk)})

    assert slurm.jobs("%T %P %a %l") == ["RUNNING other climate 10:00"]
    assert machines(status) == list(MACHINES)
    assert len(list(local_disk.iterdir())) == 3
    years.run(folder)
    years.check()

    nodes = node_processes(status)
    gridshift("down", folder)
    assert gone(nodes)
    wait_until(lambda: not slurm.jobs(), "the job to end")
    assert not list(local_disk.iterdir())


def test_nodes_leave_by_themselves_before_the_time_limit(slurm, folder):
    nodes = node_processes(up(folder, "--nodes=2", "--time=1"))
    (job,) = slurm.jobs()

    wait_until(lambda: not slurm.jobs(), "the job to end", timeout_s=200)

    assert gone(nodes)
    assert (
        slurm.ask("squeue", "--noheader", "--states=all", "--format=%T", "-j", job) == "COMPLETED"
    )


def test_a_queued_launch_does_not_take_anothers_nodes_for_its_own(slurm, folder):
    slurm.ask("salloc", "--no-shell", "--nodes=3", "--exclusive")
    (obstacle,) = slurm.jobs()
    command = [BINARY, "up", folder, "--on=slurm", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as queued:
        wait_until(lambda: "PENDING" in slurm.jobs("%T"), "the job to be queued")
        gridshift("up", folder, "--memory=64MiB")
        with pytest.raises(subprocess.TimeoutExpired):
            queued.wait(3)
        slurm.ask("scancel", obstacle)
        assert len(json.loads(queued.communicate()[0])["nodes"]) == 2


def test_a_long_prolog_cancels_no_launch(slurm, folder):
    (prolog := slurm.home / "prolog").write_text("#!/bin/sh\n/bin/sleep 45\n")
    prolog.chmod(0o755)
    with (slurm.home / "slurm.conf").open("a") as configuration:
        configuration.write(f"Prolog={prolog}\n")
    slurm.ask("scontrol", "reconfigure")
    assert len(up(folder)["nodes"]) == 1


def test_a_cluster_on_s3(slurm, years, tmp_path, monkeypatch):
    with S3Server(tmp_path) as s3:  # A server of its own, on Slurm's network.
        for name, value in (s3.env | {"XDG_STATE_HOME": str(tmp_path / "state")}).items():
            monkeypatch.setenv(name, value)
        folder = f"{s3.bucket()}/cluster"

        assert machines(up(folder, "--nodes=3")) == list(MACHINES)
        years.run(folder)

        assert gridshift("down", folder)["nodes_stopped"] == 3
    years.check()
    wait_until(lambda: not slurm.jobs(), "the job to end")
    assert len(list((tmp_path / "state").rglob("slurm-*.log"))) == 1


def test_small_nodes_share_machines_and_keep_within_the_allocation(slurm, folder):
    status = up(folder, "--nodes=5", "--threads=2")

    assert slurm.jobs("%C") == ["10"]
    assert len(machines(status)) == 5
    for node in status["nodes"]:
        assert node["threads"] == 2
        assert node["memory_bytes"] < MEMORY_MIB * 2**20 * 2 / CORES


def test_inside_an_allocation_the_nodes_are_a_step(slurm, folder, years):
    slurm.ask("salloc", "--no-shell", "--nodes=2", "--exclusive")
    (allocation,) = slurm.jobs()
    inside = {"SLURM_JOB_ID": allocation}

    status = up(folder, "--nodes=2", env=inside)

    assert slurm.jobs() == [allocation]
    assert machines(status) == list(MACHINES[:2])
    years.run(folder)
    years.check()
    gridshift("down", folder, env=inside)
    wait_until(lambda: not slurm.ask("squeue", "--steps", "--noheader"), "the step to end")
    assert slurm.jobs("%T") == ["RUNNING"]


def test_a_batch_script_runs_a_job_on_its_own_machines(slurm, folder, years):
    commands = [
        ("up", folder, "--on=slurm", "--nodes=3"),
        ("run", years.source, years.dest, f"--cluster={folder}", *years.request),
        ("down", folder),
    ]
    script = " && ".join(shlex.join(map(str, (BINARY, *command))) for command in commands)

    job = slurm.ask("sbatch", "--parsable", "--nodes=3", "--exclusive", f"--wrap={script}")

    wait_until(lambda: not slurm.jobs(), "the script to end")
    assert "3 nodes stopped" in (slurm.home / f"slurm-{job}.out").read_text()
    years.check()


def test_one_killed_node_does_not_end_the_others(slurm, folder, years):
    victim, *others = node_processes(up(folder, "--nodes=3"))

    with years.blocked_in_2020(folder) as job:
        victim.kill()

    gridshift("wait", folder, job)
    years.check()
    assert not any(gone([node]) for node in others)


def test_a_job_resumes_in_the_allocation_after_the_time_limit(slurm, folder, years):
    first = node_processes(up(folder, "--nodes=2", "--time=10"))
    (allocation,) = slurm.jobs()

    with years.blocked_in_2020(folder) as job:
        # Slurm checks time limits twice a minute, and by then the file lease may have expired.
        for node in first:
            node.suspend()
        slurm.ask("scontrol", "update", f"JobId={allocation}", "EndTime=now+1")
        wait_until(lambda: gone(first), "the time limit")
    assert "JobState=TIMEOUT" in wait_until(
        lambda: not slurm.jobs() and slurm.ask("scontrol", "show", "job", allocation), "its end"
    )
    gridshift("verify", years.dest, status=1)

    up(folder, "--nodes=2")

    assert gridshift("wait", folder, job)["state"] == "committed"
    years.check()


@pytest.mark.parametrize("has_cluster", [False, True])
def test_a_batch_script_goes_on_where_its_time_limit_stopped_it(
    slurm, folder, tmp_path, has_cluster
):
    job = HalfRead(tmp_path)
    nodes = f"--cluster={folder}" if has_cluster else "--threads=2"
    commands = [("node", folder, "--threads=2", "--memory=512MiB")] * (2 if has_cluster else 0)
    commands.append(("run", *job.arguments, nodes, "--progress=json", "--json"))
    program = ("env", *(f"{name}={value}" for name, value in job.env.items()), BINARY)
    *starts, run = (shlex.join(map(str, (*program, *command))) for command in commands)
    status = shlex.join(map(str, (BINARY, "status", folder)))
    ready = f"until {status} | grep -q '^2 nodes'; do sleep 0.1; done; " if has_cluster else ""
    script = " & ".join([*starts, ready + run])
    sbatch = ("sbatch", "--parsable", "--exclusive", "--time=10", f"--wrap={script}")

    with job.held():
        first = slurm.ask(*sbatch)
        wait_until(lambda: job.shows_past_half(slurm.home / f"slurm-{first}.out"), "progress")
        slurm.ask("scontrol", "update", f"JobId={first}", "EndTime=now+1")
        wait_until(lambda: not slurm.jobs(), "the time limit")
        wait_until(job.checkpoints, "a checkpoint")
    assert "JobState=TIMEOUT" in slurm.ask("scontrol", "show", "job", first)
    gridshift("verify", job.dest, status=1)

    second = slurm.ask(*sbatch)

    wait_until(lambda: not slurm.jobs(), "the script to end")
    output = (slurm.home / f"slurm-{second}.out").read_text()
    # On a cluster the command joins the same job, whose count includes the first allocation.
    read = json.loads(output[output.rindex("\n{") :].split("\n")[1])["input_chunks"]
    assert read < (1.4 if has_cluster else 0.4) * CHUNKS
    job.check()


@pytest.mark.parametrize("ending", ["interrupt", "down"])
def test_a_job_in_the_queue_is_shown_and_can_be_withdrawn(slurm, folder, ending):
    slurm.ask("salloc", "--no-shell", "--nodes=3", "--exclusive")
    command = [BINARY, "up", folder, "--on=slurm"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiting:
        assert "queue" in waiting.stderr.readline()
        if ending == "down":
            gridshift("down", folder)
        else:
            waiting.send_signal(signal.SIGINT)
        assert waiting.wait() == 1
        assert "cancelled" in waiting.stderr.read()
    assert slurm.jobs("%T") == ["RUNNING"]


def test_down_on_a_copy_leaves_the_originals_job_in_the_queue(slurm, folder, tmp_path):
    slurm.ask("salloc", "--no-shell", "--nodes=3", "--exclusive")
    command = [BINARY, "up", folder, "--on=slurm"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiting:
        assert "queue" in waiting.stderr.readline()
        gridshift("down", shutil.copytree(folder, tmp_path / "copy"))
        states = slurm.jobs("%T")
        gridshift("down", folder)
    assert sorted(states) == ["PENDING", "RUNNING"]


@pytest.mark.parametrize(
    ("option", "words"),
    [
        ("--partition=none", "invalid partition"),
        ("--time=2:00:00", "never start"),
        ("--nodes=4", "--nodes"),
    ],
)
def test_a_rejected_submission_says_why(slurm, folder, option, words):
    assert words in up(folder, option, status=2)["error"]
    assert not slurm.jobs()


@pytest.mark.parametrize("where", ["--nodes=3", f"--slurm-option=--nodelist={MACHINES[-1]}"])
def test_a_folder_that_a_machine_does_not_share_is_named(slurm, where):
    error = up(slurm.unshared / "cluster", where, status=1)["error"]

    assert str(slurm.unshared) in error
    assert "not shared" in error
    wait_until(lambda: not slurm.jobs(), "the job to be cancelled")


def test_a_machine_without_the_binary_is_named(slurm, folder):
    binary = slurm.unshared / "gridshift"
    binary.write_bytes(BINARY.read_bytes())
    binary.chmod(0o755)

    done = subprocess.run([binary, "up", folder, "--on=slurm", "--nodes=3"], capture_output=True)

    assert done.returncode == 1
    assert "same path on every machine" in done.stderr.decode()


def test_through_dask_jobqueue(slurm, years, tmp_path):
    jobs = SLURMCluster(
        cores=2,
        processes=1,
        memory="1GiB",
        walltime="0:10:00",
        python=sys.executable,
        interface="lo",
        local_directory=str(tmp_path / "local"),
        scheduler_options={"dashboard_address": None},
        n_workers=2,
    )
    with jobs, Client(jobs) as client:
        client.wait_for_workers(2)
        years.in_python().to_zarr(years.dest, cluster=client)

        status = gridshift("status", folder_for(client, str(years.dest)))
        assert len(machines(status)) == 2
        nodes = node_processes(status)
    years.check()
    wait_until(lambda: gone(nodes), "the nodes to follow their workers")


def test_nodes_get_their_local_caches(slurm, folder, tmp_path):
    status = up(folder, "--nodes=2", "--local-cache=8MiB", env={"SLURM_TMPDIR": str(tmp_path)})

    assert {node["local_cache_bytes"] for node in status["nodes"]} == {8 << 20}
    assert len(list(tmp_path.glob("gridshift-cache-*"))) == 2
