"""A cached result serves every request that it contains, with the bytes of a cold run."""

import json
import shutil
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from hypothesis import event, given, settings
from hypothesis import strategies as st

from support import Cluster, Opens, gridshift
from support.data import archives
from support.events import log_filter
from support.watch import tree_hashes

CACHE = "--cache=1GiB"
YEARLY = ("--var=t2m", "--by=year")
P90 = (*YEARLY, "--reduce=quantile:0.9")
SEVERAL = (*YEARLY, "--reduce=quantile:0.1,0.5,0.9", "--reduce=mean", "--reduce=std")
TILES = "--chunks=lat=4,lon=5"
LOG = "--log=" + ",".join(map(log_filter, ("copy_started", "copy_reassigned")))


@pytest.fixture(scope="module")
def caching(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("caching")) as cluster:
        cluster.add(3, CACHE, LOG)
        yield cluster


@pytest.fixture
def source(tmp_path):
    """2019 to 2021, a day to a chunk."""
    return archives.write(archives.weather(1096), tmp_path / "source.zarr", {"time": 1})


def what_a_user_gets(dest: Path):
    """The hash of every file, what the manifests say of the input, and their hashes of elements."""
    slots = dest.glob("__gridshift/*/slots/*")
    manifests = [json.loads(slot.read_text())["record"] for slot in slots]
    assert manifests
    elements = {
        it["sub_shuffle"]: (it["versions"].pop("partly_filled"), it["hashed_with"])
        for it in manifests
    }
    fields = ("label", "counts", "valid_by_period", "versions")
    of_input = {it["sub_shuffle"]: [it[field] for field in fields] for it in manifests}
    return tree_hashes(dest, lambda key: key.parts[0] != "__gridshift"), of_input, elements


def run_and_compare(cluster, source, *request):
    """Runs a request, and checks it against a cold run of the same."""
    with tempfile.TemporaryDirectory(dir=cluster.home) as home:
        outcome = cluster.run(source, Path(home, "warm"), *request)
        cold = cluster.run(source, Path(home, "cold"), *request, "--no-reuse")
        *got, elements = what_a_user_gets(Path(home, "warm"))
        *expected, cold_elements = what_a_user_gets(Path(home, "cold"))
        assert got == expected
        # A part of a cached result has read no element to hash. It has no hash, or that of the
        # cached results which it names (journal 934).
        others = {index: own for index, own in elements.items() if own != cold_elements[index]}
        for index, (hashes, cached_results) in others.items():
            assert bool(hashes) == bool(cached_results)
            if hashes:
                assert hashes["other_versions"] == cold_elements[index][0]["other_versions"]
        assert len(others) <= outcome["sub_shuffles_reused"]
        assert outcome["valid_elements"] == cold["valid_elements"]
        assert cold["input_chunks"] > 0
        gridshift("verify", Path(home, "warm"))
    return outcome


def test_contained_requests_open_no_input_chunk(caching, source, tmp_path):
    caching.run(source, tmp_path / "all", *SEVERAL, TILES)
    contained = [
        (*SEVERAL, TILES, "--isel=lat=1:6", "--isel=lon=3:4"),
        (*SEVERAL, TILES, "--isel=lat=0:8"),
        (*SEVERAL, TILES, "--isel=lat=1:9"),
        (*SEVERAL, "--chunks=lat=5,lon=4"),
        (*SEVERAL, "--chunks=time=all,lat=2,lon=9"),
        (*SEVERAL, TILES, "--codec=blosc"),
        (*SEVERAL, TILES, "--codec=none"),
        (*P90, TILES),
        (*YEARLY, "--reduce=std", "--reduce=quantile:0.9,0.1"),
        (*YEARLY, "--reduce=count"),
        ("--var=t2m", "--reduce=mean", "--sel=time=2020..2020"),
    ]
    for number, request in enumerate(contained):
        with Opens(source / "t2m/c") as opens:
            caching.run(source, tmp_path / f"{number}", *request, "--user=bo")
        assert not opens.paths, request
        assert run_and_compare(caching, source, *request)["input_chunks"] == 0, request


