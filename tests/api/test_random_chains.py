"""Random chains of operations, as the same code on xarray and on Gridshift.

A step is a Python expression of the array `x`, so a failure prints code that can be pasted. To add
an operation, write a function that draws one, and mark it with `@step`.
"""

import os
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from hypothesis import assume, event, given, note, settings
from hypothesis import strategies as st

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", "60"))
CALENDARS = ["standard", "standard", "noleap", "360_day", "all_leap", "julian"]
FREQUENCIES = "90min 6h D 36h 7D W W-WED 2W-FRI MS ME 2MS 5ME QS-DEC QE-FEB 2QS YS YS-JUL YE-MAR"
COMPONENTS = ["month", "season", "dayofyear", "hour", "year", "day"]
EXACT_REDUCTIONS = ["min(", "max(", "sum(", "count(", "quantile(0.3, method='lower', "]
ROUNDED_REDUCTIONS = ["mean(", "median(", "std(", "quantile(0.9, ", "quantile([0.1, 0.75], "]


@dataclass
class Step:
    code: str
    is_exact: bool = True
    """Whether exact values stay so. Only those can be compared with a threshold without doubt."""


STEPS = []


def step(applies=lambda x: "time" in x.dims, needs_exact=False):
    """Registers a function of `draw` and xarray's `x` so far, which returns a `Step`."""
    return lambda function: STEPS.append((function, applies, needs_exact)) or function


def one_of(draw, choices):
    return draw(st.sampled_from(list(choices)))


def reduction(draw, x, dims) -> Step:
    choices = EXACT_REDUCTIONS + ROUNDED_REDUCTIONS
    # NumPy has no quantiles of booleans, and xarray no second coordinate `quantile`.
    if x.dtype == bool or "quantile" in x.coords:
        choices = [call for call in choices if not call.startswith(("quantile", "median"))]
    call = one_of(draw, choices)
    return Step(f".{call}dim={dims!r})", call in EXACT_REDUCTIONS)


def with_space(draw, x, *dims):
    others = [dim for dim in ("lat", "lon") if dim in x.dims and draw(st.integers(0, 5)) == 0]
    return [*dims, *others]


def free_components(x):
    known = COMPONENTS + ["quarter"] * (x.time.dtype.kind == "M")
    return [name for name in known if name not in x.coords]


@step()
def resample(draw, x):
    frequencies = FREQUENCIES.split()
    if x.time.dtype.kind != "M":
        frequencies = [frequency for frequency in frequencies if "W" not in frequency]
    if (x.time.values[-1] - x.time.values[0]) > np.timedelta64(150, "D"):
        frequencies = frequencies[2:]
    options = {"time": one_of(draw, frequencies)}
    choices = {"closed": ["left", "right"], "label": ["left", "right"]}
    if options["time"][-1] in "nhD" and options["time"][0] != "W" and "-" not in options["time"]:
        choices |= {"offset": ["1h", "-90min", "30h"], "origin": ["epoch", "start"]}
    options |= {name: one_of(draw, own) for name, own in choices.items() if draw(st.booleans())}
    reduced = reduction(draw, x, with_space(draw, x, "time"))
    return Step(f"x.resample(**{options}){reduced.code}", reduced.is_exact)


@step()
def group(draw, x):
    names = draw(st.lists(st.sampled_from(free_components(x)), min_size=1, max_size=2, unique=True))
    keys, code, dims = [f"time.{name}" for name in names], "x", ["time"]
    if draw(st.booleans()):
        window = {"time": draw(st.integers(1, min(7, x.time.size))), "center": draw(st.booleans())}
        code, dims = f"x.astype('f8').rolling(**{window}).construct('window')", [*dims, "window"]
    reduced = reduction(draw, x, with_space(draw, x, *dims))
    return Step(f"{code}.groupby({keys}){reduced.code}", reduced.is_exact)


