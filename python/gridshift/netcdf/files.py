"""The file system's part of an export: its lock, permissions, and the step that names a file."""

from __future__ import annotations

import contextlib
import importlib.util
import itertools
import os
import re
import secrets
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from gridshift import portable
from gridshift.engine.forks import close_in_forks, no_fork
from gridshift.errors import DestinationInUse, RequestRefused
from gridshift.escape import escape
from gridshift.netcdf import trailer
from gridshift.threads import in_thread

_ACCESS_ACL = "system.posix_acl_access"
_AT_FDCWD, _RENAME_EXCHANGE = -100, 2
_DISPLACED = ".gridshift-displaced-"
_LOCAL_LOCKS = frozenset({"localflock", "local_lock=flock", "local_lock=all"})
_MAX_HELD_FILES = 128
"""Of a process's usual 1,024 descriptors."""
_MIN_HELD_BYTES = 1 << 20
Version = tuple[int, int, int] | None
"""The inode, the size and the modification time of a file, or None if there is no such file."""


def version_of(file: Path) -> Version:
    try:
        found = file.lstat()
    except FileNotFoundError:
        return None
    return found.st_ino, found.st_size, found.st_mtime_ns


def publish(new: Path, file: Path, expected: Version) -> None:
    """Renames `new` to `file`. Raises FileExistsError unless that has the `expected` version."""
    found = expected and version_of(file)
    if found is None:
        _name_if_free(new, file)
    elif found != expected:
        raise FileExistsError(file)
    elif _exchange(new, file):
        # Another program may have written since that look. Its file is then put back.
        if version_of(new) != expected:
            os.replace(new, file)
            raise FileExistsError(file)
    else:
        # A rename over `file` would destroy whatever has that name by then (journal 2702).
        aside = file.rename(file.with_name(f".{file.name}{_DISPLACED}{secrets.token_hex(4)}"))
        if version_of(aside) != expected:
            _put_back(aside, file)
            raise FileExistsError(file)
        try:
            _name_if_free(new, file)
        except OSError:
            _put_back(aside, file)
            raise
        aside.unlink(missing_ok=True)


def put_back_displaced(folder: Path, names: str) -> None:
    """Mends what a killed `publish` left of the files whose names match the expression `names`."""
    for aside in list(folder.glob(f".*{_DISPLACED}*")):
        if found := re.fullmatch(rf"\.({names}){re.escape(_DISPLACED)}\w+", aside.name):
            try:
                _put_back(aside, folder / found[1])
            except FileExistsError:
                if trailer.is_unchanged(aside) and trailer.is_unchanged(folder / found[1]):
                    aside.unlink()


def _put_back(aside: Path, file: Path) -> None:
    _name_if_free(aside, file)
    aside.unlink(missing_ok=True)


def _name_if_free(new: Path, file: Path) -> None:
    try:
        os.link(new, file)
    except FileExistsError:
        raise
    except OSError:  # The file system has no hard links.
        file.touch(exist_ok=False)
        os.replace(new, file)


def _exchange(first: Path, second: Path) -> bool:
    """Swaps two files atomically, if both are there and the file system can. NFS cannot."""
    rename = portable.c_function("renameat2", otherwise=-1)
    return not rename(_AT_FDCWD, bytes(first), _AT_FDCWD, bytes(second), _RENAME_EXCHANGE)


@contextlib.contextmanager
def locked(path: Path, dest: Path) -> Iterator[None]:
    """Locks `dest` by the file `path`. The kernel releases the lock however this process ends."""
    with contextlib.ExitStack() as held:
        try:
            _create_folders(path.parent)
            has_flock = importlib.util.find_spec("fcntl") is not None
            held.enter_context((_locked_by_flock if has_flock else _locked_by_opening)(path, dest))
        except OSError as error:
            raise RequestRefused(f"cannot write beside {dest}: {error}") from error
        yield


@contextlib.contextmanager
def _locked_by_opening(path: Path, dest: Path) -> Iterator[None]:
    """For Windows, where a file cannot be removed while any process has it open."""
    try:
        path.unlink(missing_ok=True)
    except PermissionError:
        raise DestinationInUse(f"{dest} is being written by another command") from None
    try:
        with path.open("x"):
            yield
    finally:
        with contextlib.suppress(OSError):  # The next holder may have it open by now.
            path.unlink()


