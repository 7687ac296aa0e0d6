"""Starts a cluster and its store, submits requests as users do, and checks the answers."""

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xarray as xr

from bench.sharing import store
from bench.sharing.archive import DEFAULT_GRID, QUANTILES, VARIABLES, Archive, coordinates
from bench.sharing.traffic import Request
from support import Cluster, binary, gridshift

REQUEST_TIMEOUT_S = 3600


@dataclass(frozen=True)
class Variant:
    """One way to start local nodes."""

    # The share of the archive that all nodes' local caches hold together.
    cache_share: float = 0
    # Whether the archive is declared with `gridshift precompute`.
    precomputes: bool = False
    # Whether the nodes run the binary that is given as --baseline.
    is_baseline: bool = False


VARIANTS = {
    "neither": Variant(),
    "cache": Variant(0.25),
    "precompute": Variant(precomputes=True),
    "both": Variant(0.25, precomputes=True),
    "baseline": Variant(is_baseline=True),
    "baseline-cache": Variant(0.25, is_baseline=True),
    "baseline-both": Variant(0.25, precomputes=True, is_baseline=True),
}


@dataclass
class Response:
    request: Request
    dest: str
    began: float
    ended: float
    status: dict

    @property
    def wait_s(self) -> float:
        return self.ended - self.began


class Session:
    """A client of a running cluster, whose S3 endpoint is that of `store.py`."""

    def __init__(
        self, archive: Archive, cluster: str, results: str, variant: Variant, add_node=None
    ):
        self.archive, self.cluster, self.results = archive, cluster, results
        self.variant = variant
        # Starts one more node, unless the cluster is somebody else's.
        self.add_node = add_node
        self._numbers = itertools.count()
        self.use_new_source()

    def use_new_source(self):
        """From now on, reads the archive under a name that nothing has been cached for."""
        self.source_name = uuid.uuid4().hex[:12]

    @property
    def source(self) -> str:
        return f"s3://{store.BUCKET}/{self.source_name}"

    def declare_source(self):
        """Has the usual statistics of the present source precomputed, if the variant does that."""
        if self.variant.precomputes:
            variables = (f"--var={variable}" for variable in VARIABLES)
            gridshift("precompute", self.cluster, self.source, *variables, "--by=year")

    def store_counts(self) -> dict:
        """What the store has served of the present source."""
        return self.ask_store(f"counts/{self.source_name}")

    def ask_store(self, path: str) -> dict:
        url = f"{os.environ['AWS_ENDPOINT_URL']}/{path}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
            return json.load(reply)

    def status(self) -> dict:
        return gridshift("status", self.cluster)

    def run(self, request: Request, *flags: str) -> Response:
        dest = f"{self.results}/{self.source_name}-{next(self._numbers)}"
        (rows, columns), (tiles, codec) = request.slices(self.archive.grid), request.layout
        tile = self.archive.grid[0] // tiles
        first, last = request.months
        began = time.time()
        status = gridshift(
            *("run", self.source, dest, f"--cluster={self.cluster}"),
            *(f"--user={request.user}", f"--var={request.variable}", f"--codec={codec}"),
            f"--sel=time={request.years[0]}-{first:02}..{request.years[-1]}-{last:02}",
            *(f"--isel=lat={rows.start}:{rows.stop}", f"--isel=lon={columns.start}:{columns.stop}"),
            f"--chunks={'time=year,' if request.by else ''}lat={tile},lon={tile}",
            f"--by={request.by}" if request.by else "--over=time",
            *reduce_flags(request.statistics),
            *flags,
            timeout_s=REQUEST_TIMEOUT_S,
        )
        return Response(request, dest, began, time.time(), status)

    def time_cold_request(self, is_declared=False) -> float:
        """The median time of the main job on input that nobody has read, after one to warm up."""
        waits_s = []
        for _ in range(4):
            if is_declared:
                self.declare_source()
            response = self.run(Request())
            self.check(response)
            waits_s.append(response.wait_s)
            self.use_new_source()
        return statistics.median(waits_s[1:])

    def check(self, response: Response):
        check_answer(self.archive, response)


def check_answer(archive: Archive, response: Response):
    """Requires every label, count and value to equal NumPy's, bit for bit. Of a cancelled job,
    it checks the periods that are committed."""
    is_cancelled = response.status["state"] == "cancelled"
    if is_cancelled and not response.status["sub_shuffles_committed"]:
        return
    request, result = response.request, xr.open_zarr(response.dest, chunks=None).load()
    region = request.slices(archive.grid)

    def require(found, expected, what: str):
        if not np.array_equal(found, expected, equal_nan=True):
            raise AssertionError(f"wrong {what} in {response.dest}: {request}")

    labels, periods = zip(*request.periods(), strict=True)
    if request.by:
        require(result["time"], np.array(labels, "datetime64[ns]"), "dates")
    else:
        result = result.expand_dims("time")
    if is_cancelled:
        counts = select_statistic(result, request.variable, "count")
        (present,) = np.nonzero((counts >= 0).any(["lat", "lon"]).values)
        # A period that commits while its job is being cancelled may not be counted.
        counted = response.status["sub_shuffles_committed"]
        require(len(present) >= counted, True, f"periods: {len(present)} of {counted}")
        result, periods = result.isel(time=present), [periods[at] for at in present]
    for (dim, labels), part in zip(coordinates(archive.grid).items(), region, strict=True):
        require(result[dim], labels[part], dim)
    answers = [archive.expected(request.variable, days) for days in periods]
    for name in (*request.statistics, "count"):
        found = select_statistic(result, request.variable, name)
        require(found, [answer[name][region] for answer in answers], name)


