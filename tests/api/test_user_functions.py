"""`reduce`, `apply_ufunc` and `map_blocks`, against the same calls in xarray."""

from random import Random

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import gridshift
from support.data.archives import weather

pytestmark = pytest.mark.filterwarnings("ignore")

CHUNKS = {"time": -1, "lat": 2, "lon": 3}
LEVELS = xr.DataArray([0.1, 0.5, 0.9], {"q": ("q", [0.1, 0.5, 0.9], {"units": "1"})})
OFFSETS = xr.DataArray(np.arange(35.0).reshape(7, 5), dims=("lon", "lat"))


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    random, dims = np.random.default_rng(5), ("time", "lat", "lon")
    days = pd.date_range("2019-01-01", "2021-02-10")
    days = days[(days.year != 2019) | (days.month != 3)]  # An empty month.
    shape = (len(days), 5, 7)
    gappy = np.where(random.random(shape) < 0.3, np.nan, random.integers(0, 99, shape))
    packing = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1, "chunks": (50, 5, 4)}
    dataset = xr.Dataset(
        {
            "packed": (dims, gappy, {"units": "mm"}, packing),
            "x": (
                dims,
                random.normal(size=shape).astype("f4"),
                {"units": "K"},
                {"chunks": (30, 5, 7)},
            ),
            "byte": (dims, random.integers(0, 256, shape, "u1"), {}, {"chunks": (70, 3, 7)}),
            "height": (("lon", "lat"), random.normal(size=(7, 5))),
        },
        {"time": days, "lat": np.linspace(60, 40, 5), "lon": np.arange(7)},
    )
    dataset.coords["area"] = (("lat", "lon"), random.random((5, 7)))
    dataset.to_zarr(path := tmp_path_factory.mktemp("functions") / "in", zarr_format=2)
    return path


def check(build, archive, cluster):
    expected = build(xr.open_zarr(archive, chunks=None).load(), xr)
    ours = build(gridshift.source(archive), gridshift)
    if not isinstance(ours, tuple):
        ours, expected = (ours,), (expected,)
    for lazy, wanted in zip(ours, expected, strict=True):
        found, wanted = lazy.compute(cluster=cluster.location), wanted.compute()
        xr.testing.assert_equal(found, wanted)
        if isinstance(wanted, xr.DataArray):
            assert (found.name, found.dtype) == (wanted.name, wanted.dtype)
            assert found.attrs.get("units") in (None, wanted.attrs.get("units"))


def largest_above(values, axis=-1, *, limit):
    return np.ma.masked_less_equal(values, limit).max(axis)


@pytest.mark.parametrize("name", ["x", "byte"])
@pytest.mark.parametrize("way", ["reduce", "apply_ufunc", "vectorize"])
def test_what_a_function_masks_is_nan(way, name, archive, cluster):
    lazy = gridshift.source(archive)[name].isel(time=slice(4))
    largest = xr.open_zarr(archive)[name][:4].max("time").load()
    limit = {"x": 1.0, "byte": 200}[name]
    if way == "reduce":
        result = lazy.reduce(largest_above, "time", limit=limit)
    else:
        options = {"vectorize": True, "output_dtypes": ["f4"]} if way == "vectorize" else {}
        result = gridshift.apply_ufunc(
            largest_above, lazy, input_core_dims=[["time"]], kwargs={"limit": limit}, **options
        )
    expected = largest.where(largest > limit)
    assert 0 < expected.count() < expected.size
    xr.testing.assert_equal(result.compute(cluster=cluster.location), expected)


@pytest.mark.parametrize("then", [lambda x: x.mean("time"), lambda x: x - 273.15])
def test_a_function_of_each_period_is_computed_with(then, archive, cluster):
    def yearly(dataset):
        return then(dataset.x.resample(time="YS").reduce(np.max).astype("f8"))

    found = yearly(gridshift.source(archive)).compute(cluster=cluster.location)
    xr.testing.assert_allclose(found, yearly(xr.open_zarr(archive).load()))


def test_a_masked_operand_is_nan(archive, cluster):
    total = gridshift.source(archive).x.max("time") + np.ma.masked_array(2.0, mask=True)
    assert total.compute(cluster=cluster.location).isnull().all()


def mean_unless_all_positive(values, axis=-1):
    """The sample of a trial is positive, so only real values give float64."""
    return values.mean(axis, dtype="f4" if (values > 0).all() else "f8")


