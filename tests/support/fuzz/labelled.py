"""The steps in which labels and positions differ, or the type of the labels matters."""

from support.fuzz.combining import part_of
from support.fuzz.grammar import (
    ADDS,
    BLURS,
    DECIDES,
    KEEPS,
    arrays,
    dim_of,
    gone,
    is_array,
    literal,
    some_dims,
    step,
)
from support.fuzz.weighting import are_finite_numbers, between

BOX_ELEMENTS = 1 << 21
"""Above this the planner cuts the boxes of a map, or joins its inputs."""


def reordered(r, v, code, dims):
    """`code`, which has the labels of `v` along `dims`, with those in another order."""
    sizes = {dim: v.x.sizes[dim] for dim in dims}
    orders = (
        f"{dim!r}: np.roll(np.arange({n})[::-1], {r.randrange(n)})" for dim, n in sizes.items()
    )
    return f"{code}.isel({{{', '.join(orders)}}})"


@step(4)
def with_an_operand_in_another_order(r, v, _):
    dims = some_dims(r, v)
    other = reordered(r, v, literal(r, v, dims, "[1, 0, 0, 2, 0]"), dims)
    return r.choice(
        [
            (f"{v}.where({other} > 0, drop=True)", KEEPS),
            (f"{v}.where({other} > 0, drop=True)", KEEPS),
            (f"{v}.where({other} > 0)", KEEPS),
            (f"{v}.fillna({other})", KEEPS),
            (f"{v}.weighted({other} + 1).sum({dims})", ADDS),
            (f"{v}.assign_coords({gone(r, v)}={other})", KEEPS),
            (f"{v}.sortby({other})", KEEPS),
        ]
    )


@step(2)
def replace_a_variable(r, v, _):
    dataset, name = (f"{v}.to_dataset(name='u')", "u") if is_array(v) else (v, r.choice([*v.x]))
    dim = dim_of(r, v)
    new = r.choice([part_of(r, v, dim), reordered(r, v, v, [dim])])
    return f"{dataset}.assign({name}={new}{'' if is_array(v) else [name]})", KEEPS


@step(2)
def interpolate_at_computed_labels(r, v, _):
    if not are_finite_numbers(v) or v.half:
        return None
    dim, along = dim_of(r, v), gone(r, v)
    own = r.choice([f"({along!r}, {between(r, v, dim, 3)})", f"{between(r, v, dim, 1)}[0]"])
    at = f"xr.DataArray({between(r, v, dim, 3)}, {{{dim!r}: {own}}}, {along!r})"
    return f"{v}.interp({dim}={at})", BLURS


@step(2)
def pick_stations_one_by_one(r, v, _):
    dim, new = dim_of(r, v), gone(r, v)
    picks = [
        f"{v}.isel({dim}=xr.DataArray({r.randrange(v.x.sizes[dim])}, {{{new!r}: {name}}}))"
        for name in (5, 3)
    ]
    return r.choice([picks[0], f"M.concat([{', '.join(picks)}], {new!r})"]), KEEPS


@step(2)
def count_time_in_another_unit(r, v, _):
    if not are_finite_numbers(v):
        return None
    unit, per_day = r.choice([("s", 864e2), ("ms", 864e5), ("us", 864e8)])
    dated = f"{v}.astype(float).assign_coords(time={v}.indexes['time'].as_unit({unit!r}))"
    return f"({dated}.integrate('time') / {1024 * per_day})", BLURS


@step(2)
def give_time_another_resolution(r, v, _):
    """Later steps then meet operands, indexers and keys whose dates have the old one."""
    unit = r.choice(["s", "ms", "us", "ns"])
    return f"{v}.assign_coords(time={v}.indexes['time'].as_unit({unit!r}))", KEEPS


@step()
def take_an_end_of_each_region(r, v, _):
    raster = literal(r, v, r.sample([*v.x.dims], 2), "[3, 1, 1, 2, 3, 2, 1]")
    code = f"{v}.groupby({raster}.rename({gone(r, v)!r})).{r.choice(['first', 'last'])}()"
    return code if is_array(v) else None, KEEPS


@step()
def fill_booleans_with_a_number(r, v, _):
    dim, number = dim_of(r, v), r.choice([0, 1])
    moved = r.choice([f"shift({dim}=1, fill_value=", f"pad({dim}=2, constant_values="])
    return f"~({v} > 0).{moved}{number})", DECIDES


@step()
def sort_stacked_cells(r, v, _):
    new, dims = gone(r, v), r.sample([*v.x.dims], 2)
    return f"{v}.stack({new}={dims}).sortby({new!r}).ffill({new!r}).unstack()", KEEPS


@step()
def repeat_beyond_one_box(r, v, _):
    new, largest = gone(r, v), max(own.size for own in arrays(v.x).values())
    return f"{v}.expand_dims({new}={BOX_ELEMENTS // largest + 2}).max({new!r})", KEEPS
