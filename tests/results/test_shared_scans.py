"""Jobs that need the same input chunks at about the same time read them once (journal 068)."""

import collections
import contextlib
import itertools

import pytest

from support import MAIN_JOB, Opens, chunk_hashes, gridshift
from support.data import archives
from support.faults import Held
from support.multi_user import MultiUserCluster

NODE = ("--cache=1GiB", "--threads=1", "--first-come-first-served")
YEARLY = ("--var=t2m", "--by=year")
IN_2019 = (*YEARLY, "--sel=time=2019..2019")
DAY_BYTES = 12 * 16 * 4
P90, P10 = (*IN_2019, "--reduce=quantile:0.9"), (*IN_2019, "--reduce=quantile:0.1")


@pytest.fixture
def source(tmp_path):
    """2019 to 2022, a day to a chunk."""
    return archives.write(archives.weather(1461, (12, 16)), tmp_path / "source.zarr", {"time": 1})


@pytest.fixture
def in_bands(tmp_path):
    """2019, in chunks of five days and three rows."""
    weather = archives.weather(365, (12, 16))
    return archives.write(weather, tmp_path / "bands.zarr", {"time": 5, "lat": 3})


class Queue:
    """One node, which an endless job can keep busy while jobs line up behind it."""

    def __init__(self, cluster, home):
        self.cluster, self.home, self._numbers = cluster, home, itertools.count()
        self._requests: dict[str, tuple] = {}

    @contextlib.contextmanager
    def blocked(self):
        endless = archives.synthetic("1700..2200", "225x450")
        job = self.cluster.submit(endless, self._path(), *MAIN_JOB, "--no-reuse")
        yield
        gridshift("cancel", self.cluster.location, job)

    def submit(self, source, *request) -> str:
        dest = self._path()
        job = self.cluster.submit(source, dest, *request)
        self._requests[job] = (source, dest, request)
        return job

    def scans(self) -> list[int]:
        """The number of jobs in each shared scan that was started."""
        return [event["consumers"] for event in self.cluster.events("shared_scan_started")]

    def assert_same_as_cold(self, *jobs):
        for source, dest, request in map(self._requests.get, jobs):
            cold = self._path()
            self.cluster.run(source, cold, *dict.fromkeys((*request, "--no-reuse")))
            assert chunk_hashes(dest) == chunk_hashes(cold) != {}, request
            gridshift("verify", dest)

    def _path(self):
        return self.home / f"{next(self._numbers)}.zarr"


@pytest.fixture
def queue(new_cluster, tmp_path):
    return Queue(new_cluster(1, *NODE), tmp_path)


def test_other_statistics_regions_tiles_and_codecs_read_each_chunk_once(queue, source):
    requests = [
        ("--reduce=quantile:0.9", "--isel=lat=0:9", "--chunks=lat=4,lon=5"),
        ("--reduce=quantile:0.1,0.9", "--method=nearest", "--isel=lat=2:12", "--user=bo"),
        ("--reduce=median", "--codec=none", "--chunks=lat=12,lon=3"),
        ("--reduce=mean", "--reduce=std", "--isel=lon=5:7"),
        ("--reduce=std", "--ddof=1", "--reduce=min"),
        ("--reduce=idxmax", "--reduce=max"),
        ("--reduce=count",),
    ]
    with Opens(source / "t2m/c") as opens:
        with queue.blocked():
            jobs = [queue.submit(source, *IN_2019, *request) for request in requests]
        summaries = [queue.cluster.wait(job) for job in jobs]

    assert collections.Counter(opens.paths) == {
        archives.chunk_path(source, d): 1 for d in range(365)
    }
    assert sum(summary["input_chunks"] for summary in summaries) == 365
    assert sum(summary["bytes_read"] for summary in summaries) == 365 * DAY_BYTES
    # Every result has a count, so the last job needs no part in the scan.
    assert sorted(summary["input_chunks"] for summary in summaries) == [0, 60, 61, 61, 61, 61, 61]
    queue.assert_same_as_cold(*jobs)


def test_a_long_job_shares_a_year_from_its_middle_with_a_short_one(queue, source):
    with Opens(source / "t2m/c") as opens:
        with queue.blocked():
            short = queue.submit(source, *YEARLY, "--sel=time=2021..2021", "--reduce=median")
            long = queue.submit(source, *YEARLY, "--reduce=mean")
        summaries = [queue.cluster.wait(job) for job in (short, long)]

    assert len(opens.paths) == sum(summary["input_chunks"] for summary in summaries) == 1461
    queue.assert_same_as_cold(short, long)


