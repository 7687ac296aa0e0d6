"""Nothing that removes or replaces files touches a request's input, or a user's other data."""

import json
import os
import re
import shutil
import time
from unittest.mock import Mock

import pytest
import xarray as xr
import zarr

import gridshift as package
from support import files, gridshift, tree_hashes, wait_until
from support.data.archives import chunk_path, synthetic, weather, write
from support.faults import Held
from support.multi_user import MEAN, MultiUserCluster
from support.servers.clouds import WebServer, files_in


@pytest.fixture
def source(tmp_path):
    return write(weather(40), tmp_path / "in.zarr", {"time": 20})


@pytest.fixture
def daily(tmp_path, source, cluster):
    """A result that is the input of the next request."""
    cluster.run(source, tmp_path / "real/daily.zarr", "--chunks=time=20")
    return tmp_path / "real/daily.zarr"


def links_to_arrays(store, view):
    view.mkdir()
    for name in ("zarr.json", "t2m", "time", "lat", "lon"):
        (view / name).symlink_to(store / name)
    return view


def links_to_files(store, view):
    shutil.copytree(store, view, copy_function=lambda file, link: os.symlink(file, link))
    shutil.rmtree(view / "__gridshift", ignore_errors=True)
    return view


def link_to_one_chunk(store, view):
    shutil.copytree(store, view, ignore=shutil.ignore_patterns("__gridshift"))
    chunk_path(view, 1).unlink()
    chunk_path(view, 1).symlink_to(os.path.relpath(chunk_path(store, 1), view / "t2m/c/1/0"))
    return view


def link_to_the_folder_above(store, view):
    view.symlink_to(store.parent)
    return view / store.name


def references(store, view):
    keys = {str(file.relative_to(store)): file for file in files(store)}
    refs = {
        key: file.read_text() if key.endswith(".json") else [str(file)]
        for key, file in keys.items()
        if not key.startswith("__gridshift")
    }
    view.with_suffix(".json").write_text(json.dumps({"version": 1, "refs": refs}))
    return view.with_suffix(".json")


WAYS = [links_to_arrays, links_to_files, link_to_one_chunk, references]


@pytest.mark.parametrize("reach", WAYS)
def test_a_result_that_the_request_reads_is_not_overwritten(cluster, daily, tmp_path, reach):
    view, before = reach(daily, tmp_path / "view"), tree_hashes(daily)
    assert "reads it" in cluster.run(view, daily, *MEAN, "--overwrite", status=2)["error"]
    assert (tree_hashes(daily), os.listdir(daily.parent)) == (before, [daily.name])


@pytest.mark.parametrize("reach", [links_to_files, references])
def test_a_result_that_holds_only_a_coordinate_of_the_source_is_not_overwritten(
    cluster, daily, tmp_path, reach
):
    copy = shutil.copytree(daily, tmp_path / "copy")
    (labels,) = (file for file in files(copy / "time") if file.name != "zarr.json")
    labels.unlink()
    labels.symlink_to(daily / labels.relative_to(copy))
    view = reach(copy, tmp_path / "view")
    assert "reads it" in cluster.run(view, daily, *MEAN, "--overwrite", status=2)["error"]


def test_a_bucket_that_is_read_from_the_web_is_not_overwritten(s3, source, daily, tmp_path):
    dest = f"{s3.bucket()}/daily.zarr"
    gridshift("run", source, dest, "--chunks=time=20", env=s3.env)
    before = tree_hashes(s3.path(dest))
    with WebServer(files_in(s3.path(dest).parent)) as web:
        view = references(s3.path(dest), tmp_path / "view")
        view.write_text(view.read_text().replace(str(s3.path(dest).parent), web.origin))
        for address in (f"{web.origin}/daily.zarr", view):
            refusal = gridshift("run", address, dest, *MEAN, "--overwrite", env=s3.env, status=2)
            assert "reads it" in refusal["error"]
        assert tree_hashes(s3.path(dest)) == before
        gridshift("run", view, daily, *MEAN, "--overwrite")  # It only has the same name.


@pytest.mark.parametrize("name", ["daily.zarr", "daily.nc"])
def test_a_folder_that_is_read_from_the_web_is_not_overwritten(cluster, source, tmp_path, name):
    cluster.run(source, dest := tmp_path / name)
    with WebServer(files_in(tmp_path)) as web:
        refusal = cluster.run(f"{web.origin}/{name}", dest, *MEAN, "--overwrite", status=2)
    assert "reads it" in refusal["error"]


