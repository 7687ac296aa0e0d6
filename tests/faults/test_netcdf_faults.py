"""NetCDF files that are damaged, change or are not the user's to read, and nodes that die."""

import itertools
import os
from dataclasses import replace

import netCDF4
import numpy as np
import pytest
import xarray as xr

from support import Cluster, Opens, chunk_hashes, gridshift, wait_until
from support.data import formats
from support.data.archives import weather
from support.data.formats import JUNE_2020
from support.data.netcdf import DEFLATE, P90, check, monthly, open_files, packed, write_file
from support.data.oracle import Request, open_zarr
from support.multi_user import MultiUserCluster

pytestmark = pytest.mark.filterwarnings("ignore")

CACHES = ("--cache=1GiB", "--local-cache=64MiB")


def held_after_planning(cluster, paths, dest, request=P90):
    """Submits a job that cannot read June 2020 until the block has ended."""
    return formats.held_after_planning(cluster, paths[0].parent, paths[JUNE_2020], dest, request)


def test_a_job_resumes_after_a_touch_and_reads_only_its_remaining_files(tmp_path, new_cluster):
    paths, cluster = monthly(tmp_path / "in", is_packed=True), new_cluster(2)
    with held_after_planning(cluster, paths, tmp_path / "out") as job:
        wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "2019 to commit")
        cluster.kill()
    os.utime(paths[-1])  # A file that is touched still means the same.
    with Opens(tmp_path / "in") as opens:
        cluster.add(2)
        cluster.wait(job)
    assert set(opens.paths) == set(paths[12:])
    check(P90, open_files(paths), tmp_path / "out")
    assert cluster.run(tmp_path / "in", tmp_path / "out", *P90)["sub_shuffles_reused"] == 2


def test_the_index_is_made_once_and_follows_the_files(tmp_path, cluster, index_cache):
    paths = monthly(tmp_path / "in", is_packed=True)

    def opened() -> set:
        with Opens(tmp_path / "in") as opens:
            gridshift("plan", tmp_path / "in", *P90)
        return set(opens.paths)

    assert opened() == set(paths)
    wait_until(lambda: not opened(), "the index to be cached")
    times = paths[5].stat()
    with netCDF4.Dataset(paths[5], "a") as file:
        repack(file)
    os.utime(paths[5], ns=(times.st_atime_ns, times.st_mtime_ns))
    assert opened() == {paths[5]}
    cluster.run(tmp_path / "in", tmp_path / "out", *P90)
    check(P90, open_files(paths), tmp_path / "out")

    for shard in index_cache.iterdir():
        shard.write_bytes(shard.read_bytes().replace(b"scale_factor", b"scale_fector"))
    assert opened() == set(paths)


def test_nodes_with_a_longer_settle_time_trust_no_index_of_a_newer_file(tmp_path, new_cluster):
    paths = monthly(tmp_path / "in")

    def opened(command, *arguments) -> set:
        with Opens(tmp_path / "in") as opens:
            command(*arguments, *replace(P90, sel={"time": ("2019-01", "2019-01")}))
        return set(opens.paths)

    cluster = new_cluster(1, "--settle-time=1h")
    wait_until(lambda: not opened(gridshift, "plan", tmp_path / "in"), "the index to be cached")
    for dest in ("first", "second"):
        assert opened(cluster.run, tmp_path / "in", tmp_path / dest) == set(paths)


def test_a_slice_reads_the_data_of_only_its_files(tmp_path, cluster):
    paths, request = monthly(tmp_path / "in"), replace(P90, sel={"time": ("2019-03-10", "2019-04")})
    expected = open_files(paths)
    for path in paths[:2] + paths[4:]:
        damage_chunks(path)
    cluster.run(tmp_path / "in", tmp_path / "out", *request)
    check(request, expected, tmp_path / "out")
    error = cluster.run(tmp_path / "in", tmp_path / "all", *P90, status=1)["error"]
    assert ".nc (t2m from [" in error
    assert "truncated or corrupt" in error


def damage_chunks(path):
    """Overwrites the start of every zlib stream."""
    path.write_bytes(path.read_bytes().replace(b"\x78\x5e", b"\0\0"))


def repack(file):
    file["t2m"].scale_factor *= 2


def relabel(file):
    file["time"][-1] = file["time"][-1] + 1


