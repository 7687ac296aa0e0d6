"""The synthetic source's formula in NumPy, bit for bit, for any cells of any grid.

It lets a run over terabytes be checked at a few cells without reading them:

    series = values(7, (11250, 22500), hours_of(2019, 2019), 4000, 17000)

Integers wrap, and every floating-point step is one float32 operation, in the engine's order.
"""

import numpy as np

f32, u32, u64 = np.float32, np.uint32, np.uint64

TURN = 2**32
SPELL_HOURS = 64
# Waves around the globe, waves from pole to pole, and drift in an hour.
SYSTEMS = [(5, 3, 27_000_001), (8, 4, 41_000_003)]


def hours_of(first_year, last_year):
    """Every hour of these years, counted from the start of 1970."""
    start, end = np.datetime64(f"{first_year}", "h"), np.datetime64(f"{last_year + 1}", "h")
    return np.arange(start, end).astype(np.int64)


def values(seed, grid, hours, lat_index, lon_index):
    """t2m as float32. `hours` are datetimes, or count from 1970; the last three broadcast."""
    hours = np.asarray(hours)
    if hours.dtype.kind == "M":
        hours = hours.astype("datetime64[h]")
    hour, row, column = (np.asarray(a).astype(np.int64) for a in (hours, lat_index, lon_index))
    with np.errstate(over="ignore"):
        southward = (TURN - 1) // max(grid[0] - 1, 1) * row
        eastward = (TURN - 1) // grid[1] * column

        north = -_signed(southward + TURN // 2)
        polar = north * north
        season = _wave(489_967 * hour - TURN * 5 // 16)
        warming = hour.astype(f32) * f32(2.5e-6)
        level = f32(299) - f32(48) * polar + f32(18) * north * season + warming

        sun = 178_956_971 * (hour % 24) - TURN * 3 // 8
        weather = (f32(5) - f32(4) * polar) * _wave(eastward + sun)
        for number, (zonal, meridional, drift) in enumerate(SYSTEMS, 1):
            key = _stream(seed, number)
            weight = _strength(key, hour) * _wave(meridional * southward + TURN // 4)
            weather = weather + weight * _wave(zonal * eastward + int(key) % TURN - drift * hour)

        noise = _noise(noise_keys(seed, hour, row), column)
        value = level + (weather + _signed(noise))
    return np.where(noise & u32(0xFFFF) < 655, f32("nan"), value)


def noise_keys(seed, hours, lat_index):
    """What decides a row's noise in each of `hours`, and which of its values are NaN."""
    hour, row = np.asarray(hours).astype(u64), np.asarray(lat_index).astype(u64)
    with np.errstate(over="ignore"):
        return _mix(_mix(_stream(seed, 0) + hour) + row)


def _stream(seed, number):
    return _mix(_mix(u64(seed)) + u64(number))


def _strength(key, hour):
    spell, within = np.divmod(hour, SPELL_HOURS)
    before, after = (_signed(_mix(key + (spell + step).astype(u64))) for step in (0, 1))
    return f32(7) * (before + within.astype(f32) / f32(SPELL_HOURS) * (after - before))


def _noise(key, column):
    bits = column.astype(u32) * u32(0x9E3779B9) + key.astype(u32)
    bits = (bits ^ (bits >> u32(16)) ^ (key >> u64(32)).astype(u32)) * u32(0x7FEB352D)
    return (bits ^ (bits >> u32(15))) * u32(0x846CA68B)


def _wave(angle):
    x = _signed(angle)
    return f32(4) * x * (f32(1) - np.abs(x))


def _signed(bits):
    """The low 32 bits as a number in -1..1."""
    return np.asarray(bits).astype(np.int32).astype(f32) * f32(2.0**-31)


def _mix(state):
    z = state + u64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> u64(30))) * u64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> u64(27))) * u64(0x94D049BB133111EB)
    return z ^ (z >> u64(31))
