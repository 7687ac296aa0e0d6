"""What a cached answer asks of its bucket, with and without `allow --uniform-access`."""

import re
import tempfile

import pytest

from support import gridshift, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import Proxy

MEAN = Request(sel={"time": ("2019", "2020")}, reduce=("mean",), by="year")
DENIAL = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
CHUNK_READ = re.compile(rb"GET /\w+/in/t2m/c/(\d+)/")


class Bucket:
    """An archive of two years in chunks of five days, and the chunks that nodes have asked for."""

    def __init__(self, s3, folder):
        self.s3, self.name, self.asked, self.denied = s3, s3.bucket(), [], set()
        self.folder, self.url = write(weather(), folder / "in", {"time": 5}), f"{self.name}/in"

    def upload(self):
        self.s3.upload(self.folder, self.url)

    def answer(self, request: bytes) -> bytes | None:
        chunks = [int(chunk) for chunk in CHUNK_READ.findall(request)]
        self.asked += chunks
        return DENIAL if self.denied.intersection(chunks) else None


@pytest.fixture
def bucket(s3, tmp_path):
    bucket = Bucket(s3, tmp_path)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), bucket.answer) as proxy:
        bucket.env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        yield bucket


def allow(cluster, folder: str, *flags: str) -> dict:
    return gridshift("allow", cluster.location, f"--read={folder}", *flags, env=cluster.env)


@pytest.mark.parametrize("cache", ["--cache=1GiB", "--local-cache=64MiB"])
def test_one_object_answers_for_all_only_while_the_operator_says_so(
    bucket, new_cluster, tmp_path, cache
):
    bucket.upload()
    cluster = new_cluster(1, cache, env=bucket.env)

    def repeat() -> tuple[int, int]:
        """How many chunks a job has had to read, and how many it has asked for."""
        bucket.asked.clear()
        outcome = cluster.run(bucket.url, dest := tempfile.mkdtemp(dir=tmp_path), *MEAN)
        MEAN.check(bucket.folder, dest)
        return outcome["input_chunks"] - outcome["local_cache_hits"], len(set(bucket.asked))

    wait_until(lambda: repeat()[0] == 0, "the cache to fill")
    allow(cluster, f"{bucket.url}-other", "--uniform-access")
    assert repeat() == (0, 147)
    allow(cluster, bucket.url, "--uniform-access")
    assert repeat() == (0, 2)
    allow(cluster, bucket.url)
    assert repeat() == (0, 147)


def test_a_changed_chunk_is_seen_with_uniform_access(bucket, new_cluster, tmp_path):
    bucket.upload()
    cluster = new_cluster(2, "--cache=1GiB", "--local-cache=64MiB", env=bucket.env)
    allow(cluster, bucket.name, "--uniform-access")
    cluster.run(bucket.url, tmp_path / "cold", *MEAN)

    chunk_path(bucket.folder, 100).write_bytes(chunk_path(bucket.folder, 40).read_bytes())
    bucket.upload()

    assert cluster.run(bucket.url, tmp_path / "changed", *MEAN)["sub_shuffles_reused"] == 1
    MEAN.check(bucket.folder, tmp_path / "changed")


def test_an_absent_object_does_not_answer_for_the_others(bucket, new_cluster, tmp_path):
    for absent in (0, 1):
        chunk_path(bucket.folder, absent).unlink()
    bucket.upload()
    cluster = new_cluster(1, "--cache=1GiB", env=bucket.env)
    allow(cluster, bucket.url, "--uniform-access")
    request = ("--sel=time=2019", "--by=year", "--reduce=mean", "--absent-chunks=fill")
    cluster.run(bucket.url, tmp_path / "cold", *request)
    assert cluster.run(bucket.url, tmp_path / "repeat", *request)["input_chunks"] == 0

    bucket.denied.update(range(2, 147))

    failed = cluster.run(bucket.url, tmp_path / "denied", *request, status=1)
    assert failed["failure"]["kind"] == "access_denied"


def test_withdrawing_a_grant_ends_its_uniform_access(new_cluster, tmp_path):
    cluster = new_cluster(1)
    (archive := tmp_path / "archive").mkdir()
    assert allow(cluster, archive, "--uniform-access")["uniform_access"] == [str(archive)]
    assert allow(cluster, archive, "--withdraw")["uniform_access"] == []
