"""Calls that change one store at once take effect one after another, and each exactly once."""

import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

import gridshift as gs
from gridshift.edit import repetition
from gridshift.edit import write as edit_steps
from support.data.archives import weather, write

DATA = weather(12, (3, 4))
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture
def source(tmp_path):
    return gs.source(write(DATA, tmp_path / "in.zarr", {"time": 6}))


@pytest.fixture(params=["ours.zarr", "ours.icechunk", "theirs.zarr"])
def store(request, source, tmp_path, cluster):
    """A store of the first six days."""
    path = tmp_path / request.param
    if request.param == "theirs.zarr":
        DATA.isel(time=slice(6)).to_zarr(path)
    else:
        source.isel(time=slice(6)).to_zarr(path, cluster=cluster.location)
    return path


def once_before(monkeypatch, step: str, action):
    """Runs `action` before the next edit's first `step`."""
    original = getattr(edit_steps, step)

    def interleaved(*arguments):
        monkeypatch.setattr(edit_steps, step, original)
        action()
        return original(*arguments)

    monkeypatch.setattr(edit_steps, step, interleaved)


@pytest.mark.parametrize("step", ["Patch", "_add_attributes", "take_mark"])
def test_a_correction_in_place_is_computed_again_after_another(store, cluster, monkeypatch, step):
    def add_one():
        return (gs.source(store).t2m + 1).to_zarr(
            store, region="auto", same_units=True, cluster=cluster.location
        )

    once_before(monkeypatch, step, add_one)
    xr.testing.assert_equal(add_one().t2m, DATA.t2m[:6] + 1 + 1)


@pytest.mark.parametrize("reads_others", [False, True])
def test_a_correction_that_is_about_to_report_does_not_pass_for_an_interrupted_one(
    store, source, cluster, monkeypatch, reads_others
):
    def add_one():
        one = source.t2m[:6] * 0 + 1 if reads_others else 1
        return (gs.source(store).t2m + one).to_zarr(
            store, region="auto", same_units=True, cluster=cluster.location
        )

    def let_the_first_report():
        may_report.set()
        first.result()

    has_applied, may_report = threading.Event(), threading.Event()
    once_before(monkeypatch, "take_mark", lambda: has_applied.set() or may_report.wait())
    with ThreadPoolExecutor() as threads:
        first = threads.submit(add_one)
        try:
            assert has_applied.wait(300)
            once_before(monkeypatch, "_place", let_the_first_report)
            xr.testing.assert_equal(add_one().t2m, DATA.t2m[:6] + 1 + 1)
        finally:
            may_report.set()


@pytest.mark.xfail(reason="a paused call leaves what a killed one does", raises=gs.GridshiftError)
def test_a_paused_correction_does_not_pass_for_an_interrupted_one(
    source, tmp_path, cluster, monkeypatch
):
    def add_one():
        corrected = gs.source(store).t2m + (source.t2m * 0 + 1)
        return corrected.to_zarr(store, region="auto", same_units=True, cluster=cluster.location)

    DATA.to_zarr(store := tmp_path / "out.zarr")
    monkeypatch.setattr(repetition, "_MAX_REPORTING_S", 1)
    once_before(monkeypatch, "take_mark", add_one)
    xr.testing.assert_equal(add_one().t2m, DATA.t2m + 1 + 1)


@pytest.mark.parametrize(
    "read",
    [
        lambda opened, _: gs.source(opened).t2m,
        lambda opened, _: gs.source(opened.t2m * 1),
        lambda opened, source: source.t2m[:6] * 0 + opened.t2m,
    ],
    ids=["opened", "changed", "operand"],
)
def test_a_correction_through_xarray_undoes_no_other(store, source, cluster, monkeypatch, read):
    def add_one():
        opened = xr.open_zarr(store) if store.name == "theirs.zarr" else gs.open(store)
        (read(opened, source) + 1).to_zarr(
            store, region="auto", same_units=True, cluster=cluster.location
        )

    once_before(monkeypatch, "Patch", add_one)
    try:
        add_one()
    except gs.ResultReplaced:
        add_one()
    xr.testing.assert_equal(gs.source(store).t2m.compute(), DATA.t2m[:6] + 1 + 1)


def test_an_edit_that_reads_a_half_installed_append_tries_again(
    source, tmp_path, cluster, monkeypatch
):
    def append(days):
        return source.isel(time=days).to_zarr(store, append_dim="time", cluster=cluster.location)

    def place_during_an_append(*arguments):
        monkeypatch.undo()
        earlier = (document := store / "time/zarr.json").read_bytes()
        append(slice(6, 9))
        later = document.read_bytes()
        document.write_bytes(earlier)
        try:
            return edit_steps._place(*arguments)
        finally:
            document.write_bytes(later)

    DATA.isel(time=slice(6)).to_zarr(store := tmp_path / "out.zarr")
    monkeypatch.setattr(edit_steps, "_place", place_during_an_append)
    xr.testing.assert_equal(append(slice(9, 12)), DATA)


