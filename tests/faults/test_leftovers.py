"""What a deleted result leaves or brings back costs no user a file, and enters no later result."""

import os
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

from support import BINARY, files, gridshift
from support.data.archives import weather, write
from support.faults import Gate, Proxy, Recorder, completion_of, last_reply

REQUEST = ("--reduce=max",)
CHUNK = "t2m/c/0/0"
CLAIM = "__gridshift/claim.json"
COMPLETION = completion_of(r"/out.zarr/t2m/c/")
MARKER = b"Gridshift is deleting this object. " + b"7" * 32


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def pool():
    with ThreadPoolExecutor() as threads:
        yield threads


def put(store, url, key, content):
    scheme, _, bucket, folder = url.split("/")
    if scheme == "az:":
        store.put(bucket, f"{folder}/{key}", content)
    else:
        store.client().put_object(Bucket=bucket, Key=f"{folder}/{key}", Body=content)


def test_a_deleter_that_wakes_under_a_second_tombstone_spares_a_restored_file(s3, source, pool):
    url = f"{s3.bucket()}/out.zarr"
    gridshift("run", source, url, *REQUEST, env=s3.env)
    backup, claim = ((s3.path(url) / key).read_bytes() for key in (CHUNK, CLAIM))
    with Gate(s3, rb"HEAD \S*/t2m/c/") as first, Gate(s3, rb"DELETE \S*/claim.json") as last:
        sleeper = pool.submit(gridshift, "delete", url, env=first.node_env(), status=None)
        first.wait_for_sender()
        gridshift("delete", url, env=s3.env)
        put(s3, url, CHUNK, backup)
        put(s3, url, CLAIM, claim)
        deleting = pool.submit(gridshift, "delete", url, env=last.node_env())
        last.wait_for_sender()
        first.deliver()
        sleeper.result()
        last.deliver()
        deleting.result()
    assert (s3.path(url) / CHUNK).read_bytes() == backup


def test_a_job_removes_the_markers_that_a_deletion_has_left(azure, source, tmp_path):
    url = f"{azure.bucket()}/out.zarr"
    for key in (CHUNK, "zarr.json", "old/c/0"):
        put(azure, url, key, MARKER)
    gridshift("run", source, url, *REQUEST, env=azure.env)
    found = azure.download(url, tmp_path / "copy")
    assert xr.open_zarr(found).t2m.equals(weather().t2m.max("time"))
    assert not files(found / "old")


def test_a_marker_hides_no_data_and_a_file_of_its_length_is_data(azure, source):
    put(azure, url := f"{azure.bucket()}/out.zarr", "z", MARKER)
    put(azure, url, "notes", b"x" * len(MARKER))
    assert "(notes)" in gridshift("run", source, url, *REQUEST, env=azure.env, status=2)["error"]
    gridshift("delete", url, env=azure.env, status=2)
    assert "notes" in azure.keys(url)


def test_a_job_replaces_a_marker_that_arrives_while_it_runs(azure, source, pool):
    url = f"{azure.bucket()}/out.zarr"
    with Gate(azure, COMPLETION) as gate:
        running = pool.submit(gridshift, "run", source, url, *REQUEST, env=gate.node_env())
        gate.wait_for_sender()
        put(azure, url, CHUNK, MARKER)
        gate.deliver()
        running.result()
    assert gridshift("verify", url, env=azure.env)["complete"]


@pytest.mark.parametrize("is_repeated", [False, True], ids=["sent once", "sent twice"])
def test_no_job_succeeds_with_an_old_chunk_that_arrives_at_the_last_moment(
    s3, source, pool, is_repeated
):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr", *REQUEST)
    gridshift(*run, env=s3.env)
    old = (s3.path(url) / CHUNK).read_bytes()[::-1]
    gridshift("delete", url, env=s3.env)
    with Gate(s3, COMPLETION) as gate:
        running = pool.submit(gridshift, *run, env=gate.node_env(), status=None)
        gate.wait_for_sender()
        put(s3, url, CHUNK, old)
        if is_repeated:
            gate.replay()
        gate.deliver()
        assert CHUNK in running.result()["error"]
    assert CHUNK in gridshift(*run, env=s3.env, status=None)["error"]
    assert not gridshift("verify", url, env=s3.env, status=1)["complete"]


