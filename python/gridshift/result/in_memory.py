"""A result that the engine has handed over whole, or only planned, presented to xarray."""

from __future__ import annotations

import base64
import json
import time
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr
import zarr
from zarr.storage import StorePath

from gridshift.boundary import warn
from gridshift.coordinate_chunks import coordinate_numbers
from gridshift.engine import Report
from gridshift.engine.progress import progress_bar
from gridshift.engine.resident import EngineEnded, ResidentEngine, asking
from gridshift.engine.status import JobStatus
from gridshift.errors import Failure, JobFailed
from gridshift.escape import escape
from gridshift.result.dates import CFTIME_FILL, CftimeDates
from gridshift.result.store import DATE_KEYS, attrs_of, is_written_by_job, store_of

DISTANT_DATES = "distant_dates"
"""The key in the root's encoding of the sources' indexes whose dates nanoseconds cannot hold."""
Groups = dict[str, xr.Dataset]
"""The root, whose name is empty, and each named group."""
_Values = tuple[list[str | None], np.ndarray]
"""An array as the engine has laid it out, with the dimension of each axis that has one."""


def computed(
    source: str,
    plan: str,
    attachments: Sequence[bytes],
    flags: Sequence[str],
    progress: bool | None = None,
) -> Groups | None:
    """The result of `plan`, from this machine's memory. None if it needs a job."""
    arrays: dict[tuple[str, str], _Values] = {}
    try:
        with asking(["compute", source, *flags], plan, attachments) as (engine, report):
            if "progress" in report:
                report = _follow(engine, report, progress)
            if "declined" in report:
                engine.close()  # Its threads may still wait for a store.
                if report["is_internal"]:
                    warn_of_internal_error(report["declined"])
                return None
            if failure := Failure.from_report(report.get("function_failed", {})):
                raise JobFailed.of(failure)
            parts = []
            for array in report["arrays"]:
                values = np.empty(array["shape"], array["dtype"])
                edges = np.cumsum(array["part_bytes"])[:-1]
                parts.append(np.split(values.reshape(-1).view(np.uint8), edges))
                arrays[array["group"], array["name"]] = array["dims"], values
            engine.read_into(list(zip(*parts, strict=True)))
    except EngineEnded:
        return None  # A job finds the input that crashes its readers.
    for warning in report["warnings"]:
        warn(escape(warning))
    return opened({key: base64.b64decode(text) for key, text in report["objects"].items()}, arrays)


def warn_of_internal_error(reason: str) -> None:
    """Says why a job has to do what this machine's memory should have done."""
    warn(escape(f"running a job, after an internal error: {reason}"))


def _follow(engine: ResidentEngine, report: Report, progress: bool | None) -> Report:
    """Shows the progress from `report` on, and returns the line after it."""
    began, fixed = time.monotonic(), {"limit": None, "bytes_planned": report["progress"][1]}
    before = report["progress"][0]
    with progress_bar(progress) as draw:
        while "progress" in report:
            done = report["progress"][0]
            now = {"wall_s": time.monotonic() - began, "bytes_read": done - before}
            draw(JobStatus.from_report(fixed | now | {"state": "running", "bytes_done": done}))
            report = engine.next_report()
        if "arrays" in report:
            draw(JobStatus.from_report(fixed | now | {"state": "committed"}))
    return report


def opened(
    objects: Mapping[str, bytes], arrays: Mapping[tuple[str, str], _Values] | None = None
) -> Groups:
    """The result with this metadata and these coordinates. Without `arrays`, its values are 0."""
    root = json.loads(objects["zarr.json"])
    nodes = {"": root} | root["consolidated_metadata"]["metadata"]
    groups: dict[str, dict[str, xr.Variable]] = {"": {}}
    for path, node in nodes.items():
        if node["node_type"] != "array":
            continue
        (group, _, name), dims = path.rpartition("/"), node.get("dimension_names", ())
        if not is_written_by_job(node):
            values = _coordinate(objects, path, node)
        elif arrays is None:
            values = np.broadcast_to(np.zeros((), node["data_type"]), node["shape"])
        else:
            values = _in_order(arrays[group, name], dims)
        groups.setdefault(group, {})[name] = _variable(dims, values, attrs_of(node))
    decoded = {name: _decoded(own, nodes[name]["attributes"]) for name, own in groups.items()}
    if listed := objects.get(f"__gridshift/{DISTANT_DATES}.json"):
        decoded[""].encoding[DISTANT_DATES] = json.loads(listed)
    return decoded


def _coordinate(objects: Mapping[str, bytes], path: str, node: dict[str, Any]) -> np.ndarray:
    if not str(node["data_type"]).startswith(("int", "uint", "float")):
        array = zarr.Array.from_dict(StorePath(store_of(objects), path), node)
        return np.asarray(array[...], array.dtype)
    return coordinate_numbers(node, lambda chunk: objects[f"{path}/{chunk}"])


def _in_order(laid_out: _Values, dims: Sequence[str]) -> np.ndarray:
    axes, values = laid_out
    named = [dim for dim in axes if dim is not None]
    values = values.squeeze(tuple(at for at, dim in enumerate(axes) if dim is None))
    return values.transpose([named.index(dim) for dim in dims])


def _variable(dims: Sequence[str], values: np.ndarray, attrs: dict[str, Any]) -> xr.Variable:
    """The undecoded variable. Only the dates that xarray could not decode are decoded here."""
    if CFTIME_FILL in attrs:
        encoding = {key: attrs.pop(key) for key in DATE_KEYS if key in attrs}
        dates = CftimeDates(values, encoding.pop(CFTIME_FILL), encoding)
        is_planned = not values.flags.writeable
        values = np.broadcast_to(np.zeros((), object), values.shape) if is_planned else dates[()]
    # Without their type in the encoding, xarray would make objects of strings.
    return xr.Variable(dims, values, attrs, {"dtype": values.dtype})


class _Group(xr.backends.AbstractDataStore):
    def __init__(self, variables: dict[str, xr.Variable], attrs: dict[str, Any]) -> None:
        self._variables, self._attrs = variables, attrs

    def get_variables(self) -> dict[str, xr.Variable]:
        return self._variables

    def get_attrs(self) -> dict[str, Any]:
        return self._attrs


def _decoded(variables: dict[str, xr.Variable], attrs: dict[str, Any]) -> xr.Dataset:
    return xr.open_dataset(_Group(variables, attrs), engine=xr.backends.StoreBackendEntrypoint)
