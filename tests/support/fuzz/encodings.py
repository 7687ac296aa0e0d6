"""Random values of xarray's `encoding` and `zarr_format` that lose nothing of a result."""

import math
import random

from numcodecs import Blosc, Zlib
from zarr.codecs import GzipCodec, ZstdCodec

from gridshift import DataArray

COMPRESSORS = [None, ZstdCodec(level=3), GzipCodec(level=2), Blosc("zstd", 1, 2), Zlib(1)]
MAX_CHUNKS = 200


def draw_options(dataset, is_netcdf: bool) -> dict:
    """Arguments of `to_zarr` or `to_netcdf`. They depend only on the lazy `dataset`'s shape."""
    dataset = dataset.to_dataset() if isinstance(dataset, DataArray) else dataset
    r = random.Random(f"{list(dataset)} {dict(dataset.sizes)}")
    options = {"encoding": {name: draw(r, own, is_netcdf) for name, own in dataset.items()}}
    if not is_netcdf:
        has_shards = any("shards" in own for own in options["encoding"].values())
        options["zarr_format"] = 3 if has_shards else r.choice([2, 2, 3])
        options["consolidated"] = r.random() < 0.7
    return options


def draw(r: random.Random, array, is_netcdf: bool) -> dict:
    encoding, chunks = {}, [r.randint(1, size + 1) for size in array.shape]
    if array.dtype.kind == "f" and r.random() < 0.5:
        encoding = {"dtype": "f8", "_FillValue": r.choice([None, -9.25e33])}
        encoding |= r.choice([{}, {"scale_factor": -0.25}])
    if array.ndim > 0 and array.size / math.prod(chunks) < MAX_CHUNKS and r.random() < 0.7:
        encoding["chunksizes" if is_netcdf else "chunks"] = chunks
        if not is_netcdf and r.random() < 0.4:
            encoding["shards"] = [length * r.randint(1, 3) for length in chunks]
    if is_netcdf:
        return encoding | {"zlib": r.random() < 0.7, "shuffle": r.random() < 0.7}
    return encoding | r.choice([{}, {"compressors": r.choice(COMPRESSORS)}])
