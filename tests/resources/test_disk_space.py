"""Caches, spill, results and CLUSTER's records on one small volume: the caches give way."""

import contextlib
import itertools
import os
import shutil
import signal
from pathlib import Path

import pytest

from support import Cluster, chunk_hashes, files, folder_bytes, gridshift, wait_until
from support.faults import BadDisk
from support.watch import is_cached_chunk

MIB = 1 << 20
LARGE_CACHE = "--local-cache=1GiB"
SPILLING_NODE = ("--memory=48MiB", "--threads=1", "--scratch-budget=90MiB")
MEAN = ("--var=t2m", "--reduce=mean", "--sink")
RECHUNK = ("--var=t2m", "--chunks=time=all,lat=10,lon=10", "--codec=none")


@pytest.fixture(scope="module")
def source(tmp_path_factory) -> Path:
    """70 MB of values, in 365 chunks."""
    folder = tmp_path_factory.mktemp("space") / "in"
    gridshift("synth", folder, "--years=2019..2019", "--grid=40x50", "--chunks=time=24")
    return folder


def free_bytes(volume: Path) -> int:
    return shutil.disk_usage(volume).free


def cached_bytes(folder: Path) -> int:
    return folder_bytes(folder, wanted=is_cached_chunk)


def leave_cache(scratch: Path, count: int | None = None):
    """Leaves a cache as an earlier node would, of so many files or else to the last block."""
    (folder := scratch / f"gridshift-cache-{os.geteuid()}-0").mkdir(0o700, parents=True)
    with contextlib.suppress(OSError):
        for key in itertools.islice(itertools.count(), count):
            (folder / f"{key:032x}").write_bytes(bytes(1 << 16))


def read_until(cluster: Cluster, source: Path, condition, what: str):
    """Runs jobs until `condition` holds of the last. One job may leave chunks out of the cache."""
    wait_until(lambda: condition(cluster.run(source, cluster.home / "sink", *MEAN)), what)


@pytest.mark.parametrize("inodes", [100_000, 200], ids=["blocks", "inodes"])
def test_local_caches_leave_room_for_leases(new_cluster, new_volume, source, inodes):
    volume = new_volume(mib=20, inodes=inodes)
    cluster = new_cluster(3, LARGE_CACHE, f"--scratch={volume}/s", location=volume / "cluster")

    for _ in range(4):
        last = cluster.run(source, cluster.home / "sink", *MEAN)

    assert last["local_cache_hits"] > 0
    assert free_bytes(volume) > MIB
    assert os.statvfs(volume).f_favail > 0
    assert not cluster.events("cluster_full")


@pytest.mark.parametrize("option", [LARGE_CACHE, "--local-cache=0"])
@pytest.mark.parametrize("has_run", [True, False], ids=["old cluster", "new cluster"])
def test_a_volume_that_is_full_of_chunks_recovers(new_cluster, new_volume, source, option, has_run):
    volume = new_volume(mib=20)
    cluster = new_cluster(int(has_run), "--silence=1s", location=volume / "cluster")
    cluster.kill()
    leave_cache(volume / "s")
    assert free_bytes(volume) == 0

    cluster.add(1, option, f"--scratch={volume}/s", "--silence=1s")

    cluster.run(source, cluster.home / "sink", *MEAN)
    assert cached_bytes(volume) > 10 * MIB, "most of the cache stays"


@pytest.mark.parametrize("holder", ["itself", "a paused neighbour", "a stranger"])
def test_spill_takes_the_space_of_a_cache(new_cluster, new_volume, source, tmp_path, holder):
    volume = new_volume(mib=100)
    scratch = f"--scratch={volume}/s"
    leave_cache(volume / "s", count=80 * 16)
    if holder == "itself":
        cluster = new_cluster(1, *SPILLING_NODE, scratch, LARGE_CACHE)
    else:
        other = new_cluster(1, scratch, LARGE_CACHE)
        wait_until(lambda: other.status()["nodes"][0]["local_cache_used_bytes"], "its index")
        if holder == "a stranger":
            scratch = f"--scratch={volume}/elsewhere"
        else:
            other.nodes[0].send_signal(signal.SIGSTOP)
        cluster = new_cluster(1, *SPILLING_NODE, scratch)

    outcome = cluster.run(source, tmp_path / "out", *RECHUNK)

    assert outcome["bytes_spilled"] > 30 * MIB
    assert not cluster.events("scratch_quarantined")
    gridshift("run", source, tmp_path / "expected", *RECHUNK)
    assert chunk_hashes(tmp_path / "out") == chunk_hashes(tmp_path / "expected")


