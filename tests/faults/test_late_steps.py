"""A step that writes or removes something touches no later result, however late it runs."""

import contextlib
import copy
import functools
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import xarray as xr

from support import BINARY, files, gridshift, start, tree_hashes, wait_until
from support.data.archives import weather, write
from support.faults import STORES_ERROR, Gate, Held, Proxy, Recorder, completion_of, last_reply

OLD, NEW = ("--by=month", "--reduce=min"), ("--by=month", "--reduce=max")
ONE_YEAR = (*OLD, "--sel=time=2019-01-01..2019-12-31")
NO_REPEATS = {"GRIDSHIFT_NO_REPEATED_REQUESTS": "1"}
EXPECTED = {
    ONE_YEAR: weather().t2m.sel(time="2019").resample(time="MS").min(),
    OLD: weather().t2m.resample(time="MS").min(),
    NEW: weather().t2m.resample(time="MS").max(),
}


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def pool():
    with ThreadPoolExecutor() as threads:
        yield threads


def assert_holds(folder, request):
    assert gridshift("verify", folder)["complete"]
    assert xr.open_zarr(folder).t2m.equals(EXPECTED[request])


@pytest.mark.parametrize("overwrites", [False, True])
def test_a_deleter_that_wakes_removes_nothing_of_the_next_result(
    cluster, source, tmp_path, overwrites
):
    cluster.run(source, dest := tmp_path / "out.zarr", *OLD)
    strace = ["strace", "-f", f"-o{tmp_path}/calls", "-P", dest / "t2m/c/0/0"]
    strace.append("--inject=unlinkat,?renameat,renameat2:signal=STOP:when=1")
    with subprocess.Popen([*strace, BINARY, "delete", dest], start_new_session=True) as sleeper:
        try:
            wait_until(lambda: not (dest / "t2m/c/0/0/0").exists(), "the first chunk to go")
            if not overwrites:
                gridshift("delete", dest)
            cluster.run(source, dest, *NEW, *["--overwrite"] * overwrites)
            assert sleeper.poll() is None
        finally:
            wait_until(
                lambda: os.killpg(sleeper.pid, signal.SIGCONT) or sleeper.poll() is not None,
                "the deleter to end",
            )
    assert_holds(dest, NEW)


@contextlib.contextmanager
def late_delete(store, url, request: bytes, pool, status=0):
    """Holds a deleter's `request` until the block ends. A second deleter has finished before it."""
    with Gate(store, request) as gate:
        sleeper = pool.submit(gridshift, "delete", url, env=gate.node_env(), status=status)
        gate.wait_for_sender()
        gridshift("delete", url, env=store.env)
        yield sleeper
        gate.deliver()
        sleeper.result()


def test_a_late_tombstone_does_not_replace_the_next_claim(s3, source, pool):
    url = f"{s3.bucket()}/out.zarr"
    gridshift("run", source, url, *OLD, env=s3.env)
    with late_delete(s3, url, rb"PUT \S*/claim.json", pool, status=None):
        gridshift("run", source, url, *NEW, env=s3.env)
    assert_holds(s3.path(url), NEW)


@pytest.mark.parametrize(
    "held",
    [rb"POST \S*/t2m/c/\S*uploads", rb"POST \S*/t2m/c/\S*uploadId", rb"DELETE \S*/t2m/c/"],
    ids=["before its marker", "its marker", "its delete"],
)
def test_a_deleter_that_wakes_on_s3_spares_a_rerun_with_the_same_bytes(s3, source, pool, held):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with late_delete(s3, url, held, pool, status=None):
        gridshift("run", source, url, *OLD, env=s3.env)
    assert_holds(s3.path(url), OLD)


def test_a_delete_that_is_repeated_to_the_next_coordinator_spares_the_next_result(
    s3, source, new_cluster
):
    url, cluster = f"{s3.bucket()}/out.zarr", new_cluster(0, env=s3.env)
    gridshift("run", source, url, *OLD, env=s3.env)
    with Gate(s3, rb"PUT \S*/claim.json") as gate:
        cluster.add(env=gate.node_env())
        command = [BINARY, "delete", url, "--cluster", cluster.location]
        with subprocess.Popen(command, env=os.environ | s3.env) as sleeper:
            try:
                gate.wait_for_sender()
                sleeper.send_signal(signal.SIGSTOP)
                cluster.kill()
                cluster.add()
                cluster.run(source, url, *NEW, "--overwrite")
            finally:
                sleeper.send_signal(signal.SIGCONT)
    assert_holds(s3.path(url), NEW)
    assert sleeper.returncode == 2


