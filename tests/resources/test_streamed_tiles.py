"""A rechunk tile that is larger than a node's memory is spilled, and streamed to DEST."""

import itertools
import re
import sys

import numpy as np
import pytest
import xarray as xr

from support import chunk_hashes, gridshift, wait_until
from support.budgeted import MIB
from support.data.archives import synthetic
from support.events import log_filter
from support.watch import files

SOURCE = synthetic("2019..2019", "50x100")  # 175 MB
ONE_TILE = ("--var=t2m", "--chunks=time=all,lat=all,lon=all")
NEVER_STREAM = {"GRIDSHIFT_TUNING": "min_streamed_chunk_bytes=1024GiB"}
# So that the tests' files are too large for S3 to copy, as those of over 5 GiB are.
SMALL_COPIES = {"GRIDSHIFT_TUNING": "max_server_copy_bytes=8MiB"}
# Runs a command, and writes its peak resident memory in KiB to the file that is named first.
MEASURED = (
    sys.executable,
    "-c",
    "import pathlib, resource, subprocess, sys\n"
    "status = subprocess.call(sys.argv[2:])\n"
    "peak = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss\n"
    "pathlib.Path(sys.argv[1]).write_text(str(peak))\n"
    "sys.exit(status)",
)


@pytest.fixture
def assert_as_in_memory(tmp_path):
    """Compares a result with the one that a large node makes of whole chunks."""
    numbers = itertools.count()

    def compare(source, folder, request):
        whole = tmp_path / f"whole{next(numbers)}"
        node = ("--nodes=1", "--threads=2", "--memory=1GiB")
        gridshift("run", source, whole, *request, *node, env=NEVER_STREAM)
        assert chunk_hashes(folder) == chunk_hashes(whole) != {}

    return compare


@pytest.fixture(params=["files", "s3"])
def place(request, tmp_path, s3):
    """A folder's address, and where its files can be seen."""
    if request.param == "files":
        return str(tmp_path), tmp_path
    bucket = s3.bucket()
    return bucket, s3.path(bucket)


def small_nodes(budgeted, count, s3, *options, env=None):
    nodes = budgeted(0, memory_mib=64, scratch_mib=256)
    nodes.cluster.env |= s3.env
    for _ in range(count):
        nodes.add(*options, env=env)
    return nodes


def assert_verified_and_swept(dest, folder, s3):
    assert gridshift("verify", dest, env=s3.env)["complete"]
    assert not [path for path in files(folder) if "staging" in path.parts]


@pytest.mark.parametrize("codec", ["zstd", "none", "gzip:2", "blosc"])
def test_a_tile_larger_than_memory_is_written(place, s3, budgeted, assert_as_in_memory, codec):
    (url, folder), request = place, (*ONE_TILE, f"--codec={codec}")
    nodes = small_nodes(budgeted, 2, s3, env=SMALL_COPIES)

    with nodes.enforced():
        nodes.cluster.run(SOURCE, f"{url}/out", *request)

    assert (folder / "out/t2m/c/0/0/0").stat().st_size > 64 * MIB
    assert_verified_and_swept(f"{url}/out", folder / "out", s3)
    assert_as_in_memory(SOURCE, folder / "out", request)


def test_an_owner_killed_while_it_streams(place, s3, budgeted, assert_as_in_memory):
    (url, folder), request = place, (*ONE_TILE, "--codec=gzip")  # Slow, so it can be caught.
    nodes = small_nodes(
        budgeted, 3, s3, env={"GRIDSHIFT_LOG": f"info,{log_filter('owner_assigned')}"}
    )

    def has_uploaded_a_part() -> bool:
        return any(size >= 5 * MIB for path, size in files(folder).items() if is_upload(path))

    def is_upload(path) -> bool:
        return "staging" in path.parts or "multipart" in path.parts

    def is_staged(path) -> bool:
        return "staging" in path.parts and bool(re.fullmatch(r"\.[0-9a-f]{16}", path.suffix))

    job = nodes.cluster.submit(SOURCE, f"{url}/out", *request)
    wait_until(has_uploaded_a_part, "the first part")
    address = nodes.cluster.events("owner_assigned")[-1]["owner"]
    pids = {node["address"]: node["pid"] for node in nodes.cluster.status()["nodes"]}
    (owner,) = (node for node in nodes.cluster.nodes if node.pid == pids[address])
    owner.kill()
    owner.wait()
    whole = [path for path in files(folder / "out") if "c" in path.parts or is_staged(path)]
    assert not whole, "the owner died before it had staged the file"
    nodes.cluster.wait(job)

    assert_verified_and_swept(f"{url}/out", folder / "out", s3)
    assert_as_in_memory(SOURCE, folder / "out", request)


