"""What other programs do to a result between the kill of its update and the next run."""

import shutil

import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import gridshift
from support.data.archives import weather, write
from support.faults import Gate, completion_of
from support.servers.s3 import S3Server

DATA = weather(12, (3, 4))
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


@pytest.mark.parametrize(("zarr_format", "consolidated"), [(2, True), (2, False), (3, True)])
@pytest.mark.parametrize("steps", [0, slice(4)], ids=["map", "series"])
def test_a_killed_update_is_not_finished_past_an_added_variable(
    tmp_path, zarr_format, consolidated, steps
):
    with S3Server(tmp_path / "s3") as s3:
        source, url = write(DATA, tmp_path / "in", {}), f"{s3.bucket()}/out.zarr"
        update = ("run", source, url, "--update", "--chunks=time=2", f"--zarr-format={zarr_format}")
        gridshift(*update, "--isel=time=0:4", env=s3.env)
        with Gate(s3, completion_of("out.zarr/t2m/(c/)?3")) as gate:
            gate.kill_sender(*update)
    # The server has stopped, so no request changes the files while they are copied.
    shutil.copytree(s3.path(url), dest := tmp_path / "out.zarr")
    other = DATA.isel(time=steps).rename(t2m="other").drop_vars(DATA.coords)
    other.to_zarr(dest, mode="a", consolidated=consolidated)

    update = ("run", source, dest, *update[3:])
    assert "has added `other`" in gridshift(*update, status=None)["error"]
    assert xr.open_zarr(dest, consolidated=consolidated).other.variable.equals(other.other.variable)

    (dest / "other").rename(tmp_path / "other")
    gridshift(*update)
    gridshift("verify", dest)
    assert gs.open(dest).t2m.equals(DATA.t2m)
    assert "other" not in zarr.open_group(dest)
