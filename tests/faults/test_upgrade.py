"""What this version does with the cluster, open jobs, caches and files that a release has left.

`releases/VERSION.tar.xz` has a bucket and a machine's disk, as that release's killed nodes left
them. The token and the key in it belong to that cluster alone. To add one:

    GRIDSHIFT_BINARY=OLD_BINARY GRIDSHIFT_PYTHON=OLD_PYTHON PYTHONPATH=tests \\
        OLD_PYTHON tests/faults/test_upgrade.py

Finished results of every format are in `tests/results/test_old_results.py`.
"""

import json
import shlex
import shutil
import subprocess
import tarfile
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import gridshift as gs
from support import BINARY, Cluster, chunk_hashes, files, gridshift, tree_hashes, wait_until
from support.data.archives import weather, write
from support.faults import Gate
from support.servers.s3 import S3Server

RELEASES = Path(__file__).with_name("releases")
BUCKET = "s3://upgrade"
STORE = f"{BUCKET}/in"
VALUES = weather(730, (3, 1), "2021-01-01").round()
HALFWAY = VALUES.lat / 2
SOURCE = "synth://?years=2000..2001&grid=2x3&seed=7"
P90 = ("--by=year", "--reduce=quantile:0.9")
PERCENT = ("--expr=100 * (t2m > 295)", "--by=year", "--reduce=mean")
OPEN_JOBS = {"p90": P90, "percent": PERCENT}
CACHING = ("--cache=1GiB", "--local-cache=64MiB", "--settle-time=0s")


ALIKE = {
    "described": (lambda ds: ds.assign_attrs(doi="10.1/x"), lambda ds: ds),
    "squeezed": (lambda ds: ds.isel(lat=0), lambda ds: ds.isel(lat=slice(0, 1))),
}
"""Pairs of requests with one `history`."""


ROLLING = {"XTIME": "x=200", "name": "x=200", "x": "time=year", "start": "x=200"}
"""Coordinates of which a source can lose a label, each with the chunks of its result."""


def rechunk_rolled(home: Path, coordinate: str, shift: int, *options, **expected):
    """Writes the source anew, with the labels of `coordinate` moved on by `shift`."""
    days = xr.date_range("2003-01-01", periods=1100)
    labels = {
        "XTIME": {"XTIME": ("time", days + np.timedelta64(365 * shift, "D"))},
        "name": {
            "time": days,
            "name": ("x", np.array([f"S{n + shift}" for n in range(200)], object)),
        },
        "x": {"time": days, "x": np.arange(200) + shift},
        "start": {"start": days[shift]},
    }[coordinate]
    data = xr.Dataset({"t": (("time", "x"), np.ones((1100, 200)))}, labels)
    data.to_zarr(source := home / "rolling", mode="w", consolidated=False)
    request = (source, home / f"rolled-{coordinate}", "--var=t", f"--chunks={ROLLING[coordinate]}")
    return gridshift("run", *request, *options, **expected)


def maxima_of(selection):
    return selection(gs.source(SOURCE)).resample(time="YS").max()


def new_server(home: Path) -> S3Server:
    server = S3Server(home)
    server.client().create_bucket(Bucket=BUCKET.removeprefix("s3://"))
    return server