@pytest.mark.parametrize("has_committed", [False, True])
def test_an_edit_whose_commit_is_not_answered_is_applied_once(
    store, cluster, monkeypatch, has_committed
):
    def unanswered(command, *arguments, plan=None, call=gs.engine.call):
        if command != "edit" or plan is None:
            return call(command, *arguments, plan=plan)
        monkeypatch.undo()
        if has_committed:
            call(command, *arguments, plan=plan)
        raise gs.GridshiftError.of(gs.errors.Failure("store_failed", "no answer in 30 s"))

    monkeypatch.setattr(gs.engine, "call", unanswered)
    stored = (gs.source(store).t2m + 1).to_zarr(
        store, mode="r+", same_units=True, cluster=cluster.location
    )
    xr.testing.assert_equal(stored.t2m, DATA.t2m[:6] + 1)


def test_an_outage_after_a_correction_does_not_ask_for_its_repetition(store, cluster, monkeypatch):
    def fail():
        raise gs.GridshiftError.of(gs.errors.Failure("store_failed", "no answer\n  Run it again."))

    once_before(monkeypatch, "take_mark", fail)
    with pytest.raises(gs.GridshiftError, match="Do not make"):
        (gs.source(store).t2m + 1).to_zarr(
            store, mode="r+", same_units=True, cluster=cluster.location
        )
    xr.testing.assert_equal(gs.source(store).t2m.compute(), DATA.t2m[:6] + 1)


def test_a_result_that_vanishes_before_it_is_copied_is_a_failure_of_the_store(
    store, source, cluster, monkeypatch
):
    def remove_the_result():
        (result,) = store.parent.glob(".gridshift-*.zarr")
        shutil.rmtree(result)
        raise FileNotFoundError(result)

    once_before(monkeypatch, "splice", remove_the_result)
    with pytest.raises(gs.StoreFailed, match="same call again"):
        source.isel(time=slice(6, 9)).to_zarr(store, append_dim="time", cluster=cluster.location)


def test_a_store_that_is_gone_after_an_append_does_not_ask_for_its_repetition(
    store, source, cluster, monkeypatch
):
    def then_gone(*arguments, apply=edit_steps._apply):
        applied = apply(*arguments)
        shutil.rmtree(store)
        return applied

    monkeypatch.setattr(edit_steps, "_apply", then_gone)
    with pytest.raises(gs.GridshiftError, match="has been changed as asked"):
        source.isel(time=slice(6, 9)).to_zarr(store, append_dim="time", cluster=cluster.location)


@pytest.mark.parametrize("name", ["new.zarr", "new.icechunk"])
def test_calls_that_each_would_create_the_store_all_arrive(source, tmp_path, cluster, name):
    def add(variable):
        source.t2m.rename(variable).to_zarr(tmp_path / name, mode="a", cluster=cluster.location)

    with ThreadPoolExecutor() as threads:
        list(threads.map(add, "abc"))
    xr.testing.assert_equal(gs.open(tmp_path / name), xr.Dataset(dict.fromkeys("abc", DATA.t2m)))
    assert not list(tmp_path.glob(".gridshift*"))


FIRST_EDITS = """
import sys, time, traceback
from concurrent.futures import ThreadPoolExecutor
import gridshift

source, store, cluster = sys.argv[1:]
importers = set()

def note(event, arguments):
    if event == "import" and arguments[0] == "dask.base":
        for _ in range(30):  # Holds up the import, for any other thread to join it.
            for thread, top in sys._current_frames().items():
                for frame, _ in traceback.walk_stack(top):
                    is_import = "importlib" in frame.f_code.co_filename
                    if is_import and frame.f_locals.get("name") == "dask":
                        importers.add(thread)
            time.sleep(0.1)

days = [gridshift.source(source).isel(time=slice(day, day + 1)) for day in range(4)]
sys.addaudithook(note)
with ThreadPoolExecutor() as threads:
    list(threads.map(lambda day: day.to_zarr(store, region="auto", cluster=cluster), days))
assert len(importers) == 1
"""


def test_threads_that_make_the_first_edits_do_not_import_dask_at_once(source, tmp_path, cluster):
    DATA.to_zarr(store := tmp_path / "out.zarr")
    arguments = [tmp_path / "in.zarr", store, cluster.location]
    subprocess.run([sys.executable, "-c", FIRST_EDITS, *arguments], check=True)
