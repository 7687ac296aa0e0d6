"""With damaged, outdated or full storage in CLUSTER, the cluster goes on or says why it cannot."""

import contextlib
import json
import signal
import threading

import pytest
import xxhash

import gridshift as gs
from support import chunk_hashes, files, folder_bytes, gridshift, wait_until
from support.clients.wire import OK, PROBE, PROTOCOL, UNIMPLEMENTED, Channel
from support.faults import BadDisk, Held, pause
from support.multi_user import MultiUserCluster

TINY = ("synth://?years=2000..2000&grid=2x2", "--reduce=max")
YEARLY = ("--var=t2m", "--by=year", "--reduce=max")
QUICK = "--silence=1s"


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    folder = tmp_path_factory.mktemp("state") / "source.zarr"
    gridshift("synth", folder, "--years=2000..2001", "--grid=2x2")
    return folder


@pytest.fixture
def stranded(new_cluster, source, tmp_path):
    """A cluster whose nodes were killed with the year 2000 of a job committed, and that job."""
    cluster = new_cluster(1, QUICK)
    with Held(source / "t2m/c/10000/0/0"):
        job = cluster.submit(source, tmp_path / "out", *YEARLY)
        wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "the first year")
        cluster.kill()
    return cluster, job


def run_tiny_job(cluster, name="tiny"):
    cluster.run(TINY[0], cluster.home / name, *TINY[1:])


def enveloped(record: dict, **envelope) -> str:
    checksum = xxhash.xxh3_64_intdigest(json.dumps(record).encode())
    return json.dumps(envelope | {"checksum": checksum, "record": record})


def edit(path, fields: dict, **envelope):
    stored = json.loads(path.read_text())
    path.write_text(enveloped(stored.pop("record") | fields, **stored | envelope))


def newest_lease(cluster):
    return max((cluster.location / "lease").glob("[0-9]" * 10))


def is_reported(cluster, key) -> bool:
    kept = (cluster.location / "damaged" / key.replace("/", "-")).exists()
    return kept and any(f"{key} was set aside" in it for it in cluster.status()["faults"])


