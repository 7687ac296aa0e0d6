"""A value that only a valid range would mask fails the job, unless the request has a rule."""

import functools

import netCDF4
import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as cli
from support.data.netcdf import write_series

pytestmark = pytest.mark.filterwarnings("ignore")

OUTLIER = {"time": 4, "lat": 1, "lon": 2}
PACKINGS = {
    "floats": ("f4", {"valid_range": np.float32([0.5, 50.1])}),
    "integers": ("i4", {"valid_max": np.int32(50)}),
    "packed": ("i2", {"scale_factor": 0.5, "valid_range": np.int16([1, 100])}),
    "single": ("i2", {"scale_factor": np.float32(0.5), "valid_range": np.int16([1, 100])}),
    "negative": ("i2", {"scale_factor": np.float32(-0.5), "valid_min": np.int16(-100)}),
    "range in floats": ("i2", {"scale_factor": 0.5, "add_offset": 8.0, "valid_range": [0.9, 50.0]}),
    "whole floats, as NCEP": ("i2", {"add_offset": 512.0, "valid_range": [1.0, 50.0]}),
    "whole floats, as ROMS": ("i2", {"scale_factor": 2**-8, "valid_range": [-90.0, 50.0]}),
    "stored numbers in floats": ("i2", {"scale_factor": 0.5, "valid_range": [1.0, 100.0]}),
    "too large as values": ("i2", {"scale_factor": 2**-8, "valid_range": [256.0, 12800.0]}),
}


def values(first="2011", outlier=77) -> xr.DataArray:
    """Whole numbers from 1 to 50, with both of those, and one `outlier`."""
    labels = {"time": xr.date_range(first, periods=6), "lat": [1.0, 2.0, 3.0], "lon": range(4)}
    array = xr.DataArray(np.arange(72.0).reshape(6, 3, 4) % 50 + 1, labels, name="x")
    array[OUTLIER] = outlier
    return array


def save(path, array, packing="floats"):
    dtype, attrs = PACKINGS[packing] if isinstance(packing, str) else packing
    stored = ((array - attrs.get("add_offset", 0)) / attrs.get("scale_factor", 1)).astype(dtype)
    stored = stored.assign_attrs(attrs).rename("x")
    if path.suffix == ".nc":
        stored.to_netcdf(path)
    else:
        plain = {key: np.asarray(value).tolist() for key, value in stored.attrs.items()}
        stored.assign_attrs(plain).to_zarr(path, encoding={"x": {"chunks": (2, 3, 4)}})
    return path


@pytest.fixture
def on(cluster):
    return {"cluster": cluster.location}


@pytest.mark.parametrize("is_missing", [False, True], ids=["out of range", "missing"])
def test_a_concatenation_names_the_store_and_the_date_of_a_bad_chunk(tmp_path, on, is_missing):
    first = save(tmp_path / "a.zarr", values(outlier=7))
    second = save(tmp_path / "b.zarr", values("2012"))
    if is_missing:
        (second / "x/c/2/0/0").unlink()
    parts = [gridshift.source(part).x for part in (first, second)]
    joined = gridshift.concat(parts, "time", time_gaps="allow")
    with pytest.raises(gridshift.JobFailed, match=r"b\.zarr/x/c/2/0/0 \(2012-01-05"):
        joined.max("time").compute(**on)


@pytest.mark.parametrize("name", ["in.zarr", "in.nc"])
@pytest.mark.parametrize("packing", PACKINGS)
def test_each_way_in_each_format(tmp_path, cluster, name, packing):
    """The jobs share one cache. The result of one way must not serve another."""
    source, shown = save(tmp_path / name, values(), packing), values()
    for way, expected in {"ignore": shown, "apply": shown.where(shown != 77)}.items():
        cluster.run(source, tmp_path / way, "--reduce=max", f"--valid-range={way}")
        np.testing.assert_array_equal(gridshift.open(tmp_path / way).x, expected.max("time"))
        assert f"--valid-range {way}" in gridshift.open(tmp_path / way).attrs["history"]
        cli("verify", tmp_path / way)

    error = cluster.run(source, tmp_path / "max", "--reduce=max", status=1)["error"]
    assert all(text in error for text in ("holds 77", " 50", "--valid-range apply", "range ignore"))

    cluster.run(source, tmp_path / "max", "--reduce=max", "--valid-range=ignore", "--overwrite")
    assert gridshift.open(tmp_path / "max").x.max() == 77

    cluster.run(source, tmp_path / "copy", "--chunks=time=all")
    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "copy").x, shown)
    again = cluster.run(tmp_path / "copy", tmp_path / "again", "--reduce=max", status=1)
    assert "holds 77" in again["error"]


