"""The steps that select, rearrange and combine arrays."""

from support.fuzz.grammar import KEEPS, dim_of, gone, is_array, label, some_dims, step


@step(4)
def select_by_position(r, v, _):
    dim = dim_of(r, v)
    n = v.x.sizes[dim]
    start = r.randrange(n)
    at = r.choice(
        [
            f"{r.randrange(-n, n)}",
            f"{r.randrange(-n, n)}, drop=True",
            f"slice({start}, {r.randint(start + 1, n + 2)})",
            f"slice({start}, {r.randint(start + 1, n + 2)})",
            f"slice({r.randint(-n - 2, -1)}, None)",
            f"slice({r.choice([None, start])}, None, {r.choice([2, 3, -1, -2])})",
            f"{[r.randrange(-n, n) for _ in range(r.randint(1, 6))]}",
            f"{sorted(r.sample(range(n), r.randint(1, min(n, 12))))}",
            f"np.resize({[True, *(r.random() < 0.5 for _ in range(r.randint(1, 9)))]}, {n})",
        ]
    )
    return f"{v}.isel({dim}={at})", KEEPS


@step(4)
def select_by_label(r, v, _):
    dim = dim_of(r, v)
    if "run" in v.x.coords and v.x["run"].ndim == 1 and r.random() < 0.2:  # It labels no dimension.
        at = r.choice(v.x["run"].values.tolist())
        return f"{v}.sel(run={r.choice([at, slice(at, None), slice(0, at)])})", KEEPS
    method = r.choice(["nearest", "nearest", "pad", "bfill"])
    ends = [r.choice(["None", label(r, v, dim), label(r, v, dim, True)]) for _ in range(2)]
    at = r.choice(
        [
            label(r, v, dim),
            label(r, v, dim),
            f"{label(r, v, dim, True)}, method={method!r}",
            f"slice({ends[0]}, {ends[1]})",
            f"slice({ends[0]}, {ends[1]})",
            f"slice({ends[0]}, {ends[1]}, 2)",
            f"[{label(r, v, dim)}, {label(r, v, dim)}]",
            f"{v}.time.dt.month.isin({r.sample(range(1, 13), 7)})" if dim == "time" else ends[0],
        ]
    )
    return f"{v}.sel({dim}={at})", KEEPS


@step()
def select_points(r, v, _):
    dims = r.sample(list(v.x.dims), r.choice([1, 2, 2, 3]))
    labels = r.choice(["{'p': [5, 1, 2]}", "dims='p'", f"dims={dims[0]!r}", f"dims={gone(r, v)!r}"])
    each = [
        f"{dim}=xr.DataArray({[r.randrange(v.x.sizes[dim]) for _ in range(3)]}, {labels})"
        for dim in dims
    ]
    return f"{v}.isel({', '.join(each)})", KEEPS


@step(2)
def along_a_track(r, v, _):
    """Points along a dimension that one of the operands has dropped."""
    dim, *others = r.sample(list(v.x.dims), r.choice([2, 2, 3]))
    points = {own: [r.randrange(v.x.sizes[own]) for _ in range(3)] for own in [dim, *others]}
    each = [f"{own}=xr.DataArray({at}, dims={dim!r})" for own, at in points.items()]
    first = f"{v}.isel({dim}={r.randrange(v.x.sizes[dim])}, drop={r.random() < 0.5})"
    return f"({v} - {first}).isel({', '.join(each)})", KEEPS


@step(2)
def after_a_static_source(r, v, _):
    """The job's own source is then one without time."""
    dim = dim_of(r, v)
    return f"M.where(S.s.isnull(), 1, {v}.sel({dim}={label(r, v, dim)}))", KEEPS


@step(3)
def rearrange(r, v, _):
    dim, by = dim_of(r, v), r.choice([1, 1, -1, 2, -3, 0, 30])
    n = v.x.sizes[dim]
    relabelled = r.choice([f"np.arange({n})[::-1] * 2.5", f"{v}.{dim}.values[::-1]"])
    if dim == "time":
        relabelled = f"{v}.indexes['time'] + pd.Timedelta(hours={r.choice([-1, 12, 960])})"
    return f"{v}." + r.choice(
        [
            f"sortby({dim!r}, ascending={r.random() < 0.5})",
            f"shift({dim}={by})",
            f"shift({dim}={by}, fill_value={r.choice([0, 1])})",
            f"roll({dim}={by}, roll_coords={r.random() < 0.5})",
            f"assign_coords({dim}={relabelled})",
            f"drop_isel({dim}=[{r.randrange(n)}])",
            f"squeeze(drop={r.random() < 0.5})",
        ]
    ), KEEPS


@step(2)
def chunk(r, v, _):
    sizes = {dim: r.choice([1, 2, 3, 10, -1]) for dim in some_dims(r, v)}
    if r.random() < 0.5:  # Otherwise so many small chunks may be gathered in shards.
        sizes = {dim: 11 * n if n > 0 and v.x.sizes[dim] > 50 else n for dim, n in sizes.items()}
    elif "lat" in v.x.dims and "lon" in v.x.dims and v.x.sizes.get("time", 0) < 300:
        sizes |= {"lat": r.choice([1, 2]), "lon": r.choice([1, 2, 3])}
    if "time" in sizes:
        has_dates = hasattr(v.x.indexes.get("time"), "year")
        sizes["time"] = r.choice([5, 17, 50, -1, *(["year", "month"] if has_dates else [3, 9])])
    return f"chunk({v}, {sizes})", KEEPS


@step()
def reopen(r, v, _):
    """Through a stored result, which the next job reads as its source."""
    return f"stored({v})" if is_array(v) and v.x.ndim else None, KEEPS


@step(2)
def make_a_dataset(r, v, values):
    other = r.choice(values)
    if is_array(v) and is_array(other):
        return f"M.Dataset({{'u': {v}, 'w': {other}}})", KEEPS
    name = r.choice(list(v.x))
    return r.choice([f"{v}[{name!r}]", f"{v}[[{name!r}]]", f"{v}.drop_vars({name!r})"]), KEEPS
