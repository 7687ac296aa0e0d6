"""Starts a thousand nodes on this machine, and measures what must not grow with their number.

The main job must give the same bytes as on fewer nodes. A job of 45 years follows, and is then run
again while nodes are killed and paused, the coordinator among them.
"""

import argparse
import contextlib
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from bench.common.measures import cpu_s, require_same_bytes
from support import MAIN_JOB, Cluster, S3Server, wait_until
from support.events import log_filter, read_events
from support.watch import resident_bytes

MB = 1e6
LOGS = {"GRIDSHIFT_LOG": "info," + log_filter("leader_started")}
SETTLING_S, IDLE_S, PAUSE_S = 5, 10, 6


def synth(years: str, grid: str) -> str:
    return f"synth://?years={years}&grid={grid}&seed=7"


def resource_use(pid: int) -> tuple[int, int, int]:
    """Peak resident bytes, threads and open files, sockets included."""
    return resident_bytes(pid, "VmHWM"), *(
        len(os.listdir(f"/proc/{pid}/{what}")) for what in ("task", "fd")
    )


class LargeCluster(Cluster):
    """A cluster whose nodes have an address each, so that each counts as a machine."""

    def up(self, nodes: int, *options):
        began, self.faulty = time.monotonic(), set()
        for number in range(nodes):
            listen = f"--listen=127.1.{number // 250}.{number % 250 + 1}:0"
            self.launch("--threads=1", listen, *options, env=LOGS)
        wait_until(lambda: self._have_joined(self.nodes), "the nodes to join")
        print(f"{nodes} nodes are ready in {time.monotonic() - began:.1f} s")

    def pids(self) -> tuple[int, list[int]]:
        """The coordinator's, and the others'."""
        status = self.status()
        pids = {node["id"]: node["pid"] for node in status["nodes"]}
        return pids.pop(status["coordinator"]), list(pids.values())

    @contextlib.contextmanager
    def measured(self, what: str):
        coordinator, others = self.pids()
        began, before_s = time.monotonic(), cpu_s(coordinator)
        yield
        share = (cpu_s(coordinator) - before_s) / (time.monotonic() - began)
        figures = "{:.0f} MB, {} threads, {} files".format
        own, rest = resource_use(coordinator), list(zip(*map(resource_use, others), strict=True))
        print(f"  {what}: coordinator {share:.0%} of a core, {figures(own[0] / MB, *own[1:])}")
        for name, pick in (("median", statistics.median_low), ("most", max)):
            memory, *counts = map(pick, rest)
            print(f"    others, {name}: {figures(memory / MB, *counts)}")

    def watch(self, source: str, dest, faults=()) -> float:
        """Runs the main job, with `faults` spread evenly over its years, and returns its time."""
        began, first_read_s, commits_s = time.monotonic(), None, []
        job, faults = self.submit(source, dest, *MAIN_JOB), list(enumerate(faults, 1))
        parts = len(faults) + 2
        while True:
            status, now_s = self.status(job), time.monotonic() - began
            if status["bytes_read"] and first_read_s is None:
                first_read_s = now_s
            commits_s += [now_s] * (status["sub_shuffles_committed"] - len(commits_s))
            if status["state"] not in ("queued", "running"):
                break
            if faults and status["bytes_done"] * parts >= faults[0][0] * status["bytes_planned"]:
                self.inject_fault(*faults.pop(0)[1])
            time.sleep(0.5 if first_read_s else 0.05)
        ending = self.wait(job)
        shown = " ".join(f"{at:.0f}" for at in commits_s[::4])
        print(f"  {ending['input_chunks']} chunks in {ending['wall_s']:.1f} s")
        print(f"  first read seen at {first_read_s:.2f} s; every fourth commit at {shown} s")
        return ending["wall_s"]

    def find(self, role: str) -> int:
        """The coordinator, the newest leader, or the busiest member."""
        coordinator, others = self.pids()
        others = set(others) - self.faulty
        if role == "leader":
            logs = {pid: Path(f"/proc/{pid}/fd/2") for pid in others}
            leaders = [pid for pid in others if read_events(logs[pid], "leader_started")]
            return max(leaders, key=lambda pid: logs[pid].stat().st_mtime)
        if role == "member":
            before_s = {pid: cpu_s(pid) for pid in others}
            time.sleep(0.1)
            return max(others, key=lambda pid: cpu_s(pid) - before_s[pid])
        return coordinator

    def inject_fault(self, role: str, pause: bool):
        pid = self.find(role)
        self.faulty.add(pid)
        node = next(node for node in self.nodes if node.pid == pid and node.poll() is None)
        node.send_signal(signal.SIGSTOP if pause else signal.SIGKILL)
        if pause:
            threading.Timer(PAUSE_S, node.send_signal, [signal.SIGCONT]).start()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[4, 400, 1000])
    parser.add_argument("--grid", default="300x600", help="of the two-year job")
    parser.add_argument("--long-grid", default="150x300", help="of the 45-year job; or none")
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--scratch-budget", default="256MiB")
    parser.add_argument("--s3", action="store_true", help="keep CLUSTER and results on S3")
    options = parser.parse_args()
    budgets = (f"--memory={options.memory}", f"--scratch-budget={options.scratch_budget}")

    with contextlib.ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        s3 = stack.enter_context(S3Server(home / "s3")) if options.s3 else None
        root = s3.bucket() if s3 else home

        def check(source: str, names: list):
            results = [s3.path(f"{root}/{name}") if s3 else home / name for name in names]
            require_same_bytes(results)
            cells = f"--cells={5000 if '2019' in source else 230}"
            checker = (sys.executable, "-m", "bench.common.check_cells")
            subprocess.check_output([*checker, source, results[0], cells])
            print(f"{', '.join(names)}: equal bytes, and 10,000 cells exact")

        short, long = synth("2019..2020", options.grid), synth("1980..2024", options.long_grid)
        for nodes in options.nodes:
            with LargeCluster(
                home / f"nodes{nodes}", f"{root}/cluster{nodes}", s3 and s3.env
            ) as cluster:
                cluster.up(nodes, *budgets)
                time.sleep(SETTLING_S)
                with cluster.measured("idle"):
                    time.sleep(IDLE_S)
                cluster.watch(short, f"{root}/on{nodes}")
                if nodes != options.nodes[-1] or options.long_grid == "none":
                    continue
                with cluster.measured("45 years"):
                    calm_s = cluster.watch(long, f"{root}/calm")
                victims = ("member", "leader", "coordinator", "member", "leader")
                faults = [(role, pause) for pause in (False, True) for role in victims]
                faulty_s = cluster.watch(long, f"{root}/faulty", faults)
                print(f"  ten faults cost {faulty_s / calm_s:.2f}x")
                wait_until(lambda nodes=nodes: len(cluster.pids()[1]) >= nodes - 6, "the paused")
                print(*cluster.status()["faults"], sep="\n")
                check(long, ["calm", "faulty"])
        check(short, [f"on{nodes}" for nodes in options.nodes])


if __name__ == "__main__":
    main()
