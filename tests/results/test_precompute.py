"""`gridshift precompute`: the usual statistics of a declared archive (journal 089)."""

import collections
import contextlib
import itertools
import shutil

import numpy as np
import pytest
import zarr

from support import MAIN_JOB, Opens, chunk_hashes, gridshift, wait_until
from support.data import archives
from support.data.oracle import METHODS
from support.faults import Held
from support.multi_user import MultiUserCluster
from support.servers.clouds import WebServer, files_in

NODE = ("--cache=1GiB", "--threads=1")
YEARLY = ("--var=t2m", "--by=year")
IN_2019 = (*YEARLY, "--sel=time=2019..2019")
P90, P10 = (*IN_2019, "--reduce=quantile:0.9"), (*IN_2019, "--reduce=quantile:0.1")


class Site:
    """A cluster, and the jobs that were run on it."""

    def __init__(self, cluster, home):
        self.cluster, self.home, self._numbers = cluster, home, itertools.count()
        self._requests: dict[str, tuple] = {}

    def precompute(self, *arguments, status=0) -> dict:
        return gridshift("precompute", self.cluster.location, *arguments, status=status)

    def declare(self, source, *options) -> dict:
        return self.precompute(source, *YEARLY, *options)

    def periods(self) -> list[str]:
        (declaration,) = self.precompute("--list")["declarations"]
        return declaration["periods"]

    def submit(self, source, *request) -> str:
        dest = self._path()
        job = self.cluster.submit(source, dest, *request)
        self._requests[job] = (source, dest, request)
        return job

    def run(self, source, *request) -> dict:
        """Runs a request, and compares its files with those of a cold run."""
        job = self.submit(source, *request)
        summary = self.cluster.wait(job)
        self.assert_same_as_cold(job)
        return summary

    def assert_same_as_cold(self, *jobs):
        for job in jobs:
            (source, dest, request), cold = self._requests[job], self._path()
            expected = self.cluster.run(source, cold, *dict.fromkeys((*request, "--no-reuse")))
            assert chunk_hashes(dest) == chunk_hashes(cold) != {}, request
            assert self.cluster.wait(job)["valid_elements"] == expected["valid_elements"]
            gridshift("verify", dest)

    @contextlib.contextmanager
    def blocked(self):
        """Jobs that are submitted in the block line up behind an endless one."""
        endless = self.submit(archives.synthetic("1700..2200", "225x450"), *MAIN_JOB, "--no-reuse")
        yield
        gridshift("cancel", self.cluster.location, endless)

    def statistics_folders(self):
        return sorted((self.cluster.location / "cache").glob("ffff*"))

    def _path(self):
        return self.home / f"{next(self._numbers)}.zarr"


def with_awkward_cells(dataset):
    """Cells with no values, with one, two and three, with ties, infinities and signed zeros."""
    values = dataset["t2m"].values
    for column in range(4):
        values[column:, 0, column] = np.nan
    values[:, 1, 0] = np.round(values[:, 1, 0] / 10)
    values[::7, 1, 1], values[::9, 1, 2] = np.inf, -np.inf
    values[::2, 1, 3], values[1::2, 1, 3] = 0.0, -0.0
    values[:, 2, :2] = np.nan_to_num(values[:, 2, :2], nan=-3.5)
    return dataset


@pytest.fixture
def source(tmp_path):
    """2019 to 2022, a day to a chunk."""
    weather = with_awkward_cells(archives.weather(1461, (12, 16)))
    return archives.write(weather, tmp_path / "source.zarr", {"time": 1})


@pytest.fixture
def in_bands(tmp_path):
    """2019, in chunks of five days and five rows. The last chunks reach beyond the edge."""
    weather = archives.weather(365, (12, 16))
    return archives.write(weather, tmp_path / "bands.zarr", {"time": 5, "lat": 5})


@pytest.fixture
def queue(new_cluster, tmp_path):
    """A site whose jobs run in the order of their submission."""
    return Site(new_cluster(1, *NODE, "--first-come-first-served"), tmp_path)