@pytest.mark.parametrize(
    "call",
    [
        lambda x, func: x.reduce(func, "time"),
        lambda x, func: gridshift.apply_ufunc(func, x, input_core_dims=[["time"]]),
    ],
)
def test_a_result_is_rounded_only_to_a_type_that_the_user_gave(call, archive, cluster):
    x = gridshift.source(archive).x
    with pytest.raises(gridshift.FunctionFailed, match="result's float32 cannot hold"):
        call(x, mean_unless_all_positive).compute(cluster=cluster.location)
    rounding = gridshift.function(mean_unless_all_positive, dtype="f4")
    assert call(x, rounding).compute(cluster=cluster.location).dtype == "f4"


def test_a_template_does_not_round_what_map_blocks_returns(archive, cluster):
    def third(block):
        return block.astype("f8") / 3

    def third_unless_all_positive(block):
        return block if (block > 0).all() else third(block)

    x = gridshift.source(archive).x
    found = x.map_blocks(third, template=x).compute(cluster=cluster.location)
    assert x.dtype == "f4"
    np.testing.assert_array_equal(found, third(xr.open_zarr(archive).x), strict=True)
    with pytest.raises(gridshift.FunctionFailed, match="result's float32 cannot hold"):
        x.map_blocks(third_unless_all_positive, template=x).compute(cluster=cluster.location)


def times_area(block):
    return block.drop_attrs() * xr.DataArray(2.0, attrs={"units": "m2"})


def in_days(block):
    return (block > 0).assign_attrs(units="days", long_name="Warm days")


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        (lambda x: x.reduce(np.nanmax, "time"), {"units": "K", "long_name": "Heat"}),
        (lambda x: x.reduce(np.var, "time"), {}),
        (lambda x: x.resample(time="YS").reduce(second_largest), {}),
        (lambda x: gridshift.apply_ufunc(np.exp, x, keep_attrs=True), {}),
        (lambda x: x.map_blocks(lambda block: block - 273.15), {"long_name": "Heat"}),
        (lambda x: x.to_dataset().map_blocks(lambda block: -block).x, {"long_name": "Heat"}),
        (lambda x: x.map_blocks(in_days, template=x), {"units": "days", "long_name": "Warm days"}),
        (lambda x: x.map_blocks(lambda block: block.assign_attrs(units="K")), {"units": "K"}),
        (
            lambda x: x.map_blocks(lambda block: in_days(block) / 7, template=x),
            {"long_name": "Heat"},
        ),
        (lambda x: x.map_blocks(times_area, template=x), {"long_name": "Heat"}),
    ],
)
def test_a_result_has_only_the_units_that_its_function_states(call, expected, archive, cluster):
    x = gridshift.source(archive).x.assign_attrs(long_name="Heat", model="A")
    assert call(x).compute(cluster=cluster.location).attrs == expected | {"model": "A"}


def test_a_block_with_other_units_than_in_the_trial_fails_the_job(archive, cluster):
    def guessing(block):
        return block.assign_attrs(units="K" if block.min() > 0 else "degC")

    x = gridshift.source(archive).x
    with pytest.raises(gridshift.FunctionFailed, match="units 'degC', and in its trial 'K'"):
        x.map_blocks(guessing, template=x).compute(cluster=cluster.location)


def test_a_vectorized_function_may_return_an_integer_for_some_cells(archive, cluster):
    def spread(series):
        return 0 if series[0] < 0 else float(series.std())

    x = gridshift.source(archive).x.chunk(lat=1, lon=2)
    found = along_time(gridshift, spread, x, vectorize=True).compute(cluster=cluster.location)
    x = xr.open_zarr(archive).x.load()
    xr.testing.assert_equal(found, along_time(xr, spread, x, vectorize=True, output_dtypes=["f8"]))


def test_a_vectorized_function_may_return_none_or_an_array_that_it_uses_again(archive, cluster):
    buffer = np.zeros(())

    def first(series):
        buffer[()] = series[0]
        return None if series[0] < 0 else buffer

    x = gridshift.source(archive).x
    found = along_time(gridshift, first, x, vectorize=True).compute(cluster=cluster.location)
    values = xr.open_zarr(archive).x.isel(time=0).values
    np.testing.assert_array_equal(found, np.where(values < 0, np.nan, values))


