"""Keeps values with units out of a variable whose own units are unknown (journal 3442).

Only the user knows whether such a variable holds kelvins or degrees. One that is still blank takes
any units. The history notes those, so that further edits in the same units are taken too.
"""

from __future__ import annotations

import itertools
import json
import re
from collections.abc import Collection, Iterator

import numpy as np

from gridshift.edit.opened import Opened
from gridshift.edit.placement import Placement
from gridshift.errors import GridshiftError, RequestRefused

_OF_AN_EDIT = re.compile(r"\((edit|gave up) \w+ of ")


def check_units_are_known(
    requested: Collection[str], placement: Placement, new: Opened, old: Opened
) -> None:
    """Refuses to put values with units beside stored ones without."""
    for name, units in _units_that_the_store_lacks(requested, placement, new, old):
        sizes = old.stored.variables[name].sizes.items()
        if all(placement.region[dim] == slice(0, size) for dim, size in sizes):
            continue
        # Lines before the last one that is no edit's may be those of the store's source.
        lines = reversed(str(old.stored.attrs.get("history")).splitlines())
        of_edits = itertools.takewhile(_OF_AN_EDIT.search, lines)
        noted = [line for line in of_edits if _note(name) in line]
        if not (_note(name, units) in noted[0] if noted else _is_blank(name, old)):
            raise RequestRefused(
                f"{name} is in {units!r}, and in the store it has no units, so the values there "
                "may be in others\n  Give the store's variable its units. Or, if both mean the "
                'same, say so with assign_attrs(units="").'
            )


def note_units(requested: Collection[str], placement: Placement, new: Opened, old: Opened) -> str:
    """What the edit's line of history says of the units that the store lacks."""
    lacking = _units_that_the_store_lacks(requested, placement, new, old)
    return "".join(_note(name, units) for name, units in lacking)


def _note(name: str, units: str | None = None) -> str:
    """Without `units`, how any note of `name` begins."""
    return f" units of {json.dumps(name)}: {json.dumps(units) if units else ''}"


def _units_that_the_store_lacks(
    requested: Collection[str], placement: Placement, new: Opened, old: Opened
) -> Iterator[tuple[str, str]]:
    for name in placement.written:
        ours, theirs = (side.stored[name].attrs.get("units") for side in (new, old))
        # By the CF conventions, a dimensionless variable needs no units.
        if name in requested and ours and str(ours) != "1" and not theirs:
            yield name, str(ours)


def _is_blank(name: str, old: Opened) -> bool:
    """Whether the array begins and ends with nothing but zeros or gaps, as a template does."""
    try:
        ends = [old.coding(name).decode(old.sample(name, is_first)) for is_first in (False, True)]
    except (GridshiftError, RuntimeError, ValueError):  # A damaged or virtual chunk.
        return False
    return all(np.all(own.isnull() | (own == 0)) for own in ends)
