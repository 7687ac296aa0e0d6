"""The hashes that tell whether two requests' files belong together (journals 244, 661, 930)."""

from __future__ import annotations

import functools
import hashlib
import json
import re
from collections.abc import Callable, Hashable
from typing import Any

import xarray as xr

from gridshift.errors import RequestRefused
from gridshift.netcdf import labels, trailer, writer
from gridshift.result.store import StoredResult, planned_objects
from gridshift.udf import method

_Operator = dict[str, Any]
_NOT_OF_THE_METHOD = (
    "source",
    "units",
    "absent_chunks",
    "codec",
    "layout",
    "compact",
    "history_note",
)
"""The fields of operators that say where values come from, or how they are stored."""
_MODEL_ATTRIBUTES = (
    *("source_id", "model_id", "driving_source_id", "driving_model_id"),
    *("experiment_id", "realization_index", "realization"),
)
"""What CMIP and CORDEX name a model and its run by."""
_FIXED = "fixed"
_MAX_OFFSET_YEARS = 100
"""A number so close to a file's year may be a year that moves with it, as a window's start does."""


def of(source: str, plan: str, result: xr.Dataset, files: int) -> trailer.Request:
    """The identity of `plan`, whose `result` is cut into so many `files`. It has no period yet."""
    recipe = _hash(source, _without_periods(plan, writer.time_dim(result)))
    return trailer.Request(_hash(source, plan), recipe, _method_of(source, plan, result, files))


def _operators(plan: str) -> list[_Operator]:
    """The operators of `plan`, in which a reduction by period reads past a check of its labels.

    An index has that check. It changes no value, and its digest may change as the source grows.
    """
    operators: list[_Operator] = json.loads(plan)["operators"]

    def unchecked(at: int) -> int:
        return operators[at]["input"] if "digest" in operators[at].get("by", {}) else at

    for own in operators:
        if own["op"] == "aggregate" and (own.get("grouping") or {}).get("period"):
            own["inputs"] = [*map(unchecked, own["inputs"])]
    return operators


def _method_of(source: str, plan: str, result: xr.Dataset, files: int) -> trailer.Method:
    operators, time = _operators(plan), writer.time_dim(result)
    steps, times = [_step(own, time) for own in operators], _times(operators, time)
    dates = dates_of(result)
    calendar = [0] if dates is None else _calendar(dates[0])
    dates_at = functools.cache(lambda at: _planned_dates(source, operators, at, time))

    def fixed(step: _Operator) -> str:
        """A baseline's extent, which may change as the source grows (journal 997)."""
        base = None if dates is None else dates_at(_inputs(step)[0])
        return _FIXED if base is None else str([len(base), *map(_calendar, base[[0, -1]])])

    def moving(step: _Operator) -> Any:
        if _of_inputs(step, times) == times[-1]:
            return _FIXED if files > 1 else None
        if files > 1 or dates is None or dates[0].year != dates[-1].year:
            return fixed(step)
        return _part_of_year(dates_at(_inputs(step)[0]), calendar[0]) or fixed(step)

    readings = [_method(steps, time, fixed), _method(steps, time, moving)]
    fingerprints = [own["code"]["fingerprint"] for own in operators if own["op"] == "function"]
    numbers = [int(it) for own in fingerprints for it in own.split("-")[1:] if it.isdecimal()]
    model = {key: str(result.attrs[key]) for key in _MODEL_ATTRIBUTES if key in result.attrs}
    if model.get("experiment_id", "").endswith(("historical", "hist")):  # A scenario continues it.
        del model["experiment_id"]
    scans = (own for own in operators if own["op"] == "scan")
    read = [(own.get("source") or source, own.get("variables", [])) for own in scans]
    return trailer.Method(readings, numbers, calendar, model, read, "")


def dates_of(result: xr.Dataset) -> Any:
    """The labels of `result` along time, or None if they are no dates."""
    time = writer.time_dim(result)
    dates = None if time is None else labels.decoded(result.variables[time]).to_index()
    return dates if hasattr(dates, "year") else None


def _calendar(date: Any) -> list[int]:
    if date != date:  # NaT
        return [0]
    february = _month_days(date.replace(month=2, day=1))
    return [date.year, date.month, date.day, _month_days(date), february, 337 + february]


