"""Bad input fails the job and names the object. Nothing committed is lost, nothing wrong added."""

import json
import shutil

import numpy as np
import pytest
import zarr
from zarr.codecs import BloscCodec, Crc32cCodec, GzipCodec, ZstdCodec

from support import Opens, chunk_hashes, gridshift, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request, open_zarr
from support.faults import BadDisk, Held

MEDIAN = Request(chunks={"time": "year", "lat": 4, "lon": 5}, reduce=("median",), by="year")
BAD = 100  # Chunks have five days each, so this one is in 2020.
BAD_KEY = f"t2m/c/{BAD}/0/0 (2020-05-15 00:00)"


def two_years(path, **encoding):
    return write(weather(steps=730), path, {"time": 5}, **encoding)


def commit_2019_alone(cluster, source, dest) -> dict:
    """Cancels a job that is stuck in 2020."""
    with Held(chunk_path(source, BAD)) as held:
        job = cluster.submit(source, dest, *MEDIAN)
        held.wait_for_reader()
        wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "2019 to commit")
        gridshift("cancel", cluster.location, job)
        assert cluster.wait(job, status=1)["state"] == "cancelled"
    return chunk_hashes(dest)


def assert_2020_is_absent(dest):
    assert np.isnan(open_zarr(dest)["t2m"].sel(time="2020")).all()
    gridshift("verify", dest, status=1)


def flip_a_bit(data: bytes) -> bytes:
    middle = len(data) // 2
    return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :]


