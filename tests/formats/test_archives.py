"""The arrays that people really have, and the layouts and codecs that they ask for."""

import json
from pathlib import Path

import iris_sample_data
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr import codecs

from support import files
from support.data.archives import weather, write
from support.data.oracle import METHODS, OPS, Request, open_zarr


def wrapped(codec: str, **settings) -> dict:
    return {"name": f"numcodecs.{codec}", "configuration": settings}


TILES = {"time": "year", "lat": 4, "lon": 5}
CUT = {"sel": {"time": ("2019-02-11", "2020-11"), "lat": (71, -33.3)}, "isel": {"lon": (2, 13)}}
PACKED = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 280.0, "_FillValue": -32767}
ZLIB = numcodecs.Zlib()
SCALED = {"offset": 280.1, "scale": 33.3, "dtype": "<f4"}
FORMATS = {
    "v3 raw": {"compressors": None},
    "v3 zstd": {"compressors": [codecs.ZstdCodec()]},
    "v3 blosc": {"compressors": [codecs.BloscCodec(cname="lz4", shuffle="bitshuffle")]},
    "v3 gzip crc32c": {"compressors": [codecs.GzipCodec(), codecs.Crc32cCodec()]},
    "v3 big-endian": {"serializer": codecs.BytesCodec(endian="big")},
    "v3 transposed": {"filters": [codecs.TransposeCodec(order=(2, 0, 1))]},
    "v3 sharded": {"shards": (93, 10, 12)},
    "v3 numcodecs blosc": {"compressors": [wrapped("blosc", cname="zstd", shuffle=2)]},
    "v3 numcodecs zstd crc32c": {"compressors": [wrapped("zstd"), wrapped("crc32c")]},
    "v3 numcodecs gzip": {"compressors": [wrapped("gzip")]},
    "v3 numcodecs zlib sharded": {"compressors": [wrapped("zlib")], "shards": (93, 10, 12)},
    "v3 numcodecs lz4": {"compressors": [wrapped("lz4")]},
    "v3 numcodecs shuffle bz2": {"compressors": [wrapped("shuffle"), wrapped("bz2")]},
    "v3 numcodecs zstd fletcher32": {"compressors": [wrapped("zstd"), wrapped("fletcher32")]},
    "v3 bitround": {"filters": [wrapped("bitround", keepbits=9)]},
    "v3 quantize": {"filters": [wrapped("quantize", digits=1, dtype="f4")]},
    "v3 delta": PACKED | {"filters": [wrapped("delta", dtype="int16")]},
    "v3 fixedscaleoffset delta sharded": {
        "filters": [
            wrapped("fixedscaleoffset", **SCALED, astype="i2"),
            wrapped("delta", dtype="i2"),
        ],
        "shards": (93, 10, 12),
    },
    "v3 float16": {"dtype": "f2"},
    "v3 packed": PACKED,
    "v3 packed in single precision": PACKED
    | {"scale_factor": np.float32(0.01), "add_offset": np.float32(280)},
    "v3 missing_value": {"missing_value": 1e20, "_FillValue": None, "dtype": "f8"},
    "v2 raw": {"zarr_format": 2, "compressors": None},
    "v2 blosc": {"zarr_format": 2, "compressors": [numcodecs.Blosc()]},
    "v2 zlib": {"zarr_format": 2, "compressors": [ZLIB]},
    "v2 gzip": {"zarr_format": 2, "compressors": [numcodecs.GZip()]},
    "v2 zstd": {"zarr_format": 2, "compressors": [numcodecs.Zstd()]},
    "v2 crc32c": {"zarr_format": 2, "compressors": [numcodecs.CRC32C()]},
    "v2 crc32c zlib": {"zarr_format": 2, "filters": [numcodecs.CRC32C()], "compressors": [ZLIB]},
    "v2 blosc fletcher32": {
        "zarr_format": 2,
        "filters": [numcodecs.Blosc()],
        "compressors": [numcodecs.Fletcher32()],
    },
    "v2 packed": {"zarr_format": 2} | PACKED,
    "v2 lz4": {"zarr_format": 2, "compressors": [numcodecs.LZ4()]},
    "v2 bz2": {"zarr_format": 2, "compressors": [numcodecs.BZ2()]},
    "v2 float16": {"zarr_format": 2, "dtype": "f2", "_FillValue": -999},
}
V2_FILTERS = {
    "shuffle": numcodecs.Shuffle(4),
    "bitround": numcodecs.BitRound(9),
    "quantize": numcodecs.Quantize(1, "<f4"),
    "quantize to float16": numcodecs.Quantize(1, "<f4", "<f2"),
    "astype": numcodecs.AsType(">f8", "<f4"),
    "delta": numcodecs.Delta("<f4"),
    "delta of bits": numcodecs.Delta("<i4"),
    "fixedscaleoffset": numcodecs.FixedScaleOffset(**SCALED, astype=">i2"),
    "fixedscaleoffset in floats": numcodecs.FixedScaleOffset(**SCALED),
}
FORMATS |= {f"v2 {name}": {"zarr_format": 2, "filters": [it]} for name, it in V2_FILTERS.items()}
CALENDARS = (
    *("standard", "gregorian", "proleptic_gregorian", "julian"),
    *("noleap", "365_day", "all_leap", "366_day", "360_day"),
)


