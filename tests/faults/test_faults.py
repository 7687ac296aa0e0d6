"""One fault at a time, in the reading phase: a blocked input chunk keeps the job from finishing."""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support import Opens, chunk_hashes, gridshift, wait_until
from support.data.archives import chunk_path, synthetic
from support.faults import BadDisk, Held, preloading
from support.faults.network import NEEDS, Network, can_make_networks
from support.multi_user import MEAN, MultiUserCluster

TILES = "--chunks=time=year,lat=10,lon=20"
JOBS = {
    "quantile": (TILES, "--by=year", "--reduce=quantile:0.9"),
    "median": (TILES, "--by=year", "--reduce=median"),
    "rechunk": (TILES,),
    "mean": (TILES, "--by=year", "--reduce=mean"),
}
SMALL = ("--threads=1", "--memory=48MiB")
LATE_IN_2020 = 8760 + 8700
needs_network = pytest.mark.skipif(not can_make_networks(), reason=NEEDS)


@pytest.fixture(scope="module")
def archive(tmp_path_factory) -> Path:
    path = tmp_path_factory.mktemp("faults") / "era.zarr"
    gridshift("synth", path, "--years=2019..2020", "--grid=40x60")
    return path


@pytest.fixture
def network():
    with Network() as network:
        yield network


def test_the_reads_of_an_attempt_still_count_after_all_its_nodes_are_lost(
    archive, new_cluster, tmp_path
):
    cluster = new_cluster(2, *SMALL)
    with Held(chunk_path(archive, 8700)) as held:
        job = cluster.submit(archive, tmp_path / "out", *JOBS["rechunk"], "--sel=time=2019")
        held.wait_for_reader()
        record = cluster.location / "jobs" / job

        def saved_reads() -> int:
            return sum(map(int, re.findall(r'"input_chunks":(\d+)', record.read_text())))

        wait_until(lambda: saved_reads() > 4000, "half a year's reads to be saved")
        cluster.kill()
        saved = saved_reads()
    cluster.add(2, *SMALL)
    assert cluster.wait(job)["input_chunks"] == 8760 + saved


class Trial:
    """A job that suffers a fault in its second year, and must still give the same bytes."""

    def __init__(self, archive: Path, home: Path, cluster, job: str):
        self.dest = home / "result.zarr"
        self._archive = archive
        self._undisturbed = home / "undisturbed.zarr"
        self._cluster = cluster
        self._request = JOBS[job]

    @contextlib.contextmanager
    def midway(self):
        """2019 is committed and 2020 is being read. It cannot commit until the block has ended."""
        with Held(chunk_path(self._archive, LATE_IN_2020)) as held:
            self.job = self._cluster.submit(self._archive, self.dest, *self._request)
            held.wait_for_reader()
            wait_until(lambda: self._cluster.status(self.job)["sub_shuffles_committed"], "2019")
            yield
            assert gridshift("verify", self.dest, "--quick", status=1)["missing"] == ["2020"]

    def finishes(self):
        report = self._cluster.wait(self.job)
        self.is_right()
        return report

    def resumes_on_new_nodes(self):
        # Watch from before the nodes start, because they resume the job by themselves.
        with self.watching_2019():
            self._cluster.add(2, *SMALL)
            self._cluster.run(self._archive, self.dest, *self._request)
        self.is_right()

    @contextlib.contextmanager
    def watching_2019(self):
        with Opens(*(chunk_path(self._archive, 24 * day).parent for day in range(365))) as opens:
            yield
        assert not opens.paths, "what was committed was read again"

    def is_right(self):
        gridshift("verify", self.dest)
        gridshift("run", self._archive, self._undisturbed, *self._request, "--threads=2")
        assert chunk_hashes(self.dest) == chunk_hashes(self._undisturbed) != {}


@pytest.fixture
def new_trial(archive, tmp_path):
    return lambda cluster, job: Trial(archive, tmp_path, cluster, job)


def members(cluster) -> set[int]:
    return {node["pid"] for node in cluster.status()["nodes"]}


def coordinator(cluster) -> subprocess.Popen:
    status = cluster.status()
    (pid,) = (node["pid"] for node in status["nodes"] if node["id"] == status["coordinator"])
    return next(node for node in cluster.nodes if node.pid == pid)


def add_machines(cluster, network, count: int, mbit_s: int) -> dict:
    machines = {}
    for _ in range(count):
        machine = network.add(mbit_s)
        (node,) = cluster.add(1, *SMALL, f"--listen={machine.address}:0", wrapper=machine.wrapper)
        machines[node] = machine
    return machines


