"""Identical requests for one DEST share one job, which runs for as long as any of them wants it."""

import json
import os
import signal
import subprocess
import sys

import pytest

from support import gridshift, start, wait_until
from support.data.archives import chunk_path, synthetic
from support.faults import Held
from support.multi_user import MEAN, MultiUserCluster

ENDLESS = synthetic("1700..2200", "225x450")


@pytest.fixture
def it(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(2, "--threads=1"), tmp_path)


def follow(it: MultiUserCluster, dest, user=None) -> tuple[subprocess.Popen, str]:
    """A `run` that never ends by itself, once it follows a job, and that job."""
    command = ("run", ENDLESS, dest, "--cluster", it.folder, *MEAN, "--json", "--progress=json")
    env = {"GRIDSHIFT_TOKEN": it.tokens[user]} if user else None
    client = start(*command, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    return client, json.loads(next(line for line in client.stderr if line.startswith("{")))["id"]


def interrupt(client: subprocess.Popen) -> str:
    """The state of the job that the client reports as it ends."""
    client.send_signal(signal.SIGINT)
    with client:
        client.stderr.read()
        state = json.loads(client.stdout.read())["state"]
    assert client.returncode == 1
    return state


@pytest.mark.parametrize("users", [(None, None), ("ada", None), (None, "ada")], ids=str)
@pytest.mark.parametrize("order", [1, -1], ids=["first leaves", "second leaves"])
def test_only_the_last_interrupt_cancels(it, users, order):
    clients, jobs = zip(*[follow(it, it.ada / "out", user) for user in users], strict=True)
    assert jobs[0] == jobs[1]
    early, late = clients[::order]
    assert interrupt(early) in ("queued", "running")
    assert interrupt(late) == "cancelled"


def test_a_new_coordinator_knows_who_has_joined(it):
    (first, _), (second, _) = (follow(it, it.ada / "out") for _ in range(2))
    os.kill(it.coordinator()["pid"], signal.SIGKILL)
    assert interrupt(first) in ("queued", "running")
    assert interrupt(second) == "cancelled"


def test_with_no_node_alive_only_the_last_submission_cancels(it):
    shared = [it.cluster.run(ENDLESS, it.ada / "out", *MEAN, "--detach") for _ in range(2)]
    alone = it.cluster.run(ENDLESS, it.ada / "other", *MEAN, "--detach")
    it.cluster.kill()

    def withdraw(run, status):
        submission = f"--submission={run['submission']}"
        return gridshift("cancel", it.folder, run["job"], submission, status=status)

    assert "an identical request wants it" in withdraw(shared[0], status=2)["error"]
    assert withdraw(alone, status=0)["state"] == "cancelled"


def test_cancel_ends_the_job_for_all(it):
    (first, job), (second, _) = (follow(it, it.ada / "out") for _ in range(2))
    assert gridshift("cancel", it.folder, job)["state"] == "cancelled"
    assert [interrupt(first), interrupt(second)] == ["cancelled", "cancelled"]


def test_a_linked_path_joins_the_same_job(it):
    (it.home / "link").symlink_to(it.ada)
    with Held(chunk_path(it.era, 0)):
        jobs = {it.cluster.submit(it.era, at / "out", *MEAN) for at in (it.ada, it.home / "link")}
    [job] = jobs
    it.cluster.wait(job)


def test_the_operator_and_a_user_resume_each_other(it):
    it.run("ada", it.era, it.ada / "hers")
    assert it.cluster.run(it.era, it.ada / "hers", *MEAN)["input_chunks"] == 0
    it.cluster.run(it.era, it.ada / "theirs", *MEAN)
    assert it.run("ada", it.era, it.ada / "theirs")["input_chunks"] == 0


@pytest.mark.parametrize("call", ["to_zarr(*at, **on, ", "submit(*at, **on).result("])
def test_an_interrupt_in_python_withdraws_only_its_own_request(it, call):
    script = f"""
import gridshift, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
at, on = [{str(it.ada / "out")!r}], dict(cluster={str(it.folder)!r})
gridshift.source({ENDLESS!r})["t2m"].resample(time="YS").max().{call}progress=True)
"""
    pythons = [
        subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE) for _ in range(2)
    ]
    try:
        assert [python.stderr.read(2) for python in pythons] == [b"\r[", b"\r["]
        wait_until(lambda: it.cluster.status()["jobs"][0]["state"] == "running", "the job to run")
        for python, state in zip(pythons, ["running", "cancelled"], strict=True):
            python.send_signal(signal.SIGINT)
            assert b"KeyboardInterrupt" in python.communicate()[1]
            assert [job["state"] for job in it.cluster.status()["jobs"]] == [state]
    finally:
        for python in pythons:
            python.kill()
