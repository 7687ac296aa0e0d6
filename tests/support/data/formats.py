"""Two years of `t2m` in each format that is read through references, for the tests they share."""

import contextlib
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import xarray as xr

from support import Opens, gridshift, wait_until
from support.data.archives import weather
from support.data.grib import write_grib
from support.data.netcdf import packed, write_file
from support.data.oracle import Request, open_zarr
from support.faults import Held

P90 = Request(
    chunks={"time": "year", "latitude": 4, "longitude": 5}, reduce=("quantile:0.9",), by="year"
)
JUNE_2020 = 17


@dataclass
class Archive:
    source: Path
    months: list[Path]
    """For each month, a file that holds values of that month and of no other."""
    open: Callable[[], xr.Dataset]
    """The archive as it is now, opened lazily by the format's own library."""
    index: Path
    """A file that must be parsed to find the chunks."""

    def read(self) -> xr.Dataset:
        with self.open() as data:
            return data.compute(scheduler="synchronous")


def two_years(grid=(9, 14)) -> xr.Dataset:
    return weather(731, grid).rename(lat="latitude", lon="longitude")


def by_month(data: xr.Dataset) -> list[tuple[str, xr.Dataset]]:
    return [(str(start)[:7], month) for start, month in data.resample(time="MS")]


def netcdf(home: Path, data: xr.Dataset) -> Archive:
    chunks = (9, *(length // 2 + 1 for length in data["t2m"].shape[1:]))
    paths = [
        write_file(month, home / f"in/{name}.nc", zlib=True, chunksizes=chunks, **packed(month))
        for name, month in by_month(data)
    ]
    return Archive(home / "in", paths, lambda: xr.open_mfdataset(paths), paths[0])


def grib(home: Path, data: xr.Dataset) -> Archive:
    packings = ["grid_simple", "grid_ccsds", "grid_complex_spatial_differencing"]
    paths = [
        write_grib(month["t2m"], home / f"in/{name}.grib", packing=packings[number % 3])
        for number, (name, month) in enumerate(by_month(data))
    ]

    options = {"engine": "cfgrib", "indexpath": "", "coords": "minimal", "compat": "override"}
    return Archive(home / "in", paths, lambda: xr.open_mfdataset(paths, **options), paths[0])


def virtualize(home: Path, data: xr.Dataset) -> tuple[list[Path], xr.Dataset]:
    """Monthly NetCDF4 files, and VirtualiZarr's references to them."""
    import virtualizarr
    from obspec_utils.registry import ObjectStoreRegistry
    from obstore.store import LocalStore

    storage = {"zlib": True, "shuffle": True, "chunksizes": (1, *data["t2m"].shape[1:])}
    options = {"time": {"units": "hours since 2019-01-01"}, **storage}
    paths = [
        write_file(month, home / f"files/{name}.nc", **options) for name, month in by_month(data)
    ]
    parser, registry = (
        virtualizarr.parsers.HDFParser(),
        ObjectStoreRegistry({"file://": LocalStore()}),
    )
    parts = [
        virtualizarr.open_virtual_dataset(
            path.as_uri(), registry, parser, loadable_variables=["time"]
        )
        for path in paths
    ]
    return paths, xr.concat(parts, "time", coords="minimal", compat="override", data_vars="minimal")


def open_references(source: Path) -> xr.Dataset:
    options = {"fo": str(source), "remote_protocol": "file", "skip_instance_cache": True}
    return open_zarr("reference://", storage_options=options)


def kerchunk_json(home: Path, data: xr.Dataset) -> Archive:
    (paths, virtual), source = virtualize(home, data), home / "refs.json"
    virtual.vz.to_kerchunk(source, format="json")
    return Archive(source, paths, lambda: open_references(source), source)


def kerchunk_parquet(home: Path, data: xr.Dataset) -> Archive:
    (paths, virtual), source = virtualize(home, data), home / "refs.parq"
    virtual.vz.to_kerchunk(str(source), format="parquet", record_size=100)
    return Archive(source, paths, lambda: open_references(source), source / "t2m/refs.1.parq")


def new_repository(path: Path, *containers: Path, spec_version=None, **settings):
    """An Icechunk repository, whose virtual chunks may lie in the folders `containers`."""
    import icechunk

    icechunk.set_logs_filter("error")
    config, access = icechunk.RepositoryConfig(**settings), {}
    for folder in containers:
        prefix, store = f"{folder.as_uri()}/", icechunk.local_filesystem_store(str(folder))
        config.set_virtual_chunk_container(
            icechunk.VirtualChunkContainer(prefix, store, folder.name)
        )
        access[prefix] = icechunk.credentials.LocalFileSystemAccess
    storage = icechunk.local_filesystem_storage(str(path))
    return icechunk.Repository.create(storage, config, access, spec_version)


def commit(repository, data: xr.Dataset, branch="main", **options) -> str:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        session = repository.writable_session(branch)
        data.to_zarr(session.store, consolidated=False, write_empty_chunks=True, **options)
        return session.commit("Write")


def _in_repository(repository, source: Path, months: list[Path]) -> Archive:
    snapshot = source / "snapshots" / repository.lookup_branch("main")
    return Archive(
        source, months, lambda: open_zarr(repository.readonly_session("main").store), snapshot
    )


def icechunk(home: Path, data: xr.Dataset) -> Archive:
    repository, months = new_repository(home / "repo", inline_chunk_threshold_bytes=0), []
    encoding = {"t2m": {"chunks": (1, *data["t2m"].shape[1:])}}
    commit(repository, data.chunk(), encoding=encoding, compute=False, safe_chunks=False)
    for _, month in by_month(data):
        before = set(home.glob("repo/chunks/*"))
        commit(repository, month.drop_vars(["latitude", "longitude"]), region="auto")
        months.append(min(set(home.glob("repo/chunks/*")) - before))
    return _in_repository(repository, home / "repo", months)


def icechunk_virtual(home: Path, data: xr.Dataset) -> Archive:
    (paths, virtual), repository = (
        virtualize(home, data),
        new_repository(home / "repo", home / "files"),
    )
    session = repository.writable_session("main")
    virtual.vz.to_icechunk(session.store)
    # Without their times of modification, which the planner would open the files to compare.
    for key, chunk in virtual["t2m"].data.manifest.dict().items():
        where = {"offset": chunk["offset"], "length": chunk["length"]}
        session.store.set_virtual_ref(f"t2m/c/{key.replace('.', '/')}", chunk["path"], **where)
    session.commit("Refer")
    return _in_repository(repository, home / "repo", paths)


WRITERS = (netcdf, grib, kerchunk_json, kerchunk_parquet, icechunk, icechunk_virtual)


@contextlib.contextmanager
def held_after_planning(cluster, source: Path, held: Path, dest: Path, request: Request):
    """Submits a job that cannot read the file `held` until the block has ended."""

    def is_indexed() -> bool:
        with Opens(held.parent) as opens:
            gridshift("describe", source)
        return held not in opens.paths

    wait_until(is_indexed, "the index to be cached")
    with Held(held) as lease:
        job = cluster.submit(source, dest, *request)
        lease.wait_for_reader()
        yield job
