"""The first code of a Python child. It limits the process, and only then runs its program.

stdin is a pipe that the node never writes to. stdout is a socket to it, and stderr is a log.
"""

import faulthandler
import fcntl
import functools
import json
import mmap
import os
import resource
import signal
import socket

faulthandler.enable()
os.nice(10)
node = socket.socket(fileno=os.dup(1))
os.dup2(2, 1)

# However the node ends, the kernel closes that pipe, and then signals this whole process group.
lifeline = os.dup(0)
os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
fcntl.fcntl(lifeline, fcntl.F_SETOWN, -os.getpid())
if hasattr(fcntl, "F_SETSIG"):
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
try:
    os.read(lifeline, 1)
    raise SystemExit("the node has ended")
except BlockingIOError:
    pass

_, [descriptor], _, _ = socket.recv_fds(node, 1, 1)
shared = mmap.mmap(descriptor, 0)
os.close(descriptor)
requests = node.makefile("rb")
setup = json.loads(requests.readline())
for kind, limit in (resource.RLIMIT_DATA, setup["memory_bytes"]), (resource.RLIMIT_CORE, 0):
    _, hard = resource.getrlimit(kind)
    limit = limit if hard == resource.RLIM_INFINITY else min(limit, hard)
    resource.setrlimit(kind, (limit, limit))

program = {"__name__": "gridshift_child"}
exec(compile(setup["program"], "<gridshift>", "exec"), program)


@functools.cache
def load():
    """The program calls this, and so reports what a loader fails to import."""
    loader = {"__name__": "gridshift_loader"}
    exec(compile(setup["loader"], "<gridshift>", "exec"), loader)
    return loader["load"](setup["code"])


for request in requests:
    node.sendall(json.dumps(program["respond"](load, json.loads(request), shared)).encode() + b"\n")
