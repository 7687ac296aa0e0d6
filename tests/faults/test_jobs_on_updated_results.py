"""A job that reads a plain Zarr result in the last step of an update, which masks its chunks."""

import threading

import pytest

from support import wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.servers.clouds import WebServer, files_in

MARKER = b"Gridshift is deleting this object. " + b"7" * 32
MAXIMUM = Request(reduce=("max",))


def replace(chunk, contents: bytes):
    chunk.with_name("next").write_bytes(contents)
    chunk.with_name("next").rename(chunk)


@pytest.mark.parametrize("encoding", [{}, {"compressors": None}], ids=["zstd", "raw"])
def test_a_job_that_meets_a_marker_reads_its_successor(tmp_path, new_cluster, encoding):
    source = write(weather(8), tmp_path / "in", {"time": 2}, **encoding)
    chunk, nodes = chunk_path(source, 1), new_cluster(2)
    successor = chunk_path(source, 2).read_bytes()
    replace(chunk, MARKER)

    job = nodes.submit(source, tmp_path / "out", *MAXIMUM)
    wait_until(lambda: "is being replaced" in nodes.logs(), "the job to meet the marker")
    replace(chunk, successor)

    nodes.wait(job)
    MAXIMUM.check(source, tmp_path / "out")


@pytest.mark.parametrize(
    ("contents", "kind"), [(MARKER, "source_changed"), (MARKER[::-1], "corrupt_input")]
)
def test_a_marker_that_stays_is_not_called_corrupt(tmp_path, new_cluster, contents, kind):
    source = write(weather(8), tmp_path / "in", {"time": 2})
    replace(chunk_path(source, 1), contents)

    failed = new_cluster(2).run(source, tmp_path / "out", *MAXIMUM, status=1)

    assert failed["failure"]["kind"] == kind
    assert failed["failure"]["objects"] == [str(chunk_path(source, 1))]


def test_a_marker_that_is_gone_before_the_leader_looks_is_not_called_corrupt(tmp_path, new_cluster):
    weather(8).chunk(time=2).to_zarr(tmp_path / "in", zarr_format=2, consolidated=True)
    has_looked = threading.Event()

    def respond(request):
        if request.headers.get("Range") == "bytes=0-34":
            has_looked.set()
        if request.command == "GET" and request.path == "/in/t2m/1.0.0" and not has_looked.is_set():
            return 200, {"ETag": '"marker"'}, MARKER
        return files_in(tmp_path)(request)

    with WebServer(respond) as server:
        ended = new_cluster(1).run(f"{server.origin}/in", tmp_path / "out", *MAXIMUM, status=None)
    assert ended["state"] == "committed", ended["failure"]["kind"]