@pytest.fixture
def site(new_cluster, tmp_path):
    return Site(new_cluster(2, *NODE), tmp_path)


def test_one_regional_read_serves_every_method_statistic_tiling_and_codec(site, source):
    site.declare(source)
    first = site.run(source, *P90, "--isel=lat=3:5", "--isel=lon=2:9")
    assert (first["input_chunks"], first["sub_shuffles_precomputed"]) == (365, 1)

    levels = "--reduce=quantile:0.999,0.001,0.025,0.2,0.5,0.75,0.9"
    requests = [(levels, f"--method={method}") for method in METHODS] + [
        ("--reduce=median", "--codec=none", "--chunks=lat=12,lon=3"),
        ("--reduce=mean", "--reduce=sum", "--reduce=var", "--isel=lon=1:7", "--codec=gzip"),
        ("--reduce=std", "--ddof=1", "--reduce=min", "--reduce=max", "--chunks=lat=5,lon=7"),
        ("--reduce=var", "--ddof=2", "--user=bo", "--codec=blosc"),
        ("--reduce=sum", "--reduce=quantile:0.1,0.9", "--min-count=3", "--chunks=lat=5,lon=7"),
        ("--reduce=max", "--reduce=std", "--min-count=all"),
        ("--reduce=count",),
    ]
    requests = [(*IN_2019, *request) for request in requests]
    for request in [*requests, ("--var=t2m", "--sel=time=2019..2019", "--reduce=median")]:
        summary = site.run(source, *request)
        assert (summary["input_chunks"], summary["sub_shuffles_from_statistics"]) == (0, 1), request


@pytest.mark.parametrize("dtype", ["f8", "i2", "i8"])
def test_other_types_in_chunks_that_span_years(site, tmp_path, dtype):
    weather = archives.weather(900, (6, 7)).fillna(0)
    weather["t2m"] = (weather["t2m"].astype("f8") * 10.7 - 2900).astype(dtype)
    source = archives.write(weather, tmp_path / "long.zarr", {"time": 500, "lon": 4})
    site.declare(source)
    assert site.run(source, *YEARLY, "--reduce=mean")["sub_shuffles_precomputed"] > 0
    others = ("--reduce=quantile:0.05,0.7", "--reduce=std", "--reduce=min", "--min-count=all")
    assert site.run(source, *YEARLY, *others, "--sel=time=2020..2021")["input_chunks"] == 0


def test_a_successor_counts_the_reads_that_made_statistics(new_cluster, tmp_path, source):
    site = Site(new_cluster(1, *NODE), tmp_path)
    site.declare(source)
    with Held(archives.chunk_path(source, 365)):
        job = site.submit(source, *YEARLY, "--reduce=mean", "--sel=time=2019..2020")
        record = site.cluster.location / "jobs" / job
        wait_until(lambda: b'"input_chunks":365' in record.read_bytes(), "a year's reads recorded")
        site.cluster.kill()
    site.cluster.add(1, *NODE)
    assert site.cluster.wait(job)["input_chunks"] >= 365 + 366


def test_requests_that_arrive_meanwhile_read_nothing(site, source):
    site.declare(source)
    with Held(archives.chunk_path(source, 200)) as chunk:
        first = site.submit(source, *P90)
        chunk.wait_for_reader()
        others = [site.submit(source, *r) for r in (P10, (*IN_2019, "--reduce=max", "--user=bo"))]
    assert [site.cluster.wait(job)["input_chunks"] for job in others] == [0, 0]
    site.assert_same_as_cold(first, *others)


def test_only_the_chunks_of_the_request_are_read_and_all_their_cells_are_kept(site, in_bands):
    site.declare(in_bands)
    with Opens(in_bands / "t2m/c") as opens:
        south = site.submit(in_bands, *P90, "--isel=lat=7:11", "--isel=lon=3:4")
        site.cluster.wait(south)
    assert set(collections.Counter(opens.paths).values()) == {1}
    assert {path.parent.name for path in opens.paths} == {"1", "2"}
    site.assert_same_as_cold(south)
    assert site.run(in_bands, *P10, "--isel=lat=5:12")["input_chunks"] == 0
    assert site.run(in_bands, *P10, "--isel=lat=4:12")["input_chunks"] > 0


