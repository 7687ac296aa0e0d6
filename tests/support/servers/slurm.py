"""A real Slurm of several machines, in namespaces of its own."""

import contextlib
import ctypes
import os
import secrets
import shutil
import signal
import socket
import subprocess
from pathlib import Path

from support.watch import wait_until

MACHINES = ("n1", "n2", "n3")
CORES = 4
MEMORY_MIB = 2000

NAMESPACES = {"net": 0x4000_0000, "uts": 0x0400_0000}
CONFIGURATION = f"""
ClusterName=test
SlurmctldHost=localhost
SlurmUser=root
AuthInfo=socket={{home}}/munge.socket
StateSaveLocation={{home}}/state
SlurmctldPidFile={{home}}/slurmctld.pid
SlurmdPidFile={{home}}/%n.pid
SlurmdSpoolDir={{home}}/%n
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=400
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0
SlurmdParameters=config_overrides
ReturnToService=2
NodeName=n[1-3] NodeHostname=localhost Port=[7001-7003] CPUs={CORES} RealMemory={MEMORY_MIB}
PartitionName=main Nodes=ALL Default=YES MaxTime=60
PartitionName=other Nodes=ALL MaxTime=60
"""


def why_slurm_cannot_run() -> str | None:
    if os.geteuid() != 0:
        return "Slurm's daemons and their namespaces need root"
    if not all(map(shutil.which, ("munged", "slurmctld", "slurmd", "sbatch", "ip"))):
        return "Slurm is not installed; `make slurm` does that on Debian"
    return None


class Slurm:
    """While it runs, this thread and all that it starts are on Slurm's private network.

    The last machine sees an empty disk of its own at `unshared`.
    """

    def __init__(self, home: Path):
        self.home = home
        self.unshared = home / "unshared"

    @classmethod
    @contextlib.contextmanager
    def running(cls, home: Path):
        with _own_namespaces():
            slurm = cls(home)
            slurm._start()
            yield slurm

    def ask(self, *command) -> str:
        return subprocess.check_output([str(word) for word in command], text=True).strip()

    def jobs(self, fields="%i") -> list[str]:
        return self.ask("squeue", "--noheader", f"--format={fields}").splitlines()

    def _start(self):
        self.unshared.mkdir()
        key = self.home / "munge.key"
        key.touch(mode=0o600)
        key.write_bytes(secrets.token_bytes(64))
        Path(os.environ["SLURM_CONF"]).write_text(CONFIGURATION.format(home=self.home))
        files = (f"--{name}-file={self.home}/munge.{name}" for name in ("key", "pid", "seed"))
        socket_file = self.home / "munge.socket"
        self._daemon("munged", "munged", "-F", "-f", f"--socket={socket_file}", *files)
        wait_until(socket_file.exists, "munged")
        self._daemon("slurmctld", "slurmctld", "-D")
        hide = ("unshare", "-m", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', self.unshared)
        for name in MACHINES:
            (self.home / name).mkdir()
            self._daemon(name, *(hide if name == MACHINES[-1] else ()), "slurmd", "-D", "-N", name)
        states = ("sinfo", "--noheader", "--format=%T")
        wait_until(lambda: self.ask(*states) == "idle", "Slurm's machines")

    def _daemon(self, name, *command):
        with (self.home / f"{name}.log").open("w") as log:
            subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


@contextlib.contextmanager
def _own_namespaces():
    libc = ctypes.CDLL(None, use_errno=True)
    with contextlib.ExitStack() as stack:
        for name, flag in NAMESPACES.items():
            outer = stack.enter_context(open(f"/proc/thread-self/ns/{name}"))
            if libc.unshare(flag) != 0:
                raise OSError(ctypes.get_errno(), f"cannot make a {name} namespace")
            stack.callback(libc.setns, outer.fileno(), flag)
        stack.callback(_kill_all_in, os.readlink("/proc/thread-self/ns/net"))
        socket.sethostname("localhost")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        # Slurm resolves no name on a machine whose only address is 127.0.0.1.
        subprocess.run(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"], check=True)
        yield


def _kill_all_in(namespace: str):
    """Slurm's steps detach from their parents, but none can leave the namespace."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/net") == namespace and int(process.name) != os.getpid():
                os.kill(int(process.name), signal.SIGKILL)
