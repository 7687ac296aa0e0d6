"""A result of a release with earlier values can be finished, updated, appended to and deleted.

`histories/VERSION.tar.xz` has what that release left. To add one, with its Python and its binary:

    GRIDSHIFT_BINARY=OLD_BINARY PYTHONPATH=tests OLD_PYTHON tests/results/test_earlier_answers.py
"""

import datetime
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import BINARY, files, gridshift, tree_hashes
from support.data.archives import weather
from support.data.repositories import commit, read, repository
from support.faults import Gate, completion_of
from support.servers.s3 import S3Server

HISTORIES = Path(__file__).with_name("histories")
YEARLY = ("--by=year", "--reduce=max", "--threads=1")
FORMATS = {"v2.zarr": ("--zarr-format=2",), "v3.zarr": (), "v3.icechunk": ()}
KILLED_AT = {
    "killed-run": rb"PUT \S*/slots/1",
    "killed-update": rb"PUT \S*/slots/1",
    "killed-installation": rb"PUT \S*\.published",
}
FILLING = (*YEARLY[:2], "--absent-chunks=fill")
BY_STATION = ("--over=sample", "--reduce=mean", "--update")


def source(first, last) -> str:
    return f"synth://?years={first}..{last}&grid=2x3&seed=7"


def maxima(first, last):
    return gs.source(source(first, last)).t2m.resample(time="YS").max()


def stations(path, first):
    values = np.ones((200, 2))
    data = xr.Dataset({"t": (("station", "sample"), values)}, {"station": first + np.arange(200)})
    data.to_zarr(path, mode="w", consolidated=False)
    return path


def record(home: Path, packed: tarfile.TarFile):
    """Each result is of 2000 and 2001. The killed ones were written to a bucket."""
    for suffix, options in FORMATS.items():
        request = (*YEARLY, *options)
        for history in ("finished", "updated", "appended", "rewritten"):
            dest = home / f"{history}-{suffix}"
            if history in ("updated", "appended"):
                gridshift("run", source(2000, 2000), dest, *request, "--update")
            if history == "appended":
                maxima(2001, 2001).to_zarr(dest, append_dim="time")
            else:
                update = ["--update"] * (history == "updated")
                gridshift("run", source(2000, 2001), dest, *request, *update)
            if history == "rewritten":
                maxima(2001, 2001).to_zarr(dest, region="auto")
            packed.add(dest, dest.name)
        for history, moment in KILLED_AT.items():
            with S3Server(home / f"s3-{history}-{suffix}") as s3, Gate(s3, moment) as gate:
                dest, update = f"{s3.bucket()}/{history}-{suffix}", []
                if history != "killed-run":
                    update = ["--update"]
                    gridshift("run", source(2000, 2000), dest, *request, *update, env=s3.env)
                gate.kill_sender("run", source(2000, 2001), dest, *request, *update)
                for file in sorted(files(s3.path(dest))):
                    packed.add(file, file.relative_to(s3.path(dest).parent))
    gridshift("run", stations(home / "in", 0), home / "stations", *BY_STATION)
    gridshift("run", source(2000, 2001), home / "filled-synthetic", *FILLING)
    gridshift("run", with_gaps(home / "in"), home / "filled-whole", *FILLING)
    gridshift("run", with_gaps(home / "in", slice(10, 20)), home / "filled-outage", *FILLING)
    gridshift("run", source(2000, 2000), home / "quantiles", YEARLY[0], "--reduce=quantile:0.1,0.9")
    for name in ("stations", "filled-synthetic", "filled-whole", "filled-outage", "quantiles"):
        packed.add(home / name, name)


@pytest.fixture
def home(request, tmp_path) -> Path:
    """What a release has left: by default 0.7.0, which recorded least."""
    archive = HISTORIES / f"{getattr(request, 'param', '0.7.0')}.tar.xz"
    shutil.unpack_archive(archive, tmp_path, filter="data")
    return tmp_path


@pytest.mark.parametrize("home", ["0.7.0", "0.8.0"], indirect=True)
@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("history", ["finished", "updated", "appended", "rewritten", *KILLED_AT])
def test_it_is_finished_appended_to_and_deleted(cluster, home, history, suffix):
    dest, expected = home / f"{history}-{suffix}", maxima(2000, 2002).compute()
    request = (dest, *YEARLY[:2], *FORMATS[suffix])
    is_killed = history in KILLED_AT
    assert gridshift("verify", dest, status=int(is_killed))["complete"] != is_killed
    if not is_killed:
        assert gs.open(dest).t2m.equals(expected[:2])
        assert gs.source(dest).t2m.max("time").compute().equals(expected[:2].max("time"))

    before = tree_hashes(dest)
    cluster.run(source(2000, 2001), *request, "--reduce=min", status=2)
    assert tree_hashes(dest) == before
    cluster.run(source(2001, 2001), *request, "--update", status=2)
    if history == "killed-installation" and dest.suffix == ".zarr":
        assert gridshift("verify", dest)["complete"], "even a refused update finishes that one"
        assert gs.open(dest).t2m.equals(expected[:2])
    else:
        assert tree_hashes(dest) == before
    if history not in ("appended", "rewritten"):
        if history in ("finished", "killed-run"):
            refusal = cluster.run(source(2000, 2001), *request, status=2)["error"]
            assert all(words in refusal for words in ("earlier release", "--update", "--overwrite"))
        for reused in (0, 2):
            status = cluster.run(source(2000, 2001), *request, "--update", "--no-reuse")
            assert status["sub_shuffles_reused"] == reused

    maxima(2002, 2002).to_zarr(dest, append_dim="time", cluster=cluster.location)
    assert gs.open(dest).t2m.equals(expected)
    assert gridshift("verify", dest)["complete"]
    gridshift("delete", dest)
    assert not files(dest)


