"""A finished result of an earlier format opens, verifies and deletes, but is not taken for current.

`releases/format-N.tar.xz` has what a real engine of that format wrote, in a folder and in a bucket.
Formats 1 to 6 are from 8029ac9, 60cf308, 88da3eb5, 238e92f, 64e7aab0 and 1d1c6d4b, and 7 is from
0.7.0. To add one:

    GRIDSHIFT_BINARY=RELEASED_BINARY PYTHONPATH=tests python tests/results/test_old_results.py N
"""

import shutil
import sys
import tarfile
import tempfile
import zipfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import gridshift as gs
from support import files, gridshift
from support.data.archives import weather, write
from support.servers.s3 import S3Server

RELEASES = Path(__file__).with_name("releases")
RECORDED = sorted(int(path.name.split(".")[0].split("-")[1]) for path in RELEASES.iterdir())
MIN_TRUSTED_FORMAT = 7
FORMATS = [number for number in RECORDED if number < MIN_TRUSTED_FORMAT]
SOURCE = weather(12, (2, 3), "2020-12-28")
SOURCE.t2m.attrs["valid_range"] = [100.0, 400.0]  # Digests cover it only from format 6 on.
REQUESTS = {
    "reduced": ("--by=year", "--reduce=max"),
    "rechunked": ("--chunks=time=year,lat=1", "--layout=groups"),
}
EXPECTED = {"reduced": SOURCE.t2m.resample(time="YS").max(), "rechunked": SOURCE.t2m}
# Since format 7: other forms of the reduced result, each of which was updated by a year.
UPDATED = {"updated": (), "zarr-2": ("--zarr-format=2",), "repository.icechunk": ()}


def record(archive: Path, home: Path):
    source = write(SOURCE, home / "in", {"time": 4})
    with S3Server(home / "s3") as s3, tarfile.open(archive, "w:xz") as packed:
        bucket = s3.bucket()
        runs = {name: [request] for name, request in REQUESTS.items()}
        for name, options in UPDATED.items():
            update = (*REQUESTS["reduced"], *options, "--update")
            runs[name] = [(*update, "--sel=time=2020"), update]
        for name, requests in runs.items():
            for request in requests:
                gridshift("run", source, home / name, *request)
                gridshift("run", source, f"{bucket}/{name}", *request, env=s3.env)
            packed.add(home / name, f"folder/{name}")
            for file in sorted(files(s3.path(f"{bucket}/{name}"))):
                packed.add(file, "bucket" / file.relative_to(s3.path(bucket)))


@pytest.fixture(params=["folder", "bucket"])
def unpack(request, tmp_path, monkeypatch):
    """`unpack(number, name)` gives the location of that result, and the folder of its files."""

    def unpacked(number, name) -> tuple[str, Path]:
        shutil.unpack_archive(RELEASES / f"format-{number}.tar.xz", tmp_path, filter="data")
        folder = tmp_path / request.param / name
        if request.param == "folder":
            return str(folder), folder
        s3 = request.getfixturevalue("s3")
        for variable, value in s3.env.items():
            monkeypatch.setenv(variable, value)
        s3.upload(folder, url := f"{s3.bucket()}/{name}")
        return url, s3.path(url)

    return unpacked


@pytest.mark.parametrize("name", REQUESTS)
@pytest.mark.parametrize("number", FORMATS)
def test_it_opens_verifies_and_is_deleted(unpack, number, name):
    dest, folder = unpack(number, name)

    with pytest.warns(UserWarning, match=r"Gridshift 0\.[16]\.0") as warned:
        opened = gs.open(dest)
    assert "wrong-answers.md" in str(warned[0].message)
    xr.testing.assert_equal(opened.t2m, EXPECTED[name])

    report = gridshift("verify", dest)
    assert report["complete"]
    assert report["files"] >= 2
    assert "wrong-answers.md" in report["warnings"][0]

    assert gridshift("delete", dest)["deleted"]
    assert not files(folder)


@pytest.mark.parametrize("name", [*REQUESTS, *UPDATED])
@pytest.mark.parametrize("number", RECORDED[len(FORMATS) :])
def test_a_trusted_format_opens_verifies_and_is_deleted_without_a_warning(unpack, number, name):
    dest, folder = unpack(number, name)

    xr.testing.assert_equal(gs.open(dest).t2m, EXPECTED.get(name, EXPECTED["reduced"]))
    report = gridshift("verify", dest)
    assert (report["complete"], report["warnings"]) == (True, [])

    assert gridshift("delete", dest)["deleted"]
    assert not files(folder)


