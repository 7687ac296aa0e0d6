"""Jobs with maps, chains and several results: right answers, from one read, within the budgets."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import chunk_hashes, wait_until
from support.data.winds import JOBS, assert_like_xarray, lazy, write_winds
from support.faults import Held

STEPS, GRID = 4 * 731, (30, 40)
LAYOUTS = {
    "alike": ((2, *GRID), (2, *GRID)),
    "unlike in time and space": ((6, *GRID), (9, 13, 17)),
    "maps and time series": ((4, *GRID), (STEPS, 7, 7)),
}


@pytest.fixture(scope="module")
def archives(tmp_path_factory):
    home = tmp_path_factory.mktemp("winds")
    return {name: write_winds(home / name, STEPS, GRID, *own) for name, own in LAYOUTS.items()}


def in_xarray(job: str, archive):
    return JOBS[job](xr, xr.open_zarr(archive, chunks=None, consolidated=False).astype("f8"))


def run(computation, dest, cluster):
    job = computation.submit(dest, cluster=cluster.location)
    return job.result(), job.status()


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("job", ["wind speed", "covariance"])
def test_each_of_two_inputs_is_read_once(cluster, archives, tmp_path, job, layout):
    computation = lazy(job, archives[layout])
    result, status = run(computation, tmp_path / "out", cluster)

    assert_like_xarray(result, in_xarray(job, archives[layout]))
    stored = [path for path in archives[layout].glob("[uv]/c/*/*/*")]
    assert len(stored) <= status.input_chunks <= 1.02 * len(stored)
    assert status.input_chunks == computation.plan().input_chunks
    assert status.bytes_written < status.bytes_read / 100
    (stage,) = computation.plan().stages
    assert stage["shuffle"]["exchange"].startswith("join") == (layout == "maps and time series")


def test_a_daily_maximum_is_taken_before_the_shuffle(cluster, archives, tmp_path):
    _, status = run(lazy("wind speed", archives["alike"]), tmp_path / "out", cluster)
    assert status.elements == 731 * np.prod(GRID)
    assert status.bytes_sent < 1.1 * 8 * status.elements


def test_results_from_one_read_have_the_bits_of_each_alone(cluster, archives, tmp_path):
    archive, job = archives["alike"], "mean beside maximum"
    together, status = run(lazy(job, archive), tmp_path / "both", cluster)

    assert_like_xarray(together, in_xarray(job, archive))
    assert status.input_chunks == STEPS // 2
    u = gridshift.source(archive).u
    alone = {"yearly": u.resample(time="YS").mean(), "monthly": u.resample(time="MS").max()}
    for name, computation in alone.items():
        expected, _ = run(computation, tmp_path / name, cluster)
        for stored in (together, gridshift.open(tmp_path / "both")):
            for array in ("u", "u_count"):
                assert stored[name][array].values.tobytes() == expected[array].values.tobytes()


@pytest.mark.parametrize("job", ["exceedances", "difference"])
def test_a_later_stage_reads_an_earlier_one(cluster, archives, tmp_path, job):
    result, status = run(lazy(job, archives["alike"]), tmp_path / "out", cluster)

    expected = in_xarray(job, archives["alike"])
    assert_like_xarray(result, expected)
    assert result["u"].dtype == expected.dtype
    assert status.input_chunks < (2.02 if job == "exceedances" else 1.02) * STEPS / 2


@pytest.mark.parametrize("layout", ["alike", "maps and time series"])
@pytest.mark.parametrize("job", JOBS)
def test_the_same_bytes_within_the_budgets_on_one_node_and_with_a_node_killed(
    budgeted, new_cluster, archives, tmp_path, job, layout
):
    archive, small = archives[layout], budgeted(1, memory_mib=96, scratch_mib=128)
    with small.enforced():
        run(lazy(job, archive), tmp_path / "one", small.cluster)

    cluster = new_cluster(4, "--threads=1")
    last = max(archive.glob("u/c/*"), key=lambda path: int(path.name))
    with Held(last / "0/0") as held:
        running = lazy(job, archive).submit(tmp_path / "many", cluster=cluster.location)
        held.wait_for_reader()
        wait_until(lambda: running.status().bytes_read, "some input to be read")
        for node in cluster.nodes[:2]:
            node.kill()
    running.result()

    assert chunk_hashes(tmp_path / "many", "u") == chunk_hashes(tmp_path / "one", "u") != {}


@pytest.mark.parametrize("layout", ["unlike in time and space", "maps and time series"])
def test_a_second_input_that_changes_or_is_missing_fails_the_job(cluster, tmp_path, layout):
    archive = write_winds(tmp_path / "in", STEPS, GRID, *LAYOUTS[layout])
    chunk, other = archive / "v/c/0/0/1", archive / "v/c/0/1/1"
    lazy("covariance", archive).to_zarr(tmp_path / "out", cluster=cluster.location)
    chunk.write_bytes(other.read_bytes())
    with pytest.raises(gridshift.JobFailed, match=r"(?s)v/c/0/0/.*changed"):
        lazy("covariance", archive).to_zarr(tmp_path / "out", cluster=cluster.location)

    chunk.unlink()
    with pytest.raises(gridshift.JobFailed, match=r"v/c/0/0/1 .*is missing"):
        lazy("covariance", archive).to_zarr(tmp_path / "again", cluster=cluster.location)
    lenient = JOBS["covariance"](gridshift, gridshift.source(archive, absent_chunks="fill"))
    result, _ = run(lenient, tmp_path / "again", cluster)
    assert_like_xarray(result, in_xarray("covariance", archive))


@pytest.mark.parametrize("where", ["files", "s3"])
def test_boxes_are_fetched_and_cached(new_cluster, s3, tmp_path, monkeypatch, where):
    archive = source = write_winds(tmp_path / "in", STEPS, GRID, (60, *GRID), (40, 13, 17))
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    home = f"{s3.bucket()}" if where == "s3" else tmp_path
    if where == "s3":
        s3.upload(archive, source := f"{home}/in")
    cluster = new_cluster(2, "--local-cache=256MiB", env=s3.env)

    for number, job in enumerate(["exceedances", "covariance", "covariance", "wind speed"]):
        result, status = run(lazy(job, source), f"{home}/out{number}", cluster)
        assert_like_xarray(result, in_xarray(job, archive))
        assert number != 2 or status.local_cache_hits > 0
        wait_until(
            lambda: not any(node["memory_used_bytes"] for node in cluster.status()["nodes"]),
            "the caches to be written",
        )