def test_no_resume_succeeds_with_an_old_coordinate_that_arrives_after_its_check(s3, source, pool):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr", *REQUEST)
    gridshift(*run, env=s3.env)
    old = (coordinate := s3.path(url) / "lat/c.0").read_bytes()[::-1]
    coordinate.unlink()
    with Gate(s3, rb"(HEAD|POST) \S*/out.zarr/lat/c.0", letting=1) as gate:
        running = pool.submit(gridshift, *run, env=gate.node_env(), status=None)
        gate.wait_for_sender()
        put(s3, url, "lat/c.0", old)
        gate.deliver()
        assert "lat/c.0" in running.result()["error"]


def test_a_chunk_without_values_is_written_so_that_no_old_one_can_take_its_key(s3, tmp_path):
    source = write(weather().where(False), tmp_path / "in.zarr", {"time": 73})
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *REQUEST, env=s3.env)
    assert (s3.path(url) / CHUNK).exists()


def test_a_block_that_is_repeated_with_its_list_brings_no_deleted_chunk_back(azure, source):
    url = f"{azure.bucket()}/out.zarr"
    with Recorder(azure, rb"PUT \S*/out.zarr/t2m/c/") as gateway:
        gridshift("run", source, url, *REQUEST, env=gateway.node_env())
    gridshift("delete", url, env=azure.env)
    gateway.replay()
    assert not azure.keys(url)


@pytest.mark.parametrize("has_token", [False, True], ids=["key", "SAS token"])
def test_repeating_its_staging_too_brings_no_chunk_back_on_azure(azure, source, has_token):
    url = f"{azure.bucket()}/out.zarr"
    with Recorder(azure, rb"PUT \S*/out.zarr/") as gateway:
        env = gateway.node_env()
        if has_token:
            del env["AZURE_STORAGE_ACCOUNT_KEY"]
            env["AZURE_STORAGE_SAS_TOKEN"] = azure.container_signature(url.split("/")[2])
        gridshift("run", source, url, *REQUEST, env=env)
    gridshift("delete", url, env=azure.env)
    gateway.replay()
    assert {key.split("/")[0] for key in azure.keys(url)} == {"__gridshift"}


def test_a_node_sends_the_blocks_that_azure_refuses_to_copy(azure, source):
    refused = []

    def refuse_copies(data: bytes) -> bytes | None:
        if b"x-ms-copy-source" in data:
            refused.append(data)
            return last_reply(403, b"<Error><Code>CannotVerifyCopySource</Code></Error>")

    url = f"{azure.bucket()}/out.zarr"
    with Proxy(("127.0.0.1", 0), (azure.host, azure.port), refuse_copies) as proxy:
        gridshift(
            "run",
            source,
            url,
            *REQUEST,
            env=azure.env_through(proxy.server_address[1])
            | {"GRIDSHIFT_NO_REPEATED_REQUESTS": "1"},
        )
    assert refused
    assert gridshift("verify", url, env=azure.env)["complete"]


def test_a_copy_that_times_out_on_azure_is_repeated_as_a_copy(azure, source):
    replies, blocks = [last_reply(500, b"<Error><Code>OperationTimedOut</Code></Error>")], []

    def time_out_once(data: bytes) -> bytes | None:
        if re.match(rb"PUT \S*/t2m/c/\S*blockid", data):
            blocks.append(b"x-ms-copy-source" in data)
            return replies.pop() if replies else None

    with Proxy(("127.0.0.1", 0), (azure.host, azure.port), time_out_once) as proxy:
        env = azure.env_through(proxy.server_address[1])
        gridshift("run", source, f"{azure.bucket()}/out.zarr", *REQUEST, env=env)
    assert blocks == [True, True]


