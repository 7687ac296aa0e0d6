"""The elements of each group: for `map`, for iterating, and for groupers that only xarray knows.

xarray groups an object that has only the coordinates and the positions (journal 4442).
"""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import numpy as np
import xarray as xr

from gridshift.api.relabel import Relabelling
from gridshift.api.schema import ArraySchema
from gridshift.api.selected import numbered, position_name
from gridshift.boundary import check_arguments
from gridshift.errors import RequestRefused

MAX_MAPPED_GROUPS = 128
"""Each group is a branch of the plan, which is built and read by itself."""
_NUMBER = "number of the group"

MethodT = TypeVar("MethodT", bound=Callable[..., Any])


@dataclass(frozen=True, eq=False)
class Members:
    """A lazy array, and the call that groups it."""

    array: Any
    method: str
    args: Sequence[Any]
    kwargs: Mapping[str, Any]

    @functools.cached_property
    def _in_xarray(self) -> Any:
        given = [*self.args[:1], self.kwargs.get("group"), *self.kwargs]
        keys = [
            key for own in given for key in (own if isinstance(own, list | tuple | dict) else [own])
        ]
        if any(isinstance(self.array._values_of_key(key), Relabelling) for key in keys):
            raise RequestRefused("the members of groups need a key in memory\n  Compute the key.")
        return self.array._expected(
            f"list the members of this {self.method}",
            lambda like: getattr(numbered(like), self.method)(*self.args, **self.kwargs),
        )

    @functools.cached_property
    def dim(self) -> str:
        """The dimension that is grouped."""
        dims = {dim for grouper in self._in_xarray.groupers for dim in grouper.group.dims}
        if len(dims) > 1:
            raise RequestRefused(
                "the members of groups need a key along one dimension\n  Use stack first."
            )
        return str(*dims)

    @functools.cached_property
    def positions(self) -> list[tuple[Any, np.ndarray]]:
        """The label and the positions of each group that has elements."""
        name = position_name(self.dim)
        return [(label, group[name].values) for label, group in self._in_xarray]

    def layout(self) -> xr.DataArray:
        """The number of each group in `positions`, under a reduction's labels. NaN if empty."""
        numbers = itertools.count()
        laid_out = self._in_xarray.map(lambda _: xr.Dataset({_NUMBER: next(numbers)}))
        return cast(xr.DataArray, laid_out[_NUMBER])

    def at(self, positions: np.ndarray) -> Any:
        """The elements at these `positions` along the grouped dimension."""
        keys = [*self.args, *self.kwargs.values()]
        return self.array._meeting(*keys)._pinned([self.dim]).isel({self.dim: positions})


class HasMembers:
    """What grouped arrays share, whatever has grouped them."""

    @property
    def _members(self) -> Members:
        if (members := vars(self).get("members")) is None:
            raise RequestRefused("these groups can only be reduced")
        return cast(Members, members)

    @property
    def groups(self) -> dict[Any, Any]:
        """The positions of the elements of each group, by its label."""
        return dict(self._members._in_xarray.groups)

    def __len__(self) -> int:
        return len(self._members._in_xarray)

    def __bool__(self) -> bool:
        return True

    def __iter__(self) -> Iterator[tuple[Any, Any]]:
        members = self._members
        return ((label, members.at(positions)) for label, positions in members.positions)

    def __getitem__(self, label: Any) -> Any:
        members = self._members
        group = members.array._expected("find this group", lambda _: members._in_xarray[label])
        return members.at(group[position_name(members.dim)].values)

    def map(
        self,
        func: Callable[..., Any],
        args: Sequence[Any] = (),
        shortcut: bool | None = None,
        **kwargs: Any,
    ) -> Any:
        """Joins `func(group, *args, **kwargs)` of all groups. It gets lazy arrays, here and now."""
        from gridshift.api.concat import concat

        members, count = self._members, len(self._members.positions)
        if count > MAX_MAPPED_GROUPS:
            raise RequestRefused(
                f"map takes up to {MAX_MAPPED_GROUPS} groups, and there are {count}\n"
                "  Use a reduction or arithmetic of the groups, or run xarray's own map on tiles:\n"
                f"  gridshift.apply(lambda x: x.{members.method}(...).map(func), array, "
                f"along={members.dim!r})"
            )
        results = [func(group, *args, **kwargs) for _, group in self]
        if not all(isinstance(own, Relabelling | xr.DataArray | xr.Dataset) for own in results):
            raise RequestRefused("the function of map must return a DataArray or a Dataset")
        if any(isinstance(own, ArraySchema) and own.dtype.kind in "MmO" for own in results):
            results = [own.compute() for own in results]  # The engine joins no dates.
        join: Any = xr.concat
        if any(isinstance(own, Relabelling) for own in results):
            # The steps between two groups are other groups', and not missing.
            join = functools.partial(concat, time_gaps="allow")
        join = functools.partial(join, data_vars="all", coords="different", compat="equals")
        if members.dim in results[0].dims:
            joined = _in_former_places(members, join(results, members.dim, join="outer"))
            is_resampled = members.method == "resample"  # xarray then drops the labels.
            return joined.drop_vars(members.dim, errors="ignore") if is_resampled else joined
        if members.method == "resample":
            results = [own.drop_vars(members.dim, errors="ignore") for own in results]
        return _under_labels(members, join(results, _NUMBER, join="outer"))

    apply = map


def _in_former_places(members: Members, joined: Any) -> Any:
    """The `joined` groups, whose elements go back to their places if all are still there."""
    positions = np.concatenate([positions for _, positions in members.positions])
    if positions.size == joined.sizes[members.dim]:
        joined = joined.isel({members.dim: np.argsort(positions, kind="stable")})
    return _in_former_order(members, joined, {})


def _under_labels(members: Members, joined: Any) -> Any:
    """The `joined` results, of which each group has given one element, under the groups' labels."""
    layout = members.layout()
    if any(index.dtype.name.startswith("interval") for index in layout.indexes.values()):
        raise RequestRefused("map labels no result by intervals\n  Give the bins labels.")
    joined = joined.drop_vars([*layout.dims], errors="ignore")
    labelled = joined.isel({_NUMBER: layout.fillna(0).astype(int)})
    labelled = labelled.where(layout.notnull()) if layout.isnull().any() else labelled
    if layout.ndim > 1:
        return _in_former_order(members, labelled, {}).transpose(..., *layout.dims)
    return _in_former_order(members, labelled, {layout.dims[0]: members.dim})


def _in_former_order(members: Members, result: Any, former_names: Mapping[Any, str]) -> Any:
    """As in xarray, a DataArray's dimensions are in their former order, and new ones come last."""
    if hasattr(type(result), "data_vars") or members.array._in_xarray is xr.Dataset:
        return result
    places = {dim: at for at, dim in enumerate(members.array.dims)}
    order = sorted(result.dims, key=lambda dim: places.get(former_names.get(dim, dim), len(places)))
    return result.transpose(*order, transpose_coords=False)


def with_members(method: MethodT) -> MethodT:
    """Decorates a method that groups, so that its result knows the members of each group."""

    @functools.wraps(method)
    def group(self: Any, *args: Any, **kwargs: Any) -> Any:
        from gridshift.api.seasons import by_time_grouper

        check_arguments(method, self, *args, **kwargs)
        members = Members(self.copy(), method.__name__, args, kwargs)
        grouped = by_time_grouper(members) or method(members.array, *args, **kwargs)
        vars(grouped)["members"] = members
        return grouped

    return cast(MethodT, group)