@pytest.mark.parametrize("way", ["argument", "keyword", "reduce", "map_blocks", "closure"])
def test_an_argument_that_is_changed_in_place_reaches_no_other_block(way, archive, cluster):
    def scaled(values, factor, axis=-1):
        factor *= 2
        return values.max("time" if way == "map_blocks" else axis) * factor[0]

    x, factor = gridshift.source(archive).x.chunk(time=-1, lat=1, lon=1), np.ones(1, "f4")
    result = {
        "argument": lambda: along_time(
            gridshift, scaled, x, factor, input_core_dims=[["time"], "n"]
        ),
        "keyword": lambda: along_time(gridshift, scaled, x, kwargs={"factor": factor}),
        "reduce": lambda: x.reduce(scaled, "time", factor=factor),
        "closure": lambda: x.reduce(lambda values, axis: scaled(values, factor, axis), "time"),
        "map_blocks": lambda: x.map_blocks(scaled, [factor], template=x.max("time")),
    }[way]().compute(cluster=cluster.location)
    np.testing.assert_array_equal(result, xr.open_zarr(archive).x.max("time") * 2)


def test_none_is_false_where_a_vectorized_function_gives_booleans(archive, cluster):
    x, options = gridshift.source(archive).x, {"vectorize": True, "output_dtypes": [bool]}
    found = along_time(gridshift, lambda series: series[0] > 0 or None, x, **options)
    np.testing.assert_array_equal(
        found.compute(cluster=cluster.location), xr.open_zarr(archive).x[0] > 0
    )


@pytest.mark.parametrize("kind", [np.random.default_rng, np.random.RandomState, Random])
def test_blocks_draw_other_numbers_when_a_function_has_changed_its_buffer(kind, archive, cluster):
    source, buffer = kind(1), np.zeros(1)

    def draw(series):
        buffer[:] = series[0]
        return source.random()

    x = gridshift.source(archive).x.chunk(time=-1, lat=1, lon=1)
    drawn = along_time(gridshift, draw, x, vectorize=True).compute(cluster=cluster.location)
    assert np.unique(drawn).size == drawn.size


def test_a_random_generator_gives_each_cell_other_numbers(archive, cluster):
    x = gridshift.source(archive).x.chunk(time=-1, lat=-1, lon=-1)
    options = {"kwargs": {"source": np.random.default_rng(1)}, "vectorize": True}
    drawn = along_time(gridshift, lambda _, source: source.random(), x, **options)
    assert np.unique(drawn.compute(cluster=cluster.location)).size == drawn.size


@pytest.mark.parametrize(
    "chunked",
    [
        lambda x: x,
        lambda x: (x * 2).chunk(time=100, lon=3),
        lambda x: x.chunk(time=xr.groupers.TimeResampler("YS")),
    ],
    ids=["as stored", "copied", "years"],
)
def test_map_blocks_has_the_blocks_of_an_xarray_source(chunked, archive, cluster):
    x = chunked(xr.open_zarr(archive).x)
    found = (gridshift.source(x) + 1).chunk(lat=2).map_blocks(lambda a: a - a.max(), template=x)
    expected = (x + 1).chunk(lat=2).map_blocks(lambda a: a - a.max(), template=x.chunk(lat=2))
    np.testing.assert_allclose(found.compute(cluster=cluster.location), expected, atol=1e-5)


def test_blocks_of_an_xarray_source_that_cannot_be_kept_are_refused(archive):
    x = xr.open_zarr(archive).x
    for lazy in gridshift.source(x[7:]), gridshift.source(x).isel(time=slice(7, None)):
        with pytest.raises(gridshift.RequestRefused, match="Call chunk just"):
            lazy.map_blocks(abs)
        lazy.chunk(time=-1).map_blocks(abs).plan()


def test_a_coordinate_that_a_function_changes_does_not_keep_its_old_value(archive, cluster):
    x = gridshift.source(archive).x
    moved = x.isel(lat=0).map_blocks(lambda block: block.assign_coords(lat=100.0))
    assert moved.compute(cluster=cluster.location).lat == 100
    doubled = x.map_blocks(lambda block: block.assign_coords(area=block.area * 2))
    with pytest.raises(gridshift.FunctionFailed, match="another coordinate area"):
        doubled.compute(cluster=cluster.location)


