"""One call of a function in the graph, which `apply`, `apply_ufunc` and `map_blocks` share.

Each finds the *templates* of its results: the xarray objects that the function would return for the
whole input, without their values. They decide what the plan's operator keeps, reduces and makes.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from gridshift import engine
from gridshift.api.computation import Computation
from gridshift.api.logical_plan import Node
from gridshift.api.operands import holding
from gridshift.api.variable import DUMMY_DIM, Variable, in_one_source
from gridshift.errors import RequestRefused
from gridshift.udf import adapters, blocks
from gridshift.udf.function import Function, Trial, stored_type
from gridshift.udf.stand_ins import Adapter, Argument, Sample

_MAX_WHOLE_ELEMENTS = 1 << 24
"""The most elements of each argument that a function is given whole."""
_MAX_SAMPLE_ELEMENTS = 1 << 22
_MAX_SENT_LABELS = 25_000
"""Longer coordinates are not sent just for messages, unless they are dates, which compress well."""


class LazyArray(NamedTuple):
    """One variable of a lazy argument."""

    variable: Variable
    template: xr.DataArray
    names: Mapping[str, str]
    """The plan's name of each dimension. It is a private one where an earlier argument has the
    dimension with other labels."""

    def planned(self) -> Variable:
        private = {dim: name for dim, name in self.names.items() if name != dim}
        if not private:
            return self.variable
        coordinates = self.template.coords.items()
        along = [str(name) for name, labels in coordinates if private.keys() & labels.dims]
        return self.variable.without_coordinates(along).renamed(private)


class Arguments:
    """The lazy arguments of a call. They may have different labels only `along` some dimensions."""

    def __init__(
        self, given: Sequence[Any], along: Collection[str] = (), is_for_users_code: bool = True
    ) -> None:
        """`given` are all arguments, of which those in memory are only checked."""
        objects = [own for own in map(in_memory, given) if isinstance(own, blocks.Part)]
        objects += [xr.DataArray(own) for own in given if isinstance(own, xr.Variable)]
        try:
            xr.align(*objects, join="exact", copy=False, exclude=along)
        except (TypeError, ValueError) as error:
            raise RequestRefused(f"the arguments do not match: {error}") from None
        self.arrays: list[LazyArray] = []
        self.sizes: dict[str, int] = {}
        """The length of each dimension, by its name in the plan."""
        self._indexes: dict[str, Any] = {}
        self._places: dict[int, dict[Hashable, int]] = {}
        for lazy in (own for own in given if isinstance(own, Computation)):
            if is_for_users_code:
                check_may_call(lazy._source)
            self._add(lazy, along)

    def _add(self, lazy: Any, along: Collection[str]) -> None:
        template, places = lazy._template(), self._places.setdefault(id(lazy), {})
        for name in lazy._variables:
            array = template[name] if isinstance(template, xr.Dataset) else template
            names = {str(dim): self._name_of(str(dim), array, dim in along) for dim in array.dims}
            key = name if isinstance(template, xr.Dataset) else array.name
            places[key] = len(self.arrays)
            self.arrays.append(LazyArray(lazy._operand(name), array, names))

    def _name_of(self, dim: str, array: xr.DataArray, may_differ: bool) -> str:
        name = dim
        while may_differ and name in self.sizes and not self._are_labels_of(name, dim, array):
            name += "'"
        self.sizes[name] = array.sizes[dim]
        if self._indexes.get(name) is None:
            self._indexes[name] = array.indexes.get(dim)
        return name

    def _are_labels_of(self, name: str, dim: Hashable, array: xr.DataArray) -> bool:
        ours, theirs = self._indexes[name], array.indexes.get(dim)
        if ours is None or theirs is None:
            return ours is theirs and self.sizes[name] == array.sizes[dim]
        calendars = {getattr(index, "calendar", None) for index in (ours, theirs)}
        return len(calendars) == 1 and bool(ours.equals(theirs))

    def kept_by(self, array: xr.DataArray) -> frozenset[str]:
        """The dimensions along which the template `array` has the input's length and labels."""
        dims = (str(dim) for dim, size in array.sizes.items() if self.sizes.get(str(dim)) == size)
        return frozenset(dim for dim in dims if self._has_labels_of_input(array, dim))

    def _has_labels_of_input(self, array: xr.DataArray, dim: str) -> bool:
        if self._indexes[dim] is not None:
            return self._are_labels_of(dim, dim, array)
        given = self.coordinates()  # Those along a stacked dimension tell its order.
        along = (name for name in array.coords.keys() & given if given[name].dims == (dim,))
        return all(blocks.are_equal(given[name], array[name].variable) for name in along)

    def coordinates(self) -> dict[Hashable, xr.Variable]:
        """All coordinates, each from the first argument that has it."""
        each = (array.template.coords.variables for array in reversed(self.arrays))
        return {name: labels for own in each for name, labels in own.items()}

    def sent(self, value: Any) -> Any:
        """What stands for the argument `value` in the function that `blocks.call` calls."""
        if id(value) not in self._places:
            return value.compute().drop_encoding() if isinstance(value, blocks.Part) else value
        template, variables = value._template(), {}
        for name, at in self._places[id(value)].items():
            _, array, names = self.arrays[at]
            variables[name] = at, [*names], [*names.values()], array.attrs
        is_dataset = isinstance(template, xr.Dataset)
        labels = template.coords.to_dataset().drop_encoding()
        labels = value._with_stacked_indexes(labels, labels.dims)
        labels.attrs = template.attrs if is_dataset else {}
        every = value._describe().companions.items() if is_dataset else ()
        companions = {name: own.variable.compute().drop_encoding() for name, own in every}
        return blocks.Skeleton(
            labels.assign_coords(companions), variables, is_dataset, [*companions]
        )

    def stand_ins(self, have_units: bool = False) -> list[Argument]:
        """What a trial knows of each array. A function that sees units may check the values."""
        return [
            Argument(own.dtype.name, [*names.values()], str(own.attrs.get("units")) * have_units)
            for _, own, names in self.arrays
        ]