@pytest.fixture
def check(tmp_path, cluster):
    """Runs requests, and compares each result with the oracle's."""

    def run_and_check(source, *requests):
        for number, request in enumerate(requests):
            cluster.run(source, tmp_path / f"out{number}", *request)
            request.check(source, tmp_path / f"out{number}")

    return run_and_check


def rechunk_and_reduce(**common) -> list[Request]:
    return [Request(**common), Request(reduce=("quantile:0.9", "sum"), by="year", **common)]


@pytest.mark.filterwarnings("ignore:Numcodecs codecs are not in the Zarr version 3")
@pytest.mark.filterwarnings("ignore:invalid value encountered in cast")
@pytest.mark.parametrize("encoding", FORMATS.values(), ids=FORMATS)
def test_formats(tmp_path, check, encoding):
    source = write(weather(), tmp_path / "in", {"time": 31, "lat": 5, "lon": 6}, **encoding)
    check(source, *rechunk_and_reduce(chunks=TILES, **CUT))


@pytest.mark.parametrize(("dtype", "order"), [(">f4", "C"), ("<f4", "F"), (">f8", "F")])
def test_byte_and_memory_orders_of_v2(tmp_path, check, dtype, order):
    days = weather()
    source = write(days.drop_vars("t2m"), tmp_path / "in", {}, zarr_format=2)
    array = zarr.open_group(source).create_array(
        "t2m",
        shape=days["t2m"].shape,
        chunks=(31, 5, 6),
        dtype=dtype,
        order=order,
        fill_value=np.nan,
        attributes={"_ARRAY_DIMENSIONS": days["t2m"].dims},
    )
    array[:] = days["t2m"].values
    metadata = json.loads((source / "t2m/.zarray").read_text())
    assert (metadata["dtype"], metadata["order"]) == (dtype, order)
    check(source, *rechunk_and_reduce(chunks=TILES, **CUT))


def test_coordinates_have_codecs_too(tmp_path, check):
    days = weather()
    days["time"].encoding = {
        "filters": [numcodecs.Delta("<i8", "<i2")],
        "compressors": [numcodecs.LZ4()],
    }
    source = write(days, tmp_path / "in", {"time": 31}, zarr_format=2)
    assert "delta" in (source / "time/.zarray").read_text()
    check(source, *rechunk_and_reduce(chunks=TILES, **CUT))


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_mask_is_summed_and_stays_a_mask(tmp_path, check, zarr_format):
    source = write(weather() > 285, tmp_path / "in", {"time": 31}, zarr_format)
    check(source, *rechunk_and_reduce(chunks={"lat": 4}))
    assert open_zarr(tmp_path / "out0")["t2m"].dtype == bool


