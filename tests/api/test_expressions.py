"""Expressions and chains: the same code runs on xarray and on Gridshift."""

import os
import tempfile
from dataclasses import dataclass, replace

import numpy as np
import pytest
import xarray as xr
from hypothesis import assume, given, settings
from hypothesis import strategies as st

import gridshift
from gridshift.api.expressions import FUNCTIONS
from support.data.winds import assert_like_xarray

pytestmark = pytest.mark.filterwarnings("ignore")
EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 120))


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    """Variables of all kinds of types, dimensions and chunks. Five weeks have no time steps."""
    random, dims = np.random.default_rng(3), ("time", "lat", "lon")
    time = xr.date_range("2019-11-20", "2020-03-10", freq="8h")
    time = time[(time < "2019-12-28") | (time > "2020-02-03T09")]
    shape = (len(time), 4, 5)

    def quarters(dtype):
        values = (random.integers(-20, 20, shape) / 4).astype(dtype)
        return np.where(random.random(shape) < 0.1, np.nan, values)

    odd = np.array([0.0, -0.0, 0.1, 0.5, 1, -1, 2.5, -7.25, 273.15, 1e30, np.inf, -np.inf, np.nan])
    variables = {
        "a": (dims, quarters("f4"), {}, {"chunks": (2, 4, 5)}),
        "b": (dims[::-1], quarters("f8").T, {}, {"chunks": (2, 3, 15)}),
        "p": (dims, quarters("f8"), {}, {"dtype": "i2", "scale_factor": 0.25, "_FillValue": -99}),
        "n": (dims, random.integers(1, 4, shape, "i4"), {}, {"chunks": (50, 1, 5)}),
        "z": (dims[1:], quarters("f8")[0], {}, {"chunks": (3, 3)}),
        "land": (dims[1:], random.random(shape[1:]) < 0.5, {}, {"fill_value": None}),
        "kelvin": (dims, (273.15 + random.integers(0, 9, shape) / 10).astype("f4")),
        "x": (("row",), odd.astype("f4")),
        "y": (("column",), odd),
        "i": (("column",), np.arange(-6, 7, dtype="i2")),
        "huge": (("column",), np.full(len(odd), 2**53 + 1)),
    }
    labels = {"time": time, "lat": [10.0, 20, 30, 40], "lon": list("ABCDE")}
    path = tmp_path_factory.mktemp("expressions") / "in"
    xr.Dataset(variables, labels).to_zarr(path, zarr_format=2, write_empty_chunks=True)
    return path


@pytest.fixture(scope="module")
def compare(cluster, archive):
    stored = xr.open_zarr(archive, chunks=None).load()

    def compare(code: str, widen=False, **tolerance):
        """Runs `code` in both libraries. With `widen`, xarray is given `float64`."""
        theirs = eval(code, {"np": np, "lib": xr, "ds": stored.astype("f8") if widen else stored})
        ours = eval(code, {"np": np, "lib": gridshift, "ds": gridshift.source(archive)})
        with tempfile.TemporaryDirectory() as home:
            result = ours.to_zarr(f"{home}/out", cluster=cluster.location).load()
        if isinstance(theirs, xr.DataArray):
            assert ours.name == theirs.name
        assert_like_xarray(result, theirs, **tolerance)
        return result, theirs

    return compare


UFUNCS = sorted(name for name in FUNCTIONS if isinstance(vars(np).get(name), np.ufunc))


@pytest.mark.parametrize(
    "operands",
    [("ds.y", "ds.x"), ("ds.i", "np.int8(3)"), ("(ds.x > 0)", "(ds.y < 1)")],
    ids=["floats", "integers", "booleans"],
)
def test_every_ufunc_has_numpys_values_and_kind_of_type(compare, archive, operands):
    def is_defined(call: str) -> bool:
        if call == "np.positive((ds.x > 0))" and np.lib.NumpyVersion(np.__version__) < "2.6.0":
            return False  # Gridshift follows the newer NumPy, which defines it.
        try:
            result = eval(call, {"np": np, "ds": xr.open_zarr(archive, chunks=None)})
        except TypeError:
            with pytest.raises(gridshift.RequestRefused, match="not defined"):
                eval(call, {"np": np, "ds": gridshift.source(archive)}).plan()
            return False
        # NumPy gives 0 for a division of integers by zero, where the job fails.
        return result.dtype != "i1" or not any(word in call for word in ("divide", "rem", "mod"))

    calls = {name: f"np.{name}({', '.join(operands[: vars(np)[name].nin])})" for name in UFUNCS}
    calls = [f"{name!r}: {call}" for name, call in calls.items() if is_defined(call)]
    rtol = {"ds.y": 1e-14, "ds.i": 1e-6}.get(operands[0], 1e-3)  # NumPy's is as narrow as float16.
    result, theirs = compare(f"lib.Dataset({{{', '.join(calls)}}})", rtol=rtol, atol=0)
    for name, array in theirs.data_vars.items():
        assert result[name].dtype.kind == array.dtype.kind, name