def test_other_values_are_not_taken_from_it(caching, source, tmp_path):
    north = "--isel=lat=0:8"
    caching.run(source, tmp_path / "all", *SEVERAL, north)
    caching.run(source, tmp_path / "zonal", *YEARLY, "--reduce=max", "--over=time,lon", north)
    for request in [
        (*YEARLY, "--reduce=quantile:0.8,0.9", north),
        (*YEARLY, "--reduce=median", north),
        (*P90, "--method=nearest", north),
        (*P90, "--min-count=360", north),
        (*P90, "--absent-chunks=fill", north),
        (*YEARLY, "--reduce=std:ddof=1", north),
        (*P90, "--isel=lat=1:9"),
        (*P90, "--sel=time=2019-02-01..2019-12-31", north),
        ("--var=t2m", "--reduce=mean", north),
        ("--var=t2m", "--reduce=mean", "--by=month", "--sel=time=2019..2019", north),
        (*YEARLY, "--reduce=max", "--over=time,lon", "--isel=lon=0:13", north),
        (*YEARLY, "--reduce=max", north),
    ]:
        assert run_and_compare(caching, source, *request)["sub_shuffles_reused"] == 0, request


@pytest.mark.parametrize("frequencies", [("year", "YE"), ("YE", "year")], ids="-then-".join)
def test_the_same_years_under_other_labels(caching, tmp_path, frequencies):
    # Chunks that cross the new year put several years into one sub-shuffle.
    source = archives.write(archives.weather(1096), tmp_path / "source.zarr", {"time": 100})
    first, second = [("--var=t2m", f"--by={by}", "--reduce=quantile:0.9") for by in frequencies]
    caching.run(source, tmp_path / "first", *first)
    assert run_and_compare(caching, source, *second)["input_chunks"] == 0


def test_a_rechunk_serves_only_its_repeats(caching, source, tmp_path):
    rechunk = ("--var=t2m", "--chunks=time=year")
    caching.run(source, tmp_path / "all", *rechunk)
    assert run_and_compare(caching, source, *rechunk)["input_chunks"] == 0
    assert run_and_compare(caching, source, *rechunk, "--isel=lat=0:4")["input_chunks"] == 1096


def test_several_results_serve_one_request_together(caching, source, tmp_path):
    caching.run(source, tmp_path / "north", *P90, "--isel=lat=0:5")
    caching.run(source, tmp_path / "south", *P90, "--isel=lat=4:9", "--codec=gzip")
    caching.run(source, tmp_path / "mean", *YEARLY, "--reduce=mean")
    assert run_and_compare(caching, source, *P90, "--reduce=mean")["input_chunks"] == 0


def test_ranges_that_overlap_in_part_share_their_whole_years(caching, source, tmp_path):
    caching.run(source, tmp_path / "all", *SEVERAL, "--sel=time=2019..2020")
    later = run_and_compare(caching, source, *P90, "--sel=time=2019-12-01..2021-12-31")
    assert (later["sub_shuffles_reused"], later["input_chunks"]) == (1, 31 + 365)


@pytest.mark.parametrize("codec", ["none", "zstd", "gzip", "blosc"])
def test_every_layout_of_shards_is_read_and_written(caching, tmp_path, codec):
    """Chunks of one cell are coalesced, and those of 4 x 4 cells form shards of tiles."""
    data = archives.weather(300, grid=(160, 160))
    source = archives.write(data, tmp_path / "source.zarr", {"time": 100})
    several = ("--var=t2m", "--reduce=quantile:0.2,0.9", "--reduce=max")
    layouts = ["--chunks=lat=1,lon=1", "--chunks=lat=4,lon=4", "--chunks=lat=70,lon=90"]
    for number, cached in enumerate(layouts[:2]):
        archive = shutil.copytree(source, tmp_path / f"source{number}.zarr")
        caching.run(archive, tmp_path / f"{number}", *several, cached, f"--codec={codec}")
        assert "sharding_indexed" in (tmp_path / f"{number}/t2m_max/zarr.json").read_text()
        for wanted in layouts:
            request = (*several, wanted, "--isel=lat=3:158", "--isel=lon=1:160")
            assert run_and_compare(caching, archive, *request)["input_chunks"] == 0


