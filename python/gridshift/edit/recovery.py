"""What becomes of an interrupted edit's documents if another program has written since."""

from __future__ import annotations

import contextlib
from dataclasses import dataclass
from typing import Any

from zarr.abc.store import Store

from gridshift.edit.patch import DOCUMENTS, Patch, names_in, read_document


@dataclass(frozen=True)
class Unfinished:
    """An edit that has committed, and whose files are not all in place (journal 2331)."""

    line: str
    """Its line of `history`."""

    @classmethod
    def find(cls, store: Store) -> Unfinished | None:
        def record(key: str) -> Any:
            return (read_document(store, f"__gridshift/{key}") or {})["record"]

        # The records are absent, or are being removed. The engine reports any that are damaged.
        with contextlib.suppress(KeyError, ValueError, OSError):
            folder = f"{record('claim.json')['id']:016x}/revisions"
            names = names_in(store, f"__gridshift/{folder}")
            published = [int(name.split(".")[0]) for name in names if name.endswith(".published")]
            current = max(published, default=0)
            if (number := record(f"{folder}/{current}.next")) != current and "edit" in (
                names_in(store, f"__gridshift/{folder}/{number}")
            ):
                return cls(record(f"{folder}/{number}/update.json")["description"])
        return None


def complete_documents(patch: Patch, zarr_format: int) -> None:
    """Ends an append that was given up among its documents, and so after all of its chunks.

    Each array gets the greatest length that any has along its dimensions, and the consolidated
    metadata gets the arrays' documents.
    """
    arrays, sizes = {}, dict[str, int]()
    for name in set(names_in(patch, "")) - {*DOCUMENTS, ".zgroup", "__gridshift"}:
        key = f"{name}/zarr.json" if zarr_format == 3 else f"{name}/.zarray"
        if "shape" in (array := patch.read_document(key) or {}):
            dims = array.get("dimension_names") or ()
            if zarr_format == 2:
                dims = (patch.read_document(f"{name}/.zattrs") or {}).get("_ARRAY_DIMENSIONS", ())
            arrays[key] = dims
            for dim, size in zip(dims, array["shape"], strict=False):
                sizes[dim] = max(size, sizes.get(dim, 0))
    for key, dims in arrays.items():
        with patch.document(key) as array:
            if dims and None not in dims:
                array["shape"] = [sizes[dim] for dim in dims]
    patch.consolidate(arrays)


def consolidate_format_2(patch: Patch) -> None:
    """Brings a `.zmetadata` up to date that was made while an edit was unfinished."""
    if patch.read_document(".zmetadata"):
        arrays = set(names_in(patch, "")) - {*DOCUMENTS, ".zgroup", "__gridshift"}
        keys = [f"{name}/{key}" for name in arrays for key in (".zarray", ".zattrs")]
        patch.consolidate(key for key in [*keys, ".zattrs"] if patch.read_document(key))
