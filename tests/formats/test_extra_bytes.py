"""Bytes that could hold a lost GRIB message or NetCDF record are refused, unless called padding."""

import itertools
import subprocess
import sys

import netCDF4
import numpy as np
import pytest
import xarray as xr

import gridshift as python_api
from support import gridshift
from support.data.archives import weather
from support.data.grib import message
from support.data.netcdf import write_file
from support.data.oracle import open_zarr

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

FIELD = np.random.default_rng(0).normal(280, 9, (9, 14))


def days(edition=2, bits=(16, 16, 16, 16)) -> list[bytes]:
    return [message(FIELD, edition, bits=n, dataDate=20200101 + at) for at, n in enumerate(bits)]


def padded(stored: bytes, block: int) -> bytes:
    return stored + bytes(-len(stored) % block)


def steps_in(path, *options) -> int:
    (variable,) = gridshift("describe", path, *options)["variables"].values()
    return variable["shape"][0]


def assert_is_refused(path):
    with pytest.raises(python_api.RequestRefused, match='extra_bytes="padding"') as refusal:
        python_api.source(path)
    assert path.name in str(refusal.value)


@pytest.mark.parametrize("block", [1, 8, 120, 512])
@pytest.mark.parametrize(
    ("edition", "bits"), [(1, (16, 16, 16, 16)), (2, (9, 20, 11, 16)), (1, (16, 0, 0, 0))]
)
def test_any_messages_that_were_overwritten_by_zeros_are_refused(tmp_path, block, edition, bits):
    fields = [FIELD if n else FIELD * 0 for n in bits]  # A constant field is the shortest.
    messages = [
        padded(message(field, edition, bits=n, dataDate=20200101 + at), block)
        for at, (field, n) in enumerate(zip(fields, bits, strict=True))
    ]
    for count in (1, 2, 3):
        for lost in itertools.combinations(range(4), count):
            left = [bytes(len(own)) if at in lost else own for at, own in enumerate(messages)]
            (tmp_path / "in.grib").write_bytes(b"".join(left))
            assert_is_refused(tmp_path / "in.grib")


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("block", [2, 8, 64, 120])
def test_the_padding_of_real_writers_is_passed_over(tmp_path, edition, block):
    messages = days(edition, range(1, 25))
    (tmp_path / "in.grib").write_bytes(b"".join(padded(own, block) for own in messages))
    assert steps_in(tmp_path / "in.grib") == 24


def test_a_lost_message_that_is_exactly_the_padding_of_the_one_before_cannot_be_told(tmp_path):
    """As docs/limits.md says: the damaged file is, byte for byte, one that ECMWF writes."""
    constant = message(FIELD * 0, 1, dataDate=20200103)
    first, second = next(
        pair
        for rows, bits in itertools.product(range(5, 10), range(1, 25))
        for pair in [[message(FIELD[:rows], 1, bits=bits, dataDate=20200101 + n) for n in (0, 1)]]
        if (len(pair[1]) + len(constant)) % 120 == 0
    )
    damaged = first + second + bytes(len(constant))
    assert damaged == first + padded(second, 120)
    (tmp_path / "in.grib").write_bytes(damaged)
    assert steps_in(tmp_path / "in.grib") == 2


def classic(path, count: int, end=None, dropped=(), values=None):
    """A file of four records, of which the header counts `count`, cut off at `end`."""
    data = weather(4).drop_vars(dropped)
    data = data if values is None else xr.full_like(data, values)
    data.to_netcdf(path, format="NETCDF3_CLASSIC", unlimited_dims=["time"])
    whole = path.read_bytes()
    path.write_bytes(whole[:4] + count.to_bytes(4) + whole[8:end])
    return path


@pytest.mark.parametrize("values", [None, 0, np.nan])
@pytest.mark.parametrize("dropped", [[], ["time"]], ids=str)
@pytest.mark.parametrize(("count", "end"), [(0, None), (3, None), (1, None), (2, -20)])
def test_any_whole_record_past_the_count_is_refused(tmp_path, count, end, dropped, values):
    assert_is_refused(classic(tmp_path / "in.nc", count, end, dropped, values))


def test_less_than_a_record_is_passed_over_only_if_it_is_zeros(tmp_path):
    assert_is_refused(classic(tmp_path / "cut.nc", 3, -20))
    assert steps_in(tmp_path / "cut.nc", "--extra-bytes=padding") == 3
    padded_file = classic(tmp_path / "padded.nc", 4)
    padded_file.write_bytes(padded_file.read_bytes() + bytes(20))
    assert steps_in(padded_file) == 4


