"""NetCDF files give the answers that xarray's `open_mfdataset` gives, or are refused by name."""

import importlib.metadata
import itertools
import tempfile
from pathlib import Path

import h5py
import iris_sample_data
import netCDF4
import numpy as np
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift as python_api
from support import chunk_hashes, gridshift
from support.data.archives import weather, write
from support.data.netcdf import (
    DEFLATE,
    P90,
    check,
    monthly,
    open_files,
    packed,
    write_file,
    write_series,
)
from support.data.oracle import Request, open_joined, open_zarr
from support.watch import wait_until

pytestmark = pytest.mark.filterwarnings("ignore")

COPY = Request(chunks={"time": "all", "lon": 4})
CLASSIC = ["NETCDF3_CLASSIC", "NETCDF3_64BIT", "NETCDF3_64BIT_DATA"]
COMPRESSORS = [None, "zlib", "zstd", "bzip2"]


@st.composite
def file_options(draw, part: xr.Dataset) -> dict:
    """Arguments of `write_file`."""
    format = draw(st.sampled_from(["NETCDF4"] * 5 + ["NETCDF4_CLASSIC", *CLASSIC]))
    units = draw(st.sampled_from(["hours since 1900-01-01", "days since 2019-03-01 06:00:00"]))
    options = {"format": format, "time": {"units": units, "dtype": "f8"}}
    options["records"] = part["t2m"].dims[0] == "time" and draw(st.booleans())
    storage = [{}, {"dtype": "f8"}, {"_FillValue": -999}, packed(part), packed(part, np.float32)]
    options |= draw(st.sampled_from(storage))
    if format not in CLASSIC and draw(st.integers(0, 3)):
        options["chunksizes"] = [draw(st.integers(1, size)) for size in part["t2m"].shape]
        options["compression"] = draw(st.sampled_from(COMPRESSORS))
        options["shuffle"], options["fletcher32"] = draw(st.booleans()), draw(st.booleans())
    return options


@settings(max_examples=40)
@given(st.data())
def test_random_file_sets(cluster, draws):
    draw = draws.draw
    calendar = draw(st.sampled_from(["standard", "noleap", "360_day"]))
    data = weather(90, (5, 7), "2019-12-15", "6h", calendar=calendar)
    data = data.transpose(*draw(st.sampled_from([data["t2m"].dims] * 3 + [("lat", "time", "lon")])))
    cuts = [0, *sorted(draw(st.sets(st.integers(1, 89), max_size=4))), 90]
    with tempfile.TemporaryDirectory() as home:
        paths, ends, names = [], [], draw(st.permutations("abcde"))
        shift = draw(st.sampled_from([0, 0, 1]))
        for number, (start, end) in enumerate(itertools.pairwise(cuts)):
            # A file may reach into the next, perhaps with other values, or leave a gap before it.
            end = max(start + 1, end + draw(st.sampled_from([0, 0, 1, -3])))
            ends.append(min(end, 90))
            part = data.isel(time=slice(start, end)) + shift * number
            path = Path(home, "in", f"{names[number]}.nc")
            paths.append(write_file(part, path, **draw(file_options(part))))
        if shift and any(end > cut for end, cut in zip(ends, cuts[1:], strict=True)):
            refused = cluster.run(Path(home, "in"), Path(home, "out"), *COPY, status=2)
            assert "different values" in refused["error"]
            return
        cut = {"isel": {"lat": (1, 4)}, "sel": {"time": ("2019-12-15", "2020-01-03")}}
        by_day = Request(reduce=("median", "max"), by="day", **cut)
        has_gap = any(end < cut for end, cut in zip(ends, cuts[1:], strict=True))
        options = ["--time-gaps=allow"] * has_gap
        for number, request in enumerate([P90, COPY, by_day]):
            cluster.run(Path(home, "in"), Path(home, f"out{number}"), *request, *options)
            check(request, open_files(paths), Path(home, f"out{number}"))


