"""Steps of a first run in a bucket go side by side, and the orders that matter still hold."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

from support import files, gridshift, wait_until
from support.data.archives import weather, write
from support.faults import Gate, Recorder, completion_of

REQUEST = ("--reduce=max",)


@pytest.fixture
def source(tmp_path):
    return write(weather(), tmp_path / "in.zarr", {"time": 400})


def open_uploads(s3, url: str) -> list[str]:
    listing = s3.client().list_multipart_uploads(Bucket=url.split("/")[2])
    return [upload["Key"] for upload in listing.get("Uploads", [])]


def test_a_node_probes_once_and_then_publishes_a_file_in_four_requests(s3, source, new_cluster):
    bucket = s3.bucket()
    with Recorder(s3, rb"[A-Z]+ /") as recorder:
        cluster = new_cluster(1, env=recorder.node_env())
        cluster.run(source, f"{bucket}/first.zarr", *REQUEST)
        assert any(b"/probe-" in request for request in recorder.held)
        cluster.run(source, url := f"{bucket}/second.zarr", *REQUEST)
    lines = [request.split(b"\r\n")[0].decode() for request in recorder.held]
    assert not [line for line in lines if "second.zarr/__gridshift/probe-" in line]
    methods = [line.split()[0] for line in lines if "/second.zarr/t2m/c/0/0" in line]
    # The job's end looks at so few files one by one, and lists more.
    assert methods == ["POST", "PUT", "POST", "HEAD", "HEAD"]
    assert xr.open_zarr(s3.path(url)).t2m.equals(weather().t2m.max("time"))
    assert not open_uploads(s3, url)


def test_the_root_document_stays_away_if_another_cannot_be_published(s3, source):
    url = f"{s3.bucket()}/out.zarr"
    with Gate(s3, completion_of("/out.zarr/t2m/zarr.json")) as gate, ThreadPoolExecutor() as pool:
        run = pool.submit(gridshift, "run", source, url, *REQUEST, env=gate.node_env(), status=None)
        gate.wait_for_sender()
        assert "out.zarr/zarr.json" in open_uploads(s3, url)
        s3.client().put_object(Bucket=url.split("/")[2], Key="out.zarr/t2m/zarr.json", Body=b"mine")
        gate.deliver()
        assert "t2m/zarr.json" in run.result()["error"]
    assert (s3.path(url) / "t2m/zarr.json").read_bytes() == b"mine"
    assert not (s3.path(url) / "zarr.json").exists()
    assert not open_uploads(s3, url)
    assert not [path for path in files(s3.path(url)) if "/upload/" in str(path)]


def test_data_that_arrives_after_the_first_look_is_found_after_the_claim(s3, source):
    url = f"{s3.bucket()}/out.zarr"
    with Gate(s3, rb"POST \S*/claim.json\?uploads") as gate, ThreadPoolExecutor() as pool:
        run = pool.submit(gridshift, "run", source, url, *REQUEST, env=gate.node_env(), status=2)
        gate.wait_for_sender()
        s3.client().put_object(Bucket=url.split("/")[2], Key="out.zarr/notes.txt", Body=b"mine")
        gate.deliver()
        assert "other data" in run.result()["error"]
    assert [path.name for path in files(s3.path(url))] == ["notes.txt"]


def test_submissions_that_claim_their_dest_let_others_be_planned(s3, source, new_cluster):
    """A small node plans eight at once."""
    bucket = s3.bucket()
    urls = [f"{bucket}/{number}.zarr" for number in range(10)]
    with Gate(s3, completion_of("/claim.json")) as gate, ThreadPoolExecutor(len(urls)) as pool:
        cluster = new_cluster(1, env=gate.node_env())
        runs = [pool.submit(cluster.run, source, url, *REQUEST) for url in urls]

        try:
            wait_until(
                lambda: len({held.split()[1] for held in gate.held}) == len(urls), "claims", 20
            )
        finally:
            gate.deliver()
        assert [run.result()["state"] for run in runs] == ["committed"] * len(urls)
