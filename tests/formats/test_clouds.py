"""SOURCE, DEST and CLUSTER on Azure and Google Cloud Storage, and SOURCE on a web server."""

import contextlib
import functools
import gzip
import itertools
import json
import signal

import pytest
import xarray as xr
import zarr

import gridshift as python_api
from support import chunk_hashes, files, gridshift
from support.data import netcdf
from support.data.archives import chunk_path, weather, write
from support.data.netcdf import P90
from support.data.oracle import Request
from support.faults import Proxy
from support.servers.clouds import WebServer, files_in

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

LAYOUTS = {"v3": {}, "sharded": {"shards": (100, 9, 14)}, "v2": {"zarr_format": 2}}


@pytest.fixture(autouse=True)
def forget_storage_options(monkeypatch):
    monkeypatch.setattr(python_api.stores, "_given", {})


@pytest.fixture(scope="module")
def archives(tmp_path_factory):
    """A folder with the same two years in each layout of Zarr, and in NetCDF files."""
    home = tmp_path_factory.mktemp("archives")
    for name, encoding in LAYOUTS.items():
        zarr.consolidate_metadata(write(weather(731), home / name, {"time": 20}, **encoding))
    for year, data in weather(731).groupby("time.year"):
        netcdf.write_file(data, home / f"net cdf/{year}.nc", zlib=True, chunksizes=(40, 9, 14))
    return home


@pytest.fixture(scope="module")
def expected(archives, cluster, tmp_path_factory):
    dest = tmp_path_factory.mktemp("expected") / "out"
    cluster.run(archives / "v3", dest, *P90)
    P90.check(archives / "v3", dest)
    return dest


def stores(options: dict) -> dict:
    return {"GRIDSHIFT_STORES": json.dumps(options)}


@pytest.mark.parametrize("service", ["azure", "gcs", "web"])
def test_every_layout_is_read(request, tmp_path, new_cluster, archives, expected, service):
    server = request.getfixturevalue("gcs" if service == "web" else service)
    server.upload(archives, url := f"{server.bucket()}/in")
    netcdf_files = "net cdf"
    if service == "web":
        url, netcdf_files = url.replace("gs:/", server.origin), "net%20cdf/{2019,2020}.nc"
    remote = new_cluster(2, env=server.env)
    for number, name in enumerate([*LAYOUTS, netcdf_files]):
        remote.run(f"{url}/{name}", tmp_path / f"out{number}", *P90)
        assert chunk_hashes(tmp_path / f"out{number}") == chunk_hashes(expected), name


def test_all_three_on_azure_and_a_node_is_killed(tmp_path, azure, new_cluster, cluster):
    source, bucket = write(weather(731), tmp_path / "in", {"time": 2}), azure.bucket()
    azure.upload(source, f"{bucket}/in")
    request, reads = Request(chunks={"time": "year", "lat": 4}), itertools.count(1)

    def kill_the_fifth_reader(number: int, data: bytes):
        if b"/in/t2m/c/" in data and next(reads) == 5:
            remote.nodes[number].kill()

    remote = new_cluster(0, location=f"{bucket}/cluster", env=azure.env)
    with contextlib.ExitStack() as proxies:
        for number in range(3):
            watch = functools.partial(kill_the_fifth_reader, number)
            proxy = proxies.enter_context(Proxy(("127.0.0.1", 0), ("127.0.0.1", azure.port), watch))
            endpoint = f"http://127.0.0.1:{proxy.server_address[1]}/{azure.ACCOUNT}"
            remote.add(1, env={"AZURE_STORAGE_ENDPOINT": endpoint})
        remote.run(f"{bucket}/in", f"{bucket}/out", *request)
        repeat = remote.run(f"{bucket}/in", f"{bucket}/out", *request)
    assert [node.poll() for node in remote.nodes].count(-signal.SIGKILL) == 1
    cluster.run(source, tmp_path / "out", *request)

    gridshift("verify", f"{bucket}/out", env=azure.env)
    assert repeat["sub_shuffles_reused"] == repeat["sub_shuffles"]
    found = azure.download(f"{bucket}/out", tmp_path / "found")
    assert chunk_hashes(found) == chunk_hashes(tmp_path / "out") != {}


def test_a_large_file_is_published_on_azure(tmp_path, azure):
    source, dest = "synth://?years=2019..2019&grid=40x30&seed=7", f"{azure.bucket()}/out"
    for where in (dest, tmp_path / "out"):
        gridshift("run", source, where, "--chunks=time=all", "--codec=none", env=azure.env)
    assert (tmp_path / "out/t2m/c/0/0/0").stat().st_size > 32 << 20
    assert chunk_hashes(azure.download(dest, tmp_path / "found")) == chunk_hashes(tmp_path / "out")


