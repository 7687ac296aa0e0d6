"""An append rewrites a last chunk that is partly filled. A job tells that from a correction."""

import contextlib
import os
import re
import shutil
import threading
import time

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as python_api
from support import chunk_hashes, gridshift, wait_until
from support.data.archives import weather, write
from support.events import log_filter, read_events
from support.faults import Gate, Held, Proxy

pytestmark = pytest.mark.filterwarnings("ignore")

DAYS = 700
DATA = weather(800, (4, 6), "2021-01-01").fillna(280).assign(d2m=lambda own: own.t2m * 0.9)
YEARLY_MAX = ("--by=year", "--reduce=max")
REQUESTS = {
    "quantile": lambda ds: ds.t2m.isel(lon=slice(1, 5)).resample(time="YS").quantile(0.9),
    "rechunk": lambda ds: ds.t2m.chunk(time=-1, lat=1, lon=3),
    "formula": lambda ds: (ds.t2m - ds.d2m).resample(time="YS").max(),
    "list": lambda ds: ds.t2m.isel(lon=[0, 2, 5]).groupby("time.month").max(),
    "daily extremes": lambda ds: ds.t2m.resample(time="1D").max().resample(time="YS").min(),
    "other chunks": lambda ds: (ds.t2m - ds.wide).max("lon"),
    "stages": lambda ds: (ds.t2m - ds.t2m.max("time")).min("time"),
}


def archive(path, dims=("time", "lat", "lon"), **encoding):
    data = DATA.isel(time=slice(DAYS)).transpose(*dims)
    write(data, path, {"time": 73}, **encoding)
    wide = data.t2m.astype("f8").rename("wide").to_dataset().drop_encoding() / 3
    wide.to_zarr(path, mode="a", encoding={"wide": {"chunks": wide.wide.shape}}, consolidated=False)
    return path


def append(source, corrected_day: int | None = None):
    dims = xr.open_zarr(source).t2m.dims
    later = DATA.isel(time=slice(DAYS, None)).assign(wide=lambda own: own.t2m.astype("f8"))
    later.transpose(*dims).to_zarr(source, append_dim="time", consolidated=False)
    if corrected_day is not None:
        at = {"time": corrected_day, "lat": 3, "lon": 2}
        zarr.open_array(source / "t2m")[tuple(at[dim] for dim in dims)] = 1000


@contextlib.contextmanager
def before_the_end(cluster, source, dest, lazy):
    """A job that has committed all of `lazy`, and cannot end until the block has."""
    last = write(weather(2, (1, 1)).rename(time="t", lat="y", lon="x"), dest.with_name("last"), {})
    both = python_api.Dataset({"first": lazy, "last": python_api.source(last).t2m.max("t")})
    both.plan().save(plan := dest.with_name("plan.json"))
    with Held(last / "t2m/c/0/0/0"):
        job = cluster.submit(source, dest, "--plan", plan)

        def only_one_is_left():
            status = cluster.status(job)
            return status["sub_shuffles_committed"] == status["sub_shuffles"] - 1

        wait_until(only_one_is_left, "all but the last sub-shuffle to commit")
        yield job


@pytest.mark.parametrize("corrected_day", [None, DAYS - 1], ids=["appended", "corrected too"])
@pytest.mark.parametrize("name", REQUESTS)
def test_an_append_after_the_last_chunk_was_read(cluster, tmp_path, name, corrected_day):
    source = archive(tmp_path / "in")
    lazy = REQUESTS[name](python_api.source(source))
    with before_the_end(cluster, source, tmp_path / "out", lazy) as job:
        append(source, corrected_day)

    error = cluster.wait(job, status=int(corrected_day is not None))["error"]
    assert "changed since" in error if corrected_day else not error


@pytest.mark.parametrize("corrected_day", [None, 400, DAYS - 1])
@pytest.mark.parametrize(
    "stored",
    [{"shards": (146, 4, 6)}, {"dims": ("lat", "lon", "time")}],
    ids=["shards", "time last"],
)
def test_an_append_to_other_layouts(cluster, tmp_path, stored, corrected_day):
    source = archive(tmp_path / "in", **stored)
    lazy = python_api.source(source).t2m.resample(time="YS").max()
    with before_the_end(cluster, source, tmp_path / "out", lazy) as job:
        append(source, corrected_day)

    cluster.wait(job, status=int(corrected_day is not None))


