"""What a released version left: open jobs are refused, and results can be verified and deleted.

Each archive in `releases/` is a bucket as that version's killed node left it. To add one:

    GRIDSHIFT_BINARY=OLD_BINARY PYTHONPATH=tests:OLD_PACKAGE python tests/faults/test_upgrade.py
"""

import contextlib
import json
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

from support import BINARY, Cluster, files, gridshift, tree_hashes, wait_until
from support.data.archives import chunk_path, weather, write
from support.faults import Gate
from support.servers.clouds import WebServer, files_in
from support.servers.s3 import S3Server

RELEASES = Path(__file__).with_name("releases")
BUCKET = "s3://upgrade"
SOURCE = "synth://?years=2000..2001&grid=2x3&seed=7"
REQUESTS = {
    "p90": ("--sel=time=2000-12-20..2001-01-10", "--by=year", "--reduce=quantile:0.9"),
    "means": ("--by=year", "--reduce=mean", "--reduce=var", "--no-reuse"),
    "stages": (f"--plan={RELEASES}/anomalies.json", "--no-reuse"),
}
CORRECTED = {
    "percent": ("--expr=100 * (t2m > 295)", "--by=year", "--reduce=mean"),
    "arccosh": ("--expr=arccosh(-30 * t2m)", "--by=year", "--reduce=count"),
}
"""Requests that 0.5.0 answered wrongly. Their archives are in `releases/corrected`."""
STORE = f"{BUCKET}/in"
WARM = {
    "percent": (STORE, *CORRECTED["percent"], "--sel=lat=80"),
    "netcdf": (f"{BUCKET}/files/in.nc", *CORRECTED["percent"]),
    "statistics": (STORE, "--by=year", "--reduce=quantile:0.9", "--sel=lat=-80"),
}
"""Requests that all caches hold, the first two wrongly. Their archive is in `releases/warm`."""
WEB_STORE = "http://archive.invalid/in"
CACHING = ("--cache=1GiB", "--local-cache=64MiB", "--settle-time=0s")


def new_server(home: Path) -> S3Server:
    server = S3Server(home)
    server.client().create_bucket(Bucket=BUCKET.removeprefix("s3://"))
    return server


def upload_store(s3: S3Server, folder: Path):
    """Two years, with a chunk for each row and 5 days. One of the middle row's is absent."""
    write(weather(730, (3, 1), "2021-01-01").round(), folder, {"time": 5, "lat": 1})
    (folder / "t2m/c/1/1/0").unlink()
    s3.upload(folder, STORE)


def record(home: Path, requests: dict, folder: Path):
    """Kills a node when each job has committed its first sub-shuffle, and can commit no other."""
    with (
        new_server(home) as s3,
        Gate(s3, rb"PUT \S*/slots/[1-9]") as gate,
        Cluster(home / "old", location=f"{BUCKET}/cluster", env=s3.env) as cluster,
    ):
        for name, request in requests.items():
            cluster.add(1, "--cache=1GiB", env=gate.node_env())
            job = cluster.submit(SOURCE, f"{BUCKET}/{name}", *request)
            wait_until(lambda job=job: cluster.status(job)["sub_shuffles_committed"], "a commit")
        cluster.kill()
        pack(s3, folder)


def record_warm(home: Path, folder: Path):
    """Fills every cache. The node's disk is kept as `machine`, with a NetCDF result of 2000."""
    with new_server(home) as s3:
        upload_store(s3, home / "in")
        (home / "files").mkdir()
        weather(730, (3, 1), "2021-01-01").round().to_netcdf(home / "files/in.nc")
        s3.upload(home / "files", f"{BUCKET}/files")
        env = s3.env | {"XDG_CACHE_HOME": str(machine := home / "machine")}
        with Cluster(machine, location=f"{BUCKET}/cluster", env=env) as cluster:
            cluster.add(1, *CACHING)
            gridshift("allow", cluster.location, f"--read={BUCKET}/files", env=env)
            gridshift("precompute", cluster.location, STORE, "--var=t2m", "--by=year", env=env)
            for name, (source, *request) in [*WARM.items()] * 2:
                cluster.run(source, tempfile.mkdtemp(name, dir=home), *request)
        (machine / "node-0.log").unlink()
        gridshift("run", SOURCE, machine / "p_{year}.nc", "--sel=time=2000", *CORRECTED["percent"])
        s3.upload(machine, f"{BUCKET}/machine")
        pack(s3, folder)


