"""No keyword is ignored: each is honoured, has no effect on the result, or is refused."""

import json

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused, stores

TIME = xr.date_range("2019", periods=6)
DS = xr.Dataset(
    {"t": (("time", "lat"), np.arange(12.0).reshape(6, 2), {"units": "K"})},
    {"time": TIME, "lat": [10.0, 20]},
    {"title": "test"},
)
FALSE_VALUES = [False, None, 0, "", ()]


@pytest.fixture(scope="module")
def ds(tmp_path_factory):
    DS.to_zarr(path := tmp_path_factory.mktemp("keywords") / "ds", consolidated=False)
    return gridshift.source(path)


CALLS = """
    t.plan(**kw)
    t.compute(**kw)
    t.load(**kw)
    t.to_zarr(out, **kw)
    t.to_zarr(out, mode="a", **kw)
    t.to_netcdf(out, **kw)
    t.submit(out, **kw)
    t.sel(lat=10, **kw).plan()
    t.isel(lat=0, **kw).plan()
    t.chunk(lat=1, **kw).plan()
    t.drop_sel(lat=10, **kw)
    t.drop_isel(lat=0, **kw)
    t.head(lat=1, **kw)
    t.tail(lat=1, **kw)
    t.thin(lat=1, **kw)
    t.roll(lat=1, **kw)
    t.shift(lat=1, **kw)
    t.pad(lat=1, **kw)
    t.reindex(lat=[10.0], **kw)
    t.reindex_like(DS, **kw)
    t.interp(lat=15, **kw)
    t.interp(lat=15, kwargs=kw)
    t.transpose(**kw)
    t.rename(lat="y", **kw)
    t.swap_dims(lat="y", **kw)
    ds.rename(t="u", **kw)
    ds.rename_vars(t="u", **kw)
    ds.rename_dims(lat="y", **kw)
    t.mean(**kw)
    t.agg(["mean"], **kw)
    t.resample(time="MS", **kw)
    t.groupby("time.month", **kw)
    t.groupby_bins("lat", 2, **kw)
    t.rolling(time=2, **kw)
    t.rolling(time=2).construct("w").mean("w", **kw)
    t.coarsen(time=2, **kw)
    gridshift.concat([t, t], "x", **kw)
    gridshift.combine_nested([ds, ds], None, **kw)
    gridshift.combine_by_coords([ds], **kw)
    gridshift.open_mfdataset([ds._source], **kw)
    gridshift.apply_ufunc(np.abs, t, dask_gufunc_kwargs=kw)
    gridshift.climate.fd(t, **kw)
    gridshift.climate.tx90p(t, slice(None), **kw)
""".strip().splitlines()


@pytest.mark.parametrize("call", map(str.strip, CALLS))
def test_an_unknown_keyword_is_refused_even_if_it_is_false(ds, call, tmp_path):
    names = {**globals(), "ds": ds, "t": ds.t, "out": tmp_path / "out"}
    for value in FALSE_VALUES:
        with pytest.raises((RequestRefused, TypeError)):
            eval(call, names | {"kw": {"unheard_of": value}})
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("method", ["to_zarr", "to_netcdf", "submit"])
@pytest.mark.parametrize(
    "keyword",
    [{"compute": False}, {"compute": 0}, {"write_empty_chunks": False}, {"group": "g"}]
    + [{flag: True} for flag in ("sink", "overwrite", "update")],
    ids=str,
)
def test_a_write_refuses_what_it_would_not_do(ds, method, keyword, tmp_path):
    with pytest.raises(RequestRefused, match=f"there is no option `{min(keyword)}`"):
        getattr(ds, method)(tmp_path / "out", **keyword)
    assert not [*tmp_path.iterdir()]


def test_an_append_refuses_to_compute_when_told_not_to(ds, tmp_path):
    DS.isel(time=[0]).to_zarr(tmp_path / "out", consolidated=False)
    with pytest.raises(RequestRefused, match="`compute`"):
        ds.isel(time=[1]).to_zarr(tmp_path / "out", append_dim="time", compute=False)
    assert xr.open_zarr(tmp_path / "out", consolidated=False).sizes["time"] == 1


def test_the_defaults_of_xarray_are_taken(ds, tmp_path):
    defaults = {"compute": True, "group": None, "write_empty_chunks": None, "safe_chunks": False}
    xr.testing.assert_equal(ds.to_zarr(tmp_path / "out", **defaults), DS)


def test_a_plan_does_not_put_storage_options_on_the_command_line(ds):
    assert ds.plan(storage_options={"secret": "x"}).input_chunks == 1


@pytest.mark.parametrize(
    "call",
    [
        "t.chunk(latitude='auto')",
        "np.clip(t, 0, 1, out=np.empty((6, 2)))",
        "t.pad(lat=1, mode='edge', constant_values=0)",
        "t.agg(['quantile:0.5'], method=None)",
        "t.isel(lat=0).expand_dims('lat', create_index_for_new_dim=False)",
        "gridshift.source(DS, group='g')",
    ],
)
def test_an_argument_that_cannot_take_effect_is_refused(ds, call):
    with pytest.raises(RequestRefused):
        eval(call, {**globals(), "t": ds.t})


@pytest.mark.parametrize("way", ["drop", "drop_conflicts", "override"])
def test_variables_that_are_merged_have_their_attributes_combined(ds, way):
    def combined(library, data):
        parts = [data, data.rename(t="u").assign_attrs(title="other")]
        result = library.combine_nested(parts, None, combine_attrs=way)
        return result.attrs.get("title"), result.u.attrs.get("units")

    assert combined(gridshift, ds) == combined(xr, DS)


def test_a_group_of_none_opens_all_groups(ds, tmp_path):
    gridshift.DataTree.from_dict({"a": ds, "b": ds.mean()}).to_zarr(tmp_path / "out")
    assert gridshift.open(tmp_path / "out", group=None).children.keys() == {"a", "b"}


@pytest.mark.parametrize(
    ("given", "sent"),
    [
        ({"token": None, "region_name": None, "client_kwargs": None}, {}),
        ({"client_kwargs": {"region_name": None}, "anon": None}, {}),
        ({"anon": "False", "skip_signature": False}, {"skip_signature": "false"}),
    ],
)
def test_a_storage_option_that_is_none_or_off_is_not_taken_for_text(given, sent, monkeypatch):
    monkeypatch.setattr(stores, "_given", {})
    address = stores.of_source("s3://bucket/a", {"key": "user", **given})
    assert address == "s3://bucket/a"
    options = json.loads(stores.environment([address])["GRIDSHIFT_STORAGE_OPTIONS"])["s3://bucket"]
    assert options == {"access_key_id": "user", **sent}


@pytest.mark.parametrize("value", [b"secret", {"type": "service_account"}, ["a"]])
def test_a_storage_option_that_has_no_text_is_refused(value):
    with pytest.raises(RequestRefused, match="secret must be text"):
        stores.register("s3://bucket/a", {"secret": value})
