"""Has the planner look for missing files among those that are opened one by one (journal 3525)."""

from __future__ import annotations

import functools
import hashlib
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import xarray as xr

from gridshift.api.dataset import Dataset, Lazy
from gridshift.api.logical_plan import Node, with_all_inputs
from gridshift.api.time_axis import has_dates


def name_as_one_set(files: Sequence[Any], parts: Sequence[Any], dims: Sequence[Any] | None) -> None:
    """Marks the scans of `files` in the `parts` that were just made of them, if those are joined
    along their dates. They are joined along `dims`, or along any dimension if that is None.

    A variable that only some have is padded, as in xarray. One that each part has reduced over
    time holds no series any more.
    """
    if not all(isinstance(own, Lazy) for own in (*files, *parts)):
        return
    times = {
        dim for dim, labels in _labels(files[0], dims) if labels is not None and has_dates(labels)
    }
    scans = with_all_inputs(own.node for file in files for own in file._variables.values())
    opened = {id(scan.opened) for scan in scans if scan.opened}
    name_of_set = hashlib.sha256(repr([str(file._source) for file in files]).encode()).hexdigest()

    @functools.cache
    def marked(node: Node) -> Node:
        if id(node.opened) in opened:
            return replace(node, fields={**node.fields, "file_set": name_of_set[:16]})
        return replace(node, inputs=tuple(map(marked, node.inputs))) if node.inputs else node

    in_all = set.intersection(*(set(part._variables) for part in parts))
    for part in parts if times else ():
        part._variables = part._variables | {
            name: replace(own, node=marked(own.node))
            for name, own in part._variables.items()
            if name in in_all and not _reduces(own.node, times)
        }


def is_unlabelled_time(file: Any, dim: Any) -> bool:
    """Whether `dim` is the time of `file` by its name alone, as WRF's `Time` is."""
    is_time = isinstance(dim, str) and dim.lower() == "time" and isinstance(file, Lazy)
    return is_time and any(labels is None for _, labels in _labels(file, [dim]))


def _labels(file: Any, dims: Sequence[Any] | None) -> Iterator[tuple[str, xr.DataArray | None]]:
    """Each of `dims` that `file` has, or each of its own, with its labels if it has any."""
    having = {dim: name for name, own in file._variables.items() for dim in own.dims}
    for dim, name in having.items():
        if dims is None or any(isinstance(wanted, str) and wanted == dim for wanted in dims):
            coords = (file[name] if isinstance(file, Dataset) else file).coords
            yield dim, coords[dim] if dim in coords else None  # noqa: SIM401 (`get` numbers them)


def _reduces(node: Node, dims: set[str]) -> bool:
    """Whether `node` rests on a user's function, or on a statistic over all of one of `dims`."""
    return any(
        own.op == "function"
        or (own.op == "aggregate" and not own.fields.get("grouping") and _is_over(own, dims))
        for own in with_all_inputs([node])
    )


def _is_over(aggregate: Node, dims: set[str]) -> bool:
    return not dims.isdisjoint(aggregate.fields.get("over") or dims)
