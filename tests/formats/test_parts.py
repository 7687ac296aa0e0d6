"""Only the needed parts of chunks are fetched: counted at a server, and compared with xarray."""

import contextlib
import functools
import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift
from support import wait_until
from support.data import formats
from support.data.grib import open_grib, write_grib
from support.servers.clouds import WebServer, files_in

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

DIMS, SHAPE = ("time", "latitude", "longitude"), (3, 801, 1000)
FIELD = (1, *SHAPE[1:])
BLOCKS = numcodecs.Blosc("zstd", 1, blocksize=64 << 10)
V3_BLOCKS = zarr.codecs.BloscCodec(cname="zstd", clevel=1, blocksize=64 << 10)
ROWS = {"latitude": slice(400, 440)}


@functools.cache
def weather(seed: int = 0) -> xr.Dataset:
    values = 250 + np.random.default_rng(seed).integers(0, 1 << 15, SHAPE) / 512
    labels = xr.date_range("2020", periods=SHAPE[0]), np.linspace(80, -80, SHAPE[1])
    coords = dict(zip(DIMS, (*labels, np.arange(SHAPE[2]) / 4), strict=True))
    return xr.Dataset({"t2m": (DIMS, values.astype("f4"))}, coords)


def in_zarr(path: Path, zarr_format: int = 2, data: xr.Dataset | None = None, **encoding):
    data = weather() if data is None else data
    encoding = {"t2m": {"chunks": FIELD} | encoding}
    data.to_zarr(path, zarr_format=zarr_format, consolidated=True, encoding=encoding)
    return path, xr.open_zarr(path, chunks=None).load()


def in_netcdf(path: Path, format: str = "NETCDF4", unlimited_dims=(), **encoding):
    path = path.with_suffix(".nc")
    weather().to_netcdf(
        path, format=format, unlimited_dims=unlimited_dims, encoding={"t2m": encoding}
    )
    return path, xr.load_dataset(path)


def in_grib(path: Path, has_gaps: bool = False, **options):
    t2m = weather()["t2m"]
    path = write_grib(
        t2m.where(t2m > 260) if has_gaps else t2m, path.with_suffix(".grib"), **options
    )
    return path, open_grib(path)


def in_icechunk(path: Path, **encoding):
    encoding = {"t2m": {"chunks": FIELD, "compressors": V3_BLOCKS} | encoding}
    formats.commit(formats.new_repository(path), weather(), encoding=encoding)
    return path, weather()


SCALED = numcodecs.FixedScaleOffset(250, 512, "<f4", "<u2")
PACKED = {"dtype": "i2", "scale_factor": 2**-9, "add_offset": 280.0, "_FillValue": -32767}
SHARDS = {"chunks": (1, 20, 250), "shards": (1, 820, 1000), "compressors": V3_BLOCKS}
# Each has a writer, and the most of its stored bytes that a twentieth of the rows may take.
LAYOUTS = {
    "plain": (functools.partial(in_zarr, compressors=None), 0.06),
    "blosc": (functools.partial(in_zarr, compressors=BLOCKS), 0.09),
    "blosc-3": (functools.partial(in_zarr, zarr_format=3, compressors=V3_BLOCKS), 0.09),
    "copied": (functools.partial(in_zarr, compressors=numcodecs.Blosc(clevel=0)), 0.06),
    "filter": (functools.partial(in_zarr, compressors=BLOCKS, filters=[SCALED]), 0.13),
    "shards": (functools.partial(in_zarr, zarr_format=3, **SHARDS), 0.12),
    "classic": (functools.partial(in_netcdf, format="NETCDF3_64BIT", **PACKED), 0.06),
    "records": (
        functools.partial(in_netcdf, format="NETCDF3_64BIT", unlimited_dims=["time"]),
        0.06,
    ),
    "contiguous": (functools.partial(in_netcdf, contiguous=True), 0.06),
    "unfiltered": (functools.partial(in_netcdf, chunksizes=(2, 500, 1000)), 0.06),
    "netcdf-blosc": (functools.partial(in_netcdf, chunksizes=FIELD, compression="blosc_zstd"), 0.2),
    "grib-1": (functools.partial(in_grib, edition=1, bits=12), 0.06),
    "grib-2": (in_grib, 0.06),
    "bitmap-1": (functools.partial(in_grib, has_gaps=True, edition=1), 0.14),
    "bitmap-2": (functools.partial(in_grib, has_gaps=True, bits=11), 0.18),
    "ccsds": (functools.partial(in_grib, packing="grid_ccsds"), 1.01),
    "icechunk": (in_icechunk, 0.09),
    "icechunk-shards": (functools.partial(in_icechunk, **SHARDS), 0.12),
}


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    """`stored(layout)` is the path of `weather` in that layout, and xarray's reading of it."""
    folder = tmp_path_factory.mktemp("parts")
    yield functools.cache(lambda layout: LAYOUTS[layout][0](folder / layout))
    shutil.rmtree(folder)


