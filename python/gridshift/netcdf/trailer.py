"""The last bytes of a NetCDF result, which tell what made the file, and that it is unchanged.

HDF5 records where its own data ends, and readers ignore what follows. Unlike an attribute, the
trailer is not copied into a file that is derived from the result (journal 147). The engine knows
its magic and its length too, in `formats/src/netcdf/header.rs`.
"""

from __future__ import annotations

import json
import os
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from gridshift import portable
from gridshift.netcdf.series import UNKNOWN, Origin

_MAGIC = b"gridshift result"
_TRAILER = struct.Struct("<16s24sQI")
"""The magic, `_HAS_ORIGIN`, the length of the origin's JSON before it, and a checksum up to it."""
_HAS_ORIGIN = b"gridshift origin as JSON"
"""Gridshift 0.6.0 wrote a hash in the place of this and of the length, and a plain CRC-32."""
_READ_BYTES = 1 << 20
_MAX_THREADS = 8


def append(path: Path, origin: Origin) -> None:
    """Marks the finished file at `path` as a result with this `origin`."""
    with path.open("r+b") as file:
        text = json.dumps(origin._asdict()).encode()
        length = file.seek(0, os.SEEK_END) + file.write(text)
        file.flush()
        checksum = _checksum(file, length)
        file.seek(length)
        file.write(_TRAILER.pack(_MAGIC, _HAS_ORIGIN, len(text), checksum))


def is_unchanged(path: Path) -> bool:
    """Whether Gridshift wrote `path`, and it has not changed since. Reads the whole file."""
    is_readable = path.is_file() and os.access(path, os.R_OK)
    if not is_readable or (length := path.stat().st_size - _TRAILER.size) < 0:
        return False
    with path.open("rb") as file:
        file.seek(length)
        magic, has_origin, _, checksum = _TRAILER.unpack(file.read(_TRAILER.size))
        compute = _checksum if has_origin == _HAS_ORIGIN else _plain_crc
        return bool(magic == _MAGIC and checksum == compute(file, length))


def origin_of(path: Path) -> Origin:
    """What the trailer of `path` records, or `UNKNOWN`."""
    try:
        with path.open("rb") as file:
            end = file.seek(-_TRAILER.size, os.SEEK_END)
            magic, has_origin, length, _ = _TRAILER.unpack(file.read(_TRAILER.size))
            if (magic, has_origin) != (_MAGIC, _HAS_ORIGIN):
                return UNKNOWN
            file.seek(end - length)
            fields = json.loads(file.read(length))
            return Origin(**{name: fields[name] for name in Origin._fields if name in fields})
    except (OSError, TypeError, ValueError):
        return UNKNOWN


def is_old(path: Path) -> bool:
    """Whether Gridshift 0.6.0 or an older version wrote `path`."""
    try:
        with path.open("rb") as file:
            file.seek(-_TRAILER.size, os.SEEK_END)
            magic, has_origin, _, _ = _TRAILER.unpack(file.read(_TRAILER.size))
    except OSError:
        return False
    return bool(magic == _MAGIC and has_origin != _HAS_ORIGIN)


def _checksum(file: BinaryIO, length: int) -> int:
    """The CRC-32 of the CRC-32s of the blocks in the first `length` bytes, found by threads."""

    def of_block(start: int) -> bytes:
        return zlib.crc32(_read_at(file, min(_READ_BYTES, length - start), start)).to_bytes(4)

    threads = min(portable.cores(), _MAX_THREADS) if hasattr(os, "pread") else 1
    with ThreadPoolExecutor(threads) as pool:
        return zlib.crc32(b"".join(pool.map(of_block, range(0, length, _READ_BYTES))))


def _read_at(file: BinaryIO, length: int, offset: int) -> bytes:
    """Windows has no `pread`, so there only one thread may do this."""
    if hasattr(os, "pread"):
        return os.pread(file.fileno(), length, offset)
    file.seek(offset)
    return file.read(length)


def _plain_crc(file: BinaryIO, length: int) -> int:
    checksum = file.seek(0)
    for start in range(0, length, _READ_BYTES):
        checksum = zlib.crc32(file.read(min(_READ_BYTES, length - start)), checksum)
    return checksum
