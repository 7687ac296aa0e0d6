"""What a store does not hand over is never taken for a value, or for the end of a listing."""

import itertools
import re
import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as gs
from support import gridshift
from support.data.archives import weather
from support.data.formats import commit, new_repository
from support.data.netcdf import write_file
from support.data.oracle import open_zarr
from support.faults import Proxy, last_reply
from support.servers.clouds import WebServer, files_in

pytestmark = pytest.mark.filterwarnings("ignore")

DATA = weather(6, (2, 3), "2019-12-29")
ESCAPED = (
    DATA.assign_coords(height=("lat", [2, 10]))
    .rename(time="mätdatum", lat="höjd[m]", lon="a%20b#~|^", height="é+&=", t2m="nederbörd%")
    .drop_attrs(deep=False)
)


def store(data: xr.Dataset, path, kind: str):
    path.parent.mkdir(exist_ok=True)
    if kind == "icechunk":
        commit(new_repository(path), data)
    elif kind == "zip":
        with zarr.storage.ZipStore(path, mode="w") as zipped:
            data.to_zarr(zipped)
    else:
        data.to_zarr(path, zarr_format=int(kind))
    return path


@pytest.mark.parametrize("kind", ["2", "3", "zip", "icechunk"])
def test_names_that_need_escaping_are_read_and_compared(tmp_path, cluster, kind):
    early, late = ESCAPED.isel(mätdatum=slice(4)), ESCAPED.isel(mätdatum=slice(3, None))
    stores = [store(early, tmp_path / "år/a", kind), store(late, tmp_path / "år/b", kind)]
    xr.testing.assert_equal(gs.source(stores[0]).compute(), early)
    cluster.run(tmp_path / "år/*", tmp_path / "ut å%41#")
    xr.testing.assert_equal(gs.open(tmp_path / "ut å%41#").load(), ESCAPED)
    with pytest.raises(gs.RequestRefused, match="different values"):
        gs.source([stores[0], store(late + 1, tmp_path / "år/c", kind)]).compute()


@pytest.mark.parametrize("service", ["s3", "azure", "gcs"])
def test_names_that_need_escaping_in_a_bucket(request, tmp_path, service):
    server = request.getfixturevalue(service)
    server.upload(store(ESCAPED, tmp_path / "in", "3"), url := f"{server.bucket()}/år 1+1/in")
    gridshift("run", url, tmp_path / "out", "--nodes=1", env=server.env)
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), ESCAPED)


@pytest.mark.parametrize("service", ["s3", "azure"])
def test_names_that_need_escaping_in_a_dest(request, tmp_path, service):
    server = request.getfixturevalue(service)
    source, dest = store(ESCAPED, tmp_path / "in", "3"), f"{server.bucket()}/år 1+1/ö~"
    gridshift("run", source, dest, "--nodes=1", env=server.env)
    gridshift("verify", dest, env=server.env)
    gridshift("run", dest, tmp_path / "out", "--nodes=1", env=server.env)
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), ESCAPED)


def test_names_that_need_escaping_on_a_web_server(tmp_path, cluster):
    store(ESCAPED, tmp_path / "år/in", "3")
    with WebServer(files_in(tmp_path)) as server:
        cluster.run(f"{server.origin}/år/in", tmp_path / "out")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), ESCAPED)


class Gateway(Proxy):
    """Gives an answer of its own to some of the requests that match a pattern."""

    def __init__(self, server):
        super().__init__(("127.0.0.1", 0), (server.host, server.port), self._answer)
        self.env = server.env_through(self.server_address[1])
        self.answer(b"^$", b"", ())

    def answer(self, pattern: bytes, reply: bytes, numbers):
        self._fault, self.answered = (pattern, reply, numbers, itertools.count()), 0

    def _answer(self, request: bytes):
        pattern, reply, numbers, counter = self._fault
        if re.match(pattern, request) and next(counter) in numbers:
            self.answered += 1
            return reply
        return None


@pytest.fixture
def gateway(s3):
    with Gateway(s3) as gateway:
        yield gateway


def check_survives(gateway, source: str, home, pattern: bytes, reply: bytes):
    """Copies `source` once for each request that matches, with `reply` for that one alone."""
    for number in itertools.count():
        gateway.answer(pattern, reply, [number])
        gridshift("run", source, home / f"out{number}", "--nodes=1", env=gateway.env)
        xr.testing.assert_equal(open_zarr(home / f"out{number}"), DATA)
        if not gateway.answered:
            break
    assert number > 0


@pytest.mark.parametrize(
    ("version", "key"), [(3, "time/c/0"), (3, "lat/zarr.json"), (2, "time/.zarray")]
)
def test_one_404_for_a_coordinate_changes_nothing(tmp_path, s3, gateway, version, key):
    DATA.to_zarr(tmp_path / "in", zarr_format=version, consolidated=False)
    s3.upload(tmp_path / "in", url := f"{s3.bucket()}/in")
    check_survives(gateway, url, tmp_path, rb"GET \S+/%b " % key.encode(), last_reply(404))


@pytest.mark.parametrize(("version", "document"), [(2, ".zarray"), (3, "zarr.json")])
def test_a_coordinate_that_has_lost_its_metadata_is_noticed(tmp_path, version, document):
    DATA.to_zarr(tmp_path / "in", zarr_format=version, consolidated=False)
    (tmp_path / "in/lat" / document).unlink()
    assert f"lat/{document}" in gridshift("plan", tmp_path / "in", status=1)["error"]
    shutil.rmtree(tmp_path / "in/lat")
    gridshift("plan", tmp_path / "in")


@pytest.fixture
def folders(tmp_path, s3) -> str:
    for number, steps in enumerate(np.split(np.arange(6), 3)):
        write_file(DATA.isel(time=steps), tmp_path / f"in/{number}/t.nc")
    s3.upload(tmp_path / "in", url := f"{s3.bucket()}/in")
    return f"{url}/*/t.nc"


LISTS_LAST_FOLDER = rb"GET \S+prefix=in%2F2%2F[& ]"


@pytest.mark.parametrize(
    ("status", "page"),
    [(404, b"not found"), (200, b"<Error><Code>InternalError</Code></Error>"), (200, b"<html/>")],
)
def test_an_answer_that_is_no_listing_is_asked_for_again(tmp_path, gateway, folders, status, page):
    check_survives(gateway, folders, tmp_path, LISTS_LAST_FOLDER, last_reply(status, page))


@pytest.mark.parametrize(
    ("field", "problem"), [("NextMarker", "cuts the listing"), ("NextContinuationToken", "repeats")]
)
def test_a_listing_that_cannot_be_finished_fails(gateway, folders, field, problem):
    page = f"<IsTruncated>true</IsTruncated><{field}>a&amp;b</{field}>"
    reply = last_reply(200, f"<ListBucketResult>{page}</ListBucketResult>".encode())
    gateway.answer(LISTS_LAST_FOLDER, reply, range(50))
    assert problem in gridshift("plan", folders, env=gateway.env, status=1)["error"]
