"""The methods that run as xarray's own on tiles, against the same calls in xarray."""

import json
from hashlib import sha256

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from gridshift.udf import methods
from support.multi_user import MultiUserCluster

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    random, dims = np.random.default_rng(3), ("time", "lat", "lon")
    values = random.uniform(0.5, 1.5, (30, 5, 6))
    dataset = xr.Dataset(
        {
            "t": (dims, values.astype("f4"), {"units": "K"}, {"chunks": (4, 5, 6)}),
            "gappy": (dims, np.where(random.random(values.shape) < 0.2, np.nan, values)),
            "n": (dims, random.integers(1, 3, values.shape, "i2")),
            "height": (("lon", "lat"), random.normal(size=(6, 5))),
        },
        {
            "time": pd.date_range("2019-12-20", periods=30),
            "lat": [10.0, 20, 25, 40, 60],
            "lon": np.arange(6) * 60,
            "area": (("lat", "lon"), random.random((5, 6))),
            "day": ("time", np.arange(30) ** 1.5),
            "level": 850,
        },
        {"title": "weather"},
    )
    dataset.to_zarr(path := tmp_path_factory.mktemp("methods") / "in", zarr_format=2)
    return path


def run(code, lib, archive):
    ds = xr.load_dataset(archive, engine="zarr") if lib is xr else gridshift.source(archive)
    bare = ds.drop_vars("area")
    return eval(code, {"ds": ds, "bare": bare, "lib": lib, "np": np, "pd": pd, "xr": xr})


CALLS = [
    "ds.gappy.cumprod('time')",
    "ds.n.cumprod(['lon', 'time']).isel(lat=2)",
    "ds.gappy.cumsum('time', skipna=False)",
    "ds.t.isel(time=0).cumsum()",
    "ds.t.cumsum(['time'])",
    "ds[['gappy', 'height']].prod('time', min_count=25)",
    "ds.t.cumulative_integrate('time', 'D')",
    "ds[['t', 'height']].cumulative_integrate('day')",
    "ds.t.convert_calendar('noleap').cumulative_integrate('time', datetime_unit='h')",
    "ds.t.differentiate('lat', edge_order=2)",
    "ds.t.differentiate('day')",
    "bare.t.interp(lat=[12, 33.3, 70], method='cubic')",
    "bare.t.interp(lat=15, kwargs={'fill_value': 0})",
    "bare.t.interp(lon=xr.DataArray([5, 70], {'site': ['a', 'b']}), method='quadratic')",
    "ds.t.interp(time=pd.date_range('2020', periods=9, freq='5h'), method='pchip')",
    "ds.t.interp_calendar(xr.date_range('2020', periods=9, calendar='360_day'))",
    "ds.gappy.interpolate_na('time', 'cubic')",
    "ds.gappy.interpolate_na('time', fill_value='extrapolate')",
    "bare.gappy.pad(lat=(1, 2), mode='mean', stat_length=2)",
    "bare[['t', 'height']].pad(lon=1, constant_values=(1, 2))",
    "ds.gappy.polyfit('day', 2)",
    "ds.t.polyfit('lat', 3, full=True)",
    "ds[['t', 'height']].polyfit('time', 1, cov=True)",
    "ds.t.polyfit('lat', 2, w=np.arange(1, 6), cov='unscaled')",
    "ds.t.mean(['lat', 'lon']).polyfit('day', 2, full=True)",
    "ds.t - lib.polyval(ds.day, ds.t.polyfit('day', 3).polyfit_coefficients)",
    "lib.polyval(ds.time, ds.t.polyfit('time', 0).polyfit_coefficients)",
    "bare.gappy.coarsen(lon=4, boundary='trim').prod()",
    "ds.t.resample(time='6h').interpolate('linear')",
    "ds[['n', 'height']].resample(time='12h').asfreq()",
    "ds.gappy.resample(time='6h').ffill(tolerance='7h')",
    "ds.t.resample(time='9h').bfill()",
    "ds.t.resample(time='5h').nearest().max('time')",
    "ds.n.resample(time='W', closed='left').prod()",
    "ds.gappy.rolling(time=3, center=True, min_periods=1).prod()",
    "ds.t.rolling(lon=3).argmax()",
    "ds.gappy.cumulative('time').mean()",
    "ds.t.cumulative('lat', 2).argmin()",
    "ds.gappy.weighted(np.cos(np.deg2rad(ds.lat))).quantile([0.1, 0.9], dim=['lat', 'lon'])",
    "ds.t[:1].weighted(ds.lat).quantile(0.5, dim='lat')",
    "ds.gappy[:, :1].polyfit('day', 2, full=True)",
    "bare.t.stack(cell=['lat', 'lon']).cumprod('cell').unstack()",
]


@pytest.mark.parametrize("code", CALLS)
def test_a_method_gives_xarrays_answer(code, archive):
    found, expected = run(code, gridshift, archive).compute(threads=2), run(code, xr, archive)

    xr.testing.assert_allclose(found, expected, rtol=1e-6, atol=1e-9)
    assert getattr(found, "name", None) == getattr(expected, "name", None)


@pytest.mark.parametrize(
    ("call", "odd"),
    [("interp(step=[2.5, 7.5], method='cubic')", np.nan), ("polyfit('step', 2)", np.inf)],
)
def test_a_cell_that_is_not_finite_spoils_no_other(call, odd):
    values = np.random.default_rng(0).random((3, 12))
    values[1, 4] = odd
    x = xr.DataArray(values, {"step": np.arange(12.0)}, ("cell", "step"), "x")

    found = eval(f"x.{call}", {"x": gridshift.source(x)}).compute(threads=1)

    for cell in range(3):
        xr.testing.assert_allclose(found.isel(cell=cell), eval(f"x.{call}", {"x": x[cell]}))


