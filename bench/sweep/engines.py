"""The ways to run a case. Each returns the answer, or the path that it was written to."""

import contextlib
import logging
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import dask
import distributed
import obstore
import xarray as xr
import zarr

import gridshift
import support
from bench.sweep import archives
from bench.sweep.cases import Case

CORES = len(os.sched_getaffinity(0))
MEMORY = "24GiB"
S3_URL = "s3://sweep/maps.zarr"
ZARRS = {"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"}
Answer = xr.DataArray | Path
Engine = Callable[[Case, Path], Answer]


def location(case: Case) -> str:
    return S3_URL if case.archive == "s3" else str(archives.path(case.archive))


def python_api(case: Case, folder: Path) -> Answer:
    lazy, dest = case.request(gridshift.source(location(case))), folder / f"out.{case.output}"
    if case.output == "memory":
        return lazy.compute(memory=MEMORY)
    if case.output == "nc":
        lazy.to_netcdf(dest, codec="none", memory=MEMORY)  # xarray does not compress either.
    else:
        lazy.to_zarr(dest, memory=MEMORY)
    return dest


def command_line(case: Case, folder: Path) -> Answer:
    flags = ["--var=t2m", f"--memory={MEMORY}", *case.flags.split()]
    support.gridshift("run", location(case), folder / "out.zarr", *flags)
    return folder / "out.zarr"


def cdo(case: Case, folder: Path) -> Answer:
    files = sorted(archives.path(case.archive).iterdir())
    command = ["cdo", "-s", "-P", str(CORES), case.cdo, "-mergetime", *files, folder / "out.nc"]
    subprocess.run(command, check=True, capture_output=True)
    return folder / "out.nc"


def open_with_xarray(archive: str) -> xr.Dataset:
    if archive == "small.nc":
        return xr.open_dataset(archives.path(archive))
    if archive == "netcdf":
        joining = {"concat_dim": "time", "coords": "minimal", "compat": "override"}
        files = sorted(archives.path(archive).iterdir())
        return xr.open_mfdataset(files, chunks=-1, combine="nested", **joining)
    if archive == "s3":
        server = {
            "endpoint": os.environ["AWS_ENDPOINT_URL"],
            "client_options": {"allow_http": True},
        }
        store = zarr.storage.ObjectStore(obstore.store.from_url(S3_URL, **server), read_only=True)
        return xr.open_zarr(store, chunks=archives.LAYOUTS["maps"].task)
    return xr.open_zarr(archives.path(archive), chunks=archives.LAYOUTS[archive].task)


def xarray_on(scheduler: object, case: Case, folder: Path) -> Answer:
    # With all data in memory, Dask's rechunk by tasks is faster than its P2P.
    settings = {"scheduler": scheduler, "num_workers": CORES, "array.rechunk.method": "tasks"}
    with (
        dask.config.set(settings),
        zarr.config.set(ZARRS),
        xr.set_options(use_numbagg=False),  # It compiles for seconds.
        open_with_xarray(case.archive) as ds,
    ):
        lazy, dest = (case.tuned or case.request)(ds), folder / f"out.{case.output}"
        if case.output == "memory":
            return lazy.compute()
        even = {dim: max(lengths) for dim, lengths in lazy.chunksizes.items()}
        result = lazy.drop_encoding().chunk(even).to_dataset(name="t2m")
        if case.output == "nc":
            result.to_netcdf(dest, engine="netcdf4")
        else:
            lz4 = zarr.codecs.BloscCodec(cname="lz4", shuffle="shuffle")
            result.to_zarr(dest, encoding={"t2m": {"compressors": lz4}})
        return dest


def warm_up_worker() -> None:
    import flox  # noqa: F401
    import zarrs  # noqa: F401

    zarr.config.set(ZARRS | {"threading.max_workers": 1})


@contextlib.contextmanager
def dask_workers() -> Iterator[distributed.Client]:
    """A process for each core, which takes next to no processor time while it is idle."""
    idle = {"admin.tick.interval": "1s", "worker.profile.enabled": False}
    dask.config.set({f"distributed.{name}": value for name, value in idle.items()})
    size = {"n_workers": CORES, "threads_per_worker": 1, "memory_limit": 0}
    quiet = {"dashboard_address": None, "silence_logs": logging.CRITICAL}
    with distributed.Client(set_as_default=False, **size, **quiet) as client:
        client.run(warm_up_worker)
        yield client


def peers(case: Case, client: distributed.Client) -> dict[str, Engine]:
    """The peers that can run `case`, by their letters in the table."""
    if case.archive == "small.nc":
        return {"x": partial(xarray_on, "sync")}
    found = {"t": partial(xarray_on, "threads"), "p": partial(xarray_on, client)}
    if case.output == "nc":
        del found["p"]  # Processes take turns at the file, and open it anew each time.
    return found | ({"c": cdo} if case.cdo and shutil.which("cdo") else {})
