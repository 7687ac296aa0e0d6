"""Where a job's time went, machine by machine, from the timeline that `run --trace` writes.

    python -m bench.scale.phases TRACE.json

It gives the time at which half, nine tenths and all of the machines had finished each phase, how
long single spans took, and what distinguishes the machines that finished last.
"""

import argparse
import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

# A phase ends on a machine with its last span of this kind. Kinds are named as the trace's rows.
PHASES = {
    "reading": "decoding",
    "exchanging": "filtering",
    "selecting": "finishing",
    "writing": "writing to DEST",
}


@dataclass
class Machine:
    """One node's spans: for each kind, their starts and ends in seconds."""

    host: str = ""
    spans: dict[str, list[tuple[float, float]]] = field(default_factory=lambda: defaultdict(list))

    def end_s(self, kind: str) -> float:
        return max((end for _, end in self.spans[kind]), default=np.nan)

    def durations_s(self, kind: str) -> np.ndarray:
        return np.diff(np.reshape(self.spans[kind], (-1, 2))).ravel()

    def covered_s(self, kind: str, until_s: float) -> float:
        """The time before `until_s` in which at least one span of `kind` was open."""
        total_s = reached_s = 0.0
        for start, end in sorted(self.spans[kind]):
            total_s += max(0, min(end, until_s) - max(start, reached_s))
            reached_s = max(reached_s, end)
        return total_s


def read_machines(trace: Path) -> tuple[list[Machine], dict]:
    """The machines that read input, and the trace's metadata. The file has one event a line."""
    machines: dict[int, Machine] = defaultdict(Machine)
    rows, metadata = {}, {}
    with trace.open() as lines:
        next(lines)
        for line in lines:
            if line.startswith("]"):
                metadata = json.loads("{" + line.removeprefix("],"))["metadata"]
                break
            event = json.loads(line.rstrip().removesuffix(","))
            if event["ph"] == "X":
                row, start_s = rows[event["tid"]], event["ts"] / 1e6
                span = (start_s, start_s + event["dur"] / 1e6)
                machines[event["pid"]].spans[event["name"] if row == "thread" else row].append(span)
            elif event["name"] == "thread_name":
                rows[event["tid"]] = event["args"]["name"]
            elif event["name"] == "process_name":
                machines[event["pid"]].host = event["args"]["name"].rpartition(" on ")[2]
    return [machine for machine in machines.values() if machine.spans["decoding"]], metadata


def percentiles(values, shares: tuple[int, ...]) -> dict[str, float]:
    found = np.nanpercentile(values, shares) if len(values) else []
    return {f"p{share}": round(float(at), 4) for share, at in zip(shares, found, strict=False)}


def summarize(trace: Path) -> dict:
    machines, metadata = read_machines(trace)
    kinds = sorted({kind for machine in machines for kind in machine.spans})
    ends = {
        phase: percentiles([machine.end_s(kind) for machine in machines], (50, 90, 100))
        for phase, kind in PHASES.items()
    }
    until_s = ends["exchanging"]["p90"]
    spans = {}
    for kind in kinds:
        durations_s = np.concatenate([machine.durations_s(kind) for machine in machines])
        covered_s = np.mean([machine.covered_s(kind, until_s) for machine in machines])
        spans[kind] = {"count": len(durations_s), "open_share": round(covered_s / until_s, 3)}
        spans[kind] |= percentiles(durations_s, (50, 99, 100))
    each = [
        {
            "host": machine.host,
            "first_read_s": round(min(machine.spans["decoding"])[0], 1),
            "reads": len(machine.spans["decoding"]),
            "typical_read_s": round(float(np.median(machine.durations_s("decoding"))), 3),
            "selecting_s": round(float(machine.durations_s("finishing").sum()), 1),
            "ends_s": [round(machine.end_s(kind), 1) for kind in PHASES.values()],
        }
        for machine in machines
    ]
    return {"phase_ends_s": ends, "spans_s": spans, "machines": each} | metadata


def main() -> None:
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=layout)
    parser.add_argument("trace", type=Path)
    print(json.dumps(summarize(parser.parse_args().trace), indent=1))


if __name__ == "__main__":
    main()