def test_a_result_that_the_web_shows_under_another_name_is_not_overwritten(cluster, daily):
    (link := daily.with_name("latest")).symlink_to(daily)
    with WebServer(files_in(daily.parent)) as web:
        refusal = cluster.run(f"{web.origin}/{link.name}", daily, *MEAN, "--overwrite", status=2)
    assert "reads it" in refusal["error"]


def test_no_target_that_the_web_shows_under_another_name_is_overwritten(cluster, daily, tmp_path):
    view = references(daily, tmp_path / "view")
    with WebServer(files_in(daily)) as web:
        view.write_text(view.read_text().replace(str(daily), web.origin))
        cluster.run(view, daily, *MEAN, "--overwrite", status=2)


def test_no_array_that_the_web_shows_without_its_result_is_overwritten(cluster, daily, tmp_path):
    shown = links_to_arrays(daily, tmp_path / "shown")
    view = references(daily, tmp_path / "view")
    with WebServer(files_in(shown)) as web:
        view.write_text(view.read_text().replace(str(daily), web.origin))
        for address in (web.origin, view):
            refusal = cluster.run(address, daily, *MEAN, "--overwrite", status=2)
            assert "reads it" in refusal["error"]


def test_no_chunk_that_the_web_shows_by_itself_is_overwritten(cluster, source, daily, tmp_path):
    (tmp_path / "blob").symlink_to(chunk_path(daily, 1))
    view = references(shutil.copytree(daily, tmp_path / "copy"), tmp_path / "view")
    with WebServer(files_in(tmp_path)) as web:
        own = str(chunk_path(tmp_path / "copy", 1))
        view.write_text(view.read_text().replace(own, f"{web.origin}/blob"))
        assert "reads it" in cluster.run(view, daily, *MEAN, "--overwrite", status=2)["error"]


