"""The last bytes of a NetCDF result, which tell that the file is still as Gridshift wrote it.

HDF5 records where its own data ends, and readers ignore what follows. Unlike an attribute, the
trailer is not copied into a file that is derived from the result (journal 147).
"""

from __future__ import annotations

import json
import os
import struct
import zlib
from pathlib import Path
from typing import BinaryIO, NamedTuple

_MAGIC = b"gridshift result"
HASH_BYTES = 16
_TRAILER = struct.Struct(f"<16s{HASH_BYTES}s{HASH_BYTES}sI")
"""The magic, two hashes of the `Request`, and the CRC-32 of all bytes before the trailer."""
_METHOD_MAGIC = b"gridshift method"
_METHOD = struct.Struct("<16sQ")
"""Another magic, and the length of the `Method` before it, as JSON. Files of 0.5.0 have neither."""
_MAX_METHOD_BYTES = 16 << 20
_READ_BYTES = 1 << 20


class Method(NamedTuple):
    """What a request computes, from any source and for any times."""

    readings: list[str]
    """A hash if its baselines are meant to stay, and one if they move with the period."""
    numbers: list[int]
    """What its functions are given, and may be meant to move with the period."""
    calendar: list[int]
    """The year, month and day of its first date, and the days of that month, February and year."""
    model: dict[str, str]
    """The attributes that name a model and its run."""
    scans: list[tuple[str, list[str]]]
    """Each source that it reads, with the variables."""
    period: str
    """The year, or the month, in which this file begins."""


class Request(NamedTuple):
    """The beginnings of SHA-256 hashes. Gridshift 0.5.0 wrote all of the first one."""

    whole: bytes
    recipe: bytes
    """Of the request without its choice of periods."""
    method: Method | None


def append(path: Path, request: Request) -> None:
    """Marks the finished file at `path` as the result of `request`."""
    with path.open("r+b") as file:
        method = json.dumps(request.method).encode()
        method += _METHOD.pack(_METHOD_MAGIC, len(method))
        length = file.seek(0, os.SEEK_END) + file.write(method)
        file.write(_TRAILER.pack(_MAGIC, request.whole, request.recipe, _checksum(file, length)))


def request_of(path: Path) -> Request | None:
    """None unless `path` is a file that `append` has marked, and that has not changed since."""
    return _read(path, is_checked=True)


def recorded_request(path: Path) -> Request | None:
    """Like `request_of`, but reads only the trailer, and so does not notice a change."""
    return _read(path, is_checked=False)


def _read(path: Path, is_checked: bool) -> Request | None:
    try:
        if not path.is_file() or (length := path.stat().st_size - _TRAILER.size) < _METHOD.size:
            return None
        with path.open("rb") as file:
            file.seek(length - _METHOD.size)
            method_magic, method_bytes = _METHOD.unpack(file.read(_METHOD.size))
            magic, whole, recipe, checksum = _TRAILER.unpack(file.read(_TRAILER.size))
            is_own = magic == _MAGIC and (not is_checked or checksum == _checksum(file, length))
            method = None
            if is_own and method_magic == _METHOD_MAGIC and method_bytes <= _MAX_METHOD_BYTES:
                file.seek(length - _METHOD.size - method_bytes)
                fields = json.loads(file.read(method_bytes))
                method = Method(*fields) if fields else None
            return Request(whole, recipe, method) if is_own else None
    except (OSError, TypeError, ValueError, struct.error):
        return None


def _checksum(file: BinaryIO, length: int) -> int:
    """The CRC-32 of the first `length` bytes, after which it leaves the file's position."""
    checksum = file.seek(0)
    for start in range(0, length, _READ_BYTES):
        checksum = zlib.crc32(file.read(min(_READ_BYTES, length - start)), checksum)
    return checksum
