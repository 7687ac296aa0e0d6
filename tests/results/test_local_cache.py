"""`--local-cache`: what is read from the store, counted there, and that every answer is right."""

import contextlib
import itertools
import re
import signal
import stat
import urllib.request
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from zarr.codecs import BloscCodec

import gridshift as python_api
from support import MAIN_JOB, Cluster, Opens, chunk_hashes, gridshift
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import BadDisk, Held, Proxy
from support.multi_user import MultiUserCluster
from support.watch import files as sizes
from support.watch import is_cached_chunk, is_in_local_cache, resident_bytes, wait_until

CACHE = "--local-cache=64MiB"
TILES = {"time": "year", "lat": 4, "lon": 5}
BLOCK_BYTES = 4096
HEADER_BYTES = 24  # Of a record in one piece.


def request(first=2019, last=2020, reduce="quantile:0.9", **sel) -> Request:
    years = {"time": (str(first), str(last))}
    return Request(sel=years | sel, chunks=TILES, reduce=(reduce,), by="year")


P90 = request()
DAYS = 731  # Of 2019 and 2020, which have a chunk each.


def cache_files(cluster: Cluster) -> list[Path]:
    return sorted(filter(is_cached_chunk, cluster.scratch.glob("*/*")))


def settle(cluster: Cluster):
    """Waits until the writes that jobs have left behind are done."""

    def is_idle():
        return not any(node["memory_used_bytes"] for node in cluster.status()["nodes"])

    wait_until(is_idle, "the nodes to give their memory back")


class Archive:
    """A source on S3, behind a proxy that counts the requests for its chunks."""

    def __init__(self, stack: contextlib.ExitStack, s3, home: Path, days: int, encoding: dict):
        self.s3, self.home, self.dests = s3, home, itertools.count()
        self.folder = write(weather(days), home / "in", {"time": 1}, **encoding)
        self.url = f"{s3.bucket()}/in"
        s3.upload(self.folder, self.url)
        self.asked: list[bytes] = []
        proxy = stack.enter_context(Proxy(("127.0.0.1", 0), ("127.0.0.1", s3.port), self._note))
        self.env = s3.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}

    def _note(self, data: bytes):
        if b"range: bytes=0-0\r" not in data:  # That only asks whether a hit may still be read.
            self.asked.extend(re.findall(rb"^GET /\w+/in/t2m/c/(\d+)/", data))

    def run(self, cluster: Cluster, job: Request = P90) -> set[int]:
        """Runs `job`, checks its answer, and returns the days whose chunks the store sent."""
        self.asked.clear()
        dest = self.home / f"out{next(self.dests)}"
        self.outcome = cluster.run(self.url, dest, *job)
        job.check(self.folder, dest)
        settle(cluster)
        return {int(day) for day in self.asked}

    def overwrite(self, day: int, with_day: int):
        data = chunk_path(self.folder, with_day).read_bytes()
        chunk_path(self.folder, day).write_bytes(data)
        bucket = self.url.split("/")[2]
        self.s3.client().put_object(Bucket=bucket, Key=f"in/t2m/c/{day}/0/0", Body=data)


