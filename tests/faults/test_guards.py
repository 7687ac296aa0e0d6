"""The markers that keep a stalled write of S3 out of a later result harm no complete one."""

import os
import re
import socket
import time

import pytest
import xarray as xr

from support import files, gridshift, start, wait_until
from support.data.archives import weather, write
from support.faults import Gate, completion_of

YEARLY, FIRST_YEAR = ("--by=year", "--reduce=max"), "--sel=time=2019..2019"
YEARS = weather().t2m.resample(time="YS").max()


@pytest.fixture
def url(s3):
    return f"{s3.bucket()}/out.zarr"


@pytest.fixture
def run(url, tmp_path):
    return ("run", write(weather(), tmp_path / "in.zarr", {"time": 73}), url, *YEARLY)


@pytest.fixture
def kill_at(s3, new_cluster):
    def kill_at(key: str, run) -> bytes:
        """Kills a job at its request that publishes `key`, and returns that request."""
        with Gate(s3, completion_of(f"out.zarr/{key}")) as gate:
            cluster = new_cluster(1, env=gate.node_env())
            with start(*run, "--cluster", cluster.location, env=s3.env) as client:
                try:
                    gate.wait_for_sender()
                finally:
                    client.kill()
                    cluster.kill()
        return gate.held[0]

    return kill_at


def guard(kill_at, s3, url, run, age_s=3600):
    """Completes a result with an upload of its root, of which nobody can tell how it has ended."""
    upload = re.search(r"uploadId=([\w-]+)", kill_at("zarr.json", run).decode())[1]
    s3.client().abort_multipart_upload(
        Bucket=url.split("/")[2], Key="out.zarr/zarr.json", UploadId=upload
    )
    for record in s3.path(url).glob("__gridshift/*/upload/*"):
        os.utime(record, (time.time() - age_s,) * 2)
    gridshift(*run, env=s3.env)


def test_a_resume_settles_the_uploads_of_a_killed_job(kill_at, s3, url, run):
    completion = kill_at("zarr.json", run)
    with socket.create_connection((s3.host, s3.port)) as connection:
        connection.sendall(completion)
        assert b" 200 " in connection.makefile("rb").readline()
    wait_until((s3.path(url) / "zarr.json").exists, "the root")
    gridshift(*run, env=s3.env)
    assert not list(s3.path(url).glob("__gridshift/*/upload/*"))


@pytest.mark.parametrize("how", ["--overwrite", "--update", "delete"])
def test_no_marker_hides_a_result_of_format_2(kill_at, s3, url, run, how):
    guard(kill_at, s3, url, run)
    if how == "delete":
        gridshift("delete", url, env=s3.env)
        assert (s3.path(url) / "zarr.json").read_text().startswith("Gridshift is deleting")
    gridshift(*run, "--zarr-format=2", *[how] * (how != "delete"), env=s3.env)
    assert xr.open_zarr(s3.path(url)).t2m.equals(YEARS)


def test_an_update_does_not_stop_halfway_for_an_upload_in_doubt(kill_at, s3, url, run):
    guard(kill_at, s3, url, (*run, FIRST_YEAR), age_s=0)
    gridshift(*run, "--update", env=s3.env)
    assert xr.open_zarr(s3.path(url)).t2m.equals(YEARS)


def test_a_marker_is_not_taken_for_another_programs_file(kill_at, s3, url, run):
    guard(kill_at, s3, url, run)
    gridshift("delete", url, env=s3.env)
    assert files(s3.path(url))
    gridshift(*run, FIRST_YEAR, "--overwrite", env=s3.env)
    assert xr.open_zarr(s3.path(url)).t2m.equals(YEARS[:1])
