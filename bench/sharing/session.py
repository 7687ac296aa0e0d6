"""Starts a cluster and its store on this machine, and submits requests as users do."""

import argparse
import contextlib
import itertools
import statistics
import tempfile
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.common.distant_store import BUCKET, DistantStore, list_objects
from bench.sharing import answers
from bench.sharing.archive import CODECS, VARIABLES, Archive
from bench.sharing.ideal import Rates
from bench.sharing.traffic import STATISTICS, Request, reduce_flags
from support import ROOT, Cluster, S3Server, binary, gridshift

REQUEST_TIMEOUT_S = 3600
RESULTS_BUCKET = "results"
USUAL_STATISTICS = tuple(dict.fromkeys(itertools.chain(*STATISTICS)))
# The options that go to `distant-store` as they are, with their defaults.
STORE_OPTIONS = {
    "delay-ms": (30, "added to every request"),
    "tail-share": (0.04, "of the requests wait longer: one in N of them over N times as long"),
    "total-mb-s": (200.0, "the limit on bytes"),
    "max-requests-per-s": (500.0, "the limit on requests, beyond which the answer is 503"),
    "connection-mb-s": (90.0, "the speed of one connection"),
    "refuse-share": (0.0, "of the requests get 503 at any rate"),
    "trickle-share": (0.0, "of the bodies trickle"),
    "trickle-mb-s": (0.15, "the speed of a body that trickles"),
    "slow-link-mb-s": (1.25, "the speed of a slow link"),
}


@dataclass
class Response:
    request: Request
    # Where this machine finds the result.
    folder: str
    began: float
    ended: float
    status: dict

    @property
    def wait_s(self) -> float:
        return self.ended - self.began


class Session:
    """The operator of a cluster, and its users."""

    def __init__(self, options, archive: Archive, cluster: Cluster, store: DistantStore):
        self.options, self.archive, self.cluster, self.store = options, archive, cluster, store
        self.rates = Rates(options.total_mb_s * 1e6, options.max_requests_per_s)
        self._numbers, self._unchecked = itertools.count(), []
        # The slow link of each node, or 0.
        self._links = {}
        self.add_missing_nodes()
        self.use_new_source()

    def ask(self, command: str, *args) -> dict:
        return gridshift(command, self.cluster.location, *args, env=self.cluster.env)

    def add_missing_nodes(self):
        options, slow_links = self.options, count_slow_links(self.options)
        links = [0] * (options.nodes - slow_links) + list(range(1, slow_links + 1))
        for node, link in self._links.items():
            if node.poll() is None:
                links.remove(link)
        cache_bytes = int(options.cache_share * self.archive.total_bytes / options.nodes)
        size = (f"--threads={options.threads}", f"--memory={options.memory}")
        for link in links:
            env = self.store.env(link) if link else None
            node = add_node(self.cluster, *size, f"--local-cache={cache_bytes}", env=env)
            self._links[node] = link

    def use_new_source(self):
        """From now on, reads the archive under a name that nothing has been cached for."""
        self.source = f"s3://{BUCKET}/{uuid.uuid4().hex[:12]}"
        policy = ["--uniform-access"] * self.options.uniform_access
        self.ask("allow", f"--read={self.source}", *policy)

    def declare_source(self, names=USUAL_STATISTICS):
        """Has statistics precomputed. A short year makes them large beside its input, so these are
        only the ones that the users ask for, with room for all years."""
        variables = (f"--var={variable}" for variable in VARIABLES)
        self.ask("precompute", self.source, *variables, *reduce_flags(names), "--space=8GiB")

    def run(self, request: Request, *flags: str) -> Response:
        key = f"{RESULTS_BUCKET}/{next(self._numbers)}"
        folder = str(self.cluster.home / "buckets" / key)
        dest = f"s3://{key}" if self.options.results_in_bucket else folder
        began = time.time()
        status = gridshift(
            *("run", self.source, dest, f"--cluster={self.cluster.location}"),
            *request.flags(),
            *flags,
            env=self.cluster.env,
            timeout_s=REQUEST_TIMEOUT_S,
        )
        if "--detach" not in flags:
            self._unchecked.append((request, folder))
        return Response(request, folder, began, time.time(), status)

    def time_cold_globe(self) -> float:
        """The median time of the main job on input that nobody has read, after one to warm up."""
        waits_s = []
        for _ in range(4):
            waits_s.append(self.run(Request()).wait_s)
            self.use_new_source()
        return statistics.median(waits_s[1:])

    def check_answers(self):
        """Checks all results since the last call. This takes cores, so call it between timings."""
        answers.check_all(self.archive, self._unchecked)
        self._unchecked.clear()


