"""Each kind of write that changes a DEST, and what a release has left on the way through each.

`tests/results/writes/VERSION.tar.xz` holds copies of a folder or a bucket, taken between two of
the writer's requests. Each is what a kill at that moment leaves. To add a release, with its Python:

    PYTHONPATH=tests OLD_PYTHON -m support.data.recorded_writes
"""

import functools
import importlib.metadata
import io
import itertools
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import gridshift as gs
from support import ROOT, S3Server

RECORDS = ROOT / "tests/results/writes"
GRID, FIRST_YEAR, SEED, OTHER_SEED = (2, 3), 2000, 7, 8
FORMATS = {"v2.zarr": {"zarr_format": 2}, "v3.zarr": {}, "v3.icechunk": {}}
PLACES = ("folder", "bucket")
# How far a write has come with the files that readers see.
MOMENTS = ("staged", "halfway", "applied", "finished")
# While recording, each of these calls is delayed, so that the states between them can be copied.
DELAYED_CALLS = {"folder": "rename,renameat,renameat2,link,linkat,unlink,unlinkat"}
DELAYED_CALLS["bucket"] = "sendto,sendmsg,writev"
DELAY_S = 0.25
# Begins the name of a tar header that holds an extended attribute, in hexadecimal.
XATTR = "GRIDSHIFT.xattr."


def maxima(first: str, last: str, seed=SEED):
    source = gs.source(f"synth://?years=2000..2009&grid={GRID[0]}x{GRID[1]}&seed={seed}")
    return source.t2m.sel(time=slice(first, last)).resample(time="YS").max().chunk(time=2, lat=1)


@dataclass(frozen=True)
class Write:
    """`prepare` makes the DEST that `change` then changes. Both take DEST and its format's options.

    `before` and `after` give each year's seed, for each variable. None stands for no result.
    """

    prepare: Callable
    change: Callable
    before: dict[str, list[int]] | None
    after: dict[str, list[int]] | None


def run(dest, how):
    maxima("2000", "2002").to_zarr(dest, **how)


def run_until_june(dest, how):
    maxima("2000", "2002-06").to_zarr(dest, **how)


def update(dest, how):
    maxima("2000", "2004").to_zarr(dest, mode="update", **how)


def append(dest, _):
    maxima("2003", "2005").to_zarr(dest, append_dim="time")


def rewrite_region(dest, _):
    maxima("2001", "2002", OTHER_SEED).to_zarr(dest, region="auto")


def add_variable(dest, _):
    maxima("2000", "2002", OTHER_SEED).rename("other").to_zarr(dest, mode="a")


def overwrite(dest, how):
    maxima("2000", "2003", OTHER_SEED).to_zarr(dest, mode="w", **how)


def write_with_xarray(dest, how):
    """Writes the values of `run`, as a store of another program."""
    with tempfile.TemporaryDirectory() as folder:
        values = maxima("2000", "2002").to_zarr(f"{folder}/values.zarr").load().drop_encoding()
    chunks = {name: {"chunks": (2, 1, GRID[1])} for name in ("t2m", "t2m_count")}
    store = gs.stores.zarr_store(dest, read_only=False)
    values.drop_attrs(deep=False).to_zarr(store, encoding=chunks, **how)


THREE_YEARS = {"t2m": [SEED] * 3}
WRITES = {
    "run": Write(lambda *_: None, run, None, THREE_YEARS),
    "update": Write(run_until_june, update, THREE_YEARS, {"t2m": [SEED] * 5}),
    "append": Write(run, append, THREE_YEARS, {"t2m": [SEED] * 6}),
    "region": Write(run, rewrite_region, THREE_YEARS, {"t2m": [SEED, OTHER_SEED, OTHER_SEED]}),
    "variable": Write(run, add_variable, THREE_YEARS, THREE_YEARS | {"other": [OTHER_SEED] * 3}),
    "overwrite": Write(run, overwrite, THREE_YEARS, {"t2m": [OTHER_SEED] * 4}),
    "delete": Write(run, lambda dest, _: gs.delete(dest), THREE_YEARS, None),
    "foreign": Write(write_with_xarray, append, THREE_YEARS, {"t2m": [SEED] * 6}),
}


@dataclass(frozen=True)
class Entry:
    """A file, or without `data` a folder. The S3 server keeps ETags in extended attributes."""

    data: bytes | None
    inode: int
    mtime_ns: int
    attributes: tuple[tuple[str, bytes], ...]


def read_tree(home: Path) -> dict[str, Entry] | None:
    """All that lies under `home`, or None if something vanished while it was read."""
    tree = {}
    try:
        for path in sorted(home.rglob("*")):
            stat, data = path.stat(), None if path.is_dir() else path.read_bytes()
            attributes = tuple((name, os.getxattr(path, name)) for name in os.listxattr(path))
            tree[str(path.relative_to(home))] = Entry(
                data, stat.st_ino, stat.st_mtime_ns, attributes
            )
    except OSError:
        return None
    return tree


