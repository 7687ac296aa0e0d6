"""The steps that reduce, group, or run along a series."""

import numpy as np

from support.fuzz import indices
from support.fuzz.grammar import (
    ADDS,
    BLURS,
    COMPONENTS,
    DECIDES,
    KEEPS,
    ROUNDS,
    arrays,
    dim_of,
    is_array,
    key,
    literal,
    reduction,
    resampled,
    some_dims,
    step,
    with_others,
)


@step(4)
def reduce(r, v, _):
    call, kind = reduction(r, v, r.choice([dim_of(r, v), dim_of(r, v), some_dims(r, v), None]))
    return f"{v}{call}", kind


@step(7)
def resample(r, v, _):
    call, kind = reduction(r, v, with_others(r, v, "time"))
    return resampled(r, v) + call, kind


@step(2)
def extremes_by_period(r, v, _):
    """If only further steps need them, they are taken at the readers."""
    period = r.choice(["'D'", "'D'", "'D'", "'MS'", "'6h'", "'D', closed='right'", "'2D'"])
    return f"{v}.resample(time={period}).{r.choice(['max', 'min'])}()", KEEPS


@step(2)
def plain_periods(r, v, _):
    """Years, months and days fit into one another, so they share tiles."""
    call, kind = reduction(r, v, ["time"])
    return f"{v}.resample(time={r.choice(['D', 'MS', 'MS', 'YS', 'YS'])!r}){call}", kind


@step(4)
def group(r, v, _):
    (keys, dim), start, more = key(r, v), f"{v}", []
    if dim == "time" and r.random() < 0.2:
        keys = f"[{keys}, 'time.{r.choice(COMPONENTS)}']"
    if r.random() < 0.15:
        window = f"{dim}={r.randint(1, min(7, v.x.sizes[dim]))}, center={r.random() < 0.5}"
        start, more = f"{v}.rolling({window}).construct('w')", ["w"]
    call, kind = reduction(r, v, with_others(r, v, dim, *more))
    return f"{start}.groupby({keys}){call}", kind


@step()
def group_by_a_raster(r, v, _):
    dims = r.sample(list(v.x.dims), 2)
    call, kind = reduction(r, v, None)
    return f"{v}.groupby({literal(r, v, dims, '[1, 2, np.nan, 1, 5]')}.rename('zone')){call}", kind


@step(2)
def grouped_arithmetic(r, v, values):
    (keys, dim), other = key(r, v), r.choice([v, v, r.choice(values)])
    call, kind = reduction(r, other, dim)
    forms = ["{} - {}", "{1} - {0}", "{} * {}", "{}.fillna({})"]
    if kind == DECIDES and not other.sharp:
        return None
    if kind == KEEPS and v.sharp and other.sharp:
        forms += ["{} > {}", "{1} >= {0}", "{} == {}"]
    code = r.choice(forms).format(f"{v}.groupby({keys})", f"{other}.groupby({keys}){call}")
    return code, ROUNDS if kind == KEEPS else BLURS


@step()
def standardise(r, v, _):
    keys, dim = key(r, v)
    mean, spread = (f"{v}.groupby({keys}).{name}({dim!r})" for name in ("mean", "std"))
    return f"({v}.groupby({keys}) - {mean}).groupby({keys}) / ({spread} + 1)", BLURS


@step()
def look_up(r, v, values):
    """Grouped arithmetic with a table that has been through other steps, or is in memory."""
    tables = [(own, dim) for own in values for dim in own.x.dims if dim in COMPONENTS]
    series = r.choice([own for own in values if "time" in own.x.dims])
    table, dim = r.choice(tables)
    other = r.choice([f"{table}", f"{table}", literal(r, table, [dim])])
    return f"{series}.groupby('time.{dim}') {r.choice('+-')} {other}", KEEPS


@step()
def call_a_function(r, v, values):
    """The functions depend on the order of the elements."""
    if not is_array(v) or v.x.size > 20_000:
        return None
    dim, other = dim_of(r, v), r.choice(values)
    groups = r.choice([lambda: resampled(r, v), lambda: f"{v}.groupby({key(r, v)[0]})"])
    return r.choice(
        [
            lambda: f"{v}.reduce(sent(last_minus_first), {dim!r})",
            lambda: f"{groups()}.reduce(sent(last_minus_first))",
            lambda: (
                f"M.apply_ufunc(sent(reversed_plus), {v}, {other}, "
                f"input_core_dims=[[{dim!r}]] * 2, output_core_dims=[[{dim!r}]], "
                f"dask={r.choice(['forbidden', 'parallelized', 'parallelized'])!r})"
            ),
            lambda: (
                f"chunk({v}, { ({own: 2 for own in v.x.dims[:2]} | {dim: -1}) })"
                f".map_blocks(sent(rolled), kwargs={{'dim': {dim!r}}})"
            ),
            lambda: f"apply(rolled, {v}, along={dim!r}, dim={dim!r})",
            lambda: (
                f"apply(spread_over, {v}, {v}.isel({{{dim!r}: slice({r.randint(1, 4)})}}), "
                f"along={dim!r}, dim={dim!r})"
            ),
        ]
    )(), KEEPS


