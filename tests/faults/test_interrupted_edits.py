"""Appends and region writes that are killed or held up, and the calls that come after them."""

import contextlib
import os
import subprocess
import sys
import time
from functools import partial

import numpy as np
import psutil
import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import files, gridshift, start, wait_until
from support.data.archives import weather, write
from support.faults import STORES_ERROR, Gate, Proxy, Recorder, completion_of, last_reply
from support.hosted import gone

DATA = weather(12, (3, 4))
CHUNKS = {"t2m": {"chunks": (2, 3, 4)}}
APPEND = "gs.source(source).to_zarr(store, append_dim='time')"
REGION = "gs.source(source).to_zarr(store, region='auto')"
FIRST_MOVE = completion_of("out.zarr/t2m/c/")
LAST_MOVE = completion_of("out.zarr/zarr.json")
IN_PLACE = (
    "(gs.source(store).sel(time=slice('2019-01-04')) + 1)"
    ".to_zarr(store, region='auto', same_units=True)"
)
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


class Bucket:
    """A store in a bucket, and a script that changes it from a source that keeps changing."""

    def __init__(self, s3, tmp_path):
        self.s3, self.source = s3, tmp_path / "latest.zarr"
        self.url = f"{s3.bucket()}/out.zarr"
        self.folder = s3.path(self.url)

    def by_xarray(self, data, **how):
        data.to_zarr(gs.stores.zarr_store(self.url, read_only=False), **how)

    def by_zarr(self):
        return zarr.open_group(gs.stores.zarr_store(self.url, read_only=False))

    def start(self, call, data=None, env=None):
        if data is not None:
            data.to_zarr(self.source, mode="w")
        code = f"import sys, gridshift as gs; source, store = sys.argv[1:]; {call}"
        command = [sys.executable, "-c", code, self.source, self.url]
        return subprocess.Popen(command, env=os.environ | (env or {}))

    def run(self, call, data=None):
        if data is not None:
            data.to_zarr(self.source, mode="w")
        return eval(call, {"gs": gs, "source": self.source, "store": self.url})

    def kill_at(self, request, call, data=None, letting=0, once=lambda: True):
        with (
            Gate(self.s3, request, letting) as gate,
            self.start(call, data, gate.node_env()) as python,
        ):
            try:
                gate.wait_for_sender()
                wait_until(once, "the moment of the kill")
            finally:
                family = [psutil.Process(python.pid)]
                family += family[0].children(recursive=True)
                for process in family:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.kill()
                wait_until(lambda: gone(family), "the killed processes to end")

    def kill_among_markers(self, data):
        """Kills a region write that has masked its first chunk, and not its fourth."""
        first, held = self.folder / "t2m/c/0/0/0", completion_of("out.zarr/t2m/c/3/")
        self.kill_at(held, REGION, data, once=partial(is_marker, first))

    def holds(self, expected):
        xr.testing.assert_equal(xr.open_zarr(self.folder), expected)


@pytest.fixture
def bucket(s3, tmp_path, monkeypatch):
    for variable, value in s3.env.items():
        monkeypatch.setenv(variable, value)
    return Bucket(s3, tmp_path)


def is_marker(file):
    return file.read_bytes().startswith(b"Gridshift")


def days(start, stop, data=DATA):
    return data.isel(time=slice(start, stop))


@pytest.mark.parametrize("data", [DATA, DATA.drop_vars("time")], ids=["labelled", "unlabelled"])
def test_the_append_after_a_killed_one_writes_its_own_steps(bucket, data):
    bucket.by_xarray(days(0, 4, data), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, APPEND, days(4, 8, data))
    bucket.run(APPEND, days(8, 12, data))
    bucket.holds(data)


def test_a_killed_append_without_labels_is_not_made_twice(bucket):
    data = DATA.drop_vars("time")
    bucket.by_xarray(days(0, 4, data), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, APPEND, days(4, 12, data))
    bucket.run(APPEND)
    bucket.holds(data)


