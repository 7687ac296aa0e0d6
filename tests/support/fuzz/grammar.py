"""What the steps of a program share. To add one, write a function and mark it with `@step`."""

import re
from dataclasses import dataclass

import pandas as pd
import xarray as xr

FIXED = ["90min", "5h", "6h", "D", "D", "D", "36h", "2D", "7D", "10D", "45D"]
ANCHORED = "W W-WED 2W-FRI MS MS MS ME 2MS 5ME QS QE QS-DEC QE-FEB 2QS YS YS YE YS-JUL YE-MAR 2YS"
COMPONENTS = ["month", "season", "dayofyear", "hour", "year", "year", "day", "quarter"]
REDUCTIONS = [
    "min",
    "max",
    "min",
    "max",
    "sum",
    "sum",
    "count",
    "mean",
    "mean",
    "median",
    "std",
    "var",
    "quantile",
    "quantile",
    "any",
    "all",
]
METHODS = [
    "inverted_cdf",
    "averaged_inverted_cdf",
    "closest_observation",
    "interpolated_inverted_cdf",
    "hazen",
    "weibull",
    "median_unbiased",
    "normal_unbiased",
    "lower",
    "higher",
    "midpoint",
    "nearest",
]


@dataclass(frozen=True)
class Value:
    name: str
    code: str
    x: object
    """What xarray computes."""
    dyadic: bool = True
    """Whether all arithmetic so far was exact in any order and precision."""
    sharp: bool = True
    """Whether a comparison of it must have xarray's answer."""
    scale: float = 1.0
    """The greatest magnitude on the way, to which rounding errors are proportional."""
    single: bool = False
    """Whether xarray has used less than double precision on the way."""
    half: bool = False
    """Whether it has used float16, as NumPy does for the square root of a byte."""
    fitted: bool = False
    """Whether it has fitted a line, which loses digits if the labels are nanoseconds since 1970."""

    def __str__(self):
        return self.name

    @property
    def tolerance(self):
        """The share of its `scale` by which Gridshift's value may differ from xarray's."""
        double = 1e-9 if self.fitted else 1e-12
        return 0 if self.dyadic else 4e-3 if self.half else 1e-5 if self.single else double


KEEPS, ROUNDS, BLURS, DECIDES = "keeps", "rounds", "blurs", "decides"
"""What a step does to exactness: nothing; rounds as IEEE 754 says; rounds in its own way; jumps."""
ADDS = "adds"
"""Exact for dyadic values, and otherwise like BLURS."""
COMPARES = "compares"
"""Like DECIDES, but also fair for rounded values, if their errors cannot change the answer."""
SETTLES = "settles"
"""The answer is the same however its inputs were rounded."""

STEPS = []


def step(weight=1):
    """Registers a function of the generator, a `Value` and all values.

    It returns code and its kind. If it returns None or raises, it does not apply.
    """
    return lambda function: STEPS.extend([function] * weight) or function


def used_by(code, values):
    names = set(re.findall(r"\bv\d+\b", code))
    return [value for value in values if value.name in names]


def needed(value, values):
    """`value` and all that it is computed from, in order."""
    names = {value.name}
    for own in reversed(values):
        names |= {it.name for it in used_by(own.code, values)} if own.name in names else set()
    return [own for own in values if own.name in names]


def dim_of(r, v):
    dims = list(v.x.dims)
    return "time" if "time" in dims and r.random() < 0.4 else r.choice(dims)


def some_dims(r, v):
    return r.sample(list(v.x.dims), r.randint(1, min(2, len(v.x.dims))))


def gone(r, v):
    """A name for a new dimension. It may be that of one which an earlier step has taken away."""
    return r.choice(
        [dim for dim in ("time", "lat", "lon", f"k{v}") if dim not in {*v.x.coords, *v.x.dims}]
    )


