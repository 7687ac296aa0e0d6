"""A job that reads a plain Zarr result in the last step of an update, which masks its chunks."""

import pytest

from support import wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request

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
