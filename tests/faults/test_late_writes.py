"""A write to a bucket is late. The job ends without it, and it does no harm when it arrives."""

import re
import socket
import threading

import pytest
import xarray as xr

from support import chunk_hashes, gridshift
from support.data.archives import weather, write
from support.faults import Proxy, completion_of

WRITES = {
    "a staged file": rb"PUT \S*/staging/\S*\.\S*\.\S* ",
    "an upload's start": rb"POST \S*/t2m/c/\S*uploads",
    "a part": rb"PUT \S*/t2m/c/\S*partNumber",
    "a completion": completion_of("/t2m/c/"),
    "a manifest": rb"PUT \S*/slots/",
}


@pytest.mark.parametrize("late_write", WRITES.values(), ids=WRITES)
def test_a_late_write_is_repeated_and_its_first_copy_spares_the_next_result(
    tmp_path, s3, late_write
):
    source, url = write(weather(), tmp_path / "in.zarr", {"time": 73}), f"{s3.bucket()}/out.zarr"
    is_first, held, has_ended = threading.Lock(), [], threading.Event()
    copies = []

    def hold_first(data: bytes):
        if re.match(late_write, data):
            copies.append(data.split()[1])
            if is_first.acquire(blocking=False):
                held.append(data)
                has_ended.wait()
                return b"\r\n"

    with Proxy(("127.0.0.1", 0), (s3.host, s3.port), hold_first) as proxy:
        env = s3.env_through(proxy.server_address[1])
        gridshift("run", source, url, "--by=month", "--reduce=min", env=env)
        has_ended.set()
    assert copies.count(held[0].split()[1]) > 1
    assert xr.open_zarr(s3.path(url)).t2m.equals(weather().t2m.resample(time="MS").min())

    gridshift("delete", url, env=s3.env)
    with socket.create_connection((s3.host, s3.port)) as late:
        late.sendall(held[0])
        late.shutdown(socket.SHUT_WR)
        late.recv(1)
    assert not chunk_hashes(s3.path(url))
    gridshift("run", source, url, "--by=month", "--reduce=max", env=s3.env)
    assert gridshift("verify", url, env=s3.env)["complete"]
    assert xr.open_zarr(s3.path(url)).t2m.equals(weather().t2m.resample(time="MS").max())
