"""What several benchmarks measure or check in the same way."""

import os
from pathlib import Path

from support import chunk_hashes


def cpu_s(pid: int) -> float:
    """A process's CPU time so far. That of a killed process can be read until it is waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = fields[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def require_same_bytes(results: list[Path]):
    """Ends the benchmark if the results differ, since the time of a wrong answer means nothing."""
    first, *others = map(chunk_hashes, results)
    if not first or any(other != first for other in others):
        raise SystemExit(f"these results are empty, or differ: {', '.join(map(str, results))}")
