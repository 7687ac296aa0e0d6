"""The ways in which a function can still pass its `memory=` (journal 3159)."""

import mmap
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import gridshift

EXCESS_BYTES = 400 << 20


@pytest.mark.xfail(reason="only a cgroup would count it", raises=pytest.fail.Exception)
@pytest.mark.parametrize("place", ["between two looks", "unmapped file", "daemon"])
def test_memory_that_no_look_shows_counts_against_the_limit(new_cluster, tmp_path, place):
    cluster = new_cluster(1, "--memory=1GiB", "--threads=1")
    node, first_call = cluster.nodes[0].pid, tmp_path / "first call"

    def between_two_looks():
        os.kill(node, signal.SIGSTOP)
        try:
            while any(state != "T" for state in states_of_threads()):
                time.sleep(0.01)
            with mmap.mmap(-1, EXCESS_BYTES) as memory:
                for page in range(0, len(memory), mmap.PAGESIZE):
                    memory[page] = 1
        finally:
            os.kill(node, signal.SIGCONT)

    def states_of_threads():
        for thread in Path(f"/proc/{node}/task").iterdir():
            try:
                yield (thread / "stat").read_text().rpartition(")")[2].split()[0]
            except OSError:  # The thread has just ended.
                continue

    def unmapped_file():
        with open(os.memfd_create("excess"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, EXCESS_BYTES)
            time.sleep(1)

    def daemon():
        # The shell has ended before the input of the daemons does, which they wait for.
        holder = (
            "import sys, time; sys.stdin.read(); _ = b'1' * (200 << 20); time.sleep(1); print()"
        )
        line = [
            "sh",
            "-c",
            'exec 3<&0; for _ in 1 2; do "$0" -c "$1" <&3 & done',
            sys.executable,
            holder,
        ]
        with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
            shell.wait()
            shell.stdin.close()
            assert shell.stdout.read() == b"\n\n"

    take = {"between two looks": between_two_looks, "unmapped file": unmapped_file}.get(
        place, daemon
    )

    def greedy(values, axis):
        if not first_call.exists():
            first_call.touch()
            take()
        return values.max(axis)

    t2m = gridshift.source("synth://?years=2019&grid=2x2")["t2m"]
    limited = gridshift.function(greedy, memory="300MiB", dtype="float32", per_cell=True)
    with pytest.raises(gridshift.FunctionFailed, match="300 MiB"):
        t2m.reduce(limited, "time").to_zarr(tmp_path / "out", cluster=cluster.location)