def test_a_deleting_coordinator_that_wakes_deposed_spares_the_next_result(
    s3, source, new_cluster, pool
):
    url, cluster = f"{s3.bucket()}/out.zarr", new_cluster(0, env=s3.env)
    gridshift("run", source, url, *OLD, env=s3.env)
    with Gate(s3, rb"DELETE \S*/t2m/c/[\d/]+ ") as gate:  # The abort of an upload has a query.
        (sleeper,) = cluster.add(env=gate.node_env())
        deleting = pool.submit(gridshift, "delete", url, "--cluster", cluster.location, env=s3.env)
        gate.wait_for_sender()
        sleeper.send_signal(signal.SIGSTOP)
        cluster.launch()
        deleting.result()
        sleeper.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.events("coordinator_stepped_down"), "it to step down")
        cluster.run(source, url, *OLD)
        assert gate.replay() == {412}
    assert_holds(s3.path(url), OLD)


@pytest.fixture(params=["s3", "azure", "azure with a SAS token", "gcs"])
def store(request):
    """Each kind of bucket."""
    server = request.getfixturevalue(request.param.split()[0].replace("gcs", "writable_gcs"))
    if "SAS" in request.param:
        server = copy.copy(server)
        server.env = {name: value for name, value in server.env.items() if "KEY" not in name}
        server.env["AZURE_STORAGE_SAS_TOKEN"] = server.signature("rwdlc")
        server.env |= NO_REPEATS  # Azurite refuses its copies.
    return server


def copy_of(store, url, tmp_path):
    return store.download(url, Path(tempfile.mkdtemp(dir=tmp_path)))


def test_the_same_command_finishes_a_delete_that_was_killed(store, source, tmp_path):
    gridshift("run", source, url := f"{store.bucket()}/out.zarr", *OLD, env=store.env)
    with Gate(store, rb"DELETE \S*t2m(/|%2F)c") as gate:
        gate.kill_sender("delete", url)
        assert not gridshift("delete", url, env=store.env)["other_files_kept"]
        assert not files(copy_of(store, url, tmp_path))
        gridshift("run", source, url, *OLD, env=store.env)
        # The requests are still valid, and the rerun has written the same bytes.
        assert gate.replay() == {412}
    assert_holds(copy_of(store, url, tmp_path), OLD)


@pytest.mark.parametrize(
    ("name", "then"),
    [
        ("out.zarr", OLD),
        ("out.zarr", (*NEW, "--update")),
        ("out.icechunk", (*NEW, "--overwrite")),
        ("out.zarr", "an edit"),
        ("out.icechunk", "an edit"),
    ],
    ids=["resume", "update", "overwrite", "edit", "edit of a repository"],
)
def test_the_tombstone_of_a_killed_deletion_spares_a_later_write(s3, source, name, then):
    gridshift("run", source, url := f"{s3.bucket()}/{name}", *OLD, env=s3.env)
    with Gate(s3, completion_of(r"/claim\.json")) as gate:
        gate.kill_sender("delete", url)
        if then == "an edit":
            highest = f"gridshift.source('{source}').t2m.resample(time='MS').max().rename('top')"
            edit = f"import gridshift; {highest}.to_zarr('{url}', mode='a')"
            subprocess.run([sys.executable, "-c", edit], env=os.environ | s3.env, check=True)
        else:
            gridshift("run", source, url, *then, env=s3.env)
        gate.replay()
    assert gridshift("verify", url, env=s3.env)["complete"]


COMPLETION = completion_of(r"/out(\.|%2E)zarr/t2m\w*/c/")


@pytest.mark.parametrize("then", ["deletes", "reruns", "overwrites", "resumes and overwrites"])
def test_a_killed_publisher_closes_no_dest_and_its_requests_write_nothing(
    store, source, tmp_path, then
):
    run = ("run", source, url := f"{store.bucket()}/out.zarr")
    with Gate(store, COMPLETION) as gate:
        gate.kill_sender(*run, *ONE_YEAR)
        if "resumes" in then:
            gridshift(*run, *ONE_YEAR, env=store.env)
            assert_holds(copy_of(store, url, tmp_path), ONE_YEAR)
        if "overwrites" not in then:
            gridshift("delete", url, env=store.env)
        if then != "deletes":
            gridshift(*run, *NEW, *["--overwrite"] * ("overwrites" in then), env=store.env)
        before = tree_hashes(copy_of(store, url, tmp_path))
        gate.replay()
    found = copy_of(store, url, tmp_path)
    assert tree_hashes(found) == before
    if then == "deletes":
        assert not files(found)
    else:
        assert_holds(found, NEW)