@pytest.mark.parametrize("name", ["in.zarr", "in.nc"])
@pytest.mark.parametrize("packing", PACKINGS)
def test_a_range_that_holds_all_values_needs_no_option(tmp_path, on, name, packing):
    source = save(tmp_path / name, values(outlier=50), packing)
    ours = (gridshift.source(source).x + 1).max("time").compute(**on)
    xr.testing.assert_equal(ours, (xr.open_dataarray(source) + 1).max("time"))


def test_a_value_that_another_mask_hides_needs_no_option(tmp_path, on):
    packing = ("f4", {"valid_range": [1.0, 50.0], "missing_value": 77.0})
    assert gridshift.source(save(tmp_path / "in.nc", values(), packing)).x.max().compute(**on) == 50


REQUESTS = {
    "quantile": lambda x: x.quantile(0.99, "time"),
    "count": lambda x: x.count(),
    "expression": lambda x: (x > 60) * 1.0 + x,
    "two operands": lambda x: x - x.mean("time"),
    "resample": lambda x: x.resample(time="3D").max().mean("time"),
    "rolling": lambda x: x.rolling(time=2).sum(),
    "series": lambda x: x.cumsum("time"),
    "list": lambda x: x.isel(time=[0, 4], lon=[2, 0]).sum("time"),
    "held operand": lambda x: x.isel(time=slice(3)) * x.isel(time=4, drop=True),
    "function": lambda x: x.map_blocks(lambda block: 2 * block, template=x),
}


@pytest.mark.parametrize("packing", ["floats", "single"])
@pytest.mark.parametrize("name", REQUESTS)
def test_every_kind_of_request(tmp_path, on, name, packing):
    source, request = save(tmp_path / "in.nc", values(), packing), REQUESTS[name]
    with pytest.raises(gridshift.JobFailed, match=r'holds 77(.|\n)*valid_range="apply"'):
        request(gridshift.source(source).x).compute(**on)
    shown = values()
    for lazy, expected in [
        (gridshift.source(source, valid_range="apply"), shown.where(shown != 77)),
        (gridshift.source(source, valid_range="ignore"), shown),
        (gridshift.source(xr.open_dataset(source)), shown),
        (gridshift.source(xr.load_dataset(source).copy(deep=True)), shown),
    ]:
        xr.testing.assert_allclose(request(lazy.x).compute(**on), request(expected))


@pytest.mark.parametrize("name", ["in.zarr", "in.nc"])
@pytest.mark.parametrize(
    "at", [{"time": 5}, {"lon": slice(2)}, {"lat": [0, 2]}, {"time": [3, 5]}], ids=str
)
def test_a_value_that_is_not_selected_needs_no_option(tmp_path, on, name, at):
    x = gridshift.source(save(tmp_path / name, values(), "single")).x.isel(at)
    assert x.max().compute(**on) == values().isel(at).max()
    assert (x * x).max().compute(**on) == values().isel(at).max() ** 2


def test_a_variable_that_is_only_copied_is_not_checked(tmp_path, on):
    x = gridshift.source(save(tmp_path / "x.nc", values())).x
    y = gridshift.source(save(tmp_path / "y.nc", values(outlier=1))).x
    both = gridshift.Dataset({"x": x, "y": y + 1}).compute(**on)
    assert (both.x.max(), both.y.max()) == (77, 51)


def test_each_source_has_its_own_way(tmp_path, on):
    first, second = (save(tmp_path / name, values()) for name in ("first.nc", "second.nc"))
    applied = gridshift.source(first, valid_range="apply").x.max()
    assert (gridshift.source(second, valid_range="ignore").x.max() - applied).compute(**on) == 27
    with pytest.raises(gridshift.JobFailed, match=r"second\.nc"):
        (applied + gridshift.source(second).x.max()).compute(**on)
    with pytest.raises(gridshift.RequestRefused, match="applied and with it ignored"):
        (gridshift.source(first, valid_range="ignore").x.max() - applied).compute(**on)


