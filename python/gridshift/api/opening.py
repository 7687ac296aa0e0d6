"""The keywords of xarray's `open_dataset` and `open_zarr`. None is silently ignored."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import xarray as xr

from gridshift.api.dataset import Dataset
from gridshift.api.label_notes import cftime_note
from gridshift.errors import RequestRefused, UnsupportedArgument

_OF_READING = {
    *("chunks", "cache", "lock", "inline_array", "chunked_array_type", "from_array_kwargs"),
    *("consolidated", "overwrite_encoded_chunks", "zarr_format", "zarr_version", "indexpath"),
}
"""These tell xarray how to read, and change no value."""
_ACCEPTED: dict[str, tuple[Any, ...]] = {
    **dict.fromkeys(["decode_cf", "mask_and_scale", "concat_characters"], (None, True)),
    **dict.fromkeys(["decode_times", "create_default_indexes"], (None, True)),
    **dict.fromkeys(["decode_timedelta", "use_zarr_fill_value_as_mask"], (None,)),
    "decode_coords": (None, True, "coordinates", "all"),
    "engine": (None, "netcdf4", "h5netcdf", "scipy", "zarr", "cfgrib", "kerchunk", "gridshift"),
    "mode": ("r",),
    "use_cftime": (None, True, False),
}
"""The values of the keywords that say how to decode."""


def checked(keywords: Mapping[str, Any]) -> dict[str, Any]:
    """The `keywords` that `as_opened` must honour. Refuses those that cannot be."""
    given = dict(keywords)
    given |= given.pop("backend_kwargs", None) or {}
    honoured = {"drop_variables": given.pop("drop_variables", None)}
    if isinstance(coder := given.get("decode_times"), xr.coders.CFDatetimeCoder):
        given |= {"decode_times": True, "use_cftime": coder.use_cftime}
        honoured["time_unit"] = coder.time_unit
    for name, value in given.items():
        if name not in _OF_READING and name not in _ACCEPTED:
            raise UnsupportedArgument(f"a source has no option {name!r}")
        if name in _ACCEPTED and value not in _ACCEPTED[name]:
            raise RequestRefused(
                f"a source cannot be opened with {name}={value!r}\n"
                "  Leave it out, or open the data with xarray and pass that to gridshift.source."
            )
    return honoured | {"use_cftime": given.get("use_cftime")}


def as_opened(
    dataset: Dataset,
    drop_variables: Any = None,
    use_cftime: bool | None = None,
    time_unit: str | None = None,
) -> Dataset:
    """`dataset`, as these keywords of xarray ask."""
    if drop_variables is not None:
        dataset = dataset.drop_vars(drop_variables, errors="ignore")
    if use_cftime is None and time_unit is None:
        return dataset
    notes = {}
    for name, labels in dataset._template().coords.variables.items():
        if labels.dtype.kind == "M" and use_cftime:
            notes[name] = cftime_note(labels.encoding.get("calendar", "standard"))
        elif labels.dtype.kind == "M" and time_unit:
            notes[name] = f"datetime64[{time_unit}]"
        elif use_cftime is False and hasattr(labels.values.flat[0], "calendar"):
            raise RequestRefused(f"the dates of {name} need cftime\n  Leave out use_cftime=False.")
    if use_cftime and (dates := [name for name, own in dataset.items() if own.dtype.kind == "M"]):
        raise RequestRefused(
            f"use_cftime=True applies only to coordinates, and {dates[0]} holds dates\n"
            "  Leave that out with drop_variables."
        )
    return dataset._noting(notes) if notes else dataset
