"""Simulated machines, made of network namespaces, whose links can be cut and slowed.

Every packet crosses a hub, which drops it silently if a rule says so. Clients and the store run on
the hub itself. Nothing is added to the real machine's network.
"""

import contextlib
import ctypes
import subprocess

CLONE_NEWNET = 0x40000000
HUB_ADDRESS = "10.9.0.1"
NEEDS = "needs root, to make network namespaces, and iproute2"


def can_make_networks() -> bool:
    probe = "unshare --net sh -c 'ip link add name near type veth peer name far && tc qdisc'"
    return subprocess.run(probe, shell=True, capture_output=True).returncode == 0


class Machine:
    """A network namespace. It ends when its holder's pipe closes, so it cannot outlive the test."""

    def __init__(self, address: str, link: str):
        self.address = address
        self.link = link
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], **pipes)
        self.holder.stdout.readline()
        self._namespace = f"/proc/{self.holder.pid}/ns/net"
        self.wrapper = ("nsenter", f"--net={self._namespace}")
        self.run(f"ip link set lo up; ip address add {address}/32 dev lo")

    def run(self, script: str) -> str:
        return subprocess.check_output([*self.wrapper, "sh", "-ec", script], text=True)

    def enter(self):
        """Moves the calling thread, and all that it starts later, into this namespace."""
        with open(self._namespace) as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), "setns")


class Network(contextlib.AbstractContextManager):
    def __init__(self):
        self.hub = Machine(HUB_ADDRESS, "lo")
        self.hub.run("echo 1 > /proc/sys/net/ipv4/ip_forward")
        self._machines: list[Machine] = []
        self._rules: list[str] = []

    def add(self, mbit_s: int) -> Machine:
        number = len(self._machines) + 1
        machine = Machine(f"10.9.1.{number}", f"to{number}")
        self._machines.append(machine)
        self.hub.run(
            f"ip link add name {machine.link} type veth peer name wire netns {machine.holder.pid};"
            f"ip link set {machine.link} up; ip route add {machine.address} dev {machine.link}"
        )
        machine.run(f"ip link set wire up; ip route add default via {HUB_ADDRESS} dev wire onlink")
        self.limit(machine, mbit_s)
        return machine

    def limit(self, machine: Machine, mbit_s: int):
        """Sets the speed of a machine's link, each way."""
        bucket = f"root tbf rate {mbit_s}mbit burst 256k latency 100ms"
        self.hub.run(f"tc qdisc replace dev {machine.link} {bucket}")
        machine.run(f"tc qdisc replace dev wire {bucket}")

    def received_bytes(self, machine: Machine) -> int:
        return int(machine.run("grep wire: /proc/net/dev").split(":")[1].split()[0])

    def drop(self, senders, receivers):
        """Drops every packet that `senders` send to `receivers`."""
        rules = [f"from {a.address} to {b.address} blackhole" for a in senders for b in receivers]
        self.hub.run(";".join(f"ip rule add {rule}" for rule in rules))
        self._rules += rules

    def cut(self, side, other_side):
        self.drop(side, other_side)
        self.drop(other_side, side)

    def heal(self):
        self.hub.run(";".join(f"ip rule del {rule}" for rule in self._rules))
        self._rules.clear()

    def __exit__(self, *_):
        for machine in (*self._machines, self.hub):
            machine.holder.communicate()
