"""Runs programs on Gridshift, by each way to get a result, and compares them with xarray."""

import collections
import contextlib
import functools
import itertools
import random
import re
import subprocess
import tempfile
import traceback
from pathlib import Path

import cftime
import numpy as np
import pandas as pd
import xarray as xr

import gridshift
from gridshift.api.logical_plan import with_all_inputs
from support.binary import BINARY
from support.data import repositories
from support.fuzz.archives import draw_archives, store, store_as_netcdf
from support.fuzz.encodings import draw_options
from support.fuzz.grammar import arrays, needed, used_by
from support.fuzz.programs import draw_program
from support.fuzz.refusals import is_listed
from support.fuzz.scope import named, namespace

MAX_STEPS = 8
PICKS = r"\.(min|max|first|last|quantile)\(|(index|regional)\("
REDUCES = (
    r"\b(min|max|sum|count|mean|median|std|var|quantile|any|all|first|last|cumsum|sum_of_weights"
    r"|idxmax|idxmin|each|runs|index|cov|dot|trend|regional|interp|interpolate_na|[fb]fill|differentiate)\("
)
"""The steps whose results may be float64, whatever xarray's are."""
TWICE_IN_A_MONTH = set()
"""The paths of archives with steps of 700 hours, which may be taken for two monthly series."""


def lazily(program, paths, options, everything):
    scope = namespace(gridshift, {"home": Path(paths["A"]).parent}, options)
    for name, path in paths.items():
        if any(re.search(rf"\b{name}[.\[]", value.code) for value in program):
            overlaps = "allow" if path in TWICE_IN_A_MONTH else "error"
            scope[name] = gridshift.source(path, time_overlaps=overlaps)
    for value in program:
        scope[value.name] = eval(value.code, scope)
    return {own.name: scope[own.name] for own in program} if everything else scope[program[-1].name]


def check_bounds(result):
    """Whichever bounds of numbers a stored `result` has, they enclose its labels."""
    for name, labels in result.coords.items():
        bounds = labels.attrs.get("bounds") or labels.encoding.get("bounds")
        if bounds and bounds not in result.variables:
            raise Finding("bounds", f"{name} names {bounds}, which is missing")
        if bounds and labels.dtype.kind in "iuf":
            edges = result[bounds]
            (side,) = {*edges.dims} - {*labels.dims}
            if ((labels < edges.min(side)) | (labels > edges.max(side))).any():
                raise Finding("bounds", f"{edges.values} do not enclose {name} {labels.values}")


def picked(result, lazy):
    check_bounds(result)
    return requested(result, lazy)


def requested(result, lazy):
    return result["x"] if isinstance(lazy, gridshift.DataArray) else result[list(lazy)]


def by_compute(lazy, folder, options):
    result = lazy.compute(temp_store=folder, **options)
    order = tuple if isinstance(result, xr.DataArray) else set
    if dict(lazy.sizes) != dict(result.sizes) or order(lazy.dims) != order(result.dims):
        raise Finding("schema", f"{lazy.dims} {dict(lazy.sizes)} became {dict(result.sizes)}")
    compare_coordinates(lazy.coords, result.coords)
    for name, own in arrays(result).items():
        if (announced := (lazy[name] if name else lazy).dtype) != own.dtype:
            raise Finding("schema", f"{announced} became {own.dtype}")
    return result


def by_memory(lazy, folder, options):
    """No job runs, unless the program calls a function."""
    return by_compute(lazy, None, {"threads": options.get("threads", 3)})


def by_zarr(lazy, folder, options):
    return picked(named(lazy).to_zarr(folder / "out", compact=True, **options), lazy).load()


def by_icechunk(lazy, folder, options):
    """Icechunk's own package must read the numbers that Gridshift reads."""
    result = named(lazy).to_zarr(dest := folder / "out.icechunk", compact=True, **options).load()
    stored = repositories.read(dest, decode_cf=False)
    if stored.variables and not stored.equals(gridshift.open(dest, decode_cf=False)):
        raise Finding("values", "Icechunk reads other values")
    return picked(result, lazy)


def by_saved_plan(lazy, folder, options):
    """The command line runs it, and xarray alone reads what is stored."""
    named(lazy).plan().save(folder / "plan.json")
    flags = [f"--{name}={value}" for name, value in options.items()]
    command = [BINARY, "run", lazy._source, folder / "out", f"--plan={folder}/plan.json", *flags]
    ran = subprocess.run(command, capture_output=True, text=True)
    if ran.returncode:
        return by_compute(lazy, folder, options)  # To learn why, as an exception.
    has_cftime = "cftime_fill_value" in (folder / "out/zarr.json").read_text()
    stored = (gridshift.open if has_cftime else xr.open_zarr)(folder / "out", chunks=None)
    return picked(stored, lazy).load() if stored.data_vars else by_compute(lazy, folder, options)


