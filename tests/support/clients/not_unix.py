"""Runs a script as if on Windows, as far as Linux allows: `not_unix.py PROC FOREIGN SCRIPT`.

What only Unix has is hidden, a file that is open cannot be renamed or removed, and a folder cannot
be opened. PROC is where `/proc` has been moved. Any look at a path in FOREIGN ends the process.
"""

# These libraries have their own code for Windows, which they choose by `sys.platform`.
import asyncio  # noqa: F401
import builtins
import contextlib
import ctypes
import importlib
import os
import runpy
import shutil
import signal
import socket
import sys
import traceback

import psutil

MODULES = ("fcntl", "grp", "pty", "pwd", "resource", "termios")
OF_OS = (
    *("fork", "forkpty", "register_at_fork", "killpg", "setsid", "uname", "sysconf", "statvfs"),
    *("getuid", "geteuid", "getgid", "getegid", "getgroups", "chown", "getxattr", "setxattr"),
    *("sched_getaffinity", "pread", "fdatasync", "O_DIRECTORY", "O_NOFOLLOW", "O_NONBLOCK"),
    *("O_ASYNC", "O_ACCMODE", "O_CLOEXEC", "O_PATH", "memfd_create", "mkfifo"),
)
PROC, FOREIGN, SCRIPT = sys.argv[1:4]


def open_files() -> list[str]:
    found = []
    for descriptor in os.listdir(f"{PROC}/self/fd"):
        with contextlib.suppress(OSError):
            found.append(os.readlink(f"{PROC}/self/fd/{descriptor}"))
    return found


def check_is_ours(path):
    if isinstance(path, str | os.PathLike) and os.fsdecode(path).startswith(FOREIGN):
        traceback.print_stack()
        print(f"this machine's disk was asked for {path}", file=sys.stderr, flush=True)
        os._exit(1)


def audit(event: str, arguments: tuple):
    if event in ("open", "os.listdir", "os.scandir"):
        check_is_ours(arguments[0])
    if event == "open" and arguments[1] is None and os.path.isdir(arguments[0]):
        raise PermissionError(13, "a folder cannot be opened", arguments[0])
    for path in {"os.remove": arguments[:1], "os.rename": arguments[:2]}.get(event, ()):
        whole = os.path.abspath(os.fsdecode(path))
        if any(f"{file}/".startswith(f"{whole}/") for file in open_files()):
            raise PermissionError(13, "the file is being used", path)


def watched(function):
    def call(path, *arguments, **options):
        check_is_ours(path)
        return function(path, *arguments, **options)

    return call


def library(name, *arguments, load=ctypes.CDLL, **options):
    if name is None:
        raise TypeError("LoadLibrary() argument 1 must be str, not None")
    return load(name, *arguments, **options)


def imported(name, *arguments, load=builtins.__import__, **options):
    """Python 3.13 crashes if `posix` is taken out of `sys.modules`, as the other modules are."""
    if name == "posix":
        raise ModuleNotFoundError(name)
    return load(name, *arguments, **options)


def hide():
    psutil.PROCFS_PATH = PROC
    importlib.import_module("dask.array")
    socket.socketpair = lambda pair=socket.socketpair, family=socket.AF_UNIX: pair(family)
    shutil._use_fd_functions, shutil._rmtree_impl = False, shutil._rmtree_unsafe
    ctypes.CDLL, os.stat, os.lstat = library, watched(os.stat), watched(os.lstat)
    sys.modules |= dict.fromkeys(MODULES)
    builtins.__import__, os.process_cpu_count = imported, os.cpu_count
    for name in OF_OS:
        delattr(os, name)
    del socket.AF_UNIX, socket.MSG_NOSIGNAL, signal.SIGKILL, signal.SIGHUP
    sys.addaudithook(audit)


hide()
runpy.run_path(SCRIPT, run_name="__main__")