@step(lambda x: "time" in x.dims and "label" not in x.coords)
def group_by_given_labels(draw, x):
    labels = one_of(draw, ["[3, -1, 3, 3, 7]", "['wet', 'dry', 'dry']", "[0.5, 0.25]"])
    group = f"x.time.copy(data=np.resize({labels}, x.time.size)).rename('label')"
    reduced = reduction(draw, x, "time")
    return Step(f"x.groupby({group}){reduced.code}", reduced.is_exact)


@step(lambda x: "time" in x.dims and x.dtype != bool and "quantile" not in x.coords, True)
def grouped_arithmetic(draw, x):
    grouped = f"x.groupby('time.{one_of(draw, free_components(x))}')"
    reduced = reduction(draw, x, "time")
    assume("std" not in reduced.code)
    code = one_of(draw, ["{0} - {1}", "{1} - {0}", "{0} > {1}", "{1} >= {0}", "{0}.fillna({1})"])
    return Step(code.format(grouped, grouped + reduced.code), reduced.is_exact or ">" in code)


@step(lambda x: x.dtype != bool, needs_exact=True)
def threshold(draw, x):
    return Step(one_of(draw, ["x > 2", "x.where(x > -3)", "x * 2 - 1"]))


@step(lambda x: x.ndim > 0)
def reduce(draw, x):
    reduced = reduction(draw, x, one_of(draw, x.dims))
    return Step(f"x{reduced.code}", reduced.is_exact)


@step(lambda x: x.ndim > 0)
def select_a_range(draw, x):
    dim = one_of(draw, x.dims)
    start = draw(st.integers(0, x.sizes[dim] - 1))
    return Step(f"x.isel({dim}=slice({start}, {draw(st.integers(start + 1, x.sizes[dim]))}))")


@step(lambda x: "time" in x.dims and x.time.size > 3 and x.dtype.kind == "f")
def roll(draw, x):
    return Step(f"x.rolling(time=3, min_periods=1).{one_of(draw, ['sum', 'max'])}()")


def positions(draw, size: int, count=None) -> list[int]:
    sizes = {"min_size": count or 1, "max_size": count or 6}
    return draw(st.lists(st.integers(0, size - 1), **sizes))


@step(lambda x: x.ndim > 0)
def select_with_gaps(draw, x):
    dim = one_of(draw, x.dims)
    if dim != "time" and draw(st.booleans()):
        chosen = list(dict.fromkeys(positions(draw, x.sizes[dim])))
        return Step(f"x.sel({dim}=x[{dim!r}].values[{chosen}])")
    mask = f"np.resize({[True, *draw(st.lists(st.booleans(), max_size=9))]}, x.sizes[{dim!r}])"
    return Step(f"x.isel({dim}={one_of(draw, [mask, 'slice(None, None, 3)'])})")


@step(lambda x: {"lat", "lon"} <= set(x.dims))
def select_points(draw, x):
    lat, lon = (
        f"xr.DataArray({positions(draw, x.sizes[dim], 3)}, {{'n': [5, 1, 2]}})"
        for dim in ("lat", "lon")
    )
    return Step(f"x.isel(lat={lat}, lon={lon})")


def pattern(draw, dims) -> str:
    """Code for an xarray object that has the labels of `x` along `dims`."""
    values = one_of(draw, ["[1, 0, 2]", "[0.5, 0.25, 4, 1]"])
    labels = f"{{dim: x[dim].values for dim in {dims}}}"
    shape = f"[x.sizes[dim] for dim in {dims}]"
    return f"xr.DataArray(np.resize({values}, {shape}), {labels})"


def some_dims(draw, x) -> list[str]:
    return draw(st.lists(st.sampled_from(x.dims), min_size=1, max_size=2, unique=True))


@step(lambda x: x.ndim > 0 and x.dtype != bool, needs_exact=True)
def combine_with_xarray(draw, x):
    code = one_of(draw, ["x * {}", "x > {}", "x.where({} > 0.5)", "np.maximum({}, x)"])
    return Step(code.format(pattern(draw, some_dims(draw, x))))


@step(lambda x: x.ndim > 0)
def weigh(draw, x):
    weights, call = pattern(draw, some_dims(draw, x)), one_of(draw, ["sum", "mean"])
    return Step(f"x.weighted({weights}).{call}({some_dims(draw, x)})", call == "sum")


