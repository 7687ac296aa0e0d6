"""What a function takes from around it: the environment, warnings, and the other cells."""

import base64
import os
import subprocess
import warnings
import zlib

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift.udf import comparison, trial
from gridshift.udf.edits import editable_places
from support.data.archives import weather

T2M = weather(40).t2m.fillna(280)
NO_TRIAL = {"memory": "200MiB", "dtype": "f8"}


def swallowed():
    try:
        return os.environ["THRESHOLD"]
    except Exception:
        return 290


WAYS_TO_READ = {
    "get": lambda: os.environ.get("THRESHOLD", 290),
    "getenv": lambda: os.getenv("threshold".upper(), 290),
    "in": lambda: 275 if "THRESHOLD" in os.environ else 290,
    "expandvars": lambda: os.path.expandvars("$THRESHOLD").replace("$THRESHOLD", "290"),
    "copy": lambda: os.environ.copy().get("THRESHOLD", 290),
    "swallowed": swallowed,
}


def steps_above(threshold, **options):
    def count(values, axis):
        return (values > float(threshold())).sum(axis)

    return gridshift.source(T2M).reduce(gridshift.function(count, **options), "time")


@pytest.mark.parametrize("way", WAYS_TO_READ)
def test_a_variable_of_the_environment_is_sent_if_named_and_else_refused(way, cluster, monkeypatch):
    monkeypatch.setenv("THRESHOLD", "275")
    read = WAYS_TO_READ[way]

    with pytest.raises(gridshift.RequestRefused, match="environment="):
        steps_above(read)
    with pytest.raises(gridshift.FunctionFailed, match="environment="):
        steps_above(read, **NO_TRIAL).compute(cluster=cluster.location)
    for environment, threshold in ((["THRESHOLD"], 275), ({"THRESHOLD": None}, 290)):
        found = steps_above(read, environment=environment).compute(cluster=cluster.location)
        np.testing.assert_array_equal(found, np.greater(T2M, threshold).sum("time"))


def test_a_variable_that_the_user_lacks_too_has_its_default(cluster, monkeypatch):
    monkeypatch.delenv("THRESHOLD", raising=False)
    found = steps_above(WAYS_TO_READ["get"]).compute(cluster=cluster.location)
    np.testing.assert_array_equal(found, np.greater(T2M, 290).sum("time"))


def test_a_plan_holds_only_the_variables_that_were_named(monkeypatch):
    monkeypatch.setenv("THRESHOLD", "275.125")
    monkeypatch.setenv("PASSWORD", "hush-1")
    plan = steps_above(WAYS_TO_READ["get"], environment=["THRESHOLD"]).plan().logical_plan
    (code,) = (operator["code"] for operator in plan["operators"] if "code" in operator)

    pickled = zlib.decompress(base64.b64decode(code["pickle"]))
    assert b"275.125" in pickled
    assert b"hush-1" not in pickled + str(plan).encode()


@pytest.mark.parametrize(("action", "expected"), [("error", -1), ("ignore", np.inf)])
def test_a_warning_raises_on_the_nodes_if_it_does_here(action, expected, cluster):
    def guarded(values, axis):
        try:
            return values.max(axis) / 0
        except RuntimeWarning:
            return values.max(axis) * 0 - 1

    with warnings.catch_warnings(action=action, category=RuntimeWarning):
        lazy = gridshift.source(T2M).reduce(guarded, "time")
    assert (lazy.compute(cluster=cluster.location) == expected).all()


@pytest.mark.parametrize("core", [[], ["lon"]])
def test_apply_ufunc_gives_whole_arrays_as_xarray_does(core, cluster):
    def anomaly(values):
        return values - values.min(axis=0)

    # It has more elements than a block may have.
    rising = xr.DataArray(np.arange(1.2e6).reshape(2000, 20, 30), dims=("time", "lat", "lon"))
    cores = {"input_core_dims": [core], "output_core_dims": [core]}
    lazy = gridshift.apply_ufunc(anomaly, gridshift.source(rising.rename("t")), **cores)

    expected = xr.apply_ufunc(anomaly, rising, **cores)
    np.testing.assert_array_equal(lazy.compute(cluster=cluster.location), expected)
    np.testing.assert_array_equal(
        lazy.isel(time=slice(-2, None)).compute(cluster=cluster.location), expected[-2:]
    )


def test_what_a_loop_has_left_in_a_common_package_is_no_edit(monkeypatch):
    monkeypatch.setattr(np.ma.core, "info", np.iinfo("u1"), raising=False)
    monkeypatch.setattr(np.ma.core, "max_val", 7, raising=False)
    places = editable_places({"numpy"})
    assert ("numpy", "euler_gamma") in places
    assert not [place for place in places if place[1] in ("info", "max_val")]


def test_apply_ufunc_cuts_a_large_array_only_if_that_is_known_to_be_right():
    large = gridshift.source("synth://?years=2019&grid=100x100").t2m

    for dask in ("forbidden", "allowed"):
        with pytest.raises(gridshift.RequestRefused, match='dask="parallelized"'):
            gridshift.apply_ufunc(np.sort, large, dask=dask)
    assert gridshift.apply_ufunc(abs, large, dask="parallelized").plan().sub_shuffles > 1
    assert gridshift.apply_ufunc(abs, large, vectorize=True).plan().sub_shuffles > 1
    assert gridshift.apply_ufunc(np.cbrt, large).plan().sub_shuffles > 1


