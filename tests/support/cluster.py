"""A cluster of real node processes, which a test can signal one by one."""

import contextlib
import os
import subprocess
from pathlib import Path

from support.binary import BINARY, Outcome, gridshift, start
from support.events import read_events
from support.watch import files, wait_until


class Cluster(contextlib.AbstractContextManager):
    """Keeps its logs and scratch under `home`, and its CLUSTER folder too unless given one."""

    settle_time: str | None = None
    """The `--settle-time` of nodes that are not given one. `None` leaves it to Gridshift."""

    def __init__(self, home: Path, location=None, env=None, client_wrapper=()):
        self.home = home
        self.location = location or home / "cluster"
        self.scratch = home / "scratch"
        self.env = env or {}
        self._as_client = {"env": self.env, "wrapper": client_wrapper}
        self._followers: list[subprocess.Popen] = []
        self.nodes: list[subprocess.Popen] = []
        self.scratch.mkdir(parents=True, exist_ok=True)

    def add(self, count=1, *options, env=None, wrapper=()) -> list[subprocess.Popen]:
        """Starts nodes with these node options, and returns once they have joined."""
        added = [self.launch(*options, env=env, wrapper=wrapper) for _ in range(count)]
        wait_until(lambda: self._have_joined(added), "the nodes to join")
        return added

    def launch(self, *options, env=None, wrapper=()) -> subprocess.Popen:
        given = {str(option).split("=")[0] for option in options}
        defaults = {"--memory": "512MiB", "--threads": 2, "--scratch": self.scratch}
        defaults["--cache"] = 0  # With a cache, the second of two equal jobs would test nothing.
        if self.settle_time:
            defaults["--settle-time"] = self.settle_time
        options += tuple(f"{name}={value}" for name, value in defaults.items() if name not in given)
        with (self.home / f"node-{len(self.nodes)}.log").open("w") as log:
            node = start(
                *("node", self.location, *options),
                env=self.env | (env or {}),
                wrapper=wrapper,
                stdout=log,
                stderr=log,
            )
        self.nodes.append(node)
        return node

    def _have_joined(self, nodes) -> bool:
        if any(node.poll() is not None for node in nodes):
            raise RuntimeError(f"a node ended as it started:\n{self.logs()}")
        try:
            members = {node["pid"] for node in self.status()["nodes"]}
        except AssertionError:  # There is no coordinator yet.
            return False
        return all(node.pid in members for node in nodes)

    def run(self, source, dest, *request, status=0) -> Outcome:
        command = ("run", source, dest, "--cluster", self.location, *request)
        return gridshift(*command, status=status, **self._as_client)

    def submit(self, source, dest, *request) -> str:
        return self.run(source, dest, *request, "--detach")["job"]

    def wait(self, job, status=0) -> Outcome:
        return gridshift("wait", self.location, job, status=status, **self._as_client)

    def follow(self, job) -> subprocess.Popen:
        """Starts a `wait`, and returns once it has printed that the job is running."""
        client = subprocess.Popen(
            [*self._as_client["wrapper"], BINARY, "wait", self.location, job, "--progress=json"],
            env=os.environ | self.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.end_with_it(client)
        assert '"running"' in client.stderr.readline()
        return client

    def end_with_it(self, client: subprocess.Popen) -> subprocess.Popen:
        """Has `client` killed when the cluster is."""
        self._followers.append(client)
        return client

    def status(self, *job) -> Outcome:
        return gridshift("status", self.location, *job, **self._as_client)

    def spill_files(self) -> list[Path]:
        """The files with anything in them in the nodes' scratch folders."""
        return [path for path, size in files(self.scratch).items() if size]

    def events(self, kind: str) -> list[dict]:
        """The fields of each event of this kind that any node has logged."""
        logs = sorted(self.home.glob("node*.log"))
        return [event for log in logs for event in read_events(log, kind)]

    def logs(self) -> str:
        logs = sorted(self.home.glob("node*.log"))
        return "".join(f"--- {log.name}\n{log.read_text()[-4000:]}" for log in logs)

    def kill(self):
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            node.stdin.close()
            node.wait()

    def __exit__(self, *_):
        self.kill()
        for client in self._followers:
            client.kill()
            client.wait()
