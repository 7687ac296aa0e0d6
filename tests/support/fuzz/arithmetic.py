"""The elementwise steps."""

from support.fuzz.grammar import (
    BLURS,
    COMPARES,
    DECIDES,
    KEEPS,
    ROUNDS,
    SETTLES,
    dim_of,
    is_array,
    literal,
    operand,
    reduction,
    scalar,
    step,
)


@step(6)
def arithmetic(r, v, values):
    other = operand(r, v, values)
    code, kind = r.choice(
        [
            (f"{v} + {other}", KEEPS),
            (f"{v} - {other}", KEEPS),
            (f"np.{r.choice(['subtract', 'add', 'maximum'])}({other}, {v})", KEEPS),
            (f"{scalar(r)} {r.choice('+-*')} {v}", KEEPS),
            (f"{v} * {other}", ROUNDS),
            (f"{v} / {r.choice([2, 3, 0.1])}", ROUNDS),
            (f"{v} - {r.choice([273.15, 0.1])}", ROUNDS),
            (f"{v} * {r.choice([0.1, 10, 86400])}", ROUNDS),
            (f"np.{r.choice(['maximum', 'minimum', 'fmax', 'fmin'])}({v}, {other})", KEEPS),
            (f"{v}.fillna({other})", KEEPS),
            (f"{v}.clip({scalar(r)}, {r.choice([None, 5, 2.5])})", KEEPS),
            (r.choice([f"-{v}", f"abs({v})", f"{v}.astype('f8')", f"{v}.notnull()"]), KEEPS),
            (r.choice([f"{v} ** 2", f"{v}.astype('f4')"]), ROUNDS),
            # The root of a rounding error is no small error.
            (r.choice([f"np.sqrt(abs({v}))"] * v.sharp + [f"np.hypot({v}, {other})"]), BLURS),
        ]
    )
    return code, kind


@step(5)
def decide(r, v, values):
    other = r.choice(
        [operand(r, v, values), r.choice(["0", "0.1", "0.3", "273.15", "273.25", "1"])]
    )
    test = f"{v} {r.choice(['>', '>=', '<', '<=', '==', '!='])} {other}"
    return r.choice(
        [
            test,
            test,
            f"{v}.where({test})",
            f"{r.choice(values)}.where({test}, {operand(r, v, values)})",
            f"M.where({test}, {operand(r, v, values)}, {v})",
            f"({test}) {r.choice('&|^')} ~({r.choice(values)} > 1)",
            f"np.{r.choice(['floor', 'ceil', 'rint', 'sign', 'trunc', 'isfinite'])}({v})",
            f"{v} {r.choice(['//', '%'])} {r.choice([2, -3, 0.5, 0.1])}",
            f"{v}.fillna(0).astype({r.choice(['i4', 'i8', 'bool'])!r})",
            f"{v}.round({r.choice([0, 1, -1])})",
            f"{v}.isin([0, 1, 0.25, 0.1])",
        ]
    ), DECIDES


@step(3)
def against_its_own_part(r, v, _):
    """Both operands come from one node, so the planner may share, push down or slice it."""
    dim = dim_of(r, v)
    call, kind = reduction(r, v, dim)
    n = v.x.sizes[dim]
    first, second = r.randrange(n), r.randrange(n)
    code, kind = r.choice(
        [
            (f"{v} - {v}{call}", kind),
            (f"{v} - {v}.isel({dim}=slice({first}, None)){call}", kind),
            (f"{v} - {v}.isel({dim}={first})", KEEPS),
            (f"{v}.mean({dim!r}) * {literal(r, v, [dim])}", BLURS),
            (f"{v}.isel({dim}={second}) - {v}.isel({dim}={first})", KEEPS),
            (f"{v}.isel({dim}=slice({first}, None)) - {v}{call}", kind),
        ]
    )
    return code, kind


@step(2)
def against_its_own_extreme(r, v, _):
    """The threshold may have left the plan, and must still tie with the value that it is."""
    if not is_array(v):
        return None
    extreme = f"{v}.{r.choice(['max', 'min'])}({dim_of(r, v)!r})"
    threshold = r.choice([extreme, f"computed({extreme})"])
    return f"{v} {r.choice(['==', '>', '<'])} {threshold}", DECIDES


@step(2)
def compare_rounded_values(r, v, values):
    other = r.choice([operand(r, v, values), "0.1", "0.3", "273.25"])
    return None if v.sharp else f"{v} {r.choice(['>', '>=', '<', '<='])} {other}", COMPARES


@step(2)
def tie_rounded_values(r, v, _):
    """However a value is rounded, its extreme ties with one element, and none lies beyond that."""
    if v.sharp or not is_array(v):
        return None
    dim, (name, beyond) = dim_of(r, v), r.choice([("max", ">"), ("min", "<")])
    threshold = r.choice(["{}", "computed({})"]).format(f"{v}.{name}({dim!r})")
    return f"({v} {r.choice(['==', beyond])} {threshold}).any({dim!r})", SETTLES