def test_the_main_job_has_the_bytes_that_it_has_from_zarr(tmp_path, cluster):
    monthly(tmp_path / "in")
    cluster.run(write(weather(731), tmp_path / "zarr", {"time": 1}), tmp_path / "expected", *P90)
    gridshift("run", tmp_path / "in", tmp_path / "out", *P90, "--threads=2")
    assert chunk_hashes(tmp_path / "out") == chunk_hashes(tmp_path / "expected") != {}


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT"])
@pytest.mark.parametrize("shape", [(7, 500, 700), (2, 1100, 1001)])
def test_a_large_contiguous_variable_is_read_in_ranges(tmp_path, cluster, format, shape):
    data = weather(shape[0], shape[1:])
    path = write_file(data, tmp_path / "in.data", format, records=False)
    request = Request(chunks={"time": "all", "lat": 600})
    assert cluster.run(path, tmp_path / "out", *request)["input_chunks"] > 2
    check(request, data, tmp_path / "out")


@pytest.mark.parametrize("dtype", [">i2", ">f4", ">f8", "u1", "<u8"])
@pytest.mark.parametrize("compression", [None, "blosc_lz4"])
def test_types_and_a_deep_chunk_index(tmp_path, cluster, dtype, compression):
    values = (np.arange(4500 * 256).reshape(4500, 256) // 97 % 251).astype(dtype)
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        dims = [file.createDimension(*dim) for dim in zip("xy", values.shape, strict=True)]
        endian = "big" if dtype[0] == ">" else "little"
        options = {"chunksizes": (1, 256), "endian": endian, "compression": compression}
        file.createVariable("v", dtype, dims, **options)[:] = values
    cluster.run(tmp_path / "in.nc", tmp_path / "out", "--chunks=x=all")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["v"], values)


@pytest.mark.parametrize(
    "path", sorted(Path(iris_sample_data.path).rglob("*.nc")), ids=lambda path: path.name
)
def test_real_files(tmp_path, cluster, path):
    described = gridshift("describe", path)
    expected = xr.load_dataset(path, decode_timedelta=False, decode_times=False)
    names = [name for name, variable in described["variables"].items() if variable["dims"]]
    assert names
    assert not described["warnings"]
    for name in names:
        cluster.run(path, tmp_path / name, f"--var={name}")
        found = open_joined(tmp_path / name, decode_timedelta=False, decode_times=False)
        xr.testing.assert_equal(found[name], expected[name])


CMIP6 = importlib.metadata.distribution("esmvaltool-sample-data").locate_file(
    "esmvaltool_sample_data"
)


@pytest.mark.parametrize(
    "folder",
    sorted({path.parent for path in Path(CMIP6).rglob("*.nc")}),
    ids=lambda folder: f"{folder.parts[-7]}-{folder.parts[-4]}",
)
def test_real_file_sets(tmp_path, cluster, folder):
    """Air temperature from the CMIP6 models, in all their calendars and units of time."""
    dates = xr.coders.CFDatetimeCoder(use_cftime=True)
    files = [
        xr.load_dataset(path, decode_times=dates)["ta"] for path in sorted(folder.glob("*.nc"))
    ]
    expected = xr.concat(files, "time", join="exact")
    # Levels under the ground hold NetCDF's default fill value, which xarray takes for a number.
    expected = expected.where(expected != np.float32(netCDF4.default_fillvals["f4"]))
    cluster.run(folder, tmp_path / "copy", "--var=ta", "--chunks=time=all")
    cluster.run(folder, tmp_path / "max", "--var=ta", "--by=year", "--reduce=max")

    copy, greatest = (
        xr.open_zarr(tmp_path / it, decode_times=dates, chunks=None)["ta"] for it in ("copy", "max")
    )
    xr.testing.assert_equal(copy, expected)
    np.testing.assert_array_equal(greatest, expected.groupby("time.year").max())


def test_a_rechunk_declares_the_default_fill_value_beside_a_missing_value(tmp_path, cluster):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("step", 4)
        variable = file.createVariable("t", "f4", ["step"])
        variable.missing_value = np.float32(-999)
        variable.set_auto_mask(False)
        variable[:3] = [1, -999, 3]  # The last is never written.

    cluster.run(tmp_path / "in.nc", tmp_path / "copy", "--chunks=step=2")
    cluster.run(tmp_path / "copy", tmp_path / "mean", "--over=step", "--reduce=mean")

    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "copy").t, [1, np.nan, 3, np.nan])
    assert float(xr.open_zarr(tmp_path / "mean").t) == 2


