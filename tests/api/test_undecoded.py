"""Attributes that pack or mask values reach the stored result, as do edited ones."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused

pytestmark = pytest.mark.filterwarnings("ignore")

PACKED = {"dtype": "int16", "scale_factor": 0.25, "add_offset": 100.0, "_FillValue": -9999}


@pytest.fixture
def stored(tmp_path, cluster):
    def store(lazy, suffix="zarr", **options):
        path = tmp_path / f"out.{suffix}"
        write = lazy.to_netcdf if suffix == "nc" else lazy.to_zarr
        write(path, cluster=cluster.location, **options)
        return xr.load_dataset(path)

    return store


def archive(path, encoding=PACKED):
    """Stores a variable with a gap, and returns it as xarray decodes it."""
    values = np.arange(120.0, 144, 2).reshape(4, 3)
    labels = {"time": xr.date_range("2020", periods=4), "lat": [0.0, 1, 2]}
    v = xr.DataArray(values, labels, name="v", attrs={"units": "K", "comment": "old"})
    v.where(v > 120).to_netcdf(path, encoding={"v": dict(encoding)})
    return xr.load_dataarray(path)


def undecoded(path):
    return gridshift.source(xr.open_dataarray(path, mask_and_scale=False), temp_store=path.parent)


@pytest.mark.parametrize("suffix", ["zarr", "nc"])
@pytest.mark.parametrize(
    "encoding",
    [
        PACKED,
        {"dtype": "float32", "_FillValue": 1e20},
        {"dtype": "int8", "_Unsigned": "true", "_FillValue": -1},
    ],
    ids=["packed", "masked", "unsigned"],
)
def test_a_copy_of_undecoded_values_reads_as_the_original(tmp_path, stored, encoding, suffix):
    original = archive(path := tmp_path / "in.nc", encoding)
    lazy, raw = undecoded(path).chunk(lat=1), xr.load_dataarray(path, mask_and_scale=False)
    xr.testing.assert_identical(lazy.compute().variable, raw.variable)
    xr.testing.assert_identical(stored(lazy, suffix).v, original)


@pytest.mark.parametrize(
    "code",
    [
        "v[1:].mean('time')",
        "v.resample(time='2D').max()",
        "v.where(v.lat < 2).assign_attrs(units='K')",
        "v.shift(time=1)",
        "lib.concat([v[:1], v[2:]], 'time')",
    ],
)
def test_packing_outlasts_a_step_that_keeps_the_scale(tmp_path, stored, code):
    original = archive(path := tmp_path / "in.nc")
    ours = stored(eval(code, {"v": undecoded(path), "lib": gridshift})).v
    xr.testing.assert_allclose(ours, eval(code, {"v": original, "lib": xr}))


def test_undecoded_values_are_appended_by_their_meaning(tmp_path, stored):
    original = archive(path := tmp_path / "in.nc")
    stored((gridshift.source(path).v[:2] * 1.0).assign_attrs(units="K"))
    xr.testing.assert_equal(stored(undecoded(path)[2:], append_dim="time").v, original)


def test_values_that_no_packing_fits_are_not_stored(tmp_path, stored):
    original = archive(path := tmp_path / "in.nc")
    archive(other := tmp_path / "other.nc", PACKED | {"add_offset": 0.0})
    v = undecoded(path)
    for lazy in (v.sum("time"), v.diff("time"), v.weighted(v.lat).mean("lat")):
        with pytest.raises(RequestRefused, match="computed from packed numbers"):
            stored(lazy)
    with pytest.raises(RequestRefused, match="pack or mask them differently"):
        gridshift.concat([v, undecoded(other)], "run")
    unpacked = (v.where(v != -9999) * 0.25 + 100).assign_attrs(scale_factor=1.0, add_offset=0)
    xr.testing.assert_equal(stored(unpacked.sum("time")).v, original.sum("time"))


@pytest.mark.parametrize("suffix", ["zarr", "nc"])
@pytest.mark.parametrize("key", ["missing_value", "_FillValue"])
def test_an_assigned_mask_is_declared(tmp_path, cluster, stored, key, suffix):
    original = archive(path := tmp_path / "in.nc")
    marked = gridshift.source(path).v.fillna(-999).assign_attrs({key: -999.0})
    assert marked.compute(cluster=cluster.location, temp_store=tmp_path).min() == -999
    result = stored(marked, suffix).v
    xr.testing.assert_equal(result, original)
    assert result.encoding[key] == -999


def test_an_assigned_valid_range_is_declared_unless_it_is_the_sources(tmp_path, stored):
    v = archive(tmp_path / "plain.nc").assign_attrs(valid_max=np.int16(999))
    v.to_netcdf(path := tmp_path / "in.nc")
    result = stored((gridshift.source(path).v * 9).assign_attrs(v.attrs, valid_min=0.0)).v
    assert (result.attrs["valid_min"], result.attrs.get("valid_max")) == (0, None)


def test_attributes_that_were_edited_in_xarray_are_kept(tmp_path, stored):
    archive(path := tmp_path / "in.nc")
    with xr.open_dataset(path) as opened:
        opened.v.attrs = {"units": "K", "standard_name": "air_temperature"}
        opened.lat.attrs["long_name"], opened.attrs["title"] = "latitude", "Corrected"
        result = stored(gridshift.source(opened))
        xr.testing.assert_identical(result.v, opened.v)
    assert (result.title, result.v.encoding["dtype"]) == ("Corrected", "int16")
