"""The pages of a node's program count against its memory, and are unmapped only after a look."""

import os
from pathlib import Path

import pytest

from support.watch import resident_bytes

BUDGET_BYTES, IDLE_BYTES = 40 << 20, 30_000_000


def map_program(pid: int):
    """Has the kernel map the whole program. A busy node's own calls map much of it, by chance."""
    program = os.readlink(f"/proc/{pid}/exe")
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions, *_ = line.split()
            if line.endswith(program) and permissions.startswith("r"):
                start, end = (int(address, 16) for address in addresses.split("-"))
                for page in range(start, end, 4096):
                    os.pread(memory.fileno(), 1, page)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may be sure to read its memory")
@pytest.mark.xfail(reason="nothing bounds them between two looks", raises=AssertionError)
def test_a_small_node_stays_within_its_budget_whatever_code_it_runs(new_cluster):
    pid = new_cluster(1, f"--memory={BUDGET_BYTES >> 20}MiB").nodes[0].pid
    map_program(pid)
    assert resident_bytes(pid, "VmHWM") <= IDLE_BYTES + BUDGET_BYTES