@contextlib.contextmanager
def _locked_by_flock(path: Path, dest: Path) -> Iterator[None]:
    import fcntl

    with path.open("a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The last holder may have removed the file after it was opened here.
            is_ours = os.path.samestat(path.stat(), os.fstat(lock.fileno()))
        except (BlockingIOError, FileNotFoundError):
            is_ours = False
        except OSError as error:
            path.unlink(missing_ok=True)
            raise RequestRefused(
                f"the file system of {dest} cannot lock files (flock: {error.strerror})\n"
                "  Nothing was written. Write to another file system, or have this one mounted "
                "with locks, as Lustre is by the option `flock`."
            ) from error
        if not is_ours:
            raise DestinationInUse(f"{dest} is being written by another command")
        if _has_local_locks(path) and (other := _other_holder(path, lock)):
            raise DestinationInUse(
                f"{dest} is being written on {escape(other)}\n"
                f"  If that command has ended, remove {path}."
            )
        try:
            yield
        finally:
            path.unlink(missing_ok=True)


def _has_local_locks(path: Path) -> bool:
    """Whether a `flock` at the real `path` succeeds, and yet is unknown to other machines."""
    found, longest = False, 0
    with contextlib.suppress(OSError):
        for line in os.fsdecode(Path("/proc/self/mounts").read_bytes()).splitlines():
            _, folder, _, options, *_ = line.split(" ")
            # Of several mounts on one folder the last counts.
            if path.is_relative_to(folder.replace("\\040", " ")) and len(folder) >= longest:
                found, longest = not _LOCAL_LOCKS.isdisjoint(options.split(",")), len(folder)
    return found


def _other_holder(path: Path, lock: TextIO) -> str | None:
    """Adds this machine to the lock's file. Returns the one that did so first, if it is another."""
    machine = os.uname().nodename
    print(machine, file=lock, flush=True)
    os.fsync(lock.fileno())
    first = path.read_text(errors="replace").partition("\n")[0]
    return None if first == machine else first


def keep_private(file: Path, staging: str, folder: Path) -> None:
    """Closes `file`, which goes to `folder`, to other accounts if the nodes have closed `staging`.

    A shared folder, which is setgid or has a default ACL, still gives its group what it would.
    """
    if os.stat(staging).st_mode & stat.S_IROTH:
        return
    mode = file.stat().st_mode & ~stat.S_IRWXO
    is_shared = folder.stat().st_mode & stat.S_ISGID or _has_default_acl(folder)
    file.chmod(mode if is_shared else mode & ~stat.S_IRWXG)


def copy_permissions(old: Path, new: Path) -> None:
    """Gives `new` the group, mode and ACL of the file that it replaces."""
    try:
        found = old.stat()
    except FileNotFoundError:
        return
    mode = stat.S_IMODE(found.st_mode)
    if found.st_uid != new.stat().st_uid:  # Another account's choice may only close it further.
        mode &= new.stat().st_mode
    elif hasattr(os, "getxattr"):
        with contextlib.suppress(OSError):
            os.setxattr(new, _ACCESS_ACL, os.getxattr(old, _ACCESS_ACL))
    try:
        if hasattr(os, "chown"):
            os.chown(new, -1, found.st_gid)
    except OSError:
        mode &= ~stat.S_IRWXG | mode << 3  # Another group gets no more than others had.
    with contextlib.suppress(PermissionError):  # Some file systems have no permissions.
        new.chmod(mode)


def _has_default_acl(folder: Path) -> bool:
    try:
        return hasattr(os, "getxattr") and bool(os.getxattr(folder, "system.posix_acl_default"))
    except OSError:
        return False


def _create_folders(folder: Path) -> None:
    """Creates `folder` and those above it, so that they survive a power loss."""
    missing = [path for path in (folder, *folder.parents) if not path.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    for path in missing:
        sync(path.parent)


def remove(folder: Path) -> None:
    """Removes `folder` as far as it can. The space of its large files is freed a moment later.

    The kernel frees a file at its last `close`, which takes half as long as writing it did. So a
    thread does that, or else the end of the process (journal 2132).
    """
    held = contextlib.ExitStack()
    found = ((path, path.lstat()) for path in folder.rglob("*"))
    large = (path for path, status in found if status.st_size >= _MIN_HELD_BYTES)
    with contextlib.suppress(OSError):
        for path in itertools.islice(large, _MAX_HELD_FILES):
            with no_fork:
                close_in_forks(held.enter_context(path.open("rb", buffering=0)))
    shutil.rmtree(folder, ignore_errors=True)
    # NFS keeps a name for a file that is open.
    if os.path.lexists(folder) or not in_thread(held.close):
        held.close()
        shutil.rmtree(folder, ignore_errors=True)


def sync(path: Path) -> None:
    """Flushes a file or a folder. Windows opens no folder, and flushes only what may be written."""
    is_windows = not hasattr(os, "O_DIRECTORY")
    if is_windows and (path.is_dir() or not os.access(path, os.W_OK)):
        return
    descriptor = os.open(path, os.O_RDWR if is_windows else os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
