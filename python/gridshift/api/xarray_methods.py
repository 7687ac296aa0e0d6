"""Runs a method that the engine lacks as xarray's own, on tiles (journal 4421).

`udf.methods` has the table of those, and what a node runs. They are no user's code, so the trial is
one call in this process, on a few cells of stand-in values, and nothing is pickled.
"""

from __future__ import annotations

import functools
import hashlib
import json
from collections.abc import Collection, Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from inspect import signature
from typing import Any

import numpy as np
import xarray as xr

from gridshift import engine
from gridshift.api.function_call import Arguments, FunctionCall, template
from gridshift.api.operands import literal
from gridshift.api.reductions import missing_attribute
from gridshift.api.units import QUANTITY, without
from gridshift.api.variable import Variable
from gridshift.boundary import check_arguments, entry
from gridshift.errors import RequestRefused
from gridshift.udf import methods
from gridshift.udf.blocks import are_equal, arrays_of
from gridshift.udf.methods import METHODS, Step

_MAX_CELL_ELEMENTS = 1 << 24
"""The most elements that a method may work along."""
_BLOCK_ELEMENTS = 1 << 21
"""Of a block and its results together."""
_BYTES_PER_ELEMENT = 64
_IMPORT_BYTES = {"xarray": 320 << 20, "numbagg": 192 << 20}
"""What a process maps with each. xarray imports SciPy, Dask and Arrow if they are there."""
_TIMEOUT_S = 3600


@dataclass(frozen=True)
class InXarray:
    """A lazy array after some `steps`, with the methods of xarray that the table has for that."""

    _array: Any = field(repr=False)
    _steps: Sequence[Step] = ()

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if not self.has(name):
            raise missing_attribute(self, name, type(self._so_far()))
        return entry(functools.partial(self._call, name))

    def has(self, name: str) -> bool:
        """Whether the table has the method `name`, or one that begins with it."""
        return any(f"{known}.".startswith(f"{self._path(name)}.") for known in METHODS)

    def _path(self, name: str) -> str:
        return ".".join([*(own for own, _ in self._steps), name])

    def _so_far(self) -> Any:
        return _tried(self._array._template(), self._steps, ["numbagg"])

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        method = getattr(self._so_far(), name)
        given, parameters = check_arguments(method, *args, **kwargs), signature(method).parameters
        for last in (own for own in parameters.values() if own.kind is own.VAR_KEYWORD):
            rest, first = given.pop(last.name, {}), next(iter(parameters))
            # As in `pad(time=1)`, some keywords are short for a dict in the first place.
            is_short = rest and last.name.endswith("_kwargs")
            given |= {first: {**(given.get(first) or {}), **rest}} if is_short else rest
        steps = [*self._steps, (name, {key: own for key, own in given.items() if own is not ...})]
        if self._path(name) not in METHODS:
            return InXarray(self._array, steps)
        return _on_tiles(self._array, steps)


def _tried(value: Any, steps: Sequence[Step], libraries: Collection[str]) -> Any:
    try:
        return methods.called(value, steps, libraries)
    except Exception as error:
        name = ".".join(own for own, _ in steps)
        raise RequestRefused(f"xarray's {name} fails: {type(error).__name__}: {error}") from error


def _on_tiles(array: Any, steps: Sequence[Step]) -> Any:
    """The lazy result of `steps`. Each variable of a Dataset has an operator of its own."""
    from gridshift.api.dataset import DataArray, Dataset

    call = _Call(array, steps)
    result = call.tried(call.sample)
    templates = {key: call.full_size(own) for key, own in arrays_of(result).items()}
    variables: dict[Hashable, Variable] = {}
    for name in arrays_of(call.sample):
        variables |= call.variables_from(name, templates)
    if not variables:
        raise RequestRefused(f"{call.name} leaves no variable")
    if isinstance(result, xr.DataArray):
        lazy = DataArray._of({variables[None].name: variables[None]})
        lazy._is_named = result.name is not None
        return lazy
    dataset = Dataset._of({str(name): variables[name] for name in templates})._made_of(array)
    dataset._attributes = dict(result.attrs)
    return dataset


