"""Faults at exact steps of a commit, which are recognised by the nodes' requests to S3."""

import contextlib
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import S3Server, chunk_hashes, files, gridshift, start, wait_until
from support.data import archives
from support.data.oracle import open_zarr
from support.faults import Gate, Held, Proxy

SOURCE = archives.synthetic("2019..2019", "20x30")
TILES = ("--chunks=time=year,lat=10,lon=10", "--by=year")
P90, MEAN = (*TILES, "--reduce=quantile:0.9"), (*TILES, "--reduce=mean")
STEPS = {
    "staging": (rb"PUT \S*/staging/.*content-length: [1-9]", 0),
    "declaring its intent": (rb"PUT \S*/staging/\S*/intent", 0),
    "writing the manifest": (rb"PUT \S*/slots/.*content-length: [1-9]", 0),
    "copying": (rb"PUT \S*/c/.*x-amz-copy-source", 3),
    "publishing": (rb"POST \S*/c/\S*uploadId", 3),
}


class Commit:
    """Three nodes and a job of one sub-shuffle, with one of the nodes held at a step."""

    def __init__(self, cluster, s3, gate: Gate):
        self.cluster = cluster
        self.gate = gate
        self.url = f"{s3.bucket()}/result.zarr"
        self.dest = s3.path(self.url)
        self._s3 = s3
        self.add_nodes(3)
        self.job = cluster.submit(SOURCE, self.url, *P90)
        self.node = cluster.nodes[gate.wait_for_sender()]

    def add_nodes(self, count: int):
        for _ in range(count):
            self.cluster.add(1, "--threads=1", env=self.gate.node_env())

    def inject(self, how: signal.Signals):
        self.node.send_signal(how)
        self.gate.admit_the_others()

    def cancel(self) -> str:
        cancel = ("cancel", self.cluster.location, self.job, "--patience=120s")
        return gridshift(*cancel)["state"]

    def wake(self):
        """Delivers the paused node's requests, resumes it, and waits until it has joined again."""
        self.gate.deliver()
        self.node.send_signal(signal.SIGCONT)
        wait_until(self._has_joined_and_is_idle, "the woken node to join again")
        self.cluster.run(SOURCE, f"{self.url}-next", *MEAN)

    def _has_joined_and_is_idle(self) -> bool:
        nodes = self.cluster.status()["nodes"]
        return any(n["pid"] == self.node.pid and not n["memory_used_bytes"] for n in nodes)

    def wipe(self):
        bucket, prefix = self.url.removeprefix("s3://").split("/")
        client = self._s3.client()
        for file in client.list_objects_v2(Bucket=bucket, Prefix=f"{prefix}/")["Contents"]:
            client.delete_object(Bucket=bucket, Key=file["Key"])

    def staged(self) -> list:
        return [path for path in files(self.dest) if "staging" in path.parts]

    def holds_the_result_of(self, request):
        undisturbed = self.cluster.home / "undisturbed.zarr"
        gridshift("run", SOURCE, undisturbed, *request, "--threads=1")
        assert chunk_hashes(self.dest) == chunk_hashes(undisturbed) != {}
        gridshift("verify", self.url, env=self._s3.env)


@pytest.fixture
def held_at(new_cluster, s3, request):
    def start(step: str) -> Commit:
        gate = Gate(s3, *STEPS[step])
        request.addfinalizer(gate.__exit__)
        return Commit(new_cluster(0, env=s3.env), s3, gate)

    return start


@pytest.mark.parametrize("step", STEPS)
def test_node_killed_while(held_at, step):
    commit = held_at(step)
    commit.inject(signal.SIGKILL)
    commit.gate.lose()
    commit.cluster.wait(commit.job)
    commit.holds_the_result_of(P90)


@pytest.mark.parametrize("step", STEPS)
def test_zombie_changes_no_committed_byte(held_at, step):
    commit = held_at(step)
    commit.inject(signal.SIGSTOP)
    commit.cluster.wait(commit.job)
    commit.wake()
    commit.holds_the_result_of(P90)
    wait_until(lambda: not commit.staged(), "what it staged too late to be removed")


@pytest.mark.parametrize("step", ["staging", "writing the manifest"])
def test_zombie_commits_nothing_after_a_cancel(held_at, s3, step):
    commit = held_at(step)
    commit.node.send_signal(signal.SIGSTOP)
    assert commit.cancel() == "cancelled"
    commit.wake()
    assert not chunk_hashes(commit.dest)
    found = gridshift("verify", commit.url, env=s3.env, status=1)
    assert [part["committed"] for part in found["sub_shuffles"]] == [False]