def test_an_unusual_statistic_is_computed_beside_the_usual_ones_once(site, source):
    site.declare(source)
    unusual = site.run(source, *IN_2019, "--reduce=quantile:0.93", "--reduce=idxmax")
    assert (unusual["input_chunks"], unusual["sub_shuffles_precomputed"]) == (365, 1)
    assert site.run(source, *P10)["input_chunks"] == 0
    another = site.run(source, *IN_2019, "--reduce=quantile:0.94")
    assert (another["input_chunks"], another["sub_shuffles_precomputed"]) == (365, 0)


@pytest.mark.parametrize(
    "request_",
    [
        ("--var=t2m", "--sel=time=2019..2019", "--chunks=time=year,lat=4"),
        ("--var=t2m", "--sel=time=2019..2019", "--by=month", "--reduce=mean"),
        (*YEARLY, "--sel=time=2019-01..2019-11", "--reduce=mean"),
        (*IN_2019, "--reduce=mean", "--over=time,lon"),
        (*P10, "--no-reuse"),
    ],
    ids=["rechunk", "months", "part of a year", "zonal mean", "no reuse"],
)
def test_what_is_no_statistic_of_a_whole_year_neither_makes_nor_uses_them(site, source, request_):
    site.declare(source)
    site.run(source, *request_)
    assert site.periods() == []
    shutil.rmtree(site.cluster.location / "cache", ignore_errors=True)
    site.run(source, *P90)
    assert site.run(source, *request_)["sub_shuffles_from_statistics"] == 0


def test_nothing_changes_for_an_archive_that_is_not_declared(site, source, in_bands):
    site.declare(in_bands)
    assert [site.run(source, *request)["input_chunks"] for request in (P90, P10)] == [365, 365]
    assert not site.statistics_folders()


def test_the_operator_chooses_lists_and_drops_and_plan_says_what_is_used(site, source):
    def planned(*request):
        plan = gridshift("plan", source, *request, f"--cluster={site.cluster.location}")
        return plan["sub_shuffles_from_statistics"], plan["sub_shuffles_to_precompute"]

    p90 = (*YEARLY, "--reduce=quantile:0.9")
    assert planned(*p90) == (0, 0)
    (declared,) = site.declare(source, "--reduce=quantile:0.9", "--space=50MB")["declarations"]
    assert (declared["reduce"], declared["space_bytes"]) == (["quantile:0.9"], 50_000_000)
    site.run(source, *IN_2019, "--reduce=max")
    assert (site.periods(), planned(*p90), planned(*P10)) == (["2019"], (1, 3), (0, 0))
    assert site.run(source, *P90, "--method=hazen")["input_chunks"] == 0
    assert site.run(source, *P10)["input_chunks"] == 365

    assert site.precompute(source, "--drop")["declarations"] == []
    wait_until(lambda: not site.statistics_folders(), "the statistics to be deleted")
    assert site.run(source, *P90)["input_chunks"] == 365
    for bad in (["--drop"], [], ["--var=nothing"], [*YEARLY, "--reduce=idxmax"]):
        site.precompute(source, *bad, status=2)


def test_a_fill_computes_only_the_years_that_are_missing_or_stale(site, source):
    site.declare(source)
    assert not site.cluster.status()["jobs"]
    site.run(source, *P90)
    assert site.cluster.wait(site.declare(source, "--fill")["job"])["input_chunks"] == 1461 - 365
    assert site.run(source, *YEARLY, "--reduce=median")["input_chunks"] == 0
    shutil.copy(archives.chunk_path(source, 3), archives.chunk_path(source, 400))
    assert site.cluster.wait(site.declare(source, "--fill")["job"])["input_chunks"] == 366


