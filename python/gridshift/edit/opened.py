"""The two sides of an edit: the store that is changed, and the result that goes into it."""

from __future__ import annotations

import warnings
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
import xarray as xr
from zarr.abc.store import Store

from gridshift.edit.coding import Coding
from gridshift.edit.links import BOUNDS, LABELS, all_linked, names_in_store
from gridshift.edit.patch import read_document
from gridshift.edit.recovery import check_no_array_is_short, consolidated_shapes
from gridshift.errors import RequestRefused
from gridshift.result.dates import CFTIME_FILL
from gridshift.result.store import DATE_KEYS, StoredResult

_NAMING = (*LABELS, "ancillary_variables", "coordinates")
"""The attributes that may name an array which is renamed."""
_MAX_SAMPLE_ELEMENTS = 1 << 20


@dataclass(frozen=True)
class Opened:
    """The root group of a store, lazily."""

    store: Store
    stored: xr.Dataset
    """The numbers and attributes as they are stored."""
    paths: Mapping[str, str] = field(default_factory=dict)
    """The path in `store` of each array that has been renamed."""

    @classmethod
    def any_store(cls, store: Store) -> Opened:
        if has_unequal_chunks(store):
            raise RequestRefused(
                "the store has chunks of unequal length, and cannot be changed in part\n"
                '  Bring it up to date with mode="update".'
            )
        with warnings.catch_warnings(action="ignore"):  # Of folders that are no Zarr nodes.
            try:
                stored = xr.open_zarr(store, chunks=None, consolidated=False, decode_cf=False)
            except ValueError:
                check_no_array_is_short(store)
                raise
            except KeyError as error:
                if not any(key in str(error) for key in ("dimension_names", "_ARRAY_DIMENSIONS")):
                    raise
                raise RequestRefused(
                    "an array of the store does not name its dimensions, as after `zarr migrate "
                    "v3`. Nothing was written\n  Restore the store's metadata of format 2, copy it "
                    "to a new store with to_zarr, and edit that. Or give its arrays such names."
                ) from error
        listed = consolidated_shapes(store).items()
        if any(name in stored and list(stored[name].shape) != shape for name, shape in listed):
            check_no_array_is_short(store)
        return cls(store, stored)

    @classmethod
    def result(cls, store: Store) -> Opened:
        root = StoredResult.groups(store, decode_times=False)[""]
        backend = xr.backends.StoreBackendEntrypoint
        raw = dict.fromkeys(("mask_and_scale", "concat_characters"), False)
        raw |= dict.fromkeys(("decode_times", "decode_timedelta", "decode_coords"), False)
        return cls(store, xr.open_dataset(root, engine=backend, cache=False, **raw))  # type: ignore[arg-type]

    @cached_property
    def decoded(self) -> xr.Dataset:
        """As xarray gives it. Dates of cftime that may be missing stay numbers: see `Coding`."""
        stored = self.stored.copy()
        for variable in stored.variables.values():
            if CFTIME_FILL in variable.attrs:
                attrs = variable.attrs.items()
                variable.attrs = {key: value for key, value in attrs if key not in DATE_KEYS}
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", xr.SerializationWarning)
            return xr.decode_cf(stored)

    def coding(self, name: str) -> Coding:
        return Coding.of(name, self.decoded, self.stored)

    def sample(self, name: str) -> np.ndarray:
        """The last numbers of the array `name`, which are all of a small one."""
        variable = self.stored.variables[name]
        for dim in variable.dims:
            if variable.size > _MAX_SAMPLE_ELEMENTS:
                kept = max(1, variable.sizes[dim] * _MAX_SAMPLE_ELEMENTS // variable.size)
                variable = variable.isel({dim: slice(-kept, None)})
        return np.asarray(variable.values)

    def named_like(self, old: Opened, requested: Collection[str]) -> Opened:
        """This result, with the names that `old` has for its bounds, grid mappings and counts."""
        names = names_in_store(self.stored, old.stored)
        for name, variable in self.stored.variables.items():
            # An array that is added keeps its document, and so the names in it.
            kept = [name] * (name in requested)
            if name not in old.stored.variables and name not in names:
                kept += " ".join(str(variable.attrs.get(key, "")) for key in _NAMING).split()
            names = {ours: theirs for ours, theirs in names.items() if ours not in kept}
        bounds, variables = all_linked(old.stored, BOUNDS), {}
        for our_name, variable in self.stored.copy().variables.items():
            name = names.get(str(our_name), str(our_name))
            for key in variable.attrs.keys() & _NAMING:
                words = str(variable.attrs[key]).split()
                variable.attrs[key] = " ".join(names.get(word, word) for word in words)
            if name in bounds and name in old.stored and variable.ndim == old.stored[name].ndim:
                variable.dims = (*variable.dims[:-1], *old.stored[name].dims[-1:])  # The vertices.
            variables[name] = variable
        paths = {theirs: ours for ours, theirs in names.items()}
        return Opened(self.store, xr.Dataset(variables, attrs=self.stored.attrs), paths)


def has_unequal_chunks(store: Store) -> bool:
    """Whether `store` holds a rechunk into periods, in either layout."""
    root = read_document(store, "zarr.json") or {"attributes": read_document(store, ".zattrs")}
    nodes = (root.get("consolidated_metadata") or {}).get("metadata", {}).values()
    grids = {node["chunk_grid"]["name"] for node in nodes if "chunk_grid" in node}
    return "split_into_groups" in (root.get("attributes") or ()) or "rectilinear" in grids