@contextlib.contextmanager
def renewed_by_another_version(lease):
    """Does to the lease what a coordinator of a future version would."""
    stop, record = threading.Event(), {"term": 1, "nodes": 1, "state": "held"}
    record["holder"] = {"id": "0000000000000001", "address": "127.0.0.1:1"}

    def renew(renewals):
        renewed = enveloped(record | {"renewals": renewals}, format=999, release="99.0.0")
        lease.with_suffix(".new").write_text(renewed)
        lease.with_suffix(".new").rename(lease)

    def keep_renewing(renewals=0):
        while not stop.wait(0.1):
            renew(renewals := renewals + 1)

    renew(0)
    (thread := threading.Thread(target=keep_renewing)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_a_damaged_job_record_fails_only_its_job(stranded):
    cluster, job = stranded
    (cluster.location / "jobs" / job).write_bytes(b"")
    cluster.add(1, QUICK)
    run_tiny_job(cluster)
    assert "damaged" in cluster.wait(job, status=1)["error"]
    assert is_reported(cluster, f"jobs/{job}")


def test_a_job_that_fails_without_its_plan_says_if_it_could_not_be_fenced(stranded, tmp_path):
    cluster, job = stranded
    (cluster.location / "jobs" / job).write_bytes(b"")
    cluster.add(1, env=BadDisk(tmp_path, tmp_path / "out", "read-only").env)
    assert "more of it may yet commit" in cluster.wait(job, status=1)["error"]


def test_the_record_of_a_submission_that_was_taken_back_is_no_job(stranded, source, tmp_path):
    cluster, job = stranded

    def jobs_of_a_new_coordinator():
        """It waits a quarter of its silence for DEST, and would wait longer for an old lease."""
        for lease in (cluster.location / "lease").iterdir():
            lease.unlink()
        cluster.add(1, "--silence=120s")
        return str(cluster.status()["jobs"])

    with Held(source / "t2m/c/10000/0/0"):
        assert job in jobs_of_a_new_coordinator()
        cluster.kill()
    (generations,) = tmp_path.glob("out/__gridshift/*/generations")
    (generations / "0.closed").write_text("taken back")
    assert job not in jobs_of_a_new_coordinator()
    run_tiny_job(cluster)
    assert job not in str(cluster.status()["jobs"])
    cluster.run(source, tmp_path / "out", *YEARLY)


def test_a_damaged_final_status_of_an_open_job_is_ignored(stranded):
    cluster, job = stranded
    (cluster.location / "ended" / job).write_bytes(b"{")
    cluster.add(1, QUICK)
    assert cluster.wait(job)["state"] == "committed"
    assert is_reported(cluster, f"ended/{job}")


def test_a_job_with_a_damaged_reason_for_closing_still_ends(stranded):
    cluster, job = stranded
    (cluster.location / "closing" / job).write_bytes(b"{")
    cluster.add(1, QUICK)
    assert cluster.wait(job, status=1)["state"] == "cancelled"
    assert is_reported(cluster, f"closing/{job}")


@pytest.mark.alone
def test_a_record_that_the_store_withholds_is_waited_for_and_not_given_up(stranded):
    cluster, job = stranded
    with Held(cluster.location / "jobs" / job):
        cluster.add(1, QUICK)
        run_tiny_job(cluster)
        asked = gridshift("wait", cluster.location, job, "--patience=1s", status=1)
        assert "not recovered yet" in asked["error"]
    assert cluster.wait(job)["state"] == "committed"
    assert not files(cluster.location / "damaged")


def test_no_result_is_deleted_while_a_job_that_may_read_it_is_being_recovered(
    new_cluster, source, tmp_path
):
    cluster, daily = new_cluster(1, QUICK), tmp_path / "daily"
    cluster.run(source, daily, "--var=t2m", "--chunks=time=year")
    with Held(daily / "t2m/c/1/0/0") as chunk:
        job = cluster.submit(daily, tmp_path / "out", *YEARLY)
        chunk.wait_for_reader()
        cluster.kill()
    with Held(cluster.location / "jobs" / job):
        cluster.add(1, QUICK)
        gridshift("delete", daily, "--cluster", cluster.location, status=None)
    assert cluster.wait(job)["state"] == "committed"


@pytest.mark.alone
@pytest.mark.parametrize("command", ["status", "wait", "cancel", "run", "down"])
def test_every_command_gives_up_on_a_coordinator_that_is_not_ready(stranded, command):
    cluster, job = stranded
    edit(newest_lease(cluster), {"state": "shut_down"})
    arguments = {
        "run": (TINY[0], cluster.home / "tiny", "--cluster", cluster.location),
        "wait": (cluster.location, job),
        "cancel": (cluster.location, job),
    }.get(command, (cluster.location,))
    with Held(cluster.location / "jobs" / job) as record:
        cluster.launch("--silence=30s")  # It waits twice `--silence` for a record.
        record.wait_for_reader()
        outcome = gridshift(command, *arguments, "--patience=1s", status=1, timeout_s=40)
    assert "still reading" in outcome["error"]


@pytest.mark.parametrize("command", ["status", "wait"])
def test_a_job_that_cannot_be_asked_about_is_not_reported_as_failed(new_cluster, command):
    cluster = new_cluster(1)
    job = cluster.submit("synth://?years=1700..2200&grid=300x600", cluster.home / "out", *YEARLY)
    cluster.kill()
    assert (
        gridshift(command, cluster.location, job, "--patience=1s", status=1)["state"] == "unknown"
    )


def test_a_damaged_lease_is_succeeded_by_one_coordinator(new_cluster):
    cluster = new_cluster(1, QUICK)
    cluster.kill()
    (damaged := newest_lease(cluster)).write_bytes(b"")
    cluster.add(3)
    run_tiny_job(cluster)
    assert int(newest_lease(cluster).name) == int(damaged.name) + 1
    assert is_reported(cluster, f"lease/{damaged.name}")


def test_a_damaged_lease_does_not_replace_a_live_coordinator(new_cluster):
    cluster = new_cluster(1)
    lease = newest_lease(cluster)
    lease.write_bytes(b"")
    cluster.add(1)
    assert newest_lease(cluster) == lease


def test_a_damaged_policy_stops_users_and_not_the_operator(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    (shared.folder / "policy.json").write_bytes(b"{")
    assert "policy.json" in shared.run("ada", shared.era, shared.ada / "out", status=1)["error"]
    run_tiny_job(shared.cluster)


@pytest.mark.parametrize(
    ("fields", "envelope", "reason"),
    [({"blueprint": "ff"}, {}, "plan cannot be read"), ({}, {"format": 999}, "format 999")],
)
def test_a_job_of_another_version_is_fenced_and_says_why(stranded, fields, envelope, reason):
    cluster, job = stranded
    edit(cluster.location / "jobs" / job, fields, **envelope)
    edit(newest_lease(cluster), {"protocol": 1})
    cluster.add(1, QUICK)
    ending = cluster.wait(job, status=1)
    assert reason in ending["error"]
    assert ending["sub_shuffles_committed"] == 1
    assert list(cluster.home.parent.glob("out/__gridshift/*/generations/0.closed"))


@pytest.mark.parametrize("option", ["--sink", "--update", "--absent-chunks fill"])
def test_the_command_that_restarts_a_job_is_the_same_request(new_cluster, source, tmp_path, option):
    cluster = new_cluster(1, QUICK)
    with Held(source / "t2m/c/10000/0/0"):
        job = cluster.submit(source, tmp_path / "out", *YEARLY, *option.split())
        cluster.kill()
    edit(cluster.location / "jobs" / job, {}, format=999)
    cluster.add(1, QUICK)

    command = cluster.wait(job, status=1)["error"].partition("As a command: ")[2]

    assert option in command
    assert ("--overwrite" in command) == (option == "--absent-chunks fill")


@pytest.mark.parametrize("call", ["append", "squeeze", "attributes"])
def test_a_job_that_no_command_spells_is_advised_none(new_cluster, source, tmp_path, call):
    cluster, dest = (
        new_cluster(1, QUICK),
        tmp_path / ".gridshift-0a1b" if call == "append" else tmp_path / "out",
    )
    data = gs.source(source)
    data = data.isel(lat=0) if call == "squeeze" else data
    data = data.assign_attrs(doi="10.1/x") if call == "attributes" else data
    data.chunk(time=8760).plan().save(plan := tmp_path / "plan.json")
    with Held(source / "t2m/c/10000/0/0"):
        job = cluster.submit(source, dest, f"--plan={plan}")
        cluster.kill()
    edit(cluster.location / "jobs" / job, {}, format=999)
    cluster.add(1, QUICK)

    advice = cluster.wait(job, status=1)["error"].partition("To restart it, ")[2]

    assert "As a command" not in advice
    assert ("--overwrite" in advice, "repeat the call" in advice) == (
        call != "append",
        call == "append",
    )


def test_grants_are_not_changed_under_nodes_of_another_version(new_cluster, tmp_path):
    (cluster := new_cluster(1)).kill()
    with renewed_by_another_version(newest_lease(cluster)):
        refused = gridshift("allow", cluster.location, f"--read={tmp_path}/in", status=2)
    assert "99.0.0" in refused["error"]
    assert not (cluster.location / "policy.json").exists()


def test_a_revoked_token_leaves_no_file_that_an_earlier_release_takes_for_one(new_cluster):
    """0.7.0 takes each name with a `+` for a user's token."""
    cluster = new_cluster(1)
    gridshift("token", "create", cluster.location, "ada")
    assert len(list(cluster.location.glob("tokens/*+*"))) == 1
    gridshift("token", "revoke", cluster.location, "ada")
    assert list(cluster.location.glob("tokens/*+*")) == []


def test_nodes_and_clients_are_refused_by_a_cluster_of_another_version(new_cluster):
    cluster = new_cluster(1)
    cluster.kill()
    with renewed_by_another_version(lease := newest_lease(cluster)):
        node = ("node", cluster.location, f"--scratch={cluster.scratch}")
        for command in (node, ("status", cluster.location)):
            error = gridshift(*command, status=2, timeout_s=60)["error"]
            assert "another version" in error
            assert "99.0.0" in error
        assert newest_lease(cluster) == lease


def test_down_is_refused_while_nodes_of_another_version_are_stalled(new_cluster):
    cluster = new_cluster(1)
    pause(cluster.nodes[0].pid)
    edit(newest_lease(cluster), {"protocol": 999, "release": "99.0.0"})
    assert "99.0.0" in gridshift("down", cluster.location, status=2)["error"]
    cluster.kill()
    assert gridshift("down", cluster.location)["nodes_stopped"] == 0


def test_down_needs_force_beside_a_lease_of_a_later_release(new_cluster):
    (cluster := new_cluster(1)).kill()
    with renewed_by_another_version(newest_lease(cluster)):
        pass
    assert "--force" in gridshift("down", cluster.location, status=2)["error"]
    assert gridshift("down", cluster.location, "--force")["nodes_stopped"] == 0


def test_down_leaves_the_launches_of_another_version(new_cluster):
    (cluster := new_cluster(1)).kill()
    (launch := cluster.location / "launches/manual-0000abcd").touch()
    with renewed_by_another_version(newest_lease(cluster)):
        assert "99.0.0" in gridshift("down", cluster.location, status=2)["error"]
    assert launch.exists()


def test_a_cluster_of_another_version_costs_an_overwrite_nothing_that_it_has_staged(
    new_cluster, tmp_path
):
    (cluster := new_cluster(1)).kill()
    source, staged = "synth://?years=2000&grid=1x1", tmp_path / ".out.gridshift-new"
    gridshift("run", source, staged)
    with renewed_by_another_version(newest_lease(cluster)):
        refused = cluster.run(source, tmp_path / "out", "--overwrite", status=2)
    assert "another version" in refused["error"]
    gridshift("verify", staged)


def test_a_node_answers_only_its_own_version_of_the_protocol(cluster):
    address, identity = cluster.status()["nodes"][0]["address"], cluster.location / "identity.pem"
    for package, status in [
        ("gridshift", UNIMPLEMENTED),
        (f"gridshift.v{PROTOCOL + 1}", UNIMPLEMENTED),
        (f"gridshift.v{PROTOCOL}", OK),
    ]:
        with Channel(address, identity=identity, method=f"/{package}.Node/Call") as channel:
            assert channel.call(PROBE).status == status


def test_a_request_that_is_too_large_is_refused_as_such(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    names = [f"--var={letter * 110_000}" for letter in "abcdefghij"]
    refusal = shared.run("ada", shared.era, shared.ada / "out", *names, status=2)
    assert "1.0 MiB" in refusal["error"]


def test_the_operator_cancels_without_nodes_and_a_woken_node_commits_nothing(
    new_cluster, source, tmp_path
):
    cluster = new_cluster(1)
    with Held(source / "t2m/c/10000/0/0"):
        job = cluster.submit(source, tmp_path / "out", *YEARLY)
        wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "the first year")
        pause(cluster.nodes[0].pid)
    ending = gridshift("cancel", cluster.location, job, "--patience=1s")
    assert (ending["state"], ending["sub_shuffles_committed"]) == ("cancelled", 1)
    chunks = chunk_hashes(tmp_path / "out")

    cluster.nodes[0].send_signal(signal.SIGCONT)
    run_tiny_job(cluster)
    wait_until(lambda: cluster.status(job)["state"] == "cancelled", "the node to agree")
    assert chunk_hashes(tmp_path / "out") == chunks


@pytest.mark.alone
def test_a_cancel_that_cannot_close_dest_says_so_and_the_next_coordinator_does(stranded, tmp_path):
    cluster, job = stranded
    with Held(tmp_path / "out/__gridshift/claim.json"):
        outcome = gridshift("cancel", cluster.location, job, "--patience=1s", status=1)
    assert "is recorded, but" in outcome["error"]
    cluster.add(1, QUICK)
    ending = cluster.wait(job, status=1)
    assert (ending["state"], ending["sub_shuffles_committed"]) == ("cancelled", 1)


def test_a_user_is_told_that_a_cancel_needs_nodes(stranded):
    cluster, job = stranded
    token = {"GRIDSHIFT_TOKEN": gridshift("token", "create", cluster.location, "ada")["token"]}
    outcome = gridshift("cancel", cluster.location, job, "--patience=1s", status=1, env=token)
    assert "not known to be cancelled" in outcome["error"]
    assert not files(cluster.location / "closing")


@pytest.fixture
def small_volume(new_volume):
    return new_volume(mib=4)


def test_the_cache_leaves_room_on_its_volume(new_cluster, small_volume, tmp_path):
    cluster = new_cluster(1, "--cache=32GiB", location=small_volume / "cluster")
    daily = ("--reduce=mean", "--by=day", "--chunks=time=day", "--codec=none")
    cluster.run("synth://?years=2000..2000&grid=30x30", tmp_path / "out", *daily)
    assert 0 < folder_bytes(small_volume / "cluster/cache") < 0.9 * (4 << 20)
    assert not cluster.events("cluster_full")


def test_a_volume_that_the_cache_has_filled_recovers(new_cluster, small_volume):
    cluster = new_cluster(1, QUICK, location=small_volume / "cluster")
    cluster.kill()

    def fill_cache():
        for key in range(2000):
            (result := cluster.location / f"cache/{key:032x}").mkdir(parents=True)
            (result / "0").write_bytes(bytes(4096))

    with pytest.raises(OSError, match="No space"):
        fill_cache()
    cluster.add(1, QUICK)
    run_tiny_job(cluster)


def test_a_job_with_a_damaged_record_is_fenced(stranded, tmp_path):
    cluster, job = stranded
    (cluster.location / "jobs" / job).write_bytes(b"")
    cluster.add(1, QUICK)
    cluster.wait(job, status=1)
    assert list(tmp_path.glob("out/__gridshift/*/generations/0.closed"))
