"""Keys are renewed in their file under running nodes, jobs and clients, to no effect."""

import contextlib
import json
import os
import pickle
import re
import threading
import time

import pytest

import gridshift as python_api
from support import gridshift
from support.binary import MAIN_JOB
from support.data.archives import weather, write
from support.data.netcdf import P90
from support.faults import Proxy, completion_of, last_reply
from support.servers.clouds import WebServer, files_in
from support.servers.gcs import GcsModel
from support.servers.s3 import S3Server

KEYS = [f"key-number-{number:02}" for number in range(12)]
EXPIRED = last_reply(400, b"<Error><Code>ExpiredToken</Code></Error>")
UNKNOWN = last_reply(403, b"<Error><Code>InvalidAccessKeyId</Code></Error>")
FORBIDDEN = last_reply(403, b"<Error><Code>AccessDenied</Code></Error>")
SMALL = "synth://?years=2019&grid=2x3"


class Renewals(contextlib.AbstractContextManager):
    """A proxy for a store, and the `file` with the keys for it. `versions` are its texts in turn,
    each with the bytes by which a request with those keys is known.

    The keys expire at each of the `moments`, which are patterns of requests. The file is then
    removed, and is written anew in three steps.
    """

    def __init__(self, server, file, denial, moments=()):
        self.file, self.moments, self.served = file, list(moments), []
        self._denial, self._expired, self._lock = denial, [], threading.Lock()
        self._writer = threading.Thread()
        self._proxy = Proxy(("127.0.0.1", 0), (server.host, server.port), self._inspect)
        self.port = self._proxy.server_address[1]
        self.origin = f"http://127.0.0.1:{self.port}"

    def issue(self, versions):
        self._versions = iter(versions)
        text, self._mark = next(self._versions)
        self.file.write_text(text)

    def expire(self):
        self._expired.append(self._mark.encode())

    def renew(self, after_s=0.5):
        self.expire()
        text, self._mark = next(self._versions)
        self.file.unlink()

        def write_slowly():
            for part in (text[: len(text) // 2], text[:-4], text):
                time.sleep(after_s / 3)
                self.file.write_text(part)

        self._writer = threading.Thread(target=write_slowly)
        self._writer.start()

    def _inspect(self, data: bytes) -> bytes | None:
        with self._lock:
            is_due = self.moments and re.match(self.moments[0], data, re.DOTALL)
            if is_due and self._mark.encode() in data:
                self.moments.pop(0)
                if self._writer.is_alive():
                    self._writer.join()
                self.renew()
            if any(mark in data for mark in self._expired):
                return self._denial
            self.served.append(data.split(b"\r\n")[0])
        return None

    def __exit__(self, *failure):
        self._proxy.__exit__(*failure)


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3"), other_keys=KEYS) as server:
        yield server


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    return write(weather(731), tmp_path_factory.mktemp("archive") / "era.zarr", {"time": 10})


@pytest.fixture(autouse=True)
def no_other_credentials(tmp_path, monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "no config"))
    monkeypatch.setattr(python_api.stores, "_given", {})


def in_profile(keys: Renewals, _bucket: str) -> dict[str, str]:
    text = "[default]\naws_access_key_id = {}\naws_secret_access_key = {}\n"
    keys.issue((text.format(key, key[::-1]), key) for key in KEYS)
    endpoints = dict.fromkeys(["AWS_ENDPOINT_URL", "AWS_METADATA_ENDPOINT"], keys.origin)
    return endpoints | {"AWS_SHARED_CREDENTIALS_FILE": str(keys.file)}


def in_stores(keys: Renewals, bucket: str) -> dict[str, str]:
    place = {"endpoint": keys.origin, "metadata_endpoint": keys.origin}
    entries = [place | {"access_key_id": key, "secret_access_key": key[::-1]} for key in KEYS]
    return stores_file(keys, bucket, zip(entries, KEYS, strict=True))


def stores_file(keys: Renewals, url: str, entries) -> dict[str, str]:
    keys.issue((json.dumps({url: entry}), mark) for entry, mark in entries)
    return {"GRIDSHIFT_STORES": str(keys.file)}


@pytest.mark.parametrize(
    ("where", "denial"), [(in_profile, EXPIRED), (in_stores, UNKNOWN)], ids=["profile", "stores"]
)
def test_the_main_job_on_a_cluster_in_s3_reads_its_input_once(
    s3, archive, tmp_path, new_cluster, where, denial
):
    s3.upload(archive, source := f"{(bucket := s3.bucket())}/era.zarr")
    moments = [
        rb"GET \S*/era.zarr/t2m/zarr.json",  # The planner's process.
        rb"POST \S*/out.zarr/\S*claim.json\?uploadId",
        rb"GET \S*/era.zarr/t2m/c/[1-6]5/",
        rb"PUT \S*/cluster/lease/",
        rb"PUT \S*/out.zarr/t2m/c/.*x-amz-copy-source",
        rb"HEAD \S*/out.zarr/",
    ]
    with Renewals(s3, tmp_path / "keys", denial) as keys:
        cluster = new_cluster(2, location=f"{bucket}/cluster", env=where(keys, bucket))
        keys.moments = moments
        done = cluster.run(source, f"{bucket}/out.zarr", *P90)
        assert not keys.moments
        assert len(cluster.status()["nodes"]) == 2
    P90.check(archive, s3.path(f"{bucket}/out.zarr"))
    assert len(cluster.events("coordinator_elected")) == 1
    assert done["bytes_read"] == done["bytes_planned"]
    assert not cluster.events("shard_lost")


@pytest.mark.parametrize("service", ["azure", "gcs"])
def test_an_overwrite_outlasts_the_tokens_of_other_clouds(request, archive, tmp_path, service):
    with contextlib.ExitStack() as stack:
        is_azure = service == "azure"
        server = request.getfixturevalue("azure") if is_azure else stack.enter_context(GcsModel())
        code = b"<Error><Code>AuthenticationFailed</Code></Error>"
        denial = last_reply(403, code) if is_azure else last_reply(401)
        keys = stack.enter_context(Renewals(server, tmp_path / "stores.json", denial))
        bucket = server.bucket()
        if is_azure:
            place = server.address | {"endpoint": f"{keys.origin}/{server.ACCOUNT}"}
            years = range(2900, 2910)
            tokens = [
                server.container_signature(bucket.removeprefix("az://"), year) for year in years
            ]
            entries = [
                (place | {"sas_token": token}, f"se={year}")
                for token, year in zip(tokens, years, strict=True)
            ]
        else:
            place = {"base_url": keys.origin, "disable_bulk_delete": "true"}
            entries = [(place | {"bearer_token": key}, key) for key in KEYS]
        env = stores_file(keys, bucket, entries)
        copy = rb"PUT \S*t2m\S*comp=block&" if is_azure else completion_of("t2m/c/")
        keys.moments = [rb"PUT \S*claim", copy, completion_of("/out.zarr/zarr")]
        gridshift("run", archive, f"{bucket}/out.zarr", *P90, "--overwrite", env=env)
        assert not keys.moments
        P90.check(archive, server.download(f"{bucket}/out.zarr", tmp_path / "out"))


def test_a_job_outlasts_the_token_of_a_web_server(archive, tmp_path):
    with WebServer(files_in(archive.parent)) as server:
        server.host, server.port = server.server_address
        with Renewals(server, tmp_path / "stores.json", last_reply(401)) as keys:
            entries = [({"authorization": f"Bearer {key}"}, key) for key in KEYS]
            env = stores_file(keys, keys.origin, entries)
            keys.moments = [rb"GET \S*/c/15/", rb"GET \S*/c/[4-6]5/"]
            sources = f"{keys.origin}/era.zarr/t2m"
            gridshift("run", sources, tmp_path / "out", "--reduce=max", env=env)
            assert not keys.moments


@pytest.mark.parametrize("where", [in_profile, in_stores])
def test_python_computes_and_reads_a_result_through_renewals(s3, tmp_path, monkeypatch, where):
    bucket = s3.bucket()
    with Renewals(s3, tmp_path / "keys", UNKNOWN) as keys:
        for name, value in where(keys, bucket).items():
            monkeypatch.setenv(name, value)
        # Options for another bucket must not freeze the file.
        python_api.stores.register("s3://other", {"endpoint": keys.origin})
        day = python_api.source(SMALL).t2m.isel(time=slice(24))
        keys.moments = [completion_of("/out.zarr/t2m/c/")]
        day.to_zarr(f"{bucket}/out.zarr")
        result = python_api.open(f"{bucket}/out.zarr")
        assert not keys.moments
        keys.renew()
        assert pickle.loads(pickle.dumps(result)).t2m.compute().equals(day.compute())


def test_an_open_result_never_takes_the_keys_of_another_profile(s3, tmp_path, monkeypatch):
    bucket = s3.bucket()
    with Renewals(s3, tmp_path / "keys", FORBIDDEN) as keys:
        for name, value in in_profile(keys, bucket).items():
            monkeypatch.setenv(name, value)
        python_api.source(SMALL).t2m.isel(time=slice(24)).to_zarr(f"{bucket}/out.zarr")
        result = python_api.open(f"{bucket}/out.zarr")
        keys.expire()
        other = f"[other]\naws_access_key_id = {KEYS[1]}\naws_secret_access_key = {KEYS[1][::-1]}\n"
        keys.file.write_text(keys.file.read_text() + other)
        monkeypatch.setenv("AWS_PROFILE", "other")
        with pytest.raises(Exception, match="403"):
            result.t2m.compute()
        assert python_api.open(f"{bucket}/out.zarr").t2m.compute().size == 24 * 6


DENIALS = {
    "an unknown key": (rb"\w+ /", UNKNOWN),
    "a forbidden chunk": (rb"GET \S*/t2m/c/9/", FORBIDDEN),
    "a chunk beyond the reach of the key": (rb"GET \S*/t2m/c/9/", UNKNOWN),
}


@pytest.mark.parametrize("denied", DENIALS)
def test_a_real_denial_waits_for_no_renewal(s3, archive, tmp_path, new_cluster, denied):
    s3.upload(archive, source := f"{(bucket := s3.bucket())}/era.zarr")
    pattern, denial = DENIALS[denied]
    with (
        Proxy(
            ("127.0.0.1", 0), (s3.host, s3.port), lambda data: re.match(pattern, data) and denial
        ) as denying,
    ):
        denying.host, denying.port = denying.server_address
        with Renewals(denying, tmp_path / "keys", denial) as keys:
            cluster = new_cluster(1, env=in_profile(keys, bucket))
            failed = cluster.run(source, tmp_path / "out", *MAIN_JOB, status=1)
            # Once the proxy is gone, a last read of the job cannot show that its key is good.
            logs = cluster.logs()
    assert failed["failure"]["kind"] == "access_denied"
    assert "wait for their renewal" not in logs + failed.stderr


@pytest.mark.parametrize("spelling", ["False", "0", "no"])
def test_requests_are_signed_if_skipping_that_is_switched_off(s3, spelling):
    env = s3.env | {"AWS_SKIP_SIGNATURE": spelling}
    gridshift("run", SMALL, dest := f"{s3.bucket()}/out.zarr", "--reduce=max", env=env)
    assert gridshift("delete", dest, env=env)["deleted"]
