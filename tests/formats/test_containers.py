"""Groups of NetCDF files, and the members of zip files, are read where they lie."""

import gzip
import zipfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.archives import weather
from support.data.grib import open_grib, write_grib
from support.data.netcdf import DEFLATE, write_file
from support.data.oracle import open_zarr

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

DATA = weather(20)
HALVES = {"a": DATA.isel(time=slice(10)), "b": DATA.isel(time=slice(10, None))}


def zipped(path: Path, folder: Path, prefix="", method=zipfile.ZIP_STORED) -> Path:
    path.parent.mkdir(exist_ok=True)
    with zipfile.ZipFile(path, "w", method) as archive:
        for file in sorted(filter(Path.is_file, folder.rglob("*"))):
            name = f"{prefix}{file.relative_to(folder)}"
            # The extra field of Zip64 is then in the member's header, and not in the directory.
            with archive.open(name, "w", force_zip64=True) as member:
                member.write(file.read_bytes())
    return path


@pytest.mark.parametrize("source", ["in", "in/*.HDF5", ["in/a.HDF5", "in/b.HDF5"]], ids=str)
def test_a_group_of_each_file(tmp_path, cluster, monkeypatch, source):
    monkeypatch.chdir(tmp_path)
    Path("in").mkdir()
    for name, half in HALVES.items():
        (half + 1).to_netcdf(f"in/{name}.HDF5", group="Other")
        half.to_netcdf(f"in/{name}.HDF5", "a", group="Grid", encoding={"t2m": DEFLATE})
    for group, added in [("Grid", 0), ("Other", 1)]:
        found = gridshift.source(source, group=group).compute(cluster=cluster.location)
        xr.testing.assert_equal(found, DATA + added)
    with pytest.raises(gridshift.RequestRefused, match='group="Grid"'):
        gridshift.source(source)
    with pytest.raises(gridshift.GridshiftError, match=r"no group grid.*Grid"):
        gridshift.source(source, group="grid")


def test_a_group_inherits_the_coordinates_of_its_dimensions(tmp_path, cluster):
    tree = xr.DataTree.from_dict({"/": DATA.drop_vars("t2m"), "model/raw": DATA})
    tree.to_netcdf(tmp_path / "in.nc", engine="netcdf4")
    cluster.run(tmp_path / "in.nc/model/raw", tmp_path / "out")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), DATA)
    cluster.run(tmp_path / "in.nc/model/raw", tmp_path / "in.nc", "--overwrite", status=2)


@pytest.mark.parametrize("suffix", ["nc", "zip"])
def test_zip_files_from_the_cds(tmp_path, cluster, suffix):
    land = DATA["t2m"][0].drop_vars("time")
    for name, half in HALVES.items():
        write_file(half, tmp_path / name / "instant.nc", **DEFLATE)
        rain = (half + 1).rename(t2m="tp").assign(land=land)
        write_file(rain, tmp_path / name / "accum.nc", "NETCDF3_CLASSIC")
        (tmp_path / name / "provenance.json").write_text("{}")
        zipped(tmp_path / f"in/{name}.{suffix}", tmp_path / name)
    found = gridshift.source(tmp_path / "in").compute(cluster=cluster.location)
    xr.testing.assert_equal(found, DATA.assign(tp=DATA["t2m"] + 1, land=land))


@pytest.mark.parametrize("suffix", ["grib", "zip"])
def test_grib_files_in_a_zip_file(tmp_path, cluster, suffix):
    files = [write_grib(half["t2m"], tmp_path / f"in/{name}.grib") for name, half in HALVES.items()]
    source = gridshift.source(zipped(tmp_path / f"in.{suffix}", tmp_path / "in"))
    expected = np.concatenate([open_grib(file)["t2m"] for file in files])
    np.testing.assert_array_equal(source["t2m"].compute(cluster=cluster.location), expected)


@pytest.mark.parametrize(
    ("prefix", "group", "version", "shards"),
    [("", None, 3, {"shards": (4, 6, 14)}), ("a.zarr/", None, 2, {}), ("", "sea/ice", 3, {})],
)
def test_zipped_zarr_stores(tmp_path, cluster, prefix, group, version, shards):
    options = {"group": group, "zarr_format": version, "write_empty_chunks": True}
    for name, half in HALVES.items():
        half.to_zarr(tmp_path / name, encoding={"t2m": {"chunks": (1, 3, 2)} | shards}, **options)
        zipped(tmp_path / f"{name}.zarr.zip", tmp_path / name, prefix)
    for name, expected in [("a.zarr.zip", HALVES["a"]), ("*.zip", DATA)]:
        found = gridshift.source(tmp_path / name, group=group).compute(cluster=cluster.location)
        xr.testing.assert_equal(found, expected)


def test_groups_zip_files_and_lists_of_stores_on_s3(tmp_path, s3, new_cluster):
    for name, half in HALVES.items():
        half.to_zarr(tmp_path / f"in/{name}.zarr", write_empty_chunks=True)
        zipped(tmp_path / f"in/{name}.zarr.zip", tmp_path / f"in/{name}.zarr")
        half.to_netcdf(tmp_path / f"in/{name}.h5", group="Grid")
        write_file(half, tmp_path / f"files/{name}.nc", **DEFLATE)
    zipped(tmp_path / "in/cds.zip", tmp_path / "files")
    s3.upload(tmp_path / "in", f"{(bucket := s3.bucket())}/in")
    remote = new_cluster(1, env=s3.env)
    for number, name in enumerate(["*.zarr", "{a,b}.zarr", "?.zarr.zip", "*.h5/Grid", "cds.zip"]):
        remote.run(f"{bucket}/in/{name}", tmp_path / f"out{number}")
        xr.testing.assert_equal(open_zarr(tmp_path / f"out{number}"), DATA)


def test_what_is_compressed_as_a_whole_is_refused_as_that(tmp_path, cluster):
    file = write_file(DATA, tmp_path / "files/a.nc")
    DATA.to_zarr(tmp_path / "store")
    (tmp_path / "a.nc.gz").write_bytes(gzip.compress(file.read_bytes()))
    zipped(tmp_path / "cds.nc", file.parent, method=zipfile.ZIP_DEFLATED)
    zipped(tmp_path / "a.zip", tmp_path / "store", method=zipfile.ZIP_DEFLATED)
    for name, cause in {"a.nc.gz": "gzip", "cds.nc": "a zip file", "a.zip": "a zip file"}.items():
        error = cluster.run(tmp_path / name, tmp_path / "out", status=2)["error"]
        assert all(words in error for words in (cause, "Unpack it")), error


def test_a_truncated_zip_file_is_named(tmp_path, cluster):
    path = zipped(tmp_path / "cds.nc", write_file(DATA, tmp_path / "files/a.nc").parent)
    path.write_bytes(path.read_bytes()[:-30])
    assert "corrupt zip file" in cluster.run(path, tmp_path / "out", status=1)["error"]
