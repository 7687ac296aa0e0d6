"""The steps of an edit: check the labels, run the job, make a patch, and apply it."""

from __future__ import annotations

import contextlib
import hashlib
import json
import random
import re
import secrets
import tempfile
import time
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import NoReturn

import xarray as xr
from zarr.abc.store import Store
from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import collect_aiterator, sync

from gridshift import engine, stores
from gridshift.boundary import warn
from gridshift.edit import history
from gridshift.edit.groups import (
    check_groups_stay_aligned,
    check_inherited_labels,
    consolidate_above,
)
from gridshift.edit.links import all_linked
from gridshift.edit.meaning import check_units_are_stated
from gridshift.edit.opened import Opened
from gridshift.edit.patch import Patch
from gridshift.edit.placement import Placement, place
from gridshift.edit.recovery import ONLY_VALUES, describe_append
from gridshift.edit.region import Edit
from gridshift.edit.repetition import find_mark, is_left, mark, take_mark
from gridshift.edit.splice import check_fits, splice
from gridshift.edit.target import MAX_ATTEMPTS, Target, root_of
from gridshift.errors import DestinationInUse, GridshiftError, JobCancelled, RequestRefused
from gridshift.result.store import claim_at, store_of

_MAX_ATTEMPTS_WITHOUT_WINNER = 32
"""How often in a row an edit may fail to apply although no other has changed the store."""
_MAX_PAUSE_S = 2
_MAX_DESCRIPTION_CHARS = 2000
_MAX_STORE_FAILURES = 3
"""How often the store may fail while the patch is applied, if it answers again afterwards."""


class _UnclearRepetition(GridshiftError):
    """Only the user can know whether the call is to be applied after an interrupted one."""


@dataclass(frozen=True)
class NewData:
    """The request whose result is to go into a store."""

    request: str
    """The source and the plan of the new data."""
    variables: Collection[str]
    planned: Mapping[str, bytes]
    """The metadata and coordinates of its result."""
    computed_coordinates: Collection[str]
    """The lazy and large coordinates, whose values are not among those that are `planned`."""
    compute: Callable[[], contextlib.AbstractContextManager[str]]
    """Runs the job, and gives the location of its result, which is removed afterwards."""
    reads_target: bool
    changes_input: bool
    """Whether it reads a variable of the store that it also writes."""
    reads_others: bool
    edits_before_copy: Collection[str] | None
    """If the request holds values that xarray has read from the store, the edits that they have."""


@dataclass(frozen=True)
class _Computed:
    """The result of the job of an edit."""

    data: NewData
    location: str
    opened: Opened
    identity: str
    """The digest of the request, and then that of the values (journal 2303)."""
    needs_mark: bool
    """Whether a repetition of the edit would change the store once more."""


def write(edit: Edit, plan: Callable[[Target], NewData], target: Target) -> xr.Dataset:
    """Makes the `edit` exactly once, and opens the whole store lazily."""
    try:
        written = _write(edit, plan, target)
    except RequestRefused:  # It may repeat an append that was killed just before this step.
        consolidate_above(target.location)
        raise
    consolidate_above(target.location)
    return written


def _write(edit: Edit, plan: Callable[[Target], NewData], target: Target) -> xr.Dataset:
    while True:
        call_id = secrets.token_hex(8)
        target, snapshot, own_mark = _apply(edit, plan, target, call_id)
        history.finished_here.call_ids.add(call_id)
        try:
            if own_mark is None:
                return target.dataset(snapshot)
            target = take_mark(Target.open(target.location), own_mark, f"[reported by {call_id}]")
            if not re.search(rf"\[{call_id} repeated by \w+\]", target.root):
                return target.dataset()
        except Exception as error:  # Each library has its own errors for a store that is out.
            raise GridshiftError(
                f"{target.location} has been changed as asked, and has failed afterwards\n"
                "  Do not make this call again, which could apply it twice. The next call that "
                "changes the store, or has it as its source, tidies up."
            ) from error


def _apply(
    edit: Edit, plan: Callable[[Target], NewData], target: Target, call_id: str
) -> tuple[Target, str | None, str | None]:
    """Returns the store, any new snapshot, and any mark that the edit has left."""
    interrupted = target.finished or ""
    computed, attempts_without_winner, store_failures = None, 0, 0
    with contextlib.ExitStack() as results:
        for attempt in range(MAX_ATTEMPTS):
            before = target
            with tempfile.TemporaryDirectory(prefix="gridshift-") as folder:
                try:
                    if computed is None or computed.data.reads_target:
                        results.close()
                        computed = _compute(edit, plan(target), target, interrupted, results)
                    if computed is None:
                        return target, None, None
                    own_mark = mark(computed.identity, call_id) if computed.needs_mark else None
                    patch = _patch(edit, computed, target, folder, call_id)
                except Exception as error:
                    # What is read while another edit is being applied can fail in any way.
                    if (
                        isinstance(error, JobCancelled | _UnclearRepetition)
                        or not stores.answers(target.location)
                        or before.is_same_state(target := Target.open(target.location))
                    ):
                        raise
                    continue
                try:
                    answer = engine.call("edit", target.location, plan=patch)
                except GridshiftError as error:
                    store_failures += 1
                    if store_failures == _MAX_STORE_FAILURES or not _has_recovered(target, error):
                        raise
                    answer = {"applied": False}
            if answer["applied"]:
                return target, answer.get("snapshot"), own_mark
            time.sleep(random.uniform(0, min(0.2 * attempt, _MAX_PAUSE_S)))
            target = _reopened(target)
            # The edit may have committed, and have been finished since.
            if f"(edit {call_id} " in target.root:
                return target, None, own_mark
            attempts_without_winner = (attempts_without_winner + 1) * before.is_same_state(target)
            if attempts_without_winner == _MAX_ATTEMPTS_WITHOUT_WINNER:
                break
    raise _busy(target)


