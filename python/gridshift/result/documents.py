"""The metadata of a result, in the terms of Zarr format 3 whichever format it has."""

from __future__ import annotations

import itertools
import json
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import sync
from zarr.storage import StorePath

Nodes = dict[str, dict[str, Any]]
"""The document of each array and group, by path. The root's path is empty."""

_OF_ARRAYS = ("zarr.json", ".zarray")
_DOCUMENTS = (*_OF_ARRAYS, ".zgroup", ".zattrs")


def read(path: StorePath) -> bytes | None:
    """The object at `path`, if there is one."""
    found = sync(path.get(default_buffer_prototype()))
    return None if found is None else found.to_bytes()


def nodes_of(root: StorePath, withheld: Callable[[], dict[str, str]]) -> tuple[Nodes, set[str]]:
    """The nodes of the result at `root`, and the paths of those that are still withheld.

    `withheld` gives the documents that wait for their chunks, or have done so, by key.
    """
    if nodes := _consolidated(lambda key: read(root / key)):
        return nodes, set()
    waiting = withheld()
    if not (nodes := _consolidated(waiting.get)):
        listed = _listed(root)
        absent = {key: json.loads(text) for key, text in waiting.items() if key not in listed}
        nodes, waiting = _nodes(listed | absent), waiting if absent else {}
    return nodes, {key.rpartition("/")[0] for key in waiting if key.endswith(_OF_ARRAYS)}


def file_lengths(array: Mapping[str, Any]) -> list[list[int]]:
    """Along each axis of `array`, the length of each file. The last may reach beyond it."""
    grid = array["chunk_grid"]["configuration"]
    edges = grid["chunk_shape"] if "chunk_shape" in grid else grid["chunk_shapes"]
    return [
        [edge] * -(-size // edge) if isinstance(edge, int) else edge
        for size, edge in zip(array["shape"], edges, strict=True)
    ]


def chunk_keys(array: Mapping[str, Any]) -> Iterator[str]:
    """The key of each file of an `array` of format 3, within its folder."""
    separator = array["chunk_key_encoding"].get("configuration", {}).get("separator", "/")
    for index in itertools.product(*(range(len(lengths)) for lengths in file_lengths(array))):
        yield separator.join(["c", *map(str, index)])


def _consolidated(text_of: Callable[[str], bytes | str | None]) -> Nodes:
    root = json.loads(text_of("zarr.json") or "{}")
    if copies := root.get("consolidated_metadata"):
        return {"": root, **copies["metadata"]}
    return _nodes(json.loads(text_of(".zmetadata") or "{}").get("metadata", {}))


async def _names_in(folder: StorePath) -> list[str]:
    return sorted([name async for name in folder.store.list_dir(folder.path)])


def _listed(root: StorePath, folder: str = "") -> dict[str, Any]:
    """The documents in `folder` and below, by key, without the empty groups that stand in."""
    names = sync(_names_in(root / folder))
    keys = [folder + name for name in names if name in _DOCUMENTS]
    found = {key: json.loads(read(root / key) or "{}") for key in keys}
    own = found.get(f"{folder}zarr.json", {})
    if own.get("node_type") == "group" and not own.get("attributes"):
        del found[f"{folder}zarr.json"]
    if "shape" not in own and ".zarray" not in names and folder.count("/") < 2:
        for name in names:
            if name not in (*_DOCUMENTS, ".zmetadata", "__gridshift"):
                found |= _listed(root, f"{folder}{name}/")
    return found


def _nodes(documents: dict[str, Any]) -> Nodes:
    nodes = {}
    for key, document in documents.items():
        path, _, name = key.rpartition("/")
        attributes = dict(documents.get(key.removesuffix(name) + ".zattrs", {}))
        # After `zarr migrate v3` only the `.zarray` says which dimensions and mask an array has.
        if name == "zarr.json" and f"{key.removesuffix(name)}.zarray" not in documents:
            nodes[path] = document
        elif name == ".zgroup":
            nodes[path] = {"node_type": "group", "attributes": attributes}
        elif name == ".zarray":
            nodes[path] = _array_of_format_2(document, attributes)
    return nodes


def _array_of_format_2(zarray: dict[str, Any], attributes: dict[str, Any]) -> dict[str, Any]:
    if (fill := zarray["fill_value"]) not in (None, "NaN"):
        attributes["_FillValue"] = float(fill) if isinstance(fill, str) else fill
    return {
        "node_type": "array",
        "shape": zarray["shape"],
        "chunk_grid": {"configuration": {"chunk_shape": zarray["chunks"]}},
        "chunk_key_encoding": {"configuration": {"separator": zarray["dimension_separator"]}},
        "dimension_names": attributes.pop("_ARRAY_DIMENSIONS"),
        "attributes": attributes,
        "zarray": zarray,
    }
