"""The key of a `groupby`: the labels of its groups, and the number of each element's group.

pandas numbers a key that is in memory. A lazy key is numbered by the engine, as it reads
the values (journal 4480).
"""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr

from gridshift.api.computation import corner_of
from gridshift.api.operands import holding
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused

_MAX_LAZY_GROUPS = 1 << 14
"""The most bins or labels that the engine looks a lazy key up in."""
_MAX_FETCHED_ELEMENTS = 1 << 22


@dataclass(frozen=True, eq=False)
class Key:
    """One key, whose groups become the dimension `name`."""

    name: str
    labels: pd.Index
    attrs: Mapping[Any, Any]
    numbers: Any
    """An xarray or a lazy DataArray. An element without a group has -1, or if lazy NaN."""
    is_binned: bool = False
    was_searched: bool = False
    """Whether it is lazy, and has been read to find its labels."""

    @property
    def is_lazy(self) -> bool:
        return not isinstance(self.numbers, xr.DataArray)

    def fetched(self) -> Key:
        """The same key with its numbers in memory."""
        if not self.is_lazy:
            return self
        return replace(self, numbers=_fetched(self.numbers, self.name).fillna(-1).astype(int))

    def labelling(self, variable: Variable) -> Variable:
        """`variable`, with the labels along its dimension `name`."""
        are_intervals = isinstance(self.labels, pd.IntervalIndex)
        intervals = {str(label): label for label in self.labels} if are_intervals else None
        labels = xr.Variable(self.name, [*intervals] if intervals else np.asarray(self.labels))
        labels.attrs = dict(self.attrs)
        labelled = variable.with_coordinates([self.name], of=holding(self.name, labels))
        return replace(labelled, node=replace(labelled.node, intervals=intervals))


def key_of(values: Any, grouper: Any) -> Key:
    """The key that one of xarray's groupers makes of `values`, a DataArray that may be lazy."""
    is_array = isinstance(values, xr.DataArray) or hasattr(values, "to_dataset")
    if not is_array or values.name is None or not values.dims:
        raise RequestRefused(
            "cannot group by this\n  Give a name, or a named array with a dimension."
        )
    if type(grouper) not in (xr.groupers.UniqueGrouper, xr.groupers.BinGrouper):
        raise RequestRefused(
            f"cannot group {values.name} by a {type(grouper).__name__} here\n"
            "  Use a UniqueGrouper or a BinGrouper, or for periods resample."
        )
    is_binned = isinstance(grouper, xr.groupers.BinGrouper)
    name = f"{values.name}_bins" if is_binned else str(values.name)
    if not isinstance(values, xr.DataArray) and corner_of(values._operand("")).dtype.kind in "mMO":
        values = _fetched(values, name)  # The engine finds no bins among dates.
    try:
        if isinstance(values, xr.DataArray):
            return replace(_in_memory(name, values, grouper), is_binned=is_binned)
        if is_binned:
            return replace(_lazy(name, values, *_bins(values, grouper)), is_binned=True)
        labels = pd.Index(_distinct(values) if grouper.labels is None else grouper.labels)
        if labels.dtype.kind not in "biuf":
            raise ValueError("the labels of a lazy key must be numbers")
        key = _lazy(name, values, labels, np.asarray([labels, labels], float).T)
        return replace(key, was_searched=grouper.labels is None)
    except RequestRefused:
        raise
    except (AttributeError, TypeError, ValueError) as error:
        raise RequestRefused(f"cannot group by {values.name}: {error}") from error


def _fetched(values: Any, name: str) -> xr.DataArray:
    """The lazy `values` of the key `name`, computed."""
    if values.size > _MAX_FETCHED_ELEMENTS:
        raise RequestRefused(
            f"the key of {name} has {values.size} elements, too many to list\n"
            "  Such a key must hold numbers, and takes count, sum, mean, min, max, std and var."
        )
    return values.compute()  # type: ignore[no-any-return]


def _in_memory(name: str, values: xr.DataArray, grouper: Any) -> Key:
    """xarray's own `factorize` would also list the elements of each group, in a Python loop."""
    flat = values.values.ravel()
    if isinstance(grouper, xr.groupers.BinGrouper):
        cut, _, labels = _cut(flat, grouper)
        codes = cut.codes
    elif grouper.labels is None:
        codes, labels = pd.factorize(flat, sort=True)
    else:
        labels = grouper.labels
        codes = pd.Index(labels).get_indexer(flat)
    if not len(labels):
        raise ValueError("all its values are missing")
    numbers = xr.DataArray(xr.Variable(values.dims, codes.reshape(values.shape)), name=name)
    return Key(name, pd.Index(labels), values.attrs, numbers)


