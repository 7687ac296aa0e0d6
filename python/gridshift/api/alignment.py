"""xarray's alignment: arrays get the same labels along the dimensions that they share."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api import cell_bounds, label_notes
from gridshift.api.cuts import noting_cuts
from gridshift.api.indexers import as_names
from gridshift.api.lineage import have_a_common_lineage
from gridshift.api.reindex import (
    DoubtfulLabels,
    Reindexing,
    check_dates_differ_by_more_than_rounding,
    check_stacked_cells,
)
from gridshift.api.units import are_different
from gridshift.errors import RequestRefused

_CONCURRENT_DESCRIPTIONS = 8
"""How many arrays the engine is asked about at once."""


def align(
    *objects: Any, join: Any = "inner", copy: bool = True, exclude: Any = (), fill_value: Any = None
) -> tuple[Any, ...]:
    """The lazy and xarray `objects`, with the same labels along each dimension.

    Parameters
    ----------
    join
        Which labels: those that all have ("inner"), that any has ("outer"), or those of the first
        ("left") or the last ("right"). "exact" refuses a difference, and "override" gives all the
        labels of the first, by position.
    exclude
        Dimensions that stay as they are.
    fill_value
        What an object gets for the labels that it lacks, in place of NaN.
    """
    aligned = with_common_labels(objects, join, exclude, fill_value)
    labels = {
        dim: template.coords.variables[dim]
        for template in reversed(templates_of([*filter(_is_array, aligned)]))
        for dim in template.dims
        if dim in template.indexes and dim not in as_names(exclude) and join != "override"
    }

    def labelled(array: Any) -> Any:
        """`array`, with the others' labels along the dimensions where it has none."""
        lacking = {dim: labels[dim] for dim in labels if dim in {*array.dims} - {*array.indexes}}
        return array.assign_coords(lacking) if lacking else array.copy(deep=False)

    return tuple(labelled(operand) if _is_array(operand) else operand for operand in aligned)


def with_common_labels(
    objects: Sequence[Any], join: Any, exclude: Any = (), fill_value: Any = None
) -> Sequence[Any]:
    """Like `align`, but an array without labels along a dimension gets none."""
    places = [at for at, operand in enumerate(objects) if _is_array(operand)]
    arrays = [objects[at] for at in places]
    if join != "override":
        check_stacked_cells(arrays, as_names(exclude))
    if not (dims := _doubtful_dims(arrays, as_names(exclude))):
        return objects
    arrays = with_one_date_type(arrays, dims)
    frames = [_labels_of(template, dims) for template in templates_of(arrays)]
    try:
        labels = xr.align(*frames, join=join)
    except (ValueError, TypeError) as error:
        raise RequestRefused(f"cannot align: {error}") from error
    if join != "override":
        check_differ_by_more_than_rounding(frames)
        check_have_same_units(arrays, dims)
    changed = {
        at: with_labels(array, frame, wanted, join, fill_value)
        for at, array, frame, wanted in zip(places, arrays, frames, labels, strict=True)
    }
    for at, array, wanted in zip(places, arrays, labels, strict=True):
        if join in ("outer", "left", "right") and isinstance(array, Reindexing):
            new = {dim: wanted.variables[dim] for dim in wanted.indexes if changed[at] is not array}
            if bounds := cell_bounds.known_to_others(array, arrays, new):
                changed[at] = changed[at]._with_coordinates(
                    {dim: new[dim] for dim in bounds}, bounds
                )
    for at, array, wanted in zip(places, arrays, labels, strict=True):
        if not isinstance(array, Reindexing) and join != "override":
            changed[at] = noting_cuts(changed[at], array, frames, wanted)
    return tuple(changed.get(at, operand) for at, operand in enumerate(objects))


def for_arithmetic(operands: Sequence[Any], join: str | None = None) -> Sequence[Any]:
    """`operands`, aligned as xarray's operators do. If that fails, the engine will say why."""
    join = join or xr.get_options()["arithmetic_join"]  # type: ignore[no-untyped-call]
    if join != "override":
        check_stacked_cells(operands)  # The engine does not know those of a concatenation.
    try:
        return with_common_labels(operands, join)
    except DoubtfulLabels:
        raise
    except ValueError:  # Also for dates that xarray cannot decode.
        return operands


def with_one_date_type(arrays: Sequence[Any], names: Collection[str]) -> list[Any]:
    """`arrays`, whose dates of one calendar have one type in each of the coordinates `names`.

    A run to 2300 has dates of cftime, and the historical run before it has NumPy's.
    """
    arrays, templates = list(arrays), templates_of(arrays)
    for name in names:
        labels = {at: own[name] for at, own in enumerate(templates) if name in own.coords}
        if date_type := label_notes.common_date_type(*map(np.asarray, labels.values())):
            for at in (at for at in labels if labels[at].dtype.kind == "M"):
                arrays[at] = _with_date_type(arrays[at], name, date_type)
    return arrays


def _with_date_type(array: Any, name: Any, date_type: str) -> Any:
    if isinstance(array, Reindexing):
        return array._noting({name: date_type})
    dates = label_notes.as_dates(array[name].values, date_type)
    return array.assign_coords({name: (array[name].dims, dates, array[name].attrs)})


