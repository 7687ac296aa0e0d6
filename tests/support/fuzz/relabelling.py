"""The steps that change dimensions and coordinates, and no value."""

from support.fuzz.grammar import KEEPS, arrays, dim_of, gone, is_array, some_dims, step


def auxiliary(v):
    return [name for name in v.x.coords if name not in v.x.dims]


@step(3)
def transpose(r, v, _):
    dims = r.sample(list(v.x.dims), len(v.x.dims))
    order = r.choice([dims, dims, [], [dims[0], ...], [..., dims[0]]])
    return f"{v}.transpose({repr(order)[1:-1].replace('Ellipsis', '...')})", KEEPS


@step(2)
def rename(r, v, _):
    names = [*v.x.dims, *auxiliary(v), *([] if is_array(v) else v.x)]
    old, other = r.choice(names), r.choice(names)
    renamed = r.choice([{old: gone(r, v)}, {old: gone(r, v)}, {old: other, other: old}])
    return f"{v}.rename({renamed})", KEEPS


@step(2)
def drop_coordinates(r, v, _):
    names = r.choice([auxiliary(v), auxiliary(v), list(v.x.coords)])
    return f"{v}.drop_vars({r.sample(names, r.randint(1, min(2, len(names))))})", KEEPS


@step(3)
def assign_coordinates(r, v, _):
    name = r.choice([gone(r, v), "height", "area", *auxiliary(v)])
    dims = r.choice([[], [dim_of(r, v)], some_dims(r, v)])
    values = r.choice(
        ["[2.0, 10.0]", "[7, 3, 5, 1, 9]", "['b', 'a', 'c']", "pd.date_range('2000', periods=9)"]
    )
    labels = f"np.resize({values}, {[v.x.sizes[dim] for dim in dims]})" if dims else f"{values}[0]"
    return f"{v}.assign_coords({name}=({dims}, {labels}))", KEEPS


@step(2)
def squeeze(r, v, _):
    dim = dim_of(r, v)
    at = r.randrange(v.x.sizes[dim])
    named = r.choice([repr(dim), "None"])
    return f"{v}.isel({dim}=[{at}]).squeeze({named}, drop={r.random() < 0.3})", KEEPS


@step(2)
def expand_dims(r, v, _):
    scalars = [name for name in auxiliary(v) if not v.x[name].ndim]
    new = gone(r, v)
    dims = r.choice([new, {new: 2}, {new: [5, 3]}, {new: ["m1", "m2"]}, *scalars * 3])
    axis = r.choice([None, None, -1, 1]) if is_array(v) else None
    return f"{v}.expand_dims({dims!r}, axis={axis})", KEEPS


@step(2)
def swap_dims(r, v, _):
    dim = dim_of(r, v)
    along = [name for name in auxiliary(v) if v.x[name].dims == (dim,)]
    return f"{v}.swap_dims({dim}={r.choice([*along * 4, gone(r, v)])!r})", KEEPS


@step(3)
def assign_in_place(r, v, _):
    dim, name = dim_of(r, v), r.choice(list(v.x.coords))
    statements = [
        f"x[{dim!r}] = np.arange({v.x.sizes[dim]}, 0, -1) * 0.5",
        f"x.coords[{gone(r, v)!r}] = ({dim!r}, np.arange({v.x.sizes[dim]}) % 3)",
        f"del x[{name!r}]",
        "x.attrs = {}",
    ]
    if v.x[name].dtype.kind in "iufM":  # Labels of text are sent without attributes.
        statements.append(f"x[{name!r}].attrs['comment'] = 'seen'")
    if is_array(v):
        statements += ["x.attrs['units'] = 'm'", "x.name = 'renamed'"]
    else:
        first, weights = next(iter(v.x)), f"like(x, [{dim!r}], [0.5, 2, 1])"
        statements += [f"x['added'] = {weights}", f"x[{first!r}].attrs['units'] = 'm'"]
        statements += [f"x.update({{'added': x[{first!r}], 'number': 2.5}})"]
    return f"changed({v}, {r.choice(statements)!r})", KEEPS


@step(2)
def set_index(r, v, _):
    dim = dim_of(r, v)
    along = [name for name in auxiliary(v) if v.x[name].dims == (dim,)]
    calls = [f"set_index({dim}={name!r})" for name in along] + [f"reset_index({dim!r}, drop=True)"]
    at = f"np.arange({v.x.sizes[dim]})"
    levels = f"a{v}=({dim!r}, {at} % 3), b{v}=({dim!r}, -({at} // 3))"
    calls.append(f"assign_coords({levels}).set_index({dim}=['a{v}', 'b{v}']).unstack({dim!r})")
    return f"{v}.{r.choice(calls)}", KEEPS


@step(2)
def construct(r, v, _):
    dim = dim_of(r, v)
    blocks = f"{dim}={r.randint(1, min(4, v.x.sizes[dim]))}, side={r.choice(['left', 'right'])!r}"
    return f"{v}.coarsen({blocks}, boundary='trim').construct({dim}=('a{v}', 'b{v}'))", KEEPS


@step(2)
def dropna(r, v, _):
    how = r.choice(["how='any'", "how='all'", "thresh=3"])
    are_numbers = any(own.dtype.kind in "biuf" for own in arrays(v.x).values())
    return (f"{v}.dropna({dim_of(r, v)!r}, {how})", KEEPS) if v.sharp and are_numbers else None


@step(2)
def select_by_values(r, v, _):
    if not is_array(v) or not v.sharp or v.x.dtype.kind not in "biuf":
        return None
    dim = dim_of(r, v)
    others = [own for own in v.x.dims if own != dim]
    of_columns = f"{v}.isel({dim}={v}.fillna(0).argmax({dim!r}))"
    by_mask = f"{v}.isel({dim}={v}.count({others}) > 0)"
    return (r.choice([of_columns, by_mask]), KEEPS) if others else None


@step(2)
def map_groups(r, v, _):
    if not is_array(v) or "time" not in v.x.dims or v.x.time.dt.year.to_index().nunique() > 12:
        return None
    groups = r.choice(["groupby('time.season')", "groupby('time.year')"])
    func = r.choice(["g", "g.isel(time=0)", "g.isel(time=slice(2))", "g.max('time')"])
    return f"{v}.{groups}.map(lambda g: {func})", KEEPS
