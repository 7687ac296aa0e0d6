"""A stage that reads an earlier stage's output: what survives a failure, and what is trusted."""

import json
import re
import shutil

import numcodecs
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import gridshift
import support
from support.faults import Proxy
from support.multi_user import MultiUserCluster

pytestmark = pytest.mark.filterwarnings("ignore")

# The days of each year on which `v` exceeds the 90th percentile of `u`.
OPERATORS = [
    {"op": "scan", "variables": ["u"]},
    {"op": "rechunk", "input": 0, "chunks": {"lat": 3}},
    {
        "op": "aggregate",
        "inputs": [1],
        "functions": [{"name": "quantile", "parameters": {"q": [0.9]}}],
    },
    {"op": "scan", "variables": ["v"]},
    {
        "op": "map",
        "inputs": [3, 2],
        "expr": [{"input": 0}, {"input": 1}, {"call": ["greater", [0, 1]]}],
    },
    {
        "op": "aggregate",
        "inputs": [4],
        "grouping": {"period": "year"},
        "functions": [{"name": "sum"}],
    },
    {"op": "write", "outputs": [{"input": 5}]},
]


class Interrupted:
    """A job whose first stage has committed, and whose second has failed on a missing chunk."""

    def __init__(self, cluster, folder):
        self.cluster, self.source, self.dest = cluster, folder / "in", folder / "out"
        values = np.random.default_rng(0).random((2, 730, 6, 4))
        dims, time = ("time", "lat", "lon"), pd.date_range("2021-01-01", periods=730)
        self.input = xr.Dataset({"u": (dims, values[0]), "v": (dims, values[1])}, {"time": time})
        self.input.chunk(time=73).to_zarr(self.source, zarr_format=3)
        self.plan = folder / "plan.json"
        self.plan.write_text(json.dumps({"version": 3, "operators": OPERATORS}))

        chunk = self.source / "v/c/9/0/0"
        chunk.rename(folder / "aside")
        assert "v/c/9/0/0" in self.run(status=1)["error"]
        (folder / "aside").rename(chunk)

    def run(self, **options):
        return self.cluster.run(
            self.source, self.dest, "--plan", self.plan, "--no-reuse", **options
        )

    def intermediates(self):
        files = self.dest.glob("__gridshift/*/intermediate/**/*")
        return sorted(file for file in files if file.is_file())


@pytest.fixture
def job(cluster, tmp_path):
    return Interrupted(cluster, tmp_path)


def test_an_earlier_stage_is_resumed_and_its_output_is_removed_at_the_end(job):
    assert len(job.intermediates()) == 2
    assert {*gridshift.open(job.dest, partial=True)} == {
        "v",
        "v_count",
        "v_present",
        "v_count_present",
    }
    with pytest.raises(FileNotFoundError):  # A count is withheld, and no intermediate output shows.
        xr.open_zarr(job.dest)

    resumed = job.run()
    assert resumed["sub_shuffles_reused"] >= 1
    # Each year takes five chunks of `v`, and both intermediate files. `u` has ten more.
    assert resumed["input_chunks"] <= 2 * (5 + 2), "`u` was read again"
    assert not list(job.dest.rglob("intermediate"))
    expected = (job.input.v > job.input.u.quantile(0.9, "time")).resample(time="YS").sum()
    xr.testing.assert_equal(xr.open_zarr(job.dest).v, expected)

    assert support.gridshift("verify", job.dest)["complete"]
    again = job.run()
    assert (again["sub_shuffles_reused"], again["input_chunks"]) == (3, 0)


def test_stages_on_objects_run_in_the_least_memory_that_their_plan_names(new_cluster, s3, tmp_path):
    """The simulation cannot show this, since its estimates leave out its objects (journal 1944)."""
    values = np.random.default_rng(0).random((2, 730, 6, 2000))
    dims, time = ("time", "lat", "lon"), pd.date_range("2021-01-01", periods=730)
    data = xr.Dataset({"u": (dims, values[0]), "v": (dims, values[1])}, {"time": time})
    data.chunk(time=146).to_zarr(tmp_path / "in", zarr_format=3)
    s3.upload(tmp_path / "in", source := f"{s3.bucket()}/in")
    (plan := tmp_path / "plan.json").write_text(json.dumps({"version": 3, "operators": OPERATORS}))
    node = ("--threads=1", "--scratch-budget=256MiB")
    estimate = support.gridshift("plan", source, "--plan", plan, "--nodes=1", *node, env=s3.env)
    assert estimate["least_memory_bytes"] > 40 << 20, "any node has that much"

    cluster = new_cluster(1, *node, f"--memory={estimate['least_memory_bytes']}", env=s3.env)
    cluster.run(source, dest := f"{s3.bucket()}/out", "--plan", plan)
    expected = (data.v > data.u.quantile(0.9, "time")).resample(time="YS").sum()
    xr.testing.assert_equal(xr.open_zarr(s3.path(dest)).v, expected)