def record(home: Path):
    """Fills every cache. Then kills the nodes when each job has committed one sub-shuffle."""
    with new_server(home / "s3") as s3, Gate(s3, rb"PUT \S*/slots/[1-9]") as gate:
        s3.upload(source := write(VALUES, home / "in", {"time": 100}), STORE)
        env = s3.env | {"XDG_CACHE_HOME": str(machine := home / "machine")}
        with Cluster(machine, env=env) as cluster:
            cluster.add(1, *CACHING)
            token = gridshift("token", "create", cluster.location, "ada")["token"]
            (machine / "token").write_text(token)
            gridshift("allow", cluster.location, f"--read={STORE}", env=env)
            gridshift("allow", cluster.location, "--user=ada", f"--write={BUCKET}/ada", env=env)
            gridshift("precompute", cluster.location, STORE, "--var=t2m", "--by=year", env=env)
            for request in [*OPEN_JOBS.values()] * 2:
                ended = cluster.run(STORE, tempfile.mkdtemp(dir=home), *request)["job"]
            (machine / "ended-job").write_text(ended)
            cluster.kill()
        with Cluster(machine, env=env) as cluster:
            for name, request in OPEN_JOBS.items():
                cluster.add(1, *CACHING, env=gate.node_env())
                job = cluster.submit(SOURCE, f"{BUCKET}/{name}", *request)
                wait_until(
                    lambda job=job: cluster.status(job)["sub_shuffles_committed"], "a commit"
                )
        for name, request in OPEN_JOBS.items():
            gridshift("plan", source, *request, f"--save={machine}/{name}.json")
        lazy = gs.source(source).t2m
        lazy.resample(time="YS").quantile(0.9).plan().save(machine / "python-p90.json")
        lazy.weighted(lazy).mean("lat").plan().save(machine / "python-weighted.json")
        lazy.interp(lat=HALFWAY).plan().save(machine / "python-interp.json")
        for coordinate in ROLLING:
            rechunk_rolled(machine, coordinate, 0)
        shutil.rmtree(machine / "rolling")
        maxima_of(lambda ds: ds.isel(lat=slice(0, 1))).to_zarr(machine / "one-row")
        for name, (selection, _) in ALIKE.items():
            maxima_of(selection).to_zarr(machine / name)
        gridshift("run", SOURCE, machine / "p_{year}.nc", "--sel=time=2000", *PERCENT)
        pack({"bucket": s3.path(BUCKET), "machine": machine})


def pack(folders: dict[str, Path]):
    version = subprocess.check_output([BINARY, "--version"], text=True).split()[1]
    with tarfile.open(RELEASES / f"{version}.tar.xz", "w:xz") as archive:
        for name, folder in folders.items():
            for file in sorted(files(folder)):
                if file.suffix != ".log" and ".sgwtmp" not in file.parts:
                    archive.add(file, name / file.relative_to(folder))


@pytest.fixture(params=sorted(RELEASES.iterdir()), ids=lambda path: path.name)
def machine(request, tmp_path) -> Path:
    shutil.unpack_archive(request.param, tmp_path, filter="data")
    return tmp_path / "machine"


UNTRUSTED = pytest.mark.parametrize(
    "machine", [RELEASES / "0.6.0.tar.xz"], indirect=True, ids=["0.6.0"]
)
TRUSTED = pytest.mark.parametrize(
    "machine", [RELEASES / "0.7.0.tar.xz"], indirect=True, ids=["0.7.0"]
)
UPDATABLE = pytest.mark.parametrize(
    "machine", sorted(RELEASES.iterdir())[1:], indirect=True, ids=lambda path: path.name
)


@dataclass
class Upgraded:
    s3: S3Server
    cluster: Cluster
    jobs: dict[str, str]
    """The ids of the jobs that were open, by the names of their DESTs."""


@pytest.fixture
def upgraded(machine, tmp_path):
    """A new node on the old CLUSTER folder, scratch folder and bucket."""
    jobs = {}
    for file in (machine / "cluster/jobs").iterdir():
        dest = json.loads(file.read_text())["record"]["submission"]["dest"]
        jobs[dest.rpartition("/")[2]] = file.name
    with new_server(tmp_path / "s3") as s3:
        for folder in (tmp_path / "bucket").iterdir():
            s3.upload(folder, f"{BUCKET}/{folder.name}")
        with Cluster(machine, env=s3.env | {"XDG_CACHE_HOME": str(machine)}) as cluster:
            cluster.add(1, *CACHING)
            yield Upgraded(s3, cluster, jobs)


@pytest.mark.parametrize("name", OPEN_JOBS)
def test_an_open_job_is_fenced_and_says_how_to_restart_it(upgraded, name, tmp_path, request):
    cluster, env = upgraded.cluster, upgraded.s3.env
    dest, folder = f"{BUCKET}/{name}", upgraded.s3.path(f"{BUCKET}/{name}")
    committed = tree_hashes(tmp_path / "bucket" / name, lambda key: key.match("slots/*"))

    ending = cluster.wait(upgraded.jobs[name], status=1)

    assert (ending["failure"]["kind"], ending["sub_shuffles_committed"]) == ("incompatible", 1)
    assert "submit it again with --overwrite" in ending["error"]
    assert list(folder.glob("__gridshift/*/generations/0.closed"))
    assert committed.items() <= tree_hashes(folder, lambda key: key.match("slots/*")).items()
    assert gridshift("verify", dest, env=env, status=1)["missing"] == ["2001"]
    if request.node.callspec.params["machine"].name == "0.6.0.tar.xz":
        assert "--overwrite" in cluster.run(SOURCE, dest, *OPEN_JOBS[name], status=2)["error"]

    if name == "p90":
        command = shlex.split(ending["error"].partition("As a command: gridshift ")[2])
        restarted = gridshift(*command, env=env)
    else:
        restarted = cluster.run(SOURCE, dest, *OPEN_JOBS[name], "--overwrite")
    assert restarted["sub_shuffles_reused"] == 0
    gridshift("run", SOURCE, tmp_path / "fresh", *OPEN_JOBS[name])
    assert chunk_hashes(folder) == chunk_hashes(tmp_path / "fresh")
    assert not cluster.status()["faults"]


