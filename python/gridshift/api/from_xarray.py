"""An xarray object as a source: its files if it is shown to hold their values, or else a copy."""

from __future__ import annotations

import atexit
import contextlib
import functools
import itertools
import math
import os
import posixpath
import warnings
from collections.abc import Callable, Collection, Hashable, Mapping
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Any

import numpy as np
import xarray as xr
import zarr
from zarr.storage import FsspecStore, LocalStore

from gridshift import stores
from gridshift.api import cell_bounds, label_notes, old_results
from gridshift.api.computation import VALID_RANGE
from gridshift.api.open_files import is_still_at
from gridshift.api.operands import check_are_plain, encodable, scalar
from gridshift.api.origins import Origin
from gridshift.api.provenance import Leaf, NotFromFiles, Piece, pieces
from gridshift.api.request import Unreadable
from gridshift.api.undecoded import coding_in
from gridshift.api.variable import Variable
from gridshift.boundary import warn
from gridshift.engine.units import size
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.icechunk_stores import is_icechunk
from gridshift.locations import Location
from gridshift.result.temporary import temporary_store
from gridshift.udf.blocks import plain_attributes

_MAX_COMPUTED_BYTES = 1 << 30
"""Lazy values that cannot be read from files are computed here and copied, up to this size."""
_COPY_CHUNK_BYTES = 8 << 20
_UNNAMED = "data"
_DECODING = (
    "_FillValue",
    "missing_value",
    "scale_factor",
    "add_offset",
    "_Unsigned",
    "dtype",
    *VALID_RANGE,
)

_copies = contextlib.ExitStack()
atexit.register(_copies.close)


def from_xarray(
    given: xr.Dataset | xr.DataArray, source: Callable[..., Any], temp_store: Location | None
) -> Any:
    """The lazy counterpart of `given`. `source` is `gridshift.source`, for locations."""
    name = isinstance(given, xr.DataArray) and str(_UNNAMED if given.name is None else given.name)
    data = given.to_dataset(name=name) if isinstance(given, xr.DataArray) else given
    for key in data.variables:
        if {"/", "\\"}.intersection(str(key)):
            raise RequestRefused(f"Zarr takes the name {key} for a path\n  Rename it first.")
    for key, coordinate in data.coords.variables.items():
        check_are_plain(key, coordinate)
    data, unreadable = _without_unreadable(data)
    origins = {key: Origin.of(data[key]) for key in _data_names(data)}
    numbers = [key for key in _without_auxiliary(data) if not data[key].ndim]
    try:
        lazy = _from_files(data, source)
        for key in numbers:
            if key in lazy.coords and not lazy.coords[key].variable.equals(data[key].variable):
                raise NotFromFiles(f"its variable {key} is not the coordinate of its files")
        origins = {key: replace(own, files=()) for key, own in origins.items()}
    except (NotFromFiles, GridshiftError) as reason:
        if old_results.ADVICE in str(reason):  # A copy would hide what the engine has found.
            raise
        lazy_bytes = sum(
            variable.nbytes for variable in data.variables.values() if not variable._in_memory
        )
        if lazy_bytes > _MAX_COMPUTED_BYTES:
            raise RequestRefused(
                f"this {type(given).__name__} of {size(lazy_bytes)} cannot be read from its files: "
                f"{str(reason).splitlines()[0]}\n"
                "  Pass it as it was opened, and change it afterwards. Or load it, or store it."
            ) from None
        origins = {key: own.about_to_be_read() for key, own in origins.items()}
        lazy = source(_copy(data.drop_vars(numbers), temp_store))
        lazy = lazy._changed(lambda key, variable: _with_coding(variable, data[key].attrs))
    noted = {
        key: replace(own, node=origins[key].noted_on(own.node)) if key in origins else own
        for key in data.variables
        if (own := lazy._variables.get(key))
    }
    notes = label_notes.notes_for(data.coords.variables)
    noted = {
        key: replace(own, node=label_notes.noted(own.node, notes)) for key, own in noted.items()
    }
    # One that the files name as a coordinate, as after `reset_coords`, is there already.
    scalars = {}
    for key in (key for key in numbers if key not in lazy.coords):
        try:
            scalars[str(key)] = _with_coding(scalar(data[key]), data[key].attrs)
        except RequestRefused:
            unreadable[str(key)] = Unreadable(f"its type is {data[key].dtype}")
    for key, own in unreadable.items():
        warn(f"leaving out {key}: {own.reason}")
    unreadable |= lazy._unreadable
    every, attributes = noted | scalars, lazy._attributes
    put_together = lazy._of_unjoined if scalars else lazy._of
    lazy = put_together({key: every[key] for key in data.variables if key in every})
    lazy._attributes, lazy._unreadable = attributes, unreadable
    return lazy[name] if name else lazy