@pytest.mark.parametrize("corrected_day", [None, DAYS - 1], ids=["appended", "corrected too"])
def test_an_append_while_the_last_chunk_is_read(cluster, tmp_path, corrected_day):
    source, dest = archive(tmp_path / "in"), tmp_path / "out"
    with Held(source / "t2m/c/0/0/0") as held:
        job = cluster.submit(source, dest, "--var=t2m", "--reduce=max", "--over=time")
        held.wait_for_reader()
        append(source, corrected_day)

    cluster.wait(job)
    expected = xr.open_zarr(source).t2m[:DAYS].max("time")
    np.testing.assert_array_equal(xr.open_zarr(dest).t2m, expected)


@pytest.fixture
def from_the_cache(new_cluster, tmp_path):
    """Runs a job on some `cells` of cached results, and changes the source before its end."""
    cluster, source = new_cluster(1, "--cache=1GiB"), archive(tmp_path / "in")

    def run(cells, change, cached=("0:6",)):
        for number, own in enumerate(cached):
            cluster.run(
                source, tmp_path / f"{number}", "--var=t2m", f"--isel=lon={own}", *YEARLY_MAX
            )
        entries = 2 * len(cached)
        wait_until(lambda: len([*cluster.location.glob("cache/*/entry")]) == entries, "the cache")
        lazy = python_api.source(source).t2m.isel(lon=cells).resample(time="YS").max()
        with before_the_end(cluster, source, tmp_path / "out", lazy) as job:
            change(source, cluster)
        outcome = cluster.wait(job, status=None)
        assert outcome["sub_shuffles_reused"] == 2
        return outcome["error"]

    return run


@pytest.mark.parametrize("corrected_day", [None, DAYS - 1], ids=["appended", "corrected too"])
@pytest.mark.parametrize(
    ("cells", "cached"),
    [(slice(None), ["0:6"]), (slice(2, 4), ["0:6"]), (slice(2, 4), ["0:3", "3:6"])],
    ids=["the same result", "a part", "parts of two"],
)
def test_an_append_after_a_year_was_taken_from_the_cache(
    from_the_cache, cells, cached, corrected_day
):
    error = from_the_cache(cells, lambda source, _: append(source, corrected_day), cached)
    assert "changed since" in error if corrected_day else not error


def test_an_append_after_a_year_was_taken_from_statistics(new_cluster, tmp_path):
    cluster, source = new_cluster(1, "--cache=1GiB"), archive(tmp_path / "in")
    gridshift("precompute", cluster.location, source, "--var=t2m", "--by=year")
    cluster.run(source, tmp_path / "first", "--var=t2m", *YEARLY_MAX)
    lazy = python_api.source(source).t2m.isel(lon=slice(2, 4)).resample(time="YS").mean()
    with before_the_end(cluster, source, tmp_path / "out", lazy) as job:
        append(source)

    assert cluster.wait(job)["sub_shuffles_reused"] == 2


@pytest.mark.xfail(reason="only the cache knows which elements were hashed", raises=AssertionError)
def test_an_append_after_a_part_was_taken_from_a_result_that_is_gone(from_the_cache):
    def append_and_evict(source, cluster):
        append(source)
        for entry in cluster.location.glob("cache/*/entry"):
            shutil.rmtree(entry.parent)

    assert not from_the_cache(slice(2, 4), append_and_evict)


def test_an_append_after_an_update_has_kept_recent_inputs(new_cluster, s3, tmp_path):
    def upload(value):
        last = xr.Dataset({"last": ("t", [value])})
        s3.upload(write(last, tmp_path / f"last-{value}", {}), url)

    source, url = archive(tmp_path / "in"), f"{s3.bucket()}/last"
    upload(1.0)
    with pytest.MonkeyPatch.context() as patch:
        for name, value in s3.env.items():
            patch.setenv(name, value)
        first, last = python_api.source(source).t2m.max("lat"), python_api.source(url)["last"]
        python_api.Dataset({"first": first, "last": last}).plan().save(tmp_path / "plan.json")
    update = (source, tmp_path / "out", "--plan", tmp_path / "plan.json", "--update")
    new_cluster(1, "--settle-time=1h", env=s3.env).run(*update)
    upload(2.0)
    with Gate(s3, rb"GET \S*/last/c/0 ") as gate:
        nodes = new_cluster(1, "--settle-time=1h", env=gate.node_env())
        job = nodes.submit(*update)
        kept = nodes.status(job)["sub_shuffles"] - 1
        wait_until(lambda: nodes.status(job)["sub_shuffles_committed"] == kept, "the keeping")
        append(source)
        gate.deliver()
        assert nodes.wait(job)["sub_shuffles_reused"] == kept