@pytest.mark.parametrize("number", FORMATS)
def test_verify_notices_damage_and_loss(unpack, number):
    dest, folder = unpack(number, "reduced")
    chunk = min(files(folder / "t2m/c"))
    chunk.write_bytes(bytes(byte ^ 1 for byte in chunk.read_bytes()))
    (folder / "lat/zarr.json").unlink()

    findings = gridshift("verify", dest, status=1)["findings"]

    assert {found["key"] for found in findings} == {str(chunk.relative_to(folder)), "lat/zarr.json"}


@pytest.mark.parametrize("number", [FORMATS[-1], MIN_TRUSTED_FORMAT])
def test_a_zip_file_hides_no_old_result(unpack, number, tmp_path):
    _, folder = unpack(number, "reduced")
    with zipfile.ZipFile(zipped := tmp_path / "old.zip", "w") as archive:
        for file in files(folder):
            archive.write(file, file.relative_to(folder.parent))
    command = ("run", zipped, tmp_path / "out", "--var=t2m")
    if number in FORMATS:
        assert "--old-result" in gridshift(*command, status=2)["error"]
    gridshift(*command, *["--old-result=checked"] * (number in FORMATS))


@pytest.mark.parametrize("number", FORMATS)
def test_a_rerun_is_refused_until_it_may_overwrite(unpack, number, tmp_path):
    dest, _ = unpack(number, "reduced")
    command = ("run", write(SOURCE, tmp_path / "in", {"time": 4}), dest, *REQUESTS["reduced"])

    error = gridshift(*command, status=2)["error"]
    assert "another version" in error
    assert "--overwrite" in error

    gridshift(*command, "--overwrite")
    assert not gridshift("verify", dest)["warnings"]
    xr.testing.assert_equal(gs.open(dest).t2m, EXPECTED["reduced"])


@pytest.mark.parametrize(
    ("number", "name", "part"),
    [(number, "reduced", "") for number in FORMATS]
    + [(6, "reduced", "/t2m"), (6, "rechunked", "/2021"), (6, "rechunked", "/2021/t2m")],
)
def test_it_is_a_source_only_once_it_is_checked(unpack, number, name, part, tmp_path):
    source = unpack(number, name)[0] + part

    error = gridshift("run", source, tmp_path / "copy", status=2)["error"]
    assert "docs/wrong-answers.md" in error
    assert "--old-result checked" in error
    assert "t2m" in gridshift("describe", source)["variables"]

    gridshift("run", source, tmp_path / "copy", "--old-result=checked")
    expected = EXPECTED[name].sel(time="2021") if "2021" in part else EXPECTED[name]
    np.testing.assert_array_equal(gs.open(tmp_path / "copy").t2m, expected)
    gridshift("run", tmp_path / "copy", tmp_path / "next")


@pytest.mark.filterwarnings("ignore:.*wrong-answers.md")
@pytest.mark.parametrize(
    "given",
    [
        str,
        gs.open,
        lambda dest: gs.open(dest).t2m * 1,
        lambda dest: gs.open(dest, chunks=None).isel(lat=[0, 1]),
    ],
    ids=["path", "opened", "computed", "indexed"],
)
def test_python_reads_it_only_once_it_is_checked(unpack, given):
    source = given(unpack(6, "reduced")[0])
    check_is_read_only_once_checked(source)


@pytest.mark.parametrize("unpack", ["folder"], indirect=True)
@pytest.mark.parametrize("opening", [xr.open_zarr, lambda dest: xr.open_zarr(dest).load()])
def test_what_xarray_has_opened_is_read_only_once_it_is_checked(unpack, opening):
    check_is_read_only_once_checked(opening(unpack(6, "reduced")[0]))


def check_is_read_only_once_checked(source):
    def largest(**options):
        lazy = gs.source(source, **options)
        return (lazy.t2m if isinstance(lazy, gs.Dataset) else lazy).max("time").compute()

    with pytest.raises(gs.RequestRefused, match=r'wrong-answers\.md.*old_result="checked"'):
        largest()
    np.testing.assert_array_equal(largest(old_result="checked"), SOURCE.t2m.max("time"))


@pytest.mark.filterwarnings("ignore:.*wrong-answers.md")
def test_it_is_refused_as_an_operand_or_a_second_source(unpack, tmp_path):
    old = unpack(6, "reduced")[0]
    new = gs.source(write(SOURCE, tmp_path / "in", {"time": 4})).t2m
    for operand in (lambda: gs.open(old), lambda: gs.source(old)):
        with pytest.raises(gs.RequestRefused, match=r"wrong-answers\.md"):
            (new - operand().t2m.max("time")).compute()
    anomaly = (new - gs.source(old, old_result="checked").t2m.max("time")).compute()
    np.testing.assert_array_equal(anomaly, SOURCE.t2m - SOURCE.t2m.max("time").astype("f8"))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(RELEASES / f"format-{sys.argv[1]}.tar.xz", Path(scratch))
