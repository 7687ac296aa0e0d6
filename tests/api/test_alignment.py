"""Alignment, `reindex` and its like, and selections by arrays of several dimensions."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused
from support import ROOT

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def both(new_both):
    """`model` has a part of the times and the latitudes of `era`, in another order."""
    time, g = xr.date_range("2019-12-01", "2020-03-31", freq="12h"), np.random.default_rng(0)
    labels = {"time": time, "lat": [30.1, 20.1, 10.1], "lon": [0, 90, 180, 270]}
    t = xr.DataArray(g.random((time.size, 3, 4)), labels, list(labels), attrs={"units": "K"})
    era = xr.Dataset(
        {"t": t.where(t < 0.9), "n": (t * 9).astype("i2"), "land": t[0].drop_vars("time")}
    )
    era = era.assign_coords(area=(("lat", "lon"), np.arange(12.0).reshape(3, 4)))
    model = (2 * t).sel(time="2020").isel(lat=[2, 0]).to_dataset(name="t")
    starts = {"init": time[:60:2], "lead": pd.to_timedelta(np.arange(40) * 12, "h")}
    forecast = xr.DataArray(g.random((30, 40, 3)), {**starts, "lat": t.lat}, [*starts, "lat"])
    return new_both(era=era.chunk(time=50), model=model, forecast=forecast.to_dataset(name="t"))


@pytest.mark.parametrize(
    "code",
    [
        "model.t - era.t",
        "era[['t', 'n']] * model.t",
        "era.t.where(model.t > 1)",
        "era.t.fillna(model.t)",
        "era.t + computed(model.t.max('time'))",
        "era.t.weighted(computed(model.t.max('time'))).mean(['lat', 'lon'])",
        "lib.corr(era.t, model.t**2, 'time')",
        "model.t.combine_first(era.t)",
        "model.combine_first(era)",
        "lib.align(model.t, era.t, join='outer', fill_value=-1)[0]",
        "model.reindex_like(era)",
        "model.t.max('lon').broadcast_like(era.t)",
        "era.t.isel(lon=0).broadcast_like(model.t)",
        "era.broadcast_like(model.t.max('time'))",
        "lib.align(era.t.drop_vars('lon'), model.t)[0]",
        "model.t - era[['t', 'n']]",
        "(era.t > 0.5).resample(time='6h').any().expand_dims(member=2)",
        "era.t[5::-1].groupby('time').max()",
        "era.land.stack(z=['lat', 'lon']).unstack().stack(z=['lon', 'lat'], create_index=False)",
        "era.land.stack(time=['lat', 'lon']).unstack().expand_dims(time=2)",
        "lib.Dataset({'u': era.t.assign_coords(z=0), 'w': era.n.assign_coords(z=era.lon * 0)}).u",
        "era.assign_coords(z=era.time.dt.day) + era.land.assign_coords(z=1)",
        "lib.Dataset({'u': era.t.max('lat'), 'w': era.t}).drop_vars('lon').to_dataarray()",
        "era.reindex(lat=[10.1, 15, 30.1], lon=[270, 1])",
        "era.n.reindex(lat=[10, 14, 31], method='nearest', tolerance=2, fill_value=-1)",
        "era.t.reindex(time=xr.date_range('2019-11-30', '2019-12-09', freq='h'))",
        "era.land.reindex(lat=[1.0, 2.0])",
        "era.pad(lon=2, mode='wrap')",
        "era.n.pad(lat=(1, 2), constant_values=7)",
        "era.shift(time=3, lon=-1)",
        "(bare := era.t.drop_vars('lon')) - bare.shift(lon=1)",
        "(cell := era.t.isel(lon=1)).where(cell != era.t)",
        "era.assign_coords(area=('time', np.arange(243)))",
        "era.assign(zonal=era.t.max('lon')).roll(lat=1)",
        "(era * 7).round(-1) + era.round(1)",
        "era.differentiate('time', datetime_unit='D')",
        "era.convert_calendar('noleap').t.differentiate('time') * 1e5",
        "era.convert_calendar('noleap')",
        "era.t.convert_calendar('360_day', align_on='date', missing=np.nan)",
        "era.t.resample(time='D').max().convert_calendar('noleap').groupby('time.month').max()",
        "era.t.stack(cell=['lat', 'lon']).rename(lat='y', cell='z') * 2",
        "era.assign(zonal=era.n.max('lon')).stack(cell=['lon', 'lat']).max('time').unstack()",
        "era.t.stack(z=era.t.dims).thin(z=5).unstack('z', fill_value=0).isel(lat=[2, 0])",
        "era.rename_vars(t='x', area='cell').rename_dims(lon='column').drop_dims('time')",
        "era[['t', 'n']].to_dataarray('what').to_dataset('what')",
        "era.head(time=3).tail(lon=2).reset_coords(drop=True)",
        "era.sel(time=forecast.init + forecast.lead)",
        "((forecast.t - era.t.sel(time=forecast.init + forecast.lead)) ** 2).mean(['init', 'lat'])",
        "era.t.isel(time=computed(era.n.max('time')).astype(int))",
    ],
)
def test_the_result_is_xarrays(both, code):
    ours, theirs = both.ours(code), eval(code, both.eager)
    xr.testing.assert_allclose(ours, theirs, rtol=1e-9)


def test_gaps_keep_the_attributes_and_give_numpys_types(both):
    result = both.ours("era.reindex(lat=[10.1, 15])")
    assert (result.t.attrs, result.n.dtype) == ({"units": "K"}, "f4")


def test_only_the_common_labels_are_read(both):
    era, model = both.lazy["era"], both.lazy["model"]
    assert (era.t - model.t.sel(time="2020-03-31")).plan().input_chunks == 2


def test_the_nearest_cells_of_another_grid_are_reduced_in_one_stage(both):
    both.run("y, x = (xr.DataArray(at, dims=['y', 'x']) for at in np.mgrid[:30, :250.0])")
    code = "era.t.max('time').sel(lat=y + x / 99, lon=x + y / 2, method='nearest')"
    assert len(eval(code, both.lazy).plan(compact=True).stages) == 2
    xr.testing.assert_equal(both.ours(code), eval(code, both.eager))


def test_arrays_of_one_lineage_are_aligned_without_the_engine(both, monkeypatch):
    t, n = both.lazy["era"].t, both.lazy["era"].n
    monthly = [x.isel(time=slice(9)).resample(time="MS").max() for x in (t, n)]
    mean = t.mean("time")
    monkeypatch.setattr(gridshift.engine, "call", None)
    assert ((t - mean) * n).dims == (monthly[0] - monthly[1]).dims == t.dims


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("era.t - era.t.assign_coords(lat=[30.1, 20.1, np.float32(10.1)])", "does not match"),
        ("lib.align(era, era.assign_coords(lat=era.lat.astype('f4')), join='outer')", "rounding"),
        ("model.t.assign_coords(lat=model.lat.astype('f4')) - era.t", "rounding to float32"),
        ("lib.align(era, model, join='exact')", "cannot align"),
        ("lib.where(era.t > 0, model.t, 0)", "does not match"),
        ("era.t.isel(lat=[0, 0]).reindex(lat=[30.1])", "cannot reindex"),
        ("era.land.stack(z=[...]) - era.land.sortby('lat').stack(z=[...])", "does not match"),
        ("era.t.pad(time=1)", "no dates"),
        ("era.t.pad(lat=1, mode='mirror')", "mode 'mirror' is not supported"),
    ],
)
def test_doubtful_labels_are_refused(both, code, reason):
    with pytest.raises(RequestRefused, match=reason):
        both.ours(code)


def test_the_method_that_the_manual_adds_works(both):
    manual = (ROOT / "docs/extending.md").read_text()
    exec(manual.partition("```python")[2].partition("```")[0], both.lazy)
    closed = both.ours("CyclicPoint.add_cyclic_point(era).t")
    assert closed.lon.values.tolist() == [0, 90, 180, 270, 360]
    np.testing.assert_array_equal(closed, both.eager["era"].t[..., [0, 1, 2, 3, 0]])


def test_a_long_gap_at_either_end_reads_nothing():
    whole = gridshift.source("synth://?years=1980..2024&grid=300x600").t2m
    month = whole.sel(time="2001-01")
    padded = month.reindex_like(whole).resample(time="YS").mean().plan()
    assert padded.bytes_read < 1.2 * month.plan().bytes_read


def test_an_augmented_assignment_loses_no_label(both):
    t = both.lazy["era"].t
    with pytest.raises(RequestRefused, match="cannot align"):
        t -= both.lazy["model"].t


@pytest.mark.parametrize(
    "code",
    [
        "lib.concat([a, b], 'run', coords='minimal', compat='override')",
        "lib.align(a, b)",
        "lib.concat([a, a], 'cell') - lib.concat([b, b], 'cell')",
        "lib.Dataset({'a': a, 'b': b})",
    ],
)
def test_stacked_cells_are_not_put_together_by_position(code):
    t2m = gridshift.source("synth://?years=2001&grid=3x4").t2m
    a, flipped = (x.stack(cell=["lat", "lon"]) for x in (t2m, t2m.isel(lat=[2, 1, 0])))
    eval(code, {"lib": gridshift, "a": a, "b": a + 1})
    with pytest.raises(gridshift.RequestRefused, match="different cells"):
        eval(code, {"lib": gridshift, "a": a, "b": flipped})


@pytest.mark.parametrize(
    "code",
    [
        "era[['t']].assign_coords(area=era.lat).groupby('time.year')"
        ".fillna(era[['t']].groupby('time.year').max('time'))",
        "era[['t']].assign(top=era.t.max()).quantile([0.5], 'lat')",
        "era[['t']].assign(top=era.t.max()).groupby('time.month').quantile([0.2, 0.5])",
        "era.t.assign_coords(area=era.lat).groupby('time.year')"
        ".fillna(era.t.groupby('time.year').max('time'))",
        "model.assign(top=model.t.groupby('time.year').max().expand_dims('run'))"
        ".groupby('time.year').sum('time')",
        "(era.land > 0.5).pad(lon=1) - 0.1",
        "(era.land > 0.5).reindex(lon=[-90, 0]) - 0.1",
        "era.n.reindex(lon=[-90, 0], fill_value=2.5) - 0.1",
        "lib.concat([era[['t']].isel(lon=[0]), era[['t', 'n']].isel(lon=[1]) > 0], 'lon') - 0.1",
        "era[['t']].transpose('lon', 'time', 'lat').assign_coords(area=era.area).transpose()",
    ],
)
def test_the_dimensions_and_the_precision_are_xarrays(both, code):
    def looks(result):
        named = result if isinstance(result, xr.Dataset) else result.to_dataset(name="x")
        return {name: (own.dims, own.dtype == "f4") for name, own in named.variables.items()}

    assert looks(both.ours(code)) == looks(eval(code, both.eager))


def test_a_variable_without_dimensions_is_reduced_with_its_dataset(both):
    both.run("scalars = era[['t']].assign(top=era.t.max(), none=era.t.max().where(False))")
    both.assert_same("scalars.sum('lat')")
    both.assert_same("scalars.groupby('time.month').sum(min_count=2)")


@pytest.mark.parametrize("dtype", ["uint8", "int8"])
def test_extremes_of_bytes_with_an_empty_period_are_floats(both, dtype):
    both.run(f"few = (era.n * 0 + 3).astype('{dtype}').isel(time=[0, 200])")
    both.assert_same("np.sqrt(few.resample(time='MS').max())")
    both.assert_same("np.log((few - 1).resample(time='MS').first() + 1)")


def test_a_weighted_dataset_keeps_a_coordinate_on_which_its_weights_differ(tmp_path):
    data = xr.Dataset({"a": ("lat", [1.0, 3.0])}, {"lat": [0.0, 1.0], "height": 2.0})
    data.to_zarr(tmp_path / "data", consolidated=False)
    weights = data["a"].assign_coords(height=10.0)
    mean = gridshift.source(tmp_path / "data")[["a"]].weighted(weights).mean("lat").compute()
    assert set(mean.coords) == set(data.weighted(weights).mean("lat").coords)
