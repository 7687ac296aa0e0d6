"""Random archives, with gaps, repeated labels, all kinds of types, and random chunks."""

import numpy as np
import xarray as xr

from support.fuzz.bounded import with_bounds

SIZES = {
    "small": {"time": [1, 2, 9, 40, 90, 150, 260], "lat": [1, 2, 3, 5], "lon": [1, 3, 4, 19]},
    "long": {"time": [800, 1500, 3000], "lat": [1, 2], "lon": [1, 3]},
    "wide": {"time": [5, 30], "lat": [80, 101], "lon": [76, 160]},
    # Maps beside time series of this size are joined at the owners.
    "large": {"time": [500, 740], "lat": [60], "lon": [80]},
}
CALENDARS = ["standard"] * 5 + ["noleap", "360_day", "all_leap", "julian"]
STARTS = ["1999-12-30T22", "2000-02-27", "2003-11-30", "1964-07-01T12", "1969-12-25", "2001-01-01"]
EXTREME_STARTS = [
    "0001-01-01",
    "0850-12-20",
    "1582-09-25",
    "1678-01-02",
    "2261-12-20",
    "2299-02-27",
]
"""Models begin at the first two. The others are near the reform of 1582 or a limit of pandas."""


def draw_labels(r, n, kind):
    """Ascending, descending, unsorted or repeated labels."""
    values = {
        "f4": lambda: (np.arange(n) * 0.1 - 0.2).round(1).astype("f4"),
        "f8": lambda: np.arange(n) * 7.5 - 15,
        "uneven": lambda: np.cumsum([r.choice([0.5, 1, 4]) for _ in range(n)]),
        "int": lambda: np.arange(n, dtype=r.choice(["i4", "i8", "u2"])) * 50 + 50,
        "text": lambda: np.array([f"m{at}" for at in range(n)]),
    }[kind]()
    order = r.choice(["up"] * 5 + ["down"] * 3 + ["any", "repeat"])
    positions = {
        "up": list(range(n)),
        "down": list(range(n))[::-1],
        "any": r.sample(range(n), n),
        "repeat": sorted(r.choices(range(n), k=n)),
    }[order]
    return values[positions]