def test_a_changed_chunk_is_noticed_and_the_statistics_are_made_again(site, source):
    site.declare(source)
    site.run(source, *P90)
    shutil.copy(archives.chunk_path(source, 200), archives.chunk_path(source, 10))
    assert site.run(source, *IN_2019, "--reduce=mean")["input_chunks"] == 365
    assert site.run(source, *P10)["input_chunks"] == 0


def test_statistics_stay_within_their_own_space(new_cluster, tmp_path):
    source = archives.write(archives.weather(5844, (12, 16)), tmp_path / "long.zarr", {"time": 1})
    site = Site(new_cluster(1, "--cache=0", "--threads=1"), tmp_path)
    site.declare(source, "--space=600kB")
    site.run(source, *YEARLY, "--reduce=mean")
    (declared,) = site.precompute()["declarations"]
    assert 0 < len(declared["periods"]) < 16
    wait_until(lambda: len(site.statistics_folders()) == len(declared["periods"]), "evictions")
    files = [file for folder in site.statistics_folders() for file in folder.iterdir()]
    assert sum(file.stat().st_size for file in files) <= declared["used_bytes"] <= 600_000

    fill = site.declare(source, "--space=600kB", "--fill")["job"]
    assert "larger --space" in site.cluster.wait(fill, status=1)["error"]
    assert set(declared["periods"]) <= set(site.periods())
    site.declare(source, "--space=1kB")
    assert [site.run(source, *request)["input_chunks"] for request in (P90, P10)] == [365, 365]


def test_an_unwritable_cache_wastes_one_read(site, source):
    site.declare(source)
    (site.cluster.location / "cache").write_text("no folder can be made here")
    assert [site.run(source, *request)["input_chunks"] for request in (P90, P10)] == [730, 365]


@pytest.mark.parametrize("damage", ["delete", "swap"])
def test_lost_or_damaged_statistics_cost_only_time(site, source, damage):
    site.declare(source)
    site.run(source, *P90)
    (folder,) = site.statistics_folders()
    if damage == "delete":
        shutil.rmtree(folder)
    else:
        for number in range(23):
            shutil.copy(folder / str(number + 1), folder / str(number))
    assert site.run(source, *P10)["input_chunks"] == 365
    assert site.run(source, *P90)["input_chunks"] == 0


def test_a_missing_chunk_fails_the_job_and_is_named(site, in_bands):
    site.declare(in_bands)
    (in_bands / "t2m/c/40/2/0").unlink()
    whole = site.submit(in_bands, *P90, "--chunks=lat=12")
    assert "c/40/2/0" in site.cluster.wait(whole, status=1)["error"]
    site.run(in_bands, *P10, "--isel=lat=0:9")
    site.run(in_bands, *P10, "--absent-chunks=fill")
    site.cluster.wait(site.submit(in_bands, *P10), status=1)


@pytest.mark.parametrize("order", [1, -1], ids=["the first", "the second"])
def test_a_missing_chunk_fails_only_the_job_that_selects_it(site, in_bands, order):
    site.declare(in_bands)
    (in_bands / "t2m/c/40/2/0").unlink()
    requests = [(*P90, "--chunks=lat=12"), (*P10, "--isel=lat=0:9", "--chunks=lat=9")][::order]
    with Held(in_bands / "t2m/c/0/0/0") as chunk:
        first = site.submit(in_bands, *requests[0])
        chunk.wait_for_reader()
        second = site.submit(in_bands, *requests[1])
    whole, north = [first, second][::order]
    assert "c/40/2/0" in site.cluster.wait(whole, status=1)["error"]
    assert not site.cluster.wait(north)["error"]
    assert site.cluster.events("precompute_failed")
    site.assert_same_as_cold(north)


def test_declarations_and_statistics_outlive_every_node(site, source):
    site.declare(source)
    site.run(source, *P90)
    site.cluster.kill()
    site.cluster.add(2, *NODE)
    assert site.periods() == ["2019"]
    assert site.run(source, *YEARLY, "--sel=time=2019..2020", "--reduce=min")["input_chunks"] == 366


