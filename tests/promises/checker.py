"""Checks a recorded history against each promise, using nothing but the record.

A check that finds no case to examine fails, because it has shown nothing.
"""

import argparse
from pathlib import Path

from promises.checks import PROMISES
from promises.checks.figures import figures
from promises.record import Record


def check(record: Record, promises=PROMISES) -> dict[str, tuple[int, list[str]]]:
    """For each promise, the number of cases, and the cases in which it was broken."""
    verdicts = {}
    for name, cases_of in promises.items():
        cases = list(cases_of(record))
        broken = [case for held, case in cases if not held] if cases else ["nothing put it to test"]
        verdicts[name] = len(cases), broken
    return verdicts


def report(verdicts: dict, statistics: dict) -> bool:
    """Prints both, and returns whether any promise was broken."""
    for title, (count, failures) in verdicts.items():
        print(f"{'BROKEN' if failures else 'held':6} {count:7} cases  {title}")
        for failure in failures[:5]:
            print(f"    {failure}")
    for title, figure in statistics.items():
        print(f"{title}: {figure}")
    return any(failures for _, failures in verdicts.values())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, nargs="+", help="folders, searched to any depth")
    whole = Record.load(*parser.parse_args().record)
    raise SystemExit(report(check(whole), figures(whole)))