def test_a_late_publisher_puts_no_chunk_into_an_unfinished_result(store, source, tmp_path, pool):
    run = ("run", source, url := f"{store.bucket()}/out.zarr")
    with Gate(store, COMPLETION) as old, Gate(store, COMPLETION) as new:
        sleeper = pool.submit(gridshift, *run, *OLD, env=old.node_env(), status=1)
        old.wait_for_sender()
        gridshift("delete", url, env=store.env)
        running = pool.submit(gridshift, *run, *NEW, env=new.node_env())
        new.wait_for_sender()
        old.deliver()
        sleeper.result()
        assert not files(copy_of(store, url, tmp_path) / "t2m/c")
        new.deliver()
        running.result()
    assert_holds(copy_of(store, url, tmp_path), NEW)


@pytest.mark.parametrize("results", [1, 2], ids=["the next result", "the one after it"])
@pytest.mark.parametrize("is_doubled", [False, True], ids=["killed", "doubled"])
def test_a_write_that_stalls_inside_gcs_reaches_no_later_result(
    writable_gcs, source, tmp_path, pool, results, is_doubled
):
    store = writable_gcs
    run = ("run", source, url := f"{store.bucket()}/out.zarr")
    with Gate(store, COMPLETION) as old:
        if is_doubled:
            running = pool.submit(gridshift, *run, *OLD, env=old.node_env())
            old.wait_for_sender()
        else:
            old.kill_sender(*run, *OLD)
        with store.stalling() as finish_writes:
            assert old.replay() == {503}
        if is_doubled:
            old.deliver()
            running.result()
    for _ in range(results - 1):
        gridshift(*run, *NEW, "--overwrite", env=store.env)
    gridshift("delete", url, env=store.env)
    with Gate(store, COMPLETION) as new:
        running = pool.submit(gridshift, *run, *NEW, env=new.node_env())
        new.wait_for_sender()
        statuses = finish_writes()
        assert xr.open_zarr(copy_of(store, url, tmp_path)).t2m.isnull().all()
        assert statuses == {404}
        new.deliver()
        running.result()
    assert_holds(copy_of(store, url, tmp_path), NEW)


def test_a_gcs_endpoint_that_cannot_move_an_object_is_named(writable_gcs, source):
    def inspect(data: bytes) -> bytes | None:
        return last_reply(404) if re.match(rb"POST \S*/moveTo/", data) else None

    with Proxy(("127.0.0.1", 0), writable_gcs.server_address, inspect) as proxy:
        env = writable_gcs.env_through(proxy.server_address[1])
        run = gridshift("run", source, f"{writable_gcs.bucket()}/out", *OLD, env=env, status=None)
        doctor = ("doctor", f"--dest={writable_gcs.bucket()}", "--scratch-budget=16MiB")
        assert "objects.move" in str(gridshift(*doctor, env=env, status=1)["checks"])
    assert "objects.move" in run["error"]
    gridshift(*doctor, env=writable_gcs.env)


def uploaded_part(s3, url, gate):
    """The file that the server reads for the completion that `gate` holds."""
    upload = re.search(rb"uploadId=([\w-]+)", gate.held[0])[1].decode()
    (part,) = s3.path(url).parent.glob(f".sgwtmp/multipart/*/{upload}/1")
    return part


@contextlib.contextmanager
def stalled_completion(s3, url, pool, run, is_doubled=False, letting=0):
    """The server stalls inside `run`'s first write of a chunk, until the block ends.

    The request comes again, and `run` has ended before the block.
    """
    with Gate(s3, completion_of(r"/out\.zarr/t2m/c/0/0/0"), letting) as gate:
        running = pool.submit(run, env=gate.node_env())
        gate.wait_for_sender()
        with Held(uploaded_part(s3, url, gate)) as held:
            stalled = pool.submit(gate.replay)
            held.wait_for_reader()
            (gate.deliver if is_doubled else gate.lose)()
            running.result()
            yield stalled
        stalled.result()


