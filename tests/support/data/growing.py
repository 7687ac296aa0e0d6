"""An archive that grows and is corrected, and comparing its updated results with fresh ones."""

import warnings
from pathlib import Path

import xarray as xr
import zarr

from support.data.archives import write


class GrowingArchive:
    """The first `steps` of `data`, as a Zarr store with chunks of `steps_a_chunk`."""

    def __init__(self, data: xr.Dataset, path: Path, steps: int, steps_a_chunk: int):
        self._data, self.steps = data, steps
        self.path = write(data.isel(time=slice(steps)), path, {"time": steps_a_chunk})

    def append(self, steps: int):
        later = self._data.isel(time=slice(self.steps, self.steps + steps))
        with warnings.catch_warnings(action="ignore"):
            later.to_zarr(self.path, append_dim="time", consolidated=False)
        self.steps += later.sizes["time"]

    def correct(self, start: int, stop: int, by: float = 1.5):
        zarr.open_array(self.path / "t2m")[start:stop] += by


def visible(result: Path) -> dict[str, bytes]:
    """The files of a result, without its bookkeeping."""
    paths = (path for path in result.rglob("*") if path.is_file())
    named = {str(path.relative_to(result)): path for path in paths}
    return {key: path.read_bytes() for key, path in named.items() if "__gridshift" not in key}
