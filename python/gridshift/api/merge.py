"""`gridshift.merge`, and `gridshift.open_mfdataset`, which merges and concatenates sources."""

from __future__ import annotations

import functools
import glob
import itertools
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import xarray as xr

from gridshift.api.alignment import align
from gridshift.api.concat import are_one_variable, concat
from gridshift.api.dataset import DataArray, Dataset, Lazy, as_lazy
from gridshift.api.source import source
from gridshift.errors import RequestRefused

_OF_CONCAT = ("data_vars", "coords", "compat", "join", "combine_attrs")
_CONCURRENT_OPENS = 8


def merge(
    objects: Iterable[Any],
    compat: str = "no_conflicts",
    join: str = "outer",
    fill_value: Any = None,
) -> Dataset:
    """One Dataset of named arrays and Datasets. What they share is read and computed once.

    Variables of one name are combined if they have no cell in common. With `compat="override"`, the
    first is kept. `join` and `fill_value` are those of `align`.
    """
    given = [as_dataset(part, may_be_eager=True) for part in objects]
    if not any(isinstance(part, Lazy) for part in given):
        raise RequestRefused("none of the objects is a lazy Dataset or DataArray")
    names = [name for part in given for name in part]
    # A job stores each variable with its own labels, and its readers make the outer join.
    is_plain = join == "outer" and fill_value is None and len(set(names)) == len(names)
    aligned = given if is_plain else align(*given, join=join, fill_value=fill_value)
    datasets, variables = [*map(as_lazy, aligned)], {}
    for name in dict.fromkeys(names):
        having = [at for at, dataset in enumerate(datasets) if name in dataset._written]
        each = [datasets[at]._written[name] for at in having]
        variables[name] = each[0]
        if each[1:] and compat != "override" and not are_one_variable(each):
            pairs = itertools.combinations([given[at][name].indexes for at in having], 2)
            if compat != "no_conflicts" or fill_value is not None or any(map(_overlap, pairs)):
                raise RequestRefused(
                    f"two of the variables have the same name, {name}, and may conflict\n"
                    '  Use rename, combine_first, or compat="override".'
                )
            arrays = (datasets[at][name] for at in having)
            variables[name] = functools.reduce(DataArray.combine_first, arrays)._operand(name)
    return Dataset._of_unjoined(variables)._made_of(*given)


def _overlap(indexes: Sequence[Any]) -> bool:
    ours, theirs = indexes
    return all(ours[dim].isin(theirs[dim]).any() for dim in ours.keys() & theirs.keys())


def as_dataset(part: Any, may_be_eager: bool = False) -> Any:
    """A lazy Dataset or named DataArray as a Dataset. One of xarray stays one, if it may."""
    if not isinstance(part, Lazy | xr.DataArray | xr.Dataset if may_be_eager else Lazy):
        raise RequestRefused(f"a {type(part).__name__} is no lazy Dataset or DataArray")
    if isinstance(part, xr.DataArray) and part.name is None:
        raise RequestRefused("cannot merge a DataArray that has no name\n  Use rename.")
    return part if isinstance(part, Dataset | xr.Dataset) else part.to_dataset()


def open_mfdataset(
    paths: Any,
    *,
    combine: str = "by_coords",
    concat_dim: Any = None,
    preprocess: Callable[[Dataset], Any] | None = None,
    chunks: Any = None,
    engine: Any = None,
    parallel: bool = False,
    **options: Any,
) -> Any:
    """Several files or stores as one lazy Dataset.

    Parameters
    ----------
    paths
        A list or a glob. With "nested", each item is anything that `source` takes, such as the glob
        of one member's files. Lists are nested as deeply as there are dimensions.
    combine
        "by_coords" is `source(paths)`, which orders the files by their labels. "nested" puts them
        along `concat_dim` in the order given.
    concat_dim
        A `dim` of `concat`, or a list with one for each level. None merges.
    preprocess
        With "nested", a function that changes each lazy Dataset first.
    chunks, engine, parallel
        These tell xarray how to read, and have no effect.
    options
        Those of `source`, and with "nested" those of `concat`.
    """
    of_concat = {name: options.pop(name) for name in _OF_CONCAT if name in options}
    if combine == "by_coords" and concat_dim is None and preprocess is None:
        usual = {"data_vars": "minimal", "coords": "minimal", "compat": "override", "join": "exact"}
        if of_concat.items() <= usual.items():
            return source(paths, **options)
    if combine != "nested":
        raise RequestRefused(
            'combine is "nested", or "by_coords" without concat_dim, preprocess or options of '
            'concat\n  List the files in order, and pass combine="nested" and concat_dim.'
        )
    if isinstance(paths, str | os.PathLike):
        pattern, paths = paths, sorted(glob.glob(os.path.expanduser(paths)))
        if not paths:
            raise RequestRefused(f"no local file matches {pattern}\n  Give URLs as a list.")
    dims = concat_dim if isinstance(concat_dim, list | tuple) else [concat_dim]
    return _nested(paths, dims, functools.partial(source, **options), preprocess, of_concat)


def _nested(
    paths: Any,
    dims: Sequence[Any],
    open_one: Callable[[Any], Any],
    preprocess: Callable[[Dataset], Any] | None,
    options: Mapping[str, Any],
) -> Any:
    if not dims or isinstance(paths, str | os.PathLike) or not (paths := list(paths)):
        raise RequestRefused("the paths need one level of lists for each concat_dim")
    if dims[1:]:
        parts = [_nested(inner, dims[1:], open_one, preprocess, options) for inner in paths]
    else:
        with ThreadPoolExecutor(_CONCURRENT_OPENS) as threads:
            parts = [*threads.map(open_one, paths)]
        parts = [*map(preprocess, parts)] if preprocess else parts
    if dims[0] is None:
        return merge(parts, **{key: options[key] for key in options.keys() & {"compat", "join"}})
    return concat(parts, dims[0], **options)