@pytest.fixture
def new_archive(s3, tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda days=800, **encoding: Archive(stack, s3, tmp_path, days, encoding)


@pytest.mark.parametrize("encoding", [{}, {"compressors": None}, {"shards": (50, 9, 14)}], ids=str)
def test_other_statistics_regions_and_tiles_read_nothing(new_archive, new_cluster, encoding):
    archive = new_archive(**encoding)
    cluster = new_cluster(3, CACHE, env=archive.env)
    assert archive.run(cluster)
    assert archive.outcome["local_cache_hits"] == 0

    rechunk = Request(sel={"time": ("2020", "2020")}, chunks=TILES | {"lat": 9})
    for job in request(reduce="mean"), request(reduce="median", lat=(40, -40)), rechunk, P90:
        assert archive.run(cluster, job) == set()
        assert archive.outcome["local_cache_hits"] == archive.outcome["input_chunks"]
    cached_bytes = sum(file.stat().st_size - HEADER_BYTES for file in cache_files(cluster))
    assert archive.outcome["local_cache_hit_bytes"] == cached_bytes
    assert (
        sum(it["local_cache_used_bytes"] for it in cluster.status()["nodes"]) == DAYS * BLOCK_BYTES
    )
    assert all(map(is_in_local_cache, cluster.spill_files()))


@pytest.mark.parametrize("kind", ["zstd", "blosc", "uncompressed", "netcdf"])
def test_a_region_reads_only_its_pieces_of_what_another_region_has_cached(
    tmp_path, new_cluster, kind
):
    data = weather(20, grid=(360, 720))[["t2m"]]
    if kind == "netcdf":
        encoding = {"t2m": {"zlib": True, "chunksizes": (1, 360, 720)}}
        data.to_netcdf(source := tmp_path / "in.nc", encoding=encoding)
    else:
        codecs = {"zstd": "auto", "blosc": [BloscCodec()], "uncompressed": None}[kind]
        source = write(data, tmp_path / "in", {"time": 1}, compressors=codecs)
    cluster, dests = new_cluster(2, CACHE, "--memory=1GiB"), itertools.count()

    def hit_bytes(**where):
        """Zero unless every chunk was a hit."""
        dest = tmp_path / f"out{next(dests)}"
        lazy = python_api.source(source)["t2m"].isel(where).max("time")
        job = lazy.submit(dest, cluster=cluster.location)
        outcome = cluster.wait(job.id)
        np.testing.assert_array_equal(xr.open_zarr(dest).t2m, data.t2m.isel(where).max("time"))
        settle(cluster)
        return outcome["local_cache_hit_bytes"] if outcome["local_cache_hits"] == 20 else 0

    wait_until(lambda: hit_bytes(lat=slice(5), lon=slice(5)), "a warm cache")
    globe = hit_bytes()
    box = hit_bytes(lat=slice(100, 136), lon=slice(300, 372))
    stations = hit_bytes(lat=[100, 103, 130], lon=[301, 333, 334])
    # Uncompressed chunks are divided into bands of rows.
    assert 0 < stations <= box < globe / (7 if kind == "uncompressed" else 20)


def test_a_file_that_was_masked_by_its_valid_range_is_not_served_unmasked(tmp_path, new_cluster):
    for day, limit in enumerate([5.0, 6.0]):
        values = (("time", "x"), [[1.0, 9.0]], {"valid_max": limit})
        xr.Dataset({"t": values}, {"time": [np.datetime64(day, "D")]}).to_netcdf(
            tmp_path / f"{day}.nc", unlimited_dims=["time"]
        )
    cluster, dests = new_cluster(1, CACHE), itertools.count()

    def hits(choice, expected):
        dest = tmp_path / f"out{next(dests)}"
        job = ("--over=x", "--reduce=max", "--no-reuse", f"--valid-range={choice}")
        outcome = cluster.run(tmp_path / "*.nc", dest, *job)
        assert xr.open_zarr(dest).t.values.tolist() == [expected] * 2
        return outcome["local_cache_hits"]

    wait_until(lambda: hits("apply", 1) == 2, "a warm cache")
    wait_until(lambda: hits("ignore", 9) == 2, "a warm cache")
    assert hits("apply", 1) == 2


def counted(cluster: Cluster, name: str) -> int:
    """The sum of one of the local cache's counters over all nodes."""
    urls = (f"http://{node['address']}/metrics" for node in cluster.status()["nodes"])
    texts = (urllib.request.urlopen(url).read().decode() for url in urls)
    pattern = f"^gridshift_node_local_cache_{name}_total (\\d+)"
    return sum(int(re.search(pattern, text, re.MULTILINE)[1]) for text in texts)


@pytest.fixture(scope="module")
def hourly_year(tmp_path_factory) -> Path:
    """250 MB, in 8,760 chunks."""
    source = tmp_path_factory.mktemp("hourly") / "in"
    gridshift("synth", source, "--years=2019..2019", "--grid=80x90")
    return source


@pytest.mark.alone
def test_batches_go_to_the_nodes_that_hold_them(tmp_path, new_cluster, hourly_year):
    cluster = new_cluster(4, "--local-cache=128MiB", "--threads=1")
    hits = 0
    # The others take over the batches of a node that stalls, so one short job may be an exception.
    for dest in "cold", *"abcde":
        hits += cluster.run(hourly_year, tmp_path / dest, *MAIN_JOB)["local_cache_hits"]
        settle(cluster)
        assert chunk_hashes(tmp_path / dest) == chunk_hashes(tmp_path / "cold")

    assert counted(cluster, "hits") == hits > 0
    assert counted(cluster, "own_hits") > hits / 2  # By chance, a quarter.


def test_large_chunks_go_through_small_nodes_within_their_memory(tmp_path, new_cluster):
    source = write(weather(60, grid=(600, 1200)), tmp_path / "in", {"time": 1})  # 2.9 MB each
    cluster = new_cluster(3, "--local-cache=1GiB", "--memory=96MiB")
    idle_bytes = {node.pid: resident_bytes(node.pid) for node in cluster.nodes}
    job = ("--var=t2m", "--chunks=lat=100,lon=100", "--reduce=median")

    for dest in "abc":
        last = cluster.run(source, tmp_path / dest, *job)
        settle(cluster)

    assert last["local_cache_hits"] > 0
    assert chunk_hashes(tmp_path / "a") == chunk_hashes(tmp_path / "c")
    assert all(resident_bytes(pid, "VmHWM") - it <= 96 << 20 for pid, it in idle_bytes.items())


def test_cached_chunks_are_combined_with_a_map_from_the_bucket(
    s3, tmp_path, new_cluster, monkeypatch
):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    data, url = weather(40), f"{s3.bucket()}/in"
    data["normal"] = data.t2m.mean("time")
    s3.upload(write(data, tmp_path / "in", {"time": 1}), url)
    cluster, source = new_cluster(1, CACHE, env=s3.env), python_api.source(url)
    hits = []
    for reduction in ("min", "max"):
        ours, theirs = (getattr(own.t2m - own.normal, reduction)("time") for own in (source, data))
        job = ours.rename("anomaly").submit(tmp_path / reduction, cluster=cluster.location)
        np.testing.assert_array_equal(job.result().anomaly, theirs)
        hits.append(gridshift("status", cluster.location, job.id)["local_cache_hits"])
        settle(cluster)
    assert hits[0] == 0 < hits[1]


def test_python_passes_the_option_on(tmp_path):
    source = write(weather(), tmp_path / "in", {"time": 100})
    mean = python_api.source(source)["t2m"].mean("time")
    mean.to_zarr(tmp_path / "out", scratch=tmp_path / "scratch", local_cache="1MiB")

    assert list(tmp_path.glob("scratch/gridshift-cache-*/id"))


def test_without_the_option_nothing_is_kept(new_archive, new_cluster):
    archive = new_archive()
    cluster = new_cluster(2, env=archive.env)
    assert archive.run(cluster) == archive.run(cluster) == set(range(DAYS))
    assert not list(cluster.scratch.glob("gridshift-cache-*"))


def damage(files: list[Path]) -> int:
    """Damages some of `files` in each way, and returns how many."""
    for flipped, at in zip(files[0:30], itertools.cycle((0, 100, -1))):
        data = bytearray(flipped.read_bytes())
        data[at] ^= 1
        flipped.write_bytes(data)
    for truncated, length in zip(files[30:60], itertools.cycle((0, 7, 100))):
        truncated.write_bytes(truncated.read_bytes()[:length])
    for misplaced in files[60:70]:
        misplaced.write_bytes(files[-1].read_bytes())
    for lost in files[70:80]:
        lost.unlink()
    return 80


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_only_damaged_and_stale_chunks_are_read_again_and_only_once(
    new_archive, new_cluster, restarts
):
    archive = new_archive()
    cluster = new_cluster(3, CACHE, env=archive.env)
    archive.run(cluster)

    def interrupt(change):
        if restarts:
            cluster.kill()
        outcome = change()
        if restarts:
            cluster.add(3, CACHE)
        return outcome

    damaged = interrupt(lambda: damage(cache_files(cluster)))
    assert len(archive.run(cluster)) == damaged
    interrupt(lambda: archive.overwrite(100, with_day=799))
    assert archive.run(cluster) == {100}
    assert archive.run(cluster) == set()


def test_bytes_that_the_store_once_sent_damaged_are_not_served_for_ever(new_archive, new_cluster):
    archive = new_archive()
    cluster = new_cluster(2, CACHE, env=archive.env)
    stored = chunk_path(archive.s3.path(archive.url), 100)  # Writing here keeps its ETag.
    good = stored.read_bytes()
    stored.write_bytes(bytes(len(good)))
    assert "c/100/" in cluster.run(archive.url, archive.home / "bad", *P90, status=1)["error"]
    settle(cluster)
    stored.write_bytes(good)

    assert 100 in archive.run(cluster)


def test_a_chunk_that_was_deleted_is_not_served(tmp_path, new_cluster):
    source, cluster = write(weather(), tmp_path / "in", {"time": 1}), new_cluster(2, CACHE)
    cluster.run(source, tmp_path / "first", *P90)
    settle(cluster)
    chunk_path(source, 100).unlink()

    assert "c/100/" in cluster.run(source, tmp_path / "second", *P90, status=1)["error"]


@pytest.mark.parametrize("encoding", [{}, {"compressors": None}], ids=str)
def test_files_are_cached_too_and_one_that_is_rewritten_is_seen(tmp_path, new_cluster, encoding):
    source = write(weather(), tmp_path / "in", {"time": 1}, **encoding)
    cluster = new_cluster(3, CACHE)

    def hits(dest, job=P90):
        outcome = cluster.run(source, tmp_path / dest, *job)
        job.check(source, tmp_path / dest)
        settle(cluster)
        return outcome["local_cache_hits"]

    assert [hits("cold"), hits("warm"), hits("mean", request(reduce="mean"))] == [0, DAYS, DAYS]
    assert chunk_hashes(tmp_path / "cold") == chunk_hashes(tmp_path / "warm")
    chunk_path(source, 100).write_bytes(chunk_path(source, 799).read_bytes())
    assert hits("changed") == DAYS - 1


def test_a_long_job_does_not_flush_the_hot_years(new_archive, new_cluster):
    archive, budget_bytes = new_archive(days=3653), 500 * BLOCK_BYTES
    cluster = new_cluster(2, f"--local-cache={budget_bytes}", env=archive.env)
    hot, decade = request(2023, 2024), request(2019, 2028, "mean")
    assert len(archive.run(cluster, hot)) == 731

    assert len(archive.run(cluster, decade)) == 3653 - 731
    assert len(cache_files(cluster)) == 1000
    archive.run(cluster, decade)

    assert archive.run(cluster, hot) == set()
    assert len(cache_files(cluster)) == 1000


def test_a_long_job_fetches_no_whole_chunks_just_to_cache_them(tmp_path, new_cluster):
    data = weather(40, grid=(360, 720))[["t2m"]]
    source = write(data, tmp_path / "in", {"time": 1}, compressors=None)
    cluster = new_cluster(1, "--local-cache=32MiB", "--memory=1GiB")

    def files_after(days: int) -> int:
        where = {"time": slice(days), "lat": slice(5), "lon": slice(5)}
        lazy = python_api.source(source)["t2m"].isel(where).max("time")
        result = lazy.to_zarr(tmp_path / f"out{days}", cluster=cluster.location)
        np.testing.assert_array_equal(result.t2m, data.t2m.isel(where).max("time"))
        settle(cluster)
        return len(cache_files(cluster))

    assert files_after(40) == 0
    assert files_after(4) == 4


def test_nodes_that_come_and_go_cost_only_their_own_shares(new_archive, new_cluster):
    archive = new_archive()
    cluster = new_cluster(4, CACHE, env=archive.env)
    archive.run(cluster)
    cluster.add(1)  # It has no cache, and reads those of the others.
    assert archive.run(cluster) == set()

    status = cluster.status()
    holders = (it for it in status["nodes"] if it["local_cache_bytes"])
    lost = next(it for it in holders if it["id"] != status["coordinator"])
    next(it for it in cluster.nodes if it.pid == lost["pid"]).send_signal(signal.SIGSTOP)
    assert len(archive.run(cluster)) == lost["local_cache_used_bytes"] // BLOCK_BYTES


@pytest.mark.parametrize("fault", ["full", "slow", "read-only"])
def test_a_bad_cache_disk_costs_only_its_hits(tmp_path, new_archive, new_cluster, fault):
    archive = new_archive()
    cluster = new_cluster(2, CACHE, env=archive.env)
    scratch = tmp_path / "bad"
    gridshift(
        "run",
        archive.folder,
        tmp_path / "x",
        *request(2021, 2021),
        CACHE,
        "--nodes=1",
        f"--scratch={scratch}",
    )
    disk = BadDisk(tmp_path, scratch / "gridshift-cache-", fault, bytes_per_s=10)
    cluster.add(1, CACHE, f"--scratch={scratch}", env=disk.env)

    archive.run(cluster)
    held = len(cache_files(cluster))
    assert disk.struck()
    assert held > DAYS / 2
    assert len(archive.run(cluster)) == DAYS - held


def test_a_user_gets_nothing_from_the_cache_that_they_may_not_read(tmp_path, new_cluster):
    site = MultiUserCluster(new_cluster(2, CACHE), tmp_path)
    grant = ("allow", site.folder, "--user=ada", f"--write={site.vault}")
    gridshift(*grant)
    site.run("ada", site.secret, site.ada / "first")
    settle(site.cluster)
    assert site.run("ada", site.secret, site.ada / "second")["local_cache_hits"] > 0

    site.run("bo", site.secret, site.bo / "direct", status=2)
    gridshift(*grant, "--withdraw")
    site.run("ada", site.secret, site.ada / "withdrawn", status=2)
    # A source of the same shape, and then one whose chunks are links to the cached ones.
    assert site.run("bo", site.era, site.bo / "own")["local_cache_hits"] == 0
    for chunk in site.era.glob("t2m/c/*/0/0"):
        chunk.unlink()
        chunk.symlink_to(site.secret / chunk.relative_to(site.era))
    assert site.run("bo", site.era, site.bo / "linked", status=1)["local_cache_hits"] == 0

    files = cache_files(site.cluster)
    assert {stat.S_IMODE(it.stat().st_mode) for it in files} == {0o600}
    assert {stat.S_IMODE(it.parent.stat().st_mode) for it in files} == {0o700}


def test_up_passes_the_option_on_and_a_smaller_cache_sheds_old_files(tmp_path):
    source, folder = write(weather(), tmp_path / "in", {"time": 1}), tmp_path / "cluster"

    def hits(dest: str, size, kept_files: int = DAYS) -> int:
        options = (f"--scratch={tmp_path}/scratch", f"--local-cache={size}", "--memory=256MiB")
        gridshift("up", folder, "--nodes=2", "--cache=0", "--settle-time=0s", *options)
        try:
            outcome = gridshift("run", source, tmp_path / dest, "--cluster", folder, *P90)
            wait_until(lambda: files() == kept_files, "the writes")
            return outcome["local_cache_hits"]
        finally:
            gridshift("down", folder)

    def files() -> int:
        # A record's file exists before it is written, and may be evicted at any time.
        records = set(tmp_path.glob("scratch/gridshift-cache-*/" + "?" * 32))
        return sum(
            1 for path, size in sizes(tmp_path / "scratch").items() if size and path in records
        )

    assert [hits("cold", "64MiB"), hits("warm", "64MiB")] == [0, DAYS]
    assert (hits("small", 100 * BLOCK_BYTES, 200), files()) == (200, 200)


def test_a_file_that_changed_while_it_was_read_is_not_cached(new_cluster, tmp_path):
    """Its bytes could be half old and half new, under the new version."""
    source = write(weather(800), tmp_path / "in", {"time": 1})
    cluster, chunk, job = new_cluster(1, CACHE), chunk_path(source, 100), request(2019, 2019)
    with contextlib.ExitStack() as watching:
        with Held(chunk) as held:
            first = cluster.submit(source, tmp_path / "first", *job)
            held.wait_for_reader()
            wait_until(lambda: cluster.status(first)["wall_s"] > 2, "the versions to be listed")
            chunk.touch()
            opens = watching.enter_context(Opens(chunk.parent))
        assert cluster.wait(first)["local_cache_hits"] > 0
    # The year is read a second time, and that chunk must not come from the cache.
    assert opens.paths == [chunk, chunk]
    job.check(source, tmp_path / "first")
