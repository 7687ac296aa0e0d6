"""Partial aggregates save bytes, lose no bits, and account for every element."""

import json

import numpy as np
import pytest
import zarr

from support import chunk_hashes, files, gridshift, wait_until
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.oracle import Request, open_zarr
from support.events import log_filter
from support.faults import Held

TILES = "--chunks=time=year,lat=75,lon=75"


def test_a_yearly_mean_on_16_nodes_sends_under_a_tenth_of_its_input(tmp_path):
    outcome = gridshift(
        *("run", synthetic("2019..2019", "300x600"), tmp_path / "out"),
        *("--var=t2m", TILES, "--by=year", "--reduce=mean", "--nodes=16", "--threads=1"),
        "--memory=512MiB",
    )
    assert outcome["bytes_read"] == 8760 * 300 * 600 * 4
    assert 0 < outcome["bytes_sent"] < 0.1 * outcome["bytes_read"]


def test_owners_short_of_memory_keep_only_the_top_k_of_a_high_quantile(
    tmp_path, cluster, new_cluster
):
    source = synthetic("2019..2019", "150x150")  # 788 MB, on nodes that hold 272 MiB.
    request = ("--var=t2m", "--chunks=lat=25,lon=25", "--by=year", "--reduce=quantile:0.98")
    small = new_cluster(2, "--memory=128MiB", "--scratch-budget=8MiB")

    outcome = small.run(source, tmp_path / "small", *request)
    cluster.run(source, tmp_path / "ample", *request)

    assert outcome["bytes_read"] == outcome["elements"] * 4  # In one pass.
    assert chunk_hashes(tmp_path / "small") == chunk_hashes(tmp_path / "ample")


# Pruning keeps the shorter tiles too small for a merge. Longer ones are merged about twice.
# A quantile with less than 7.5% of the values beyond it would have no upper bounds.
@pytest.mark.parametrize(
    ("q", "steps", "event"),
    [
        (0.9, 4000, "tile_pruned"),
        (0.1, 4000, "tile_pruned"),
        (0.92, 8000, "tile_compacted"),
        (0.08, 8000, "tile_compacted"),
    ],
)
def test_top_k_with_upper_bounds_under_the_minimum_memory_and_a_lost_node(
    tmp_path, new_cluster, q, steps, event
):
    hours = weather(steps=steps, grid=(60, 80), freq="h")
    # Where the answer ties with most values, no quantile bound filters them out.
    tied = hours["t2m"][:, :, ::2] if event == "tile_pruned" else hours["t2m"][:, :, 2:]
    tied.values[abs(tied.values - 280) < 18] = 280
    source = write(hours, tmp_path / "in", {"time": 1})
    request = Request(reduce=(f"quantile:{q}",), by="year", chunks={"lat": 15, "lon": 20})
    cluster = new_cluster(0, env={"GRIDSHIFT_LOG": log_filter(event)})
    for machine in (2, 3, 4):  # Nodes on one machine would use no upper bounds.
        cluster.add(1, "--threads=1", "--memory=48MiB", f"--listen=127.0.0.{machine}:0")

    with Held(chunk_path(source, 2000)):
        job = cluster.submit(source, tmp_path / "out", *request)
        wait_until(lambda: cluster.events(event), event)
        cluster.nodes[1].kill()
    cluster.wait(job)

    request.check(source, tmp_path / "out")


def test_partial_sums_that_cancel_are_exact_however_they_are_merged(tmp_path):
    days = weather(steps=3650, grid=(4, 6)).astype("f8")
    random = np.random.default_rng(1)
    huge = random.normal(size=(1500, 4, 6)) * 10.0 ** random.integers(0, 140, (1500, 4, 6))
    tiny = random.choice([5e-324, -0.0, 0.0, 1e-300, 0.1, np.nan], (650, 4, 6))
    days["t2m"].values = random.permuted(np.concatenate([huge, -huge, tiny]), axis=0)
    # No quantile is asked for, since then readers would send values, and no partial sums.
    request = Request(reduce=("sum", "mean", "var", "min"), over=("time", "lat", "lon"))
    hashes = []
    for nodes, steps in [(1, 3650), (3, 70), (8, 10)]:
        source, dest = write(days, tmp_path / f"in{nodes}", {"time": steps}), tmp_path / f"{nodes}"
        outcome = gridshift("run", source, dest, *request, f"--nodes={nodes}", "--threads=2")
        hashes.append(chunk_hashes(dest))
        if nodes > 1:  # Random values do not compress to a tenth, so partial sums were sent.
            assert 0 < outcome["bytes_sent"] < 0.1 * outcome["bytes_read"]
    assert hashes[0] == hashes[1] == hashes[2]
    request.check(source, dest)


