"""What a request needs of the store, and so its ideal wait.

It needs the smallest parts that the format can decode alone: of each time step, the blocks that
hold a selected cell, and the header that says where they are.
"""

import functools
from dataclasses import dataclass

import numpy as np

from bench.sharing.archive import GRID, Archive
from bench.sharing.traffic import Area, Request

# What a request may take apart from the store.
FIXED_S = 0.5


@dataclass(frozen=True)
class Rates:
    bytes_per_s: float
    requests_per_s: float

    def seconds(self, size, steps):
        """The least time in which the store serves `size` bytes from `steps` chunks. Each chunk
        takes one request, although a reader that does not know a chunk's table needs two."""
        return np.maximum(size / self.bytes_per_s, steps / self.requests_per_s)


@functools.cache
def parts_of(area: Area, block_bytes: int) -> np.ndarray:
    """The columns of `Archive.part_bytes` that `area` needs."""
    offsets = 4 * (area.rows[:, None] * GRID[1] + area.columns)
    return np.array([0, *(1 + np.unique(offsets // block_bytes))])


class Unread:
    """The stored size of each part of the archive, or 0 once it has been read."""

    def __init__(self, archive: Archive):
        self._archive = archive
        self._bytes = {variable: sizes.copy() for variable, sizes in archive.part_bytes.items()}

    def _select(self, request: Request) -> tuple[np.ndarray, np.ndarray]:
        steps = self._archive.steps(*request.span)
        parts = parts_of(request.area, self._archive.block_bytes)
        return self._bytes[request.variable][steps.start : steps.stop], parts

    def bytes_by_step(self, request: Request) -> np.ndarray:
        sizes, parts = self._select(request)
        return sizes[:, parts].sum(axis=1)

    def lacks_table(self, request: Request) -> np.ndarray:
        """For each step, whether `request` needs a part of it, and nobody knows where that lies."""
        sizes, parts = self._select(request)
        return (sizes[:, 0] > 0) & (len(parts) < sizes.shape[1])

    def read(self, request: Request, steps: int | None = None):
        """Marks what `request` needs as read: of its first `steps`, or of all."""
        sizes, parts = self._select(request)
        sizes[:steps, parts] = 0

    def totals(self) -> np.ndarray:
        """The unread bytes, and the chunks of which nothing has been read."""
        own, whole = self._bytes, self._archive.part_bytes
        untouched = sum((own[name] == whole[name]).all(axis=1).sum() for name in own)
        return np.array([sum(sizes.sum() for sizes in own.values()), untouched])


def needs(
    archive: Archive, requests: list[Request], earlier: list[Request] = ()
) -> tuple[int, int]:
    """The bytes and the time steps that `requests` need, each counted once, unless `earlier`
    requests needed it."""
    unread, totals = Unread(archive), []
    for group in (earlier, requests):
        for request in group:
            unread.read(request)
        totals.append(unread.totals())
    return tuple((totals[0] - totals[1]).tolist())


@functools.cache
def ideal_s(archive: Archive, rates: Rates, request: Request) -> float:
    return FIXED_S + float(rates.seconds(*needs(archive, [request])))
