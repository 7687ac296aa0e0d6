"""Requests on 45 years, whose tasks list many files, hours or weights, run within the budgets."""

import base64
import contextlib
import json
import resource
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import gridshift
from support import gridshift as cli
from support import wait_until
from support.data import netcdf
from support.data.archives import chunk_path, synthetic, weather, write
from support.faults import Held, Proxy, Throttle
from support.servers.s3 import free_port
from support.watch import children, resident_bytes


def submit(cluster, source, lazy, dest) -> str:
    lazy.plan().save(plan := dest.with_suffix(".json"))
    return cluster.submit(source, dest, f"--plan={plan}")


def hours():
    source = synthetic("1980..2024", "3x4")
    return source, gridshift.source(source).t2m


def test_a_task_that_is_larger_than_any_message_runs(tmp_path, new_cluster):
    """Each of 24 rows of one literal is an operand, and so the task has 24 times its 3 MB."""
    source = write(weather(steps=2, grid=(1, 40_000)), tmp_path / "in", {"time": 1})
    rows = np.random.default_rng(0).random((24, 40_000), "f4")
    data = base64.b64encode(zlib.compress(rows.view("u1").reshape(-1, 4).T.tobytes())).decode()
    values = {"numbers": {"dtype": "float32", "data": data}}
    total = [{"input": 0}]
    for k in range(24):
        total += [{"input": k + 1}, {"call": ["add", [2 * k, 2 * k + 1]]}]
    operators = [
        {"op": "scan", "variables": ["t2m"]},
        {"op": "literal", "dims": ["k", "lon"], "shape": rows.shape, "values": values},
        *(
            {"op": "select", "input": 1, "dim": "k", "by": {"indices": [k, k + 1]}, "squeeze": True}
            for k in range(24)
        ),
        {"op": "map", "inputs": [0, *range(2, 26)], "expr": total},
        {"op": "aggregate", "inputs": [26], "over": ["time"], "functions": [{"name": "max"}]},
        {"op": "write", "outputs": [{"input": 27}]},
    ]
    (plan := tmp_path / "plan.json").write_text(json.dumps({"version": 3, "operators": operators}))
    cluster = new_cluster(1, "--memory=16GiB")

    job = cluster.submit(source, tmp_path / "out", f"--plan={plan}")

    wait_until(lambda: cluster.status(job)["state"] == "committed", "the job")
    expected = weather(steps=2, grid=(1, 40_000)).t2m.max("time") + rows.sum(0)
    np.testing.assert_allclose(gridshift.open(tmp_path / "out").t2m, expected, rtol=1e-5)


def test_a_member_fetches_a_large_task_over_a_slow_link(tmp_path, new_cluster, monkeypatch):
    """A page takes longer than a heartbeat may. The weights are written out in the task."""
    monkeypatch.setattr("gridshift.api.operands._MAX_SENT_BYTES", 4 << 20)
    data, cluster, port = weather(steps=4, grid=(700, 1000)), new_cluster(0), free_port()
    source = write(data, tmp_path / "in", {"time": 1})
    weights = xr.DataArray(np.random.default_rng(0).random((700, 1000), "f4"), dims=("lat", "lon"))
    mean = gridshift.source(source).t2m.weighted(weights).mean(("lat", "lon"))
    link = Throttle(200e3)
    with Proxy(("127.0.0.2", port), ("127.0.0.1", port), lambda _: None, link):
        cluster.add(1, f"--listen=127.0.0.1:{port}", "--advertise=127.0.0.2", "--memory=2GiB")
        cluster.add(1, "--memory=2GiB")

        job = submit(cluster, source, mean, tmp_path / "out")

        wait_until(lambda: list(tmp_path.glob("out/t2m/c/*")), "the job", timeout_s=300)
        cluster.wait(job)
    assert link.bytes_carried > weights.nbytes


