"""Kerchunk's references and Icechunk repositories, against fsspec's and Icechunk's own readers."""

import json
import os
import shutil
import threading

import icechunk
import kerchunk.grib2
import kerchunk.hdf
import kerchunk.netCDF3
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import gridshift as python_api
from support import gridshift
from support.data import formats
from support.data.archives import weather, write
from support.data.formats import JUNE_2020, P90, commit, new_repository, two_years
from support.data.grib import message, open_grib
from support.data.netcdf import DEFLATE, check, packed, write_file
from support.data.oracle import Request, open_zarr
from support.multi_user import MultiUserCluster
from support.servers.clouds import WebServer, files_in

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

COPY = Request(chunks={"time": "all"})


def save(references: dict, path):
    path.write_text(json.dumps(references))
    return path


def whole_files(store, prefix="") -> dict:
    """References of version 0 to the objects of a Zarr store."""
    files = {str(path.relative_to(store)): path for path in store.rglob("*") if path.is_file()}
    return {
        prefix + key: path.read_text() if path.name[0] in ".z" else [str(path)]
        for key, path in files.items()
    }


def test_kerchunks_own_references_with_templates_inline_chunks_and_packing(tmp_path, cluster):
    data = weather(20)
    path = write_file(data, tmp_path / "in.nc", **DEFLATE, **packed(data))
    references = kerchunk.hdf.SingleHdf5ToZarr(str(path), "{{u}}", inline_threshold=450).translate()
    kinds = {type(value) for key, value in references["refs"].items() if key.startswith("t2m/0")}
    assert kinds == {str, list}
    source = save(references | {"templates": {"u": path.as_uri()}}, tmp_path / "refs")
    for number, name in enumerate([source, f"reference://{source}", f"reference::{source}"]):
        found = python_api.source(name)["t2m"].compute(cluster=cluster.location)
        xr.testing.assert_equal(found, xr.load_dataset(path)["t2m"])
        cluster.run(name, tmp_path / f"out{number}", *COPY)