def test_a_chunk_takes_the_place_of_a_directory_that_azure_has_kept(azure, source):
    directories = [CHUNK]

    def hierarchical(data: bytes) -> bytes | None:
        """Azurite has no hierarchical namespace, so this answers for one empty directory."""
        request = re.match(rb"(\w+) \S*/out.zarr/t2m/c/0/0[ ?]", data)
        if not (request and directories):
            return None
        if request[1] == b"DELETE":
            directories.clear()
            return last_reply(202)
        if request[1] == b"PUT":
            return last_reply(409)
        headers = b'x-ms-resource-type: directory\r\nETag: "0x1"\r\n'
        headers += b"Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nConnection"
        return last_reply(200).replace(b"Connection", headers)

    url = f"{azure.bucket()}/out.zarr"
    with Proxy(("127.0.0.1", 0), (azure.host, azure.port), hierarchical) as proxy:
        gridshift("run", source, url, *REQUEST, env=azure.env_through(proxy.server_address[1]))
    assert gridshift("verify", url, env=azure.env)["complete"]


def test_a_repeated_block_that_azure_refused_to_copy_brings_no_chunk_back(azure, source):
    url = f"{azure.bucket()}/out.zarr"
    with Recorder(azure, rb"PUT \S*/out.zarr/t2m/c/") as gateway:
        env = gateway.node_env()
        del env["AZURE_STORAGE_ACCOUNT_KEY"]
        env["AZURE_STORAGE_SAS_TOKEN"] = azure.signature("rwdlac")  # Azurite refuses its copies.
        refused = gridshift("run", source, url, *REQUEST, env=env, status=2)
        gridshift("run", source, url.replace(".zarr", ".icechunk"), *REQUEST, env=env)
    assert "GRIDSHIFT_NO_REPEATED_REQUESTS" in refused["error"]
    gridshift("delete", url, env=azure.env)
    gateway.replay()
    assert not azure.keys(url)


def test_a_second_deletion_spares_a_restored_file_after_all_records_were_repeated(s3, source):
    url = f"{s3.bucket()}/out.zarr"
    with Recorder(s3, rb"(PUT|POST) \S*/(claim.json|contents.json|slots/)") as gateway:
        gridshift("run", source, url, *REQUEST, env=gateway.node_env())
    backup = (s3.path(url) / CHUNK).read_bytes()
    gridshift("delete", url, env=s3.env)
    put(s3, url, CHUNK, backup)
    gateway.replay()
    gridshift("delete", url, env=s3.env, status=None)
    assert (s3.path(url) / CHUNK).exists()


@pytest.mark.parametrize("then", ["run", "delete"])
def test_repeating_every_write_of_a_claim_on_azure_brings_no_claim_back(azure, source, then):
    url = f"{azure.bucket()}/out.zarr"
    with Recorder(azure, rb"PUT \S*/(claim.json|contents.json|slots/)") as gateway:
        gridshift("run", source, url, *REQUEST, env=gateway.node_env())
    gridshift("delete", url, env=azure.env)
    assert 412 in gateway.replay()
    assert CLAIM in azure.keys(url)
    if then == "run":
        gridshift("run", source, url, "--reduce=min", env=azure.env)
        assert gridshift("verify", url, env=azure.env)["complete"]
    else:
        assert not gridshift("delete", url, env=azure.env)["deleted"]
        assert not azure.keys(url)


def test_a_new_claim_revokes_the_upload_of_a_racing_one(s3, source, pool):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr")
    with Gate(s3, completion_of("/claim.json")) as gate:
        loser = pool.submit(gridshift, *run, "--reduce=min", env=gate.node_env(), status=2)
        gate.wait_for_sender()
        gridshift(*run, *REQUEST, env=s3.env)
        assert not s3.client().list_multipart_uploads(Bucket=url.split("/")[2]).get("Uploads")
        gate.deliver()
        assert "another request" in loser.result()["error"]
    assert xr.open_zarr(s3.path(url)).t2m.equals(weather().t2m.max("time"))