def test_failover_to_a_node_with_a_wrong_clock_keeps_the_age_of_a_job(
    tmp_path, new_cluster, new_trial
):
    cluster, began = new_cluster(1, *SMALL), time.monotonic()
    trial = new_trial(cluster, "mean")
    with trial.midway():
        cluster.add(1, *SMALL, env=preloading(tmp_path, "fast_clock"))
        before_s = cluster.status(trial.job)["wall_s"]
        cluster.nodes[0].kill()
    assert before_s < trial.finishes()["wall_s"] < time.monotonic() - began


@pytest.mark.parametrize("job", ["quantile", "rechunk", "mean"])
def test_a_third_of_the_nodes_killed_while_reading(new_cluster, new_trial, job):
    cluster = new_cluster(6, *SMALL)
    trial = new_trial(cluster, job)
    with contextlib.ExitStack() as stack:
        with trial.midway():
            stack.enter_context(trial.watching_2019())
            for node in cluster.nodes[:2]:
                node.kill()
        cluster.wait(trial.job)
    trial.is_right()


def test_coordinator_killed_while_reading(new_cluster, new_trial):
    cluster = new_cluster(3, *SMALL)
    trial = new_trial(cluster, "quantile")
    with trial.midway():
        coordinator(cluster).kill()
    trial.finishes()


@pytest.mark.long
@pytest.mark.parametrize("gains_first", [True, False], ids=["gain first", "loss first"])
def test_lost_coordinators_count_only_against_the_job_that_ran(
    new_cluster, archive, tmp_path, gains_first
):
    options = ("--threads=1", "--first-come-first-served")
    cluster, endless = new_cluster(1, *options), "synth://?years=1980..2024&grid=3000x3000"
    running = cluster.submit(endless, tmp_path / "running", "--by=year", "--reduce=max")
    queued = cluster.submit(archive, tmp_path / "queued", *JOBS["mean"])
    planned_bytes = cluster.status(running)["bytes_planned"]

    def reads_on(more_bytes: float) -> bool:
        wanted = cluster.status(running)["bytes_read"] + more_bytes

        def state_once_read() -> str | None:
            status = cluster.status(running)
            is_due = status["bytes_read"] >= wanted or status["state"] == "failed"
            return status["state"] if is_due else None

        return wait_until(state_once_read, "the first job to be read") != "failed"

    def replace_node():
        cluster.nodes[-1].kill()
        cluster.nodes[-1].wait()
        cluster.add(1, *options)

    if not gains_first:
        assert reads_on(1)
        replace_node()  # Only after a setback does a job save each small gain.
    first_gain = time.monotonic()
    assert reads_on(4e9)  # Further than any later node comes, so that none makes net progress.
    last_gain = time.monotonic()
    # A first try counts in full, for at most 15 s. Later, each interval between saves is a quarter
    # longer than the last, so a fifth of the gain may be unsaved.
    least_s = 110 - 15 if gains_first else 105 - (last_gain - first_gain) / 5
    while reads_on(1):
        assert time.monotonic() - last_gain < 400, "the job never fails"
        if cluster.status(queued)["state"] != "queued":
            break  # Only the end of the first job, which is still being recorded, may let it start.
        replace_node()

    failed = cluster.wait(running, status=1)
    assert time.monotonic() - last_gain > least_s, "the job failed before its deadline"
    assert "makes no net progress" in failed["error"]
    assert failed["bytes_planned"] == planned_bytes
    assert cluster.wait(queued)["state"] == "committed"


def test_graceful_restarts_of_the_coordinator_fail_no_job(new_cluster, tmp_path):
    cluster, endless = new_cluster(1, "--threads=1"), "synth://?years=1980..2024&grid=3000x3000"
    job = cluster.submit(endless, tmp_path / "result", "--by=year", "--reduce=max")

    def await_more_reads():
        before = cluster.status(job)["bytes_read"]  # It includes what earlier nodes have read.

        def has_read_or_ended() -> bool:
            status = cluster.status(job)
            return status["bytes_read"] > before or status["state"] == "failed"

        wait_until(has_read_or_ended, "more to be read")

    for _ in range(14):
        await_more_reads()
        cluster.nodes[-1].terminate()
        cluster.nodes[-1].wait()
        cluster.add(1, "--threads=1")

    await_more_reads()
    assert cluster.status(job)["state"] == "running"


def test_a_job_is_accepted_while_the_only_large_node_restarts(new_cluster, tmp_path):
    cluster = new_cluster(1, "--memory=40MiB")
    cluster.add(1, "--memory=1GiB", "--threads=1")
    cluster.nodes[-1].terminate()
    cluster.nodes[-1].wait()

    large_chunks = "synth://?years=2019&grid=3000x3000"
    job = cluster.submit(large_chunks, tmp_path / "result", "--isel=time=:2", "--reduce=max")
    wait_until(lambda: "large enough" in (cluster.status(job)["waiting_for"] or ""), "it to wait")
    cluster.add(1, "--memory=1GiB", "--threads=1")
    assert cluster.wait(job)["state"] == "committed"


