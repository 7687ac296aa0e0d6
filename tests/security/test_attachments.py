"""Large operands are stored with their job, also for a user with a token, and go with it."""

import json
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import gridshift as command
from support.multi_user import MultiUserCluster
from support.watch import wait_until

SOURCE = "synth://?years=2001..2001&grid=600x800"


@pytest.fixture(scope="module")
def request_and_answer():
    """The means of three regions, whose weights take 11 MB and cannot be compressed."""
    t2m = gridshift.source(SOURCE).t2m.isel(time=slice(4))
    masks = xr.DataArray(np.random.default_rng(1).random((3, 600, 800)), dims=["r", "lat", "lon"])
    expected = t2m.compute().astype("f8").weighted(masks).mean(["lat", "lon"])
    return t2m, masks, expected


def test_a_user_with_a_token_sends_weights_of_any_size(request_and_answer, new_cluster, tmp_path):
    (t2m, masks, expected), shared = request_and_answer, MultiUserCluster(new_cluster(2), tmp_path)
    t2m.to_zarr(shared.data / "hours")
    t2m.regions(masks, 1).mean().plan().save(tmp_path / "plan.json")
    plan = f"--plan={tmp_path}/plan.json"
    shared.run("ada", shared.data / "hours", shared.bo / "out", plan, status=2)
    shared.run("ada", shared.data / "hours", shared.ada / "out", plan)
    np.testing.assert_allclose(xr.open_zarr(shared.ada / "out").t2m, expected, 1e-12)
    again = shared.run("ada", shared.data / "hours", shared.ada / "out", plan)
    assert again["sub_shuffles_reused"] == again["sub_shuffles"]
    wait_until(
        lambda: not any(Path(shared.folder).glob("references/*/attachments/*")), "their removal"
    )


def test_any_large_operand_is_attached_also_in_a_bucket(
    request_and_answer, new_cluster, s3, tmp_path, monkeypatch
):
    t2m, masks, expected = request_and_answer
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    cluster = new_cluster(2, location=s3.bucket() + "/cluster", env=s3.env)
    for lazy in (t2m.weighted(masks).mean(["lat", "lon"]), t2m.regions(masks, 1).mean()):
        found = lazy.compute(cluster=cluster.location, temp_store=tmp_path)
        np.testing.assert_allclose(found, expected, 1e-12)


def test_a_plan_whose_data_was_edited_is_refused(request_and_answer, cluster, tmp_path):
    t2m, masks, _ = request_and_answer
    plan = (t2m * masks[0]).plan().logical_plan
    [literal] = [operator for operator in plan["operators"] if operator["op"] == "literal"]
    literal["values"]["attached"]["data"].reverse()
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    options = f"--plan={tmp_path}/plan.json", f"--cluster={cluster.location}"
    refused = command("run", SOURCE, tmp_path / "out", *options, status=2)
    assert "lacks the `data` of its chunk 0" in refused.stderr