def test_a_job_that_loses_the_claim_to_an_overwrite_does_not_join_its_copy(s3, source, pool):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr")
    copy_of_chunk = rb"PUT \S*/out.zarr/t2m/c/.*x-amz-copy-source"
    with Gate(s3, rb"POST \S*/claim.json") as first, Gate(s3, copy_of_chunk) as last:
        loser = pool.submit(gridshift, *run, *REQUEST, env=first.node_env(), status=2)
        first.wait_for_sender()
        gridshift(*run, "--reduce=min", env=s3.env)
        overwriting = pool.submit(gridshift, *run, *REQUEST, "--overwrite", env=last.node_env())
        last.wait_for_sender()
        first.deliver()
        assert "part of an overwrite" in loser.result()["error"]
        last.deliver()
        overwriting.result()
    assert xr.open_zarr(s3.path(url)).t2m.equals(weather().t2m.max("time"))


@pytest.mark.parametrize("has_conditions", [True, False])
def test_a_job_that_may_not_list_uploads_needs_conditional_completions(s3, source, has_conditions):
    def inspect(data: bytes) -> bytes | None:
        if re.match(rb"GET \S*uploads", data):
            return last_reply(403)
        if re.match(rb"(?is)POST .*if-none-match", data) and not has_conditions:
            return last_reply(501)

    run = ("run", source, url := f"{s3.bucket()}/out.zarr", *REQUEST)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        env = s3.env_through(proxy.server_address[1])
        if not has_conditions:
            env |= {"GRIDSHIFT_NO_REPEATED_REQUESTS": "1"}
        outcome = gridshift(*run, env=env, status=0 if has_conditions else 2)
    if not has_conditions:
        assert "s3:ListBucketMultipartUploads" in outcome["error"]
        assert not files(s3.path(url))


class WithoutConditions(Gate):
    """A gate in front of a store that has no conditional completions."""

    def _inspect(self, node_index: int, data: bytes) -> bytes | None:
        if re.match(rb"(?is)POST .*if-none-match", data):
            return last_reply(501)
        return super()._inspect(node_index, data)


@pytest.mark.parametrize("flags", [(), ("--update",), ("--overwrite",)], ids=str)
def test_no_chunk_is_published_by_a_completion_without_a_condition(s3, source, flags):
    url = f"{s3.bucket()}/out.zarr"
    if flags:
        gridshift("run", source, url, "--reduce=min", env=s3.env)
    with WithoutConditions(s3, COMPLETION) as gate:
        refused = gridshift("run", source, url, *REQUEST, *flags, env=gate.node_env(), status=None)
        assert "could replace another program's file" in refused["error"]
        assert not gate.held
        gridshift("run", source, f"{url}.icechunk", *REQUEST, *flags, env=gate.node_env())
    if flags:
        assert xr.open_zarr(s3.path(url)).t2m.equals(weather().t2m.min("time"))


@pytest.mark.parametrize("is_resumed", [False, True])
def test_no_result_is_deleted_while_its_server_may_still_publish_a_chunk(s3, source, is_resumed):
    """A server that has begun a completion no longer lists its upload."""
    run = ("run", source, url := f"{s3.bucket()}/out.zarr", *REQUEST)

    has_ended = threading.Event()

    def hide_uploads(data: bytes) -> bytes | None:
        if re.match(rb"GET \S*uploads", data) and not has_ended.is_set():
            return last_reply(200, b"<ListMultipartUploadsResult/>")

    with (
        Gate(s3, COMPLETION) as gate,
        Proxy(("127.0.0.1", 0), (s3.host, s3.port), hide_uploads) as proxy,
    ):
        gate.kill_sender(*run)
        if is_resumed:
            gridshift(*run, env=s3.env)
        env = s3.env_through(proxy.server_address[1])
        command = [BINARY, "delete", url]
        with subprocess.Popen(command, env=os.environ | env, stderr=subprocess.PIPE) as deleter:
            try:
                assert b"may still be writing" in deleter.stderr.readline()
                assert "partly deleted" in gridshift(*run, env=s3.env, status=2)["error"]
                gate.replay()
            finally:
                has_ended.set()
    assert deleter.returncode == 0
    assert not files(s3.path(url))