def states_of(writer: subprocess.Popen, home: Path) -> list[dict[str, Entry]]:
    """The states that `home` passes through. One counts if two reads in a row agree on it."""
    states, last = [], None
    while True:
        has_ended = writer.poll() is not None
        if (tree := read_tree(home)) == last and tree is not None and tree not in states[-1:]:
            states.append(tree)
        if has_ended and tree == last:
            return states
        last = tree
        time.sleep(DELAY_S / 8)


def choose(states: list[dict[str, Entry]], name: str) -> dict[str, dict[str, Entry]]:
    """A state for each of `MOMENTS`, unless the write passes it in one step."""

    def visible(state: dict[str, Entry]) -> dict[str, bytes]:
        keys = (key for key in state if key.startswith(f"{name}/") and "__gridshift" not in key)
        keys = (key for key in keys if name.endswith(".zarr") or key == f"{name}/repo")
        return {key: state[key].data for key in keys if state[key].data is not None}

    first, *between, last = states
    staged = [state for state in between if visible(state) == visible(first)]
    applied = [state for state in between if visible(state) == visible(last)]
    halfway = [state for state in between if state not in staged + applied]
    found = (staged[-1:], halfway[len(halfway) // 2 :], applied, [last])
    return {moment: some[0] for moment, some in zip(MOMENTS, found, strict=True) if some}


def record(case: tuple[str, str, str]) -> dict[str, dict[str, Entry]]:
    with tempfile.TemporaryDirectory() as work, S3Server(Path(work)) as s3:
        return record_in(s3, Path(work), case)


def record_in(s3: S3Server, work: Path, case: tuple[str, str, str]) -> dict[str, dict[str, Entry]]:
    place, kind, name = case
    bucket = s3.bucket() if place == "bucket" else None
    home = s3.path(bucket) if bucket else Path(tempfile.mkdtemp(dir=work))
    dest, env = f"{bucket or home}/{name}", os.environ | s3.env

    def command(step: str) -> list[str]:
        code = f"from {__spec__.name} import *; WRITES[{kind!r}].{step}({dest!r}, {FORMATS[name]})"
        return [sys.executable, "-W", "ignore", "-c", code]

    subprocess.run(command("prepare"), env=env, check=True)
    calls = DELAYED_CALLS[place]
    delaying = ["strace", "-f", "--seccomp-bpf", "-o", os.devnull, f"--trace={calls}"]
    delaying.append(f"--inject={calls}:delay_exit={DELAY_S}s")
    with subprocess.Popen([*delaying, *command("change")], env=env) as writer:
        states = states_of(writer, home)
    if writer.returncode:
        raise SystemExit(f"{case} ended with status {writer.returncode}")
    chosen = choose(states, name)
    print(*case, f"{len(states)} states:", *chosen, flush=True)
    return {"/".join((*case, moment)): state for moment, state in chosen.items()}


def pack(archive: Path, states: dict[str, dict[str, Entry]]) -> None:
    with tarfile.open(archive, "w:xz") as packed:
        for label, state in states.items():
            first_names = {}
            for key, entry in {"": Entry(None, 0, 0, ()), **state}.items():
                member = tarfile.TarInfo(f"{label}/{key}")
                member.mtime = entry.mtime_ns / 1e9
                member.pax_headers = {XATTR + name: value.hex() for name, value in entry.attributes}
                if entry.data is None:
                    member.type = tarfile.DIRTYPE
                elif first_names.setdefault(entry.inode, member.name) != member.name:
                    member.type, member.linkname = tarfile.LNKTYPE, first_names[entry.inode]
                else:
                    member.size = len(entry.data)
                packed.addfile(member, io.BytesIO(entry.data or b""))


@functools.cache
def recorded(version: str) -> dict[str, list[tuple[tarfile.TarInfo, bytes | None]]]:
    """The entries of each state of a release, by its label: PLACE/WRITE/FORMAT/MOMENT."""
    states = {}
    with tarfile.open(RECORDS / f"{version}.tar.xz") as packed:
        for member in packed:
            data = packed.extractfile(member).read() if member.isfile() else None
            states.setdefault("/".join(member.name.split("/")[:4]), []).append((member, data))
    return states


def restore(version: str, label: str, home: Path) -> None:
    """Lays a recorded state out in `home`, with its links, times and extended attributes."""
    for member, data in recorded(version)[label]:
        path = home / Path(member.name).relative_to(label)
        if member.isdir():
            path.mkdir(exist_ok=True)
        elif member.islnk():
            path.hardlink_to(home / Path(member.linkname).relative_to(label))
        else:
            path.write_bytes(data)
            os.utime(path, (member.mtime, member.mtime))
        for name, value in member.pax_headers.items():
            if name.startswith(XATTR):
                os.setxattr(path, name.removeprefix(XATTR), bytes.fromhex(value))


def main() -> None:
    archive = RECORDS / (importlib.metadata.version("gridshift") + ".tar.xz")
    cases = itertools.product(PLACES, WRITES, FORMATS)
    # xarray alone cannot write a repository.
    cases = [case for case in cases if case[1:] != ("foreign", "v3.icechunk")]
    with ProcessPoolExecutor(24) as recorders:
        states = dict(item for some in recorders.map(record, cases) for item in some.items())
    RECORDS.mkdir(exist_ok=True)
    pack(archive, states)


if __name__ == "__main__":
    main()