def test_only_a_change_inside_the_region_makes_a_result_stale(caching, tmp_path):
    data = archives.weather(365)
    source = archives.write(data, tmp_path / "source.zarr", {"time": 73, "lat": 5})
    caching.run(source, tmp_path / "all", *P90, "--chunks=lat=9")
    hot = xr.open_zarr(source, consolidated=False).isel(time=slice(73), lat=slice(5, 9)).load() + 50
    hot.drop_vars("lon").to_zarr(source, region="auto", consolidated=False)

    assert run_and_compare(caching, source, *P90, "--isel=lat=0:4")["input_chunks"] == 0
    assert run_and_compare(caching, source, *P90, "--isel=lat=6:9")["input_chunks"] == 5


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("damage", [flip_a_bit, Path.unlink], ids=["flipped", "lost"])
@pytest.mark.parametrize("name", ["0", "entry", "description", "versions"])
def test_a_damaged_result_costs_only_time(new_cluster, tmp_path, name, damage):
    cluster, data = new_cluster(1, CACHE), archives.weather(365)
    source = archives.write(data, tmp_path / "source.zarr", {"time": 73, "lat": 5})
    part = (*P90, "--isel=lat=0:5")
    # Without a codec, only the checksum can notice a flipped bit.
    cluster.run(source, tmp_path / "all", *P90, "--chunks=lat=9", "--codec=none")
    assert cluster.run(source, tmp_path / "before", *part)["input_chunks"] == 0
    (path,) = cluster.location.glob(f"cache/*/{name}")
    damage(path)
    if damage is flip_a_bit and name == "versions":
        path.write_bytes(bytes(path.stat().st_size))  # That bit may be of a version that is unused.
    assert run_and_compare(cluster, source, *part)["input_chunks"] == 5


def test_descriptions_outlive_every_node(new_cluster, source, tmp_path):
    cluster = new_cluster(2, CACHE)
    cluster.run(source, tmp_path / "all", *SEVERAL)
    cluster.kill()
    cluster.add(1, CACHE)
    assert run_and_compare(cluster, source, *P90, TILES)["input_chunks"] == 0


def test_a_copy_is_spread_over_the_nodes(new_cluster, tmp_path):
    cluster = new_cluster(3, CACHE, LOG)
    source = archives.write(archives.weather(20, (30, 30)), tmp_path / "source.zarr", {"time": 5})
    cluster.run(source, tmp_path / "all", *P90)
    run_and_compare(cluster, source, *P90, "--chunks=lat=2,lon=2")
    assert [it["nodes"] for it in cluster.events("copy_started")] == [3]
    assert not cluster.events("copy_reassigned")


def test_a_result_larger_than_memory_is_rewritten_within_the_budget(budgeted, tmp_path):
    nodes, env = budgeted(0, 96, 512), {"GRIDSHIFT_TUNING": "small_result_bytes=1GiB"}
    for _ in range(2):
        nodes.add("--cache=4GiB", env=env)
    source = archives.write(archives.weather(2, (3000, 3000)), tmp_path / "in", {"lat": 251})
    two = ("--var=t2m", "--reduce=quantile:0.1,0.9")
    with nodes.enforced():
        nodes.cluster.run(source, tmp_path / "all", *two, "--chunks=lat=300,lon=300")
        for tiles in ("lat=500,lon=500", "lat=10,lon=2999", "lat=40,lon=40"):
            request = (*two, f"--chunks={tiles}", "--isel=lon=1:3000")
            assert run_and_compare(nodes.cluster, source, *request)["input_chunks"] == 0


# Random pairs of requests, against a model of containment that shares no code with the engine.

SIZES = {"time": 400, "lat": 9, "lon": 14}
DATES = xr.date_range("2019-01-01", periods=SIZES["time"])
LEVELS = (0.0, 0.02, 0.1, 0.5, 0.9, 1.0)
OTHERS = ("mean", "sum", "min", "max", "median", "std", "std:ddof=1", "var", "idxmax", "count")


@dataclass(frozen=True)
class Request:
    ranges: dict[str, range]
    over: tuple[str, ...]
    by: str | None
    levels: tuple[float, ...]
    method: str
    others: tuple[str, ...]
    min_count: int
    storage: tuple[str, ...]

    def flags(self) -> list[str]:
        quantile = f"quantile:{','.join(map(str, self.levels))}:method={self.method}"
        reductions = [*([quantile] if self.levels else []), *self.others] or ["count"]
        return [
            *("--var=t2m", f"--over={','.join(self.over)}", f"--min-count={self.min_count}"),
            *(f"--isel={dim}={it.start}:{it.stop}" for dim, it in self.ranges.items()),
            *(f"--reduce={reduction}" for reduction in reductions),
            *([f"--by={self.by}"] if self.by else []),
            *self.storage,
        ]

    def statistics(self) -> set:
        return {(level, self.method) for level in self.levels} | {*self.others, "count"}

    def cells(self, dim: str) -> set:
        """What each cell along `dim` is made of: one index, or a group of them."""
        indices = self.ranges[dim]
        if dim not in self.over:
            return set(indices)
        form = {"year": "%Y", "month": "%Y-%m"}.get(self.by or "", "") if dim == "time" else ""
        periods = [DATES[index].strftime(form) for index in indices]
        return {
            tuple(at for at, it in zip(indices, periods, strict=True) if it == period)
            for period in periods
        }


