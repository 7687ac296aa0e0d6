"""`encoding`, `zarr_format`, `consolidated` and attributes give what xarray writes, or an error."""

import json
import random
from importlib.metadata import version

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.codecs import BloscCodec

import gridshift as package
from support import files, gridshift
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.cf_archive import write_cf_archive

pytestmark = pytest.mark.filterwarnings("ignore")

PACKED = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280.0, "_FillValue": -32768}
REQUESTS = [
    lambda ds: ds.t2m,
    lambda ds: ds.rain,
    lambda ds: ds.t2m.transpose("lon", "time", "lat") - np.float32(273.15),
    lambda ds: ds.rain.resample(time="MS").max(),
    lambda ds: ds.t2m.groupby("time.month").quantile([0.25, 0.5, 1], method="lower"),
    lambda ds: ds.t2m.rolling(time=3).min(),
]


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    return write_cf_archive(tmp_path_factory.mktemp("cf") / "in.zarr")


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


def save(dataset, path, **options) -> xr.Dataset:
    """Writes a lazy or an xarray Dataset, and returns the stored numbers."""
    (dataset.to_netcdf if path.suffix == ".nc" else dataset.to_zarr)(path, **options)
    return xr.load_dataset(path, decode_cf=False)


@pytest.mark.parametrize("seed", range(18))
def test_a_random_packing_stores_xarrays_numbers(archive, cluster, tmp_path, seed):
    r, request = random.Random(seed), REQUESTS[seed % len(REQUESTS)]
    suffix, options = [(".nc", {}), (".zarr", {}), (".zarr", {"zarr_format": 2})][seed // 6]
    values = request(xr.open_zarr(archive, chunks=None)).reset_coords(drop=True).astype("f8")
    limits = np.iinfo(r.choice(["i1", "u1", "i2", "u2", "i4", "u4"]))
    scale = r.choice([1, -1]) * float(values.max() - values.min()) / (limits.max - limits.min - 4)
    offset = float(values.max() + values.min()) / 2 - scale * (limits.max + limits.min) / 2
    fill = r.choice([limits.min, limits.max])
    packing = {"dtype": limits.dtype, "scale_factor": scale, "add_offset": offset}
    chunks = tuple(r.randint(-(-size // 4), size) for size in values.shape)
    packing |= {"_FillValue": fill, "chunksizes" if suffix == ".nc" else "chunks": chunks}
    options["encoding"] = {"x": packing}

    lazy = request(package.source(archive)).to_dataset(name="x")
    found = save(lazy, tmp_path / f"a{suffix}", cluster=cluster.location, **options).x
    expected = save(values.drop_encoding().to_dataset(name="x"), tmp_path / f"b{suffix}", **options)

    np.testing.assert_array_equal(found.transpose(*values.dims), expected.x, strict=True)
    for key in ("scale_factor", "add_offset", "_FillValue"):
        assert found.attrs[key] == expected.x.attrs[key]
    assert found.encoding["preferred_chunks"] == expected.x.encoding["preferred_chunks"]


@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
@pytest.mark.parametrize(
    ("factor", "encoding", "words"),
    [
        (1, PACKED | {"scale_factor": 0.001}, "int16 cannot hold"),
        (1, PACKED | {"_FillValue": 0}, "is the _FillValue"),
        (1, PACKED | {"_FillValue": None}, "needs a _FillValue"),
        (-1, {"dtype": "uint64", "_FillValue": 0}, "uint64 cannot hold"),
        (np.inf, PACKED, "int16 cannot hold"),
        (np.float64(1e38), {"dtype": "float32"}, "float32 cannot hold"),
    ],
)
def test_a_value_that_does_not_fit_fails(source, cluster, tmp_path, name, factor, encoding, words):
    lazy, dest = package.source(source) * factor, tmp_path / name
    with pytest.raises(package.JobFailed, match=f"cannot store t2m: .*{words}"):
        save(lazy, dest, encoding={"t2m": encoding}, cluster=cluster.location)
    assert not (tmp_path / "a.nc").exists()


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"encoding": {"typo": {"dtype": "f4"}}}, "typo"),
        ({"encoding": {"t2m": {"zlib": True}}}, "'zlib'"),
        ({"encoding": {"dtype": "f4"}}, "a dict for each"),
        ({"encoding": {"t2m": {"dtype": "i1", "_FillValue": -9999}}}, "int8 cannot hold"),
        ({"encoding": {"t2m": {"chunks": (1, 2)}}}, "3 lengths"),
        ({"encoding": {"t2m": {"chunks": (2, 2, 2), "shards": (3, 2, 2)}}}, "whole chunks"),
        ({"encoding": {"t2m": {"chunks": [1] * 3, "shards": [2] * 3}}, "zarr_format": 2}, "shards"),
        ({"encoding": {"lon": {"dtype": "i1"}}}, "int8 cannot hold"),
        ({"encoding": {"time": {"units": "seconds since 1900-01-01", "dtype": "i4"}}}, "int32"),
        ({"encoding": {"time": {"units": "days since 2019-01-01 06:00", "dtype": "i4"}}}, "round"),
        ({"encoding": {"time": {"units": "seconds since 1900-01-01", "dtype": "f4"}}}, "round"),
        ({"encoding": {"time": {"calendar": "noleap"}}}, "calendar"),
        ({"zarr_format": 2, "layout": "rectilinear"}, "regular"),
        ({"zarr_format": 4}, "Zarr format"),
    ],
)
def test_what_cannot_be_stored_is_refused_before_the_job(source, tmp_path, options, words):
    with pytest.raises(package.RequestRefused, match=words):
        package.source(source).to_zarr(tmp_path / "a.zarr", **options)
    assert not (tmp_path / "a.zarr").exists()


