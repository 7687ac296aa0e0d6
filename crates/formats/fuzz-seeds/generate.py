"""Writes the seeds of the fuzz targets in src/fuzz/planning.rs, with each format's own library.

    PYTHONPATH=tests .tools/recent/bin/python crates/formats/fuzz-seeds/generate.py

A seed holds a whole source: each file is a line `--- KEY`, and then its bytes.
"""

import json
import re
import shutil
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import fsspec.implementations.reference
import h5py
import icechunk
import numcodecs
import numpy as np
import xarray as xr

import gridshift
from support.data.archives import weather, write
from support.data.formats import commit, new_repository
from support.data.grib import dated, message, write_grib
from support.data.netcdf import packed, write_file

DATA = weather(4, (2, 3), freq="20D")
CHUNK_URL = "s3://bucket/fuzzed/chunk"
ICECHUNK_HEADER_BYTES = 39


def netcdf_classic(home: Path) -> Iterator[None]:
    for name in ["NETCDF3_CLASSIC", "NETCDF3_64BIT", "NETCDF3_64BIT_DATA"]:
        for part in range(2):
            data = DATA.isel(time=slice(2 * part, 2 * part + 2)).assign_coords(site="ab")
            encoding = {"time": {"dtype": "i4"}, "t2m": packed(data)}
            options = {"format": name, "engine": "netcdf4", "unlimited_dims": ["time"]}
            data.to_netcdf(home / f"{part}.nc", encoding=encoding, **options)
        yield


def netcdf_hdf5(home: Path) -> Iterator[None]:
    data = DATA.assign_coords(site=("lat", ["a", "bc"]))
    write_file(data, home / "a.nc", zlib=True, fletcher32=True, chunksizes=(2, 2, 2))
    yield
    # HDF5's older structures, which have no checksums.
    with h5py.File(home / "a.nc", "w", libver="earliest") as file:
        t2m = file.create_dataset("t2m", data=DATA["t2m"], chunks=(2, 2, 2), compression=1)
        for axis, (dim, size) in enumerate(DATA["t2m"].sizes.items()):
            file.create_dataset(dim, data=20 * np.arange(size)).make_scale(dim)
            t2m.dims[axis].attach_scale(file[dim])
        file["time"].attrs["units"] = "days since 2019-01-01"
    yield


def grib(home: Path) -> Iterator[None]:
    t2m = weather(4, (5, 3), freq="20D")["t2m"]
    for edition in [1, 2]:
        write_grib(t2m, home / "a.grib", edition)
        yield
        field, keys = t2m.values[0], {"stepType": "accum", **dated("2019-01-01")}
        levels = [{"level": level, "step": step} for level in [500, 850] for step in [6, 12]]
        (home / "a.grib").write_bytes(
            b"".join(message(field, edition, **keys, **level) for level in levels)
        )
        yield


def references() -> dict:
    with tempfile.TemporaryDirectory() as folder:
        store = write(DATA, Path(folder), {"time": 2}, zarr_format=2, compressors=None)
        files = {
            str(file.relative_to(store)): file
            for file in sorted(store.rglob("*"))
            if file.is_file()
        }
        inline = {key: path.read_bytes() for key, path in files.items()}
    return inline | {"t2m/0.0.0": [CHUNK_URL], "t2m/1.0.0": [CHUNK_URL, 0, 48]}


def kerchunk_json(home: Path) -> Iterator[None]:
    def as_text(key: str, value):
        if isinstance(value, list):
            return value
        if ".z" in key:
            return json.dumps(json.loads(value), separators=(",", ":"))
        return "base64:" + numcodecs.Base64().encode(value).decode()

    refs = {key: as_text(key, value) for key, value in references().items()}
    templated = {"refs": refs | {"t2m/0.0.0": ["{{u}}"]}, "templates": {"u": CHUNK_URL}}
    (home / "chunk").write_bytes(bytes(48))
    for document in [refs, {"version": 1} | templated]:
        (home / "refs").write_text(json.dumps(document))
        yield


def kerchunk_parquet(home: Path) -> Iterator[None]:
    mapper = fsspec.implementations.reference.LazyReferenceMapper.create(str(home), record_size=2)
    for key, value in references().items():
        mapper[key] = value
    mapper.flush()
    (home / "chunk").write_bytes(bytes(48))
    yield