def test_a_killed_region_that_is_repeated_takes_a_correction_of_its_source(bucket):
    bucket.run("gs.source(source).to_zarr(store)", DATA)
    bucket.kill_at(FIRST_MOVE, REGION, DATA + 1)
    bucket.run(REGION, DATA + 2)
    bucket.holds(DATA + 2)
    gridshift("verify", bucket.url)


def test_a_killed_correction_in_place_is_applied_once(bucket):
    in_place = "(gs.source(store) + 1).to_zarr(store, mode='a', same_units=True)"
    bucket.by_xarray(DATA, encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, in_place)
    bucket.run(in_place)
    bucket.holds(DATA + 1)


def test_a_killed_sum_of_the_store_and_a_source_is_neither_skipped_nor_doubled(bucket):
    add = "(gs.source(store) + gs.source(source)).to_zarr(store, mode='r+', same_units=True)"
    bucket.by_xarray(DATA, encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, add, DATA)
    with pytest.raises(gs.GridshiftError, match="has now been finished"):
        bucket.run(add)
    bucket.holds(DATA + DATA)


def test_a_call_that_is_killed_as_it_creates_the_store_is_resumed(bucket):
    create = "gs.source(source).to_zarr(store, mode='a')"
    bucket.kill_at(rb"PUT \S*/slots/", create, DATA)
    bucket.run(create)
    bucket.holds(DATA)
    gridshift("verify", bucket.url)


@pytest.mark.parametrize("is_ours", [False, True])
def test_a_killed_append_that_xarray_has_redone_is_given_up(bucket, is_ours):
    if is_ours:
        bucket.run("gs.source(source).chunk(time=2).to_zarr(store)", days(0, 4))
    else:
        bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, APPEND, days(4, 8))
    masked = DATA.copy(deep=True)
    masked.t2m[4:6] = np.nan
    bucket.by_xarray(days(4, 8, masked), append_dim="time")
    bucket.run(APPEND, days(8, 12))
    bucket.holds(masked)


def test_a_running_edit_is_awaited_and_not_aborted(bucket, s3, tmp_path):
    bucket.by_xarray(DATA * 0, encoding=CHUNKS)
    write(DATA, bucket.source, {})
    region = "gs.source(source).isel(time=slice({}, {})).to_zarr(store, region='auto')".format
    with (
        Recorder(s3, rb"\w+ \S*out.zarr/__gridshift") as second_sent,
        Gate(s3, rb"PUT \S*out.zarr/\S*/staging/") as gate,
        bucket.start(region(0, 6), env=gate.node_env()) as first,
    ):
        gate.wait_for_sender()
        with bucket.start(region(6, 12), env=second_sent.node_env()) as second:
            wait_until(lambda: len(second_sent.held) > 3, "the second call's look at the store")
            sent = second_sent.held[:4]
            gate.deliver()
    assert (first.returncode, second.returncode) == (0, 0)
    assert all(request.startswith(b"GET") for request in sent)
    bucket.holds(DATA)
    assert not files(bucket.folder / "__gridshift")


def test_a_job_waits_for_an_append_to_its_source(bucket, s3):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    run = ("run", bucket.url, dest := bucket.source.with_name("max.zarr"), "--reduce=max")
    with (
        Recorder(s3, rb"GET \S*out.zarr/__gridshift/edit ") as looks,
        Gate(s3, FIRST_MOVE) as gate,
        bucket.start(APPEND, days(4, 12), gate.node_env()),
    ):
        gate.wait_for_sender()
        with start(*run, env=looks.node_env()) as job:
            wait_until(lambda: looks.held or job.poll() is not None, "the job's look at the lock")
            gate.deliver()
    if job.returncode:  # It waits for some seconds only, which a busy machine may take.
        assert looks.held
        gridshift(*run)
    xr.testing.assert_equal(gs.open(dest).t2m, DATA.t2m.max("time"))