def test_all_three_on_gcs(gcs, new_cluster, archives, expected, monkeypatch):
    gcs.upload(archives / "v3", f"{(bucket := gcs.bucket())}/in")
    with WebServer(gcs.with_xml_writes) as gateway:
        options = gcs.options | {"base_url": gateway.origin, "disable_bulk_delete": True}
        remote = new_cluster(2, location=f"{bucket}/cluster", env=stores({bucket: options}))
        remote.run(f"{bucket}/in", f"{bucket}/out", *P90)
        repeat = remote.run(f"{bucket}/in", f"{bucket}/out", *P90)
        gridshift("verify", f"{bucket}/out", env=remote.env)
        remote.kill()
    assert repeat["sub_shuffles_reused"] == repeat["sub_shuffles"]
    assert all("Bearer gridshift-gcs-secret" in request for request in gateway.seen)
    found = python_api.open(f"{bucket}/out", storage_options={"anon": True, "base_url": gcs.origin})
    xr.testing.assert_equal(found, python_api.open(expected))


def test_from_a_public_bucket_to_a_private_one_elsewhere(
    s3, azure, archives, expected, monkeypatch
):
    """The environment's keys are for neither store, and so must reach neither."""
    for name in ("AWS_SESSION_TOKEN", "AWS_SECRET_ACCESS_KEY", "AZURE_STORAGE_TOKEN"):
        monkeypatch.setenv(name, "wrong")
    azure.upload(archives / "v3", source := f"{azure.bucket(public=True)}/in")
    private = {
        "key": s3.env["AWS_ACCESS_KEY_ID"],
        "secret": s3.env["AWS_SECRET_ACCESS_KEY"],
        "client_kwargs": {"endpoint_url": s3.endpoint},
    }
    t2m = python_api.source(source, storage_options=azure.address | {"anon": True})["t2m"]
    p90 = t2m.chunk(time="year", lat=4, lon=5).resample(time="YS").quantile(0.9)
    dest = f"{s3.bucket()}/out"
    found = p90.to_zarr(dest, storage_options=private)
    assert chunk_hashes(s3.path(dest)) == chunk_hashes(expected)
    assert (found["t2m"].values == python_api.open(expected)["t2m"].values).all()


def test_anonymous_requests_are_not_signed(s3, archives):
    s3.upload(archives / "v3", f"{(bucket := s3.bucket())}/in")
    gridshift("describe", f"{bucket}/in", env=s3.env)
    anonymous = bucket.replace("://", "://anonymous@")
    error = gridshift("describe", f"{anonymous}/in", env=s3.env, status=1)
    assert error["failure"]["kind"] == "access_denied"


def test_without_credentials_the_error_says_how_to_read_a_public_bucket():
    with WebServer(lambda _: (400, {}, b"")) as metadata_service:
        options = {
            "s3://era": {
                "endpoint": metadata_service.origin,
                "metadata_endpoint": metadata_service.origin,
            },
            "az://era": {
                "account_name": "a",
                "endpoint": metadata_service.origin,
                "msi_endpoint": metadata_service.origin,
            },
        }
        for bucket in options:
            assert (
                "anonymous@"
                in gridshift("describe", bucket, env=stores(options), status=1)["error"]
            )


def test_a_store_without_put_if_absent_is_refused(tmp_path, s3, archives):
    objects = {}

    def overwrite(request):
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        if request.command == "PUT":
            objects[request.path] = body
        elif request.command == "POST":
            objects.clear()
            return 200, {}, b"<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>"
        elif "list-type" in request.path:
            return 200, {}, b"<ListBucketResult/>"
        return (200, {"ETag": '"1"'}, b"") if request.command == "PUT" else (404, {}, b"")

    with WebServer(overwrite) as careless, WebServer(files_in(archives)) as web:
        env = s3.env | {"AWS_ENDPOINT_URL": careless.origin}
        for place in ("s3://bucket/place", f"{web.origin}/place"):
            for command in [
                ("run", archives / "v3", place, *P90),
                ("up", place, "--nodes=1"),
                ("node", place),
            ]:
                error = gridshift(*command, env=env, status=2)["error"]
                assert "no put-if-absent" in error, command
    assert not objects


def lacking(header, folder):
    def respond(request):
        del request.headers[header]
        status, headers, body = files_in(folder)(request)
        return status, {name: it for name, it in headers.items() if name != header}, body

    return respond


def test_a_partly_filled_chunk_of_labels_needs_no_ranges(tmp_path, cluster):
    data = weather(8).assign_coords(lead=("time", range(1, 9)))
    data.to_zarr(tmp_path / "in", encoding={"time": {"chunks": 3}, "lead": {"chunks": 5}})
    with WebServer(lacking("Range", tmp_path)) as web:
        cluster.run(f"{web.origin}/in", tmp_path / "out", "--isel=time=4:8")
    xr.testing.assert_equal(python_api.open(tmp_path / "out"), data.isel(time=slice(4, 8)))


def compressing(folder, stored):
    """A server that keeps `folder` compressed, and so cuts its ranges from those bytes."""
    for file in files(folder):
        (target := stored / file.relative_to(folder)).parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(gzip.compress(file.read_bytes()))

    def respond(request):
        status, headers, body = files_in(stored)(request)
        return status, headers | ({"Content-Encoding": "gzip"} if status < 300 else {}), body

    return respond


