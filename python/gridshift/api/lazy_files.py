"""Where the values of a lazy xarray object really lie (journals 230, 620 and 680)."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
from collections.abc import Collection, Iterable, Iterator
from typing import Any, TypeAlias

import xarray as xr
import zarr
from zarr.storage import FsspecStore, LocalStore, ObjectStore, StorePath

from gridshift import engine, stores
from gridshift.result.store import claim_of

LazyFile: TypeAlias = str | StorePath
"""The name of a file, or a Zarr array."""

_WEB = ("http://", "https://")
_SCHEMES = {"S3Store": "s3", "GCSStore": "gs", "AzureStore": "az"}


def files_behind(array: Any) -> Iterator[LazyFile]:
    """Looks through xarray's lazy wrappers and Dask's graph, whatever they compute."""
    while type(array).__module__.startswith("xarray.") and hasattr(array, "array"):
        array = array.array
    if hasattr(array, "__dask_graph__"):
        for name, layer in array.__dask_graph__().layers.items():
            if name.startswith("original-"):
                yield from files_behind(layer[name])
    elif isinstance(array, xr.backends.BackendArray):
        with contextlib.suppress(AttributeError):  # It is another backend's.
            if hasattr(array, "datastore"):
                store = array.datastore
                yield str(getattr(store, "_filename", None) or store.ds.encoding.get("source"))
                opened = getattr(store._manager, "_args", ())
                yield from (str(file.name) for file in opened if hasattr(file, "fileno"))
            else:
                backend: Any = array
                yield getattr(backend, "stored_at", None) or backend.get_array().store_path


def place_holding(files: Iterable[LazyFile], places: Collection[str]) -> str | None:
    """One of `places` that holds something of `files`, by any link, reference or web address."""
    by_real = {_real(place): place for place in places}
    on_web: set[str] = set()
    for file in files:
        addresses = list(_addresses(file))
        urls = {url.partition("?")[0] for url in addresses if url.startswith(_WEB)}
        if urls and isinstance(file, StorePath) and (place := _place_served_as(file, places)):
            return place
        on_web |= urls
        for real in map(_real, addresses):
            while real:
                if real in by_real:
                    return by_real[real]
                real = real.rpartition("/")[0]
    if not on_web:
        return None
    index = engine.call("find-input", *places, plan=json.dumps(sorted(on_web)))["index"]
    return None if index is None else list(places)[index]


def _place_served_as(array: StorePath, places: Collection[str]) -> str | None:
    """The one of `places` whose claim a web server shows beside `array`.

    The engine looks further, but lacks any password that only the store of `array` was given.
    """
    with contextlib.suppress(Exception):  # Each library has its own errors for a hidden file.
        if claim := claim_of(StorePath(array.store)):
            for place in places:
                if claim == claim_of(StorePath(stores.zarr_store(place))):
                    return place
    return None


def _real(address: str) -> str:
    """The one spelling of a path or a URL."""
    address = address.removeprefix("file://")
    if "://" not in address:
        return os.path.realpath(address)
    return "/".join([stores.bucket_of(address), *address.split("/")[3:]]).rstrip("/")


def _addresses(file: LazyFile) -> Iterator[str]:
    if isinstance(file, str):
        yield file
    elif isinstance(store := file.store, LocalStore):
        yield from _with_links(str(store.root / file.path))
    elif isinstance(store, ObjectStore):
        bucket: Any = store.store
        if scheme := _SCHEMES.get(type(bucket).__name__):
            name = bucket.config.get("bucket") or bucket.config.get("container_name")
            yield "/".join(filter(None, [f"{scheme}://{name}", bucket.prefix, file.path]))
        elif url := getattr(bucket, "url", None):
            yield from _chunks(file, f"{url.rstrip('/')}/{file.path}")
    elif isinstance(store, FsspecStore):
        system = getattr(store.fs, "sync_fs", store.fs)
        path = f"{store.path.rstrip('/')}/{file.path}"
        if system.protocol == "reference":
            yield from _targets(system, path.strip("/"))
        elif path.startswith(_WEB):
            yield from _chunks(file, path)
        else:
            yield from _with_links(system.unstrip_protocol(path).removeprefix("file://"))


def _chunks(array: StorePath, url: str) -> Iterator[str]:
    """The address of each chunk of the `array` at `url`. A link may take the place of any."""
    yield f"{url.rstrip('/')}/zarr.json"
    with contextlib.suppress(Exception):  # Each library has its own errors.
        stored = zarr.open_array(array, mode="r")
        steps = zip(stored.shape, stored.shards or stored.chunks, strict=True)
        for index in itertools.product(*(range(-(-length // step)) for length, step in steps)):
            yield f"{url.rstrip('/')}/{stored.metadata.encode_chunk_key(index)}"


def _with_links(folder: str) -> Iterator[str]:
    """`folder`, and the links in it if it is a local one."""
    yield folder
    for parent, folders, files in os.walk(folder):
        yield from filter(os.path.islink, (f"{parent}/{name}" for name in folders + files))


def _targets(system: Any, array: str) -> set[str]:
    """The files to which the references of `array` point."""
    references = system.references
    found = (references.get(key) for key in references if key.startswith(f"{array}/"))
    return {own[0] for own in found if isinstance(own, list | tuple) and isinstance(own[0], str)}
