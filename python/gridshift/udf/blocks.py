"""Calls a function of xarray objects on one block, and checks what it returns.

    NumPy arrays ─► `call`: xarray objects ─► the function ─► `checked` ─► `adapters.arranged`

This module is pickled by value, so it must import nothing of Gridshift but `adapters` and
`quantities`, which are too.
"""

from __future__ import annotations

import contextlib
import functools
import json
import re
import sys
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from gridshift.udf.adapters import Dims, Region, check_shape, fresh, replaced, with_dims
from gridshift.udf.quantities import DESCRIPTIONS, Inherited, as_inherited

Part = xr.DataArray | xr.Dataset
"""What a function returns, or one item of the tuple that it returns."""
_XCLIMS_RUN_LENGTHS = ("xclim.compute.run_length", "xclim.indices.run_length")
_EPOCH = np.datetime64("1970-01-01", "us")
_CODING_OF_DATES = {"units": "microseconds since 1970-01-01", "calendar": "proleptic_gregorian"}
_CODING_OF_DURATIONS = {"units": "microseconds", "dtype": "timedelta64[ns]"}


class Skeleton(NamedTuple):
    """A lazy argument without its values."""

    coordinates: xr.Dataset
    """It has a Dataset's attributes too."""
    variables: Mapping[Hashable, tuple[int, Dims, Dims, Mapping[str, Any]]]
    """By name: the place among the arguments, the dimensions, their names in the plan, and the
    attributes."""
    is_dataset: bool
    companions: Collection[Hashable] = ()
    """The bounds and grid mappings among the coordinates. A result has those of its input."""

    def filled(self, arguments: Sequence[np.ndarray], region: Region, cuts: Region) -> Part:
        labels = self.coordinates.isel(cuts, missing_dims="ignore").copy(deep=True)
        variables = {
            name: xr.Variable(dims, with_dims(arguments[at], [*region], planned), fresh(attrs))
            for name, (at, dims, planned, attrs) in self.variables.items()
        }
        if self.is_dataset:
            return labels.assign(variables)
        ((name, variable),) = variables.items()
        return xr.DataArray(variable, labels.coords, name=name)


class Expected(NamedTuple):
    """One array that a function must return."""

    place: int
    """The place in the tuple that the function returns, or 0."""
    name: Hashable
    """Its name in a Dataset. None for a DataArray."""
    sizes: Mapping[Hashable, int]
    coordinates: Mapping[Hashable, xr.Variable]
    attributes: Mapping[str, Any]


def call(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    bound: functools.partial[Any],
    cut: Collection[str],
    inherits: bool = False,
) -> Sequence[Part]:
    """Calls `bound`, which is a function with its arguments. Lazy ones are skeletons there.

    xarray objects are cut to the block along the dimensions in `cut`. If the function `inherits`,
    the descriptions of its arguments do not count as stated. The result is a tuple only if the
    function has returned one.
    """
    cuts, companions = {dim: region[dim] for dim in cut}, set[Hashable]()

    def passed(value: Any) -> Any:
        if isinstance(value, Skeleton):
            companions.update(value.companions)
            value = value.filled(arguments, region, cuts)
        elif isinstance(value, xr.DataArray | xr.Dataset | xr.Variable):
            value = value.isel(cuts, missing_dims="ignore").copy(deep=True)
        else:
            return fresh(value)
        return as_inherited(value, DESCRIPTIONS) if inherits else value

    with _as_in_a_large_array():
        returned = replaced(bound, passed)()
    parts = returned if isinstance(returned, tuple) and returned else [returned]
    for part in parts:
        if not isinstance(part, xr.DataArray | xr.Dataset):
            raise TypeError(f"it returned a {type(part).__name__}, not a DataArray or a Dataset")
    plain = [_plain(part.drop_vars(companions & part.coords.keys())) for part in parts]
    return tuple(plain) if isinstance(returned, tuple) else plain


def on_complete_values(
    arguments: Sequence[np.ndarray], region: Region, *, adapter: Callable[..., Sequence[Part]]
) -> Sequence[Part]:
    """Calls `adapter`, whose result would depend on the blocks if any value were missing."""
    if any(values.dtype.kind == "f" and np.isnan(values).any() for values in arguments):
        raise ValueError(
            "values are missing here, and then its result for one cell depends on the other cells, "
            "as with dropna or fillna(x.mean()). Keep NaN in place, or add the cells' dimensions "
            "to `along`."
        )
    return adapter(arguments, region)


@contextlib.contextmanager
def _as_in_a_large_array() -> Iterator[None]:
    """Has xclim find runs as it does with Dask or above `npts_opt` cells, which no block reaches.

    Below that it loops over the cells in Python, and takes three times as long (journal 4402).
    """
    modules = filter(None, map(sys.modules.get, _XCLIMS_RUN_LENGTHS))
    with contextlib.ExitStack() as undo:
        for names in (vars(module) for module in modules if "npts_opt" in vars(module)):
            undo.callback(names.update, npts_opt=names["npts_opt"])
            names["npts_opt"] = 0
        yield


def arrays_of(part: Any) -> dict[Hashable, xr.DataArray]:
    """The variables of a Dataset by name, or a DataArray under None."""
    return {None: part} if isinstance(part, xr.DataArray) else dict(part.data_vars)


