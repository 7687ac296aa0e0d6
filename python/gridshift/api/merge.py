"""`gridshift.merge`, and `gridshift.open_mfdataset`, which merges and concatenates sources."""

from __future__ import annotations

import functools
import glob
import itertools
import os
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any, Literal

import numpy as np
import xarray as xr

from gridshift.api.alignment import check_have_same_units, templates_of, with_common_labels
from gridshift.api.attributes import attribute_edit
from gridshift.api.concat import OPTIONS, are_one_variable, check_are_options, concat
from gridshift.api.dataset import DataArray, Dataset, Lazy, as_lazy
from gridshift.api.in_memory import or_xarrays
from gridshift.api.seams import check_leave_no_gap
from gridshift.api.source import source
from gridshift.api.time_axis import refusal_for_times
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.stores import remote_of

_OF_MERGE = {"compat", "join", "fill_value", "combine_attrs", "time_gaps"}
_AS_A_SOURCE = {"data_vars": "minimal", "coords": "minimal", "compat": "override", "join": "exact"}
"""The options with which xarray joins files as `source` does."""
_CONCURRENT_OPENS = 8


@or_xarrays
def merge(
    objects: Iterable[Any],
    compat: str = "no_conflicts",
    join: str = "outer",
    fill_value: Any = None,
    combine_attrs: Any = "override",
    *,
    time_gaps: Literal["error", "recurring", "allow"] | None = None,
) -> Dataset:
    """One Dataset of named arrays and Datasets. What they share is read and computed once.

    Variables of one name are combined if they have no cell in common. With `compat="override"`, the
    first is kept. `join` and `fill_value` are those of `align`, and `time_gaps` that of `concat`.
    """
    objects = [part for own in objects for part in _named(own)]
    given = [as_dataset(part, may_be_eager=True) for part in objects]
    if not any(isinstance(part, Lazy) for part in given):
        raise RequestRefused("none of the objects is a lazy Dataset or DataArray")
    names = [name for part in given for name in part]
    # A job stores each variable with its own labels, and its readers make the outer join.
    is_plain = join == "outer" and fill_value is None and len(set(names)) == len(names)
    if is_plain:
        check_have_same_units(given)
    aligned = given if is_plain else with_common_labels(given, join, fill_value=fill_value)
    datasets, variables = [*map(_with_attributes, aligned)], {}
    known: set[Any] = set()
    for at, template in enumerate(templates_of(aligned) if compat == "override" else ()):
        auxiliary = template.coords.keys() - template.dims
        if len(template):
            datasets[at] = datasets[at]._without_coordinates(known & auxiliary)
        known |= auxiliary
    for name in dict.fromkeys(names):
        having = [at for at, dataset in enumerate(datasets) if name in dataset.keys()]  # noqa: SIM118
        each = [datasets[at]._written[name] for at in having]
        variables[name] = each[0]
        if each[1:] and compat != "override" and not are_one_variable(each, merges_calls=True):
            pairs = itertools.combinations([given[at][name].indexes for at in having], 2)
            if compat != "no_conflicts" or fill_value is not None or any(map(_overlap, pairs)):
                raise RequestRefused(
                    f"two of the variables have the same name, {name}, and may conflict\n"
                    '  Use rename, combine_first, or compat="override".'
                )
            check_leave_no_gap([given[at][name] for at in having], time_gaps)
            arrays = (datasets[at][name] for at in having)
            variables[name] = functools.reduce(DataArray.combine_first, arrays)._operand(name)
    merged = Dataset._of_unjoined(variables)._made_of(*given)
    if combine_attrs == "override" and isinstance(objects[0], Dataset):
        merged._attributes = objects[0]._attributes
    elif combine_attrs != "override" or isinstance(objects[0], xr.Dataset):
        each = [xr.Dataset(attrs=part.attrs) for part in given]
        attrs = merged._expected(
            "merge", lambda _: xr.merge(each, combine_attrs=combine_attrs)
        ).attrs
        merged = merged._each(Variable.without_attributes) if combine_attrs == "drop" else merged
        merged._set_global_attributes(attrs)
    of_xarray = [part for part in aligned if isinstance(part, xr.Dataset)]
    lacking = {str(name): own for part in of_xarray for name, own in part.coords.variables.items()}
    lacking = {name: own for name, own in lacking.items() if name not in merged.coords}
    # A coordinate that a lazy part has too was dropped for a conflict.
    of_lazy = {name for part in given if isinstance(part, Lazy) and lacking for name in part.coords}
    lacking = {name: own for name, own in lacking.items() if name not in of_lazy}
    return merged.assign_coords(lacking) if lacking else merged


