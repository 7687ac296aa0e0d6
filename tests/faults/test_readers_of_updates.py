"""What xarray reads of plain Zarr before each write of an update, and so after a kill there."""

import re
import shutil
import threading

import numpy as np
import pytest
import xarray as xr

from support import gridshift
from support.data.archives import weather
from support.faults import Proxy

DATA = weather(800, (4, 4))
LONG = weather(33000, (1, 2), freq="h")
TILES = "--chunks=time=365,lat=2"
YEARLY = ("--by=year", "--reduce=mean")
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


def read(folder) -> xr.DataArray | None:
    try:
        return xr.load_dataset(folder, engine="zarr", consolidated=True).t2m
    except (RuntimeError, ValueError, FileNotFoundError):
        return None


@pytest.fixture(params=[2, 3])
def readings(request, s3, tmp_path):
    """Updates a result of `old` data to `new`, and gives all that readers found on the way."""

    def run(data, flags, env):
        data.to_zarr(source := tmp_path / "in", mode="w")
        gridshift("run", source, url, *flags, "--update", f"--zarr-format={request.param}", env=env)

    def copy_dest(sent: bytes):
        if re.match(rb"(POST|PUT) \S*/out/(?!__gridshift)", sent):
            with lock:
                copies.append(tmp_path / f"copy{len(copies)}")
                shutil.copytree(s3.path(url), copies[-1], ignore=lambda *_: ["__gridshift"])

    def update(old, new, *flags, then=()):
        run(old, flags, s3.env)
        with Proxy(("127.0.0.1", 0), (s3.host, s3.port), copy_dest) as proxy:
            run(new, then or flags, s3.env_through(proxy.server_address[1]))
        return [*map(read, [*copies, s3.path(url)])]

    url, copies, lock = f"{s3.bucket()}/out", [], threading.Lock()
    return update


def check_is_no_mixture(old, *during):
    new = during[-1][: len(old)]
    assert not old.equals(new)
    assert all(
        seen.equals(old) or seen[: len(old)].equals(new) for seen in during if seen is not None
    )


def test_a_correction_is_not_seen_in_part(readings):
    check_is_no_mixture(*readings(DATA, DATA + 1, *YEARLY))


def test_a_correction_in_the_chunks_that_grow_is_not_seen_in_part(readings):
    corrected = DATA.where(DATA.time < DATA.time[740], DATA + 1)
    check_is_no_mixture(*readings(DATA.isel(time=slice(750)), corrected, TILES))


def test_chunks_of_a_markers_length_are_not_seen_in_part(readings):
    old = xr.Dataset({"t2m": (("time", "x"), np.ones((3, 67), "u1"))})
    check_is_no_mixture(*readings(old, old + 1, "--chunks=time=1", "--codec=none"))


def test_new_values_are_not_seen_under_old_labels(readings):
    """Other labels are allowed only in chunks of another size."""
    rows = DATA.assign_coords(lat=np.arange(4))
    check_is_no_mixture(*readings(rows, rows, "--sel=lat=0..1", then=["--sel=lat=1..3"]))


@pytest.mark.parametrize(
    ("data", "part", "chunks"),
    [
        (DATA, {"time": slice(700)}, TILES),
        (DATA, {"lat": slice(3)}, TILES),
        (DATA.assign_coords(lat=np.array(list("abcd"), object)), {"lat": slice(3)}, TILES),
        (LONG, {"time": slice(32000)}, "--chunks=time=20000,lon=1"),
    ],
    ids=["time", "rows", "names", "long"],
)
def test_a_result_that_only_grows_can_always_be_read(readings, data, part, chunks):
    found = readings(data.isel(part), data, chunks)
    assert all(seen is not None and seen.isel(part).equals(data.t2m[part]) for seen in found)
    assert found[-1].equals(data.t2m)


@pytest.mark.xfail(reason="its chunk gets another shape", raises=AssertionError)
def test_a_curvilinear_grid_that_grows_can_always_be_read(readings):
    data = weather(800, (4, 6))
    data = data.assign_coords(height=data.t2m[0].fillna(0).drop_vars("time"))
    assert all(seen is not None for seen in readings(data.isel(lat=slice(3)), data, TILES))


@pytest.mark.xfail(reason="xarray asks for nothing that could tell it", raises=AssertionError)
def test_a_read_that_spans_a_whole_update_is_no_mixture(tmp_path):
    def update(data):
        data.to_zarr(source := tmp_path / "in", mode="w")
        gridshift("run", source, dest, TILES, "--update")

    dest = tmp_path / "out"
    update(DATA)
    opened = xr.open_zarr(dest).t2m
    first_year = opened[:365].load()
    update(DATA + 1)
    seen = xr.concat([first_year, opened[365:].load()], "time")
    assert seen.equals(DATA.t2m) or seen.equals(DATA.t2m + 1)
