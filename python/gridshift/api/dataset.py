"""Lazy Datasets and DataArrays: selecting, chunking and reducing them reads no data."""

from __future__ import annotations

import copy
import warnings
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal, Self, overload

from gridshift import engine
from gridshift.api.computation import Computation
from gridshift.api.keywords import Keywords, with_keywords
from gridshift.api.periods import Label, grouped_by_year, period
from gridshift.api.reductions import Dims, Reductions
from gridshift.api.registry import reductions
from gridshift.api.request import Grouping, Request, Selections, by_label, by_position, chunk_rule
from gridshift.errors import RequestRefused
from gridshift.escape import escape
from gridshift.locations import Location, absolute
from gridshift.result.xarray_compat import XarrayConventions


def source(
    location: Location,
    *,
    group: str | None = None,
    absent_chunks: Literal["error", "fill"] = "error",
) -> Dataset:
    """Describes a Zarr archive, from its metadata alone.

    Parameters
    ----------
    location
        A path, an `s3://` URL, or `synth://?years=1980..2024&grid=300x600&seed=7`.
    group
        The path of a group inside it.
    absent_chunks
        Whether a missing input chunk fails the job, or is read as the fill value.
    """
    address = absolute(f"{location}/{group.strip('/')}" if group else location)
    described = engine.call("describe", address)
    for name, reason in described["left_out"].items():
        warnings.warn(escape(f"leaving out {name}: {reason}"), stacklevel=2)
    dims = {name: it["dims"] for name, it in described["variables"].items() if it["dims"]}
    if not dims:
        raise RequestRefused(
            f'{address} has no variables\n  If they lie in a group, name it: group="2019".'
        )
    return Dataset(Request(address, tuple(dims), absent_chunks), dims)


class Selection(Computation, Reductions):
    """Some variables of a source, or a part of them. Run as it is, it is a plain rechunk."""

    def __init__(self, request: Request, dims: Mapping[str, Sequence[str]]) -> None:
        super().__init__(request, XarrayConventions(is_dataset=isinstance(self, Dataset)))
        self._source_dims = dims

    @property
    def dims(self) -> tuple[str, ...]:
        """The dimensions, without those of which one index or one number was selected."""
        request = self._request
        # A string may select many labels, as "2019" does, so its dimension is kept.
        chosen = request.sel + request.isel
        gone = {dim for dim, at in chosen if not isinstance(at, slice | list | str)}
        dims = (dim for name in request.variables for dim in self._source_dims[name])
        return tuple(dict.fromkeys(dim for dim in dims if dim not in gone))

    def sel(
        self,
        indexers: Mapping[str, Any] | None = None,
        method: Literal["nearest"] | None = None,
        *,
        drop: bool = False,
        **by_name: Any,
    ) -> Self:
        """Selects by label: one label, the nearest to one, or a slice, which includes both ends.

        A slice runs as the coordinate does: `lat=slice(70, 50)` if latitudes descend.
        """
        chosen = by_label({**(indexers or {}), **by_name}, method)
        if taken := dict(chosen).keys() & dict(self._request.isel):
            raise RequestRefused(
                f"{min(taken)} is already selected by position\n  Use sel first, and then isel."
            )
        return self._with(sel=self._request.sel + chosen, drop=self._dropping(chosen, drop))

    def isel(
        self, indexers: Mapping[str, Any] | None = None, drop: bool = False, **by_name: Any
    ) -> Self:
        """Selects by position: one index, or a slice. Negative ones count from the end."""
        chosen = by_position({**(indexers or {}), **by_name})
        return self._with(isel=self._request.isel + chosen, drop=self._dropping(chosen, drop))

    def chunk(self, chunks: Mapping[str, Any] | int | None = None, **by_name: Any) -> Self:
        """Sets the tiles: a length, -1 for all, or for time "year", "month" or "day".

        Lengths count from the start of the selection. A `TimeResampler` works as a period. None
        and "auto" leave a dimension as it is. One length alone stands for every dimension.
        """
        named = chunks if isinstance(chunks, Mapping) else dict.fromkeys(self.dims, chunks)
        given = {**named, **by_name}.items()
        rules = {dim: chunk_rule(chunk) for dim, chunk in given if chunk not in (None, "auto")}
        return self._with(chunks={**self._request.chunks, **rules})

    def resample(self, indexer: Mapping[str, Any] | None = None, **by_name: Any) -> Resample:
        """Groups time into calendar years ("YS", "YE"), months ("MS", "ME") or days ("D").

        What is stored labels a period by its start, whatever the frequency.
        """
        match list({**(indexer or {}), **by_name}.items()):
            case [(dim, frequency)]:
                by, label = period(frequency)
                return Resample(self._with(by=Grouping(dim, by)), dim, label)
        raise RequestRefused(
            'resample takes one dimension and nothing else, as in resample(time="YS")'
        )

    def groupby(self, group: str) -> Resample:
        """Groups by "time.year": as `resample(time="YS")`, but along a dimension `year`."""
        dim = grouped_by_year(group)
        return Resample(self._with(by=Grouping(dim, "year")), dim, "year")

    def _reduce(
        self,
        ops: tuple[str, ...],
        dim: Dims,
        keywords: Keywords,
        method: str | None = None,
        listed_q: bool = False,
        resampled: str | None = None,
        label: Label = "start",
    ) -> Computation:
        if dim is None or dim is ...:
            over = self.dims
        else:
            over = (dim,) if isinstance(dim, str) else tuple(dim)
        if not ops or not over:
            raise RequestRefused("a reduction needs at least one operation and one dimension")
        if resampled is not None and resampled not in over:
            raise RequestRefused(f"after resample, dim must include {resampled!r}")
        bare = keywords.get("keep_attrs") is False
        request = with_keywords(self._request, keywords)
        return Computation(
            replace(
                request, variables=self._variables_with(over), reduce=ops, over=over, method=method
            ),
            replace(
                self._conventions, resampled=resampled, label=label, listed_q=listed_q, bare=bare
            ),
        )

    def _variables_with(self, dims: tuple[str, ...]) -> tuple[str, ...]:
        """The variables that have all `dims`. If none has, the engine is left to say so."""
        names = self._request.variables
        having = tuple(name for name in names if set(dims) <= set(self._source_dims[name]))
        if having and (missing := [name for name in names if name not in having]):
            warnings.warn(f"leaving out {missing}, which lack some of {dims}", stacklevel=4)
        return having or names

    def _dropping(self, chosen: Selections, drop: bool) -> tuple[str, ...]:
        return self._request.drop + tuple(dim for dim, _ in chosen if drop)

    def _with(self, **changes: Any) -> Self:
        changed = copy.copy(self)
        changed._request = replace(self._request, **changes)
        return changed