def _without_unreadable(data: xr.Dataset) -> tuple[xr.Dataset, dict[str, Unreadable]]:
    """`data` without its arrays of NumPy's text, which would keep it from being read from files."""
    names = [name for name in _data_names(data) if data[name].dtype.kind in "SUT"]
    if len(names) == len(data):
        return data, {}
    text = {str(name): Unreadable("it holds text", [*map(str, data[name].dims)]) for name in names}
    return data.drop_vars(names), text


def _with_coding(variable: Variable, attrs: Mapping[Any, Any]) -> Variable:
    """`variable`, with those of `attrs` that say how to decode it once it is stored."""
    coding = plain_attributes(coding_in(attrs))
    return variable.relabel({"attributes": coding}) if coding else variable


def _are_edited(attrs: Mapping[Any, Any], stored: Mapping[Any, Any]) -> bool:
    """Each file has its own `actual_range`, and xarray shows that of the first that it opened."""
    ignored = {"actual_range": None}
    return plain_attributes({**attrs, **ignored}) != plain_attributes({**stored, **ignored})


def _final(attrs: Mapping[Any, Any]) -> dict[Any, Any]:
    """`attrs` without those by which values that are final would be decoded once more."""
    return {key: it for key, it in attrs.items() if key not in _DECODING}


def _without_auxiliary(data: xr.Dataset) -> list[Hashable]:
    """Without the bounds and grid mappings, which the engine carries along as coordinates."""
    described = [variable.attrs | variable.encoding for variable in data.variables.values()]
    auxiliary = {
        str(attributes.get(key)) for attributes in described for key in ("bounds", "grid_mapping")
    }
    return [name for name in data.data_vars if name not in auxiliary]


def _data_names(data: xr.Dataset) -> list[Hashable]:
    return [name for name in _without_auxiliary(data) if data[name].ndim]


def _copy(data: xr.Dataset, folder: Location | None) -> str:
    """Writes `data` to a store that lasts as long as this process."""
    given, data, encoding = data, data.compute().as_numpy().drop_encoding(), {}
    for name, array in data.variables.items():
        # With decode_coords="all", xarray moves these names to the encoding.
        named = {key: given.variables[name].encoding.get(key) for key in ("bounds", "grid_mapping")}
        present = {
            key: own for key, own in named.items() if str(own).split(":")[0] in data.variables
        }
        array.attrs = _final(array.attrs) | present
    for name, array in dict(data.variables).items():
        if array.dtype == "M8[ns]" and (dates := encodable(array.values)).dtype != array.dtype:
            data[name] = array.dims, dates, array.attrs
    for name in _data_names(data):
        array = data.variables[name]
        chunks, room = [], _COPY_CHUNK_BYTES // array.dtype.itemsize
        for length in reversed(array.shape):
            chunks.append(max(1, min(length, room)))
            room //= chunks[-1]
        encoding[name] = {"chunks": chunks[::-1]}
    location = _copies.enter_context(temporary_store(folder, cluster=None))
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Zarr warns of types outside its specification.
        store = stores.zarr_store(location, read_only=False)
        try:
            data.to_zarr(store, encoding=encoding, consolidated=False, write_empty_chunks=True)
        except (TypeError, ValueError, OverflowError) as error:  # Such as NaN among cftime's dates.
            raise RequestRefused(
                f"xarray cannot store these values: {error}\n  Convert them to numbers first."
            ) from error
    return location