def by_netcdf(lazy, folder, options):
    named(lazy).to_netcdf(folder / "out.nc", **options)
    result = xr.load_dataset(folder / "out.nc")
    return picked(result.assign({name: with_dates(own) for name, own in result.items()}), lazy)


def by_encoded_zarr(lazy, folder, options):
    return by_zarr(lazy, folder, options | draw_options(named(lazy), is_netcdf=False))


def by_encoded_netcdf(lazy, folder, options):
    return by_netcdf(lazy, folder, options | draw_options(named(lazy), is_netcdf=True))


def with_dates(array):
    """Dates of cftime stay numbers in xarray if one of them is missing."""
    if " SINCE " not in array.attrs.get("units", ""):
        return array
    dates = cftime.num2date(
        array.fillna(0).values, array.units, array.attrs.get("calendar", "standard")
    )
    return array.copy(data=dates).where(array.notnull()).drop_attrs(deep=False)


def by_one_job(lazies, folder, options):
    """All the values of a program, which then share stages and are read from one another."""
    tree = gridshift.DataTree.from_dict({name: named(lazy) for name, lazy in lazies.items()})
    result = tree.compute(temp_store=folder, **options)
    return {name: requested(result[name].to_dataset(), lazy) for name, lazy in lazies.items()}


ROUTES = [by_compute] * 3 + [by_one_job] * 3 + [by_saved_plan] * 2 + [by_zarr, by_netcdf]
ROUTES += [by_encoded_zarr] * 2 + [by_encoded_netcdf] + [by_memory] * 4


class Finding(Exception):
    """A category, and what is wrong."""


def with_dates_like(ours, expected):
    """The Variable `ours`. xarray decodes standard dates with cftime only if some need it."""
    if {ours.dtype.kind, expected.dtype.kind} != {"M", "O"}:
        return ours
    dates = [
        date for date in (*ours.values.flat, *expected.values.flat) if hasattr(date, "calendar")
    ]
    if not dates or dates[0].calendar not in ("standard", "proleptic_gregorian"):
        return ours

    def converted(date):
        if pd.isnull(date):
            return np.nan if ours.dtype.kind == "M" else "NaT"
        if ours.dtype.kind == "O":
            return date.isoformat()
        date = pd.Timestamp(date)
        return type(dates[0])(*date.timetuple()[:6], date.microsecond)

    each = np.array([*map(converted, ours.values.flat)], expected.dtype)
    return ours.copy(data=each.reshape(ours.shape))


def compare_coordinates(got, expected):
    if set(got) != set(expected):
        raise Finding("coordinates", f"{sorted(got)}, expected {sorted(expected)}")
    for name, labels in expected.variables.items():
        ours, labels = got.variables[name].to_base_variable(), labels.to_base_variable()
        if set(ours.dims) != set(labels.dims):
            raise Finding("coordinates", f"{name} along {ours.dims}, expected {labels.dims}")
        ours = with_dates_like(ours, labels)
        if not ((ours == labels) | (ours.isnull() & labels.isnull())).all():
            raise Finding(
                "labels", f"{name} {ours.values.flat[:9]}, expected {labels.values.flat[:9]}"
            )


def compare(got, value, program, route):
    is_ordered = "netcdf" not in route.__name__  # A NetCDF file has time first, as CDO needs it.
    text = " ".join(own.code for own in program)
    for name, expected in arrays(value.x).items():
        if name and name not in got:
            raise Finding("variables", f"{name} is missing")
        own = got[name] if name else got
        if set(own.dims) != set(expected.dims):
            raise Finding("dims", f"{name} {own.dims}, expected {expected.dims}")
        is_misordered, own = own.dims != expected.dims, own.transpose(*expected.dims)
        if own.shape != expected.shape:
            raise Finding("shape", f"{name} {dict(own.sizes)}, expected {dict(expected.sizes)}")
        compare_coordinates(own.coords, expected.coords)
        own = own.copy(data=with_dates_like(own.variable, expected.variable).data)
        compare_values(own.values, expected.values, value)
        units = own.attrs.get("units")
        if (
            units not in (None, expected.attrs.get("units", units))
            and units != "1"
            and not re.search(r"var\(|idx", text)
        ):
            raise Finding("units", f"{units}, expected {expected.attrs['units']}")
        is_wide_enough = own.dtype.kind in "iuf" and np.can_cast(expected.dtype, own.dtype)
        is_as_encoded = "encoded" in route.__name__ and is_wide_enough
        if own.dtype not in listed_types(expected, needed(value, program)) and not is_as_encoded:
            raise Finding("dtype", f"{own.dtype}, expected {expected.dtype}")
        if is_misordered and is_ordered:
            raise Finding(
                "order", f"{name} {(got[name] if name else got).dims}, expected {expected.dims}"
            )


