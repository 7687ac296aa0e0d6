"""Decodes the coordinates that the engine plans. Zarr would take a millisecond for each."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numcodecs import Zstd  # type: ignore[import-untyped]


def coordinate_numbers(node: Mapping[str, Any], read: Callable[[str], bytes]) -> np.ndarray:
    """The numbers of the array with the document `node`. `read` gives a chunk, such as `c.0`."""
    values = np.empty(node["shape"], node["data_type"])
    chunk = np.empty(node["chunk_grid"]["configuration"]["chunk_shape"], values.dtype)
    axes = zip(values.shape, chunk.shape, strict=True)
    for index in itertools.product(*(range(-(-size // edge)) for size, edge in axes)):
        Zstd().decode(read(".".join(["c", *map(str, index)])), chunk.reshape(-1))
        places = zip(index, chunk.shape, strict=True)
        part = tuple(slice(at * edge, (at + 1) * edge) for at, edge in places)
        values[part] = chunk[tuple(map(slice, values[part].shape))]
    return values
