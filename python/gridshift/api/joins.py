"""What makes a Dataset of variables: as in xarray, they have the same labels and share coordinates.

A job stores each variable with its own labels, and its readers join them. They are joined in the
plan only when a further step needs that.
"""

from __future__ import annotations

import collections
import contextlib
import json
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

import xarray as xr

from gridshift.api import carried, label_notes
from gridshift.api.computation import Computation
from gridshift.api.logical_plan import with_all_inputs
from gridshift.api.shorthands import ArrayShorthands
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused


def without_shadowed_scalars(variables: Mapping[str, Variable]) -> dict[str, Variable]:
    """`variables` without the scalar coordinates that have the name of another one's dimension."""
    dims = {dim for variable in variables.values() for dim in variable.dims}
    return {
        name: variable.without_coordinates(dims.difference(variable.dims))
        for name, variable in variables.items()
    }


def joined(dataset: Computation, array_type: type[ArrayShorthands]) -> dict[str, Variable]:
    """The written variables of `dataset`, each with NaN for the labels that only others have."""
    written = dataset._written
    if len(written) == 1:
        return written
    objects, digests = Computation(written)._planned()
    variables = written if _agree(written, digests) else _with_all_labels(dataset, array_type)
    return _with_widest_coordinates(variables) if _auxiliary_dims(objects) else variables


def _auxiliary_dims(objects: Mapping[str, bytes]) -> dict[str, dict[str, set[str]]]:
    """The dimensions of each auxiliary coordinate that has any, in each group of a result."""
    nodes = json.loads(objects["zarr.json"])["consolidated_metadata"]["metadata"]
    found: dict[str, dict[str, set[str]]] = {}
    for path, node in nodes.items():
        group, slash, _ = path.rpartition("/")
        for name in node.get("attributes", {}).get("coordinates", "").split():
            dims = nodes.get(group + slash + name, {}).get("dimension_names", ())
            found.setdefault(name, {})[group] = set(dims)
    return {name: by_group for name, by_group in found.items() if any(by_group.values())}


def _with_widest_coordinates(variables: dict[str, Variable]) -> dict[str, Variable]:
    """`variables`, of which those with a coordinate along fewer dimensions take another's.

    xarray broadcasts a scalar `height` to one along time, which a mean over time then drops.
    """
    widened = dict(variables)
    apart = Computation({f"{name}/{name}": variable for name, variable in variables.items()})
    for coordinate, dims in _auxiliary_dims(apart._planned()[0]).items():
        donor = max(dims, key=lambda name: len(dims[name]))
        for name in [name for name in dims if dims[name] < dims[donor]]:
            bare = widened[name].without_coordinates([coordinate])
            widened[name] = bare.with_coordinates([coordinate], of=variables[donor])
    return variables if widened == variables else widened


def _with_all_labels(
    dataset: Computation, array_type: type[ArrayShorthands]
) -> dict[str, Variable]:
    written = dataset._written
    described, variables = dataset._describe(), {}
    template, digests = described.template, described.label_digests
    for name, variable in written.items():
        array = array_type._of({name: variable})
        part = described.parts[name]
        dims = [
            dim for dim, index in part.indexes.items() if not index.equals(template.indexes[dim])
        ]
        if dims:
            labels = {str(dim): template.variables[dim] for dim in dims}
            read = [key for key, own in part.coords.items() if {*own.dims} & {*dims}]
            array = _reindexed(array._pinned(dims, read), labels)
            array = _with_joined_coordinates(array, template)
        (variables[name],) = array._variables.values()
    # A variable without labels along a dimension gets those of the others.
    for dim in template.indexes:
        having = [name for name, variable in written.items() if dim in variable.dims]
        is_reindexed = any(variables[name].node is not written[name].node for name in having)
        donors = {digests[name][dim]: variables[name] for name in having}
        for name in having:
            if not is_reindexed or dim not in described.parts[name].indexes:
                for donor in (donors[other] for other in donors if other != digests[name][dim]):
                    variables[name] = variables[name].relabel("share", donor)
    return variables


def _reindexed(array: ArrayShorthands, labels: Mapping[str, xr.Variable]) -> ArrayShorthands:
    """`array` under these `labels`, without the coordinates of text, which can have no gaps."""
    has_gaps = {dim for dim, wanted in labels.items() if wanted.size > array.sizes[dim]}
    text = [
        name
        for name, coordinate in array.coords.items()
        if name not in labels and has_gaps & {*coordinate.dims} and coordinate.dtype.kind in "OSUT"
    ]
    return (array._without_coordinates(text) if text else array).reindex(labels)


def _with_joined_coordinates(array: ArrayShorthands, template: xr.Dataset) -> ArrayShorthands:
    """A reindexed `array` with the auxiliary coordinates that it has lost, now with their gaps."""
    known = set(array.coords)
    for name, labels in template.coords.variables.items():
        if labels.ndim and name not in template.dims and name not in known:
            array = array._with_coordinates({name: labels})
    return array


def with_shared_coordinates(
    variables: Mapping[str, Variable], array_type: type[ArrayShorthands]
) -> dict[str, Variable]:
    """The joined `variables` of a Dataset, each with all its coordinates that fit the variable."""
    described = Computation(variables)._describe()
    arrays = (array_type._of({name: variable}) for name, variable in variables.items())
    cleared = {
        name: variable
        for array in arrays
        for name, variable in without_lost_coordinates(array, [described.template])._written.items()
    }
    if cleared != variables:
        variables, described = cleared, Computation(cleared)._describe()
    listed = {
        name: part[name].encoding.get("coordinates", "").split()
        for name, part in described.parts.items()
    }
    shared = dict(variables)
    for name in variables:
        lacking = set(described.template[name].coords).difference(listed[name])
        for donor, coordinates in listed.items():
            given = sorted(lacking.intersection(coordinates))
            shared[name] = shared[name].with_coordinates(given, of=variables[donor])
            shared[name] = carried.sharing(shared[name], of=variables[donor])
            lacking.difference_update(given)
        notes = label_notes.notes_for(described.template[name].coords.variables)
        if notes != label_notes.notes_for(described.parts[name].coords.variables):
            shared[name] = replace(shared[name], node=label_notes.noted(shared[name].node, notes))
    return shared