def test_an_edit_of_another_programs_store_is_not_undone_under_a_stalled_write(s3, source, pool):
    s3.upload(source, url := f"{s3.bucket()}/out.zarr")

    def add(number: int, env: dict[str, str]) -> subprocess.CompletedProcess:
        first = f"gridshift.source('{source}')[['t2m']].isel(time=slice(73))"
        how = "region={'time': slice(0, 73)}, same_units=True"
        edit = f"({first} + {number}).to_zarr('{url}', {how})"
        command = [sys.executable, "-c", f"import gridshift; {edit}"]
        return subprocess.run(command, env=os.environ | env, capture_output=True, text=True)

    add(1, s3.env).check_returncode()
    with stalled_completion(s3, url, pool, lambda env: add(2, env).check_returncode()) as stalled:
        assert "earlier bytes" in add(1, s3.env).stderr
        add(3, s3.env).check_returncode()
    assert stalled.result() == {412}
    assert xr.open_zarr(s3.path(url), consolidated=False).t2m[:73].equals(weather().t2m[:73] + 3)


@pytest.mark.parametrize("is_doubled", [False, True])
def test_a_marker_that_stalls_inside_s3_spares_later_results(s3, source, pool, is_doubled):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    delete = functools.partial(gridshift, "delete", url)
    with stalled_completion(s3, url, pool, delete, is_doubled) as stalled:
        refused = gridshift("run", source, url, *OLD, env=s3.env, status=1)
        assert "earlier bytes of t2m/c/0/0/0" in refused["error"]
        gridshift("run", source, url, *NEW, "--overwrite", env=s3.env)
    assert stalled.result() == {412}
    assert_holds(s3.path(url), NEW)


def test_the_marker_of_a_killed_deletion_spares_later_results(s3, source, pool):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with Gate(s3, completion_of(r"/out\.zarr/t2m/c/0/0/0")) as gate:
        gate.kill_sender("delete", url)
        with Held(uploaded_part(s3, url, gate)) as held:
            stalled = pool.submit(gate.replay)
            held.wait_for_reader()
            gridshift("delete", url, env=s3.env)
            refused = gridshift("run", source, url, *OLD, env=s3.env, status=1)
        assert stalled.result() == {412}
    assert "earlier bytes of t2m/c/0/0/0" in refused["error"]
    gridshift("delete", url, "--force", env=s3.env)
    gridshift("run", source, url, *OLD, env=s3.env)
    assert_holds(s3.path(url), OLD)


@pytest.mark.parametrize("is_seen_open", [False, True])
def test_the_stalled_marker_of_a_second_deleter_spares_later_results(
    s3, source, pool, is_seen_open
):
    """The other deleter has looked at the key before the marker was begun, or before it stalled."""
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    key = r"/out\.zarr/t2m/c/0/0/0"
    step = rb"DELETE \S*%b\?uploadId" if is_seen_open else rb"POST \S*%b\?uploads"
    with Gate(s3, step % key.encode()) as other, Gate(s3, completion_of(key)) as stalling:
        if is_seen_open:
            stalling.kill_sender("delete", url)
        deleting = pool.submit(gridshift, "delete", url, env=other.node_env())
        other.wait_for_sender()
        if not is_seen_open:
            stalling.kill_sender("delete", url)
        with Held(uploaded_part(s3, url, stalling)) as held:
            stalled = pool.submit(stalling.replay)
            held.wait_for_reader()
            other.deliver()
            deleting.result()
            refused = gridshift("run", source, url, *OLD, env=s3.env, status=1)
        stalled.result()
    assert "earlier bytes" in refused["error"]
    guards = files(s3.path(url) / "__gridshift/guard")
    assert any(b'"t2m/c/0/0/0"' in guard.read_bytes() for guard in guards)


def test_a_marker_that_stalls_for_over_15_minutes_spares_later_results(s3, source, pool):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with stalled_completion(s3, url, pool, functools.partial(gridshift, "delete", url)):
        for guard in files(s3.path(url) / "__gridshift/guard"):
            os.utime(guard, (1, 1))
        rerun = gridshift("run", source, url, *OLD, env=s3.env, status=None)
    assert rerun["state"] != "committed" or gridshift("verify", url, env=s3.env)


