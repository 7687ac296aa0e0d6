"""No path that a user names, and nothing that they put there, holds up a node or tells a secret."""

import json
import os
import re
import tempfile
from pathlib import Path

import pytest

from support import ROOT, gridshift
from support.clients import wire as w
from support.data import netcdf
from support.data.archives import chunk_path, weather, write
from support.multi_user import MEAN, MultiUserCluster


@pytest.fixture
def shared(new_cluster, tmp_path) -> MultiUserCluster:
    return MultiUserCluster(new_cluster(1), tmp_path)


@pytest.fixture
def in_memory(shared):
    """A folder of ada's on tmpfs, which holds any time and any length."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as home:
        gridshift("allow", shared.folder, "--user=ada", f"--write={home}")
        yield Path(home)


def ends_in_time(shared: MultiUserCluster, source, dest) -> dict:
    """Runs a job of ada's that would otherwise take for ever, and then one of bo's."""
    command = ("run", source, dest, "--cluster", shared.folder, *MEAN)
    token = {"GRIDSHIFT_TOKEN": shared.tokens["ada"]}
    outcome = gridshift(*command, status=None, env=token, timeout_s=120)
    shared.run("bo", shared.era, shared.bo / "afterwards")
    return outcome


@pytest.mark.parametrize("time_s", [2**60, -(2**60)])
def test_a_file_may_have_any_time(shared, in_memory, time_s):
    shared.run("ada", shared.era, dest := in_memory / "out")
    for path in dest.rglob("*"):
        os.utime(path, (time_s, time_s))
    shared.run("ada", shared.era, dest, *MEAN, "--patience=5s")
    shared.run("ada", dest, in_memory / "copy", "--var=t2m", "--reduce=max")
    shared.cluster.run(shared.era, dest, *MEAN, "--patience=5s")  # The operator's is not confined.
    gridshift("verify", dest)
    assert gridshift("delete", dest)["deleted"]
    assert not shared.cluster.events("panic_caught")


def test_a_pipe_in_the_place_of_a_claim_above_dest_is_not_opened(shared):
    (shared.ada / "__gridshift").mkdir()
    os.mkfifo(shared.ada / "__gridshift/claim.json")
    assert ends_in_time(shared, shared.era, shared.ada / "out")["state"] == "committed"


@pytest.mark.parametrize("key", ["in/zarr.json", "in/t2m/c/0/0/0", "out/__gridshift/claim.json"])
def test_the_operators_job_waits_for_no_pipe_of_a_users(shared, key):
    source, pipe = write(weather(), shared.ada / "in", {"time": 100}), shared.ada / key
    pipe.parent.mkdir(parents=True, exist_ok=True)
    pipe.unlink(missing_ok=True)
    os.mkfifo(pipe)
    command = ("run", source, shared.ada / "out", "--cluster", shared.folder, *MEAN)
    assert "not a plain file" in gridshift(*command, status=None, timeout_s=60)["error"]


@pytest.mark.parametrize(
    "name", ["h\udcf6st/t2m.nc", "all/t2m_h\udcf6st.nc"], ids=["folder", "file"]
)
def test_a_users_glob_does_not_pass_over_a_name_in_latin_1(shared, name):
    netcdf.write_file(weather(), plain := shared.ada / "in/all/t2m.nc")
    (shared.ada / "in/h\udcf6st").mkdir()
    shared.run("ada", shared.ada / "in/*/*.nc", shared.ada / "out")
    (shared.ada / "in" / name).write_bytes(plain.read_bytes())
    error = shared.run("ada", shared.ada / "in/*/*.nc", shared.ada / "other", status=2)["error"]
    assert "is not UTF-8" in error


def test_a_very_deep_dest_is_refused_before_anything_is_made(shared):
    deep = shared.ada / ("d/" * 300)
    assert "folders deep" in shared.run("ada", shared.era, deep, status=2)["error"]
    assert os.listdir(shared.ada) == []
    shared.run("ada", shared.era, shared.ada / ("d/" * 200))


def test_a_chunk_that_has_become_a_vast_sparse_file_is_not_hashed(shared, in_memory):
    source = write(weather(), in_memory / "in", {"time": 100})
    shared.cluster.kill()
    shared.cluster.add(1, "--settle-time=1h", "--threads=1")
    shared.run("ada", source, in_memory / "out")
    os.truncate(chunk_path(source, 0), 1 << 50)
    assert ends_in_time(shared, source, in_memory / "out")["state"] == "failed"


def test_a_refusal_does_not_tell_where_a_link_leads(shared):
    (shared.vault / "embargoed/v2").mkdir(parents=True)
    (shared.vault / "latest").symlink_to(shared.vault / "embargoed/v2")
    path = f"{shared.vault}/latest/../x"
    array = {"zarr_format": 2, "shape": [2], "chunks": [2], "dtype": "<f4", "order": "C"}
    array |= {"compressor": None, "filters": None, "fill_value": None}
    references = {".zgroup": {"zarr_format": 2}, "x/.zarray": array}
    references["x/.zattrs"] = {"_ARRAY_DIMENSIONS": ["time"]}
    references = {key: json.dumps(value) for key, value in references.items()}
    (shared.ada / "refs.json").write_text(json.dumps(references | {"x/0": [path, 0, 8]}))
    out, refs = shared.ada / "out", shared.ada / "refs.json"
    with shared.channel("ada") as channel:
        for source, dest in [(path, out), (shared.era, path), (refs, out)]:
            reply = channel.submit(w.submission(source, dest))
            assert not reply.startswith(w.ACCEPTED)
            assert b"embargoed" not in reply


def test_a_link_does_not_tell_what_is_in_a_closed_folder(shared):
    def outcomes(guess: str) -> list[str]:
        links = {"into": shared.vault / guess, "through": shared.vault / guess / "../../data"}
        for name, target in links.items():
            (shared.ada / name).unlink(missing_ok=True)
            (shared.ada / name).symlink_to(target)
        sources = (shared.ada / name / "era.zarr" for name in links)
        jobs = (shared.run("ada", it, shared.ada / "out", status=None) for it in sources)
        return [job.get("error") for job in jobs]

    assert outcomes("secret.zarr") == outcomes("absent")


DIRECT_ACCESS = re.compile(
    r"\b(std|tokio|rustix)::fs\b|\bfs::|File::open|from_typed|Path::is_"
    r"|\.(canonicalize|read_dir|read_link|exists|symlink_metadata)\("
    r"|path\.(is_file|is_dir|is_symlink|metadata)\("
)
MAY_ACCESS_DIRECTLY = {
    # The operator's files in CLUSTER, the node's scratch folder, and the account's own cache.
    "cluster/src/auth/edit.rs",
    "cluster/src/auth/files.rs",
    "cluster/src/auth/identity.rs",
    "cluster/src/node/options.rs",
    # The files that the operator names for HTTPS, and the list of sockets in /proc.
    "cluster/src/auth/https_certificate.rs",
    "cluster/src/https/port.rs",
    "formats/src/files/index_cache.rs",
    # In the planner's subprocess. What it finds is checked against the grants, and is not shown.
    "formats/src/virtual_zarr/targets.rs",
    # In the client's own `schema` command, for a temporary folder that it has just made.
    "formats/src/step_hashes.rs",
}


def test_code_that_handles_users_requests_reaches_files_only_through_a_location():
    """A path that is opened by its name follows links, and may block (journal 442)."""
    crates, found = ROOT / "crates", set()
    for crate in ("cluster", "formats", "grid", "plan", "reduce", "reuse", "scheduler", "shuffle"):
        for file in (crates / crate / "src").rglob("*.rs"):
            name = str(file.relative_to(crates))
            code = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", file.read_text())[0]
            if not re.search("tests|fuzz", name) and DIRECT_ACCESS.search(code):
                found.add(name)
    assert found <= MAY_ACCESS_DIRECTLY


def test_a_token_holder_deletes_a_result_with_many_intermediate_folders(shared, in_memory):
    """They are more than a listing passes over, where each counts as four names."""
    shared.run("ada", shared.era, dest := in_memory / "out")
    chunks = next(dest.glob("__gridshift/*/slots")).with_name("intermediate") / "0.0/c"
    for number in range(63_000):
        (chunks / f"{number // 1000}/{number}").mkdir(parents=True)
    shared.command("ada", "delete", dest, f"--cluster={shared.folder}")
    assert not dest.exists()