@pytest.mark.parametrize(
    ("is_chunked", "is_compressed", "layout"),
    [(True, False, "v3"), (True, False, "sharded"), (False, True, "v2"), (True, True, "v3")],
)
def test_chunked_and_compressed_answers_are_read(
    tmp_path, cluster, archives, expected, is_chunked, is_compressed, layout
):
    respond = compressing(archives, tmp_path / "gz") if is_compressed else files_in(archives)
    with WebServer(respond) as web:
        web.is_chunked = is_chunked
        cluster.run(f"{web.origin}/{layout}", tmp_path / "out", *P90)
    assert chunk_hashes(tmp_path / "out") == chunk_hashes(expected)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_answers_that_are_too_long_to_hold_are_read(tmp_path, cluster, is_compressed):
    data, served = weather(3, (300, 400)), tmp_path / "served"
    zarr.consolidate_metadata(write(data, served / "in", {"time": 1}, compressors=None))
    respond = compressing(served, tmp_path / "gz") if is_compressed else files_in(served)
    with WebServer(respond) as web:
        web.is_chunked = True
        cluster.run(f"{web.origin}/in", tmp_path / "out")
    xr.testing.assert_equal(python_api.open(tmp_path / "out"), data)


def test_what_a_web_server_lacks_is_named(tmp_path, archives):
    write(weather(), tmp_path / "plain", {})
    for respond, source, problem in [
        (lacking("ETag", archives), "v3", "no ETag or Last-Modified"),
        (lacking("Range", archives), "net cdf/2019.nc", "Range request not supported"),
        (compressing(archives, tmp_path / "gz"), "net cdf/2019.nc", "compresses the file"),
        (files_in(archives), "net cdf/*.nc", "cannot list"),
        (files_in(tmp_path), "plain", "no consolidated metadata"),
    ]:
        with WebServer(respond) as web:
            outcome = gridshift("describe", f"{web.origin}/{source}", status=None)
        assert problem in outcome["error"]


@pytest.mark.parametrize("status", [403, 405])
def test_a_chunk_that_is_withheld_is_not_absent(tmp_path, cluster, archives, status):
    def withhold(request):
        is_withheld = request.path.endswith("/t2m/c/3/0/0")
        return (status, {}, b"") if is_withheld else files_in(archives)(request)

    with WebServer(withhold) as web:
        job = (f"{web.origin}/v3", tmp_path / "out", *P90, "--absent-chunks=fill")
        assert "t2m/c/3/0/0" in cluster.run(*job, status=1)["error"]


def test_a_changed_chunk_on_a_web_server_is_read_again(tmp_path, new_cluster):
    zarr.consolidate_metadata(source := write(weather(731), tmp_path / "in", {"time": 20}))
    caching = new_cluster(1, "--cache=64MiB", "--local-cache=64MiB")
    with WebServer(files_in(tmp_path)) as web:
        caching.run(f"{web.origin}/in", tmp_path / "before", *P90)
        chunk_path(source, 3).write_bytes(chunk_path(source, 4).read_bytes())
        caching.run(f"{web.origin}/in", tmp_path / "after", *P90)
    P90.check(source, tmp_path / "after")
    assert chunk_hashes(tmp_path / "after") != chunk_hashes(tmp_path / "before")


def test_python_overwrites_and_deletes_on_azure(azure, archives, monkeypatch):
    for name, value in azure.env.items():
        monkeypatch.setenv(name, value)
    url, t2m = f"{azure.bucket()}/my results/out", python_api.source(archives / "v3").t2m
    t2m.min("time").to_zarr(url)
    replaced = t2m.max("time").rename("member#1").to_zarr(url, mode="w")
    assert replaced["member#1"].equals(weather(731).t2m.max("time"))
    assert python_api.delete(url)
    assert not python_api.delete(url.removesuffix("/out"))


def test_a_query_that_selects_the_data_makes_another_source(tmp_path):
    for member in (1, 2):
        netcdf.write_file(weather(3) * member, tmp_path / f"member={member}/t.nc")

    def respond(request):
        status, headers, body = files_in(tmp_path / request.path.split("&")[-1])(request)
        return status, headers | {"ETag": '"the same for all members"'}, body

    def run(query: str, *options):
        request = (f"{server.origin}/t.nc", tmp_path / "out", "--reduce=max", "--nodes=1")
        return gridshift("run", *request, *options, env=stores({server.origin: {"query": query}}))

    with WebServer(respond) as server:
        run("sig=a&se=2030&member=1")
        assert run("sig=b&se=2031&member=1")["sub_shuffles_reused"] == 1
        run("sig=b&se=2031&member=2", "--update")
    xr.testing.assert_allclose(xr.open_zarr(tmp_path / "out").t2m, 2 * weather(3).t2m.max("time"))
