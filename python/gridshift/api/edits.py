"""`to_zarr` into a part of a store that exists."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import xarray as xr

from gridshift import stores
from gridshift.edit.placement import Edit
from gridshift.edit.write import NewData, Target, write
from gridshift.engine.clusters import Cluster
from gridshift.errors import RequestRefused
from gridshift.locations import Location
from gridshift.result.store import StoredResult, planned_objects
from gridshift.result.temporary import temporary_store


def edit_store(
    lazy: Any,
    store: Location,
    edit: Edit,
    options: Mapping[str, Any],
    cluster: Cluster,
    **running: Any,
) -> xr.Dataset:
    """Puts the result of the Computation `lazy` into `store`. See `to_zarr`."""
    target = Target.open(stores.register(store, options.get("storage_options")).rstrip("/"))
    if target.store is None and edit.may_create():
        created: xr.Dataset = lazy.to_zarr(store, cluster=cluster, **running, **options)
        return created
    if (options.get("zarr_format") or target.zarr_format) != target.zarr_format:
        raise RequestRefused(f"{target.location} has zarr_format={target.zarr_format}")
    options = {**options, "zarr_format": target.zarr_format, "consolidated": None}
    plan, _ = lazy._split(options)
    planned, _ = planned_objects(lazy._source, plan)
    if len(StoredResult.groups(planned)) > 1:
        raise RequestRefused("a result that needs several groups cannot go into another store")
    requested = {str(name) for part in lazy._describe().parts.values() for name in part.data_vars}
    with temporary_store(_folder_beside(target.location), cluster) as result:

        def compute() -> str:
            lazy._start(result, cluster, dict(options), running["trace"]).wait(running["progress"])
            return result

        return write(edit, NewData(lazy._source + plan, requested, planned, compute), target)


def _folder_beside(location: str) -> str:
    """The folder that holds `location`. A store that is a whole bucket has none but itself."""
    parent = location.rpartition("/")[0]
    return location if parent.endswith(":/") else parent or "/"
