"""The hashes that tell whether two requests' files belong together (journals 244, 661, 871)."""

from __future__ import annotations

import hashlib
import json
import re
from collections.abc import Callable, Hashable
from typing import Any

from gridshift.netcdf import trailer
from gridshift.udf.function import CODE_DIGITS

_Operator = dict[str, Any]
_NOT_OF_THE_METHOD = ("source", "absent_chunks", "codec", "layout", "compact", "history_note")
"""The fields of operators that say where values come from, or how they are stored."""


def of(source: str, plan: str, time: Hashable, files: int) -> trailer.Request:
    """The identity of `plan`, whose result is cut along `time` into so many `files`."""
    operators = json.loads(plan)["operators"]
    steps, times = [_step(own, time) for own in operators], _times(operators, time)
    fixed = _method(steps, time, lambda step: True)
    moving = _method(steps, time, lambda step: files > 1 or _of_inputs(step, times) != times[-1])
    methods = (_hash("", fixed)[: trailer.METHOD_BYTES], _hash("", moving)[: trailer.METHOD_BYTES])
    return trailer.Request(
        _hash(source, plan), _hash(source, _without_periods(plan, time)), methods
    )


def have_one_method(first: trailer.Request, second: trailer.Request) -> bool:
    """Whether both compute the same, as far as they record it."""
    if first.methods is None or second.methods is None:
        return True
    return any(map(bytes.__eq__, first.methods, second.methods))


def has_own_baseline(plan: str, time: Hashable) -> bool:
    """Whether `plan` takes a statistic of all the times that it is run for, as an anomaly may."""
    operators = json.loads(plan)["operators"]
    times = _times(operators, time)
    steps = (_step(own, time) for own in operators)
    return any(_removes(step, time) and _of_inputs(step, times) == times[-1] for step in steps)


def _method(steps: list[_Operator], time: Hashable, is_fixed: Callable[[_Operator], bool]) -> str:
    """What `steps` compute, whatever their source, their chunks and the times they are run for.

    The times of a baseline do count, if it `is_fixed`. One that is taken over a single file's own
    times may be meant to move with them, or to stay, so a request has a method for either meaning.
    """
    with_times, without_times = list[str](), list[str]()
    for step in steps:
        if step["op"] == "rechunk":
            with_times.append(with_times[step["input"]])
            without_times.append(without_times[step["input"]])
            continue
        with_times.append(_name(step, with_times))
        if _selects(step, time):
            without_times.append(without_times[_inputs(step)[0]])
        elif step["op"] == "literal" and time in step["dims"]:
            without_times.append(_name({"dims": step["dims"]}, []))
        elif _removes(step, time) and is_fixed(step):
            without_times.append(_name(step | {"is_fixed": True}, with_times))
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
        step["code"] = step["code"]["name"], step["code"]["fingerprint"][:CODE_DIGITS]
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
    operators, hashes = json.loads(plan)["operators"], list[str]()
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


def _with_inputs(operator: _Operator, names: list[str]) -> dict[str, Any]:
    """`operator` with these `names` in the place of its inputs' numbers."""
    named = dict(operator)
    if "input" in named:
        named["input"] = names[named["input"]]
    if "inputs" in named:
        named["inputs"] = [names[number] for number in named["inputs"]]
    if named.get("op") == "write":
        named["outputs"] = [_with_inputs(own, names) for own in named["outputs"]]
    return named
