"""`gridshift.concat` (journal 1600).

xarray itself checks the arguments and says what the result must look like. It concatenates the
parts' coordinates, and one element of each of their variables.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal

import numpy as np
import xarray as xr

from gridshift.api import alignment, cell_bounds, logical_plan
from gridshift.api.attributes import with_more_attributes
from gridshift.api.cuts import cutting
from gridshift.api.dataset import DataArray, Dataset, Lazy, as_lazy
from gridshift.api.in_memory import or_xarrays
from gridshift.api.joins import without_lost_coordinates
from gridshift.api.operands import LITERAL_NAME, literal
from gridshift.api.reindex import (
    are_same,
    check_stacked_cells,
    fill_values,
    with_gaps,
)
from gridshift.api.request import Request
from gridshift.api.schema import with_room_for_nan
from gridshift.api.seams import Seams
from gridshift.api.undecoded import coding_in
from gridshift.api.units import UNITS, have_same_units, without
from gridshift.api.variable import Variable, in_one_source
from gridshift.errors import RequestRefused
from gridshift.udf.blocks import plain_attributes

OPTIONS = ("data_vars", "coords", "compat", "join", "combine_attrs")
_LENGTH = "length of the part"
_SELECTED = "..."
"""To the engine, all dimensions of which one element has been selected."""


@or_xarrays
def concat(
    objs: Iterable[Any],
    dim: Any,
    *,
    fill_value: Any = None,
    time_gaps: Literal["error", "recurring", "allow"] | None = None,
    **options: Any,
) -> Any:
    """Puts DataArrays, or Datasets, one after another. They are read where they are.

    Parameters
    ----------
    objs
        Lazy objects, and beside them small ones of xarray.
    dim
        An existing dimension, or a new one, which comes first. A named pandas index or a DataArray
        also gives its labels.
    fill_value
        What a part gets for the labels and the variables that only others have, in place of NaN.
    time_gaps
        As for `source`, of the steps that are missing between the sources of the parts. By default
        it is the strictest that those sources have.
    options
        xarray's `data_vars`, `coords`, `compat`, `join` and `combine_attrs`.
    """
    parts, trusts_selections = list(objs), options.pop("_trusts_selections", True)
    check_are_options("concat", options)
    if not all(isinstance(part, Lazy | xr.DataArray | xr.Dataset) for part in parts):
        raise RequestRefused("concat takes a list of DataArrays or of Datasets")
    if not any(isinstance(part, Lazy) for part in parts):
        raise RequestRefused("none of the parts is lazy\n  Compute the other arguments too.")
    if options.get("data_vars") == "different":
        raise RequestRefused('data_vars="different" needs the values\n  Use "all" or "minimal".')
    parts = [
        without_lost_coordinates(part, parts) if isinstance(part, Lazy) else part for part in parts
    ]
    names = {name for template in alignment.templates_of(parts) for name in template.coords}
    bounded = alignment.with_one_date_type(parts, names)
    parts = [*map(cell_bounds.without_bounds, bounded)]
    templates = alignment.templates_of(parts)
    name, labels, corner = _as_in_xarray(templates, dim, fill_value, options)
    for key, coordinate in labels.coords.items():
        if key in corner.dims and coordinate.dims != (key,):
            raise RequestRefused(
                f"{key} is a dimension of one part, and another coordinate of another\n"
                "  Drop that coordinate first."
            )
    frames = [
        template.coords.to_dataset().drop_dims(name, errors="ignore") for template in templates
    ]
    if options.get("join") != "override":
        check_stacked_cells(parts, [name])
        alignment.check_differ_by_more_than_rounding(frames)
        alignment.check_have_same_units(parts, labels.indexes.keys() - {name})
    along = [key for key, coordinate in labels.coords.items() if name in coordinate.dims]
    alignment.check_have_same_units(parts, along, even_if_equal=True)
    lazy = [
        _lazy(
            alignment.with_labels(
                _pinned(part, labels), frame, labels, options.get("join"), fill_value
            )
        )
        for part, frame in zip(parts, frames, strict=True)
    ]
    known: dict[Any, xr.Variable] = {}
    for at, frame in enumerate(frames):  # Each coordinate comes from the first part that has it.
        lazy[at] = lazy[at]._without_coordinates(
            (known.keys() & frame.coords.keys()) - {*frame.dims}
        )
        known = {**frame.coords.variables, **known}
    gaps = Seams(parts, templates, name, labels).gaps(time_gaps, trusts_selections)
    joiner = _Joiner(name, lazy, templates, fill_value, options.get("compat") == "override", gaps)
    result: Lazy
    if isinstance(corner, xr.DataArray):
        key = corner.name or next(
            iter(next(part for part in parts if isinstance(part, Lazy))._written)
        )
        result = DataArray._of({str(key): joiner.variable("", corner)})
        result._is_named = corner.name is not None
    else:
        result = Dataset._of({key: joiner.variable(key, it) for key, it in corner.items()})
        result._attributes, result._shares_coordinates = plain_attributes(corner.attrs), False
    sent = {
        key: coordinate
        for key, coordinate in labels.coords.variables.items()
        if key not in known or not are_same(coordinate, known[key])
    }
    result = result._made_of(*parts)._without_coordinates(known.keys() - labels.coords.keys())
    trusts_first = "override" in (options.get("join"), options.get("compat"))
    bounds = cell_bounds.of_concatenation(bounded, name, labels, trusts_first)
    across = {key: labels.variables[key] for key in labels.indexes if key != name}
    for key, completed in cell_bounds.known_to_others(bounded[0], bounded[1:], across).items():
        sent[key], bounds[key] = across[key], completed
    return result._with_coordinates(sent, bounds)


def check_are_options(function: str, names: Iterable[str]) -> None:
    """Refuses keywords of `function` that `concat` does not have."""
    if unknown := {*names} - {*OPTIONS, "fill_value", "time_gaps", "_trusts_selections"}:
        raise RequestRefused(f"{function} has no option {min(unknown)!r}")


def are_one_variable(variables: Sequence[Variable], merges_calls: bool = False) -> bool:
    """Whether all `variables` are made in the same way from the same sources."""
    nodes = [variable.node for variable in in_one_source(variables)]
    _, indices = logical_plan.operators(nodes, merges_calls=merges_calls, with_attachments=False)
    return len(set(indices)) == 1


def _as_in_xarray(
    templates: Sequence[Any], dim: Any, fill_value: Any, options: Mapping[str, Any]
) -> tuple[str, xr.Dataset, Any]:
    """The name of `dim`, the coordinates of the result, and the result of a corner of each part."""
    name = dim if isinstance(dim, str) else (getattr(dim, "dims", None) or [None])[0]
    name = str(name or getattr(dim, "name", None) or "concat_dim")

    def frame(template: Any) -> xr.Dataset:
        along = {name: template.sizes[name]} if name in template.dims else {}
        length = {_LENGTH: ([*along], np.zeros([*along.values()]))}
        # xarray compares no further coordinates once it has met one that only the first part has.
        names = sorted(
            template.coords, key=lambda key: any(key not in it.coords for it in templates)
        )
        return with_room_for_nan(xr.Dataset(length, template.coords)[[*names, _LENGTH]])

    def corner(template: Any) -> Any:
        first = template.isel({other: slice(1) for other in template.dims if other != name})
        return first.drop_vars([other for other in first.coords if other != name])

    of_labels = {**options, "data_vars": "all"}
    of_labels |= {} if fill_value is None else {"fill_value": fill_value}
    try:
        corners = xr.concat([*map(corner, templates)], dim, **{**options, "coords": "minimal"})
        return name, xr.concat([*map(frame, templates)], dim, **of_labels), corners
    except (KeyError, TypeError, ValueError) as error:
        raise RequestRefused(f"cannot concatenate: {error}") from error


def _pinned(part: Any, labels: xr.Dataset) -> Any:
    """`part`, which the engine refuses to read unless it still has the `labels` that it gave."""
    if not isinstance(part, Lazy):
        return part
    pinned = part._pinned(labels.dims, labels.coords)
    described = pinned._describe()
    digests = described.label_digests
    if len(digests) > 1 and any(_SELECTED in own for own in digests.values()):
        # Variables that are planned together share one digest, though their dimensions may differ.
        apart = Request({f"{name}/{name}": own for name, own in pinned._variables.items()})
        digests = dict(zip(pinned._variables, apart._planned()[1].values(), strict=True))

    def with_selected(name: str, variable: Variable) -> Variable:
        digest = digests[name].get(_SELECTED)
        return variable.select(_SELECTED, {"digest": digest}) if digest else variable

    pinned = pinned._changed(with_selected)
    pinned._described = described._replace(variables=pinned._written)
    return pinned


def _lazy(part: Any) -> Any:
    for dim in part.dims if isinstance(part, xr.DataArray | xr.Dataset) else ():
        part = cutting(part, dim, [[0, part.sizes[dim]]])
    if isinstance(part, xr.DataArray):
        return DataArray._of({LITERAL_NAME: literal(part)})
    return as_lazy(part)


class _Joiner:
    """Makes each variable of a concatenation along `dim`."""

    def __init__(
        self,
        dim: str,
        parts: Sequence[Lazy],
        templates: Sequence[Any],
        fill_value: Any,
        trusts_first: bool,
        gaps: Sequence[Any],
    ) -> None:
        """If it `trusts_first`, a variable that is not concatenated comes from its first part."""
        self._dim, self._parts, self._templates = dim, parts, templates
        self._fill_value, self._trusts_first, self._gaps = fill_value, trusts_first, gaps

    def variable(self, name: str, expected: xr.DataArray) -> Variable:
        """The variable `name`, which is empty for DataArrays. A corner of it is as `expected`."""
        having = [at for at, part in enumerate(self._parts) if not name or name in part._written]
        variables = {at: self._parts[at]._operand(name) for at in having}
        if self._dim not in expected.dims:
            if not (self._trusts_first or are_one_variable([*variables.values()])):
                raise RequestRefused(
                    f"{name} lacks {self._dim}, and may differ between the parts\n"
                    '  Take the first with compat="override", or all with data_vars="all".'
                )
            return variables[having[0]]
        arrays = [self._templates[at][name] if name else self._templates[at] for at in having]
        if len({str(plain_attributes(coding_in(array.attrs))) for array in arrays}) > 1:
            raise RequestRefused(
                "the attributes of the parts pack or mask them differently\n"
                "  Open them with mask_and_scale=True, or assign such attributes to the result."
            )
        dtype = max((array.dtype for array in arrays), key=lambda dtype: dtype.kind == "f")
        each = [self._stretch(at, variables.get(at)) for at in range(len(self._parts))]
        fill_value = fill_values([name], self._fill_value).get(name)
        joined = with_gaps(each, self._dim, fill_value, dtype, self._gaps)
        keeps_attributes = joined.node.op == "concat" and 0 in variables and variables[0].source
        joined = joined.transposed([*map(str, expected.dims)])
        attributes, is_stack = expected.attrs, any(self._dim not in own.dims for own in arrays)
        if "units" in attributes and not have_same_units([own.attrs for own in arrays], is_stack):
            attributes = without(UNITS, attributes)
        if keeps_attributes and plain_attributes(attributes) == plain_attributes(arrays[0].attrs):
            return joined
        return with_more_attributes(joined.without_attributes(), plain_attributes(attributes))

    def _stretch(self, place: int, variable: Variable | None) -> tuple[Variable | None, int]:
        """The `variable` of the part at this `place`, if that has it, and the part's length."""
        length = self._templates[place].sizes.get(self._dim, 1)
        if variable and length > 1 and self._dim not in variable.dims:
            variable = variable.expanded(self._dim, length)
        return variable, length
