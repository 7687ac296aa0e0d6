"""Each call of a random function draws its own numbers, as a bootstrap needs."""

import random
import types

import numpy as np
import pytest
import xarray as xr

import gridshift

X = xr.DataArray(np.ones((2, 50)), dims=["time", "cell"], name="x")
HELD = {
    "Generator": lambda: np.random.default_rng(1).random,
    "RandomState": lambda: np.random.RandomState(1).random,
    "Random": lambda: random.Random(1).uniform,
}
NOT_HELD = {
    "global": lambda: lambda: np.random.random(),
    "unseeded": lambda: lambda: np.random.default_rng().random(),
}


def drawing(kind):
    held = (HELD | NOT_HELD)[kind]()
    arguments = (0, 1) if kind == "Random" else ()
    return lambda values, axis=None: np.array([held(*arguments) for _ in range(values.size // 2)])


def assert_all_differ(replicates):
    assert np.unique(replicates).size == np.size(replicates)


@pytest.mark.parametrize("kind", HELD | NOT_HELD)
def test_the_replicates_of_one_request_differ(kind):
    x, draw = gridshift.source(X), drawing(kind)
    assert_all_differ(gridshift.concat([x.reduce(draw, "time") for _ in range(3)], "n").values)


@pytest.mark.parametrize(
    "call",
    [
        lambda x, draw: x.reduce(
            gridshift.function(draw, memory="1GB", dtype="f8", per_cell=True), "time"
        ),
        lambda x, draw: gridshift.apply_ufunc(draw, x, input_core_dims=[["time"]]),
        lambda x, draw: x.map_blocks(lambda own: own[0] * draw(own), template=x[0]),
    ],
)
def test_a_loop_draws_other_numbers_in_each_turn_and_the_same_from_a_seed(call):
    def replicates():
        x, draw = gridshift.source(X), drawing("Generator")
        return [call(x, draw).values for _ in range(2)]

    assert_all_differ(first := replicates())
    np.testing.assert_array_equal(first, replicates())


def test_one_call_has_one_result_wherever_it_is_used():
    drawn = gridshift.source(X).reduce(drawing("unseeded"), "time")
    assert not ((drawn + 0) - drawn * 1).values.any()


USES = {
    "range": lambda own: (own, own[10:20]),
    "two ranges": lambda own: (own[5:20], own[10:30]),
    "list": lambda own: (own[:20], own[[12, 3]]),
    "other chunks": lambda own: (own.chunk(cell=7), own.chunk(cell=20)),
    "chunks and a later stage": lambda own: (own.chunk(cell=7), own * 1),
    "below a reduction": lambda own: (own, own.expand_dims("n").max("n")[10:20]),
    "below a map": lambda own: (own[:15], (own + 0)[10:20]),
}


def labelled():
    return gridshift.source(X.assign_coords(cell=range(50)))


def assert_agree(first, second):
    tree = gridshift.DataTree.from_dict({"first": first, "second": second}).compute()
    xr.testing.assert_equal(*xr.align(tree["first"].x, tree["second"].x))


@pytest.mark.parametrize("use", USES)
def test_selections_of_one_result_agree(use):
    draw = gridshift.function(drawing("unseeded"), memory="200MB", dtype="f8", per_cell=True)
    assert_agree(*USES[use](labelled().reduce(draw, "time")))


def test_selections_of_two_outputs_of_one_call_agree():
    def twice(_):
        return (np.random.default_rng().random(),) * 2

    cores = {"input_core_dims": [["time"]], "output_core_dims": [[], []]}
    first, second = gridshift.apply_ufunc(twice, labelled(), vectorize=True, **cores)
    assert_agree(first[5:20], second[10:30])


def test_two_selections_of_a_result_read_only_their_input():
    peaks = gridshift.source("synth://?years=2001..2010&grid=2x2").t2m.reduce(np.max, "lat")
    years = {year: peaks.sel(time=year) for year in ("2002", "2009")}
    (scan,) = gridshift.DataTree.from_dict(years).plan().stages[0]["scans"]
    assert scan["input_chunks"] == 2 * 8760


def test_a_generator_that_the_function_only_holds_is_left_alone():
    held = np.random.default_rng(1)
    gridshift.source(X).reduce(lambda values, axis, model: values.max(axis), "time", model=[held])
    assert held.random() == np.random.default_rng(1).random()


@pytest.mark.parametrize("kind", HELD)
def test_replicates_differ_though_the_trial_draws_nothing(kind):
    draw = drawing(kind)

    def of_zeros(values, axis):
        return values.max(axis) if values.any() else draw(values)

    x = gridshift.source(X * 0)
    assert_all_differ([x.reduce(of_zeros, "time").values for _ in range(3)])


def test_a_function_without_a_trial_finds_its_result_current(tmp_path):
    X.to_netcdf(tmp_path / "in.nc")
    x, held = gridshift.source(tmp_path / "in.nc").x, np.random.RandomState(1)
    options = {"version": 1, "memory": "1GB", "dtype": "f8", "per_cell": True}
    model = gridshift.function(lambda values, axis, model: values.max(axis), **options)
    for _ in range(2):
        x.reduce(model, "time", model=held).to_zarr(tmp_path / "out")
    assert held.random() == np.random.RandomState(1).random()


def test_a_generator_inside_an_argument_gives_each_cell_and_call_other_numbers():
    model = types.SimpleNamespace(rng=np.random.default_rng(1))
    options = {"kwargs": {"model": model}, "vectorize": True}

    def call():
        x = gridshift.source(X)
        return gridshift.apply_ufunc(lambda _, model: model.rng.random(), x, **options).values

    assert_all_differ([call(), call()])


def test_equal_calls_are_merged_under_one_name():
    x = gridshift.source(X)
    assert [*gridshift.merge([x.reduce(np.max, "time") for _ in range(2)])] == ["x"]


def noisy_with_mean(x):
    noisy = x + np.random.default_rng().random(x.shape)
    return noisy, noisy.mean(-1)


def by_apply_ufunc(x):
    cores = {"input_core_dims": [["time"]], "output_core_dims": [["time"], []]}
    return gridshift.apply_ufunc(noisy_with_mean, x, dask="parallelized", **cores)


def by_map_blocks(x):
    def described(block):
        noisy = block + np.random.default_rng().random(block.shape)
        return xr.Dataset({"noisy": noisy, "average": noisy.mean("time")})

    both = x.chunk(cell=20).map_blocks(described)
    return both.noisy, both.average


@pytest.mark.parametrize("call", [by_apply_ufunc, by_map_blocks])
def test_outputs_that_keep_different_dimensions_come_from_the_same_draws(call):
    dates = xr.date_range("2000-01-01", periods=2, calendar="noleap", use_cftime=True)
    x = X.assign_coords(time=dates, lead=("time", [6, 12]))
    noisy, average = call(gridshift.source(x))
    found = gridshift.Dataset({"noisy": noisy, "average": average}).compute()
    xr.testing.assert_allclose(found.noisy.mean("time"), found.average)
    xr.testing.assert_equal(found.coords.to_dataset(), x.coords.to_dataset())
