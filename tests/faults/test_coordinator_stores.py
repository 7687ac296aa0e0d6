"""A coordinator that cannot use a job's store hands over, but not as often as a user may like."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import files, gridshift, wait_until
from support.data import netcdf
from support.data.archives import chunk_path, weather, write
from support.faults import BadDisk, Held, Proxy
from support.multi_user import MEAN, MultiUserCluster
from support.servers.clouds import WebServer

NO_OTHER_FAILOVER = "--silence=2m"


def response(status: str, code="") -> bytes:
    body = f"<Error><Code>{code}</Code></Error>" if code else ""
    head = f"HTTP/1.1 {status}\r\nContent-Length: {len(body)}\r\nConnection: close"
    return f"{head}\r\n\r\n{body}".encode()


def deny_writes(request: bytes):
    return response("403 Forbidden") if request.startswith(b"PUT ") else None


def fail_all(_):
    return response("400 Bad Request")


def deny_chunks(request: bytes):
    """Like a path that loses large packets, this lets metadata pass."""
    return response("403 Forbidden") if re.match(rb"GET \S*/c/", request) else None


def through(proxy: Proxy) -> dict[str, str]:
    return {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_address[1]}"}


@pytest.mark.parametrize(
    ("fault", "remote"),
    [
        (deny_writes, "out"),
        (fail_all, "out"),
        (fail_all, "in"),
        (deny_chunks, "in"),
    ],
)
def test_a_job_runs_though_the_coordinator_alone_cannot_use_its_bucket(
    tmp_path, s3, new_cluster, fault, remote
):
    places = {"in": write(weather(), tmp_path / "in", {"time": 400}), "out": tmp_path / "out"}
    s3.upload(places["in"], f"{(bucket := s3.bucket())}/in")
    places[remote] = f"{bucket}/{remote}"
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), fault) as proxy:
        cluster = new_cluster(0, env=s3.env)
        cluster.add(3, env=through(proxy))
        cluster.add(1)

        cluster.run(*places.values(), *MEAN)

    assert len(cluster.events("coordinator_elected")) == 2, "the healthy node took over at once"


def deny_listings(request: bytes):
    return response("403 Forbidden") if re.match(rb"GET \S*list-type", request) else None


def test_a_job_runs_though_the_coordinator_alone_cannot_list_its_files(tmp_path, s3, new_cluster):
    netcdf.monthly(tmp_path / "in")
    s3.upload(tmp_path / "in", folder := f"{s3.bucket()}/in")
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), deny_listings) as proxy:
        cluster = new_cluster(0, env=s3.env)
        cluster.add(1, NO_OTHER_FAILOVER, env=through(proxy))
        cluster.add(1, NO_OTHER_FAILOVER)

        cluster.run(f"{folder}/*.nc", tmp_path / "out", *MEAN)

    assert len(cluster.events("coordinator_elected")) == 2


def test_nodes_that_lack_different_things_do_not_hand_over_for_ever(tmp_path, s3, new_cluster):
    """Each passes the probe that the other has failed."""
    s3.upload(write(weather(), tmp_path / "in", {"time": 400}), source := f"{s3.bucket()}/in")
    cluster = new_cluster(0, env=s3.env)

    def elections() -> int:
        return len(cluster.events("coordinator_elected"))

    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as proxies:
        for fault in (deny_listings, deny_chunks):
            proxy = proxies.enter_context(Proxy(("127.0.0.1", 0), (s3.host, s3.port), fault))
            cluster.add(1, "--silence=20s", env=through(proxy))
        run = pool.submit(cluster.run, source, tmp_path / "out", *MEAN, status=1)
        wait_until(lambda: run.done() or elections() > 10, "the request to end", timeout_s=400)
        assert 2 <= elections() <= 10

    assert "403" in run.result()["error"]


@pytest.mark.long
def test_a_job_runs_though_the_coordinator_alone_gets_no_answer_for_chunks(
    tmp_path, s3, new_cluster
):
    source, has_ended = f"{s3.bucket()}/in", threading.Event()
    s3.upload(write(weather(), tmp_path / "in", {"time": 400}), source)

    def ignore_chunks(request: bytes):
        if deny_chunks(request):
            has_ended.wait()

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), ignore_chunks) as proxy:
        cluster = new_cluster(0, env=s3.env)
        cluster.add(1, "--silence=40s", env=through(proxy))
        cluster.add(1, "--silence=40s")
        job = cluster.run(source, tmp_path / "out", *MEAN, "--patience=5m", status=None)
        has_ended.set()

    assert job.get("state") == "committed", job


def test_a_job_ends_well_though_the_coordinator_alone_cannot_read_its_dest(tmp_path, new_cluster):
    source, dest = write(weather(), tmp_path / "in", {"time": 400}), tmp_path / "out"
    disk, cluster = BadDisk(tmp_path, dest, "later-failing-reads"), new_cluster(0)
    cluster.add(1, NO_OTHER_FAILOVER, env=disk.env)
    cluster.add(2, NO_OTHER_FAILOVER)
    with Held(chunk_path(source, 1)):
        job = cluster.submit(source, dest, *MEAN)
        disk.strike()

    assert cluster.wait(job, status=None)["state"] == "committed"


def test_a_result_is_deleted_though_the_coordinator_alone_cannot_use_its_bucket(
    tmp_path, s3, new_cluster
):
    source, dest = write(weather(), tmp_path / "in", {"time": 400}), f"{s3.bucket()}/out"
    (cluster := new_cluster(1, env=s3.env)).run(source, dest, *MEAN)
    cluster.kill()
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), fail_all) as proxy:
        cluster.add(1, env=through(proxy))
        cluster.add(1)

        assert gridshift("delete", dest, f"--cluster={cluster.location}")["deleted"]

    assert not files(s3.path(dest))


def test_a_user_takes_turns_with_buckets_that_different_nodes_can_use(tmp_path, s3, new_cluster):
    site, buckets = MultiUserCluster(new_cluster(0), tmp_path), [s3.bucket(), s3.bucket()]
    with contextlib.ExitStack() as proxies:
        for bucket in buckets:
            gridshift("allow", site.folder, "--user=ada", f"--write={bucket}")

            def deny(request: bytes, bucket=bucket):
                name = bucket.removeprefix("s3://")
                return response("403 Forbidden") if name.encode() in request else None

            proxy = proxies.enter_context(Proxy(("127.0.0.1", 0), (s3.host, s3.port), deny))
            site.cluster.add(1, env=s3.env | through(proxy))
        for turn in range(3):
            site.run("ada", site.era, f"{buckets[turn % 2]}/{turn}", *MEAN, "--detach")


def test_a_users_server_cannot_depose_one_coordinator_after_another(tmp_path, new_cluster):
    site, recent = MultiUserCluster(new_cluster(3), tmp_path), []

    def admit_only_other_nodes(request):
        """Denies the planner's GET, and the two probes that follow: each a HEAD and then a GET."""
        if request.command == "GET" and recent[-1:] != ["HEAD"]:
            recent.clear()
        if request.command == "HEAD" and recent.count("HEAD") == 2:
            return 404, {}, b""
        recent.append(request.command)
        return 403, {}, b""

    with WebServer(admit_only_other_nodes) as server:
        gridshift("allow", site.folder, f"--read={server.origin}")
        for _ in range(4):
            site.run("ada", f"{server.origin}/a", site.ada / "out", status=1)

    assert len(site.cluster.events("coordinator_elected")) == 3, "two handovers, and no more"
    site.run("bo", site.era, site.bo / "out")


def test_the_cache_gives_way_to_a_lease_in_a_full_bucket(tmp_path, s3, new_cluster):
    location, source = f"{s3.bucket()}/cluster", write(weather(), tmp_path / "in", {"time": 400})
    cluster = new_cluster(1, "--cache=1GiB", location=location, env=s3.env)
    cluster.run(source, tmp_path / "out", *MEAN)
    cluster.kill()

    def cached() -> int:
        return sum(path.is_file() for path in s3.path(f"{location}/cache").rglob("*"))

    def enforce_quota(request: bytes):
        with contextlib.suppress(FileNotFoundError):
            if request.startswith(b"PUT ") and cached() >= quota:
                return response("403 Forbidden", "QuotaExceeded")
        return None

    quota = cached()
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), enforce_quota) as proxy:
        cluster.launch("--silence=1s", env=through(proxy))
        wait_until(lambda: cluster.events("coordinator_elected")[1:], "an election")