def test_a_marker_that_stalls_as_a_second_deleter_is_killed_spares_later_results(s3, source, pool):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    key = r"/out\.zarr/t2m/c/0/0/0"
    abort = rb"DELETE \S*%b\?uploadId" % key.encode()
    with Gate(s3, abort) as other, Gate(s3, completion_of(key)) as stalling:
        stalling.kill_sender("delete", url)
        other.kill_sender("delete", url)
        with Held(uploaded_part(s3, url, stalling)) as held:
            stalled = pool.submit(stalling.replay)
            held.wait_for_reader()
            gridshift("delete", url, env=s3.env)
            rerun = gridshift("run", source, url, *OLD, env=s3.env, status=None)
        stalled.result()
    assert rerun["state"] != "committed" or gridshift("verify", url, env=s3.env)


def test_a_marker_stalls_whose_repeat_by_a_gateway_is_refused(s3, source, pool):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with Gate(s3, completion_of(r"/out\.zarr/t2m/c/0/0/0")) as gate:
        deleting = pool.submit(gridshift, "delete", url, env=gate.node_env())
        gate.wait_for_sender()
        with Held(uploaded_part(s3, url, gate)) as held:
            stalled = pool.submit(gate.replay)
            held.wait_for_reader()
            gate.lose(404, b"<Error><Code>NoSuchUpload</Code></Error>")
            deleting.result()
            refused = gridshift("run", source, url, *OLD, env=s3.env, status=1)
        stalled.result()
    assert "earlier bytes of t2m/c/0/0/0" in refused["error"]


@pytest.mark.parametrize("sender", ["a gateway", "the node"])
@pytest.mark.parametrize("flags", [(), ("--update",), ("--overwrite",)], ids=str)
def test_a_completion_that_s3_confirms_while_it_stalls_leaves_no_old_chunk(
    s3, source, pool, flags, sender
):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr")
    if flags:
        gridshift(*run, *OLD, env=s3.env)
    job = functools.partial(gridshift, *run, *NEW, *flags)
    markers = len(flags)  # An update or an overwrite writes one before the chunk.
    with stalled_completion(s3, url, pool, job, sender == "a gateway", markers) as stalled:
        assert_holds(s3.path(url), NEW)
    assert stalled.result() == {412}
    assert_holds(s3.path(url), NEW)
    gridshift("delete", url, env=s3.env)
    assert not files(s3.path(url))


def test_a_gateway_that_repeats_requests_after_their_answers_harms_no_result(
    store, source, tmp_path
):
    run = ("run", source, url := f"{store.bucket()}/out.zarr", *OLD)
    with Recorder(store, rb"DELETE |" + COMPLETION) as gateway:
        gridshift(*run, env=gateway.node_env())
        gridshift("delete", url, env=gateway.node_env())
    assert len(gateway.held) > 10
    gateway.replay()
    assert not files(copy_of(store, url, tmp_path))
    gridshift(*run, env=store.env)
    gateway.replay()
    assert_holds(copy_of(store, url, tmp_path), OLD)


def test_a_deleter_that_wakes_on_azure_spares_what_a_user_has_written_since(azure, source, pool):
    gridshift("run", source, url := f"{(bucket := azure.bucket())}/out.zarr", *OLD, env=azure.env)
    with late_delete(azure, url, rb"GET \S*/out.zarr/zarr.json\S*blocklist", pool) as sleeper:
        for key in (own := ["t2m/zarr.json", "zarr.json"]):
            azure.put(bucket.removeprefix("az://"), f"out.zarr/{key}", b"{}")
    assert sleeper.result()["other_files_kept"]
    assert azure.keys(url) == own


def write_while_a_delete_is_late(s3, source, pool, edit) -> bool:
    """Whether the root's document stays, if a user writes it again once it has been deleted."""
    gridshift("run", source, url := f"{(bucket := s3.bucket())}/out.zarr", *OLD, env=s3.env)
    own = edit((root := s3.path(url) / "zarr.json").read_bytes())
    with late_delete(s3, url, rb"DELETE \S*/out.zarr/zarr.json", pool):
        s3.client().put_object(Bucket=bucket[len("s3://") :], Key="out.zarr/zarr.json", Body=own)
    return root.read_bytes() == own


def test_a_late_delete_on_s3_spares_what_a_user_has_written_since(s3, source, pool):
    assert write_while_a_delete_is_late(s3, source, pool, lambda _: b"{}")


def test_a_late_delete_on_s3_spares_a_file_that_a_user_has_restored(s3, source, pool):
    assert write_while_a_delete_is_late(s3, source, pool, lambda document: document)