def test_a_coordinate_that_a_function_drops_is_gone(archive, cluster):
    lazy = gridshift.source(archive).x.isel(lat=0).map_blocks(lambda block: block.drop_vars("lat"))
    assert "lat" not in lazy.compute(cluster=cluster.location).coords


def test_a_coordinate_that_a_function_drops_is_not_stored(cluster, tmp_path):
    t2m = gridshift.source(weather(4).t2m.assign_coords(height=2.0))
    lazy = t2m.map_blocks(lambda block: block.drop_vars("height"))
    lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    assert "height" not in gridshift.open(tmp_path / "out").coords


def test_a_store_keeps_the_coordinates_that_any_of_its_variables_has(cluster, tmp_path):
    t2m = weather(4).t2m.assign_coords(height=2.0, area=("lat", np.arange(1.0, 10)))
    highs = gridshift.source(t2m).max("time")
    some = highs.map_blocks(lambda block: block.drop_vars("area"))
    none = highs.map_blocks(lambda block: block.reset_coords(drop=True))
    both = gridshift.Dataset({"some": some, "none": none})
    both.to_zarr(tmp_path / "out", cluster=cluster.location)
    assert set(xr.open_zarr(tmp_path / "out").coords) == {"lat", "lon", "height"}


def test_a_dropped_coordinate_comes_back_only_with_another_operand(cluster):
    t2m = weather(4).t2m.assign_coords(height=2.0, area=("lat", np.arange(1.0, 10)))

    def chains(own):
        bare = own.map_blocks(lambda block: block.reset_coords(drop=True))
        return bare.max("time") + 1, bare - own

    for lazy, expected in zip(chains(gridshift.source(t2m)), chains(t2m), strict=True):
        xr.testing.assert_equal(lazy.compute(cluster=cluster.location), expected)


def test_a_dropped_quantile_comes_back_with_the_next(cluster):
    t2m = gridshift.source(weather(4).t2m.assign_coords(quantile=0.1))
    median = t2m.map_blocks(lambda block: block.drop_vars("quantile")).quantile(0.5, "time")
    assert median.compute(cluster=cluster.location)["quantile"] == 0.5


def test_a_function_may_use_zarr_after_this_python_has(cluster):
    def level():
        return zarr.full(1, 3.0)[0]

    t2m = weather(4).t2m.fillna(280)
    lazy = gridshift.source(t2m).map_blocks(lambda block: block * 0 + level(), template=t2m)
    assert (lazy.compute(cluster=cluster.location) == level()).all()


def test_a_function_has_the_options_of_xarray_and_numpy(cluster):
    t2m = weather(4).t2m.fillna(280)

    def guarded(block):
        steps = (block + block[1:]).sizes["time"]
        try:
            return block * 0 + steps / np.float64(0)
        except FloatingPointError:
            return block * 0 + steps

    with xr.set_options(arithmetic_join="outer"), np.errstate(divide="raise"):
        lazy = gridshift.source(t2m).map_blocks(guarded, template=t2m)
    assert (lazy.compute(cluster=cluster.location) == 4).all()


def test_a_function_gets_the_cells_of_a_region_row_by_row(archive, cluster):
    def sixth(values, axis):
        return values.take(5, axis)

    packed = gridshift.source(archive).packed.isel(time=slice(9))
    zone = xr.DataArray(np.ones((5, 7)), {"lat": packed.lat, "lon": packed.lon}, name="zone")
    found = packed.groupby(zone).reduce(sixth).compute(cluster=cluster.location)
    np.testing.assert_array_equal(found.squeeze(), xr.open_zarr(archive).packed[:9, 0, 5])


def second_largest(values, axis):
    return np.sort(values, axis=axis).take(-2, axis=axis)


