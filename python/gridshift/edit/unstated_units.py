"""Keeps values with units out of a variable whose own units are unknown (journal 3442).

Only the user knows whether such a variable holds kelvins or degrees. One that is still blank takes
any units, as does one that is rewritten whole, and has those from then on.
"""

from __future__ import annotations

from collections.abc import Collection, Iterator

import numpy as np

from gridshift.edit.opened import Opened
from gridshift.edit.patch import Patch
from gridshift.edit.placement import Placement
from gridshift.errors import GridshiftError, RequestRefused


def check_units_are_known(
    requested: Collection[str], placement: Placement, new: Opened, old: Opened
) -> None:
    """Refuses to put values with units beside stored ones without."""
    for name, units in _units_that_the_store_lacks(requested, placement, new, old):
        sizes = old.stored.variables[name].sizes.items()
        is_whole = all(placement.region[dim] == slice(0, size) for dim, size in sizes)
        if not (is_whole or _is_blank(name, old)):
            raise RequestRefused(
                f"{name} is in {units!r}, and in the store it has no units, so the values there "
                "may be in others\n  Give the store's variable its units. Or, if both mean the "
                'same, say so with assign_attrs(units="").'
            )


def add_units(
    patch: Patch, requested: Collection[str], placement: Placement, new: Opened, old: Opened
) -> bool:
    """Gives the store's variables the units that they lack, and returns whether there are any."""
    lacking = dict(_units_that_the_store_lacks(requested, placement, new, old))
    for name, units in lacking.items():
        is_format_3 = patch.read_document(f"{name}/zarr.json") is not None
        with patch.document(f"{name}/{'zarr.json' if is_format_3 else '.zattrs'}") as document:
            (document.setdefault("attributes", {}) if is_format_3 else document)["units"] = units
    return bool(lacking)


def _units_that_the_store_lacks(
    requested: Collection[str], placement: Placement, new: Opened, old: Opened
) -> Iterator[tuple[str, str]]:
    for name in placement.written:
        # The units of dates are those of their coding, and are not among the decoded attributes.
        ours, theirs = new.decoded[name].attrs.get("units"), old.stored[name].attrs.get("units")
        # By the CF conventions, a dimensionless variable needs no units.
        if name in requested and ours and str(ours) != "1" and not theirs:
            yield name, str(ours)


def _is_blank(name: str, old: Opened) -> bool:
    """Whether the array begins and ends with nothing but zeros or gaps, as a template does."""
    try:
        ends = [old.sample(name, is_first).reshape(-1) for is_first in (False, True)]
        pairs = [(numbers, old.coding(name).decode(numbers)) for numbers in ends]
    except (GridshiftError, RuntimeError, ValueError):  # A damaged or virtual chunk.
        return False
    # An unwritten chunk of a packed array holds zeros, which stand for its offset.
    return all(np.all(own.isnull() | (own == 0) | (numbers == 0)) for numbers, own in pairs)