def test_raw_values_that_cancel_are_summed_exactly_by_their_owner(tmp_path):
    days = weather(steps=365, grid=(4, 6)).astype("f8")
    random = np.random.default_rng(1)
    huge = random.normal(size=(150, 4, 6)) * 10.0 ** random.integers(0, 140, (150, 4, 6))
    tiny = random.choice([5e-324, -0.0, 0.0, 1e-300, 0.1, np.nan], (65, 4, 6))
    days["t2m"].values = random.permuted(np.concatenate([huge, -huge, tiny]), axis=0)
    # The median makes readers send their values, and not partial sums.
    request = Request(reduce=("sum", "mean", "var", "min", "median"), by="year")
    hashes = []
    for nodes, steps in [(1, 365), (3, 7), (8, 1)]:
        source, dest = write(days, tmp_path / f"in{nodes}", {"time": steps}), tmp_path / f"{nodes}"
        gridshift("run", source, dest, *request, f"--nodes={nodes}", "--threads=2")
        request.check(source, dest)
        hashes.append(chunk_hashes(dest))
    assert hashes[0] == hashes[1] == hashes[2]


@pytest.mark.parametrize(("side", "share"), [(20, 0.3), (600, 1.0)])
def test_a_plan_counts_on_quantile_bounds_only_if_they_fit_a_frame(tmp_path, side, share):
    zarr.open_group(tmp_path / "in", mode="w").create_array(
        "t2m",
        shape=(8760, 600, 600),
        chunks=(1, 20, 20),
        dtype="f4",
        dimension_names=["time", "lat", "lon"],
    )
    request = Request(reduce=("quantile:0.9",), chunks={"lat": side, "lon": side})
    plan = gridshift("plan", tmp_path / "in", *request, "--nodes=4", "--memory=8GiB", "--threads=2")
    assert plan["bytes_sent"] / plan["bytes_read"] == pytest.approx(share)


def find_counts(document):
    """The `counts` of a manifest, however deep its envelope."""
    if isinstance(document, dict):
        yield from [document["counts"]] if "counts" in document else ()
        for value in document.values():
            yield from find_counts(value)


def test_each_manifest_accounts_for_its_elements(tmp_path, cluster):
    days, dest = weather(), tmp_path / "out"
    source = write(days, tmp_path / "in", {"time": 1})

    outcome = cluster.run(source, dest, *Request(reduce=("median",), by="year"))

    texts = (path.read_bytes() for path in files(dest))
    manifests = [json.loads(text) for text in texts if b'"planned"' in text]
    found = [counts for manifest in manifests for counts in find_counts(manifest)]
    expected = [
        {"planned": year.size, "read": year.size, "received": year.size, "valid": int(year.count())}
        for _, year in days["t2m"].groupby("time.year")
    ]
    assert sorted(found, key=lambda counts: counts["planned"]) == sorted(
        expected, key=lambda counts: counts["planned"]
    )
    assert outcome["valid_elements"] == open_zarr(dest)["t2m_count"].sum()
    assert not outcome["warnings"]


@pytest.mark.parametrize("days_a_chunk", [1, 100], ids=["a sub-shuffle a year", "one for all"])
def test_a_year_with_fewer_valid_values_is_pointed_out(tmp_path, cluster, days_a_chunk):
    days = weather(steps=1461)
    days["t2m"].loc["2020-03":"2020-03"] = np.nan
    source = write(days, tmp_path / "in", {"time": days_a_chunk})

    outcome = cluster.run(source, tmp_path / "out", *Request(reduce=("mean",), by="year"))

    [warning] = outcome["warnings"]
    assert "2020" in warning


def test_a_reduction_over_space_in_unequal_periods_is_one_array(tmp_path, cluster):
    source = write(weather(steps=200), tmp_path / "in", {"time": 1})
    request = Request(reduce=("mean",), over=("lat", "lon"), chunks={"time": "month"})

    assert not cluster.run(source, tmp_path / "out", *request)["groups"]
    request.check(source, tmp_path / "out")