def test_variables_in_separate_files_from_python_by_glob_and_by_list(tmp_path, cluster):
    u, v = weather(731).rename(t2m="u"), weather(731).rename(t2m="v") * 2
    u_files, v_files = monthly(tmp_path / "in/u[1]", u, True), monthly(tmp_path / "in/v,", v)
    expected = xr.merge([open_files(u_files), open_files(v_files)])
    expected = (expected["u"] + expected["v"]).resample(time="YS").max()

    for number, files in enumerate([tmp_path / "in/*/20??-*.nc", v_files + u_files]):
        source = python_api.source(files)
        wind = (source["u"] + source["v"]).rename("sum").resample(time="YS").max()
        wind.to_zarr(tmp_path / f"out{number}", cluster=cluster.location)
        xr.testing.assert_equal(open_zarr(tmp_path / f"out{number}")["sum"], expected)
    with pytest.raises(python_api.GridshiftError, match=r"1999\.nc: it is missing"):
        python_api.source([*v_files, tmp_path / "in/1999.nc"])


def test_bounds_and_strings_are_joined_whatever_the_units(tmp_path, cluster):
    data = weather(40, freq="7h").assign_coords(height=2.0)
    data.coords["time_bnds"] = data["time"] + xr.DataArray(np.array([0, 7], "m8[h]"), dims="bnds")
    data.coords["expver"] = ("time", ["0001"] * 30 + ["0005"] * 10)
    data["time"].encoding["bounds"] = "time_bnds"
    for name, steps, units in [("a", slice(25), "hours"), ("b", slice(25, 40), "minutes")]:
        part = data.isel(time=steps)
        part["time"].encoding["units"] = f"{units} since 2019-01-05"
        write_file(part, tmp_path / f"in/{name}.nc", "NETCDF4" if name == "a" else CLASSIC[0])
    cluster.run(tmp_path / "in", tmp_path / "out", *COPY)
    xr.testing.assert_equal(open_zarr(tmp_path / "out", decode_coords="all"), data)


LATER = weather(10, start="2019-02-01")
MISFITS = {
    "grids differ in lat": LATER.isel(lat=slice(None, None, -1)),
    "grids differ in lon": weather(10).assign_coords(lon=lambda same_times: same_times.lon + 1),
    "with 14 and 13 of lon": LATER.isel(lon=slice(13)),
    "their dimensions are": LATER.transpose("time", "lon", "lat"),
    "calendars differ": weather(10, start="2019-02-01", calendar="noleap"),
    "their times overlap": weather(10, start="2019-01-05 12:00").isel(time=slice(0, None, 3)),
    "its attribute units": LATER.assign(t2m=LATER["t2m"].assign_attrs(units="degC")),
    "and absent": LATER.assign(t2m=LATER["t2m"].drop_attrs(deep=False)),
    "calendar is absent": LATER.assign(t2m=LATER["t2m"].assign_attrs(calendar="360_day")),
    "coordinate time": LATER.rename(t2m="d2m"),
}


@pytest.mark.parametrize("problem", MISFITS)
def test_files_that_do_not_fit_are_refused_naming_both(tmp_path, cluster, problem):
    write_file(weather(10), tmp_path / "in/a.nc")
    write_file(MISFITS[problem], tmp_path / "in/b.nc")
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=mean", status=2)["error"]
    assert all(word in error for word in (problem, "in/a.nc", "in/b.nc")), error
    if problem == "grids differ in lat":
        with pytest.raises(python_api.RequestRefused, match=problem):
            python_api.source(tmp_path / "in")


def test_an_unsupported_filter_is_refused_by_name(tmp_path, cluster):
    path = write_file(
        weather(64, (16, 16)),
        tmp_path / "in.nc",
        compression="szip",
        szip_coding="nn",
        szip_pixels_per_block=8,
    )
    assert "szip" in cluster.run(path, tmp_path / "out", *COPY, status=2)["error"]
    assert "szip" in gridshift("describe", path)["left_out"]["t2m"]