def with_long_header(path, format, letters, steps):
    """Writes a small file, of which the library's buffer leaves bytes past the records."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.history = "made " * (letters // 5)
        dims = file.createDimension("time", None), file.createDimension("cell", 7)
        file.createVariable("time", "f8", dims[:1]).units = "days since 2000-01-01"
        file.createVariable("t2m", "f4", dims)[:steps] = FIELD[:steps, :7]
        file["time"][:steps] = np.arange(steps)
    return path


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("steps", [1, 9])
@pytest.mark.parametrize(("letters", "added"), [(9000, 0), (70_000, 100), (300, 20_000)])
def test_the_rest_of_a_long_header_is_passed_over(tmp_path, format, steps, letters, added):
    with netCDF4.Dataset(with_long_header(tmp_path / "in.nc", format, letters, steps), "a") as file:
        file.history += "x" * added
    assert steps_in(tmp_path / "in.nc") == steps


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("words", [2000, 7000])
def test_the_rest_of_a_long_header_is_not_taken_for_a_second_whole_hour(tmp_path, format, words):
    with netCDF4.Dataset(tmp_path / "in.nc", "w", format=format) as file:
        # A text that repeats itself would hide that a later definition moves it.
        file.history = " ".join(map(str, range(words)))
        dim = file.createDimension("time", None)
        file.createVariable("time", "i4", [dim]).units = "hours since 2000-01-01"
        file.createVariable("t2m", "f4", [dim])[0] = 280
        file["time"][0] = 0
    assert steps_in(tmp_path / "in.nc") == 1


@pytest.mark.parametrize("count", [0, 1, 2, 8])
def test_records_past_the_count_are_refused_after_a_long_header_too(tmp_path, count):
    whole = with_long_header(tmp_path / "in.nc", "NETCDF3_CLASSIC", 9000, 9).read_bytes()
    (tmp_path / "in.nc").write_bytes(whole[:4] + count.to_bytes(4) + whole[8:])
    assert_is_refused(tmp_path / "in.nc")


KILLED_WRITER = """
import netCDF4, numpy, os, sys
file = netCDF4.Dataset(sys.argv[1], "w", format=sys.argv[2])
dims = file.createDimension("time", None), file.createDimension("cell", 9000)
t2m = file.createVariable("t2m", "f4", dims)
if sys.argv[2] == "NETCDF4":
    t2m.set_var_chunk_cache(1000, 1, 1)
for step in range(9):
    t2m[step] = numpy.ones(9000)
    if step == 2:
        file.sync()
os._exit(0)
"""


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "NETCDF4"])
def test_what_a_killed_writer_has_appended_is_not_passed_over(tmp_path, format):
    subprocess.run([sys.executable, "-c", KILLED_WRITER, tmp_path / "in.nc", format], check=True)
    assert_is_refused(tmp_path / "in.nc")
    assert steps_in(tmp_path / "in.nc", "--extra-bytes=padding") == 3


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF4"])
@pytest.mark.parametrize("cells", [2, 30_000])
def test_a_file_that_the_library_made_in_memory_is_read(tmp_path, format, cells):
    file = netCDF4.Dataset("in memory", "w", format=format, memory=0)
    dims = file.createDimension("time", None), file.createDimension("cell", cells)
    file.createVariable("t2m", "f4", dims)[:3] = np.ones((3, cells))
    (tmp_path / "in.nc").write_bytes(file.close())
    assert steps_in(tmp_path / "in.nc") == 3


@pytest.fixture(params=["in.grib", "in.nc"])
def long_padding(request, tmp_path):
    """A sound file of four steps, padded as for a tape."""
    path = tmp_path / request.param
    if path.suffix == ".nc":
        write_file(weather(4).rename(t2m="t"), path, "NETCDF3_CLASSIC")
    path.write_bytes(padded(path.read_bytes() if path.exists() else b"".join(days()), 32760))
    return path


def test_the_command_line_can_call_them_padding(tmp_path, cluster, long_padding):
    cluster.run(long_padding, tmp_path / "out", "--extra-bytes=padding")
    assert open_zarr(tmp_path / "out").sizes["time"] == 4
    for dest in ("out", "new"):  # Neither a finished result nor a cache answers without the option.
        error = cluster.run(long_padding, tmp_path / dest, status=2)["error"]
        assert "--extra-bytes padding" in error


def test_python_can_call_them_padding_in_one_source(tmp_path, cluster, long_padding):
    source = python_api.source(long_padding, extra_bytes="padding")
    assert source["t"].count("time").max().compute(cluster=cluster.location) == 4

    other, stored = tmp_path / f"other{long_padding.suffix}", long_padding.read_bytes()
    other.write_bytes(stored.rstrip(b"\0") + bytes(8))
    difference = source["t"] - python_api.source(other)["t"]
    assert difference.max().compute(cluster=cluster.location) == 0
    other.write_bytes(stored)
    with pytest.raises(python_api.RequestRefused, match=other.name):
        difference.max().compute(cluster=cluster.location)