@pytest.mark.parametrize("step", STEPS)
def test_zombie_leaves_a_new_job_in_the_same_dest_alone(held_at, step):
    commit = held_at(step)
    commit.inject(signal.SIGSTOP)
    assert commit.cancel() in ("cancelled", "committed")
    commit.wipe()
    commit.cluster.run(SOURCE, commit.url, *MEAN)
    commit.wake()
    commit.holds_the_result_of(MEAN)


def test_all_killed_before_the_first_manifest_shows_nothing_and_leaves_no_staging(held_at):
    commit = held_at("writing the manifest")
    commit.cluster.kill()
    commit.gate.lose()
    abandoned = commit.staged()
    assert abandoned
    assert not chunk_hashes(commit.dest)
    result = open_zarr(commit.dest, mask_and_scale=False)
    assert result["t2m"].isnull().all()
    assert (result["t2m_count"] == -1).all()

    commit.add_nodes(2)
    commit.cluster.wait(commit.job)
    commit.holds_the_result_of(P90)
    wait_until(lambda: not commit.staged(), "the abandoned staging to be removed")


def test_interrupted_publish_is_finished_without_reading_again(held_at, s3):
    commit = held_at("publishing")
    wait_until(lambda: chunk_hashes(commit.dest), "the first chunks")
    commit.cluster.kill()
    commit.gate.lose()
    found = gridshift("verify", commit.url, env=s3.env, status=1)
    assert [(part["committed"], part["published"]) for part in found["sub_shuffles"]] == [
        (True, False)
    ]

    commit.add_nodes(2)
    report = commit.cluster.wait(commit.job)
    assert report["bytes_read"] <= report["bytes_planned"]
    commit.holds_the_result_of(P90)


@pytest.mark.long
@pytest.mark.parametrize("holds", ["DEST", "DEST and CLUSTER"])
def test_store_gone_is_reported_and_resumes(new_cluster, tmp_path, holds):
    with S3Server(tmp_path / "s3") as s3, Gate(s3, *STEPS["writing the manifest"]) as gate:
        bucket = s3.bucket()
        location = f"{bucket}/cluster" if "CLUSTER" in holds else None
        cluster = new_cluster(0, location=location, env=s3.env)
        cluster.add(2, "--threads=1", env=gate.node_env())
        client = cluster.follow(cluster.submit(SOURCE, f"{bucket}/result.zarr", *P90))
        gate.wait_for_sender()
        # A store that hangs is harder to notice than one that refuses.
        s3.process.send_signal(signal.SIGSTOP)
        gate.lose()
        _, said = client.communicate(timeout=180)
        assert client.returncode == 1, said[-1000:]
        assert "is committed." in said

        s3.process.send_signal(signal.SIGCONT)
        cluster.run(SOURCE, f"{bucket}/result.zarr", *P90, "--patience=120s")
        gridshift("verify", f"{bucket}/result.zarr", env=s3.env)


@pytest.mark.long
def test_input_that_kills_its_readers_fails_the_job(new_cluster, s3, tmp_path, request):
    source = f"{s3.bucket()}/era.zarr"
    s3.upload(archives.write(archives.weather(730), tmp_path / "era.zarr", {"time": 73}), source)
    cluster = new_cluster(0, env=s3.env)
    poison = threading.Event()
    poison.set()

    def add_node(start):
        number = len(cluster.nodes)

        def kill_reader(data: bytes):
            if poison.is_set() and re.match(rb"GET \S*/t2m/c/9/0/0", data):
                cluster.nodes[number].kill()

        proxy = Proxy(("127.0.0.1", 0), (s3.host, s3.port), kill_reader)
        request.addfinalizer(proxy.__exit__)
        start(env={"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"})

    def has_ended_with_three_nodes_up(client) -> bool:
        ended = client.done()
        while sum(node.poll() is None for node in cluster.nodes) < 3:
            add_node(cluster.launch)
        return ended

    add_node(cluster.add)  # Only the first is sure to live long enough to be seen to join.
    with ThreadPoolExecutor() as pool:
        client = pool.submit(cluster.run, source, tmp_path / "result.zarr", *MEAN, status=1)
        wait_until(lambda: has_ended_with_three_nodes_up(client), "the job to fail", timeout_s=180)
    assert "2019 is committed" in client.result()["error"]

    poison.clear()
    cluster.run(source, tmp_path / "result.zarr", *MEAN)
    gridshift("verify", tmp_path / "result.zarr")