def _month_days(date: Any) -> int:
    """The days of the month of a `date` of pandas or of cftime."""
    return int(getattr(date, "days_in_month", None) or date.daysinmonth)


def compute_the_same(first: trailer.Method, second: trailer.Method) -> bool:
    """Whether both differ only in what belongs to their periods."""
    calendars = set(zip(first.calendar, second.calendar, strict=False))
    years = first.calendar[0], second.calendar[0]

    def moves_with_the_period(pair: tuple[int, int]) -> bool:
        offsets = {number - year for number, year in zip(pair, years, strict=True)}
        return pair in calendars or (len(offsets) == 1 and abs(min(offsets)) <= _MAX_OFFSET_YEARS)

    pairs = zip(first.numbers, second.numbers, strict=False)
    return (
        any(map(str.__eq__, first.readings, second.readings))
        and all(pair[0] == pair[1] or moves_with_the_period(pair) for pair in pairs)
        and all(second.model.get(key, own) == own for key, own in first.model.items())
    )


def _planned_dates(source: str, operators: list[_Operator], last: int, time: Hashable) -> Any:
    """The labels of the operator `last` along `time`, or None if they are no dates."""
    needed = {last}
    for at in range(last, -1, -1):
        needed.update(_inputs(operators[at]) if at in needed else ())
    places = {at: place for place, at in enumerate(sorted(needed))}
    write = {"op": "write", "outputs": [{"input": last}], "layout": "rectilinear"}
    part = [_with_inputs(own, places) for own in [*map(operators.__getitem__, places), write]]
    try:
        objects, _ = planned_objects(source, json.dumps({"version": 2, "operators": part}))
    except RequestRefused:  # Not all that can be reduced can be stored.
        return None
    groups = map(xr.open_dataset, StoredResult.groups(objects).values())
    dates: Any = next((own.indexes[time] for own in groups if time in own.indexes), None)
    return dates if hasattr(dates, "year") else None


def _part_of_year(dates: Any, year: int) -> Any:
    """The months and the end days of `dates`, if those are at most a year that ends in `year`."""
    if dates is None or dates[-1].year != year or (dates[-1] - dates[0]).days > 366:
        return None
    months = sorted({*zip((dates.year - year).tolist(), dates.month.tolist(), strict=True)})
    return months, dates[0].day, min(dates[-1].day, 28)


def has_function(plan: str) -> bool:
    return any(own["op"] == "function" for own in json.loads(plan)["operators"])


def has_own_baseline(plan: str, time: Hashable) -> bool:
    """Whether `plan` takes a statistic of all the times that it is run for, as an anomaly may."""
    operators = _operators(plan)
    times = _times(operators, time)
    steps = (_step(own, time) for own in operators)
    return any(_removes(step, time) and _of_inputs(step, times) == times[-1] for step in steps)


def _method(steps: list[_Operator], time: Hashable, baseline: Callable[[_Operator], Any]) -> str:
    """What `steps` compute, whatever their source, their chunks and the times they are run for.

    The selections of a `baseline` count if it is text, and else only what it says of them. One in
    a single file's own year may be meant to move with that, or to stay, so there are two readings.
    """
    with_times, without_times = list[str](), list[str]()
    # A baseline whose extent is known needs no check of its whole source's labels (journal 964).
    unchecked = list[str]()
    for step in steps:
        if step["op"] == "rechunk":
            for names in (with_times, without_times, unchecked):
                names.append(names[step["input"]])
            continue
        with_times.append(_name(step, with_times))
        is_check = _selects(step, time) and "digest" in step.get("by", {})
        unchecked.append(unchecked[step["input"]] if is_check else _name(step, unchecked))
        if _selects(step, time):
            without_times.append(without_times[_inputs(step)[0]])
        elif step["op"] == "literal" and time in step["dims"]:
            without_times.append(_name({"dims": step["dims"]}, []))
        elif _removes(step, time):
            is_fixed = isinstance(times := baseline(step), str)
            names = with_times if times is _FIXED else unchecked if is_fixed else without_times
            without_times.append(_name(step | {"baseline": times}, names))
            unchecked[-1] = without_times[-1] if is_fixed else with_times[-1]
        else:
            without_times.append(_name(step, without_times))
    return without_times[-1]