def conflicting_coordinates(operands: Sequence[Computation]) -> set[str]:
    """The auxiliary coordinates on which the aligned `operands` of a function disagree."""
    dims = {
        dim
        for operand in operands
        for variable in operand._written.values()
        for dim in variable.dims
    }
    first: dict[str, Any] = {}
    conflicting = set()
    with contextlib.suppress(TypeError, ValueError):  # The engine says why they do not fit.
        for operand in operands:
            for name, labels in operand._template().coords.variables.items():
                if name not in dims and not first.setdefault(name, labels).broadcast_equals(labels):
                    conflicting.add(name)
    return conflicting


def without_carried_conflicts(operands: Sequence[Any]) -> list[Any]:
    """The aligned `operands`, without each coordinate that one carries and another contradicts.

    The planner cannot see that conflict. A lazy coordinate is not computed to be compared.
    """
    each = {
        at: carried.of_all(operand._written.values()) if isinstance(operand, Computation) else {}
        for at, operand in enumerate(operands)
        if isinstance(operand, Computation | xr.DataArray | xr.Dataset)
    }
    operands = list(operands)
    for name, (_, ours) in collections.ChainMap(*each.values()).items():
        # `carried` itself compares the coordinates of two operands that both carry one.
        planned = [at for at in each if name not in each[at] and _has_auxiliary(operands[at], name)]
        agree = all(ours.equals(operands[at].coords[name].variable) for at in planned)
        for at in planned if agree else each:
            is_lazy = isinstance(operands[at], Computation)
            operands[at] = (
                operands[at]._without_coordinates([name])
                if is_lazy
                else operands[at].drop_vars(name, errors="ignore")
            )
    return operands


def _has_auxiliary(operand: Any, name: str) -> bool:
    can_be_asked = not isinstance(operand, Computation) or operand._source
    return bool(can_be_asked and name not in operand.dims and name in operand.coords)


def without_lost_coordinates(operand: Any, operands: Sequence[Any]) -> Any:
    """The lazy `operand`, without the coordinates that a conflict has cost it and `operands` have.

    The planner does not know of the conflict, and would give theirs the lost one's dimensions.
    """
    others = [own for own in operands if own is not operand and hasattr(type(own), "coords")]
    nodes = with_all_inputs(variable.node for variable in operand._written.values())
    has_other_coordinates = len({node.opened for node in nodes} - {None}) > 1 or any(
        node.fields.get("coordinate_dims")
        or node.fields.get("squeeze")
        or "squeeze" in node.fields.get("change", ())
        for node in nodes
    )
    if not (
        others
        and has_other_coordinates
        and any(node.op == "map" and node.inputs[1:] for node in nodes)
    ):
        return operand
    with contextlib.suppress(TypeError, ValueError):  # The engine says why they do not fit.
        digests = operand._describe().label_digests.values()
        planned = {key.partition("/")[2] for keys in digests for key in keys if "/" in key}
        for name in sorted(planned - {*operand.coords, *operand._describe().companions}):
            if any(name in other.coords.keys() - other.dims for other in others):
                operand = operand._without_coordinates([name])
    return operand


def as_assigned(dataset: Computation, name: str, added: ArrayShorthands) -> Variable:
    """`added`, such that joining it leaves the coordinates of `dataset`, as `assign` does.

    xarray would drop the labels that the Dataset lacks. That is refused.
    """
    (variable,) = added._variables.values()
    is_aligned = have_same_labels(dataset._written | {"added values": variable})
    if not is_aligned:
        for dim in dataset.indexes.keys() & added.indexes.keys():
            ours, theirs = dataset.indexes[dim], added.indexes[dim]
            if not theirs.isin(ours).all():
                raise RequestRefused(
                    f"the new variable has labels along {dim} that the Dataset lacks\n"
                    "  Select the same labels first, or keep them all with gridshift.merge."
                )
            # A later join sorts the labels, and has only those of the variables that are left.
            is_left_to_join = ours.is_monotonic_increasing and name not in dataset._written
            if not ours.equals(theirs) and not is_left_to_join:
                added = _reindexed(added, {dim: dataset._coordinate(dim).variable})
        (variable,) = added._variables.values()
    # The Dataset's coordinates hold, and stay even if they came from a variable that is replaced.
    variable = variable.without_coordinates({*map(str, dataset.coords)} - {*variable.dims})
    replaced = dataset._written.get(name)
    if replaced and (not is_aligned or dataset.coords.keys() - {*replaced.dims}):
        variable = variable.relabel("share", dataset._variables[name])
    return variable


def have_same_labels(variables: Mapping[str, Variable]) -> bool:
    """Whether the engine has the same digest of each dimension's labels for all `variables`."""
    return _agree(variables, Computation(variables)._planned()[1])


def _agree(variables: Mapping[str, Variable], digests: Mapping[str, Mapping[str, str]]) -> bool:
    nodes = with_all_inputs(variable.node for variable in variables.values())
    if any(node.fields.get("quantile_dim") for node in nodes):
        return False  # The digest of a list of quantiles covers only its length.
    pairs = {(dim, digests[name][dim]) for name, it in variables.items() for dim in it.dims}
    return len(pairs) == len(dict(pairs))
