"""xarray's ways to get at values. Each computes the result, as each would with Dask's arrays."""

from __future__ import annotations

import copy
import operator
from collections.abc import Callable, Iterator, Mapping
from typing import Any, Self

import numpy as np

from gridshift.api.assignment import Assignment
from gridshift.api.in_place import MEMORY, VALUES
from gridshift.api.parts import is_view, with_part_replaced
from gridshift.api.schema import ArraySchema
from gridshift.api.units import QUANTITY, without
from gridshift.api.views import refuse_change
from gridshift.boundary import library_callers
from gridshift.errors import RequestRefused

MAX_CONVERTED_BYTES = 1 << 30
"""A larger array is computed only if the user asks for that in so many words."""


def _of_result(name: str) -> Callable[..., Any]:
    def method(self: Values, *args: Any, **kwargs: Any) -> Any:
        others = (own.compute() if isinstance(own, Values) else own for own in args)
        return getattr(self.compute(), name)(*others, **kwargs)

    method.__name__, method.__doc__ = name, f"xarray's `{name}` of the computed result."
    return method


class Values(Assignment):
    """The ways to get values that Datasets and DataArrays share."""

    to_dataframe, to_pandas, to_dict = map(_of_result, ("to_dataframe", "to_pandas", "to_dict"))
    equals, identical, broadcast_equals, as_numpy = map(
        _of_result, ("equals", "identical", "broadcast_equals", "as_numpy")
    )

    @property
    def loc(self) -> _ByLabel:
        """`sel` in brackets, as in `x.loc["2019"]`, or with a dict of dimensions."""
        return _ByLabel(self)

    def load(self, **options: Any) -> Any:
        """The same as `compute`. This object stays lazy, so go on with the one that is returned."""
        return self.compute(**options)

    def persist(self) -> Self:
        """The same lazy values. To keep them, use `to_zarr`, or `compute` if they are few."""
        return copy.copy(self)

    unify_chunks = persist

    def close(self) -> None:
        """Does nothing, since a lazy array holds no file open."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class ArrayValues(Values, ArraySchema):
    """The ways to get values that only DataArrays have."""

    to_numpy, to_series, to_masked_array = map(
        _of_result, ("to_numpy", "to_series", "to_masked_array")
    )

    @property
    def values(self) -> np.ndarray:
        """The computed values. They are read-only, since a change would not reach this array."""
        values: np.ndarray = self.compute().values
        if isinstance(values, np.ndarray):  # One date is a scalar, which cannot change anyway.
            values.flags.writeable = False
        return values

    @property
    def dt(self) -> Any:
        """xarray's accessor of the computed dates, as in `idxmax("time").dt.dayofyear`."""
        if self.dtype.kind not in "MmO":
            raise AttributeError("dt")
        return self.compute().dt

    def item(self, *index: Any) -> Any:
        """The only element, or the one at `index`, as a Python scalar."""
        return (self.compute() if index else self._only_element()).item(*index)

    def __float__(self) -> float:
        return float(self._only_element())

    def __int__(self) -> int:
        return int(self._only_element())

    def __bool__(self) -> bool:
        if self.size != 1:
            raise RequestRefused(
                "a lazy array is neither true nor false\n"
                "  Combine conditions with &, | and ~, and choose values with where."
            )
        return bool(self._only_element())

    def __format__(self, spec: str) -> str:
        return format(self._only_element(), spec) if spec else str(self)

    def __len__(self) -> int:
        return len(self._template())

    def __iter__(self) -> Iterator[Self]:
        return (self._at(index) for index in range(len(self)))

    def __setitem__(self, key: Any, value: Any) -> None:
        if isinstance(key, str):
            return super().__setitem__(key, value)
        return self._assign_part("isel", key, value)

    def _assign_part(self, selection: str, key: Any, value: Any) -> None:
        """Changes in place the part that xarray's method `selection` would keep for `key`."""
        ((name, variable),) = self._variables.items()
        is_assigned = {*self._holders_of(name, MEMORY)} - {*self._holders_of(name, VALUES)}
        if self._is_coordinate or is_assigned or (is_view(variable.node) and not self._is_copy):
            raise RequestRefused(
                "this array is a view of another, which a change in place would not reach\n"
                "  Change the other one, or take this one's copy() first."
            )
        indexers = self._by_dimension(key)
        if any(isinstance(at, Values) for at in indexers.values()):
            raise RequestRefused("a lazy array cannot say what to change in place\n  Use where.")
        select = operator.methodcaller(selection, indexers)
        changed = with_part_replaced(self._meeting(*indexers.values()), select, value)
        self._change({name: changed.assign_attrs(without(QUANTITY, self.attrs))._operand(name)})

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        """The computed values, for libraries such as SciPy and Matplotlib (journal 4600)."""
        if self.nbytes > MAX_CONVERTED_BYTES or _would_lose_labels():
            super().__array__()
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)

    def __array_wrap__(self, *_: Any, **__: Any) -> Any:
        """NumPy asks for this where it would have returned a DataArray of xarray."""
        return super().__array__()

    def _at(self, key: Any) -> Self:
        """What xarray selects with `[key]`: by position, along the dimensions in their order."""
        return self.isel(self._by_dimension(key))

    def _by_dimension(self, key: Any) -> Mapping[str, Any]:
        """The indexer that `[key]` has for each dimension."""
        if isinstance(key, Mapping):
            return key
        indexers = list(key) if isinstance(key, tuple) else [key]
        dots = [place for place, indexer in enumerate(indexers) if indexer is ...]
        if dots[1:] or len(indexers) - len(dots) > len(self.dims):
            raise RequestRefused(f"there are too many indices for the dimensions {self.dims}")
        for place in dots:
            indexers[place : place + 1] = [slice(None)] * (len(self.dims) - len(indexers) + 1)
        return dict(zip(self.dims, indexers, strict=False))

    def _only_element(self) -> Any:
        if self.size != 1:
            raise RequestRefused(
                f"an array of {self.size:,} elements is no scalar\n  Select or reduce it first."
            )
        return self.compute().squeeze()


class _ByLabel:
    def __init__(self, lazy: Values) -> None:
        self._lazy = lazy

    def __getitem__(self, key: Any) -> Any:
        if isinstance(self._lazy, ArrayValues):
            key = self._lazy._by_dimension(key)
        elif not isinstance(key, Mapping):
            raise RequestRefused('a Dataset\'s loc takes a dictionary, as in loc[{"time": "2019"}]')
        return self._lazy.sel(key)

    def __setitem__(self, key: Any, value: Any) -> None:
        if not isinstance(self._lazy, ArrayValues):
            refuse_change()
        self._lazy._assign_part("sel", key, value)


def _would_lose_labels() -> bool:
    """Whether `__array__` is called by xarray, which would pair the values by position."""
    callers = [own for own in library_callers() if own[1] not in ("__array__", "call", "pipe")]
    return any(package in ("xarray", "gridshift") for package, _ in callers)