def test_a_node_that_missed_a_failover_still_leaves_a_cluster_that_was_shut_down(new_cluster):
    cluster = new_cluster(3, *SMALL)
    first = coordinator(cluster)
    sleeper, successor = (node for node in cluster.nodes if node is not first)
    sleeper.send_signal(signal.SIGSTOP)
    first.kill()
    wait_until(lambda: members(cluster) == {successor.pid}, "the takeover")
    gridshift("down", cluster.location)
    successor.wait(timeout=120)
    sleeper.send_signal(signal.SIGCONT)
    assert sleeper.wait(timeout=120) == 0


def test_coordinator_paused_while_reading_is_replaced_and_joins_again(new_cluster, new_trial):
    cluster = new_cluster(3, *SMALL)
    trial = new_trial(cluster, "rechunk")
    with trial.midway():
        sleeper = coordinator(cluster)
        sleeper.send_signal(signal.SIGSTOP)
    cluster.wait(trial.job)
    sleeper.send_signal(signal.SIGCONT)
    wait_until(lambda: sleeper.pid in members(cluster), "it to join again")
    trial.finishes()


@needs_network
def test_coordinator_cut_off_from_the_clients_alone(network, new_cluster, archive, tmp_path):
    cluster = new_cluster(0, client_wrapper=network.hub.wrapper)
    machines = add_machines(cluster, network, 2, mbit_s=1000)
    network.drop([network.hub], [machines[coordinator(cluster)]])
    cluster.run(archive, tmp_path / "out", *JOBS["mean"], "--patience=10s")


@needs_network
def test_a_relayed_call_has_only_its_users_rights(network, new_cluster, tmp_path):
    cluster = new_cluster(0, client_wrapper=network.hub.wrapper)
    machines = add_machines(cluster, network, 2, mbit_s=1000)
    site = MultiUserCluster(cluster, tmp_path)
    network.drop([network.hub], [machines[coordinator(cluster)]])

    def run(source, status):
        request = ("run", source, site.ada / source.name, "--cluster", site.folder, *MEAN)
        env = {"GRIDSHIFT_TOKEN": site.tokens["ada"]}
        return gridshift(*request, status=status, env=env, wrapper=network.hub.wrapper)

    assert run(site.era, status=0)["user"] == "ada"
    assert run(site.secret, status=2)["failure"]["kind"] == "access_denied"


@needs_network
@pytest.mark.parametrize("victim", ["coordinator", "member"])
@pytest.mark.parametrize("fault", ["cut off", "incoming dropped", "outgoing dropped"])
def test_node_cut_off_from_the_other_nodes_while_reading(
    network, new_cluster, new_trial, victim, fault
):
    cluster = new_cluster(0, client_wrapper=network.hub.wrapper)
    machines = add_machines(cluster, network, 4, mbit_s=1000)
    trial = new_trial(
        cluster,
        {"cut off": "mean", "incoming dropped": "rechunk", "outgoing dropped": "quantile"}[fault],
    )
    with trial.midway():
        first = coordinator(cluster)
        node = next(node for node in machines if (node is first) == (victim == "coordinator"))
        alone, others = [machines.pop(node)], machines.values()
        if fault != "incoming dropped":
            network.drop(alone, others)
        if fault != "outgoing dropped":
            network.drop(others, alone)
    trial.finishes()
    wait_until(lambda: members(cluster) == {node.pid for node in machines}, "the others to unite")
    network.heal()
    wait_until(lambda: node.pid in members(cluster), "it to join again")


@needs_network
def test_link_between_two_members_cut_while_reading(network, new_cluster, new_trial):
    cluster = new_cluster(0, client_wrapper=network.hub.wrapper)
    machines = add_machines(cluster, network, 4, mbit_s=1000)
    trial = new_trial(cluster, "rechunk")
    with trial.midway():
        del machines[coordinator(cluster)]
        one, other, _ = machines.values()
        network.cut([one], [other])
    trial.finishes()


@pytest.mark.alone
@needs_network
def test_node_slowed_tenfold_while_reading_has_its_work_moved(network, new_cluster, tmp_path):
    cluster = new_cluster(0, client_wrapper=network.hub.wrapper)
    *others, slow = add_machines(cluster, network, 4, mbit_s=60).values()
    request = (synthetic("2011..2020", "30x40"), tmp_path / "result.zarr", *JOBS["median"])
    job = cluster.submit(*request)
    wait_until(lambda: network.received_bytes(slow) > 1e6, "the node to take part")
    network.limit(slow, mbit_s=6)
    cluster.wait(job)
    gridshift("verify", request[1])
    assert network.received_bytes(slow) < min(map(network.received_bytes, others)) / 2