def label(r, v, dim, near=False):
    """Code for a label of `dim`, or for one close to it."""
    it = r.choice(list(v.x.indexes[dim]))
    if hasattr(it, "strftime"):
        forms = ["%Y", "%Y-%m", "%Y-%m-%d", "%Y-%m-%d", "%Y-%m-%dT%H", "%Y-%m-%dT%H:%M:%S"]
        if r.random() < 0.25 and isinstance(it, pd.Timestamp):
            return f"pd.Timestamp('{it + pd.Timedelta(hours=r.choice([-3, 12]) * near)}')"
        return repr(it.strftime(r.choice(forms)))
    if isinstance(it, str):
        return repr(it)
    it = float(str(v.x[dim].dtype.type(it))) if v.x[dim].dtype.kind == "f" else int(it)
    return repr(it + r.choice([0, 0.05, -3.75, 25, -1]) if near else it)


def literal(r, v, dims, values=None):
    """Code for an xarray object that has the labels of `v` along `dims`."""
    values = values or r.choice(["[1, 0, 2]", "[0.5, 0.25, 4, 1]", "np.float32([2, 0.5, 3])"])
    return f"like({v}, {dims}, {values})"


def reduction(r, v, dims):
    name = r.choice([own for own in REDUCTIONS if own not in v.x.dims])
    arguments, kind = [f"dim={dims!r}"] if dims else [], KEEPS
    if name == "quantile":
        q = r.choice([0.9, 0.5, 0, 1, 0.3, [0.1, 0.75], [0.9, 0.25, 0.5], [0.5]])
        method = r.choice(METHODS + ["linear"] * 8)
        arguments = [repr(q), *arguments, f"method={method!r}"]
        kind = KEEPS if method in ("lower", "higher", "nearest") else BLURS
    elif name in ("std", "var"):
        arguments, kind = arguments + r.choice([[], ["ddof=1"]]), BLURS
    elif name == "sum":
        # xarray ignores `min_count` for integers.
        are_floats = all(own.dtype.kind == "f" for own in arrays(v.x).values())
        arguments += r.choice([[], [], ["min_count=1"], ["min_count=3"]]) * are_floats
        kind = ADDS
    kind = {"mean": BLURS, "median": ADDS, "any": DECIDES, "all": DECIDES}.get(name, kind)
    if name not in ("count", "any", "all") and "min_count" not in str(arguments):
        arguments += ["skipna=False"] * (r.random() < 0.2)
    return f".{name}({', '.join(arguments)})", kind


def with_others(r, v, *dims):
    return [*dims, *(dim for dim in v.x.dims if dim not in dims and r.random() < 0.12)]


def resampled(r, v):
    span = (v.x.indexes["time"].max() - v.x.indexes["time"].min()).total_seconds() / 86400
    if r.random() < (0.8 if span < 40 else 0.3):
        options = {"time": r.choice(FIXED[0 if span < 20 else 3 if span < 400 else -1 :])}
        choices = {"offset": ["1h", "-90min", "30h"], "origin": ["epoch", "start"]}
    else:
        options, choices = {"time": r.choice(ANCHORED.split()[0 if span < 999 else 3 :])}, {}
    choices |= {"closed": ["left", "right"], "label": ["left", "right"]}
    options |= {name: r.choice(own) for name, own in choices.items() if r.random() < 0.17}
    return f"{v}.resample({', '.join(f'{name}={it!r}' for name, it in options.items())})"


def key(r, v):
    """Code for a key of `groupby`, and its dimension."""
    if "time" in v.x.dims and r.random() < 0.75:
        return repr(f"time.{r.choice(COMPONENTS)}"), "time"
    dim = dim_of(r, v)
    labels = r.choice(["[3, -1, 3, 3, 7]", "['wet', 'dry', 'dry']", "[0.5, 0.25]"])
    return r.choice(
        [f"{literal(r, v, [dim], labels)}.rename({gone(r, v)!r})"] * 3
        + [repr(dim.replace("time", "run"))]
    ), dim


def scalar(r):
    return r.choice(["2", "0", "-1", "0.5", "0.25", "3", "np.float32(1.5)", "np.int16(2)", "True"])


def operand(r, v, values):
    """Code for a second operand."""
    other = r.choice(values)
    return r.choice(
        [scalar(r), f"{other}", f"{other}", f"{other}", literal(r, v, some_dims(r, v))]
        if v.x.dims
        else [scalar(r), f"{other}"]
    )


def is_array(value):
    return isinstance(value.x, xr.DataArray)


def arrays(x):
    return {"": x} if isinstance(x, xr.DataArray) else dict(x.data_vars)