REDUCTIONS = {
    "float32": lambda ds, _: ds.x.reduce(second_largest, "time"),
    "packed": lambda ds, _: ds.packed.reduce(np.nanpercentile, "time", q=30),
    "integers": lambda ds, _: ds.byte.reduce(np.argmax, "lon", keep_attrs=False),
    "booleans": lambda ds, _: (ds.x > 3).reduce(np.any, "time", keep_attrs=False),
    "two dims": lambda ds, _: ds.x.reduce(np.ptp, ["lon", "lat"]),
    "all dims": lambda ds, _: ds.byte.reduce(lambda values: values.max()),
    "dataset": lambda ds, _: ds[["x", "byte"]].reduce(np.ptp, "time"),
    "one label": lambda ds, _: ds.x.isel(lat=2).reduce(second_largest, "time"),
    "years": lambda ds, _: ds.x.resample(time="YS").reduce(second_largest),
    "empty month": lambda ds, _: ds.byte.resample(time="MS").reduce(np.argmin),
    "groupby": lambda ds, _: ds.x.groupby("time.year").reduce(np.ptp),
    "seasons": lambda ds, _: ds.x.groupby("time.season").reduce(second_largest),
    "weeks": lambda ds, _: ds.x.resample(time="7D", closed="right").reduce(np.ptp),
    "after a stage": lambda ds, _: ds.x.resample(time="YS").max().reduce(np.argmax, "time"),
    "before a stage": lambda ds, _: (
        ds.byte > ds.x.reduce(np.median, "time", keep_attrs=False)
    ).isel(time=slice(9)),
    "largest byte": lambda ds, _: ds.byte.reduce(np.max, "time") > 254,
    "selected": lambda ds, _: (
        ds.x.resample(time="YS").reduce(np.ptp).isel(time=[1], lon=slice(2, 6))
    ),
}


@pytest.mark.parametrize("case", REDUCTIONS)
def test_reduce(case, archive, cluster):
    check(REDUCTIONS[case], archive, cluster)


def along_time(module, func, *args, out=((),), **keywords):
    core = [["time"] if "time" in getattr(arg, "dims", ()) else [] for arg in args]
    keywords = {"input_core_dims": core, "output_core_dims": out} | keywords
    return module.apply_ufunc(func, *args, dask="parallelized", **keywords)


def sort_in_place(values):
    values.sort(axis=-1)
    return values


UFUNCS = {
    "elementwise": lambda ds, m: m.apply_ufunc(np.clip, ds.x, -1, 1),
    "same length": lambda ds, m: along_time(m, sort_in_place, ds.x, out=[["time"]]),
    "two arrays": lambda ds, m: along_time(
        m, lambda a, b: np.nanmax(a * b, axis=-1), ds.packed, ds.byte
    ),
    "broadcast": lambda ds, m: along_time(
        m, lambda h, a: (a > h[..., None]).sum(-1), ds.height, ds.x
    ),
    "in memory": lambda ds, m: along_time(m, lambda a, b: a.max(-1) + b, ds.x, OFFSETS).isel(
        lat=slice(1, 4), lon=slice(3, 7)
    ),
    "vectorized": lambda ds, m: along_time(m, lambda a, k: np.sort(a)[k], ds.x, 3, vectorize=True),
    "labelled dim": lambda ds, m: m.apply_ufunc(
        lambda a, q: np.moveaxis(np.quantile(a, q, axis=-1), 0, -1),
        *(ds.x, LEVELS),
        input_core_dims=[["time"], ["q"]],
        output_core_dims=[["q"]],
    ).sel(q=slice(0.4, 1)),
    "two new dims": lambda ds, m: along_time(
        m, lambda a: a[..., :6].reshape(*a.shape[:-1], 2, 3), ds.x, out=[["a", "b"]]
    ).isel(a=1),
    "new dim of one": lambda ds, m: along_time(m, lambda a: a[..., :1], ds.x, out=[["first"]]),
    "resized": lambda ds, m: along_time(
        m, np.diff, ds.x, out=[["time"]], exclude_dims={"time"}, kwargs={"n": 2}
    ),
    "three outputs": lambda ds, m: along_time(
        m, lambda a: (a.argmax(-1), a - a[..., :1], a.max(-1) > 3), ds.x, out=[[], ["time"], []]
    ),
    "maps": lambda ds, m: m.apply_ufunc(
        lambda a: a[..., ::-1].swapaxes(-1, -2),
        ds.x.isel(time=slice(5, 99)),
        input_core_dims=[["lat", "lon"]],
        output_core_dims=[["lon", "lat"]],
    ),
    "dataset": lambda ds, m: along_time(m, np.ptp, ds[["x", "byte"]], kwargs={"axis": -1}),
}


@pytest.mark.parametrize("case", UFUNCS)
def test_apply_ufunc(case, archive, cluster):
    check(UFUNCS[case], archive, cluster)


def anomaly(block):
    return (block.groupby("time.month") - block.groupby("time.month").max()).drop_vars("month")


def yearly(block):
    peaks = (block.x * block.area).resample(time="YS").max()
    wet = (block.packed > 40).sum("time").assign_attrs(units="days")
    return xr.Dataset({"peak": peaks, "wet": wet})


