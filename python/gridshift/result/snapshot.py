"""One snapshot of an Icechunk repository as a Zarr store, which needs no `icechunk` package.

The engine says where each chunk lies, and the chunks are read like those of any result.
"""

from __future__ import annotations

import base64
import functools
import json
from collections.abc import Iterator, Mapping
from typing import Any

from zarr.abc.store import ByteRequest, RangeByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.core.sync import sync

from gridshift import engine
from gridshift.errors import RequestRefused, ResultReplaced
from gridshift.result.basic_store import BasicStore, as_slice
from gridshift.stores import zarr_store

Chunks = Mapping[str, Any]
"""By its key in its array, each chunk's bytes in Base64, or its file, offset and length."""
_CACHED_MANIFESTS = 16


def is_repository(location: str) -> bool:
    """Whether a result is written to `location` as an Icechunk repository."""
    return location.rstrip("/").lower().endswith(".icechunk")


def pinned(location: str, job: str | None = None) -> str | SnapshotStore:
    """`location`, or if it holds a repository the snapshot of `job`, and else its newest."""
    if is_repository(location):
        listing = engine.ask("snapshot", location, at=job)
        if listing["id"]:
            return SnapshotStore(location, listing, zarr_store(location))
    return location


class SnapshotStore(BasicStore):
    """Holds the documents in memory, and the root's with consolidated metadata."""

    def __init__(self, location: str, listing: Mapping[str, Any], files: Store) -> None:
        self.location, self.snapshot = location, listing["id"]
        self._files = files
        self._manifests: dict[str, list[Any]] = {}
        for manifest in listing["manifests"]:
            self._manifests.setdefault(manifest["array"], []).append(manifest)
        documents = dict(listing["documents"])
        if documents:
            documents[""] = self._consolidated(documents)
        self._documents = {
            f"{path}/zarr.json".lstrip("/"): text.encode() for path, text in documents.items()
        }
        super().__init__(read_only=True)

    def __str__(self) -> str:
        return f"{self.location}/@{self.snapshot}"

    def __dask_tokenize__(self) -> str:
        return str(self)

    def _consolidated(self, documents: Mapping[str, str]) -> str:
        """A snapshot sorts its nodes by name. This lists them as the last job would have."""
        planned = sync(self._files.get("__gridshift/outline/zarr.json", default_buffer_prototype()))
        listed = json.loads(planned.to_bytes() if planned else "{}").get("consolidated_metadata")
        paths = [*(listed["metadata"] if listed else ()), *documents]
        nodes = {path: json.loads(documents[path]) for path in paths if path in documents}
        root, below = nodes.pop(""), {"kind": "inline", "must_understand": False, "metadata": nodes}
        return json.dumps(root | {"consolidated_metadata": below})

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | None = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        prototype = prototype or default_buffer_prototype()
        if (place := self._documents.get(key) or self._find(key)) is None:
            return None
        if isinstance(place, str | bytes):
            inline = base64.b64decode(place) if isinstance(place, str) else place
            return prototype.buffer.from_bytes(inline[as_slice(byte_range)])
        file, offset, length = place
        part = range(offset, offset + length)[as_slice(byte_range)]
        found = await self._files.get(file, prototype, RangeByteRequest(part.start, part.stop))
        if found is None or len(found) != len(part):
            raise ResultReplaced(
                f"{self.location}/{file}, which holds {key}, was removed or cut short\n"
                "  Open the result again, and check it with `gridshift verify`."
            )
        return found

    def keys(self, prefix: str) -> Iterator[str]:
        """The documents, and the chunks of the array whose folder is `prefix`."""
        yield from self._documents
        for manifest in self._manifests.get(prefix.removesuffix("/"), ()):
            yield from (f"{manifest['array']}/{name}" for name in self._chunks(manifest))

    def _find(self, key: str) -> Any:
        array, _, numbers = key.rpartition("/c")
        if numbers.strip("/0123456789"):
            return None
        index = [int(number) for number in numbers.split("/")[1:]]
        for manifest in self._manifests.get(array, ()):
            extents = zip(index, manifest["extents"], strict=False)
            if all(extent["start"] <= at < extent["end"] for at, extent in extents):
                if (place := self._chunks(manifest).get(f"c{numbers}", False)) is None:
                    raise RequestRefused(
                        f"{key} of {self} is a virtual chunk\n  Read it with the icechunk package."
                    )
                return place or None
        return None

    def _chunks(self, manifest: Mapping[str, Any]) -> Chunks:
        listed: Chunks | None = manifest["chunks"]
        return listed or _read_manifest(self.location, self.snapshot, manifest["id"])


@functools.lru_cache(_CACHED_MANIFESTS)
def _read_manifest(location: str, snapshot: str, manifest: str) -> Chunks:
    listing = engine.ask("snapshot", location, at=snapshot, manifest=manifest)
    chunks: Chunks = listing["manifests"][0]["chunks"]
    return chunks
