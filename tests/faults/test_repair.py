"""After an owner is lost, only its part of the input is read again, if the store allows that."""

import pytest
from zarr.codecs import ZstdCodec

from support import gridshift, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import Held

MEDIAN = Request(chunks={"time": "year", "lat": 10, "lon": 50}, reduce=("median",), by="year")
LAYOUTS = {
    "rows of plain chunks": ({"time": 1}, None),
    # They never line up with the tiles, so the year stays one sub-shuffle.
    "some of the compressed chunks": ({"time": 1, "lat": 17}, [ZstdCodec()]),
}


@pytest.mark.alone
@pytest.mark.parametrize(("chunks", "compressors"), LAYOUTS.values(), ids=LAYOUTS)
def test_owner_killed_when_nearly_all_is_read(tmp_path, new_cluster, chunks, compressors):
    year = weather(steps=365, grid=(160, 200))
    source, dest = write(year, tmp_path / "in", chunks, compressors=compressors), tmp_path / "out"
    planned_bytes = gridshift("plan", source, *MEDIAN)["bytes_read"]
    cluster = new_cluster(4)

    with Held(chunk_path(source, 364)) as held:
        job = cluster.submit(source, dest, *MEDIAN)
        held.wait_for_reader()
        wait_until(lambda: cluster.status(job)["bytes_read"] > 0.9 * planned_bytes, "the others")
        cluster.nodes[-1].kill()
    outcome = cluster.wait(job)

    # The lost owner had a quarter of the tiles. Reading all again would come to about 2.
    assert outcome["bytes_read"] < 1.6 * planned_bytes
    MEDIAN.check(source, dest)
