"""The remote client against a server that misbehaves on purpose.

This needs neither the binary nor Unix, so the release also runs it on macOS and Windows.
"""

import base64
import contextlib
import hashlib
import itertools
import json
import logging
import pickle
import socket
import ssl
import subprocess
import threading
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import PureWindowsPath
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest

import gridshift as gs
from gridshift.engine import choice

TOKEN = "gst_" + "s3cret" * 6
VALUES = np.arange(200_000, dtype="<f4")
ARRAY = {
    "zarr_format": 3,
    "node_type": "array",
    "shape": [VALUES.size],
    "data_type": "float32",
    "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [VALUES.size // 2]}},
    "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
    "fill_value": 0,
    "codecs": [{"name": "bytes", "configuration": {"endian": "little"}}],
    "dimension_names": ["x"],
}
ROOT = {"attributes": {}, "node_type": "group", "consolidated_metadata": {"metadata": {"t": ARRAY}}}
FILES = {f"t/c/{number}": half.tobytes() for number, half in enumerate(np.split(VALUES, 2))}
ANSWERS = {
    "/v1/": {"api": 1, "user": "ada", "reductions": [], "max_body_bytes": 1 << 20},
    "/v1/status": {"nodes": [], "jobs": [], "page": None},
    "/v1/results/open": {
        "version": "1",
        "report": {"complete": True, "warnings": []},
        "files": {"zarr.json": base64.b64encode(json.dumps(ROOT).encode()).decode()},
        "withheld": {},
        **dict.fromkeys(["present", "snapshot"]),
    },
}


