"""Identical requests for one DEST share one job, which runs for as long as any of them wants it."""

import itertools
import json
import os
import signal
import subprocess
import sys
import threading

import pytest

from gridshift.engine.command import Command
from support import gridshift, start, wait_until
from support.data.archives import chunk_path, synthetic
from support.faults import Held
from support.multi_user import MEAN, MultiUserCluster

ENDLESS = synthetic("1700..2200", "225x450")


@pytest.fixture
def shared(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(2, "--threads=1"), tmp_path)


def follow(shared: MultiUserCluster, dest, user=None) -> tuple[subprocess.Popen, str]:
    """Starts a `run` that never ends by itself, and returns it with its job's id."""
    command = ("run", ENDLESS, dest, "--cluster", shared.folder, *MEAN, "--json", "--progress=json")
    env = {"GRIDSHIFT_TOKEN": shared.tokens[user]} if user else None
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
def test_only_the_last_interrupt_cancels(shared, users, order):
    clients, jobs = zip(*[follow(shared, shared.ada / "out", user) for user in users], strict=True)
    assert jobs[0] == jobs[1]
    early, late = clients[::order]
    assert interrupt(early) in ("queued", "running")
    assert interrupt(late) == "cancelled"


def test_a_new_coordinator_knows_who_has_joined(shared):
    (first, _), (second, _) = (follow(shared, shared.ada / "out") for _ in range(2))
    os.kill(shared.coordinator()["pid"], signal.SIGKILL)
    assert interrupt(first) in ("queued", "running")
    assert interrupt(second) == "cancelled"


def test_with_no_node_alive_only_the_last_submission_cancels(shared):
    submissions = [
        shared.cluster.run(ENDLESS, shared.ada / "out", *MEAN, "--detach") for _ in range(2)
    ]
    alone = shared.cluster.run(ENDLESS, shared.ada / "other", *MEAN, "--detach")
    shared.cluster.kill()

    def withdraw(run, status):
        submission = f"--submission={run['submission']}"
        return gridshift("cancel", shared.folder, run["job"], submission, status=status)

    assert "an identical request wants it" in withdraw(submissions[0], status=2)["error"]
    assert withdraw(alone, status=0)["state"] == "cancelled"


def test_cancel_ends_the_job_for_all(shared):
    (first, job), (second, _) = (follow(shared, shared.ada / "out") for _ in range(2))
    assert gridshift("cancel", shared.folder, job)["state"] == "cancelled"
    assert [interrupt(first), interrupt(second)] == ["cancelled", "cancelled"]


def test_a_linked_path_joins_the_same_job(shared):
    (shared.home / "link").symlink_to(shared.ada)
    with Held(chunk_path(shared.era, 0)):
        jobs = {
            shared.cluster.submit(shared.era, at / "out", *MEAN)
            for at in (shared.ada, shared.home / "link")
        }
    [job] = jobs
    shared.cluster.wait(job)


def test_the_operator_and_a_user_resume_each_other(shared):
    shared.run("ada", shared.era, shared.ada / "hers")
    assert shared.cluster.run(shared.era, shared.ada / "hers", *MEAN)["input_chunks"] == 0
    shared.cluster.run(shared.era, shared.ada / "theirs", *MEAN)
    assert shared.run("ada", shared.era, shared.ada / "theirs")["input_chunks"] == 0


@pytest.mark.parametrize("call", ["to_zarr(*at, **on, ", "submit(*at, **on).result("])
def test_an_interrupt_in_python_withdraws_only_its_own_request(shared, call):
    script = f"""
import gridshift, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
at, on = [{str(shared.ada / "out")!r}], dict(cluster={str(shared.folder)!r})
gridshift.source({ENDLESS!r})["t2m"].resample(time="YS").max().{call}progress=True)
"""
    pythons = [
        subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE) for _ in range(2)
    ]
    try:
        assert [python.stderr.read(2) for python in pythons] == [b"\r[", b"\r["]
        wait_until(
            lambda: shared.cluster.status()["jobs"][0]["state"] == "running", "the job to run"
        )
        for python, state in zip(pythons, ["running", "cancelled"], strict=True):
            python.send_signal(signal.SIGINT)
            assert b"KeyboardInterrupt" in python.communicate()[1]
            assert [job["state"] for job in shared.cluster.status()["jobs"]] == [state]
    finally:
        for python in pythons:
            python.kill()


def test_an_interrupt_at_any_step_of_a_wait_leaves_the_report_within_reach():
    command = Command(["describe", ENDLESS, "--no-dates"])
    command.report()

    def is_interrupted_at(step):
        returns = itertools.count()

        def interrupt(_frame, event, _function):
            # Python handles a signal when a call has returned.
            if event == "c_return" and next(returns) == step:
                raise KeyboardInterrupt

        try:
            sys.setprofile(interrupt)
            command.ended(within_s=0.1)
        except KeyboardInterrupt:
            return True
        finally:
            sys.setprofile(None)
        return False

    for _ in itertools.takewhile(is_interrupted_at, itertools.count()):
        waiter = threading.Thread(target=command.report, daemon=True)
        waiter.start()
        wait_until(lambda: not waiter.is_alive(), "the report")  # noqa: B023
