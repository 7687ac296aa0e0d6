"""One user's data may fail that user's job. It never crashes a node or injects terminal escapes."""

import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from zarr.codecs import BloscCodec

import gridshift as client
from support import BINARY, gridshift, wait_until
from support.data.archives import weather, write
from support.faults import BadDisk, Held
from support.multi_user import MEAN, MultiUserCluster
from support.watch import children

# Clears the screen, by a C0 and by a C1 control, and then shows the rest from right to left.
HOSTILE_NAME = "t\x1b[2J\x9b2J\u202e"


@pytest.fixture
def shared(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(2), tmp_path)


def assert_still_works(shared: MultiUserCluster):
    assert [node.poll() for node in shared.cluster.nodes] == [None, None]
    shared.run("bo", shared.era, shared.bo / "afterwards")


def write_v2(folder: Path, **changes) -> Path:
    """A lone array of one empty chunk."""
    folder.mkdir(parents=True)
    array = {"zarr_format": 2, "shape": [2, 2], "chunks": [2, 2], "dtype": "<f4", "order": "C"}
    array |= {"compressor": None, "filters": None, "fill_value": None} | changes
    (folder / ".zarray").write_text(json.dumps(array))
    (folder / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": ["time", "x"]}))
    (folder / "0.0").touch()
    return folder


def test_a_shuffle_filter_without_an_element_size_is_refused(shared):
    source = write_v2(shared.ada / "v", filters=[{"id": "shuffle", "elementsize": 0}])
    assert (
        "elementsize"
        in shared.run("ada", source, shared.ada / "out", "--reduce=max", status=2)["error"]
    )
    assert_still_works(shared)


def test_a_panic_in_a_library_fails_only_the_job(new_cluster, tmp_path):
    source = write(weather(), tmp_path / "data/in", {"time": 100})
    disk = BadDisk(tmp_path, source / "t2m/c", "overlong-reads")
    shared = MultiUserCluster(new_cluster(2, env=disk.env), tmp_path)
    assert "internal error" in shared.run("ada", source, shared.ada / "out", status=1)["error"]
    assert shared.cluster.events("panic_caught")
    assert_still_works(shared)


@pytest.mark.parametrize("records", ["claim.json", "*/slots"])
def test_a_panic_in_the_coordinator_fails_only_the_request(shared, tmp_path, records):
    shared.run("ada", shared.era, dest := shared.ada / "out")
    disk = BadDisk(tmp_path, next(dest.glob(f"__gridshift/{records}")), "overlong-reads")
    shared.cluster.kill()
    nodes = shared.cluster.add(1, env=disk.env)

    assert "internal error" in shared.run("ada", shared.era, dest, status=1)["error"]
    deletion = shared.command("ada", "delete", dest, f"--cluster={shared.folder}", status=1)
    assert "internal error" in deletion["error"]

    assert shared.cluster.events("panic_caught")
    assert nodes[0].poll() is None
    shared.run("bo", shared.era, shared.bo / "afterwards")


@pytest.mark.parametrize("nodes", [1, 4])
def test_a_chunk_that_crashes_c_code_is_named_and_ends_at_most_two_nodes(
    new_cluster, tmp_path, nodes
):
    source = write(weather(730), tmp_path / "in", {"time": 10})
    disk = BadDisk(tmp_path, source / "t2m/c/50/0/0", "fatal-reads")
    cluster = new_cluster(nodes, env=disk.env)

    def has_ended(client) -> bool:
        while sum(node.poll() is None for node in cluster.nodes) < nodes:
            cluster.launch()
        return client.done()

    with ThreadPoolExecutor() as pool:
        client = pool.submit(cluster.run, source, tmp_path / "out", "--reduce=mean", status=1)
        wait_until(lambda: has_ended(client), "the job to fail", timeout_s=180)
    failure = client.result()["failure"]
    assert (failure["kind"], failure["objects"]) == ("poison_input", ["t2m/c/50/0/0"])
    assert len(cluster.nodes) <= nodes + 2


def test_metadata_that_exhausts_memory_makes_describe_fail_with_an_error(tmp_path):
    head = '{"zarr_format": 3, "node_type": "group", "attributes": {"a": ['
    (tmp_path / "zarr.json").write_text(head + "0," * 20_000_000 + "0]}}")
    command = ["prlimit", f"--data={512 << 20}", "--core=0", BINARY, "describe", tmp_path]
    assert subprocess.run(command, capture_output=True).returncode in (1, 2)


@pytest.mark.parametrize("command", ["describe", "plan", "schema", "run"])
def test_a_command_limits_its_own_memory_for_metadata(tmp_path, command):
    """The source asks for 8 GiB of labels, and holds none of them."""
    source = write(weather(2, (2, 2)), tmp_path / "in", {"time": 2})
    wide = {"name": "fixed_length_utf32", "configuration": {"length_bytes": 2**32 - 4}}
    document = json.loads((source / "lat/zarr.json").read_text())
    (source / "lat/zarr.json").write_text(
        json.dumps(document | {"data_type": wide, "fill_value": ""})
    )
    dest = [tmp_path / "out"] if command == "run" else []

    refused = gridshift(command, source, *dest, status=2)

    assert refused["failure"]["kind"] == "insufficient_resources"
    assert "ulimit -d" in refused.stderr


def test_metadata_that_leaves_no_room_for_a_thread_gives_the_same_error(tmp_path):
    """Each limit lets the label's fill value in, and the lowest leave nothing beyond it."""
    source = write(weather(2, (2, 2)), tmp_path / "in", {"time": 2})
    wide = {"name": "fixed_length_utf32", "configuration": {"length_bytes": 256 << 20}}
    document = json.loads((source / "lat/zarr.json").read_text())
    (source / "lat/zarr.json").write_text(
        json.dumps(document | {"data_type": wide, "fill_value": ""})
    )
    for limit_mib in range(288, 512, 32):
        limited, threads = ("prlimit", f"--data={limit_mib << 20}"), {"RAYON_NUM_THREADS": "32"}
        refused = gridshift(
            "describe", source, status=2, wrapper=limited, env=threads, timeout_s=60
        )
        assert refused["failure"]["kind"] == "insufficient_resources"


@pytest.mark.parametrize("crash", [signal.SIGSEGV, signal.SIGABRT, signal.SIGKILL])
def test_a_planner_that_crashes_is_reported_as_that_and_not_tried_again(shared, crash):
    pid = shared.coordinator()["pid"]
    with ThreadPoolExecutor() as pool:
        with Held(shared.era / "t2m/zarr.json") as held:
            job = pool.submit(shared.cluster.run, shared.era, shared.home / "out", *MEAN, status=1)
            held.wait_for_reader()
            (planner,) = children(pid)
            os.kill(planner, crash)
        error = job.result()["error"]
    assert "crashed" in error
    assert crash.name in error
    assert "memory" not in error


@pytest.mark.parametrize("labels", [900_000, 1_400_000])
def test_a_planner_that_runs_out_of_memory_gets_more(tmp_path, cluster, labels):
    """With fewer labels it is Blosc's allocation that fails, and Blosc then crashes."""
    data = xr.Dataset({"v": (("time", "x"), np.zeros((1, labels), "f4"))}, {"x": range(labels)})
    blosc = BloscCodec(cname="lz4", blocksize=8 * labels)
    encoding = {"x": {"chunks": labels, "compressors": [blosc]}}
    data.to_zarr(tmp_path / "in", encoding=encoding, consolidated=False, write_empty_chunks=True)
    cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max", "--isel=x=0:10")


def hostile_weather() -> xr.Dataset:
    return weather().drop_vars("lat").rename(lat=HOSTILE_NAME)


def assert_is_escaped(text: str):
    assert r"\u202e" in text
    assert not set(text) & set("\x1b\x9b\u202e")


def test_a_users_control_characters_reach_no_terminal_and_no_log(shared):
    source = write(hostile_weather(), shared.ada / "in", {"time": 100})
    refused = shared.run("ada", source, shared.ada / "out", "--chunks=nowhere=1", status=2)
    assert_is_escaped(refused.stderr)

    source = write_v2(shared.ada / "v").rename(shared.ada / "v\x9b2J\u202e")
    failed = shared.run("ada", source, shared.ada / "out", "--reduce=max", status=1)
    assert "\x9b2J\u202e" in failed["error"]  # JSON keeps its meaning.
    for form in ([], ["--json"]):
        command = [BINARY, "status", shared.folder, failed["job"], *form]
        assert_is_escaped(subprocess.check_output(command, stderr=subprocess.STDOUT, text=True))
    assert not set(shared.cluster.logs()) & set("\x1b\x9b\u202e")


def test_a_sources_control_characters_reach_no_exception_or_warning(tmp_path):
    data = hostile_weather()
    data["s\u202e"] = ("time", np.zeros(data.sizes["time"], complex))
    data.to_zarr(tmp_path / "in", consolidated=False)
    with pytest.warns(UserWarning, match="leaving out") as warned:
        source = client.source(tmp_path / "in")
    assert_is_escaped(str(warned[0].message))
    with pytest.raises(client.RequestRefused) as refused:
        source["t2m"].chunk(nowhere=1).plan()
    assert_is_escaped(str(refused.value))
