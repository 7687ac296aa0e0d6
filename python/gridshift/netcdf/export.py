"""One export: which files it makes, whether it may, and how they get their names atomically."""

from __future__ import annotations

import contextlib
import importlib.util
import json
import os
import re
import shutil
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

import xarray as xr

from gridshift import engine, portable
from gridshift.engine.units import size
from gridshift.errors import DestinationInUse, GridshiftError, RequestRefused
from gridshift.escape import escape
from gridshift.netcdf import contents, files, labels, numbers, trailer, writer
from gridshift.netcdf.series import (
    UNKNOWN,
    Origin,
    Record,
    ValuesRead,
    changed_records,
    origin_of,
    records_of,
)
from gridshift.netcdf.staging import FIRST_STEP, Staging
from gridshift.result.store import STORED_ARRAYS, StoredResult, planned_objects

_PERIOD_FIELD = re.compile(r"\{(year|month|day)\}")
_COPIES_OF_A_BLOCK = 5
"""A block is held compressed, decoded, joined, transposed, and compressed again."""
_DEFAULT_MEMORY_BYTES = 4 << 30
_OVERWRITE = 'replace it: --overwrite, or in Python mode="w"'


def is_pattern(path: str) -> bool:
    """Whether `path` stands for a file for each period."""
    return _PERIOD_FIELD.search(path) is not None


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
        series: str | None,
        is_on_cluster: bool,
    ) -> None:
        """`shape` makes what is written from the groups that the job stores."""
        if "://" in path:
            raise RequestRefused(f"cannot write NetCDF to {path}\n  Give a path, or write Zarr.")
        if not all(map(importlib.util.find_spec, ("netCDF4", "h5py", "dask"))):
            raise RequestRefused("NetCDF needs more packages\n  pip install 'gridshift[netcdf]'")
        from dask.utils import parse_bytes

        self._path, self._source, self._plan = Path(os.path.realpath(path)), source, plan
        self._shape, self._overwrite, self._series = shape, overwrite, series
        # One client cannot read again all that a cluster has read.
        self._values_read: ValuesRead = "newest" if is_on_cluster or series else "all"
        self._is_remote = engine.of(source).is_remote
        """A remote cluster gives no records of its inputs, so only a named series is continued."""
        self._planned_records: dict[Path, list[Record]] = {}
        self._memory_bytes = None if memory is None else parse_bytes(memory)
        self._is_pattern, self._origin = is_pattern(self._path.name), UNKNOWN
        self._exits = contextlib.ExitStack()
        self.staging = str(self._hidden("new"))
        self._staging, self._threads = Staging(plan), 1
        self.staged_plan = plan
        """The plan that the job is to run."""
        self.replaces: list[str] = []
        """The files whose contents `write` will destroy, and which the job must not read."""
        self.warnings: list[str] = []
        """What the user should know of the files that `write` has made."""

    def __enter__(self) -> Self:
        planned, _ = planned_objects(self._source, self._plan)
        parts = self._parts(dataset := self._open(planned))
        self._origin = origin_of(self._source, self._plan, dataset, self._series)
        # A file such as `tmax_2019.nc` may be continued by a pattern.
        may_continue = self._origin.recipes and re.search(r"\d\d", self._path.name)
        if self._is_remote:
            _check_has_no_packed_range(dataset)
        elif parts and (self._is_pattern or may_continue):
            self._planned_records = records_of(self._source, self._plan, parts, "none")
        self.staged_plan = self._staging.choose_codecs(parts.values())
        self.replaces = [str(file) for file in parts if file.exists() and not file.is_symlink()]
        self._check_are_not_read({str(file) for file in parts if file.exists()})
        with contextlib.ExitStack() as exits:
            exits.enter_context(files.locked(self._hidden("lock"), self._path))
            files.put_back_displaced(self._path.parent, self._names())
            self._check(parts)
            self._exits = exits.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._exits.close()

    def write(self) -> list[str]:
        """Copies the committed result into its files, removes `staging`, and lists the files."""
        parts, folder = self._parts(dataset := self._open(self.staging)), self._hidden("files")
        kept = f"The new result is kept in {self.staging} until the next request for this name."
        now = origin_of(self._source, self._plan, dataset, self._series)
        self._origin = now._replace(recipes=sorted({*now.recipes} & {*self._origin.recipes}))
        has_records = self._is_pattern and self._planned_records
        records = self._records(parts) if has_records and parts else self._planned_records
        origins = {file: self._origin._replace(records=records.get(file)) for file in parts}
        unpacked = self._with_unpacked_ranges(dataset)
        try:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(0o700)
            with ThreadPoolExecutor(self._threads) as pool:
                copied = (
                    self._copy(part, folder / file.name, unpacked) for file, part in parts.items()
                )
                list(pool.map(self._seal, copied, parts, map(origins.__getitem__, parts)))
            versions = {file: files.version_of(file) for file in parts}
            self._check(parts)
            for file, version in versions.items():
                if version is not None and not self._overwrite:
                    _check_has_the_same_values(file, folder / file.name)
                elif (
                    version and self._is_pattern and self._origin.continues(trailer.origin_of(file))
                ):
                    _check_counts_as_much(file, folder / file.name)
            for file, version in versions.items():
                try:
                    files.publish(folder / file.name, file, version)
                except FileExistsError:
                    raise _refusal(file, "another program has just written it") from None
            files.sync(self._path.parent)
            # After this rename no half-deleted result can be resumed.
            os.rename(self.staging, folder / "staging")
        except DestinationInUse as error:
            raise DestinationInUse(f"{error}\n  {kept}") from None
        except (OSError, RuntimeError) as error:
            raise GridshiftError(f"cannot write {self._path}: {error}\n  {kept}") from error
        finally:
            files.remove(folder)
        return list(map(str, parts))

    def _records(self, parts: Mapping[Path, xr.Dataset]) -> dict[Path, list[Record]]:
        """What each file was computed from, now that the job has ended.

        If the source has changed meanwhile, the job may have read either state. The file then
        records both, and so does not pass for one of the later state alone.
        """
        records = records_of(self._source, self._plan, parts, self._values_read)
        for file, own in records.items():
            planned = self._planned_records.get(file, [])
            if _sum_of_versions(planned) != _sum_of_versions(own):
                own += planned
        return records

    def _with_unpacked_ranges(self, dataset: xr.Dataset) -> set[str]:
        """The variables whose valid range the engine takes for one of unpacked values."""
        if self._is_remote or not numbers.has_ranges(dataset):
            return set()
        groups = (
            os.path.join(self.staging, name.strip("/"))
            for name in StoredResult.groups(self.staging, decode_times=False)
        )
        described = (engine.call("describe", group, "--no-dates")["variables"] for group in groups)
        return {
            name for group in described for name in group if "has_unpacked_range" in group[name]
        }

    def _warn(self, *warnings: str) -> None:
        self.warnings += [warning for warning in warnings if warning not in self.warnings]

    def _copy(self, part: xr.Dataset, new: Path, unpacked: Collection[str]) -> Path:
        """Writes `part` to `new`, and returns that."""
        part, warnings = numbers.with_ranges_as_meant(part, self._range_rule, unpacked)
        self._warn(*warnings)
        with writer.returning_freed_blocks() if self._memory_bytes else contextlib.nullcontext():
            writer.write(part, new, self._staging.storage(part), self.staging, self._threads)
        return new

    def _range_rule(self, name: Hashable) -> str | None:
        """The `valid_range` option of the scan from which the result's variable `name` comes."""
        operators = json.loads(self._plan)["operators"]
        write, rules = operators[-1], dict[Hashable, str | None]()
        for output in write.get("outputs", [write]):
            scan = output
            while inputs := ([scan["input"]] if "input" in scan else scan.get("inputs")):
                scan = operators[inputs[0]]
            names = [output["name"]] if output.get("name") else scan.get("variables") or [None]
            rules |= dict.fromkeys(names, scan.get("valid_range"))
        # A scan may also read variables that it does not name.
        return rules.get(name, rules.get(None, next(iter(rules.values()))))

    def _seal(self, new: Path, file: Path, origin: Origin) -> None:
        """Makes `new` ready to become `file`."""
        trailer.append(new, origin)
        files.copy_permissions(file, new)
        files.keep_private(new, self.staging, file.parent)
        files.sync(new)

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
        room = (limit_bytes or _DEFAULT_MEMORY_BYTES // _COPIES_OF_A_BLOCK) // max(
            block_bytes, 1 << 20
        )
        self._threads = max(min(room, portable.cores()), 1)
        for variable in dataset.variables.values():
            if variable.chunks is not None:
                arrays = variable.encoding.get(STORED_ARRAYS, {}).get(variable.data.name, [])
                variable.encoding = {STORED_ARRAYS: arrays, numbers.THREADS: self._threads}
        return labels.as_stored(dataset, stored.values())

    def _parts(self, dataset: xr.Dataset) -> dict[Path, xr.Dataset]:
        """The part of `dataset` that each file holds."""
        fields = _PERIOD_FIELD.findall(self._path.name)
        if _PERIOD_FIELD.search(str(self._path.parent)):
            raise RequestRefused("a period may be part of a file's name, but not of its folder's")
        if not fields:
            return {self._path: dataset}
        time, dates = labels.time_dim(dataset), labels.dates_of(dataset)
        if dates is None:
            raise RequestRefused(f"the result has no dates to put in {self._path.name}")
        steps = defaultdict(list)
        periods = zip(*(getattr(dates, field) for field in fields), strict=True)
        for step, period in enumerate(periods):
            steps[period].append(step)
        parts = {}
        for period, positions in steps.items():
            file = self._file_of(dict(zip(fields, period, strict=True)))
            first, last = positions[0], positions[-1]
            indexer = slice(first, last + 1) if last - first + 1 == len(positions) else positions
            parts[file] = part = dataset.isel({time: indexer})
            part.encoding = {FIRST_STEP: {time: first if isinstance(indexer, slice) else None}}
        return parts

    def _file_of(self, date: Mapping[str, int]) -> Path:
        name = self._path.name
        for field, number in date.items():
            name = name.replace(f"{{{field}}}", f"{number:0{4 if field == 'year' else 2}d}")
        return self._path.with_name(name)

    def _names(self) -> str:
        """A regular expression for the name of the file of any period."""
        pattern = re.escape(self._path.name).replace(r"\{year\}", r"-?\d{3,5}")
        return re.sub(r"\\\{(month|day)\\\}", r"\\d\\d", pattern)

    def _check_are_not_read(self, replaced: set[str]) -> None:
        if not replaced:
            return
        read = engine.ask("schema", self._source, files=True, plan=self._plan)["files"]
        if not self._is_remote:  # This machine may share the cluster's files, but only by name.
            # A link among `replaced` is itself replaced, which harms only a source that names it.
            names = (os.path.join(os.path.realpath(it.parent), it.name) for it in map(Path, read))
            read = [*names, *map(os.path.realpath, read)]
        if both := replaced.intersection(read):
            raise _refusal(min(both), "the request reads it", "Choose another name.")

    def _check(self, parts: Mapping[Path, xr.Dataset]) -> None:
        """Refuses to write `parts` if the files that are there now do not allow it."""
        for file, part in parts.items():
            if os.path.lexists(file):
                self._check_may_replace(file, part)
        if self._is_pattern:
            self._check_continues_the_series(parts)

    def _check_may_replace(self, file: Path, part: xr.Dataset) -> None:
        """No step is lost unless the user has asked for this file to be replaced (journal 1081).

        Overwriting a pattern asks for the steps that the result covers.
        """
        if not trailer.is_unchanged(file):
            raise _refusal(file, "Gridshift did not write it, or it was changed since")
        theirs = trailer.origin_of(file)
        is_rerun = theirs.request == self._origin.request
        if self._overwrite and not self._is_pattern:
            return
        if lost := contents.lost_steps(file, part, may_regroup=self._overwrite):
            remedy = "remove the file" if self._is_pattern else _OVERWRITE
            raise _refusal(
                file,
                f"the new result lacks {len(lost)} of its steps, from {lost[0]} to {lost[-1]}",
                f"Select those too, or choose another name. To give them up, {remedy}.",
            )
        # The values are compared in the end. This refuses at once where they will hardly be equal.
        may_be_equal = theirs == UNKNOWN or (self._is_pattern and self._origin.continues(theirs))
        if not (self._overwrite or is_rerun or may_be_equal):
            problem = "it holds the result of another request"
            raise _refusal(file, problem, f"Choose another name, or {_OVERWRITE}.")

    def _check_continues_the_series(self, replaced: Collection[Path]) -> None:
        """Refuses to leave files of another result under the pattern, which would pass for its own.

        Removing those could cost decades of a user who only meant to correct a year.
        """
        pattern, unnamed = self._names(), {}
        for file in sorted(self._path.parent.iterdir()):
            if file in replaced or not re.fullmatch(pattern, file.name):
                continue
            if self._origin.continues(theirs := trailer.origin_of(file)):
                if self._series not in theirs.names():
                    unnamed[file] = theirs
                continue
            advice = "Choose another name. To write a series in several requests, "
            advice += "give each the same --series NAME, or in Python series="
            if names := theirs.names():
                advice += f". This one is named {escape(repr(names[0]))}"
            raise DestinationInUse(
                f"{self._path} has periods that are not known to be computed in the same way from "
                f"the same source, such as {file.name}\n  {advice}."
            )
        self._check_is_of_the_same_data(unnamed)

    def _check_is_of_the_same_data(self, kept: Mapping[Path, Origin]) -> None:
        """Refuses to write a period unless the source still has what the others were made of."""
        if self._is_remote and kept:
            file, origin = next(iter(kept.items()))
            raise DestinationInUse(
                f"{self._path} has other periods, such as {file.name}, and a remote cluster cannot "
                "yet check that they are of the same data\n  Write all in one request. If they "
                f"belong together, give series= the name {escape(repr(origin.names()[0]))}."
            )
        changed = changed_records(self._source, self._plan, kept)
        unrecorded = [file for file, origin in kept.items() if origin.records is None]
        outdated = [*dict.fromkeys(file for file, _ in changed), *unrecorded]
        if not outdated:
            return
        file, *others = outdated
        if changed:
            variable = escape(changed[0][1]["variable"].rpartition("/")[2])
            problem = (
                "may have been computed from other data, or with other values of a baseline or a "
                f"mask, such as {file.name}: what it read of {variable} has since been changed, "
                "written again or removed, or has gained steps that its periods lack"
            )
        else:
            problem = f"do not record what they were computed from, such as {file.name}"
        which = f"it and {len(others)} more, up to {max(others).name}," if others else "it"
        name = escape(repr(kept[file].names()[0]))
        raise DestinationInUse(
            f"{self._path} has periods that {problem}\n  Choose another name, or overwrite {which} "
            "in the same request. If they belong together, or to overwrite them one by one, give "
            f"--series, or in Python series=, the name {name}."
        )

    def _hidden(self, purpose: str) -> Path:
        return self._path.with_name(f".{self._path.name}.gridshift-{purpose}")