def test_all_nodes_killed_while_reading_and_the_client_reconnects(new_cluster, new_trial):
    cluster = new_cluster(3, *SMALL)
    trial = new_trial(cluster, "median")
    with trial.midway():
        client = cluster.follow(trial.job)
        cluster.kill()
    cluster.add(2, *SMALL)
    _, said = client.communicate(timeout=300)
    assert client.returncode == 0, said[-1000:]
    trial.is_right()
    wait_until(lambda: not cluster.spill_files(), "the spill of old and new nodes to go")


@pytest.mark.long
def test_no_nodes_left_is_reported_and_resumes(new_cluster, new_trial):
    cluster = new_cluster(2, *SMALL)
    trial = new_trial(cluster, "mean")
    with trial.midway():
        client = cluster.follow(trial.job)
        cluster.kill()
    _, said = client.communicate(timeout=180)
    assert client.returncode == 1
    assert "1 of 2 sub-shuffles are committed" in said
    trial.resumes_on_new_nodes()


@pytest.mark.parametrize("victim", ["coordinator", "member"])
def test_sigterm_makes_a_node_leave_and_say_so(new_cluster, new_trial, victim):
    cluster = new_cluster(3, *SMALL, "--silence=4m")  # Longer than the test waits.
    trial = new_trial(cluster, "median")
    with trial.midway():
        first = coordinator(cluster)
        node = next(node for node in cluster.nodes if (node is first) == (victim == "coordinator"))
        node.terminate()
        node.wait(timeout=40)  # Even if it is the one that is stuck in a read.
    wait_until(lambda: is_done_without(cluster, trial.job, node), "the job", timeout_s=120)
    trial.finishes()


def is_done_without(cluster, job, node) -> bool:
    with contextlib.suppress(AssertionError):  # Between two coordinators nobody answers.
        return node.pid not in members(cluster) and cluster.status(job)["state"] == "committed"
    return False


@pytest.mark.alone
@pytest.mark.parametrize(
    "hours",
    [range(100, 8760, 100), [100]],
    ids=["early", "when a year may be nearly read"],
)
def test_nodes_that_join_are_used_by_a_running_job(new_cluster, archive, tmp_path, hours):
    cluster = new_cluster(1, *SMALL)
    with contextlib.ExitStack() as holds:
        held = [holds.enter_context(Held(chunk_path(archive, at))) for at in hours]
        job = cluster.submit(archive, tmp_path / "result.zarr", *JOBS["median"])
        wait_until(lambda: any(chunk.has_reader() for chunk in held), "a held read")
        newcomers = cluster.add(2, *SMALL)
    planned = cluster.wait(job)["bytes_planned"]
    for node in newcomers:
        read_bytes = int(Path(f"/proc/{node.pid}/io").read_text().split()[1])
        assert read_bytes > planned / 100


def test_damaged_spill_is_recomputed(new_cluster, new_trial):
    """A rechunk prunes nothing, so its owners read back all that they spill (journal 2474)."""
    cluster = new_cluster(2, *SMALL)
    trial = new_trial(cluster, "rechunk")

    def is_mostly_read() -> bool:
        status = cluster.status(trial.job)
        return status["bytes_read"] > 0.9 * status["bytes_planned"]

    with trial.midway():
        wait_until(is_mostly_read, "more of 2020 than fits in memory")
        assert not cluster.events("shard_lost")
        assert sum(map(flip_bits, cluster.spill_files())) > 10
    report = trial.finishes()
    assert {event["cause"] for event in cluster.events("shard_lost")} == {"SpillCorrupt"}
    assert report["bytes_read"] > report["bytes_planned"]


def test_damaged_spill_changes_no_median(new_cluster, new_trial):
    """A median's owners spill little and prune it, so the damage may miss all that they need."""
    cluster = new_cluster(2, *SMALL)
    trial = new_trial(cluster, "median")
    with trial.midway():
        wait_until(lambda: sum(map(flip_bits, cluster.spill_files())) > 10, "spill to damage")
    trial.finishes()


def flip_bits(path: Path) -> int:
    """Sets a bit here and there among what has been written, and says how many."""
    flipped = 0
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        for at in range(1001, path.stat().st_size, 100_000):
            byte = os.pread(file.fileno(), 1, at)
            if byte and 0 < byte[0] < 0x80:
                flipped += os.pwrite(file.fileno(), bytes([byte[0] | 0x80]), at)
    return flipped


def test_scratch_disk_full_while_spilling_fails_no_job(new_cluster, new_trial, tmp_path):
    cluster = new_cluster(1, *SMALL)
    disk = BadDisk(tmp_path, cluster.scratch, "full")
    cluster.add(1, *SMALL, env=disk.env)
    trial = new_trial(cluster, "median")
    with trial.midway():
        assert disk.struck()
    trial.finishes()
    assert cluster.nodes[0].pid in members(cluster)
