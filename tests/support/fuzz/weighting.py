"""The steps that apply sparse weights."""

import numpy as np

from support.fuzz.grammar import (
    ADDS,
    BLURS,
    KEEPS,
    arrays,
    dim_of,
    gone,
    is_array,
    literal,
    some_dims,
    step,
)


def are_finite_numbers(v):
    """SciPy and NumPy make NaN of some infinities, and do not interpolate booleans."""
    return all(own.dtype.kind in "fiu" and not np.isinf(own).any() for own in arrays(v.x).values())


def between(r, v, dim, count):
    """Code for labels of `dim` that lie between its own or beyond them.

    None is one of its own, where xarray gives NaN beside a missing neighbour.
    """
    if v.x.sizes[dim] < 2:
        raise ValueError("nothing lies between the labels")
    if dim not in v.x.coords:
        raise ValueError("without labels, xarray makes a mess of the other coordinates")
    places = [r.randrange(-1, v.x.sizes[dim]) + r.choice([0.25, 0.75]) for _ in range(count)]
    return f"labels_at({v}, {dim!r}, {places})"


@step(3)
def interpolate(r, v, _):
    if not are_finite_numbers(v) or v.half:
        return None
    along, points = gone(r, v), r.randint(1, 5)
    forms = [
        lambda dim: between(r, v, dim, r.randint(1, 9)),
        lambda dim: between(r, v, dim, 1) + "[0]",
        lambda dim: f"xr.DataArray({between(r, v, dim, points)}, dims={along!r})",
    ]
    forms = r.choice([forms, forms[:1], forms[2:]])
    labels = ", ".join(f"{dim!r}: {r.choice(forms)(dim)}" for dim in some_dims(r, v))
    method, kind = r.choice([("linear", BLURS), ("linear", BLURS), ("nearest", KEEPS)])
    return f"{v}.interp({{{labels}}}, {method!r})", kind


@step()
def integrate(r, v, _):
    dim = dim_of(r, v)
    if not are_finite_numbers(v) or v.x[dim].dtype.kind == "u" or v.x[dim].dtype == "f4":
        return None  # NumPy takes differences in the type of the labels.
    return f"({v}.astype(float).integrate({dim!r}, 'D') / 1024)", BLURS


@step(3)
def regions(r, v, _):
    dims = [dim for dim in some_dims(r, v) if not hasattr(v.x.indexes.get(dim), "year")]
    if not (dims and is_array(v) and are_finite_numbers(v)):
        return None
    patterns = r.sample(["[1, 0]", "[0.5, 1, 0]", "[1]", "[0, 0, 0, 0.25]", "[0]"], r.randint(1, 3))
    masks = ", ".join(literal(r, v, dims, pattern) for pattern in patterns)
    weights = r.choice([None, literal(r, v, dims[:1])])
    kinds = {"sum": ADDS, "mean": BLURS, "var": BLURS, "min": KEEPS, "max": KEEPS}
    name, skipna = r.choice(list(kinds)), r.random() < 0.8
    if name in ("sum", "mean", "var") and r.random() < 0.4:  # As regionmask's users write it.
        weights = f"xr.concat([{masks}], {gone(r, v)!r}) * {weights or 3}"
        return f"{v}.weighted({weights}).{name}({dims})", kinds[name]
    return (
        f"regional({v}, xr.concat([{masks}], {gone(r, v)!r}), {weights}, {name!r}, {skipna})",
        kinds[name],
    )


@step(3)
def pairs(r, v, values):
    """A reduction of all pairs of elements along one dimension."""
    other = r.choice([v, v, r.choice(values)])
    if not (is_array(v) and is_array(other)) or v.half or other.half:
        return None
    dim, new = dim_of(r, other), f"o{v}"
    renamed = f"{other}.reset_coords(drop=True).rename({{{dim!r}: {new!r}}})"
    if v.x.size * other.x.sizes[dim] > 1e6 or not {*other.x.dims} <= {*v.x.dims}:
        return None
    over = [own for own in some_dims(r, v) if own != dim]
    name, kind = r.choice([("sum", ADDS), ("max", KEEPS), ("count", KEEPS), ("mean", BLURS)])
    if r.random() < 0.5:
        return f"dot({v} * 0.5, {renamed}, {over or None})", BLURS
    reduced = r.choice([[dim, new], [new], [*over, new], over or [dim]])
    return f"np.fmax({v} * 0.5, {renamed}).{name}({reduced})", kind
