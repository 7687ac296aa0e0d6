"""Finds the places in packages that a user may have edited (journals 1201 and 4401).

The common packages keep many registries and caches, so only what they never change by themselves is
compared with a fresh process: public numbers, and functions that stand in the place of others. Of a
less common package all globals that hold plain data are compared.
"""

from __future__ import annotations

import functools
import itertools
import operator
import subprocess
import sys
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from types import FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np

from gridshift.udf import trial
from gridshift.udf.packages import is_installed_at
from gridshift.udf.pickling import Pickled
from gridshift.udf.preparation import INHERITED_VARIABLES
from gridshift.udf.trial import Place

_NUMERICAL_PACKAGES = ("cftime", "numpy", "pandas", "scipy", "sklearn", "xarray", "xclim", "xsdba")
_TIMEOUT_S = 120
_HASH_SEEDS = (1, 2, 3)


class _Search(NamedTuple):
    """The editable `places` that were found in some `holders`, when those had these `contents`."""

    holders: list[object]
    contents: list[Any]
    places: list[Place]


_last_search = _Search([], [], [])
"""A search takes 0.1 s, and `groupby(...).map` or a Dataset makes dozens of calls in a row."""


def editable_places(packages: Collection[str]) -> list[Place]:
    """The places to compare in the loaded modules of the numerical ones among `packages`."""
    global _last_search
    wanted, last = {*packages} & {*_NUMERICAL_PACKAGES}, _last_search
    loaded = sys.modules.copy().items()
    modules = dict(sorted(item for item in loaded if item[0].partition(".")[0] in wanted))
    contents = _contents(modules, last.holders)
    if len(contents) != len(last.contents) or any(map(operator.is_not, contents, last.contents)):
        holders, places = _search(modules)
        _last_search = last = _Search(holders, _contents(modules, holders), places)
    return [*last.places]


def _contents(modules: Mapping[str, Any], holders: Sequence[object]) -> list[Any]:
    """The objects that decide the result of a search."""
    namespaces = [modules, *map(vars, holders)]
    values = [*itertools.chain.from_iterable(map(operator.methodcaller("values"), namespaces))]
    codes = [value.__code__ for value in values if type(value) is FunctionType]
    return [*itertools.chain.from_iterable(namespaces), *values, *codes]


def _search(modules: Mapping[str, Any]) -> tuple[list[object], list[Place]]:
    """The `modules` with their classes and objects, and the editable places in those."""
    holders: list[object] = []
    places: list[Place] = []
    seen = set()

    def members_of(holder: object) -> list[tuple[str, Any]]:
        try:
            members = [*vars(holder).copy().items()]
        except TypeError:
            return []
        holders.append(holder)
        return members

    for module_name, module in modules.items():
        package = module_name.partition(".")[0]
        members = dict(members_of(module))
        exported = {*members.get("__all__", ())}
        for name, value in members.items():
            # Any other name may be left by a loop over a set, whose order differs in each process.
            is_public = name in exported or name.isupper()
            is_alias = _name_of(value) not in (name, None)
            if _is_editable(name, value, is_public) or (is_alias and is_public):
                places.append((module_name, name))
            owner = value if issubclass(type(value), type) else type(value)
            is_new = (id(value), is_public) not in seen
            if is_new and str(owner.__module__).partition(".")[0] == package:
                seen.add((id(value), is_public))
                edited = (
                    member for member in members_of(value) if _is_editable(*member, is_public)
                )
                places += [(module_name, name, attribute) for attribute, _ in edited]
    return holders, places


def _name_of(value: Any) -> str | None:
    is_function = type(value) in (FunctionType, np.ufunc, type(np.median))
    return value.__name__ if is_function else None


def _is_editable(name: str, value: Any, is_public: bool) -> bool:
    if type(value) is MethodType:
        value = value.__func__
    if type(value) is FunctionType:
        return _is_users_own(value.__code__.co_filename)
    is_number = type(value) in (int, float, complex, np.ndarray) or issubclass(
        type(value), np.number
    )
    is_partial = type(value) is functools.partial
    return (is_number or is_partial) and is_public and not str(name).startswith("_")


@functools.cache
def _is_users_own(file: str) -> bool:
    """Code without a file counts too, since a notebook's has none.

    Gridshift's own does not. It wraps xarray's operators, which changes none of their numbers.
    """
    is_gridshifts = Path(file).is_relative_to(Path(__file__).parents[1])
    return not (is_gridshifts or (Path(file).is_file() and is_installed_at(Path(file))))


def compared(pickled: Pickled) -> tuple[list[Place], dict[str, bool]]:
    """The arguments of `trial.texts_at` for a function."""
    packages = dict.fromkeys(pickled.packages_with_constants, False) | pickled.undeclared_packages
    return editable_places(pickled.required_packages), packages


def edited_places(pickled: Pickled, suspects: Collection[Place] | None) -> list[str]:
    """The places that this session has changed, and that the function's `setup` leaves otherwise.

    Only the `suspects` count, if a trial has found those to differ. What fails, or varies among new
    processes as the order of a set does, shows nothing.
    """
    if suspects is not None and not suspects:
        return []
    places, packages = compared(pickled)
    here = trial.texts_at(places, packages)
    edited, seen = here.keys() & (suspects or here), []
    # A function may import a module only when it is called.
    request = [*places, *{place[:1] for place in suspects or ()}], packages
    for hash_seed in _HASH_SEEDS:
        try:
            texts = trial.in_new_process(
                "observe", (pickled.text, *request), _TIMEOUT_S, INHERITED_VARIABLES, hash_seed
            )
        except (OSError, subprocess.SubprocessError):
            return []
        seen.append(texts)
        (fresh, prepared), (_, first) = texts, seen[0]
        edited = {
            name
            for name in edited & prepared.keys()
            if here[name] not in (fresh.get(name), prepared[name]) and prepared[name] == first[name]
        }
        if not edited:
            break
    return sorted(map(".".join, edited))
