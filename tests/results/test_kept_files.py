"""A file that a job keeps, publishes or deletes is the right file, under the right key."""

import os
import shutil
import time

import pytest
import xarray as xr
import zarr

import gridshift
import support
from support import files
from support.data.archives import weather, write
from support.data.growing import GrowingArchive

DATA = weather(1096, (6, 6), "2010-01-01")
YEARLY = ("--by=year", "--reduce=max", "--codec=none")
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


def flip_a_bit(path):
    """Leaves the file's inode, length and modification time as they were."""
    before = path.stat()
    time.sleep(0.02)  # File times advance in ticks.
    with path.open("r+b") as file:
        file.write(bytes([path.read_bytes()[0] ^ 1]))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("edge", [2, 3, 6])
def test_an_update_of_a_repository_may_change_the_order_of_dimensions(cluster, tmp_path, edge):
    t2m = gridshift.source(write(DATA, tmp_path / "in", {"time": 100})).t2m
    yearly = t2m.chunk(lat=edge, lon=edge).resample(time="YS").max()
    for order in [("time", "lat", "lon"), ("time", "lon", "lat"), ("lon", "time", "lat")]:
        updated = yearly.transpose(*order).to_zarr(
            tmp_path / "out.icechunk", mode="update", cluster=cluster.location
        )
        assert updated.t2m.equals(DATA.t2m.resample(time="YS").max().transpose(*order))


def test_an_update_keeps_no_foreign_object_among_many(s3, tmp_path):
    source, dest = write(DATA, tmp_path / "in", {"time": 100}), f"{s3.bucket()}/out"
    update = ("run", source, dest, *YEARLY, "--chunks=lat=1,lon=1", "--update")
    support.gridshift(*update, env=s3.env)
    chunk = "t2m/c/0/2/3"
    bucket, body = dest.split("/")[2], bytes((s3.path(dest) / chunk).stat().st_size)
    s3.client().put_object(Bucket=bucket, Key=f"out/{chunk}", Body=body)
    assert chunk in support.gridshift(*update, env=s3.env, status=1)["error"]


def test_an_update_computes_a_damaged_chunk_of_a_repository_again(cluster, tmp_path):
    archive, dest = GrowingArchive(DATA, tmp_path / "in", 730, 73), tmp_path / "out.icechunk"
    cluster.run(archive.path, dest, *YEARLY, "--update")
    for chunk in files(dest / "chunks"):
        flip_a_bit(chunk)
    archive.append(366)
    cluster.run(archive.path, dest, *YEARLY, "--update")
    assert gridshift.open(dest).t2m.equals(DATA.t2m.resample(time="YS").max())


@pytest.mark.parametrize("updates", [1, 2])
def test_a_chunk_that_was_changed_in_place_is_neither_kept_nor_deleted(cluster, tmp_path, updates):
    source, dest = write(DATA, tmp_path / "in", {"time": 100}), tmp_path / "out"
    for _ in range(updates):
        cluster.run(source, dest, *YEARLY, "--update")
    flip_a_bit(chunk := dest / "t2m/c/1/0/0")
    changed = chunk.read_bytes()
    assert "t2m/c/1/0/0" in cluster.run(source, dest, *YEARLY, "--overwrite", status=2)["error"]
    assert "t2m/c/1/0/0" in cluster.run(source, dest, *YEARLY, "--update", status=1)["error"]
    support.gridshift("delete", dest)
    assert chunk.read_bytes() == changed


def test_an_update_reads_no_chunk_that_is_untouched(cluster, tmp_path):
    archive, dest = GrowingArchive(DATA, tmp_path / "in", 365, 73), tmp_path / "out"
    for _ in range(3):
        cluster.run(archive.path, dest, *YEARLY, "--update")
        archive.append(200)
    # The second year has changed, and so was compared.
    times = [(dest / f"t2m/c/{year}/0/0").stat() for year in (0, 2)]
    assert [own.st_atime_ns <= own.st_mtime_ns for own in times] == [True] * 2


def test_consolidated_metadata_that_was_added_goes_with_the_result(cluster, tmp_path):
    def update():
        copy = gridshift.source(archive.path).t2m.chunk(time=100)
        copy.to_zarr(
            dest, mode="update", zarr_format=2, consolidated=False, cluster=cluster.location
        )

    archive, dest = GrowingArchive(DATA, tmp_path / "in", 200, 50), tmp_path / "out"
    update()
    zarr.consolidate_metadata(dest)
    shutil.copy(dest / ".zmetadata", stale := tmp_path / "stale")
    assert support.gridshift("verify", dest)["complete"]
    archive.append(100)
    update()
    assert xr.open_zarr(dest, consolidated=(dest / ".zmetadata").exists()).t2m.equals(
        DATA.t2m[:300]
    )

    shutil.copy(stale, dest / ".zmetadata")
    assert support.gridshift("verify", dest, status=1)["findings"][0]["key"] == ".zmetadata"
    zarr.consolidate_metadata(dest)
    support.gridshift("delete", dest)
    assert not files(dest)
