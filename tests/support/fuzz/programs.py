"""Draws a program step by step, while xarray computes each value."""

import datetime
import itertools
import re
from dataclasses import replace
from numbers import Real

import cftime
import numpy as np
import xarray as xr

from support.fuzz import (  # noqa: F401  (They add steps.)
    arithmetic,
    bounded,
    combining,
    labelled,
    ordered,
    reductions,
    relabelling,
    weighting,
)
from support.fuzz.grammar import (
    ADDS,
    BLURS,
    COMPARES,
    DECIDES,
    KEEPS,
    ROUNDS,
    SETTLES,
    STEPS,
    Value,
    arrays,
    used_by,
)
from support.fuzz.scope import namespace
from support.fuzz.selections import (
    chunk,
    select_by_label,
    select_by_position,
)

MAX_ELEMENTS = 6_000_000


def slope(x, dim):
    """`x.differentiate(dim)`, whose weights NumPy would compute in the type of the labels."""
    labels = x[dim].variable
    wide = x.assign_coords({dim: labels.astype("f8")}) if labels.dtype == "f4" else x
    return wide.differentiate(dim).assign_coords({dim: labels})


def sliced(x, **slices):
    """`x.sel` of one slice. pandas rounds its ends to float32 labels only if none repeats."""
    ((dim, at),) = slices.items()
    if x[dim].dtype == "f4" and not x.get_index(dim).is_unique:
        ends = [end if end is None else np.float32(end) for end in (at.start, at.stop)]
        at = slice(*ends, at.step)
    return x.sel({dim: at})


def unnamed(x):
    """xarray's `coarsen` replaces a coordinate that has the array's name with the values."""
    return x.rename(None) if isinstance(x, xr.DataArray) and x.name in x.coords else x


def for_xarray(code):
    """A window is cut short at the ends. xarray pads it with NaN, which `any` takes for true."""
    code = re.sub(r"construct\('w'(?=.*\.any\()", r"\g<0>, fill_value=False", code)
    code = re.sub(r"^(\w+)\.sel\((?=\w+=slice\()", r"sliced(\1, ", code)
    code = re.sub(r"^(\w+)\.coarsen\(", r"unnamed(\1).coarsen(", code)
    return re.sub(r"(\w+)\.differentiate\(", r"slope(\1, ", code)


def as_floats(x, padded):
    """`x` with floats for the booleans that xarray holds as objects, or will if `padded`."""
    if isinstance(x, xr.Dataset):
        return x.map(as_floats, keep_attrs=True, args=[padded])
    are_objects = x.dtype == object and all(isinstance(it, Real | np.bool_) for it in x.values.flat)
    return x.astype(float) if are_objects or (padded and x.dtype == bool) else x


def in_padded_blocks(code, fine, scope):
    """The `coarsen` of `fine`. xarray's padding makes floats of integers, and Gridshift's not."""

    def widened(x):
        return x if x.dtype.kind == "f" else x.astype(float)

    is_array = isinstance(fine.x, xr.DataArray)
    floats = widened(fine.x) if is_array else fine.x.map(widened, keep_attrs=True)
    short = {name: own.variable for name, own in floats.coords.items() if own.dtype == "uint16"}
    floats = floats.assign_coords({name: own.astype("int32") for name, own in short.items()})
    x, trimmed = (
        eval(code, scope | {fine.name: floats}),
        eval(code.replace("'pad'", "'trim'"), scope),
    )
    if is_array:
        return x.astype(trimmed.dtype)
    return x.assign({name: own.astype(trimmed[name].dtype) for name, own in x.items()})


def in_xarray(code, inputs, scope):
    """The value of `code`, without the accidents of NaN among Python's objects (journal 671).

    There `clip` gives the bound, one value has a variance of 0, and `max` may give a placeholder.
    """
    code, scope = for_xarray(code), scope | {"slope": slope, "sliced": sliced, "unnamed": unnamed}
    if re.search(r"coarsen\(.*'pad'", code):
        return in_padded_blocks(code, inputs[0], scope)
    x, padded = eval(code, scope), bool(re.search(r"construct\(.*\.(var|std)\(", code))
    has_objects = any(it.dtype == object for own in inputs for it in arrays(own.x).values())
    if not (
        padded
        or (
            has_objects
            and re.search(r"\.(clip|var|std|quantile|median|f?min|f?max)(imum)?\(", code)
        )
    ):
        return x
    right = eval(code, scope | {own.name: as_floats(own.x, padded) for own in inputs})
    if isinstance(x, xr.Dataset):
        return right.assign({name: right[name].astype(own.dtype) for name, own in x.items()})
    return right.astype(x.dtype)