def test_an_append_during_each_attempt(s3, new_cluster, tmp_path):
    source, url = archive(tmp_path / "in"), f"{s3.bucket()}/in"
    s3.upload(source, url)
    # More than four attempts could use up, though a slow read is sent up to three times.
    days, one_at_a_time, client = list(range(DAYS, DAYS + 24)), threading.Lock(), s3.client()

    def append_a_day():
        zarr.open_array(source / "t2m").append(DATA.t2m.values[[days.pop(0)]])
        for key in ("t2m/zarr.json", "t2m/c/9/0/0"):
            body = (source / key).read_bytes()
            client.put_object(Bucket=url.split("/")[2], Key=f"in/{key}", Body=body)

    def append_at_the_first_chunk(request: bytes):
        if re.match(rb"GET \S*/t2m/c/0/0/0", request):
            with one_at_a_time:
                if days:
                    append_a_day()

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), append_at_the_first_chunk) as proxy:
        cluster = new_cluster(1, env=s3.env_through(proxy.server_address[1]))
        request = ("--var=t2m", "--reduce=max", "--over=time")
        outcome = cluster.run(url, tmp_path / "out", *request, status=None)
    assert not outcome["error"]
    assert 0 < len(days) < 24
    expected = DATA.t2m[:DAYS].max("time")
    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "out").t2m, expected)


def test_a_correction_before_a_lost_shard_is_read_again(new_cluster, tmp_path):
    columns = DATA[["t2m"]].copy(data={"t2m": np.broadcast_to(np.arange(6.0), DATA.t2m.shape)})
    # The two shards share the middle chunks, so they are one sub-shuffle.
    source = write(columns.isel(time=slice(DAYS)), tmp_path / "in", {"time": 73, "lon": 2})
    logged = ",".join(map(log_filter, ("leader_started", "recent_inputs_checked")))
    env = {"GRIDSHIFT_TUNING": "member_input_bytes=1KiB", "GRIDSHIFT_LOG": logged}
    cluster, go = new_cluster(2, "--settle-time=1h", env=env), tmp_path / "go"

    def once_allowed(values, axis):
        (tmp_path / f"{os.getppid()} has {values.min():.0f}").touch()
        while not go.exists():
            time.sleep(0.01)
        return values.max(axis)

    held = python_api.function(once_allowed, memory="192MiB", dtype="f8", per_cell=True)
    year = python_api.source(source).t2m.sel(time="2022").resample(time="YS")
    job = year.reduce(held).chunk(lon=3).submit(tmp_path / "out", cluster=cluster.location)
    wait_until(lambda: cluster.events("recent_inputs_checked"), "the leader's second look")
    owner, _, first = wait_until(lambda: [*tmp_path.glob("* has *")], "a call")[0].name.split()
    member = cluster.nodes[bool(read_events(cluster.home / "node-0.log", "leader_started"))]
    lost, kept = (0, 5) if (int(owner) == member.pid) == (first == "0") else (5, 0)
    columns.isel(time=slice(DAYS, None)).to_zarr(source, append_dim="time", consolidated=False)
    zarr.open_array(source / "t2m")[400, 0, kept] = 1000
    zarr.open_array(source / "t2m")[DAYS - 1, 0, lost] = 1000
    member.kill()
    go.touch()

    if error := cluster.wait(job.id, status=None)["error"]:
        assert "changed" in error
        assert not chunk_hashes(tmp_path / "out")
    else:
        assert job.result().t2m[0, 0].values.tolist() == [1000, 1, 2, 3, 4, 1000]