@contextlib.contextmanager
def without_etags(folder: Path):
    """The environment in which `folder` is on the web, with one old date for all its files."""

    def answer(request):
        status, headers, body = files_in(folder)(request)
        headers.pop("ETag", None)
        return status, headers | {"Last-Modified": "Fri, 01 Jan 2021 00:00:00 GMT"}, body

    with WebServer(answer) as proxy:
        yield {"http_proxy": proxy.origin, "HTTP_PROXY": proxy.origin, "NO_PROXY": "127.0.0.1"}


def record_web(home: Path, folder: Path):
    zarr.consolidate_metadata(write(weather(2, (1, 1)), home / "in", {"time": 1}, compressors=None))
    with new_server(home / "s3") as s3, without_etags(home) as env:
        gridshift("run", WEB_STORE, home / "out", "--reduce=min", env=env)
        for name in ("in", "out"):
            s3.upload(home / name, f"{BUCKET}/{name}")
        pack(s3, folder)


def pack(s3: S3Server, folder: Path):
    version = subprocess.check_output([BINARY, "--version"], text=True).split()[1]
    folder.mkdir(exist_ok=True)
    with tarfile.open(folder / f"{version}.tar.xz", "w:xz") as archive:
        for file in sorted(files(s3.path(BUCKET))):
            if file.suffix != ".pem" and ".sgwtmp" not in file.parts:
                archive.add(file, file.relative_to(s3.path(BUCKET)))


def result_bytes(dest: Path) -> dict[str, str]:
    return tree_hashes(dest, lambda key: "c" in key.parts and key.parts[0] != "__gridshift")


@contextlib.contextmanager
def serving(left: Path):
    with new_server(left.with_name("s3")) as s3:
        for folder in left.iterdir():
            s3.upload(folder, f"{BUCKET}/{folder.name}")
        yield s3


@contextlib.contextmanager
def upgraded(archive: Path, new_cluster, left: Path):
    """A server with the bucket of `archive`, new nodes on it, and each job's id by its DEST."""
    shutil.unpack_archive(archive, left, filter="data")
    with serving(left) as s3:
        cluster = new_cluster(2, "--cache=1GiB", location=f"{BUCKET}/cluster", env=s3.env)
        jobs = {}
        for file in (left / "cluster/jobs").iterdir():
            dest = json.loads(file.read_text())["record"]["submission"]["dest"]
            jobs[dest.rpartition("/")[2]] = file.name
        yield s3, cluster, jobs


@pytest.mark.parametrize("archive", sorted(RELEASES.glob("*.tar.xz")), ids=lambda path: path.name)
def test_an_open_job_of_a_released_version_fails_and_says_how_to_restart_it(
    archive, new_cluster, tmp_path
):
    with upgraded(archive, new_cluster, left := tmp_path / "left") as (s3, cluster, jobs):
        assert jobs.keys() == REQUESTS.keys()

        for name, request in REQUESTS.items():
            assert list((left / name).glob("__gridshift/*/slots/0.0"))
            assert cluster.wait(jobs[name], status=1)["failure"]["kind"] == "incompatible"
            refusal = cluster.run(SOURCE, f"{BUCKET}/{name}", *request, status=2)
            assert "--overwrite" in refusal["error"]
            cluster.run(SOURCE, f"{BUCKET}/{name}", *request, "--overwrite")
            gridshift("verify", f"{BUCKET}/{name}", env=s3.env)
            gridshift("run", SOURCE, tmp_path / name, *request)
            assert result_bytes(s3.path(f"{BUCKET}/{name}")) == result_bytes(tmp_path / name)
            assert gridshift("delete", f"{BUCKET}/{name}", env=s3.env)["deleted"]
            assert not files(s3.path(f"{BUCKET}/{name}"))


def test_nothing_that_was_computed_by_a_wrong_rule_is_kept(new_cluster, tmp_path):
    archive = RELEASES / "corrected/0.5.0.tar.xz"
    with upgraded(archive, new_cluster, left := tmp_path / "left") as (s3, cluster, jobs):
        assert files(left / "cluster/cache")
        for name, request in CORRECTED.items():
            dest = f"{BUCKET}/{name}"
            assert cluster.wait(jobs[name], status=1)["failure"]["kind"] == "incompatible"
            assert (
                "0.5.0 or older" in gridshift("verify", dest, env=s3.env, status=1)["warnings"][0]
            )
            assert "--overwrite" in cluster.run(SOURCE, dest, *request, status=2)["error"]

            assert cluster.run(SOURCE, dest, *request, "--overwrite")["sub_shuffles_reused"] == 0
            gridshift("run", SOURCE, tmp_path / name, *request)
            assert result_bytes(s3.path(dest)) == result_bytes(tmp_path / name)


