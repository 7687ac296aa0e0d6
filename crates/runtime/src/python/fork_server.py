"""Imports some installed modules once, and forks a child for each socket that the node passes.

Its arguments are the code that a child runs, the limit of its own memory, and the modules. It never
sees a function. stdin is a socket to the node, and it ends when that closes or when it has long had
no child. `fork_server.rs` has the protocol.
"""

import contextlib
import gc
import importlib
import os
import resource
import selectors
import signal
import socket
import sys
import threading

IDLE_LIFETIME_S = 300
MAX_IMPORT_S = 600


def state_of(path):
    with contextlib.suppress(OSError, ValueError):
        found = os.stat(path)
        return found.st_ino, found.st_size, found.st_mtime_ns
    return None


def import_all(modules):
    """Returns the state of each file that the imports have read, and of where they have looked."""
    folders, read, is_importing = {path: state_of(path) for path in sys.path}, set(), True

    def note(event, arguments):
        if is_importing and event == "open" and isinstance(path := arguments[0], str):
            is_read = arguments[2] & os.O_ACCMODE == os.O_RDONLY
            if is_read and not path.startswith(("/dev/", "/proc/", "/sys/")):
                read.add(path)

    sys.addaudithook(note)
    for name in modules:
        importlib.import_module(name)
    is_importing = False
    loaded = (own for own in [*sys.modules.values()] if type(own) is type(sys))
    read.update(vars(own).get("__file__") for own in loaded)
    # Only now, since an import may write a cache that it has looked for.
    return {path: state_of(path) for path in read if isinstance(path, str)} | folders


def serve(node, states):
    """Returns only in a child, with the socket over which the node has sent its descriptors."""
    wakeups, waker = socket.socketpair()
    waker.setblocking(False)
    signal.set_wakeup_fd(waker.fileno(), warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    selector, running, abandoned = selectors.PollSelector(), {}, set()
    for own in (node, wakeups):
        selector.register(own, selectors.EVENT_READ)
    while ready := selector.select(None if len(selector.get_map()) > 2 else IDLE_LIFETIME_S):
        for (source, _, _, child), _ in ready:
            if source is wakeups:
                wakeups.recv(4096)
            elif source is node:
                if not (passed := socket.recv_fds(node, 1, 1)[1]):
                    os._exit(0)
                link = socket.socket(fileno=passed[0])
                descriptors = [own for _ in range(3) for own in socket.recv_fds(link, 1, 1)[1]]
                # A package has been installed anew, and its old code must give no result.
                is_current = all(state_of(path) == state for path, state in states.items())
                if is_current and not (child := os.fork()):
                    signal.set_wakeup_fd(-1)
                    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                    for own in (link, waker, *(key.fileobj for key in selector.get_map().values())):
                        own.close()
                    return descriptors
                for descriptor in descriptors:
                    os.close(descriptor)
                if not is_current:
                    link.close()
                    continue
                with contextlib.suppress(OSError):
                    os.setpgid(child, child)
                tell(link, child)
                running[child] = link
                selector.register(link, selectors.EVENT_READ, child)
            elif not obey(source, child):
                selector.unregister(source)
                source.close()
                running.pop(child, None)
                abandoned.add(child)
        for child, link in [*running.items()]:
            # It is not reaped, so that no other group gets its id while the node may kill that.
            if end := os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                tell(link, end.si_status << 8 if end.si_code == os.CLD_EXITED else end.si_status)
                del running[child]
        abandoned -= {child for child in abandoned if os.waitpid(child, os.WNOHANG)[0]}
    os._exit(0)


def tell(link, number):
    with contextlib.suppress(OSError):
        link.sendall(number.to_bytes(4))


def obey(link, child):
    """Sends the signal that the node asks for. Returns whether the node still has the child."""
    order = b""
    with contextlib.suppress(OSError):
        order = link.recv(1)
    with contextlib.suppress(OSError):
        if order == b"a":
            os.kill(child, signal.SIGABRT)
        else:
            os.killpg(child, signal.SIGKILL)
    return bool(order)


def main():
    start, memory_bytes, *modules = sys.argv[1:]
    del sys.argv[1:]
    node = socket.socket(fileno=os.dup(0))
    os.dup2(1, 0)
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    with contextlib.suppress(ValueError):  # The limit is lower already.
        resource.setrlimit(resource.RLIMIT_DATA, (int(memory_bytes), limits[1]))
    signal.alarm(MAX_IMPORT_S)
    # A collection would take a fifth of the time, and in a child it would copy all these pages.
    gc.disable()
    states = import_all(modules)
    gc.freeze()
    gc.enable()
    signal.alarm(0)
    if threading.active_count() > 1:  # A child would lack the other threads.
        os._exit(1)

    descriptors = serve(node, states)
    os.setpgid(0, 0)
    for number, descriptor in enumerate(descriptors):
        os.dup2(descriptor, number)
        os.close(descriptor)
    resource.setrlimit(resource.RLIMIT_DATA, limits)
    # Two jobs must not draw the same numbers. Python's own generator is seeded anew by a fork.
    if of_numpy := sys.modules.get("numpy.random"):
        of_numpy.seed()
    exec(compile(start, "<string>", "exec"), {"__name__": "__main__"})


main()
