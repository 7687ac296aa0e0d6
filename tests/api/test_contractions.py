"""Operands with different dimensions are reduced without being broadcast against each other."""

import math
from fractions import Fraction

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

PREPARED = """
x, f = ds.x, ds.f
y, g = x.rename(time="other"), f.rename(member="other")
grid = {"lat": x.lat.values, "lon": x.lon.values}
waves = np.sin(np.arange(3 * 90 * 110.0))
patterns = xr.DataArray(waves.reshape(3, 90, 110), {"mode": [*"abc"], **grid})
series = xr.DataArray(waves[:80].reshape(2, 40), {"mode": [4, 5], "time": x.time.values})
pair = xr.DataArray([1, 2], dims="pair")
area = np.cos(np.deg2rad(patterns.lat))
masks = (patterns > 0.9) & (patterns.mode != "b")
masks = masks.assign_coords(number=("mode", [7, 8, 9]), height=2)
taps = xr.DataArray([0.1, -0.4, 0.0, 0.7, 0.25, 2], dims="window")
"""


@pytest.fixture
def both(new_both):
    random = np.random.default_rng(3)
    coords = {
        "time": xr.date_range("2000", periods=40),
        "lat": np.linspace(80, -80, 90),
        "lon": np.arange(110.0),
    }
    x = xr.DataArray(random.normal(3, 1, (40, 90, 110)).astype("f4"), coords, attrs={"units": "K"})
    x[3, 5, 7] = x[20, 80:] = np.nan
    f = x[:, :7, :9] + xr.DataArray(random.normal(size=(7, 6)).astype("f4"), dims=["lat", "member"])
    f = f.transpose("time", "member", ...).rename(lat="row", lon="column")
    ds = xr.Dataset({"x": x, "f": f, "n": (f * 9).fillna(0).astype("i4")})
    both = new_both(ds=ds.assign_coords(level=850).chunk(time=7, lat=50, member=4))
    both.run(PREPARED)
    return both


def assert_like_xarray(both, code, rtol=2e-5):
    """Also compares the order of dimensions, all coordinates and the name."""
    ours, theirs = both.ours(code), eval(code, both.eager)
    xr.testing.assert_allclose(ours, theirs, rtol=rtol, atol=1e-4)
    assert getattr(ours, "name", None) == getattr(theirs, "name", None)


def steps_of(both, code):
    return " ".join(str(stage["map"]) for stage in eval(code, both.lazy).plan().stages)


@pytest.mark.parametrize(
    "code",
    [
        "lib.dot(x, y, dim=['lat', 'lon'])",
        "x @ y",
        "x.dot(y, 'lon').isel(lat=[5, 2])",
        "(x @ y).isel(time=slice(2, 9), other=[30, 3, 1])",
        "(x @ y).isel(time=pair, other=pair + 3)",
        "np.sqrt(x @ y).max('other')",
        "patterns @ x",
        "patterns.dot(x.transpose('lon', 'time', 'lat'))",
        "lib.dot(x, area, y, dim=['lat', 'lon'])",
        "x.fillna(0).dot(series[:, 3:])",
        "(x - x.astype('f8').mean('time')) @ x[:, 0, :4].drop_vars('lat').rename(lon='there')",
        "ds.n.dot(f.rename(time='other'), ['row', 'column'])",
        "x.resample(time='5D').mean().dot(y > 3, ['lat', 'lon'])",
    ],
)
def test_a_matrix_product_is_xarrays(code, both):
    assert "matrix product" in steps_of(both, code)
    assert_like_xarray(both, code)


def test_a_matrix_product_is_as_accurate_as_promised_and_ignores_chunks(both, tmp_path):
    x = both.eager["x"].fillna(1).astype("f8") ** 3 - 30
    found = []
    for number, chunks in enumerate([{"time": 1}, {"lat": 7, "lon": 13}]):
        x.chunk(chunks).to_zarr(tmp_path / str(number), consolidated=False)
        lazy = gridshift.source(tmp_path / str(number)).x
        gram = lazy @ lazy.rename(time="other")
        found += [both.compute(gram).values, gram.compute().values]
        np.testing.assert_array_equal(both.compute(gram[4:6, 9:]), found[0][4:6, 9:])
    assert len({own.tobytes() for own in found}) == 1
    left, right = x[1].values.ravel(), x[2].values.ravel()
    exact = sum(Fraction(a) * Fraction(b) for a, b in zip(left, right, strict=True))
    assert abs(found[0][1, 2] - exact) < 4e-14 * math.fsum(abs(left * right))


@pytest.mark.parametrize(
    "code",
    [
        "abs(f - g).sum(['member', 'other'])",
        "(f > g).sum('other').isel(time=[4, 1])",
        "(f - g).max(['member', 'other', 'row'], skipna=False)",
        "(f * g).std(['member', 'other']).mean('time')",
        "(f - g).count(['other', 'column'])",
        "(x * y).mean(['lat', 'lon'])",
        "lib.corr(x, y, ['lat', 'lon'])",
        "lib.cov(f, f.rename(row='a', column='b'), 'time')",
        "ds.n.dot(ds.n.rename(time='other'))",
    ],
)
def test_readers_reduce_a_formula_of_pairs(code, both):
    assert "at the readers" in steps_of(both, code)
    assert_like_xarray(both, code)