@pytest.mark.parametrize(
    "code",
    [
        "ds.kelvin / 3.3 - 0.1",
        "ds.a.groupby('time.year').mean().sel(year=2020) - ds.a.mean('time')",
        "ds.x == 0.1",
        "(~ds.land & (ds.a > 0)) + ds.land",
        "ds.x == np.float64(0.1)",
        "ds.kelvin > 273.35",
        "ds.kelvin - 273.15 >= 0.2",
        "np.floor(ds.kelvin / 0.1)",
        "(ds.kelvin.resample(time='D').max() >= 273.85).resample(time='YS').sum()",
        "(((ds.kelvin - 273.15) * 1.8).resample(time='D').max() >= 1.44).sum('time')",
        "(lambda w: (w == w.max('time')).sum('time'))((ds.kelvin - 273.1) * 1.7)",
        "(lambda w: (w > w.quantile(0.5, 'time', method='lower')).sum())(ds.kelvin / 3.3)",
    ],
)
def test_an_expression_of_float32_has_xarrays_bits(compare, code):
    compare(code, rtol=0, atol=0)


@pytest.mark.parametrize(
    "code",
    [
        "ds.kelvin.astype(float) / 3.3 - 0.1",
        "ds.a.count('lat').resample(time='D').max()",
        "ds.a.count('lat').resample(time='D').max().min('lon')",
        "(ds.a > 0).sum('lat').resample(time='D').min() + 1",
        "ds[['a', 'p']] * ds.z + 1",
        "ds[['a', 'p']].where(ds.n > 1, -1).resample(time='MS').max().mean('time')",
        "ds.assign(c=lambda own: own.a + own.b)[['c', 'a']].mean('time')",
        "lib.merge([ds.a.max('time'), (ds.a + ds.b).rename('total').min('time')])",
        "lib.Dataset({'y': ds.a.resample(time='YS').mean(), 'm': ds.a.resample(time='MS').max()})",
        "ds.a.sel(lat=10) - ds.a.sel(lat=30)",
        "ds.a.sel(lon='A') - ds.b",
        "ds.a.isel(lat=1) * ds.b.isel(lat=1)",
        "ds.a.quantile(0.9, 'time') - ds.a.quantile(0.1, 'time')",
        "ds.a.quantile([0.1, 0.9], 'time') < ds.a",
        "ds.a.resample(time='ME').max() - ds.a.resample(time='ME').min()",
        "ds.a.groupby('time.year').mean().sel(year=2020) - ds.a.mean('time').astype(float)",
        "ds.a.resample(time='ME').max().sel(time=slice('2019-12-31', '2020-02-15'))",
        "ds.a.groupby('time.year').max().mean('year')",
        "ds.a.resample(time='D').mean().sel(time='2020-03').max('time')",
        "(ds.a > 4).max('time')",
        "lib.DataTree.from_dict({f: ds[['a']].chunk(lat=1, lon=1).resample(time=f).max() "
        "for f in ('D', 'YS')})",
        "lib.corr(ds.a, ds.b, dim='time')",
        "lib.cov(ds.a, ds.z, dim=['lat', 'lon'], ddof=0)",
        "lib.cov(ds.a.isel(lat=0), ds.b, dim='time')",
        "lib.cov(ds.a.resample(time='D').max(), ds.p.resample(time='D').min())",
    ],
)
def test_reductions_are_computed_in_float64(compare, code):
    compare(code, widen=True)


@pytest.mark.parametrize(
    ("code", "words"),
    [
        ("bool(ds.a > 0)", "neither true nor false"),
        ("ds.a.argsort()", "argsort is not supported"),
        ("ds.a.rolling(time=0)", "positive integer"),
        ("ds.a.rolling(time=3, min_periods=0)", "positive integer"),
        ("np.add.reduce(ds.a)", "cannot apply add.reduce"),
        ("xr.where(ds.a, 1, 0)", "has no values yet"),
        ("ds.a + np.arange(99)", "does not fit"),
        ("ds.a + xr.DataArray([1, 2], dims='lat')", "does not match"),
        ("ds.a + 2**60", "float64 may round"),
        ("ds.a.sel(time='2019') - ds.a.sel(time='2020')", "does not match"),
        ("ds.a.resample(time='ME').max() - ds.a.resample(time='MS').max()", "does not match"),
        ("ds.a + gridshift.source('synth://?years=2019..2019&grid=4x5').t2m", "does not match"),
    ],
)
def test_what_cannot_be_computed_is_refused(archive, code, words):
    with pytest.raises(gridshift.RequestRefused, match=words):
        eval(code, globals() | {"ds": gridshift.source(archive)}).plan()