class Handler(BaseHTTPRequestHandler):
    """Answers as a node would, but first with each of its server's `faults`."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.seen.append((self.path, dict(self.headers), body))
        parts, status, headers = urlsplit(self.path), 200, {"Gridshift-Api": "1"}
        if parts.path in ANSWERS:
            data = json.dumps(ANSWERS[parts.path]).encode()
        else:
            data = self.whole = FILES[parse_qs(parts.query)["key"][0]]
            if wanted := self.headers.get("Range"):
                first, last = map(int, wanted.removeprefix("bytes=").split("-"))
                headers["Content-Range"] = f"bytes {first}-{last}/{len(data)}"
                status, data = 206, data[first : last + 1]
        headers["Content-Length"] = len(data)
        fault = self.server.faults.pop(0) if self.server.faults else sound
        fault(self, status, headers, data)

    do_POST = do_GET

    def log_message(self, *_):
        pass


def sound(handler, status, headers, data):
    handler.send_response(status)
    for name, value in headers.items():
        handler.send_header(name, value)
    handler.end_headers()
    handler.wfile.write(data)


def cut(handler, status, headers, data):
    sound(handler, status, headers, data[: len(data) * 2 // 3])
    handler.close_connection = True


def cut_without_length(handler, status, headers, data):
    del headers["Content-Length"]
    cut(handler, status, headers, data)


def silent(handler, *_):
    handler.close_connection = True


def ignoring_range(handler, *_):
    sound(handler, 200, {"Gridshift-Api": 1, "Content-Length": len(handler.whole)}, handler.whole)


def other_range(handler, status, headers, data):
    sound(handler, status, headers | {"Content-Range": f"bytes 0-{len(data) - 1}/400000"}, data)


def proxy(status, **headers):
    return lambda handler, *_: sound(handler, status, {"Content-Length": 0, **headers}, b"")


def node(status, kind):
    failure = {"kind": kind, "message": [{"text": kind}], "objects": []}
    failure |= dict.fromkeys(["name", "option", "min_memory_bytes"])
    data = json.dumps({"state": "refused", "failure": failure}).encode()
    headers = {"Gridshift-Api": 1, "Content-Length": len(data)}
    return lambda handler, *_: sound(handler, status, headers, data)


@pytest.fixture(scope="module")
def certificate(tmp_path_factory):
    file = tmp_path_factory.mktemp("tls") / "localhost.pem"
    options = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=localhost"
    files = ["-out", file, "-keyout", file.with_suffix(".key")]
    names = ["-addext", "subjectAltName=DNS:localhost"]
    subprocess.run(["openssl", "req", *options.split(), *names, *files], check=True)
    return file


@pytest.fixture
def server(certificate, monkeypatch):
    monkeypatch.setattr(choice, "connected", [])
    monkeypatch.delenv("GRIDSHIFT_TOKEN", raising=False)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, certificate.with_suffix(".key"))
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.seen, server.faults, server.block_on_close = [], [], False
        server.url = f"https://127.0.0.1:{server.server_port}"
        der = ssl.PEM_cert_to_DER_cert(certificate.read_text())
        server.fingerprint = hashlib.sha256(der).hexdigest()
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def connect(server, **options) -> gs.RemoteClient:
    given = {"url": server.url, "token": TOKEN, "fingerprint": server.fingerprint} | options
    return gs.connect(**given)


def first_half(server, *faults, **options):
    result = connect(server, **options).open("/results/t.zarr", chunks=None)
    server.faults += faults
    return result.t[: VALUES.size // 2].values


def test_a_fingerprint_may_be_spelled_as_openssl_does(server):
    connect(server, fingerprint="SHA256:" + bytes.fromhex(server.fingerprint).hex(":").upper())
    assert server.seen[0][1]["Authorization"] == f"Bearer {TOKEN}"


@pytest.mark.parametrize(
    ("fingerprint", "advice"), [("0" * 64, "has changed"), (None, "pass fingerprint=")]
)
def test_no_token_goes_to_a_server_that_is_not_verified(server, fingerprint, advice):
    with pytest.raises(gs.ConnectionFailed, match=advice):
        connect(server, fingerprint=fingerprint)
    assert server.seen == []


def test_an_authority_vouches_for_a_name_and_for_no_other(server, certificate, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    with pytest.raises(gs.ConnectionFailed, match="cannot be verified"):
        connect(server, fingerprint=None)
    assert connect(server, url=server.url.replace("127.0.0.1", "localhost"), fingerprint=None)


@pytest.mark.parametrize(
    "given",
    [
        {"url": "http://127.0.0.1:1"},
        {"url": f"https://ada:{TOKEN}@127.0.0.1:1"},
        {"url": f"https://127.0.0.1:1/?token={TOKEN}"},
        {"url": TOKEN},
        {"token": f"{TOKEN}\nHost: other"},
        {"token": None},
        {"fingerprint": ""},
        {"fingerprint": TOKEN},
        {"patience_s": "long"},
    ],
    ids=lambda given: next(iter(given)),
)
def test_a_bad_argument_is_refused_without_being_quoted(server, given):
    with pytest.raises(gs.RequestRefused) as refusal:
        connect(server, **given)
    assert TOKEN not in "".join(traceback.format_exception(refusal.value))
    assert server.seen == []


def test_a_redirect_is_not_followed(server):
    server.faults.append(proxy(307, Location=f"{server.url}/v1/status"))
    with pytest.raises(gs.ConnectionFailed, match="redirect"):
        connect(server)
    assert len(server.seen) == 1


def test_a_call_is_repeated_until_it_is_answered(server):
    institute = connect(server)
    server.faults += [silent, proxy(502), cut, node(503, "overloaded"), cut_without_length]
    assert institute.jobs() == []
    assert server.faults == []


def test_patience_ends(server):
    institute = connect(server, patience_s=0.1)
    server.faults += [proxy(504)] * 99
    with pytest.raises(gs.ConnectionFailed, match="status 504"):
        institute.jobs()


def test_a_call_outlasts_the_longest_pacing_of_queries(server, monkeypatch):
    institute = connect(server)
    clock = SimpleNamespace(monotonic=itertools.count(step=10).__next__, sleep=lambda _: None)
    monkeypatch.setattr("gridshift.remote.connection.time", clock)
    server.faults += [node(429, "overloaded")] * 15
    assert institute.jobs() == []


def test_a_proxy_that_takes_no_long_body_is_named(server):
    institute = connect(server)
    server.faults.append(proxy(413))
    with pytest.raises(gs.RequestRefused, match="client_max_body_size"):
        institute.open("/results/t.zarr")


def test_a_refusal_is_not_repeated(server):
    server.faults.append(node(401, "access_denied"))
    with pytest.raises(gs.AccessDenied):
        connect(server)
    assert len(server.seen) == 1


@pytest.mark.parametrize(
    "faults",
    [
        [cut] * 5,
        [cut_without_length],
        [cut, cut_without_length, proxy(502), silent],
        [cut, ignoring_range],
    ],
)
def test_a_cut_download_is_never_taken_for_data(server, faults):
    np.testing.assert_array_equal(first_half(server, *faults), VALUES[: VALUES.size // 2])
    assert server.faults == []


def test_a_download_that_gets_further_needs_no_patience(server):
    values = first_half(server, *[cut] * 5, patience_s=0)
    np.testing.assert_array_equal(values, VALUES[: VALUES.size // 2])
    assert not any("t%2Fc%2F1" in path for path, _, _ in server.seen)


@pytest.mark.parametrize(
    ("faults", "error"),
    [
        ([proxy(404)], gs.ConnectionFailed),
        ([proxy(204)], gs.ConnectionFailed),
        ([proxy(200)], gs.ConnectionFailed),
        ([cut, other_range], gs.ConnectionFailed),
        ([node(404, "damaged_result")], gs.IncompleteResult),
        ([cut, node(410, "dest_conflict")], gs.ResultReplaced),
    ],
)
def test_an_absent_chunk_is_never_a_fill_value(server, faults, error):
    with pytest.raises(error):
        first_half(server, *faults)


def test_a_result_that_is_being_replaced_is_not_opened_in_part(server, monkeypatch):
    report = {"complete": False, "warnings": [], "unfinished_update": "publishing"}
    opened = ANSWERS["/v1/results/open"] | {"version": None, "files": {}, "report": report}
    monkeypatch.setitem(ANSWERS, "/v1/results/open", opened)
    with pytest.raises(gs.IncompleteResult, match="an update of"):
        connect(server).open("/results/t.zarr", partial=True)


def test_paths_are_sent_as_typed_and_must_be_absolute(server):
    institute = connect(server)
    for path in ("/a b/../~/t.zarr", PureWindowsPath("/results/t.zarr")):
        institute.open(path)
    sent = [json.loads(body)["dest"] for _, _, body in server.seen[1:]]
    assert sent == ["/a b/../~/t.zarr", "/results/t.zarr"]
    for path in ("t.zarr", "~/t.zarr", r"C:\results\t.zarr"):
        with pytest.raises(gs.RequestRefused, match="no absolute path"):
            institute.open(path)


def test_the_token_is_in_nothing_that_is_shown_or_saved(server, caplog):
    with caplog.at_level(logging.DEBUG):
        institute = connect(server)
        result = institute.open("/results/t.zarr")
        shown = [repr(institute), institute._repr_html_(), repr(vars(institute.remote.connection))]
    saved = pickle.dumps([institute, result])
    assert TOKEN not in f"{shown} {caplog.text} {saved} {[path for path, _, _ in server.seen]}"


def test_the_token_is_in_no_variable_that_an_interrupt_shows(server, monkeypatch):
    def interrupt(_):
        raise KeyboardInterrupt

    institute = connect(server)
    with monkeypatch.context() as patch:
        patch.setattr("http.client.HTTPResponse.begin", interrupt)
        with pytest.raises(KeyboardInterrupt) as caught:
            institute.jobs()
    assert "Authorization" in (shown := str(caught.getrepr(showlocals=True)))
    assert "s3cret" not in shown


def test_a_pickle_finds_its_own_token_again_and_uses_no_other(server, monkeypatch):
    saved = pickle.dumps(connect(server).open("/results/t.zarr", chunks=None))
    assert pickle.loads(saved).t[1] == 1
    choice.connected.clear()
    monkeypatch.setenv("GRIDSHIFT_TOKEN", "gst_of_another_cluster")
    with pytest.raises(gs.RequestRefused, match="pickled without its token"):
        pickle.loads(saved).t[1].load()
    monkeypatch.setenv("GRIDSHIFT_TOKEN", TOKEN)
    assert pickle.loads(saved).t[1] == 1


def test_a_proxy_of_the_system_tunnels_and_sees_no_token(server, monkeypatch):
    heads = []

    def copy(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)

    def tunnel():
        with listener.accept()[0] as near, socket.create_connection(server.server_address) as far:
            heads.append(near.recv(1 << 16).decode())
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=copy, args=(far, near), daemon=True).start()
            copy(near, far)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=tunnel, daemon=True).start()
        monkeypatch.setenv("https_proxy", f"http://bo:pw@127.0.0.1:{listener.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "other.invalid")
        assert connect(server, url="https://cluster.invalid:8443").jobs() == []
    assert heads[0].startswith("CONNECT cluster.invalid:8443 ")
    assert base64.b64encode(b"bo:pw").decode() in heads[0]
    assert TOKEN not in heads[0]
