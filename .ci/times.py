"""Reads the times that `make test` has left in target/times.

`summary` prints each step and the longest tests. `slow` prints the contents of tests/slow.tsv.
"""

import argparse
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

TIMES = Path(__file__).resolve().parents[1] / "target/times"
STEPS = TIMES / "steps.tsv"
MIN_SHOWN_STEP_S = 10
SHOWN_TESTS = 3
MIN_SLOW_TEST_S = 10


class Test(NamedTuple):
    wall_s: float
    name: str


class Step(NamedTuple):
    began: int
    wall_s: int
    processor_s: int
    has_failed: bool


def read_steps() -> dict[str, Step]:
    """Adds up the lines of each target's recipe, as .ci/step has recorded them."""
    steps: dict[str, Step] = {}
    for line in STEPS.read_text().splitlines():
        target, *numbers = line.split("\t")
        began, status, wall_s, user_s, system_s = map(int, numbers)
        before = steps.get(target, Step(began, 0, 0, False))
        steps[target] = Step(
            before.began,
            began + wall_s - before.began,
            before.processor_s + user_s + system_s,
            before.has_failed or status != 0,
        )
    return steps


def read_tests(path: Path) -> list[Test]:
    """Reads nextest's JUnit report, or lines of wall seconds, processor seconds and a name."""
    if path.suffix == ".xml":
        cases = (case.attrib for case in ElementTree.parse(path).iter("testcase"))
        return [Test(float(case["time"]), f"{case['classname']} {case['name']}") for case in cases]
    rows = (line.split("\t") for line in path.read_text().splitlines())
    return [Test(float(wall_s), name) for wall_s, _, name in rows]


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60:3}:{int(seconds) % 60:02}"


def print_summary() -> None:
    steps = read_steps()
    began = min(step.began for step in steps.values())
    print("\n start   wall    CPU  step (minutes:seconds)")
    for target, step in sorted(steps.items(), key=lambda named: named[1].began):
        if step.has_failed or step.wall_s >= MIN_SHOWN_STEP_S:
            times = map(clock, (step.began - began, step.wall_s, step.processor_s))
            print(*times, f" {target}{'  FAILED' if step.has_failed else ''}")
    wall_s = max(step.began + step.wall_s for step in steps.values()) - began
    processor_s = sum(step.processor_s for step in steps.values())
    print(*map(clock, (0, wall_s, processor_s)), " in all")

    for path in sorted(set(TIMES.iterdir()) - {STEPS}):
        tests = sorted(read_tests(path), reverse=True)
        total = clock(sum(test.wall_s for test in tests)).strip()
        print(f"\ntarget/times/{path.name}: {len(tests)} tests, {total} together")
        for test in tests[:SHOWN_TESTS]:
            print(clock(test.wall_s), "", test.name[:120])
    failed = [target for target, step in steps.items() if step.has_failed]
    print(f"\nFAILED: {', '.join(failed)}" if failed else "\nNo step failed.")


def print_slow_tests() -> None:
    tests = sorted(test for path in TIMES.glob("pytest-*.tsv") for test in read_tests(path))
    longest_s = {name: wall_s for wall_s, name in tests if wall_s >= MIN_SLOW_TEST_S}
    for name, wall_s in sorted(longest_s.items()):
        print(f"{wall_s:.0f}\t{name}")


if __name__ == "__main__":
    reports = {"summary": print_summary, "slow": print_slow_tests}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", choices=reports)
    reports[parser.parse_args().report]()
