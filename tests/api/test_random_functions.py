"""A user's function at a random place in a random chain, against the same code in xarray."""

import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from hypothesis import assume, given, note, settings
from hypothesis import strategies as st
from test_random_chains import EXAMPLES, archives, draw_chain, free_components, one_of

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")


def weighted(values, axis):
    """A sum that changes with the order of the values, and is exact."""
    values = np.moveaxis(np.nan_to_num(values.astype("f8")), axis, -1)
    return values @ (np.arange(values.shape[-1]) % 7 + 1.0)


def numbered(x) -> xr.DataArray:
    """An operand in memory that differs in every cell, so that a misplaced block shows."""
    return xr.DataArray(np.arange(x.size, dtype="f8").reshape(x.shape), dims=x.dims)


def reversed_along(x, dim):
    module = gridshift if isinstance(x, gridshift.DataArray) else xr
    cores = {"input_core_dims": [[dim], [dim]], "output_core_dims": [[dim]]}
    cores["dask"] = "parallelized"
    return module.apply_ufunc(lambda a, b: a[..., ::-1] + b, x, numbered(x), **cores)


def by_blocks(x, chunks):
    return x.chunk(chunks).map_blocks(
        lambda block: block.fillna(0) - np.nanmax(block.values, initial=0)
    )


def applied(x, along):
    def changed(x, offsets):
        total = (x.astype("f8").fillna(0) + offsets).cumsum(along) if along else x + offsets
        return total.isel(dict.fromkeys(along, slice(None, None, -2))).transpose()

    if isinstance(x, xr.DataArray):
        return changed(x, numbered(x))
    return gridshift.apply(changed, x, offsets=numbered(x), along=along)


def draw_function(draw, x) -> str:
    dim = one_of(draw, x.dims)
    choices = [f"x.reduce(weighted, {dim!r})", f"reversed_along(x, {dim!r})"]
    choices += [f"by_blocks(x.astype('f8'), {dict.fromkeys(x.dims, -1) | {dim: 3}})"]
    choices += [f"applied(x, {[own for own in x.dims if draw(st.booleans())]})"] * 2
    if "time" in x.dims and x.indexes["time"].is_monotonic_increasing:
        choices += [f"x.resample(time={one_of(draw, ['MS', '7D', 'YS-JUL'])!r}).reduce(weighted)"]
        choices += [f"x.groupby('time.{one_of(draw, free_components(x))}').reduce(weighted)"]
    return one_of(draw, choices)


def draw_selection(draw, x) -> str:
    dim = one_of(draw, x.dims)
    indices = sorted(draw(st.sets(st.integers(0, x.sizes[dim] - 1), min_size=1, max_size=5)))
    return f"x.isel({dim}={one_of(draw, [indices, slice(indices[0], indices[-1] + 1)])})"


@settings(max_examples=EXAMPLES // 3)
@given(archive=archives(), data=st.data())
def test_a_function_in_any_chain_gives_what_xarray_gives(cluster, archive, data):
    chain, expected = [], archive.x
    if data.draw(st.booleans()):
        chain, expected = draw_chain(data.draw, expected)
    assume(expected.ndim > 0 and not any(".count(" in code for code in chain))
    for draw_step in (draw_selection, draw_function, draw_selection):
        if expected.ndim > 0 and (draw_step is draw_function or data.draw(st.booleans())):
            chain.append(draw_step(data.draw, expected))
            note(f"x = {chain[-1]}")
            expected = eval(chain[-1], globals() | {"x": expected}).compute()
    with tempfile.TemporaryDirectory() as home:
        archive.to_zarr(Path(home, "in"), write_empty_chunks=True)
        x = gridshift.source(Path(home, "in")).x
        for code in chain:
            x = eval(code, globals() | {"x": x})
        result = x.rename("x").to_zarr(Path(home, "out"), cluster=cluster.location).x.load()

    assert result.dims == expected.dims
    for name in expected.indexes:
        np.testing.assert_array_equal(result[name], expected[name], err_msg=name)
    np.testing.assert_allclose(result, expected.astype("f8"), rtol=1e-5, atol=1e-2)