@step(lambda x: x.dtype != bool and max(x.shape, default=0) > 1)
def diff(draw, x):
    dim = one_of(draw, [dim for dim in x.dims if x.sizes[dim] > 1])
    return Step(f"x.diff({dim!r}, label={one_of(draw, ['upper', 'lower'])!r})")


@step(lambda x: {"lat", "lon"} <= set(x.dims))
def group_by_a_raster(draw, x):
    reduced = reduction(draw, x, "stacked_lat_lon")
    regions = pattern(draw, ["lat", "lon"])
    return Step(f"x.groupby({regions}.rename('region')){reduced.code}", reduced.is_exact)


@st.composite
def archives(draw) -> xr.Dataset:
    """Small multiples of a quarter, so that sums are exact in any order."""
    calendar, hours = one_of(draw, CALENDARS), one_of(draw, [1, 6, 24, 120, 700])
    start = one_of(draw, ["1999-12-30T22", "2000-02-27", "2003-11-30", "1964-07-01T12"])
    steps = draw(st.integers(2, 250))
    time = xr.date_range(start, periods=steps, freq=f"{hours}h", calendar=calendar)
    if steps > 20 and draw(st.integers(0, 3)) == 0:
        time = time[: steps // 4].append(time[3 * steps // 4 :])
    dims = one_of(draw, [("time", "lat", "lon"), ("time", "lat", "lon"), ("lat", "time", "lon")])
    sizes = {"time": time.size, "lat": draw(st.integers(1, 4)), "lon": one_of(draw, [1, 3, 20])}
    random, shape = np.random.default_rng(draw(st.integers(0, 9))), [sizes[dim] for dim in dims]
    values = random.integers(-40, 40, shape).astype(one_of(draw, ["f8", "f4", "i2"]))
    if values.dtype.kind == "f":
        values = np.where(random.random(shape) < one_of(draw, [0, 0.3]), np.nan, values / 4)
    chunks = {"time": one_of(draw, [1, 4, 24, 1000]), "lat": one_of(draw, [2, 4]), "lon": 16}
    encoding = {"chunks": tuple(chunks[dim] for dim in dims)}
    coords = {"time": time, "lat": np.arange(sizes["lat"]) * 10.0, "lon": np.arange(sizes["lon"])}
    return xr.Dataset({"x": (dims, values, {}, encoding)}, coords)


def draw_chain(draw, x: xr.DataArray) -> tuple[list[str], xr.DataArray]:
    """Some steps, and what xarray makes of `x` with them."""
    chain, is_exact = [], True
    for _ in range(draw(st.integers(1, 4))):
        usable = [own for own, applies, needs in STEPS if applies(x) and (is_exact or not needs)]
        if not usable:
            break
        function = one_of(draw, usable)
        drawn = function(draw, x)
        event(function.__name__)
        note(f"x = {drawn.code}")
        x, is_exact = eval(drawn.code, {"x": x, "np": np, "xr": xr}), is_exact and drawn.is_exact
        chain.append(drawn.code)
        assume(x.size < 100_000)
    return chain, x


@settings(max_examples=EXAMPLES)
@given(archive=archives(), data=st.data())
def test_any_chain_gives_what_xarray_gives(cluster, archive, data):
    chain, expected = draw_chain(data.draw, archive.x)
    with tempfile.TemporaryDirectory() as home:
        archive.to_zarr(Path(home, "in"), write_empty_chunks=True)
        x = gridshift.source(Path(home, "in")).x
        for code in chain:
            x = eval(code, {"x": x, "np": np, "xr": xr})
        result = x.rename("x").to_zarr(Path(home, "out"), cluster=cluster.location).x.load()
    assert result.dims == expected.dims
    assert set(result.coords) == set(expected.coords)
    for name in expected.coords:
        np.testing.assert_array_equal(result[name], expected[name], err_msg=name)
    tolerance = 1e-5 if archive.x.dtype == "f4" else 1e-12
    np.testing.assert_allclose(result, expected.astype("f8"), rtol=tolerance, atol=100 * tolerance)