def test_a_sum_of_pairs_is_exact_and_is_stored_as_any_other(both, tmp_path):
    pairs = eval("(f * g).rename('pairs')", both.lazy)
    pairs.to_zarr(tmp_path / "pairs", cluster=both.options["cluster"])
    for name, lazy in {
        "direct": pairs,
        "stored": gridshift.source(tmp_path / "pairs").pairs,
    }.items():
        total = lazy.sum(["member", "other"], min_count=1)
        total.to_zarr(tmp_path / name, cluster=both.options["cluster"])
    direct, stored = (xr.open_zarr(tmp_path / name).load() for name in ("direct", "stored"))
    xr.testing.assert_identical(direct.pairs, stored.pairs)
    xr.testing.assert_equal(direct.pairs_count, stored.pairs_count)


@pytest.mark.parametrize("name", ["mean", "sum", "std", "var", "sum_of_weights"])
def test_weights_of_regions_are_sparse(name, both):
    for code in (
        f"x.weighted(masks).{name}(['lat', 'lon'])",
        f"ds[['x']].transpose('lon', ...).weighted((masks * area)[:, :40:-1]).{name}([*grid])",
    ):
        assert "of valid values over" in steps_of(both, code)
        assert_like_xarray(both, code)


@pytest.mark.parametrize(
    "code",
    [
        "x.weighted(masks).mean(['lat', 'lon'], skipna=False)",
        "x.weighted(patterns + 0.5).mean(['lat', 'lon'])",
        "x.weighted(masks).mean(['time', 'lat', 'lon'])",
        "x.to_dataset().assign(z=x.mean('lon')).weighted(masks).mean(['lat', 'lon'])",
    ],
)
def test_weights_that_are_no_sparse_matrix(code, both):
    assert_like_xarray(both, code)


@pytest.mark.parametrize(
    "code",
    [
        "x.rolling(time=6, center=True).construct('window').dot(taps)",
        "x.rolling(lon=5, center=True).construct('window') @ taps[:5].astype('f4')",
        "lib.dot(taps.assign_coords(band=1), ds.n.rolling(time=6).construct('window'))",
        "x.chunk(time=9).rolling(time=6).construct('window').dot(taps).isel(time=slice(20, 30))",
        "x[:4].rolling(time=6).construct('window').dot(taps)",
    ],
)
def test_the_dot_of_windows_is_a_filter(code, both):
    assert_like_xarray(both, code)


@pytest.mark.parametrize(
    ("code", "problem"),
    [
        ("x.rolling(time=5).construct('window').dot(taps)", "need 5 numbers"),
        ("x.rolling(time=6).construct('window').dot(taps * area)", "has only 'window'"),
        ("x.rolling(time=6).construct('window').dot(taps.where(taps > 0))", "missing or infinite"),
        ("lib.dot(ds, x)", "no Dataset"),
        ("x.dot(y, 'depth').sizes", "depth"),
    ],
)
def test_refusals(code, problem, both):
    with pytest.raises(gridshift.RequestRefused, match=problem):
        eval(code, both.lazy)


def test_large_plans_move_only_operands_and_results():
    x = gridshift.source("synth://?years=2019&grid=721x1440").t2m[:2000]
    plan = (x @ x.rename(time="other")).plan()
    assert plan.bytes_sent < 3 * x.nbytes
    small = x[:, :60, :60]
    plan = small.dot(small.rename(lat="y", lon="x"), "time").plan()
    assert plan.bytes_sent < 2 * 8 * 3600**2


def test_operands_that_readers_cannot_keep_are_rechunked(both):
    x = gridshift.source("synth://?years=2019&grid=90x110").t2m[:1000]
    lazy = (x - 280).dot(x[:, 3:7].rename(lat="y", lon="x"), "time")
    assert len(lazy.plan().stages) > 1
    values = both.compute(x).values
    expected = np.tensordot((values - 280).astype("f8"), values[:, 3:7].astype("f8"), (0, 0))
    np.testing.assert_allclose(both.compute(lazy), expected, atol=1e-6)


@pytest.mark.parametrize("code", ["x @ y", "(x * y).sum(['lat', 'lon'])"])
def test_an_update_refuses_to_lose_values(code, both, tmp_path):
    def update():
        x = gridshift.source(both.paths["ds"]).x.fillna(0)
        lazy = eval(code, {"x": x, "y": x.rename(time="other")})
        lazy.to_zarr(tmp_path / "gram", mode="update", cluster=both.options["cluster"])

    update()
    stored = zarr.open_array(both.paths["ds"] / "x")
    stored[9, 1, 1] = 4
    update()
    stored[9, 1, 1] = np.nan
    with pytest.raises(gridshift.GridshiftError, match="are missing now"):
        update()


@pytest.mark.parametrize("code", ["x.dot(y, 'time')", "(x * y).sum('time')"])
def test_no_sum_crosses_a_missing_file(code, both, tmp_path):
    for start in (0, 10, 30):
        both.eager["x"][start : start + 10, :20, 0].to_netcdf(tmp_path / f"day{start:02}.nc")
    x = gridshift.source(f"{tmp_path}/day*.nc").x
    with pytest.raises(gridshift.RequestRefused, match="no steps between 2000-01-20"):
        both.compute(eval(code, {"x": x, "y": x.rename(lat="other")}))
