"""The reduction methods that selections and groupings share."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from inspect import Parameter, Signature
from types import EllipsisType, MethodType
from typing import Any, TypeAlias, Unpack

import numpy as np

from gridshift.api.computation import Computation
from gridshift.api.keywords import Keywords
from gridshift.api.registry import ParameterSpec, ReductionSpec, reductions
from gridshift.errors import RequestRefused

Dims: TypeAlias = str | Iterable[str] | EllipsisType | None
"""Dimensions to reduce. None is all of them, or after `resample` the resampled one."""


class Reductions(ABC):
    """xarray's reductions, such as `mean` and `quantile`. They write `NAME_count` beside `NAME`.

    There is a method for each one in the engine's registry, which `gridshift reductions` lists.
    """

    def __getattr__(self, name: str) -> Callable[..., Computation]:
        # `copy` and notebooks probe for private names, for which the engine need not be asked.
        if name.startswith("_") or name not in reductions():
            raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")
        return MethodType(_method_of(reductions()[name]), self)

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *reductions()]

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


def _method_of(spec: ReductionSpec) -> Callable[..., Computation]:
    """The method that calls the reduction `spec`."""
    signature = _signature_of(spec)

    def reduce(*args: Any, **kwargs: Any) -> Computation:
        given = signature.bind(*args, **kwargs).arguments
        array: Reductions = given.pop("self")
        dim, keywords = given.pop("dim", None), given.pop("keywords", {})
        if spec.gives_label and keywords.get("skipna") is False:
            raise RequestRefused(
                f"{spec.name} always skips missing values\n"
                "  With skipna=False xarray would give the label of the first. Leave it out."
            )
        # These two are also options of a whole request, and its `history` records them so.
        method = given.pop("method", None)
        keywords |= {"ddof": given.pop("ddof")} if "ddof" in given else {}
        values = [f"{name}={_text(value)}" for name, value in given.items()]
        is_listed = any(np.ndim(value) > 0 for value in given.values())
        return array._reduce((":".join([spec.name, *values]),), dim, keywords, method, is_listed)

    described = [f"`{it.name}` is {it.help}." for it in spec.parameters.values()]
    reduce.__name__ = reduce.__qualname__ = spec.name
    reduce.__doc__ = "\n\n".join([spec.help, *described])
    vars(reduce)["__signature__"] = signature
    return reduce


def _signature_of(spec: ReductionSpec) -> Signature:
    """As in xarray: the required parameter, `dim`, and then keywords only."""

    def positional(name: str, default: Any = Parameter.empty) -> Parameter:
        return Parameter(name, Parameter.POSITIONAL_OR_KEYWORD, default=default)

    def optional(parameter: ParameterSpec, default: str) -> Parameter:
        return Parameter(parameter.name, Parameter.KEYWORD_ONLY, default=parameter.parse(default))

    return Signature(
        [
            positional("self"),
            *([positional(spec.required.name)] if spec.required else []),
            positional("dim", None),
            *(optional(it, it.default) for it in spec.parameters.values() if it.default),
            Parameter("keywords", Parameter.VAR_KEYWORD),
        ]
    )


def _text(value: Any) -> str:
    """A parameter's value as a request spells it. A float32 becomes the float64 that it equals."""
    return ",".join(str(item) for item in np.atleast_1d(value).tolist())
