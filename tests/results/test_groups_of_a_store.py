"""A result that is a group of a store, of which xarray reads the root's consolidated metadata."""

import json
import math
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import gridshift, wait_until
from support.data.archives import weather, write
from support.faults import Gate, completion_of

DATA = weather(12, (3, 4))
EARLY = "--isel=time=0:4"
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


@pytest.fixture
def source(tmp_path):
    return write(DATA, tmp_path / "in.zarr", {})


@pytest.fixture
def root(tmp_path):
    zarr.create_group(path := tmp_path / "archive.zarr")
    return path


def seen(root, group="daily"):
    return xr.open_zarr(root, group=group, consolidated=True).t2m


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("mode", ["update", "w", "a"])
def test_each_group_above_shows_a_change(cluster, source, tmp_path, zarr_format, mode):
    attrs = {"low": -math.inf, "fill": math.nan, "text": "NaN", "serial": 2**70}
    root, t2m = tmp_path / "archive.zarr", gs.source(source).t2m
    zarr.create_group(root, zarr_format=zarr_format, attributes=attrs).create_group("model")
    how = {"cluster": cluster.location, "zarr_format": zarr_format}
    t2m[:4].rename("t2m" if mode == "a" else "old").to_zarr(root / "model/daily", **how)
    DATA.assign_attrs(attrs).to_zarr(root, group="model/daily2", zarr_format=zarr_format)
    zarr.consolidate_metadata(root / "model")
    (link := tmp_path / "link.zarr").symlink_to(root / "model/daily")

    if mode == "a":
        t2m[4:].to_zarr(link, append_dim="time", cluster=cluster.location)
    else:
        t2m.to_zarr(link, mode=mode, **how)

    for group in (xr.open_zarr(root, group="model/daily"), xr.open_zarr(root / "model", "daily")):
        assert list(group) == ["t2m"]
        assert group.t2m.equals(DATA.t2m)
    assert seen(root, "model/daily2").equals(DATA.t2m)
    for group in (top := zarr.open_consolidated(root), top["model/daily2"]):
        assert json.dumps({name: group.attrs[name] for name in attrs}) == json.dumps(attrs)
    assert not (root / "__gridshift").exists()


def test_a_root_that_does_not_list_the_group_is_left_alone(cluster, source, root):
    zarr.consolidate_metadata(root)
    before = (root / "zarr.json").read_bytes()
    cluster.run(source, root / "daily", "--update")
    assert (root / "zarr.json").read_bytes() == before


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_refused_run_leaves_its_group_listed(cluster, source, tmp_path, zarr_format):
    zarr.create_group(root := tmp_path / "archive.zarr", zarr_format=zarr_format)
    run = (source, root / "daily", f"--zarr-format={zarr_format}")
    cluster.run(*run, EARLY)
    zarr.consolidate_metadata(root)
    cluster.run(*run, status=2)
    assert seen(root).equals(DATA.t2m[:4])


def test_updates_of_several_groups_at_once_are_all_seen(cluster, source, root):
    for group in (groups := "abcd"):
        cluster.run(source, root / group, EARLY)
    zarr.consolidate_metadata(root)
    with ThreadPoolExecutor(len(groups)) as pool:
        list(pool.map(lambda group: cluster.run(source, root / group, "--update"), groups))
    assert all(seen(root, group).equals(DATA.t2m) for group in groups)


def test_a_group_that_is_deleted_and_written_anew_is_seen(cluster, source, root):
    cluster.run(source, root / "daily", EARLY)
    zarr.consolidate_metadata(root)
    gridshift("delete", root / "daily")
    cluster.wait(cluster.submit(source, root / "daily"))
    assert seen(root).equals(DATA.t2m)


@pytest.mark.parametrize("how", ["--update", "--overwrite"])
def test_a_root_in_a_bucket_shows_a_change(s3, source, how):
    root = f"{s3.bucket()}/archive.zarr"
    zarr.create_group(s3.path(root))
    gridshift("run", source, f"{root}/daily", EARLY, env=s3.env)
    zarr.consolidate_metadata(s3.path(root))
    gridshift("run", source, f"{root}/daily", how, env=s3.env)
    assert seen(s3.path(root)).equals(DATA.t2m)


def test_a_root_keeps_its_mode(cluster, source, root):
    cluster.run(source, root / "daily", EARLY)
    zarr.consolidate_metadata(root)
    (root / "zarr.json").chmod(0o660)
    cluster.run(source, root / "daily", "--update")
    assert seen(root).equals(DATA.t2m)
    assert (root / "zarr.json").stat().st_mode & 0o777 == 0o660


def test_a_group_that_is_a_link_is_seen(cluster, source, root, tmp_path):
    cluster.run(source, tmp_path / "elsewhere", EARLY)
    (root / "daily").symlink_to(tmp_path / "elsewhere")
    zarr.consolidate_metadata(root)
    cluster.run(source, root / "daily", "--update")
    assert seen(root).equals(DATA.t2m)


