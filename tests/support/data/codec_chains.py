"""Zarr arrays with any chain of the codecs that Gridshift reads, and strategies that draw them."""

import math
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numcodecs
import numpy as np
import zarr
from hypothesis import strategies as st

INTEGERS = ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8")
FLOATS = ("f4", "f8", "f2")
BLOSC_CODECS = ("lz4", "zstd", "blosclz", "lz4hc", "zlib")
BLOSC_SHUFFLES = ("shuffle", "bitshuffle", "noshuffle")
# Blosc chooses for itself at 0. The odd sizes leave a short last block, and part of an element.
BLOSC_BLOCK_BYTES = (0, 0, 128, 1001, 4096, 50_001, 1 << 16, 1 << 18, 1 << 22)
# From less than Blosc compresses, to several of the 1 MiB blocks that it chooses at most.
CHUNK_BYTES = (30, 500, 10_000, 300_000, 1_200_000, 3_500_000)
# Between them these make raw, compressed and run-length blocks, and matches near and far.
PATTERNS = ("smooth", "noise", "rounded", "constant", "repeats", "patches")


@dataclass
class StoredArray:
    """A compact description, so that Hypothesis shrinks it well. The values come from `seed`."""

    shape: tuple[int, ...]
    dtype: str
    pattern: str
    seed: int
    fill: float
    options: dict
    """Arguments of `zarr.create_array`: the format, chunks, shards and codecs."""

    @property
    def dims(self) -> list[str]:
        return [f"dim_{axis}" for axis in range(len(self.shape))]

    def values(self) -> np.ndarray:
        random, size = np.random.default_rng(self.seed), math.prod(self.shape)
        smooth = 60 + 50 * np.sin(np.arange(size) / 300) + random.normal(size=size)
        noise = np.frombuffer(random.bytes(size * np.dtype(self.dtype).itemsize), self.dtype)
        match self.pattern:
            case "smooth":
                flat = smooth
            case "noise":
                flat = noise
            case "rounded":
                flat = smooth.round()
            case "constant":
                flat = np.full(size, 42)
            case "repeats":
                flat = np.resize(noise[: random.choice([1, 3, 7, 100, 9000, 70_000])], size)
            case _:
                patch = np.arange(size) * 7 // size % 3
                parts = [noise, np.full(size, self.fill, self.dtype), smooth.astype(self.dtype)]
                flat = np.choose(patch, parts)
        return flat.astype(self.dtype).reshape(self.shape)

    def write(self, path: Path, values=None, *, empty_chunks=True) -> Path:
        options = self.options | {"dimension_names": self.dims}
        zarr_format = options.pop("zarr_format")
        if zarr_format == 2:
            options["attributes"] = {"_ARRAY_DIMENSIONS": options.pop("dimension_names")}
            for key in ("filters", "compressors"):
                options[key] = [numcodecs.get_codec(it) for it in options.get(key, ())] or None
        array = zarr.open_group(path, mode="w", zarr_format=zarr_format).create_array(
            "x",
            shape=self.shape,
            dtype=self.dtype,
            fill_value=self.fill,
            config={"write_empty_chunks": empty_chunks},
            **options,
        )
        array[:] = self.values() if values is None else values
        return path


def rechunk(cluster, source: Path, array: StoredArray, region: tuple, *options) -> np.ndarray:
    """The elements in `region`, as Gridshift decodes them."""
    selection = [
        f"--isel={dim}={it.start}:{it.stop}" for dim, it in zip(array.dims, region, strict=True)
    ]
    chunks = "--chunks=" + ",".join(f"{dim}=all" for dim in array.dims)
    dest = Path(tempfile.mkdtemp(dir=source.parent), "out")
    cluster.run(source, dest, *selection, chunks, "--codec=none", *options)
    return zarr.open_array(dest / "x")[:]


def bits(values: np.ndarray) -> np.ndarray:
    return values.view(values.dtype.str[0] + f"u{values.itemsize}")


def numcodec(name: str, **settings) -> st.SearchStrategy[dict]:
    return st.fixed_dictionaries({"id": st.just(name)} | settings)


