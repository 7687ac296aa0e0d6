"""Pcodec, as zarr-python writes it: the serializer in Zarr v3, and a compressor in v2."""

import numcodecs
import numpy as np
import pytest
import zarr

from support.data.oracle import open_zarr

pytestmark = pytest.mark.filterwarnings("ignore")


def numcodec(name: str, **settings) -> dict:
    return {"name": f"numcodecs.{name}", "configuration": settings}


PCODEC = {"serializer": numcodec("pcodec", level=4), "compressors": None}
PACKING = numcodec("fixedscaleoffset", offset=0, scale=10, dtype="<f4", astype="<i2")
LAYOUTS = {
    **{dtype: (dtype, 3, PCODEC) for dtype in ("f2", "f4", "f8", "i2", "u4", "i8")},
    "small pages": ("f4", 3, {"serializer": numcodec("pcodec", equal_pages_up_to=300)}),
    "sharded": ("f4", 3, PCODEC | {"shards": (100, 70)}),
    "transposed": ("f4", 3, PCODEC | {"filters": [zarr.codecs.TransposeCodec(order=(1, 0))]}),
    "packed": ("f4", 3, PCODEC | {"filters": [PACKING]}),
    "v2": ("f8", 2, {"compressors": numcodecs.PCodec()}),
    "v2 filter": ("i4", 2, {"filters": [numcodecs.PCodec()], "compressors": None}),
}


def write(path, dtype, zarr_format, options) -> zarr.Array:
    """Writes `x`, and a coordinate of the same codec."""
    group = zarr.open_group(path, mode="w", zarr_format=zarr_format)

    def create(name, dims, values, **options):
        if zarr_format == 3:
            options["dimension_names"] = dims
        else:
            options |= {"attributes": {"_ARRAY_DIMENSIONS": dims}, "fill_value": None}
        return group.create_array(name, data=values.astype(dtype), **options)

    plain = PCODEC if zarr_format == 3 else options
    create("lat", ["lat"], np.arange(70), **plain)
    values = np.random.default_rng(0).normal(280, 20, (130, 70))
    return create("x", ["time", "lat"], values, chunks=(50, 35), **options)


@pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)
def test_a_rechunk_has_the_bits_that_zarr_reads(tmp_path, cluster, layout):
    expected = write(tmp_path / "in", *layout)[:, 3:61]
    cluster.run(tmp_path / "in", tmp_path / "out", "--sel=lat=3..60", "--chunks=time=all,lat=9")
    assert open_zarr(tmp_path / "out")["x"].values.tobytes() == expected.tobytes()


def test_a_truncated_chunk_fails_the_job(tmp_path, cluster):
    write(tmp_path / "in", *LAYOUTS["f4"])
    chunk = tmp_path / "in/x/c/1/1"
    chunk.write_bytes(chunk.read_bytes()[:-100])
    outcome = cluster.run(tmp_path / "in", tmp_path / "out", "--chunks=time=all", status=1)
    assert "x/c/1/1" in outcome["error"]
