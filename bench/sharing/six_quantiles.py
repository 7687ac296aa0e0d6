"""Six users ask for six quantiles of the same two years, evenly within half a job's time.

Prints the bytes that the store served over those of the input, and each wait over the time alone.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from bench.sharing.blame import StoreLog
from bench.sharing.ideal import needs
from bench.sharing.session import Session, make_parser, open_archive, open_session
from bench.sharing.traffic import USERS, Request

QUANTILES = ("p90", "p95", "p50", "p99", "p10", "p75")


def measure(session: Session, alone_s: float) -> dict:
    session.use_new_source()
    if session.options.precompute:
        session.declare_source(QUANTILES)
    began = time.time()
    with ThreadPoolExecutor(len(QUANTILES)) as users:
        running = []
        for user, quantile in zip(USERS, QUANTILES, strict=False):
            running.append(users.submit(session.run, Request(statistics=(quantile,), user=user)))
            time.sleep(alone_s / 2 / (len(QUANTILES) - 1))
    needed_bytes, _ = needs(session.archive, [Request()])
    return {
        "alone_s": round(alone_s, 2),
        "read": round(StoreLog(session, began).served_bytes / needed_bytes, 2),
        "waits": [round(response.result().wait_s / alone_s, 2) for response in running],
    }


def main():
    parser = make_parser(__doc__)
    parser.add_argument("--precompute", action="store_true", help="declare the archive")
    parser.add_argument("--repeats", type=int, default=3)
    options, runs = parser.parse_args(), []
    with open_session(options, open_archive(options)) as session:
        alone_s = session.time_cold_globe()
        for _ in range(options.repeats):
            runs.append(measure(session, alone_s))
            print("alone {alone_s} s, read {read}, waits {waits}".format(**runs[-1]), flush=True)
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