def test_units_are_kept_only_by_methods_that_keep_them(archive):
    t = gridshift.source(archive).t

    assert t.resample(time="6h").ffill().attrs["units"] == "K"
    assert "units" not in t.cumulative_integrate("time").attrs


@pytest.mark.parametrize(
    ("code", "words"),
    [
        ("ds.t.cumprod('tim')", "tim"),
        ("ds.t.pad(time=1, mode='mean')", "no dates"),
        ("bare.t.pad(lat=1, mode=np.mean)", "is no number, text, date or array"),
        ("ds.t.polyfit('time', 2, w=ds.t.mean(['lat', 'lon']))", "Compute a lazy argument first"),
        ("ds.t.interp(lat=[12], method='cubic')", "changes the coordinate area"),
        ("ds.t.interpolate_na('time', 'cubic', axis=0)", "takes no axis"),
        ("ds.t.cumprod('time', 1, 2)", "too many positional arguments"),
    ],
)
def test_a_call_that_cannot_run_on_tiles_is_refused(code, words, archive):
    with pytest.raises(gridshift.RequestRefused, match=words):
        run(code, gridshift, archive)


def test_a_result_is_kept_without_a_version(archive, cluster, tmp_path):
    for _ in range(2):
        lazy = gridshift.source(archive).t.cumprod("time")
        job = lazy.submit(tmp_path / "out", cluster=cluster.location)
        job.result()

    assert job.status().sub_shuffles_reused == job.status().sub_shuffles


def test_a_node_runs_only_what_its_table_has_and_asks_for_no_grant(
    new_cluster, tmp_path, monkeypatch
):
    shared = MultiUserCluster(new_cluster(1, "--memory=2GiB"), tmp_path)
    monkeypatch.setenv("GRIDSHIFT_TOKEN", shared.tokens["ada"])
    t2m = gridshift.source(shared.era)["t2m"].isel(time=slice(3))

    def stored(name, change_call=dict, **fields):
        """Submits a plan that another client has written."""
        t2m.cumprod("time").plan().save(path := tmp_path / f"{name}.json")
        plan = json.loads(path.read_text())
        (code,) = (own["code"] for own in plan["operators"] if "code" in own)
        text = json.dumps(change_call(json.loads(code["method"])))
        code |= {"method": text, "fingerprint": sha256(text.encode()).hexdigest(), **fields}
        path.write_text(json.dumps(plan))
        flags = f"--plan={path}", f"--cluster={shared.folder}"
        report = gridshift.engine.call("run", str(shared.era), str(shared.ada / name), *flags)
        return json.dumps(report)

    stored("plain", python="/bin/false", imports=["no_such_module"], pickle="no pickle")
    expected = xr.open_zarr(shared.era)["t2m"][:3].load().cumprod("time")
    xr.testing.assert_equal(xr.open_zarr(shared.ada / "plain")["t2m"], expected)

    writing = [["to_netcdf", methods.encoded({"path": str(tmp_path / "written.nc")})]]
    assert "to_netcdf is not among the" in stored("other", lambda call: call | {"steps": writing})
    assert "made with xarray 0.1" in stored(
        "old", lambda call: call | {"versions": {"xarray": "0.1"}}
    )
    with pytest.raises(gridshift.RequestRefused, match="fingerprint is not"):
        stored("posing", fingerprint=sha256(b"another call").hexdigest())
    with pytest.raises(gridshift.AccessDenied):
        stored("pickled", method="", pickle="no pickle")


def test_a_remote_client_may_call_a_method_with_other_versions(new_cluster, tmp_path, monkeypatch):
    shared = MultiUserCluster(new_cluster(1, "--memory=2GiB", "--https=127.0.0.1:0"), tmp_path)
    remote = gridshift.connect(token=shared.tokens["ada"], **shared.cluster.status()["https"])
    every = {
        name: own for it in methods.METHODS.values() for name, own in methods.versions(it).items()
    }
    assert remote.remote.ask("libraries") == every
    monkeypatch.setattr(methods, "versions", lambda _: dict.fromkeys(methods.ALWAYS_USED, "0.1"))
    lazy, plain = remote.source(str(shared.era))["t2m"][:3], xr.open_zarr(shared.era)["t2m"][:3]

    xr.testing.assert_equal(lazy.cumprod("time").compute(), plain.load().cumprod("time"))
    filled = lazy.resample(time="h").ffill()
    xr.testing.assert_equal(filled.compute(), plain.resample(time="h").ffill())

    def an_hour_later(*arguments, called=methods.called):
        result = called(*arguments)
        is_array = isinstance(result, xr.DataArray)
        return (
            result.assign_coords(time=result.time + np.timedelta64(1, "h")) if is_array else result
        )

    monkeypatch.setattr(methods, "called", an_hour_later)
    with pytest.raises(gridshift.JobFailed, match=r"other dates than yours.*xarray=="):
        lazy.resample(time="h").ffill().compute()


@pytest.mark.parametrize("dtype", ["O", "V8", [("a", "O")], "T"], ids=str)
def test_an_array_that_could_hold_objects_is_not_decoded(dtype):
    *_, shape, data = methods.encoded(np.zeros(1))["array"]

    with pytest.raises(ValueError, match="no number, text, date or array"):
        methods.decoded({"array": [dtype, shape, data]})