def ranges_in(outer: range, cuts=()):
    """Any range within `outer`. Its ends are often those of `outer`, or among `cuts`."""
    likely = [outer.start, outer.stop, *(cut for cut in cuts if cut in outer)]
    ends = st.sampled_from(likely) | st.sampled_from(likely) | st.integers(outer.start, outer.stop)
    pairs = st.lists(ends, min_size=2, max_size=2, unique=True).map(lambda it: range(*sorted(it)))
    return st.just(outer) | pairs


@st.composite
def requests(draw, like: Request | None = None) -> Request:
    """Any request, or one that takes most of its choices from within the one that it is `like`."""

    def choose(anything, within=None):
        return draw(within(like) if like and draw(st.integers(0, 11)) < 11 else anything)

    def some(items):
        names = {"unique_by": lambda it: str(it).split(":")[0], "max_size": 4}
        return st.lists(st.sampled_from(items), **names).map(tuple) if items else st.just(())

    def same(field, *values):
        return choose(st.sampled_from(values), lambda it: st.just(getattr(it, field)))

    def draw_range(dim):
        cuts = np.flatnonzero(DATES.day == 1).tolist() if dim == "time" else ()
        return choose(
            ranges_in(range(SIZES[dim]), cuts), lambda it: ranges_in(it.ranges[dim], cuts)
        )

    over = same("over", ("time",), ("time",), ("time", "lon"), ("lat", "lon"), ("lat",))
    others = choose(some(OTHERS), lambda it: some(it.others))
    kept = [dim for dim in ("lat", "lon") if dim not in over]
    chunks = [f"{dim}={draw(st.integers(2, SIZES[dim]))}" for dim in kept]
    chunks += [f"time={draw(st.sampled_from(['all', 'year', 100]))}"] * draw(st.integers(0, 1))
    codec = draw(st.sampled_from(["none", "zstd", "zstd:3", "gzip", "blosc"]))
    return Request(
        ranges={dim: draw_range(dim) for dim in SIZES},
        over=over,
        by=same("by", "month", "year", None) if "time" in over else None,
        levels=choose(some(LEVELS), lambda it: some(it.levels)),
        method=same("method", "linear", "nearest", "hazen"),
        others=tuple(it for it in others if it != "idxmax" or len(over) == 1),
        min_count=same("min_count", 0, 0, 9, 30),
        storage=(f"--codec={codec}", *([f"--chunks={','.join(chunks)}"] if chunks else [])),
    )


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    """Floats with ties and both zeros, the same in smaller chunks, and packed integers."""
    home, data = tmp_path_factory.mktemp("sources"), archives.weather(SIZES["time"])
    data["t2m"] = ((data.t2m - 280) / 4).round()
    packing = {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -999}
    return [
        archives.write(data, home / "whole.zarr", {"time": 40}),
        archives.write(data, home / "split.zarr", {"time": 73, "lat": 5, "lon": 7}),
        archives.write(data, home / "packed.zarr", {"time": 31}, **packing),
    ]


@settings(max_examples=60)
@given(data=st.data())
def test_any_request_after_any_other(caching, sources, data):
    first = data.draw(requests())
    second = data.draw(requests(like=first))
    with tempfile.TemporaryDirectory(dir=caching.home) as home:
        # A new name, so that the cache knows nothing of it.
        source = shutil.copytree(data.draw(st.sampled_from(sources)), Path(home, "source.zarr"))
        caching.run(source, Path(home, "first"), *first.flags())
        outcome = run_and_compare(caching, source, *second.flags())

    has_statistics = second.statistics() <= first.statistics()
    has_statistics &= second.min_count == first.min_count
    if has_statistics and all(second.cells(dim) <= first.cells(dim) for dim in SIZES):
        event("contained")
        assert outcome["input_chunks"] == 0
    elif has_statistics and all(second.cells(dim) & first.cells(dim) for dim in SIZES):
        event("contained in part")
        assert outcome["input_chunks"] > 0
    else:
        event("not contained")
        assert outcome["sub_shuffles_reused"] == 0