@contextlib.contextmanager
def serving(path: Path, respond=None) -> Iterator[tuple[str, list[tuple[str, int]]]]:
    """The URL of `path`, and the path and the length of each body that has been sent."""
    respond, sent = respond or files_in(path.parent), []

    def counting(request):
        status, headers, body = respond(request)
        if request.command == "GET" and status < 300:
            sent.append((request.path, len(body)))
        return status, headers, body

    with WebServer(counting) as server:
        yield f"{server.origin}/{path.name}", sent


def of_chunks(sent: list[tuple[str, int]]) -> list[int]:
    return [size for path, size in sent if re.search(r"/t2m/(c/)?\d|/chunks/|\.nc$|\.grib$", path)]


def stored_bytes(path: Path) -> int:
    return sum(file.stat().st_size for file in [path, *path.rglob("*")] if file.is_file())


def highest(cluster, source, dest: Path, selection: dict = ROWS, reduce: str = "max") -> np.ndarray:
    request = [f"--isel={dim}={own.start}:{own.stop}" for dim, own in selection.items()]
    cluster.run(source, dest, "--var=t2m", f"--reduce={reduce}", *request)
    return xr.open_zarr(dest, chunks=None)["t2m"].squeeze().values


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_band_of_rows_takes_its_share_of_the_bytes(tmp_path, cluster, stored, layout):
    path, expected = stored(layout)
    with serving(path) as (url, sent):
        # The first run indexes the file, and each plan reads its labels.
        for dest in ("indexed", "out"):
            sent.clear()
            found = highest(cluster, url, tmp_path / dest)
            np.testing.assert_array_equal(found, expected["t2m"].isel(ROWS).max("time"))
    assert 0 < sum(of_chunks(sent)) / stored_bytes(path) <= LAYOUTS[layout][1]


@st.composite
def selections(draw) -> dict:
    """Boxes, single indices, steps, boxes across the meridian and lists of places."""
    indices = {dim: st.integers(0, size - 1) for dim, size in zip(DIMS, SHAPE, strict=True)}
    if draw(st.integers(0, 4)) == 0:
        places = draw(st.lists(st.tuples(*map(indices.get, DIMS[1:])), min_size=1, max_size=6))
        along = zip(DIMS[1:], zip(*places, strict=True), strict=True)
        return {dim: xr.DataArray(list(own), dims="place") for dim, own in along}
    selection = {}
    for dim, size in zip(DIMS, SHAPE, strict=True):
        first, last = sorted([draw(indices[dim]), draw(indices[dim])])
        ways = [slice(None), slice(first, last + 1), slice(first, None, 1 + last), first]
        ways.append([*range(last, min(size, last + 20)), *range(min(first, 20))])
        selection[dim] = draw(st.sampled_from(ways[: 3 if dim == "time" else None]))
    return selection


@pytest.mark.parametrize("layout", LAYOUTS)
@settings(max_examples=4, deadline=None)
@given(selection=selections(), choices=st.tuples(st.booleans(), st.booleans(), st.booleans()))
def test_any_selection_has_xarrays_values(cluster, stored, layout, selection, choices):
    (path, expected), (is_remote, is_formula, is_in_memory) = stored(layout), choices
    with serving(path) as (url, _):
        arrays = gridshift.source(url if is_remote else path)["t2m"], expected["t2m"]
        ours, theirs = (
            ((own - own.isel(time=0)) if is_formula else own).isel(selection) for own in arrays
        )
        options = {} if is_in_memory else {"cluster": cluster.location, "temp_store": cluster.home}
        np.testing.assert_array_equal(ours.compute(**options).transpose(*theirs.dims), theirs)


@pytest.mark.parametrize(
    ("layout", "selection", "per_step"),
    [("blosc", {}, 1), ("blosc", ROWS, 2), ("plain", ROWS, 1), ("shards", {}, 6)],
)
def test_a_step_takes_few_requests(tmp_path, new_cluster, stored, layout, selection, per_step):
    with serving(stored(layout)[0]) as (url, sent):
        highest(new_cluster(1), url, tmp_path / "out", selection)
    assert len(of_chunks(sent)) <= per_step * SHAPE[0]


@pytest.mark.parametrize("layout", ["plain", "blosc"])
def test_a_server_without_ranges_sends_whole_chunks(tmp_path, cluster, stored, layout):
    path, expected = stored(layout)

    def ignoring_ranges(request):
        del request.headers["Range"]
        return files_in(path.parent)(request)

    with serving(path, ignoring_ranges) as (url, _):
        found = highest(cluster, url, tmp_path / "out")
    np.testing.assert_array_equal(found, expected["t2m"].isel(ROWS).max("time"))


