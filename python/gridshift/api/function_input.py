"""Some of a function's real input, on which its behaviour here and on a node is compared."""

from __future__ import annotations

import math
import warnings
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from gridshift.api.computation import Computation
from gridshift.api.variable import Variable
from gridshift.errors import GridshiftError
from gridshift.udf.adapters import with_dims
from gridshift.udf.trial import Block, Sample

_MAX_ELEMENTS = 1 << 20
_MAX_READ_BYTES = 1 << 30
_MAX_READ_CHUNKS = 100_000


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
    values = []
    for variable in arguments:
        node = variable.node
        for dim in (dim for dim in variable.dims if lengths.get(dim) != whole.get(dim)):
            node = node.then("select", dim=dim, by={"indices": [region[dim].start, whole[dim]]})
        chunks = {dim: lengths[dim] for dim in variable.dims if dim in lengths}
        node = node.then("rechunk", chunks=chunks) if chunks else node
        part = Computation({variable.name: replace(variable, node=node)})
        try:
            with warnings.catch_warnings(action="ignore"):  # The job itself will give them.
                plan = part._plan_for(None, {})
                if plan.bytes_read > _MAX_READ_BYTES or plan.input_chunks > _MAX_READ_CHUNKS:
                    return None
                array = part.compute(progress=False)[variable.name]
        except GridshiftError:
            return None
        arranged = with_dims(array.values, variable.dims, list(region))
        values.append(np.broadcast_to(arranged, list(lengths.values())))
    return values, region
