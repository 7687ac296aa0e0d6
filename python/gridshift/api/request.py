"""What a request consists of, its logical plan, and the shape of its result."""

from __future__ import annotations

import copy
from collections.abc import Callable, Collection, Iterable, Mapping
from types import MappingProxyType
from typing import Any, Literal, NamedTuple, Self, TypedDict

import xarray as xr

from gridshift.api import carried, chains, encoding, logical_plan, undecoded
from gridshift.api.encoding import Encoding, in_plan
from gridshift.api.intervals import with_intervals
from gridshift.api.label_notes import TEXT_WITH_GAPS, note_of, with_noted_labels
from gridshift.api.logical_plan import Node
from gridshift.api.opened import required_units
from gridshift.api.schema import (
    Schema,
    merge_templates,
    without_values,
)
from gridshift.api.variable import Variable, in_one_source
from gridshift.errors import RequestRefused
from gridshift.escape import escape
from gridshift.locations import Location
from gridshift.result import in_memory
from gridshift.result.in_memory import Groups
from gridshift.result.store import planned_objects
from gridshift.stores import StorageOptions

_OF_WRITE = ("layout", "codec", "compact", "encoding", "zarr_format", "consolidated")
"""The options that are fields of a plan's `write`."""
_OF_DASK_CHUNKS = {"safe_chunks", "align_chunks"}
"""xarray's options for Dask chunks that overlap stored ones. A job writes each chunk once."""
_XARRAYS_DEFAULTS = {
    "compute": True,
    "invalid_netcdf": False,
    **dict.fromkeys(["group", "synchronizer", "chunk_store", "chunkmanager_store_kwargs"]),
    **dict.fromkeys(["zarr_version", "write_empty_chunks"]),
    **dict.fromkeys(["format", "engine", "unlimited_dims", "auto_complex"]),
}
"""The keywords of xarray's `to_zarr` and `to_netcdf` that are taken only with their default."""
_ADVICE = {
    "compute": "Use submit to start a job without waiting, or xarray to write only metadata.",
    "group": "Add the group to the store's path, or use DataTree.from_dict.",
    "write_empty_chunks": "Leave it out. Every chunk is written, so that a lost one is noticed.",
}

Merge = Callable[[Mapping[str, xr.Dataset]], xr.Dataset]
"""Makes one Dataset of some, which each hold one variable and are given by its path."""


class Options(TypedDict, total=False):
    """The command line's options of the same names. Sizes are bytes, or text such as "2GiB"."""

    codec: str
    """"none", "zstd", "gzip", "zlib" or "blosc", for all variables. By default it depends."""
    encoding: Encoding | None
    """As in xarray: for some variables the type, packing, chunks, compression or units of time."""
    zarr_format: Literal[2, 3] | None
    consolidated: bool | None
    layout: Literal["groups", "rectilinear"]
    """How a rechunk stores periods of unequal length. `gridshift.open` reads both."""
    storage_options: StorageOptions
    """The credentials and endpoint of the result's bucket, as for `gridshift.source`."""
    compact: bool
    """Whether to write no `NAME_count`, and to keep `min` and `max` of float32 in float32."""
    nodes: int
    """With `cluster=None`: how many nodes to start. The budgets that follow are per node."""
    memory: int | str
    scratch: Location
    scratch_budget: int | str
    local_cache: int | str
    """Disk for input chunks. It outlives the nodes only if `scratch` is given."""
    threads: int


WHOLE_AND_COMPACT: Options = {"layout": "rectilinear", "compact": True}
"""The options with which a result has exactly the arrays that xarray would give."""


class _Described(NamedTuple):
    """What the engine has said about some `variables`."""

    variables: Mapping[str, Variable]
    template: Any
    parts: Mapping[str, xr.Dataset]
    """The template of each variable by itself."""
    label_digests: Mapping[str, Mapping[str, str]]
    """For each variable, the digest of each dimension, and of each `VARIABLE/COORDINATE`."""
    companions: Mapping[str, xr.DataArray]
    """The bounds and the grid mappings, which are no coordinates of the template."""


class Unreadable(NamedTuple):
    """A variable that a result should have, and that cannot be read."""

    reason: str
    text_dims: Collection[str] = ()
    """Its dimensions, if it holds text. As in xarray, a mean along one of them drops it."""


