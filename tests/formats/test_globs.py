"""Whatever a glob, a list or a folder names is read, or is the reason for a refusal."""

import gzip
import zipfile

import pytest
import xarray as xr
import zarr

import gridshift
from support.data.archives import weather
from support.data.formats import commit, new_repository

pytestmark = pytest.mark.filterwarnings("ignore")

DATA = weather(6, (2, 3))


def write(folder, *names: str, group=None):
    """Two steps under each of the names, in the format that its ending suggests."""
    folder.mkdir(exist_ok=True)
    for number, name in enumerate(names):
        part, path = DATA.isel(time=slice(2 * number, 2 * number + 2)), folder / name
        path.parent.mkdir(exist_ok=True)
        if name.endswith("icechunk"):
            commit(new_repository(path), part, group=group)
        elif name.endswith("zarr.zip"):
            with zarr.storage.ZipStore(path, mode="w") as zipped:
                part.to_zarr(zipped, group=group)
        elif name.endswith("zarr"):
            part.to_zarr(path, group=group)
        else:
            part.to_netcdf(path, group=group, engine="netcdf4")
    return folder


def check_is_whole(source, **options):
    xr.testing.assert_equal(gridshift.source(source, **options).compute(), DATA)


def pack(path, *files, **options):
    with zipfile.ZipFile(path, "w", **options) as archive:
        for file in files:
            archive.write(file, file.name)


@pytest.mark.parametrize("group", [None, "ocean/top"])
@pytest.mark.parametrize(
    "names",
    [
        ("a.zarr", "b.zarr.zip", "c.zarr"),
        ("a.zarr.zip", "b_zarr", "c_icechunk"),
        ("a.zarr", "b.zarr", "c.icechunk"),
        ("a.nc", "b.zarr", "c.h5"),
    ],
    ids=str,
)
def test_a_glob_reads_stores_and_files_of_every_kind(tmp_path, names, group):
    check_is_whole(write(tmp_path, *names, group=group) / "*", group=group)
    check_is_whole([tmp_path / name for name in names], group=group)


def test_a_store_without_the_group_is_refused(tmp_path):
    write(tmp_path, "a.zarr", "b.zarr", "c.zarr", group="ocean")
    (tmp_path / "c.zarr/ocean").rename(tmp_path / "c.zarr/Ocean")
    with pytest.raises(gridshift.RequestRefused, match=r"c\.zarr/ocean"):
        gridshift.source(tmp_path / "*", group="ocean")


def test_a_folder_that_a_glob_matches_among_files_is_refused(tmp_path):
    write(tmp_path, "a.nc", "b.nc", "later/c.nc")
    with pytest.raises(gridshift.RequestRefused, match="later is named among others"):
        gridshift.source(tmp_path / "*")


def test_a_glob_may_match_a_folder_of_plots(tmp_path):
    (write(tmp_path, "a.nc", "b.nc", "c.nc") / "plots").mkdir()
    (tmp_path / "plots/mean.png").touch()
    check_is_whole(tmp_path / "*")


def test_a_glob_may_pass_through_folders_that_lie_beside_a_store(tmp_path):
    write(tmp_path, "1/t.zarr", "2/t.zarr", "3/t.zarr", "mask.zarr")
    (tmp_path / "notes.txt").touch()
    check_is_whole(tmp_path / "*/t.zarr")


@pytest.mark.parametrize(
    "names", [("a.zarr", "b.zarr.zip", "c.icechunk"), ("a.nc", "b.nc", "c.h5")], ids=str
)
def test_a_folder_means_all_its_data(tmp_path, names):
    check_is_whole(write(tmp_path, *names))


def test_a_zip_file_means_all_its_data(tmp_path):
    pack(tmp_path / "all.zip", *write(tmp_path / "in", "a.nc", "b.nc", "c.h5").iterdir())
    check_is_whole(tmp_path / "all.zip")


@pytest.mark.parametrize("last", ["c.zarr", "c.zarr.zip"])
def test_a_folder_of_files_and_stores_is_refused(tmp_path, last):
    with pytest.raises(gridshift.RequestRefused, match=f"two formats, a.nc and {last}"):
        gridshift.source(write(tmp_path, "a.nc", "b.nc", last))


@pytest.mark.parametrize("archive", ["c.nc.gz", "download.zip"])
def test_an_archive_in_a_folder_is_passed_over_only_if_it_was_unpacked_there(tmp_path, archive):
    last = write(tmp_path, "a.nc", "b.nc", "c.nc") / "c.nc"
    if archive.endswith("gz"):
        (tmp_path / archive).write_bytes(gzip.compress(last.read_bytes()))
    else:
        pack(tmp_path / archive, last, compression=zipfile.ZIP_DEFLATED)
    check_is_whole(tmp_path)
    last.unlink()
    with pytest.raises(gridshift.RequestRefused, match=archive):
        gridshift.source(tmp_path)


def test_a_namesake_of_its_member_does_not_make_a_zip_file_unpacked(tmp_path):
    pack(tmp_path / "b.zip", write(tmp_path / "elsewhere", "a.nc", "data.nc") / "data.nc")
    with pytest.raises(gridshift.RequestRefused, match=r"b\.zip"):
        gridshift.source(write(tmp_path, "data.nc"))