def test_tokens_grants_declarations_and_endings_are_kept(upgraded, machine):
    cluster = upgraded.cluster
    ada = upgraded.s3.env | {"GRIDSHIFT_TOKEN": (machine / "token").read_text()}

    def run(dest, status):
        command = ("run", STORE, dest, "--cluster", cluster.location, *P90)
        return gridshift(*command, env=ada, status=status)

    outcome = run(f"{BUCKET}/ada/out", status=0)
    assert outcome["user"] == "ada"
    assert outcome["sub_shuffles_from_statistics"] == outcome["sub_shuffles_committed"] > 0
    run(f"{BUCKET}/elsewhere", status=2)
    assert cluster.wait((machine / "ended-job").read_text())["state"] == "committed"


@pytest.mark.parametrize("name", OPEN_JOBS)
def test_no_cache_serves_what_a_release_has_put_there(upgraded, name, tmp_path):
    outcome = upgraded.cluster.run(STORE, tmp_path / "warm", *OPEN_JOBS[name])

    cold = gridshift("run", STORE, tmp_path / "cold", *OPEN_JOBS[name], env=upgraded.s3.env)
    assert chunk_hashes(tmp_path / "warm") == chunk_hashes(tmp_path / "cold")
    assert outcome["input_chunks"] >= cold["input_chunks"]
    assert outcome["local_cache_hits"] == 0


@pytest.mark.parametrize("name", ["out.zarr", "out.nc", f"{BUCKET}/out.zarr"])
@pytest.mark.usefixtures("machine")
def test_what_a_release_has_staged_is_computed_again(tmp_path, name):
    """The hidden folder of an overwrite or a NetCDF file has one year of the request."""
    request, staged = (*PERCENT, "--overwrite"), tmp_path / "bucket/percent"
    with new_server(tmp_path / "s3") as s3:
        if name.startswith(BUCKET):
            s3.upload(staged, f"{BUCKET}/.out.zarr.gridshift-new")
            dest, path = name, s3.path(name)
        else:
            staged.rename(tmp_path / f".{name}.gridshift-new")
            dest = path = tmp_path / name
        assert gridshift("run", SOURCE, dest, *request, env=s3.env)["sub_shuffles_reused"] == 0

    gridshift("run", SOURCE, tmp_path / "fresh.zarr", *request)
    with xr.open_dataset(path) as result, xr.open_dataset(tmp_path / "fresh.zarr") as fresh:
        assert result.t2m.equals(fresh.t2m)
    assert not files(path.with_name(f".{path.name}.gridshift-new"))


@UNTRUSTED
def test_old_netcdf_files_are_not_kept_by_a_rerun_or_mixed_with_new_ones(machine):
    run, old = ("run", SOURCE, machine / "p_{year}.nc", *PERCENT), machine / "p_2000.nc"
    before = old.read_bytes()

    assert "p_2000.nc" in gridshift(*run, "--sel=time=2001", "--overwrite", status=2)["error"]
    corrected = (*run[:3], "--expr=100 * (t2m > 0)", *PERCENT[1:], "--sel=time=2000")
    assert "--overwrite" in gridshift(*corrected, status=2)["error"]
    assert old.read_bytes() == before

    assert gridshift(*run, "--sel=time=2000")["input_chunks"] == 366 * 24
    gridshift("run", old, machine / "copy")


@UNTRUSTED
def test_an_old_netcdf_file_is_a_source_only_once_it_is_checked(machine, tmp_path):
    old = machine / "p_2000.nc"
    for source in (old, machine / "p_*.nc"):
        assert "wrong-answers.md" in gridshift("run", source, tmp_path / "out", status=2)["error"]
    with pytest.raises(gs.RequestRefused, match=r"wrong-answers\.md"):
        gs.source(loaded := xr.load_dataset(old).t2m)

    gridshift("run", old, tmp_path / "out", "--old-result=checked")
    assert gs.open(tmp_path / "out").t2m.equals(loaded)