@pytest.mark.parametrize("command", ["plan", "run"])
def test_the_command_line_finishes_a_killed_append_to_its_source(bucket, command):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, APPEND, days(4, 12))
    dest = [bucket.source.with_name("max.zarr")] * (command == "run")
    request = (command, bucket.url, *dest, "--reduce=max")
    refusal = gridshift(*request, status=2, env={"GRIDSHIFT_PYTHON": "false"})
    assert "gridshift.source" in refusal["error"]
    gridshift(*request)
    bucket.holds(DATA)
    for path in dest:
        xr.testing.assert_equal(gs.open(path).t2m, DATA.t2m.max("time"))


def test_open_says_what_finishes_a_killed_append(bucket):
    bucket.run("gs.source(source).to_zarr(store)", days(0, 4))
    bucket.kill_at(LAST_MOVE, APPEND, days(4, 12))
    with pytest.raises(gs.IncompleteResult, match=r"gridshift\.source"):
        gs.open(bucket.url)
    gs.source(bucket.url)
    xr.testing.assert_equal(gs.open(bucket.url), DATA)


def test_a_claim_that_ends_before_it_is_read_is_a_lost_race(bucket, s3):
    bucket.by_xarray(DATA * 0, encoding=CHUNKS)
    with (
        Gate(s3, completion_of("out.zarr/__gridshift/claim.json")) as gate,
        bucket.start(REGION, DATA, gate.node_env()) as call,
    ):
        gate.wait_for_sender()
        gate.lose(412)
    assert call.returncode == 0
    bucket.holds(DATA)


def test_a_write_that_is_refused_for_a_late_request_never_takes_effect(bucket, s3):
    with (
        Gate(s3, FIRST_MOVE) as gate,
        bucket.start("gs.source(source).to_zarr(store)", DATA, gate.node_env()),
    ):
        gate.wait_for_sender()
        (record,) = bucket.folder.glob("__gridshift/*/upload/*")
        late = record.read_bytes()
        gate.deliver()
    bucket.run(REGION, DATA + 1)
    record.parent.mkdir(exist_ok=True)
    # A record that names no revision, as those of 0.7.0, is never known to be outdated.
    (record := record.with_name(record.name.split(".")[0])).write_bytes(late)
    with pytest.raises(gs.RequestRefused, match="Try again later"):
        bucket.run(REGION, DATA * 0)
    record.unlink()
    gridshift("verify", bucket.url)
    bucket.run(REGION, days(0, 1) + 1)
    bucket.holds(DATA + 1)


def test_a_store_can_be_read_while_an_edit_that_never_committed_is_removed(bucket):
    bucket.by_xarray(DATA, encoding=CHUNKS)
    bucket.kill_at(rb"PUT \S*\.next", REGION, DATA + 1)
    tombstone = completion_of("out.zarr/__gridshift/claim.json")
    bucket.kill_at(tombstone, REGION)
    xr.testing.assert_equal(gs.source(bucket.url).compute(), DATA)


def test_a_write_that_was_never_answered_leaves_an_absent_chunk_absent(bucket):
    bucket.by_xarray(days(0, 8), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, REGION, days(2, 4) + 1)
    (record,) = bucket.folder.glob("__gridshift/*/upload/*")
    unanswered = record.read_bytes()
    bucket.run(REGION)
    (guards := bucket.folder / "__gridshift/guard").mkdir(parents=True, exist_ok=True)
    (guards / record.name).write_bytes(unanswered)
    masked = DATA.copy(deep=True)
    masked.t2m[2:4] = np.nan
    bucket.by_xarray(days(2, 4, masked), region="auto")
    bucket.run(APPEND, days(8, 12))
    bucket.holds(masked)


@pytest.mark.parametrize("end", [8, 12])
def test_a_killed_correction_of_a_selection_is_applied_once_whoever_finishes_it(bucket, end):
    bucket.by_xarray(days(0, 8), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, IN_PLACE)
    if end > 8:
        bucket.run(APPEND, days(8, end))
    bucket.run(IN_PLACE)
    bucket.holds(xr.concat([days(0, 4) + 1, days(4, end)], "time"))


def test_a_killed_refresh_of_a_derived_variable_swallows_no_later_one(bucket):
    refresh = "gs.source(store).t2m.max('time').rename('record').to_zarr(store, mode='a')"
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(LAST_MOVE, refresh)
    bucket.run(APPEND, days(4, 12))
    assert bucket.run(refresh).record.equals(DATA.t2m.max("time"))