class FunctionCall:
    """The operator that makes some `outputs`, which are templates by their places and names."""

    def __init__(
        self, arguments: Arguments, outputs: Mapping[tuple[int, Hashable], xr.DataArray]
    ) -> None:
        self._arguments, self._outputs = arguments, outputs
        self.kept = frozenset.intersection(*map(arguments.kept_by, outputs.values()))
        """The outputs of one operator keep the same dimensions. So one that only some outputs keep
        is planned as reduced and then made anew (journal 4020)."""
        self._over = [dim for dim in arguments.sizes or [DUMMY_DIM] if dim not in self.kept]

    def checked(
        self,
        adapter: Adapter,
        attributes: Mapping[tuple[int, Hashable], Mapping[str, Any]],
        **options: Any,
    ) -> Adapter:
        """`adapter`, which returns xarray objects, as `blocks.checked` with these `options`.

        Each output must have its `attributes`.
        """
        outputs = [
            blocks.Expected(*key, dict(own.sizes), _coordinates_of(own), attributes.get(key, {}))
            for key, own in self._outputs.items()
        ]
        cut = sorted(self.kept)
        return functools.partial(
            blocks.checked, adapter=adapter, outputs=outputs, cut=cut, **options
        )

    def variables(
        self,
        udf: Function,
        adapter: Adapter,
        tried: Trial | Sample,
        may_round: bool,
        chunked: Callable[[list[Variable], list[str]], list[Variable]] | None = None,
        **fields: Any,
    ) -> list[Variable]:
        """The outputs. `adapter` returns their values, with their templates' order of dimensions.

        The operator has further `fields`. `chunked` sets the chunks of its inputs, given the
        dimensions that it reduces.
        """
        arrays = self._arguments.arrays
        dtypes = [stored_type(own.dtype, udf.name) for own in self._outputs.values()]
        shapes = [([*map(str, own.dims)], self._new_sizes(own)) for own in self._outputs.values()]
        adapter = functools.partial(
            adapters.arranged, adapter=adapter, outputs=shapes, over=self._over
        )
        if not may_round:
            adapter = functools.partial(adapters.unrounded, adapter=adapter, dtypes=dtypes)
        labels = labels_for_messages(
            ([dim for dim, name in own.names.items() if dim == name], own.template)
            for own in arrays
        )
        return self.planned(udf.code(adapter, labels, tried), chunked, **fields)

    def planned(
        self,
        code: Mapping[str, Any],
        chunked: Callable[[list[Variable], list[str]], list[Variable]] | None = None,
        **fields: Any,
    ) -> list[Variable]:
        """The outputs of the operator that has this `code`. The rest is as for `variables`."""
        outputs = [*map(self._output, self._outputs.items())]
        for output in outputs:
            output["dtype"] = stored_type(output["dtype"], code["name"])
        fields |= {"over": self._over, "outputs": outputs, "code": code}
        inputs = [array.planned() for array in self._arguments.arrays]
        inputs = inputs if self._arguments.sizes else [own.expanded(DUMMY_DIM) for own in inputs]
        inputs = in_one_source(chunked(inputs, self._over) if chunked else inputs)
        node = Node("function", fields, tuple(variable.node for variable in inputs))
        variables = []
        for index, template in enumerate(self._outputs.values()):
            dims, name = tuple(map(str, template.dims)), outputs[index]["name"]
            picked = node.then("pick", index=index)
            variable = Variable(inputs[0].source, picked, name, dims, template.dtype == bool)
            variables.append(self._labelled(variable.relabel({"reorder": dims}), template))
        return variables

    def _new_sizes(self, template: xr.DataArray) -> dict[str, int]:
        return {str(dim): size for dim, size in template.sizes.items() if dim not in self.kept}

    def _output(self, item: tuple[tuple[int, Hashable], xr.DataArray]) -> dict[str, Any]:
        (_, name), template = item
        new_dims = [{"dim": dim, "size": size} for dim, size in self._new_sizes(template).items()]
        name = name or template.name or self._arguments.arrays[0].variable.name
        if not all(isinstance(own, str) for own in (name, *template.dims, *template.coords)):
            raise RequestRefused(f"the names in the function's result {name!r} must be text")
        attributes = blocks.plain_attributes(template.attrs)
        return {
            "name": name,
            "dtype": template.dtype,
            "new_dims": new_dims,
            "attributes": attributes,
        }

    def _labelled(self, variable: Variable, template: xr.DataArray) -> Variable:
        """`variable` with the coordinates of `template`.

        They come from an argument that has them, with their bounds, or else are sent in the plan.
        """
        arrays, lacking = self._arguments.arrays, {}
        for name, labels in template.coords.variables.items():
            having = [own for own in arrays if name in own.template.coords]
            equal = [own for own in having if _are_the_same(own.template[name].variable, labels)]
            is_planned = any(
                own.template[name].dims == labels.dims
                and all(own.names[str(dim)] == dim for dim in labels.dims)
                for own in equal
            )
            is_agreed = labels.dims == (name,) or len(having) == len(equal)
            if not equal:
                lacking[str(name)] = holding(str(name), labels)
            elif not (is_planned and is_agreed and {*labels.dims} <= self.kept):
                donor, order = equal[0].variable, [*map(str, labels.dims)]
                if equal[0].template[name].dims != labels.dims:
                    donor = donor.transposed([*dict.fromkeys([*order, *donor.dims])], True)
                lacking[str(name)] = donor
        wanted = template.coords.keys() - lacking.keys() | self.kept
        variable = variable.without_coordinates({*map(str, self._arguments.coordinates())} - wanted)
        for name in sorted(lacking, key=lambda name: name not in template.dims):
            variable = variable.with_coordinates([name], of=lacking[name])
        return variable


