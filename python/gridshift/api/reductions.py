"""The reduction methods that selections and groupings share."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from types import EllipsisType
from typing import TypeAlias, Unpack

import numpy as np

from gridshift.api.computation import Computation
from gridshift.api.keywords import Keywords

Dims: TypeAlias = str | Iterable[str] | EllipsisType | None
"""Dimensions to reduce. None is all of them, or after `resample` the resampled one."""


class Reductions(ABC):
    """xarray's reductions. They give float64, and write `NAME_count` beside `NAME`."""

    def quantile(
        self,
        q: float | Sequence[float],
        dim: Dims = None,
        *,
        method: str = "linear",
        **keywords: Unpack[Keywords],
    ) -> Computation:
        """Exact quantiles, by any `method` of `numpy.quantile`."""
        op = "quantile:" + ",".join(repr(float(one)) for one in np.atleast_1d(q))
        return self._reduce((op,), dim, keywords, method, listed_q=np.ndim(q) > 0)

    def median(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The exact median."""
        return self._reduce(("median",), dim, keywords)

    def mean(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The mean, within one unit in the last place."""
        return self._reduce(("mean",), dim, keywords)

    def sum(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The exact sum, rounded once."""
        return self._reduce(("sum",), dim, keywords)

    def count(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The number of valid values, as int64."""
        return self._reduce(("count",), dim, keywords)

    def min(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The least value."""
        return self._reduce(("min",), dim, keywords)

    def max(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The greatest value."""
        return self._reduce(("max",), dim, keywords)

    def var(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The variance."""
        return self._reduce(("var",), dim, keywords)

    def std(self, dim: Dims = None, **keywords: Unpack[Keywords]) -> Computation:
        """The standard deviation."""
        return self._reduce(("std",), dim, keywords)

    def agg(
        self,
        ops: Iterable[str],
        dim: Dims = None,
        *,
        method: str = "linear",
        **keywords: Unpack[Keywords],
    ) -> Computation:
        """Several reductions in one read.

        `agg(["mean", "quantile:0.1,0.9"])` gives `t2m_mean`, `t2m_quantile` and `t2m_count`.
        """
        return self._reduce((ops,) if isinstance(ops, str) else tuple(ops), dim, keywords, method)

    @abstractmethod
    def _reduce(
        self,
        ops: tuple[str, ...],
        dim: Dims,
        keywords: Keywords,
        method: str | None = None,
        listed_q: bool = False,
    ) -> Computation: ...
