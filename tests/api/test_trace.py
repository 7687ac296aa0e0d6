"""`run --trace`: one timeline of all nodes."""

import collections
import itertools
import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

import gridshift as api
from support import MAIN_JOB, gridshift, start, wait_until
from support.clients.wire import Channel, number, text
from support.data.archives import chunk_path, repeat, synthetic, weather, write
from support.faults import Held, pause
from support.multi_user import MEAN, MultiUserCluster

SOURCE = synthetic("2019..2021", "80x160")
FETCH_TRACE = b"\x14"


class Trace:
    """A trace file, checked for what Perfetto needs: named tracks, whose events never overlap."""

    def __init__(self, path: Path):
        content = json.loads(path.read_text())
        self.metadata, events = content["metadata"], content["traceEvents"]
        self.spans = [event for event in events if event["ph"] == "X"]
        self.marks = [event["name"] for event in events if event["ph"] == "i"]
        self.nodes = {
            it["pid"]: it["args"]["name"] for it in events if it["name"] == "process_name"
        }
        self.rows = {it["tid"]: it["args"]["name"] for it in events if it["name"] == "thread_name"}
        by_row = collections.defaultdict(list)
        for span in self.spans:
            assert span["pid"] in self.nodes
            assert min(span["ts"], span["dur"]) >= 0
            by_row[span["tid"]].append(span)
        assert by_row.keys() == self.rows.keys()
        for earlier, later in itertools.chain(*map(itertools.pairwise, by_row.values())):
            assert earlier["ts"] + earlier["dur"] <= later["ts"]

    def names(self) -> set[str]:
        return {span["name"] for span in self.spans}


def test_local_nodes(tmp_path):
    options = ("--nodes=2", "--threads=1", "--memory=256MiB", f"--trace={tmp_path / 'trace.json'}")
    job = gridshift("run", SOURCE, tmp_path / "out", *MAIN_JOB, *options)
    trace = Trace(tmp_path / "trace.json")
    assert trace.metadata == {"job": job["id"], "dropped_events": 0, "lost_nodes": []}
    assert len(trace.nodes) == 2
    assert trace.names() >= {"decoding", "filtering", "finishing", "committing", "2019", "2021"}
    assert {"thread", "sub-shuffles", "writing to DEST"} <= set(trace.rows.values())


@pytest.mark.alone
def test_nodes_that_share_only_s3_and_were_started_at_different_times(new_cluster, s3, tmp_path):
    bucket = s3.bucket()
    cluster = new_cluster(1, location=f"{bucket}/cluster", env=s3.env)
    time.sleep(3)
    cluster.add(1)
    job = cluster.run(SOURCE, f"{bucket}/out", *MAIN_JOB, f"--trace={tmp_path / 'trace.json'}")

    trace = Trace(tmp_path / "trace.json")
    assert len(trace.nodes) == 2
    # Each node's clock starts with the node. On one clock, a leader outlasts its gang's reading.
    leading = {it["name"]: it for it in trace.spans if it["name"].startswith("leading ")}
    for span in (span for span in trace.spans if span["name"] == "decoding"):
        leader, margin_us = leading[f"leading {span['args']['sub_shuffle']}"], 500_000
        assert leader["ts"] - margin_us < span["ts"] < leader["ts"] + leader["dur"] + margin_us
    assert trace.metadata["job"] == job["id"]


def start_traced(cluster, source, tmp_path, *request) -> subprocess.Popen:
    options = (f"--cluster={cluster.location}", f"--trace={tmp_path / 'trace.json'}")
    return start("run", source, tmp_path / "out", *request, *options, stderr=subprocess.PIPE)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_node_holds_up_neither_the_job_nor_the_trace(new_cluster, tmp_path, fault):
    cluster = new_cluster(3)
    source = write(weather(), tmp_path / "era.zarr", {"time": 1})
    lost = cluster.status()["nodes"][0]
    with Held(chunk_path(source, 799)) as held:
        run = start_traced(cluster, source, tmp_path, *MEAN)
        held.wait_for_reader()
        wait_until(lambda: cluster.status()["jobs"][0]["wall_s"] > 2, "the nodes to be followed")
        next(node for node in cluster.nodes if node.pid == lost["pid"]).send_signal(fault)
    assert run.wait() == 0
    assert "store" in Trace(tmp_path / "trace.json").names()


def test_a_trace_says_when_events_were_dropped(new_cluster, tmp_path):
    """While its client is stopped, a node makes more events than it keeps."""
    cluster = new_cluster(1)
    shard = weather(500, grid=(40, 40)).drop_vars("time")
    source = repeat(write(shard, tmp_path / "era.zarr", {"time": 1}, shards=(500, 40, 40)), 60)
    with Held(chunk_path(source, 0)) as held:
        run = start_traced(cluster, source, tmp_path, "--var=t2m", "--reduce=mean")
        held.wait_for_reader()
        pause(run.pid)
    cluster.wait(cluster.status()["jobs"][0]["id"])
    run.send_signal(signal.SIGCONT)
    assert run.wait() == 0

    trace = Trace(tmp_path / "trace.json")
    assert trace.metadata["dropped_events"] > 0
    assert "events were dropped" in trace.marks
    assert "warning: the trace lacks" in run.stderr.read()


def test_a_token_holder_gets_the_events_of_their_own_job_only(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    node, traced = shared.coordinator(), (*MEAN, f"--trace={tmp_path / 'trace.json'}")
    shared.run("bo", shared.era, shared.bo / "out", *traced, "--sel=time=2019")
    job = shared.run("ada", shared.era, shared.ada / "out", *traced, "--sel=time=2020")
    spans = Trace(tmp_path / "trace.json").spans
    assert {span["args"]["sub_shuffle"] for span in spans} == {"2020", "leading 2020"}

    def fetch(user: str) -> bytes:
        with Channel(node["address"], shared.tokens[user]) as channel:
            return channel.call(
                FETCH_TRACE + text(node["id"]) + text(job["id"]) + number(0)
            ).message

    # A page ends with its first event's number, its events and two flags. Ada's has the last
    # events, or a number above 0 if her client has acknowledged them all.
    blank = number(0) * 4
    assert b"2020" not in fetch("bo")
    assert fetch("bo").endswith(blank)
    assert b"2020" in (own := fetch("ada")) or not own.endswith(blank)


def test_a_file_that_cannot_be_written_is_refused_before_the_job(tmp_path):
    trace = f"--trace={tmp_path / 'absent/trace.json'}"
    refusal = gridshift("run", SOURCE, tmp_path / "out", *MAIN_JOB, trace, status=2)
    assert "absent/trace.json" in refusal["error"]
    assert not (tmp_path / "out").exists()


def test_only_a_timeline_is_replaced(tmp_path):
    run = ("run", "synth://?years=2019&grid=2x2", tmp_path / "out", f"--trace={tmp_path / 'file'}")
    (tmp_path / "file").write_text("the only copy")
    gridshift(*run, status=2)
    assert (tmp_path / "file").read_text() == "the only copy"
    (tmp_path / "file").write_text('{"traceEvents":[]}')
    gridshift(*run)


@pytest.mark.parametrize("method", ["to_zarr", "submit"])
def test_from_python(cluster, tmp_path, method):
    run = getattr(api.source(synthetic("2019..2019", "4x4"))["t2m"].max("time"), method)
    started = run(tmp_path / "out", cluster=cluster.location, trace=tmp_path / "trace.json")
    if method == "submit":
        started.result()
    assert "finishing" in Trace(tmp_path / "trace.json").names()
