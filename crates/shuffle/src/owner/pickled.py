"""The loader of a user's function, which `function.py` then calls on each block."""

import base64
import functools
import hashlib
import io
import linecache
import pickle
import random
import sys
import zlib

import numpy as np


def load(pickled):
    version, source_lines, inner = pickle.loads(zlib.decompress(base64.b64decode(pickled)))
    if version != sys.version_info[:2]:
        raise RuntimeError(
            f"the function comes from Python {version[0]}.{version[1]}, and this node runs it with "
            f"{sys.executable}, which is {sys.version.split()[0]}"
        )
    # A traceback then shows the lines of a notebook's cell, which has no file.
    for path, lines in source_lines.items():
        listed = [lines.get(number, "\n") for number in range(1, max(lines) + 1)]
        linecache.cache[path] = (0, None, listed, path)
    return Unpickled(inner)


class Unpickled:
    """The function, which is unpickled anew whenever a call has changed an array that came with it.

    A global or a closure would carry that change into the next block. Restoring only the array
    could set it at odds with the rest of the function's state. Random generators start anew for
    each block, from their first state and the block's place (journal 2658).
    """

    def __init__(self, pickled):
        self.pickled = pickled
        self.unpickle()

    def __call__(self, arguments, region):
        if self.checksums() != self.first_checksums:
            self.unpickle()
        for generator in self.generators:
            generator.restart([int(own.start) for own in region.values()])
        return self.call(arguments, region)

    def unpickle(self):
        self.call = self.arrays = None
        unpickler = pickle.Unpickler(io.BytesIO(self.pickled))
        self.call = unpickler.load()
        objects, kinds = [*unpickler.memo.copy().values(), random._inst], [random.Random]
        # Importing NumPy's generators would take memory from a function that has none.
        if of_numpy := sys.modules.get("numpy.random"):
            objects.append(of_numpy.mtrand._rand)
            kinds += [of_numpy.Generator, of_numpy.RandomState, of_numpy.SeedSequence]
            wrapped = [
                getattr(own, "_bit_generator", None) for own in objects if type(own) in kinds
            ]
            bare = {own for own in objects if isinstance(own, of_numpy.BitGenerator)} - {*wrapped}
            objects += map(of_numpy.Generator, bare)
        self.generators = [*map(Restartable, {own for own in objects if type(own) in kinds})]
        arrays = (own for own in objects if isinstance(own, np.ndarray))
        # Dates are left out: they are the labels, which are long, and which are copied for a call.
        self.arrays = [own for own in arrays if own.dtype.kind in "biufc"]
        self.first_checksums = self.checksums()

    def checksums(self):
        return [(own.shape, zlib.crc32(np.asarray(own).ravel("K"))) for own in self.arrays]


class Restartable:
    """A random generator, with the state in which it came."""

    def __init__(self, generator):
        if isinstance(generator, random.Random):
            self.first, self.set_state = generator.getstate(), generator.setstate
            self.seed = generator.seed
        elif isinstance(generator, np.random.Generator):
            bits = generator.bit_generator
            self.first, self.set_state = bits.state, functools.partial(setattr, bits, "state")
            self.seed = lambda key: self.set_state(type(bits)(list(key)).state)
        elif isinstance(generator, np.random.SeedSequence):
            # Only `spawn` changes it. Each block numbers its children from another start.
            self.first, self.set_state = generator.state, lambda state: generator.__init__(**state)
            self.seed = lambda key: self.set_state(
                self.first | {"n_children_spawned": int.from_bytes(key[:4]) >> 1}
            )
        else:
            self.first, self.set_state = generator.get_state(legacy=False), generator.set_state
            self.seed = lambda key: generator.seed(list(key))
            if (kind := type(generator._bit_generator)) is not np.random.MT19937:
                self.seed = lambda key: self.set_state(kind(list(key)).state)
        self.digest = hashlib.blake2s(pickle.dumps(self.first)).digest()

    def restart(self, starts):
        """The first block gets the first state, and so the numbers that xarray would draw."""
        if any(starts):
            self.seed(hashlib.blake2s(self.digest + repr(starts).encode(), digest_size=16).digest())
        else:
            self.set_state(self.first)