@pytest.mark.parametrize(("compressors", "length"), [(BLOCKS, 0), (None, 1000)])
def test_a_chunk_that_ends_before_its_range_is_called_truncated(
    tmp_path, new_cluster, s3, compressors, length
):
    """The store answers with status 416, which is no outage."""
    path, _ = in_zarr(tmp_path / "in", compressors=compressors)
    os.truncate(path / "t2m/1.0.0", length)
    s3.upload(path, source := f"{s3.bucket()}/in")
    request = ("--var=t2m", "--reduce=max", "--isel=latitude=400:440")
    failed = new_cluster(1, env=s3.env).run(source, tmp_path / "out", *request, status=1)
    assert re.search("t2m/1.0.0 .* is truncated or corrupt", failed["error"])


@pytest.mark.parametrize("encoding", [{"compressors": V3_BLOCKS}, SHARDS], ids=["blosc", "shards"])
def test_ranges_of_two_versions_are_never_joined(tmp_path, cluster, encoding):
    """The first request for each chunk finds an old version, whose parts lie elsewhere."""
    in_zarr(tmp_path / "old/in", 3, weather(1).round(), **encoding)
    path, expected = in_zarr(tmp_path / "new/in", 3, **encoding)
    seen = set()

    def replacing(request):
        is_old = request.command == "GET" and "/t2m/c/" in request.path and request.path not in seen
        seen.update([request.path] * is_old)
        return files_in(tmp_path / ("old" if is_old else "new"))(request)

    with serving(path, replacing) as (url, _):
        found = highest(cluster, url, tmp_path / "out")
    np.testing.assert_array_equal(found, expected["t2m"].isel(ROWS).max("time"))
    assert len(seen) == SHAPE[0]


@pytest.mark.parametrize("layout", ["blosc", "records", "grib-2"])
def test_the_local_cache_serves_a_part_only_to_its_region(tmp_path, new_cluster, stored, layout):
    (path, expected), cluster = stored(layout), new_cluster(1, "--local-cache=256MiB")
    others = {"latitude": slice(10, 50)}
    runs = [
        (ROWS, "some"),
        (ROWS, "none"),
        (others, "some"),
        ({}, "all"),
        ({"latitude": slice(700, 709)}, "none"),
    ]
    with serving(path) as (url, sent):
        gridshift.source(url)["t2m"].isel(ROWS).max("time").plan()
        for number, (selection, share) in enumerate(runs):
            sent.clear()
            found = highest(cluster, url, tmp_path / f"out{number}", selection)
            np.testing.assert_array_equal(found, expected["t2m"].isel(selection).max("time"))
            least, most = {"none": (0, 0.02), "some": (0.04, 0.1), "all": (0.9, 1.1)}[share]
            assert least <= sum(of_chunks(sent)) / stored_bytes(path) <= most, (number, sent)
            wait_until(lambda: not cluster.status()["nodes"][0]["memory_used_bytes"], "the copies")


@pytest.mark.parametrize("encoding", [{}, {"compression": "blosc_zstd"}], ids=["plain", "blosc"])
def test_large_netcdf_chunks_are_clipped(tmp_path, new_cluster, encoding):
    """The two files are packed differently, so readers unpack them. Chunks reach past the edge."""
    shape, files = (3, 2300, 2000), []
    for number in range(2):
        values = np.random.default_rng(number).integers(0, 3000, shape) / 4 + 1000 * number
        times = {"time": xr.date_range(f"2020-01-0{1 + 3 * number}", periods=3)}
        packed = PACKED | {"scale_factor": 0.25, "add_offset": 100.0 * number}
        files.append(tmp_path / f"{number}.nc")
        xr.Dataset({"t2m": (DIMS, values)}, times).to_netcdf(
            files[-1], encoding={"t2m": packed | encoding | {"chunksizes": (2, *shape[1:])}}
        )
    options = {"cluster": new_cluster(2, "--memory=1GiB").location, "temp_store": tmp_path}
    ours = gridshift.source(tmp_path / "*.nc")["t2m"]
    theirs = xr.concat([xr.load_dataset(file) for file in files], "time")["t2m"]
    assert ours.isel(ROWS).max("time").plan().bytes_read < theirs.nbytes / 5
    for selection in ({}, ROWS, {"time": slice(1, 5), "longitude": slice(7, 9)}):
        found = ours.isel(selection).max("time").compute(**options)
        np.testing.assert_array_equal(found, theirs.isel(selection).max("time"))