def _from_files(data: xr.Dataset, source: Callable[..., Any]) -> Any:
    """Each variable is read from its own files alone, since others may hold one of its name."""

    @functools.cache
    def source_of(first: _Place, *others: _Place) -> Any:
        if others and any(place.is_zarr for place in (first, *others)):
            raise NotFromFiles("it lies in several Zarr stores")
        locations = [place.location for place in (first, *others)]
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")  # About variables that were not asked for.
            return source(locations if others else first.location, **first.options)

    if not (names := _data_names(data)):
        raise NotFromFiles("it has no variables")
    opened, lazy = functools.cache(_open_again), {}
    for name in names:
        selection = _Selection(data[name], opened)
        stored = source_of(*(part.place for part in selection.parts))
        lazy[name] = selection.of(stored, data.variables.keys())
    dataset = stored._of({name: array._operand(name) for name, array in lazy.items()})
    if data.attrs and _are_edited(data.attrs, selection.parts[0].place.as_stored.attrs):
        dataset._attributes = plain_attributes(data.attrs, keeps_time=True)
    _check_companions(data, dataset, [part.place.as_stored for part in selection.parts])
    if not (bounds := cell_bounds.edited_in(data, dataset)):
        return dataset
    labels = {name: data.variables[name] for name in bounds}
    return dataset._pinned(bounds.keys() & dataset.dims)._with_coordinates(labels, bounds)


def _check_companions(data: xr.Dataset, lazy: Any, files: list[xr.Dataset]) -> None:
    """Raises if a grid mapping or the bounds of times in `data` are not those of its `files`."""
    for name in data.data_vars.keys() - _without_auxiliary(data):
        own, stored = data.variables[name], [file[name] for file in files if name in file.variables]
        if own.attrs and stored and all(_are_edited(own.attrs, other.attrs) for other in stored):
            raise NotFromFiles(f"the attributes of {name} are not those of its files")
        found = lazy[name] if own.dtype.kind in "MO" and own.ndim and name in lazy else None
        if isinstance(found, xr.DataArray) and found.shape == own.shape:
            # Files that count time in different units are joined with some rounding.
            second = timedelta(seconds=1) if own.dtype == object else np.timedelta64(1, "s")
            with contextlib.suppress(TypeError):  # They are in another calendar.
                if not (abs(found.values - own.values) > second).any():
                    continue
            raise NotFromFiles(f"{name} has other values than in its files")


@dataclass(frozen=True, eq=False)
class _Place:
    """A file or a Zarr group."""

    location: Any
    options: dict[str, Any]
    """For `gridshift.source`."""
    as_stored: xr.Dataset
    """What xarray makes of it by default."""
    is_zarr: bool


class _Handle:
    """xarray's handle of a file or a Zarr group, by which the leaves of one share a `_Place`."""

    def __init__(self, leaf: Leaf) -> None:
        backend = leaf.backend
        if type(backend).__name__ == "ZarrArrayWrapper":
            self.store = backend.get_array().store
            self.group, self.variable = posixpath.split(backend.get_array().path)
            self.format = backend.get_array().metadata.zarr_format
        elif type(backend).__name__ in ("NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper"):
            self.store, self.group, self.variable = backend.datastore, None, backend.variable_name
        elif type(backend).__name__ == "CfGribArrayWrapper":
            self.store, self.group = backend.datastore, None
            variables = self.store.ds.variables.items()
            self.variable = next(name for name, it in variables if it.data is backend.array)
            if backend.array.index.filter_by_keys.keys() - {"paramId"}:
                raise NotFromFiles("it was opened with filter_by_keys")
        else:
            raise NotFromFiles(f"it is read by a {type(backend).__name__}")

    def __hash__(self) -> int:
        return hash((id(self.store), self.group))

    def __eq__(self, other: Any) -> bool:
        return self.store is other.store and bool(self.group == other.group)