class DataArray(Selection):
    """One variable of a source."""

    @property
    def name(self) -> str:
        """The variable's name."""
        return self._request.variables[0]


class Dataset(Selection):
    """Several variables of a source, which one job handles together."""

    def __iter__(self) -> Iterator[str]:
        return iter(self._request.variables)

    def __getattr__(self, name: str) -> Any:
        """A reduction, or else a variable: as in xarray, methods come first."""
        if not name.startswith("_") and name in reductions():
            return super().__getattr__(name)
        # `copy` asks for private names before there is a request.
        if name.startswith("_") or name not in self:
            raise AttributeError(f"there is no variable or method {name!r}")
        return self[name]

    @overload
    def __getitem__(self, key: str) -> DataArray: ...
    @overload
    def __getitem__(self, key: list[str]) -> Dataset: ...
    def __getitem__(self, key: str | list[str]) -> DataArray | Dataset:
        """One variable as a `DataArray`, or a list of them as a `Dataset`."""
        names = (key,) if isinstance(key, str) else tuple(key)
        if not names or not set(names) <= set(self):
            raise RequestRefused(f"there is no variable {key!r}; choose from {list(self)}")
        kind = DataArray if isinstance(key, str) else Dataset
        return kind(replace(self._request, variables=names), self._source_dims)


@dataclass(frozen=True)
class Resample(Reductions):
    """A selection grouped into periods, which a reduction turns into one value each."""

    _selection: Selection
    _dim: str
    _label: Label

    def _reduce(
        self,
        ops: tuple[str, ...],
        dim: Dims,
        keywords: Keywords,
        method: str | None = None,
        listed_q: bool = False,
    ) -> Computation:
        dim = self._dim if dim is None else dim
        return self._selection._reduce(ops, dim, keywords, method, listed_q, self._dim, self._label)