@pytest.mark.parametrize("edit", [repack, relabel])
def test_a_file_that_is_edited_while_the_cluster_is_down(tmp_path, new_cluster, edit):
    paths, cluster = monthly(tmp_path / "in", is_packed=True), new_cluster(1)
    with held_after_planning(cluster, paths, tmp_path / "out") as job:
        cluster.kill()
    with netCDF4.Dataset(paths[-2], "a") as file:
        edit(file)
    cluster.add(1)
    assert f"the labels of {paths[-2]} have changed" in cluster.wait(job, status=1)["error"]
    assert np.isnan(open_zarr(tmp_path / "out")["t2m"].sel(time="2020")).all()


def test_values_that_change_after_they_were_read(tmp_path, new_cluster):
    paths, cluster = monthly(tmp_path / "in"), new_cluster(1)
    in_2020 = replace(P90, sel={"time": ("2020", "2020")})
    with held_after_planning(cluster, paths, tmp_path / "out", in_2020) as job:
        for path in paths[12:JUNE_2020] + paths[JUNE_2020 + 1 :]:
            with netCDF4.Dataset(path, "a") as file:
                file["t2m"][0] = 1000
    cluster.wait(job)
    cluster.run(tmp_path / "in", tmp_path / "fresh", *in_2020, "--no-reuse")
    assert open_zarr(tmp_path / "out").equals(open_zarr(tmp_path / "fresh"))


def test_caches_follow_edits_and_files_that_shift_the_others(tmp_path, new_cluster):
    cluster, data, numbers = new_cluster(2, *CACHES), weather(400), itertools.count()
    paths = [
        write_file(data.isel(time=slice(200, 400)), tmp_path / "in/b.nc", chunksizes=(1, 9, 14))
    ]

    def run(request):
        dest = tmp_path / f"out{next(numbers)}"
        outcome = cluster.run(tmp_path / "in", dest, *request)
        check(request, open_files(paths), dest)
        return outcome["sub_shuffles_reused"]

    request = replace(P90, isel={"time": (10, 50)})
    assert (run(request), run(request)) == (0, 1)
    # The same indices now mean other steps of the same, unchanged file.
    paths.insert(
        0, write_file(data.isel(time=slice(195, 200)), tmp_path / "in/a.nc", chunksizes=(1, 9, 14))
    )
    assert run(request) == 0
    with netCDF4.Dataset(paths[1], "a") as file:
        file["t2m"][20:30] = 1000
    assert run(request) == 0
    paths.append(
        write_file(weather(5, start="2021-01-01"), tmp_path / "in/c.nc", chunksizes=(1, 9, 14))
    )
    assert run(request) == 1


def test_a_recent_file_is_told_apart_by_its_contents(tmp_path, new_cluster, monkeypatch):
    monkeypatch.setattr(Cluster, "settle_time", "1h")
    cluster, data = new_cluster(1, *CACHES), xr.Dataset({"v": ("time", np.full(8, 7, "f4"))})
    path = write_file(data, tmp_path / "in.nc", chunksizes=[4])
    # Linux stamps a file only when a clean page of a memory map is stored to.
    first = np.memmap(path, "f4", "r+", path.read_bytes().index(data["v"].values[:4].tobytes()), 1)
    for number, (value, reused) in enumerate([(8, 0), (9, 0), (None, 1)]):
        first[0] = value or first[0]
        outcome = cluster.run(path, tmp_path / f"out{number}", "--reduce=max", "--over=time")
        assert open_zarr(tmp_path / f"out{number}")["v"] == first[0]
        assert outcome["sub_shuffles_reused"] == reused


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_a_truncated_file_is_named(tmp_path, cluster, format):
    write_file(weather(10), tmp_path / "in/a.nc", format)
    path = write_file(weather(10, start="2019-02-01"), tmp_path / "in/b.nc", format)
    whole = path.read_bytes()
    for size in (0, 3, 60, len(whole) // 2, len(whole) - 1):
        path.write_bytes(whole[:size])
        error = cluster.run(tmp_path / "in", tmp_path / "out", *P90, status=1)["error"]
        assert f"cannot read the file {path}" in error


def test_damage_anywhere_in_a_file_with_checksums_gives_no_wrong_value(tmp_path, cluster):
    data = weather(20).drop_vars(["time", "lat", "lon"])
    data["t2m"].attrs |= {f"note{number}": number for number in range(9)}  # In a fractal heap.
    path = write_file(data, tmp_path / "in.nc", **DEFLATE, **packed(data))
    whole, expected = path.read_bytes(), xr.load_dataset(path)["t2m"].max("time")
    nodes, failures = {node["pid"] for node in cluster.status()["nodes"]}, 0
    for at in np.random.default_rng(0).choice(np.flatnonzero(list(whole)), 60, replace=False):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 0x41]) + whole[at + 1 :])
        request = (path, tmp_path / f"out{at}", "--var=t2m", "--reduce=max", "--over=time")
        outcome = cluster.run(*request, status=None)
        if outcome.get("error"):
            assert "in.nc" in outcome["error"]
            failures += 1
        else:
            xr.testing.assert_equal(open_zarr(request[1])["t2m"], expected)
    assert failures > 30
    assert nodes == {node["pid"] for node in cluster.status()["nodes"]}


