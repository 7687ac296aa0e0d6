"""Lowers the sizes at which the planner changes its path, so that small arrays cross them.

`python tests/support/fuzz/small_limits.py` rewrites the sources, so run it in a spare checkout.
`make fuzz-xarray` then tests that engine. Journal 2667 says what each limit decides.
"""

import re
from pathlib import Path

SOURCES = Path(__file__).parents[3] / "crates/plan/src"
LIMITS = {
    "physical/boxes.rs": {
        "MAX_BOX_ELEMENTS": 256,
        "MAX_JOINED_ROWS": 512,
        "MAX_HELD_BYTES": 2048,
        "MIN_REPEATS_TO_HOLD": 4,
    },
    "sub_shuffle/boxes.rs": {"MIN_JOINED_BOX_ELEMENTS": 64},
    "concatenation.rs": {"MAX_SHARED_BYTES": 256},
    "physical/tile_size.rs": {
        "DEFAULT_TILE_CELLS": 9,
        "FEW_PARTS": 4,
        "TILE_CELLS": 512,
        "REDUCED_SERIES_CELLS": 256,
        "MAX_INNER_CELLS": 1024,
    },
    "physical/weighted.rs": {
        "SMALL_BOX_INPUT_BYTES": 1024,
        "MAX_BOX_INPUT_BYTES": 4096,
        "WANTED_ELEMENTS": 512,
    },
    "physical/contracted/shape.rs": {
        "WANTED_FACTOR_ELEMENTS": 256,
        "WANTED_RESULTS": 64,
        "MAX_RESULTS": 256,
    },
    "bound/contraction.rs": {"MAX_BLOCK_TERMS": 8},
    "physical/push_down.rs": {"MAX_BOX_INPUT_BYTES": 2048},
    "physical/regroup.rs": {"MAX_GROUP_ELEMENTS": 1024},
    "physical/tiling.rs": {
        "MIN_SERIES_TILE_LENGTH": 16,
        "HALOS_PER_TILE": 2,
        "COMMIT_BYTES": 40000,
    },
    "physical/commits.rs": {
        "REDUCED_COMMIT_BYTES": 4000,
        "MIN_COMMIT_READ_BYTES": 10000,
        "MIN_PERIOD_BYTES": 2000,
    },
    "physical/cut.rs": {"MIN_LINKED_BYTES": 4096},
    "physical/sharding.rs": {
        "LARGE_CHUNK_BYTES": 2048,
        "MAX_UNCOALESCED_PIECES": 64,
        "MAX_UNCOALESCED_TILES": 16,
        "MAX_FILES_PER_YEAR": 20,
    },
}


def lowered(file: str) -> str:
    """The text of `file` with its limits lowered. Raises if one is no longer there."""
    text = (SOURCES / file).read_text()
    for name, number in LIMITS[file].items():
        pattern = rf"(const {name}: (\w+) =)[^;]+"
        text, count = re.subn(pattern, rf"\1 {number}\2", text)
        if count != 1:
            raise LookupError(f"{file} defines {name} {count} times")
    return text


if __name__ == "__main__":
    for file in LIMITS:
        (SOURCES / file).write_text(lowered(file))
