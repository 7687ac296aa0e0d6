"""GRIB files as ecCodes writes them, and cfgrib's reading of them."""

from pathlib import Path

import numpy as np
import xarray as xr

T2M = {
    1: {"paramId": 167},
    2: {"typeOfLevel": "heightAboveGround", "level": 2, "paramId": 167},
}
"""The keys of the temperature at two metres, in each edition."""


def message(values: np.ndarray, edition=2, packing="grid_simple", bits=16, **keys) -> bytes:
    """One field on a global grid, unless `keys` say otherwise. They are set in their order."""
    import eccodes

    (rows, columns), has_gaps = values.shape, bool(np.isnan(values).any())
    sample = keys.pop("sample", "regular_ll_pl")
    grid = {"Nj": rows, "Ni": columns}
    grid |= {"latitudeOfFirstGridPointInDegrees": 80, "latitudeOfLastGridPointInDegrees": -80}
    grid |= {"longitudeOfFirstGridPointInDegrees": 0}
    grid |= {"longitudeOfLastGridPointInDegrees": 0.25 * (columns - 1)}
    grid |= {"iDirectionIncrementInDegrees": 0.25}
    grid |= {"jDirectionIncrementInDegrees": 160 / max(1, rows - 1)}
    handle = eccodes.codes_grib_new_from_samples(f"{sample}_grib{edition}")
    try:
        settings = (grid if sample == "regular_ll_pl" else {}) | {"bitmapPresent": int(has_gaps)}
        for key, value in (settings | {"missingValue": 1e20} | keys).items():
            eccodes.codes_set(handle, key, value)
        stored = np.nan_to_num(values.astype("f8"), nan=1e20).ravel()
        eccodes.codes_set(handle, "bitsPerValue", bits)
        eccodes.codes_set_values(handle, stored)
        if packing != "grid_simple":
            eccodes.codes_set(handle, "packingType", packing)
        return eccodes.codes_get_message(handle)
    finally:
        eccodes.codes_release(handle)


def dated(time) -> dict:
    text = np.datetime_as_string(np.datetime64(time, "m"))
    date, _, clock = text.partition("T")
    return {"dataDate": int(date.replace("-", "")), "dataTime": int(clock.replace(":", ""))}


def write_grib(t2m: xr.DataArray, path: Path, edition=2, **options) -> Path:
    """A message for each time step."""
    path.parent.mkdir(parents=True, exist_ok=True)
    steps = zip(t2m["time"].values, t2m.values, strict=True)
    keys = {"typeOfLevel": "surface", "level": 0} | T2M[edition] | options
    path.write_bytes(b"".join(message(field, edition, **keys, **dated(at)) for at, field in steps))
    return path


def open_grib(path: Path, **options) -> xr.Dataset:
    return xr.load_dataset(path, engine="cfgrib", indexpath="", **options)
