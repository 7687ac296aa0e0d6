"""The steps that concatenate, align, reindex and stack."""

from support.fuzz.grammar import KEEPS, dim_of, gone, is_array, some_dims, step


def some_positions(r, v, dim):
    """Code for a selection along `dim` that repeats no element."""
    n = v.x.sizes[dim]
    start = r.randrange(n)
    return r.choice(
        [
            f"slice({start}, None)",
            f"slice(None, {start + 1})",
            f"slice({start % 2}, None, 2)",
            f"{r.sample(range(n), r.randint(1, min(n, 9)))}",
        ]
    )


def part_of(r, v, dim):
    return f"{v}.isel({dim}={some_positions(r, v, dim)})"


@step(3)
def concat_along_a_dimension(r, v, values):
    dim, other = dim_of(r, v), r.choice([v, *values])
    cut = r.randrange(1, v.x.sizes[dim])
    before, after = f"{v}.isel({dim}=slice({cut}))", f"{other}.isel({dim}=slice({cut}, None))"
    parts = r.choice(
        [
            [before, after],
            [before, after],
            [f"-{before}", after],
            [after, before],
            [before, f"{other}.isel({dim}={cut})"],
            [f"{v}.isel({dim}={r.randrange(cut + 1)})" for _ in range(3)],
            [f"{v}.isel({dim}=slice(0, None, 2))", f"{other}.isel({dim}=slice(1, None, 2))"],
        ]
    )
    then = r.choice(["", "", f".sortby({dim!r})", f".drop_duplicates({dim!r})"])
    return f"M.concat([{', '.join(parts)}], {dim!r}){then}", KEEPS


@step(3)
def concat_along_a_new_dimension(r, v, values):
    choices = [v, *values, f"{v} * 2", *([part_of(r, v, dim_of(r, v))] if v.x.dims else [])]
    parts, new = [str(r.choice(choices)) for _ in range(r.choice([0, 1, 1, 2]))], gone(r, v)
    labels = r.choice([[5, 3, 4], ["r1", "r2", "r3"]])[: len(parts) + 1]
    dim = r.choice([repr(new), f"pd.Index({labels}, name={new!r})"])
    options = r.choice(["", "", ", join='inner'", ", coords='minimal', compat='override'"])
    return f"M.concat([{', '.join([str(v), *parts])}], {dim}{options})", KEEPS


@step()
def to_one_array(r, v, values):
    other = r.choice([value for value in values if is_array(value)])
    dataset = f"M.Dataset({{'u': {v}, 'w': {other}}})" if is_array(v) else v
    return f"{dataset}.to_dataarray('k{v}')", KEEPS


@step(3)
def with_other_labels(r, v, values):
    dim, other = dim_of(r, v), r.choice([v, *values])
    ours, theirs = r.choice([f"{v}", part_of(r, v, dim)]), part_of(r, other, dim)
    join = r.choice(["inner", "outer", "left", "right"])
    return r.choice(
        [
            f"{ours} - {theirs}",
            f"np.maximum({ours}, {theirs})",
            f"{ours}.fillna({theirs})",
            f"{ours}.combine_first({theirs})" if is_array(other) == is_array(v) else None,
            f"{ours}.reindex_like({theirs})",
            f"{ours}.broadcast_like({theirs})" if is_array(other) else None,
            f"M.align({ours}, {theirs}, join={join!r})[{r.randrange(2)}]",
        ]
    ), KEEPS


@step(2)
def reindex(r, v, _):
    dim = dim_of(r, v)
    options = r.choice(["", "", ", fill_value=2", ", method='nearest'", ", method='ffill'"])
    return f"{part_of(r, v, dim)}.reindex({dim}={v}[{dim!r}].values{options})", KEEPS


@step()
def pad(r, v, _):
    widths = {dim: (r.randrange(3), r.randrange(4)) for dim in some_dims(r, v)}
    how = r.choice(["'constant'", "constant_values=1", "'edge'", "'wrap'", "'reflect'"])
    return f"{v}.pad({widths}, {how})", KEEPS


@step()
def convert_calendar(r, v, _):
    calendar = r.choice(["noleap", "noleap", "standard", "360_day", "all_leap"])
    options = f"align_on={r.choice(['date', 'year'])!r}, missing={r.choice([None, None, 'np.nan'])}"
    return f"{v}.convert_calendar({calendar!r}, {options})", KEEPS


@step(2)
def select_by_arrays(r, v, _):
    dims, new = some_dims(r, v), gone(r, v)
    rows = r.choice([f"p{v}", f"p{v}", *(dim for dim in v.x.dims if dim not in dims)])
    sizes = {rows: v.x.sizes.get(rows, 2), new: 3}

    def indexer(dim, along):
        positions = [r.randrange(v.x.sizes[dim]) for _ in range(7)]
        shape = [sizes[name] for name in along]
        return f"{dim}=xr.DataArray(np.resize({positions}, {shape}), dims={along})"

    each = [indexer(dims[0], r.sample([*sizes], 2))]
    each += [indexer(dim, r.sample([*sizes], r.choice([1, 2]))) for dim in dims[1:]]
    return f"{v}.isel({', '.join(each)})", KEEPS


@step()
def stack(r, v, _):
    dims = r.sample(list(v.x.dims), r.choice([2, 2, 3]))
    stacked = f"{v}.stack({(new := gone(r, v))}={dims}"
    between = r.choice(["", f".ffill({new!r})", f".thin({new}={r.choice([2, 3])})"])
    return r.choice([f"{stacked}, create_index=False)", f"{stacked}){between}.unstack()"]), KEEPS
