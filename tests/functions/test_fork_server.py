"""A node imports a function's packages once, and nothing else passes from one job to the next."""

import importlib
import os
import signal
import sys

import numpy as np
import psutil
import pytest
import xarray as xr

import gridshift as gs
from support import wait_until
from support.hosted import gone

PACKAGE = """
import os
IMPORTED_BY, VALUE, calls = os.getpid(), {value}, []
"""


@pytest.fixture
def package(tmp_path, monkeypatch):
    """An installed package that knows which process has imported it."""
    (site := tmp_path / "site-packages").mkdir()
    (site / "__pycache__").mkdir()  # A server forks no more once a folder on the path has changed.
    (site / "marked.py").write_text(PACKAGE.format(value=1))
    monkeypatch.setenv("PYTHONPATH", str(site))
    monkeypatch.syspath_prepend(site)
    yield importlib.import_module("marked")
    del sys.modules["marked"]


@pytest.fixture(params=["on a node", "in memory"])
def of_each_tile(request, package, new_cluster, tmp_path):
    """Gives what `func()` returns in each of two tiles."""
    options = {"threads": 2, "memory": "4GiB"}
    if request.param == "on a node":
        cluster = new_cluster(1, "--memory=4GiB", env={"PYTHONPATH": os.environ["PYTHONPATH"]})
        options = {"cluster": cluster.location}
    t2m = gs.source("synth://?years=2019&grid=2x1")["t2m"].isel(time=slice(3)).chunk(lat=1)
    session = os.getpid()

    def compute(func, **limits):
        def each_cell(values, axis):
            # A trial has the session as its parent.
            return np.full(values.shape[1:], 0.0 if os.getppid() == session else func(), "f8")

        udf = gs.function(each_cell, per_cell=True, setup=None, **limits)
        return t2m.reduce(udf, "time").compute(**options).values.ravel().tolist()

    return compute


def test_jobs_share_the_imports_and_no_state(package, of_each_tile):
    def importer():
        assert os.getpid() != package.IMPORTED_BY
        package.calls.append(None)
        return package.IMPORTED_BY

    assert len({*of_each_tile(importer), *of_each_tile(importer)}) == 1
    assert of_each_tile(lambda: len(package.calls)) == [0, 0]


def test_the_imports_for_compute_begin_with_the_trial(package):
    t2m = gs.source("synth://?years=2019&grid=2x1")["t2m"].isel(time=slice(3))
    udf = gs.function(lambda values: values * 0.0 + package.IMPORTED_BY, setup=None)
    lazy = gs.apply_ufunc(udf, t2m, dask="parallelized", output_dtypes=[float])
    started = {own.pid for own in psutil.Process().children(recursive=True)}

    assert int(lazy.compute().max()) in started


def test_two_jobs_draw_other_numbers(package, of_each_tile):
    def draw():
        return np.random.random() * package.VALUE * len([xr, np.random.mtrand])

    assert of_each_tile(draw)[0] != of_each_tile(draw)[0]


def test_a_package_that_was_installed_anew_is_imported_anew(package, of_each_tile):
    assert of_each_tile(lambda: package.VALUE) == [1, 1]
    with open(package.__file__, "w") as file:
        file.write(PACKAGE.format(value=20))

    assert of_each_tile(lambda: package.VALUE) == [20, 20]


def test_a_variable_of_the_environment_is_set_before_the_imports(package, of_each_tile):
    is_own_import = lambda: os.getpid() == package.IMPORTED_BY  # noqa: E731

    assert of_each_tile(is_own_import, environment={"ANY": "1"}) == [1, 1]


def test_a_killed_server_costs_only_time(package, of_each_tile, tmp_path):
    def killing():
        if not (tmp_path / "killed").exists():
            (tmp_path / "killed").touch()
            os.kill(package.IMPORTED_BY, signal.SIGKILL)
        return package.VALUE

    assert of_each_tile(killing) == [1, 1]


def test_a_fork_that_crashes_or_hangs_says_where(package, of_each_tile):
    def crashing():
        os.kill(os.getpid(), signal.SIGSEGV * package.VALUE)

    def hanging():
        while package.VALUE:
            signal.pause()

    with pytest.raises(gs.FunctionFailed, match=r"(?s)signal: 11.*in crashing"):
        of_each_tile(crashing)
    with pytest.raises(gs.FunctionFailed, match=r"(?s)took more than 5 s.*in hanging"):
        of_each_tile(hanging, timeout=5)


def test_a_server_ends_with_its_engine(package, of_each_tile):
    server = psutil.Process(int(of_each_tile(lambda: package.IMPORTED_BY)[0]))
    engine, family = server.parent(), [server, *server.children()]

    assert engine.name() == "gridshift"
    engine.kill()

    wait_until(lambda: gone(family), "the server and its children to end")
