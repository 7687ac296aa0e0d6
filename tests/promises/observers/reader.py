"""Records what plain zarr-python reads from DEST at any moment."""

import hashlib
import json
import re
import threading
import time

import fsspec
import numpy as np
import zarr

from promises.record import Recorder

CHUNK = re.compile(r"(?P<array>(.*/)?t2m\w*)/c/(?P<place>[\d/]+)")
# Where manifests and staged files are kept. A plain Zarr reader would not know this.
SLOT = re.compile(r"__gridshift/\w+/slots/[\d.]+")
STAGED = re.compile(r"__gridshift/\w+/staging/.*")
FRAME = re.compile(r"(?!__gridshift/)(.*/)?(zarr\.json|(time|lat|lon|quantile)/c[\d.]*)")
# The reference run reads the same values from another place.
SOURCE_IN_HISTORY = re.compile(rb"(?<=gridshift run )\S+")
ABSENT = "absent"


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


class Reader:
    """Looks at one DEST, which holds the result of one request until it is wiped."""

    def __init__(self, url: str, name: str, record: Recorder):
        self._url = url
        self._name = name
        self._wiped = False
        self._record = record
        self._store, self._root = fsspec.url_to_fs(url, use_listings_cache=False)
        self._read = {}
        self._arrays: dict[str, zarr.Array] = {}
        self._seen = None
        self._lock = threading.Lock()

    def look(self, occasion="poll") -> dict | None:
        """Records what is there, unless a poll finds nothing new."""
        with self._lock:
            if self._wiped:
                return None
            began = time.time()
            seen = self._see()
            if occasion != "poll" or seen != self._seen:
                self._record("look", dest=self._name, occasion=occasion, began=began, **seen)
            self._seen = seen
            return seen

    def wipe(self):
        with self._lock:
            self._wiped = True
            while keys := self._list():
                self._store.rm([f"{self._root}/{key}" for key in keys])

    def _see(self) -> dict:
        listing = self._list()
        chunks = self._contents(listing, CHUNK, self._chunk)
        gaps = self._read_a_gap(listing)
        # List again after reading the chunks: a manifest must exist by the time that they are
        # visible.
        listing = self._list()
        slots = self._contents(listing, SLOT, self._manifest)
        return {
            "chunks": chunks,
            "gaps": gaps,
            "manifests": {slot: keys for slot, keys in slots.items() if keys},
            "frame": self._contents(listing, FRAME, self._frame),
            "staged": sorted(filter(STAGED.fullmatch, listing)),
            "files": len(listing),
        }

    def _list(self) -> dict[str, tuple]:
        """The version of each file."""
        return {
            path.removeprefix(f"{self._root}/"): (file["size"], file.get("ETag"), file.get("mtime"))
            for path, file in self._store.find(self._root, detail=True).items()
            if not path.endswith("/") and file["type"] == "file"
        }

    def _contents(self, listing: dict, pattern: re.Pattern, read) -> dict:
        keys = list(filter(pattern.fullmatch, listing))
        for key in keys:
            if (key, listing[key]) not in self._read:
                self._read[key, listing[key]] = read(key)
        return {key: self._read[key, listing[key]] for key in keys}

    def _manifest(self, key: str) -> list[str]:
        """The chunks that a slot commits. An empty slot is an abort record."""
        text = self._store.cat_file(f"{self._root}/{key}")
        return [file["key"] for file in json.loads(text)["record"]["files"]] if text else []

    def _chunk(self, key: str) -> dict:
        return {"bytes": self._bytes(key), "values": self._values(key)}

    def _bytes(self, key: str) -> str:
        return digest(self._store.cat_file(f"{self._root}/{key}"))

    def _frame(self, key: str) -> str:
        return digest(SOURCE_IN_HISTORY.sub(b"", self._store.cat_file(f"{self._root}/{key}")))

    def _read_a_gap(self, listing: dict) -> dict[str, str]:
        """Reads the first chunk of each array that has none yet."""
        gaps = {}
        for key in listing:
            array = key.removesuffix("/zarr.json")
            if array != key and CHUNK.fullmatch(f"{array}/c/0"):
                if array not in self._read:
                    first = f"{array}/c" + "/0" * self._open(array).ndim
                    self._read[array] = {} if first in listing else {first: self._values(first)}
                gaps |= self._read[array]
        return gaps

    def _open(self, array: str) -> zarr.Array:
        if array not in self._arrays:
            self._arrays[array] = zarr.open_array(f"{self._url}/{array}", mode="r", zarr_format=3)
        return self._arrays[array]

    def _values(self, key: str) -> str:
        match = CHUNK.fullmatch(key)
        try:
            array = self._open(match["array"])
            place = zip(
                map(int, match["place"].split("/")), array.shards or array.chunks, strict=True
            )
            values = array[tuple(slice(at * size, (at + 1) * size) for at, size in place)]
        except Exception as error:  # Record any error that a user's read would raise.
            return f"unreadable: {error!r}"
        blank = np.isnan(values) if values.dtype.kind == "f" else values == -1
        return ABSENT if blank.all() else digest(values.tobytes())
