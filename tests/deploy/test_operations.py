"""`doctor`, draining, `down`, and a DEST that lies where it must not."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import BINARY, gridshift, start, tree_hashes, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import Held, pause
from support.faults.network import NEEDS, Network, can_make_networks
from support.multi_user import MEAN
from support.servers.clouds import WebServer


def findings(outcome, passed=True) -> dict:
    return {it["name"]: it["finding"] for it in outcome["checks"] if it["passed"] == passed}


def test_doctor_passes_a_sound_site_and_leaves_nothing(tmp_path, s3, new_cluster):
    source, bucket, nodes = (
        write(weather(), tmp_path / "in", {"time": 7}),
        s3.bucket(),
        new_cluster(2),
    )
    (dest := tmp_path / "results").mkdir()
    places = (
        f"--source={source}",
        f"--dest={bucket}/out",
        f"--dest={dest}",
        f"--cluster={nodes.location}",
    )
    scratch = (f"--scratch={tmp_path}/scratch", "--scratch-budget=16MiB")

    found = findings(gridshift("doctor", *places, *scratch, env=s3.env))

    assert list(found) == ["scratch", "port", "cluster", "nodes", "dest", "source"]
    assert found["nodes"].startswith("2 nodes")
    assert " of t2m " in found["source"]
    assert not [*dest.iterdir(), *tmp_path.glob("scratch")]
    assert not s3.client().list_objects_v2(Bucket=bucket.removeprefix("s3://"))["KeyCount"]


def test_doctor_names_each_fault(tmp_path, s3):
    source = write(weather(), tmp_path / "in", {"time": 7})
    chunk_path(source, 0).write_bytes(b"torn")

    def acknowledge_and_forget(request):
        request.rfile.read(int(request.headers.get("Content-Length", 0)))
        if request.command == "PUT":
            is_new = request.path not in keys
            keys.add(request.path)
            return (200, {"ETag": '"1"'}, b"") if is_new else (412, {}, b"")
        deleted = b"<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>"
        return 200, {}, deleted if request.command == "POST" else b"<ListBucketResult/>"

    keys = set()
    with (
        socket.create_server(("127.0.0.1", 0)) as taken,
        WebServer(acknowledge_and_forget) as store,
    ):
        options = [
            f"--listen=127.0.0.1:{taken.getsockname()[1]}",
            f"--scratch={source}/zarr.json/x",
        ]
        options += [f"--source={source}", "--dest=s3://bucket", f"--cluster={store.origin}"]
        outcome = gridshift(
            "doctor", *options, env=s3.env | {"AWS_ENDPOINT_URL": store.origin}, status=1
        )

    problems = {
        "scratch": "cannot write",
        "port": "cannot listen",
        "cluster": "no put-if-absent",
        "dest": "does not list",
        "source": "t2m/c/0/0/0",
    }
    for name, problem in problems.items():
        assert problem in findings(outcome, passed=False)[name]


@pytest.mark.parametrize("on_s3", [False, True])
def test_a_dest_inside_its_source_or_another_dest_is_refused(tmp_path, s3, new_cluster, on_s3):
    nodes, home = new_cluster(1, env=s3.env), s3.bucket() if on_s3 else tmp_path / "data"
    write(weather(), tmp_path / "data/in", {"time": 100})
    (tmp_path / "link").symlink_to(tmp_path / "data")
    if on_s3:
        s3.upload(tmp_path / "data/in", f"{home}/in")
    nodes.run(f"{home}/in", f"{home}/out", *MEAN)
    before = tree_hashes(folder := s3.path(home) if on_s3 else home)

    for root in [home] if on_s3 else [home, tmp_path / "link"]:
        for dest, outer in [("in/t2m/c/9", "SOURCE"), ("out/more/t2m", "the result")]:
            error = nodes.run(f"{home}/in", f"{root}/{dest}", *MEAN, status=2)["error"]
            assert f"inside {outer}" in error

    assert tree_hashes(folder) == before
    nodes.run(f"{home}/in", f"{home}/in2", *MEAN)


@pytest.mark.parametrize("others", [0, 1])
def test_a_draining_node_finishes_its_work_and_takes_no_more(tmp_path, new_cluster, others):
    """It is the coordinator too. A job that finds no other node waits for one."""
    source, nodes = write(weather(365), tmp_path / "in", {"time": 5}), new_cluster(1)
    request, (draining,) = Request(reduce=("median",), by="year"), nodes.nodes
    other_source = write(weather(365), tmp_path / "other", {"time": 5})
    with Held(chunk_path(source, 40)) as held:
        first = nodes.submit(source, tmp_path / "first", *request)
        held.wait_for_reader()
        draining.send_signal(signal.SIGUSR1)
        wait_until(lambda: nodes.status()["nodes"][0]["is_draining"], "the node to drain")
        second = nodes.submit(other_source, tmp_path / "second", *request)
        if others:
            nodes.add(others)
            nodes.wait(second)
        assert draining.poll() is None
    assert draining.wait(120) == 0
    gridshift("verify", tmp_path / "first")
    if not others:
        gridshift("verify", tmp_path / "second", status=1)
        nodes.add(1)
    assert [nodes.wait(job)["input_chunks"] for job in (first, second)] == [73, 73]
    request.check(source, tmp_path / "first")
    request.check(other_source, tmp_path / "second")


def test_down_on_a_copy_stops_nothing(tmp_path, new_cluster):
    nodes = new_cluster(2)
    shutil.copytree(nodes.location, tmp_path / "copy", ignore=shutil.ignore_patterns("*#*"))
    assert "a copy" in gridshift("down", tmp_path / "copy", status=2)["error"]
    (tmp_path / "link").symlink_to(nodes.location)
    assert gridshift("down", tmp_path / "link")["nodes_stopped"] == 2


def test_up_on_a_copy_adds_no_node_to_the_original(tmp_path, new_cluster):
    nodes = new_cluster(1)
    shutil.copytree(nodes.location, tmp_path / "copy", ignore=shutil.ignore_patterns("*#*"))
    assert "a copy" in gridshift("up", tmp_path / "copy", "--on=manual", status=2)["error"]
    node = nodes.status()["nodes"][0]["id"]
    assert "a copy" in gridshift("drain", tmp_path / "copy", node, status=2)["error"]


def test_no_access_is_changed_in_a_copy(tmp_path, new_cluster):
    nodes = new_cluster(1)
    gridshift("token", "create", nodes.location, "ada")
    gridshift("allow", nodes.location, grant := f"--read={tmp_path}/in")
    copy = shutil.copytree(nodes.location, tmp_path / "copy", ignore=shutil.ignore_patterns("*#*"))
    before = tree_hashes(copy)
    for command in [
        ("token", "revoke", copy, "ada"),
        ("token", "create", copy, "bo"),
        ("allow", copy, "--withdraw", grant),
    ]:
        assert "is a copy" in gridshift(*command, status=2)["error"]
    assert tree_hashes(copy) == before
    checked = gridshift("doctor", f"--cluster={copy}", "--scratch-budget=0", status=1)
    assert "is a copy" in findings(checked, passed=False)["nodes"]


def test_two_downs_at_once_both_shut_a_crashed_cluster_down(new_cluster):
    (nodes := new_cluster(1)).kill()
    with ThreadPoolExecutor() as pool:
        downs = [pool.submit(gridshift, "down", nodes.location) for _ in range(4)]
    assert {down.result()["nodes_stopped"] for down in downs} == {0}


@pytest.mark.parametrize("command", ["run", "node", "precompute", "status", "plan"])
def test_a_copy_reaches_the_original_by_no_command(tmp_path, new_cluster, command):
    nodes, source = new_cluster(1), "synth://?years=2019&grid=2x2"
    copy = shutil.copytree(nodes.location, tmp_path / "copy", ignore=shutil.ignore_patterns("*#*"))
    words = {
        "run": (source, tmp_path / "out", *MEAN, f"--cluster={copy}"),
        "node": (copy, f"--scratch={tmp_path}"),
        "precompute": (copy, source, *MEAN[:2]),
        "status": (copy,),
        "plan": (source, *MEAN, f"--cluster={copy}"),
    }
    with subprocess.Popen([BINARY, command, *words[command]], stderr=subprocess.PIPE) as process:
        wait_until(lambda: process.poll() is not None or nodes.status()["nodes"][1:], "an end")
        process.kill()
        assert (b"is a copy" in process.stderr.read(), process.wait()) == (True, 2)
    assert not (tmp_path / "out").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_another_mount_of_cluster_is_no_copy(tmp_path, new_cluster):
    (alias := tmp_path / "alias").mkdir()
    mounted = ("unshare", "-m", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"')
    run = ("run", "synth://?years=2019&grid=2x2", tmp_path / "out", *MEAN, f"--cluster={alias}")
    subprocess.run([*mounted, new_cluster(1).location, alias, BINARY, *run], check=True)


@pytest.mark.parametrize("way", ["token", "unreadable token file"])
def test_a_down_that_is_refused_for_its_token_withdraws_no_launch(tmp_path, new_cluster, way):
    folder = new_cluster(1).location
    gridshift("up", folder, "--on=manual")
    env = {"GRIDSHIFT_TOKEN": gridshift("token", "create", folder, "ada")["token"]}
    options = [] if way == "token" else [f"--token-file={tmp_path}/absent"]
    gridshift("down", folder, *options, env=env, status=2)
    assert len(os.listdir(folder / "launches")) == 1


def test_down_fails_while_the_only_node_is_stalled(new_cluster):
    nodes = new_cluster(1)
    (node,) = nodes.nodes
    pause(node.pid)
    assert "when it wakes" in gridshift("down", nodes.location, status=1)["error"]
    node.kill()
    node.wait()
    assert gridshift("down", nodes.location)["nodes_stopped"] == 0


def test_another_clusters_token_in_the_environment_shuts_nobody_out_of_their_own(
    tmp_path, new_cluster
):
    own = new_cluster(1).location
    env = {"GRIDSHIFT_TOKEN": gridshift("token", "create", tmp_path / "other", "ada")["token"]}
    assert gridshift("status", own, env=env)["nodes"]
    gridshift("token", "create", own, "bo")
    gridshift("token", "revoke", own, "bo")
    gridshift("status", own, env=env, status=2)


def test_doctor_removes_the_folders_that_it_has_made(tmp_path):
    (tmp_path / "old").mkdir()
    places = {"cluster": "new/cluster", "dest": "old/new/results", "scratch": "new/scratch"}
    options = (f"--{name}={tmp_path / path}" for name, path in places.items())
    gridshift("doctor", *options, "--scratch-budget=16MiB")
    assert list(tmp_path.rglob("*")) == [tmp_path / "old"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
@pytest.mark.parametrize("value", [0, 1])
def test_doctor_tells_of_unprotected_hard_links(tmp_path, value):
    (setting := tmp_path / "setting").write_text(f"{value}\n")
    script = 'mount --bind "$0" /proc/sys/fs/protected_hardlinks && exec "$@"'
    doctor = (BINARY, "doctor", f"--dest={tmp_path}", "--scratch-budget=16MiB")
    report = subprocess.check_output(["unshare", "-m", "sh", "-c", script, setting, *doctor])
    assert (b"protected_hardlinks=0" in report) == (value == 0)


def test_the_last_node_is_drained_under_a_long_silence(new_cluster):
    nodes = new_cluster(1, "--silence=30s")
    node = nodes.status()["nodes"][0]["id"]
    assert gridshift("drain", nodes.location, node)["nodes_drained"] == [node]


def test_down_names_a_node_that_does_not_stop(new_cluster):
    nodes = new_cluster(1, "--silence=60s")
    (paused,) = nodes.add(1, "--silence=60s")
    os.kill(paused.pid, signal.SIGSTOP)
    error = gridshift("down", nodes.location, "--patience=3s", status=1)["error"]
    assert f"process {paused.pid} " in error
    os.kill(paused.pid, signal.SIGCONT)
    wait_until(lambda: paused.poll() is not None, "the woken node to leave")


def test_down_says_that_the_folder_was_removed(new_cluster):
    nodes = new_cluster(1)
    (nodes.location / "identity.pem").unlink()
    assert "End their processes" in gridshift("down", nodes.location, status=1)["error"]


def test_a_repeated_sigterm_does_not_cut_a_nodes_leaving_short(new_cluster):
    cluster = new_cluster(1)
    coordinator, node = cluster.nodes[0], *cluster.add(1)
    pause(coordinator.pid)
    wait_until(lambda: node.terminate() or node.poll() is not None, "the node to leave")
    assert node.returncode == 0 or "left without telling the cluster" in cluster.logs()


def test_drain_names_a_node_that_has_stalled(new_cluster):
    nodes = new_cluster(1, "--silence=20s")
    (stalled,) = nodes.add(1, "--silence=20s")
    (name,) = [node["id"] for node in nodes.status()["nodes"] if node["pid"] == stalled.pid]
    pause(stalled.pid)
    error = gridshift("drain", nodes.location, name, "--patience=3s", status=1)["error"]
    assert f"process {stalled.pid} " in error


@contextlib.contextmanager
def two_machines(nodes, silence: str):
    """Starts nodes on m0 and m1. Gives a function for commands, and one that cuts a machine off."""
    with Network() as network, contextlib.ExitStack() as stack:
        machines = [network.add(100) for _ in range(2)]

        def command(*words, **options):
            return gridshift(*words, wrapper=network.hub.wrapper, **options)

        def cut_off(number: int):
            network.hub.run(f"ip route replace blackhole {machines[number].address}")

        for number, machine in enumerate(machines):
            named = ("unshare", "-u", "sh", "-c", f'hostname m{number} && exec "$@"', "-")
            options = (f"--listen={machine.address}:0", f"--scratch={nodes.scratch}", silence)
            node = start("node", nodes.location, *options, wrapper=(*machine.wrapper, *named))
            stack.enter_context(node)
            stack.callback(node.kill)
            wait_until(
                lambda n=number: command("status", nodes.location, status=None).get("nodes", [])[
                    n:
                ],
                "the node to join",
            )
        yield command, cut_off


@pytest.mark.skipif(not can_make_networks(), reason=NEEDS)
def test_drain_and_doctor_fail_for_a_machine_that_is_cut_off(new_cluster):
    with two_machines(nodes := new_cluster(0), "--silence=15s") as (command, cut_off):
        cut_off(1)
        assert "on m1" in command("drain", nodes.location, "m1", status=1)["error"]

        cut_off(0)
        doctor = ("doctor", f"--cluster={nodes.location}", "--scratch-budget=16MiB")
        assert list(findings(command(*doctor, status=1), passed=False)) == ["nodes"]


@pytest.mark.skipif(not can_make_networks(), reason=NEEDS)
def test_down_names_a_machine_that_is_cut_off(new_cluster):
    with two_machines(nodes := new_cluster(0), "--silence=60s") as (command, cut_off):
        cut_off(1)
        assert "on m1" in command("down", nodes.location, "--patience=5s", status=1)["error"]


def test_doctor_gives_no_speed_for_absent_chunks(tmp_path):
    shutil.rmtree(write(weather(), tmp_path / "in", {"time": 7}) / "t2m/c")
    outcome = gridshift("doctor", f"--source={tmp_path}/in", "--scratch-budget=16MiB")
    assert "are absent" in findings(outcome)["source"]


@pytest.mark.parametrize("is_in_sight", [True, False])
def test_a_job_whose_dest_was_deleted_is_cancelled_without_nodes(
    tmp_path, new_cluster, is_in_sight
):
    nodes, dest = new_cluster(1), tmp_path / "volume/out"
    job = nodes.submit("synth://?years=1700..2200&grid=300x600", dest, *MEAN)
    gridshift("down", nodes.location)
    shutil.rmtree(dest if is_in_sight else dest.parent)
    outcome = gridshift(
        "cancel", nodes.location, job, "--patience=10s", status=int(not is_in_sight)
    )
    assert (outcome["state"] == "cancelled") == is_in_sight


def test_down_waits_for_a_takeover_under_a_long_silence(new_cluster):
    nodes = new_cluster(1, "--silence=30s")
    (healthy,) = nodes.add(1, "--silence=30s")
    pause(nodes.nodes[0].pid)
    assert gridshift("down", nodes.location)["nodes_stopped"] == 1
    assert healthy.poll() is not None


@pytest.mark.parametrize("stalls_alone", [True, False], ids=["coordinator", "other"])
def test_a_node_that_stalls_through_a_down_without_a_coordinator_leaves(new_cluster, stalls_alone):
    nodes = new_cluster(1)
    (coordinator,) = nodes.nodes
    (stalled,) = [coordinator] if stalls_alone else nodes.add(1)
    pause(stalled.pid)
    if not stalls_alone:
        coordinator.kill()
        coordinator.wait()

    gridshift("down", nodes.location, status=None)

    stalled.send_signal(signal.SIGCONT)
    wait_until(lambda: stalled.poll() is not None, "the woken node to leave")
    assert stalled.returncode == 0
    nodes.add(1)


def test_a_copy_is_refused_after_its_original_has_changed_coordinators(tmp_path, new_cluster):
    nodes = new_cluster(1)
    copy = shutil.copytree(nodes.location, tmp_path / "copy", ignore=shutil.ignore_patterns("*#*"))
    nodes.kill()
    nodes.add(1)
    assert "a copy" in gridshift("cancel", copy, "0123456789abcdef", status=None)["error"]