def _open_again(handle: _Handle) -> _Place:
    store, group = handle.store, handle.group
    if group is None:
        path = getattr(store, "_filename", None) or store.ds.encoding.get("source")
        if getattr(store, "_group", None) or not os.path.isfile(str(path)):
            raise NotFromFiles("it is not the root group of a local file")
        # cfgrib opens the path for each read.
        if hasattr(store, "_manager") and not is_still_at(store, path):
            raise NotFromFiles(f"{path} may be another file than the one that was opened")
        return _Place(path, {}, xr.open_dataset(store, engine="store"), is_zarr=False)
    options: dict[str, Any] = {"group": group}
    if isinstance(store, LocalStore):
        location: Any = store.root
    elif is_icechunk(store):
        location = store
    elif isinstance(store, FsspecStore):
        location, options["storage_options"] = _fsspec_address(store)
    else:
        raise NotFromFiles(f"it lies in a {type(store).__name__}")
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        as_stored = xr.open_zarr(store, group=group or None, chunks=None, zarr_format=handle.format)
    return _Place(location, options, as_stored, is_zarr=True)


def _is_stale(opened: zarr.Array[Any]) -> bool:
    """Whether xarray has other metadata than the engine would read: an old consolidated copy."""

    def meaning(array: zarr.Array[Any]) -> str:
        keys = (*_DECODING, "units", "calendar", "_ARRAY_DIMENSIONS")
        attributes = [array.attrs.get(key) for key in keys]
        return repr(array.metadata.to_dict() | {"attributes": attributes})

    # The engine prefers version 3, as zarr does. References in Parquet fail if asked for that.
    for version in (None, opened.metadata.zarr_format):
        with warnings.catch_warnings(), contextlib.suppress(FileNotFoundError, ValueError):
            warnings.simplefilter("ignore")
            present = zarr.open_array(opened.store_path, mode="r", zarr_format=version)
            return meaning(opened) != meaning(present)
    return True


def _fsspec_address(store: FsspecStore) -> tuple[str, dict[str, Any]]:
    """The URL of `store`, and its `storage_options`."""
    files = getattr(store.fs, "sync_fs", store.fs)
    options = {key: it for key, it in files.storage_options.items() if key != "asynchronous"}
    if files.protocol != "reference":
        url = files.unstrip_protocol(store.path).removeprefix("file://")
        return url, options if "://" in url else {}
    path = options.get("fo")
    given = {key for key, it in options.items() if it is not None}
    is_plain = isinstance(path, str) and given <= {"fo", "remote_protocol", "remote_options"}
    # References may be edited in memory. Those in Parquet are too many to compare.
    if is_plain and isinstance(files.references, dict):
        again = type(files)(**files.storage_options, skip_instance_cache=True)
        is_plain = files.references == again.references
    elif not store.read_only:
        is_plain = False
    if not is_plain:
        raise NotFromFiles("its references are not just those of a file")
    return f"{path}/{store.path.strip('/')}".rstrip("/"), {}


@dataclass(frozen=True)
class _Part:
    """One leaf of an array."""

    place: _Place
    stored: xr.DataArray
    shifts: tuple[int, ...]
    """Along each stored axis, the index that the array's first element would have."""