def _are_the_same(ours: xr.Variable, theirs: xr.Variable) -> bool:
    return ours.sizes == theirs.sizes and blocks.are_equal(ours, theirs)


def _coordinates_of(template: xr.DataArray) -> dict[Hashable, xr.Variable]:
    return {name: own.drop_encoding() for name, own in template.coords.variables.items()}


def check_may_call(source: str) -> None:
    if engine.of(source).is_remote:
        raise RequestRefused("a cluster that is reached by its address runs no function of yours")


def in_memory(value: Any) -> Any:
    """`value`, or if it is lazy, the xarray object that has its shape."""
    return value._template() if isinstance(value, Computation) else value


def template(
    sizes: Mapping[Any, int], dtype: Any, like: xr.DataArray, coordinates: Mapping[Any, Any]
) -> xr.DataArray:
    """An array without values that has the name and the attributes of `like`."""
    zeros = np.broadcast_to(np.zeros((), dtype), [*sizes.values()])
    fitting = {name: own for name, own in coordinates.items() if {*own.dims} <= sizes.keys()}
    return xr.DataArray(zeros, fitting, [*sizes], like.name, like.attrs)


def small_sample(arguments: Sequence[Argument], sizes: Mapping[str, int]) -> Sample:
    """A sample with these `sizes`, or with shorter dimensions if that would be large."""
    sizes = dict(sizes)
    for argument in arguments:
        while math.prod(sizes[dim] for dim in argument.dims) > _MAX_SAMPLE_ELEMENTS:
            sizes[max(argument.dims, key=sizes.__getitem__)] //= 2
    return Sample(arguments, sizes)


def check_can_be_whole(udf: Function, elements: int, advice: str) -> None:
    """Refuses arguments with so many `elements` that `udf` cannot get them in one call."""
    if elements > _MAX_WHOLE_ELEMENTS:
        raise RequestRefused(
            f"xarray would give {udf.name} whole arrays, and these are too large for that, with "
            f"{elements:,} elements\n  {advice}"
        )


def labels_for_messages(
    arrays: Iterable[tuple[Sequence[str], xr.DataArray]],
) -> dict[str, np.ndarray]:
    """The labels by which an exception names its block, from some dimensions of each template."""
    labels = {}
    for dims, array in arrays:
        for dim in dims:
            index = array.indexes.get(dim)
            if index is not None and (index.dtype.kind == "M" or len(index) <= _MAX_SENT_LABELS):
                values = np.asarray(index)
                labels[dim] = values.astype(str) if values.dtype.hasobject else values
    return labels