def test_the_padding_of_an_edge_chunk_need_not_fit(cluster, tmp_path):
    counts = weather(70).fillna(280).astype("i4")
    source = write(counts, tmp_path / "in.zarr", {"time": 9})
    encoding = {"t2m": {"dtype": "u1", "add_offset": 200, "chunks": (32, 4, 5)}}
    found = package.source(source).to_zarr(
        tmp_path / "a", encoding=encoding, cluster=cluster.location
    )
    assert found.t2m.equals(counts.t2m)


def test_a_packing_does_not_hide_a_valid_range(cluster, tmp_path):
    data = weather(9)
    data.t2m.attrs["valid_max"] = 290.0
    source = write(data, tmp_path / "in.zarr", {})
    options = {"encoding": {"t2m": PACKED}, "cluster": cluster.location}
    with pytest.raises(package.JobFailed, match="valid"):
        package.source(source).t2m.to_zarr(tmp_path / "a", **options)
    found = package.source(source, valid_range="apply").t2m.to_zarr(tmp_path / "b", **options)
    np.testing.assert_allclose(found.t2m, data.t2m.where(data.t2m <= 290), atol=0.0051)


@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
@pytest.mark.parametrize("request_", [REQUESTS[0], REQUESTS[3]])
def test_times_and_their_bounds_get_the_asked_units(archive, cluster, tmp_path, name, request_):
    time = {"units": "days since 1850-01-01", "calendar": "standard", "dtype": "float64"}
    encoding = {"time": time, "lat": {"dtype": "float32", "_FillValue": None}}
    lazy = request_(package.source(archive)).to_dataset()
    stored = save(lazy, tmp_path / name, encoding=encoding, cluster=cluster.location)

    assert (stored.time.units, stored.time.calendar) == (time["units"], "standard")
    assert (stored.time.dtype, stored.lat.dtype) == ("float64", "float32")
    plain, found = lazy.to_zarr(tmp_path / "b", cluster=cluster.location), xr.decode_cf(stored)
    for coordinate in ("time", plain.time.bounds):
        np.testing.assert_array_equal(found[coordinate], plain[coordinate])
    assert stored[plain.time.bounds][0, 0] == stored.time[0]


