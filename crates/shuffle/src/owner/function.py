"""A child's side of `tile_call.rs`: it cuts a tile into blocks, and calls the function on each.

A loader gives `call(arguments, region)`. `region` maps each dimension to a slice, and every
argument has all those axes, in that order, with length 1 along those that it lacks. `call` returns
the results, each with its new axes first and then the axes that are not reduced.
"""

import functools
import gc
import itertools
import math
import operator
import os
import resource
import sys
import time
import traceback

import numpy as np

MAX_TRACEBACK_CHARS = 5000
MONITORING_TOOL_ID = 4
"""One of the ids that `sys.monitoring` keeps for no debugger or profiler."""
SPARE_MEMORY_ERRORS = 16
"""How many dropped instances of MemoryError Python keeps, to use them again."""


def respond(load, request, shared):
    """Writes the results of one tile. Returns what it took, or the traceback of an exception."""
    try:
        tile = Tile(load(), request, shared)
        for block in itertools.product(*map(stretches_of, request["axes"])):
            tile.compute(list(block))
        return {"done": {"function_s": tile.function_s, "splits": tile.splits}}
    except BaseException as error:
        return {"failed": describe(error)}


def call_guarded(call, arguments, region):
    """Calls the function. Only this process returns, and only if no allocation has failed."""
    own_id, status, refusals = os.getpid(), 0, refused_allocations()
    refusals.clear()
    is_watched = sys.version_info < (3, 12)
    spares = [MemoryError() for _ in range(SPARE_MEMORY_ERRORS if is_watched else 0)]
    try:
        returned = call(arguments, region)
    except SystemExit as end:
        status = end.code if isinstance(end.code, int) else int(end.code is not None)
        raise
    except BaseException:
        status = 1
        raise
    finally:
        # A process that the function has forked would write results, and answer the node.
        if os.getpid() != own_id:
            os._exit(status)
    if refusals or (spares and has_spare_memory_error()):
        # A guarded fit takes that for a failure to converge, and returns NaN.
        raise MemoryError("the function ran out of memory, and caught the exception")
    return returned


def has_spare_memory_error():
    """Whether a MemoryError has been dropped since all spares were taken. Python 3.11 keeps it for
    the next one, which then needs no memory. Tracing would tell too, and slow every function."""
    was_collecting = gc.isenabled()
    gc.disable()
    # In one instruction, so that no other thread runs. The first count is itself one block.
    count = sys.getallocatedblocks
    before, _error, after = map(operator.call, (count, MemoryError, count))
    if was_collecting:
        gc.enable()
    return after - before == 1


@functools.cache
def refused_allocations():
    """A list that grows with each MemoryError, whoever catches it. Before Python 3.12, NumPy's."""
    refusals = []

    def on_raise(_code, _offset, error):
        if isinstance(error, MemoryError):
            refusals.append(None)

    if monitoring := getattr(sys, "monitoring", None):
        monitoring.use_tool_id(MONITORING_TOOL_ID, "gridshift")
        monitoring.register_callback(MONITORING_TOOL_ID, monitoring.events.RAISE, on_raise)
        monitoring.set_events(MONITORING_TOOL_ID, monitoring.events.RAISE)
        return refusals
    for kind in MemoryError.__subclasses__():
        if kind.__module__.startswith("numpy"):

            def init(error, *args, original=kind.__init__):
                refusals.append(None)
                original(error, *args)

            kind.__init__ = init
    return refusals


def describe(error):
    frames = error.__traceback__
    while frames and frames.tb_frame.f_globals.get("__name__", "").startswith("gridshift"):
        frames = frames.tb_next
    traceback.clear_frames(error.__traceback__)
    text = "".join(traceback.format_exception(type(error), error, frames))
    if len(text) > MAX_TRACEBACK_CHARS:
        text = f"{text[: MAX_TRACEBACK_CHARS // 2]}\n...\n{text[-MAX_TRACEBACK_CHARS // 2 :]}"
    if isinstance(error, MemoryError):
        mib = resource.getrlimit(resource.RLIMIT_DATA)[0] >> 20
        text += f"It may use {mib} MiB. Allow more with gridshift.function(func, memory=SIZE)."
    return text.encode(errors="replace").decode()


