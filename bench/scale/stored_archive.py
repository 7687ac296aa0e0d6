"""The zstd archive that some hosts of `separate_machines.py` serve, each from its own copy.

A wide gang reads more than one host can store. So only the first hours are written, and the later
ones repeat them, as hard links. Each hour is still fetched and decoded.
"""

import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import zarr

from support.data.synthetic_reference import hours_of


@dataclass
class Archive:
    years: range
    grid: tuple[int, int]
    seed: int
    distinct_hours: int

    def hours(self, year: int) -> np.ndarray:
        """The synthetic hours whose values the archive has in `year`."""
        first = hours_of(self.years[0], self.years[0])[0]
        return first + (hours_of(year, year) - first) % self.distinct_hours

    def write(self, binary: Path, source: str, folder: Path, scratch: Path) -> None:
        """Writes the synthetic `source`, with one map for each chunk."""
        request = (f"--isel=time=0:{self.distinct_hours}", "--chunks=time=1,lat=all,lon=all")
        command = (binary, "run", source, folder, *request, "--codec=zstd", f"--scratch={scratch}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(folder / "__gridshift")

        hours = hours_of(self.years[0], self.years[-1])
        chunks = folder / "t2m/c"
        for index in range(self.distinct_hours, len(hours)):
            (chunks / f"{index}/0").mkdir(parents=True)
            os.link(chunks / f"{index % self.distinct_hours}/0/0", chunks / f"{index}/0/0")
        group = zarr.open_group(folder, use_consolidated=False)
        group.attrs.put({})
        group["t2m"].resize((len(hours), *self.grid))
        group["time"].resize(hours.shape)
        group["time"][:] = hours
        zarr.consolidate_metadata(folder)
        # All copies must look like one version of the archive.
        for path in folder.rglob("*"):
            os.utime(path, (0, 1e9))
