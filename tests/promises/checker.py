"""Checks a recorded history against each promise, using nothing but the record.

A check that finds no case to examine fails, because it has shown nothing.
"""

import argparse
from pathlib import Path

from promises.checks import PROMISES
from promises.checks.figures import figures
from promises.record import Record


def check(record: Record) -> dict[str, tuple[int, list[str]]]:
    """For each promise, the number of cases, and the cases in which it was broken."""
    verdicts = {}
    for name, cases_of in PROMISES.items():
        cases = list(cases_of(record))
        broken = [case for held, case in cases if not held] if cases else ["nothing put it to test"]
        verdicts[name] = len(cases), broken
    return verdicts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, nargs="+", help="folders, searched to any depth")
    whole = Record.load(*parser.parse_args().record)
    outcome = check(whole)
    for title, (count, failures) in outcome.items():
        print(f"{'BROKEN' if failures else 'held':6} {count:7} cases  {title}")
        for failure in failures[:5]:
            print(f"    {failure}")
    for title, figure in figures(whole).items():
        print(f"{title}: {figure}")
    raise SystemExit(any(failures for _, failures in outcome.values()))
