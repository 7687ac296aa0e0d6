"""Forty-five years of three variables in ERA5's chunks: one time step of 721 x 1440 float32.

Only a pool of chunks is stored, which runs once through the seasons. Each year takes a random half
of the pool, or less, in that order. So years differ, although their keys share the pool's files.
"""

import functools
import math
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path

import numpy as np
import zarr

from bench.common import fields

YEARS = range(1980, 2025)
VARIABLES = ("t2m", "d2m", "sst")
GRID, CELLS_PER_DEGREE = (721, 1440), 4
LATITUDES, LONGITUDES = np.linspace(90, -90, GRID[0]), np.linspace(0, 360, GRID[1], False)
CHUNK_BYTES = 4 * GRID[0] * GRID[1]
CODECS = ("blosc", "zstd")
POOL_CHUNKS = 256
HOURS_PER_YEAR = 8766
# https://github.com/Blosc/c-blosc/blob/main/README_CHUNK_FORMAT.rst
BLOSC_HEADER_BYTES, BLOSC_BLOCK_SIZE_AT, BLOSC_FLAGS_AT, BLOSC_IS_COPY = 16, 8, 2, 0x2
MAX_BLOSC_TABLE_END = 4096


class Archive:
    def __init__(self, folder: Path, codec: str, steps_per_year: int):
        """Writes the pool into `folder` unless it is there. It serves any `steps_per_year`."""
        self.pool, self.format = folder.resolve() / codec, fields.FORMATS[codec]
        if not self.pool.exists():
            write_pool(self.pool, self.format)
        step = np.timedelta64(round(HOURS_PER_YEAR / steps_per_year), "h")
        self.times = np.arange(f"{YEARS[0]}", f"{YEARS.stop}", step, "M8[h]")
        # For each variable, the chunk of the pool that each time step has.
        self.members = {variable: self._draw_members(variable) for variable in VARIABLES}
        read_layout = blosc_layout if codec == "blosc" else whole_layout
        layouts = {name: [read_layout(file) for file in self.files(name)] for name in VARIABLES}
        # The decoded size of a block: the smallest part of a chunk that can be decoded alone.
        (self.block_bytes,) = {size for own in layouts.values() for size, _ in own}
        # For each variable and time step: the stored size of the header, and then of each block.
        self.part_bytes = {
            variable: np.array([sizes for _, sizes in own])[self.members[variable]]
            for variable, own in layouts.items()
        }

    def _draw_members(self, variable: str) -> np.ndarray:
        members = []
        for year in YEARS:
            steps = len(self.steps(date(year, 1, 1), date(year + 1, 1, 1)))
            chance = np.random.default_rng([VARIABLES.index(variable), year])
            own = np.sort(chance.choice(POOL_CHUNKS, min(steps, POOL_CHUNKS // 2), replace=False))
            members.append(own[np.arange(steps) * len(own) // steps])
        return np.concatenate(members)

    def steps(self, start: date, stop: date) -> range:
        return range(*np.searchsorted(self.times, np.array([start, stop], "M8[h]")))

    def files(self, variable: str) -> list[Path]:
        return [self.pool / f"{variable}-{member}" for member in range(POOL_CHUNKS)]

    @functools.cached_property
    def chunks(self) -> dict[str, Path]:
        """The file of each key."""
        files = {variable: self.files(variable) for variable in VARIABLES}
        return {
            self.format.key(step, variable): files[variable][member]
            for variable, members in self.members.items()
            for step, member in enumerate(members)
        }

    @property
    def total_bytes(self) -> int:
        return int(sum(sizes.sum() for sizes in self.part_bytes.values()))

    def write_metadata(self, store: Path):
        fields.write_metadata(store, self.format, GRID, self.times.astype("M8[ns]"), VARIABLES)
        with warnings.catch_warnings(action="ignore"):  # Zarr 3 has not specified this yet.
            zarr.consolidate_metadata(store)

    def decode_pool(self, variable: str) -> np.ndarray:
        """The values of the variable's pool, by member, row and column: 1 GB."""
        values, (codec,) = np.empty((POOL_CHUNKS, *GRID), "f4"), self.format.codecs
        for file, field in zip(self.files(variable), values, strict=True):
            codec.decode(file.read_bytes(), field)
        return values


def blosc_table(chunk: bytes) -> tuple[int, np.ndarray, np.ndarray]:
    """The decoded size of a block, and where each block starts and ends. `chunk` may be cut short
    after its table."""
    if chunk[BLOSC_FLAGS_AT] & BLOSC_IS_COPY:
        raise ValueError("the chunk is not compressed, and so has no table of blocks")
    block_bytes, stored_bytes = np.frombuffer(chunk, "<u4", 2, BLOSC_BLOCK_SIZE_AT).tolist()
    blocks = math.ceil(CHUNK_BYTES / block_bytes)
    starts = np.frombuffer(chunk, "<u4", blocks, BLOSC_HEADER_BYTES).astype(int)
    # The blocks lie in any order, so each ends at the next greater offset.
    edges = np.sort([*starts, stored_bytes])
    return block_bytes, starts, edges[np.searchsorted(edges, starts, "right")]


def shuffle_blocks(chunk: bytes, chance: np.random.Generator) -> bytes:
    """Stores the blocks in a random order, as the threads of numcodecs do. Their own order depends
    on the machine's load, so it would give each machine another archive."""
    _, starts, ends = blosc_table(chunk)
    order = chance.permutation(len(starts))
    sizes, table = (ends - starts)[order], np.empty(len(starts), "<u4")
    table[order] = starts.min() + sizes.cumsum() - sizes
    blocks = (chunk[starts[block] : ends[block]] for block in order)
    return b"".join([chunk[:BLOSC_HEADER_BYTES], table.tobytes(), *blocks])


def blosc_layout(file: Path) -> tuple[int, np.ndarray]:
    """The decoded size of a block, and the stored sizes of the header and of each block."""
    with file.open("rb") as chunk:
        block_bytes, starts, ends = blosc_table(chunk.read(MAX_BLOSC_TABLE_END))
    return block_bytes, np.array([starts.min(), *(ends - starts)])


def whole_layout(file: Path) -> tuple[int, np.ndarray]:
    """As `blosc_layout`, for a chunk that is a single block."""
    return CHUNK_BYTES, np.array([0, file.stat().st_size])


def field(variable: str, member: int) -> np.ndarray:
    seed = VARIABLES.index(variable)
    levels = fields.levels(seed, GRID, member * HOURS_PER_YEAR // POOL_CHUNKS)
    values = (levels * fields.STEP_K + fields.MIDDLE_K).astype("f4")
    if variable == "sst":
        values[fields.patterns(seed, GRID)[0] > 1] = np.nan  # Land
    return values


def write_pool(pool: Path, form: fields.Format):
    (partial := pool.with_suffix(".partial")).mkdir(parents=True, exist_ok=True)
    (codec,) = form.codecs

    def write_chunk(variable: str, member: int):
        chunk = codec.encode(field(variable, member))
        if codec.codec_id == "blosc":
            chance = np.random.default_rng([VARIABLES.index(variable), member])
            chunk = shuffle_blocks(chunk, chance)
        (partial / f"{variable}-{member}").write_bytes(chunk)

    with ThreadPoolExecutor(8) as workers:
        for variable in VARIABLES:
            list(workers.map(functools.partial(write_chunk, variable), range(POOL_CHUNKS)))
    partial.rename(pool)