def test_what_was_never_written_is_not_data(tmp_path, cluster):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        variable = file.createVariable("v", "f4", [file.createDimension("x", 12)], chunksizes=[4])
        variable[:6] = range(6)
    request = (tmp_path / "in.nc", tmp_path / "out", "--reduce=max", "--over=x")
    assert "in.nc (v from [8]) is missing" in cluster.run(*request, status=1)["error"]
    cluster.run(request[0], tmp_path / "filled", *request[2:], "--absent-chunks=fill")
    assert open_zarr(tmp_path / "filled")["v"] == 5

    cluster.run(request[0], tmp_path / "copy", "--absent-chunks=fill")
    cluster.run(tmp_path / "copy", tmp_path / "of_copy", *request[2:])
    assert open_zarr(tmp_path / "of_copy")["v"] == open_zarr(tmp_path / "copy")["v"].max() == 5


def test_on_s3(tmp_path, s3, new_cluster):
    paths, bucket = monthly(tmp_path / "in", is_packed=True), s3.bucket()
    write_file(xr.load_dataset(paths[3]).drop_encoding(), paths[3], CLASSIC[0])
    s3.upload(tmp_path / "in", f"{bucket}/era/in")
    remote = new_cluster(2, "--local-cache=64MiB", env=s3.env)
    sources = {"in": paths, "*/{2019,2020}-*.nc": paths, "in/2019-02.nc": paths[1:2]}
    for number, (name, files) in enumerate(sources.items()):
        remote.run(f"{bucket}/era/{name}", tmp_path / f"out{number}", *P90)
        check(P90, open_files(files), tmp_path / f"out{number}")

    for size in (0, 5000):
        (tmp_path / "bad").mkdir(exist_ok=True)
        (tmp_path / "bad/2020-12.nc").write_bytes(
            write_file(LATER, paths[-1], **DEFLATE).read_bytes()[:size]
        )
        s3.upload(tmp_path / "bad", f"{bucket}/era/in")
        error = remote.run(f"{bucket}/era/in", tmp_path / "bad.zarr", *P90, status=1)["error"]
        assert f"cannot read the file {bucket}/era/in/2020-12.nc" in error


def test_an_attribute_in_latin_1_is_read(tmp_path, cluster):
    source = write_series(tmp_path / "in.nc", [1, 3], attrs={"source": "Météo".encode("latin-1")})
    with netCDF4.Dataset(source, "a") as file:
        file.institution = "Météo".encode("latin-1")
    cluster.run(source, tmp_path / "out", "--reduce=mean")
    assert (open_zarr(tmp_path / "out")["air"] == 2).all()


def test_a_dimension_has_the_name_of_its_dataset(tmp_path, cluster):
    source = write_file(weather(3, (4, 4)), tmp_path / "in.nc")
    with h5py.File(source, "a") as file:
        for old, new in [("lat", "x"), ("lon", "lat"), ("x", "lon")]:
            file.move(old, new)
    cluster.run(source, tmp_path / "out", "--var=t2m", "--chunks=time=all")
    found, expected = open_zarr(tmp_path / "out"), xr.load_dataset(source)
    assert found["t2m"].dims == expected["t2m"].dims
    xr.testing.assert_equal(found, expected)


def test_integers_that_use_only_some_bits_are_refused(tmp_path, cluster):
    twelve_bits = h5py.h5t.STD_I16LE.copy()
    twelve_bits.set_precision(12)
    with h5py.File(tmp_path / "in.nc", "w") as file:
        file.create_dataset("x", data=[0.0, 1.0]).make_scale("x")
        file.create_dataset("t", (2,), h5py.Datatype(twelve_bits))[:] = [-5, 1]
        file["t"].dims[0].attach_scale(file["x"])
    assert "bits" in cluster.run(tmp_path / "in.nc", tmp_path / "out", "--var=t", status=2)["error"]


