"""A failed or killed update leaves old or new chunks, says so, and finishes when run again."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import gridshift as api
from gridshift.errors import IncompleteResult
from support import gridshift, wait_until
from support.data.archives import chunk_path, weather
from support.data.growing import GrowingArchive, visible
from support.faults import Gate, Held, completion_of

YEARLY = ("--by=year", "--reduce=max")
UPDATE = (*YEARLY, "--update")


@pytest.fixture
def archive(tmp_path):
    return GrowingArchive(weather(2000), tmp_path / "in", 1200, 10)


def fresh(archive, tmp_path) -> dict[str, bytes]:
    gridshift("run", archive.path, tmp_path / "fresh", *YEARLY, "--overwrite")
    return visible(tmp_path / "fresh")


def test_a_failed_update_leaves_the_old_result_and_resumes(archive, tmp_path):
    gridshift("run", archive.path, dest := tmp_path / "out", *UPDATE)
    before = visible(dest)
    archive.correct(0, 100)
    archive.append(400)
    (last := chunk_path(archive.path, 159)).rename(tmp_path / "last")
    gridshift("run", archive.path, dest, *UPDATE, status=1)
    assert visible(dest) == before
    assert gridshift("verify", dest, status=1)["unfinished_update"] == "computing"
    with pytest.raises(IncompleteResult, match="unfinished"):
        api.open(dest)
    assert api.open(dest, partial=True).t2m.equals(
        weather(2000).t2m[:1200].resample(time="YS").max()
    )
    assert "unfinished" in gridshift("run", archive.path, dest, *YEARLY, status=2)["error"]

    (tmp_path / "last").rename(last)
    archive.append(1)
    gridshift("run", archive.path, dest, *UPDATE)
    assert visible(dest) == fresh(archive, tmp_path)
    assert not [path for path in dest.rglob("*") if path.is_file() and "staging" in path.parts]


@pytest.mark.parametrize("held", ["t2m/c/0/", "time/c.0", "out/zarr.json"])
def test_a_killed_update_is_finished_and_its_late_request_is_harmless(s3, archive, tmp_path, held):
    gridshift("run", archive.path, url := f"{s3.bucket()}/out", *UPDATE, env=s3.env)
    old = visible(folder := s3.path(url))
    original = (first := chunk_path(archive.path, 0)).read_bytes()
    archive.correct(0, 10, by=100)
    archive.append(400)
    new = fresh(archive, tmp_path)
    with Gate(s3, completion_of(held)) as gate:
        gate.kill_sender("run", archive.path, url, *UPDATE)
        readable = {key: own for key, own in visible(folder).items() if own[:9] != b"Gridshift"}
        assert all(data in (old.get(key), new[key]) for key, data in readable.items())
        changed = [key for key in readable if "/c/" in key and old.get(key, new[key]) != new[key]]
        assert len({readable[key] == new[key] for key in changed}) <= 1
        assert gridshift("verify", url, env=s3.env, status=1)["unfinished_update"] == "publishing"
        with pytest.raises(IncompleteResult, match="unfinished"):
            api.open(folder)
        assert "unfinished" in gridshift("run", folder, tmp_path / "copy", status=2)["error"]

        # The first year gets its old bytes back, and so the ETag that the held request names.
        first.write_bytes(original)
        gridshift("run", archive.path, url, *UPDATE, env=s3.env)
        gate.replay()
    assert visible(folder) == fresh(archive, tmp_path)
    assert gridshift("verify", url, env=s3.env)["complete"]


def test_a_killed_update_is_finished_although_its_rerun_is_refused(s3, archive, tmp_path):
    gridshift("run", archive.path, url := f"{s3.bucket()}/out", *UPDATE, env=s3.env)
    archive.correct(0, 1200, by=100)
    new = fresh(archive, tmp_path)
    with Gate(s3, completion_of("t2m/c/0/"), 1) as gate:
        gate.kill_sender("run", archive.path, url, *UPDATE)
    shorter = weather(2000).isel(time=slice(400, 1200))
    shorter.to_zarr(archive.path, mode="w")

    refused = gridshift("run", archive.path, url, *UPDATE, env=s3.env, status=2)

    assert "would lose data" in refused["error"]
    assert visible(s3.path(url)) == new
    assert gridshift("verify", url, env=s3.env)["complete"]


def test_a_late_record_of_uploads_forbids_no_later_update(s3, archive, tmp_path):
    def update(correction, env=s3.env):
        archive.correct(0, 1200, by=correction)
        gridshift("run", archive.path, url, *UPDATE, env=env)

    url = f"{s3.bucket()}/out"
    update(0)
    with ThreadPoolExecutor() as pool, Gate(s3, completion_of("t2m/c/")) as gate:
        updating = pool.submit(update, 1, gate.node_env())
        gate.wait_for_sender()
        records = {own: own.read_bytes() for own in s3.path(url).glob("__gridshift/*/upload/*")}
        gate.deliver()
        updating.result()
    update(1)
    assert records
    for record, content in records.items():
        record.parent.mkdir(exist_ok=True)
        record.write_bytes(content)
    update(-2)
    assert visible(s3.path(url)) == fresh(archive, tmp_path)


@pytest.mark.parametrize("kind", ["s3", "azure", "writable_gcs"])
def test_a_half_published_update_can_be_deleted(request, archive, kind):
    store = request.getfixturevalue(kind)
    gridshift(
        "run", archive.path, url := f"{store.bucket()}/out", "--chunks=time=500", env=store.env
    )
    gridshift("run", archive.path, url, *UPDATE, env=store.env)
    assert gridshift("verify", url, env=store.env)["complete"]
    archive.correct(0, 1200)
    archive.append(400)
    with Gate(store, completion_of("t2m/c/"), letting=2) as gate:
        gate.kill_sender("run", archive.path, url, *UPDATE)
        assert gridshift("delete", url, env=store.env)["other_files_kept"] is False


@pytest.mark.parametrize(("day", "flags"), [(1100, YEARLY), (0, UPDATE)], ids=["read", "committed"])
def test_a_chunk_that_is_corrected_under_a_job_is_read_again(
    cluster, archive, tmp_path, day, flags
):
    dest = tmp_path / "out"
    with ThreadPoolExecutor() as pool:
        with Held(chunk_path(archive.path, 119)) as held:
            running = pool.submit(cluster.run, archive.path, dest, *flags)
            held.wait_for_reader()
            wait_until((dest / "t2m/c/0").exists, "the first year")
            archive.correct(day, day + 1, by=100)
        running.result()
    assert visible(dest) == fresh(archive, tmp_path)


@pytest.mark.parametrize(
    ("name", "commit"), [("out.icechunk", rb"PUT \S*/repo .*if-match"), ("out", rb"PUT \S*\.next")]
)
def test_a_job_is_not_failed_while_a_paused_coordinator_can_commit_it(
    s3, new_cluster, archive, name, commit
):
    gridshift("run", archive.path, url := f"{s3.bucket()}/{name}", *UPDATE, env=s3.env)
    archive.append(400)
    with Gate(s3, commit) as gate:
        cluster = new_cluster(0, env=s3.env)
        for _ in range(2):
            cluster.add(1, env=gate.node_env())
        job = cluster.submit(archive.path, url, *UPDATE)
        coordinator = cluster.nodes[gate.wait_for_sender()]
        # The successor's look at the source will fail.
        archive.correct(0, 10, by=100)
        coordinator.send_signal(signal.SIGSTOP)
        gate.admit_the_others()
        cluster.wait(job)
        gate.replay()
    assert api.open(s3.path(url)).t2m.equals(weather(2000).t2m[:1600].resample(time="YS").max())
