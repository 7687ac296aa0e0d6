"""Masks, fill values and packing, against the CF conventions and xarray's reading of the store."""

import base64
import os
import struct
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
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


def check(cluster, source: Path, reference: Path | None = None):
    """A rechunk, that rechunk read as a source, and reductions all agree with xarray's reading of
    `reference`, which is the source unless xarray misreads that."""
    copy, again, reduced = (source.with_name(name) for name in ("copy", "again", "reduced"))
    request, reference = Request(reduce=("min", "max", "count")), reference or source
    cluster.run(source, copy, "--chunks=time=all,lat=5")
    cluster.run(source, reduced, *request)
    cluster.run(copy, again, *request)
    expected = open_zarr(reference)["t2m"]
    assert_same(
        open_zarr(copy)["t2m"], expected.astype("f8") if expected.dtype == "O" else expected, 0
    )
    request.check(reference, reduced)
    request.check(reference, again)


@pytest.mark.parametrize(
    ("missing_value", "masked"),
    [
        (np.inf, [np.inf]),
        ([-np.inf, 1.0, np.nan], [-np.inf, 1]),
        ("1", [1]),
        ("Infinity", [np.inf]),
        ([1, "2"], [1, 2]),
        ("none", []),
        (True, [1]),
        (1e20, [1e20]),
        (10**20, [1e20]),
        ("1.e+20", [1e20]),
        (-99.9, [-99.9]),
        (3.4028235e38, [np.finfo("f4").max]),
        (1e39, []),
        ([1.0] * 100_000, [1]),
    ],
    ids=lambda value: repr(value)[:20],
)
def test_missing_value_is_compared_as_it_is_stored(tmp_path, cluster, missing_value, masked):
    values = np.array([[1, 2, np.inf, -np.inf, 1e20, -99.9, np.finfo("f4").max]] * 3, "f4")
    with_nan = np.where(np.isin(values, np.array(masked, "f4")), np.nan, values)
    source = store(tmp_path / "in", values, {"missing_value": missing_value})
    check(cluster, source, store(tmp_path / "reference", with_nan, {}))
    assert gridshift("verify", tmp_path / "copy")["complete"]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_fill_value_attribute_is_compared_as_it_is_stored(tmp_path, cluster, zarr_format):
    values = np.array([[1, 1e20], [1e20, 1e20], [3, 5]], "f4")
    fill = 1e20 if zarr_format == 2 else base64.b64encode(struct.pack("<d", 1e20)).decode()
    source = store(tmp_path / "in", values, {"_FillValue": fill}, zarr_format, fill=np.nan)
    check(cluster, source, store(tmp_path / "nan", np.where(values > 9, np.nan, values), {}))


@pytest.mark.recent
@pytest.mark.skipif(sys.version_info < (3, 12), reason="xarray 2026.12 needs Python 3.12")
def test_the_reference_is_an_xarray_that_masks_at_the_stored_precision(tmp_path):
    source = store(tmp_path / "in", np.full((2, 1), 1e20, "f4"), {"missing_value": 1e20})
    assert open_zarr(source)["t2m"].isnull().all(), xr.__version__


@pytest.mark.parametrize("reduce", [("mean",), ("quantile:0.9",), ("median", "min", "max", "sum")])
@pytest.mark.parametrize(
    ("dtype", "attributes", "least", "greatest"),
    [
        ("f4", {"valid_range": [-20.1, 50.1]}, -20.1, 50.1),
        ("f8", {"valid_min": 0}, 0, 127),
        ("i2", {"valid_max": 50, "scale_factor": -0.5}, -128, 50),
        ("i8", {"valid_range": [-3, 2**63 - 1]}, -3, 127),
        ("i1", {"valid_range": [10, -56], "_Unsigned": "True"}, 10, 200),
    ],
)
def test_values_outside_an_applied_valid_range_are_missing(
    tmp_path, cluster, dtype, attributes, least, greatest, reduce
):
    values = np.random.default_rng(0).integers(-128, 128, (400, 37)).astype(dtype)
    values[:2], values[:, 0] = np.array([[least], [greatest]]).astype(dtype), -100
    viewed = values.view("u1") if "_Unsigned" in attributes else values
    is_valid = (viewed >= viewed.dtype.type(least)) & (viewed <= viewed.dtype.type(greatest))
    scaled = viewed.astype("f8") * attributes.get("scale_factor", 1)
    reference = store(tmp_path / "reference", np.where(is_valid, scaled, np.nan), {})
    request = Request(reduce=reduce)
    source = store(tmp_path / "in", values, attributes)
    cluster.run(source, tmp_path / "out", *request, "--valid-range=apply")
    request.check(reference, tmp_path / "out")


