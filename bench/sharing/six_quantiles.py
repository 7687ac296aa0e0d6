"""Six users ask for six quantiles of the same two years, evenly within half a job's time.

Prints the bytes that the store served over those of the input, and each wait over the time alone.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

from bench.sharing.session import Session, add_options, open_session, parse_options
from bench.sharing.traffic import USERS, Request

QUANTILES = ("p90", "p95", "p50", "p99", "p10", "p75")


def measure(session: Session, alone_s: float) -> dict:
    session.use_new_source()
    session.declare_source()
    with ThreadPoolExecutor(len(QUANTILES)) as users:
        running = []
        for user, quantile in zip(USERS, QUANTILES, strict=False):
            running.append(users.submit(session.run, Request(statistics=(quantile,), user=user)))
            time.sleep(alone_s / 2 / (len(QUANTILES) - 1))
    responses = [response.result() for response in running]
    for response in responses:
        session.check(response)
    return {
        "alone_s": round(alone_s, 2),
        "read": round(session.store_counts()["chunk_bytes"] / session.archive.two_year_bytes, 2),
        "waits": [round(response.wait_s / alone_s, 2) for response in responses],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, variants=["neither", "cache", "precompute"])
    parser.add_argument("--repeats", type=int, default=3)
    options, runs = parse_options(parser), []
    for variant in options.variants:
        with open_session(options, variant) as session:
            alone_s = session.time_cold_request()
            for _ in range(options.repeats):
                runs.append({"variant": variant} | measure(session, alone_s))
                line = "{variant}: alone {alone_s} s, read {read}, waits {waits}"
                print(line.format(**runs[-1]), flush=True)
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