class Request(Schema):
    """Some variables, with the plan that writes them and what their result looks like."""

    _described: _Described | None = None
    _written: dict[str, Variable]
    """The variables as a job stores them. Each may have labels of its own."""
    _joined: dict[str, Variable] | None
    """What `_variables` gives, once that is known."""
    _attributes: Mapping[str, Any] | None = None
    """The global attributes of the result, unless they are those of the source."""
    _unreadable: Mapping[str, Unreadable] = MappingProxyType({})
    """While there is any, the request is refused."""
    _encoded_already: Collection[str] = ()
    """The arrays that an edit finds in its store. As in xarray, they keep their encoding there."""
    _is_whole = False
    """Whether this comes from a source's Dataset, with no selection of variables."""

    def __init__(self, variables: Mapping[str, Variable]) -> None:
        """`variables` are by their paths in the result."""
        if not variables:
            raise RequestRefused("a job needs at least one variable")
        in_source = in_one_source(list(variables.values()))
        self._variables = dict(zip(variables, in_source, strict=True))
        self._source = in_source[0].source

    @classmethod
    def _of(cls, variables: Mapping[str, Variable]) -> Self:
        lazy = cls.__new__(cls)
        Request.__init__(lazy, variables)
        return lazy

    @property
    def _variables(self) -> dict[str, Variable]:
        """The variables as a further step sees them: as in xarray, all have the same labels."""
        if self._joined is None:
            self._joined = self._join()
        return self._joined

    @_variables.setter
    def _variables(self, variables: dict[str, Variable]) -> None:
        self._written = self._joined = variables

    def _made_of(self, *operands: Any) -> Self:
        """This new object, which stands for all variables of the `operands`, read or not."""
        for operand in operands:
            if isinstance(operand, Request):
                self._unreadable = {**self._unreadable, **operand._unreadable}
                self._is_whole |= operand._is_whole
        return self

    def _drop_text_along(self, dims: Iterable[Any]) -> None:
        """Takes the variables of text that have any of `dims` out of this new object."""
        dims, every = set(dims), self._unreadable.items()
        self._unreadable = {name: own for name, own in every if dims.isdisjoint(own.text_dims)}

    def _check_is_readable(self) -> None:
        for name, (reason, _) in self._unreadable.items():
            advice = f"Leave it out with drop_vars({name!r}), or select the other variables."
            raise RequestRefused(f"{escape(f'{name} cannot be read: {reason}')}\n  {advice}")

    def _join(self) -> dict[str, Variable]:
        """The written variables, each with the labels of all."""
        return self._written

    def _outputs(self) -> list[tuple[list[str], Node, dict[str, Any]]]:
        """What the plan writes: the paths of some variables, their node, and its group and name."""
        alike: dict[Any, list[str]] = {}
        for path, variable in self._written.items():
            group, name = self._place(path)
            chain = name == variable.name and chains.signature(variable.node)
            alike.setdefault((group, chain or path), []).append(path)
        outputs = []
        for paths in alike.values():
            (group, name), first = self._place(paths[0]), self._written[paths[0]]
            nodes = [self._written[path].node for path in paths]
            node = chains.combined(nodes) if nodes[1:] else first.node
            outputs.append((paths, node, {"group": group, "name": name != first.name and name}))
        return outputs

    def _place(self, path: str) -> tuple[str, str]:
        """The group and the name under which the variable `path` is stored."""
        group, _, name = path.rpartition("/")
        return group, name

    def _template(self) -> Any:
        return self._unwrap(self._describe().template)

    def _describe(self) -> _Described:
        # A copy of this object with other variables inherits the cache, and must not use it.
        if self._described is None or self._described.variables is not self._written:
            objects, digests = self._planned()
            stored = in_memory.opened(objects)
            requested = self._parts(stored, only_requested=True)
            parts = {path: without_values(part) for path, part in requested.items()}
            companions = companions_of(stored, parts)
            template = self._combine(self._with_carried(parts), merge_templates)
            self._described = _Described(self._written, template, parts, digests, companions)
        return self._described

    def _with_carried(self, parts: Mapping[str, xr.Dataset]) -> dict[str, xr.Dataset]:
        """Each variable's part of a result, with the coordinates that the plan has left out."""
        from gridshift.api.computation import Computation

        def compute(variable: Variable) -> Any:
            return Computation({"its values": variable}).compute()["its values"].values

        return carried.with_carried(parts, self._written, compute)

    def _carried_outputs(self, only_unknown: bool) -> list[tuple[Node, dict[str, Any]]]:
        """The further outputs that hold lazy and large coordinates, or only those not in memory."""
        groups: dict[str, list[str]] = {}
        for path in self._written:
            groups.setdefault(self._place(path)[0], []).append(path)
        outputs = []
        for group, paths in groups.items():
            nodes = carried.outputs_of([self._written[path] for path in paths], only_unknown)
            outputs += [(node, {"name": name, "group": group}) for name, node in nodes.items()]
            if nodes and paths[1:] and not self._have_same_labels(paths):
                raise RequestRefused(
                    f"{min(nodes)} is a lazy or large coordinate of variables with different labels"
                    "\n  Align them, or put them in the groups of a DataTree."
                )
            if nodes and paths[1:]:
                carried.check_agree(
                    {path: self._written[path] for path in paths}, self._describe().parts
                )
        return outputs

    def _have_same_labels(self, paths: Collection[str]) -> bool:
        digests = self._describe().label_digests
        along = {(dim, digests[path][dim]) for path in paths for dim in self._written[path].dims}
        return len(along) == len(dict(along))

    def _planned(self) -> tuple[dict[str, bytes], dict[str, dict[str, str]]]:
        """The metadata that a job would write, and the digests of each variable's labels."""
        plan, _ = self._split_undecoded(WHOLE_AND_COMPACT, purpose="describe")
        objects, digests = planned_objects(self._source, plan)
        by_output = zip(self._outputs(), digests, strict=True)
        by_path = {path: by_dim for (paths, *_), by_dim in by_output for path in paths}
        return objects, {path: by_path[path] for path in self._written}

    def _pinned(self, dims: Iterable[Any], coordinates: Collection[Any] | None = None) -> Self:
        """A copy that the engine refuses to run if `dims` have other labels by then, or these
        `coordinates` other values or bounds. By default they are all that lie along only `dims`.

        Positions are worked out from today's labels, and a source may change in the meantime
        (journals 165 and 2360).
        """
        pinned, dims = copy.copy(self), set(dims)
        if not dims and not coordinates:
            return pinned
        pinned._variables = self._variables
        described = (self if self._variables is self._written else pinned)._describe()
        if coordinates is None:
            every = described.template.coords.variables.items()
            coordinates = [name for name, labels in every if set() < {*labels.dims} <= dims]
        pinned._variables = {}
        for path, variable in self._variables.items():
            digests = described.label_digests[path]
            pinned._variables[path] = variable.pinned(digests, dims, coordinates)
        pinned._described = described._replace(variables=pinned._variables)
        return pinned

    def _summary(self) -> str:
        return f"{', '.join(self._written)} of {self._source}"

    def _parts(
        self, stored: Mapping[str, xr.Dataset], only_requested: bool = False
    ) -> dict[str, xr.Dataset]:
        """Each variable in the `stored` groups, with its coordinates.

        Its count, and bounds and grid mappings, stand beside it unless `only_requested`.
        """
        places, requested = {}, {}
        for path, variable in self._written.items():
            group, name = self._place(path)
            # Variables that disagree about a dimension each have a group of their own.
            group = group if group in stored and stored[group].data_vars else name
            requested[path] = [f"{name}_{suffix}" for suffix in variable.statistics] or [name]
            has_count = f"{path}_count" not in self._written and "count" not in variable.statistics
            names = [*requested[path], *([f"{name}_count"] if has_count else [])]
            places[path] = group, [array for array in names if array in stored[group]]
        parts = {}
        distant = stored[""].encoding.get(in_memory.DISTANT_DATES, ()) if "" in stored else ()
        for path, (group, names) in places.items():
            taken = {name for other, arrays in places.values() if other == group for name in arrays}
            companions = [name for name in stored[group].variables if name not in taken]
            # CF's `coordinates` attribute cannot list a name with a space.
            unlisted = [name for name in companions if len(str(name).split()) > 1]
            whole = stored[group].set_coords(unlisted) if unlisted else stored[group]
            parts[path] = whole[requested[path] if only_requested else names + companions]
            if only_requested:
                node = self._written[path].node
                for name in requested[path]:
                    parts[path].variables[name].attrs.update(undecoded.coding_of(node))
                parts[path] = with_intervals(with_noted_labels(parts[path], node, distant), node)
        return parts

    @staticmethod
    def _combine(parts: Mapping[str, xr.Dataset], merge: Merge) -> Any:
        """What `to_zarr` returns."""
        return merge(parts)

    def _unwrap(self, combined: Any) -> Any:
        """What `compute` returns."""
        return combined

    def _split(
        self, options: Options, requires_units: bool = False, is_netcdf: bool = False
    ) -> tuple[str, dict[str, Any]]:
        """The logical plan, with the options of the write, and the options of nodes.

        A plan that may be saved `requires_units` of its sources, if its numbers rest on those.
        """
        stored, encodings = copy.copy(self), {}
        stored._written = dict(self._written)
        for path, variable in self._written.items():
            for name in undecoded.packed_labels(variable.node):
                if name in self._describe().parts[path].coords:
                    raise RequestRefused(
                        f"the labels of {name} are still packed\n"
                        "  Open the data with mask_and_scale=True."
                    )
            for dim in variable.dims:
                if note_of(variable.node, dim) == TEXT_WITH_GAPS:
                    self._check_has_all_labels(path, dim)
            if not (coding := undecoded.coding_to_store(path, variable.node)):
                continue
            array, *others = self._describe().parts[path].data_vars.values()
            if others:
                raise RequestRefused(
                    f"agg cannot keep the {min(coding)} of {path}\n  Decode it first."
                )
            if array.dtype.kind in "iuf":
                stored._written[path], encodings[path] = undecoded.decoded(
                    variable, coding, array.dtype
                )
        by_place = {"/".join(self._place(path)).strip("/"): own for path, own in encodings.items()}
        for place, own in self._own_encodings().items():
            if place not in (options.get("encoding") or {}) and place not in self._encoded_already:
                by_place[place] = encoding.for_format(own, is_netcdf) | by_place.get(place, {})
        return stored._split_undecoded(options, requires_units, is_netcdf, by_place)

    def _own_encodings(self) -> dict[str, Mapping[str, Any]]:
        """The encodings that the user has set in place, by the paths of arrays in the result."""
        found: dict[str, Mapping[str, Any]] = {}
        for path, variable in self._written.items():
            if not any(own.encodings for own in logical_plan.with_all_inputs([variable.node])):
                continue
            group, name = self._place(path)
            for key in [None, *map(str, self._describe().parts[path].coords)]:
                if settings := encoding.given_for(variable.node, key):
                    found[f"{group}/{key or name}".strip("/")] = settings
        return found

    def _check_has_all_labels(self, path: str, dim: str) -> None:
        if self._describe().parts[path][dim].isnull().any():
            raise RequestRefused(
                f"some labels of {dim} are NaN, which would be stored as empty text\n"
                "  Give them names with assign_coords, or drop the labels with drop_vars."
            )

    def _split_undecoded(
        self,
        options: Options,
        requires_units: bool = False,
        is_netcdf: bool = False,
        default_encoding: Encoding | None = None,
        purpose: Literal["describe", "compute", "store"] = "store",
    ) -> tuple[str, dict[str, Any]]:
        """Like `_split`, for the values as `compute` gives them."""
        of_write: dict[str, Any] = {name: options.get(name) for name in _OF_WRITE}
        of_write["encoding"] = in_plan(options.get("encoding"), is_netcdf, default_encoding or {})
        outputs = [(node, fields) for _, node, fields in self._outputs()]
        if purpose != "describe" and (coordinates := self._carried_outputs(purpose == "compute")):
            names = dict.fromkeys(fields["name"] for _, fields in coordinates)
            of_write["added_attributes"] = {"coordinates": " ".join(names)}
            outputs += coordinates
        nodes = logical_plan.with_all_inputs(node for node, _ in outputs) if requires_units else ()
        plan = logical_plan.to_json(
            outputs,
            required_units(nodes),
            purpose == "store",
            attributes=self._attributes,
            **of_write,
        )
        return plan, node_options_of(options)


def node_options_of(options: Options) -> dict[str, Any]:
    """The `options` that are for nodes. Refuses any keyword that would be ignored."""
    for name in sorted(options.keys() - Options.__annotations__.keys() - _OF_DASK_CHUNKS):
        if name not in _XARRAYS_DEFAULTS or options.get(name) is not _XARRAYS_DEFAULTS[name]:
            advice = _ADVICE.get(name, f"Choose from {', '.join(Options.__annotations__)}.")
            raise RequestRefused(f"there is no option `{name}`\n  {advice}")
    names = Options.__annotations__.keys() - {*_OF_WRITE, "storage_options"}
    return {name: value for name, value in options.items() if name in names}


def companions_of(stored: Groups, parts: Mapping[str, xr.Dataset]) -> dict[str, xr.DataArray]:
    """The variables of a compact result that are in none of its requested `parts`."""
    values = {name for part in parts.values() for name in part.variables}
    return {
        str(name): group[name]
        for group in stored.values()
        for name in group.variables
        if name not in values
    }