@pytest.mark.parametrize("victim", range(3))
def test_any_node_may_be_killed_while_statistics_are_computed(
    new_cluster, source, tmp_path, victim
):
    site = Site(new_cluster(3, *NODE), tmp_path)
    site.declare(source)
    with Held(archives.chunk_path(source, 200)) as chunk:
        first = site.submit(source, *P90)
        chunk.wait_for_reader()
        second = site.submit(source, *P10)
        site.cluster.nodes[victim].kill()
    for job in (first, second):
        site.cluster.wait(job)
    site.assert_same_as_cold(first, second)
    assert site.run(source, *IN_2019, "--reduce=std")["input_chunks"] == 0


def test_token_holders_share_statistics_and_cannot_manage_them(site, tmp_path):
    users = MultiUserCluster(site.cluster, tmp_path)
    for archive in (users.era, users.secret):
        site.cluster.wait(site.declare(archive, "--fill")["job"])
    assert users.run("ada", users.era, users.ada / "p90", *P90)["input_chunks"] == 0
    assert site.run(users.era, *P10)["input_chunks"] == 0

    users.run("bo", users.secret, users.bo / "secret", *P10, status=2)
    users.command("bo", "plan", users.secret, *P10, f"--cluster={users.folder}", status=2)
    for arguments in (["--list"], [users.era, *YEARLY], [users.era, "--drop"]):
        refusal = users.command("bo", "precompute", users.folder, *arguments, status=2)
        assert str(users.secret) not in str(refusal)


@pytest.mark.parametrize("is_declared", [True, False], ids=["statistics", "a shared read"])
def test_a_user_who_waits_for_the_read_of_another_learns_nothing(queue, tmp_path, is_declared):
    users = MultiUserCluster(queue.cluster, tmp_path)
    if is_declared:
        queue.declare(users.era)
    dests, seen = {"ada": users.ada / "p90", "bo": users.bo / "p10"}, []

    def has_ended() -> bool:
        seen.append(users.command("bo", "status", users.folder, bo))
        return seen[-1]["state"] == "committed"

    with queue.blocked():  # A token holder's read cannot be held.
        ada, bo = (
            users.run(user, users.era, dests[user], *request, "--detach")["job"]
            for user, request in (("ada", P90), ("bo", P10))
        )
        users.run("bo", users.secret, users.bo / "secret", *P10, status=2)
        assert not has_ended()
        assert not is_declared or queue.periods() == []
    wait_until(has_ended, "the second user's job")
    summary, first = (
        users.command(user, "wait", users.folder, job) for user, job in (("bo", bo), ("ada", ada))
    )

    assert summary["input_chunks"] == 0
    if is_declared:
        assert first["sub_shuffles_precomputed"] == summary["sub_shuffles_from_statistics"] == 1
    for secret in (str(users.ada), ada, "quantile:0.9"):
        assert secret not in str([*seen, summary])
    for user, request in (("ada", P90), ("bo", P10)):
        queue.cluster.run(users.era, tmp_path / f"cold-{user}", *request, "--no-reuse")
        assert chunk_hashes(dests[user]) == chunk_hashes(tmp_path / f"cold-{user}") != {}


def test_a_shared_read_opens_no_chunk_that_none_of_its_jobs_needs(queue, in_bands):
    with Opens(in_bands / "t2m/c") as opens:
        with queue.blocked():
            north = queue.submit(in_bands, *P90, "--isel=lat=0:9", "--chunks=lat=9")
            middle = queue.submit(in_bands, *P10, "--isel=lat=4:8", "--chunks=lat=4")
        reads = [queue.cluster.wait(job)["input_chunks"] for job in (north, middle)]
    assert reads == [2 * 73, 0]
    assert len(set(opens.paths)) == len(opens.paths) == 2 * 73
    queue.assert_same_as_cold(north, middle)


