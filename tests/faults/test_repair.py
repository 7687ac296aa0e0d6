"""After an owner is lost, little of the input is read again."""

import pytest
from zarr.codecs import ZstdCodec

from support import files, gridshift, wait_until
from support.data.archives import chunk_path, weather, write
from support.data.oracle import Request
from support.faults import Held, SlowStore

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


@pytest.mark.alone
def test_readers_replay_what_they_sent_of_compressed_chunks(tmp_path, new_cluster):
    """Each chunk has the whole grid, so no part of one can be read alone."""
    year = weather(steps=2190, grid=(64, 100), freq="4h")
    source = write(year, tmp_path / "in", {"time": 1}, compressors=[ZstdCodec()])
    p90 = Request(chunks={"time": "year", "lat": 8, "lon": 50}, reduce=("quantile:0.9",), by="year")
    stored_bytes, cluster = sum(files(source / "t2m").values()), new_cluster(0)
    store = SlowStore(tmp_path, source, bytes_per_s=stored_bytes / 8 / 6)
    cluster.add(8, "--threads=1", env=store.env)

    job = cluster.submit(source, tmp_path / "out", *p90)
    wait_until(lambda: store.served_bytes() > 0.7 * stored_bytes, "most of the input")
    cluster.nodes[-1].kill()
    cluster.wait(job)

    # The lost node's own reads are repeated: an eighth of 0.7. Without replay it comes to 1.6.
    assert stored_bytes < store.served_bytes() < 1.25 * stored_bytes
    p90.check(source, tmp_path / "out")
