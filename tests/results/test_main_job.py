"""The main job and the plain rechunk, from the command line to unmodified xarray."""

import contextlib
import json
from collections import Counter

import numpy as np
import psutil
import pytest
import xarray as xr

from support import MAIN_JOB, Opens, chunk_hashes, gridshift, tree_hashes, wait_until
from support.data.archives import synthetic, weather, write
from support.data.oracle import Request, open_zarr
from support.hosted import gone, node_processes

TILES = {"time": "year", "lat": 4, "lon": 5}
P90 = {"reduce": ("quantile:0.9",), "by": "year"}


def test_the_main_job_on_stored_hours_equals_numpy(tmp_path):
    source, dest, again = tmp_path / "era.zarr", tmp_path / "p90.zarr", tmp_path / "again.zarr"
    gridshift("synth", source, "--years=2018..2020", "--grid=9x14", "--seed=7")
    request = Request(sel={"time": ("2019", "2020")}, chunks=TILES, **P90)

    outcome = gridshift("run", source, dest, *request, "--nodes=4")

    hours = open_zarr(source)["t2m"].sel(time=slice("2019", "2020")).load()
    result = xr.open_zarr(dest, consolidated=False)
    for year in ("2019", "2020"):
        expected = np.nanquantile(hours.sel(time=year).values.astype("f8"), 0.9, axis=0)
        assert result["t2m"].sel(time=f"{year}-01-01").values.tobytes() == expected.tobytes()
    assert outcome["state"] == "committed"
    assert (outcome["sub_shuffles"], outcome["input_chunks"]) == (2, 17_544)
    assert (outcome["elements"], outcome["bytes_read"]) == (hours.size, hours.nbytes)
    assert outcome["valid_elements"] == hours.count() == result["t2m_count"].sum() < hours.size
    gridshift("verify", dest)

    gridshift("run", synthetic("2018..2020", "9x14"), again, *request, "--nodes=2")
    assert chunk_hashes(again) == chunk_hashes(dest)


@pytest.mark.parametrize("reduce", ["quantile:0.9", "median", "var", None])
def test_chunks_are_identical_on_any_number_of_nodes(tmp_path, reduce):
    request = Request(chunks={"time": "year", "lat": 12, "lon": 16})
    if reduce:
        request.reduce, request.by = (reduce,), "year"
    hashes = []
    for nodes in (1, 4, 17):
        for memory in ("2GiB", "40MiB"):
            dest = tmp_path / f"{nodes}-{memory}.zarr"
            outcome = gridshift(
                *("run", synthetic("2019..2020", "110x210"), dest, *request),
                *(f"--nodes={nodes}", f"--memory={memory}", "--threads=2"),
                f"--scratch={tmp_path}",
            )
            if reduce in ("median", None):  # The others can drop values rather than spill them.
                assert (outcome["bytes_spilled"] > 0) == (memory == "40MiB"), (nodes, memory)
            hashes.append(chunk_hashes(dest))
    assert hashes[0]
    assert all(other == hashes[0] for other in hashes)


def test_two_of_45_years_read_only_their_own_chunks(tmp_path, cluster):
    days = weather(steps=16_437, grid=(4, 5), start="1980-01-01")
    flat_keys = {"name": "default", "separator": "."}
    source = write(days, tmp_path / "era.zarr", {"time": 1}, chunk_key_encoding=flat_keys)
    request = Request(sel={"time": ("2019", "2020")}, chunks=TILES, **P90)

    def chunks(opens):
        return Counter(path.name for path in opens.paths if path.name != "zarr.json")

    with Opens(source / "t2m") as planning:
        plan = gridshift("plan", source, *request)
    with Opens(source / "t2m") as running:
        outcome = cluster.run(source, tmp_path / "p90.zarr", *request)

    wanted = np.flatnonzero(days["time"].dt.year.isin([2019, 2020]))
    assert not chunks(planning)
    assert chunks(running) == {f"c.{day}.0.0": 1 for day in wanted}
    for figure in ("sub_shuffles", "input_chunks", "bytes_read"):
        assert plan[figure] == outcome[figure]


def test_two_tiles_send_and_spill_only_those_two(tmp_path, new_cluster):
    cluster = new_cluster(2, "--memory=40MiB")
    two_tiles = ("--var=t2m", "--isel=lat=0:40", "--isel=lon=80:160")
    median = ("--chunks=time=year,lat=40,lon=40", "--by=year", "--reduce=median")

    outcome = cluster.run(synthetic("2019..2019", "120x240"), tmp_path / "o", *two_tiles, *median)

    selected_bytes = 8760 * 40 * 80 * 4
    assert outcome["elements"] * 4 == selected_bytes
    assert 0 < outcome["bytes_sent"] < 1.05 * selected_bytes
    assert 0 < outcome["bytes_spilled"] < 1.05 * selected_bytes