@pytest.mark.parametrize("request_", REQUESTS[2:])
def test_chunks_shards_and_codec_are_exactly_as_asked(archive, cluster, tmp_path, request_):
    lazy = request_(package.source(archive))
    chunks = tuple(size // 3 for size in lazy.shape)
    codec = BloscCodec(cname="zstd", clevel=3, shuffle="bitshuffle", typesize=4)
    shards = tuple(2 * length for length in chunks)
    encoding = {"x": {"chunks": chunks, "shards": shards, "compressors": [codec], "dtype": "f4"}}
    found = lazy.rename("x").to_zarr(tmp_path / "a", encoding=encoding, cluster=cluster.location)

    array = zarr.open_array(tmp_path / "a/x", mode="r")
    assert (array.chunks, array.shards, array.compressors) == (chunks, shards, (codec,))
    expected = request_(xr.open_zarr(archive, chunks=None)).astype("f4")
    np.testing.assert_array_equal(found.x, expected, strict=True)


@pytest.mark.parametrize(
    "request_",
    ["--chunks=time=year", "--by=month --reduce=mean", "--over=time,lat,lon --reduce=max"],
)
@pytest.mark.parametrize(
    "form", ["--zarr-format=2", "--no-consolidated", "--zarr-format=2 --no-consolidated"]
)
def test_each_form_opens_verifies_resumes_and_is_deleted(
    archive, cluster, tmp_path, form, request_
):
    usual, dest = tmp_path / "usual", tmp_path / "a.zarr"
    request = ["--var=t2m", "--var=rain", *request_.split()]
    cluster.run(archive, usual, *request)
    cluster.run(archive, dest, *request, *form.split())

    is_v2, is_consolidated = "2" in form, "no-" not in form
    assert ((dest / ".zgroup").exists(), (dest / "zarr.json").exists()) == (is_v2, not is_v2)
    assert bool(zarr.open_group(dest, mode="r").metadata.consolidated_metadata) == is_consolidated
    group = "2019" if "chunks" in request_ else None
    for opened in (package.open, lambda path: xr.open_zarr(path, group=group)):
        found, expected = (opened(path).assign_attrs(history="") for path in (dest, usual))
        xr.testing.assert_identical(found, expected)
        assert found.dtypes == expected.dtypes
    assert gridshift("verify", dest)["complete"]
    assert cluster.run(archive, dest, *request, *form.split())["bytes_read"] == 0
    cluster.run(archive, dest, *request, status=2)

    zarr.open_group(dest, mode="r+", use_consolidated=False).attrs["title"] = "Checked"
    zarr.open_array(dest / (group or "") / "rain", mode="r+").attrs["comment"] = "Checked"
    if is_consolidated or not is_v2:
        zarr.consolidate_metadata(dest)
    assert gridshift("verify", dest)["complete"]
    assert package.open(dest).title == "Checked"
    cluster.run(archive, dest, *request, *form.split(), "--sel=time=2019", "--overwrite")
    gridshift("delete", dest)
    assert not files(dest)


@pytest.mark.parametrize("document", ["t2m/.zarray", "t2m/.zattrs", ".zmetadata"])
def test_verify_sees_a_changed_packing_in_format_2(source, cluster, tmp_path, document):
    packing = "--encoding=t2m:dtype=int16,scale_factor=0.0625,_FillValue=-9999"
    cluster.run(source, dest := tmp_path / "a", "--zarr-format=2", packing)
    text = (dest / document).read_text()
    (dest / document).write_text(text.replace("0.0625", "0.125").replace("-9999", "-999"))
    assert document in json.dumps(gridshift("verify", dest, status=1))


@pytest.mark.parametrize("form", ["--zarr-format=2", "--zarr-format=3"])
@pytest.mark.parametrize("listing", [[], ["--no-consolidated"]])
@pytest.mark.parametrize("request_", ["--by=year --reduce=count", "--chunks=time=year"])
def test_an_absent_chunk_of_integers_is_never_read_as_a_number(
    cluster, tmp_path, form, listing, request_
):
    data, dest = weather().fillna(280), tmp_path / "a.zarr"
    source = write(data, tmp_path / "in.zarr", {"time": 73})
    request = (*request_.split(), "--encoding=dtype=int16", form, *listing)
    lost = chunk_path(source, 7).rename(tmp_path / "lost")
    cluster.run(source, dest, *request, status=1)

    for path in (dest, dest / "2020"):
        with pytest.raises((KeyError, FileNotFoundError)):
            xr.open_zarr(path)["t2m"]
    partial = package.open(dest, partial=True)
    assert partial.t2m.sel(time="2020").isnull().all()
    assert (partial.t2m.notnull() == partial.t2m_present).all()
    lost.rename(chunk_path(source, 7))
    cluster.run(source, dest, *request)
    expected = data.t2m.round() if "chunks" in request_ else data.t2m.resample(time="YS").count()
    np.testing.assert_array_equal(package.open(dest).t2m, expected.astype("i2"), strict=True)


def test_attributes_and_history_reach_a_file(source, cluster, tmp_path):
    titled = package.source(source).assign_attrs({"title": "Means"}, version=np.int8(2))
    means = (titled[["t2m"]] + 1).resample(time="YS").mean()
    found = save(means, tmp_path / "a.nc", cluster=cluster.location)
    assert found.attrs.items() >= (weather().attrs | {"title": "Means", "version": 2}).items()
    assert found.history.startswith(f"gridshift run {source} ")
    assert found.history.endswith(f"# Gridshift {version('gridshift')}")

    flags = ("--reduce=mean", "--attr=title=A = B", "--encoding=dtype=float32", "--codec=zlib:6")
    cluster.run(source, tmp_path / "b.nc", *flags)
    with netCDF4.Dataset(tmp_path / "b.nc") as file:
        assert (file.title, file["t2m"].dtype, file["t2m_count"].dtype) == ("A = B", "f4", "i8")
        assert file["t2m"].filters()["complevel"] == 6


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_result_is_reduced_again_as_a_dataset(source, cluster, tmp_path, zarr_format):
    options = {"cluster": cluster.location, "zarr_format": zarr_format}
    monthly = package.source(source).resample(time="MS").max().to_zarr(tmp_path / "a", **options)
    expected, again = monthly.load().mean("time"), package.source(tmp_path / "a").mean("time")

    xr.testing.assert_allclose(again.compute(cluster=cluster.location), expected)
    found = again.to_zarr(tmp_path / "b", **options)
    xr.testing.assert_allclose(found[["t2m", "t2m_count"]], expected)
    assert (found[found.t2m.ancillary_variables] == monthly.sizes["time"]).all()


@pytest.mark.parametrize(
    ("name", "form"),
    [
        ("a.zarr", "--zarr-format=2"),
        ("a.zarr", "--zarr-format=2 --no-consolidated"),
        ("a.zarr", "--no-consolidated"),
        ("a.icechunk", "--no-consolidated"),
    ],
)
def test_a_packed_result_of_each_form_is_updated(cluster, tmp_path, name, form):
    data, dest = weather(), tmp_path / name
    source = write(data.isel(time=slice(438)), tmp_path / "in.zarr", {"time": 73})
    request = ["--by=year", "--reduce=max", "--encoding=dtype=int16", *form.split()]
    cluster.run(source, dest, *request)
    data.isel(time=slice(438, None)).to_zarr(source, append_dim="time", consolidated=False)

    assert cluster.run(source, dest, *request, "--update")["sub_shuffles_reused"] == 1
    assert gridshift("verify", dest)["complete"]
    expected = data.t2m.resample(time="YS").max().round().astype("i2")
    np.testing.assert_array_equal(package.open(dest).t2m, expected, strict=True)


def test_short_chunks_are_not_committed_one_by_one():
    lazy = package.source(synthetic("2019..2019", "9x14")).t2m
    assert lazy.plan(encoding={"t2m": {"chunks": (1, 9, 14)}}).sub_shuffles == 1


def test_a_repository_refuses_format_2(source, cluster, tmp_path):
    refused = cluster.run(source, tmp_path / "a.icechunk", "--zarr-format=2", status=2)
    assert "only Zarr format 3" in refused["error"]
    assert not files(tmp_path / "a.icechunk")


@pytest.mark.parametrize("consolidated", [True, False])
def test_format_2_in_a_bucket(source, s3, monkeypatch, consolidated):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    dest, yearly = f"{s3.bucket()}/a.zarr", package.source(source).t2m.resample(time="YS")
    yearly.min().to_zarr(dest, zarr_format=2, consolidated=consolidated)
    found = yearly.max().to_zarr(dest, mode="w", zarr_format=2, consolidated=consolidated)

    np.testing.assert_array_equal(found.t2m, weather().t2m.resample(time="YS").max())
    package.delete(dest)
    assert not files(s3.path(dest))


@pytest.mark.parametrize(
    ("start", "calendar", "epoch"),
    [("2019", "standard", "1700"), ("1700", "standard", "1600"), ("2019", "noleap", "2000")],
)
def test_nanoseconds_that_no_reader_decodes_are_refused(start, calendar, epoch, tmp_path):
    x = xr.DataArray([1.0], {"time": xr.date_range(start, periods=1, calendar=calendar)}, name="x")
    encoding = {"time": {"units": f"nanoseconds since {epoch}-01-01"}}
    with pytest.raises(package.RequestRefused, match="nanoseconds"):
        package.source(x).to_zarr(tmp_path / "out", encoding=encoding)