def env_through(proxy: Proxy, s3) -> dict[str, str]:
    return s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}


def test_a_submission_survives_a_failed_request_after_its_record_is_saved(
    s3, new_cluster, tmp_path
):
    replies, is_saved = [b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"] * 3, []

    def inspect(data: bytes) -> bytes | None:
        is_saved.extend(re.findall(rb"^PUT \S*/jobs/", data))
        if is_saved and replies and re.match(rb"GET \S*prefix=\S*lease", data):
            return replies.pop()

    cluster = new_cluster(0, location=f"{s3.bucket()}/cluster", env=s3.env)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        cluster.add(1, env=env_through(proxy, s3))
        cluster.run(SOURCE, tmp_path / "out.zarr", *MEAN)
    assert not replies


def test_a_failure_to_publish_does_not_say_that_nothing_is_committed(s3, new_cluster):
    copies, url = [], f"{s3.bucket()}/out.zarr"

    def inspect(data: bytes) -> bytes | None:
        if re.match(rb"(?is)PUT \S*/c/.*x-amz-copy-source", data):
            copies.append(data)
            return b"HTTP/1.1 500 Internal Server Error\r\nContent-Length: 0\r\n\r\n"

    cluster = new_cluster(0)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        cluster.add(1, env=env_through(proxy, s3))
        job = cluster.submit(SOURCE, url, *MEAN)
        wait_until(lambda: copies, "the manifest")
        ended = gridshift("cancel", cluster.location, job)
    assert "Nothing is committed" not in ended["error"]
    assert ended["sub_shuffles_committed"] == 1


def test_a_submission_that_has_failed_never_runs(s3, new_cluster, tmp_path):
    refused = []

    def inspect(data: bytes) -> bytes | None:
        if re.match(rb"PUT \S*/jobs/", data):
            refused.append(data)
            return b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"

    cluster = new_cluster(0, location=f"{s3.bucket()}/cluster", env=s3.env)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        cluster.add(1, env=env_through(proxy, s3))
        cluster.run(SOURCE, dest := tmp_path / "out.zarr", *MEAN, status=1)
    # A record that arrives after all finds its job fenced off.
    assert refused
    assert list(dest.glob("__gridshift/*/generations/0.closed"))


def test_a_failed_submission_says_so_if_it_may_still_run(s3, new_cluster):
    def inspect(data: bytes) -> bytes | None:
        if re.match(rb"PUT \S*(/jobs/|\.closed)", data):
            return b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"

    cluster = new_cluster(0, location=f"{(bucket := s3.bucket())}/cluster", env=s3.env)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        cluster.add(1, env=env_through(proxy, s3))
        assert "may still run" in cluster.run(SOURCE, f"{bucket}/out", *MEAN, status=1)["error"]


def test_a_repeated_submission_is_not_acknowledged_if_it_was_taken_back(s3, new_cluster):
    saved, over = threading.Event(), threading.Event()

    def stall_after_the_save(data: bytes):
        if re.match(rb"PUT \S*/jobs/", data):
            saved.set()
        elif saved.is_set() and re.match(rb"(GET|HEAD|PUT) ", data):
            over.wait()

    def spoil_the_look_into_dest(data: bytes) -> bytes | None:
        if re.match(rb"GET \S*prefix=out\S*slots", data):
            return b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"
        if re.match(rb"PUT \S*\.closed", data):
            over.wait()

    cluster = new_cluster(0, location=f"{(bucket := s3.bucket())}/cluster", env=s3.env)
    with (
        Proxy(("127.0.0.1", 0), (s3.host, s3.port), stall_after_the_save) as first,
        Proxy(("127.0.0.1", 0), (s3.host, s3.port), spoil_the_look_into_dest) as second,
        ThreadPoolExecutor() as pool,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(over.set)
        cluster.add(1, env=env_through(first, s3))
        words = (SOURCE, f"{bucket}/out", *MEAN, "--detach", "--patience=120s")
        answer = pool.submit(cluster.run, *words, status=1)
        (_,) = wait_until(lambda: list(s3.path(bucket).glob("cluster/jobs/[!.]*")), "a record")
        cluster.kill()
        (generations,) = s3.path(bucket).glob("out/__gridshift/*/generations")
        (generations / "0.closed").write_text("taken back")
        cluster.add(1, env=env_through(second, s3))
        assert "will not run" in answer.result()["error"]


def test_a_taking_back_sends_nothing_that_could_strike_the_repeated_submission(s3, new_cluster):
    removed = []

    def inspect(data: bytes) -> bytes | None:
        if re.match(rb"PUT \S*/jobs/", data):
            return b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"
        removed.extend(re.findall(rb"(?:^DELETE \S*/|<Key>)cluster/(\w+)/[0-9a-f]{16}\b", data))

    cluster = new_cluster(0, location=f"{(bucket := s3.bucket())}/cluster", env=s3.env)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        cluster.add(1, env=env_through(proxy, s3))
        cluster.run(SOURCE, f"{bucket}/out", *MEAN, status=1)
    assert list(s3.path(f"{bucket}/out").glob("__gridshift/*/generations/0.closed"))
    assert not removed


def test_a_late_taking_back_leaves_the_claim_of_the_repeated_submission(s3, new_cluster, tmp_path):
    late, has_ended = [], threading.Event()

    def inspect(data: bytes) -> bytes | None:
        if re.match(rb"PUT \S*/jobs/", data):
            return b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"
        if found := re.match(rb"PUT \S*/(out/__gridshift/\w+/generations/\d+)\.closed", data):
            late.append(found[1].decode())
            has_ended.wait()
            return b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n"

    source = archives.write(archives.weather(40), tmp_path / "in.zarr", {"time": 40})
    cluster = new_cluster(0, location=f"{(bucket := s3.bucket())}/cluster", env=s3.env)
    run = ("run", source, f"{bucket}/out", "--var=t2m", "--reduce=max", "--cluster")
    with (
        Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy,
        Held(source / "t2m/c/0/0/0") as held,
    ):
        (first,) = cluster.add(1, env=env_through(proxy, s3))
        client = start(*run, cluster.location, env=s3.env)
        try:
            wait_until(lambda: late, "the taking back")
            first.kill()
            cluster.add(1)
            held.wait_for_reader()
            if not s3.path(f"{bucket}/{late[0]}").with_name("1").exists():
                pytest.fail("the request that is on its way closes the running job's generation")
        finally:
            has_ended.set()
            client.kill()
            client.communicate()


def test_a_taking_back_that_begins_late_does_not_fail_the_repeat(s3, new_cluster, tmp_path):
    def refuse_the_save(data: bytes) -> bytes | None:
        if re.match(rb"PUT \S*/jobs/", data):
            return b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"

    source = archives.write(archives.weather(40), tmp_path / "in.zarr", {"time": 40})
    cluster = new_cluster(0, location=f"{(bucket := s3.bucket())}/cluster", env=s3.env)
    with (
        Gate(s3, rb"PUT \S*/generations/0\.") as gate,
        ThreadPoolExecutor() as pool,
        contextlib.ExitStack() as stack,
    ):
        port = int(gate.node_env()["AWS_ENDPOINT_URL"].rpartition(":")[2])
        proxy = stack.enter_context(Proxy(("127.0.0.1", 0), ("127.0.0.1", port), refuse_the_save))
        held = stack.enter_context(Held(source / "t2m/c/0/0/0"))
        (first,) = cluster.add(1, env=env_through(proxy, s3))
        running = pool.submit(cluster.run, source, f"{bucket}/out", "--var=t2m", "--reduce=max")
        gate.wait_for_sender()
        first.kill()
        cluster.add(1)
        held.wait_for_reader()
        assert gate.replay() == {412}
        stack.close()
        assert running.result()["state"] == "committed"


def test_a_repeated_submission_runs_after_an_equal_job_that_overtook_it(s3, new_cluster, tmp_path):
    source = archives.write(archives.weather(40), tmp_path / "in.zarr", {"time": 40})
    cluster = new_cluster(0, location=f"{(bucket := s3.bucket())}/cluster", env=s3.env)
    request = (source, f"{bucket}/out", "--var=t2m", "--reduce=max", "--patience=600s")
    with Gate(s3, rb"PUT \S*/claims/") as gate:
        (first,) = cluster.add(1, env=gate.node_env())
        with start("run", *request, "--cluster", cluster.location, env=s3.env) as client:
            try:
                gate.wait_for_sender()
                client.send_signal(signal.SIGSTOP)
                first.kill()
                cluster.add(1)
                with Held(source / "t2m/c/0/0/0"):
                    gridshift("cancel", cluster.location, cluster.submit(*request), env=s3.env)
            finally:
                client.send_signal(signal.SIGCONT)
            assert client.wait() == 0
