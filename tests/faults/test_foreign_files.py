"""No job replaces, and no deletion removes, a file that another program wrote at a result's key."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr
import zarr

import gridshift as package
from support import files, gridshift, tree_hashes, wait_until
from support.data.archives import chunk_path, weather, write
from support.faults import Gate, Held, Recorder, completion_of

COPY, CHUNK = ("--chunks=time=20",), "t2m/c/0/0/0"
WITHOUT_RENAME_FLAGS = ("strace", "-f", "-o/dev/null", "--inject=renameat2:error=EINVAL")


@pytest.fixture
def source(tmp_path):
    return write(weather(40), tmp_path / "in.zarr", {"time": 20})


@pytest.fixture
def dest(tmp_path, source, cluster):
    cluster.run(source, tmp_path / "out.zarr", *COPY)
    return tmp_path / "out.zarr"


def run_beside(source, dest, key, content, **options):
    """Runs a job, and writes `content` at `key` once the job has begun."""
    with ThreadPoolExecutor() as pool, Held(chunk_path(source, 0)) as held:
        running = pool.submit(gridshift, "run", source, dest, *COPY, status=1, **options)
        held.wait_for_reader()
        wait_until((dest / "lat/zarr.json").exists, "the claim")
        (dest / key).parent.mkdir(parents=True, exist_ok=True)
        (dest / key).write_bytes(content)
    return running.result()


@pytest.mark.parametrize("wrapper", [(), WITHOUT_RENAME_FLAGS], ids=["renaming", "linking"])
def test_a_job_fails_at_a_file_at_one_of_its_keys_and_resumes_without_it(
    source, dest, tmp_path, wrapper
):
    own, second = bytes((dest / CHUNK).stat().st_size), tmp_path / "second.zarr"
    failure = run_beside(source, second, CHUNK, own, wrapper=wrapper)
    assert f"another program has written {second / CHUNK}" in failure["error"]
    assert not gridshift("verify", second, status=1)["complete"]
    gridshift("run", source, second, *COPY, status=1)
    assert (second / CHUNK).read_bytes() == own

    (second / CHUNK).unlink()
    gridshift("run", source, second, *COPY, wrapper=wrapper)
    assert xr.open_zarr(second).t2m.equals(weather(40).t2m)


def left_in(dest):
    """The files in `dest`, but for a deletion's records of those that it has kept."""
    return [file for file in files(dest) if not file.match("__gridshift/*/kept/*")]


def test_deleting_a_job_that_has_collided_keeps_the_other_file(source, tmp_path):
    run_beside(source, dest := tmp_path / "out.zarr", CHUNK, b"the only copy")
    assert gridshift("delete", dest)["other_files_kept"]
    assert left_in(dest) == [dest / CHUNK]


@pytest.mark.parametrize("key", ["t2m/zarr.json", "zarr.json"])
def test_a_withheld_document_replaces_no_other(source, tmp_path, key):
    integers = write(weather(40).fillna(0).astype("i2"), tmp_path / "integers", {"time": 20})
    zarr.open_group(source).attrs["note"] = "the only copy"
    own, dest = (source / key).read_bytes().replace(b'"t2m"', b'"mine"'), tmp_path / "out.zarr"
    assert "another program" in run_beside(integers, dest, key, own)["error"]
    assert "--force" in gridshift("delete", dest, status=2)["error"]
    assert (dest / key).read_bytes() == own


def change_in_place(file):
    file.write_bytes(bytes(file.stat().st_size))


def replace_keeping_length_and_time(file):
    (other := file.with_name("other")).write_bytes(bytes(file.stat().st_size))
    shutil.copystat(file, other)
    other.replace(file)


@pytest.mark.parametrize("change", [change_in_place, replace_keeping_length_and_time])
@pytest.mark.parametrize("key", [CHUNK, "lat/c.0"])
def test_a_changed_file_is_neither_overwritten_nor_deleted(cluster, source, dest, change, key):
    change(dest / key)
    before = tree_hashes(dest)
    refusal = cluster.run(source, dest, "--reduce=max", "--overwrite", status=2)
    assert f"no Gridshift job wrote {dest / key}" in refusal["error"]
    assert tree_hashes(dest) == before
    assert gridshift("delete", dest, f"--cluster={cluster.location}")["other_files_kept"]
    assert left_in(dest) == [dest / key]
    assert gridshift("delete", "--force", dest)["deleted"]
    assert not dest.exists()


def test_force_spares_what_has_replaced_a_kept_file_since(dest):
    change_in_place(dest / CHUNK)
    gridshift("delete", dest)
    (dest / CHUNK).write_bytes(b"the only copy")
    gridshift("delete", dest, status=2)
    assert gridshift("delete", "--force", dest)["other_files_kept"]
    assert list(files(dest)) == [dest / CHUNK]


def test_no_chunk_is_deleted_from_under_a_document_that_stays(dest):
    zarr.open_array(dest / "t2m").resize((60, *weather().t2m.shape[1:]))
    before = tree_hashes(dest)
    assert "t2m/zarr.json" in gridshift("delete", dest, status=2)["error"]
    assert tree_hashes(dest) == before


@pytest.mark.parametrize("options", [(), ("--force",)])
@pytest.mark.parametrize("lose", [change_in_place, os.unlink])
def test_no_chunk_is_deleted_if_the_record_of_the_documents_is_lost(dest, lose, options):
    lose(*dest.glob("__gridshift/*/contents.json"))
    before = tree_hashes(dest)
    assert "contents.json" in gridshift("delete", dest, *options, status=2)["error"]
    assert tree_hashes(dest) == before


