"""A user's quota of open jobs holds through a failover."""

import os
import signal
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