@pytest.mark.parametrize("libver", ["earliest", "latest"])
def test_numbers_of_a_named_type(tmp_path, cluster, libver):
    twelve_bits = h5py.h5t.STD_I16LE.copy()
    twelve_bits.set_precision(12)
    with h5py.File(source := tmp_path / "in.nc", "w", libver=libver) as file:
        file["whole"] = np.dtype("i2")
        twelve_bits.commit(file.id, b"partial")
        file.create_dataset("x", data=[0.0, 1.0]).make_scale("x")
        for name, kind in {"t": "whole", "u": "partial"}.items():
            file.create_dataset(name, data=[-5, 1], dtype=file[kind])
            file[name].dims[0].attach_scale(file["x"])
    cluster.run(source, tmp_path / "out", "--var=t")
    assert list(open_zarr(tmp_path / "out")["t"]) == [-5, 1]
    assert "bits" in cluster.run(source, tmp_path / "other", "--var=u", status=2)["error"]


def test_a_coordinate_that_is_packed_in_single_precision(tmp_path, cluster):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createVariable("t", "f4", [file.createDimension("lat", 40)])[:] = range(40)
        file.createVariable("lat", "i2", ["lat"])[:] = range(90, 130)
        file["lat"].scale_factor = np.float32(0.1)
    cluster.run(tmp_path / "in.nc", tmp_path / "out", "--sel=lat=10..11")
    expected = xr.load_dataset(tmp_path / "in.nc").sel(lat=slice(10, 11))
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), expected)


def test_a_relative_glob_takes_the_current_folder_as_it_is(tmp_path, cluster, monkeypatch):
    for value, name in enumerate(["run1", "run[1]"]):
        write_series(tmp_path / name / "air.nc", [value])
    monkeypatch.chdir(tmp_path / "run[1]")
    cluster.run("*.nc", tmp_path / "out", "--reduce=max")
    assert open_zarr(tmp_path / "out")["air"].max() == 1
    assert python_api.source("*.nc")["air"].max().compute(cluster=cluster.location) == 1


@pytest.mark.parametrize("scale", [0.5, np.float32(0.5)], ids=["double", "single"])
def test_an_unwritten_integer_is_not_averaged_in_silence(tmp_path, cluster, scale):
    source = write_series(tmp_path / "in.nc", [1001, -32767], "i2", {"scale_factor": scale})
    assert "-32767" in cluster.run(source, tmp_path / "out", "--reduce=mean", status=1)["error"]
    cluster.run(source, tmp_path / "before", "--reduce=mean", "--isel=time=0:1")
    cluster.run(source, tmp_path / "as_data", "--reduce=mean", "--absent-chunks=fill")
    assert (open_zarr(tmp_path / "as_data")["air"] == xr.load_dataset(source)["air"].mean()).all()
    strict = cluster.run(source, tmp_path / "as_data", "--reduce=mean", status=1)
    assert "default fill value" in strict["error"]


@pytest.mark.parametrize(("last", "status"), [(1, 0), (-32767, 1)])
def test_the_padding_of_a_chunk_is_no_unwritten_integer(tmp_path, cluster, last, status):
    ones = xr.DataArray(np.ones((7, 3, 4), "i2"), dims=["time", "y", "x"], name="n")
    ones[-1, -1, -1] = last
    ones.to_netcdf(tmp_path / "in.nc", encoding={"n": {"chunksizes": (3, 2, 3)}})
    cluster.run(tmp_path / "in.nc", tmp_path / "out", "--reduce=max", status=status)


@pytest.mark.parametrize("least", [-32767, -32000])
def test_an_actual_range_does_not_show_that_every_step_was_written(tmp_path, cluster, least):
    attrs = {"scale_factor": 0.01, "add_offset": 300.0, "actual_range": [300 + least / 100, 310.01]}
    source = write_series(tmp_path / "in.nc", [1001, least], "i2", attrs, chunksizes=(3, 2, 2))
    with netCDF4.Dataset(source, "a") as file:
        file["time"][2], file["air"][2, 0] = 2, 310
    error = cluster.run(source, tmp_path / "out", "--reduce=mean", status=1)["error"]
    assert "-32767" in error


def test_a_least_value_that_is_packed_as_the_default_fill_value(tmp_path, cluster):
    source = write_series(tmp_path / "in.nc", [1001, -32767], "i2", {"scale_factor": 0.01})
    assert "-32767" in cluster.run(source, tmp_path / "no", "--reduce=min", status=1)["error"]
    cluster.run(source, tmp_path / "out", "--reduce=min", "--absent-chunks=fill")
    np.testing.assert_allclose(open_zarr(tmp_path / "out")["air"], -327.67)