@pytest.mark.parametrize(
    ("later", "steps"), [(APPEND, (4, 8)), (REGION, (0, 1))], ids=["append", "region"]
)
def test_a_killed_correction_does_not_pass_for_one_of_later_values(bucket, later, steps):
    clip = "gs.source(store).clip(max=280).to_zarr(store, mode='r+', same_units=True)"
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(LAST_MOVE, clip)
    bucket.run(later, days(*steps))
    with pytest.raises(gs.GridshiftError, match="has been changed since"):
        bucket.run(clip)
    assert bucket.run(clip).t2m.max() == 280


def test_a_correction_that_is_killed_as_it_reports_is_not_repeated_unasked(bucket):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(LAST_MOVE, IN_PLACE, letting=1)
    with pytest.raises(gs.GridshiftError, match="has been applied"):
        bucket.run(IN_PLACE)
    bucket.holds(days(0, 4) + 1)


@pytest.mark.parametrize(
    "call", ["(gs.source(store) + 1).to_zarr(store, mode='r+', same_units=True)", APPEND]
)
def test_a_killed_edit_of_0_7_is_not_repeated_unasked(bucket, call):
    without_marks = (
        "from gridshift.edit import history, write; write.mark = lambda *_: ''; "
        "history.describe = lambda place, own: f'(edit {own} of {history._spans(place)})'; "
    )
    data = DATA.drop_vars("time")
    bucket.by_xarray(days(0, 4, data), encoding=CHUNKS)
    bucket.kill_at(FIRST_MOVE, without_marks + call, days(4, 12, data))
    gs.source(bucket.url)
    with pytest.raises(gs.GridshiftError, match="has been applied"):
        bucket.run(call)
    bucket.holds(data if call == APPEND else days(0, 4, data) + 1)
    assert bucket.run(call).sizes["time"] == (20 if call == APPEND else 4)


def test_a_correction_that_was_given_up_is_not_repeated_unasked(bucket):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(LAST_MOVE, IN_PLACE)
    expected = days(0, 4) + 1
    expected.t2m[0, 0, 0] = bucket.by_zarr()["t2m"][0, 0, 0] = 1
    with pytest.raises(gs.GridshiftError, match="was given up"), pytest.warns(match="given up"):
        bucket.run(IN_PLACE)
    bucket.holds(expected)


@pytest.mark.parametrize(
    "step", [FIRST_MOVE, completion_of("out.zarr/t2m/c/1"), LAST_MOVE], ids=["old", "masked", "new"]
)
def test_a_killed_correction_is_finished_after_an_attribute_was_set(bucket, step):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(step, IN_PLACE)
    store = gs.stores.zarr_store(bucket.url, read_only=False)
    zarr.open_group(store, use_consolidated=False).attrs["title"] = "Checked"
    zarr.consolidate_metadata(store)
    bucket.run(IN_PLACE)
    bucket.holds(days(0, 4) + 1)
    assert xr.open_zarr(bucket.folder).title == "Checked"


def test_a_killed_append_is_seen_in_a_store_that_was_consolidated_since(bucket):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS, zarr_format=2, consolidated=False)
    bucket.kill_at(completion_of("out.zarr/t2m/2"), APPEND, days(4, 12))
    zarr.consolidate_metadata(gs.stores.zarr_store(bucket.url, read_only=False))
    bucket.run(APPEND)
    bucket.holds(DATA)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_killed_region_hides_no_variable_that_xarray_has_added_since(bucket, zarr_format):
    bucket.by_xarray(DATA, encoding=CHUNKS, zarr_format=zarr_format)
    bucket.kill_at(completion_of("out.zarr/t2m/(c/)?1"), REGION, days(2, 4) + 1)
    bucket.by_xarray(first := DATA.isel(time=0, drop=True).rename(t2m="first"), mode="a")
    bucket.run(REGION, days(2, 4))
    bucket.holds(DATA.merge(first))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(("call", "steps"), [(APPEND, (4, 12)), (REGION, (2, 4))], ids=["a", "r"])
