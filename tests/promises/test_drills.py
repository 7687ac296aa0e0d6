"""Faults that never end, and strike without fail. The record is judged like a random run's."""

import contextlib
import http.client
import http.server
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from types import SimpleNamespace

import pytest

from promises import checker
from promises.checks import chunks, costs, jobs
from promises.observers.reader import Reader
from promises.record import Record, Recorder
from promises.users.admin import Admin
from promises.users.client import Client
from promises.users.workload import Work, record_reference
from support import gridshift
from support.servers.clouds import WebServer

PUT_TO_TEST = (
    chunks.a_chunk_is_absent_or_whole,
    chunks.no_chunk_before_its_manifest,
    chunks.metadata_is_complete_before_any_chunk,
    chunks.the_same_bytes_whatever_happens,
    chunks.every_element_counts_once,
    chunks.success_means_complete,
    chunks.what_is_committed_stays,
    chunks.abandoned_staging_is_removed,
    chunks.verify_tells_what_is_there,
    costs.nothing_committed_is_redone,
    jobs.faults_cost_only_time,
    jobs.progress_is_never_overstated,
)
Spoil = Callable[[bytes], bytes]


class Forwarder(http.server.BaseHTTPRequestHandler):
    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.closing(http.client.HTTPConnection(*self.server.target)) as store:
            store.request(self.command, self.path, body or None, dict(self.headers))
            answer = store.getresponse()
            headers = dict(answer.getheaders()) | {"Connection": "close"}
            headers.pop("Transfer-Encoding", None)
            head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            whole = f"HTTP/1.1 {answer.status} \r\n{head}\r\n".encode() + answer.read()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(self.server.answer(self.command, self.path, body, whole))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward


class UnreliableStore(http.server.ThreadingHTTPServer):
    """Carries out every request, but spoils the first answer to each one of `method`.

    A write is known by its content, since a node repeats an unanswered one under another name.
    """

    request_queue_size = 256

    def __init__(self, target: tuple[str, int], method: str, spoil: Spoil):
        super().__init__(("127.0.0.1", 0), Forwarder)
        self.target, self._method, self._spoil = target, method, spoil
        self.struck: dict[bytes | str, str] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer(self, method: str, path: str, body: bytes, whole: bytes) -> bytes:
        if method != self._method or (body or path) in self.struck:
            return whole
        self.struck[body or path] = path
        return self._spoil(whole)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


@pytest.mark.parametrize(
    ("method", "spoil", "victim"),
    [
        ("PUT", lambda _: b"HTTP/1.1 500 \r\nConnection: close\r\n\r\n", "/slots/"),
        ("PUT", lambda _: b"", "/slots/"),
        ("GET", lambda whole: whole[:-1], "/data/archive.zarr/t2m/c/"),
    ],
    ids=["writes-that-seem-to-fail", "writes-without-an-answer", "reads-cut-short"],
)
def test_promises_hold_though_every_first_answer_is_spoiled(
    new_cluster, s3, tmp_path, monkeypatch, method, spoil, victim
):
    bucket, record = s3.bucket(), Recorder(tmp_path / "record", "drill")
    work = Work("median", 2, (4, 6), "median", "year", first_year=2018, chunk_hours=730)
    work = replace(work, tile=(2, 6), archive=str(tmp_path / "archive.zarr"))
    record_reference(work, record)
    s3.upload(tmp_path / "archive.zarr", url := f"{bucket}/data/archive.zarr")
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)

    with UnreliableStore((s3.host, s3.port), method, spoil) as store:
        cluster = new_cluster(2, env=s3.env_through(store.server_port))
        workload = SimpleNamespace(usual=[replace(work, archive=url)])
        readers = SimpleNamespace(new=lambda url, name: Reader(str(s3.path(url)), name, record))
        admin = Admin(str(cluster.location), bucket)
        Client("ada", 0, admin, workload, readers, record).runs_twice()

    verdicts = checker.check(Record.load(record.folder))
    assert not [case for promise in PUT_TO_TEST for case in verdicts[promise.__name__][1]]
    assert any(victim in path for path in store.struck.values())


@pytest.mark.long
def test_verify_repeats_a_read_whose_answer_stalls(s3):
    url, reads = f"{s3.bucket()}/out.zarr", []
    gridshift("run", "synth://?years=2019..2019&grid=4x6", url, "--reduce=max", env=s3.env)

    def respond(request):
        with contextlib.closing(http.client.HTTPConnection(s3.host, s3.port)) as store:
            store.request(request.command, request.path, None, dict(request.headers))
            answer = store.getresponse()
            body = answer.read()
        if request.command == "GET" and "/t2m/c/" in request.path:
            reads.append(time.monotonic())
            # Hedged copies stall too. A repeat would come after 30 s of silence.
            if reads[-1] < reads[0] + 25:
                body = body[:-1]  # The connection stays open, and the last byte never comes.
        return answer.status, dict(answer.getheaders()), body

    with WebServer(respond) as store:
        gridshift("verify", url, env=s3.env_through(store.server_port))