def _with_attributes(part: Any) -> Any:
    """A Dataset of xarray as a lazy one, unless it has only coordinates."""
    if isinstance(part, Lazy) or not len(part):
        return part
    return as_lazy(part)._changed(lambda name, own: attribute_edit({}, part[name].attrs)(own))


def _named(part: Any) -> list[Any]:
    """`part`, or if that is a dict the variables in it."""
    if not isinstance(part, dict):
        return [part]
    return [
        own.rename(name) if isinstance(own, DataArray) else xr.Dataset({name: own})
        for name, own in part.items()
    ]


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
        "by_coords" orders the files by their labels, as `source(paths)` does. "nested" puts them
        along `concat_dim` in the order given.
    concat_dim
        A `dim` of `concat`, or a list with one for each level. None merges.
    preprocess
        A function that changes each lazy Dataset first.
    chunks, engine, parallel
        These tell xarray how to read, and have no effect.
    options
        Those of `source`, and those of `concat`.
    """
    if combine not in ("by_coords", "nested") or (combine != "nested" and concat_dim is not None):
        raise RequestRefused('combine is "by_coords", or "nested", which takes a concat_dim')
    of_concat = {name: options.pop(name) for name in OPTIONS if name in options}
    if combine == "by_coords" and not preprocess and of_concat.items() <= _AS_A_SOURCE.items():
        joined = source(paths, **options)
        joined = _with_the_earliest_copies(joined) if "compat" in of_concat else joined
        if reason := _disagreement_of_variables(joined):
            raise RequestRefused(
                f'{reason}\n  Pass join="outer" to pad them as xarray does, or use '
                "gridshift.source, in which each keeps its own."
            )
        return joined
    if isinstance(paths, str | os.PathLike):
        if remote := remote_of(paths):
            raise RequestRefused(f"the files on {remote} cannot be listed yet\n  Give a list.")
        pattern, paths = paths, sorted(glob.glob(os.path.expanduser(paths)))
        if not paths:
            raise RequestRefused(f"no local file matches {pattern}\n  Give URLs as a list.")

    def opened(paths: Any, depth: int) -> list[Any]:
        if depth > 1:
            return [opened(inner, depth - 1) for inner in _as_list(paths)]
        with ThreadPoolExecutor(_CONCURRENT_OPENS) as threads:
            own: list[Any] = [*threads.map(functools.partial(source, **options), _as_list(paths))]
        return [*map(preprocess, own)] if preprocess else own

    # A selection that `preprocess` makes of each file does not choose which files there are.
    of_concat["_trusts_selections"] = False
    if combine == "by_coords":
        _check_times(paths := _as_list(paths), options)
        return combine_by_coords(opened(paths, 1), **of_concat)
    return combine_nested(opened(paths, len(_dims_of(concat_dim))), concat_dim, **of_concat)


def _disagreement_of_variables(opened: Dataset) -> str | None:
    """How the labels of the variables differ, if they do. Refuses missing files among those."""
    try:
        _ = len(opened) > 1 and opened.sizes
    except RequestRefused as refusal:
        if "differ in their coordinate" in (reason := str(refusal).splitlines()[0]):
            for name in opened:  # They cannot be planned together.
                if gap := refusal_for_times(opened[name].count):
                    raise gap from None
            return reason
    return None


def _with_the_earliest_copies(opened: Dataset) -> Dataset:
    """Has a source that was just `opened` read what lacks dates from its earliest file."""
    opened._variables = {
        name: replace(own, node=own.node.with_scan_fields(differing_copies="allow"))
        for name, own in opened._variables.items()
    }
    return opened


def _check_times(paths: list[Any], options: Mapping[str, Any]) -> None:
    """Refuses files between which steps are missing, or whose steps may cover one period twice.

    Any other reason not to join them may be what `preprocess` or an option of `concat` is for.
    """
    opened = functools.cache(lambda: source(paths, **options))
    if refusal := refusal_for_times(lambda: opened().count()):
        raise refusal
    try:
        with warnings.catch_warnings(action="ignore"):
            joined = opened()
    except (RequestRefused, TypeError, ValueError):
        return
    _disagreement_of_variables(joined)


def combine_nested(datasets: Any, concat_dim: Any, **options: Any) -> Any:
    """Concatenates a list of lists, with a `dim` of `concat` for each level. None merges."""
    check_are_options("combine_nested", options)
    dim, *inner_dims = _dims_of(concat_dim)
    parts = _as_list(datasets)

    def joined(parts: list[Any], depth: int) -> Any:
        if not depth:
            return _merged(parts, options) if dim is None else concat(parts, dim, **options)
        if len({len(_as_list(inner)) for inner in parts}) > 1:
            raise RequestRefused("the lists of one level must be equally long")
        return [joined([*column], depth - 1) for column in zip(*parts, strict=True)]

    # As in xarray, the outermost level is joined first, so a new inner dimension comes before it.
    outer = joined(parts, len(inner_dims))
    return combine_nested(outer, inner_dims, **options) if inner_dims else outer


def combine_by_coords(data_objects: Iterable[Any], **options: Any) -> Dataset:
    """Concatenates the lazy Datasets that have the same variables, in the order that xarray finds
    from their labels, and merges the results. The `options` are those of `concat`."""
    check_are_options("combine_by_coords", options)
    groups = _to_concatenate([*map(as_dataset, data_objects)])
    combined = [_in_order_of_labels(parts, options) for parts in groups]
    return combined[0] if len(combined) == 1 else _merged(combined, options)


def _to_concatenate(datasets: Sequence[Dataset]) -> list[list[Dataset]]:
    """Groups of Datasets that have the same variables.

    If Datasets with other variables only continue each other, they are split by variable, so that
    one with an extra variable neither leaves a gap among the others nor hides one.
    """
    alike: dict[frozenset[str], list[Dataset]] = {}
    for dataset in datasets:
        alike.setdefault(frozenset(dataset), []).append(dataset)
    pairs = itertools.combinations(alike, 2)
    sharing = [
        itertools.product(alike[ours], alike[theirs]) for ours, theirs in pairs if ours & theirs
    ]
    indexes = {id(own): own.indexes for own in datasets} if sharing else {}
    if not sharing or any(
        _overlap([indexes[id(own)] for own in pair]) for pair in itertools.chain(*sharing)
    ):
        return [*alike.values()]
    by_holders: dict[tuple[int, ...], set[str]] = {}
    for name in dict.fromkeys(name for own in datasets for name in own):
        holders = tuple(at for at, own in enumerate(datasets) if name in own._written)
        by_holders.setdefault(holders, set()).add(name)
    return [
        [datasets[at].drop_vars([*{*datasets[at]} - names]) for at in holders]
        for holders, names in by_holders.items()
    ]


def _in_order_of_labels(parts: Sequence[Dataset], options: Mapping[str, Any]) -> Dataset:
    first, *_ = indexes = [template.indexes for template in templates_of(parts)]
    dims = [dim for dim in first if not all(first[dim].equals(other.get(dim)) for other in indexes)]
    check_have_same_units(parts, dims)
    try:
        labels = ({dim: of_part[dim] for dim in dims} for of_part in indexes)
        numbered = [xr.DataArray(number, at, dims, "part") for number, at in enumerate(labels)]
        layout = xr.combine_by_coords(numbered, join="exact", compat="equals")["part"].values
    except (KeyError, TypeError, ValueError) as error:
        raise RequestRefused(f"cannot order the parts by their labels: {error}") from error
    for axis in range(len(dims)):  # One element of each part is left.
        layout = layout.take(np.sort(np.unique(layout, return_index=True, axis=axis)[1]), axis)

    def nested(numbers: Any) -> Any:
        return [*map(nested, numbers)] if numbers.ndim else parts[numbers]

    combined: Dataset = combine_nested(nested(layout), dims, **options) if dims else parts[0]
    return combined


def _dims_of(concat_dim: Any) -> Sequence[Any]:
    return (concat_dim or [None]) if isinstance(concat_dim, list | tuple) else [concat_dim]


def _as_list(items: Any) -> list[Any]:
    if isinstance(items, str | os.PathLike | Lazy) or not (listed := list(items)):
        raise RequestRefused("there must be one level of lists for each concat_dim")
    return listed


def _merged(parts: Sequence[Any], options: Mapping[str, Any]) -> Dataset:
    """`merge` with the `options` of `concat`, of which `data_vars` and `coords` do not apply."""
    return merge(parts, **{key: options[key] for key in options.keys() & _OF_MERGE})