def test_a_killed_edit_of_a_result_hides_no_added_variable(bucket, zarr_format, call, steps):
    bucket.run(f"gs.source(source).to_zarr(store, zarr_format={zarr_format})", days(0, 4))
    bucket.kill_at(completion_of("out.zarr/t2m/[c01]"), call, days(*steps) + 1)
    bucket.by_xarray(other := days(0, 4).rename(t2m="other"), mode="a")
    bucket.run(REGION, days(0, 4))
    bucket.holds(days(0, 4).merge(other))


def test_a_variable_that_was_added_before_a_killed_region_leaves_the_result_ours(bucket):
    bucket.run("gs.source(source).to_zarr(store)", days(0, 4))
    bucket.by_zarr().create_array("other", data=np.ones(2), dimension_names=["x"])
    zarr.consolidate_metadata(gs.stores.zarr_store(bucket.url, read_only=False))
    in_place = "(gs.source(store).t2m + 1).to_zarr(store, region='auto', same_units=True)"
    bucket.kill_at(FIRST_MOVE, in_place)
    bucket.run(in_place)
    bucket.holds((days(0, 4) + 1).assign(other=("x", [1, 1])))
    assert (bucket.folder / "__gridshift/claim.json").exists()


@pytest.mark.parametrize("is_ours", [False, True])
def test_a_killed_append_is_not_finished_past_an_unconsolidated_variable(bucket, is_ours):
    if is_ours:
        bucket.run("gs.source(source).to_zarr(store, zarr_format=2)", days(0, 4))
    else:
        bucket.by_xarray(days(0, 4), encoding=CHUNKS, zarr_format=2, consolidated=False)
    bucket.kill_at(completion_of("out.zarr/t2m/[12]"), APPEND, days(4, 12))
    bucket.by_xarray(days(0, 4).rename(t2m="other"), mode="a", consolidated=False)
    bucket.run(REGION, days(0, 4))
    both = DATA.assign(other=DATA.t2m)
    xr.testing.assert_equal(xr.open_zarr(bucket.folder, consolidated=False), days(0, 4, both))
    bucket.run(APPEND, days(4, 12, both))
    xr.testing.assert_equal(xr.open_zarr(bucket.folder, consolidated=is_ours), both)


def test_a_killed_append_is_finished_beside_an_unconsolidated_map(bucket):
    bucket.by_xarray(days(0, 4), encoding=CHUNKS, zarr_format=2, consolidated=False)
    bucket.kill_at(completion_of("out.zarr/t2m/2"), APPEND, days(4, 12))
    first = DATA.isel(time=0, drop=True).rename(t2m="first")
    bucket.by_xarray(first, mode="a", consolidated=False)
    gs.source(bucket.url)
    xr.testing.assert_equal(xr.open_zarr(bucket.folder, consolidated=False), DATA.merge(first))


def test_a_killed_update_hides_no_added_variable(bucket):
    update = "gs.source(source).to_zarr(store, mode='update')"
    bucket.run(update, days(0, 4))
    bucket.kill_at(LAST_MOVE, update, DATA)
    bucket.by_xarray(xr.Dataset({"other": ("x", [1, 2])}), mode="a", consolidated=True)
    with contextlib.suppress(gs.GridshiftError):
        bucket.run(update)
    assert "other" in xr.open_zarr(bucket.folder)


def test_an_append_that_is_given_up_among_its_documents_leaves_a_whole_store(bucket):
    bucket.by_xarray(days(0, 5), encoding=CHUNKS)
    earlier = (document := bucket.folder / "t2m/zarr.json").read_bytes()
    bucket.kill_at(LAST_MOVE, APPEND, days(5, 8))
    document.unlink()
    document.write_bytes(earlier)
    corrected = DATA.copy(deep=True)
    corrected.t2m[4, 0, 0] = bucket.by_zarr()["t2m"][4, 0, 0] = 1
    bucket.run(APPEND, days(8, 12))
    bucket.holds(corrected)


