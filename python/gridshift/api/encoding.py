"""xarray's `encoding`, in the words of the command line's `--encoding` (journal 1541)."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

from gridshift.api.label_notes import earlier_places
from gridshift.api.logical_plan import Node
from gridshift.errors import RequestRefused

Encoding = Mapping[Any, Mapping[str, Any]]
"""The settings of some variables by name. For a DataTree, those of some groups by path."""

_OF_THE_SOURCE = ("source", "original_shape", "preferred_chunks", "coordinates", "grid_mapping")
"""What xarray notes of a variable that it has read. None of it says how to store values."""
_SWITCHES = ("fletcher32", "contiguous", "szip", "zstd", "bzip2", "blosc", "filters")
"""The settings that may be given only to turn them off."""
_BLOSC_SHUFFLES = {0: "noshuffle", 1: "shuffle", 2: "bitshuffle", -1: "shuffle", None: "shuffle"}
_OF_NETCDF = {"zlib", "complevel", "shuffle", "compression", "compression_opts", "chunksizes"}
_OF_ZARR = {"chunks", "shards", "compressor", "compressors", "serializer", "fill_value"}
_KEEP_ENCODING = ("select", "take", "rechunk", "relabel", "concat")
"""The operators after which a variable of xarray still has its encoding."""


def given_for(node: Node, coordinate: str | None = None) -> Mapping[str, Any] | None:
    """The encoding that the user has set for the values of `node`, or for a `coordinate` of it."""
    pending, seen = [(node, coordinate)], set()
    while pending:
        if (place := pending.pop()) in seen:
            continue
        seen.add(place)
        node, name = place
        if node.encodings and name in node.encodings:
            return node.encodings[name]
        if name is not None:
            pending += reversed(earlier_places(node, name))
        elif node.op in _KEEP_ENCODING:
            pending.append((node.inputs[0], None))
    return None


def shown(node: Node, planned: Mapping[str, Any]) -> Mapping[str, Any]:
    """The `encoding` of the values of `node`, whose result the engine has `planned` so."""
    given = given_for(node)
    if given is not None:
        return {**chunks_of_source(node), **given}
    return chunks_of_source(node) | {key: planned[key] for key in planned if key != "coordinates"}


def chunks_of_source(node: Node) -> dict[str, Any]:
    """The `chunks` in the encoding of values that were only selected or renamed."""
    while node.op in _KEEP_ENCODING:
        node = node.inputs[0]
    stored = node.opened.variables[node.fields["variables"][0]] if node.opened else {}
    return {"chunks": tuple(stored["chunks"])} if stored.get("chunks") else {}


def for_format(settings: Mapping[str, Any], is_netcdf: bool) -> dict[str, Any]:
    """A variable's own encoding, without the keys of the other format, which xarray ignores too."""
    others = _OF_ZARR if is_netcdf else _OF_NETCDF
    return {key: value for key, value in settings.items() if key not in others}


def in_plan(
    encoding: Encoding | None, is_netcdf: bool, defaults: Encoding
) -> dict[str, str] | None:
    """`encoding` as the field of a plan's `write`. `defaults` are by the variables' paths."""
    flat: dict[str, Mapping[str, Any]] = {}
    for key, own in _checked(encoding or {}).items():
        in_group = _checked(own) if str(key).startswith("/") else {"": own}
        flat |= {f"{key}/{name}".strip("/"): settings for name, settings in in_group.items()}
    flat |= {path: {**own, **flat.get(path, {})} for path, own in defaults.items() if own}
    return {name: _text(name, dict(own), is_netcdf) for name, own in flat.items()} or None


def _checked(encoding: Any) -> Encoding:
    if isinstance(encoding, Mapping) and all(isinstance(own, Mapping) for own in encoding.values()):
        return encoding
    raise RequestRefused('encoding needs a dict for each variable: {"t2m": {"dtype": "float32"}}')


