"""Every chunk reaches its place in a NetCDF file, whether a node or the client compressed it."""

import os
import random
import zlib
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

import gridshift as package
from gridshift.netcdf import chunks, trailer
from support import wait_until
from support.data.archives import weather, write
from support.data.netcdf import write_file
from support.data.oracle import open_zarr

DIMS = ("time", "lat", "lon")
REQUESTS = [
    lambda x: x,
    lambda x: x - 273.15,
    lambda x: x > 280,
    lambda x: x.resample(time="MS").max(),
    lambda x: x.resample(time="MS").quantile([0, 1]),
]


@pytest.mark.parametrize("seed", range(15))
def test_random_chunks_in_a_file_for_each_period(cluster, tmp_path, seed):
    r, request = random.Random(seed), REQUESTS[seed % len(REQUESTS)]
    data = weather(500, calendar=r.choice(["360_day", "standard"])).transpose(*r.sample(DIMS, 3))
    source = write(data, tmp_path / "in.zarr", {"time": r.choice([10, 73])})
    tiles = {"time": r.choice([1, 15, 30, "month", "year"]), "lat": r.randint(2, 9)}
    name = r.choice(["a.nc", "a{year}.nc", "a{year}{month}.nc"])
    options = {"codec": r.choice(["none", "zlib", "zlib:5:noshuffle"]), "cluster": cluster.location}

    files = request(package.source(source).t2m).chunk(tiles).to_netcdf(tmp_path / name, **options)

    found = xr.concat([xr.load_dataset(file).t2m for file in files], "time")
    np.testing.assert_array_equal(found, request(data.t2m).transpose(*found.dims))


@pytest.mark.parametrize("request_", REQUESTS)
@pytest.mark.parametrize(("name", "time"), [("a.nc", 50), ("a{year}.nc", "year")])
def test_the_nodes_compress_the_chunks(cluster, tmp_path, monkeypatch, request_, name, time):
    source = write(weather(731), tmp_path / "in.zarr", {"time": 73})
    lazy = request_(package.source(source).t2m).transpose(..., "lat", "lon")
    monkeypatch.delattr(chunks, "encoding_tasks")

    lazy = lazy.chunk(time=1 if "quantile" in lazy.dims else time, lat=4)
    for path in lazy.to_netcdf(tmp_path / name, cluster=cluster.location):
        with netCDF4.Dataset(path) as file:
            assert file["t2m"].filters().items() >= {"zlib": True, "shuffle": True}.items()


@pytest.mark.parametrize("can_start_threads", [True, False])
def test_large_staged_files_keep_neither_a_name_nor_their_space(
    cluster, tmp_path, monkeypatch, can_start_threads
):
    if not can_start_threads:
        monkeypatch.setattr("gridshift.netcdf.files.in_thread", lambda *_: None)
    lazy = package.source("synth://?years=2019..2019&grid=10x20").t2m
    for _ in range(2):
        lazy.to_netcdf(tmp_path / "a.nc", codec="none", cluster=cluster.location)
        assert [path.name for path in tmp_path.iterdir()] == ["a.nc"]

    def held_files():
        targets = (os.path.realpath(link) for link in Path("/proc/self/fd").iterdir())
        return [target for target in targets if target.startswith(str(tmp_path))]

    wait_until(lambda: not held_files(), "the removed files to be closed")


def test_a_file_of_the_last_release_is_known_by_its_plain_checksum(tmp_path):
    content = bytes(range(256)) * 9000
    end = b"gridshift result" + bytes(32) + zlib.crc32(content).to_bytes(4, "little")
    for first, is_unchanged in ((b"\0", True), (b"\1", False)):
        (tmp_path / "a.nc").write_bytes(first + content[1:] + end)
        assert trailer.is_unchanged(tmp_path / "a.nc") == is_unchanged


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT"])
def test_a_classic_header_may_be_long(tmp_path, cluster, format):
    data = weather(2).assign_attrs(history="ncks -O in.nc out.nc\n" * 15_000)
    cluster.run(write_file(data, tmp_path / "in.nc", format, records=False), tmp_path / "out")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"], data["t2m"])