@step(4)
def along_a_series(r, v, _):
    dim = dim_of(r, v)
    window = r.choice([1, 2, 3, 3, 4, 5, 12])
    least = r.choice([None, 1, r.randint(1, window)])
    rolling = f"rolling({dim}={window}, center={r.random() < 0.5}, min_periods={least})"
    # Short tiles make windows reach into their neighbours.
    tiled = r.choice([f"{v}", f"chunk({v}, { {dim: max(2, v.x.sizes[dim] // r.randint(2, 6))} })"])
    call, kind = r.choice(
        [
            (f"{rolling}.{r.choice(['min', 'max'])}()", KEEPS),
            (f"{rolling}.sum()", ADDS),
            (f"{rolling}.mean()", BLURS),
            (f"{r.choice('fb')}fill({dim!r})", KEEPS),
            (f"cumsum({dim!r})", ADDS),
            (f"diff({dim!r}, {r.choice([1, 1, 2])}, label={r.choice(['upper', 'lower'])!r})", ADDS),
        ]
    )
    return f"{tiled}.{call}", kind


@step(4)
def coarsen(r, v, _):
    dims = r.sample(list(v.x.dims), r.randint(1, min(3, len(v.x.dims))))
    lengths = {dim: r.choice([1, 2, 2, 3, 4, 5, 8, 10, 24]) for dim in dims}
    lengths = {dim: min(length, v.x.sizes[dim]) for dim, length in lengths.items()}
    is_exact = all(v.x.sizes[dim] % length == 0 for dim, length in lengths.items())
    boundary = r.choice(["trim", "pad"] + ["exact"] * is_exact)
    call, kind = reduction(r, v, None)
    if boundary == "pad" and any(own.dtype == object for own in arrays(v.x).values()):
        boundary = "trim"  # Booleans with gaps are objects in xarray.
    return f"{v}.coarsen({lengths}, {boundary!r}, {r.choice(['left', 'right'])!r}){call}", kind


@step(2)
def label_of_extreme(r, v, _):
    name = r.choice(["idxmax", "idxmin"])
    # xarray may give the label of a NaN, which it takes for the infinity that never wins.
    loser = -np.inf if name == "idxmax" else np.inf
    if not v.sharp or ((v.x == loser).any() and v.x.isnull().any()):
        return None
    if "time" in v.x.dims and r.random() < 0.4:
        return (
            f"each({r.choice([resampled(r, v), f'{v}.groupby({key(r, v)[0]})'])}, {name!r})",
            KEEPS,
        )
    return f"{v}.{name}({dim_of(r, v)!r})", KEEPS


@step()
def run_lengths(r, v, _):
    if not v.sharp:
        return None
    name = r.choice(["longest_run", "count_runs", "count_in_runs"])
    if "time" in v.x.dims and r.random() < 0.7:
        return f"each({resampled(r, v).replace(v.name, f'({v} > 0)', 1)}, {name!r})", DECIDES
    return f"runs({v} > 0, {name!r}, {dim_of(r, v)!r})", DECIDES


@step(3)
def statistics(r, v, values):
    other, dim = r.choice(values), dim_of(r, v)
    weights = r.choice([literal(r, v, some_dims(r, v))] + [f"abs({other}).fillna(0)"] * other.sharp)
    if any(np.isinf(own.astype(float)).any() for own in arrays(v.x).values()):
        weights = f"({weights} + 1)"  # Gridshift leaves out a cell of weight 0, even if infinite.
    weighted, over = f"{v}.weighted({weights})", r.choice([some_dims(r, v), None])
    skipna = r.choice(["", "", ", skipna=False"])
    return r.choice(
        [
            (f"{weighted}.sum({over}{skipna})", ADDS),
            (f"{weighted}.{r.choice(['mean', 'mean', 'var', 'std'])}({over}{skipna})", BLURS),
            (f"{weighted}.sum_of_weights({over})", ADDS),
            (f"cov({v}, {other}, {dim!r}, ddof={r.choice([0, 1])})", BLURS),
            (f"dot({v}, {other})", BLURS),
            (f"{v}.differentiate({dim!r})", BLURS),
            (f"trend({v}, {dim!r})", BLURS),
        ]
    )


@step(3)
def climate_index(r, v, _):
    if not is_array(v) or not v.sharp:
        return None
    years = v.x.time.dt.year.values
    plain = [*indices.COUNTS, *indices.EXTREMES, *indices.WET_DAYS, *indices.SUMS]
    with_base = [*indices.OF_PERCENTILES, *indices.OF_WET_PERCENTILES]
    days = (v.x.indexes["time"].max() - v.x.indexes["time"].min()).days
    has_base = days > 366 and v.x.size < 20 * v.x.sizes["time"]  # NumPy takes a cell at a time.
    name = r.choice(r.choice([plain, indices.SPELLS] + [with_base] * 4 * has_base))
    freq = r.choice(["YS", "YS-JUL", "YE"] + ["MS", "QS-DEC"] * (name != "gsl"))
    options = ""
    if name in with_base:
        first, last = r.choice([None, str(min(years) + 1)]), r.choice([None, str(max(years) - 1)])
        options = f", base=slice({first!r}, {last!r})"
    elif name in (*indices.COUNTS, "rnnmm", "gsl"):
        options = f", thresh={r.choice([0, -0.5, 0.3, 5, 273.25])}"
    kind = BLURS if name in (*indices.SUMS, *indices.OF_WET_PERCENTILES) else DECIDES
    return f"index({v}, {name!r}, {freq!r}, {r.random() < 0.6}{options})", kind