def seasons(block):
    return block.groupby("time.season").max()


def in_memory(lazy):
    return lazy._template() if isinstance(lazy, gridshift.Computation) else lazy


def mapped(lazy, func, chunks=CHUNKS, args=()):
    """`map_blocks`, with a template that `func` makes."""
    template = func(in_memory(lazy).compute(), *map(in_memory, args))
    own = {dim: size for dim, size in chunks.items() if dim in template.dims}
    args = [arg.chunk(lat=2, lon=3) if isinstance(arg, xr.DataArray) else arg for arg in args]
    return lazy.chunk(chunks).map_blocks(func, args, template=template.chunk(own))


BLOCKS = {
    "anomaly": lambda ds, _: mapped(ds.x, anomaly),
    "dataset": lambda ds, _: mapped(ds[["x", "packed"]], yearly),
    "then resampled": lambda ds, _: mapped(ds[["x", "packed"]], yearly).peak.sel(time="2020"),
    "text labels": lambda ds, _: mapped(ds.x, seasons).sel(season="JJA"),
    "arguments": lambda ds, _: mapped(ds.x, lambda a, b, c: a * b + c, args=(OFFSETS, 2)),
    "no template": lambda ds, _: ds.x.chunk(CHUNKS).map_blocks(lambda a: a.sum("time") > a.lon),
    "exact blocks": lambda ds, _: (
        mapped(ds.x, lambda a: a - a.max(), {"time": 100, "lon": 3})
        .isel(lon=slice(1, 5))
        .chunk(time=7)
    ),
    "rechunked": lambda ds, _: mapped(ds.x, lambda a: a - a.max(), {"lon": 3}).chunk(lon=2, lat=1),
    "years": lambda ds, m: ds.x.chunk(time=xr.groupers.TimeResampler("YS")).map_blocks(
        lambda a: a - a.max(), template=ds.x.chunk(time=xr.groupers.TimeResampler("YS"))
    ),
}


@pytest.mark.parametrize("case", BLOCKS)
def test_map_blocks(case, archive, cluster):
    check(BLOCKS[case], archive, cluster)


@pytest.mark.parametrize(
    ("build", "words"),
    [
        (lambda x: x.reduce(np.max, "time", keepdims=True), "no keepdims"),
        (lambda x: x.reduce(lambda a, axis: a.max(axis) * 1j, "time"), "real numbers"),
        (lambda x: gridshift.apply_ufunc(np.add, x, np.ones(7)), "NumPy array"),
        (lambda x: gridshift.apply_ufunc(np.add, x, OFFSETS[1:]), "do not match"),
        (lambda x: gridshift.apply_ufunc(np.sum, x, input_core_dims=[["z"]]), "core dimensions"),
        (lambda x: x.map_blocks(seasons), "Give a template"),
        (lambda x: x.chunk(time=4).isel(time=slice(1, None)).map_blocks(abs), "Call chunk just"),
        (lambda x: x.chunk(time=4).resample(time="MS").max().map_blocks(abs), "Call chunk just"),
        (lambda x: mapped(x, seasons, {"time": 9}).plan(), "is cut along `time`"),
        (lambda x: x.reduce(lambda a, axis, own=(n for n in "ab"): 0, "time"), "cannot be sent"),
        (lambda x: gridshift.function(np.sum, memory="much"), "2GiB"),
    ],
)
def test_what_has_no_meaning_is_refused(build, words, archive):
    with pytest.raises(gridshift.RequestRefused, match=words):
        build(gridshift.source(archive).x)


@pytest.mark.parametrize(
    ("build", "words"),
    [
        (lambda x: x.reduce(lambda a, axis: a[:, :1].max(axis), "time"), "returned the shape"),
        (lambda x: x.reduce(gridshift.function(np.max, dtype=int), "time"), "int64 cannot hold"),
        (lambda x: x.reduce(gridshift.function(np.argmax, dtype="i1"), "time"), "int8 cannot hold"),
        (lambda x: x.map_blocks(lambda a: a.sortby("lat"), template=x), "other labels along lat"),
    ],
)
def test_a_result_that_does_not_fit_fails_the_job(build, words, archive, cluster):
    with pytest.raises(gridshift.FunctionFailed, match=words):
        build(gridshift.source(archive).x).compute(cluster=cluster.location)
