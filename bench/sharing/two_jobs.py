"""A cold two-year request beside a 30-year job, on a shared file system that is the limit.

Prints each wait over the time alone, and how busy the store was during it. The long job is by year,
or over all its years as a whole, or has begun with the two years that the request asks for.
Of the store's options, only --total-mb-s applies. For a bucket, see `day.py`.
"""

import contextlib
import json
import statistics
import tempfile
import time
from pathlib import Path

from bench.sharing.archive import YEARS
from bench.sharing.session import Response, Session, make_parser, open_archive
from bench.sharing.traffic import Request
from support import Cluster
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

    def __init__(self, folder: Path, *args):
        self.source = str(folder)
        super().__init__(*args)

    def use_new_source(self):
        pass

    def run(self, request: Request, *flags: str) -> Response:
        return super().run(request, "--no-reuse", *flags)


@contextlib.contextmanager
def open_file_session(options):
    """Local nodes whose reads of the archive's files share one limit on bandwidth."""
    archive = open_archive(options)
    with contextlib.ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        # Hard links must be on the pool's file system.
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=archive.pool.parent)))
        archive.write_metadata(folder)
        for key, file in archive.chunks.items():
            (folder / key).parent.mkdir(parents=True, exist_ok=True)
            (folder / key).hardlink_to(file)
        store = SlowStore(home, folder, options.total_mb_s * 1e6)
        limit = {"SLOW_STORE_FOLDER": str(folder), "SLOW_STORE_IS_SHARED": "1"}
        cluster = stack.enter_context(Cluster(home, env=store.env | limit))
        session = FileSession(folder, options, archive, cluster, store)
        yield session
        session.check_answers()


def measure(session: Session, case: str, alone_s: float) -> dict:
    long_request, request = CASES[case]
    long_job = session.run(long_request, "--detach").status["id"]
    time.sleep(HEAD_START * alone_s)
    before = session.store.served_bytes()
    wait_s = session.run(request).wait_s
    busy = (session.store.served_bytes() - before) / session.rates.bytes_per_s / wait_s
    session.ask("cancel", long_job)
    return {"case": case, "wait": round(wait_s / alone_s, 2), "busy": round(busy, 3)}


def main():
    parser = make_parser(__doc__)
    parser.set_defaults(cache_share=0)
    parser.add_argument("--repeats", type=int, default=3)
    options, runs = parser.parse_args(), []
    with open_file_session(options) as session:
        alone_s = session.time_cold_globe()
        for case in CASES:
            measured = [measure(session, case, alone_s) for _ in range(options.repeats)]
            runs += [{"alone_s": alone_s} | run for run in measured]
            waits, busy = ([run[key] for run in measured] for key in ("wait", "busy"))
            print(
                f"{case}: alone {alone_s:.2f} s, median wait "
                f"{statistics.median(waits)} of {waits}, store busy {busy}",
                flush=True,
            )
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
