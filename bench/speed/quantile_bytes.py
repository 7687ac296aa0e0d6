"""What a quantile of one tile sends, holds at its owner, and costs in CPU time, on uneven fields.

It runs the exchange alone, on one core, so the bytes do not depend on timing. First:

    cargo build --release -p gridshift-reduce --example quantile

Name several builds of that example to compare them.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from bench.common.fields import MIDDLE_K, STEP_K, levels
from support.data.synthetic_reference import hours_of, values

SIDE, HOURS = 75, 8760
CELLS = np.arange(SIDE)


def synthetic(grid: tuple[int, int]) -> np.ndarray:
    """A tile of `synth://` at 35 degrees north: white noise in the low 16 bits, and 1% NaN."""
    rows, columns = grid[0] * 3 // 10 + CELLS[:, None], grid[1] // 3 + CELLS
    return np.stack([values(7, grid, hour, rows, columns) for hour in hours_of(2019, 2019)])


def packed(first_row: int = 80, seed: int = 7) -> np.ndarray:
    """Smooth temperatures as int16, on a grid of 300 x 600."""
    tile = np.s_[first_row : first_row + SIDE, :SIDE]
    return np.stack([levels(seed, (300, 600), hour)[tile].copy() for hour in range(HOURS)])


def kelvin(first_row: int = 80) -> np.ndarray:
    return (packed(first_row) * STEP_K + MIDDLE_K).astype("f4")


def rain() -> np.ndarray:
    """Showers that drift. Cells are dry for 70 to 98% of the year, and wet ones are skewed."""
    weather = packed().astype("f4") - packed(seed=8)
    weather = (weather - weather.mean(0)) / weather.std(0)
    return np.maximum(weather - np.linspace(0.5, 2, SIDE, dtype="f4"), 0) ** 2


def sea() -> np.ndarray:
    """A third of the cells is land, and cold water is missing under ice."""
    field = kelvin()
    is_land = field[0] > np.quantile(field[0], 2 / 3)
    return np.where(is_land | (field < np.quantile(field, 0.2)), np.float32("nan"), field)


FIELDS = {
    "synthetic": lambda: synthetic((950, 1900)),
    "synthetic-full-size": lambda: synthetic((11250, 22500)),
    "smooth": kelvin,
    "polar-seasons": lambda: kelvin(first_row=0),
    "int16": packed,
    "rain": rain,
    "sea-with-gaps": sea,
}


def measure(binary: Path, path: Path, level: float, readers: int) -> str:
    dtype = "int16" if path.name == "int16" else "float32"
    # A full-size chunk is a whole batch.
    hours_per_block = 1 if path.name == "synthetic-full-size" else 6
    command = [binary, dtype, str(level), str(hours_per_block), str(readers), path]
    found = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    return (
        f"sent {found['sent'] + found['feedback']:6.2%}, with feedback {found['feedback']:.2%}, "
        f"held {found['held']:6.2%}, {found['versions']:.0f} bounds, "
        f"reader {1e3 * found['reader_s']:4.0f} ms, owner {1e3 * found['owner_s']:4.0f} ms"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("binaries", nargs="*", type=Path, default=[Path("target/release/examples/quantile")])
    add("--fields", nargs="+", choices=FIELDS, default=FIELDS)
    add("--readers", nargs="+", type=int, default=[8, 126], help="each is sent the bounds")
    add("--folder", type=Path, help="where the fields are kept between runs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        for name in options.fields:
            path = (options.folder or Path(temporary)) / name
            if not path.exists():
                FIELDS[name]().tofile(path)
            cases = itertools.product((0.9, 0.5), options.readers, options.binaries)
            for level, readers, binary in cases:
                figures = measure(binary, path, level, readers)
                print(f"{name:20} {level} {readers:3} {binary.name:12} {figures}", flush=True)


if __name__ == "__main__":
    main()
