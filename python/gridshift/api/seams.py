"""Whether steps are missing at the seams of a concatenation along time (journal 3840).

Labels that are evenly spaced show that none is, unless their bounds leave room between them.
Otherwise the dates of the parts' files decide, since a selection or a `preprocess` may have thinned
the labels or dropped them. The engine compares those dates by the rules for one source's files.
"""

from __future__ import annotations

import functools
import json
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr

from gridshift import engine
from gridshift.api.alignment import templates_of
from gridshift.api.cell_bounds import known_to
from gridshift.api.dataset import Dataset, Lazy
from gridshift.api.logical_plan import Node, Opened, with_all_inputs
from gridshift.api.time_axis import as_numbers, has_dates
from gridshift.api.variable import Variable
from gridshift.errors import RequestRefused
from gridshift.escape import escape

TIME_GAPS = ("error", "recurring", "allow")
"""The values of `time_gaps`, from the strictest on."""
_CONCURRENT_OPENS = 8
_MAX_STEP_RATIO = 1.25
"""Steps are even if none is this much longer than another. Months differ by less."""
_MICROSECONDS = "microseconds since 1970-01-01"
_ADVICE = 'pass time_gaps="allow" to the call that joins them'

_Series = tuple[Opened, ...]
"""Files that follow each other in time."""


@dataclass(frozen=True)
class _Dates:
    """The dates that one part of a concatenation has from one file."""

    part: int
    name: str
    labels: xr.DataArray


