"""A client of a node's wire protocol, which can send messages that the binary never would."""

import contextlib
import json
import re
import secrets
import socket
import ssl
import struct
from dataclasses import dataclass

import h2.connection
import h2.events

from support.binary import ROOT

_VERSIONS = (ROOT / "crates/runtime/src/rpc/mod.rs").read_text()
(PROTOCOL,) = map(int, re.findall(r"PROTOCOL_VERSION: u32 = (\d+)", _VERSIONS))
CALLS, FRAMES = "h2", f"gridshift-frames/{PROTOCOL}"
METHOD = f"/gridshift.v{PROTOCOL}.Node/Call"
OK, OUT_OF_RANGE, UNIMPLEMENTED, UNAUTHENTICATED = 0, 11, 12, 16

# The first byte of a message says what it is, and the second which client request.
PROBE, SUBMIT, STATUS, SHUT_DOWN = b"\x00", b"\x0d\x00", b"\x0d\x03", b"\x0d\x04"
ATTACH = b"\x0d\x0a"
PENDING, ACCEPTED, DONE = b"\x01\x00", b"\x01\x01", b"\x01\x04"
MEAN = {"name": "mean"}


def connect(address: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    link = socket.create_connection((host, int(port)), timeout=120)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def connect_tls(address: str, protocol=CALLS, identity=None) -> ssl.SSLSocket:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([protocol])
    if identity:
        context.load_cert_chain(identity)
    return context.wrap_socket(connect(address))


def is_hung_up(link: socket.socket) -> bool:
    """Reads until the node closes the connection, or until the socket's own timeout."""
    try:
        while link.recv(1 << 16):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


@dataclass
class Answer:
    status: int | None  # The gRPC status. None if the node closed the connection or reset the call.
    message: bytes = b""


class Channel(contextlib.AbstractContextManager):
    """One gRPC connection."""

    def __init__(self, address: str, token=None, identity=None, method=METHOD):
        self.link, self.http = connect_tls(address, identity=identity), h2.connection.H2Connection()
        self.headers = [(":method", "POST"), (":scheme", "https"), (":authority", "gridshift")]
        self.headers += [(":path", method), ("content-type", "application/grpc")]
        self.headers += [("authorization", f"Bearer {token}")] if token else []
        self.http.initiate_connection()

    def begin(self, length=0) -> int:
        """Opens a call, announces its message's `length`, and sends nothing of that message."""
        stream = self.http.get_next_available_stream_id()
        self.http.send_headers(stream, [*self.headers, ("gridshift-length", str(length))])
        self.link.sendall(self.http.data_to_send())
        return stream

    def call(self, message: bytes, claimed_bytes=None) -> Answer:
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            return self.finish(self.begin(claimed_bytes or len(message)), message, claimed_bytes)
        return Answer(None)

    def finish(self, stream: int, message: bytes, claimed_bytes=None) -> Answer:
        """Sends the message of a call that was begun, and waits for its answer."""
        unsent, body = struct.pack(">BI", 0, claimed_bytes or len(message)) + message, b""
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            while True:
                while size := min(len(unsent), 16384, self.http.local_flow_control_window(stream)):
                    self.http.send_data(stream, unsent[:size], end_stream=size == len(unsent))
                    unsent = unsent[size:]
                self.link.sendall(self.http.data_to_send())
                if not (data := self.link.recv(1 << 16)):
                    break
                for event in self.http.receive_data(data):
                    if getattr(event, "stream_id", None) != stream:
                        continue
                    if isinstance(event, h2.events.StreamReset):
                        return Answer(None)
                    if isinstance(event, h2.events.DataReceived):
                        body += event.data
                        self.http.acknowledge_received_data(event.flow_controlled_length, stream)
                    if status := dict(getattr(event, "headers", ())).get(b"grpc-status"):
                        return Answer(int(status), body[5:])
        return Answer(None)

    def submit(self, message: bytes) -> bytes:
        """The node's answer to a submission, or nothing if it gives none."""
        while (reply := self.call(message).message) == PENDING:
            pass
        return reply

    def __exit__(self, *_):
        self.link.close()


def number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def text(value) -> bytes:
    encoded = str(value).encode()
    return number(len(encoded)) + encoded


def quantile(*levels: float) -> dict:
    return {"name": "quantile", "parameters": {"q": levels}}


def logical_plan(chunks, reduce) -> str:
    """A plan over all variables, as JSON, which is how a submission carries it."""
    operators = [{"op": "scan"}]
    if chunks:
        operators.append({"op": "rechunk", "input": 0, "chunks": dict(chunks)})
    if reduce:
        operators.append({"op": "aggregate", "inputs": [len(operators) - 1], "functions": reduce})
    operators.append({"op": "write", "outputs": [{"input": len(operators) - 1}]})
    return json.dumps({"version": 3, "operators": operators})


def submission(
    source, dest, *, job=None, chunks=(), reduce=(MEAN,), user=None, shown=None
) -> bytes:
    """By default, asks for the mean of all variables. `chunks` are pairs of a name and a length.

    `shown` is an account's id and the pass of a result.
    """
    request = text(logical_plan(chunks, reduce))
    owner = b"\1" + text(user) if user else b"\0"
    places = text(job or secrets.token_hex(8)) + text(source) + text(dest)
    resuming_without_loss = bytes(2)
    flags = bytes(5)
    account = b"\1" + number(shown[0]) + number(1) + number(shown[1]) if shown else b""
    # Trailing zeros are ignored, so this outlasts a new option that is off by default.
    return SUBMIT + places + request + resuming_without_loss + owner + flags + account + bytes(3)
