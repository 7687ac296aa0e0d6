"""Random codec chains: a rechunk must hold the very bits that zarr-python reads from the source.

For a longer search, set GRIDSHIFT_EXAMPLES.
"""

import os
import tempfile
import warnings
from pathlib import Path

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from hypothesis import given, reject, settings
from hypothesis import strategies as st

from support import files
from support.data.codec_chains import (
    CHECKSUMS,
    StoredArray,
    bits,
    in_v3,
    rechunk,
    regions,
    stored_arrays,
)

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 60))

pytestmark = pytest.mark.filterwarnings("ignore")


@settings(max_examples=EXAMPLES)
@given(array=stored_arrays(), empty_chunks=st.booleans(), data=st.data())
def test_any_part_of_any_lossless_chain(cluster, array, empty_chunks, data):
    whole = tuple(slice(0, length) for length in array.shape)
    options = [] if empty_chunks else ["--absent-chunks=fill"]
    with tempfile.TemporaryDirectory() as home:
        source = array.write(Path(home, "in"), empty_chunks=empty_chunks)
        expected = zarr.open_array(source / "x")[:]
        for region in (whole, *(data.draw(regions(array.shape)) for _ in range(2))):
            found = rechunk(cluster, source, array, region, *options)
            assert found.dtype.name == expected.dtype.name
            np.testing.assert_array_equal(bits(found), bits(expected[region]))


@settings(max_examples=EXAMPLES)
@given(array=stored_arrays(filter_counts=(1, 1, 2), chunk_bytes=(30, 500, 100_000)), data=st.data())
def test_any_filters_that_change_values(cluster, array, data):
    region = data.draw(regions(array.shape))
    with tempfile.TemporaryDirectory() as home:
        try:
            source = array.write(Path(home, "in"))
            with warnings.catch_warnings():
                # What a float becomes in an integer that cannot hold it depends on the processor.
                warnings.filterwarnings("error", "invalid value encountered in cast")
                expected = zarr.open_array(source / "x")[region]
        except (ValueError, KeyError, OverflowError, RuntimeWarning):
            reject()  # zarr-python itself cannot write or read this chain.
        # Equal as numbers, since NumPy does not fix which NaN its arithmetic gives.
        np.testing.assert_array_equal(rechunk(cluster, source, array, region), expected)


NOT_FOR_NUMBERS = {
    "categorize",
    "json2",
    "msgpack2",
    "pickle",
    "vlen-array",
    "vlen-bytes",
    "vlen-utf8",
}
SETTINGS = {
    "astype": {"encode_dtype": "<f4", "decode_dtype": "<f8"},
    "bitround": {"keepbits": 9},
    "delta": {"dtype": "<f8"},
    "fixedscaleoffset": {"offset": 1, "scale": 10, "dtype": "<f8", "astype": "<i2"},
    "quantize": {"digits": 1, "dtype": "<f8"},
    "lzma": {"preset": 9},
}


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_every_codec_of_numcodecs_in_a_variable_and_a_coordinate(tmp_path, cluster, zarr_format):
    # Other packages, such as Kerchunk, add their codecs to the registry when a test imports them.
    registry = numcodecs.registry.codec_registry
    names = {name for name in registry if registry[name].__module__.startswith("numcodecs.")}
    assert names > {"zstd", *SETTINGS}
    names -= NOT_FOR_NUMBERS
    for name in sorted(names - ({"base64"} if zarr_format == 3 else set())):
        values = np.arange(37) % 3 == 0 if name == "packbits" else np.arange(37) / 7
        codec = {"id": name} | SETTINGS.get(name, {})
        if zarr_format == 2:
            encoding = {"filters": [numcodecs.get_codec(codec)], "compressors": None}
        elif name in ("packbits", "pcodec", *SETTINGS.keys() - {"lzma"}):
            encoding = (
                {"serializer": in_v3(codec)} if name == "pcodec" else {"filters": [in_v3(codec)]}
            )
        else:
            encoding = {"compressors": [in_v3(codec)]}
        group = zarr.open_group(tmp_path / name, mode="w", zarr_format=zarr_format)
        dims = (
            {"dimension_names": ["x"]}
            if zarr_format == 3
            else {"attributes": {"_ARRAY_DIMENSIONS": ["x"]}}
        )
        for array in ("v", "x"):
            group.create_array(
                array, data=values, chunks=(20,), fill_value=None, **dims, **encoding
            )

        cluster.run(tmp_path / name, tmp_path / f"{name}.out", "--chunks=x=all")

        found = xr.open_zarr(tmp_path / f"{name}.out")
        for array in ("v", "x"):
            np.testing.assert_array_equal(found[array], group[array][:], name)


ABOVE_A_TIE_OF_F2 = 1 + 2**-11 + 2**-40
ABOVE_A_TIE_OF_F4 = 2**60 + 2**36 + 1


@pytest.mark.parametrize(
    ("name", "stored", "decoded", "elements"),
    [
        ("delta", "f8", "f4", [1e8, 3, 3, -1e8]),
        ("delta", "f4", "i2", [0.5, 0.5, 0.5, 0.5]),
        ("delta", "i4", "f4", [2**24, 1, 1, 1]),
        ("delta", "i8", "u8", [2**53, 1, 1, 1]),
        ("astype", "f8", "f2", [ABOVE_A_TIE_OF_F2]),
        ("astype", "i8", "f4", [ABOVE_A_TIE_OF_F4]),
    ],
)
def test_a_filter_rounds_where_numpy_does(tmp_path, cluster, name, stored, decoded, elements):
    keys = ("astype", "dtype") if name == "delta" else ("encode_dtype", "decode_dtype")
    codec = {"id": name, keys[0]: stored, keys[1]: decoded}
    options = {"zarr_format": 2, "chunks": (len(elements),), "filters": [codec]}
    array = StoredArray((len(elements),), decoded, "constant", 0, 0, options)
    source = array.write(tmp_path / "in")
    np.array(elements, stored).tofile(source / "x/0")

    found = rechunk(cluster, source, array, (slice(0, len(elements)),))

    np.testing.assert_array_equal(found, zarr.open_array(source / "x")[:])


@settings(max_examples=EXAMPLES // 3)
@given(checksum=CHECKSUMS, zarr_format=st.sampled_from([2, 3]), data=st.data())
def test_a_checksum_passes_any_length_and_catches_any_flipped_bit(
    cluster, checksum, zarr_format, data
):
    length = data.draw(st.integers(1, 9) | st.integers(700, 730) | st.integers(2**16 - 2, 2**18))
    codec = in_v3(checksum) if zarr_format == 3 else checksum
    options = {"zarr_format": zarr_format, "chunks": (length,), "compressors": [codec]}
    array = StoredArray((length,), "u1", "noise", length, 0, options)
    # All zeros and all ones are the two forms of zero in Fletcher's arithmetic.
    values = data.draw(st.sampled_from([array.values(), *np.tile(np.uint8([[0], [255]]), length)]))
    with tempfile.TemporaryDirectory() as home:
        source = array.write(Path(home, "in"), values)
        np.testing.assert_array_equal(rechunk(cluster, source, array, (slice(0, length),)), values)

        [chunk] = (path for path in files(source) if path.name == "0")
        stored = bytearray(chunk.read_bytes())
        stored[data.draw(st.integers(-5, len(stored) - 1))] ^= 1 << data.draw(st.integers(0, 7))
        chunk.write_bytes(stored)
        assert "checksum" in cluster.run(source, Path(home, "out"), status=1)["error"]
