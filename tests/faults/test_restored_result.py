"""A result is restored from a backup while a job on it is still open."""

import shutil

import pytest

import gridshift as gs
from support import gridshift
from support.data.archives import weather, write
from support.faults import Held

VALUES = weather(1095, (2, 2), "2021-01-01")


@pytest.mark.parametrize("name", ["out.zarr", "out.icechunk"])
@pytest.mark.parametrize("is_finished", [True, False], ids=["finished", "stopped"])
def test_the_open_job_adds_nothing_to_a_later_update(new_cluster, tmp_path, name, is_finished):
    source, dest = write(VALUES, tmp_path / "in", {"time": 365}), tmp_path / name
    update = (source, dest, "--by=year", "--update")
    gridshift("run", *update, "--reduce=min")
    shutil.copytree(dest, backup := tmp_path / "backup")
    first, second = new_cluster(1), new_cluster(1)
    with Held(source / "t2m/c/2/0/0"):
        means = first.submit(*update, "--reduce=mean")
        first.kill()
        shutil.rmtree(dest)
        backup.rename(dest)
        maxima = second.submit(*update, "--reduce=max")
        if not is_finished:
            second.kill()
    if is_finished:
        second.wait(maxima)

    first.add(1)
    assert "removed while the job ran" in first.wait(means, status=1)["error"]

    if not is_finished:
        second.add(1)
        second.wait(maxima)
    assert gs.open(dest).t2m.equals(VALUES.t2m.resample(time="YS").max())
    assert gridshift("verify", dest)["complete"]


@pytest.mark.parametrize("name", ["out.zarr", "out.icechunk"])
def test_the_open_job_leaves_the_restored_result_whole(new_cluster, tmp_path, name):
    source, dest = write(VALUES, tmp_path / "in", {"time": 365}), tmp_path / name
    update = (source, dest, "--by=year", "--update")
    gridshift("run", *update, "--reduce=min")
    shutil.copytree(dest, backup := tmp_path / "backup")
    cluster = new_cluster(1)
    with Held(source / "t2m/c/2/0/0"):
        means = cluster.submit(*update, "--reduce=mean")
        cluster.kill()
    shutil.rmtree(dest)
    backup.rename(dest)

    cluster.add(1)
    cluster.wait(means, status=1)

    assert gridshift("verify", dest)["complete"]
    assert gs.open(dest).t2m.equals(VALUES.t2m.resample(time="YS").min())