def draw_times(r, steps):
    hours = r.choice([1, 6, 6, 24, 24, 24] + [120, 700] * (steps < 300))
    calendar, start = r.choice(CALENDARS), r.choice(STARTS * 4 + EXTREME_STARTS)
    times = xr.date_range(start, periods=steps, freq=f"{hours}h", calendar=calendar)
    if steps > 20 and r.random() < 0.4:
        first = r.randrange(1, steps // 2)
        times = times[:first].append(times[first + r.randrange(1, min(steps // 2, 70)) :])
    if steps > 20 and r.random() < 0.1:
        times = times[sorted(r.choices(range(len(times)), k=len(times)))]
    return times


def draw_variable(r, dims, sizes, kind):
    """A variable, and whether its values are small multiples of a quarter."""
    g, shape = np.random.default_rng(r.getrandbits(32)), [sizes[dim] for dim in dims]
    spread = r.choice([3, 40])
    whole, encoding = g.integers(-spread, spread + 1, shape), {}
    if kind == "bool":
        return xr.Variable(dims, whole > 0), True
    if kind[0] in "iu":
        return xr.Variable(dims, (abs(whole) if kind[0] == "u" else whole).astype(kind)), True
    values = {"tenths": whole / 10, "kelvin": whole / 10 + 273.15}.get(kind, whole / 4)
    values = values.astype("f8" if kind in ("f8", "packed") else "f4")
    values[g.random(shape) < r.choice([0, 0.05, 0.3, 0.8])] = np.nan
    if r.random() < 0.3:
        values[tuple(r.randrange(n) if r.random() < 0.5 else slice(None) for n in shape)] = np.nan
    if kind == "packed":
        encoding = {"dtype": "i2", "scale_factor": 0.25, "add_offset": 2.0, "_FillValue": -32767}
    elif kind == "masked":
        values, encoding = np.floor(values), {"dtype": "i2", "_FillValue": -999}
    elif r.random() < 0.15:
        for special in (np.inf, -np.inf, -0.0):
            values[g.random(shape) < 0.01] = special
    return xr.Variable(dims, values, {"units": "K"}, encoding), kind not in ("tenths", "kelvin")


def draw_archives(r, size):
    """The Datasets `A`, `B` and `S`, which has no time, and the names of the dyadic variables."""
    coords = {
        "time": draw_times(r, r.choice(SIZES[size]["time"])),
        "lat": draw_labels(r, r.choice(SIZES[size]["lat"]), r.choice(["f4", "f8", "uneven"])),
        "lon": draw_labels(r, r.choice(SIZES[size]["lon"]), r.choice(["f8", "int"])),
        "lev": draw_labels(
            r, 1 if size == "large" else r.choice([1, 2, 3]), r.choice(["int", "text"])
        ),
    }
    sizes = {dim: len(labels) for dim, labels in coords.items()}
    if r.random() < 0.1:
        del coords["lon"]
    kinds = [
        "f4",
        "f4",
        "f8",
        "f8",
        "f8",
        "tenths",
        "kelvin",
        "packed",
        "masked",
        "i2",
        "i4",
        "i8",
        "u1",
        "u8",
        "bool",
    ]
    shapes = ["time lat lon"] * 4 + ["time lev lat lon", "time lat", "time", "lat lon"]
    archives, dyadic = {}, set()
    for store, names in {"A": "abc", "B": "de", "S": "s"}.items():
        variables = {}
        for name in names:
            dims = {"a": "time lat lon", "s": "lat lon"}.get(name, r.choice(shapes)).split()
            if r.random() < 0.3:
                r.shuffle(dims)
            variables[name], is_dyadic = draw_variable(r, dims, sizes, r.choice(kinds))
            dyadic |= {name} if is_dyadic else set()
        used = {dim for variable in variables.values() for dim in variable.dims}
        archives[store] = xr.Dataset(variables, {d: v for d, v in coords.items() if d in used})
    if "time" in archives["B"].dims and r.random() < 0.2:
        longer = draw_times(r, 2 * sizes["time"] + 70)
        archives["B"] = archives["B"].assign_coords(time=longer[: sizes["time"]])
    for name in archives:
        if r.random() < 0.3:
            archives[name] = archives[name].assign_coords(height=r.choice([2.0, 2.0, 10.0]))
    if r.random() < 0.5:
        cells = np.arange(sizes["lat"] * sizes["lon"]).reshape(sizes["lat"], -1) * 1.5
        others = {"area": (("lat", "lon"), cells), "run": ("time", np.arange(sizes["time"]) // 3)}
        archives["A"] = archives["A"].assign_coords(others)
    if r.random() < 0.5:
        archives = {name: with_bounds(archive) for name, archive in archives.items()}
    return archives, dyadic


def store(r, archives, folder):
    """Writes the archives in random chunks, and returns their paths."""
    for name, archive in archives.items():
        archive = archive.copy()
        for variable in archive.data_vars.values():
            chunks = {"time": r.choice([4, 7, 24, 31, 1000]), "lon": r.choice([2, 16, 100])}
            if r.random() < 0.15 and archive.sizes.get("time", 0) < 100:
                chunks = {"time": 1, "lat": 9, "lon": 100}
            if archive.sizes.get("lat", 0) > 9:
                maps, series = (
                    {"time": 6, "lat": 200, "lon": 200},
                    {"time": 999, "lat": 9, "lon": 32},
                )
                chunks = r.choice([maps, series, {"time": 100, "lat": 25, "lon": 50}])
            elif archive.sizes.get("time", 0) > 300:
                # A chunk is decoded whole, also beyond the array, and must fit a small node.
                chunks |= {"time": r.choice([24, 31, 100, 365, 3100]), "lon": min(chunks["lon"], 4)}
            own = tuple(chunks.get(dim, r.choice([1, 2, 9, 9])) for dim in variable.dims)
            variable.encoding = variable.encoding | {"chunks": own}
        archive.to_zarr(folder / name, write_empty_chunks=True, consolidated=False)
    return {name: str(folder / name) for name in archives}


def store_as_netcdf(r, archives, folder):
    """Files of unequal lengths, so that the chunks along time are irregular."""
    for name, archive in archives.items():
        (folder / name).mkdir(parents=True)
        steps = archive.sizes.get("time", 1)
        ends = sorted({0, steps, *(r.randrange(steps) for _ in range(5))})
        for number, span in enumerate(map(slice, ends, ends[1:])):
            part = archive.isel(time=span, missing_dims="ignore")
            timeless = [own for own in part if not {"time", "bnds"} & {*part[own].dims}]
            part.drop_vars(timeless if number else []).to_netcdf(folder / name / f"{number}.nc")
    return {name: str(folder / name) for name in archives}
