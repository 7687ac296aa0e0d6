"""xarray's arrays and coordinates as literals, whose values are written out in the plan."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import itertools
import zlib
from collections.abc import Callable, Collection, Hashable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np

from gridshift.api import label_notes
from gridshift.api.logical_plan import Node
from gridshift.api.variable import DUMMY_DIM, Variable
from gridshift.boundary import warn
from gridshift.bounds import Bounds
from gridshift.errors import RequestRefused
from gridshift.plain import AnyVariable, PlainVariable

if TYPE_CHECKING:  # `--regrid` starts without xarray (journal 2021).
    import xarray as xr

LITERAL_NAME = "values"
"""What the engine calls the array of a literal."""
_MAX_NANOSECOND_SPAN = np.timedelta64(100_000, "D")
"""xarray subtracts dates in their own type, which for nanoseconds overflows after 292 years."""
_MAX_ELEMENTS = 1 << 21
MAX_PLANNED_ELEMENTS = 1 << 18
"""A coordinate of more numbers than this is kept out of the plan, where that is possible."""
_MAX_TEXT_BYTES = 5 << 20
_MAX_SENT_BYTES = 128 << 10
"""Larger values are attached: they are stored with the job, and not sent in its request."""
_ATTACHED_CHUNK_BYTES = 512 << 10
_MAP_CELLS = 1 << 14
"""Up to so many maps of at least this size get chunks of their own, which fit any source's."""
_ABOUT_STORED_VALUES = {
    *("_FillValue", "missing_value", "scale_factor", "add_offset"),
    *("actual_range", "valid_range", "valid_min", "valid_max"),
}
"""The attributes that need not hold for labels that are sent."""
_TYPES = frozenset(
    [*(f"{kind}int{bits}" for kind in ("", "u") for bits in (8, 16, 32, 64)), "bool"]
) | {"float16", "float32", "float64"}


def literal(array: xr.DataArray, may_be_old_result: bool = False) -> Variable:
    """`array` as a variable that belongs to no source. The plan holds it, with its labels."""
    from gridshift.api.cuts import CUTS
    from gridshift.api.old_results import check_is_not_old
    from gridshift.api.origins import Origin

    if not may_be_old_result:
        check_is_not_old(array)
    described = f"the xarray operand {array.name!r}" if array.name else "an xarray operand"
    if array.dtype.name not in _TYPES or not array.size:
        raise RequestRefused(f"{described} must hold numbers, not {array.size} of {array.dtype}")
    advice = "Drop its large coordinates, or store it and read that with gridshift.source."
    # Reading the values hides their files. Beside another array, an operand's chunks do not count.
    origin = replace(Origin.of(array), chunks={}).about_to_be_read()
    variable = _literal(array.variable, array.coords.variables, described, advice)
    how, is_finite = str(array.attrs.get("cell_methods", "")), not np.isinf(array.values).any()
    node = origin.noted_on(replace(variable.node, cell_methods=how, is_finite=is_finite))
    if array.ndim == 1 and (cuts := array.encoding.get(CUTS)):
        node = replace(node, fields={**node.fields, "cuts": cuts})
    return replace(variable, node=node).squeezed([DUMMY_DIM])


def scalar(array: xr.DataArray) -> Variable:
    """`array`, which has no dimensions, as a variable that has its attributes."""
    attributes = {key: value for key, value in array.attrs.items() if isinstance(value, str)}
    variable = literal(array.reset_coords(drop=True), may_be_old_result=True)  # `source` checks.
    return variable.with_quantity(None, attributes)


def list_of(numbers: np.ndarray, dims: tuple[str, ...] = ("entry",)) -> Variable:
    """A literal without labels."""
    return _literal(PlainVariable(dims, numbers), {}, "", "")


def without_coordinates_of(template: Callable[[], Any], operand: Any) -> Any:
    """The xarray object `operand`, without the large or auxiliary coordinates of `template()`."""

    def is_known(name: Hashable) -> bool:
        ours, theirs = operand.coords.variables[name], template().coords.variables.get(name)
        with contextlib.suppress(TypeError):  # Such as dates of two calendars.
            return theirs is not None and bool(ours.equals(theirs))
        return False

    others = operand.coords.keys() - operand.dims
    return operand.drop_vars([*filter(is_known, [*others, *large_indexes_of(operand)])])


def large_indexes_of(operand: Any) -> list[Hashable]:
    """The dimensions of `operand` with so many labels that it meets a lazy array by position."""
    return [dim for dim in operand.indexes if operand.sizes.get(dim, 0) > MAX_PLANNED_ELEMENTS]


