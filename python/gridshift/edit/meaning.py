"""Whether an array of the new data means the same as the store's array of that name.

An attribute that both have must be equal, unless it is known to say nothing about the values. One
that only either has contradicts nothing (journal 2311). But both must state their `units`, which
any step that may change them drops (journal 3880).
"""

from __future__ import annotations

import math
import re
from collections.abc import Collection, Hashable, Iterator, Mapping
from typing import Any

import xarray as xr

from gridshift.api.units import units_in
from gridshift.edit.coding import CODING_KEYS, are_equal, comparable
from gridshift.edit.links import LABELS, LINKS, all_linked
from gridshift.edit.opened import Opened
from gridshift.errors import RequestRefused

CHECKED_ELSEWHERE = {*CODING_KEYS, *LINKS, "ancillary_variables", "coordinates"} - {"units"}
"""Values are converted to the store's coding, and the arrays that are named are compared."""
_DESCRIPTIVE = re.compile(
    r"""
    _.* | .*(long|short|var|cf)_?name | name | title | summary | keywords | notes? | axis
    | (.*_)?(history|comments?|description|desc|source|references|institution|contact|author)(_.*)?
    | (.*_)?(licen[cs]e|version|files?|filename|path|url|doi|uuid|checksum|chunk(size)?s)(_.*)?
    | (.*_)?(creat(ed|ion|or)|modified|process(ed|ing)|generated|date|updated?|timestamp)(_.*)?
    | reference | tracking_id | original_.* | time_coverage_(start|end|duration)
    | (start|end|begin|stop)_?time | time_(start|end|origin)
    | (actual|data|display|colorbar|unpacked_valid)_?(range|min|max).* | v?(min|max)(imum)?
    | fmissing_value | GeoTransform
    | GRIB_(?!(paramId|units|stepType|typeOfLevel|level|gridType|uvRelativeToGrid)$).*
    """,
    re.VERBOSE | re.IGNORECASE,
)
"""Names, provenance, and summaries of one file's values or extent."""
_CELL_METHOD = re.compile(r"((?:[^\s:()]+:\s*)+)((?:\([^)]*\)|[^\s:()]+(?![^\s(])|\s+)*)")
"""One entry of `cell_methods`: its dimensions, and its method with any remarks."""
_REPEATABLE_METHODS = ("mean", "sum", "minimum", "maximum")
_MAX_COMPARED_ELEMENTS = 1 << 24


def check_attributes(name: str, new: xr.Variable, old: xr.Variable) -> None:
    """Refuses attributes of `new` that contradict those of `old`."""
    common = new.attrs.keys() & old.attrs.keys()
    # Libraries word one projection differently. Its parameters are then attributes of their own.
    wordings = {"crs_wkt", "spatial_ref"} if "grid_mapping_name" in common else set()
    for key in sorted(common - CHECKED_ELSEWHERE - wordings):
        ours, theirs = new.attrs[key], old.attrs[key]
        if are_equal(ours, theirs) or _DESCRIPTIVE.fullmatch(key):
            continue
        if key == "units" and _angle(ours) != _angle(theirs):
            raise RequestRefused(
                f"{name} is in {ours!r}, and in the store it is in {theirs!r}\n"
                "  Convert it. If both mean the same, give it the store's units with assign_attrs."
            )
        if key != "units" and not (key == "cell_methods" and _is_same_statistic(ours, theirs)):
            raise RequestRefused(
                f"{name} has the {key} {ours!r}, and in the store it has {theirs!r}\n"
                "  Write it under another name or to another store. If both mean the same, give it "
                "the store's with assign_attrs."
            )


def check_units_are_stated(
    written: Collection[str],
    requested: Collection[str],
    region: Mapping[Hashable, slice],
    new: Opened,
    old: Opened,
    is_computed: bool,
) -> None:
    """Refuses the `written` arrays unless both sides say what their numbers measure.

    One that only accompanies the `requested` variables, as a coordinate does, may have no units on
    either side, since no arithmetic has dropped them.

    Booleans and text measure nothing, and bounds have the units of their coordinate. A variable
    that lacks a dimension of which the `region` is only a part, as a mask lacks time, may also keep
    its values. That shows only once `new` `is_computed`.
    """
    sizes = old.stored.sizes
    in_part = {dim for dim in sizes.keys() & region if region[dim] != slice(0, sizes[dim])}
    for name in sorted({*written} - all_linked(old.stored, LABELS)):
        kinds = {side.decoded[name].dtype.kind for side in (new, old)}
        ours, theirs = (units_in(side.stored[name].attrs) for side in (new, old))
        if (ours and theirs) or kinds == {"b"} or kinds.isdisjoint("biuf"):
            continue
        if not (name in requested or ours or theirs):
            continue
        pair = new.decoded.variables[name], old.decoded.variables[name]
        is_stored = all(region[dim].stop <= sizes[dim] for dim in pair[0].dims)
        is_static = is_stored and not in_part.issubset(pair[0].dims)
        if is_static and (not is_computed or has_same_values(*pair, region)):
            continue
        stated = [f"is in {units!r}" if units else "has no units" for units in (ours, theirs)]
        raise RequestRefused(
            f"{name} {stated[0]}, and in the store it {stated[1]}, so the two may not fit. "
            "Nothing was written\n  If they are in the same units, pass same_units=True. "
            "Arithmetic and functions drop units, and assign_attrs(units=...) states them."
        )


def _angle(units: object) -> str:
    """`units`, with one spelling for all that CF has of degrees north and east."""
    return re.sub(r"^degrees?[_ ]?(north|east|N|E)?$", "degrees", str(units))


def _is_same_statistic(ours: object, theirs: object) -> bool:
    """Whether two `cell_methods` agree along each dimension that the store's name."""
    new, old = _methods_by_dimension(str(ours)), _methods_by_dimension(str(theirs))
    if not (new and old):
        return str(ours).startswith(str(theirs))
    return all(new.get(dim) == methods for dim, methods in old.items())


def _methods_by_dimension(cell_methods: str) -> dict[str, list[str]]:
    """A maximum of maxima counts as one maximum, and so does a mean, a sum or a minimum."""
    methods: dict[str, list[str]] = {}
    for dims, text in _CELL_METHOD.findall(cell_methods):
        method = " ".join(text.split())
        for dim in dims.replace(":", " ").split():
            applied = methods.setdefault(dim, [])
            last = applied[-1].partition(" (")[0] if applied else None
            if method != last or method not in _REPEATABLE_METHODS:
                applied.append(method)
    return methods


def has_same_values(new: xr.Variable, old: xr.Variable, region: Mapping[Hashable, slice]) -> bool:
    """Whether `new` equals the `region` of `old`."""
    new, old = new.to_base_variable(), old.to_base_variable().isel(region, missing_dims="ignore")
    blocks: list[dict[Hashable, slice]] = [{}]
    if old.size > _MAX_COMPARED_ELEMENTS:
        step = max(1, _MAX_COMPARED_ELEMENTS // math.prod(old.shape[1:]))
        blocks = [{old.dims[0]: slice(at, at + step)} for at in range(0, old.shape[0], step)]
    pairs: Iterator[tuple[Any, Any]] = (
        comparable(new[block].compute().transpose(*old.dims), old[block]) for block in blocks
    )
    return all(ours.equals(theirs) for ours, theirs in pairs)