@pytest.mark.parametrize("code", ["ds.huge > 0", "ds.i * 10000", "7 // ds.i", "ds.y.astype(int)"])
def test_an_integer_that_would_be_wrong_fails_the_job(cluster, archive, tmp_path, code):
    with pytest.raises(gridshift.JobFailed, match="Convert the operands to floats"):
        eval(code, {"ds": gridshift.source(archive)}).to_zarr(tmp_path, cluster=cluster.location)


@dataclass(frozen=True)
class Term:
    """The code of an array, and what decides how it may be used."""

    code: str
    dims: frozenset[str]
    period: str = "8h"
    is_exact: bool = True
    """Whether xarray computes it without a rounding error, so that it can be compared."""


PERIODS = ["8h", "D", "MS", "YS"]
NAMES = ["a.astype(float)", "b", "p", "n"]
LEAVES = [Term(f"ds.{name}", frozenset({"time", "lat", "lon"})) for name in NAMES]
LEAVES.append(Term("ds.z", frozenset({"lat", "lon"})))
SCALARS = st.sampled_from(["2", "-1", "0.5", "np.float32(1.5)"])
EXACT = ["-{}", "abs({})", "{}.clip(-1, 2.5)", "{}.fillna(3)", "np.floor({})", "({} * 2 + 0.25)"]
ROUNDED = ["np.tanh({})", "np.hypot({}, 0.3)", "({} / 3)", "np.log1p({} ** 2)"]
COMBINED = ["({} + {})", "({} - {})", "np.maximum({}, {})", "np.fmin({}, {})", "{}.fillna({})"]
COMPARED = [
    "{0}.where({0} > {1})",
    "lib.where({0} <= {1}, {0}, {1})",
    "(({0} == {1}) | {0}.isnull()).astype(float)",
    "(~({0} < {1}) * 1.0)",
]
REDUCTIONS = {
    **dict.fromkeys(["max(", "min(", "sum(", "count(", "median(", "quantile(0.25, "], True),
    **dict.fromkeys(["mean(", "var(", "quantile(0.9, "], False),
}


@st.composite
def terms(draw, depth: int) -> Term:
    if depth == 0:
        return draw(st.sampled_from(LEAVES))
    term = draw(terms(depth - 1))
    kinds = (
        ["unary", "binary"]
        + ["reduce"] * bool(term.dims)
        + ["resample"] * 2 * ("time" in term.dims)
    )
    kind = draw(st.sampled_from(kinds))
    if kind == "unary":
        call = draw(st.sampled_from(EXACT + ROUNDED))
        assume(term.is_exact or "floor" not in call)
        return replace(
            term, code=f"({call.format(term.code)})", is_exact=term.is_exact and call in EXACT
        )
    if kind == "binary":
        other = draw(
            terms(draw(st.integers(0, depth - 1)))
            | SCALARS.map(lambda code: Term(code, frozenset()))
        )
        assume("time" not in term.dims & other.dims or term.period == other.period)
        is_exact = term.is_exact and other.is_exact
        # xarray's `fillna` adds no dimension.
        calls = COMBINED[: None if other.dims <= term.dims else -1] + COMPARED * is_exact
        code = draw(st.sampled_from(calls)).format(term.code, other.code)
        period = term.period if "time" in term.dims else other.period
        return Term(code, term.dims | other.dims, period, is_exact)
    call, is_exact = draw(st.sampled_from(list(REDUCTIONS.items())))
    term = replace(term, is_exact=term.is_exact and is_exact)
    if kind == "resample":
        period = draw(st.sampled_from(PERIODS[max(PERIODS.index(term.period), 1) :]))
        return replace(term, code=f"{term.code}.resample(time={period!r}).{call})", period=period)
    over = draw(st.sets(st.sampled_from(sorted(term.dims)), min_size=1))
    return replace(term, code=f"{term.code}.{call}dim={sorted(over)})", dims=term.dims - over)


@settings(max_examples=EXAMPLES)
@given(term=st.integers(1, 4).flatmap(terms), data=st.data())
def test_any_chain_of_expressions_and_reductions(compare, term, data):
    endings = {"": None, ".isel(lat=slice(1, 3))": "lat", ".sel(time='2020')": "time"}
    ending = data.draw(
        st.sampled_from([end for end, dim in endings.items() if not dim or dim in term.dims])
    )
    with xr.set_options(use_flox=False, use_numbagg=False, use_bottleneck=False):
        compare(term.code + ending, widen=True, rtol=1e-9, atol=1e-9)


def test_no_number_below_one_has_an_arccosh(cluster, tmp_path):
    numbers = xr.DataArray(-np.linspace(2, 1e5, 1000), dims="x", name="v")
    lazy = gridshift.source(numbers, temp_store=tmp_path)
    assert np.arccosh(lazy).compute(cluster=cluster.location).isnull().all()