def native(name: str, **settings) -> st.SearchStrategy[dict]:
    configuration = st.fixed_dictionaries(settings)
    return st.fixed_dictionaries({"name": st.just(name), "configuration": configuration})


def in_v3(codec: dict) -> dict:
    settings = {key: value for key, value in codec.items() if key != "id"}
    return {"name": f"numcodecs.{codec['id']}", "configuration": settings}


LEVELS = st.integers(0, 9)
ZSTD = {"level": st.sampled_from([1, 3, 0, -5, 9]), "checksum": st.booleans()}
BLOSC = {
    "cname": st.sampled_from(BLOSC_CODECS),
    "clevel": st.sampled_from([5, 1, 0, 2, 3, 7, 9]),
    "blocksize": st.sampled_from(BLOSC_BLOCK_BYTES),
}
NUMCODECS_BLOSC = numcodec("blosc", **BLOSC, shuffle=st.sampled_from([1, 2, 0, -1]))
NATIVE_BLOSC = native(
    "blosc",
    **BLOSC,
    shuffle=st.sampled_from(BLOSC_SHUFFLES),
    typesize=st.sampled_from([4, 2, 8, 1, 3, 16, 17]),
)
OTHER_COMPRESSORS = st.one_of(
    numcodec("zstd", **ZSTD),
    numcodec("zlib", level=LEVELS),
    numcodec("gzip", level=LEVELS),
    numcodec("lz4", acceleration=st.sampled_from([1, 20])),
    numcodec("bz2", level=st.sampled_from([1, 9])),
    numcodec("lzma", format=st.sampled_from([1, 2]), preset=st.sampled_from([0, 1, None])),
)
SUMS_AT_EITHER_END = ("adler32", "crc32", "crc32c")
CHECKSUMS = st.one_of(
    numcodec("fletcher32"),
    numcodec("jenkins_lookup3"),
    *(numcodec(name) for name in SUMS_AT_EITHER_END),
    *(numcodec(name, location=st.sampled_from(["start", "end"])) for name in SUMS_AT_EITHER_END),
)


@st.composite
def byte_codecs(draw, zarr_format: int, element_bytes: int) -> list[dict]:
    """Most often one compressor, as real archives have, and half of those Blosc."""
    spell = in_v3 if zarr_format == 3 else dict
    blosc, others = NUMCODECS_BLOSC.map(spell), OTHER_COMPRESSORS.map(spell)
    checksums = CHECKSUMS.map(spell)
    if zarr_format == 3:
        blosc |= NATIVE_BLOSC
        others |= native("zstd", **ZSTD) | native("gzip", level=LEVELS)
        checksums |= st.just({"name": "crc32c"})
    compressors = st.booleans().flatmap(lambda is_other: others if is_other else blosc)
    sizes = st.sampled_from([size for size in (8, 4, 2, 1) if size <= element_bytes])
    shuffles = numcodec("shuffle", elementsize=sizes).map(spell)
    steps = {"c": compressors, "k": checksums, "s": shuffles}
    chain = draw(st.sampled_from(["c"] * 6 + ["sc", "sc", "ck", "sck", "kc", "cc", "k", "s", ""]))
    return [draw(steps[step]) for step in chain]


@st.composite
def value_filter(draw, dtype: str, byte_orders: str) -> tuple[dict, str]:
    """A filter on elements of `dtype`, and the type that it stores them in."""
    is_float = dtype[1] == "f"
    names = ["delta", "fixedscaleoffset", "astype"] + ["quantize", "bitround"] * is_float
    name = draw(st.sampled_from(names))
    types = st.sampled_from(FLOATS if name == "quantize" else INTEGERS + FLOATS)
    other = st.tuples(st.sampled_from(byte_orders), types).map("".join)
    stored = dtype if name == "bitround" else draw(st.just(dtype) | other)
    settings = {"dtype": dtype, "astype": stored}
    match name:
        case "astype":
            settings = {"decode_dtype": dtype, "encode_dtype": stored}
        case "bitround":
            settings = {"keepbits": draw(st.integers(1, 9))}
        case "quantize":
            settings["digits"] = draw(st.integers(0, 3))
        case "fixedscaleoffset":
            settings["scale"] = draw(st.sampled_from([1, 0.7, 1.1, 10, 33.3]))
            settings["offset"] = draw(st.sampled_from([0, 3, 2.1]))
    return {"id": name} | settings, stored


