"""xarray's operators and elementwise methods, which Datasets and DataArrays share."""

from __future__ import annotations

import copy
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import Any, Self

import numpy as np

from gridshift.api.expressions import FUNCTIONS
from gridshift.errors import RequestRefused

_SYNONYMS = {"radians": "deg2rad", "degrees": "rad2deg"}
OPERATORS = {
    **{"add": "add", "sub": "subtract", "mul": "multiply", "truediv": "divide", "pow": "power"},
    **{"floordiv": "floor_divide", "mod": "remainder", "eq": "equal", "ne": "not_equal"},
    **{"and": "bitwise_and", "or": "bitwise_or", "xor": "bitwise_xor"},
    **{"lt": "less", "le": "less_equal", "gt": "greater", "ge": "greater_equal"},
}
"""The function of each of Python's binary operators."""


def _operator(function: str, is_reflected: bool = False) -> Callable[..., Any]:
    def apply(self: Elementwise, *other: Any) -> Any:
        if is_reflected:
            return self._apply(function, [*other, self], named="common")
        return self._apply(function, [self, *other], named="common")

    return apply


def _operators(function: str) -> tuple[Callable[..., Any], Callable[..., Any]]:
    return _operator(function), _operator(function, is_reflected=True)


class Elementwise(ABC):
    """Functions of each element. Operands are broadcast by the names of their dimensions."""

    __add__, __radd__ = _operators("add")
    __sub__, __rsub__ = _operators("subtract")
    __mul__, __rmul__ = _operators("multiply")
    __truediv__, __rtruediv__ = _operators("divide")
    __floordiv__, __rfloordiv__ = _operators("floor_divide")
    __mod__, __rmod__ = _operators("remainder")
    __pow__, __rpow__ = _operators("power")
    __and__, __rand__ = _operators("bitwise_and")
    __or__, __ror__ = _operators("bitwise_or")
    __xor__, __rxor__ = _operators("bitwise_xor")
    __lt__, __le__ = _operator("less"), _operator("less_equal")
    __gt__, __ge__ = _operator("greater"), _operator("greater_equal")
    __eq__ = _operator("equal")
    __ne__ = _operator("not_equal")
    __neg__, __pos__ = _operator("negative"), _operator("positive")
    __abs__, __invert__ = _operator("absolute"), _operator("invert")
    __hash__ = None  # type: ignore[assignment]

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **keywords: Any) -> Any:
        function = _SYNONYMS.get(ufunc.__name__, ufunc.__name__)
        if method != "__call__" or keywords or ufunc.signature:
            called = ufunc.__name__ + ("" if method == "__call__" else f".{method}")
            raise RequestRefused(
                f"cannot apply {called}{' with keywords' if keywords else ''}\n"
                "  Only a plain call works, element by element. Use a method, or gridshift.apply."
            )
        if function in FUNCTIONS and (getattr(np, ufunc.__name__, None) is ufunc):
            return self._apply(function, operands)
        from gridshift.api.apply_ufunc import apply_ufunc

        made = apply_ufunc(ufunc, *operands, output_core_dims=[()] * ufunc.nout, keep_attrs=False)
        is_one_array = hasattr(type(made), "name")  # It has the first array's name, as in xarray.
        names = (own.name for own in operands if hasattr(type(own), "name"))
        return made.rename(next(names)) if is_one_array else made

    def __array__(self, *_: Any, **__: Any) -> np.ndarray:
        raise RequestRefused(
            "a lazy array has no values yet\n"
            "  Use NumPy's ufuncs, and gridshift.where and so on in place of xarray's functions.\n"
            '  Pass any other function to gridshift.apply(func, array, along="time"). A small\n'
            "  array can go on in xarray after compute()."
        )

    def where(self, cond: Any, other: Any = None, drop: bool = False) -> Self:
        """The elements for which `cond` is true, and elsewhere `other`, or NaN."""
        cond, other = (given(self) if callable(given) else given for given in (cond, other))
        if drop:
            return self._where_dropping(cond, other)
        if other is None:
            return self._apply("mask", [self, cond])
        return self._apply("where", [cond, self, other], order=[1, 0, 2])

    def clip(self, min: Any = None, max: Any = None, *, out: None = None) -> Self:
        """The elements, raised to `min` and lowered to `max`. NaN stays."""
        if out is not None:
            raise RequestRefused("a lazy array cannot be written to `out`\n  Leave it out.")
        raised = copy.copy(self) if min is None else self._apply("maximum", [self, min])
        return raised if max is None else raised._apply("minimum", [raised, max])

    def isnull(self) -> Self:
        """True where an element is NaN or masked."""
        return self._apply("isnan", [self])

    def notnull(self) -> Self:
        """True where an element is neither NaN nor masked."""
        return self._apply("invert", [self.isnull()])

    def fillna(self, value: Any) -> Self:
        """The elements, with `value` in place of NaN."""
        return self.where(self.notnull(), value)

    def astype(self, dtype: Any) -> Self:
        """The elements as another type. The job fails if an integer type cannot hold one."""
        name = np.dtype(dtype).name
        if name not in FUNCTIONS:
            raise RequestRefused(f"cannot convert to {name}\n  Use float64, int64 or bool.")
        return self._apply(name, [self])

    def _where_dropping(self, cond: Any, other: Any) -> Self:
        """`where`, without the labels for which `cond` is nowhere true."""
        raise RequestRefused("where cannot drop labels here\n  Select them with sel.")

    @abstractmethod
    def _apply(
        self,
        function: str,
        operands: Sequence[Any],
        order: Sequence[int] | None = None,
        named: str = "first",
    ) -> Self:
        """`function` of `operands`. It has the "first" one's name, or their "common" one."""