def test_durations_stay_durations_and_skip_nat(tmp_path, cluster):
    spells = weather(steps=60).round() * np.timedelta64(3600 * 10**9, "ns")
    assert spells["t2m"].isnull().any()
    source = write(spells.drop_attrs(), tmp_path / "in", {"time": 31})
    cluster.run(source, tmp_path / "out", "--reduce=min")
    shortest = spells["t2m"].reduce(np.fmin.reduce, "time")
    xr.testing.assert_equal(open_zarr(tmp_path / "out")["t2m"], shortest)


@pytest.mark.filterwarnings("ignore:The data type .* does not have a Zarr V3 specification")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_byte_strings_label_and_are_carried_over(tmp_path, cluster, zarr_format):
    stations = weather(grid=(3, 2)).assign_coords(lat=[b"Abisko", b"Kiruna", b"Lund"], pole=b" ")
    source = write(stations, tmp_path / "in", {"time": 31}, zarr_format)
    cluster.run(source, tmp_path / "out", "--sel=lat=Kiruna..Lund")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), stations.isel(lat=[1, 2]))


@pytest.mark.parametrize("calendar", CALENDARS)
def test_calendars(tmp_path, check, calendar):
    # 1900 is a leap year in some of them, and the steps are uneven and skip whole months.
    days = weather(1500, (2, 3), "1899-06-03", "17h", calendar=calendar, use_cftime=True)
    days = days.isel(time=[step for step in range(1500) if step % 7 and not 600 < step < 720])
    days["time"].encoding = {"calendar": calendar, "units": "hours since 1500-03-01"}
    selection = {"time": ("1899-12-30T13", "1901-03")}
    check(
        write(days, tmp_path / "in", {"time": 31}),
        Request(sel=selection, chunks={"time": "month"}),
        *(Request(sel=selection, reduce=("max",), by=by) for by in ("year", "month", "day")),
    )


def test_several_variables_of_different_shapes(tmp_path, check):
    days = weather()
    days["wind"] = days["t2m"].expand_dims(level=[850, 500], axis=1) * xr.DataArray(
        [0.1, 0.2], dims="level"
    )
    days["index"] = days["t2m"].count(["lat", "lon"]).astype("i2")
    source = write(days, tmp_path / "in", {"time": 31, "level": 1})
    check(source, *rechunk_and_reduce(vars=("t2m", "wind", "index"), chunks=TILES))


@pytest.mark.parametrize(
    ("stored", "wanted"),
    [
        ({"time": 1}, {"time": "all", "lat": 2, "lon": 3}),
        ({"lat": 2, "lon": 3}, {"time": 1, "lat": "all", "lon": "all"}),
        ({"time": 31, "lat": 4, "lon": 5}, {"time": 37, "lat": 5, "lon": 3}),
    ],
    ids=["maps to series", "series to maps", "never aligned"],
)
def test_rechunks(tmp_path, check, stored, wanted):
    check(write(weather(), tmp_path / "in", stored), Request(chunks=wanted))
    array = open_zarr(tmp_path / "out0")["t2m"]
    expected = [size if wanted[dim] == "all" else wanted[dim] for dim, size in array.sizes.items()]
    assert list(array.encoding["chunks"]) == expected


@pytest.mark.parametrize("reduce", [(), ("median",)], ids=["rechunk", "median"])
def test_chunks_of_one_cell_cost_no_header_for_each_value(tmp_path, cluster, reduce):
    days = weather(grid=(41, 53))
    source, dest = write(days, tmp_path / "in", {"time": 1}), tmp_path / "out"
    request = Request(chunks={"time": "all", "lat": 1, "lon": 1}, reduce=reduce)
    assert cluster.run(source, dest, *request)["bytes_sent"] < 2 * days["t2m"].nbytes
    request.check(source, dest)
    assert open_zarr(dest)["t2m"].encoding["chunks"][-2:] == (1, 1)


def test_daily_maxima_of_time_series_are_few_files(tmp_path, cluster):
    hours = weather(steps=4800, grid=(10, 19), freq="h")
    source, dest = write(hours, tmp_path / "in", {"lat": 1, "lon": 2}), tmp_path / "out"
    cluster.run(source, dest, "--by=day", "--reduce=max")
    assert len(files(dest / "t2m")) <= 1001
    xr.testing.assert_equal(open_zarr(dest)["t2m"], hours["t2m"].resample(time="D").max())