@pytest.mark.parametrize("order", [1, -1], ids=["the first", "the second"])
def test_a_chunk_that_a_shared_read_misses_fails_only_the_job_that_selects_it(
    queue, in_bands, order
):
    (in_bands / "t2m/c/40/2/0").unlink()
    requests = [(*P90, "--chunks=lat=12"), (*P10, "--isel=lat=0:9", "--chunks=lat=9")][::order]
    with queue.blocked():
        whole, north = [queue.submit(in_bands, *request) for request in requests][::order]
    assert "c/40/2/0" in queue.cluster.wait(whole, status=1)["error"]
    assert not queue.cluster.wait(north)["error"]
    assert bool(queue.cluster.events("precompute_failed")) == (order == 1), "only a part can share"
    queue.assert_same_as_cold(north)


def test_what_the_operator_read_through_a_link_reaches_no_token_holder(site, tmp_path):
    users = MultiUserCluster(site.cluster, tmp_path)
    chunk = next(path for path in sorted((users.era / "t2m/c").rglob("*")) if path.is_file())
    chunk.rename(tmp_path / "private")
    chunk.symlink_to(tmp_path / "private")
    site.declare(users.era)
    assert site.run(users.era, *P90)["sub_shuffles_precomputed"] == 1
    plan = users.command("bo", "plan", users.era, *P10, f"--cluster={users.folder}")
    assert plan["sub_shuffles_from_statistics"] == 0
    users.run("bo", users.era, users.bo / "p10", *P10, status=1)


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_what_the_operator_read_through_a_redirect_reaches_no_token_holder(site, tmp_path):
    users = MultiUserCluster(site.cluster, tmp_path)
    zarr.consolidate_metadata(users.era)

    def respond(request):
        if request.path.startswith("/data/era.zarr/t2m/c/"):
            return 302, {"Location": request.path.replace("data/era", "vault/secret")}, b""
        return files_in(tmp_path)(request)

    with WebServer(respond) as server:
        gridshift("allow", users.folder, f"--read={server.origin}/data")
        site.declare(source := f"{server.origin}/data/era.zarr")
        assert site.run(source, *P90)["sub_shuffles_precomputed"] == 1
        plan = users.command("bo", "plan", source, *P10, f"--cluster={users.folder}")
        assert plan["sub_shuffles_from_statistics"] == 0


ACROSS_THE_MERIDIAN = "--sel=lon=310..,..70"


@pytest.fixture
def globe():
    weather = archives.weather(365, (12, 16))
    return weather.assign_coords(lon=np.arange(16) * 22.5)


@pytest.mark.parametrize("chunks", [{}, {"lat": 5, "lon": 8}], ids=["maps", "tiles"])
def test_a_region_across_the_prime_meridian_makes_and_uses_statistics(site, globe, chunks):
    source = archives.write(globe, site.home / "globe.zarr", {"time": 5} | chunks)
    site.declare(source)
    first = site.run(source, *P90, ACROSS_THE_MERIDIAN, "--isel=lat=1:4")
    assert first["sub_shuffles_precomputed"] == first["sub_shuffles"]
    for request in [("--isel=lon=3:12",), ("--sel=lon=260..,..30", "--chunks=lat=2,lon=3")]:
        assert site.run(source, *P10, "--isel=lat=0:5", *request)["input_chunks"] == 0

    zarr.open_array(source / "t2m", mode="r+")[100, 2, 15] = -1000
    corrected = site.run(source, *IN_2019, "--reduce=min", ACROSS_THE_MERIDIAN, "--isel=lat=1:4")
    assert corrected["input_chunks"] > 0


def test_a_cached_globe_answers_a_region_across_the_prime_meridian(site, globe):
    source = archives.write(globe, site.home / "globe.zarr", {"time": 1, "lon": 3})
    site.run(source, *P90, "--chunks=lat=5,lon=7")
    assert site.run(source, *P90, ACROSS_THE_MERIDIAN, "--chunks=lon=4")["input_chunks"] == 0


def test_no_chunk_between_the_two_sides_of_the_meridian_is_read_for_statistics(site, globe):
    source = archives.write(globe, site.home / "globe.zarr", {"time": 5, "lon": 4})
    site.declare(source)
    assert site.run(source, *P90, ACROSS_THE_MERIDIAN, "--chunks=lon=all")["input_chunks"] == 2 * 73