def delete_where_conditions_are_ignored(azure, source, setting) -> tuple[str, list[bytes]]:
    """Returns the DEST, and the keys of the conditional deletes."""
    gridshift("run", source, url := f"{azure.bucket()}/out.zarr", *OLD, env=azure.env)
    conditional = []

    def inspect(data: bytes) -> bytes | None:
        if deleted := re.match(rb"(?is)DELETE (\S*).*if-match", data):
            conditional.append(deleted[1])
            return b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"

    with Proxy(("127.0.0.1", 0), (azure.host, azure.port), inspect) as proxy:
        gridshift("delete", url, env=azure.env_through(proxy.server_address[1]) | setting)
    return url, conditional


@pytest.mark.xfail(reason="no late delete could be stopped there", raises=AssertionError)
def test_a_store_that_ignores_a_deletes_condition_takes_a_new_result(azure, source):
    url, _ = delete_where_conditions_are_ignored(azure, source, {})
    gridshift("run", source, url, *NEW, env=azure.env)


@pytest.mark.parametrize("setting", [{}, NO_REPEATS], ids=["default", "no repeats"])
def test_a_store_that_ignores_a_deletes_condition_is_sent_none(azure, source, setting):
    url, conditional = delete_where_conditions_are_ignored(azure, source, setting)
    assert {b"/probe-" in key for key in conditional} == {True}
    if not setting:
        assert "is closed" in gridshift("run", source, url, *NEW, env=azure.env, status=2)["error"]
        gridshift("delete", "--force", url, env=azure.env)
    assert not azure.keys(url)


def test_a_late_tombstone_neither_closes_dest_on_azure_nor_harms_it(azure, source, pool, tmp_path):
    gridshift("run", source, url := f"{azure.bucket()}/out.zarr", *OLD, env=azure.env)
    with late_delete(azure, url, rb"PUT \S*/claim.json", pool, status=None):
        gridshift("run", source, url, *NEW, env=azure.env)
    assert_holds(azure.download(url, tmp_path / "copy"), NEW)


def test_a_late_upload_to_azure_replaces_no_chunk(azure, source, pool, tmp_path):
    url = f"{azure.bucket()}/out.zarr"
    with Gate(azure, rb"PUT \S*/out.zarr/t2m/c/") as gate:
        sleeper = pool.submit(gridshift, "run", source, url, *OLD, env=gate.node_env(), status=None)
        gate.wait_for_sender()
        gridshift("run", source, url, *NEW, "--overwrite", env=azure.env)
        gate.deliver()
        sleeper.result()
    assert_holds(azure.download(url, tmp_path / "copy"), NEW)


CHUNK_COPY = rb"PUT \S*/out.zarr/t2m\w*/c/.*x-amz-copy-source"


@contextlib.contextmanager
def answering_once(s3, request: bytes, *reply):
    """The environment of a process whose first such `request` gets this answer."""
    replies = [last_reply(*reply)]

    def inspect(data: bytes) -> bytes | None:
        with contextlib.suppress(IndexError):
            return replies.pop() if re.match(b"(?is)" + request, data) else None

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        yield s3.env_through(proxy.server_address[1])
    assert not replies


@pytest.mark.parametrize("failed", [CHUNK_COPY, COMPLETION], ids=["copy", "completion"])
@pytest.mark.parametrize(
    "reply",
    [
        (503, STORES_ERROR),
        (500, STORES_ERROR),
        (200, STORES_ERROR),
        (200, b" ", 100),
        (503,),
        (504,),
    ],
    ids=["503", "500", "an error after 200", "nothing after 200", "a gateway's 503", "504"],
)
def test_a_failed_request_of_a_publisher_is_repeated_and_closes_no_dest(s3, source, failed, reply):
    with answering_once(s3, failed, *reply) as env:
        gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=env)
    assert_holds(s3.path(url), OLD)
    gridshift("delete", url, env=s3.env)
    assert not files(s3.path(url))


def test_a_delete_that_finds_one_of_many_keys_gone_closes_no_dest(s3, source):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    error = b"<Error><Code>NoSuchKey</Code>%s<Message>Gone</Message></Error>"
    replies = [b"<DeleteResult>%s</DeleteResult>" % error]

    def inspect(data: bytes) -> bytes | None:
        key = re.search(rb"<Key>[^<]*/slots/[^<]*</Key>", data)
        return last_reply(200, replies.pop() % key[0]) if key and replies else None

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), inspect) as proxy:
        deletion = gridshift("delete", url, env=s3.env_through(proxy.server_address[1]))
    assert "is closed" not in deletion.stderr