def reduce_flags(names: tuple[str, ...]) -> list[str]:
    levels = ",".join(str(QUANTILES[name]) for name in names if name in QUANTILES)
    others = [f"--reduce={name}" for name in names if name not in QUANTILES]
    return [f"--reduce=quantile:{levels}", *others] if levels else others


def select_statistic(result: xr.Dataset, variable: str, name: str) -> xr.DataArray:
    long_name = f"{variable}_{'quantile' if name in QUANTILES else name}"
    array = result[long_name if long_name in result else variable]
    return array.sel(quantile=QUANTILES[name]) if "quantile" in array.dims else array


def add_options(parser: argparse.ArgumentParser, variants: list[str]):
    """The options that `open_session` needs."""
    add = parser.add_argument
    add("archive", type=Path, help="a folder; the archive is written there if it is not yet")
    add("--grid", default=DEFAULT_GRID, help="of a new archive, which by default takes 2 GB")
    add("--json", type=Path, help="where to save the figures")
    add("--variants", nargs="+", choices=VARIANTS, default=variants)
    add = parser.add_argument_group("on local nodes").add_argument
    add("--baseline", type=Path, help="the older binary that the baseline variants run")
    add("--nodes", type=int, default=16)
    add("--read-s", type=float, default=store.DEFAULT_READ_S, help="the time to serve two years")
    add("--work", help="where the nodes keep their files")
    add = parser.add_argument_group("on a running cluster").add_argument
    add("--cluster", help="its nodes and this script have AWS_ENDPOINT_URL set to store.py")
    add("--results", help="a folder or s3:// URL that its nodes can write to")


def parse_options(parser: argparse.ArgumentParser) -> argparse.Namespace:
    options = parser.parse_args()
    if bool(options.cluster) != bool(options.results):
        parser.error("--cluster and --results go together")
    if options.cluster and len(options.variants) > 1:
        parser.error("--cluster needs one variant, which says how its nodes were started")
    if not options.baseline and any(VARIANTS[name].is_baseline for name in options.variants):
        parser.error("the baseline variants need --baseline")
    Archive.open_or_write(options.archive, options.grid)
    return options


@contextlib.contextmanager
def open_session(options: argparse.Namespace, variant_name: str):
    """Yields a session on `--cluster`, or else on new local nodes with a store of their own."""
    archive, variant = Archive(options.archive), VARIANTS[variant_name]
    if options.cluster:
        yield Session(archive, options.cluster, options.results, variant)
        return
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, binary, "BINARY", binary.BINARY)
        binary.BINARY = options.baseline.resolve() if variant.is_baseline else binary.BINARY
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        stack.enter_context(local_store(archive, options.read_s))
        cache_bytes = int(variant.cache_share * archive.total_bytes / options.nodes)
        cache = [f"--local-cache={cache_bytes}"] if cache_bytes else []
        cluster = stack.enter_context(local_cluster(home, options.nodes, *cache))
        yield Session(
            archive,
            str(cluster.location),
            f"{home}/results",
            variant,
            lambda: add_node(cluster, *cache),
        )


@contextlib.contextmanager
def local_store(archive: Archive, read_s: float):
    """Runs `store.py`, and points the AWS variables of this process and its children at it."""
    command = [sys.executable, "-m", store.__name__, archive.folder, f"--read-s={read_s}"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*command, "--exit-with-stdin"], **pipes) as server:
        os.environ |= {
            "AWS_ENDPOINT_URL": server.stdout.readline().strip(),
            "AWS_ACCESS_KEY_ID": "unchecked",
            "AWS_SECRET_ACCESS_KEY": "unchecked",
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
        }
        yield


@contextlib.contextmanager
def local_cluster(home: Path, nodes: int, *node_options):
    with Cluster(home) as cluster:
        for _ in range(nodes):
            add_node(cluster, *node_options)
        yield cluster


def add_node(cluster: Cluster, *node_options):
    """Starts a one-thread node on its own loopback address, so that it counts as a machine."""
    number = len(cluster.nodes) + 1
    (scratch := cluster.scratch / str(number)).mkdir()
    budgets = ("--threads=1", "--memory=1GiB", "--scratch-budget=4GiB", "--cache=32GiB")
    own = (f"--listen=127.0.1.{number}:0", f"--scratch={scratch}")
    cluster.add(1, *budgets, *own, *node_options)