def _has_recovered(target: Target, error: GridshiftError) -> bool:
    """Whether `error` was a failure of the store, which answers again by now."""
    is_of_store = error.failure is not None and error.failure.kind == "store_failed"
    return is_of_store and stores.answers(target.location)


def _busy(target: Target) -> DestinationInUse:
    return DestinationInUse(f"{target.location} keeps being changed by others\n  Try again later.")


def _reopened(before: Target) -> Target:
    target = Target.open(before.location)
    if before.version is not None and target.version is None and target.store is not None:
        warn(
            f"another program has changed {target.location}, so it is an ordinary Zarr store "
            "from now on: open it with xarray. Gridshift can still append to it."
        )
    return target


def _compute(
    edit: Edit, data: NewData, target: Target, interrupted: str, results: contextlib.ExitStack
) -> _Computed | None:
    """Runs the job. None if this call repeats the `interrupted` one, which is finished by now."""
    # A selection's pin changes with any append.
    request = _digest(re.sub(r'"digest": "\w+"', "", f"{edit} {data.request}").encode())
    # An edit that reads its store has changed its own input, so it cannot be told by its values.
    earlier = find_mark(target, request + r"\w+") if data.changes_input else None
    if earlier and earlier.startswith("[abandoned"):
        _refuse_once(
            target,
            earlier,
            f"an interrupted call with this request was given up, since another program has "
            f"written to {target.location}. It may have changed some values, or all\n"
            "  Check them. The same call again would change those a second time.",
        )
    _check_is_not_in_doubt(target, earlier or _mark_of_0_7(edit, data, target))
    if earlier and edit.append_dim is None:
        planned = Opened.result(store_of(data.planned))
        placement, _, old = _place(edit, planned, data, target)
        if not history.is_last_edit_of(placement, str(old.stored.attrs.get("history")), earlier):
            _refuse_once(
                target,
                earlier,
                f"an interrupted call with this request was finished in {target.location}, which "
                "has been changed since. Nothing was written now\n  The same call again changes "
                "the new values, and the earlier ones a second time.",
            )
    if earlier and not data.reads_others and _takes_over(target, earlier):
        return None
    if not interrupted:  # An append that is repeated would be refused for its own labels.
        _place(edit, Opened.result(store_of(data.planned)), data, target)
    location = results.enter_context(data.compute())
    new = Opened.result(store := store_of(location))
    # Any other edit can be made twice without harm.
    is_compared = edit.append_dim is not None or data.changes_input
    needs_mark = data.changes_input or (is_compared and edit.append_dim not in new.stored.variables)
    values = _digest(f"{edit} {_file_digests(store) if is_compared else ''}".encode())
    if not needs_mark and is_compared and interrupted.endswith(values):
        return None
    same = find_mark(target, r"\w+" + values) if needs_mark else None
    _check_is_not_in_doubt(target, same)
    if same and same.startswith("[unreported") and _takes_over(target, same):
        return None
    if earlier and data.reads_others:
        _refuse_once(
            target,
            earlier,
            f"an interrupted call with this request has now been finished in {target.location}, "
            "and nothing else was changed\n  The request reads that store and other sources. "
            "Make it again only if it is to be applied a second time, as with new input.",
        )
    return _Computed(data, location, new, request + values, needs_mark)


def _mark_of_0_7(edit: Edit, data: NewData, target: Target) -> str | None:
    """The mark of an interrupted edit of 0.7.0 that this call may repeat, if that would do harm."""
    if not find_mark(target, r"region\w+"):
        return None
    planned, dim = Opened.result(store_of(data.planned)), edit.append_dim
    if not (data.changes_input if dim is None else dim not in planned.stored.variables):
        return None
    region = dict(_place(edit, planned, data, target)[0].region)
    if dim is not None:
        region[dim] = slice(2 * region[dim].start - region[dim].stop, region[dim].start)
    return find_mark(target, history.identity_of_region(region))


def _check_is_not_in_doubt(target: Target, earlier: str | None) -> None:
    """Refuses once to repeat the edit with the mark `earlier`, if its call may have returned."""
    if earlier and earlier.startswith("[doubtful"):
        _refuse_once(
            target,
            earlier,
            f"a call like this one, which was interrupted near its end, has been applied to "
            f"{target.location}\n  Make this call again only if it is to be applied a second time.",
        )