def test_force_deletes_damaged_files_and_no_others(dest):
    for key in (CHUNK, "zarr.json", "notes.txt"):
        (dest / key).write_text("torn")
    with pytest.warns(UserWarning, match="other files"):
        assert package.delete(dest, force=True)
    assert list(files(dest)) == [dest / "notes.txt"]


def test_a_copied_result_with_added_attributes_is_deleted(dest, tmp_path):
    copied = shutil.copytree(dest, tmp_path / "copy.zarr", copy_function=shutil.copyfile)
    zarr.open_group(copied).attrs["note"] = "checked"
    assert not gridshift("delete", copied)["other_files_kept"]
    assert not copied.exists()


def test_a_file_that_is_unchanged_is_deleted_without_being_read(dest, tmp_path):
    strace = ("strace", "-fy", f"-o{tmp_path}/calls", "--trace=read,pread64")
    gridshift("delete", dest, wrapper=strace)
    calls = (tmp_path / "calls").read_text()
    assert ("t2m/zarr.json" in calls, "t2m/c/" in calls, dest.exists()) == (True, False, False)


@pytest.fixture(params=["s3", "azure", "writable_gcs"])
def store(request):
    return request.getfixturevalue(request.param)


def put(store, url, key, content, tmp_path):
    (file := tmp_path / "upload" / key).parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(content)
    store.upload(tmp_path / "upload", url)


def contents(store, url, tmp_path):
    folder = store.download(url, tmp_path / "copy")
    return {os.path.relpath(file, folder): file.read_bytes() for file in left_in(folder)}


def test_a_job_spares_a_store_that_comes_just_before_its_claim(store, source, tmp_path):
    url = f"{store.bucket()}/out.zarr"
    with ThreadPoolExecutor() as pool, Gate(store, rb"PUT \S*claim") as gate:
        running = pool.submit(gridshift, "run", source, url, *COPY, env=gate.node_env(), status=2)
        gate.wait_for_sender()
        store.upload(source, url)
        gate.deliver()
        assert "other data" in running.result()["error"]
    gridshift("delete", url, env=store.env, status=2)
    own = {os.path.relpath(file, source): file.read_bytes() for file in files(source)}
    assert contents(store, url, tmp_path) == own


@pytest.mark.parametrize("key", [CHUNK, "lat/c.0", "t2m/zarr.json"])
def test_a_job_in_a_bucket_spares_a_file_that_comes_just_before_its_own(
    store, source, tmp_path, key
):
    url, last = f"{store.bucket()}/out.zarr", completion_of(key.replace(".", "(.|%2E)"))
    with ThreadPoolExecutor() as pool, Gate(store, last) as gate:
        running = pool.submit(gridshift, "run", source, url, *COPY, env=gate.node_env(), status=1)
        gate.wait_for_sender()
        put(store, url, key, b"the only copy", tmp_path)
        gate.deliver()
        assert f"another program has written {url}/{key}" in running.result()["error"]
    assert gridshift("delete", url, env=store.env)["other_files_kept"]
    assert contents(store, url, tmp_path) == {key: b"the only copy"}


def test_a_changed_object_is_neither_overwritten_nor_deleted(store, source, dest, tmp_path):
    gridshift("run", source, url := f"{store.bucket()}/out.zarr", *COPY, env=store.env)
    put(store, url, CHUNK, own := bytes((dest / CHUNK).stat().st_size), tmp_path)
    refusal = gridshift("run", source, url, "--reduce=max", "--overwrite", env=store.env, status=2)
    assert CHUNK in refusal["error"]
    assert gridshift("delete", url, env=store.env)["other_files_kept"]
    assert contents(store, url, tmp_path) == {CHUNK: own}
    assert not gridshift("delete", "--force", url, env=store.env)["other_files_kept"]
    assert not files(store.download(url, tmp_path / "emptied"))


def test_an_object_that_is_written_while_it_is_deleted_stays(store, source, tmp_path):
    gridshift("run", source, url := f"{store.bucket()}/out.zarr", *COPY, env=store.env)
    removal = rb"(POST \S*%b\S*uploadId|DELETE \S*%b)" % ((b"t2m(/|%2F)c(/|%2F)0",) * 2)
    with ThreadPoolExecutor() as pool, Gate(store, removal) as gate:
        deleting = pool.submit(gridshift, "delete", url, env=gate.node_env())
        gate.wait_for_sender()
        put(store, url, CHUNK, b"the only copy", tmp_path)
        gate.deliver()
        assert deleting.result()["other_files_kept"]
    assert contents(store, url, tmp_path) == {CHUNK: b"the only copy"}


def test_a_result_that_was_uploaded_is_deleted(store, dest, tmp_path):
    store.upload(dest, url := f"{store.bucket()}/out.zarr")
    assert not gridshift("delete", url, env=store.env)["other_files_kept"]
    assert not contents(store, url, tmp_path)


def test_an_object_that_is_unchanged_is_deleted_without_being_read(store, source, tmp_path):
    gridshift("run", source, url := f"{store.bucket()}/out.zarr", *COPY, env=store.env)
    with Recorder(store, rb"GET /[^? ]*t2m(/|%2F)c(?!\S*blocklist)") as gate:
        gridshift("delete", url, env=gate.node_env())
    assert not gate.held
    assert not contents(store, url, tmp_path)
