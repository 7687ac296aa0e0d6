"""Some of a function's real input, on which its behaviour here and on a node is compared."""

from __future__ import annotations

import math
import warnings
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from gridshift.api.computation import Computation
from gridshift.api.variable import Variable
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.udf.adapters import with_dims
from gridshift.udf.trial import Block, Sample

_MAX_ELEMENTS = 1 << 20
_MAX_READ_BYTES = 1 << 30
_MAX_READ_CHUNKS = 100_000
_SHRINKING = 8


def read_block(arguments: Sequence[Variable], sample: Sample) -> Block | None:
    """All of the `arguments` if they are small, or else their end. None if that costs too much."""
    whole = {**sample.sizes, **sample.extents}
    lengths = dict(whole)
    while math.prod(lengths.values()) > _MAX_ELEMENTS:
        longest = max(sample.extents, key=lengths.__getitem__, default=None)
        if longest is None or lengths[longest] == 1:
            return None
        lengths[longest] //= 2
    region = {dim: slice(whole[dim] - length, whole[dim]) for dim, length in lengths.items()}
    try:
        with warnings.catch_warnings(action="ignore"):  # The job itself will give them.
            return [_end_of(variable, whole, lengths) for variable in arguments], region
    except GridshiftError:
        return None


def _end_of(variable: Variable, whole: Mapping[str, int], lengths: Mapping[str, int]) -> np.ndarray:
    """So many of the last elements. If those cost too much, fewer are read and repeated."""
    read, max_bytes = dict(lengths), _MAX_READ_BYTES
    while True:
        node = variable.node
        for dim in (dim for dim in variable.dims if read.get(dim) != whole.get(dim)):
            node = node.then(
                "select", dim=dim, by={"indices": [whole[dim] - read[dim], whole[dim]]}
            )
        chunks = {dim: read[dim] for dim in variable.dims if dim in read}
        node = node.then("rechunk", chunks=chunks) if chunks else node
        part = Computation({variable.name: replace(variable, node=node)})
        plan = part._plan_for(None, {})
        if plan.bytes_read <= max_bytes and plan.input_chunks <= _MAX_READ_CHUNKS:
            break
        if max(chunks.values(), default=1) == 1:
            raise RequestRefused("even one element needs too much input")
        longest, max_bytes = max(chunks, key=chunks.__getitem__), _MAX_READ_BYTES // _SHRINKING
        read[longest] = math.ceil(read[longest] / _SHRINKING)
    values = with_dims(
        part.compute(progress=False)[variable.name].values, variable.dims, [*lengths]
    )
    for axis, length in enumerate(lengths.values()):
        values = values.take(np.arange(length) % values.shape[axis], axis)
    return values
