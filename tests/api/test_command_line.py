"""The command line: signals, local nodes, and the text that it prints."""

import json
import os
import signal
import socket
import subprocess
from subprocess import PIPE

import psutil
import pytest

from support import BINARY, gridshift, start, wait_until
from support.faults import Held, pause
from support.hosted import Years, gone, node_processes


@pytest.fixture
def years(tmp_path):
    return Years(tmp_path)


@pytest.fixture
def temporary(tmp_path, monkeypatch):
    folder = tmp_path / "tmp"
    folder.mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    return folder


@pytest.fixture
def halfway(years, temporary):
    """A local `run` that has committed 2019 and cannot finish 2020, and its nodes."""
    options = ("--nodes=2", "--threads=2", "--progress=json", "--json")
    with Held(years.last_chunk) as held:
        run = start(
            "run", years.source, years.dest, *years.request, *options, stdout=PIPE, stderr=PIPE
        )
        held.wait_for_reader()
        next(line for line in run.stderr if json.loads(line)["sub_shuffles_committed"])
        children = psutil.Process(run.pid).children()
        yield run, [child for child in children if "node" in child.cmdline()]
    with run:
        run.kill()


def plain(*arguments) -> str:
    return subprocess.check_output([BINARY, *arguments], text=True)


def test_ctrl_c_cancels_and_leaves_nothing(halfway, temporary):
    run, nodes = halfway

    os.killpg(run.pid, signal.SIGINT)  # As a terminal does.

    assert json.load(run.stdout)["state"] == "cancelled"
    assert run.wait() == 1
    assert len(nodes) == 2
    assert gone(nodes)
    assert not list(temporary.iterdir())


def test_a_second_ctrl_c_quits_when_the_nodes_do_not_answer(halfway, temporary):
    run, nodes = halfway
    for node in nodes:
        pause(node.pid)

    wait_until(lambda: run.send_signal(signal.SIGINT) or run.poll() is not None, "run to quit")

    assert (run.returncode, run.stdout.read()) == (1, "")
    wait_until(lambda: gone(nodes) and not list(temporary.iterdir()), "all to go")


def test_a_killed_run_leaves_nothing(halfway, temporary):
    run, nodes = halfway
    assert list(temporary.iterdir())

    run.kill()

    wait_until(lambda: gone(nodes) and not list(temporary.iterdir()), "all to go")


def test_a_run_that_loses_all_nodes_says_what_is_committed(halfway, temporary):
    run, nodes = halfway

    for node in nodes:
        node.kill()

    error = json.load(run.stdout)["error"]
    assert run.wait() == 1
    assert "no nodes are left" in error
    assert "not committed: 2020" in error
    assert not list(temporary.iterdir())


def test_a_client_that_gives_up_says_what_is_committed(years, new_cluster):
    cluster = new_cluster(2)
    with years.blocked_in_2020(cluster.location) as job:
        command = [BINARY, "wait", cluster.location, job, "--patience=3s", "--progress=json"]
        with subprocess.Popen(command, stderr=PIPE, text=True) as wait:
            wait.stderr.readline()
            cluster.kill()
            assert "not committed: 2020" in wait.stderr.read()
    assert wait.returncode == 1


def test_the_summary_says_how_to_open_the_groups(years, cluster):
    request = ("--chunks=time=year,lat=4,lon=5", f"--cluster={cluster.location}")

    summary = plain("run", years.source, years.dest, *request)

    assert "58,480 elements" in summary
    assert f'xarray.open_zarr("{years.dest}", group="2019")' in summary
    assert str(years.dest) in plain("status", cluster.location)


def test_up_reports_a_node_that_cannot_start(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        listen = "--listen={}:{}".format(*taken.getsockname())
        assert "--listen" in gridshift("up", tmp_path / "cluster", listen, status=1)["error"]


def test_a_second_up_adds_nodes_and_down_is_harmless(tmp_path):
    folder = tmp_path / "cluster"
    assert gridshift("down", folder)["nodes_stopped"] == 0
    assert not folder.exists()
    try:
        gridshift("up", folder, "--nodes=2", "--threads=1")
        nodes = node_processes(gridshift("up", folder, "--threads=1"))
    finally:
        stopped = gridshift("down", folder)["nodes_stopped"]
    assert len(nodes) == stopped == 3
    assert gone(nodes)
    assert "is down" in gridshift("status", folder, status=1)["error"]
    assert gridshift("down", folder)["nodes_stopped"] == 0


def test_a_node_logs_json_and_leaves_on_sigterm(new_cluster):
    cluster = new_cluster(1, "--log-format=json")
    (node,) = cluster.nodes

    node.terminate()

    assert node.wait() == 0
    lines = (cluster.home / "node-0.log").read_text().splitlines()
    assert lines
    assert all("level" in json.loads(line) for line in lines)
    assert not list(cluster.scratch.iterdir())


def test_a_user_needs_a_token_and_permission_to_read_and_write(years, new_cluster, tmp_path):
    folder, token_file = new_cluster(1).location, tmp_path / "token"
    token_file.write_text(plain("token", "create", folder, "astrid"))
    as_astrid = f"--token-file={token_file}"
    assert gridshift("token", "list", folder)["users"] == {"astrid": 1}

    years.run(folder, as_astrid, status=2)
    gridshift("allow", folder, f"--read={years.source}", f"--write={years.dest}", "--user=astrid")
    assert years.run(folder, as_astrid)["user"] == "astrid"

    gridshift("allow", folder, f"--read={years.source}", "--withdraw")
    years.run(folder, as_astrid, status=2)
    gridshift("token", "revoke", folder, "astrid")
    status = [BINARY, "status", folder, as_astrid]
    wait_until(lambda: subprocess.run(status).returncode == 2, "the nodes to forget the token")


def test_an_answer_that_cannot_be_printed_is_a_failure():
    with open("/dev/full", "w") as full:
        command = [BINARY, "plan", "synth://?years=2019&grid=2x2", "--json"]
        ended = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    assert ended.returncode == 1
    assert "cannot print the answer" in ended.stderr
