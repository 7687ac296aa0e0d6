"""SOURCE, DEST and CLUSTER on a real S3 server."""

import re
import threading

import pytest
import zarr

from support import chunk_hashes, gridshift
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import Proxy

TILES = {"time": "year", "lat": 4, "lon": 5}
P90 = Request(sel={"time": ("2019", "2020")}, chunks=TILES, reduce=("quantile:0.9",), by="year")
SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


@pytest.mark.parametrize("job", [P90, Request(chunks=TILES)], ids=["p90", "rechunk"])
@pytest.mark.parametrize("encoding", [{}, {"shards": (50, 9, 14)}], ids=["plain", "sharded"])
def test_all_three_on_s3(tmp_path, s3, new_cluster, cluster, job, encoding):
    source, bucket = write(weather(), tmp_path / "in", {"time": 5}, **encoding), s3.bucket()
    s3.upload(source, f"{bucket}/in")
    remote = new_cluster(3, location=f"{bucket}/cluster", env=s3.env)

    remote.run(f"{bucket}/in", f"{bucket}/out", *job)
    repeat = remote.run(f"{bucket}/in", f"{bucket}/out", *job)
    cluster.run(source, tmp_path / "out", *job)

    gridshift("verify", f"{bucket}/out", env=s3.env)
    job.check(source, s3.path(f"{bucket}/out"))
    assert chunk_hashes(s3.path(f"{bucket}/out")) == chunk_hashes(tmp_path / "out")
    assert repeat["sub_shuffles_reused"] == repeat["sub_shuffles"]


def test_transient_errors_are_retried_and_only_wanted_chunks_fetched(tmp_path, s3):
    source, bucket = write(weather(), tmp_path / "in", {"time": 5}), s3.bucket()
    s3.upload(source, f"{bucket}/in")
    refused = set()

    def refuse_each_request_once(data: bytes):
        line = re.match(rb"(GET|HEAD|PUT|POST|DELETE) /\S+", data)
        if line and line[0] not in refused:
            refused.add(line[0])
            return SLOW_DOWN

    with Proxy(("127.0.0.1", 0), ("127.0.0.1", s3.port), refuse_each_request_once) as proxy:
        env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        gridshift("run", f"{bucket}/in", f"{bucket}/out", *P90, "--nodes=2", env=env)

    P90.check(source, s3.path(f"{bucket}/out"))
    fetched = (re.match(rb"GET /\w+/in/t2m/c/(\d+)/", line) for line in refused)
    assert {int(match[1]) for match in fetched if match} == set(range(147))
    assert any(line.startswith(b"PUT") for line in refused)


def test_a_repeat_checks_its_inputs_in_bulk_and_sees_one_change(tmp_path, s3, new_cluster):
    source, bucket = write(weather(), tmp_path / "in", {"time": 1}), s3.bucket()
    s3.upload(source, f"{bucket}/in")
    asked, probed = [], []

    def note(data: bytes):
        requests = probed if b"bytes=0-0" in data else asked
        requests.extend(re.findall(rb"^(?:GET|HEAD) /\w+/in/t2m/c/(\d+)", data))

    with Proxy(("127.0.0.1", 0), ("127.0.0.1", s3.port), note) as proxy:
        env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        cluster = new_cluster(2, "--cache=1GiB", env=env)

        def chunks_read(dest):
            return cluster.run(f"{bucket}/in", tmp_path / dest, *P90)["input_chunks"]

        assert chunks_read("cold") == 731
        assert chunks_read("repeat") == 0
        assert len(asked) < 731 + 100
        # Only a request shows that a chunk may still be read, so each is asked for a byte.
        assert len(set(probed)) == 731
        assert len(probed) < 731 + 100

        chunk_path(source, 500).write_bytes(chunk_path(source, 200).read_bytes())
        s3.upload(source, f"{bucket}/in")
        assert chunks_read("changed") == 366
    P90.check(source, tmp_path / "changed")


def test_a_label_that_changes_fails_a_job_and_an_append_does_not(tmp_path, s3, new_cluster):
    data, bucket = weather(730), s3.bucket()
    data["time"].encoding = {"chunks": (1000,)}
    source = write(data, tmp_path / "in", {"time": 5})
    s3.upload(source, f"{bucket}/in")
    may_read = threading.Event()

    def hold_chunks(request: bytes):
        if re.match(rb"GET /\w+/in/t2m/c/", request):
            may_read.wait()

    with Proxy(("127.0.0.1", 0), ("127.0.0.1", s3.port), hold_chunks) as proxy:
        env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        cluster = new_cluster(2, env=env)

        def run_beside_upload(dest, status):
            may_read.clear()
            job = cluster.submit(f"{bucket}/in", tmp_path / dest, *P90)
            s3.upload(source / "time", f"{bucket}/in/time")
            may_read.set()
            return cluster.wait(job, status=status)

        times = zarr.open_array(source / "time")
        times.append(times[-5:] + 5)
        run_beside_upload("grown", status=0)
        times.resize((730,))
        s3.upload(source / "time", f"{bucket}/in/time")
        times[700] += 1
        assert "/in/time have changed" in run_beside_upload("relabelled", status=1)["error"]


def test_a_missing_object_is_named(tmp_path, s3):
    source, bucket = write(weather(), tmp_path / "in", {"time": 5}), s3.bucket()
    chunk_path(source, 9).unlink()
    s3.upload(source, f"{bucket}/in")

    outcome = gridshift("run", f"{bucket}/in", f"{bucket}/out", *P90, status=1, env=s3.env)

    assert "t2m/c/9/0/0" in outcome["error"]


def test_a_coordinator_that_the_store_denies_steps_down(tmp_path, s3, new_cluster):
    source, bucket = write(weather(), tmp_path / "in", {"time": 1}), s3.bucket()
    s3.upload(source, f"{bucket}/in")
    wrong, patient = {"AWS_SECRET_ACCESS_KEY": "wrong"}, "--silence=40s"
    for places in [(f"{bucket}/in", tmp_path / "out"), (source, f"{bucket}/out")]:
        cluster = new_cluster(0, env=s3.env)
        cluster.add(1, patient, env=wrong)
        first = cluster.status()["coordinator"]
        assert "403" in cluster.run(*places, *P90, status=1)["error"], "no node could do better"
        assert cluster.status()["coordinator"] == first

        cluster.add(1, patient)
        cluster.run(*places, *P90)
        assert cluster.status()["coordinator"] != first


def test_a_job_goes_on_without_nodes_that_the_store_denies(tmp_path, s3, new_cluster):
    source, bucket = write(weather(), tmp_path / "in", {"time": 1}), s3.bucket()
    s3.upload(source, f"{bucket}/in")
    mixed = new_cluster(2, env=s3.env)
    mixed.add(5, env={"AWS_SECRET_ACCESS_KEY": "wrong"})

    mixed.run(f"{bucket}/in", f"{bucket}/out", *P90)
    mixed.run(source, f"{bucket}/written", *P90)

    assert "403" in mixed.logs()
    P90.check(source, s3.path(f"{bucket}/out"))
    assert chunk_hashes(s3.path(f"{bucket}/written")) == chunk_hashes(s3.path(f"{bucket}/out"))