class Tile:
    """The arguments and the results of one tile, in shared memory."""

    # A size that has run out of memory is not tried again, in this tile or in later ones.
    max_block_elements = math.inf

    def __init__(self, call, request, shared):
        self.call, self.request, self.axes = call, request, request["axes"]
        self.function_s, self.splits = 0.0, 0
        self.groups = [groups_of(axis) for axis in self.axes]
        shape = [axis["stop"] - axis["start"] for axis in self.axes]
        self.positions = [own["positions"] or range(own["start"], own["stop"]) for own in self.axes]
        self.arguments = [
            np.ndarray(shape, request["held_as"], shared, own["offset"])
            for own in request["arguments"]
        ]
        self.packed = dict(request["packed"])
        self.results = []
        for own in request["results"]:
            shape = [own["layers"], *(axis["chunk_length"] for axis in self.axes)]
            result = np.ndarray(shape, own["dtype"], shared, own["offset"])
            result.view(f"u{result.itemsize}").fill(own["fill_bits"])
            self.results.append(result)

    def compute(self, block):
        """Computes `block`, which has a range on each axis, in parts if it is too large."""
        elements = math.prod(map(len, block))
        may_cut = [self.request["may_split"] and not axis["is_core"] for axis in self.axes]
        cut = next((at for at, own in enumerate(block) if may_cut[at] and len(own) > 1), None)
        if cut is None or elements <= min(self.request["block_elements"], Tile.max_block_elements):
            try:
                return self.compute_groups(block)
            except MemoryError:
                if cut is None:
                    raise
            self.splits, Tile.max_block_elements = self.splits + 1, elements // 2
            gc.collect()
        half = len(block[cut]) // 2
        for part in block[cut][:half], block[cut][half:]:
            self.compute([*block[:cut], part, *block[cut + 1 :]])

    def compute_groups(self, block, cells=()):
        """Calls the function once for each group of the reduced axes, unless it is empty."""
        at = len(cells)
        if at == len(block):
            return self.compute_group(block, cells)
        if self.groups[at] is None:
            return self.compute_groups(block, (*cells, as_index(block[at])))
        for number, group in enumerate(self.groups[at]):
            if len(group):
                self.compute_groups([*block[:at], group, *block[at + 1 :]], (*cells, number))

    def compute_group(self, block, cells):
        region = {
            axis["dim"]: slice(positions[own[0]], positions[own[-1]] + 1)
            for axis, positions, own in zip(self.axes, self.positions, block, strict=True)
        }
        if self.packed:
            del region[self.axes[0]["dim"]]
            region = {dim: slice(0, length) for dim, length in self.packed.items()} | region
        arguments = list(self.arguments_in(block))
        began = time.perf_counter()
        returned = call_guarded(self.call, arguments, region)
        self.function_s += time.perf_counter() - began
        for values, result in zip(returned, self.results, strict=True):
            store(values, result[:, *cells])

    def arguments_in(self, block):
        """Yields each argument's part of `block`, without repeating it along what it lacks."""
        start = 0
        for held, own in zip(self.arguments, self.request["arguments"], strict=True):
            cuts = [
                as_index(elements) if axis["dim"] in own["dims"] else slice(1)
                for axis, elements in zip(self.axes, block, strict=True)
            ]
            if self.packed:
                shape = [length if dim in own["dims"] else 1 for dim, length in self.packed.items()]
                part = held[start : (start := start + math.prod(shape)), *cuts[1:]]
                yield self.decode(part, own["dtype"]).reshape(*shape, *part.shape[1:])
            else:
                yield self.decode(held[*cuts], own["dtype"])

    def decode(self, held, dtype):
        """A copy, which the function may change. As in xarray, missing integers make it floats."""
        if held.dtype.kind == "f" and np.dtype(dtype).kind != "f":
            missing = np.isnan(held)
        elif (bits := self.request["missing_bits"]) is not None:
            missing = held.view(f"u{held.itemsize}") == bits
        else:
            return held.astype(dtype)
        return np.where(missing, np.nan, held) if missing.any() else held.astype(dtype)


def stretches_of(axis):
    """The elements along `axis`. If it is no core dimension, they are cut at the gaps of a part."""
    positions = [] if axis["is_core"] else axis["positions"] or []
    gaps = [at for at in range(1, len(positions)) if positions[at] != positions[at - 1] + 1]
    edges = [0, *gaps, axis["stop"] - axis["start"]]
    return list(itertools.starmap(range, itertools.pairwise(edges)))


def groups_of(axis):
    """The elements of each group along a reduced `axis`. None if the axis is kept."""
    if axis["keys"] is not None:
        keys = np.array(axis["keys"])
        return [np.flatnonzero(keys == number) for number in range(len(axis["groups"]))]
    if axis["groups"] is None:
        return None
    edges = itertools.accumulate(axis["groups"], initial=0)
    return list(itertools.starmap(range, itertools.pairwise(edges)))


def as_index(elements):
    return slice(elements.start, elements.stop) if isinstance(elements, range) else elements


def store(values, into):
    """Copies `values` into the result, unless that would change their kind or wrap an integer."""
    cells = into.shape[1:]
    if values.shape[values.ndim - len(cells) :] != cells or values.size != into.size:
        raise ValueError(
            f"it returned the shape {values.shape} for {cells} cells of {len(into)} values each"
        )
    values = values.reshape(into.shape)
    are_integers = values.dtype.kind in "iu" and into.dtype.kind in "iu"
    if fits := are_integers or np.can_cast(values.dtype, into.dtype, "same_kind"):
        into[...] = values
    if not fits or (are_integers and not np.array_equal(into, values)):
        raise TypeError(
            f"it returned {values.dtype}, which the result's {into.dtype} cannot hold. "
            "Give the type with gridshift.function(func, dtype=TYPE), output_dtypes or a template."
        )
