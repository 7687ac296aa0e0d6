"""A result in either layout, presented to xarray as one group of lazy, undecoded variables."""

from __future__ import annotations

import base64
import contextlib
import importlib.util
import itertools
import json
import math
import re
import struct
import time
import uuid
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr
import zarr
from xarray.backends import AbstractDataStore, BackendArray
from xarray.core import indexing
from zarr.abc.store import Store
from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import collect_aiterator
from zarr.storage import MemoryStore, StorePath

from gridshift import engine
from gridshift.errors import DestinationInUse, IncompleteResult, ResultReplaced, StoreFailed
from gridshift.result.basic_store import BasicStore
from gridshift.result.concat import ConcatArray, ConcatPart, Presence, Readable
from gridshift.result.dates import CFTIME_FILL, CftimeDates
from gridshift.result.documents import file_lengths, nodes_of
from gridshift.result.documents import read as _read
from gridshift.result.gaps import WithGaps, attrs_with_gaps
from gridshift.result.revisions import Revisions
from gridshift.result.snapshot import pinned
from gridshift.stores import remote_of, zarr_store

STORED_ARRAYS = "gridshift_stored_arrays"
"""The key in an undecoded variable's encoding of the path and the document of each of its arrays.
They are under the name of its Dask array, so a variable with other values does not find them."""
_SPLIT = "split_into_groups"
"""The root's attribute that names the dimensions along which its groups join."""
DATE_KEYS = (CFTIME_FILL, "units", "calendar")
"""The attributes that say how such dates are stored."""
_CLAIM = "__gridshift/claim.json"
"""The record that tells a result from any other that has been at its location."""
_OPENING_RETRY_S = 15
Stored = str | Store | Mapping[str, bytes]
"""A result's location, its store, or its objects by their keys."""
_UNCHECKED: ContextVar[list[_Claim] | None] = ContextVar("unchecked_claims", default=None)
"""Inside `_checking_once`, the claims under which something has been read."""


def ask_about_source(query: str, source: str, **options: Any) -> dict[str, Any]:
    """As `engine.ask`. If an interrupted edit keeps a source from being read, it is finished."""
    try:
        return engine.ask(query, source, **options)
    except DestinationInUse as refusal:
        from gridshift.edit.target import finish_edit_behind

        if engine.of(source).is_remote or not finish_edit_behind(refusal):
            raise
    return engine.ask(query, source, **options)


def planned_objects(source: str, plan: str) -> tuple[dict[str, bytes], list[dict[str, str]]]:
    """The metadata and coordinates that `plan` would write, and each output's label digests."""
    schema = ask_about_source("schema", source, plan=plan)
    objects = {key: base64.b64decode(text) for key, text in schema["objects"].items()}
    return objects, schema["label_digests"]


def claim_of(root: StorePath) -> bytes | None:
    """The claim of the result at `root`, if there is one. An empty object is a placeholder."""
    return _read(root / _CLAIM) or None


def claim_at(location: str) -> bytes | None:
    """Like `claim_of`, for a location that may not exist."""
    try:
        return claim_of(StorePath(zarr_store(location)))
    except FileNotFoundError:
        return None


def opened_for(job: str, location: str, opening: Callable[[Stored], Any]) -> Any:
    """What `opening` makes of `location`, if that still holds the result that `job` committed.

    obstore does not ask again for an answer that is cut short, and soon gives up on errors.
    """
    if remote := remote_of(location):  # The cluster checks the claim, and calls are repeated.
        return opening(remote.pinned(location, job))
    import obstore.exceptions

    deadline = time.monotonic() + _OPENING_RETRY_S
    while True:
        try:
            return _opened_once_for(job, location, opening)
        except obstore.exceptions.BaseError as error:
            if time.monotonic() > deadline:
                raise StoreFailed(
                    f"job {job} has written all of {location}, which could not be opened "
                    f"afterwards ({str(error).splitlines()[0]})\n"
                    "  gridshift.open reads it once the store is back."
                ) from error
            time.sleep(1)


def _opened_once_for(job: str, location: str, opening: Callable[[Stored], Any]) -> Any:
    stored = None
    try:
        with _checking_once():
            return opening(stored := pinned(location, job))
    finally:
        # A result that is gone never comes back, so one look afterwards is enough.
        claim = _Claim(StorePath(zarr_store(location)), claim_at(location))
        if not claim.holds_result_of(job, replaces_files=isinstance(stored, str)):
            raise ResultReplaced(
                f"{location} was overwritten, updated or removed after job {job} had written it\n"
                "  gridshift.open reads what is there now."
            )


@contextlib.contextmanager
def _checking_once() -> Iterator[None]:
    """Checks claims at the end, and not after each read. xarray makes many reads as it opens."""
    claims: list[_Claim] = []
    token = _UNCHECKED.set(claims)
    try:
        yield
    finally:
        _UNCHECKED.reset(token)
        for claim in claims:
            claim.check()


