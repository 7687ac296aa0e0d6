"""Gives a stored result the dimensions that xarray would have given it.

The engine stores one form: the source's order of dimensions, after `quantile` if that is
one, with a dimension of length one where a single label was selected, and with years labelled by
their start. xarray's form also depends on how the request was spelled, which only this side knows.
"""

from __future__ import annotations

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace

import xarray as xr


@dataclass(frozen=True)
class Label:
    """A scalar coordinate that the stored result lacks."""

    name: str
    text: str
    """Its value, in a form that compares even with a date of another calendar."""
    variable: xr.Variable = field(compare=False)

    @classmethod
    def of(cls, name: str, coordinate: xr.Variable) -> Label:
        """The label of a scalar `coordinate`. It names no bounds, since the result has none."""
        attrs = {key: it for key, it in coordinate.attrs.items() if key != "bounds"}
        return cls(name, str(coordinate.values), xr.Variable((), coordinate.values, attrs))


@dataclass(frozen=True)
class Form:
    """The details of some calls that change the shape of xarray's result, but no stored value.

    Dimensions have their stored names here. Only `shown` gives `year` for a grouped `time`.
    """

    dims: tuple[str, ...]
    """The dimensions that xarray has, in its order."""
    scalars: frozenset[str] = frozenset()
    """The stored dimensions of which one element was selected."""
    dropped: frozenset[str] = frozenset()
    """The dimensions that were selected with `drop=True`."""
    selections: tuple[tuple[str, str], ...] = ()
    """All selections, which tell whether two operands have the same scalar coordinate."""
    periods: Mapping[str, str] = field(default_factory=dict)
    """xarray's name for each resampled dimension."""
    looked_up: frozenset[tuple[str | None, str, float | None]] = frozenset()
    """The coordinates that grouped arithmetic adds: a dimension, a name, and a value.

    Without a value, it is that part of the dimension's dates, such as `month`. Without a
    dimension, it is a scalar.
    """
    left_labels: frozenset[Label] = frozenset()
    """The scalar coordinates that are left of selections whose dimension is no longer stored."""
    own_labels: frozenset[tuple[str, float]] = frozenset()
    """Each stored label that it has in place of a dimension, as a GRIB variable has its level."""
    bare: bool = False
    """Whether `keep_attrs` was False."""
    removed: frozenset[str] = frozenset()
    """The coordinates that a user's function has dropped."""

    def shown(self, dim: str) -> str:
        """xarray's name for the stored dimension `dim`."""
        return self.periods.get(dim, dim)

    def levels(self) -> frozenset[float]:
        """The levels of quantiles among the coordinates of `looked_up`."""
        return frozenset(value for *_, value in self.looked_up if value is not None)

    def with_scalar(self, dim: str) -> Form:
        """The form after one element of `dim` was selected."""
        return replace(
            self,
            dims=tuple(other for other in self.dims if other != dim),
            scalars=self.scalars | {dim},
        )

    def without(self, gone: Collection[str]) -> Form:
        """The form without all that it knows about some dimensions."""
        return replace(
            self,
            dims=tuple(dim for dim in self.dims if dim not in gone),
            scalars=self.scalars.difference(gone),
            dropped=self.dropped.difference(gone),
            selections=tuple((dim, at) for dim, at in self.selections if dim not in gone),
            periods={dim: period for dim, period in self.periods.items() if dim not in gone},
            looked_up=frozenset(own for own in self.looked_up if own[0] not in gone),
        ).without_left_labels(gone)

    def without_left_labels(self, names: Collection[str]) -> Form:
        """The form in which these `names` are free for other coordinates."""
        kept = frozenset(own for own in self.left_labels if own.name not in names)
        return replace(self, left_labels=kept)

    def apply(self, stored: xr.Dataset, names: Sequence[str]) -> xr.Dataset:
        """`stored` as xarray would have shaped it. `names` are the arrays that have this form."""
        result = _without_attributes(stored) if self.bare else stored
        # Several reductions keep their stored order, with `quantile` in front.
        order = (
            (..., *self.dims) if "quantile" in self.dims or not self.periods else (*self.dims, ...)
        )
        ordered = {
            name: result[name].variable.transpose(*order, missing_dims="ignore") for name in names
        }
        result = result.assign(ordered)
        result = self._with_looked_up(result)
        for dim in (dim for dim in self.periods if self.shown(dim) != dim):
            if not any("year" in result[name].dims for name in names):  # Another variable's years.
                result = result.drop_dims("year", errors="ignore")
            result = result.assign_coords({dim: result[dim].dt.year.data}).rename({dim: "year"})
        # The order decides whether a coordinate over two of these dimensions is dropped.
        last_selection = {dim: place for place, (dim, _) in enumerate(self.selections)}
        for dim in sorted(self.scalars, key=lambda own: last_selection.get(own, -1)):
            # A source may have gained a label twice since it was selected.
            if result.sizes.get(self.shown(dim)) == 1:
                result = result.isel({self.shown(dim): 0}, drop=dim in self.dropped)
        left = dict(sorted((own.name, own.variable) for own in self.left_labels))
        result = result.assign_coords(
            {name: it for name, it in left.items() if name not in {*result.variables, *result.dims}}
        )
        return result.drop_vars(self.removed.intersection(result.coords).difference(result.dims))

    def _with_looked_up(self, result: xr.Dataset) -> xr.Dataset:
        """`result` with the coordinates of `looked_up`. As in xarray, scalars must agree."""
        levels = {value for dim, _, value in self.looked_up if dim is None}
        if levels and "quantile" not in result.dims:
            levels |= {result["quantile"].item()} if "quantile" in result.coords else set()
            result = result.drop_vars("quantile", errors="ignore")
            if len(levels) == 1:
                result = result.assign_coords(quantile=levels.pop())
        along = (own for own in self.looked_up if own[0] and own[1] not in result.data_vars)
        for dim, name, value in sorted(along, key=str):
            values = result[f"{dim}.{name}"].data if value is None else [value] * result.sizes[dim]
            result = result.assign_coords({name: (dim, values)})
        return result


def _without_attributes(result: xr.Dataset) -> xr.Dataset:
    bare = result.drop_attrs(deep=False)
    return bare.assign(
        {name: array.drop_attrs(deep=False) for name, array in bare.data_vars.items()}
    )
