"""What xarray knows of a coordinate, and the engine's numbers do not say (journal 2356).

The node that brings a coordinate into the graph has a note of it. That is one of the constants
here, a type of NumPy such as "datetime64[us]", or a calendar of cftime after `_CFTIME`.
"""

from __future__ import annotations

from collections.abc import Collection, Hashable, Mapping
from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np

from gridshift.api.logical_plan import Node
from gridshift.plain import AnyVariable

if TYPE_CHECKING:  # `--regrid` starts without xarray (journal 2021).
    import xarray as xr

TEXT_WITH_GAPS = "text with gaps"
"""Text among which there is NaN. The engine, like any file, has empty text in its place."""
RECOMPUTED = "recomputed"
"""Numbers that the user has replaced without changing their `units`, which may thus be untrue."""
PACKED = "packed"
"""Numbers that have a `scale_factor` or an `add_offset`, which the engine does not store."""
_CFTIME = "cftime "
_GREGORIAN = {_CFTIME + calendar for calendar in ("standard", "proleptic_gregorian")}
_MICROSECONDS = "microseconds since 1970-01-01"


def note_for(values: np.ndarray) -> str | None:
    """What storing these labels would lose."""
    if values.dtype.kind == "M":
        return values.dtype.name
    if values.dtype.kind != "O" or not values.size:
        return None
    if calendar := getattr(values.flat[0], "calendar", None):
        return f"{_CFTIME}{calendar}"
    others = [label for label in values.flat if not isinstance(label, str | bytes)]
    are_gaps = all(isinstance(label, float) and np.isnan(label) for label in others)
    return TEXT_WITH_GAPS if others and are_gaps else None


def cftime_note(calendar: str) -> str:
    """The note of dates of cftime in this `calendar`."""
    return _CFTIME + calendar.lower()


def notes_for(coordinates: Mapping[Hashable, AnyVariable]) -> dict[str, str]:
    each = {str(name): note_for(np.asarray(labels.values)) for name, labels in coordinates.items()}
    for name, labels in coordinates.items():
        if (labels.attrs.get("scale_factor", 1), labels.attrs.get("add_offset", 0)) != (1, 0):
            each[str(name)] = PACKED
    return {name: note for name, note in each.items() if note}


def noted(node: Node, notes: Mapping[str, str]) -> Node:
    """`node`, with these `notes` of its coordinates."""
    return replace(node, label_notes={**node.label_notes, **notes}) if notes else node


def _giver_of(node: Node, name: str) -> tuple[Node, str]:
    """The node from which `node` has its coordinate `name`, and the name that it has there."""
    pending, seen, scans = [(node, name)], set(), []
    while pending:
        if (place := pending.pop()) in seen:
            continue
        seen.add(place)
        current, known_as = place
        if known_as in current.label_notes or known_as in current.fields.get("coordinates", ()):
            return place
        if current.opened:
            if known_as in current.opened.variables[current.fields["variables"][0]]["dims"]:
                return place
            scans.append(place)  # Only the engine knows which auxiliary coordinates a scan has.
        pending += reversed(earlier_places(current, known_as))
    return scans[0] if scans else (node, name)


def earlier_places(node: Node, name: str) -> list[tuple[Node, str]]:
    """The inputs from which `node` may have its coordinate `name`, in xarray's order."""
    fields, inputs = node.fields, list(node.inputs)
    match fields.get("change"):
        case {"assign": names}:
            inputs = [inputs[name in names]]
        case {"drop": names} if name in names:
            inputs = []
        case {"rename": names}:
            name = next((old for old, new in names.items() if new == name), name)
    is_grouped = fields.get("grouping") or fields.get("blocks")
    if node.op in ("aggregate", "dot") and name in fields["over"] and not is_grouped:
        inputs = []
    return [(inputs[at], name) for at in fields.get("order") or range(len(inputs))]


def note_of(node: Node, name: str) -> str | None:
    """The note of the coordinate `name` of `node`."""
    giver, known_as = _giver_of(node, name)
    return giver.label_notes.get(known_as)


def with_noted_labels(result: xr.Dataset, node: Node, distant: Collection[str]) -> xr.Dataset:
    """The decoded `result` of `node`, with its labels as they were given.

    The `distant` coordinates of sources have dates of cftime, and so has any part of them.
    """
    notes = {}
    for name, labels in result.coords.variables.items():
        if labels.dtype.kind in "MOTU":
            giver, known_as = _giver_of(node, str(name))
            source = giver.fields.get("source")
            if known_as in giver.label_notes:
                notes[str(name)] = giver.label_notes[known_as]
            elif giver.opened and (f"{source}/{known_as}" if source else known_as) in distant:
                notes[str(name)] = cftime_note(labels.encoding.get("calendar", "standard"))
    return as_noted(result, notes)


def as_noted(result: xr.Dataset, notes: Mapping[str, str]) -> xr.Dataset:
    """The decoded `result`, with its labels as these `notes` say."""
    for name, labels in result.coords.variables.items():
        if note := notes.get(str(name)):
            if note == TEXT_WITH_GAPS:
                values = labels.values.astype(object)
                values[values == ""] = np.nan
            elif note not in (RECOMPUTED, PACKED) and note_for(labels.values) not in (None, note):
                values = as_dates(labels.values, note)
            else:
                continue
            described = (labels.dims, values, labels.attrs, labels.encoding)
            result = result.assign_coords({name: described})
    return result


def common_date_type(*labels: np.ndarray) -> str | None:
    """The type of cftime that all `labels` must get, if some have NumPy's for the same calendar."""
    types = [note_for(values) or "" for values in labels]
    is_mixed = any(values.dtype.kind == "M" for values in labels)
    return next((own for own in types if own in _GREGORIAN), None) if is_mixed else None


def as_dates(dates: np.ndarray, date_type: str) -> np.ndarray:
    """The same `dates` in another type, if it holds them: cftime lacks NaT, and ns end in 2262."""
    import cftime

    if not date_type.startswith(_CFTIME):
        if dates.dtype.kind != "M":
            dates = np.asarray(cftime.date2num(dates, _MICROSECONDS)).astype("datetime64[us]")
        microseconds = dates[~np.isnat(dates)].astype("datetime64[us]").astype("int64")
        is_too_fine = date_type == "datetime64[ns]" and (abs(microseconds) > 2**63 // 1000).any()
        return dates if is_too_fine else dates.astype(date_type)
    if dates.dtype.kind != "M" or np.isnat(dates).any():
        return dates
    numbers = dates.astype("datetime64[us]").astype("int64")
    return np.asarray(cftime.num2date(numbers, _MICROSECONDS, date_type.removeprefix(_CFTIME)))
