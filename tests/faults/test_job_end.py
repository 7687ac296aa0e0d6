"""A job is reported as committed only once readers see its result, whatever happens as it ends."""

import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

import gridshift as gs
from support import files, gridshift, wait_until
from support.data.archives import chunk_path, weather, write
from support.faults import STORES_ERROR, Gate, Held, Proxy, completion_of, last_reply

MIN, MAX = (("--by=year", f"--reduce={name}", "--update") for name in ("min", "max"))
YEARS = weather().t2m.resample(time="YS")
STEPS = {
    "closing": rb"PUT \S*\.closed",
    "verdict": rb"PUT \S*\.checked",
    "commit": rb"PUT \S*\.next",
    "chunk": completion_of("t2m/c/1/"),
    "head": rb"(?si)PUT \S*/repo .*if-match",
}


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


def result(s3, source, name="out") -> str:
    gridshift("run", source, url := f"{s3.bucket()}/{name}", *MIN, env=s3.env)
    return url


class Outage(Proxy):
    """A way to `s3` that fails with `status` from the request `first` on, until it `is_over`."""

    def __init__(self, s3, first: bytes, status=503):
        self.has_begun, self.is_over = threading.Event(), threading.Event()

        def inspect(request: bytes) -> bytes | None:
            if re.match(first, request):
                self.has_begun.set()
            is_out = self.has_begun.is_set() and not self.is_over.is_set()
            return last_reply(status, STORES_ERROR) if is_out else None

        super().__init__(("127.0.0.1", 0), (s3.host, s3.port), inspect)
        self.env = s3.env_through(self.server_address[1])


def killed_at(step, s3, new_cluster, source, url):
    """A cluster whose only node was killed at this `step` of an update, and that job."""
    with Gate(s3, STEPS[step]) as gate:
        cluster = new_cluster(0, env=s3.env)
        cluster.add(1, env=gate.node_env())
        job = cluster.submit(source, url, *MAX)
        gate.wait_for_sender()
        cluster.kill()
    return cluster, job


@pytest.mark.parametrize(
    ("name", "step", "state"),
    [
        ("out", "verdict", "cancelled"),
        ("out", "commit", "committed"),
        ("out", "chunk", "committed"),
        ("out.icechunk", "verdict", "cancelled"),
        ("out.icechunk", "head", "committed"),
    ],
)
def test_a_cancel_without_nodes_says_what_readers_see(s3, new_cluster, source, name, step, state):
    cluster, job = killed_at(step, s3, new_cluster, source, url := result(s3, source, name))
    assert gridshift("cancel", cluster.location, job, env=s3.env)["state"] == state
    seen = gs.open(s3.path(url), partial=state == "cancelled").t2m
    assert seen.equals(YEARS.max() if state == "committed" else YEARS.min())


@pytest.mark.parametrize("flaw", ["is vouched for", "has a damaged record"])
def test_no_job_reads_a_half_installed_result_that(s3, new_cluster, source, tmp_path, flaw):
    killed_at("chunk", s3, new_cluster, source, url := result(s3, source))
    run = ["run", s3.path(url), tmp_path / "mean", "--var=t2m", "--reduce=mean"]
    if flaw == "is vouched for":
        assert "unfinished" in gridshift(*run, "--old-result=checked", status=2)["error"]
    else:
        next(s3.path(url).glob("__gridshift/*/revisions/0.next")).write_text("torn")
        assert "0.next" in gridshift(*run, status=None)["error"]


@pytest.mark.parametrize(("zarr_format", "root"), [(2, ".zmetadata"), (3, "zarr.json")])
def test_a_result_that_grows_can_be_read_until_its_root_is_replaced(s3, source, zarr_format, root):
    run = ("run", source, url := f"{s3.bucket()}/out", *MAX, f"--zarr-format={zarr_format}")
    gridshift(*run, "--sel=time=2019..2019", env=s3.env)
    with Gate(s3, completion_of(f"out/{root}")) as gate:
        gate.kill_sender(*run)
        assert xr.open_zarr(s3.path(url), consolidated=True).load().t2m.equals(YEARS.max()[:1])


def resumed_with_old_chunks(s3, new_cluster, source, in_bucket=False):
    """A repository whose chunks were written by a killed job in 1970, and their paths."""
    killed_at("verdict", s3, new_cluster, source, url := f"{s3.bucket()}/out.icechunk")
    chunks = list(files(s3.path(url) / "chunks"))
    for chunk in chunks:
        os.utime(chunk, (1, 1))
    dest = url if in_bucket else s3.path(url)
    assert gridshift("run", source, dest, *MAX, env=s3.env)["bytes_read"] == 0
    return s3.path(url), chunks