def test_a_token_holders_job_leaves_no_folder_of_intermediate_files(new_cluster, tmp_path):
    shared, plan = MultiUserCluster(new_cluster(1), tmp_path), tmp_path / "plan.json"
    operators = [it | {"variables": ["t2m"]} if "variables" in it else it for it in OPERATORS]
    plan.write_text(json.dumps({"version": 3, "operators": operators}))
    shared.run("ada", shared.era, dest := shared.ada / "out", "--plan", plan)
    assert not list(dest.rglob("intermediate"))


def test_a_complete_job_commits_though_its_intermediate_files_cannot_be_listed(job, s3):
    def deny_listing(request: bytes) -> bytes | None:
        if re.match(rb"GET \S*prefix=\S*intermediate", request):
            return b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"

    job.dest = s3.path(url := f"{s3.bucket()}/out")
    run = ("run", job.source, url, "--plan", job.plan)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), deny_listing) as proxy:
        endpoint = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        (warning,) = support.gridshift(*run, env=s3.env | endpoint)["warnings"]
    assert "are left in DEST" in warning
    assert job.intermediates()

    assert not support.gridshift(*run, env=s3.env)["warnings"]
    assert not job.intermediates()


def reverse_values(file):
    """Leaves a valid chunk of the same length, but with other values."""
    values = np.frombuffer(numcodecs.Blosc().decode(file.read_bytes()), "f8")
    forged = numcodecs.Blosc("lz4", 5, numcodecs.Blosc.SHUFFLE).encode(values[::-1].copy())
    assert len(forged) == file.stat().st_size
    file.write_bytes(forged)


def assert_is_finished(job):
    job.run()
    expected = (job.input.v > job.input.u.quantile(0.9, "time")).resample(time="YS").sum()
    xr.testing.assert_equal(xr.open_zarr(job.dest).v, expected)
    assert support.gridshift("verify", job.dest)["complete"]
    assert not job.intermediates()


@pytest.mark.parametrize(
    "damage",
    [reverse_values, lambda file: file.write_bytes(bytes(file.stat().st_size))],
    ids=["forged", "zeroed"],
)
def test_a_changed_intermediate_file_fails_the_job(job, damage):
    damage(damaged := job.intermediates()[0])

    error = job.run(status=1)["error"]
    assert "intermediate" in error.replace(str(job.dest), "")
    assert ("--overwrite" if damage is reverse_values else "that file is there, remove it") in error
    assert not gridshift.open(job.dest, partial=True).v_present.sel(time="2022").any()
    with pytest.raises(FileNotFoundError):  # A stock reader gets no count at all.
        xr.open_zarr(job.dest)

    damaged.unlink()
    assert_is_finished(job)


each_loss = pytest.mark.parametrize(
    "damage",
    [lambda file: file.write_bytes(bytes(1 << 20)), lambda file: file.unlink()],
    ids=["huge", "deleted"],
)


@each_loss
def test_an_intermediate_file_that_is_lost_just_before_it_is_read_fails_the_job(job, s3, damage):
    job.dest, damaged = s3.path(url := f"{s3.bucket()}/out"), []

    def damage_the_first(request: bytes) -> None:
        wanted = re.match(rb"GET \S*/out/(__gridshift/\w+/intermediate/[^\s?]+)", request)
        if wanted and not damaged:
            damaged.append(job.dest / wanted[1].decode())
            damage(damaged[0])

    run = ("run", job.source, url, "--plan", job.plan)
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), damage_the_first) as proxy:
        endpoint = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}
        error = support.gridshift(*run, env=s3.env | endpoint, status=1)["error"]
    assert damaged
    assert "intermediate" in error


@each_loss
def test_a_lost_intermediate_file_is_computed_again(job, damage):
    damage(job.intermediates()[0])
    assert_is_finished(job)


def test_a_lost_intermediate_file_is_not_computed_again_from_other_input(job):
    job.intermediates()[0].unlink()
    zarr.open_array(job.source / "u", mode="r+")[:100] = 99

    assert "other values" in job.run(status=1)["error"]
    assert len(job.intermediates()) == 1


def test_ddof_for_all_reductions_and_for_one_resume_each_other(cluster, tmp_path):
    source = "synth://?years=2019&grid=2x3"
    cluster.run(source, tmp_path / "out", "--reduce=var", "--ddof=1", "--no-reuse")
    resumed = cluster.run(source, tmp_path / "out", "--reduce=var:ddof=1", "--no-reuse")
    assert resumed["sub_shuffles_reused"] == resumed["sub_shuffles"]


def test_a_late_removal_of_intermediate_files_cannot_name_those_of_the_next_result(job, tmp_path):
    earlier = job.intermediates()
    for folder in (job.source, job.dest):
        shutil.rmtree(folder)
    later = Interrupted(job.cluster, tmp_path).intermediates()
    assert len(earlier) == len(later) == 2
    assert not set(earlier) & set(later)