@pytest.mark.parametrize("how", ["commit", "amend"])
@pytest.mark.parametrize("history", ["finished", "appended"])
def test_a_commit_that_copies_the_metadata_is_still_another_programs(home, history, how):
    ours = next(repository(dest := home / f"{history}-v3.icechunk").ancestry(branch="main"))
    session = repository(dest).writable_session("main")
    zarr.open_array(session.store, path="t2m")[0] = -999
    getattr(session, how)(ours.message, metadata=ours.metadata)
    assert "/t2m" in str(gridshift("verify", dest, status=1))


def test_a_repository_with_an_added_map_is_updated(cluster, home):
    with commit(dest := home / "updated-v3.icechunk") as store:
        mask = maxima(2000, 2000).compute()[0].drop_vars("time").rename("mask")
        mask.to_zarr(store, mode="a", consolidated=False)
    cluster.run(source(2000, 2002), dest, *YEARLY[:2], "--update")
    assert read(dest).t2m.equals(maxima(2000, 2002).compute())
    assert read(dest)["mask"].equals(mask)


@pytest.mark.xfail(reason="nothing is left of the run's snapshot", raises=gs.DestinationInUse)
def test_a_repository_is_updated_after_its_run_was_expired_and_collected(cluster, home):
    with commit(dest := home / "updated-v3.icechunk") as store:
        zarr.open_group(store).attrs["title"] = "theirs"
    repository(dest).expire_snapshots(now := datetime.datetime.now(datetime.UTC))
    repository(dest).garbage_collect(now)
    maxima(2000, 2002).to_zarr(dest, mode="update", cluster=cluster.location)


@pytest.mark.xfail(reason="its times get another chunk", raises=(RuntimeError, ValueError))
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_it_can_be_opened_in_the_last_step_of_its_first_update(s3, home, zarr_format):
    url = f"{s3.bucket()}/out.zarr"
    shutil.copytree(home / f"updated-v{zarr_format}.zarr", s3.path(url))
    request = (*YEARLY, f"--zarr-format={zarr_format}", "--update")
    with Gate(s3, completion_of("out.zarr/t2m/(c/)?2")) as gate:
        gate.kill_sender("run", source(2000, 2002), url, *request)
    xr.open_zarr(s3.path(url), consolidated=True)


def with_gaps(path, steps=slice(0), rows=slice(None)):
    data = weather(30, (2, 2), "2010-01-01").fillna(280)
    data.t2m[steps, rows] = np.nan
    data.to_zarr(path, mode="w", consolidated=False, encoding={"t2m": {"chunks": (10, 1, 2)}})
    return path


@pytest.mark.parametrize(
    ("name", "rows", "status"), [("filled-whole", 0, 1), ("filled-outage", slice(None), 0)]
)
def test_its_first_update_tells_a_lost_chunk_from_a_gap(cluster, home, name, rows, status):
    now = with_gaps(home / "in", slice(10, 20), rows)
    cluster.run(now, home / name, *FILLING, "--update", status=status)


@pytest.mark.parametrize("steps", [slice(10), slice(20, 30)], ids=["to the start", "to the end"])
def test_its_first_update_notices_a_gap_that_has_moved(cluster, home, steps):
    before = gs.open(dest := home / "filled-outage").load()
    refused = cluster.run(with_gaps(home / "in", steps), dest, *FILLING, "--update", status=1)
    assert "lose data" in refused["error"]
    np.testing.assert_array_equal(gs.open(dest, partial=True).t2m, before.t2m)


def test_its_first_update_takes_other_quantiles_for_other_labels_and_not_for_a_loss(cluster, home):
    request = ("--by=year", "--reduce=quantile:0.1,0.95", "--update")
    error = cluster.run(source(2000, 2000), home / "quantiles", *request, status=2)["error"]
    assert "under the earlier `quantile`" in error


def test_it_loses_no_label_that_was_only_counted(cluster, home):
    dest = home / "stations"
    error = cluster.run(stations(home / "in", 1), dest, *BY_STATION, status=2)["error"]
    assert "station = 0" in error
    cluster.run(stations(home / "in", 0), dest, *BY_STATION, "--sel=station=5..9")


if __name__ == "__main__":
    version = subprocess.check_output([BINARY, "--version"], text=True).split()[1]
    with (
        tempfile.TemporaryDirectory() as scratch,
        tarfile.open(HISTORIES / f"{version}.tar.xz", "w:xz") as archive,
    ):
        record(Path(scratch), archive)