def _refuse_once(target: Target, earlier: str, message: str) -> NoReturn:
    """Refuses this call, and removes the mark `earlier` so that the next is not refused.

    If the mark goes by itself, its call was running, and this one is tried again (journal 3001).
    """
    replacement = f"[reported {secrets.token_hex(8)}]"
    if is_left(target, earlier) and replacement in take_mark(target, earlier, replacement).root:
        raise _UnclearRepetition(message)
    raise _busy(target)


def _takes_over(target: Target, earlier: str) -> bool:
    """Whether this call becomes the one that reports the edit with the mark `earlier`."""
    replacement = f"[{earlier.split()[-1][:-1]} repeated by {secrets.token_hex(8)}]"
    return replacement in take_mark(target, earlier, replacement).root


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def _file_digests(result: Store) -> list[tuple[str, str]]:
    """The key and the digest of each document and chunk of the arrays of `result`."""

    def digest(key: str) -> tuple[str, str]:
        found = sync(result.get(key, default_buffer_prototype()))
        return key, _digest(found.to_bytes() if found else b"")

    keys = sorted(key for key in collect_aiterator(result.list()) if "/" in key)
    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(digest, (k for k in keys if not k.startswith("__gridshift/"))))


def _patch(edit: Edit, computed: _Computed, target: Target, folder: str, call_id: str) -> str:
    """Writes the new objects to `folder`, and returns the patch as the engine takes it."""
    patch, new = Patch(folder, target.group()), computed.opened
    # The engine compares the root with what the patch has read, and the job may have read earlier.
    if root_of(patch, target.zarr_format) != target.root:
        raise _busy(target)
    placement, new, old = _place(edit, new, computed.data, target, patch)
    if (known := computed.data.edits_before_copy) is not None:
        history.check_undoes_no_edit(placement, str(old.stored.attrs.get("history")), known)
    splice(patch, placement, new, old)
    description = _history_line(placement, new, call_id)
    description += f" {mark(computed.identity, call_id)}" * computed.needs_mark
    sets_attributes = _add_attributes(patch, edit, placement, new, description, target.zarr_format)
    if edit.append_dim is not None:
        description += (
            f"\n{describe_append(edit.append_dim, placement.region[edit.append_dim].stop)}"
        )
    elif not (placement.added or sets_attributes):
        description += f"\n{ONLY_VALUES}"
    patch.consolidate()
    fields = {"base": target.version, "request": int(computed.identity, 16)}
    if len(description) > _MAX_DESCRIPTION_CHARS:  # The engine would cut off the call's id.
        half = _MAX_DESCRIPTION_CHARS // 2
        description = f"{description[:half]} ... {description[-half:]}"
    return json.dumps(fields | {"description": description} | patch.fields(computed.location))


def _place(
    edit: Edit,
    new: Opened,
    data: NewData,
    target: Target,
    through: Patch | None = None,
) -> tuple[Placement, Opened, Opened]:
    """The place of `new`, `new` under the store's names, and the store. Only a result that is
    computed is placed `through` a patch."""
    old = Opened.any_store(target.group() if through is None else through)
    new = new.named_like(old, data.variables)
    is_computed = through is not None
    pending = None if is_computed else data.computed_coordinates
    placement = place(edit, new.decoded, data.variables, old.decoded, pending)
    check_fits(placement, new, old, edit.append_dim)
    if not edit.same_units:
        written, region = placement.written, placement.region
        check_units_are_stated(written, data.variables, region, new, old, is_computed)
    # `gridshift.open` shows the groups of a result only while its root has no variable.
    if target.version and not old.stored.variables and claim_at(target.location):
        raise RequestRefused(
            "the result has its variables in groups, and cannot be changed in part\n"
            '  Bring it up to date with mode="update".'
        )
    check_inherited_labels(target.location, edit.append_dim, placement, new, old)
    check_groups_stay_aligned(edit.append_dim, new.decoded[placement.added], old)
    return placement, new, old


def _history_line(placement: Placement, new: Opened, call_id: str) -> str:
    command = (new.stored.attrs.get("history") or "gridshift").splitlines()[-1]
    return f"{command} {history.describe(placement, call_id)}"


def _add_attributes(
    patch: Patch, edit: Edit, placement: Placement, new: Opened, line: str, zarr_format: int
) -> bool:
    """Adds `line` to the store's history, and returns whether any other attribute has changed.

    As in xarray, a region sets none.
    """
    attrs = {
        key: own for key, own in new.stored.attrs.items() if key not in ("history", "coordinates")
    }
    # xarray takes an array for a coordinate if the root or any variable lists it.
    listed = all_linked(new.stored[placement.added], ["coordinates"])
    gained = set(placement.added) & new.decoded.coords.keys() - new.decoded.indexes.keys() - listed
    with patch.root_attributes(zarr_format) as stored:
        before = json.dumps(stored)
        stored |= attrs if edit.mode != "r+" else {}
        if gained:
            stored["coordinates"] = " ".join(
                [*stored.get("coordinates", "").split(), *sorted(map(str, gained))]
            )
        has_changed = json.dumps(stored) != before
        stored["history"] = f"{stored.get('history', '')}\n{line}".lstrip()
    return has_changed