DAMAGE = {
    "raw, truncated": (None, lambda data: data[:-4]),
    "raw, too long": (None, lambda data: data + bytes(4)),
    "raw, empty": (None, lambda _: b""),
    "zstd, truncated": ([ZstdCodec()], lambda data: data[:-9]),
    "zstd, flipped": ([ZstdCodec(checksum=True)], flip_a_bit),
    "gzip, flipped": ([GzipCodec()], flip_a_bit),
    "blosc, truncated": ([BloscCodec()], lambda data: data[: len(data) // 2]),
    "crc32c, flipped": ([Crc32cCodec()], flip_a_bit),
}


@pytest.mark.parametrize(("compressors", "damage"), DAMAGE.values(), ids=DAMAGE)
def test_a_damaged_chunk_fails_the_job_until_it_is_restored(tmp_path, cluster, compressors, damage):
    source, dest = two_years(tmp_path / "in", compressors=compressors), tmp_path / "out"
    sound = chunk_path(source, BAD).read_bytes()
    chunk_path(source, BAD).write_bytes(damage(sound))

    outcome = cluster.run(source, dest, *MEDIAN, status=1)

    assert outcome["state"] == "failed"
    assert BAD_KEY in outcome["error"]
    assert "again" in outcome["error"]
    assert_2020_is_absent(dest)
    committed = chunk_hashes(dest)
    chunk_path(source, BAD).write_bytes(sound)
    cluster.run(source, dest, *MEDIAN)
    assert committed.items() <= chunk_hashes(dest).items()
    MEDIAN.check(source, dest)


def test_a_missing_chunk_fails_the_job_unless_it_may_be_filled(tmp_path, cluster):
    source = two_years(tmp_path / "in")
    chunk_path(source, BAD).unlink()

    error = cluster.run(source, tmp_path / "strict", *MEDIAN, status=1)["error"]
    cluster.run(source, tmp_path / "filled", *MEDIAN, "--absent-chunks=fill")

    assert all(word in error for word in (BAD_KEY, "--absent-chunks fill")), error
    assert_2020_is_absent(tmp_path / "strict")
    MEDIAN.check(source, tmp_path / "filled")


def test_an_input_that_changes_after_it_was_read(tmp_path, new_cluster):
    source = write(weather(366, (100, 200), "2020-01-01"), tmp_path / "in", {"time": 1})
    cluster, dest = new_cluster(3), tmp_path / "out"
    with Held(chunk_path(source, BAD)) as held, Opens(source / "t2m/c", once_read=True) as opens:
        job = cluster.submit(source, dest, *MEDIAN)
        held.wait_for_reader()
        wait_until(lambda: len(opens.paths) > 183, "half of the year to be read")
        changed = opens.paths[0]
        changed.write_bytes(chunk_path(source, 0 if changed.parts[-3] != "0" else 1).read_bytes())

    assert cluster.wait(job)["state"] == "committed"
    MEDIAN.check(source, dest)
    gridshift("verify", dest)


def packed_anew(write_source):
    write_source(weather(steps=730), scale=0.02)


def cut_short(write_source):
    write_source(weather(steps=728))


def given_earlier_days(write_source):
    longer = weather(steps=740)
    write_source(longer.assign_coords(time=longer["time"] - np.timedelta64(10, "D")))


def turned_upside_down(write_source):
    write_source(weather(steps=730).isel(lat=slice(None, None, -1)))


def left_half_described(write_source):
    source = write_source(weather(steps=730), scale=0.02)
    for document in (*source.glob("t2m/.zattrs"), *source.glob("t2m/zarr.json")):
        document.write_bytes(document.read_bytes()[:40])


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    "rewrite", [packed_anew, cut_short, given_earlier_days, turned_upside_down, left_half_described]
)
def test_a_source_that_is_rewritten_while_the_cluster_is_down(
    tmp_path, new_cluster, zarr_format, rewrite
):
    def write_source(data, scale=0.1):
        packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
        shutil.rmtree(tmp_path / "in", ignore_errors=True)
        return write(data, tmp_path / "in", {"time": 5}, zarr_format=zarr_format, **packing)

    cluster, source, dest = new_cluster(1), write_source(weather(steps=730)), tmp_path / "out"
    with Held(source / ("t2m/100.0.0" if zarr_format == 2 else "t2m/c/100/0/0")):
        job = cluster.submit(source, dest, *MEDIAN, "--sel=time=2020")
        cluster.kill()
    rewrite(write_source)
    cluster.add(1)

    assert "the metadata or the labels" in cluster.wait(job, status=1)["error"]
    assert_2020_is_absent(dest)


def test_metadata_that_is_too_long_to_read_again_is_no_sign_of_a_change(tmp_path, cluster):
    data, dest = weather(steps=730), tmp_path / "out"
    data["t2m"].attrs["history"] = "regridded; " * 10_000
    source = write(data, tmp_path / "in", {"time": 5})
    cluster.run(source, dest, *MEDIAN)
    MEDIAN.check(source, dest)


def test_a_source_may_grow_while_it_is_read(tmp_path, cluster):
    source, dest = two_years(tmp_path / "in"), tmp_path / "out"
    before = shutil.copytree(source, tmp_path / "before")
    with Held(chunk_path(source, BAD)):
        job = cluster.submit(source, dest, *MEDIAN)
        weather(steps=735).isel(time=slice(730, None)).to_zarr(source, append_dim="time")

    cluster.wait(job)
    MEDIAN.check(before, dest)


def test_an_input_that_changes_before_a_resume(tmp_path, cluster):
    source, dest = two_years(tmp_path / "in"), tmp_path / "out"
    committed = commit_2019_alone(cluster, source, dest)
    shutil.copyfile(chunk_path(source, 4), chunk_path(source, 3))

    assert "t2m/c/3/0/0" in cluster.run(source, dest, *MEDIAN, status=1)["error"]
    assert committed.items() <= chunk_hashes(dest).items()


def test_a_coordinate_that_changes_before_a_resume(tmp_path, cluster):
    source, dest = two_years(tmp_path / "in"), tmp_path / "out"
    committed = commit_2019_alone(cluster, source, dest)
    latitudes = zarr.open_array(source / "lat")
    latitudes[:] = -latitudes[:]

    assert f"{dest}/lat/" in cluster.run(source, dest, *MEDIAN, status=1)["error"]
    assert chunk_hashes(dest) == committed


MALFORMED = {
    "not JSON": lambda _: "{",
    "no shape": lambda meta: json.dumps({key: meta[key] for key in meta if key != "shape"}),
    "too few axes": lambda meta: json.dumps(meta | {"shape": [730]}),
    "unknown type": lambda meta: json.dumps(meta | {"data_type": "float33"}),
    "unknown codec": lambda meta: json.dumps(meta | {"codecs": [{"name": "rot13"}]}),
    "empty chunks": lambda meta: json.dumps(
        meta | {"chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [0, 9, 14]}}}
    ),
}


@pytest.mark.parametrize("fault", MALFORMED)
def test_malformed_metadata(tmp_path, cluster, fault):
    metadata = two_years(tmp_path / "in") / "t2m/zarr.json"
    metadata.write_text(MALFORMED[fault](json.loads(metadata.read_text())))
    # Metadata that may be valid is refused, and does not fail a job.
    status = 2 if fault.startswith("unknown") else 1

    assert "t2m" in cluster.run(tmp_path / "in", tmp_path / "out", *MEDIAN, status=status)["error"]
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize(("fault", "words"), [("full", "space"), ("read-only", "read-only")])
def test_a_destination_that_cannot_be_written(tmp_path, cluster, new_cluster, fault, words):
    source, dest = two_years(tmp_path / "in"), tmp_path / "out"
    committed = commit_2019_alone(cluster, source, dest)
    disk, unlucky = BadDisk(tmp_path, dest, fault), new_cluster(0)
    unlucky.add(2, env=disk.env)

    error = unlucky.run(source, dest, *MEDIAN, status=1)["error"]

    assert disk.struck()
    assert str(dest) in error
    assert words in error.lower()
    assert chunk_hashes(dest) == committed
    assert cluster.run(source, dest, *MEDIAN)["sub_shuffles_reused"] == 1
    MEDIAN.check(source, dest)


def test_a_failed_publish_still_says_what_is_committed(tmp_path, cluster):
    source, dest = two_years(tmp_path / "in"), tmp_path / "out"
    commit_2019_alone(cluster, source, dest)
    obstacle = dest / "t2m/c/1/0/0/notes"
    obstacle.parent.mkdir(parents=True)
    obstacle.touch()

    outcome = cluster.run(source, dest, *MEDIAN, status=1)

    assert "2019, 2020 are committed" in outcome["error"]
    assert outcome["sub_shuffles_committed"] == 2
    obstacle.unlink()  # Its folder stays, and must be replaced.
    assert cluster.run(source, dest, *MEDIAN)["bytes_read"] == 0
    MEDIAN.check(source, dest)
