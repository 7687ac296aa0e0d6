"""Rechunk and reduce gridded arrays far too large to hold, in xarray's words.

    t2m = gridshift.source("era.zarr")["t2m"].sel(time=slice("2019", "2020"))
    p90 = t2m.chunk(time="year", lat=75, lon=75).resample(time="YS").quantile(0.9)
    p90.plan()                    # what it will cost
    ds = p90.to_zarr("p90.zarr")  # an xarray.Dataset

This is a thin client. It builds a logical plan, which the `gridshift` binary validates, plans and
runs. No array data passes through Python until a result is read.

    api ── logical plan ──► engine ══► the `gridshift` binary ──► DEST
     ▲                        │ dask: starts nodes beside Dask's workers
     │                        │ remote: or asks a cluster's HTTPS API
     └──── xarray.Dataset ◄── result ◄─────────────────────────────┘
"""

from gridshift import climate
from gridshift.api.alignment import align
from gridshift.api.apply import apply
from gridshift.api.apply_ufunc import apply_ufunc
from gridshift.api.coarsen import Coarsen
from gridshift.api.computation import Computation
from gridshift.api.concat import concat
from gridshift.api.dataset import DataArray, Dataset
from gridshift.api.dot import dot
from gridshift.api.estimate import Plan
from gridshift.api.functions import (
    DataTree,
    broadcast,
    corr,
    cov,
    full_like,
    ones_like,
    polyval,
    where,
    zeros_like,
)
from gridshift.api.grouping import GroupBy, Resample
from gridshift.api.merge import combine_by_coords, combine_nested, merge, open_mfdataset
from gridshift.api.regridding import Regions
from gridshift.api.request import Options
from gridshift.api.rolling import Rolling
from gridshift.api.source import open_dataarray, open_dataset, open_zarr, source
from gridshift.backend import open
from gridshift.boundary import mark_entries
from gridshift.client import Client
from gridshift.engine.job import Job
from gridshift.engine.status import JobStatus
from gridshift.errors import (
    AccessDenied,
    ClusterBusy,
    ClusterTooSmall,
    ConnectionFailed,
    CorruptInput,
    DestinationInUse,
    Failure,
    FunctionFailed,
    GridshiftError,
    IncompleteResult,
    JobCancelled,
    JobFailed,
    MissingInput,
    NodesLost,
    RequestRefused,
    ResultReplaced,
    SourceChanged,
    StoreFailed,
    UnknownName,
    UnsupportedArgument,
)
from gridshift.manage import delete, share
from gridshift.remote.client import RemoteClient, connect
from gridshift.udf.function import function

__all__ = [
    "AccessDenied",
    "Client",
    "ClusterBusy",
    "ClusterTooSmall",
    "Coarsen",
    "Computation",
    "ConnectionFailed",
    "CorruptInput",
    "DataArray",
    "DataTree",
    "Dataset",
    "DestinationInUse",
    "Failure",
    "FunctionFailed",
    "GridshiftError",
    "GroupBy",
    "IncompleteResult",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobStatus",
    "MissingInput",
    "NodesLost",
    "Options",
    "Plan",
    "Regions",
    "RemoteClient",
    "RequestRefused",
    "Resample",
    "ResultReplaced",
    "Rolling",
    "SourceChanged",
    "StoreFailed",
    "UnknownName",
    "UnsupportedArgument",
    "align",
    "apply",
    "apply_ufunc",
    "broadcast",
    "climate",
    "combine_by_coords",
    "combine_nested",
    "concat",
    "connect",
    "corr",
    "cov",
    "delete",
    "dot",
    "full_like",
    "function",
    "merge",
    "ones_like",
    "open",
    "open_dataarray",
    "open_dataset",
    "open_mfdataset",
    "open_zarr",
    "polyval",
    "share",
    "source",
    "where",
    "zeros_like",
]

mark_entries(globals())