def add_node(cluster: Cluster, *node_options, env=None):
    """Starts a node on its own loopback address, so that it counts as a machine."""
    number = len(cluster.nodes) + 1
    (scratch := cluster.scratch / str(number)).mkdir()
    own = (f"--listen=127.0.1.{number}:0", f"--scratch={scratch}")
    (node,) = cluster.add(1, "--scratch-budget=4GiB", "--cache=32GiB", *own, *node_options, env=env)
    return node


def count_slow_links(options) -> int:
    return round(options.slow_link_share * options.nodes)


def make_parser(description: str) -> argparse.ArgumentParser:
    """A parser with the options that `open_archive` and `open_session` need."""
    formatter = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser(description=description, formatter_class=formatter)
    parser.add_argument("--json", type=Path, help="where to save the figures")
    parser.add_argument("--work", help="for the nodes' files, their caches and the results")
    add = parser.add_argument_group("the archive").add_argument
    add("--pool", type=Path, default=ROOT / ".tools/pool", help="keeps 1.5 GB for each codec")
    add("--codec", choices=CODECS, default=CODECS[0], help="a zstd chunk cannot be read in parts")
    add("--steps-per-year", type=int, default=120, help="at least 24; 8766 is hourly")
    add = parser.add_argument_group("the cluster").add_argument
    add("--nodes", type=int, default=8, help="each on a loopback address of its own")
    add("--threads", type=int, default=3, help="of each node")
    add("--memory", default="2GiB", help="of each node")
    add("--cache-share", type=float, default=0.25, help="of the archive, in all local caches")
    add("--uniform-access", action="store_true", help="pass this to `gridshift allow`")
    add = parser.add_argument_group("the store").add_argument
    for name, (default, meaning) in STORE_OPTIONS.items():
        add(f"--{name}", type=type(default), default=default, help=meaning)
    add("--slow-link-share", type=float, default=0, help="of the nodes have a slow link")
    add("--results-in-bucket", action="store_true", help="behind the same delays; needs versitygw")
    return parser


def open_archive(options) -> Archive:
    if not 24 <= options.steps_per_year <= 8766:
        raise SystemExit("--steps-per-year must be from 24 to 8766")
    return Archive(options.pool, options.codec, options.steps_per_year)


@contextlib.contextmanager
def open_session(options, archive: Archive, program: Path | None = None) -> Iterator[Session]:
    """Yields a session on new nodes that run `program`, and then checks all its answers."""
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, binary, "BINARY", binary.BINARY)
        binary.BINARY = program or binary.BINARY
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        (home / "buckets" / RESULTS_BUCKET).mkdir(parents=True)
        archive.write_metadata(home / "archive")
        flags = [f"--{name}={vars(options)[name.replace('-', '_')]}" for name in STORE_OPTIONS]
        flags += [list_objects(home / "archive", archive.chunks)]
        flags += [f"--slow-links={count_slow_links(options)}"]
        if options.results_in_bucket:
            s3 = stack.enter_context(S3Server(home))
            flags += [f"--server={s3.host}:{s3.port}"]
        store = stack.enter_context(DistantStore(*flags))
        cluster = stack.enter_context(Cluster(home, env=store.env()))
        session = Session(options, archive, cluster, store)
        yield session
        session.check_answers()