@st.composite
def geometries(draw, element_bytes: int, chunk_bytes: int) -> tuple[tuple, tuple]:
    """An array's shape and its chunks'. It has a few chunks, of which the last may stick out."""
    chunks, elements = [], max(1, chunk_bytes // element_bytes)
    for rank in range(draw(st.integers(1, 4)), 1, -1):
        chunks.append(draw(st.integers(1, max(1, round(2 * elements ** (1 / rank))))))
        elements = max(1, elements // chunks[-1])
    chunks = draw(st.permutations([*chunks, elements + draw(st.integers(0, 8))]))
    shape, room = [], 3 if chunk_bytes > 1_000_000 else 12
    for length in chunks:
        count = draw(st.integers(1, min(3, room)))
        room //= count
        shape.append(count * length - draw(st.just(0) | st.integers(0, length - 1)))
    return tuple(shape), tuple(chunks)


@st.composite
def layouts_of_v3(draw, chunks: tuple, filters: list[dict], codecs: list[dict]) -> dict:
    options = {"filters": list(map(in_v3, filters)), "compressors": codecs}
    if not filters:  # Gridshift refuses them along with a transposition or a byte swap.
        orders = st.lists(st.permutations(range(len(chunks))), max_size=2)
        transposes = [{"name": "transpose", "configuration": {"order": it}} for it in draw(orders)]
        serializer = draw(native("bytes", endian=st.sampled_from(["little", "big"])))
        options |= {"filters": transposes * draw(st.booleans()), "serializer": serializer}
    if draw(st.booleans()):
        shape = tuple(length * draw(st.integers(1, 2)) for length in chunks)
        location = draw(st.sampled_from(["end", "start"]))
        options["shards"] = {"shape": shape, "index_location": location}
    return options


@st.composite
def stored_arrays(draw, *, filter_counts=(0,), chunk_bytes=CHUNK_BYTES) -> StoredArray:
    zarr_format = draw(st.sampled_from([3, 2]))
    byte_orders = "<>" if zarr_format == 2 else "<"
    stored = dtype = draw(st.sampled_from(byte_orders)) + draw(st.sampled_from(FLOATS + INTEGERS))
    shape, chunks = draw(geometries(int(dtype[2]), draw(st.sampled_from(chunk_bytes))))
    filters = []
    for _ in range(draw(st.sampled_from(filter_counts))):
        codec, stored = draw(value_filter(stored, byte_orders))
        # numcodecs cannot round bits twice, since the first time leaves integers.
        if not (filters and filters[-1]["id"] == codec["id"] == "bitround"):
            filters.append(codec)
    codecs = draw(byte_codecs(zarr_format, int(stored[2])))
    options = {"zarr_format": zarr_format, "chunks": chunks}
    if zarr_format == 3:
        options |= draw(layouts_of_v3(chunks, filters, codecs))
    else:
        options |= {"filters": filters + codecs[:-1], "compressors": codecs[-1:]}
        options["order"] = draw(st.sampled_from("CF"))
    name = draw(st.sampled_from(["default", "v2"])) if zarr_format == 3 else "v2"
    options["chunk_key_encoding"] = {"name": name, "separator": draw(st.sampled_from("/."))}
    pattern, seed = draw(st.sampled_from(PATTERNS)), draw(st.integers(0, 2**16))
    fill = draw(st.sampled_from([0, 7] + [math.nan] * (dtype[1] == "f" and not filters)))
    return StoredArray(shape, dtype, pattern, seed, fill, options)


@st.composite
def regions(draw, shape: tuple) -> tuple[slice, ...]:
    """A box that on each axis is whole, one element, or anything between."""
    box = []
    for length in shape:
        start = draw(st.integers(0, length - 1))
        stop = draw(st.just(start + 1) | st.integers(start + 1, length))
        box.append(draw(st.sampled_from([slice(0, length), slice(start, stop)])))
    return tuple(box)
