"""Random requests over random stores, against xarray, NumPy, cftime and exact arithmetic."""

import math
import os
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from support.data.archives import write
from support.data.oracle import FREQUENCIES, METHODS, OPS, Request

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 60))
CALENDARS = ("standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day")
DTYPES = ("f4", "f8", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8")


@dataclass
class Store:
    """A compact description, so that Hypothesis shrinks it well. The values come from `seed`."""

    sizes: dict[str, int]
    chunks: dict[str, int]
    dtype: str
    attrs: dict
    missing_share: float
    calendar: str
    step_hours: int
    descending: bool
    zarr_format: int
    sharded: bool
    seed: int

    def dataset(self) -> xr.Dataset:
        """Undecoded, so that the stored bits and attributes are exactly these."""
        random, shape = np.random.default_rng(self.seed), tuple(self.sizes.values())
        if self.dtype.startswith("f"):
            values = random.normal(size=shape) * 10.0 ** random.integers(-6, 7, shape)
        else:
            limits = np.iinfo(self.dtype)
            values = random.integers(max(limits.min, -(2**40)), min(limits.max, 2**40), shape)
        values = values.astype(self.dtype)
        hole = self.attrs.get("_FillValue", np.nan if self.dtype.startswith("f") else 1)
        values[random.random(shape) < self.missing_share] = hole
        hours = random.integers(1, 2 * self.step_hours, self.sizes["time"], endpoint=True).cumsum()
        time = {"units": "hours since 1999-12-25 06:00:00", "calendar": self.calendar}
        direction = -1 if self.descending else 1
        labels = {dim: 1.5 * np.arange(size)[::direction] for dim, size in self.sizes.items()}
        labels["time"] = ("time", hours, time)
        return xr.Dataset({"t2m": (list(self.sizes), values, self.attrs)}, labels)

    def write(self, path: Path) -> Path:
        sharding = {"shards": tuple(2 * length for length in self.chunks.values())}
        encoding = sharding if self.sharded and self.zarr_format == 3 else {}
        return write(self.dataset(), path, self.chunks, self.zarr_format, **encoding)


@st.composite
def stores(draw) -> Store:
    space = ["lat", "lon", "level", "member"][: draw(st.integers(0, 4))]
    longest = (1, 12, 7, 4, 3)[len(space)]
    sizes = {
        dim: draw(st.integers(1, 60 if dim == "time" else longest))
        for dim in draw(st.permutations(["time", *space]))
    }
    chunks = {dim: draw(st.integers(1, size + 1)) for dim, size in sizes.items()}
    assume(math.prod(math.ceil(sizes[dim] / chunks[dim]) for dim in sizes) <= 400)
    masks = {"_FillValue": st.just(7)}
    packing = {"scale_factor": st.sampled_from([0.1, -3.0]), "add_offset": st.just(273.15)}
    return Store(
        sizes,
        chunks,
        dtype=draw(st.sampled_from(DTYPES)),
        attrs=draw(st.fixed_dictionaries({}, optional=masks | packing)),
        missing_share=draw(st.sampled_from([0, 0.1, 0.9])),
        calendar=draw(st.sampled_from(CALENDARS)),
        step_hours=draw(st.sampled_from([1, 9, 100, 900])),
        descending=draw(st.booleans()),
        zarr_format=draw(st.sampled_from([3, 2])),
        sharded=draw(st.booleans()),
        seed=draw(st.integers(0, 2**16)),
    )


def draw_selection(draw, dataset: xr.Dataset, request: Request):
    for dim, size in dataset.sizes.items():
        how = draw(st.sampled_from(["whole", "whole", "sel", "isel"]))
        first = draw(st.integers(0, size - 1))
        last = draw(st.integers(first, size - 1))
        if how == "isel":
            request.isel[dim] = (first, last + 1)
        elif how == "sel" and dim == "time":
            labels = dataset[dim].dt.strftime("%Y-%m-%dT%H").values[[first, last]]
            precision = st.sampled_from([4, 7, 10, 13])
            request.sel[dim] = tuple(label[: draw(precision)] for label in labels)
        elif how == "sel":
            request.sel[dim] = tuple(dataset[dim].values[[first, last]].tolist())


def draw_reduction(draw, store: Store, request: Request):
    q = st.sampled_from([0, 0.05, 0.5, 0.9, 1]) | st.floats(0, 1, allow_subnormal=False)
    quantiles = st.lists(q, min_size=1, max_size=3, unique=True).map(
        lambda qs: "quantile:" + ",".join(map(str, qs))
    )
    ops = st.lists(quantiles | st.sampled_from(OPS), min_size=1, max_size=4, unique_by=op_name)
    request.reduce = tuple(draw(ops))
    if "quantile" in map(op_name, request.reduce):
        request.method = draw(st.sampled_from(METHODS))
    request.by = draw(st.none() | st.sampled_from(periods(store)))
    over = draw(st.lists(st.sampled_from(list(store.sizes)), unique=True))
    request.over = tuple(dict.fromkeys(over + ["time"] * bool(over and request.by)))


def op_name(op: str) -> str:
    return op.partition(":")[0]


def periods(store: Store) -> list[str]:
    """Days only where there are not thousands of them."""
    return list(FREQUENCIES)[: 3 if store.step_hours < 100 else 2]


@st.composite
def cases(draw, reduces: bool) -> tuple[Store, Request]:
    store, request = draw(stores()), Request()
    draw_selection(draw, xr.decode_cf(store.dataset()), request)
    if reduces:
        draw_reduction(draw, store, request)
    reduced = (request.over or ("time",)) if reduces else ()
    for dim, size in store.sizes.items():
        rules = st.integers(1, size + 1) | st.just("all")
        if dim == "time":
            rules |= st.sampled_from(periods(store))
        if dim not in reduced and draw(st.booleans()):
            request.chunks[dim] = draw(rules)
    return store, request


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("reduces", [False, True], ids=["rechunk", "reduce"])
@settings(max_examples=EXAMPLES)
@given(data=st.data())
def test_any_request_on_any_store(cluster, reduces, data):
    store, request = data.draw(cases(reduces))
    with tempfile.TemporaryDirectory() as home:
        source, dest = store.write(Path(home, "in")), Path(home, "out")
        cluster.run(source, dest, *request)
        request.check(source, dest)
