"""The keywords of xarray's reductions."""

from __future__ import annotations

from dataclasses import replace
from typing import TypedDict

from gridshift.api.request import Request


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


def with_keywords(request: Request, keywords: Keywords) -> Request:
    """`request`, with the keywords that affect its values: all but `keep_attrs`."""
    if unknown := keywords.keys() - Keywords.__annotations__.keys():
        raise TypeError(f"a reduction takes no keyword {min(unknown)!r}")
    min_count = "all" if keywords.get("skipna") is False else keywords.get("min_count")
    return replace(request, ddof=keywords.get("ddof") or None, min_count=min_count or None)