class Seams:
    """The seams between `parts`, which have these `templates`, and whose concatenation along `dim`
    has the coordinates in `joined`."""

    def __init__(
        self, parts: Sequence[Any], templates: Sequence[Any], dim: str, joined: xr.Dataset
    ) -> None:
        self._parts, self._dim, self._joined = parts, dim, joined
        self._ends = np.cumsum([template.sizes.get(dim, 1) for template in templates])
        self._is_new_dim = dim not in templates[0].dims
        self._nodes = [
            [own.node for own in part._variables.values()] if isinstance(part, Lazy) else []
            for part in parts
        ]
        index = joined[dim] if dim in joined.coords else None
        self._has_dates = index is not None and has_dates(index)
        is_by_year = dim.lower() == "year" and not self._is_new_dim
        self._is_time = self._has_dates or dim.lower() == "time" or is_by_year
        # Dates beside other labels, such as those of stations, are no series.
        may_be_auxiliary = index is None or index.dtype.kind == "m" or self._is_time
        dated = [own for own in joined.coords.values() if own.dims == (dim,) and has_dates(own)]
        self._labels = dated[0] if dated and may_be_auxiliary and not self._has_dates else index

    def gaps(self, time_gaps: str | None, trusts_selections: bool) -> list[Any]:
        """The `gaps` of the plan's concatenation. Refuses those that its labels would not place.

        By default `time_gaps` is the strictest that a source has. If it `trusts_selections`, a gap
        is the user's own where the dates that are selected on both sides leave it out.
        """
        if time_gaps not in (None, *TIME_GAPS):
            raise RequestRefused(f'time_gaps is "error", "recurring" or "allow", not {time_gaps!r}')
        step = None if time_gaps == "allow" else self._even_step()
        if time_gaps == "allow" or (step and step < _MAX_STEP_RATIO * (self._cell or step)):
            return []
        series = self._series_of_each_part()
        files = {file for own in series for each in own for file in each}
        if len({file.address for file in files}) < 2 or not self._may_be_time(files):
            return []
        nodes = with_all_inputs(node for own in self._nodes for node in own)
        scans = {node.opened: node for node in nodes if node.opened and node.opened in files}
        stated = (scan.fields.get("time_gaps") or "error" for scan in scans.values())
        if (time_gaps := time_gaps or min(stated, key=TIME_GAPS.index)) == "allow":
            return []
        with ThreadPoolExecutor(_CONCURRENT_OPENS) as threads:
            dates = dict(zip(scans, threads.map(self._dates_in, scans.values()), strict=True))
        if step and any(own is None or own.size > 1 for own in dates.values()):
            return []
        of_files = self._dates_of_files(series, dates)
        if not (of_files or self._is_time):
            return []
        gaps = [
            gap
            for column in of_files or [self._dates_of_labels(series)]
            for gap in self._gaps_among(column, time_gaps == "recurring", trusts_selections)
        ]
        # The planner refuses only what hides a gap, but finds it by the dates of the labels.
        if gaps and not (self._has_dates and (not of_files or self._are_labels_of(of_files[0]))):
            raise _refusal(self._dim, gaps[0])
        # Files that overlap cover the dates of a missing one, but what is kept of them may not.
        if not gaps and self._has_dates and any(map(_overlap, of_files)):
            return [*self._gaps_among(self._dates_of_labels(series), True, trusts_selections)]
        return gaps

    @functools.cached_property
    def _cell(self) -> int | None:
        """The most microseconds that a part stands for, if each has one date with bounds."""
        if not self._has_dates or self._ends[-1] != len(self._parts):
            return None
        lengths = []
        for part in self._parts:
            bounds = known_to(part, [self._dim] if self._dim in part.coords else []).get(self._dim)
            if bounds is None or bounds.are_numbers:
                return None
            lengths.append(_microseconds(np.ptp(bounds.pairs[0])))
        return max(lengths)

    def _even_step(self) -> int | None:
        """The microseconds between the labels, if those are evenly spaced dates."""
        labels = self._labels
        if labels is None or labels.size < 3 or not has_dates(labels) or labels.isnull().any():
            return None
        steps = np.diff(np.sort(labels.values))
        shortest, longest = _microseconds(steps.min()), _microseconds(steps.max())
        return longest if longest < _MAX_STEP_RATIO * shortest else None

    def _may_be_time(self, files: set[Opened]) -> bool:
        """Whether the labels are dates, or the parts have reduced a dimension of this name."""
        dims = (own["dims"] for file in files for own in file.variables.values())
        is_reduced = self._is_new_dim and any(self._dim in own for own in dims)
        return self._is_time or is_reduced or (self._labels is not None and has_dates(self._labels))

    def _series_of_each_part(self) -> list[list[_Series]]:
        """The files of each part. Those that all parts read, such as a climatology, are left out
        of a part that has others."""

        @functools.cache
        def series_of(node: Node) -> list[_Series]:
            if node.opened:
                return [(node.opened,)]
            each = [*map(series_of, node.inputs[: 1 if node.op == "relabel" else None])]
            if node.op == "concat" and node.fields["dim"] == self._dim:
                return [sum(column, ()) for column in _columns([own for own in each if own])]
            return [*dict.fromkeys(series for own in each for series in own)]

        each = [
            [*dict.fromkeys(series for node in nodes for series in series_of(node))]
            for nodes in self._nodes
        ]
        shared = set.intersection(*(set(own) for own in each if own)) if any(each) else set()
        return [[series for series in own if series not in shared] or own for own in each]

    def _dates_in(self, scan: Node) -> xr.DataArray | None:
        """The dates of the source of `scan` that the parts are joined by, if it has any."""
        assert scan.opened
        address, described = scan.opened.address, scan.opened.variables
        name = max(scan.fields["variables"], key=lambda name: len(described[name]["dims"]))
        node = replace(scan, fields={**scan.fields, "variables": [name], "source": None})
        variable = Variable(address, node, name, tuple(described[name]["dims"]))
        coords = Dataset._of({name: variable})._template().coords.values()
        label_name = None if self._labels is None else self._labels.name

        def is_joined(dates: xr.DataArray) -> bool:
            is_label = dates.name == label_name and not dates.ndim
            return is_label or dates.name == self._dim or dates.dims == (self._dim,)

        dated = [own for own in coords if own.ndim <= 1 and has_dates(own)]
        return max(
            (own for own in dated if self._is_time or is_joined(own)),
            key=lambda own: (own.name == label_name, is_joined(own), own.size, own.name == "time"),
            default=None,
        )

    def _dates_of_files(
        self, series: Sequence[list[_Series]], dates: dict[Opened, xr.DataArray | None]
    ) -> list[list[_Dates]]:
        """The dates of each series of files, such as a member's. Empty if they tell nothing."""
        each = []
        for part, own in enumerate(series):
            found = [
                [
                    _Dates(part, file.address, at)
                    for file in files
                    if (at := dates[file]) is not None
                ]
                for files in own
            ]
            if not own and self._has_dates:  # An array in memory can fill a gap.
                found = [[_Dates(part, "an array", self._labels_of(part))]]
            each.append([dated for dated in found if dated])
        columns = [[own for files in column for own in files] for column in _columns(each)]
        if (
            not all(each)
            or len({_calendar(own.labels) for column in columns for own in column}) > 1
        ):
            return []
        # Files that all have one date may have got their true ones from a `preprocess`.
        first = columns[0]
        are_alike = all(np.array_equal(own.labels, first[0].labels) for own in first)
        return [] if self._has_dates and are_alike and not self._are_labels_of(first) else columns

    def _dates_of_labels(self, series: Sequence[list[_Series]]) -> list[_Dates]:
        """The labels of each part, if they are dates or distinct numbers."""
        labels = self._labels
        are_numbers = labels is not None and labels.dtype.kind in "iufm"
        if not (self._has_dates or (are_numbers and self._joined.indexes[self._dim].is_unique)):
            name = next(own[0][0].address for own in series if own)
            raise RequestRefused(
                f"the parts have no dates along {self._dim}, so a missing file would not be "
                f"noticed beside {escape(name)}\n"
                f"  Give them dates, or if none is missing {_ADVICE}."
            )
        names = [own[0][0].address if own else "an array" for own in series]
        return [_Dates(part, name, self._labels_of(part)) for part, name in enumerate(names)]

    def _labels_of(self, part: int) -> xr.DataArray:
        assert self._labels is not None
        return self._labels[self._ends[part - 1] if part else 0 : self._ends[part]]

    def _are_labels_of(self, files: Sequence[_Dates]) -> bool:
        """Whether the concatenation has only dates of these `files`."""
        stored = {date for file in files for date in file.labels.values.ravel().tolist()}
        labels = self._joined[self._dim].values.astype(files[0].labels.dtype)
        return _calendar(self._joined[self._dim]) == _calendar(files[0].labels) and (
            stored.issuperset(labels.tolist())
        )

    def _gaps_among(self, files: Sequence[_Dates], may_recur: bool, trusts_selections: bool) -> Any:
        def selections(part: int) -> list[Any]:
            nodes = with_all_inputs(self._nodes[part] if trusts_selections else ())
            dim = "time" if self._dim.lower() == "year" else self._dim
            along = (own for own in nodes if own.op == "select" and own.fields["dim"] == dim)
            return [
                own.fields["by"] for own in along if own.fields["by"].keys() & {"label", "between"}
            ]

        described = [
            {"name": own.name, "part": own.part, "selections": selections(own.part)}
            | _as_cf_numbers(own.labels)
            for own in files
        ]
        asked = {"files": described, "calendar": _calendar(files[0].labels), "may_recur": may_recur}
        asked["cell_microseconds"] = self._cell
        return engine.ask("find-gaps", plan=json.dumps(asked))["gaps"]