def listed_types(expected, history):
    """xarray's type, and those that the reference allows in its place after the steps `history`."""
    dtype, text = expected.dtype, " ".join(own.code for own in history)
    if dtype.kind in "Mm":
        return [f"{dtype.kind}8[{unit}]" for unit in ("s", "ms", "us", "ns")]
    had_booleans = any(it.dtype.kind in "bO" for own in history for it in arrays(own.x).values())
    had_booleans = had_booleans or re.search(r"\.(any|all)\(", text)
    is_whole = dtype.kind == "f" and (expected.fillna(0) % 1 == 0).all()
    allowed = {
        # Computed integers, and the extremes of windows that only xarray pads with NaN.
        "int64": dtype.kind in "iu"
        or "construct(" in text
        or (dtype == "bool" and re.search(PICKS, text)),
        "uint64": "construct(" in text,
        "bool": dtype.kind == "O" and "construct(" in text,
        "float64": dtype.kind == "O" or re.search(PICKS if dtype.kind == "b" else REDUCES, text),
        # Booleans with gaps, a covariance that has met float32, and the float64 model of an index.
        "float32": dtype in (object, "float16")
        or (had_booleans and is_whole)
        or (dtype == "float64" and re.search(r"cov\(|index\(", text)),
    }
    return [dtype, *(name for name, is_allowed in allowed.items() if is_allowed)]


def compare_values(got, expected, value):
    if expected.dtype.kind in "Mm" or got.dtype.kind in "MmO":
        is_right = (got == expected) | (pd.isnull(got) & pd.isnull(expected))
    else:
        got, expected = got.astype(float), expected.astype(float)
        error = value.tolerance
        is_right = np.isclose(got, expected, error, error * value.scale, equal_nan=True)
    if not np.all(is_right):
        wrong = ~np.atleast_1d(is_right)
        got, expected = np.atleast_1d(got)[wrong][:4], np.atleast_1d(expected)[wrong][:4]
        raise Finding("values", f"{wrong.sum()} of {wrong.size}: {got}, expected {expected}")


def results(program, paths, route, options, home):
    with tempfile.TemporaryDirectory(dir=home) as folder:
        got = route(lazily(program, paths, options, route is by_one_job), Path(folder), options)
    return got if route is by_one_job else {program[-1].name: got}


def calls_python(values) -> bool:
    lazies = (own for own in values if isinstance(own, gridshift.Computation))
    last = [variable.node for own in lazies for variable in own._variables.values()]
    return any(node.op == "function" for node in with_all_inputs(last))


def on_small_nodes(program, route, home, paths, budget):
    """The results within `budget`, or within the memory that its refusal asks for.

    A method that runs as xarray's own needs a Python process, which the budget has no room for.
    """
    try:
        return results(program, paths, route, budget, home)
    except gridshift.ClusterTooSmall as error:
        if not calls_python(lazily(program, paths, budget, everything=True).values()):
            raise
        asked = {**budget, "memory": error.failure.min_memory_bytes}
        return results(program, paths, route, asked, home)


def bits(got):
    each = [own for result in got.values() for own in arrays(result).values()]
    return [(own.dtype, own.values.tobytes()) for own in each if own.dtype != object]


def has_wrapped_around(program):
    """Whether a step casts an infinity, or gives other numbers once its integers are int64."""

    def widened(x):
        if isinstance(x, xr.Dataset):
            return x.map(widened)
        return x.astype("int64") if x.dtype.kind in "iu" else x

    scope = namespace(xr, {}) | {value.name: value.x for value in program}
    wide = scope | {value.name: widened(value.x) for value in program}
    for value in (own for own in program if not re.search(r"\b[ABS][.\[]", own.code)):
        cast = used_by(value.code, program) if ".astype('i" in value.code else []
        if any(np.isinf(it.astype(float)).any() for own in cast for it in arrays(own.x).values()):
            return True
        code = re.sub(r"^dot\((\w+), (\w+)\)", r"\1 * \2", value.code)  # The model of it is wide.
        with contextlib.suppress(TypeError, ValueError), np.errstate(all="ignore"):
            if not eval(code, scope).equals(eval(code, wide)):
                return True
    return False