def _cut(values: np.ndarray, grouper: Any) -> tuple[pd.Categorical, Any, pd.Index]:
    """The bin of each of `values`, the edges or the intervals of the bins, and their labels."""
    names = ("right", "labels", "precision", "include_lowest", "duplicates")
    options = {name: getattr(grouper, name) for name in names}
    cut, edges = pd.cut(values, grouper.bins, retbins=True, **options)
    is_unlabelled = isinstance(edges, pd.IntervalIndex) and grouper.labels is not None
    return cut, edges, pd.Index(grouper.labels) if is_unlabelled else cut.categories


def _lazy(name: str, values: Any, labels: pd.Index, ends: np.ndarray) -> Key:
    """The key whose groups have these `labels`, and these least and greatest values."""
    order = np.argsort(ends[:, 0])
    if not 0 < len(labels) <= _MAX_LAZY_GROUPS:
        raise ValueError(f"a lazy key takes 1 to {_MAX_LAZY_GROUPS} groups, not {len(labels)}")
    if np.isnan(ends).any() or (ends[order[:-1], 1] >= ends[order[1:], 0]).any():
        raise ValueError("its labels repeat, or one is NaN")
    bins = [[*map(repr, ends[number].tolist()), number] for number in order.tolist()]

    def numbered(variable: Variable) -> Variable:
        expr = [{"input": 0}, {"bin": [0, bins]}]
        return replace(variable, node=variable.node.then("map", expr=expr), is_boolean=False)

    attrs = corner_of(values._operand("")).attrs
    return Key(name, labels, attrs, values._each(numbered).rename(name))


def _bins(values: Any, grouper: Any) -> tuple[pd.Index, np.ndarray]:
    """The labels of the bins of lazy `values`, and the least and the greatest value of each."""
    # A number of bins is spread between the extremes, which takes a pass of its own.
    is_count = isinstance(grouper.bins, int | np.integer)
    sample = np.array(_summary(values)[:2], values.dtype) if is_count else np.zeros(1)
    _, edges, labels = _cut(sample, grouper)
    if not isinstance(bins := edges, pd.IntervalIndex):
        bins = pd.IntervalIndex.from_breaks(edges, "right" if grouper.right else "left")
    if bins.left.dtype.kind not in "iuf":
        raise ValueError("the edges of a lazy key's bins must be numbers")
    left, right = np.asarray(bins.left, float), np.asarray(bins.right, float)
    least = left.copy() if bins.closed_left else np.nextafter(left, np.inf)
    greatest = right if bins.closed_right else np.nextafter(right, -np.inf)
    if grouper.include_lowest and bins is not edges:
        least[0] = left[0]
    return labels, np.column_stack([least, greatest])


def _summary(values: Any) -> list[float]:
    """The least and the greatest of lazy `values`, and how many are valid."""
    found = values.rename("key").agg(["min", "max", "count"]).compute()
    if not found["key_count"]:
        raise ValueError("all its values are missing")
    return [found[f"key_{name}"].item() for name in ("min", "max", "count")]


def _distinct(values: Any) -> np.ndarray:
    """The distinct values of a lazy key of whole numbers, which two passes over it find."""
    least, greatest, valid = _summary(values)
    if greatest - least < _MAX_LAZY_GROUPS:
        labels = np.arange(math.floor(least), math.floor(greatest) + 1)
        key = values.rename("key")
        each = key.assign_coords(label=key).groupby(label=xr.groupers.UniqueGrouper(labels=labels))
        if (counts := each.count().compute()).sum() == valid:
            return labels[counts.values > 0].astype(values.dtype)  # type: ignore[no-any-return]
    raise RequestRefused(
        f"cannot find the distinct values of the lazy key {values.name}\n  They must be whole "
        f"numbers within {_MAX_LAZY_GROUPS} of each other. Otherwise use groupby_bins, give "
        "UniqueGrouper(labels=...), or compute the key first."
    )


def joint_numbers(keys: Sequence[Key]) -> xr.DataArray:
    """For keys in memory, the number of each element's combination of groups in C order, or -1."""
    joint = keys[0].numbers.variable
    for key in keys[1:]:
        own = key.numbers.variable
        joint = (joint.astype(int) * len(key.labels) + own).where((joint >= 0) & (own >= 0), -1)
    return xr.DataArray(joint)
