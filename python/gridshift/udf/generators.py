"""The random generators that a function holds (journal 3486).

The nodes draw from copies. If a trial shows that the function draws, the caller's generators are
advanced, as by a call in xarray. Otherwise they stay as they are, and only the copies are varied.
This module is pickled by value, so it must import nothing of Gridshift.
"""

from __future__ import annotations

import pickle
import random
from collections.abc import Iterable
from typing import Any

import numpy as np

_CHILDREN_PER_CALL = 1 << 16
"""How many children of a `SeedSequence` are left to the function."""
_sent: dict[int, tuple[Any, bytes, int]] = {}
"""By its id: a generator, its state, and how many calls have had that state."""


def holders_of_state(generators: Iterable[Any]) -> list[Any]:
    """The distinct objects in which `generators` have their states."""
    holders = (getattr(own, "_bit_generator", own) for own in generators)
    return list({id(own): own for own in holders}.values())


def earlier_calls(holder: Any) -> int:
    """How many calls have had `holder` in its present state."""
    _, state, count = _sent.get(id(holder), (None, b"", 0))
    return count if count and state == pickle.dumps(holder) else 0


def note_call(holder: Any) -> None:
    _sent[id(holder)] = holder, pickle.dumps(holder), earlier_calls(holder) + 1


def advance(holder: Any, number: int = 1) -> None:
    """Seeds `holder` from itself and `number`. After a mere draw, most numbers would come again."""
    if isinstance(holder, random.Random):
        holder.seed(holder.getrandbits(128) + number)
    elif isinstance(holder, np.random.SeedSequence):
        spawned = (holder.n_children_spawned + number * _CHILDREN_PER_CALL) % 2**31
        holder.__init__(**holder.state | {"n_children_spawned": spawned})  # type: ignore[misc]
    else:
        holder.state = type(holder)([*holder.random_raw(4).tolist(), number]).state