@pytest.mark.parametrize("in_bucket", [False, True])
def test_a_collection_that_has_listed_its_garbage_spares_a_resumed_job(
    s3, new_cluster, source, in_bucket
):
    folder, garbage = resumed_with_old_chunks(s3, new_cluster, source, in_bucket)
    for chunk in garbage:
        chunk.unlink()
    assert min(chunk.stat().st_mtime for chunk in files(folder / "chunks")) > 1
    assert gs.open(folder).t2m.equals(YEARS.max())
    gridshift("verify", folder)
    chunks = set(files(folder / "chunks"))
    assert gridshift("run", source, folder, *MAX)["bytes_read"] == 0
    assert set(files(folder / "chunks")) == chunks
    gridshift("verify", folder)
    gridshift("delete", folder)
    assert not files(folder)


def test_a_job_with_a_damaged_record_leaves_no_update_half_installed(s3, new_cluster, source):
    cluster, job = killed_at("chunk", s3, new_cluster, source, url := result(s3, source))
    (cluster.location / "jobs" / job).write_text("torn")
    cluster.add(1)
    cluster.wait(job, status=1)
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())


@pytest.mark.parametrize(
    ("name", "step"), [("out", "closing"), ("out", "chunk"), ("out.icechunk", "head")]
)
def test_a_complete_job_outlasts_an_outage_of_its_dest(s3, new_cluster, source, name, step):
    url = result(s3, source, name)
    with Outage(s3, STEPS[step]) as outage:
        cluster = new_cluster(1, env=outage.env)
        job = cluster.submit(source, url, *MAX)
        wait_until(
            lambda: "cannot be ended yet" in cluster.logs() or cluster.events("job_ended"),
            "the requests to be given up",
        )
        outage.is_over.set()
        cluster.wait(job)
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())


@pytest.mark.parametrize(("name", "step"), [("out", "chunk"), ("out.icechunk", "head")])
def test_a_coordinator_that_alone_cannot_publish_hands_over(s3, new_cluster, source, name, step):
    url, cluster = result(s3, source, name), new_cluster(0, env=s3.env)
    with Outage(s3, STEPS[step], status=403) as outage:
        cluster.add(1, env=outage.env)
        cluster.add(1)
        cluster.run(source, url, *MAX)
        assert outage.has_begun.is_set()
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())


def test_the_cluster_finishes_a_half_installed_update_when_dest_is_back(s3, new_cluster, source):
    url = result(s3, source)
    with Outage(s3, STEPS["chunk"], status=403) as outage:
        cluster = new_cluster(1, env=outage.env)
        assert "may yet commit" in cluster.run(source, url, *MAX, status=1)["error"]
        outage.is_over.set()
        wait_until(lambda: not files(cluster.location / "unfenced"), "the installation")
    assert gs.open(s3.path(url)).t2m.equals(YEARS.max())
    gridshift("verify", url, env=s3.env)


@pytest.mark.parametrize("name", ["out", "out.icechunk"])
def test_the_same_update_waits_for_one_that_is_ending(s3, new_cluster, source, name):
    url = result(s3, source, name)
    with Gate(s3, STEPS["verdict"]) as gate, ThreadPoolExecutor() as pool:
        cluster = new_cluster(1, env=gate.node_env())
        first = cluster.submit(source, url, *MAX)
        gate.wait_for_sender()
        second = pool.submit(cluster.submit, source, url, *MAX)
        wait_until(lambda: second.done() or "waits for the end" in cluster.logs(), "the second")
        gate.deliver()
        cluster.wait(first)
        assert cluster.wait(second.result())["bytes_read"] == 0


def test_an_overwrite_that_cannot_resume_its_last_attempt_returns_its_result(
    cluster, source, tmp_path
):
    def overwrite():
        yearly = gs.source(source).t2m.resample(time="YS").max()
        return yearly.submit(tmp_path / "out", mode="w", cluster=cluster.location)

    cluster.run(source, tmp_path / "out", *MIN)
    with Held(chunk_path(source, 9)):
        first = overwrite()
        wait_until(lambda: first.status().sub_shuffles_committed, "the first year")
        first.cancel()
    (chunk := chunk_path(source, 0)).write_bytes(chunk.read_bytes())
    with Held(chunk):
        second = overwrite()
    assert second.result().t2m.equals(YEARS.max())