def with_rounded_cftime(x, code, fine, scope):
    """The `coarsen` of `fine`, with means of cftime's dates rounded, where xarray cuts them off."""
    microsecond = datetime.timedelta(microseconds=1)
    for name in [name for name, own in x.coords.items() if own.dtype == object and own.ndim]:
        dates = fine.x[name].variable
        if all(isinstance(date, cftime.datetime) for date in dates.values.flat):
            first = dates.values.min()
            offsets = (dates.dims, ((dates.values - first) // microsecond).astype(float))
            numbered = scope | {fine.name: fine.x.assign_coords({name: offsets})}
            means = np.floor(in_xarray(code, [], numbered)[name].values + 0.5).astype(object)
            x = x.assign_coords({name: (x[name].dims, first + means * microsecond, x[name].attrs)})
    return x


def without_faults(x, code, inputs, scope):
    """xarray's result `x`, without the faults that the reference says are not copied."""
    x = x.drop_vars([dim for dim in x.dims if x[dim].dims != (dim,)])  # No file can hold those.
    if re.match(r"cov\(|dot\(|v\d+\.weighted\(", code):  # Nor can the product before the sum.
        dims = {dim for own in inputs for dim in own.x.dims}
        x = x.drop_vars([name for name in x.coords if name in dims - {*x.dims} and x[name].ndim])
    if re.search(r"\.weighted\(.*\.(var|std)\(", code):
        # Infinities differ from their mean by NaN. It skips those differences, and gives 0.
        mean = eval(re.sub(r"\.(var|std)\(", ".mean(", code), scope)
        return x.where(mean.notnull() & ~(np.isinf(mean) & (x == 0)))
    if isinstance(x, xr.Dataset) and (found := re.search(r"rolling\((\{.*?\}).*\.count\(", code)):
        # It masks a variable that has none of the dimensions, as if its values were counts.
        dims = eval(found[1]).keys()
        if any(set() < dims & {*own.dims} < {*dims} for own in x.values()) and "}, None" in code:
            raise ValueError("it asks a variable with smaller windows for the count of whole ones")
        return x.assign({name: own for name, own in inputs[0].x.items() if not dims & {*own.dims}})
    if ".coarsen(" in code:  # Its mean dates have rounding errors below a microsecond.
        dates = {name: own for name, own in x.coords.items() if own.dtype.kind == "M"}
        x = x.assign_coords({name: own.dt.round("us").variable for name, own in dates.items()})
        return with_rounded_cftime(x, code, inputs[0], scope)
    found = re.match(r"v\d+\.groupby\('(\w+)'\)\.(?!cumsum)", code)
    if found and (dim := found[1]) in inputs[0].x.indexes:
        # It sorts the labels, and leaves the other coordinates along them in their old order.
        if code.count(".groupby(") > 1 and not inputs[0].x.indexes[dim].is_monotonic_increasing:
            along = [name for name, own in inputs[0].x.coords.items() if dim in own.dims]
            if along != [dim]:
                raise ValueError("in arithmetic they then conflict, and it drops them")
        is_moved = not x.indexes[dim].equals(inputs[0].x.indexes[dim])
        return x.drop_vars(
            [name for name in x.coords if name != dim and dim in x[name].dims] * is_moved
        )
    return x


def in_fixed_order(x):
    """The Dataset `x`, whose `dims` no longer follow Python's hashes. Steps draw from those."""
    variables = {name: x.variables[name] for name in x.data_vars}
    return xr.Dataset(variables, {name: x.variables[name] for name in sorted(x.coords)}, x.attrs)


def has_wrapped(x, code, inputs, scope):
    """Whether a product of narrow integers has left their type, in which NumPy wraps it around."""
    if not re.fullmatch(r"v\d+ \* \d+", code):
        return False
    return not x.equals(eval(code, scope | {inputs[0].name: inputs[0].x * np.int64(1)}))


def repeats_groups(x, code, scope):
    """Whether xarray has repeated for each group a variable that lay along the key."""
    found = re.match(r"(v\d+)\.groupby\('time\.(\w+)'\)\.", code)
    if not found or not isinstance(grouped := scope[found[1]], xr.Dataset):
        return False
    return found[2] in grouped.dims and x.sizes.get(found[2], 0) > grouped.sizes[found[2]]


def is_settled(x, code, inputs, scope):
    """Whether the comparison `x` is the same if each input is off by all of its tolerance."""
    each = [
        [(own.name, own.x + sign * own.tolerance * own.scale) for sign in (-2, 2)]
        for own in inputs
        if not own.sharp
    ]
    return all(x.equals(eval(code, scope | dict(moved))) for moved in itertools.product(*each))


def broadcasts_a_coordinate(x, inputs):
    """Whether xarray has given a coordinate the dimensions that it had in each variable."""
    each = [(name, {*it.dims}) for own in inputs for name, it in own.x.coords.items()]
    return any((name, {*x[name].dims}) not in each for name in x.coords if name in dict(each))


def evaluate(name, code, kind, values, scope):
    """The `Value` of `code`, or None if it is no fair test."""
    inputs = used_by(code, values)
    dyadic, sharp = all(own.dyadic for own in inputs), all(own.sharp for own in inputs)
    if kind == DECIDES and not sharp:
        return None
    plain = {"use_bottleneck": False, "use_flox": False, "use_opt_einsum": False}
    with (
        xr.set_options(use_numbagg="fill(" in code or "max_gap" in code, **plain),
        np.errstate(all="ignore"),
    ):
        x = without_faults(in_xarray(code, inputs, scope), code, inputs, scope)
    if code.startswith("M.Dataset(") and broadcasts_a_coordinate(x, inputs):
        return None
    if any(arrays(it.x).keys() & {*x.dims} for it in inputs) and ".rename(" not in code:
        return None  # A variable with the name of a new dimension has become a coordinate.
    if kind == COMPARES and not is_settled(x, code, inputs, scope):
        return None
    own = arrays(x).values()
    most = min(MAX_ELEMENTS, max(60_000, 3 * scope["A"].a.size))
    if not own or not all(0 < it.size < most for it in own):
        return None
    if any(it.dtype.kind == "u" and it.max() > 200 for it in own):  # NumPy has wrapped around.
        return None
    if any(it.dtype.kind in "iu" for it in own) and has_wrapped(x, code, inputs, scope):
        return None
    if repeats_groups(x, code, scope) or any(len({*it.dims}) < it.ndim for it in own):
        return None
    if isinstance(x, xr.Dataset):  # Gridshift keeps no dimension that no variable has.
        x = in_fixed_order(x.drop_dims(set(x.dims).difference(*(it.dims for it in own))))
    numbers = [np.abs(it.values.astype(float)) for it in own if it.dtype.kind in "fiu"]
    scale = max(
        [it[np.isfinite(it)].max(initial=1) for it in numbers] + [i.scale for i in inputs] + [1]
    )
    factor = re.fullmatch(r"v\d+ \* (\d+)", code)
    if factor and not inputs[0].sharp:  # It multiplies the errors too.
        scale = max(scale, inputs[0].scale * int(factor[1]))
    if scale > 2**53:  # The job fails on such an integer, and a square overflows float32.
        return None
    half = any(it.dtype == "f2" for it in own) or any(it.half for it in inputs)
    single = "cov(" in code or any(it.dtype == "f4" for it in own)
    single = single or any(it.single for it in inputs)
    sharp = sharp and kind != BLURS and (dyadic or kind != ADDS)
    dyadic = dyadic and kind not in (ROUNDS, BLURS) and scale < 1e5 and "0.1" not in code
    dyadic = dyadic and "round(" not in code and "273" not in code and ".idx" not in code
    sharp = sharp or kind in (COMPARES, SETTLES)
    if single and not dyadic and "stored" in code:  # A stored reduction is float64.
        sharp = False
    scope[name] = x
    fitted = "trend(" in code or any(it.fitted for it in inputs)
    return Value(name, code, x, dyadic, sharp, scale, single, half, fitted)


def draw_program(r, archives, dyadic, depth):
    scope, values = namespace(xr, archives), []
    starts = ["A.a"] * 3 + ["A.b", "A.c", "B.d", "B.e", "S.s", "A[['a', 'b']]"]
    for code in r.sample(starts, r.choice([1, 2, 3])):
        value = evaluate(f"v{len(values)}", code, KEEPS, values, scope)
        if value:
            values.append(replace(value, dyadic=set(re.findall("[a-es]", code)) <= dyadic))
    wanted = len(values) + r.randint(min(2, depth), depth)
    # A few kinds of step for each program make deep combinations likelier (swarm testing).
    kinds = set(r.sample(STEPS, min(len(STEPS), r.choice([4, 7, 12, 99]))))
    steps = [function for function in STEPS if function in kinds]
    for _ in range(120):
        if len(values) == wanted or not values:
            break
        v = values[-1] if r.random() < 0.8 else r.choice(values)
        if any(own.dtype.kind in "Mm" for own in arrays(v.x).values()) and r.random() < 0.7:
            function = r.choice([select_by_position, select_by_label, chunk])
        else:
            function = r.choice(steps)
        try:
            code, kind = function(r, v, values)
            value = evaluate(f"v{len(values)}", code, kind, values, scope)
        except Exception:  # The step does not apply, or xarray refuses it.
            continue
        if value:
            values.append(value)
    return values