def check_leave_no_gap(arrays: Sequence[Any], time_gaps: str | None) -> None:
    """Refuses to merge `arrays` into one if steps are missing between their sources."""
    templates = templates_of(arrays)
    for dim, index in templates[0].indexes.items():
        each = [own.indexes[dim] for own in templates if dim in own.indexes]
        if len(each) < len(arrays) or not all(has_dates(own[dim]) for own in templates):
            continue
        if not all(map(index.equals, each)):
            joined = xr.Dataset(coords={dim: np.concatenate([own.values for own in each])})
            if gaps := Seams(arrays, templates, dim, joined).gaps(time_gaps, True):
                raise _refusal(dim, gaps[0])


def _refusal(dim: str, gap: Any) -> RequestRefused:
    return RequestRefused(
        f"steps are missing along {dim}, {escape(gap['place'])}\n"
        f"  Add the missing files, or {_ADVICE}.\n  For an archive that holds the same "
        'part of every year or day, pass time_gaps="recurring".'
    )


def _microseconds(duration: Any) -> int:
    return int(np.timedelta64(duration, "us").astype(int))


def _overlap(files: Sequence[_Dates]) -> bool:
    """Whether two of the `files` have a date in common."""
    each = {own.name: own.labels.values.ravel().tolist() for own in files}.values()
    return len(set().union(*each)) < sum(len({*dates}) for dates in each)


def _columns(rows: Sequence[Sequence[Any]]) -> list[Sequence[Any]]:
    """The columns of a table. Rows of unequal lengths are put into one column."""
    if len({len(row) for row in rows}) == 1:
        return [*zip(*rows, strict=True)]
    return [[item for row in rows for item in row]] if rows else []


def _calendar(labels: xr.DataArray) -> str:
    calendar = labels.dt.calendar if has_dates(labels) else "noleap"
    return "proleptic_gregorian" if calendar == "standard" else str(calendar)


def _as_cf_numbers(labels: xr.DataArray) -> dict[str, Any]:
    """The `times` and `units` of labels. Floats stay floats, since they may have been rounded."""
    values = labels.values.ravel()[labels.notnull().values.ravel()]
    if not has_dates(labels):
        seconds = as_numbers(xr.Variable("label", values), np.timedelta64(0))
        return {"times": {"Floats": seconds.tolist()}, "units": "seconds since 0001-01-01"}
    is_float = np.dtype(labels.encoding.get("dtype", "i8")).kind == "f"
    units = labels.encoding.get("units", _MICROSECONDS) if is_float else _MICROSECONDS
    if values.dtype.kind == "M" and units == _MICROSECONDS:
        numbers = values.astype("datetime64[us]").astype("i8")
    else:
        numbers, units, _ = xr.coding.times.encode_cf_datetime(values, units)
    return {
        "times": {"Floats" if numbers.dtype.kind == "f" else "Ints": numbers.tolist()},
        "units": units,
    }