def with_other_dates(folder) -> WebServer:
    def respond(request):
        status, headers, body = files_in(folder)(request)
        return status, headers | {"Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}, body

    return WebServer(respond)


def test_no_array_that_the_web_shows_with_other_dates_is_overwritten(cluster, daily, tmp_path):
    with with_other_dates(links_to_arrays(daily, tmp_path / "shown")) as web:
        assert "reads it" in cluster.run(web.origin, daily, *MEAN, "--overwrite", status=2)["error"]


def test_a_page_that_the_web_shows_for_any_name_is_no_other_claim(cluster, daily, tmp_path):
    shown = links_to_arrays(daily, tmp_path / "shown")
    (shown / "__gridshift").mkdir()
    (shown / "__gridshift/claim.json").write_text("<html>No such page</html>")
    with with_other_dates(shown) as web:
        assert "reads it" in cluster.run(web.origin, daily, *MEAN, "--overwrite", status=2)["error"]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_copied", [False, True], ids=["by the engine", "by xarray"])
def test_no_chunk_that_the_web_shows_late_in_an_array_is_overwritten(cluster, tmp_path, is_copied):
    shown = write(weather(70), tmp_path / "shown.zarr", {"time": 1})
    zarr.consolidate_metadata(shown)
    cluster.run(shown, dest := tmp_path / "out.zarr", "--chunks=time=1", "--codec=zstd")
    chunk_path(shown, 69).unlink()
    chunk_path(shown, 69).symlink_to(chunk_path(dest, 69))
    for day in range(69):
        chunk_path(dest, day).unlink()  # Equal bytes would give these away.
    with WebServer(files_in(shown)) as web:
        if is_copied:
            check_is_kept_from_a_copy(xr.open_zarr(web.origin).t2m, dest)
        else:
            refusal = cluster.run(web.origin, dest, *MEAN, "--overwrite", status=2)
            assert "reads it" in refusal["error"]


@pytest.mark.filterwarnings("ignore")
def test_a_large_array_on_the_web_is_compared_by_one_planner_after_another(cluster, tmp_path):
    shown = tmp_path / "shown.zarr"
    array = zarr.open_group(shown).create_array(
        "t2m", shape=(4200,), chunks=(1,), dtype="f4", dimension_names=["cell"]
    )
    array[4096] = 1
    zarr.consolidate_metadata(shown)
    cluster.run(shown, dest := tmp_path / "out.zarr", "--isel=cell=4096:4097", "--chunks=cell=1")
    (shown / "t2m/c/4096").unlink()
    (shown / "t2m/c/4096").symlink_to(dest / "t2m/c/0")
    with WebServer(files_in(shown)) as web:
        refusal = cluster.run(web.origin, dest, "--chunks=cell=4200", "--overwrite", status=2)
    assert "reads it" in refusal["error"]
    # Each planner has a minute, and begins by reading the root.
    rounds = "".join(web.seen).split("GET /zarr.json")
    assert max(len(set(re.findall(r"HEAD /t2m/c/\d+", seen))) for seen in rounds) <= 4096


def test_equal_chunks_of_another_result_on_the_web_are_no_obstacle(
    cluster, source, daily, tmp_path
):
    cluster.run(source, twin := tmp_path / "twin.zarr", "--chunks=time=20")
    assert chunk_path(twin, 0).read_bytes() == chunk_path(daily, 0).read_bytes()
    with WebServer(files_in(twin)) as web:
        cluster.run(web.origin, daily, *MEAN, "--overwrite")


def test_a_result_that_is_linked_from_the_source_and_not_read_is_replaced(cluster, daily, tmp_path):
    view = link_to_one_chunk(daily, tmp_path / "view")
    cluster.run(view, daily, *MEAN, "--sel=time=2019-01-01..2019-01-20", "--overwrite")


def test_what_an_earlier_overwrite_left_is_not_discarded_if_it_is_read(cluster, daily, tmp_path):
    left = shutil.copytree(daily, daily.with_name(".out.zarr.gridshift-new"))
    cluster.run(left, daily.with_name("out.zarr"), *MEAN, "--overwrite", status=2)
    assert tree_hashes(left) == tree_hashes(daily)


def test_a_result_that_is_read_through_another_mount_is_not_overwritten(daily, tmp_path):
    (mount := tmp_path / "mount").mkdir()
    bind = ("unshare", "-rm", "sh", "-c", f'mount --bind {daily.parent} {mount} && exec "$@"', "sh")
    run = ("run", mount / daily.name, daily, *MEAN, "--overwrite", "--threads=1")
    assert "reads it" in gridshift(*run, wrapper=bind, status=2)["error"]


def test_with_a_token_no_target_of_a_reference_is_overwritten(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    site.run("ada", site.era, daily := site.ada / "daily.zarr", "--chunks=time=400")
    view = references(daily, site.data / "view")
    assert "reads it" in site.run("ada", view, daily, *MEAN, "--overwrite", status=2)["error"]


@pytest.mark.parametrize("opening", [package.open, xr.open_zarr])
def test_the_files_of_an_xarray_object_that_was_copied_are_not_replaced(
    cluster, source, daily, opening
):
    old, new, before = opening(daily).t2m, package.source(source).t2m, tree_hashes(daily)
    for request in (package.source(old * 2).mean("time"), new - old.mean("time")):
        with pytest.raises(package.DestinationInUse, match="reads it"):
            request.to_zarr(daily, mode="w", cluster=cluster.location)
    assert tree_hashes(daily) == before
    (new - old.load()).to_zarr(daily, mode="w", cluster=cluster.location)


def check_is_kept_from_a_copy(old: xr.DataArray, dest, **options):
    with pytest.raises(package.DestinationInUse, match="reads it"):
        package.source(old * 2).mean("time").to_zarr(dest, mode="w", **options)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("reach", [links_to_files, references])
def test_what_a_copied_xarray_object_refers_to_is_not_replaced(daily, tmp_path, reach):
    view = reach(daily, tmp_path / "view")
    if reach is references:
        old = xr.open_zarr("reference://", storage_options={"fo": str(view)})
    else:
        old = xr.open_zarr(view)
    check_is_kept_from_a_copy(old.t2m, daily)


def test_a_copied_xarray_object_on_the_web_is_not_replaced(daily):
    with WebServer(files_in(daily.parent)) as web:
        check_is_kept_from_a_copy(xr.open_zarr(f"{web.origin}/{daily.name}").t2m, daily)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("shows_claim", [True, False])
def test_what_a_copied_xarray_object_refers_to_on_the_web_is_not_replaced(
    daily, tmp_path, shows_claim
):
    view = references(daily, tmp_path / "view")
    shown = daily if shows_claim else links_to_arrays(daily, tmp_path / "shown")
    with WebServer(files_in(shown)) as web:
        view.write_text(view.read_text().replace(str(daily), web.origin))
        options = {"fo": str(view), "remote_protocol": "http", "asynchronous": True}
        options["remote_options"] = {"asynchronous": True}
        check_is_kept_from_a_copy(xr.open_zarr("reference://", storage_options=options).t2m, daily)
        check_is_kept_from_a_copy(xr.open_zarr(web.origin).t2m, daily)


@pytest.mark.parametrize("opening", [package.open, xr.open_zarr])
def test_a_copied_xarray_object_in_a_bucket_is_not_replaced(s3, source, monkeypatch, opening):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    gridshift("run", source, dest := f"{s3.bucket()}/daily.zarr")
    check_is_kept_from_a_copy(opening(dest).t2m, dest)


def test_a_netcdf_file_that_xarray_was_given_open_is_not_replaced(cluster, source, tmp_path):
    cluster.run(source, file := tmp_path / "daily.nc")
    with file.open("rb") as opened, pytest.MonkeyPatch.context() as patch:
        store = xr.backends.NetCDF4DataStore.open(file)
        with xr.open_dataset(store) as old:
            # This is all that h5netcdf keeps of an open file.
            patch.setattr(store, "_filename", str(opened))
            patch.setattr(store, "_manager", Mock(wraps=store._manager, _args=(opened,)))
            with pytest.raises(package.DestinationInUse, match="reads it"):
                package.source(old).mean("time").to_netcdf(file, cluster=cluster.location)


def test_a_netcdf_file_that_is_an_operand_is_not_replaced(cluster, source, tmp_path):
    cluster.run(source, file := tmp_path / "daily.nc")
    with xr.open_dataset(file) as old, pytest.raises(package.DestinationInUse, match="reads it"):
        (package.source(source).t2m - old.t2m).to_netcdf(file, cluster=cluster.location)


def test_a_netcdf_file_that_is_linked_from_the_source_is_not_replaced(cluster, source, tmp_path):
    cluster.run(source, file := tmp_path / "daily.nc")
    (folder := tmp_path / "folder").mkdir()
    (folder / "link.nc").symlink_to(file)
    before = file.read_bytes()
    assert "reads it" in cluster.run(folder, file, *MEAN, "--overwrite", status=2)["error"]
    assert file.read_bytes() == before


@pytest.mark.parametrize("reach", [link_to_the_folder_above, links_to_arrays, references])
def test_a_result_that_an_open_job_reads_is_not_deleted(cluster, daily, tmp_path, reach):
    view = reach(daily, tmp_path / "view")
    with Held(chunk_path(daily, 1)) as held:
        job = cluster.submit(view, tmp_path / "mean.zarr", *MEAN)
        held.wait_for_reader()
        refusal = gridshift("delete", daily, f"--cluster={cluster.location}", status=2)
    assert f"job {job} is using" in refusal["error"]
    cluster.wait(job)


def test_a_result_to_which_a_jobs_link_was_moved_is_not_deleted(cluster, daily, tmp_path):
    (link := tmp_path / "latest").symlink_to(daily)
    other = shutil.copytree(daily, tmp_path / "other.zarr")
    cluster.run(daily, unused := tmp_path / "unused.zarr", *MEAN)
    with Held(chunk_path(daily, 1)) as held:
        job = cluster.submit(link, tmp_path / "mean.zarr", *MEAN)
        held.wait_for_reader()
        gridshift("delete", unused, f"--cluster={cluster.location}")
        link.unlink()
        link.symlink_to(other)
        refusal = gridshift("delete", other, f"--cluster={cluster.location}", status=2)
        gridshift("cancel", cluster.location, job)
    assert f"job {job} is using" in refusal["error"]


def test_a_result_to_which_a_jobs_last_chunk_was_linked_is_not_deleted(
    new_cluster, daily, tmp_path
):
    cluster = new_cluster(1)
    long = write(weather(400), tmp_path / "long.zarr", {"time": 1})
    cluster.run(daily, unused := tmp_path / "unused.zarr", *MEAN)
    with Held(chunk_path(long, 0)) as held:
        job = cluster.submit(long, tmp_path / "mean.zarr", *MEAN)
        held.wait_for_reader()
        gridshift("delete", unused, f"--cluster={cluster.location}")
        chunk_path(long, 399).unlink()
        chunk_path(long, 399).symlink_to(chunk_path(daily, 1))
        refusal = gridshift("delete", daily, f"--cluster={cluster.location}", status=2)
        gridshift("cancel", cluster.location, job)
    assert f"job {job} is using" in refusal["error"]


@pytest.mark.parametrize("link", ["aa", "00000000000000aa", "00000000000000aa/staging"])
def test_a_jobs_cleanup_follows_no_link(cluster, source, daily, tmp_path, link):
    link, before = tmp_path / "out.zarr/__gridshift" / link, tree_hashes(daily)
    link.parent.mkdir(parents=True)
    link.symlink_to(daily)
    cluster.run(source, tmp_path / "out.zarr", *MEAN)
    assert tree_hashes(daily) == before


def test_a_resume_publishes_through_no_link(cluster, source, daily, tmp_path):
    dest, before, last = tmp_path / "out.zarr", tree_hashes(daily), chunk_path(source, 1)
    whole = last.read_bytes()
    last.write_bytes(b"torn")
    cluster.run(source, dest, *MEAN, status=1)
    last.write_bytes(whole)
    (dest / "t2m/c").symlink_to(daily / "t2m/c")

    assert "symbolic link" in cluster.run(source, dest, *MEAN, status=1)["error"]
    assert tree_hashes(daily) == before


def test_a_store_of_links_is_not_taken_for_empty(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    store = links_to_files(site.era, site.ada / "annexed.zarr")
    assert "holds other data" in site.run("ada", site.era, store, status=2)["error"]
    assert all(path.is_symlink() or path.is_dir() for path in store.rglob("*"))


def test_a_store_of_broken_links_is_not_taken_for_empty(cluster, source, daily, tmp_path):
    store = links_to_files(daily, tmp_path / "annexed.zarr")
    shutil.rmtree(daily)
    assert "holds other data" in cluster.run(source, store, *MEAN, status=2)["error"]


def test_python_follows_a_link_before_it_goes_up(cluster, source, daily, tmp_path):
    cluster.run(source, other := tmp_path / daily.name, *MEAN)
    (daily.parent / "run7").mkdir()
    (tmp_path / "latest").symlink_to(daily.parent / "run7")
    assert package.delete(f"{tmp_path}/latest/../{daily.name}")
    assert (daily.exists(), other.exists()) == (False, True)


def test_a_cluster_removes_none_of_the_files_that_its_folder_held(new_cluster, daily, tmp_path):
    project, long_ago = tmp_path / "project", time.time() - 10**6
    names = ["references/2019/paper.pdf", "launches/sonde-17", "declarations/19", "declarations/20"]
    names += ["crash-markers/2019.txt"]
    names += ["jobs/2019", "pleas/0-guilty.txt", *(f"damaged/scan-{n}.tif" for n in range(1001))]
    for file in (mine := [project / name for name in names]):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("the only copy")
        os.utime(file, (long_ago, long_ago))

    cluster = new_cluster(1, "--cache=1GiB", location=project)
    job = cluster.run(references(daily, tmp_path / "view"), tmp_path / "out.zarr", *MEAN)["job"]
    wait_until(lambda: not (project / "references" / job).exists(), "the job's table to go")
    gridshift("precompute", project, synthetic("2019", "4x4"), "--var=t2m", "--by=year")
    gridshift("down", project)
    assert [file for file in mine if not file.exists()] == []


@pytest.mark.parametrize("text", ["the only copy", '{"user": "me"}'])
def test_a_cluster_leaves_a_file_that_is_named_like_a_job(new_cluster, daily, tmp_path, text):
    mine = [tmp_path / "project" / folder / "2019010120191231" for folder in ("jobs", "unfenced")]
    for file in mine:
        file.parent.mkdir(parents=True)
        file.write_text(text)

    def use_the_folder():
        cluster = new_cluster(1, location=tmp_path / "project")
        cluster.run(daily, tmp_path / "out.zarr", *MEAN)
        wait_until(lambda: "unfenced/" in str(cluster.status()["faults"]), "the file to be read")
        gridshift("down", cluster.location)

    for _ in range(2):  # The second coordinator finds what the first has made of the files.
        use_the_folder()
        assert [file.read_text() for file in mine] == [text, text]
