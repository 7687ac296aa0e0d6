"""A function's arguments keep their own dimensions, and cost their sum."""

import json
from random import Random

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support import gridshift as command

pytestmark = pytest.mark.filterwarnings("ignore")

SIZES = {"time": 40, "t_ref": 30, "member": 3, "lat": 4, "lon": 5}


def stored(folder, name, dims, chunks, sizes=SIZES, dtype="f4"):
    """The same random array in memory, and in a store of its own."""
    values = np.random.default_rng(len(name)).integers(0, 99, [sizes[dim] for dim in dims])
    labels = {dim: np.arange(sizes[dim]) * 10 for dim in dims}
    labels |= {dim: pd.date_range("2019-12-20", periods=sizes[dim]) for dim in {"time"} & {*dims}}
    array = xr.DataArray(values.astype(dtype), labels, dims, name)
    array.to_zarr(folder / name, encoding={name: {"chunks": chunks}}, zarr_format=2)
    return array, gridshift.source(folder / name)[name]


def untried(func):
    return gridshift.function(func, memory="300MiB", dtype="f8")


def part(array, dim, indices):
    return array.isel({dim: indices}) if dim in array.dims else array


def mixing(cores, keeps_first):
    """A function whose result depends on each element of each argument, and on its place."""

    def mix(*arguments):
        total = 0.0
        for number, (values, core) in enumerate(zip(arguments, cores, strict=True)):
            loop = values.shape[: values.ndim - len(core)]
            flat = values.reshape(*loop, -1).astype("f8")
            total = total + flat @ (np.arange(flat.shape[-1]) + number + 1.0)
        return total[(..., *[None] * len(cores[0]))] + arguments[0] if keeps_first else total

    return mix


