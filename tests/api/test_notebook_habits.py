"""xarray's ways to get at values, and its objects on the left of an operator."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather, write


@pytest.fixture(scope="module")
def evaluate(tmp_path_factory):
    """Gives the value of some code for a lazy `ds`, and for the same in xarray."""
    lazy = gridshift.source(write(weather(), tmp_path_factory.mktemp("habits") / "in", {}))
    weights = np.cos(np.deg2rad(weather().lat))
    scopes = [{"np": np, "ds": ds, "x": ds.t2m, "w": weights} for ds in (lazy, weather())]
    return lambda code: (eval(code, scope) for scope in scopes)


@pytest.mark.parametrize(
    "code",
    [
        "x[0].values",
        "x[-1, 1:3, [0, 2]].to_numpy()",
        "x[..., 1][5:9].values",
        "x[{'lat': 2}].load().values",
        "x.loc[x.time.values[2] :, x.lat.values[1]].values",
        "ds.loc[{'lon': x.lon.values[:2]}].t2m.values",
        "x[3, 1, 2].item()",
        "float(x.max())",
        "int(x.count())",
        "bool((x > 0).any())",
        "f'{x.min():.2f}'",
        "len(x)",
        "[float(row.max()) for row in x[0]]",
        "x.idxmax('time').dt.dayofyear.values",
    ],
)
def test_values_are_xarrays(evaluate, code):
    np.testing.assert_array_equal(*evaluate(code), strict=True)


def test_tables_are_xarrays(evaluate):
    pd.testing.assert_frame_equal(*evaluate("ds.isel(lat=1).to_dataframe()"), check_like=True)
    pd.testing.assert_series_equal(*evaluate("x[0].to_series()"))


@pytest.mark.parametrize("code", ["w * x", "w - ds", "w.to_dataset(name='t2m') / x", "w[1] < x"])
def test_an_xarray_object_may_stand_on_the_left(evaluate, code):
    lazy, expected = evaluate(code)
    assert isinstance(lazy, gridshift.Computation)
    xr.testing.assert_equal(lazy.compute(), expected)


@pytest.mark.parametrize(
    ("code", "message"),
    [
        ("float(x)", "no scalar"),
        ("x[0, 0, 0, 0]", "too many indices"),
        ("x[0].values.fill(0)", "read-only"),
    ],
)
def test_what_would_mislead_is_refused(evaluate, code, message):
    with pytest.raises(ValueError, match=message):
        next(evaluate(code))