def test_a_cache_gives_way_to_another_program_and_grows_again(new_cluster, new_volume, source):
    volume = new_volume(mib=20)
    cluster = new_cluster(1, LARGE_CACHE, f"--scratch={volume}/s")
    read_until(cluster, source, lambda _: cached_bytes(volume) > 15 * MIB, "a full cache")

    for number in range(8):
        wait_until(lambda: free_bytes(volume) > 2.5 * MIB, "the cache to shrink")
        (volume / f"other{number}").write_bytes(bytes(2 * MIB))
    for other in volume.glob("other*"):
        other.unlink()

    read_until(cluster, source, lambda _: cached_bytes(volume) > 15 * MIB, "a full cache again")


def test_a_result_that_does_not_fit_fails_only_its_job(new_cluster, new_volume, source):
    volume = new_volume(mib=20)
    cluster = new_cluster(1, LARGE_CACHE, f"--scratch={volume}/s", location=volume / "cluster")
    read_until(cluster, source, lambda _: cached_bytes(volume) > 15 * MIB, "a full cache")
    small_tiles = ("--var=t2m", "--chunks=time=month,lat=10,lon=10", "--codec=none")

    cluster.run(source, volume / "january", *small_tiles, "--sel=time=2019-01")
    error = cluster.run(source, volume / "year", *small_tiles, status=1)["error"]

    assert "the volume is full" in error
    assert free_bytes(volume) > 0
    cluster.run(source, cluster.home / "sink", *MEAN)


def test_a_kept_cache_does_not_shrink_the_default_scratch_budget(new_cluster, new_volume):
    volume = new_volume(mib=100)

    def budget_bytes() -> int:
        with new_cluster(1, "--local-cache=30MiB", f"--scratch={volume}/s") as cluster:
            return cluster.status()["nodes"][0]["scratch_bytes"]

    first = budget_bytes()
    shutil.rmtree(volume / "s")
    leave_cache(volume / "s", count=30 * 16)
    assert budget_bytes() == first


def test_small_results_count_with_their_blocks_and_folders(new_cluster, tmp_path):
    cluster = new_cluster(1, "--cache=1MiB")
    daily = ("--reduce=mean", "--by=day", "--chunks=time=day")
    cluster.run("synth://?years=2000..2000&grid=4x6", tmp_path / "out", *daily)

    def taken_bytes() -> int:
        paths = files(cluster.location / "cache")
        return 4096 * (len(paths) + len({path.parent for path in paths}))

    wait_until(lambda: MIB / 2 < taken_bytes() <= MIB, "the cache to be within its size")


def test_a_deleted_scratch_folder_is_made_again(new_cluster, source, tmp_path):
    cluster = new_cluster(1, *SPILLING_NODE, "--local-cache=10MiB", "--silence=1s")
    read_until(cluster, source, lambda job: job["local_cache_hits"], "hits")

    cluster.nodes[0].send_signal(signal.SIGSTOP)
    shutil.rmtree(cluster.scratch)
    cluster.nodes[0].send_signal(signal.SIGCONT)

    wait_until(lambda: not cluster.status()["nodes"][0]["local_cache_used_bytes"], "no chunks")
    read_until(cluster, source, lambda job: job["local_cache_hits"], "hits again")
    assert cluster.run(source, tmp_path / "out", *RECHUNK)["bytes_spilled"]
    assert not cluster.events("scratch_quarantined")


def test_a_part_of_a_large_file_is_written_again_once_caches_have_given_way(
    new_cluster, source, tmp_path
):
    """Another process has taken the space that this one had seen free."""
    cluster, dest = new_cluster(0), tmp_path / "out"
    leave_cache(cluster.scratch, count=2000)
    disk = BadDisk(tmp_path, dest, "full-once")
    cluster.add(1, env=disk.env | {"GRIDSHIFT_TUNING": f"min_streamed_chunk_bytes={MIB}"})

    cluster.run(source, dest, "--var=t2m", "--chunks=time=all,lat=all,lon=all", "--codec=none")

    assert disk.struck()
    assert cached_bytes(cluster.scratch) < 2000 << 16
    gridshift("verify", dest)
