"""An update drops only what its source could give again, and nothing that a user has added."""

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift
import support
from support import tree_hashes
from support.data.archives import weather, write
from support.data.growing import GrowingArchive
from support.multi_user import MultiUserCluster

DATA = weather(1461, (4, 5), "2010-01-01")
YEARS = ["2010", "2011", "2012", "2013"]
YEARLY = ("--by=year", "--reduce=max")
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


def save(home, years, suffix="nc") -> list:
    paths = [home / f"{year}.{suffix}" for year in years]
    for year, path in zip(years, paths, strict=True):
        if suffix == "nc":
            DATA.sel(time=year).to_netcdf(path)
        else:
            write(DATA.sel(time=year), path, {"time": 73})
    return paths


def refusal(cluster, source, dest, *request) -> str:
    """The message of an update that is refused, and has written nothing."""
    before = tree_hashes(dest)
    error = cluster.run(source, dest, *request, "--update", status=2)["error"]
    assert tree_hashes(dest) == before
    assert "remove this one" not in error
    return error


@pytest.mark.parametrize(
    ("lost", "named", "suffix", "name", "flags"),
    [
        (0, "before 2011-01-01", "nc", "out", YEARLY),
        (1, "between 2010-12-31 00:00 and 2012-01-01", "zarr", "out", ("--chunks=time=100",)),
        (2, "after 2011-12-31", "nc", "out.icechunk", ("--over=time", "--reduce=mean")),
    ],
)
def test_a_year_that_the_source_has_lost(cluster, tmp_path, lost, named, suffix, name, flags):
    paths = save(tmp_path, YEARS[:3], suffix)
    cluster.run(source := tmp_path / f"*.{suffix}", dest := tmp_path / name, *flags)
    paths[lost].rename(tmp_path / "gone")
    save(tmp_path, YEARS[3:], suffix)
    error = refusal(cluster, source, dest, *flags)
    assert all(part in error for part in ("of its 1096 steps", named, "--overwrite"))
    assert named in support.gridshift("plan", source, *flags, "--update", dest, status=2)["error"]
    cluster.run(source, dest, *flags, "--overwrite")
    cluster.run(source, dest, *flags, "--update")


def test_new_steps_in_a_gap_hide_no_lost_one(cluster, tmp_path):
    DATA.drop_isel(time=range(100, 110)).to_netcdf(source := tmp_path / "in.nc")
    cluster.run(source, dest := tmp_path / "out", *YEARLY, "--update")
    DATA.drop_isel(time=[200]).to_netcdf(source)
    assert "lost 1 of its" in refusal(cluster, source, dest, *YEARLY)


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_years_that_were_not_read_may_go(cluster, tmp_path, suffix):
    first, *_ = save(tmp_path, YEARS[:3], suffix)
    flags = (*YEARLY, "--sel=time=2011..2013", "--update")
    cluster.run(source := tmp_path / f"*.{suffix}", dest := tmp_path / "out", *flags)
    first.rename(tmp_path / "gone")
    save(tmp_path, YEARS[3:], suffix)
    cluster.run(source, dest, *flags)
    assert gridshift.open(dest).t2m.equals(DATA.t2m[365:].resample(time="YS").max())


def test_a_lost_member_or_variable(cluster, tmp_path):
    def members(*numbers):
        return DATA.assign(tp=DATA.t2m * 2).expand_dims(member=list(numbers))

    members(1, 2, 3).to_netcdf(source := tmp_path / "in.nc")
    flags = ("--over=member", "--reduce=mean")
    cluster.run(source, dest := tmp_path / "out", *flags, "--update")
    members(1, 3, 4).to_netcdf(source)
    assert "no longer has member = 2" in refusal(cluster, source, dest, *flags)
    members(1, 2, 3)[["t2m"]].to_netcdf(source)
    assert "computed from `tp`" in refusal(cluster, source, dest, *flags)
    members(1, 2, 3, 4).to_netcdf(source)
    cluster.run(source, dest, *flags, "--var=t2m", "--update")