def _text(name: str, given: dict[str, Any], is_netcdf: bool) -> str:
    try:
        settings = _of_values(given) | (_of_netcdf(given) if is_netcdf else _of_zarr(given))
    except (TypeError, ValueError) as error:
        raise RequestRefused(f"the encoding of {name} cannot be used: {error}") from error
    for key, value in given.items():
        if key not in _OF_THE_SOURCE and (key not in _SWITCHES or value) and value is not None:
            kind = "NetCDF" if is_netcdf else "Zarr"
            raise RequestRefused(
                f"the encoding of {name} has {key!r}, which Gridshift does not write to {kind}\n"
                "  Leave it out. docs/encoding.md lists the keys."
            )
    return ",".join(f"{key}={value}" for key, value in settings.items() if value is not None)


def _of_values(given: dict[str, Any]) -> dict[str, Any]:
    """Takes from `given` the settings that both formats have."""
    settings = {key: given.pop(key, None) for key in ("units", "calendar")}
    if (dtype := given.pop("dtype", None)) is not None and np.dtype(dtype).kind not in "bOSTU":
        settings["dtype"] = np.dtype(dtype).name
    if "_FillValue" in given:
        settings["_FillValue"] = "none"
    for key in ("scale_factor", "add_offset", "_FillValue", "missing_value"):
        if (number := given.pop(key, None)) is not None and number is not False:
            settings[key] = np.asarray(number).item()
    return settings


def _of_netcdf(given: dict[str, Any]) -> dict[str, Any]:
    # A file is deflated by default, so these need no `zlib` beside them.
    tuned = {key: given[key] for key in ("complevel", "shuffle") if given.get(key) is not None}
    if tuned and not given.keys() & {"zlib", "compression"}:
        given |= {"complevel": 1, "shuffle": True, **tuned, "zlib": tuned.get("complevel") != 0}
    level, shuffles = given.pop("complevel", 4), given.pop("shuffle", True)
    level, codec = given.pop("compression_opts", level), None
    if given.get("compression") not in (None, False, "zlib", "gzip"):
        raise ValueError("every NetCDF library reads zlib, and Gridshift writes no other codec")
    if asked := [given.pop(key) for key in ("zlib", "compression") if key in given]:
        codec = f"zlib:{level}{'' if shuffles else ':noshuffle'}" if any(asked) else "none"
    return {"codec": codec, "chunks": _lengths(given.pop("chunksizes", None))}


def _of_zarr(given: dict[str, Any]) -> dict[str, Any]:
    chunks, shards = (_lengths(given.pop(key, None)) for key in ("chunks", "shards"))
    settings = {"chunks": chunks, "shards": shards or chunks}
    for key in ("compressor", "compressors"):
        if (asked := given.pop(key, "auto")) != "auto":
            settings["codec"] = _codec(asked)
    given.pop("write_empty_chunks", None)
    if given.get("serializer") == "auto" or type(given.get("serializer")).__name__ == "BytesCodec":
        del given["serializer"]
    # An absent chunk must not read as data, so the engine chooses what it reads as.
    given.pop("fill_value", None)
    return settings


def _lengths(lengths: Any) -> str | None:
    if lengths is None or isinstance(lengths, str):  # Such as "auto".
        return None
    return "x".join(str(2**31 if length == -1 else length) for length in np.atleast_1d(lengths))


def _codec(compressors: Any) -> str:
    """The engine's name for a compressor of zarr or of numcodecs, or for a list of one."""
    if not compressors:
        return "none"
    first, *others = compressors if isinstance(compressors, list | tuple) else [compressors]
    describe = getattr(first, "get_config", None) or getattr(first, "to_dict", None)
    described = describe() if describe else dict(first)
    name, own = (
        described.get("id", described.get("name")),
        described.get("configuration", described),
    )
    name = str(name).removeprefix("numcodecs.")
    if others or name not in ("zstd", "gzip", "zlib", "blosc") or own.get("checksum"):
        raise ValueError("give one compressor of zstd, gzip, zlib or Blosc, without a checksum")
    if name == "blosc":
        shuffle = _BLOSC_SHUFFLES.get(own.get("shuffle"), own.get("shuffle"))
        return f"blosc:{own.get('cname', 'lz4')}:{own.get('clevel', 5)}:{shuffle}"
    return f"{name}:{own.get('level', 1)}{':noshuffle' if name == 'zlib' else ''}"
