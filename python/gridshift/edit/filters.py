"""Whether the codecs of an array give back the numbers that were written through them."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

_LOSSLESS = {
    *("bytes", "transpose", "sharding_indexed", "vlen-utf8", "vlen-bytes", "shuffle"),
    *("blosc", "bz2", "gzip", "lz4", "lzma", "zlib", "zstd"),
    *("adler32", "crc32", "crc32c", "fletcher32"),
}
_ROUNDINGS = 16
"""How many units in the last place a codec's own arithmetic may cost."""


def lossy_codecs(document: Mapping[str, Any]) -> list[Mapping[str, Any]]:
    """The settings of each codec in the `document` of an array that may change a number."""
    return [settings for name, settings in _codecs(document) if name not in _LOSSLESS]


def _codecs(document: Mapping[str, Any]) -> Iterator[tuple[str, Mapping[str, Any]]]:
    for codec in filter(None, [*(document.get("filters") or ()), document.get("compressor")]):
        yield codec["id"], codec
    for codec in document.get("codecs", ()):
        settings = codec.get("configuration", {})
        yield codec["name"].removeprefix("numcodecs."), settings
        if codec["name"] == "sharding_indexed":
            yield from _codecs(settings)


def are_kept(written: np.ndarray, read: np.ndarray, codecs: list[Mapping[str, Any]]) -> np.ndarray:
    """Where `read` is what was `written`, but for the rounding that the `codecs` declare."""
    if written.dtype.kind not in "iuf":
        return np.asarray(written == read)
    is_float = written.dtype.kind == "f"
    precision = float(np.finfo(written.dtype).eps) * _ROUNDINGS if is_float else 0.0
    relative, absolute = precision, 0.0
    for settings in codecs:
        narrowed = np.dtype(settings.get("astype") or settings.get("encode_dtype") or written.dtype)
        relative += float(np.finfo(narrowed).eps) if is_float and narrowed.kind == "f" else 0
        relative += 2.0 ** -settings.get("keepbits", np.inf)
        absolute += 10.0 ** -settings.get("digits", np.inf) + max(settings.get("tolerance", 0), 0)
        absolute += 1 / abs(settings.get("scale", np.inf))
        absolute += precision * abs(settings.get("offset", 0))
    return np.asarray(np.isclose(read, written, relative, absolute, equal_nan=True))