def without_stacked_indexes(part: Part) -> Part:
    """`part` with only the levels of each MultiIndex, which is how a lazy object has them."""
    stacked = [dim for dim in part.dims if getattr(part.indexes.get(dim), "levels", None)]
    return part.reset_index(stacked) if stacked else part


def _plain(part: Part) -> Part:
    """`part` as NumPy's arrays of numbers, with only the attributes that a result can have."""
    part = without_stacked_indexes(part).copy(deep=False)
    for array in arrays_of(part).values():
        if hasattr(array.data, "magnitude"):  # A quantity of Pint, as MetPy returns.
            array.data, array.attrs["units"] = array.data.magnitude, str(array.data.units)
        if not isinstance(array.data, np.ndarray):
            array.data = array.values
        if array.dtype.kind == "M":
            array.data = (array.data.astype(_EPOCH.dtype) - _EPOCH) / np.timedelta64(1, "us")
            array.attrs = array.attrs | _CODING_OF_DATES
        elif array.dtype.kind == "m":
            array.data = array.data / np.timedelta64(1, "us")
            array.attrs = array.attrs | _CODING_OF_DURATIONS
    for holder in (part, *arrays_of(part).values(), *part.coords.values()):
        stated = {key: own for key, own in holder.attrs.items() if not isinstance(own, Inherited)}
        holder.attrs, holder.encoding = plain_attributes(stated, keeps_time=True), {}
    return part


def plain_attributes(attributes: Mapping[Any, Any], keeps_time: bool = False) -> dict[str, Any]:
    """`attributes` as JSON has them. NaN, which it lacks, becomes text."""

    def plain(value: Any) -> Any:
        return value.tolist() if isinstance(value, np.generic | np.ndarray) else str(value)

    result: dict[str, Any] = json.loads(json.dumps(attributes, default=plain), parse_constant=str)
    # xclim writes the time of day into a template's history, and so no job could be resumed.
    if isinstance(history := result.get("history"), str) and not keeps_time:
        result["history"] = re.sub(r"\[\d{4}-\d\d-\d\d[ T][\d:.]+\] ?", "", history)
    return result


def checked(
    arguments: Sequence[np.ndarray],
    region: Region,
    *,
    adapter: Callable[..., Sequence[Part]],
    outputs: Sequence[Expected],
    cut: Collection[str],
    of_parts: Sequence[Mapping[str, Any]] | None = None,
    model: str,
) -> list[np.ndarray]:
    """The values of the `outputs` of `adapter`. Raises if anything is not as in the `model`.

    With the attributes `of_parts`, the function may return nothing but the `outputs`.
    """
    parts, cuts = adapter(arguments, region), {dim: region[dim] for dim in cut}
    found = {
        (place, name): array
        for place, part in enumerate(parts)
        for name, array in arrays_of(part).items()
    }
    wanted = [(output.place, output.name) for output in outputs]
    if not {*wanted} <= found.keys() or (of_parts is not None and len(found) > len(wanted)):
        ours, theirs = ([name or "a DataArray" for _, name in keys] for keys in (found, wanted))
        raise ValueError(f"it returned {ours}, and its {model} has {theirs}")
    for part, own in zip(parts, of_parts or (), strict=False):
        _check_attributes(part, own)
    return [_values(found[own.place, own.name], own, cuts, model) for own in outputs]


def _values(array: xr.DataArray, expected: Expected, cuts: Region, model: str) -> np.ndarray:
    """The values of `array`, with the `expected` order of dimensions."""
    lengths = {dim: cut.stop - cut.start for dim, cut in cuts.items()}
    sizes = {str(dim): lengths.get(str(dim), size) for dim, size in expected.sizes.items()}
    squeezed = {dim for dim in cuts if sizes.get(dim) == 1} - {*array.dims}
    if {*array.dims, *squeezed} != sizes.keys():
        raise ValueError(
            f"it returned the dimensions {array.dims}, and its {model} has {tuple(sizes)}"
        )
    values = with_dims(array.values, [*map(str, array.dims)], [*sizes])
    check_shape(values, [*sizes], sizes)
    coordinates = array.coords.variables
    for name in sorted(expected.coordinates.keys() & coordinates, key=lambda own: own not in sizes):
        known = expected.coordinates[name].isel(cuts, missing_dims="ignore")
        if not are_equal(known, coordinates[name]):
            if name in sizes:
                raise ValueError(f"it returned other labels along {name} than its {model} has")
            raise ValueError(
                f"it returned another coordinate {name} than its {model} has. If that depends on "
                "the values, return it as a variable."
            )
    _check_attributes(array, expected.attributes)
    return values


def are_equal(ours: Any, theirs: Any) -> bool:
    """Whether two coordinates have the same labels, with their dimensions in any order."""
    try:
        return bool(ours.broadcast_equals(theirs))
    except TypeError:  # Such as dates of two calendars.
        return False


def _check_attributes(holder: Part, expected: Mapping[str, Any]) -> None:
    for key, value in expected.items():
        if (found := holder.attrs.get(key)) != value:
            advice = "" if key == "units" else ". Delete what depends on the values from its attrs."
            raise ValueError(f"it returned the {key} {found!r}, and in its trial {value!r}{advice}")
