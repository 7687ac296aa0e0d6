"""The reduction methods that selections and groupings share."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import replace
from inspect import Parameter, Signature
from types import EllipsisType, MethodType
from typing import Any, ClassVar, TypeAlias, TypedDict, Unpack, cast

import numpy as np
import xarray as xr

from gridshift.api.computation import Computation
from gridshift.api.registry import ParameterSpec, ReductionSpec, parse_call, reductions
from gridshift.api.variable import Aggregate
from gridshift.boundary import check_arguments, entry, without_harmless
from gridshift.errors import RequestRefused, UnsupportedArgument

Dims: TypeAlias = str | Iterable[str] | EllipsisType | None
"""Dimensions to reduce. None is all of them, or after `resample` the resampled one."""
_OF_FLOX = ("map-reduce", "cohorts", "blockwise")
_IN_PLACE_OF = {
    **dict.fromkeys(
        ["data", "variable"],
        "Pass on the lazy array itself. Its values are in compute() or values.",
    ),
    **dict.fromkeys(
        ["chunks", "chunksizes"],
        "The source's are in encoding[\"chunks\"], and the job's in plan().",
    ),
    **dict.fromkeys(["set_xindex", "drop_indexes"], "sel takes any coordinate of one dimension."),
}
"""The advice for those of xarray's names that `gridshift.apply` would not help with."""


class Keywords(TypedDict, total=False):
    """What a reduction takes besides its dimensions."""

    keep_attrs: bool | None
    """With False, the variables that are returned have no attributes. Those stored keep them."""
    skipna: bool | None
    """With False, a cell that has any missing value is NaN."""
    ddof: int
    """Delta degrees of freedom: a variance is divided by the count minus this."""
    min_count: int | None
    """A cell with fewer valid values is NaN. xarray has it only for sums; here all take it."""


def is_false(option: Any) -> bool:
    """Whether an `option` that is on by default has been turned off, as by 0 or NumPy's False."""
    return option is not None and not option


class NotSupported(RequestRefused, AttributeError):
    """A method or property that xarray has and Gridshift lacks."""


def missing_attribute(lazy: object, name: str, in_xarray: type) -> AttributeError:
    """The error for a `name` that `lazy` lacks. It stands for xarray's class `in_xarray`."""
    if not name.startswith("_") and hasattr(in_xarray, name):
        advice = _IN_PLACE_OF.get(name) or (
            "If it treats each series or map by itself, run xarray's own on tiles, with\n"
            '  gridshift.apply(func, array, along="time"). A small array can go on after compute().'
        )
        return NotSupported(
            f"xarray's {name} is not supported on a lazy {type(lazy).__name__}\n  {advice}"
        )
    return AttributeError(f"{type(lazy).__name__!r} object has no attribute {name!r}")


class Reductions(ABC):
    """xarray's reductions, such as `mean` and `quantile`. They write `NAME_count` beside `NAME`.

    There is a method for each one in the engine's registry, which `gridshift reductions` lists.
    """

    _in_xarray: ClassVar[type]
    """The class of xarray that this one stands for."""

    def __getattr__(self, name: str) -> Any:
        # `copy` and notebooks probe for private names, for which the engine need not be asked.
        if not name.startswith("_") and name in reductions():
            return MethodType(entry(_method_of(reductions()[name])), self)
        raise missing_attribute(self, name, self._in_xarray)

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
        calls = (ops,) if isinstance(ops, str) else tuple(ops)
        return self._reduce(_aggregate(calls, keywords, method), dim)

    @abstractmethod
    def _reduce(self, how: Aggregate, dim: Dims) -> Computation:
        """Reduces `dim` as `how` says, which does not have its dimensions yet."""


def _aggregate(calls: Iterable[str], keywords: Keywords, method: str = "linear") -> Aggregate:
    """`method` and `ddof` go to each of the `calls` that takes them and has none of its own."""
    if unknown := keywords.keys() - Keywords.__annotations__.keys():
        raise UnsupportedArgument(f"a reduction takes no keyword {min(unknown)!r}")
    if not method:
        raise RequestRefused(f"method must name a method of numpy.quantile, and is {method!r}")
    functions: list[dict[str, Any]] = [
        {"name": name, "parameters": given} for name, given in map(parse_call, calls)
    ]
    shared = {"method": method != "linear" and method, "ddof": keywords.get("ddof")}
    for key, what in (("method", "quantile"), ("ddof", "variance")):
        known = [function for function in functions if function["name"] in reductions()]
        takers = [own for own in known if key in reductions()[own["name"]].parameters]
        if shared[key] and not takers:
            raise RequestRefused(f"{key}: there is no {what} to apply it to; leave it out")
        for function in takers if shared[key] else []:
            function["parameters"].setdefault(key, shared[key])
    min_count = "all" if is_false(keywords.get("skipna")) else keywords.get("min_count")
    bare = is_false(keywords.get("keep_attrs"))
    return Aggregate(functions, over=(), min_count=min_count or None, bare=bare)


def _method_of(spec: ReductionSpec) -> Callable[..., Computation]:
    """The method that calls the reduction `spec`."""
    signature = _signature_of(spec)

    def reduce(*args: Any, **kwargs: Any) -> Computation:
        given = check_arguments(reduce, *args, **kwargs)
        array: Reductions = given.pop("self")
        dim, keywords = given.pop("dim", None), given.pop("keywords", {})
        keywords = without_harmless(keywords, Keywords.__annotations__)
        if keywords.get("method") in _OF_FLOX:  # These choose only how flox would compute.
            del keywords["method"]
        keywords.pop("engine", None)
        dim = _dims_as_numpy_gives_them(array, dim, keywords)
        if spec.gives_label and is_false(keywords.get("skipna")):
            raise RequestRefused(
                f"{spec.name} always skips missing values\n"
                "  With skipna=False xarray would give the label of the first. Leave it out."
            )
        if spec.name in ("first", "last") and is_false(keywords.get("skipna")):
            raise RequestRefused(f"{spec.name} always skips missing values\n  Use fillna first.")
        call = ":".join([spec.name, *(f"{name}={_text(value)}" for name, value in given.items())])
        is_listed = any(np.ndim(value) > 0 for value in given.values())
        return array._reduce(
            replace(_aggregate([call], cast(Keywords, keywords)), listed_q=is_listed), dim
        )

    described = [
        f"`{parameter.name}` is {parameter.help}." for parameter in spec.parameters.values()
    ]
    reduce.__name__ = reduce.__qualname__ = spec.name
    reduce.__doc__ = "\n\n".join([spec.help, *described])
    vars(reduce)["__signature__"] = signature
    return reduce


def _dims_as_numpy_gives_them(array: Any, dim: Dims, keywords: dict[str, Any]) -> Dims:
    """`dim`, or the dimensions of an `axis` in `keywords`, as `np.mean(x, axis=0)` passes it."""
    if "axis" not in keywords or dim is not None or array._in_xarray is not xr.DataArray:
        return dim
    axes = np.atleast_1d(keywords.pop("axis"))
    if axes.dtype.kind != "i" or not all(-array.ndim <= axis < array.ndim for axis in axes):
        raise RequestRefused(f"axis must count among the dimensions {array.dims}")
    return [array.dims[axis] for axis in axes]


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
            *(
                optional(parameter, parameter.default)
                for parameter in spec.parameters.values()
                if parameter.default
            ),
            Parameter("keywords", Parameter.VAR_KEYWORD),
        ]
    )


def _text(value: Any) -> str:
    """A parameter's value as a request spells it. A float32 becomes the float64 that it equals."""
    return ",".join(str(item) for item in np.atleast_1d(value).tolist())