def holding(name: str, coordinate: AnyVariable, bounds: Bounds | None = None) -> Variable:
    """A literal whose only purpose is its `coordinate`, with any `bounds` of that."""
    dates = (coordinate.values, bounds.pairs) if bounds else ()
    if len({label_notes.note_for(own) for own in dates if own.dtype.kind == "O"}) > 1:
        bounds = None  # They were left behind in another calendar.
    if bounds and bounds.pairs.size <= _MAX_ELEMENTS:
        return _holding_bounds(name, coordinate, bounds)
    if bounds:
        warn(f"leaving out {bounds.name!r}: it is too large to be sent")
    zeros = PlainVariable(coordinate.dims, np.broadcast_to(False, coordinate.shape))
    advice = "Assign it to the result."
    return _literal(zeros, {name: coordinate}, f"the coordinate {name}", advice).squeezed(
        [DUMMY_DIM]
    )


def _holding_bounds(name: str, coordinate: AnyVariable, bounds: Bounds) -> Variable:
    labels, pairs, of_both = coordinate.values, bounds.pairs, dict[str, Any]()
    if not bounds.are_numbers:  # CF gives dates and their bounds the same units.
        check_labels_are_alike(coordinate)
        if date_type := label_notes.common_date_type(labels, pairs):
            labels, pairs = (label_notes.as_dates(own, date_type) for own in (labels, pairs))
        together = np.column_stack([labels.ravel(), pairs])
        numbers, of_both = _encoded(
            name, PlainVariable((name,), together.ravel(), {}, coordinate.encoding)
        )
        labels, pairs = np.hsplit(numbers.reshape(-1, 3), [1])
    dims, shape = (*coordinate.dims, bounds.side_dim), (*coordinate.shape, 2)
    attributes = {**coordinate.attrs, **of_both, "bounds": bounds.name}
    both: dict[Hashable, AnyVariable] = {
        name: PlainVariable(coordinate.dims, labels.reshape(coordinate.shape), attributes),
        bounds.name: PlainVariable(dims, pairs.reshape(shape), of_both),
    }
    zeros = PlainVariable(dims, np.broadcast_to(False, shape))
    holder = _literal(zeros, both, bounds.name, "Leave it out with drop_vars.")
    node = label_notes.noted(holder.node, label_notes.notes_for({name: coordinate}))
    return replace(holder, node=node, dims=holder.dims[:-1])  # No array needs the sides to take it.


def _literal(
    values: AnyVariable, coordinates: Mapping[Hashable, AnyVariable], described: str, advice: str
) -> Variable:
    """The literal of `values`. If they have no dimension, it has `DUMMY_DIM`."""
    too_large = RequestRefused(f"{described} is too large to be sent with the request\n  {advice}")
    if any(coordinate.size > _MAX_ELEMENTS for coordinate in coordinates.values()):
        raise too_large
    for name, coordinate in coordinates.items():
        check_are_plain(name, coordinate)
    if values.nbytes > _MAX_SENT_BYTES:
        indexes = enumerate(map(coordinates.get, values.dims))
        dated = [axis for axis, labels in indexes if labels is not None and _has_dates(labels)]
        numbers, data = _attached(values.values, dated)
    else:
        numbers, data = _numbers(values.values, {}), []
    labels = {str(name): _labels(name, coordinate) for name, coordinate in coordinates.items()}
    arrays = (array["numbers"] for array in (numbers, *labels.values()) if "numbers" in array)
    if any(len(array["data"]) > _MAX_TEXT_BYTES for array in arrays):
        raise too_large
    dims = tuple(map(str, values.dims)) or (DUMMY_DIM,)
    auxiliary = {str(name): it.dims for name, it in coordinates.items() if it.dims != (name,)}
    fields = {"dims": dims, "shape": values.shape or (1,), "values": numbers, "coordinates": labels}
    node = Node("literal", {**fields, "coordinate_dims": auxiliary or None}, attachments=data)
    node = label_notes.noted(node, label_notes.notes_for(coordinates))
    return Variable("", node, LITERAL_NAME, dims, values.dtype == bool)


def _has_dates(coordinate: AnyVariable) -> bool:
    return coordinate.dtype.kind == "M" or hasattr(coordinate.values.flat[0], "calendar")


def check_are_plain(name: Hashable, coordinate: AnyVariable) -> None:
    """Refuses the labels that only pandas has: dates with a time zone, tuples and intervals."""
    if getattr(coordinate.dtype, "tz", None):
        raise RequestRefused(
            f"the labels of {name} have a time zone\n"
            "  Remove it with the index's tz_convert(None) for UTC, or tz_localize(None)."
        )
    first = coordinate.values.flat[0] if coordinate.dtype.kind == "O" and coordinate.size else None
    if isinstance(first, tuple):
        raise RequestRefused(f"{name} is stacked\n  Use unstack or reset_index first.")
    if hasattr(first, "closed_left"):
        raise RequestRefused(f"the labels of {name} are intervals\n  Assign their middles first.")


def check_labels_are_alike(coordinate: AnyVariable) -> None:
    """Refuses labels that cannot be stored together, as joining two calendars gives."""
    if coordinate.dtype == object and len({type(label) for label in coordinate.values.flat}) > 1:
        raise RequestRefused(
            f"the labels of {coordinate.dims[0]} are of several calendars or types\n"
            "  Put the variables in the groups of a DataTree."
        )


