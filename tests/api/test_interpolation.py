"""`interp`, `interp_like` and `integrate` give xarray's values and coordinates."""

import numpy as np
import pytest
import xarray as xr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module", params=["standard", "noleap"])
def archive(request, tmp_path_factory):
    values = np.random.default_rng(3).integers(0, 99, (30, 9, 12)).astype("f4")
    source = xr.Dataset(
        {
            "x": (("time", "lat", "lon"), np.where(values < 5, np.nan, values), {"units": "K"}),
            "n": (("lon", "time"), values[:, 0].T.astype("i2")),
            "series": ("time", values[:, 1, 1]),
        },
        {
            "time": xr.date_range("2000", periods=30, freq="6h", calendar=request.param),
            "lat": np.linspace(60, -20, 9),
            "lon": np.arange(12) ** 1.5,
            "area": (("lat", "lon"), values[1]),
            "height": 2.0,
        },
    )
    path = tmp_path_factory.mktemp("interp") / "in"
    source.to_zarr(path, encoding={"x": {"chunks": (7, 4, 5)}})
    return path


def points(values, dims="station"):
    return xr.DataArray(values, dims=dims).assign_coords(code=(dims, np.argsort(values) * 0 + 7))


@pytest.mark.parametrize(
    "code",
    [
        "ds.interp(lat=[55, -3.3, 70], lon=np.linspace(0.1, 30, 7))",
        "ds.interp(lat=points([5, 44, np.nan]), lon=points([3, 30, 2]))",
        "ds.x.interp(lat=13.0, lon=4.5)",
        "ds.x.interp(lon=points([[3, 9], [4, 7]], ('y', 'z')), lat=points([1, 2], 'z'))",
        "ds.x.interp(lat=xr.DataArray(np.arange(30) + 0.5, {'time': ds.time}))",
        "ds.x.interp(time=['2000-01-02T01', '2000-01-05T17']).max('lat')",
        "ds.x.interp(lat=[5, 15, 61], method='nearest')",
        "ds.x.interp(lat=[75, -33], kwargs={'fill_value': 'extrapolate'})",
        "ds.x.drop_vars('lon').interp(lon=[0.5, 7.25])",
        "ds.x.fillna(0).interp_like(ds.x.coarsen(lat=2, lon=2, boundary='trim').mean())",
        "ds.series[:9].fillna(0).interp_like(ds.series[4:15])",
        "ds.integrate('lon')",
        "ds.x.integrate(['lat', 'time'], 'h')",
        "ds.series.integrate('time')",
    ],
)
def test_the_result_is_xarrays(code, archive, cluster, tmp_path):
    names = {"np": np, "xr": xr, "points": points}
    lazy = eval(code, names | {"ds": gridshift.source(archive)})
    expected = eval(code, names | {"ds": xr.load_dataset(archive, engine="zarr")})
    found = lazy.compute(cluster=cluster.location, temp_store=tmp_path)
    xr.testing.assert_allclose(found, expected, rtol=1e-6, atol=1e-5)


def test_a_coordinate_of_text_gets_the_nearest_label(archive):
    named = gridshift.source(archive).x.assign_coords(zone=("lat", list("abcdefghi")))
    assert list(named.interp(lat=[58, 1]).compute().zone.values) == ["a", "g"]


def test_a_label_that_is_hit_exactly_keeps_its_value_beside_a_missing_one(archive):
    found = gridshift.source(archive).x.interp(lat=[50.0, 0.0]).compute()
    np.testing.assert_array_equal(found, xr.open_zarr(archive).x.sel(lat=[50, 0]))


def test_stations_read_only_their_chunks(archive):
    at = {"lat": points([55, -5]), "lon": points([0.5, 35])}
    assert gridshift.source(archive).x.interp(at).plan().stages[0]["scans"][0]["input_chunks"] == 20


def test_a_series_too_long_for_a_reader_is_rechunked_first(cluster, tmp_path):
    t2m = gridshift.source("synth://?years=2001..2001&grid=90x90").t2m
    times = t2m.time.values[:-1:3] + np.timedelta64(15, "m")
    lazy = t2m.interp(time=times).max("time")
    assert len(lazy.plan().stages) == 2
    options = {"cluster": cluster.location, "temp_store": tmp_path}
    expected = t2m.isel(lat=7).compute(**options).interp(time=times).max("time")
    xr.testing.assert_allclose(lazy.compute(**options).isel(lat=7), expected)


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("x.interp(lat=[1], method='bent')", "bent"),
        ("x.interp(level=[1])", "level"),
        ("x.interp(lat=[])", "interpolate"),
        ("(x > 0).interp(lat=[1])", "booleans"),
        ("x.integrate('area')", "one dimension"),
    ],
)
def test_what_has_no_answer_is_refused(code, reason, archive):
    with pytest.raises(gridshift.RequestRefused, match=reason):
        eval(code, {"x": gridshift.source(archive).x}).plan()
