"""A job reports its bottleneck. Each one here dominates, unless other work starves the nodes."""

import contextlib
import subprocess
import time

import pytest

import gridshift as api
from support import BINARY, MAIN_JOB, wait_until
from support.data.archives import chunk_path, repeat, synthetic, weather, write
from support.faults import BadDisk, Held, Proxy, Throttle
from support.servers.s3 import free_port

MEAN = ("--var=t2m", "--reduce=mean")
RECHUNK = ("--var=t2m", "--chunks=time=year,lat=20,lon=20", "--sink")


def assert_limited_by(activity: str, job: dict):
    assert job["limit"]["activity"] == activity, job["time_s"]
    assert sum(job["time_s"].values()) == pytest.approx(job["wall_s"])


@contextlib.contextmanager
def distant(s3, request: bytes, delay_s: float):
    """The environment of a node whose matching S3 requests are delayed."""

    def delay(data: bytes):
        if data.startswith(request):
            time.sleep(delay_s)

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), delay) as proxy:
        yield s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}


@pytest.mark.alone
def test_a_slow_store(new_cluster, s3, tmp_path):
    source = f"{s3.bucket()}/era.zarr"
    s3.upload(write(weather(), tmp_path / "era.zarr", {"time": 400}), source)
    with distant(s3, f"GET {source.removeprefix('s3:/')}/t2m/c/".encode(), 8) as env:
        job = new_cluster(2, env=env).run(source, tmp_path / "out", *MEAN)
    assert_limited_by("store", job)


@pytest.mark.alone
def test_a_slow_dest(new_cluster, s3):
    bucket = s3.bucket()
    with distant(s3, f"PUT {bucket.removeprefix('s3:/')}/out/".encode(), 0.5) as env:
        source = synthetic("2010..2019", "2x2")
        cluster = new_cluster(1, "--threads=1", env=env)
        job = cluster.run(source, f"{bucket}/out", *MAIN_JOB)
    # Claiming DEST is part of planning, and is as slow.
    assert job["time_s"]["committing"] > (job["wall_s"] - job["time_s"]["planning"]) / 2


@pytest.mark.alone
def test_heavy_compression(new_cluster, tmp_path):
    hour = weather(1, grid=(500, 500)).drop_vars("time")
    bz2 = {"name": "numcodecs.bz2", "configuration": {"level": 9}}
    source = repeat(write(hour, tmp_path / "era.zarr", {}, compressors=[bz2]), 100)
    job = new_cluster(1, "--threads=1").run(source, tmp_path / "out", *MEAN, "--isel=lat=0:10")
    assert_limited_by("decoding", job)


@pytest.mark.alone
def test_a_slow_network(new_cluster, tmp_path):
    cluster = new_cluster(0)
    with contextlib.ExitStack() as proxies:
        for _ in range(2):
            port = free_port()
            proxies.enter_context(Proxy(("127.0.0.2", port), ("127.0.0.1", port), Throttle(1e6)))
            cluster.add(1, f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2", "--threads=1")
        job = cluster.run(synthetic("2019..2019", "40x40"), tmp_path / "out", *RECHUNK)
    assert_limited_by("network", job)


@pytest.mark.alone
def test_one_slow_disk_among_fast_ones(new_cluster, tmp_path):
    """The other nodes wait for their frames to be accepted, which is not the network's fault."""
    cluster, scratch = new_cluster(1, "--memory=64MiB"), tmp_path / "slow"
    scratch.mkdir()
    disk = BadDisk(tmp_path, scratch, "slow", bytes_per_s=3e6)
    cluster.add(1, "--memory=64MiB", f"--scratch={scratch}", env=disk.env)
    job = cluster.run(synthetic("2019..2019", "60x80"), tmp_path / "out", *RECHUNK)
    assert_limited_by("spill", job)


@pytest.mark.alone
def test_another_job_that_holds_every_core(new_cluster, tmp_path):
    cluster = new_cluster(1, "--threads=1", "--first-come-first-served")
    first = cluster.submit(synthetic("1700..2200", "300x600"), tmp_path / "long", *MAIN_JOB)
    second = cluster.submit(synthetic("2019..2019", "2x2"), tmp_path / "short", *MAIN_JOB)
    wait_until(lambda: cluster.status(second)["wall_s"] > 5, "the second job to have waited")
    assert_limited_by("queue", cluster.status(second))
    assert cluster.status(first)["time_s"]["queue"] < 1


def test_the_summary_says_it_in_words(tmp_path):
    source = write(weather(), tmp_path / "era.zarr", {"time": 400})
    command = [BINARY, "run", source, tmp_path / "out", *MEAN, "--memory=256MiB"]
    with Held(chunk_path(source, 0)) as held:
        run = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        held.wait_for_reader()
        time.sleep(8)
    summary = " ".join(run.communicate()[0].split())
    assert " time store " in summary
    assert "limit waiting for the source's store. A faster or nearer store would help" in summary


def test_python_has_it_in_the_status(cluster, tmp_path):
    t2m = api.source(synthetic("2019..2019", "4x4"))["t2m"]
    job = t2m.max("time").submit(tmp_path / "out", cluster=cluster.location)
    job.result()
    status = job.status()
    assert status.time_s[status.limit.activity] == pytest.approx(status.limit.share * status.wall_s)
    assert str(status.limit).startswith(f"Limited by {status.limit.description} (")