def test_an_irregular_mask_along_time_stays_within_the_budget(tmp_path, budgeted):
    nodes, (source, t2m) = budgeted(0, memory_mib=512, scratch_mib=512), hours()
    nodes.add("--threads=4")
    some = t2m.isel(time=np.random.default_rng(0).random(t2m.sizes["time"]) < 0.5)
    normal = some.resample(time="MS").mean().groupby("time.month").mean()
    spread = (some.groupby("time.month") - normal).resample(time="YS").std()

    with nodes.enforced():
        nodes.cluster.wait(submit(nodes.cluster, source, spread, tmp_path / "out"))


def test_a_formula_of_all_hours_stays_within_a_small_budget(tmp_path, budgeted):
    nodes, (source, t2m) = budgeted(0, memory_mib=76, scratch_mib=512), hours()
    nodes.add("--threads=1")
    celsius = t2m - 273.15
    outliers = (abs((celsius - celsius.mean("time")) / celsius.std("time")) > 2).sum("time")

    with nodes.enforced():
        nodes.cluster.wait(submit(nodes.cluster, source, outliers, tmp_path / "out"))


@pytest.mark.parametrize("option", ["--reduce=quantile:0.9", "--chunks=time=all,lat=10,lon=10"])
def test_a_full_size_job_reaches_its_first_read_with_no_memory_for_each_tile(
    tmp_path, new_cluster, option
):
    """Each input chunk overlaps 134,144 tiles, or 2.5 million. The archive has only metadata."""
    group, hours = zarr.create_group(source := tmp_path / "in"), 394_488
    times = group.create_array("time", data=np.arange(hours), chunks=(hours,), **dims("time"))
    times.attrs["units"] = "hours since 1980-01-01"
    layout = {"shape": (hours, 11250, 22500), "chunks": (1, 11250, 22500)}
    group.create_array("t2m", dtype="f4", fill_value=np.nan, **layout, **dims("time", "lat", "lon"))
    cluster = new_cluster(8, "--threads=1", "--memory=64GiB", "--scratch-budget=2TB")
    idle = {node.pid: resident_bytes(node.pid) for node in cluster.nodes}

    status = cluster.wait(cluster.submit(source, tmp_path / "out", option), status=None)

    assert "is missing" in status["error"]
    taken = [resident_bytes(pid, "VmHWM") - idle_bytes for pid, idle_bytes in idle.items()]
    assert np.median(taken) < 100 << 20


def archive_that_fills_a_small_node(source) -> tuple[zarr.Array, zarr.Array]:
    """45 hourly years. The median of the first reserves the pool of a node of 40 MiB."""
    hours = 45 * 8760
    group = zarr.create_group(source)
    times = group.create_array("time", data=np.arange(hours), chunks=(hours,), **dims("time"))
    times.attrs["units"] = "hours since 1981-01-01"
    layout = {"shape": (hours, 54, 54), "chunks": (240, 54, 54), **dims("time", "lat", "lon")}
    values = group.create_array("t2m", dtype="f4", fill_value=np.nan, **layout)
    values[:8760] = 280
    return times, values


@contextlib.contextmanager
def filling(cluster, source, dest):
    with Held(chunk_path(source, 3)) as held:
        job = cluster.submit(source, dest, "--sel=time=1981", "--reduce=median")
        held.wait_for_reader()
        yield job


def test_an_append_fails_no_job_that_fills_a_small_node(tmp_path, new_cluster):
    """Its leader needs more memory to read the labels again than the job has left unreserved."""
    times, values = archive_that_fills_a_small_node(source := tmp_path / "in")
    cluster, (hours,) = new_cluster(1, "--memory=40MiB"), times.shape

    with filling(cluster, source, tmp_path / "out") as job:
        times.append(np.array([hours]))
        values.resize((hours + 1, 54, 54))
    cluster.wait(job)
    assert (zarr.open_array(tmp_path / "out/t2m")[:] == 280).all()