@pytest.mark.parametrize(
    "other",
    [
        ("--var=t2m", "--sel=time=2019..2019", "--chunks=time=year,lat=4"),
        ("--var=t2m", "--sel=time=2019..2019", "--by=month", "--reduce=mean"),
        (*YEARLY, "--sel=time=2019-01..2019-11", "--reduce=mean"),
        (*P10, "--min-count=300"),
        (*P10, "--absent-chunks=fill"),
        (*P10, "--no-reuse"),
    ],
    ids=["rechunk", "months", "part of a year", "min count", "absent chunks", "no reuse"],
)
def test_what_cannot_be_copied_from_one_result_runs_alone(queue, source, other):
    with queue.blocked():
        jobs = [queue.submit(source, *request) for request in (P90, other, P10)]
    chunks = [queue.cluster.wait(job)["input_chunks"] for job in jobs]
    assert (queue.scans(), chunks[0] + chunks[2]) == ([2], 365)
    queue.assert_same_as_cold(*jobs)


@pytest.mark.parametrize("cache_bytes", [0, 4000])
def test_without_room_in_the_cache_each_job_runs_alone(new_cluster, source, tmp_path, cache_bytes):
    queue = Queue(new_cluster(1, f"--cache={cache_bytes}", *NODE[1:]), tmp_path)
    with queue.blocked():
        jobs = [queue.submit(source, *request) for request in (P90, P10)]
    assert [queue.cluster.wait(job)["input_chunks"] for job in jobs] == [365, 365]
    assert not queue.scans()


def test_an_unwritable_cache_wastes_one_scan(queue, source):
    (queue.cluster.location / "cache").write_text("no folder can be made here")
    for request, chunks in ((IN_2019, 3 * 365), (YEARLY, 2 * 1461)):
        with queue.blocked():
            reductions = ("--reduce=median", "--reduce=mean")
            jobs = [queue.submit(source, *request, reduction) for reduction in reductions]
        assert sum(queue.cluster.wait(job)["input_chunks"] for job in jobs) == chunks
    assert queue.scans() == [2]
    queue.assert_same_as_cold(*jobs)


def test_a_scan_reads_no_chunk_that_none_of_its_jobs_needs(queue, in_bands):
    with Opens(in_bands / "t2m/c") as opens:
        with queue.blocked():
            north = queue.submit(in_bands, *P90, "--isel=lat=0:5", "--chunks=lat=5")
            middle = queue.submit(in_bands, *P10, "--isel=lat=4:9", "--chunks=lat=5")
        assert sum(queue.cluster.wait(job)["input_chunks"] for job in (north, middle)) == 3 * 73
    assert queue.scans() == [2]
    assert len(set(opens.paths)) == len(opens.paths) == 3 * 73
    queue.assert_same_as_cold(north, middle)


@pytest.mark.parametrize("order", [1, -1], ids=["the first", "the second"])
def test_a_missing_chunk_fails_only_the_job_that_selects_it(queue, in_bands, order):
    (in_bands / "t2m/c/40/3/0").unlink()
    with queue.blocked():
        requests = [(*P90, "--chunks=lat=12"), (*P10, "--isel=lat=0:9", "--chunks=lat=9")][::order]
        whole, north = [queue.submit(in_bands, *request) for request in requests][::order]
    assert "c/40/3/0" in queue.cluster.wait(whole, status=1)["error"]
    assert not queue.cluster.wait(north)["error"]
    assert queue.scans() == [2]
    queue.assert_same_as_cold(north)


def test_a_scan_goes_on_when_its_first_job_is_cancelled(queue, source):
    requests = (P90, P10, (*IN_2019, "--reduce=max"))
    with Held(archives.chunk_path(source, 200)) as chunk:
        with queue.blocked():
            first, *others = [queue.submit(source, *request) for request in requests]
        chunk.wait_for_reader()
        assert queue.cluster.status(others[0])["state"] == "running"
        assert gridshift("cancel", queue.cluster.location, first)["state"] == "cancelled"
    assert [queue.cluster.wait(job)["input_chunks"] for job in others] == [122, 122]
    queue.assert_same_as_cold(*others)


def test_users_share_a_scan_and_learn_nothing_of_each_other(queue, tmp_path):
    site = MultiUserCluster(queue.cluster, tmp_path)
    dests = {"ada": site.ada / "p90", "bo": site.bo / "p10"}
    with queue.blocked():
        jobs = {
            user: site.run(user, site.era, dests[user], *request, "--detach")["job"]
            for user, request in (("ada", P90), ("bo", P10))
        }
        site.run("bo", site.secret, site.bo / "secret", *P10, status=2)
        seen = [site.command("bo", "status", site.folder, jobs["bo"])]
    seen.append(site.command("bo", "wait", site.folder, jobs["bo"]))
    site.command("ada", "wait", site.folder, jobs["ada"])

    assert queue.scans() == [2]
    assert not any(secret in str(seen) for secret in (str(site.ada), jobs["ada"], "quantile:0.9"))
    for user, request in (("ada", P90), ("bo", P10)):
        queue.cluster.run(site.era, tmp_path / f"cold-{user}", *request, "--no-reuse")
        assert chunk_hashes(dests[user]) == chunk_hashes(tmp_path / f"cold-{user}") != {}
