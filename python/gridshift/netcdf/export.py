"""One export: which files it makes, whether it may, and how they get their names atomically."""

from __future__ import annotations

import contextlib
import fcntl
import importlib.util
import json
import os
import re
import shutil
import stat
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, Self

import xarray as xr

from gridshift import engine
from gridshift.engine.units import size
from gridshift.errors import DestinationInUse, GridshiftError, RequestRefused
from gridshift.escape import escape
from gridshift.netcdf import identity, labels, numbers, trailer, writer
from gridshift.netcdf.sources import Sources
from gridshift.result.store import StoredResult, planned_objects

_ACCESS_ACL = "system.posix_acl_access"
_PERIOD_FIELD = re.compile(r"\{(year|month|day)\}")
_COPIES_OF_A_BLOCK = 5
"""A block is held compressed, decoded, joined, transposed, and in the NetCDF library."""
_VALUE_OF_A_PERIOD = (
    "\n  A function's value for each period, such as a year's CO2, counts as another way. Give it "
    "the table of all periods' values instead, and let it choose."
)


class NetCdfExport:
    """A context in which a job may write to `staging`, and `write` then makes the files.

    Entering it refuses whatever would stop the export later. If anything fails, `staging` is kept,
    and the same request resumes from it.
    """

    def __init__(
        self,
        path: str,
        source: str,
        plan: str,
        *,
        shape: Callable[[Mapping[str, xr.Dataset]], Any],
        overwrite: bool,
        memory: int | str | None,
        request: str | None = None,
    ) -> None:
        """`shape` makes what is written from the groups that the job stores.

        `request` is the plan by which the files are known, if that is not `plan`.
        """
        if "://" in path:
            raise RequestRefused(f"cannot write NetCDF to {path}\n  Give a path, or write Zarr.")
        if not all(map(importlib.util.find_spec, ("netCDF4", "dask"))):
            raise RequestRefused("NetCDF needs more packages\n  pip install 'gridshift[netcdf]'")
        from dask.utils import parse_bytes

        self._path, self._source, self._plan = Path(os.path.realpath(path)), source, plan
        self._shape, self._overwrite, self._known_by = shape, overwrite, request or plan
        self._memory_bytes = None if memory is None else parse_bytes(memory)
        self._request = trailer.Request(b"", b"", None)
        self._exits = contextlib.ExitStack()
        self.staging = str(self._hidden("new"))
        self.replaces: list[str] = []
        """The files whose contents `write` will destroy, and which the job must not read."""
        self.warnings: list[str] = []
        """Reasons to doubt the files that will lie beside the new ones."""

    def __enter__(self) -> Self:
        planned, _ = planned_objects(self._source, self._plan)
        files = self._files(dataset := self._open(planned))
        self._request = identity.of(self._source, self._known_by, dataset, len(files))
        self.replaces = [str(file) for file in files if file.exists() and not file.is_symlink()]
        self._check_are_not_read({str(file) for file in files if file.exists()})
        for file in files:
            self._check_may_replace(file)
        with contextlib.ExitStack() as exits:
            exits.enter_context(self._locked())
            self._check_other_periods(set(files), str(writer.time_dim(dataset)))
            self._exits = exits.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._exits.close()

    def write(self) -> list[str]:
        """Copies the committed result into its files, removes `staging`, and lists the files."""
        files, folder = self._files(self._open(self.staging)), self._hidden("files")
        is_compressed = json.loads(self._plan)["operators"][-1].get("codec") != "none"
        within_budget = (
            writer.returning_freed_blocks if self._memory_bytes else contextlib.nullcontext
        )
        try:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(0o700)
            for file, dataset in files.items():
                with within_budget():
                    writer.write(dataset, folder / file.name, is_compressed)
                trailer.append(folder / file.name, self._request_of(dataset))
                _copy_permissions(file, folder / file.name)
                self._keep_private(folder / file.name)
                _sync(folder / file.name)
            for file in files:
                self._check_may_replace(file)
            for file in files:
                os.replace(folder / file.name, file)
            _sync(self._path.parent)
            # After this rename no half-deleted result can be resumed.
            os.rename(self.staging, folder / "staging")
        except (OSError, RuntimeError) as error:
            raise GridshiftError(
                f"cannot write {self._path}: {error}\n"
                f"  The result is kept in {self.staging}, and the same request resumes from it."
            ) from error
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        return list(map(str, files))

    def _request_of(self, part: xr.Dataset) -> trailer.Request:
        """What the file with this `part` of the result records."""
        if self._request.method is None or (dates := identity.dates_of(part)) is None:
            return self._request
        is_whole_year = set(_PERIOD_FIELD.findall(self._path.name)) <= {"year"}
        period = f"{dates[0].year}" if is_whole_year else f"{dates[0].year}-{dates[0].month}"
        return self._request._replace(method=self._request.method._replace(period=period))

    def _keep_private(self, file: Path) -> None:
        """Closes `file` to other accounts if the nodes have closed `staging`.

        A team's folder, which is setgid or has a default ACL, still gives its group what it would.
        """
        if os.stat(self.staging).st_mode & stat.S_IROTH:
            return
        folder, mode = self._path.parent, file.stat().st_mode & ~stat.S_IRWXO
        is_teams = folder.stat().st_mode & stat.S_ISGID or _has_default_acl(folder)
        file.chmod(mode if is_teams else mode & ~stat.S_IRWXG)

    def _open(self, result: str | Mapping[str, bytes]) -> xr.Dataset:
        """The result with its stored values, in blocks that fit the memory budget."""
        limit_bytes = self._memory_bytes and self._memory_bytes // _COPIES_OF_A_BLOCK
        groups = StoredResult.groups(result, decode_times=False)
        stored = {name: own.undecoded(limit_bytes) for name, own in groups.items()}
        for group in stored.values():
            for variable in group.variables.values():
                if variable.chunks is not None:
                    variable.attrs[numbers.STORED_TYPE] = variable.dtype.name
        dataset = self._shape(
            {name: labels.with_decoded_indexes(it) for name, it in stored.items()}
        )
        # Booleans become objects when their labels are joined with others.
        if not isinstance(dataset, xr.Dataset) or any(
            array.chunks and array.dtype == object for array in dataset.data_vars.values()
        ):
            raise RequestRefused(
                "results with different labels cannot share a NetCDF file\n  Write one for each."
            )
        block_bytes = writer.largest_block_bytes(dataset)
        if limit_bytes and block_bytes > limit_bytes:
            raise RequestRefused(
                f"copying chunks of {size(block_bytes)} to NetCDF takes "
                f"{size(_COPIES_OF_A_BLOCK * block_bytes)} of memory\n"
                "  Allow that much, or ask for smaller chunks."
            )
        return labels.as_stored(dataset, stored.values())

    def _files(self, dataset: xr.Dataset) -> dict[Path, xr.Dataset]:
        """The part of `dataset` that each file holds."""
        fields = _PERIOD_FIELD.findall(self._path.name)
        if _PERIOD_FIELD.search(str(self._path.parent)):
            raise RequestRefused("a period may be part of a file's name, but not of its folder's")
        if not fields:
            return {self._path: dataset}
        time, dates = writer.time_dim(dataset), identity.dates_of(dataset)
        if dates is None:
            raise RequestRefused(f"the result has no dates to put in {self._path.name}")
        steps = defaultdict(list)
        periods = zip(*(getattr(dates, field) for field in fields), strict=True)
        for step, period in enumerate(periods):
            steps[period].append(step)
        files = {}
        for period, own in steps.items():
            name = self._path.name
            for field, number in zip(fields, period, strict=True):
                name = name.replace(f"{{{field}}}", f"{number:0{4 if field == 'year' else 2}d}")
            is_run = own[-1] - own[0] + 1 == len(own)
            files[self._path.with_name(name)] = dataset.isel(
                {time: slice(own[0], own[-1] + 1) if is_run else own}
            )
        return files

    def _check_are_not_read(self, files: set[str]) -> None:
        if not files:
            return
        read = engine.call("schema", self._source, "--files", plan=self._plan)["files"]
        # A link among `files` is itself replaced, which harms only a source that names it.
        names = (os.path.join(os.path.realpath(it.parent), it.name) for it in map(Path, read))
        if both := files.intersection([*names, *map(os.path.realpath, read)]):
            raise DestinationInUse(
                f"{min(both)} is not overwritten: the request reads it\n  Choose another name."
            )

    def _check_may_replace(self, file: Path) -> None:
        if not os.path.lexists(file):
            return
        request = trailer.request_of(file)
        if request is None:
            raise DestinationInUse(
                f"{file} is not overwritten: Gridshift did not write it, or it was changed since\n"
                "  Choose another name, or remove this one."
            )
        if request.whole != self._request.whole and not self._overwrite:
            raise DestinationInUse(
                f"{file} holds the result of another request\n"
                '  Choose another name, or replace it: --overwrite, or in Python mode="w".'
            )

    def _check_other_periods(self, files: set[Path], time: str) -> None:
        """Refuses to leave files of another result under the pattern, which would pass for its own.

        Removing those could cost decades of a user who only meant to correct a year.
        """
        ours, parts = self._request, _PERIOD_FIELD.split(self._path.name)[::2]
        if not parts[1:] or ours.method is None:
            return
        pattern = re.compile(r"-?\d+".join(map(re.escape, parts)))
        replaced = {own.whole for own in map(trailer.recorded_request, files) if own}
        has_own_baseline = identity.has_own_baseline(self._plan, time)
        sources = Sources(self._source, ours.method.scans, time)
        for file in sorted(set(self._path.parent.iterdir()) - files):
            theirs = trailer.recorded_request(file) if pattern.fullmatch(file.name) else None
            if theirs is None:
                continue
            if theirs.method is None and not self.warnings:
                self.warnings.append(
                    f"{self._path} has other periods, such as {file.name}, from Gridshift 0.5.0 or "
                    "older, which gave wrong answers to some requests. See in "
                    "docs/wrong-answers.md whether to write those again."
                )
            # The same request lacks a period if its source has lost it, and a baseline moves then.
            is_alike = theirs.method and theirs.method.readings[1:] == ours.method.readings[1:]
            has_moved = theirs.method and set(theirs.method.readings).isdisjoint(
                ours.method.readings
            )
            may_have_moved = has_moved or (has_own_baseline and (len(files) > 1 or not is_alike))
            if (theirs.whole == ours.whole or theirs.recipe == ours.recipe) and not may_have_moved:
                continue
            if theirs.method and not identity.compute_the_same(theirs.method, ours.method):
                advice = _VALUE_OF_A_PERIOD if identity.has_function(self._plan) else ""
                raise self._other_periods("were computed in another way", file, advice)
            if theirs.method and (other := sources.other_than_in(theirs.method)):
                raise self._other_periods(f"come from {escape(other)}, with other values", file)
            if theirs.whole in replaced:
                raise DestinationInUse(
                    f"{self._path} is not overwritten: the earlier result has periods that this "
                    f"one lacks, such as {file.name}\n"
                    "  Remove all its files. To keep those periods, remove only those to replace."
                )

    def _other_periods(self, problem: str, file: Path, advice: str = "") -> DestinationInUse:
        return DestinationInUse(
            f"{self._path} has periods that {problem}, such as {file.name}\n  Choose another name, "
            f"or remove those. To mix them all the same, name each file in full.{advice}"
        )

    @contextlib.contextmanager
    def _locked(self) -> Iterator[None]:
        """Holds a lock that the kernel releases however this process ends."""
        path = self._hidden("lock")
        try:
            _create_folders(path.parent)
            lock = path.open("a")
        except OSError as error:
            raise RequestRefused(f"cannot write beside {self._path}: {error}") from error
        with lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                # The last holder may have removed the file after it was opened here.
                is_ours = os.path.samestat(path.stat(), os.fstat(lock.fileno()))
            except (BlockingIOError, FileNotFoundError):
                is_ours = False
            if not is_ours:
                raise DestinationInUse(f"{self._path} is being written by another command")
            try:
                yield
            finally:
                path.unlink(missing_ok=True)

    def _hidden(self, purpose: str) -> Path:
        return self._path.with_name(f".{self._path.name}.gridshift-{purpose}")


def _copy_permissions(old: Path, new: Path) -> None:
    """Gives `new` the group, mode and ACL of the file that it replaces."""
    try:
        found = old.stat()
    except FileNotFoundError:
        return
    mode = stat.S_IMODE(found.st_mode)
    if found.st_uid != new.stat().st_uid:  # Another account's choice may only close it further.
        mode &= new.stat().st_mode
    else:
        with contextlib.suppress(OSError):
            os.setxattr(new, _ACCESS_ACL, os.getxattr(old, _ACCESS_ACL))
    try:
        os.chown(new, -1, found.st_gid)
    except OSError:
        mode &= ~stat.S_IRWXG | mode << 3  # Another group gets no more than others had.
    with contextlib.suppress(PermissionError):  # Some file systems have no permissions.
        new.chmod(mode)


def _has_default_acl(folder: Path) -> bool:
    try:
        return bool(os.getxattr(folder, "system.posix_acl_default"))
    except OSError:
        return False


def _create_folders(folder: Path) -> None:
    """Creates `folder` and those above it, so that they survive a power loss."""
    missing = [path for path in (folder, *folder.parents) if not path.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    for path in missing:
        _sync(path.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