class _Selection:
    """An array that is a box of one variable, in one place or in consecutive files."""

    def __init__(self, array: xr.DataArray, opened: Callable[[_Handle], _Place]) -> None:
        self._array, found = array, pieces(array.variable)
        if not found or sum(math.prod(map(len, piece.ranges)) for piece in found) != array.size:
            raise NotFromFiles("it is empty")
        self._is_kept = [isinstance(along, range) for along in found[0].index]
        shifts = {(piece.leaf, self._shifts(piece)) for piece in found}
        parts = [self._part(leaf, own, opened) for leaf, own in shifts]
        self.parts = sorted(parts, key=lambda part: part.shifts, reverse=True)
        self._sizes = dict(self.parts[0].stored.sizes)
        for earlier, later in itertools.pairwise(self.parts):
            self._append(earlier, later)

    def _shifts(self, piece: Piece) -> tuple[int, ...]:
        if [isinstance(along, range) for along in piece.index] != self._is_kept:
            raise NotFromFiles("its parts have different dimensions")
        positions = iter(piece.position)
        return tuple(
            along if isinstance(along, int) else along[0] - next(positions) for along in piece.index
        )

    def _part(self, leaf: Leaf, shifts: tuple[int, ...], opened: Callable[..., _Place]) -> _Part:
        place = opened(handle := _Handle(leaf))
        stored = place.as_stored.data_vars.get(handle.variable)
        if stored is None or stored.shape != leaf.backend.shape:
            raise NotFromFiles(f"{handle.variable} is not the data variable that it was")
        if place.is_zarr and _is_stale(leaf.backend.get_array()):
            raise NotFromFiles("its store's metadata is not the one that it was opened with")
        ranges = [
            [str(array.attrs.get(key)) for key in VALID_RANGE] for array in (stored, self._array)
        ]
        if pieces(stored.variable)[0].leaf.decoding != leaf.decoding or ranges[0] != ranges[1]:
            raise NotFromFiles("it is not decoded as it is by default")
        if tuple(itertools.compress(stored.dims, self._is_kept)) != self._array.dims:
            raise NotFromFiles("its dimensions are renamed")
        return _Part(place, stored, shifts)

    def _append(self, earlier: _Part, later: _Part) -> None:
        """Checks that `later` follows `earlier` where the engine, which sorts by date, puts it."""
        moves = zip(earlier.stored.dims, earlier.shifts, later.shifts, strict=True)
        moved = {dim: before - after for dim, before, after in moves if before != after}
        dim = next(iter(moved), None)
        if (
            later.stored.name != earlier.stored.name
            or moved != {dim: earlier.stored.sizes.get(dim)}
            or dim not in earlier.stored.indexes
            or not earlier.stored.indexes[dim][-1] < later.stored.indexes[dim][0]
        ):
            raise NotFromFiles("its files are not joined whole, in the order of their dates")
        self._sizes[dim] += later.stored.sizes[dim]

    def of(self, source: Any, kept: Collection[Hashable]) -> Any:
        """The same box of the lazy Dataset `source`, once the labels are found to be equal.

        It has only those coordinates whose names are `kept`.
        """
        first = self.parts[0]
        lazy = source[first.stored.name]
        if isinstance(lazy, xr.DataArray):
            raise NotFromFiles(f"its files have {lazy.name} only as a part of a coordinate")
        if list(lazy.sizes.items()) != list(self._sizes.items()):
            raise NotFromFiles("its files do not all have the same variables")
        [digests] = lazy._describe().label_digests.values()
        box = {}
        for dim, start, is_kept in zip(self._sizes, first.shifts, self._is_kept, strict=True):
            at = slice(start, start + self._array.sizes[dim]) if is_kept else start
            if at != slice(0, self._sizes[dim]):
                box[dim] = at if is_kept else slice(start, start + 1)
        # The user may have selected by label, and these are positions (journal 789).
        lazy = lazy.isel(box)._pinned(box)
        lazy = lazy._each(
            lambda variable: variable.squeezed(set(self._sizes).difference(self._array.dims))
        )
        if lazy.dtype != self._array.dtype:
            raise NotFromFiles(f"its type is not {lazy.dtype}")
        labels = lazy.coords
        for name, own in self._array.coords.items():
            if name not in labels or not own.variable.equals(labels[name].variable):
                raise NotFromFiles(f"its coordinate {name} is not that of its files")
            if own.attrs and _are_edited(own.attrs, first.stored.coords.get(name, own).attrs):
                lazy = lazy.assign_coords({name: own.drop_attrs().assign_attrs(_final(own.attrs))})
        lazy = lazy._without_coordinates(set(labels).difference(kept))
        if _are_edited(self._array.attrs, first.stored.attrs):
            if first.stored.attrs.keys() - self._array.attrs.keys():
                lazy = lazy._each(Variable.without_attributes)
            lazy = lazy.assign_attrs(_final(self._array.attrs) | coding_in(self._array.attrs))
        # The object is a snapshot: a selection that kept everything looks like none (journal 1121).
        whole = {dim: (size, digests[dim]) for dim, size in self._sizes.items() if dim not in box}
        has_range = any(key in part.stored.attrs for part in self.parts for key in VALID_RANGE)
        fields = {"pinned": whole or None, "valid_range": "ignore" if has_range else None}
        return lazy._of(
            {
                key: replace(variable, node=variable.node.with_scan_fields(**fields))
                for key, variable in lazy._variables.items()
            }
        )
