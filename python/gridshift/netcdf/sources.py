"""Tells another model from another year, or from a longer copy, of one source (journal 931).

Two sources that both have all of a period must have the same values in it. A sample is compared.
"""

from __future__ import annotations

import json
import tempfile
from collections.abc import Iterable, Mapping
from typing import Any
from urllib.parse import urlsplit

import numpy as np
import xarray as xr

from gridshift import engine
from gridshift.errors import GridshiftError
from gridshift.netcdf.trailer import Method
from gridshift.result.store import StoredResult, planned_objects
from gridshift.stores import Address

_SAMPLE_STEPS = 8
_TOLERANCE = 1e-3
"""How much two copies may differ besides their packing, as a share of the sample's range."""


class Sources:
    """The sources that a request scans."""

    def __init__(self, source: str, scans: Iterable[tuple[str, list[str]]], time: str) -> None:
        self._source, self._scans, self._time = source, list(scans), time
        self._planned: dict[str, xr.Dataset] = {}
        self._same: set[int] = set()
        """The scans that agree with one file. The other files were compared with that one."""

    def other_than_in(self, theirs: Method) -> str | None:
        """A source of `theirs` that has other values in their period than ours has, if any."""
        for number, ((ours, variables), (other, _)) in enumerate(
            zip(self._scans, theirs.scans, strict=False)
        ):
            is_new = ours != other and number not in self._same
            if not (is_new and theirs.period[:1].isdecimal() and _may_read(other, ours)):
                continue
            try:
                is_same = self._have_same_values((ours, other), variables, theirs.period)
            except GridshiftError:  # The earlier source may have been moved or removed.
                continue
            if is_same is False:
                return other
            self._same.update([number] if is_same else [])
        return None

    def _have_same_values(
        self, pair: tuple[str, str], variables: list[str], period: str
    ) -> bool | None:
        """None unless the first source has all the times that the second has in `period`."""
        if not len(times := self._times(pair[0], variables, period)):
            return None
        wanted = self._times(pair[1], variables, period)
        if not len(wanted) or type(wanted[0]) is not type(times[0]) or any(~wanted.isin(times)):
            return None
        ours, theirs = (self._template(own, variables) for own in pair)
        names = (it for it in ours.data_vars if it in theirs and self._time in ours[it].dims)
        if (name := max(names, key=lambda it: ours[it].ndim, default=None)) is None:
            return None
        if (boxes := _common_row(ours[name], theirs[name], self._time)) is None:
            return False
        samples = []
        for source, template, box in zip(pair, (ours, theirs), boxes, strict=True):
            (found,) = np.nonzero(template.indexes[self._time].isin(wanted[len(wanted) // 2 :]))
            box[self._time] = found[:_SAMPLE_STEPS]
            samples.append(self._read(source, str(name), box).transpose(*ours[name].dims))
        return _are_close(*samples)

    def _times(self, source: str, variables: list[str], period: str) -> Any:
        index: Any = self._template(source, variables).indexes.get(self._time)
        if not hasattr(index, "year"):
            return []
        year, *month = map(int, period.split("-"))
        return index[(index.year == year) & (index.month == month[0] if month else True)]

    def _template(self, source: str, variables: list[str]) -> xr.Dataset:
        if (key := f"{source} {variables}") not in self._planned:
            objects, _ = planned_objects(self._address(source), _plan(variables, {}))
            self._planned[key] = xr.open_dataset(StoredResult.groups(objects)[""])
        return self._planned[key]

    def _read(self, source: str, name: str, box: Mapping[str, np.ndarray]) -> xr.DataArray:
        """The variable `name` at the positions in `box`."""
        hull = {dim: (int(at.min()), int(at.max()) + 1) for dim, at in box.items()}
        with tempfile.TemporaryDirectory(prefix="gridshift-") as folder:
            dest, plan = f"{folder}/sample", _plan([name], hull)
            engine.call("run", self._address(source), dest, "--nodes=1", plan=plan)
            sample = xr.open_dataset(StoredResult.groups(dest)[""])[name].load()
        return sample.isel({dim: at - at.min() for dim, at in box.items()})

    def _address(self, source: str) -> str:
        return Address.of(source, [self._source])


def _may_read(other: str, ours: str) -> bool:
    """Anybody may have written the name `other`, so no further server is asked."""
    is_local = other.startswith(("/", "file://", "synth://"))
    return is_local or urlsplit(other)[:2] == urlsplit(ours)[:2]


def _plan(variables: list[str], ranges: Mapping[str, tuple[int, int]]) -> str:
    operators: list[dict[str, Any]] = [{"op": "scan", "variables": variables}]
    for at, (dim, indices) in enumerate(ranges.items()):
        operators.append({"op": "select", "input": at, "dim": dim, "by": {"indices": indices}})
    write = {"op": "write", "outputs": [{"input": len(ranges)}], "layout": "rectilinear"}
    return json.dumps({"version": 2, "operators": [*operators, write]})


def _common_row(
    first: xr.DataArray, second: xr.DataArray, time: str
) -> tuple[dict[str, np.ndarray], dict[str, np.ndarray]] | None:
    """The positions in each of a row of cells in the middle. None if they share no cell."""
    if set(first.dims) != set(second.dims):
        return None
    boxes: tuple[dict[str, np.ndarray], dict[str, np.ndarray]] = ({}, {})
    dims = [str(dim) for dim in first.dims if dim != time]
    for dim in dims:
        labels = [own[dim].values for own in (first, second)]
        if labels[0].dtype.kind in "fiu" and labels[1].dtype.kind in "fiu":
            labels = [own.astype("f4") for own in labels]
        _, *common = np.intersect1d(labels[0], labels[1], return_indices=True)
        if not common[0].size:
            return None
        for box, at in zip(boxes, common, strict=True):
            box[dim] = at if dim == dims[-1] else at[[at.size // 2]]
    return boxes


def _are_close(first: xr.DataArray, second: xr.DataArray) -> bool:
    if first.shape != second.shape or not {first.dtype.kind, second.dtype.kind} <= set("fiu"):
        return True
    values = np.array([first, second], "f8")
    finite = values[np.isfinite(values)]
    packing = sum(abs(own.encoding.get("scale_factor", 0)) for own in (first, second))
    tolerance = packing + (_TOLERANCE * np.ptp(finite) if finite.size else 0)
    return bool(np.allclose(values[0], values[1], rtol=1e-6, atol=tolerance, equal_nan=True))
