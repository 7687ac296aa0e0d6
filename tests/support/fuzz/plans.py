"""Random logical plans that change labels, each beside the same steps in xarray."""

import base64
import json
import random
import zlib
from dataclasses import dataclass, field

import numpy as np
import xarray as xr

SUBTRACT = [{"input": 0}, {"input": 1}, {"call": ["subtract", [0, 1]]}]
NEW_NAMES = (*"abcdefgh", "lat", "lon", "time", "month", "year")


def archive() -> xr.Dataset:
    """One variable with scalar and auxiliary coordinates, and a dimension without labels."""
    time = xr.date_range("1999-11-01", periods=12, freq="50D")
    values = np.random.default_rng(0).random((12, 2, 3, 4))
    coords = {
        "time": time,
        "lat": [30.0, 20, 10],
        "lon": [0, 90, 180, 270],
        "height": 2.0,
        "run": ("time", np.arange(12) // 2),
        "area": (("lat", "lon"), np.arange(12.0).reshape(3, 4) % 5),
    }
    return xr.Dataset({"x": (("time", "member", "lat", "lon"), values)}, coords)


def numbers(values):
    """`values` as a literal spells them."""
    shuffled = np.ascontiguousarray(values, "<f8").reshape(-1, 1).view("uint8").T.tobytes()
    data = base64.b64encode(zlib.compress(shuffled)).decode()
    return {"numbers": {"dtype": "float64", "data": data}}


@dataclass
class Plan:
    """Operators, and for each that yields an array what xarray makes of it."""

    source: xr.DataArray
    operators: list = field(default_factory=list)
    arrays: list = field(default_factory=list)

    def add(self, array, op, **fields):
        self.operators.append({"op": op, **fields})
        self.arrays.append(array)
        return len(self.arrays) - 1

    def scan(self):
        return self.add(self.source, "scan", variables=[self.source.name])

    def relabel(self, array, change, *inputs):
        return self.add(array, "relabel", inputs=inputs, change=change)

    def text(self, output, **write):
        """The plan that writes the operator `output`."""
        needed = {output}
        for number in range(output, -1, -1):
            if number in needed:
                operator = self.operators[number]
                needed.update(operator.get("inputs", [operator.get("input", number)]))
        places = {number: place for place, number in enumerate(sorted(needed))}
        operators = [dict(self.operators[number]) for number in places]
        for operator in operators:
            if "input" in operator:
                operator["input"] = places[operator["input"]]
            if "inputs" in operator:
                operator["inputs"] = [places[number] for number in operator["inputs"]]
        write = {"op": "write", "outputs": [{"input": places[output], "name": "x"}], **write}
        return json.dumps({"version": 3, "operators": [*operators, write]})


class Steps:
    """Each method appends one step after the operator `at`, or returns None if none fits."""

    def __init__(self, plan: Plan, seed: int):
        self.plan, self.random = plan, random.Random(seed)

    def draw(self, at, count):
        """The operator after `count` random steps."""
        steps = [getattr(self, name) for name in dir(self) if name.startswith("step_")]
        for _ in range(count):
            x = self.plan.arrays[at]
            dim = self.random.choice(x.dims) if x.dims else None
            after = self.random.choice(steps)(at, x, dim) if dim else None
            at = at if after is None else after
        return at

    def unused_name(self, x):
        unused = [name for name in NEW_NAMES if name not in {*x.coords, *x.dims}]
        return self.random.choice(unused[:2] + unused[-3:])

    def step_select_one(self, at, x, dim):
        index, drop = self.random.randrange(x.sizes[dim]), self.random.random() < 0.3
        by = {"indices": [index, index + 1]}
        if dim in x.indexes and x.indexes[dim].is_unique and x[dim].dtype.kind in "if":
            by = {"label": str(x[dim].values[index])}
        selected = x.isel({dim: index}, drop=drop)
        return self.plan.add(selected, "select", input=at, dim=dim, by=by, squeeze=True, drop=drop)

    def step_select_range(self, at, x, dim):
        start = self.random.randrange(min(x.sizes[dim], 3))
        by = {"indices": [start, None]}
        return self.plan.add(x.isel({dim: slice(start, None)}), "select", input=at, dim=dim, by=by)

    def step_take(self, at, x, dim):
        dims = self.random.sample(x.dims, min(x.ndim, self.random.choice([1, 1, 2])))
        along = dims[0] if len(dims) == 1 else self.unused_name(x)
        lists = {dim: self.random.choices(range(x.sizes[dim]), k=3) for dim in dims}
        taken = x.isel({dim: xr.Variable(along, list_) for dim, list_ in lists.items()})
        positions = {dim: [[index, 1, 1] for index in list_] for dim, list_ in lists.items()}
        return self.plan.add(taken, "take", inputs=[at], dim=along, positions=positions)

    def step_rename(self, at, x, dim):
        names = {self.random.choice([*x.dims, *x.coords]): self.unused_name(x)}
        return self.plan.relabel(x.rename(names), {"rename": names}, at)

    def step_exchange_names(self, at, x, dim):
        other = self.random.choice(x.dims)
        if other == dim:
            return None
        exchanged = x.rename({dim: "_"}).rename({other: dim}).rename({"_": other})
        return self.plan.relabel(exchanged, {"rename": {dim: other, other: dim}}, at)

    def step_swap(self, at, x, dim):
        names = {dim: self.unused_name(x)}
        return self.plan.relabel(x.swap_dims(names), {"swap": names}, at)

    def step_transpose(self, at, x, dim):
        order = self.random.sample(x.dims, x.ndim)
        return self.plan.relabel(x.transpose(*order), {"transpose": order}, at)

    def step_drop(self, at, x, dim):
        names = self.random.sample(list(x.coords), min(len(x.coords), 1))
        return self.plan.relabel(x.drop_vars(names), {"drop": names}, at)

    def step_expand(self, at, x, dim):
        name, size = self.unused_name(x), self.random.choice([1, 2])
        selected = [name for name in ("lat", "time") if name in x.coords and not x[name].ndim]
        if selected and x[selected[0]].attrs.get("is_index"):
            name, size = selected[0], 1
        expanded = x.expand_dims(name if size == 1 else {name: size})
        return self.plan.relabel(expanded, {"expand": {"dim": name, "size": size}}, at)

    def step_assign(self, at, x, dim):
        name = self.random.choice([dim, self.unused_name(x)])
        labels = 10.0 * np.arange(x.sizes[dim]) + self.random.randrange(2)
        literal = {"dims": [dim], "shape": [labels.size], "values": numbers(labels)}
        literal |= {"coordinates": {name: numbers(labels)}, "coordinate_dims": {name: [dim]}}
        donor = self.plan.add(None, "literal", **literal)
        assigned = x.assign_coords({name: (dim, labels)})
        return self.plan.relabel(assigned, {"assign": [name]}, at, donor)

    def step_rechunk(self, at, x, dim):
        chunks = {dim: self.random.choice([1, 2, "all"])}
        return self.plan.add(x, "rechunk", input=at, chunks=chunks)

    def step_cumsum(self, at, x, dim):
        summed = x.copy(data=x.variable.cumsum(dim).data)
        return self.plan.add(summed, "series", input=at, dim=dim, function="cumsum")

    def step_reduce(self, at, x, dim):
        return self.reduce(at, x, over=[dim])

    def step_group(self, at, x, dim):
        dated = [dim for dim in x.indexes if x[dim].dtype.kind == "M"]
        if not dated or not x.indexes[dated[0]].is_monotonic_increasing:
            return None
        dim, key = dated[0], self.random.choice(["year", "month", None])
        if key is None:
            if np.diff(x[dim].dt.year, prepend=x[dim].dt.year[0]).max() > 1:
                return None
            grouped, grouping = x.resample({dim: "YS"}), {"period": "year"}
        elif key in {*x.dims, *x.coords}:
            return None
        else:
            grouped, grouping = x.groupby(f"{dim}.{key}"), {"keys": [key]}
        return self.reduce(at, grouped, over=[dim], grouping={"dim": dim, **grouping})

    def reduce(self, at, reducible, **fields):
        x, levels = self.plan.arrays[at], self.random.choice([None, None, 0.5, [0.2, 0.7]])
        if levels is None or "quantile" in {*x.dims, *x.coords}:
            reduced, function = reducible.max(fields["over"]), {"name": "max"}
        else:
            reduced = reducible.quantile(levels, fields["over"])
            function = {"name": "quantile", "parameters": {"q": np.atleast_1d(levels).tolist()}}
        fields |= {"functions": [function], "like": "data_array"}
        return self.plan.add(reduced, "aggregate", inputs=[at], **fields)

    def step_subtract(self, at, x, dim):
        """Takes an earlier array as the other operand, or one that branches off from it."""
        earlier = [number for number, array in enumerate(self.plan.arrays) if array is not None]
        other = self.draw(self.random.choice(earlier), self.random.randrange(3))
        y = self.plan.arrays[other]
        if not all(self.can_meet(x, y, shared) for shared in {*x.dims} & {*y.dims}):
            return None
        if any(
            name in b.dims
            for a, b in ((x, y), (y, x))
            for name in {*a.coords} - {*a.dims}
            if a[name].ndim
        ):
            return None  # xarray keeps such a coordinate beside the dimension of its name.
        try:
            difference = x - y
        except (TypeError, ValueError):  # Such as dates beside numbers.
            return None
        return self.plan.add(difference, "map", inputs=[at, other], expr=SUBTRACT)

    def can_meet(self, x, y, dim):
        """Whether the planner takes `dim` of both for the same. It aligns no labels."""
        if dim in x.indexes and dim in y.indexes:
            return x.indexes[dim].equals(y.indexes[dim])
        # Axes without labels are refused if they are different parts of one source.
        return x.sizes[dim] == y.sizes[dim] == self.plan.source.sizes.get(dim)