def _times(operators: list[_Operator], time: Hashable) -> list[set[str]]:
    """For each operator, the chains of selections along `time` by which it gets its times."""
    times = list[set[str]]()
    for own in operators:
        chains = {""} if own["op"] == "scan" else _of_inputs(own, times)
        if _selects(own, time):
            selection = {key: it for key, it in own.items() if key not in ("input", "inputs")}
            chains = {chain + json.dumps(selection, sort_keys=True) for chain in chains}
        times.append(set() if _removes(_step(own, time), time) else chains)
    return times


def _of_inputs(operator: _Operator, times: list[set[str]]) -> set[str]:
    return {chain for at in _inputs(operator) for chain in times[at]}


def _inputs(operator: _Operator) -> list[int]:
    if operator["op"] == "write":
        return [own["input"] for own in operator["outputs"]]
    return list(operator.get("inputs", [operator["input"]] if "input" in operator else []))


def _step(operator: _Operator, time: Hashable) -> _Operator:
    """What decides the values of `operator`, alike from the command line and from Python."""
    step = {key: value for key, value in operator.items() if key not in _NOT_OF_THE_METHOD}
    # Other attributes, such as a title, may name the year.
    step["attributes"] = (step.get("attributes") or {}).get("units")
    if step["op"] == "function":  # The rest of its fingerprint holds the labels of its arguments.
        step["code"] = step["code"]["name"], step["code"]["fingerprint"][: method.DIGITS]
    key = step.get("key")
    if isinstance(key, dict) and key.get("name") == "monthday":  # It lists each of the times.
        step["key"] = "monthday"
    if step["op"] == "aggregate":
        grouping = step.get("grouping") or {}
        step["grouping"] = grouping | {"dim": grouping.get("dim") or time}
        step["over"] = [time] if step.get("over") is None else step["over"]
        step["min_count"] = str(step.get("min_count", 0))
    return step


def _selects(operator: _Operator, time: Hashable) -> bool:
    return operator["op"] in ("select", "take") and operator["dim"] == time


def _removes(operator: _Operator, time: Hashable) -> bool:
    """Whether `operator` reduces `time`, and not by periods."""
    is_aggregate = operator["op"] == "aggregate"
    return is_aggregate and not operator["grouping"].get("period") and time in operator["over"]


def _name(operator: _Operator, names: list[str]) -> str:
    """A hash of `operator`, and of the `names` of its inputs."""
    return _hash("", json.dumps(_with_inputs(operator, names), sort_keys=True)).hex()


def _hash(source: str, plan: str) -> bytes:
    return hashlib.sha256(f"{source} {plan}".encode()).digest()[: trailer.HASH_BYTES]


def _without_periods(plan: str, time: Hashable) -> str:
    """`plan` without its selections along `time`, unless one may change another period's values."""
    operators, hashes = _operators(plan), list[str]()
    is_mixing = [_mixes_periods(own, time) for own in operators]
    for at, own in enumerate(operators):
        # A list may take a season of each period, which another list's periods would not have.
        is_span = own["op"] == "select" and own["dim"] == time and "list" not in own["by"]
        if is_span and not any(is_mixing[at:]):
            hashes.append(hashes[own["input"]])
        else:
            hashes.append(_name(own, hashes))
    return hashes[-1]


def _mixes_periods(operator: _Operator, time: Hashable) -> bool:
    """Whether a value that `operator` gives may depend on other periods than its own."""
    if operator["op"] == "aggregate":
        period, over = (operator.get("grouping") or {}).get("period"), operator.get("over")
        if period:  # Periods such as 5D count from the start of the selection.
            return bool(re.match(r"[2-9]|1\d", str(period)))
        return not over or time in over
    return operator["op"] not in ("scan", "literal", "select", "rechunk", "map", "pick", "write")


def _with_inputs(operator: _Operator, names: list[str] | dict[int, int]) -> dict[str, Any]:
    """`operator` with these `names` in the place of its inputs' numbers."""
    named = dict(operator)
    if "input" in named:
        named["input"] = names[named["input"]]
    if "inputs" in named:
        named["inputs"] = [names[number] for number in named["inputs"]]
    if named.get("op") == "write":
        named["outputs"] = [_with_inputs(own, names) for own in named["outputs"]]
    return named
