"""Requests that differ in one thing, on one cluster with every cache on, each equal xarray."""

import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from support import Cluster, wait_until
from support import gridshift as command
from support.data.archives import weather, write

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture(scope="module")
def caching(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("caching")) as cluster:
        cluster.add(1, "--cache=1GiB", "--local-cache=64MiB")
        yield cluster


def is_idle(cluster):
    return not any(node["memory_used_bytes"] for node in cluster.status()["nodes"])


def assert_all_equal_xarray(cluster, path, expected: xr.Dataset, requests):
    lazy = gridshift.source(path)
    for request in requests:
        found = request(lazy).compute(cluster=cluster.location, temp_store=path.parent)
        np.testing.assert_allclose(found, request(expected.astype("f8")), rtol=1e-12)
        wait_until(lambda: is_idle(cluster), "the caches to be written")


def test_days_that_begin_at_another_hour(caching, tmp_path):
    """All chunks of a shard have one version, so only the key tells them apart."""
    data = weather(24 * 20, (4, 6), freq="h").fillna(280)
    path = write(data, tmp_path / "in", {"time": 1}, shards=(24 * 20, 4, 6))

    def mean_of_daily(extreme, offset):
        return lambda ds: getattr(ds.t2m.resample(time="24h", offset=offset), extreme)().mean(
            "time"
        )

    pairs = [("max", "6h"), ("max", "18h"), ("min", "18h"), ("min", "7h")]
    assert_all_equal_xarray(caching, path, data, [mean_of_daily(*pair) for pair in pairs])


def test_a_source_has_the_same_keys_as_the_first_of_a_job_and_as_a_later_one(caching, tmp_path):
    """Both sources have a `t2m` of one shape, so only their places tell them apart."""
    data = {"a": weather(240, (4, 6), freq="h").fillna(280)}
    data["b"] = data["a"] + 1
    lazy = {
        name: gridshift.source(write(ds, tmp_path / name, {"time": 24}))
        for name, ds in data.items()
    }
    for order, reused in (("ab", False), ("ba", True)):
        medians = gridshift.Dataset({name: lazy[name].t2m.median("time") for name in order})
        job = medians.submit(tmp_path / order, cluster=caching.location)
        for name, found in job.result()[["a", "b"]].items():
            np.testing.assert_allclose(found, data[name].t2m.median("time"), rtol=1e-6)
        assert job.status().sub_shuffles_reused == 2 * reused
        wait_until(lambda: is_idle(caching), "the caches to be written")


def test_a_later_source_can_be_rechunked_into_a_group_for_each_period(caching, tmp_path):
    data = weather(24 * 70, (2, 3), freq="h")
    scan = {
        "op": "scan",
        "variables": ["t2m"],
        "source": str(write(data, tmp_path / "b", {"time": 24})),
    }
    operators = [
        scan,
        {"op": "rechunk", "input": 0, "chunks": {"time": "month"}},
        {"op": "write", "outputs": [{"input": 1}]},
    ]
    (tmp_path / "plan").write_text(json.dumps({"version": 3, "operators": operators}))
    places = ["synth://?years=2019&grid=2x2", tmp_path / "out", "--cluster", caching.location]
    command("run", *places, "--plan", tmp_path / "plan")
    assert len(xr.open_datatree(tmp_path / "out", engine="zarr").children) == 3
    xr.testing.assert_equal(gridshift.open(tmp_path / "out").t2m, data.t2m)


def test_groups_that_were_chosen_to_collide_with_the_months(caching, tmp_path):
    """With these lengths of some months, the groups have the same XXH3 as the true ones."""
    lengths = {23: 8, 25: 34, 27: 49, 29: 18, 35: 8, 37: 18, 39: 14, 41: 40, 47: 77, 49: 33}
    lengths |= {51: 27, 53: 32}
    days, months = pd.date_range("2001", "2006-12-31"), list(range(1, 13))
    data = xr.Dataset({"x": (("time", "lat"), np.float32(days.month)[:, None])}, {"time": days})
    periods = enumerate(pd.period_range("2001-01", "2006-12", freq="M"))
    runs = [[at % 12, 0, lengths.get(at, month.days_in_month)] for at, month in periods]
    grouping = {"keys": [{"name": "month", "labels": {"integers": months}, "codes": runs}]}
    operators = [
        {"op": "scan"},
        {"op": "aggregate", "inputs": [0], "grouping": grouping, "functions": [{"name": "mean"}]},
        {"op": "write", "outputs": [{"input": 1}]},
    ]
    (tmp_path / "plan.json").write_text(json.dumps({"version": 3, "operators": operators}))
    source = write(data, tmp_path / "in", {})

    caching.run(source, tmp_path / "forged", "--plan", tmp_path / "plan.json")
    caching.run(source, tmp_path / "true", "--by=time.month", "--reduce=mean")

    assert xr.open_zarr(tmp_path / "true").x.values.ravel().tolist() == months