def test_a_mask_of_wide_integers_spares_its_neighbours(tmp_path, cluster):
    values = 2**60 + np.array([[0, 0], [1, 0], [256, 0]])
    source = store(tmp_path / "in", values, {"_FillValue": 2**60})
    cluster.run(source, tmp_path / "out", "--reduce=max", "--reduce=median")
    result = open_zarr(tmp_path / "out")
    assert result["t2m_count"].values.tolist() == [2, 0]
    np.testing.assert_array_equal(result["t2m_max"], [2**60 + 256, np.nan])
    rounded = cluster.run(source, tmp_path / "min", "--reduce=min", status=1)
    assert "cannot be written exactly as float64" in rounded["error"]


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
        ({"missing_value": "-99 (land)"}, "is not a number"),
        ({"scale_factor": [1.0, 2.0]}, "is not one number"),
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
    sign = draw(
        st.fixed_dictionaries({}, optional={"_Unsigned": st.sampled_from(["true", "false"])})
    )
    if dtype.kind in "iu" and dtype.itemsize == 8:
        # xarray rounds these to float64 if they have a mask, so only such are drawn as that holds.
        read = row.view("u8") if sign.get("_Unsigned") == "true" else row
        row[np.abs(read.astype("f8")) >= 2**53] &= ~np.array(2047, dtype)
    values = np.stack([row, row, np.random.default_rng(draw(st.integers(0, 9))).permutation(row)])
    element = st.sampled_from(row.tolist())
    number = element | st.sampled_from([*SPECIAL, float(limits.max)])
    optional = {
        "missing_value": number | number.map(str) | st.lists(number, max_size=3),
        "scale_factor": st.sampled_from([0.1, -3.0, 1.0, 1e-3]),
        "add_offset": st.sampled_from([273.15, 0.0, -5]),
    }
    if zarr_format == 3 and dtype.kind == "f":
        optional["_FillValue"] = number.map(
            lambda it: base64.b64encode(struct.pack("<d", it)).decode()
        )
    elif zarr_format == 3:
        optional["_FillValue"] = number.filter(lambda it: it % 1 == 0)
    attributes = sign | draw(st.fixed_dictionaries({}, optional=optional))
    return values, attributes, zarr_format, draw(st.none() | element)


def spelled_for_xarray(dtype: np.dtype, attributes: dict) -> dict:
    """The same masks, in the forms that xarray reads as the conventions mean them."""
    has_rounding_fault = tuple(map(int, xr.__version__.split(".")[:2])) < (2026, 12)

    def spelled(mask):
        mask = literal(mask) if isinstance(mask, str) else mask
        if dtype.kind == "f":
            is_rounded = has_rounding_fault or isinstance(mask, int)
            fits = is_rounded and np.isfinite(dtype.type(mask))
            return dtype.type(mask).item() if fits else mask
        viewed = {"true": "u", "false": "i"}.get(attributes.get("_Unsigned"), dtype.kind)
        is_stored = mask % 1 == 0 and np.iinfo(dtype).min <= mask <= np.iinfo(dtype).max
        return dtype.type(mask).view(f"{viewed}{dtype.itemsize}").item() if is_stored else mask

    attributes = dict(attributes)
    if "missing_value" in attributes:
        masks = attributes["missing_value"]
        is_list = isinstance(masks, list)
        attributes["missing_value"] = list(map(spelled, masks)) if is_list else spelled(masks)
    if dtype.kind == "f" and "_FillValue" in attributes:
        (fill,) = struct.unpack("<d", base64.b64decode(attributes["_FillValue"]))
        attributes["_FillValue"] = base64.b64encode(struct.pack("<d", spelled(fill))).decode()
    return attributes


def literal(text: str) -> int | float:
    return int(text) if text.lstrip("-").isdigit() else float(text)


@settings(max_examples=EXAMPLES)
@given(array=masked_arrays())
def test_any_mask_and_packing(cluster, array):
    values, attributes, *rest = array
    with tempfile.TemporaryDirectory() as home:
        source = store(Path(home, "in"), *array)
        spelled = spelled_for_xarray(values.dtype, attributes)
        reference = store(Path(home, "reference"), values, spelled, *rest)
        try:
            decoded = open_zarr(reference)["t2m"].values
        except (ValueError, OverflowError, KeyError):
            reject()  # xarray itself cannot read it.
        if decoded.dtype == "f2" and {"scale_factor", "add_offset"} & attributes.keys():
            assert "half precision" in cluster.run(source, Path(home, "out"), status=2)["error"]
        else:
            check(cluster, source, reference)
