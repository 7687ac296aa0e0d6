"""NFS must hide neither a fence nor a changed source. Only the table of mounts is NFS here."""

import os
import shlex
import shutil
import sys

import pytest

from support import chunk_hashes, gridshift
from support.data.archives import chunk_path, synthetic, weather, write
from support.faults import Held, preloading

SOURCE, MEAN = synthetic("2019", "4x4"), ("--var=t2m", "--reduce=mean")


@pytest.fixture
def share(tmp_path):
    (folder := tmp_path / "share").mkdir()
    return folder


def mounted(share, options="rw,hard"):
    """A wrapper whose process finds `share` mounted with these `options`."""
    (table := share.with_name("mounts")).write_text(f"host:/x {share} nfs4 {options} 0 0\n")
    script = f'mount --bind {table} /proc/$$/mounts && exec "$@"'
    return ("unshare", "-rm", "sh", "-c", script, "sh")


def test_no_node_starts_with_its_cluster_there(share):
    refused = gridshift("node", share / "cluster", wrapper=mounted(share), status=2)
    assert "lookupcache=positive" in str(refused)
    assert not list(share.iterdir())


def test_no_job_runs_on_nfs_that_caches_absent_names(new_cluster, share, tmp_path):
    (link := tmp_path / "link").symlink_to(share)
    cluster = new_cluster(0)
    cluster.add(1, wrapper=mounted(share))
    assert "lookupcache=positive" in cluster.run(SOURCE, link / "out", *MEAN, status=2)["error"]
    assert not list(share.iterdir())


def test_a_job_runs_on_nfs_that_asks_for_absent_names(new_cluster, share):
    cluster = new_cluster(0)
    cluster.add(1, wrapper=mounted(share, "rw,lookupcache=pos"))
    cluster.run(SOURCE, share / "out", *MEAN)


def test_a_node_commits_nothing_there_for_a_job_that_another_accepted(new_cluster, share, tmp_path):
    source, cluster = write(weather(4), tmp_path / "in", {"time": 1}), new_cluster(1)
    with Held(chunk_path(source, 3)):
        job = cluster.submit(source, share / "out", *MEAN)
        cluster.kill()
    cluster.add(1, wrapper=mounted(share))
    assert "lookupcache=positive" in cluster.wait(job, status=1)["error"]
    assert not chunk_hashes(share / "out")


def test_the_private_node_of_a_single_run_needs_no_option(new_cluster, share):
    cluster = new_cluster(0, location=share / "cluster")
    cluster.add(1, "--private", wrapper=mounted(share))
    cluster.run(SOURCE, share / "out", *MEAN)


@pytest.mark.skipif(not shutil.which("strace"), reason="run `make strace` as root")
def test_a_rerun_takes_no_version_of_an_input_from_the_cache_of_attributes(new_cluster, tmp_path):
    source, calls = write(weather(4), tmp_path / "in", {"time": 1}), tmp_path / "calls"
    new_cluster(1).run(source, tmp_path / "out", *MEAN)

    strace = ("strace", "-f", "-s999", f"-o{calls}", "--trace=statx")
    rerun = gridshift("run", source, tmp_path / "out", *MEAN, wrapper=strace)

    assert rerun["input_chunks"] == 0
    for step in range(4):
        assert f'"{chunk_path(source, step)}", AT_STATX_FORCE_SYNC' in calls.read_text()


@pytest.mark.parametrize(
    ("options", "holder", "is_refused"),
    [
        ("local_lock=all", "elsewhere", True),
        ("localflock", "elsewhere", True),
        ("local_lock=all", os.uname().nodename, False),
        ("local_lock=none", "elsewhere", False),
    ],
    ids=["nfs", "lustre", "killed here", "killed under a real lock"],
)
def test_no_netcdf_is_written_under_the_local_lock_of_another_machine(
    share, monkeypatch, options, holder, is_refused
):
    # The lock is taken by the child that writes NetCDF, so that must find the mount.
    wrapper = mounted(share, f"rw,lookupcache=pos,{options}")
    python = share.with_name("python")
    python.write_text(f'#!/bin/sh\nexec {shlex.join([*wrapper, sys.executable])} "$@"\n')
    python.chmod(0o755)
    monkeypatch.setenv("GRIDSHIFT_PYTHON", str(python))
    (lock := share / ".out.nc.gridshift-lock").write_text(f"{holder}\n")
    request = ("run", SOURCE, share / "out.nc", *MEAN)
    if is_refused:
        for _ in range(2):
            assert "being written on elsewhere" in gridshift(*request, status=2)["error"]
        assert os.listdir(share) == [lock.name]
        lock.unlink()
    gridshift(*request)
    assert os.listdir(share) == ["out.nc"]


@pytest.mark.parametrize("folder", ["share", "local"])
def test_a_file_on_a_file_server_settles_a_minute_later(new_cluster, share, tmp_path, folder):
    """The server's own memory maps can change it for that long under one timestamp."""
    (table := tmp_path / "mounts").write_text(f"host:/x {share} nfs4 rw 0 0\n")
    env = preloading(tmp_path, "mount_table") | {"MOUNT_TABLE": str(table)}
    cluster = new_cluster(1, "--settle-time=0s", env=env)
    source = write(weather(), tmp_path / folder / "in", {})
    cluster.run(source, tmp_path / "out", *MEAN)
    assert bool(cluster.events("recent_inputs_checked")) == (folder == "share")
