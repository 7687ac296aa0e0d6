"""The random generators that a function holds (journal 3486).

The nodes draw from copies. So the caller's own are advanced, as a call in xarray advances them.
"""

from __future__ import annotations

import random
from collections.abc import Iterable
from typing import Any

import numpy as np

_CHILDREN_PER_CALL = 1 << 16
"""How many children of a `SeedSequence` are left to the function."""


def advance(generators: Iterable[Any]) -> None:
    """Seeds each from itself. After only a few draws, most of its numbers would come again."""
    holders = (getattr(own, "_bit_generator", own) for own in generators)
    for own in {id(own): own for own in holders}.values():
        if isinstance(own, random.Random):
            own.seed(own.getrandbits(128))
        elif isinstance(own, np.random.SeedSequence):
            spawned = (own.n_children_spawned + _CHILDREN_PER_CALL) % 2**31
            own.__init__(**own.state | {"n_children_spawned": spawned})  # type: ignore[misc]
        else:
            own.state = type(own)(own.random_raw(4)).state
