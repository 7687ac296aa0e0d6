"""A write meets another request to its key, gets no answer, or meets an earlier overwrite."""

import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import gridshift
from support.binary import start
from support.faults import Gate, Proxy, completion_of, last_reply
from support.servers.gcs import GcsModel
from support.watch import wait_until

SOURCE = "synth://?years=2019&grid=2x3"
CONDITIONAL = re.compile(
    rb"(PUT|POST|DELETE) (\S+?)(\?\S*)? .*(if-none-match|if-match|if-generation-match)"
    rb"|POST (\S+/moveTo/\S+)",
    re.DOTALL | re.IGNORECASE,
)
CODES = {"s3": b"ConditionalRequestConflict", "azure": b"PendingCopyOperation", "model": b""}


@pytest.fixture
def model():
    with GcsModel() as server:
        yield server


class Conflicts(Proxy):
    """Answers every other conditional write to each key with 409, starting with the first.

    As on S3, an upload whose completion has met a conflict can never be completed.
    """

    def __init__(self, server, code: bytes):
        super().__init__(("127.0.0.1", 0), (server.host, server.port), self._refuse)
        self.env, self.refused = server.env_through(self.server_address[1]), []
        self._reply = last_reply(409, b"<Error><Code>%b</Code></Error>" % code)
        self._owed, self._dead_uploads, self._lock = set(), set(), threading.Lock()

    def _refuse(self, data: bytes) -> bytes | None:
        if not (write := CONDITIONAL.match(data)):
            return None
        query = write[3] or b""
        key = (write[1], write[2] or write[5], b"blocklist" in query)
        with self._lock:
            if query not in self._dead_uploads and key in self._owed:
                self._owed.remove(key)
                return None
            self._owed.add(key)
            self._dead_uploads |= {query} if b"uploadId" in query else set()
            self.refused.append(key[1].decode())
        return self._reply


@pytest.mark.parametrize("name", ["out.zarr", "out.icechunk"])
@pytest.mark.parametrize("service", CODES)
def test_no_conflict_is_taken_for_a_lost_race(request, new_cluster, service, name):
    server = request.getfixturevalue(service)
    dest = f"{(bucket := server.bucket())}/{name}"
    with Conflicts(server, CODES[service]) as proxy:
        cluster = new_cluster(1, location=f"{bucket}/cluster", env=proxy.env)
        cluster.run(SOURCE, dest, "--reduce=max")
        cluster.run(SOURCE, dest, "--reduce=min", "--overwrite")
        assert gridshift("verify", dest, env=proxy.env)["complete"]
        assert gridshift("delete", dest, env=proxy.env)["deleted"]
    for part in ("claim", "lease", "slots"):
        assert any(part in key for key in proxy.refused), part


@pytest.mark.long
def test_one_write_without_an_answer_ends_no_command(s3, new_cluster):
    """Each kind of write waits for its timeout, so they all do at once."""
    writes = {
        rb"PUT \S*/probe-": "run",
        completion_of("claim.json"): "run",
        rb"PUT \S*/slots/": "run",
        rb"DELETE \S*/t2m/c/": "delete",
        rb"PUT \S*/cluster/jobs/": "submit",
        rb"PUT \S*/cluster/identity": "submit",
    }

    def lose_one(write: bytes, command: str):
        bucket, lost, has_ended = s3.bucket(), [], threading.Event()

        def hold(data: bytes) -> bytes | None:
            if lost or not re.match(write, data):
                return None
            lost.append(data)
            has_ended.wait()
            return last_reply(503)

        run = ("run", SOURCE, f"{bucket}/out.zarr", "--reduce=max")
        with Proxy(("127.0.0.1", 0), (s3.host, s3.port), hold) as proxy:
            env = s3.env_through(proxy.server_address[1])
            try:
                if command == "submit":
                    run += (
                        "--cluster",
                        new_cluster(1, location=f"{bucket}/cluster", env=env).location,
                    )
                gridshift(*run, env=env)
                if command == "delete":
                    gridshift("delete", run[2], env=env)
            finally:
                has_ended.set()
        assert lost, write

    with ThreadPoolExecutor(len(writes)) as pool:
        list(pool.map(lose_one, writes, writes.values()))


LAST_STEP = completion_of("/out.zarr/__gridshift/claim.json")
# Where the repeat is when the first overwrite, which was stopped in its last step, goes on.
MEETINGS = {
    "staging": rb"PUT \S*/out.zarr/__gridshift/new-.*copy-source",
    "claiming": LAST_STEP,
    "computing": rb"PUT \S*gridshift-new/\S*/generations/",
}


@pytest.mark.parametrize("meeting", MEETINGS)
def test_an_overwrite_may_be_repeated_while_a_stopped_one_is_ending(s3, meeting):
    gridshift("run", SOURCE, dest := f"{s3.bucket()}/out.zarr", "--reduce=max", env=s3.env)
    overwrite = ("run", SOURCE, dest, "--reduce=min", "--overwrite")
    with (
        ThreadPoolExecutor() as pool,
        Gate(s3, LAST_STEP) as first_gate,
        Gate(s3, MEETINGS[meeting]) as second_gate,
        start(*overwrite, env=first_gate.node_env(), stderr=subprocess.DEVNULL) as first,
    ):
        try:
            first_gate.wait_for_sender()
            first.send_signal(signal.SIGTERM)
            repeat = pool.submit(gridshift, *overwrite, env=second_gate.node_env())
            wait_until(lambda: second_gate.held or repeat.done(), "the repeat")
        finally:
            first_gate.deliver()
        first.wait()
        second_gate.deliver()
        repeat.result()
    assert gridshift("verify", dest, env=s3.env)["complete"]
    assert gridshift(*overwrite[:-1], env=s3.env)["state"] == "committed"


def test_no_refusal_advises_removing_a_sound_store(tmp_path):
    gridshift("run", SOURCE, result := tmp_path / "out.zarr", "--reduce=max")
    (foreign := tmp_path / "foreign").mkdir()
    for file in (foreign / "notes", tmp_path / "theirs.nc"):
        file.write_text("notes")
    for dest, *options in [[result], [foreign], [foreign, "--overwrite"], [tmp_path / "theirs.nc"]]:
        refusal = gridshift("run", SOURCE, dest, "--reduce=min", *options, status=2)["error"]
        assert not re.search("remove|delete", refusal.replace(str(tmp_path), ""), re.IGNORECASE)