def _labels(name: Hashable, coordinate: AnyVariable) -> dict[str, Any]:
    """Labels as the engine would find them in a source."""
    values = coordinate.values
    if label_notes.note_for(values) == label_notes.TEXT_WITH_GAPS:
        values = np.where(values == values, values, "")
    if all(isinstance(label, str | bytes) for label in values.flat):
        return {
            "text": [
                label.decode() if isinstance(label, bytes) else str(label) for label in values.flat
            ]
        }
    check_labels_are_alike(coordinate)
    attributes = {
        key: value if isinstance(value, str) else np.asarray(value).tolist()
        for key, value in coordinate.attrs.items()
        if isinstance(value, str) or (key not in _ABOUT_STORED_VALUES and _are_numbers(value))
    }
    if values.dtype.name in _TYPES:
        return _numbers(values, attributes)
    numbers, coding = _encoded(name, coordinate)
    return _numbers(numbers, attributes | coding)


def _are_numbers(value: Any) -> bool:
    """Whether an attribute's `value` is a number that JSON has, or a list of those."""
    each = value if isinstance(value, list | tuple | np.ndarray) and np.iterable(value) else [value]
    is_number = (isinstance(own, int | float | np.integer | np.floating) for own in each)
    return all(is_number) and bool(np.isfinite(np.asarray(each, float)).all())


def encodable(values: np.ndarray) -> np.ndarray:
    """`values`. Dates that are too far apart to be subtracted as nanoseconds get microseconds."""
    if values.dtype != "M8[ns]" or not values.size:
        return values
    coarse = values.astype("M8[us]")
    is_wide = np.fmax.reduce(coarse, None) - np.fmin.reduce(coarse, None) > _MAX_NANOSECOND_SPAN
    return coarse if is_wide and not (coarse < values).any() else values


def _encoded(name: Hashable, coordinate: AnyVariable) -> tuple[np.ndarray, dict[Any, Any]]:
    """Dates or durations as numbers, and the attributes that decode those."""
    import xarray as xr

    values = encodable(coordinate.values)
    encoded = xr.Variable(coordinate.dims, values)
    if values.dtype.kind == "m":
        # The engine knows durations only as the numbers that are stored.
        if "units" in coordinate.encoding:
            encoded.encoding["units"] = coordinate.encoding["units"]
        encoded = xr.coders.CFTimedeltaCoder().encode(encoded)
    encoded = xr.coders.CFDatetimeCoder().encode(encoded)
    if encoded.dtype.name not in _TYPES:
        raise RequestRefused(
            f"cannot use the labels of {name}, which are of type {values.dtype}\n"
            "  Labels must be numbers, dates or text."
        )
    return encoded.values, encoded.attrs


def _numbers(values: np.ndarray, attributes: dict[str, Any]) -> dict[str, Any]:
    values, attributes = _stored(values, attributes)
    data = base64.b64encode(_compressed(values)).decode()
    return {"numbers": {"dtype": values.dtype.name, "data": data, "attributes": attributes}}


def _attached(values: np.ndarray, time_axes: Collection[int]) -> tuple[dict[str, Any], list[bytes]]:
    """What the plan says of large `values`, and their compressed chunks.

    They are cut along time first, as most sources are. Other chunks would need a shuffle to meet.
    """
    values, attributes = _stored(values, {})
    shape, room = [*values.shape], _ATTACHED_CHUNK_BYTES // values.itemsize
    for axis in sorted(reversed(range(values.ndim)), key=lambda axis: axis in time_axes):
        shape[axis] = min(shape[axis], room)
        if (
            axis in time_axes
            and values.shape[axis] <= _MAP_CELLS <= values.size // values.shape[axis]
        ):
            shape[axis] = 1
        room //= shape[axis]
    cuts = (
        [slice(start, start + step) for start in range(0, length, step)]
        for length, step in zip(values.shape, shape, strict=True)
    )

    def with_hash(box: tuple[slice, ...]) -> tuple[bytes, str]:
        chunk = _compressed(values[box], 1)
        return chunk, hashlib.sha256(chunk).hexdigest()[:32]

    with ThreadPoolExecutor() as pool:
        chunks, hashes = zip(*pool.map(with_hash, itertools.product(*cuts)), strict=True)
    described = {"dtype": values.dtype.name, "chunks": shape, "attributes": attributes}
    return {"attached": described | {"hashes": [*hashes]}}, [*chunks]


def _stored(values: np.ndarray, attributes: dict[str, Any]) -> tuple[np.ndarray, dict[str, Any]]:
    if values.dtype == bool:
        return values.astype("int8"), attributes | {"dtype": "bool"}
    return values, attributes


def _compressed(values: np.ndarray, level: int = zlib.Z_DEFAULT_COMPRESSION) -> bytes:
    little_endian = np.ascontiguousarray(values, values.dtype.newbyteorder("<"))
    # Unlike `tobytes`, a copy lets other threads run.
    return zlib.compress(little_endian.reshape(-1, 1).view("uint8").T.copy().data, level)