def _check_has_no_packed_range(dataset: xr.Dataset) -> None:
    """Only the engine can tell from the staged result whether such a range is of stored numbers."""
    for name, array in dataset.items():
        if array.attrs.keys() & {"scale_factor", "add_offset"} and numbers.has_ranges(
            dataset[[name]]
        ):
            raise RequestRefused(
                f"{name} is packed and has a valid range, which a remote cluster cannot yet write "
                "to NetCDF\n  Use compute().to_netcdf(), or to_zarr."
            )


def _sum_of_versions(records: Collection[Record]) -> int:
    """It is the same however the steps are divided among the `records`."""
    return sum(int(record["versions"]) for record in records) % 2**64


def _check_has_the_same_values(file: Path, new: Path) -> None:
    if name := contents.changed_variable(file, new):
        problem = f"the new result has other values of {escape(name)}"
        raise _refusal(file, problem, f"Choose another name, or {_OVERWRITE}.")


def _check_counts_as_much(file: Path, new: Path) -> None:
    if contents.counts_fewer_steps(file, new):
        problem = "the new result was made of fewer steps of its source"
        raise _refusal(file, problem, "Choose another name. To give them up, remove the file.")


def _refusal(
    file: Path | str, problem: str, advice: str = "Choose another name."
) -> DestinationInUse:
    return DestinationInUse(f"{file} is not overwritten: {problem}\n  {advice}")