@pytest.mark.parametrize(
    "func",
    [
        lambda values, axis: (values > values.mean()).sum(axis),
        lambda values, axis: values.max(axis) / values.max(),
        lambda values, axis: np.cumsum(values.max(axis)[:, ::-1], axis=1)[:, ::-1],
        lambda values, axis: np.cumsum(values.max(axis), axis=0),
        lambda values, axis: values.sum(axis) / values.size,
    ],
)
@pytest.mark.parametrize("options", [{}, NO_TRIAL])
def test_a_reduction_that_uses_other_cells_is_refused(func, options):
    with pytest.raises(gridshift.RequestRefused, match="values of other cells"):
        gridshift.source(T2M).reduce(gridshift.function(func, **options), "time")


@pytest.mark.parametrize("cells", [8, 200])
def test_a_reduction_that_uses_other_cells_only_for_its_real_input_fails(cells):
    def peak(values, axis):
        peaks = values.max(axis)
        return np.where(np.isnan(peaks), np.nanmean(peaks), peaks)

    x = xr.DataArray(np.random.default_rng(0).random((9, cells, cells)), dims=["time", "y", "x"])
    lazy = gridshift.source(x.where(x > 0.01)).chunk(-1).reduce(peak, "time")
    with pytest.raises(gridshift.FunctionFailed, match="values of other cells"):
        lazy.compute()


@pytest.mark.parametrize(
    "rare",
    [
        np.nan,
        pytest.param(
            1e9,
            marks=pytest.mark.xfail(reason="no checked part has it", raises=pytest.fail.Exception),
        ),
    ],
)
def test_a_reduction_that_uses_other_cells_only_for_one_of_its_own_fails(rare):
    def peak(values, axis):
        peaks = values.max(axis)
        return np.where(peaks < 1e6, peaks, np.nanmean(peaks))

    x = xr.DataArray(np.random.default_rng(0).random((9, 200, 200)), dims=["time", "y", "x"])
    x[:, 190, 190] = rare
    with pytest.raises(gridshift.FunctionFailed, match="values of other cells"):
        gridshift.source(x).chunk(-1).reduce(peak, "time").compute()


@pytest.mark.parametrize(
    "func",
    [
        lambda values, axis: (values - values.mean(axis, keepdims=True)).sum(axis),
        lambda values, axis: (values.round(1) >= values.round(1).mean(axis)).sum(axis),
        lambda values, axis: np.random.default_rng().permutation(values)[0],
        lambda values, axis: np.squeeze(values[:1], axis),
    ],
)
def test_rounding_and_chance_are_not_taken_for_other_cells(func):
    assert gridshift.source(T2M).reduce(func, "time").compute().shape == T2M.shape[1:]


@pytest.mark.parametrize("is_global", [False, True])
def test_a_seeded_generator_gives_each_block_its_own_numbers_on_any_nodes(is_global):
    source = np.random if is_global else np.random.default_rng(1)
    draw = gridshift.function(
        lambda values, axis: source.random(values.shape[1:]),
        setup=lambda: np.random.seed(1),
        per_cell=True,
    )
    lazy = gridshift.source(T2M).chunk(lat=1, lon=1).reduce(draw, "time")
    alone, spread = (lazy.compute(nodes=nodes, threads=nodes) for nodes in (1, 2))
    xr.testing.assert_equal(alone, spread)
    assert np.unique(spread).size == spread.size


@pytest.mark.recent
@pytest.mark.parametrize("kind", ["default_rng", "SeedSequence", "PCG64"])
def test_generators_that_a_function_derives_give_each_block_its_own_numbers(kind):
    parent = getattr(np.random, kind)(1)

    def draw(values, axis):
        seed = parent if kind == "PCG64" else parent.spawn(1)[0]
        return np.random.default_rng(seed).random(values.shape[1:])

    draw = gridshift.function(draw, per_cell=True)
    lazy = gridshift.source(T2M).chunk(lat=1, lon=1).reduce(draw, "time")
    alone, spread = (lazy.compute(nodes=nodes, threads=nodes) for nodes in (1, 2))
    xr.testing.assert_equal(alone, spread)
    assert np.unique(spread).size == spread.size


def test_a_function_of_a_huge_source_is_compared_on_real_values(monkeypatch):
    compared = []
    monkeypatch.setattr("gridshift.udf.packages.unfamiliar", lambda _: ["yaml"])
    monkeypatch.setattr("gridshift.udf.comparison.blocks", lambda _, real: compared.append(real))
    gridshift.source("synth://?years=2001..2010&grid=300x600").t2m.reduce(np.max, "time")
    [([values], _)] = compared
    assert len(values) == 87648
    assert 200 < np.nanmean(values) < 330


def test_a_trials_process_keeps_its_id_until_its_group_is_killed(monkeypatch):
    was_taken, kill_group = [], os.killpg

    def note_and_kill(group, number):
        was_taken.append(os.path.exists(f"/proc/{group}"))
        kill_group(group, number)

    monkeypatch.setattr(os, "killpg", note_and_kill)
    monkeypatch.setattr(trial, "observe", lambda: {})
    assert comparison._observe_in_fork((), 600) == {}
    with pytest.raises(subprocess.CalledProcessError):
        trial.in_new_process("no_such_task", (), 600, "PATH")
    assert was_taken == [True, True]
