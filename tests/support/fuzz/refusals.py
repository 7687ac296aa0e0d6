"""The refusals that excuse a program. Each has words of the manual that announce it."""

import re

import numpy as np

LISTED = {
    r"would give it labels that are no dates": "To add dates, use `reindex`",
    r"holds (dates or durations|computed dates)": "Arithmetic with dates",
    r'refuses boundary="pad"|a padded block would be NaN': '`boundary="pad"` is refused with',
    r"changes the coordinate .* other dimensions too": "change a coordinate that lies along other",
    r"the parts have different units": "Parts with different `units`",
    r"does not match the other operands along .*: it has \d+ from": "have none in common",
    r"would have a dimension twice": "whose key is already a dimension",
    r"groupby, dim must include": "leaves out the grouped dimension",
    r"(cumsum of these groups|without groupby).* in every variable": "if a variable lacks the",
    r"windows always skip missing values": "`skipna=False` for grouped windows",
    r"is found in several places": "a label that lies in several places",
    r"repeats a label, so there is no slope": "along a label that repeats",
    r"has no labels, and another length": "has no labels and another length",
    r"are of several calendars": "joining labels of several calendars",
    r"select only the times whose groups it has": "must be in the climatology",
    r"which has no coordinate of dates, floats or int64": "along labels of text",
    r"chunk\(.*has times that go backwards": "by period of times that go backwards",
    r"this selects nothing": "a selection of no element",
    r", where .* ends and .* begins": "A computation across missing files is refused",
    r"chunk\(.*is not a time axis": "beside a `groupby` along another dimension",
    r"cannot have a coordinate .* of the shape": "the name of a dimension along which it",
    r"a dimension of one part, and another coordinate": "the name of a dimension along which it",
    r"cannot compute with the labels along .*StringDType": "along labels of text",
    r"must have either an index or no index": "the name of a dimension along which it",
    r"booleans cannot be interpolated": "`interp` of booleans",
    r"the base period has \d+ days, and needs a year": "a base period of less than a year",
    r"of regions cannot change along": "cannot change with time",
    r"cannot (be joined|concatenate): .*do not have a common DType": "or of different kinds",
    r"does not have the array's labels along": "has labels where the array has none",
    r"count_in_runs: .* has no regular step": "Any other distance within a period is refused",
    r"arithmetic takes no groups of dates": "or by whole dates",
    r"the arrays in .* differ along": "some variables that had different labels",
    r"has no distinct labels along": "by a dimension without labels",
    r"cannot group by the values of": "whose key holds NaN",
    r"`(subtract|negative)` is not defined for booleans": "subtracting or negating booleans",
    r"converts only the calendar of a dimension": "of dates that are no dimension",
    r"names both a variable and the windows": "`construct` with the name of a variable",
    r"are NaN, which would be stored as empty text": "labels of text that were padded with NaN",
    r"it has the indices .* they have the indices": "different parts of one source",
}


def is_listed(refusal, program):
    """Whether the manual lists `refusal`. One that states a fact about the data must be true."""
    if "this selects nothing" in refusal and not has_an_empty_part(program):
        return False
    if " ends and " in refusal and not has_uneven_times(program):
        return False
    dim = re.search(r"does not have the array's labels along '(\w+)'", refusal)
    if dim and not any(dim[1] in {*own.x.dims} - {*own.x.coords} for own in program):
        return False
    return any(re.search(pattern, refusal) for pattern in LISTED)


def has_an_empty_part(program):
    scope, text = {own.name: own.x for own in program}, " ".join(own.code for own in program)
    parts = re.findall(r"\bv\d+\.isel\(\w+=slice\([^()]*\)\)", text)
    return any(0 in eval(part, scope).sizes.values() for part in parts)


def has_uneven_times(program):
    read = (own.x for own in program if re.match(r"[AB][.\[]", own.code) and "time" in own.x.dims)
    return any(len({*np.diff(x.time.values)}) > 1 for x in read)