@pytest.mark.parametrize(
    "reply",
    [(500, b""), (503, b"reset"), (504, b""), (500, STORES_ERROR), (503, STORES_ERROR)],
    ids=["500", "503", "504", "500 in the store's words", "503 in the store's words"],
)
def test_a_delete_that_outlasts_a_gateways_error_spares_the_next_result(s3, source, pool, reply):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with Gate(s3, rb"DELETE \S*/t2m/c/") as gate:
        deleting = pool.submit(gridshift, "delete", url, env=gate.node_env())
        gate.wait_for_sender()
        gate.lose(*reply)
        deleting.result()
        assert not files(s3.path(url))
        gridshift("run", source, url, *OLD, env=s3.env)
        gate.replay()
    assert_holds(s3.path(url), OLD)


@pytest.mark.parametrize("probe", [rb"DELETE .*if-match", rb"POST .*if-match"])
def test_a_store_that_does_not_implement_if_match_deletes_a_result(s3, source, probe):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with answering_once(s3, probe, 501) as env:
        gridshift("delete", url, env=env | NO_REPEATS)
    assert not files(s3.path(url))


class ByName(Gate):
    """A gate in front of a store that has no conditional deletes."""

    def _inspect(self, node_index: int, data: bytes) -> bytes | None:
        if re.match(rb"(?is)DELETE .*if-match", data):
            return last_reply(501)
        return super()._inspect(node_index, data)


def test_no_key_is_used_again_where_a_delete_by_name_may_be_repeated(s3, source):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr")
    with ByName(s3, rb"NOTHING") as gate:
        env = gate.node_env()
        gridshift(*run, *ONE_YEAR, "--overwrite", env=env)
        gridshift(*run, *OLD, "--update", env=env)
        for flag in ("--overwrite", "--update"):
            refused = gridshift(*run, "--reduce=max", flag, env=env, status=None)
            assert "GRIDSHIFT_NO_REPEATED_REQUESTS" in refused["error"]
            assert xr.open_zarr(s3.path(url)).t2m.equals(EXPECTED[OLD])
        gridshift(*run, *NEW, "--overwrite", env=env | NO_REPEATS)
        assert "is closed" in gridshift("delete", url, env=env).stderr
        assert "is closed" in gridshift(*run, *OLD, env=env, status=2)["error"]


def test_a_store_that_deletes_by_name_is_closed_while_a_delete_is_on_its_way(s3, source, pool):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with ByName(s3, rb"DELETE \S*/t2m/c/") as gate:
        sleeper = pool.submit(gridshift, "delete", url, env=gate.node_env() | NO_REPEATS)
        gate.wait_for_sender()
        gridshift("delete", url, env=s3.env)
        assert "is closed" in gridshift("run", source, url, *NEW, env=s3.env, status=2)["error"]
        gate.deliver()
        sleeper.result()
    gridshift("run", source, url, *NEW, env=s3.env)
    assert_holds(s3.path(url), NEW)


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "failed"])
def test_a_delete_by_name_that_may_still_arrive_leaves_dest_closed(s3, source, pool, is_killed):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    with ByName(s3, rb"DELETE \S*/t2m/c/") as gate:
        if is_killed:
            gate.kill_sender("delete", url)
        else:
            deleting = pool.submit(gridshift, "delete", url, env=gate.node_env() | NO_REPEATS)
            gate.wait_for_sender()
            gate.lose()
            deleting.result()
    assert "is closed" in gridshift("delete", url, env=s3.env).stderr
    assert "is closed" not in gridshift("delete", "--force", url, env=s3.env).stderr
    gridshift("run", source, url, *NEW, env=s3.env)


def test_a_coordinator_that_is_stopped_while_it_publishes_closes_no_dest(s3, new_cluster, tmp_path):
    source = write(weather(8).fillna(0).astype("i2"), tmp_path / "in", {"time": 8})
    with Gate(s3, rb"PUT \S*/out.zarr/t2m/zarr.json") as gate:  # It is withheld until the end.
        nodes = new_cluster(1, env=gate.node_env())
        nodes.submit(source, url := f"{s3.bucket()}/out.zarr", "--chunks=time=4")
        gate.wait_for_sender()
        (node,) = nodes.nodes
        node.terminate()
        node.wait()
        gridshift("run", source, url, "--reduce=max", "--overwrite", env=s3.env)