@pytest.mark.parametrize("seed", range(12))
def test_random_arguments_give_xarrays_answer(seed, tmp_path, cluster):
    random = Random(seed)
    core_dims = random.sample(list(SIZES), random.randint(1, 3))
    pairs, cores = [], []
    for name in ["a", "bb", "ccc"][: random.randint(2, 3)]:
        dims = random.sample(list(SIZES), random.randint(1, 4))
        chunks = [random.choice([SIZES[dim], SIZES[dim] // 2]) for dim in dims]
        pairs.append(stored(tmp_path, name, dims, chunks, dtype=random.choice(["f4", "i2", "f8"])))
        cores.append([dim for dim in dims if dim in core_dims])
    keeps_first, steps = random.random() < 0.7, [random.randrange(3) for _ in pairs]
    cut = random.choice(list(SIZES))

    def build(lib, arguments, func):
        arguments = [part(own, "time", slice(3, None)) for own in arguments]
        arguments = [
            [own, own * 2, own.cumsum(own.dims[0]) if own.dtype.kind == "f" else own][step]
            for own, step in zip(arguments, steps, strict=True)
        ]
        result = lib.apply_ufunc(
            func,
            *arguments,
            input_core_dims=cores,
            output_core_dims=[cores[0] if keeps_first else []],
            dask="parallelized",
        )
        return result, part(result, cut, slice(1, 3))

    mix = mixing(cores, keeps_first)
    expected = build(xr, [array for array, _ in pairs], mix)
    found = build(gridshift, [lazy for _, lazy in pairs], untried(mix))
    xr.testing.assert_equal(found[0].compute(cluster=cluster.location), expected[0])
    xr.testing.assert_equal(found[1].compute(), expected[1])


def shifted(lib, sim, ref, func=lambda own: own):
    return lib.apply_ufunc(
        func(lambda sim, ref: sim - ref.astype("f8").mean(-1, keepdims=True)),
        sim,
        ref,
        input_core_dims=[["time"], ["t_ref"]],
        output_core_dims=[["time"]],
        dask="parallelized",
    )


def test_a_loop_over_few_cells_is_shared_by_several_processes():
    x = gridshift.source("synth://?years=2019&grid=12x16")["t2m"].isel(time=slice(12))
    peak = gridshift.apply_ufunc(
        max, x, input_core_dims=[["time"]], vectorize=True, output_dtypes=["f4"]
    )

    assert peak.plan().tiles >= 6
    np.testing.assert_array_equal(peak.compute(threads=2), x.max("time").compute())


def test_a_dimension_that_one_argument_has_keeps_its_dates_and_can_be_chunked(tmp_path, cluster):
    sim, lazy_sim = stored(tmp_path, "sim", ["time", "lat"], [7, 4])
    ref, lazy_ref = stored(tmp_path, "obs_", ["lat", "t_ref"], [1, 30])
    expected = shifted(xr, sim[5:], ref)
    lazy = shifted(gridshift, lazy_sim[5:], lazy_ref, untried)

    lazy.chunk(time=10).to_zarr(tmp_path / "out", cluster=cluster.location)

    (found,) = xr.open_zarr(tmp_path / "out").data_vars.values()
    xr.testing.assert_equal(found, expected)
    assert dict(zip(found.dims, found.encoding["chunks"], strict=True))["time"] == 10
    yearly = lazy.resample(time="YS").max().compute()
    xr.testing.assert_equal(yearly.transpose(*expected.dims), expected.resample(time="YS").max())


def test_maps_beside_series_are_read_about_once(tmp_path, cluster):
    sizes = {"time": 300, "t_ref": 400, "lat": 120, "lon": 100}
    sim, lazy_sim = stored(tmp_path, "sim", ["time", "lat", "lon"], [1, 120, 100], sizes)
    ref, lazy_ref = stored(tmp_path, "obs_", ["t_ref", "lat", "lon"], [400, 10, 10], sizes)
    lazy = shifted(gridshift, lazy_sim, lazy_ref, untried)

    assert lazy.plan().bytes_read <= 3 * (sim.nbytes + ref.nbytes)
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), shifted(xr, sim, ref))


@pytest.mark.parametrize("core", [["time"], []], ids=["core", "kept"])
def test_long_series_of_two_periods_cost_their_sum(core):
    t2m = gridshift.source("synth://?years=2015..2019&grid=30x40")["t2m"]
    sim, ref = t2m.sel(time=slice("2018", None)), t2m.sel(time=slice("2017")).rename(time="t_ref")
    lazy = gridshift.apply_ufunc(
        untried(max),
        sim,
        ref,
        input_core_dims=[core, ["t_ref"]],
        output_core_dims=[core],
        dask="parallelized",
    )

    assert lazy.plan(memory="4GiB", threads=2).elements <= 2 * t2m.size


def test_a_function_may_have_megabytes_of_values_and_a_million_labels(new_cluster):
    table = np.random.default_rng(0).random(400_000)
    x = xr.DataArray(np.ones(1_000_000, "f4"), {"cell": np.arange(1_000_000)}, name="x")

    def scaled(block):
        return block.astype("f8") * table[block.cell % table.size]

    lazy = gridshift.apply(scaled, gridshift.source(x), along=[])

    cluster = new_cluster(2, "--memory=2GiB")
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), scaled(x))


def test_a_plan_whose_function_has_no_dimension_is_refused(tmp_path):
    source = "synth://?years=2019&grid=2x2"
    lazy = gridshift.source(source)["t2m"].reduce(untried(np.max), "time")
    plan = lazy.plan().logical_plan
    call = next(own for own in plan["operators"] if own["op"] == "function")
    plan["operators"] = [
        {"op": "scan", "variables": ["t2m"]},
        {
            "op": "aggregate",
            "inputs": [0],
            "functions": [{"name": "max"}],
            "over": ["time", "lat", "lon"],
        },
        call | {"inputs": [1], "over": []},
        {"op": "write", "outputs": [{"input": 2}]},
    ]
    (tmp_path / "plan").write_text(json.dumps(plan))

    outcome = command("plan", source, "--plan", tmp_path / "plan", status=2)

    assert "no argument of its function has a dimension" in outcome.stderr
