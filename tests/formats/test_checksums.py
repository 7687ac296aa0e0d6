"""A flipped bit that a checksum covers fails the job."""

import zipfile

import numpy as np
import pytest
import zarr

import gridshift
from support.data.archives import weather
from support.data.grib import write_grib

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

DATA = weather(4, (3, 4)).fillna(0)


def flip(path, where: bytes):
    stored = bytearray(path.read_bytes())
    stored[stored.index(where)] ^= 1
    path.write_bytes(stored)


@pytest.mark.parametrize("damaged", ["netcdf", "grib", "chunk", "shard", "labels", "document"])
def test_a_damaged_member_of_a_zip_file(tmp_path, cluster, damaged):
    (folder := tmp_path / "in").mkdir()
    where = DATA["lat" if damaged == "labels" else "t2m"].values.tobytes()[:16]
    if damaged == "netcdf":
        DATA.to_netcdf(folder / "t.nc")
    elif damaged == "grib":
        where = write_grib(DATA["t2m"], folder / "t.grib").read_bytes()[-20:]
    else:
        plain = {"compressors": None}
        shards = {"chunks": (1, 3, 4), "shards": (4, 3, 4)} if damaged == "shard" else {}
        DATA.to_zarr(folder, encoding={"t2m": plain | shards, "lat": plain}, consolidated=False)
        where = b"2 metre" if damaged == "document" else where
    with zipfile.ZipFile(source := tmp_path / "in.zip", "w") as archive:
        for file in folder.rglob("*"):
            archive.write(file, file.relative_to(folder))
    found = gridshift.source(source)["t2m"].compute(cluster=cluster.location)
    np.testing.assert_allclose(found, DATA["t2m"], atol=0.01)
    flip(source, where)
    assert "checksum" in cluster.run(source, tmp_path / "out", status=1)["error"]


def test_damaged_labels_in_a_partly_filled_chunk(tmp_path, cluster):
    encoding = {"lat": {"chunks": (2,), "compressors": zarr.codecs.Crc32cCodec()}}
    DATA.to_zarr(tmp_path / "in", encoding=encoding)
    flip(tmp_path / "in/lat/c/1", b"")
    assert "corrupt" in cluster.run(tmp_path / "in", tmp_path / "out", status=1)["error"]