def default_chunks() -> dict[str, Any] | None:
    """The `chunks` of `xarray.open_dataset` that give Dask arrays, if Dask is installed."""
    return {} if importlib.util.find_spec("dask") else None


class StoredResult(AbstractDataStore):
    """Reads the consolidated metadata, and nothing else until it is asked.

    With `presence`, each variable that the job writes has a boolean `NAME_present` beside it.
    With `decode_times`, the dates that xarray could not decode are decoded here.
    """

    def __init__(self, attrs: dict[str, Any], presence: bool, decode_times: bool) -> None:
        self._presence, self._decode_times = presence, decode_times
        self._is_only_planned = False
        self._attrs = attrs
        self._split = self._attrs.pop(_SPLIT, "").split()
        self._arrays: dict[str, list[_Array]] = defaultdict(list)

    @classmethod
    def groups(
        cls, location: Stored, presence: bool = False, decode_times: bool = True
    ) -> dict[str, StoredResult]:
        """The root, whose name is empty, and each named group. Periods belong to the root."""
        root = StorePath(store_of(location))
        claim = _Claim(root, claim_of(root))
        if claim.is_deleted():
            raise ResultReplaced(f"{location} is being deleted")
        claim = claim.at_its_revision()
        nodes, withheld = nodes_of(root, claim.withheld)
        if "" not in nodes:
            raise IncompleteResult(f"{location} holds no result yet")
        groups = {"": cls(nodes[""]["attributes"], presence, decode_times)}
        for path, node in nodes.items():
            if node["node_type"] == "array":
                group, _, name = path.rpartition("/")
                group = "" if groups[""]._split else group
                if group not in groups:
                    groups[group] = cls(nodes[group]["attributes"], presence, decode_times)
                is_withheld = path in withheld
                groups[group]._arrays[name].append(_Array(root / path, node, claim, is_withheld))
        for own in groups.values():
            own._is_only_planned = isinstance(location, Mapping)
        return groups

    def __dask_tokenize__(self) -> str:
        """Dask must never take the chunks of a result for those of one that it has replaced."""
        return uuid.uuid4().hex

    def undecoded(self, max_block_bytes: int | None) -> xr.Dataset:
        """The result as it is stored, with the job's values in Dask arrays.

        A block is a file. A shard is cut down to `max_block_bytes`, which a chunk cannot be.
        """
        written = {name: own[0] for name, own in self._arrays.items() if own[0].is_written_by_job()}
        dataset = xr.open_dataset(
            self,
            engine=xr.backends.StoreBackendEntrypoint,
            mask_and_scale=False,
            decode_times=False,
            decode_timedelta=False,
            cache=False,
        )
        for name, array in written.items():
            variable = dataset[name].variable
            blocks = dict(variable.encoding["preferred_chunks"])
            if max_block_bytes and array.metadata["codecs"][0]["name"] == "sharding_indexed":
                blocks = _halved(blocks, max_block_bytes // variable.dtype.itemsize)
            dataset[name] = variable.chunk(blocks, name=f"{name}-{uuid.uuid4().hex}")
            parts = _GroupedArray(self._arrays[name], self._split).parts
            arrays = [(part.path.path, part.metadata) for part in parts]
            dataset[name].encoding[STORED_ARRAYS] = {dataset[name].data.name: arrays}
        return dataset

    def get_attrs(self) -> dict[str, Any]:
        return self._attrs

    def get_variables(self) -> dict[str, xr.Variable]:
        joined = {name: _GroupedArray(parts, self._split) for name, parts in self._arrays.items()}
        written = {name: it for name, it in joined.items() if it.parts[0].is_written_by_job()}
        # Coordinates are stored whole, but Dask wants them cut as the variables are.
        chunk_lengths = {
            dim: lengths
            for array in written.values()
            for dim, lengths in array.chunk_lengths().items()
        }
        variables = {}
        for name, it in joined.items():
            dims, attrs = it.parts[0].dims, it.parts[0].attrs()
            is_decoded = self._decode_times and CFTIME_FILL in attrs
            values: Any = it.lazily(_Array.dates if is_decoded else _Array.values)
            if self._is_only_planned and name in written and " since " in str(attrs.get("units")):
                # xarray decodes some dates as it opens them, and a fill value may be none.
                values = (
                    values if is_decoded else np.broadcast_to(values.dtype.type(), values.shape)
                )
            chunks = {"preferred_chunks": it.chunk_lengths() if name in written else chunk_lengths}
            # Without their type in the encoding, xarray would load strings to make objects of them.
            encoding = {**chunks, "dtype": values.dtype}
            if is_decoded:
                attrs = {key: value for key, value in attrs.items() if key not in DATE_KEYS}
            variables[name] = xr.Variable(dims, values, attrs, encoding)
            if self._presence and name in written:
                present = it.lazily(_Array.presence)
                variables[f"{name}_present"] = xr.Variable(dims, present, None, chunks)
        return variables


def _halved(blocks: dict[str, tuple[int, ...]], max_elements: int) -> dict[str, tuple[int, ...]]:
    """The lengths of `blocks` along each dimension, halved until a block has `max_elements`."""
    while math.prod(map(max, blocks.values())) > max(max_elements, 1):
        longest = max(blocks, key=lambda dim: max(blocks[dim]))
        halves = (half for length in blocks[longest] for half in (-(-length // 2), length // 2))
        blocks = blocks | {longest: tuple(filter(None, halves))}
    return blocks


def _content(record: bytes) -> Any:
    return json.loads(record)["record"]


@dataclass(frozen=True)
class _Claim:
    """The claim that a result had when it was opened."""

    root: StorePath
    record: bytes | None
    revisions: Revisions | None = None

    def at_its_revision(self) -> _Claim:
        """A claim whose `check` also notices an update. Raises if one is being published."""
        if self.record is None:
            return self
        return _Claim(self.root, self.record, Revisions(self.root, _content(self.record)["id"]))

    def withheld(self) -> dict[str, str]:
        """The documents that wait for their chunks, by key (journal 660)."""
        if isinstance(self.root.store, BasicStore) and self.root.store.withheld is not None:
            return self.root.store.withheld
        if self.revisions and self.revisions.current:
            return {}
        return {own["key"]: own["text"] for own in self._own_record("withheld.json") or ()}

    def is_deleted(self) -> bool:
        """Whether the claim is a tombstone, which stays the same while the chunks go."""
        if self.record is None:
            return False
        return self.record.endswith(b"\0") or bool(_content(self.record).get("is_deleted"))

    def holds_result_of(self, job: str, replaces_files: bool) -> bool:
        """Whether `job` began this result or resumed it, and what it wrote is still there.

        A later revision `replaces_files`, except in a repository, which keeps each job's snapshot.
        """
        jobs = (self._own_record(f"generations/{number}") for number in itertools.count())
        taken = list(itertools.takewhile(lambda own: own is not None, jobs))
        if self.is_deleted() or int(job, 16) not in taken:
            return False
        # The revision that a job begins has the number after its generation.
        later = range(taken.index(int(job, 16)) + 2, len(taken) + 1)
        records = (self._stored(f"revisions/{number}.published") for number in later)
        return not (replaces_files and any(record is not None for record in records))

    def _own_record(self, name: str) -> Any:
        stored = self._stored(name)
        return _content(stored) if stored else None

    def _stored(self, name: str) -> bytes | None:
        if not self.record:
            return None
        return _read(self.root / f"__gridshift/{_content(self.record)['id']:016x}/{name}")

    def check(self) -> None:
        """Raises if chunks that have just been read may belong to other metadata, or be absent."""
        if (unchecked := _UNCHECKED.get()) is not None:
            if not any(claim is self for claim in unchecked):
                unchecked.append(self)
            return
        if claim_of(self.root) != self.record:
            raise ResultReplaced(
                f"{self.root} was overwritten or removed after it was opened\n  Open it again."
            )
        if self.revisions:
            self.revisions.check()


def is_written_by_job(array: Mapping[str, Any]) -> bool:
    """Coordinates are written with the metadata, and only they have keys like `c.0`."""
    # In a repository they have Zarr's default keys, and name no separator.
    return bool(array["chunk_key_encoding"].get("configuration") == {"separator": "/"})


def attrs_of(array: Mapping[str, Any]) -> dict[str, Any]:
    """The attributes in the metadata of an `array`, as xarray's decoders take them."""
    attrs = dict(array.get("attributes", {}))
    if "_FillValue" in attrs and str(array.get("data_type")).startswith("float"):
        (attrs["_FillValue"],) = struct.unpack("<d", base64.b64decode(attrs["_FillValue"]))
    return attrs


def store_of(location: Stored) -> Store:
    """The store at a location, or one that holds some objects."""
    if not isinstance(location, Mapping):
        return zarr_store(location) if isinstance(location, str) else location
    buffer = default_buffer_prototype().buffer
    return MemoryStore({key: buffer.from_bytes(data) for key, data in location.items()})


class _GroupedArray:
    """The arrays of one name in all groups."""

    def __init__(self, parts: list[_Array], split: list[str]) -> None:
        self._axis = next((axis for axis, dim in enumerate(parts[0].dims) if dim in split), None)
        # What does not run along a split dimension is the same in every group.
        self.parts = parts[:1] if self._axis is None else sorted(parts, key=_Array.period)

    def lazily(self, read: Callable[[_Array], Readable]) -> indexing.LazilyIndexedArray:
        arrays, axis = [read(part) for part in self.parts], self._axis
        if axis is not None:
            arrays = [
                ConcatArray([ConcatPart(array, range(array.shape[axis])) for array in arrays], axis)
            ]
        return indexing.LazilyIndexedArray(_LazyBackendArray(arrays[0], self.parts[0].claim))

    def chunk_lengths(self) -> dict[str, tuple[int, ...]]:
        """One Dask chunk for each file, for those who pass `chunks={}`."""
        chunk_lengths: dict[str, list[int]] = defaultdict(list)
        for axis, dim in enumerate(self.parts[0].dims):
            for part in self.parts if axis == self._axis else self.parts[:1]:
                whole = part.file_lengths()[axis][:-1]
                chunk_lengths[dim] += [*whole, part.metadata["shape"][axis] - sum(whole)]
        return {dim: tuple(lengths) for dim, lengths in chunk_lengths.items()}


@dataclass(frozen=True)
class _Array:
    """One Zarr array of the result."""

    path: StorePath
    metadata: dict[str, Any]
    claim: _Claim
    is_withheld: bool
    """Whether the result is incomplete, and this array's fill value would pass for data."""

    @property
    def dims(self) -> list[str]:
        return list(self.metadata.get("dimension_names", ()))

    def period(self) -> list[int]:
        """The year, month and day in its group's name, as numbers: a year may have five digits."""
        group = self.path.path.partition("/")[0]
        return [int(number) for number in re.findall(r"(?:^-)?\d+", group)]

    def is_written_by_job(self) -> bool:
        return is_written_by_job(self.metadata)

    def attrs(self) -> dict[str, Any]:
        attrs = attrs_of(self.metadata)
        if self.is_withheld:
            attrs = attrs_with_gaps(attrs)
        return attrs

    def file_lengths(self) -> list[list[int]]:
        return file_lengths(self.metadata)

    def values(self) -> Readable:
        stored = self._view(self.metadata["shape"], self.file_lengths())
        if self.is_withheld:
            return WithGaps(stored, self.presence(), self.metadata.get("attributes", {}))
        return stored

    def dates(self) -> Readable:
        encoding = {key: value for key, value in self.attrs().items() if key in DATE_KEYS}
        return CftimeDates(self.values(), encoding.pop(CFTIME_FILL), encoding)

    def presence(self) -> Readable:
        prefix = f"{self.path.path}/"
        keys = collect_aiterator(self.path.store.list_prefix(prefix))
        names = [key.removeprefix(prefix).removeprefix("c").split("/") for key in keys]
        indices = [[*filter(None, name)] for name in names]
        files = [[*map(int, i)][: len(self.dims)] for i in indices if all(map(str.isdigit, i))]
        return Presence(self.metadata["shape"], self.file_lengths(), files)

    def _view(self, shape: list[int], lengths: list[list[int]]) -> Readable:
        """The array, through regular grids alone, since zarr 3.1 knows no others.

        Chunk i of a rectilinear axis, of length n, has the key and the bytes of chunk i on a
        regular grid with a step of n. So one regular view for each distinct length reads them all.
        """
        if zarray := self.metadata.get("zarray"):
            return zarr.Array.from_dict(self.path, dict(zarray))
        for axis, edges in enumerate(lengths):
            if len(set(edges)) > 1:
                views = {
                    n: self._view(
                        [n * len(edges) if a == axis else size for a, size in enumerate(shape)],
                        [[n] if a == axis else others for a, others in enumerate(lengths)],
                    )
                    for n in set(edges)
                }
                parts = [
                    ConcatPart(views[n], range(i * n, (i + 1) * n)) for i, n in enumerate(edges)
                ]
                return ConcatArray(parts, axis)
        grid: Any = {"name": "regular", "configuration": {"chunk_shape": [n[0] for n in lengths]}}
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Numcodecs codecs are not in the Zarr version 3")
            return zarr.Array.from_dict(
                self.path, {**self.metadata, "shape": shape, "chunk_grid": grid}
            )


class _LazyBackendArray(BackendArray):
    def __init__(self, array: Readable, claim: _Claim) -> None:
        self._array, self._claim, self.shape, self.dtype = array, claim, array.shape, array.dtype
        self.stored_at = claim.root

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        support = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, key: tuple[int | slice, ...]) -> np.ndarray:
        runs = [range(size)[k] for size, k in zip(self.shape, key, strict=True)]
        slices = tuple(
            slice(run.start, run.stop, run.step)
            if isinstance(run, range)
            else slice(run, run + 1, 1)
            for run in runs
        )
        kept = [len(run) for run in runs if isinstance(run, range)]
        try:
            return np.asarray(self._array[slices], self.dtype).reshape(kept)
        finally:
            self._claim.check()
