"""Nodes whose memory and scratch are measured from outside, and fixtures that start them."""

import contextlib

import pytest

from support import Cluster, Peak, chunk_hashes, folder_bytes, wait_until
from support.watch import resident_bytes

MIB = 1 << 20
MEDIAN = ("--var=t2m", "--chunks=time=year,lat=20,lon=20", "--by=year", "--reduce=median")
RECHUNK = MEDIAN[:2]


class Budgeted:
    """Nodes with equal budgets and a scratch disk each. `enforced()` fails if one exceeds them."""

    def __init__(self, cluster: Cluster, memory_mib: int, scratch_mib: int):
        self.cluster = cluster
        self.memory_bytes, self.scratch_bytes = memory_mib * MIB, scratch_mib * MIB
        self.peak_scratch_bytes = 0

    def add(self, *options, env=None):
        disk = self.disk(len(self.cluster.nodes))
        disk.mkdir()
        budgets = (f"--memory={self.memory_bytes}", f"--scratch-budget={self.scratch_bytes}")
        self.cluster.add(1, *budgets, f"--scratch={disk}", *options, env=env)

    def disk(self, node: int):
        return self.cluster.scratch / str(node)

    def scratch_in_use(self) -> list[int]:
        nodes = enumerate(self.cluster.nodes)
        return [folder_bytes(self.disk(index), [node.pid]) for index, node in nodes]

    @contextlib.contextmanager
    def enforced(self):
        idle = {node.pid: resident_bytes(node.pid) for node in self.cluster.nodes}
        with Peak(lambda: max(self.scratch_in_use())) as scratch:
            yield
        self.peak_scratch_bytes = scratch.value
        assert scratch.value <= self.scratch_bytes
        for pid, idle_bytes in idle.items():
            assert resident_bytes(pid, "VmHWM") - idle_bytes <= self.memory_bytes
        self.wait_for_empty_scratch()

    def wait_for_empty_scratch(self):
        wait_until(lambda: not any(self.scratch_in_use()), "scratch to be empty")


@pytest.fixture
def budgeted(new_cluster):
    def new(nodes, memory_mib, scratch_mib) -> Budgeted:
        group = Budgeted(new_cluster(0), memory_mib, scratch_mib)
        for _ in range(nodes):
            group.add()
        return group

    return new


@pytest.fixture
def assert_as_without_pressure(tmp_path, cluster):
    def compare(source, dest, request):
        ample = tmp_path / f"ample-{dest.name}"
        cluster.run(source, ample, *request)
        assert chunk_hashes(dest) == chunk_hashes(ample) != {}

    return compare