def test_a_planner_leaves_a_full_small_coordinator_the_memory_for_its_code(tmp_path, new_cluster):
    """The job reserves over 19 MiB, and the node needs 13 itself, half of that for its code."""
    archive_that_fills_a_small_node(source := tmp_path / "in")
    small, cluster = write(weather(), tmp_path / "small", {}), new_cluster(1, "--memory=40MiB")
    with ThreadPoolExecutor() as pool, filling(cluster, source, tmp_path / "out"):
        with Held(small / "time/c/0") as held:
            second = pool.submit(cluster.submit, small, tmp_path / "second", "--reduce=max")
            held.wait_for_reader()
            (planner,) = children(cluster.nodes[0].pid)
            limit_bytes, _ = resource.prlimit(planner, resource.RLIMIT_DATA)
        assert second.result()
    assert limit_bytes <= (40 - 19 - 13) << 20


@pytest.mark.xfail(reason="its planner needs memory that the job has", raises=AssertionError)
def test_a_full_small_node_accepts_a_request_on_a_long_archive(tmp_path, new_cluster):
    archive_that_fills_a_small_node(source := tmp_path / "in")
    cluster = new_cluster(1, "--memory=40MiB")
    with ThreadPoolExecutor() as pool, filling(cluster, source, tmp_path / "out"):
        request = ("--sel=time=1981-01-01", "--reduce=max")
        second = pool.submit(cluster.submit, source, tmp_path / "second", *request)
        wait_until(lambda: second.done() or cluster.events("planning_awaits_memory"), "planning")
        assert not cluster.events("planning_awaits_memory")


def dims(*names: str) -> dict:
    return {"dimension_names": names}


def uneven_source(path, steps: int):
    """Its plan lists every step."""
    uneven = np.cumsum(np.random.default_rng(0).integers(1, 3, steps))
    times = pd.Timestamp("1900") + pd.to_timedelta(uneven, "h" if steps < 1e6 else "min")
    data = xr.DataArray(np.ones((len(times), 1), "f4"), {"time": times}, ("time", "lat"))
    return write(data.to_dataset(name="t2m"), path, {})


@pytest.mark.parametrize(
    ("jobs", "steps"), [(30, 394_000), (1, 4_000_000)], ids=["many plans", "one huge plan"]
)
def test_a_small_successor_of_a_large_coordinator_stays_within_its_budget(
    tmp_path, new_cluster, jobs, steps
):
    source, cluster = uneven_source(tmp_path / "in", steps), new_cluster(0)
    (large,) = cluster.add(1, "--memory=6GiB")
    idle_bytes = resident_bytes(large.pid)
    with Held(source / "t2m/c/0/0"):
        for number in range(jobs):
            cluster.submit(source, tmp_path / str(number), f"--reduce=quantile:0.{number + 10}")
        cluster.kill()
        (small,) = cluster.add(1, "--memory=40MiB")
        wait_until(lambda: cluster.status()["jobs"], "a job to be recovered")

        if (taken_bytes := resident_bytes(small.pid, "VmHWM") - idle_bytes) > 40 << 20:
            raise MemoryError(f"the successor took {taken_bytes} bytes")


@pytest.mark.parametrize(
    "end", ["committed", "cancelled", pytest.param("failed", marks=pytest.mark.long)]
)
def test_a_job_whose_plan_is_too_large_for_the_successor_ends(tmp_path, new_cluster, end):
    source, cluster = uneven_source(tmp_path / "in", 4_000_000), new_cluster(1, "--memory=6GiB")
    run = (source, tmp_path / "out", "--reduce=median")
    with Held(source / "t2m/c/0/0"):
        job = cluster.submit(*run)
        cluster.kill()
    # A larger node is awaited for 30 times the silence.
    cluster.add(1, "--memory=40MiB", "--silence=1s" if end == "failed" else "--silence=20s")

    if end == "committed":
        assert cluster.status(job)["waiting_for"] == "the coordinator's memory"
        cluster.add(1, "--memory=6GiB", "--silence=20s")
    if end == "cancelled":
        cli("cancel", cluster.location, job)

    status = cluster.wait(job, status=None)
    assert status["state"] == end
    assert end != "failed" or "--memory" in status["error"]
    assert end != "committed" or gridshift.open(tmp_path / "out").t2m.values == [1]