def check_have_same_units(
    arrays: Sequence[Any], names: Collection[Any] | None = None, even_if_equal: bool = False
) -> None:
    """Refuses `arrays` whose coordinates `names`, by default their indexes, have other units.

    xarray would join the bare numbers. Where those are all equal, an attribute is merely wrong.
    """
    names = _doubtful_dims(arrays, ()) if names is None else names
    templates = templates_of(arrays) if names else []
    for name in names:
        labels = [
            template.coords.variables[name]
            for array, template in zip(arrays, templates, strict=True)
            if name in template.coords
            and "units" in template.coords.variables[name].attrs
            and not _is_recomputed(array, name)
        ]
        units = sorted({str(own.attrs["units"]) for own in labels})
        are_doubtful = even_if_equal or any(not np.array_equal(own, labels[0]) for own in labels)
        if are_doubtful and are_different(units):
            raise DoubtfulLabels(
                f"the labels of {name} have different units: {' and '.join(map(repr, units))}\n"
                "  Convert them with assign_coords, and give them the same units."
            )


def _is_recomputed(array: Any, name: str) -> bool:
    """Whether the coordinate `name` may have been converted, which leaves its old units."""
    if not isinstance(array, Reindexing):  # In xarray, arithmetic drops the encoding from a file.
        read = array.coords.variables.values()
        return any(labels.encoding for labels in read) and not array[name].encoding
    notes = (label_notes.note_of(variable.node, name) for variable in array._written.values())
    return label_notes.RECOMPUTED in notes


def templates_of(arrays: Sequence[Any]) -> list[Any]:
    """What each of the lazy and xarray `arrays` looks like."""

    def template(array: Any) -> Any:
        return array._template() if isinstance(array, Reindexing) else array

    if len(arrays) <= 2:
        return [*map(template, arrays)]
    with ThreadPoolExecutor(_CONCURRENT_DESCRIPTIONS) as threads:
        return [*threads.map(template, arrays)]


def with_labels(
    array: Any, present: xr.Dataset, wanted: xr.Dataset, join: Any, fill_value: Any
) -> Any:
    """`array`, which has the indexes of `present`, under those of `wanted`."""
    labels: dict[Any, Any] = {}
    for dim in (dim for dim in present.indexes if dim in wanted.indexes):
        if not present.indexes[dim].equals(wanted.indexes[dim]):
            labels[dim] = wanted.variables[dim]
        elif wanted[dim].dtype.kind in "iuf" and wanted[dim].dtype != present[dim].dtype:
            array = array.assign_coords({dim: wanted.variables[dim]})
        elif wanted[dim].dtype.kind == "M" and wanted[dim].dtype != present[dim].dtype:
            array = _with_date_type(array, dim, wanted[dim].dtype.name)
    if empty := [dim for dim in labels if not labels[dim].size]:
        raise RequestRefused(f"the arrays have no label of {empty[0]} in common")
    if not labels:
        return array
    if join == "override":
        return array.assign_coords(labels)
    return array.reindex(labels, **({} if fill_value is None else {"fill_value": fill_value}))


def check_differ_by_more_than_rounding(frames: Sequence[xr.Dataset]) -> None:
    """Refuses one grid in two precisions. xarray would keep the few labels that are equal in both,
    or interleave the two, and say nothing."""
    first: dict[Any, np.ndarray] = {}
    dates: dict[Any, Any] = {}
    of_type: dict[Any, dict[Any, np.ndarray]] = {}
    for dim, index in (pair for frame in frames for pair in frame.indexes.items()):
        if index.dtype.kind == "M" and not index.equals(dates.setdefault(dim, index)):
            check_dates_differ_by_more_than_rounding(dim, dates[dim], index)
        if index.dtype.kind != "f" or index.size < 2:
            continue
        ours, theirs = first.setdefault((dim, index.size), index.values), index.values
        if 0 < abs(ours - theirs).max() <= 1e-3 * abs(np.diff(ours)).min():
            raise RequestRefused(
                f"the labels of {dim} differ only by rounding\n"
                '  Give all the labels of the first, with join="override" or assign_coords.'
            )
        of_type.setdefault(dim, {})[theirs.dtype.name] = theirs
        if _overlap_once_rounded(**of_type[dim]):
            raise DoubtfulLabels(
                f"some labels of {dim} differ only by rounding to float32\n"
                '  Give one array those of the other, with reindex_like(other, method="nearest", '
                "tolerance=1e-4)."
            )


def _overlap_once_rounded(float32: Any = (), float64: Any = (), **_: Any) -> bool:
    """Whether some labels are equal only in float32, as when a region meets its global grid."""
    rounded = np.asarray(float64, "float32")
    return bool(np.isin(rounded[rounded != np.asarray(float64)], float32).any())


def _is_array(operand: Any) -> bool:
    """Whether `operand` has labels that can be asked for. A literal by itself cannot be."""
    is_lazy = isinstance(operand, Reindexing) and bool(operand._source)
    return is_lazy or isinstance(operand, xr.DataArray | xr.Dataset)


def _doubtful_dims(arrays: Sequence[Any], excluded: Collection[str]) -> list[str]:
    """The dimensions along which `arrays` may have different labels."""

    def is_doubtful(dim: str) -> bool:
        lazy = [array for array in arrays if isinstance(array, Reindexing) and dim in array.dims]
        eager = [
            array for array in arrays if not isinstance(array, Reindexing) and dim in array.indexes
        ]
        if len(lazy) + len(eager) < 2 or eager:
            return len(lazy) + len(eager) >= 2
        variables = (variable for array in lazy for variable in array._written.values())
        return not have_a_common_lineage(
            [variable.node for variable in variables if dim in variable.dims], dim
        )

    dims = dict.fromkeys(dim for array in arrays for dim in array.dims if dim not in excluded)
    return [*filter(is_doubtful, dims)]


def _labels_of(template: Any, dims: Collection[str]) -> xr.Dataset:
    indexed = [dim for dim in dims if dim in template.indexes]
    return xr.Dataset(coords={dim: template.coords.variables[dim] for dim in indexed})
