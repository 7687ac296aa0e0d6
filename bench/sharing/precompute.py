"""What precomputing costs the request that does it, and how long later requests take (journal 089).

Times the main job on input that nobody has read, alternately undeclared and declared.
"""

import argparse
import json
import statistics

from bench.sharing.session import Session, add_options, open_session, parse_options
from bench.sharing.traffic import Request


def measure(session: Session) -> dict:
    def wait_s(**request) -> float:
        response = session.run(Request(**request))
        session.check(response)
        return round(response.wait_s, 3)

    times = {}
    for name, region in (("global", "globe"), ("regional", "europe")):
        session.use_new_source()
        times[f"{name}_undeclared_s"] = wait_s(region=region)
        session.use_new_source()
        session.declare_source()
        times[f"{name}_precomputing_s"] = wait_s(region=region)
    return times | {"served_s": wait_s(statistics=("p10",))}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, variants=["precompute"])
    parser.add_argument("--repeats", type=int, default=3)
    options = parse_options(parser)
    with open_session(options, options.variants[0]) as session:
        # The first round warms the nodes up.
        runs = [measure(session) for _ in range(1 + options.repeats)][1:]
    for name in runs[0]:
        times = [run[name] for run in runs]
        print(f"{name}: {statistics.median(times)} of {times}")
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
