"""Measurements that come from the kernel, and do not rely on what the engine reports."""

import contextlib
import hashlib
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from stat import S_ISREG


def wait_until(condition: Callable, what: str, timeout_s=120):
    """Returns the condition's first true value. The deadline only turns a hang into a failure."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {what}")
        time.sleep(0.02)
    return value


def files(folder: Path) -> dict[Path, int]:
    """The size of every file under a folder that may be changing."""
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes[Path(parent, name)] = os.stat(Path(parent, name)).st_size
    return sizes


def tree_hashes(folder: Path, wanted: Callable[[Path], bool] = lambda _: True) -> dict[str, str]:
    keys = (path.relative_to(folder) for path in files(folder))
    return {
        str(key): hashlib.sha256((folder / key).read_bytes()).hexdigest()
        for key in keys
        if wanted(key)
    }


def chunk_hashes(result: Path, prefix="t2m") -> dict[str, str]:
    """The chunks that a Zarr reader sees, of the arrays whose names begin with `prefix`."""

    def is_chunk(key: Path) -> bool:
        array = next((up for up in key.parents if (result / up / "zarr.json").exists()), Path())
        return array.name.startswith(prefix) and key.name != "zarr.json"

    return tree_hashes(result, is_chunk)


def is_in_local_cache(path: Path) -> bool:
    return path.parent.name.startswith("gridshift-cache-")


def is_cached_chunk(path: Path) -> bool:
    return is_in_local_cache(path) and path.name != "id"


def folder_bytes(folder: Path, pids=(), wanted: Callable[[Path], bool] = lambda _: True) -> int:
    """The disk taken under a folder, with the files that `pids` have unlinked but hold open."""
    paths = [path for path in files(folder) if wanted(path)]
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if (path := descriptor.readlink()).is_relative_to(folder) and wanted(path):
                    paths.append(descriptor)

    def look() -> dict[int, int]:
        taken = {}
        for path in paths:
            with contextlib.suppress(OSError):
                stat = path.stat()
                if stat.st_dev == folder.stat().st_dev and S_ISREG(stat.st_mode):
                    taken[stat.st_ino] = stat.st_blocks * 512
        return taken

    # Scan twice: one scan could count a file that is then deleted, and another that replaces it.
    first, second = look(), look()
    return sum(min(taken, second.get(inode, 0)) for inode, taken in first.items())


def resident_bytes(pid: int, field="VmRSS") -> int:
    """A process's resident memory. `VmHWM` is the kernel's record of its peak, missing no spike."""
    for line in Path(f"/proc/{pid}/status").read_text().splitlines():
        if line.startswith(field):
            return int(line.split()[1]) * 1024
    raise ProcessLookupError(pid)


def children(pid: int) -> list[int]:
    found = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has just ended.
            found += map(int, (thread / "children").read_text().split())
    return found


class Peak(contextlib.AbstractContextManager):
    """Samples a measure in the background, and keeps its largest `value`."""

    def __init__(self, measure: Callable[[], int], interval_s=0.01):
        self.value = 0
        self._error = None
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._sample, args=(measure, interval_s))
        self._thread.start()

    def _sample(self, measure, interval_s):
        try:
            while not self._stop.wait(interval_s):
                self.value = max(self.value, measure())
        except Exception as error:  # A sampler that died must not look like a low peak.
            self._error = error

    def __exit__(self, failure, *_):
        self._stop.set()
        self._thread.join()
        if self._error and not failure:
            raise self._error


class Opens(contextlib.AbstractContextManager):
    """Records in order the files that any process opens under some folders, by inotify.

    With `once_read`, a file is recorded only when its reader has closed it again.
    """

    def __init__(self, *folders: Path, once_read=False):
        from inotify_simple import INotify, flags  # Linux only, unlike `make demo`.

        self.paths: list[Path] = []
        self._flags = flags
        self._event = flags.CLOSE_NOWRITE if once_read else flags.OPEN
        self._inotify = INotify()
        self._folders = {
            self._inotify.add_watch(parent, self._event): Path(parent)
            for folder in folders
            for parent, _, names in os.walk(folder)
            if names
        }
        self._drainer = Peak(self._drain, interval_s=0.002)

    def _drain(self) -> int:
        for event in self._inotify.read(timeout=0):
            if event.mask & self._flags.Q_OVERFLOW:
                raise OverflowError("inotify dropped events")
            if event.mask & self._event and not event.mask & self._flags.ISDIR:
                self.paths.append(self._folders[event.wd] / event.name)
        return len(self.paths)

    def __exit__(self, *failure):
        self._drainer.__exit__(*failure)
        self._drain()
        self._inotify.close()