def check(program, paths, route, options, home, again=None):
    """The outcome's category, and its details."""
    try:
        got = results(program, paths, route, options, home)
        for value in (own for own in program if own.name in got):
            compare(got[value.name], value, program, route)
        if again:
            if bits(got) != bits(on_small_nodes(program, route, home, *again)):
                raise Finding("bits", f"other chunks and {again[1]} give other bits")
            return "same twice", ""
        return "same", ""
    except Finding as finding:
        return finding.args
    except gridshift.GridshiftError as error:
        line = str(error).splitlines()[0]
        is_internal = getattr(getattr(error, "failure", None), "kind", "") == "internal"
        if isinstance(error, gridshift.RequestRefused) and not is_internal and "panic" not in line:
            return ("refused" if is_listed(line, program) else "unlisted refusal"), line
        # A tie of float32 sums that a stored threshold does not decide.
        may_tie = any(own.single and re.search(r"(computed|stored)\(", own.code) for own in program)
        if may_tie and 'astype("float32")' in str(error):
            return "refused", line
        is_overflow = "a computed integer overflows" in line and not is_internal
        return "overflow" if is_overflow and has_wrapped_around(program) else "failed", str(error)
    except Exception:
        return "traceback", "".join(traceback.format_exc().splitlines(True)[-7:])


def has_steps_of_700_hours(times):
    hours = [(late - early).total_seconds() / 3600 for early, late in itertools.pairwise(times)]
    return not any(step % 700 for step in hours)


HARMLESS = ("same", "same twice", "refused", "overflow")


def fuzz(
    seed: int, size: str, programs: int, home: Path, cluster
) -> tuple[collections.Counter, list[str]]:
    """Runs `programs` on the archives of `seed`. Returns their outcomes, and what was found."""
    r = random.Random(seed)
    archives, dyadic = draw_archives(r, size)
    paths, other_paths = (store(r, archives, home / name) for name in ("first", "second"))
    decoded = {name: xr.open_zarr(path, chunks=None).load() for name, path in paths.items()}
    times = [own.get_index("time") for own in archives.values() if "time" in own.dims]
    if r.random() < 0.15 and all(own.is_unique for own in times):
        paths = store_as_netcdf(r, archives, home / "netcdf")
    for name, own in archives.items():
        if "time" in own.dims and has_steps_of_700_hours(own.get_index("time")):
            TWICE_IN_A_MONTH.update([paths[name], other_paths[name]])
    outcomes, findings = collections.Counter(), []
    for number in range(programs):
        r = random.Random(f"{seed} {number}")
        if not (program := draw_program(r, decoded, dyadic, MAX_STEPS)):
            continue
        route = r.choice(ROUTES)
        budget = {"nodes": r.choice([1, 2, 3]), "threads": r.choice([1, 2]), "memory": "400MiB"}
        again = (other_paths, budget) if r.random() < 0.12 else None
        route = by_icechunk if route is by_compute and r.random() < 0.3 else route
        run = functools.partial(
            check, paths=paths, route=route, options={"cluster": cluster}, home=home, again=again
        )
        program = program if route is by_one_job else needed(program[-1], program)
        outcome = run(program)
        outcomes[outcome[0]] += 1
        if outcome[0] == "refused":
            print("refused:", outcome[1])
        while outcome[0] == "refused" and len(program) > 2:  # The earlier steps may still run.
            program = program[:-1] if route is by_one_job else needed(program[-2], program)
            outcome = run(program)
        if outcome[0] not in HARMLESS:
            finding = shortest_finding(program, outcome, run)
            findings.append(f"seed {seed}, program {number}, {route.__name__}: {finding}")
    return outcomes, findings


def shortest_finding(program, outcome, run) -> str:
    """The first value of `program` that goes wrong, as code that can be pasted."""
    for value in program:
        if (own := run(shorter := needed(value, program)))[0] not in HARMLESS:
            program, outcome = shorter, own
            break
    lines = [f"    {value} = {value.code}  # {dict(value.x.sizes)}" for value in program]
    return "\n".join([": ".join(outcome), *lines])