def test_steps_may_move_to_another_source_but_not_vanish(cluster, tmp_path):
    def update(*paths):
        joined = gridshift.concat([gridshift.source(path).t2m for path in paths], "time")
        yearly = joined.resample(time="YS").max()
        return yearly.to_zarr(tmp_path / "out", mode="update", cluster=cluster.location)

    final, recent = tmp_path / "final.nc", tmp_path / "recent.nc"
    for end in (700, 1000):
        DATA.isel(time=slice(end)).to_netcdf(final)
        DATA.isel(time=slice(end, end + 90)).to_netcdf(recent)
        assert update(final, recent).t2m.equals(DATA.t2m[: end + 90].resample(time="YS").max())
    for left in (final, recent):
        with pytest.raises(gridshift.GridshiftError, match=r'(?s)would lose data.*mode="w"'):
            update(left)


@pytest.mark.parametrize(
    ("array", "chunk", "options"),
    [
        ("t2m", 100, {}),
        ("t2m", 100, {"zarr_format": 2}),
        ("t2m", 100, {"consolidated": False}),
        ("2011/t2m", "year", {}),
    ],
)
def test_attributes_that_a_user_has_set_stay(cluster, tmp_path, array, chunk, options):
    def update():
        copy = gridshift.source(archive.path).t2m.chunk(time=chunk)
        copy.to_zarr(dest, mode="update", cluster=cluster.location, **options)

    archive, dest = GrowingArchive(DATA, tmp_path / "in", 1200, 50), tmp_path / "out"
    update()
    mine = {"long_name": "mine", "checked": {"by": ["me", 1.0]}}
    zarr.open_array(dest / array).attrs.update(mine)
    zarr.open_group(dest).attrs["doi"] = "10.1/x"
    for version in (1, 2):
        archive.append(100)
        zarr.open_array(archive.path / "t2m").attrs["version"] = version
        update()
        for use_consolidated in (None, False):
            root = zarr.open_group(dest, mode="r", use_consolidated=use_consolidated)
            assert root.attrs["doi"] == "10.1/x"
            assert root[array].attrs.asdict().items() >= (mine | {"version": version}).items()
    assert support.gridshift("verify", dest)["complete"]


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("addition", ["variable", "steps", "region"])
def test_data_that_xarray_has_written_stays(cluster, tmp_path, addition, zarr_format):
    def update():
        copy = gridshift.source(archive.path).t2m.chunk(time=100)
        copy.to_zarr(dest, mode="update", cluster=cluster.location, zarr_format=zarr_format)

    archive, dest = GrowingArchive(DATA, tmp_path / "in", 700, 50), tmp_path / "out"
    update()
    if addition == "variable":
        xr.Dataset({"mask": (("lat", "lon"), np.ones((4, 5)))}).to_zarr(dest, mode="a")
    elif addition == "steps":
        (DATA.isel(time=slice(700, 900)) + 1).to_zarr(dest, append_dim="time")
    else:
        (DATA.isel(time=slice(100)) + 1).to_zarr(dest, region="auto")
    edited = xr.open_zarr(dest).load()
    archive.append(100)
    with pytest.raises(gridshift.GridshiftError, match="another program"):
        update()
    xr.testing.assert_identical(xr.open_zarr(dest), edited)


def test_a_user_with_a_token_is_protected_too(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    update = ("ada", shared.data / "*.nc", dest := shared.ada / "out", *YEARLY, "--update")
    first, _ = save(shared.data, YEARS[:2])
    shared.run(*update)
    zarr.open_array(dest / "t2m").attrs["comment"] = "mine"
    save(shared.data, YEARS[2:])
    shared.run(*update)
    assert xr.open_zarr(dest).t2m.sel(time="2013").comment == "mine"
    first.unlink()
    assert "would lose data" in shared.run(*update, status=2)["error"]