@pytest.mark.parametrize(
    ("is_ours", "key"), [(False, "title"), (True, "title"), (True, "institution")]
)
def test_an_attribute_that_is_set_after_a_killed_append_stays(bucket, is_ours, key):
    if is_ours:
        bucket.run("gs.source(source).to_zarr(store)", days(0, 4))
    else:
        bucket.by_xarray(days(0, 4), encoding=CHUNKS)
    bucket.kill_at(LAST_MOVE, APPEND, days(4, 12))
    bucket.by_zarr().attrs[key] = "Checked"
    bucket.run(REGION, days(0, 1))
    bucket.holds(DATA)
    assert xr.open_zarr(bucket.folder).attrs.get(key) == "Checked"


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_the_attributes_of_an_array_may_change_after_a_killed_append(bucket, zarr_format):
    bucket.run(f"gs.source(source).to_zarr(store, zarr_format={zarr_format})", days(0, 4))
    bucket.by_zarr()["t2m"].attrs["status"] = "draft"
    bucket.kill_at(completion_of("out.zarr/t2m/[c1]"), APPEND, days(4, 12))
    attrs = zarr.open_array(gs.stores.zarr_store(f"{bucket.url}/t2m", read_only=False)).attrs
    attrs["long_name"] = "Checked"
    del attrs["status"]
    bucket.run(APPEND)
    bucket.holds(DATA)
    attrs = zarr.open_array(bucket.folder / "t2m").attrs
    assert (attrs["long_name"], "status" in attrs) == ("Checked", False)
    gridshift("verify", bucket.url)


@pytest.mark.parametrize("before", [DATA, DATA * np.nan], ids=["values", "absent"])
def test_xarray_sees_no_half_of_a_killed_region(bucket, before):
    bucket.by_xarray(before, encoding=CHUNKS)
    bucket.kill_at(completion_of("out.zarr/t2m/c/5/"), REGION, DATA + 1)
    with pytest.raises(RuntimeError, match="decompression"):
        xr.load_dataset(bucket.folder, engine="zarr")
    bucket.run(REGION)
    bucket.holds(DATA + 1)


def test_a_region_that_is_given_up_leaves_no_chunk_unreadable(bucket):
    bucket.by_xarray(DATA, encoding=CHUNKS)
    bucket.kill_at(completion_of("out.zarr/t2m/c/5/"), REGION, DATA + 1)
    bucket.by_xarray(days(0, 2) + 2, region="auto")
    with pytest.warns(match="was given up"):
        bucket.run(REGION, days(10, 12))
    change = (xr.load_dataset(bucket.folder, engine="zarr") - DATA).t2m.mean(["lat", "lon"]).round()
    assert set(change[:2].values) == {2}
    assert set(change[2:].values) <= {0, 1}


@pytest.mark.parametrize("change", ["title", "title and copies", "append"])
@pytest.mark.parametrize("is_ours", [False, True])
def test_a_killed_region_is_whole_if_others_have_left_its_chunks_alone(bucket, is_ours, change):
    if is_ours:
        bucket.run("gs.source(source).chunk(time=2).to_zarr(store)", days(0, 8))
    else:
        bucket.by_xarray(days(0, 8), encoding=CHUNKS)
    bucket.kill_among_markers(days(0, 8) + 1)
    store, end = gs.stores.zarr_store(bucket.url, read_only=False), 8
    if change == "append":
        bucket.by_xarray(days(8, end := 12), append_dim="time")
    else:
        zarr.open_group(store, use_consolidated=False).attrs["title"] = "Checked"
    if change == "title and copies":
        zarr.consolidate_metadata(store)
    gs.source(bucket.url)
    bucket.holds(xr.concat([days(0, 8) + 1, days(8, end)], "time"))
    assert change == "append" or xr.open_zarr(bucket.folder).title == "Checked"


def test_a_killed_region_is_whole_beside_a_chunk_of_another_program(bucket):
    bucket.by_xarray(days(0, 8), encoding=CHUNKS)
    bucket.kill_among_markers(days(0, 8) + 1)
    bucket.by_xarray(days(4, 6) + 2, region="auto")
    with pytest.warns(match="t2m.* at time=0:8.* was given up"):
        gs.source(bucket.url)
    bucket.holds(xr.concat([days(0, 4) + 1, days(4, 6) + 2, days(6, 8) + 1], "time"))