class _Call:
    """The `steps` of one method of the table, on a lazy `array`."""

    def __init__(self, array: Any, steps: Sequence[Step]) -> None:
        self.name, self._steps = ".".join(own for own, _ in steps), steps
        self._given = {key: own for _, arguments in steps for key, own in arguments.items()}
        try:
            self._method = methods.method_of(steps)
            self._plain = [(name, methods.encoded(arguments)) for name, arguments in steps]
        except (TypeError, ValueError) as error:
            raise RequestRefused(
                f"cannot run xarray's {self.name} on tiles: {error}\n"
                "  Compute a lazy argument first, or call the method inside gridshift.apply."
            ) from None
        self.versions = self._versions_at(engine.of(array._source))
        self._whole, operands = array._template(), [*_xarray_objects_in(self._given)]
        sizes = self._whole.sizes
        self._along = self._dimensions(operands) | {dim for dim in sizes if sizes[dim] == 1}
        self._array = array._meeting(*operands)._pinned(self._along)
        # Two cells along each dimension, since a method may squeeze one away.
        self._cut = {dim: slice(2) for dim in sizes if dim not in self._along}
        self.sample = self._with_stand_ins(self._whole.isel(self._cut))
        every = self._whole.coords.variables.items()
        self._labels = {
            name: own
            for name, own in every
            if own.ndim and {*own.dims} <= self._along and _can_be_sent(self._whole, name)
        }

    def _versions_at(self, runner: engine.Engine) -> dict[str, str]:
        """The libraries that will compute the numbers. A remote cluster uses its own."""
        if not runner.is_remote:
            return methods.versions(self._method)
        theirs = runner.ask("libraries")
        if lacking := [name for name in methods.ALWAYS_USED if name not in theirs]:
            raise RequestRefused(
                f"{self.name} needs {lacking[0]} on the nodes of {runner}\n"
                "  Its operator can install that, or set GRIDSHIFT_PYTHON to a Python that has it."
            )
        return {name: theirs[name] for name in methods.libraries_of(self._method) if name in theirs}

    def tried(self, sample: Any) -> Any:
        """What the method makes of `sample`, with those of the nodes' libraries that are here."""
        shared = self.versions.keys() & methods.versions(self._method)
        try:
            return _tried(sample, self._steps, shared)
        except RequestRefused as refusal:
            for name in sorted({*self._method.libraries.split()} - shared):
                refusal.add_note(f"  It may need {name}, both here and on the nodes.")
            raise

    def _dimensions(self, operands: Sequence[xr.DataArray | xr.Variable]) -> set[Hashable]:
        """Those that the arguments name, and those along which an argument lies."""
        if (named := self._given.get(self._method.along)) is None:
            return set(self._whole.dims)
        dims = {dim for own in operands for dim in own.dims}
        for name in [named] if isinstance(named, str) else named:
            dims.update(self._whole[name].dims if name in self._whole.coords else [name])
        return dims.intersection(self._whole.dims)

    def _with_stand_ins(self, cell: Any) -> Any:
        values = {}
        for name, own in arrays_of(cell).items():
            if (elements := self._in_cell(own)) > _MAX_CELL_ELEMENTS:
                raise RequestRefused(
                    f"{self.name} would need {elements:,} elements at once\n"
                    "  Name fewer dimensions, or select less of them."
                )
            values[name] = np.random.default_rng(0).uniform(1, 3, own.shape).astype(own.dtype)
        return cell.copy(data=values.get(None, values))

    def _in_cell(self, array: xr.DataArray) -> int:
        """The elements that `array`, which is of the sample, has for one cell."""
        return array.size >> len(self._cut.keys() & array.dims)

    def full_size(self, result: xr.DataArray) -> xr.DataArray:
        """The template of an array that the method has made of the sample."""
        coordinates = dict(result.coords.variables)
        for name, labels in coordinates.items():
            if self._cut.keys() & labels.dims:
                given = self._whole.coords.variables.get(name)
                if given is None or not are_equal(
                    given.isel(self._cut, missing_dims="ignore"), labels
                ):
                    raise RequestRefused(
                        f"{self.name} changes the coordinate {name}, which lies along other "
                        "dimensions too\n  Drop it first, or make it a variable."
                    )
                coordinates[name] = given
        sizes = {
            dim: self._whole.sizes[dim] if dim in self._cut else size
            for dim, size in result.sizes.items()
        }
        whole = template(sizes, result.dtype, result, coordinates)
        whole.attrs = whole.attrs if self._method.keeps_units else without(QUANTITY, whole.attrs)
        return whole

    def variables_from(
        self, name: Hashable, templates: Mapping[Hashable, xr.DataArray]
    ) -> dict[Hashable, Variable]:
        """What the method makes of the variable `name`, or with None of a DataArray."""
        sample, lazy = self.sample, self._array
        if name is not None:
            sample, lazy = sample.drop_vars(sample.data_vars.keys() - {name}), lazy[name]
        made, variables = arrays_of(result := self.tried(sample)), {}
        cell = arrays_of(sample)[name]
        cut = self._cut.keys() & cell.dims
        for key in [key for key, own in made.items() if not cut <= {*own.dims}]:
            # The rank and the singular values of a fit's matrix follow from the labels alone.
            if self.name != "polyfit":
                raise RequestRefused(f"{self.name} does not keep {sorted(map(str, cut))}")
            variables[key] = literal(made.pop(key).drop_attrs(deep=False))
        if not made:
            return variables
        arguments = Arguments([lazy], is_for_users_code=False)
        outputs = {(0, key): templates[key] for key in made}
        call = FunctionCall(arguments, outputs)
        sent = {
            "versions": self.versions,
            "steps": self._plain,
            "variable": name,
            "dims": cell.dims,
            "along": [dim for dim in cell.dims if dim in self._along],
            "coordinates": methods.encoded(self._labels),
            "bins": methods.encoded(
                {dim: result[dim].values for dim in self._given.get("indexer") or ()}
            ),
            "over": [dim for dim in cell.dims if dim not in call.kept],
            "outputs": [
                (key, [dim for dim in templates[key].dims if dim not in call.kept]) for key in made
            ],
        }
        result_elements = sum(map(self._in_cell, made.values()))
        elements = self._in_cell(cell)
        code = self._code(json.dumps(sent), lazy.size // elements, elements, result_elements)
        whole = sorted(call.kept.intersection(self._along))
        return variables | dict(zip(made, call.planned(code, whole=whole), strict=True))

    def _code(
        self, text: str, cells: int, cell_elements: int, result_elements: int
    ) -> dict[str, Any]:
        """The plan's `code`, for so many `cells`, each with so many elements and results."""
        both = cell_elements + result_elements
        block_cells = max(1, min(cells, _BLOCK_ELEMENTS // both))
        imports = sum(_IMPORT_BYTES.get(name, 0) for name in self.versions)
        return {
            "name": self.name,
            "version": ", ".join(f"{name} {own}" for name, own in self.versions.items()),
            "fingerprint": hashlib.sha256(text.encode()).hexdigest(),
            "method": text,
            "memory_bytes": imports + _BYTES_PER_ELEMENT * both * block_cells,
            "bytes_per_element": 0,
            "block_elements": cell_elements * block_cells,
            "timeout_s": _TIMEOUT_S,
        }


def _xarray_objects_in(value: Any) -> list[xr.DataArray | xr.Variable]:
    if isinstance(value, xr.DataArray | xr.Variable):
        return [value]
    items = value.values() if isinstance(value, Mapping) else ()
    return [found for item in items for found in _xarray_objects_in(item)]


def _can_be_sent(holder: xr.DataArray | xr.Dataset, name: Hashable) -> bool:
    """False for the labels that only pandas has: those of a stacked dimension, and of bins."""
    index = holder.indexes.get(name) if name in holder.dims else None
    return index is None or not (index.nlevels > 1 or index.dtype.name.startswith("interval"))
