"""`coarsen`: blocks of consecutive elements along some dimensions, which wait for a reduction."""

from __future__ import annotations

from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift.api import cell_bounds
from gridshift.api.computation import Computation
from gridshift.api.expressions import call
from gridshift.api.grouping import Groupable
from gridshift.api.missing_files import check_has_no_gap
from gridshift.api.reductions import Dims, Reductions
from gridshift.api.variable import Aggregate, Variable
from gridshift.api.xarray_methods import InXarray
from gridshift.bounds import Bounds
from gridshift.errors import RequestRefused


class Coarsenable(Groupable):
    """The method that cuts a lazy array into blocks."""

    def coarsen(
        self,
        dim: Mapping[str, int] | None = None,
        boundary: str | Mapping[str, str] = "exact",
        side: str | Mapping[str, str] = "left",
        coord_func: str = "mean",
        **by_name: int,
    ) -> Coarsen:
        """Blocks of so many elements along some dimensions, as in `coarsen(lat=4, lon=4).mean()`.

        If a dimension is no multiple of its blocks, `boundary` "trim" drops the elements that are
        left over, and "pad" makes them a shorter block. Whole blocks count from `side`.
        Coordinates become the mean of each block.
        """
        lengths = {**(dim or {}), **by_name}
        if not lengths or not lengths.keys() <= set(self.dims):
            raise RequestRefused(f"coarsen takes some of {self.dims}, not {tuple(lengths)}")
        if coord_func != "mean":
            raise RequestRefused(
                "coarsen gives each block the mean of its coordinates\n"
                "  Leave out coord_func, and use assign_coords on the result."
            )
        blocks = {}
        for name, length in lengths.items():
            if not isinstance(length, int | np.integer) or length < 1:
                raise RequestRefused(f"coarsen: {name} must be a positive integer, not {length!r}")
            blocks[name] = {
                "length": int(length),
                "boundary": _choice("boundary", boundary, name, ("exact", "trim", "pad")),
                "side": _choice("side", side, name, ("left", "right")),
            }
        return Coarsen(self, blocks)


def _choice(option: str, given: Any, dim: str, known: tuple[str, ...]) -> str:
    """The value of an `option` for `dim`, which is `given` for all dimensions or for each."""
    chosen = given.get(dim) if isinstance(given, Mapping) else given
    if chosen not in known:
        raise RequestRefused(f"coarsen: the {option} of {dim} must be one of {known}: {chosen!r}")
    return str(chosen)


@dataclass(frozen=True, eq=False)
class Coarsen(Reductions):
    """An array cut into blocks, which a reduction turns into one value each."""

    _array: Groupable = field(repr=False)
    _blocks: Mapping[str, Mapping[str, Any]]

    @property
    def _in_xarray(self) -> type:  # type: ignore[override]
        """Found only when needed, since its module imports Numba if that is installed."""
        return type(xr.DataArray([0], dims="x").coarsen(x=1))

    def construct(
        self, window_dim: Any = None, keep_attrs: bool | None = None, **by_name: Any
    ) -> Any:
        """Makes two dimensions of each that is cut, as in `construct(time=("year", "month"))`."""
        array: Any = self._array
        for dim, blocks in self._blocks.items():
            size, length, is_left = array.sizes[dim], blocks["length"], blocks["side"] == "left"
            if (extra := size % length) and blocks["boundary"] == "trim":
                array = array.isel({dim: slice(size - extra) if is_left else slice(extra, None)})
            elif extra and blocks["boundary"] == "pad":
                array = array.pad({dim: (0, length - extra) if is_left else (length - extra, 0)})
            check_has_no_gap(array, dim)
        lengths = {dim: blocks["length"] for dim, blocks in self._blocks.items()}
        return array._as_xarray_does(
            "construct", lambda x: x.coarsen(lengths).construct(window_dim, keep_attrs, **by_name)
        )

    def reduce(self, func: Any, keep_attrs: bool | None = None, **kwargs: Any) -> Any:
        """`func(blocks, axis=..., **kwargs)` at the nodes, for the blocks of one DataArray."""
        array: Any = self._array
        if array._in_xarray is xr.Dataset:
            raise RequestRefused("a function reduces the blocks of one DataArray\n  Use map.")
        along = [key for key, own in array.coords.items() if self._blocks.keys() & own.dims]
        names = {dim: (f"block of {dim}", f"place along {dim}") for dim in self._blocks}
        blocks = replace(self, _array=array.drop_vars(along)).construct(names)
        places = [place for _, place in names.values()]
        reduced = blocks.reduce(func, places, keep_attrs=keep_attrs, **kwargs)
        reduced = reduced.rename({block: dim for dim, (block, _) in names.items()})
        labelled = self.count()
        kept = [key for key in along if key in labelled.coords]
        return reduced._each(lambda own: own.with_coordinates(kept, of=labelled._operand("")))

    def prod(self, **options: Any) -> Any:
        """The product of each block's valid values."""
        lengths, boundary, side = (
            {dim: blocks[key] for dim, blocks in self._blocks.items()}
            for key in ("length", "boundary", "side")
        )
        return InXarray(self._array).coarsen(lengths, boundary, side).prod(**options)

    def any(self) -> Any:
        """Whether any element of each block is true."""
        if any(blocks["boundary"] == "pad" for blocks in self._blocks.values()):
            raise RequestRefused(
                'xarray takes the padding for true, so any() refuses boundary="pad"\n'
                "  Use astype(bool) before coarsen, and max(), which skips the padding."
            )
        return self._as_booleans().max()

    def all(self) -> Any:
        """Whether all elements of each block are true."""
        return self._as_booleans().min()

    def _as_booleans(self) -> Coarsen:
        """As in xarray, a variable that has none of the dimensions stays as it is."""

        def cast(variable: Variable) -> Variable:
            return call("bool", [variable]) if self._blocks.keys() & variable.dims else variable

        return replace(self, _array=self._array._each(cast))

    def _bounds(self) -> dict[Hashable, Bounds]:
        """The edges of the blocks, along each coordinate of numbers that has bounds."""
        coordinates, found = self._array._template().coords.variables, {}
        for name, cells in cell_bounds.known_to(self._array, coordinates).items():
            labels = coordinates[name]
            if cells.are_numbers and labels.ndim and (blocks := self._blocks.get(labels.dims[0])):
                length, is_trimmed = blocks["length"], blocks["boundary"] == "trim"
                start = labels.size % length if blocks["side"] == "right" else 0
                cuts = np.arange(start, labels.size + 1, length)
                if len(cuts := cuts if is_trimmed else np.union1d(cuts, [0, labels.size])) > 1:
                    found[name] = cells.of_blocks(labels.values, cuts[:-1], cuts[-1])
        return found

    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        if dim is not None or how.functions[1:]:
            raise RequestRefused("after coarsen comes one reduction, which takes no dimension")

        def reduce(variable: Variable) -> Variable:
            blocks = {name: self._blocks[name] for name in variable.dims if name in self._blocks}
            if not blocks:
                return variable.without_attributes() if how.bare else variable
            return variable.aggregate(replace(how, over=tuple(blocks), blocks=blocks))

        bounds = self._bounds()
        reduced = self._array._pinned((), bounds)._each(reduce)
        if bounds:
            labels = {name: reduced._template().coords.variables[name] for name in bounds}
            reduced = reduced._with_coordinates(labels, bounds)
        if how.bare:
            reduced._attributes = {}
        return reduced
