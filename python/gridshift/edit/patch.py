"""The objects of a Zarr store that an edit adds or replaces."""

from __future__ import annotations

import copy
import hashlib
import json
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.core.sync import sync
from zarr.storage import LocalStore

from gridshift.result.basic_store import BasicStore

DOCUMENTS = ("zarr.json", ".zarray", ".zattrs", ".zmetadata")


class Patch(BasicStore):
    """A folder that overlays the store `base`, which is only read."""

    supports_writes = True

    def __init__(self, folder: str, base: Store) -> None:
        super().__init__()
        self._folder, self.base = LocalStore(folder), base
        self._written = set[str]()
        self._seen: dict[str, int | None] = {}
        self.taken: dict[str, str] = {}
        """The keys that get an object of the new result as it is, each with that object's key."""
        self.unread = set[str]()
        """The keys whose objects are replaced whole. They are not read, so a lost one is mended."""
        self.rewritten_arrays = set[str]()
        """The arrays in which values are replaced, and not only added."""

    def with_read_only(self, read_only: bool = False) -> Patch:
        view = copy.copy(self)
        view._read_only = read_only
        return view

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | None = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        store = self._folder if key in self._written or key in self.unread else self.base
        found = await store.get(key, prototype or default_buffer_prototype(), byte_range)
        if store is self.base and byte_range is None:
            digest = None if found is None else hashlib.sha256(found.to_bytes()).digest()
            self._seen.setdefault(key, int.from_bytes(digest[:16]) if digest else None)
        return found

    async def set(self, key: str, value: Buffer) -> None:
        await self._folder.set(key, value)
        self._written.add(key)

    def list_dir(self, prefix: str) -> AsyncIterator[str]:
        return self.base.list_dir(prefix)

    def fields(self, result: str) -> dict[str, Any]:
        """The patch as the engine takes it. `result` is the location of the new result."""
        return {
            "documents": [key for key in self._written if key.endswith(DOCUMENTS)],
            "rewritten": [
                key
                for key in (*self._written, *self.taken)
                if key.partition("/")[0] in self.rewritten_arrays and not key.endswith(DOCUMENTS)
            ],
            "merged": list(self._written - self.unread),
            "seen": self._seen,
            "folders": {
                result: self.taken,
                str(self._folder.root): {key: key for key in self._written},
            },
        }

    def read_document(self, key: str) -> dict[str, Any] | None:
        return read_document(self, key)

    @contextmanager
    def document(self, key: str) -> Iterator[dict[str, Any]]:
        """The JSON at `key`, which is written if it is changed."""
        before = json.dumps(document := self.read_document(key) or {})
        yield document
        if json.dumps(document) != before:
            text = json.dumps(document, separators=(",", ":"))
            sync(self.set(key, default_buffer_prototype().buffer.from_bytes(text.encode())))

    @contextmanager
    def root_attributes(self, zarr_format: int) -> Iterator[dict[str, Any]]:
        with self.document("zarr.json" if zarr_format == 3 else ".zattrs") as document:
            yield document.setdefault("attributes", {}) if zarr_format == 3 else document

    def has_objects(self) -> bool:
        return bool(self._written or self.taken)

    def consolidate(self, others: Iterable[str] = ()) -> None:
        """Copies the written documents and `others` into any consolidated metadata."""
        keys = sorted(
            key for key in {*self._written, *others} - {".zmetadata"} if key.endswith(DOCUMENTS)
        )
        documents = {key: self.read_document(key) for key in keys}
        with self.document("zarr.json") as root, self.document(".zmetadata") as of_version_2:
            if copies := root.get("consolidated_metadata"):
                for key, document in documents.items():
                    if path := key.rpartition("/")[0]:
                        copies["metadata"][path] = document
            elif of_version_2:
                of_version_2["metadata"].update(documents)


def read_document(store: Store, key: str) -> dict[str, Any] | None:
    found = sync(store.get(key, default_buffer_prototype()))
    return None if found is None else dict(json.loads(found.to_bytes()))


def names_in(store: Store, folder: str) -> list[str]:
    async def listed() -> list[str]:  # A bucket's listing must begin in the event loop.
        return [name async for name in store.list_dir(folder)]

    return sync(listed())