def partly_written(path, format, **storage):
    """A file with no `_FillValue`, of whose five steps the last lacks its second cell."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        dims = file.createDimension("step", 5), file.createDimension("cell", 2)
        for name in ("f4", "f8", "i2"):
            variable = file.createVariable(name, name, dims, **storage)
            variable[:4], variable[4, 0] = 1, 1
        file["f8"].missing_value = -9.0
        file.createVariable("whole", "i2", dims, **storage)[:] = 1
    return str(path)


def kerchunk_of_classic(path):
    translator = kerchunk.netCDF3.NetCDF3ToZarr(partly_written(path, "NETCDF3_CLASSIC"))
    return save(translator.translate(), path.with_suffix(".json"))


def kerchunk_of_hdf5(path, inline_threshold=0, **storage):
    file = partly_written(path, "NETCDF4", chunksizes=(3, 2), **storage)
    translator = kerchunk.hdf.SingleHdf5ToZarr(file, inline_threshold=inline_threshold)
    return save(translator.translate(), path.with_suffix(".json"))


def icechunk_of_hdf5(path):
    references = json.loads(kerchunk_of_hdf5(path).read_text())["refs"]
    session = new_repository(path.with_name("repo"), path.parent).writable_session("main")
    for name, dtype in {"f4": "f4", "f8": "f8", "i2": "i2", "whole": "i2"}.items():
        layout = {"shape": (5, 2), "chunks": (3, 2), "dimension_names": ("step", "cell")}
        zarr.create_array(session.store, name=name, dtype=dtype, compressors=None, **layout)
        for row in (0, 1):
            _, offset, length = references[f"{name}/{row}.0"]
            key = f"{name}/c/{row}/0"
            session.store.set_virtual_ref(key, path.as_uri(), offset=offset, length=length)
    session.commit("Refer")
    return path.with_name("repo")


@pytest.mark.parametrize(
    "refer",
    [
        kerchunk_of_classic,
        kerchunk_of_hdf5,
        lambda path: kerchunk_of_hdf5(path, 500, zlib=True),
        icechunk_of_hdf5,
    ],
    ids=["classic", "hdf5", "inline", "icechunk"],
)
def test_what_netcdf_never_wrote_is_no_data(tmp_path, new_cluster, refer):
    source, cluster = refer(tmp_path / "in.nc"), new_cluster(1, "--cache=64MiB")
    data, on_cluster = python_api.source(source), {"cluster": cluster.location}
    for where in ({}, on_cluster):
        for name in ("f4", "f8"):
            assert data[name].sum("step").compute(**where).values.tolist() == [5, 4]
            assert data[name].compute(**where).isnull().sum() == 1
        assert data["whole"].sum("step").compute(**where).values.tolist() == [5, 5]
        filled = python_api.source(source, absent_chunks="fill")["i2"]
        assert filled.min("step").compute(**where).values.tolist() == [1, -32767]
        with pytest.raises(python_api.GridshiftError, match="holds -32767"):
            data["i2"].min("step").compute(**where)


@pytest.mark.parametrize("messages", [1, 2])
def test_kerchunks_references_to_grib_1(tmp_path, cluster, messages):
    fields = [message(values, edition=1) for values in weather(messages)["t2m"].values]
    (path := tmp_path / "in.grib1").write_bytes(fields[0])
    expected = open_grib(path, values_dtype=np.dtype("f8"))["t2m"].load()
    path.write_bytes(b"".join(fields))
    (references,) = kerchunk.grib2.scan_grib(str(path))
    source = save(references, tmp_path / "refs.json")
    cluster.run(source, tmp_path / "out")
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"], expected)

    path.write_bytes(fields[0][:-10])
    assert "cut short" in cluster.run(source, tmp_path / "cut", status=1)["error"]


def test_kerchunks_references_to_grib(tmp_path, cluster):
    path = tmp_path / "in.grib2"
    path.write_bytes(message(weather(1)["t2m"].values[0], packing="grid_ccsds"))
    (references,) = kerchunk.grib2.scan_grib(str(path))
    cluster.run(save(references, tmp_path / "refs.json"), tmp_path / "out", "--chunks=latitude=2")
    expected = open_grib(path, values_dtype=np.dtype("f8"))["t"]
    found = open_zarr(tmp_path / "out")["t"]
    np.testing.assert_array_equal(found, expected)
    assert found["time"].values == expected["time"].values


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_a_group_of_whole_files_with_an_absent_chunk(tmp_path, cluster, zarr_format):
    data = weather(20)
    references = whole_files(write(data, tmp_path / "zarr", {"time": 6}, zarr_format), "a/b/")
    del references["a/b/t2m/" + ("1.0.0" if zarr_format == 2 else "c/1/0/0")]
    source = save(references, tmp_path / "refs.json") / "a/b"
    assert (
        "(2019-01-07 00:00) is missing"
        in cluster.run(source, tmp_path / "x", *COPY, status=1)["error"]
    )
    cluster.run(source, tmp_path / "out", *COPY, "--absent-chunks=fill")
    data["t2m"][6:12] = np.nan
    check(COPY, data, tmp_path / "out")


def test_parquet_references_without_their_paths_are_not_absent_chunks(tmp_path, cluster):
    source = formats.kerchunk_parquet(tmp_path, two_years().isel(time=slice(59))).source
    file, request = source / "t2m/refs.0.parq", ("--reduce=max", "--absent-chunks=fill")
    rows = pd.read_parquet(file)
    for lost in (["path"], ["path", "raw"], ["path", "size"]):
        rows.drop(columns=lost).to_parquet(file, index=False)
        assert (
            "no column `path`" in cluster.run(source, tmp_path / "out", *request, status=1)["error"]
        )

    rows[["raw"]].to_parquet(file, index=False)
    cluster.run(source, tmp_path / "inline", *request)


@pytest.mark.parametrize("kept", [slice(1, None), slice(0)], ids=["all but one", "none"])
def test_parquet_references_that_lack_rows_are_not_absent_chunks(tmp_path, cluster, kept):
    source = formats.kerchunk_parquet(tmp_path, two_years().isel(time=slice(59))).source
    file, request = source / "t2m/refs.0.parq", ("--reduce=max", "--absent-chunks=fill")
    pd.read_parquet(file).dropna(subset="path")[kept].to_parquet(file, index=False)
    assert "too few rows" in cluster.run(source, tmp_path / "out", *request, status=1)["error"]


def test_a_coordinate_along_no_dimension_of_the_variable_keeps_its_values(tmp_path, cluster):
    data = weather(20).assign_coords(depth=5.0, depth_bounds=("ends", [2.0, 8.0]))
    data["depth"].attrs["bounds"] = "depth_bounds"
    data["other"] = ("ends", [1, 2])
    source = save(whole_files(write(data, tmp_path / "zarr", {})), tmp_path / "refs.json")
    cluster.run(source, tmp_path / "out", *COPY)
    assert list(open_zarr(tmp_path / "out")["depth_bounds"]) == [2, 8]


def test_a_glob_of_references_is_refused_as_what_it_is(tmp_path):
    for name in ("a", "b"):
        kerchunk_of_classic(tmp_path / f"{name}.nc")
    with pytest.raises(python_api.RequestRefused, match="only as a single file"):
        python_api.source(tmp_path / "*.json")


def test_the_url_of_a_virtual_chunk_is_decoded_only_once(tmp_path):
    session = new_repository(tmp_path / "repo").writable_session("main")
    layout = {"shape": (2,), "dtype": "u1", "compressors": None, "dimension_names": ["x"]}
    zarr.create_array(session.store, name="a", **layout)
    (tmp_path / "b c").write_bytes(b"\1\2")
    with WebServer(files_in(tmp_path)) as web:

        def read(name: str) -> list[int]:
            writing = icechunk.Repository.open(storage).writable_session("main")
            where = {"offset": 0, "length": 2, "validate_container": False}
            writing.store.set_virtual_ref("a/c/0", f"{web.origin}/{name}", **where)
            writing.commit("Refer")
            return python_api.source(tmp_path / "repo")["a"].compute().values.tolist()

        session.commit("Create")
        storage = icechunk.local_filesystem_storage(str(tmp_path / "repo"))
        assert read("b%20c") == [1, 2]
        with pytest.raises(python_api.RequestRefused, match="may hold none of %"):
            read("b%2520c")


def test_a_folder_of_netcdf_files_may_hold_a_folder_named_repo(tmp_path):
    write_file(weather(3), tmp_path / "a.nc")
    (tmp_path / "repo").mkdir()
    assert "t2m" in gridshift("describe", tmp_path)["variables"]


def test_targets_are_checked_before_they_are_touched(tmp_path, new_cluster, s3):
    site, bucket = MultiUserCluster(new_cluster(1, env=s3.env), tmp_path), s3.bucket()
    s3.upload(site.era, f"{bucket}/era")
    references, secret = whole_files(site.era), site.secret / "t2m/c/0/0/0"
    (site.ada / "link").symlink_to(secret)

    def run(key: str, target, status=2) -> dict:
        source = save(references | {key: [str(target)]}, site.ada / "refs.json")
        return site.run("ada", source, site.ada / "out", status=status)

    outside = [secret, secret.as_uri(), site.data / ".." / secret.relative_to(tmp_path)]
    outside += [site.folder / "policy.json", site.vault / "absent"]
    outside += [f"{bucket}/era/t2m/c/0/0/0", "http://127.0.0.1:9/chunk"]
    for target in outside:
        for key in ("t2m/c/3/0/0", "lat/c/0"):
            assert "may not read" in run(key, target)["error"], target
    assert "is a symbolic link" in run("lat/c/0", site.ada / "link", status=1)["error"]
    assert "relative path" in run("t2m/c/0/0/0", "era.zarr/t2m/c/0/0/0")["error"]
    assert "hunter2" not in run("t2m/c/0/0/0", "https://a:hunter2@127.0.0.1/x?hunter2")["error"]
    assert not (site.ada / "out").exists()
    assert not list(site.folder.glob("references/*"))

    gridshift("allow", site.folder, f"--read={bucket}/era")
    run("t2m/c/0/0/0", f"{bucket}/era/t2m/c/0/0/0", status=0)
    Request(reduce=("mean",), by="year").check(site.era, site.ada / "out")


def test_a_target_that_becomes_a_link_after_planning_is_not_followed(tmp_path, new_cluster):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    own = write(weather(), site.ada / "own.zarr", {"time": 100})
    is_asked, may_answer = threading.Event(), threading.Event()

    def respond(request):
        if request.command == "GET":
            is_asked.set()
            may_answer.wait()
        return files_in(own)(request)

    with WebServer(respond) as web:
        gridshift("allow", site.folder, f"--read={web.origin}")
        references = whole_files(own) | {"t2m/c/0/0/0": [f"{web.origin}/t2m/c/0/0/0"]}
        source = save(references, site.ada / "refs.json")
        job = site.run("ada", source, site.ada / "out", "--reduce=max", "--detach")["id"]
        assert is_asked.wait(120)
        site.cluster.kill()
        may_answer.set()
        shutil.rmtree(own / "t2m/c/7")
        (own / "t2m/c/7").symlink_to(site.secret / "t2m/c/7")
        site.cluster.add(1)
        assert "is a symbolic link" in site.cluster.wait(job, status=1)["error"]


def test_a_damaged_table_fails_the_job_and_the_next_run_makes_another(tmp_path, new_cluster):
    archive, cluster = formats.kerchunk_json(tmp_path, two_years()), new_cluster(1)
    arguments = (archive.source, archive.months[JUNE_2020], tmp_path / "out", P90)
    with formats.held_after_planning(cluster, *arguments) as job:
        cluster.kill()
    (table,) = cluster.location.glob(f"references/{job}/*/*/*")
    assert (cluster.location / "references").stat().st_mode & 0o077 == 0
    table.write_bytes(table.read_bytes().replace(b"2020-11.nc", b"2020-09.nc"))
    cluster.add(1)
    assert f"{table} is missing or damaged" in cluster.wait(job, status=1)["error"]
    cluster.run(archive.source, tmp_path / "out", *P90)
    check(P90, archive.read(), tmp_path / "out")


def test_millions_of_rows_pass_through_no_nodes_memory(tmp_path, budgeted):
    """Each of 2,000,000 chunks is one byte of a file. The job reads a twentieth of them."""
    values, source = np.random.default_rng(1).integers(0, 255, 2_000_000, "u1"), tmp_path / "refs"
    values.tofile(tmp_path / "bytes")
    array = {
        "zarr_format": 2,
        "shape": [2000, 1000],
        "chunks": [1, 1],
        "dtype": "|u1",
        "order": "C",
    }
    array |= {"fill_value": None, "compressor": None, "filters": None}
    metadata = {".zgroup": {"zarr_format": 2}, "v/.zarray": array}
    metadata["v/.zattrs"] = {"_ARRAY_DIMENSIONS": ["time", "x"]}
    (source / "v").mkdir(parents=True)
    save({"metadata": metadata, "record_size": 50_000}, source / ".zmetadata")
    for number, offsets in enumerate(np.arange(values.size).reshape(-1, 50_000)):
        rows = pd.DataFrame({"path": str(tmp_path / "bytes"), "offset": offsets, "size": 1})
        rows.astype({"path": "category"}).to_parquet(source / f"v/refs.{number}.parq", index=False)
    nodes = budgeted(2, memory_mib=96, scratch_mib=64)
    with nodes.enforced():
        request = ("--reduce=max", "--over=x", "--isel=x=100:150")
        assert nodes.cluster.run(source, tmp_path / "out", *request)["input_chunks"] == 100_000
    expected = values.reshape(2000, 1000)[:, 100:150].max(1)
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["v"], expected)


@pytest.mark.parametrize("spec_version", [1, 2])
def test_branches_tags_snapshots_groups_and_python_stores(tmp_path, cluster, spec_version):
    repository, data = new_repository(tmp_path / "repo", spec_version=spec_version), weather(30)
    first = commit(repository, data, group="era", encoding={"t2m": {"chunks": (7, 9, 14)}})
    repository.create_tag("v1", first)
    repository.create_branch("warm", first)
    commit(repository, data + 1, "warm", group="era", mode="r+")
    commit(repository, data + 2, group="era", mode="r+")
    session = repository.readonly_session("warm")
    sources = [(tmp_path / "repo", 2), (repository, 2), (session, 1), (session.store, 1)]
    sources += [(f"{tmp_path}/repo/@{name}", n) for name, n in [("v1", 0), (first, 0), ("warm", 1)]]
    for source, added in sources:
        found = python_api.source(source, group="era")["t2m"].compute(cluster=cluster.location)
        xr.testing.assert_equal(found, data["t2m"] + added)

    repository.delete_tag("v1")
    assert (
        "no branch, tag or snapshot v1"
        in gridshift("describe", tmp_path / "repo/@v1", status=2)["error"]
    )
    session = repository.writable_session("main")
    zarr.open_array(session.store, path="era/t2m")[0] = 0
    with pytest.raises(python_api.RequestRefused, match="not committed"):
        python_api.source(session.store)


@pytest.mark.parametrize("inline_bytes", [0, 60_000])
@pytest.mark.parametrize("shards", [None, (10, 6, 14)])
def test_shards_inline_chunks_and_split_manifests(tmp_path, cluster, inline_bytes, shards):
    every = icechunk.ManifestSplitDimCondition.Any()
    sizes = {icechunk.ManifestSplitCondition.AnyArray(): {every: 2}}
    manifest = icechunk.ManifestConfig(splitting=icechunk.ManifestSplittingConfig.from_dict(sizes))
    settings = {"inline_chunk_threshold_bytes": inline_bytes, "manifest": manifest}
    repository, data = new_repository(tmp_path / "repo", **settings), weather(95)
    commit(repository, data, encoding={"t2m": {"chunks": (5, 3, 2), "shards": shards}})
    request = Request(chunks={"time": "all"}, isel={"time": (12, 93), "lon": (3, 14)})
    cluster.run(tmp_path / "repo", tmp_path / "out", *request)
    check(request, data, tmp_path / "out")


def test_a_job_reads_its_snapshot_and_the_cache_outlives_a_commit(tmp_path, new_cluster):
    archive, cluster = formats.icechunk(tmp_path, two_years()), new_cluster(1, "--cache=1GiB")
    before, arguments = archive.read(), (archive.months[JUNE_2020], tmp_path / "out", P90)
    repository = icechunk.Repository.open(icechunk.local_filesystem_storage(str(archive.source)))
    with formats.held_after_planning(cluster, archive.source, *arguments) as job:
        cluster.kill()
    in_2020 = before.sel(time="2020").drop_vars(["latitude", "longitude"])
    commit(repository, in_2020 + 5, region="auto")
    cluster.add(1, "--cache=1GiB")
    cluster.wait(job)
    check(P90, before, tmp_path / "out")

    cluster.run(archive.source, tmp_path / "second", *P90)
    commit(repository, in_2020 + 9, region="auto")
    assert cluster.run(archive.source, tmp_path / "third", *P90)["sub_shuffles_reused"] == 1
    check(P90, archive.read(), tmp_path / "third")


def test_virtual_chunks_by_container_and_with_checksums(tmp_path, cluster):
    paths, virtual = formats.virtualize(tmp_path, two_years().isel(time=slice(59)))
    repository = new_repository(tmp_path / "repo", paths[0].parent)
    session = repository.writable_session("main")
    virtual.vz.to_icechunk(session.store)
    shutil.copy(paths[1], paths[1].with_name("a b.nc"))
    moved = virtual["t2m"].data.manifest.dict()["40.0.0"]
    where = {"offset": moved["offset"], "length": moved["length"]}
    session.store.set_virtual_ref("t2m/c/0/0/0", "vcc://files/a%20b.nc", **where)
    session.commit("Refer")
    cluster.run(tmp_path / "repo", tmp_path / "out", *COPY)
    check(COPY, open_zarr(repository.readonly_session("main").store).load(), tmp_path / "out")

    os.utime(paths[1], (4e9, 4e9))
    error = cluster.run(tmp_path / "repo", tmp_path / "stale", *COPY, status=1)["error"]
    assert f"{paths[1]}: it has been modified" in error


def test_a_repository_on_s3_with_tagged_virtual_chunks(tmp_path, s3, new_cluster, monkeypatch):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    bucket, data = s3.bucket(), weather(20)
    options = {"endpoint_url": s3.endpoint, "allow_http": True, "force_path_style": True}
    storage = icechunk.s3_storage(bucket=bucket[5:], prefix="a/repo", from_env=True, **options)
    repository, cluster = icechunk.Repository.create(storage), new_cluster(2, env=s3.env)
    commit(repository, data, encoding={"t2m": {"chunks": (5, 9, 14)}})
    chunk = write(data + 1, tmp_path / "zarr", {"time": 5}) / "t2m/c/1/0/0"
    s3.upload(chunk.parent, f"{bucket}/plain")
    tag = s3.client().head_object(Bucket=bucket[5:], Key="plain/0")["ETag"]

    def read(checksum: str) -> xr.DataArray:
        session = repository.writable_session("main")
        where = {"offset": 0, "length": chunk.stat().st_size, "validate_container": False}
        session.store.set_virtual_ref(
            "t2m/c/1/0/0", f"{bucket}/plain/0", checksum=checksum, **where
        )
        session.commit("Refer")
        source = python_api.source(repository.readonly_session("main").store)
        return source["t2m"].compute(cluster=cluster.location)

    data["t2m"][5:10] += 1
    xr.testing.assert_equal(read(tag), data["t2m"])
    with pytest.raises(python_api.GridshiftError, match="plain/0: it has been modified"):
        read("another")


@pytest.mark.parametrize("name", ["repo/@main", "refs.json", "refs.parq"])
def test_on_a_web_server(tmp_path, cluster, name):
    writers = {"refs.json": formats.kerchunk_json, "refs.parq": formats.kerchunk_parquet}
    archive = writers.get(name, formats.icechunk)(tmp_path, two_years().isel(time=slice(59)))
    with WebServer(files_in(tmp_path)) as web:
        cluster.run(f"{web.origin}/{name}", tmp_path / "out", *P90)
    check(P90, archive.read(), tmp_path / "out")


def test_references_that_users_may_read_can_be_precomputed(tmp_path, new_cluster):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    store = write(weather(365), site.data / "v2.zarr", {"time": 100}, zarr_format=2)
    source, request = (
        save(whole_files(store), site.data / "refs.json"),
        ("--by=year", "--reduce=max"),
    )

    site.cluster.wait(gridshift("precompute", site.folder, source, "--var=t2m", "--fill")["job"])

    plan = site.command("ada", "plan", source, *request, f"--cluster={site.folder}")
    assert plan["sub_shuffles_from_statistics"] == 1
    assert site.run("ada", source, site.ada / "max", *request)["bytes_read"] == 0