def test_the_local_cache_serves_no_unwritten_chunk_to_a_strict_run(tmp_path, new_cluster):
    with netCDF4.Dataset(source := tmp_path / "in.nc", "w") as file:
        file.createVariable("t", "f4", [file.createDimension("x", 4)], chunksizes=[1])[:3] = 5
    cluster, names = new_cluster(1, "--local-cache=64MiB"), map(str, itertools.count())

    def run(*options, status=0):
        request = ("--over=x", "--reduce=max", "--no-reuse", *options)
        return cluster.run(source, tmp_path / next(names), *request, status=status)

    wait_until(lambda: run("--absent-chunks=fill")["local_cache_hits"] == 4, "a warm cache")
    assert "is missing" in run(status=1)["error"]


@pytest.mark.parametrize("written", [slice(2), slice(0)])
def test_times_that_were_never_written_are_refused(tmp_path, cluster, written):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createVariable("t", "f4", [file.createDimension("time", 4)])[:] = 1
        time = file.createVariable("time", "i2", ["time"], chunksizes=[2])
        time.units, time[written] = "days since 2000-01-01", np.arange(4)[written]
    error = cluster.run(tmp_path / "in.nc", tmp_path / "out", "--reduce=max", status=2)["error"]
    assert "never written" in error


@pytest.mark.parametrize(("format", "dtype"), [("NETCDF3_CLASSIC", "i4"), ("NETCDF4", "i2")])
def test_the_default_fill_value_is_not_a_date(tmp_path, cluster, format, dtype):
    with netCDF4.Dataset(tmp_path / "in.nc", "w", format=format) as file:
        file.createDimension("time", 4)
        file.createVariable("t", "f4", ["time"])[:] = 1
        time = file.createVariable("time", dtype, ["time"])
        time.units, time[:3] = "seconds since 2000-01-01", [1, 2, 3]
    request = ("--reduce=max", "--by=time.month")
    error = cluster.run(tmp_path / "in.nc", tmp_path / "out", *request, status=2)["error"]
    assert "never written" in error


def test_the_unwritten_part_of_an_auxiliary_coordinate_is_missing(tmp_path, cluster):
    with netCDF4.Dataset(write_file(weather(2, (3, 4)), tmp_path / "in.nc"), "a") as file:
        file.createVariable("altitude", "f4", ["lat"], fill_value=-9, chunksizes=[1])[0] = 20
        file["t2m"].coordinates = "altitude"
    cluster.run(tmp_path / "in.nc", tmp_path / "out")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["altitude"], [20, np.nan, np.nan])


def test_labels_in_latin_1_stay_distinct(tmp_path, cluster):
    names = ["Årre", "Ørre"]
    stations = np.array([name.encode("latin-1") for name in names])
    data = xr.Dataset({"t": ("station", [1.0, 2.0])}, {"station": stations})
    cluster.run(write_file(data, tmp_path / "in.nc", records=False), tmp_path / "out")
    assert list(open_zarr(tmp_path / "out")["station"]) == names


def test_a_variable_that_is_named_like_a_dimension_of_another(tmp_path, cluster):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createVariable("t", "f4", [file.createDimension("x", 2)])[:] = 1
        file.createVariable("x", "f4", [file.createDimension("y", 3)])[:] = [1, 2, 6]
    cluster.run(tmp_path / "in.nc", tmp_path / "out", "--var=x", "--over=y", "--reduce=mean")
    assert open_zarr(tmp_path / "out")["x"] == 3


def test_unwritten_integers_without_a_fill_value_are_filled_as_hdf5_does(tmp_path, cluster):
    with h5py.File(tmp_path / "in.nc", "w") as file:
        file.create_dataset("x", data=np.arange(4.0)).make_scale("x")
        file.create_dataset("t", (4,), "i2", chunks=(2,))[:2] = 5
        file["t"].dims[0].attach_scale(file["x"])
    cluster.run(tmp_path / "in.nc", tmp_path / "out", "--absent-chunks=fill")
    assert list(open_zarr(tmp_path / "out")["t"]) == [5, 5, 0, 0]
