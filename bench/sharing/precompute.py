"""What precomputing costs the request that does it, and how long later requests take (journal 089).

Times the main job on input that nobody has read, alternately undeclared and declared.
"""

import json
import statistics

from bench.sharing.session import Session, make_parser, open_archive, open_session
from bench.sharing.traffic import GLOBE, REGIONS, Request


def measure(session: Session) -> dict:
    def wait_s(**request) -> float:
        return round(session.run(Request(**request)).wait_s, 3)

    times = {}
    for name, area in (("global", GLOBE), ("regional", REGIONS[1])):
        session.use_new_source()
        times[f"{name}_undeclared_s"] = wait_s(area=area)
        session.use_new_source()
        session.declare_source()
        times[f"{name}_precomputing_s"] = wait_s(area=area)
    return times | {"served_s": wait_s(statistics=("p10",))}


def main():
    parser = make_parser(__doc__)
    parser.set_defaults(cache_share=0)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with open_session(options, open_archive(options)) as session:
        # The first round warms the nodes up.
        runs = [measure(session) for _ in range(1 + options.repeats)][1:]
    for name in runs[0]:
        times = [run[name] for run in runs]
        print(f"{name}: {statistics.median(times)} of {times}")
    if options.json:
        options.json.write_text(json.dumps(runs) + "\n")


if __name__ == "__main__":
    main()
