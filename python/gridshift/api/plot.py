"""`.plot`: computes a small result, and hands it to xarray's plotting methods."""

from __future__ import annotations

import importlib.util
from collections.abc import Callable
from typing import Any, Protocol

from gridshift.engine.units import size
from gridshift.errors import RequestRefused

_MAX_PLOT_BYTES = 1 << 30
"""No screen shows more. A larger result most likely lacks a selection or a reduction."""


class Computable(Protocol):
    """What a plot needs of a lazy array or dataset."""

    @property
    def nbytes(self) -> int: ...

    def compute(self, *, cluster: Any = None) -> Any: ...

    def _template(self) -> Any: ...


class Plot:
    """As xarray's accessor: `.plot()`, `.plot.contourf()` and so on. Each call runs the job.

    The calls also take `cluster=`. To draw one result several times, `compute` it first.
    """

    def __init__(self, lazy: Computable) -> None:
        self._lazy = lazy

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self.__getattr__("__call__")(*args, **kwargs)

    def __dir__(self) -> list[str]:
        return [name for name in dir(self._lazy._template().plot) if not name.startswith("_")]

    def __getattr__(self, method: str) -> Callable[..., Any]:
        if method != "__call__" and (method.startswith("_") or method not in dir(self)):
            raise AttributeError(f"xarray has no plot called {method!r}")

        def draw(*args: Any, cluster: Any = None, **kwargs: Any) -> Any:
            if not importlib.util.find_spec("matplotlib"):
                raise RequestRefused("plotting needs matplotlib\n  pip install matplotlib")
            if self._lazy.nbytes > _MAX_PLOT_BYTES:
                raise RequestRefused(
                    f"a plot of {size(self._lazy.nbytes)} is unlikely to be meant\n"
                    '  Select or reduce first, as in .mean("time"), or call compute().plot().'
                )
            return getattr(self._lazy.compute(cluster=cluster).plot, method)(*args, **kwargs)

        return draw