def test_a_user_reads_no_file_outside_the_grants(tmp_path, new_cluster):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    paths, secret = monthly(site.ada / "in", weather(59)), site.vault / "2019-03.nc"
    write_file(weather(31, start="2019-03-01"), secret)
    site.run("ada", site.ada / "in/*.nc", site.ada / "out", *P90)
    check(P90, open_files(paths), site.ada / "out")

    def refusal(source) -> str:
        error = site.run("ada", source, site.ada / "stolen", *P90, status=None)["error"]
        assert not chunk_hashes(site.ada / "stolen")
        return error

    (site.ada / "in/2019-03.nc").symlink_to(secret)
    (site.ada / "link").symlink_to(site.vault)
    for source in ("in", "in/*.nc", "in/{2019-02,2019-03}.nc", "l*/*.nc", "{link}/2019-03.nc"):
        assert "is a symbolic link" in refusal(site.ada / source)
    for source in (secret, site.ada / "link/*.nc", site.ada / "in/2019-03.nc"):
        assert "may not read" in refusal(source)
    assert "`..`" in refusal(site.ada / "{..}/vault/2019-03.nc")
    # A granted name that is itself a glob must not grant what it matches.
    gridshift("allow", site.folder, f"--read={tmp_path}/v*")
    assert "the cluster's own folder" in refusal(tmp_path / "v*/2019-03.nc")


def test_precomputed_statistics_serve_files_that_are_packed_differently(tmp_path, new_cluster):
    paths, cluster = monthly(tmp_path / "in", is_packed=True), new_cluster(2, *CACHES)
    gridshift("precompute", cluster.location, tmp_path / "in/*.nc", "--var=t2m", "--by=year")
    first, second = (
        replace(P90, isel={"lat": (1, 3)}),
        replace(P90, reduce=("median",), isel={"lat": (2, 4)}),
    )
    for name, request in (("first", first), ("second", second)):
        outcome = cluster.run(tmp_path / "in/*.nc", tmp_path / name, *request)
        check(request, open_files(paths), tmp_path / name)
    assert outcome["input_chunks"] == 0


def test_budgets_hold_while_unlike_files_are_unpacked(tmp_path, budgeted):
    data = weather(360, (200, 300))  # 173 MB once unpacked.
    for number, chunks in enumerate([(7, 200, 300), (3, 70, 90), None]):
        part = data.isel(time=slice(120 * number, 120 * (number + 1)))
        layout = (
            {"chunksizes": chunks, "zlib": True, "complevel": 1} if chunks else {"records": False}
        )
        write_file(part, tmp_path / f"in/{number}.nc", **layout, **packed(part))
    nodes = budgeted(2, memory_mib=128, scratch_mib=512)
    request = Request(chunks={"time": "all", "lat": 50, "lon": 50})
    with nodes.enforced():
        nodes.cluster.run(tmp_path / "in", tmp_path / "out", *request)
    check(request, open_files(sorted(tmp_path.glob("in/*.nc"))), tmp_path / "out")


def test_a_small_file_that_claims_vast_arrays_ends_no_node(tmp_path, new_cluster):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    for name, length, chunk in [("labels", 1 << 27, 1 << 26), ("v", 1 << 40, 1 << 28)]:
        with netCDF4.Dataset(site.ada / f"{name}.nc", "w") as file:
            file.createDimension("labels", length)
            for variable in {name, "v"}:
                file.createVariable(variable, "f8", ["labels"], chunksizes=[chunk])
        request = ("--reduce=max", "--over=labels", "--absent-chunks=fill")
        assert site.run("ada", site.ada / f"{name}.nc", site.ada / "out", *request, status=2)[
            "error"
        ]
    assert site.cluster.nodes[0].poll() is None