@pytest.mark.parametrize("reduction", [P90, {}], ids=["p90", "rechunk"])
def test_a_source_chunked_in_space_is_cut_in_space(tmp_path, cluster, reduction):
    days = weather(steps=730, grid=(24, 40), start="2018-01-01")
    source = write(days, tmp_path / "in", {"time": 73, "lat": 6, "lon": 10})
    request = Request(chunks={"time": "year", "lat": 4, "lon": 5}, **reduction)

    outcome = cluster.run(source, tmp_path / "out", *request)

    request.check(source, tmp_path / "out")
    assert outcome["sub_shuffles"] == 2 * 2 * 4  # Boundaries meet at each year, 12 and 10.
    assert outcome["input_chunks"] == 10 * 4 * 4


def test_a_repeat_reads_nothing_and_changes_no_chunk(tmp_path, cluster):
    source, dest = write(weather(), tmp_path / "in", {"time": 5}), tmp_path / "out"
    request = Request(chunks=TILES, **P90)
    cluster.run(source, dest, *request)
    before = chunk_hashes(dest)

    with Opens(source / "t2m/c") as opens:
        outcome = cluster.run(source, dest, *request)

    assert not opens.paths
    assert outcome["sub_shuffles_reused"] == outcome["sub_shuffles"] == 3
    assert chunk_hashes(dest) == before


def test_coordinates_and_attributes_are_carried_over(tmp_path, cluster):
    source = write(weather(calendar="noleap"), tmp_path / "in", {"time": 5})
    before = tree_hashes(source)

    cluster.run(source, tmp_path / "out", *Request(chunks=TILES, **P90))

    result = open_zarr(tmp_path / "out")
    assert result["time"].dt.calendar == "noleap"
    assert result["t2m"].attrs["units"] == "K"
    assert result["t2m"].attrs["cell_methods"].startswith("time: ")
    assert result.attrs["institution"] == "Norrvik Climate Institute"
    assert "quantile:0.9" in result.attrs["history"]
    assert tree_hashes(source) == before


@pytest.mark.parametrize(
    ("years", "sub_shuffles", "input_chunks"),
    [("2019..2020", 2, 17_544), ("1980..2024", 45, 394_488)],
)
def test_plan_at_full_size(years, sub_shuffles, input_chunks):
    source = synthetic("1980..2024", "11250x22500")
    plan = gridshift("plan", source, *MAIN_JOB, f"--sel=time={years}")
    assert (plan["sub_shuffles"], plan["input_chunks"]) == (sub_shuffles, input_chunks)
    assert plan["bytes_read"] == input_chunks * 11250 * 22500 * 4


def test_progress_goes_to_stderr_and_only_forwards(tmp_path, cluster):
    source = synthetic("2017..2020", "100x200")
    outcome = cluster.run(source, tmp_path / "out", *MAIN_JOB, "--progress=json")
    lines = [json.loads(line) for line in outcome.stderr.splitlines() if line.startswith("{")]
    done = [line["bytes_done"] for line in lines]
    assert done == sorted(done)
    assert done[-1] == outcome["bytes_planned"] > 0


def test_up_starts_processes_and_down_ends_them(tmp_path):
    folder, scratch = tmp_path / "cluster", tmp_path / "scratch"
    gridshift("up", folder, "--nodes=3", "--memory=256MiB", f"--scratch={scratch}")
    status = gridshift("status", folder)
    nodes = node_processes(status)
    try:
        assert [gone([node]) for node in nodes] == [False] * 3
        assert status["coordinator"] in {node["id"] for node in status["nodes"]}
        assert sum(entry.is_dir() for entry in scratch.iterdir()) == 3
        source = synthetic("2019..2019", "9x14")
        outcome = gridshift("run", source, tmp_path / "out", *MAIN_JOB, "--cluster", folder)
        assert outcome["bytes_read"] == 8760 * 9 * 14 * 4
        gridshift("down", folder)
        wait_until(lambda: gone(nodes), "the nodes to end")
        assert not list(scratch.iterdir())
    finally:
        for node in nodes:
            with contextlib.suppress(psutil.NoSuchProcess):
                node.kill()