def icechunk_repository(home: Path) -> Iterator[None]:
    for version in [1, 2]:
        shutil.rmtree(home)
        repository = new_repository(home, spec_version=version, inline_chunk_threshold_bytes=40)
        commit(repository, DATA, encoding={"t2m": {"chunks": (1, 2, 3), "compressors": None}})
        session = repository.writable_session("main")
        where = {"offset": 0, "length": 24, "validate_container": False}
        session.store.set_virtual_ref("t2m/c/3/0/0", CHUNK_URL, **where)
        snapshot = session.commit("Refer")
        (home / "chunk").write_bytes(bytes(48))
        for path in [*home.glob("repo"), *home.glob("snapshots/*"), *home.glob("manifests/*")]:
            # Mutations of compressed bytes would end in zstd.
            header, body = np.split(np.fromfile(path, "u1"), [ICECHUNK_HEADER_BYTES])
            path.write_bytes(bytes(header[:-1]) + b"\0" + numcodecs.Zstd().decode(body))
            if path.parent.name == "snapshots" and path.name != snapshot:
                path.unlink()
        for unread in ["transactions", "overwritten"]:
            shutil.rmtree(home / unread, ignore_errors=True)
        yield


def zipped(home: Path) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as folder:
        store = write(DATA, Path(folder, "store"), {"time": 2}, compressors=None)
        (netcdf := Path(folder, "netcdf")).mkdir()
        next(netcdf_classic(netcdf))
        for members in [store, netcdf]:
            with zipfile.ZipFile(home / "a.zip", "w") as archive:
                for file in sorted(members.rglob("*")):
                    archive.write(file, file.relative_to(members))
            yield


def plans() -> list[str]:
    """Plans with every operator."""
    t2m = gridshift.source("synth://?years=2019..2020&grid=4x6")["t2m"]
    weights = np.cos(np.deg2rad(t2m.lat))
    regions = xr.DataArray(np.arange(24).reshape(4, 6) % 3, [t2m.lat, t2m.lon], name="region")
    months, days = t2m.groupby("time.month"), t2m.resample(time="D").max()
    requests = [
        t2m.sel(time="2019-07", lat=slice(60, 0)).chunk(time="month", lat=2),
        t2m.isel(lon=[4, 1], lat=slice(None, None, -2)).quantile([0.1, 0.9], "time"),
        t2m.resample(time="5h", closed="right", offset="1h").agg(["min", "var"]),
        t2m.where(t2m > 280).clip(0, 300).astype("f4").resample(time="QS-DEC").mean(),
        t2m.weighted(weights).mean(["lat", "lon"]),
        t2m.groupby(regions).sum(),
        months - months.mean(),
        days.rolling(time=5, center=True).construct("window").groupby("time.dayofyear").max(...),
        (days > 290).resample(time="YS").longest_run("time"),
        days.rolling(time=3).mean().cumsum("time"),
        t2m.polyfit("time", 1),
        t2m.isel(lat=1).expand_dims("lat").rename(lon="x").T.assign_coords(height=2.0),
        t2m.resample(time="YS").reduce(np.ptp),
        gridshift.DataTree.from_dict({"a": days.to_dataset(), "b": months.std().to_dataset()}),
    ]
    texts = [json.dumps(request.plan().logical_plan, separators=(",", ":")) for request in requests]
    # Planning opens neither of these, and both hold this machine's paths.
    return [re.sub(r'"(pickle|python)":"[^"]*"', r'"\1":"none"', text) for text in texts]


def pack(home: Path) -> bytes:
    files = [path for path in sorted(home.rglob("*")) if path.is_file()]
    return b"".join(
        f"\n--- {file.relative_to(home)}\n".encode() + file.read_bytes() for file in files
    )


if __name__ == "__main__":
    icechunk.set_logs_filter("error")
    seeds = Path(__file__).parent
    writers = [netcdf_classic, netcdf_hdf5, grib, kerchunk_json, kerchunk_parquet]
    for writer in [*writers, icechunk_repository, zipped]:
        with tempfile.TemporaryDirectory() as folder:
            for number, _ in enumerate(writer(Path(folder))):
                (seeds / f"{writer.__name__}-{number}").write_bytes(pack(Path(folder)))
    (seeds / "plans.jsonl").write_text("\n".join(plans()) + "\n")
