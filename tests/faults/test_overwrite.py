"""`--overwrite` leaves the old result or the new one, and deletes nothing but a result."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

import gridshift as package
from support import BINARY, files, gridshift, start, tree_hashes, wait_until
from support.data.archives import chunk_path, weather, write
from support.faults import Gate, Held

OLD, NEW = ("--by=year", "--reduce=min"), ("--by=month", "--reduce=max")
EXPECTED = {
    OLD: weather().t2m.resample(time="YS").min(),
    NEW: weather().t2m.resample(time="MS").max(),
}
WITHOUT_EXCHANGE = "--inject=renameat2:error=EINVAL"


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def dest(tmp_path, source, cluster):
    """The old result, alone in its folder."""
    cluster.run(source, tmp_path / "results/out.zarr", *OLD)
    return tmp_path / "results/out.zarr"


def held_request(dest):
    """The request whose whole result is at `dest`."""
    assert gridshift("verify", dest)["complete"]
    found = xr.open_zarr(dest).t2m
    (request,) = (request for request, expected in EXPECTED.items() if found.equals(expected))
    return request


def assert_is_replaced(dest):
    assert held_request(dest) == NEW
    assert os.listdir(dest.parent) == [dest.name]


def test_a_result_is_replaced_only_on_request(cluster, source, dest):
    assert "--overwrite" in cluster.run(source, dest, *NEW, status=2)["error"]
    dest.chmod(0o700)
    assert cluster.run(source, dest, *NEW, "--overwrite")["dest"] == str(dest)
    assert dest.stat().st_mode & 0o777 == 0o700
    assert_is_replaced(dest)


@pytest.mark.long
@pytest.mark.parametrize("can_exchange", [True, False])
def test_a_kill_at_any_rename_or_removal_leaves_a_whole_result(cluster, source, dest, can_exchange):
    if not shutil.which("strace"):
        pytest.skip("strace is not installed: run `make strace` as root")
    command = [BINARY, "run", source, dest, f"--cluster={cluster.location}", *NEW, "--overwrite"]
    seen = set()
    # Deleting the old result is some fifty removals of one kind, so most of those are skipped.
    for calls, step in {
        "renameat2": 1,
        "?rename,?renameat": 1,
        "unlinkat": 13,
        "?unlink": 1,
    }.items():
        for nth in itertools.count(1, step):
            kill = f"--inject={calls}:signal=KILL:when={nth}"
            strace = ["strace", "-o/dev/null", kill, *([] if can_exchange else [WITHOUT_EXCHANGE])]
            ended = subprocess.run([*strace, *command], capture_output=True, text=True)
            if ended.returncode == 0:
                cluster.run(source, dest, *OLD, "--overwrite")
                break
            assert ended.returncode == -signal.SIGKILL, ended.stderr
            if dest.exists() or can_exchange:
                seen.add(held_request(dest))
            else:
                seen.add("moved aside")
                cluster.run(source, dest, "--var=typo", "--overwrite", status=2)
                assert held_request(dest) == OLD
            # Another request must not take what was left behind for its own result.
            cluster.run(source, dest, *OLD, "--overwrite")
            assert (held_request(dest), os.listdir(dest.parent)) == (OLD, [dest.name])
    assert seen == {OLD, NEW} | (set() if can_exchange else {"moved aside"})


def test_a_job_that_fails_leaves_the_old_result_and_is_resumed(new_cluster, source, dest):
    cluster, before, last = new_cluster(2), tree_hashes(dest), chunk_path(source, 10)
    whole = last.read_bytes()
    last.write_bytes(b"torn")
    with ThreadPoolExecutor() as pool, Held(last):
        running = pool.submit(cluster.run, source, dest, *NEW, "--overwrite", status=1)
        wait_until(
            lambda: any(job["sub_shuffles_committed"] for job in cluster.status()["jobs"]),
            "a commit",
        )
    failed = running.result()
    assert tree_hashes(dest) == before

    last.write_bytes(whole)
    resumed = cluster.run(source, dest, *NEW, "--overwrite")
    assert resumed["sub_shuffles_reused"] >= failed["sub_shuffles_committed"] > 0
    assert_is_replaced(dest)


def test_a_killed_client_whose_job_goes_on_and_a_killed_node(new_cluster, source, dest):
    cluster, before = new_cluster(3), tree_hashes(dest)
    run = ("run", source, dest, f"--cluster={cluster.location}", "--overwrite")
    with Held(chunk_path(source, 10)):
        client = start(*run, "--reduce=mean", stdout=subprocess.DEVNULL)
        wait_until(lambda: cluster.status()["jobs"], "the job")
        assert "another command" in gridshift(*run, *NEW, status=2)["error"]
        client.kill()
        client.communicate()
        assert tree_hashes(dest) == before

        client = start(*run, *NEW, stdout=subprocess.DEVNULL)
        wait_until(lambda: len(cluster.status()["jobs"]) == 2, "the second job")
        cluster.nodes[-1].kill()
    assert client.wait() == 0
    client.stdin.close()
    assert held_request(dest) == NEW


@pytest.mark.parametrize(
    "foreign",
    [
        *("notes.txt", "t2m/notes.txt", "mine/zarr.json", "c/0", "t2m/c/0.bak", "t2m/c/0/a.txt"),
        *("__gridshift/notes.txt", "__gridshift/0123456789abcdef/notes.txt", None),
        *("t2m/c/7", "t2m/c/0/0/7", "time/c/1"),
    ],
)
def test_nothing_but_a_result_is_deleted(cluster, source, dest, foreign):
    if foreign:
        (dest / foreign).parent.mkdir(exist_ok=True)
        (dest / foreign).write_text("the only copy")
    else:
        shutil.rmtree(dest / "__gridshift")  # What is left is anybody's Zarr store.
    before = tree_hashes(dest)

    refused = cluster.run(source, dest, *NEW, "--overwrite", status=2)
    assert "no Gridshift job wrote" in refused["error"]
    assert (tree_hashes(dest), os.listdir(dest.parent)) == (before, [dest.name])


def test_the_temporary_files_of_a_killed_node_do_not_stop_an_overwrite(cluster, source, dest):
    for key in ("t2m/c/0#1", "__gridshift/claim.json#2", "__gridshift/probe-00000000000000af"):
        (dest / key).touch()
    cluster.run(source, dest, *NEW, "--overwrite")
    assert_is_replaced(dest)


@pytest.mark.parametrize("name", ["c", "12", "member#1"])
def test_a_variable_with_a_name_like_a_chunks_is_replaced(cluster, source, dest, name):
    renamed = package.source(source).t2m.max("time").rename(name)
    renamed.to_zarr(dest, mode="w", cluster=cluster.location)
    cluster.run(source, dest, *NEW, "--overwrite")
    assert_is_replaced(dest)


def test_a_file_that_is_added_while_the_job_runs_is_not_deleted(cluster, source, dest):
    run = ("run", source, dest, f"--cluster={cluster.location}", *NEW, "--overwrite")
    with Held(chunk_path(source, 10)):
        client = start(*run, stdout=subprocess.DEVNULL)
        wait_until(dest.with_name(".out.zarr.gridshift-new").exists, "the job")
        (dest / "notes.txt").write_text("the only copy")
    assert client.wait() == 1
    client.stdin.close()
    assert (dest / "notes.txt").exists()
    assert held_request(dest) == OLD


def test_a_file_that_is_added_just_before_the_swap_is_kept_and_reported(cluster, source, dest):
    hidden = dest.with_name(".out.zarr.gridshift-new")
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as last_look:
        with Held(chunk_path(source, 10)):
            running = pool.submit(cluster.run, source, dest, *NEW, "--overwrite")
            wait_until(hidden.exists, "the job")
            manifest = last_look.enter_context(Held(next(dest.glob("__gridshift/*/slots/0.0"))))
        manifest.wait_for_reader()  # The records are read after DEST has been listed.
        (dest / "notes.txt").write_text("the only copy")
    assert f"are now in {hidden}:" in running.result()["warnings"][-1]
    cluster.run(source, dest, "--reduce=mean", "--overwrite", status=2)
    assert (held_request(dest), (hidden / "notes.txt").exists()) == (NEW, True)


def test_a_link_stays_a_link_and_no_source_is_replaced(cluster, source, dest, tmp_path):
    (link := tmp_path / "link").symlink_to(dest)
    request = ("--var=t2m", "--reduce=min", "--overwrite")
    for read in (link, dest, dest / "t2m"):
        assert "the request reads it" in cluster.run(read, link, *request, status=2)["error"]
    assert held_request(dest) == OLD

    cluster.run(source, link, *request)
    assert link.is_symlink()
    assert xr.open_zarr(dest).t2m.equals(weather().t2m.min("time"))


@pytest.mark.parametrize(
    ("request_held", "letting", "seen"),
    [
        (rb"PUT \S*/out.zarr/__gridshift/claim", 0, OLD),
        (rb"POST \S*/out.zarr/t2m/c/\S*uploadId", 0, None),
        (rb"DELETE \S*/out.zarr/t2m/c/", 0, None),
        (rb"PUT \S*/out.zarr/__gridshift/claim", 1, None),
        (rb"PUT \S*/out.zarr/t2m/c/.*copy-source", 2, None),
        (rb"PUT \S*/out.zarr/zarr.json.*copy-source", 0, None),
        (rb"PUT \S*gridshift-new/__gridshift/claim", 0, NEW),
    ],
    ids=["tombstone", "marking", "deleting", "claim", "chunks", "root", "cleanup"],
)
def test_a_kill_in_a_bucket_leaves_no_mixture(s3, new_cluster, source, request_held, letting, seen):
    nodes, dest = new_cluster(1, env=s3.env), s3.path(url := f"{s3.bucket()}/results/out.zarr")
    run = ("run", source, url, f"--cluster={nodes.location}", "--overwrite")
    gridshift(*run, *OLD, env=s3.env)
    with Gate(s3, request_held, letting) as gate:
        client = start(*run, *NEW, env=gate.node_env(), stdout=subprocess.DEVNULL)
        gate.wait_for_sender()
        client.kill()
        client.communicate()
    assert (held_request(dest) if (dest / "zarr.json").exists() else None) == seen

    assert gridshift(*run, *NEW, env=s3.env)["input_chunks"] == 0
    assert held_request(dest) == NEW
    assert files(dest.parent) == files(dest)


def test_in_a_bucket_nothing_but_a_result_is_deleted(s3, source):
    dest = s3.path(url := f"{s3.bucket()}/out.zarr")
    gridshift("run", source, url, *OLD, env=s3.env)
    (dest / "t2m/c/7").write_text("the only copy")
    refused = gridshift("run", source, url, *NEW, "--overwrite", env=s3.env, status=2)
    assert "no Gridshift job wrote" in refused["error"]
    assert held_request(dest) == OLD


@pytest.mark.parametrize("store", ["s3", "azure"])
def test_an_overwrite_spares_what_a_user_has_put_in_the_old_results_place(
    request, source, tmp_path, store
):
    server, own = request.getfixturevalue(store), tmp_path / "own"
    gridshift("run", source, url := f"{server.bucket()}/out.zarr", *OLD, env=server.env)
    write(weather(8), own, {"time": 8})
    with (
        ThreadPoolExecutor() as pool,
        Gate(server, rb"PUT \S*/out.zarr/__gridshift/claim", letting=1) as gate,  # The new claim.
    ):
        run = ("run", source, url, *NEW, "--overwrite")
        running = pool.submit(gridshift, *run, env=gate.node_env(), status=1)
        gate.wait_for_sender()
        server.upload(own, url)
        gate.deliver()
        assert "other data" in running.result()["error"]
    gridshift("delete", url, env=server.env, status=2)
    found = server.path(url) if store == "s3" else server.download(url, tmp_path / "copy")
    assert tree_hashes(found) == tree_hashes(own)


def test_an_overwrite_that_was_killed_among_its_records_is_finished(s3, source):
    gridshift("run", source, url := f"{s3.bucket()}/out.zarr", *OLD, env=s3.env)
    run, dest = ("run", source, url, *NEW, "--overwrite"), s3.path(url)
    with (
        Gate(s3, rb"PUT \S*/out.zarr/__gridshift/[^/ ]*/contents.json") as gate,
        subprocess.Popen([BINARY, *run], env=os.environ | gate.node_env()) as killed,
    ):
        gate.wait_for_sender()
        wait_until(lambda: any(dest.glob("__gridshift/*/slots/0.0")), "a manifest to arrive first")
        killed.kill()
    gridshift(*run, env=s3.env)
    assert held_request(dest) == NEW


def test_an_overwrite_whose_result_was_deleted_does_not_call_it_damaged(s3, source):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr", *NEW, "--overwrite")
    with ThreadPoolExecutor() as pool, Gate(s3, rb"PUT \S*/out.zarr/\S*/slots/") as gate:
        running = pool.submit(gridshift, *run, env=gate.node_env(), status=1)
        gate.wait_for_sender()
        gridshift("delete", url, env=s3.env)
        gridshift("run", source, url, *OLD, env=s3.env)
        gate.deliver()
        assert "can commit nothing more" in running.result()["error"]
    assert held_request(s3.path(url)) == OLD


def test_an_overwrite_that_loses_its_hidden_folder_does_not_call_it_damaged(s3, source):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr", "--overwrite")
    with ThreadPoolExecutor() as pool, Gate(s3, rb"PUT .*copy-source") as gate:
        running = pool.submit(gridshift, *run, *OLD, env=gate.node_env(), status=1)
        gate.wait_for_sender()
        gridshift(*run, *NEW, env=s3.env)
        gate.deliver()
        assert "can commit nothing more" in running.result()["error"]
    assert held_request(s3.path(url)) == NEW


def test_a_late_upload_to_azure_fails_no_overwrite(azure, source):
    run, upload = ("run", source, url := f"{azure.bucket()}/out.zarr"), rb"PUT \S*/out.zarr/t2m/c/"
    with ThreadPoolExecutor() as pool, Gate(azure, upload) as old, Gate(azure, upload) as new:
        earlier = (*run, "--by=month", "--reduce=min")
        sleeper = pool.submit(gridshift, *earlier, env=old.node_env(), status=1)
        old.wait_for_sender()
        overwriting = pool.submit(gridshift, *run, *NEW, "--overwrite", env=new.node_env())
        new.wait_for_sender()
        old.deliver()
        sleeper.result()
        assert not azure.keys(f"{url}/t2m/c")
        new.deliver()
        overwriting.result()


def test_a_probe_that_another_overwrite_removes_does_not_make_a_store_unfit(s3, source):
    run = ("run", source, url := f"{s3.bucket()}/out.zarr", "--overwrite")
    with ThreadPoolExecutor() as pool, Gate(s3, rb"PUT \S*/probe-", letting=1) as gate:
        running = pool.submit(gridshift, *run, *NEW, env=gate.node_env())
        gate.wait_for_sender()
        gridshift(*run, *OLD, env=s3.env)
        gate.deliver()
        running.result()
    assert held_request(s3.path(url)) == NEW


def test_a_result_with_a_pending_record_of_0_6_0_is_deleted_and_stays_closed(azure, source):
    gridshift("run", source, url := f"{(bucket := azure.bucket())}/out.zarr", *OLD, env=azure.env)
    azure.put(bucket.removeprefix("az://"), "out.zarr/__gridshift/pending/1-1.upload", b"")
    assert f"{url} is closed" in gridshift("delete", url, env=azure.env).stderr
    assert azure.keys(url) == ["__gridshift/pending/1-1.upload"]


def test_python_overwrites_and_a_dataset_of_the_old_result_says_so(cluster, source, dest):
    old, monthly = package.open(dest), package.source(source).t2m.resample(time="MS").max()
    with pytest.raises(package.DestinationInUse, match='mode="w"'):
        monthly.to_zarr(dest, cluster=cluster.location)

    new = monthly.submit(dest, mode="w", cluster=cluster.location).result()
    assert new.t2m.equals(EXPECTED[NEW])
    assert_is_replaced(dest)
    with pytest.raises(package.ResultReplaced):
        old.t2m.compute()


def test_a_job_never_gives_the_result_of_a_later_one(cluster, source, tmp_path):
    yearly, dest = package.source(source).t2m.resample(time="YS"), tmp_path / "out.zarr"
    with package.Client(cluster.location) as client:
        first = yearly.min().submit(dest)
        first.wait()
        (resumed := yearly.min().submit(dest)).wait()
        jobs = [first, resumed, client.job(first.id)]
        assert all(job.result().t2m.equals(EXPECTED[OLD]) for job in jobs)

        (later := yearly.max().submit(dest, mode="w")).wait()
        for job in jobs:
            with pytest.raises(package.ResultReplaced):
                job.result()
        assert later.result().t2m.equals(weather().t2m.resample(time="YS").max())
        package.delete(dest)
        with pytest.raises(package.ResultReplaced):
            later.result()


@pytest.mark.parametrize("in_bucket", [False, True], ids=["folder", "bucket"])
def test_the_result_of_an_overwrite_is_found_by_its_jobs_id(
    new_cluster, s3, source, tmp_path, monkeypatch, in_bucket
):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    cluster, dest = new_cluster(1, env=s3.env), f"{s3.bucket() if in_bucket else tmp_path}/out"
    with package.Client(cluster.location) as client:
        first = client.job(cluster.run(source, dest, *OLD, "--overwrite")["id"])
        assert first.result().t2m.equals(EXPECTED[OLD])

        second = client.job(cluster.run(source, dest, *NEW, "--overwrite")["id"])
        assert second.result().t2m.equals(EXPECTED[NEW])
        with pytest.raises(package.ResultReplaced, match="/out was overwritten"):
            first.result()


def test_an_old_result_that_cannot_be_removed_stops_no_overwrite(cluster, source, dest):
    run = ("run", source, dest, f"--cluster={cluster.location}", "--overwrite")
    denied = ("strace", "-f", "-o/dev/null", "--inject=unlinkat:error=EACCES")
    for request in (NEW, OLD):
        (warning,) = gridshift(*run, *request, wrapper=denied)["warnings"][-1:]
        assert "old result" in warning
        assert held_request(dest) == request
    cluster.run(source, dest, *NEW, "--overwrite")
    assert_is_replaced(dest)


@pytest.mark.parametrize("name", ["out.zarr", "out.nc"])
def test_new_folders_above_a_result_are_synced(cluster, source, tmp_path, name):
    run = ("run", source, tmp_path / "a/b" / name, f"--cluster={cluster.location}", "--overwrite")
    gridshift(*run, *NEW, wrapper=("strace", "-fy", f"-o{tmp_path}/calls", "--trace=fsync"))
    for folder in (tmp_path, tmp_path / "a"):
        assert f"<{folder}>" in (tmp_path / "calls").read_text()
