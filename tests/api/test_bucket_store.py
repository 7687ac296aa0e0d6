"""Python's own requests to a bucket meet a cut listing or a conflict."""

import re

import pytest
import xarray as xr

import gridshift as gs
from support.data.archives import weather, write
from support.faults import Proxy, last_reply

DATA = weather(4, (2, 2))


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_an_append_asks_again_for_each_listing_that_is_cut(s3, tmp_path, monkeypatch):
    def cut_first_answer(request: bytes) -> bytes | None:
        listing = re.match(rb"GET (\S*list-type=\S*)", request)
        if not listing or listing[1] in cut:
            return None
        cut.add(listing[1])
        return last_reply(200, b"<ListBucketResult>", missing_bytes=100)

    source, url = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 1})), f"{s3.bucket()}/out"
    cut = set[bytes]()
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), cut_first_answer) as proxy:
        for name, value in s3.env_through(proxy.server_address[1]).items():
            monkeypatch.setenv(name, value)
        source.isel(time=slice(2)).to_zarr(url, threads=1)
        cut.clear()
        appended = source.isel(time=slice(2, 4)).to_zarr(url, append_dim="time", threads=1)
        xr.testing.assert_equal(appended, DATA)
    assert cut


def test_a_copy_of_values_in_memory_outlasts_conflicts(s3, monkeypatch):
    def refuse_first_write(request: bytes) -> bytes | None:
        chunk = re.match(rb"PUT (\S*/c/\S*)", request)
        if not chunk or chunk[1] in refused:
            return None
        refused.add(chunk[1])
        return last_reply(409, b"<Error><Code>OperationAborted</Code></Error>")

    refused, url = set[bytes](), f"{s3.bucket()}/copy"
    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), refuse_first_write) as proxy:
        for name, value in s3.env_through(proxy.server_address[1]).items():
            monkeypatch.setenv(name, value)
        DATA.to_zarr(gs.stores.zarr_store(url, read_only=False), consolidated=False)
    xr.testing.assert_equal(xr.open_zarr(s3.path(url), consolidated=False), DATA)
    assert refused