@pytest.mark.parametrize("name", ["out.zarr", "out.nc", f"{BUCKET}/out.zarr"])
def test_what_an_earlier_version_has_staged_wrongly_is_computed_again(tmp_path, name):
    """The hidden folder of an overwrite or a NetCDF file has one year of a corrected request."""
    shutil.unpack_archive(RELEASES / "corrected/0.5.0.tar.xz", tmp_path / "left", filter="data")
    request, staged = (*CORRECTED["percent"], "--overwrite"), tmp_path / "left/percent"
    with new_server(tmp_path / "s3") as s3:
        if name.startswith(BUCKET):
            s3.upload(staged, f"{BUCKET}/.out.zarr.gridshift-new")
            dest, path = name, s3.path(name)
        else:
            staged.rename(tmp_path / f".{name}.gridshift-new")
            dest = path = tmp_path / name
        assert gridshift("run", SOURCE, dest, *request, env=s3.env)["sub_shuffles_reused"] == 0

    gridshift("run", SOURCE, tmp_path / "fresh.zarr", *request)
    with xr.open_dataset(path) as result, xr.open_dataset(tmp_path / "fresh.zarr") as fresh:
        assert result.t2m.equals(fresh.t2m)
    assert not files(path.with_name(f".{path.name}.gridshift-new"))


def test_no_cache_serves_what_a_released_version_has_put_there(tmp_path):
    shutil.unpack_archive(RELEASES / "warm/0.5.0.tar.xz", left := tmp_path / "left", filter="data")
    machine = (left / "machine").rename(tmp_path / "machine")
    assert files(machine / "scratch")
    assert files(machine / "gridshift")
    with serving(left) as s3:
        env = s3.env | {"XDG_CACHE_HOME": str(machine)}
        with Cluster(machine, location=f"{BUCKET}/cluster", env=env) as cluster:
            cluster.add(1, *CACHING)
            assert f"{BUCKET}/files" in str(gridshift("allow", cluster.location, env=env))
            for name, (source, *request) in WARM.items():
                outcome = cluster.run(source, tmp_path / name, *request)
                cold = gridshift("run", source, tmp_path / f"cold-{name}", *request, env=s3.env)
                assert result_bytes(tmp_path / name) == result_bytes(tmp_path / f"cold-{name}")
                assert outcome["input_chunks"] >= cold["input_chunks"]
                assert outcome["local_cache_hits"] == 0
            assert outcome["sub_shuffles_from_statistics"] == 2, "they are still declared"


def test_netcdf_files_of_an_earlier_version_are_replaced_but_not_mixed_with_new_ones(tmp_path):
    shutil.unpack_archive(RELEASES / "warm/0.5.0.tar.xz", tmp_path, filter="data")
    run = ("run", SOURCE, tmp_path / "machine/p_{year}.nc", *CORRECTED["percent"], "--overwrite")

    assert "such as p_2000.nc" in gridshift(*run, "--sel=time=2001", status=2)["error"]
    for years in ("2000..2001", "2001"):
        gridshift(*run, f"--sel=time={years}")


def test_a_result_is_not_kept_if_its_version_could_miss_a_change_of_the_source(tmp_path):
    """The chunk is corrected within the second of its date, as far as the server shows."""
    shutil.unpack_archive(RELEASES / "web/0.5.0.tar.xz", tmp_path, filter="data")
    chunk_path(tmp_path / "in", 0).write_bytes(np.float32(-5).tobytes())
    command = ("run", WEB_STORE, tmp_path / "out", "--reduce=min")
    with without_etags(tmp_path) as env:
        assert "--overwrite" in gridshift(*command, env=env, status=2)["error"]
        gridshift(*command, "--overwrite", env=env)
        gridshift(*command, env=env)
    assert xr.open_zarr(tmp_path / "out").t2m.values.item() == -5


def test_a_result_with_a_valid_range_is_still_whole_and_can_be_deleted(tmp_path):
    """The archive has a source with that attribute, and the rechunk that 0.5.0 made of it."""
    shutil.unpack_archive(RELEASES / "ranges/0.5.0.tar.xz", tmp_path / "left", filter="data")
    with new_server(tmp_path / "s3") as s3:
        for name in ("in", "out"):
            s3.upload(tmp_path / "left" / name, f"{BUCKET}/{name}")
        gridshift("verify", f"{BUCKET}/out", env=s3.env)
        gridshift("delete", f"{BUCKET}/out", env=s3.env)
        assert not files(s3.path(f"{BUCKET}/out"))
    gridshift("delete", tmp_path / "left/out")
    assert not (tmp_path / "left/out").exists()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        record(Path(folder), REQUESTS, RELEASES)
    for name, record_one in [("warm", record_warm), ("web", record_web)]:
        with tempfile.TemporaryDirectory() as folder:
            record_one(Path(folder), RELEASES / name)