@pytest.mark.parametrize("codec", ["zstd", "none", "gzip:2", "blosc"])
def test_a_shard_of_large_chunks_is_streamed(place, s3, budgeted, assert_as_in_memory, codec):
    source, (url, folder) = synthetic("2019..2019", "500x600"), place
    request = ("--isel=time=0:70", f"--codec={codec}")
    nodes = small_nodes(budgeted, 2, s3, env={"GRIDSHIFT_TUNING": "min_streamed_chunk_bytes=1MiB"})

    with nodes.enforced():
        nodes.cluster.run(source, f"{url}/out", *request)

    gridshift("run", source, folder / "maps", *request, "--chunks=time=1", "--threads=2")
    sharded, maps = (xr.open_zarr(folder / name, chunks=None).t2m for name in ("out", "maps"))
    assert (sharded.encoding["chunks"], sharded.encoding["shards"][0]) == ((1, 500, 600), 5)
    np.testing.assert_array_equal(sharded, maps)
    assert_verified_and_swept(f"{url}/out", folder / "out", s3)
    assert_as_in_memory(source, folder / "out", request)


def test_the_result_cache_does_without_it(tmp_path, s3, budgeted):
    nodes = small_nodes(budgeted, 1, s3, "--cache=4GiB")

    with nodes.enforced():
        outcomes = [nodes.cluster.run(SOURCE, tmp_path / dest, *ONE_TILE) for dest in "ab"]

    assert [outcome["input_chunks"] for outcome in outcomes] == [8760, 8760]
    assert not files(nodes.cluster.location / "cache")
    assert chunk_hashes(tmp_path / "a") == chunk_hashes(tmp_path / "b") != {}


def test_verify_reads_it_in_parts_and_finds_damage(tmp_path):
    dest, peak = tmp_path / "out", tmp_path / "peak"
    gridshift("run", SOURCE, dest, *ONE_TILE, "--codec=none", "--nodes=1", "--memory=64MiB")
    with (dest / "t2m/c/0/0/0").open("r+b") as file:
        file.seek(150 * MIB)
        file.write(b"damage")

    def peak_bytes(*options, status) -> int:
        gridshift("verify", dest, *options, status=status, wrapper=(*MEASURED, peak))
        return int(peak.read_text()) * 1024

    assert peak_bytes(status=1) - peak_bytes("--quick", status=0) < 32 * MIB


@pytest.mark.parametrize(
    "stored", [(600, 7, 11), (50, 64, 90), (1, 200, 300)], ids=["series", "boxes", "maps"]
)
def test_any_input_chunks_and_a_tile_that_passes_the_edge(
    tmp_path, s3, budgeted, assert_as_in_memory, stored
):
    values = np.random.default_rng(1).integers(0, 1000, (400, 200, 300)).astype("f4")  # 96 MB
    values[values == 0] = np.nan
    source, dest = tmp_path / "in", tmp_path / "out"
    archive = xr.Dataset({"t2m": (("z", "lat", "lon"), values)})
    archive.to_zarr(
        source, consolidated=False, encoding={"t2m": {"chunks": stored, "compressors": None}}
    )
    request = ("--var=t2m", "--chunks=z=all,lat=190,lon=290")
    nodes = small_nodes(budgeted, 2, s3)

    with nodes.enforced():
        outcome = nodes.cluster.run(source, dest, *request)

    assert outcome["valid_elements"] == np.isfinite(values).sum()
    np.testing.assert_array_equal(xr.open_zarr(dest).t2m, values)
    assert_as_in_memory(source, dest, request)