@pytest.mark.parametrize("name", ["p90", "python-p90"])
def test_a_saved_plan_that_only_selects_and_reduces_runs(machine, name, tmp_path):
    gridshift("run", tmp_path / "bucket/in", tmp_path / "out", f"--plan={machine}/{name}.json")
    expected = VALUES.t2m.astype("f8").resample(time="YS").quantile(0.9)
    np.testing.assert_array_equal(gs.open(tmp_path / "out").t2m.squeeze(), expected.squeeze())


@UNTRUSTED
@pytest.mark.parametrize("name", ["percent", "python-weighted"])
def test_any_other_saved_plan_is_refused(machine, name, tmp_path):
    command = ("run", tmp_path / "bucket/in", tmp_path / "out", f"--plan={machine}/{name}.json")
    assert "Save it again" in gridshift(*command, status=2)["error"]


@UPDATABLE
@pytest.mark.parametrize("name", OPEN_JOBS)
def test_an_update_finishes_an_open_jobs_result(upgraded, name, tmp_path):
    dest = f"{BUCKET}/{name}"
    upgraded.cluster.wait(upgraded.jobs[name], status=1)

    request = (*OPEN_JOBS[name], "--update")
    assert upgraded.cluster.run(SOURCE, dest, *request)["sub_shuffles_reused"] == 0
    gridshift("run", SOURCE, tmp_path / "fresh", *request)
    assert chunk_hashes(upgraded.s3.path(dest)) == chunk_hashes(tmp_path / "fresh")


@UPDATABLE
@pytest.mark.parametrize("name", ALIKE)
def test_no_plain_run_replaces_a_result(machine, name):
    (own, other), before = ALIKE[name], tree_hashes(dest := machine / name)
    for selection in (own, other):
        with pytest.raises(gs.DestinationInUse, match=r'earlier release.*mode="update"'):
            maxima_of(selection).to_zarr(dest)
    assert tree_hashes(dest) == before

    assert maxima_of(own).to_zarr(dest, mode="update").t2m.equals(maxima_of(own).compute().t2m)


@TRUSTED
@pytest.mark.parametrize("coordinate", ROLLING)
def test_a_first_update_drops_no_label_that_the_source_has_lost(machine, coordinate):
    before = tree_hashes(dest := machine / f"rolled-{coordinate}")
    refusal = rechunk_rolled(machine, coordinate, 1, "--update", status=2)["error"]
    assert f"lose data: it has {coordinate} = " in refusal
    assert tree_hashes(dest) == before

    assert rechunk_rolled(machine, coordinate, 0, "--update")["state"] == "committed"


@UPDATABLE
def test_a_request_that_drops_a_dimension_is_no_rerun(machine):
    with pytest.raises(gs.RequestRefused, match="earlier release"):
        maxima_of(lambda ds: ds.isel(lat=0)).to_zarr(machine / "one-row")


@TRUSTED
def test_a_saved_formula_runs(machine, tmp_path):
    gridshift("run", tmp_path / "bucket/in", tmp_path / "out", f"--plan={machine}/percent.json")
    expected = (100 * (VALUES.t2m > 295)).resample(time="YS").mean()
    np.testing.assert_allclose(gs.open(tmp_path / "out").t2m, expected)


@TRUSTED
def test_saved_positions_are_refused_until_they_are_saved_again(machine, tmp_path):
    """That release interpolated at an indexer's own coordinate, and not at its values."""
    source, dest, saved = tmp_path / "bucket/in", tmp_path / "out", machine / "python-interp.json"
    assert "Save it again" in gridshift("run", source, dest, f"--plan={saved}", status=2)["error"]
    assert not dest.exists()

    gs.source(source).t2m.interp(lat=HALFWAY).plan().save(saved)
    gridshift("plan", source, f"--plan={saved}", f"--save={saved}")
    gridshift("run", source, dest, f"--plan={saved}")
    expected = (VALUES.t2m[:, 0] + VALUES.t2m[:, 1]) / 2
    np.testing.assert_array_equal(gs.open(dest).t2m[:, 0], expected)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(scratch))