def test_each_file_has_its_own_range(tmp_path, on):
    save(tmp_path / "2011.nc", values("2011", 66), ("f4", {"valid_max": 100.0}))
    save(tmp_path / "2012.nc", values("2012"), "packed")
    files = functools.partial(gridshift.source, tmp_path / "*.nc", time_gaps="allow")
    assert files().x.sel(time="2011").max().compute(**on) == 66
    assert files(valid_range="ignore").x.max().compute(**on) == 77
    assert files(valid_range="apply").x.max().compute(**on) == 66
    with pytest.raises(gridshift.JobFailed, match=r"2012.nc.* holds 77"):
        files().x.max().compute(**on)
    assert files().x.compute(**on).max() == 77


def test_an_applied_range_masks_what_netcdf4_masks(tmp_path, on):
    source = save(tmp_path / "in.nc", values(), "packed")
    with netCDF4.Dataset(source) as file:
        expected = file["x"][:].filled(np.nan)
    x = gridshift.source(source, valid_range="apply").x
    np.testing.assert_array_equal((x + 0).compute(**on), expected)
    np.testing.assert_array_equal(x.isel(time=4).compute(**on), expected[4])


@pytest.mark.parametrize(
    ("attrs", "reason"),
    [
        ({"valid_range": [5, 0]}, "is empty"),
        ({"valid_range": [0, 5], "valid_max": 7}, "contradicts"),
        ({"valid_range": "0 to 5"}, "valid_range"),
    ],
)
@pytest.mark.parametrize("name", ["in.zarr", "in.nc"])
def test_an_unclear_range_can_be_copied_or_ignored(tmp_path, cluster, name, attrs, reason):
    source = save(tmp_path / name, values(), ("f4", attrs))
    for way in ("error", "apply"):
        request = "--reduce=max", f"--valid-range={way}"
        assert reason in cluster.run(source, tmp_path / "out", *request, status=2)["error"]
    cluster.run(source, tmp_path / "out", "--reduce=max", "--valid-range=ignore")
    cluster.run(source, tmp_path / "copy")
    assert (
        gridshift.open(tmp_path / "out").x.max() == gridshift.open(tmp_path / "copy").x.max() == 77
    )


def test_an_xarray_object_takes_no_range(tmp_path):
    with pytest.raises(gridshift.RequestRefused, match="values that it shows"):
        gridshift.source(values(), valid_range="apply")


def test_precomputed_statistics_serve_only_their_own_way(tmp_path, cluster):
    source = save(tmp_path / "in.zarr", values())
    declare = "precompute", cluster.location, source, "--var=x", "--fill", "--valid-range=apply"
    cli("wait", cluster.location, cli(*declare)["job"])
    request = "--by=year", "--reduce=max"
    applied = cluster.run(source, tmp_path / "apply", *request, "--valid-range=apply")
    assert (applied["bytes_read"], gridshift.open(tmp_path / "apply").x.max()) == (0, 50)
    assert "holds 77" in cluster.run(source, tmp_path / "out", *request, status=1)["error"]
    cluster.run(source, tmp_path / "ignore", *request, "--valid-range=ignore")
    assert gridshift.open(tmp_path / "ignore").x.max() == 77


def test_a_value_that_one_reading_of_an_ambiguous_range_excludes_fails_the_job(tmp_path, cluster):
    attributes = {"scale_factor": 10.0, "valid_range": [0.0, 1000.0]}
    source = write_series(tmp_path / "in.nc", [20, 999], "i2", attributes)
    outcome = cluster.run(source, tmp_path / "out", "--reduce=max", status=None)
    assert outcome["state"] != "committed"


@pytest.mark.parametrize("name", ["in.zarr", "in.nc"])
@pytest.mark.parametrize("scale", [7.0, np.float32(7)])
def test_an_ambiguous_range_is_applied_as_netcdf4_applies_it(tmp_path, on, name, scale):
    packing = ("i2", {"scale_factor": scale, "valid_range": [0.0, 50.0]})
    source = save(tmp_path / name, values(), packing)
    with pytest.raises(gridshift.JobFailed, match=r"(?s)holds 77.*only as stored numbers"):
        gridshift.source(source).x.max().compute(**on)
    assert gridshift.source(source, valid_range="apply").x.max().compute(**on) == 77
    assert gridshift.source(source).x.isel(time=slice(4, None), lat=0).max().compute(**on) == 49
    assert gridshift.source(source, valid_range="ignore").x.max().compute(**on) == 77
    outside_both = save(tmp_path / f"other-{name}", values(outlier=777), packing)
    assert gridshift.source(outside_both, valid_range="apply").x.max().compute(**on) == 49