def test_a_killed_region_undoes_no_old_values_that_another_program_has_written_again(bucket):
    bucket.by_xarray(days(0, 8), encoding=CHUNKS)
    bucket.kill_among_markers(days(0, 8) + 1)
    (commit,) = bucket.folder.glob("__gridshift/*/revisions/0.next")
    wait_until(lambda: time.time() > commit.stat().st_mtime + 2, "a later second of the store")
    bucket.by_xarray(later := xr.concat([days(4, 6) + 2, days(6, 8)], "time"), region="auto")
    with pytest.warns(match="was given up"):
        gs.source(bucket.url)
    bucket.holds(xr.concat([days(0, 4) + 1, later], "time"))


def test_a_region_that_is_given_up_leaves_no_coordinate_of_a_result_unreadable(bucket):
    first, revised = (days(0, 4).assign_coords(expver=("time", [own] * 4)) for own in (5, 1))
    bucket.run("gs.source(source).chunk(time=2).to_zarr(store)", first)
    (labels,) = bucket.folder.glob("expver/c*")
    held, is_masked = completion_of("out.zarr/t2m/c/1/"), partial(is_marker, labels)
    bucket.kill_at(held, REGION, revised + 1, once=is_masked)
    bucket.by_zarr().create_array("other", data=np.ones(2), dimension_names=["x"])
    zarr.consolidate_metadata(gs.stores.zarr_store(bucket.url, read_only=False))
    gs.source(bucket.url)
    bucket.holds((revised + 1).assign(other=("x", [1, 1])))


def test_a_reader_who_may_not_write_is_refused_a_half_rewritten_store(bucket, s3, capfd):
    def deny_writes(sent: bytes):
        is_write = sent.startswith((b"PUT", b"POST", b"DELETE"))
        return last_reply(403, STORES_ERROR) if is_write else None

    bucket.by_xarray(DATA, encoding=CHUNKS)
    bucket.kill_at(completion_of("out.zarr/t2m/c/5/"), REGION, DATA + 1)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), deny_writes) as proxy:
        env = s3.env_through(proxy.server_address[1])
        assert bucket.start("gs.source(store).compute()", env=env).wait() == 1
    assert "some chunks are old, and some are new" in capfd.readouterr().err
    xr.testing.assert_equal(gs.source(bucket.url).compute(), DATA + 1)


class Outage(Gate):
    """Holds back every request, or refuses it if `status` is given, from the first that matches."""

    def __init__(self, server, request: bytes, status=None):
        super().__init__(server, request)
        self._status = status

    def _inspect(self, node_index, data):
        if self.held or self._request.match(data):
            self.held.append(data)
            if self._status is None:
                self._decided.wait()
            return last_reply(self._status or 503, STORES_ERROR)
        return None


@pytest.mark.long
@pytest.mark.parametrize(
    ("step", "status"),
    [(FIRST_MOVE, None), (rb"GET \S*/out.zarr/t2m/c/", None), (rb"GET \S*/out.zarr/t2m/c/", 500)],
    ids=["silent at the commit", "silent at a read", "failing at a read"],
)
def test_an_edit_fails_within_three_minutes_on_a_store_that_is_gone(bucket, step, status):
    bucket.by_xarray(DATA, encoding=CHUNKS)
    call = f"import pytest; pytest.raises(gs.StoreFailed, lambda: {REGION})"
    with (
        Outage(bucket.s3, step, status) as outage,
        bucket.start(call, days(3, 6) + 1, outage.node_env()) as python,
    ):
        try:
            wait_until(lambda: outage.held, "the outage")
            assert python.wait(180) == 0
        finally:
            python.kill()
    bucket.run(REGION)
    bucket.holds(xr.concat([days(0, 3), days(3, 6) + 1, days(6, 12)], "time"))
    assert not list(bucket.folder.parent.glob(".gridshift-*/zarr.json"))
