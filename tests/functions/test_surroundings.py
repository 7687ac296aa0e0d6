"""What a function takes from around it: the environment, warnings, and the other cells."""

import base64
import calendar
import decimal
import functools
import os
import subprocess
import time
import warnings
import zlib

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift.udf import trial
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
def test_a_reduction_that_uses_other_cells_has_xarrays_values(func, options, cluster):
    lazy = gridshift.source(T2M).chunk(lat=2, lon=3)
    lazy = lazy.reduce(gridshift.function(func, **options), "time").isel(lat=slice(3, 5))
    expected = T2M.reduce(func, "time").isel(lat=slice(3, 5))
    np.testing.assert_allclose(lazy.compute(cluster=cluster.location), expected, rtol=1e-6)


@pytest.mark.parametrize(
    "reduced",
    [
        lambda x, func: x.reduce(func, "time"),
        lambda x, func: x.reduce(func, "lat"),
        lambda x, func: x.resample(time="MS").reduce(func),
        lambda x, func: x.groupby("time.month").reduce(func),
    ],
)
def test_a_reduction_may_use_other_cells_only_for_a_rare_value(reduced, cluster):
    def peak(values, axis):
        peaks = values.max(axis)
        return np.where(peaks < 1e6, peaks, np.median(peaks))

    x = weather(800, (40, 40)).t2m.fillna(280)  # It has more elements than a block may have.
    x[700, 35, 35] = 1e9
    found = reduced(gridshift.source(x).chunk(lat=10, lon=10), peak)
    np.testing.assert_array_equal(found.compute(cluster=cluster.location), reduced(x, peak))


def test_reduce_cuts_a_large_array_only_if_that_is_known_to_be_right():
    def max(values, axis):
        return values.max(axis)

    large = gridshift.source("synth://?years=2019..2020&grid=100x100").t2m.resample(time="YS")
    for func, keywords in ((max, {}), (np.sum, {"where": np.ones((100, 100), bool)})):
        with pytest.raises(gridshift.RequestRefused, match="per_cell=True"):
            large.reduce(func, **keywords)
    of_numpy = (np.nanmax, np.add.reduce, functools.partial(np.percentile, q=90))
    for func in (gridshift.function(max, per_cell=True), *of_numpy):
        assert large.reduce(gridshift.function(func, **NO_TRIAL)).plan().sub_shuffles > 1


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


def test_a_trials_process_keeps_its_id_until_its_group_is_killed(monkeypatch):
    was_taken, kill_group = [], os.killpg

    def note_and_kill(group, number):
        was_taken.append(os.path.exists(f"/proc/{group}"))
        kill_group(group, number)

    monkeypatch.setattr(os, "killpg", note_and_kill)
    with pytest.raises(subprocess.CalledProcessError):
        trial.in_new_process("no_such_task", (), 600, "PATH")
    assert was_taken == [True]


@pytest.mark.parametrize("edit", ["function", "method", "code"])
def test_an_edit_after_an_earlier_search_is_found(edit, monkeypatch):
    holder, name, value, place = {
        "function": (np, "ptp", lambda: 0, ("numpy", "ptp")),
        "method": (np.finfo, "__str__", lambda: 0, ("numpy", "finfo", "__str__")),
        "code": (np.ones, "__code__", (lambda: 0).__code__, ("numpy", "ones")),
    }[edit]
    assert place not in editable_places(["numpy"])
    monkeypatch.setattr(holder, name, value)

    assert place in editable_places(["numpy"])


def test_equal_calls_that_state_their_type_share_one_trial(tmp_path):
    def noted(values):
        (tmp_path / str(os.getpid())).touch()
        return values

    for day in range(3):
        x = gridshift.source(T2M).isel(time=slice(day, None))
        gridshift.apply_ufunc(noted, x, dask="parallelized", output_dtypes=["f4"])
    assert len([*tmp_path.iterdir()]) == 1


def test_settings_of_the_standard_library_reach_the_nodes(monkeypatch, request):
    def scaled(values, axis):
        third, hour = float(decimal.Decimal(1) / 3), time.localtime(0).tm_hour
        return values.max(axis) * third + calendar.firstweekday() + hour

    request.addfinalizer(lambda: (monkeypatch.undo(), time.tzset(), calendar.setfirstweekday(0)))
    monkeypatch.setenv("TZ", "EAST-9")
    time.tzset()
    calendar.setfirstweekday(calendar.SUNDAY)
    with decimal.localcontext(prec=2):
        found = gridshift.source(T2M).reduce(scaled, "time").values
    np.testing.assert_allclose(found, T2M.max("time") * 0.33 + 6 + 9, rtol=1e-6)


@pytest.mark.parametrize("draws", [None, "fresh", "global", "held"])
def test_outputs_that_need_separate_calls_may_not_be_random(tmp_path, draws):
    def noisy(block):
        generators = {"fresh": np.random.default_rng(), "global": np.random, "held": held}
        return block + (generators[draws].random() if draws else 1)

    held, data = (
        np.random.default_rng(1),
        xr.Dataset({"t2m": T2M, "first": T2M[0].drop_vars("time")}),
    )
    data.chunk(time=10).to_zarr(tmp_path / "in", consolidated=False)
    lazy = gridshift.source(xr.open_zarr(tmp_path / "in", consolidated=False))
    if draws:
        with pytest.raises(gridshift.RequestRefused, match="different calls"):
            lazy.map_blocks(noisy)
        added = lazy.chunk(time=-1).map_blocks(noisy).compute() - data
        np.testing.assert_allclose(added.t2m[0], added["first"], atol=1e-4)
    else:
        xr.testing.assert_allclose(lazy.map_blocks(noisy).compute(), data + 1)
