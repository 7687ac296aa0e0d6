"""`plan` on a cluster is for its nodes, and predicts the wait from what it has measured."""

import gridshift as gs
from support import MAIN_JOB, gridshift, wait_until
from support.data.archives import synthetic

SOURCE = synthetic("2015..2020", "10x20")


def test_the_wait_is_known_after_one_job_and_leaves_out_what_is_cached(new_cluster, tmp_path):
    cluster = new_cluster(2, "--cache=1GiB")

    def plan(years):
        flags = (f"--sel=time={years}", f"--cluster={cluster.location}")
        return gridshift("plan", SOURCE, *MAIN_JOB, *flags)

    first = plan("2017")
    assert (first["nodes"], first["wait_s"], first["jobs_ahead"]) == (2, None, 0)

    cluster.run(SOURCE, tmp_path / "p90.zarr", *MAIN_JOB, "--sel=time=2017")
    wait_until(lambda: plan("2018")["wait_s"], "the job to be measured")

    repeat, one_new, two_new = (plan(years)["wait_s"] for years in ("2017", "2018", "2018..2019"))
    assert repeat == 0
    assert round(two_new / one_new, 2) == 2
    assert round(plan("2017..2018")["wait_s"] / one_new, 2) == 1


def test_python_plans_for_the_cluster_that_the_job_would_use(new_cluster, tmp_path):
    cluster = new_cluster(3)
    t2m = gs.source(SOURCE)["t2m"].sel(time="2019")
    assert (t2m.min("time").plan().nodes, t2m.min("time").plan().wait_s) == (1, None)
    t2m.max("time").to_zarr(tmp_path / "max.zarr", cluster=cluster.location)

    wait_until(lambda: t2m.min("time").plan(cluster=cluster.location).wait_s, "a measurement")
    with gs.Client(cluster.location):
        plan = t2m.min("time").plan()

    assert (plan.nodes, plan.queue_s) == (3, 0)
    assert "wait" in repr(plan)
