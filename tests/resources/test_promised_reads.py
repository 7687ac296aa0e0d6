"""Requests that read more of their input than the documents promise."""

from email.utils import formatdate

import pytest

from support import MAIN_JOB, gridshift
from support.data.archives import weather
from support.servers.clouds import WebServer, files_in

DAILY_CHUNKS = ("--years=2019..2019", "--chunks=time=24,lat=all,lon=all", "--codec=none")


def test_declared_statistics_serve_a_region_across_the_prime_meridian(new_cluster, tmp_path):
    gridshift("synth", source := tmp_path / "era.zarr", "--grid=18x36", *DAILY_CHUNKS)
    cluster = new_cluster(1, "--cache=1GiB")
    cluster.wait(gridshift("precompute", cluster.location, source, "--var=t2m", "--fill")["job"])

    europe = cluster.run(source, tmp_path / "out.zarr", *MAIN_JOB, "--sel=lon=350..,..40")

    assert europe["sub_shuffles_from_statistics"] == 1


@pytest.mark.xfail(reason="a chunk counts as one draw, however long", raises=AssertionError)
def test_nodes_without_scratch_read_a_year_of_daily_chunks_once(new_cluster, tmp_path):
    gridshift("synth", source := tmp_path / "era.zarr", "--grid=90x180", *DAILY_CHUNKS)
    cluster = new_cluster(2, "--memory=96MiB", "--scratch-budget=0", "--cache=0")

    p90 = cluster.run(
        source,
        tmp_path / "out.zarr",
        "--by=year",
        "--reduce=quantile:0.9",
        "--chunks=lat=15,lon=30",
    )

    assert p90["input_chunks"] < 1.2 * 365


@pytest.mark.xfail(reason="each check of their versions hashes them", raises=AssertionError)
def test_recent_chunks_on_a_web_server_are_fetched_twice(new_cluster, tmp_path):
    weather(10).chunk(time=1).to_zarr(tmp_path / "in", zarr_format=2, consolidated=True)
    dated = {"Last-Modified": formatdate(usegmt=True)}

    def respond(request):
        status, _, body = files_in(tmp_path)(request)
        return status, dated, body

    with WebServer(respond) as server:
        cluster = new_cluster(1, "--settle-time=1h")
        cluster.run(f"{server.origin}/in", tmp_path / "out", "--var=t2m", "--reduce=mean")

    assert sum(line.startswith("GET /in/t2m/3.0.0 ") for line in server.seen) <= 2