def test_an_overwrite_passes_over_a_hidden_folder_that_is_closed(s3, source):
    bucket = s3.bucket()
    gridshift("run", source, hidden := f"{bucket}/.out.zarr.gridshift-new", *OLD, env=s3.env)
    with ByName(s3, rb"DELETE \S*/t2m/c/") as gate:
        gate.kill_sender("delete", hidden)
    outcome = gridshift("run", source, url := f"{bucket}/out.zarr", *NEW, "--overwrite", env=s3.env)
    assert any("--force" in warning for warning in outcome["warnings"])
    assert_holds(s3.path(url), NEW)


def test_an_overwrite_puts_no_other_result_in_place_than_its_own(s3, source, pool):
    bucket = s3.bucket()
    url, hidden = f"{bucket}/out.zarr", f"{bucket}/.out.zarr.gridshift-new"
    gridshift("run", source, url, *OLD, env=s3.env)
    with Gate(s3, rb"GET \S*prefix=out.zarr%2F[& ]", letting=1) as gate:
        run = ("run", source, url, *NEW, "--overwrite")
        sleeper = pool.submit(gridshift, *run, env=gate.node_env(), status=1)
        gate.wait_for_sender()
        assert_holds(s3.path(hidden), NEW)
        shutil.rmtree(s3.path(hidden))
        gridshift("run", source, hidden, "--reduce=mean", env=s3.env)
        gate.deliver()
        assert "another overwrite" in sleeper.result()["error"]
    assert_holds(s3.path(url), OLD)


def test_a_cancel_leaves_no_dest_on_azure_closed(azure, new_cluster, source, pool):
    url = f"{azure.bucket()}/out.zarr"
    with Gate(azure, COMPLETION) as gate:
        nodes = new_cluster(1, env=gate.node_env())
        job = nodes.submit(source, url, "--reduce=max")
        gate.wait_for_sender()
        cancelling = pool.submit(gridshift, "cancel", nodes.location, job, status=None)
        wait_until(lambda: any(".closed" in key for key in azure.keys(url)), "the fence")
        gate.deliver()
        cancelling.result()
    gridshift("delete", url, env=azure.env)
    gridshift("run", source, url, *NEW, env=azure.env)


def kill_a_publisher(azure, new_cluster, pool, source, url, *flags):
    """Runs a job whose node is killed in the middle of an upload, and is then replaced."""
    with Gate(azure, rb"PUT \S*/t2m/c/") as gate:
        nodes = new_cluster(1, env=gate.node_env())
        run = ("run", source, url, *OLD, *flags, f"--cluster={nodes.location}")
        running = pool.submit(gridshift, *run, env=azure.env)
        gate.wait_for_sender()
        nodes.kill()
        gate.deliver()
        nodes.add(1, env=azure.env)
        running.result()


def test_overwrites_on_azure_survive_a_killed_node(azure, new_cluster, source, pool, tmp_path):
    url = f"{azure.bucket()}/out.zarr"
    kill_a_publisher(azure, new_cluster, pool, source, url, "--overwrite")
    assert_holds(azure.download(url, tmp_path / "old"), OLD)
    warnings = gridshift("run", source, url, *NEW, "--overwrite", env=azure.env)["warnings"]
    assert not any("--force" in warning for warning in warnings)
    assert_holds(azure.download(url, tmp_path / "new"), NEW)


def test_a_result_on_azure_is_deleted_after_a_node_was_killed(azure, new_cluster, source, pool):
    kill_a_publisher(azure, new_cluster, pool, source, url := f"{azure.bucket()}/out.zarr")
    gridshift("delete", url, env=azure.env)
    assert not azure.keys(url)


@pytest.mark.xfail(reason="nobody sweeps after the job's end", raises=AssertionError)
def test_a_write_that_arrives_after_its_job_leaves_no_file(s3, source):
    url = f"{s3.bucket()}/out.zarr"

    def staged():
        return [file for file in files(s3.path(url)) if "staging" in file.parts]

    with Gate(s3, rb"PUT \S*/intent") as gate:
        with start("run", source, url, "--reduce=max", env=gate.node_env()) as killed:
            gate.wait_for_sender()
            os.killpg(killed.pid, signal.SIGKILL)
        gridshift("run", source, url, "--reduce=max", env=s3.env)
        gate.deliver()
        wait_until(staged, "the late write")
    assert not staged()
