"""A user's quota of open jobs counts all that they keep, and holds through a failover."""

import base64
import json
import os
import signal
import zlib
from concurrent.futures import ThreadPoolExecutor

from promises.users.command import ENDS, PATIENCE, command
from support import wait_until
from support.data.archives import synthetic
from support.multi_user import MultiUserCluster

QUOTA = 200
ENDLESS = synthetic("1980..2024", "1500x1500"), "--reduce=mean"  # 3.5 TB


def test_a_new_coordinator_keeps_a_full_quota_and_admits_no_more(tmp_path, new_cluster):
    shared = MultiUserCluster(new_cluster(2, "--threads=1"), tmp_path)

    def submit(name, user="ada") -> dict:
        where = (tmp_path / user / str(name), "--cluster", shared.folder)
        return command("run", *ENDLESS, *where, "--detach", PATIENCE, token=shared.tokens[user])

    def assert_no_more():
        refusal = submit("extra")
        assert refusal["status"] == 2, refusal
        assert not (shared.ada / "extra").exists()

    with ThreadPoolExecutor(4) as pool:
        admitted = list(pool.map(submit, range(QUOTA)))
    assert [call for call in admitted if call["status"]] == []
    jobs = {call["report"]["id"] for call in admitted}
    assert_no_more()

    os.kill(shared.coordinator()["pid"], signal.SIGKILL)
    assert_no_more()
    shown = shared.cluster.status(PATIENCE)["jobs"]
    assert {job["id"] for job in shown if job["state"] not in ENDS} == jobs

    assert submit("first", user="bo")["status"] == 0
    shared.command("ada", "cancel", shared.folder, jobs.pop(), PATIENCE)
    wait_until(lambda: submit("extra")["status"] == 0, "the freed place to be given")


def test_a_request_counts_against_the_quota_though_its_plan_is_small(tmp_path, new_cluster):
    shared = MultiUserCluster(new_cluster(1, "--memory=256MiB", "--threads=1"), tmp_path)

    def submit(name: str, attribute_values: int) -> dict:
        zero = {"dtype": "float64", "data": base64.b64encode(zlib.compress(bytes(8))).decode()}
        zero["attributes"] = {"note": [0] * attribute_values}
        total = [{"input": 0}, {"input": 1}, {"call": ["add", [0, 1]]}]
        operators = [
            {"op": "scan", "variables": ["t2m"]},
            {"op": "literal", "dims": ["lon"], "shape": [1], "values": {"numbers": zero}},
            {"op": "map", "inputs": [0, 1], "expr": total},
            {"op": "aggregate", "inputs": [2], "functions": [{"name": "mean"}]},
            {"op": "write", "outputs": [{"input": 3}]},
        ]
        (plan := tmp_path / "plan.json").write_text(
            json.dumps({"version": 3, "operators": operators})
        )
        source = synthetic("1980..2024", "100000x1")
        return shared.run(
            "ada", source, shared.ada / name, f"--plan={plan}", "--detach", status=None
        )

    assert "--memory" in submit("vast", 400_000).get("error", "")
    assert "id" in submit("first", 30_000)
    assert "again later" in submit("second", 30_000)["error"]
    assert "id" in submit("small", 1)