def too_small_for_its_job(tmp_path, new_cluster):
    """A cluster whose coordinator cannot read the plan of the job for `out`, and that job."""
    source, cluster = uneven_source(tmp_path / "in", 4_000_000), new_cluster(1, "--memory=6GiB")
    with Held(source / "t2m/c/0/0"):
        job = cluster.submit(source, tmp_path / "out", "--reduce=median")
        cluster.kill()
    cluster.add(1, "--memory=40MiB", "--silence=20s")
    assert cluster.status(job)["waiting_for"] == "the coordinator's memory"
    return cluster, job


def test_a_plan_that_is_too_large_for_the_successor_keeps_no_other_job_out(tmp_path, new_cluster):
    cluster, job = too_small_for_its_job(tmp_path, new_cluster)

    request = (synthetic("2019..2019", "2x2"), tmp_path / "small", "--reduce=max")
    assert cluster.wait(cluster.submit(*request))["state"] == "committed"
    # Its own DEST takes no other job, by any name.
    (tmp_path / "link").symlink_to(tmp_path / "out")
    refused = cluster.run(request[0], tmp_path / "link", "--reduce=max", status=2)
    assert "too many jobs waiting" in refused.stderr
    assert cluster.status(job)["waiting_for"] == "the coordinator's memory"


def test_a_dest_that_is_a_file_is_refused_beside_a_plan_that_is_too_large(tmp_path, new_cluster):
    cluster, _ = too_small_for_its_job(tmp_path, new_cluster)
    (dest := tmp_path / "notes.txt").write_text("mine")
    cluster.run(synthetic("2019..2019", "2x2"), dest, "--reduce=max", status=2)


def test_a_plan_that_is_too_large_for_the_successor_holds_up_no_unloaded_job(tmp_path, new_cluster):
    sources = [uneven_source(tmp_path / str(steps), steps) for steps in (4_000_000, 394_000)]
    cluster = new_cluster(1, "--memory=6GiB")
    with Held(sources[0] / "t2m/c/0/0"), Held(sources[1] / "t2m/c/0/0"):
        huge = cluster.submit(sources[0], tmp_path / "huge", "--reduce=median")
        jobs = [
            cluster.submit(sources[1], tmp_path / f"out{number}", f"--reduce=quantile:0.{number}")
            for number in range(1, 5)
        ]
        cluster.kill()
        cluster.add(1, "--memory=40MiB", "--silence=20s")
        waits = [cluster.status(job)["waiting_for"] for job in jobs]
        assert "the coordinator's memory" in waits

        unloaded = jobs.pop(waits.index("the coordinator's memory"))
        for job in jobs:
            cli("cancel", cluster.location, job)

        wait_until(
            lambda: cluster.status(unloaded)["waiting_for"] != "the coordinator's memory",
            "the last job to be loaded",
        )
        assert cluster.status(huge)["waiting_for"] == "the coordinator's memory"


def test_a_box_may_reach_into_the_files_of_another_sub_shuffle(tmp_path, cluster):
    """The inputs' chunks seldom end together, so a box has days that its sub-shuffle leaves out."""
    data = weather(steps=4 * 1461, freq="6h")
    netcdf.monthly(tmp_path / "in", data)
    other = write(data, tmp_path / "zarr", {"time": 100})
    days = np.repeat(np.random.default_rng(1).random(1461) < 0.3, 4)

    def yearly(one, other):
        total = (one + other).isel(time=days)
        return total.resample(time="D").max().resample(time="YS").mean()

    result = yearly(gridshift.source(tmp_path / "in").t2m, gridshift.source(other).t2m)
    result = result.to_zarr(tmp_path / "out", cluster=cluster.location)
    np.testing.assert_allclose(result.t2m, yearly(data.t2m, data.t2m), rtol=1e-6)
