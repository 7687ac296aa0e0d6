"""What becomes of an interrupted edit's documents if another program has written since."""

from __future__ import annotations

import contextlib
import re
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from zarr.abc.store import Store

from gridshift.edit.patch import DOCUMENTS, Patch, names_in, read_document
from gridshift.errors import RequestRefused

ONLY_VALUES = "It changes only values."
"""The second line of the description of an edit that is whole without its documents."""


def describe_append(dim: str, size: int) -> str:
    """The second line of the description of an append."""
    return f"It extends {dim} to {size} elements."


@dataclass(frozen=True)
class Unfinished:
    """An edit that has committed, and whose files are not all in place (journal 2331)."""

    description: str
    version: str
    """The version of the store that it would make."""
    documents: Collection[str]
    """The keys of the documents that it would leave."""

    @classmethod
    def find(cls, store: Store) -> Unfinished | None:
        def record(key: str) -> Any:
            return (read_document(store, f"__gridshift/{key}") or {})["record"]

        # The records are absent, or are being removed. The engine reports any that are damaged.
        with contextlib.suppress(KeyError, ValueError, OSError):
            claim = f"{record('claim.json')['id']:016x}"
            folder = f"{claim}/revisions"
            names = names_in(store, f"__gridshift/{folder}")
            published = [int(name.split(".")[0]) for name in names if name.endswith(".published")]
            current = max(published, default=0)
            if (number := record(f"{folder}/{current}.next")) != current and "edit" in (
                names_in(store, f"__gridshift/{folder}/{number}")
            ):
                update = record(f"{folder}/{number}/update.json")
                documents = {file["key"] for file in update["metadata"]}
                return cls(update["description"], f"{claim}.{number}", documents)
        return None

    @property
    def line(self) -> str:
        """Its line of `history`."""
        return self.description.partition("\n")[0]

    @property
    def changes_only_values(self) -> bool:
        return self.description.endswith(f"\n{ONLY_VALUES}")

    @property
    def append(self) -> tuple[str, int] | None:
        """For an append, its dimension and the length that it gives that."""
        found = re.search(r"\nIt extends (.*) to (\d+) elements\.$", self.description)
        return (found[1], int(found[2])) if found else None

    def leaves_an_array_short(self, store: Store) -> bool:
        """Whether it appends, and an array has been added since that it would not extend."""
        if self.append is None:
            return False
        dim, new_size = self.append
        arrays = _arrays(store, 3 if read_document(store, "zarr.json") else 2, self.documents)
        sizes = (own for _, dims, shape in arrays for own in zip(dims, shape, strict=False))
        return any(own == dim and size < new_size for own, size in sizes)


def _arrays(
    store: Store, zarr_format: int, left_out: Collection[str] = ()
) -> Iterator[tuple[str, Sequence[str], Sequence[int]]]:
    """The key of the document, the dimensions and the shape of each array of the root."""
    for name in set(names_in(store, "")) - {*DOCUMENTS, ".zgroup", "__gridshift"}:
        key = f"{name}/zarr.json" if zarr_format == 3 else f"{name}/.zarray"
        if key not in left_out and "shape" in (array := read_document(store, key) or {}):
            dims = array.get("dimension_names") or ()
            if zarr_format == 2:
                dims = (read_document(store, f"{name}/.zattrs") or {}).get("_ARRAY_DIMENSIONS", ())
            yield key, dims, array["shape"]


def consolidated_shapes(store: Store) -> dict[str, list[int]]:
    """The shape of each array of the root, as its consolidated metadata has it."""
    root = read_document(store, "zarr.json")
    holder = root.get("consolidated_metadata") if root else read_document(store, ".zmetadata")
    copies = (holder or {}).get("metadata", {}).items()
    return {key.removesuffix("/.zarray"): own["shape"] for key, own in copies if "shape" in own}


def check_no_array_is_short(store: Store) -> None:
    """Refuses a store in which another program has put back a shape from before an append."""
    listed, sizes = consolidated_shapes(store), dict[str, int]()
    found = _arrays(store, 3 if read_document(store, "zarr.json") else 2)
    arrays = {key.partition("/")[0]: (dims, list(shape)) for key, dims, shape in found if dims}
    for name, (dims, shape) in arrays.items():
        for dim, size in (*zip(dims, shape), *zip(dims, listed.get(name, ()))):  # noqa: B905
            sizes[dim] = max(size, sizes.get(dim, 0))
    for name, (dims, shape) in sorted(arrays.items()):
        if None not in dims and (whole := [sizes[dim] for dim in dims]) != shape:
            raise RequestRefused(
                f"the store's {name} has the shape {tuple(shape)}, and its other metadata calls "
                f"for {tuple(whole)}. Nothing was written.\n  If a program that opened the array "
                "before an append has since set an attribute, the values are still there: "
                f"zarr.open_array(STORE, path={name!r}).resize({tuple(whole)}) brings them back. "
                "If it was shortened on purpose, shorten the other arrays too, and consolidate."
            )


def complete_documents(patch: Patch, zarr_format: int) -> None:
    """Ends an append that was given up among its documents, and so after all of its chunks.

    Each array gets the greatest length that any has along its dimensions, and the consolidated
    metadata gets the arrays' documents.
    """
    arrays, sizes = {}, dict[str, int]()
    for key, dims, shape in _arrays(patch, zarr_format):
        arrays[key] = dims
        for dim, size in zip(dims, shape, strict=False):
            sizes[dim] = max(size, sizes.get(dim, 0))
    for key, dims in arrays.items():
        with patch.document(key) as array:
            if dims and None not in dims:
                array["shape"] = [sizes[dim] for dim in dims]
    patch.consolidate(arrays)
    if zarr_format == 2:
        consolidate_format_2(patch)


def consolidate_format_2(patch: Patch) -> None:
    """Brings a `.zmetadata` up to date that was made while an edit was unfinished."""
    if patch.read_document(".zmetadata"):
        arrays = set(names_in(patch, "")) - {*DOCUMENTS, ".zgroup", "__gridshift"}
        keys = [f"{name}/{key}" for name in arrays for key in (".zarray", ".zattrs")]
        patch.consolidate(key for key in [*keys, ".zattrs"] if patch.read_document(key))