def test_a_rectilinear_group_leaves_the_others_readable(cluster, source, root):
    for group in ("daily", "other"):
        cluster.run(source, root / group)
    zarr.consolidate_metadata(root)
    long = write(weather(70, (3, 4)), source.with_name("long.zarr"), {})
    cluster.run(long, root / "other", "--overwrite", "--chunks=time=month", "--layout=rectilinear")
    assert list(zarr.open_consolidated(root)) == ["daily"]
    assert seen(root).equals(DATA.t2m)


def test_a_hidden_result_does_not_become_a_group(cluster, source, root):
    DATA.isel(time=slice(4)).to_zarr(root, group="daily")
    for hidden in (".gridshift-1f.zarr", ".below.gridshift-new"):
        zarr.create_group(root / "daily" / hidden)
    gs.source(source).isel(time=[4]).to_zarr(root / "daily", append_dim="time", threads=1)
    assert seen(root).sizes["time"] == 5
    assert not list(zarr.open_consolidated(root)["daily"].group_keys())


@pytest.mark.parametrize("how", ["--update", "--overwrite", "delete", "append"])
def test_a_group_is_not_changed_under_a_root_that_cannot_be_written(cluster, source, root, how):
    cluster.run(source, dest := root / "daily", EARLY)
    zarr.consolidate_metadata(root)
    (root / "__gridshift").touch()
    if how == "append":
        with pytest.raises(gs.errors.RequestRefused) as refusal:
            gs.source(source).t2m[4:].to_zarr(dest, append_dim="time", cluster=cluster.location)
        error = str(refusal.value)
    elif how == "delete":
        error = gridshift("delete", dest, status=2)["error"]
    else:
        error = cluster.run(source, dest, how, status=None)["error"]
    assert f"consolidated metadata of {os.path.realpath(root)}" in error
    assert seen(root).equals(DATA.t2m[:4])
    assert xr.open_zarr(dest).t2m.equals(DATA.t2m[:4])


def test_a_submitted_update_that_nobody_waits_for_is_seen(cluster, source, root):
    cluster.run(source, root / "daily", EARLY)
    zarr.consolidate_metadata(root)
    job = cluster.submit(source, root / "daily", "--update")
    wait_until(lambda: cluster.status(job)["state"] == "committed", "the update")
    assert seen(root).equals(DATA.t2m)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("by_cluster", [False, True])
def test_a_deleted_group_is_not_listed(cluster, source, tmp_path, zarr_format, by_cluster):
    zarr.create_group(root := tmp_path / "archive.zarr", zarr_format=zarr_format)
    for group in ("daily", "daily2"):
        cluster.run(source, root / group, f"--zarr-format={zarr_format}")
    zarr.consolidate_metadata(root)
    gridshift("delete", root / "daily", *["--cluster", cluster.location] * by_cluster)
    assert list(zarr.open_consolidated(root)) == ["daily2"]
    assert seen(root, "daily2").equals(DATA.t2m)


def test_a_group_that_is_no_result_stays_listed_if_its_deletion_is_refused(root):
    DATA.to_zarr(root, group="daily")
    gridshift("delete", root / "daily", status=2)
    assert seen(root).equals(DATA.t2m)


def test_a_failed_run_does_not_appear_under_the_copies_of_a_removed_group(cluster, source, root):
    hot = (gs.source(source).t2m > 280).rename("hot")
    hot.to_zarr(root / "daily", cluster=cluster.location)
    zarr.consolidate_metadata(root)
    shutil.rmtree(root / "daily")
    (source / "t2m/c/0/0/0").write_bytes(b"damaged")
    with pytest.raises(gs.errors.GridshiftError):
        hot.to_zarr(root / "daily", cluster=cluster.location)
    assert not list(zarr.open_consolidated(root).members(max_depth=None))


def test_a_killed_update_leaves_its_group_unlisted_and_its_sibling_readable(s3, source):
    root = f"{s3.bucket()}/archive.zarr"
    zarr.create_group(s3.path(root))
    for group in ("daily", "other"):
        gridshift("run", source, f"{root}/{group}", EARLY, env=s3.env)
    zarr.consolidate_metadata(s3.path(root))
    with Gate(s3, completion_of(r"/daily/t2m/zarr\.json")) as gate:
        gate.kill_sender("run", source, f"{root}/daily", "--update")
    gridshift("run", source, f"{root}/other", "--update", env=s3.env)
    assert list(zarr.open_consolidated(s3.path(root))) == ["other"]
    assert seen(s3.path(root), "other").equals(DATA.t2m)
    gridshift("run", source, f"{root}/daily", "--update", env=s3.env)
    assert seen(s3.path(root)).equals(DATA.t2m)


def test_an_edit_of_a_group_does_not_list_one_below_it_that_is_changing(cluster, source, root):
    DATA.isel(time=slice(4)).to_zarr(root, group="model")
    cluster.run(source, root / "model/daily", EARLY)
    zarr.consolidate_metadata(root)
    gridshift("delete", root / "model/daily")
    zarr.create_group(root / "model/daily")
    first = gs.source(source).isel(time=[0])
    first.to_zarr(root / "model", region="auto", cluster=cluster.location)
    assert not list(zarr.open_consolidated(root)["model"].group_keys())
    assert seen(root, "model").equals(DATA.t2m[:4])
