"""A cold two-year request beside a 30-year job, on a store that is the limit.

Prints each wait over the time alone, and how busy the store was during it. The long job is by year,
or over all its years as a whole, or has begun with the two years that the request asks for.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from pathlib import Path

from bench.sharing.archive import YEARS, Archive
from bench.sharing.session import (
    VARIANTS,
    Session,
    add_node,
    add_options,
    open_session,
    parse_options,
)
from bench.sharing.traffic import Request
from support import Cluster, binary, gridshift
from support.faults import SlowStore

LONG_YEARS = YEARS[:30]
# How long the long job has run when the request comes, over the request's time alone.
HEAD_START = 0.3
# The long job, and the request.
CASES = {
    "by year": (Request(years=LONG_YEARS, user="long"), Request()),
    "whole": (Request(years=LONG_YEARS, user="long", by=None), Request()),
    "within": (Request(years=LONG_YEARS, user="long"), Request(years=LONG_YEARS[:2])),
}


class FileSession(Session):
    """Reads the archive as files. They have one name, so nothing may be reused."""

    def __init__(self, store: SlowStore, bytes_per_s: float, *args):
        super().__init__(*args)
        self._store, self._bytes_per_s = store, bytes_per_s

    @property
    def source(self) -> str:
        return str(self.archive.folder / "zarr")

    def store_counts(self) -> dict:
        return {"chunk_bytes": self._store.served_bytes(), "bytes_per_s": self._bytes_per_s}

    def run(self, request: Request, *flags: str):
        return super().run(request, "--no-reuse", *flags)


@contextlib.contextmanager
def open_file_session(options: argparse.Namespace, variant_name: str):
    """Local nodes whose reads of the archive's files share one limit on bandwidth."""
    archive, variant = Archive(options.archive), VARIANTS[variant_name]
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, binary, "BINARY", binary.BINARY)
        binary.BINARY = options.baseline.resolve() if variant.is_baseline else binary.BINARY
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        bytes_per_s = archive.two_year_bytes / options.read_s
        store = SlowStore(home, archive.folder.resolve() / "zarr", bytes_per_s)
        cluster = stack.enter_context(Cluster(home, env=store.env | {"SLOW_STORE_IS_SHARED": "1"}))
        for _ in range(options.nodes):
            add_node(cluster)
        location, results = str(cluster.location), f"{home}/results"
        yield FileSession(store, bytes_per_s, archive, location, results, variant)


def measure(session: Session, case: str, alone_s: float) -> dict:
    long_request, request = CASES[case]
    session.use_new_source()
    long_job = session.run(long_request, "--detach").status["id"]
    time.sleep(HEAD_START * alone_s)
    before, began = session.store_counts(), time.monotonic()
    response = session.run(request)
    after, took_s = session.store_counts(), time.monotonic() - began
    gridshift("cancel", session.cluster, long_job)
    session.check(response)
    busy = (after["chunk_bytes"] - before["chunk_bytes"]) / after["bytes_per_s"] / took_s
    return {"case": case, "wait": round(response.wait_s / alone_s, 2), "busy": round(busy, 3)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, variants=["neither"])
    parser.add_argument("--files", action="store_true", help="read files, on local nodes")
    parser.add_argument("--repeats", type=int, default=3)
    options, runs = parse_options(parser), []
    for variant in options.variants:
        with (open_file_session if options.files else open_session)(options, variant) as session:
            alone_s = session.time_cold_request()
            for case in CASES:
                measured = [measure(session, case, alone_s) for _ in range(options.repeats)]
                runs += [{"variant": variant, "alone_s": alone_s} | run for run in measured]
                waits, busy = ([run[key] for run in measured] for key in ("wait", "busy"))
                print(
                    f"{variant}, {case}: alone {alone_s:.2f} s, median wait "
                    f"{statistics.median(waits)} of {waits}, store busy {busy}",
                    flush=True,
                )
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
