"""Source archives, written by xarray and zarr-python as a user's would have been."""

import json
import warnings
from pathlib import Path

import numpy as np
import xarray as xr


def weather(steps=800, grid=(9, 14), start="2019-01-01", freq="D", **dates) -> xr.Dataset:
    """A `t2m` with 2% missing, on descending latitudes."""
    random = np.random.default_rng(7)
    values = 280 + 10 * random.standard_normal((steps, *grid), dtype="f4")
    values[random.random(values.shape, dtype="f4") < 0.02] = np.nan
    labels = {
        "time": xr.date_range(start, periods=steps, freq=freq, **dates),
        "lat": np.linspace(80, -80, grid[0]),
        "lon": np.linspace(0, 360, grid[1], endpoint=False),
    }
    t2m = xr.DataArray(values, labels, attrs={"units": "K", "long_name": "2 metre temperature"})
    return xr.Dataset({"t2m": t2m}, attrs={"institution": "Norrvik Climate Institute"})


def write(dataset: xr.Dataset, path: Path, chunks: dict, zarr_format=3, **encoding) -> Path:
    """Stores every chunk, those of only fill too. Dimensions not in `chunks` are whole."""
    encodings = {
        name: {"chunks": tuple(chunks.get(dim, size) for dim, size in array.sizes.items())}
        | encoding
        for name, array in dataset.data_vars.items()
        if array.ndim
    }
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Zarr warns of codecs and types outside its specification.
        dataset.to_zarr(
            path,
            encoding=encodings,
            zarr_format=zarr_format,
            consolidated=False,
            write_empty_chunks=True,
        )
    return path


def repeat(archive: Path, times: int) -> Path:
    """Lengthens a `t2m` that has one chunk file and no time labels, by linking to that file."""
    metadata = json.loads((archive / "t2m/zarr.json").read_text())
    metadata["shape"][0] *= times
    (archive / "t2m/zarr.json").write_text(json.dumps(metadata))
    for step in range(1, times):
        chunk_path(archive, step).parent.mkdir(parents=True)
        chunk_path(archive, step).hardlink_to(chunk_path(archive, 0))
    return archive


def synthetic(years: str, grid: str, seed=7) -> str:
    return f"synth://?years={years}&grid={grid}&seed={seed}"


def chunk_path(archive: Path, step: int) -> Path:
    """The file of a Zarr v3 `t2m` that is chunked in time alone."""
    return archive / f"t2m/c/{step}/0/0"