def test_a_long_series_of_means_over_space(tmp_path, check):
    source = write(weather(steps=1100, grid=(3, 4)), tmp_path / "in", {"time": 1})
    check(source, Request(reduce=("mean", "median"), over=("lat", "lon")))
    assert open_zarr(tmp_path / "out0")["t2m_mean"].encoding["chunks"] == (1100,)


@pytest.mark.parametrize("method", METHODS)
def test_quantile_methods(tmp_path, check, method):
    source = write(weather(steps=200, grid=(3, 4)), tmp_path / "in", {"time": 7})
    check(source, Request(reduce=("quantile:0,0.1,0.25,0.5,0.9,1",), by="month", method=method))


def test_the_groups_layout_has_a_group_for_each_year(tmp_path, cluster):
    source = write(weather(), tmp_path / "in", {"time": 31})
    outcome = cluster.run(source, tmp_path / "out", *Request(chunks=TILES))
    assert outcome["groups"] == ["2019", "2020", "2021"]
    assert open_zarr(tmp_path / "out", group="2020")["t2m"].encoding["chunks"] == (366, 4, 5)


@pytest.mark.recent
@pytest.mark.parametrize("period", ["year", "month"])
def test_the_rectilinear_layout_is_one_array(tmp_path, cluster, period):
    source = write(weather(), tmp_path / "in", {"time": 31})
    request = Request(chunks=TILES | {"time": period}, **CUT)
    cluster.run(source, tmp_path / "out", *request, "--layout=rectilinear")
    with zarr.config.set({"array.rectilinear_chunks": True}):
        written = zarr.open_array(tmp_path / "out/t2m")[:]
    np.testing.assert_array_equal(written, request.select(open_zarr(source))["t2m"].values)


@pytest.mark.parametrize("codec", [None, "none", "zstd:9", "gzip:1", "blosc"])
def test_output_is_compressed_unless_told_otherwise(tmp_path, cluster, codec):
    rounded = weather(grid=(8, 15)).round()
    source, dest = write(rounded, tmp_path / "in", {"time": 31}), tmp_path / "out"
    request = Request(chunks={"time": 400, "lat": 4, "lon": 5})
    cluster.run(source, dest, *request, *[f"--codec={codec}"] * bool(codec))
    request.check(source, dest)
    assert (sum(files(dest / "t2m").values()) >= rounded["t2m"].nbytes) == (codec == "none")
    if codec != "none":
        assert (codec or "blosc").split(":")[0] in (dest / "t2m/zarr.json").read_text()


REAL_FILES = {
    "A1B_north_america.nc": Request(
        ("air_temperature",),
        sel={"time": ("1961", "1990"), "latitude": (20, 50)},
        reduce=("quantile:0.9", "mean"),
    ),
    "ostia_monthly.nc": Request(
        ("surface_temperature",), isel={"longitude": (0, 80)}, reduce=OPS, by="year"
    ),
    "SOI_Darwin.nc": Request(("SOI_Darwin",), reduce=("median", "std"), by="year"),
    "atlantic_profiles.nc": Request(("salinity", "theta"), reduce=("max",), over=("depth",)),
    "hybrid_height.nc": Request(
        ("air_potential_temperature",), reduce=("sum",), over=("grid_latitude", "grid_longitude")
    ),
    "NEMO/nemo_1m_20150101-20150201_grid-T.nc": Request(("tos",), reduce=("median",), over=("x",)),
}


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("name", REAL_FILES)
def test_real_files(tmp_path, check, name, zarr_format):
    request = REAL_FILES[name]
    with xr.open_dataset(Path(iris_sample_data.path, name), decode_timedelta=False) as dataset:
        dims = dataset[request.vars[0]].dims
        source = write(dataset.load(), tmp_path / "in", {dims[0]: 5}, zarr_format)
    check(source, request, Request(request.vars, chunks={dims[0]: "all", dims[-1]: 17}))
