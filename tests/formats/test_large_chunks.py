"""Each compressor on chunks of several blocks: whole, in part, and damaged.

The random chains may miss any one of these combinations in a run. Here none is left to chance.
"""

import gzip
import itertools

import numcodecs
import numpy as np
import pytest
import zarr

from support.data.codec_chains import BLOSC_CODECS, StoredArray, bits, rechunk

# The chunks are of 1.1 to 9.2 MB. No length is a multiple of a vector's, or of a block's.
SHAPE, CHUNKS = (2, 7, 401, 409), (1, 7, 401, 409)
REGIONS = {
    "whole": np.s_[0:2, 0:7, 0:401, 0:409],
    "first element": np.s_[0:1, 0:1, 0:1, 0:1],
    "last row": np.s_[1:2, 6:7, 400:401, 0:409],
    "some levels": np.s_[0:2, 2:5, 0:401, 0:409],
    "a box on every level": np.s_[0:2, 0:7, 130:207, 301:376],
}
COMPRESSORS = {
    "zstd": {"id": "zstd", "level": 3, "checksum": True},
    "zlib": {"id": "zlib", "level": 1},
    "gzip": {"id": "gzip", "level": 1},
    "lz4": {"id": "lz4"},
}
BLOSC = {"id": "blosc", "cname": "lz4", "clevel": 5, "shuffle": 1}


def large_array(dtype: str, compressor: dict, filters=()) -> StoredArray:
    options = {"zarr_format": 2, "chunks": CHUNKS, "compressors": [compressor], "filters": filters}
    return StoredArray(SHAPE, dtype, "patches", 1, 7, options)


def check_regions(cluster, source, array: StoredArray):
    expected = zarr.open_array(source / "x")[:]
    for name, region in REGIONS.items():
        found = rechunk(cluster, source, array, region)
        np.testing.assert_array_equal(bits(found), bits(expected[region]), err_msg=name)


def blosc_cases():
    """Every codec and every element size with every shuffle. Block sizes take turns."""
    block_bytes = itertools.cycle([0, 50_001, 0, 4096, 1 << 18])
    for shuffle in (0, 1, 2):
        for cname, dtype in zip(BLOSC_CODECS, ("f4", "f4", "f8", "i2", "u1"), strict=True):
            settings = {"cname": cname, "shuffle": shuffle, "blocksize": next(block_bytes)}
            yield pytest.param(dtype, BLOSC | settings, id=f"{dtype} {cname} shuffle={shuffle}")
        next(block_bytes)
    yield pytest.param("f4", BLOSC | {"clevel": 0}, id="stored raw")


@pytest.mark.parametrize(("dtype", "compressor"), list(blosc_cases()))
def test_blosc(tmp_path, cluster, dtype, compressor):
    array = large_array(dtype, compressor)
    check_regions(cluster, array.write(tmp_path / "in"), array)


@pytest.mark.parametrize(
    ("name", "dtype", "is_shuffled"),
    [
        *((name, "f4", False) for name in COMPRESSORS),
        *(("zlib", dtype, True) for dtype in ("i2", "f4", "f8")),
    ],
)
def test_other_compressors(tmp_path, cluster, name, dtype, is_shuffled):
    shuffle = {"id": "shuffle", "elementsize": np.dtype(dtype).itemsize}
    array = large_array(dtype, COMPRESSORS[name], [shuffle] * is_shuffled)
    check_regions(cluster, array.write(tmp_path / "in"), array)


@pytest.mark.parametrize("name", ["zstd", "gzip"])
def test_a_chunk_may_be_several_frames(tmp_path, cluster, name):
    array = large_array("i2", COMPRESSORS[name])
    source, data = array.write(tmp_path / "in"), array.values()[0].tobytes()
    compress = numcodecs.Zstd().encode if name == "zstd" else lambda it: gzip.compress(it, 1)
    (source / "x/0.0.0.0").write_bytes(compress(data[:700_001]) + compress(data[700_001:]))
    check_regions(cluster, source, array)


@pytest.mark.parametrize("damage", ["cut off", "too little", "too much"])
@pytest.mark.parametrize("compressor", [BLOSC, *COMPRESSORS.values()], ids=lambda it: it["id"])
def test_a_damaged_chunk_fails_the_job(tmp_path, cluster, compressor, damage):
    array = large_array("u1", compressor)
    source, data = array.write(tmp_path / "in"), array.values()[0].tobytes()
    compress = numcodecs.get_codec(compressor).encode
    data = {"cut off": data, "too little": data[:-1], "too much": data + b"1"}[damage]
    (source / "x/0.0.0.0").write_bytes(compress(data)[: -1 if damage == "cut off" else None])
    assert "x/0.0.0.0" in cluster.run(source, tmp_path / "out", status=1)["error"]
