"""Masks, fill values and packing, against xarray's reading of the same store."""

import base64
import os
import struct
import tempfile
from pathlib import Path

import numpy as np
import pytest
import zarr
from hypothesis import given, reject, settings
from hypothesis import strategies as st

from support import gridshift
from support.data.oracle import Request, assert_same, open_zarr

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 60))
DTYPES = ("f2", "f4", "f8", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8")
SPECIAL = (0, 1, -1, 7, 255, -9999, 65535, -0.0, 7.0, 2.5, -999.9, 1e20, np.nan, np.inf, -np.inf)

pytestmark = pytest.mark.filterwarnings("ignore")


def store(path: Path, values: np.ndarray, attributes: dict, zarr_format=3, fill=None) -> Path:
    """Stores `values` with exactly these attributes, which xarray would tidy as it wrote them."""
    dims = ["time", "lat"]
    if zarr_format == 2:
        attributes = attributes | {"_ARRAY_DIMENSIONS": dims}
    array = zarr.open_group(path, mode="w", zarr_format=zarr_format).create_array(
        "t2m",
        shape=values.shape,
        dtype=values.dtype,
        chunks=(2, values.shape[1]),
        fill_value=fill,
        attributes=attributes,
        dimension_names=dims if zarr_format == 3 else None,
        config={"write_empty_chunks": True},
    )
    array[:] = values
    return path


def check(cluster, source: Path):
    """A rechunk, that rechunk read as a source, and reductions all agree with xarray."""
    copy, again, reduced = (source.with_name(name) for name in ("copy", "again", "reduced"))
    request = Request(reduce=("min", "max", "count"))
    cluster.run(source, copy, "--chunks=time=all,lat=5")
    cluster.run(source, reduced, *request)
    cluster.run(copy, again, *request)
    expected = open_zarr(source)["t2m"]
    assert_same(
        open_zarr(copy)["t2m"], expected.astype("f8") if expected.dtype == "O" else expected, 0
    )
    request.check(source, reduced)
    request.check(source, again)


@pytest.mark.parametrize(
    "missing_value",
    [np.inf, [-np.inf, 1.0, np.nan], "1", "Infinity", [1, "2"], True, 1e20, [1.0] * 100_000],
    ids=lambda value: repr(value)[:20],
)
def test_missing_value_masks_what_it_does_in_xarray(tmp_path, cluster, missing_value):
    values = np.array([[1, 2, np.inf, -np.inf, 1e20]] * 3, "f4")
    check(cluster, store(tmp_path / "in", values, {"missing_value": missing_value}))
    assert gridshift("verify", tmp_path / "copy")["complete"]


@pytest.mark.parametrize("fill", [False, True, None])
def test_the_fill_value_of_v2_booleans_masks(tmp_path, cluster, fill):
    values = np.array([[True, False, True], [True, False, False], [True, False, True]])
    check(cluster, store(tmp_path / "in", values, {}, zarr_format=2, fill=fill))


def test_the_fill_value_of_v2_bytes_that_are_read_as_signed_masks(tmp_path, cluster):
    values = np.array([[1, 200, 255]] * 3, "u1")
    check(cluster, store(tmp_path / "in", values, {"_Unsigned": "false"}, zarr_format=2, fill=255))


@pytest.mark.parametrize(
    ("attributes", "reason"),
    [
        ({"missing_value": list(range(100_000))}, "more than 256 values"),
        ({"missing_value": 0, "dtype": "bool"}, "would read as True"),
        ({"_FillValue": 2.5}, "has a fraction"),
    ],
)
def test_masks_that_are_refused(tmp_path, cluster, attributes, reason):
    source = store(tmp_path / "in", np.ones((4, 2), "i4"), attributes)
    assert reason in cluster.run(source, tmp_path / "out", "--var=t2m", status=2)["error"]


@st.composite
def masked_arrays(draw) -> tuple:
    """The arguments of `store`. Each special value, as the type holds it, has a cell of its own."""
    dtype, zarr_format = np.dtype(draw(st.sampled_from(DTYPES))), draw(st.sampled_from([3, 2]))
    limits = np.finfo(dtype) if dtype.kind == "f" else np.iinfo(dtype)
    row = np.concatenate(
        [np.array(SPECIAL).astype(dtype), np.array([limits.min, limits.max], dtype)]
    )
    values = np.stack([row, row, np.random.default_rng(draw(st.integers(0, 9))).permutation(row)])
    element = st.sampled_from(row.tolist())
    number = element | st.sampled_from([*SPECIAL, float(limits.max)])
    optional = {
        "missing_value": number | number.map(str) | st.lists(number, max_size=3),
        "scale_factor": st.sampled_from([0.1, -3.0, 1.0, 1e-3]),
        "add_offset": st.sampled_from([273.15, 0.0, -5]),
        "_Unsigned": st.sampled_from(["true", "false"]),
    }
    if zarr_format == 3 and dtype.kind == "f":
        optional["_FillValue"] = number.map(
            lambda it: base64.b64encode(struct.pack("<d", it)).decode()
        )
    elif zarr_format == 3:
        optional["_FillValue"] = number.filter(lambda it: it % 1 == 0)
    attributes = draw(st.fixed_dictionaries({}, optional=optional))
    return values, attributes, zarr_format, draw(st.none() | element)


@settings(max_examples=EXAMPLES)
@given(array=masked_arrays())
def test_any_mask_and_packing(cluster, array):
    with tempfile.TemporaryDirectory() as home:
        source = store(Path(home, "in"), *array)
        try:
            decoded = open_zarr(source)["t2m"].values
        except (ValueError, OverflowError, KeyError):
            reject()  # xarray itself cannot read it.
        if decoded.dtype == "f2" and {"scale_factor", "add_offset"} & array[1].keys():
            assert "half precision" in cluster.run(source, Path(home, "out"), status=2)["error"]
        else:
            check(cluster, source)
