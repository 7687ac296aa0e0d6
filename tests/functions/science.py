"""One case of test_science.py, in its own environment: `science.py CASE SOURCE DEST CLUSTER`."""

import sys

import numba
import numpy as np
import xarray as xr
import xclim
from scipy import stats
from xclim.core.units import units
from xclim.indicators.atmos import growing_degree_days

import gridshift


def versioned(func, module):
    return func if module is xr else gridshift.function(func, version="1")


def extreme_values(ds, module):
    def fit(maxima):
        return np.array(stats.genextreme.fit(maxima.astype("f8")))

    monthly = ds.tas.isel(lat=slice(2), lon=slice(3)).resample(time="MS").max()
    keywords = {"input_core_dims": [["time"]], "output_core_dims": [["parameter"]]}
    return module.apply_ufunc(fit, monthly, vectorize=True, **keywords)


def skewness(ds, _):
    return ds.tas.astype("f8").resample(time="YS").reduce(stats.skew, bias=False)


def exponential_window(ds, _):
    """xarray's own method, which needs numbagg."""
    return ds.tas.astype("f8").drop_attrs().rolling_exp(time=9).mean()


@numba.njit
def longest_spell(series, limit):
    longest = spell = 0
    for value in series:
        spell = spell + 1 if value > limit else 0
        longest = max(longest, spell)
    return longest


@numba.guvectorize(["(float32[:], float32[:])"], "(n)->(n)")
def running_peak(series, out):
    for day in range(len(series)):
        out[day] = series[: day + 1].max()


def jit(ds, module):
    return module.apply_ufunc(
        versioned(longest_spell, module),
        ds.tas,
        285.0,
        input_core_dims=[["time"], []],
        vectorize=True,
    )


def gufunc(ds, module):
    return module.apply_ufunc(
        versioned(running_peak, module),
        ds.tas,
        input_core_dims=[["time"]],
        output_core_dims=[["time"]],
    )


def indices(ds, module):
    def compute(tas):
        p90 = xclim.core.calendar.percentile_doy(tas, per=90).sel(percentiles=90, drop=True)
        return xr.merge([growing_degree_days(tas), xclim.atmos.tg90p(tas, p90)], compat="equals")

    if module is xr:
        return compute(ds.tas)
    template = compute(xr.open_zarr(sys.argv[2], chunks=None).tas * 0 + 280)
    template = template.map(lambda array: array.assign_attrs(ds.tas.attrs))
    return ds.tas.chunk(lat=3, lon=4).map_blocks(versioned(compute, module), template=template)


def spells(ds, module):
    """The trial does not compile xclim's kernels, and the nodes do."""
    count = versioned(xclim.atmos.cold_spell_frequency, module)
    if module is xr:
        return count(ds.tas, thresh="8 degC", window=3)
    return gridshift.apply(count, ds.tas, thresh="8 degC", window=3, along="time")


def quantities(ds, module):
    """The function refers to a registry of Pint, as code for MetPy does."""

    def anomaly(tas):
        return tas - units.Quantity(10, "degC").to("K").magnitude

    if module is xr:
        return anomaly(ds.tas).drop_attrs()
    return gridshift.apply(versioned(anomaly, module), ds.tas, along=[])


case, source, dest, cluster = sys.argv[1:]
job = globals()[case](gridshift.source(source), gridshift).submit(dest, cluster=cluster)
found, expected = job.result(), globals()[case](xr.open_zarr(source, chunks=None).load(), xr)
for name, array in (
    expected.to_dataset() if isinstance(expected, xr.DataArray) else expected
).items():
    xr.testing.assert_allclose(found[name], array, rtol=1e-12, atol=1e-12)
    assert found[name].attrs.get("units") == (
        array.units if case in ("indices", "spells") else None
    )
print(job.status().sub_shuffles - job.status().sub_shuffles_reused)
