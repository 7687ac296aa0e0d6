"""The ratio and speed of bit-packing on real and awkward fields, beside Blosc's LZ4.

cargo build --release -p gridshift-reduce --example bitpack && python -m bench.speed.bitpack
"""

import subprocess
import tempfile
import time
from pathlib import Path

import iris_sample_data
import numpy as np
import xarray as xr
from numcodecs import Blosc, blosc

from support import ROOT
from support.data import synthetic_reference


def in_tiles(field):
    """The values in the order of blocks: tile by tile."""
    rows, columns = (range(0, size, 75) for size in field.shape[-2:])
    return np.concatenate(
        [field[..., y : y + 75, x : x + 75].ravel() for y in rows for x in columns]
    )


def sample(file, name):
    path = Path(iris_sample_data.path, file)
    with xr.open_dataset(path, decode_times=False, mask_and_scale=False) as dataset:
        return dataset[name].values


def fields():
    draws = np.random.default_rng(1).random((20, 150, 150), dtype="float32")
    hours = synthetic_reference.hours_of(2019, 2019)[::2000]
    air = sample("A1B_north_america.nc", "air_temperature")
    fine = sample("hybrid_height.nc", "air_potential_temperature")
    return {
        "synthetic": synthetic_reference.values(
            7, (1900, 3800), *np.ix_(hours, range(300, 1500), range(300))
        ),
        "air": air,
        "air, fine grid": fine,
        "air, to 1/512 K": np.round(air * 512) / 512,
        "air, anomalies": air - air.mean(axis=0),
        "air, float64": air.astype("float64"),
        "air, packed int16": ((air - 280) * 600).astype("int16"),
        "sea, with land": sample("ostia_monthly.nc", "surface_temperature"),
        "ocean model": sample("NEMO/nemo_1m_20150101-20150201_grid-T.nc", "tos"),
        "satellite": sample("toa_brightness_stereographic.nc", "data"),
        "rain, scattered": np.maximum(draws - 0.95, 0),
        "random bits": np.random.default_rng(2).integers(1 << 32, size=draws.shape, dtype="uint32"),
    }


def with_blosc(values):
    codec, blosc.use_threads = Blosc("lz4", 1, Blosc.SHUFFLE, 64 << 10), False
    there, back = [], []
    for _ in range(20):
        began = time.perf_counter()
        packed = codec.encode(values)
        between = time.perf_counter()
        codec.decode(packed)
        there.append(between - began)
        back.append(time.perf_counter() - between)
    gb = values.nbytes / 1e9
    ratio = len(packed) / values.nbytes
    return f"Blosc: {ratio:.2f}, at {gb / min(there):.1f} and back at {gb / min(back):.1f} GB/s"


if __name__ == "__main__":
    for name, field in fields().items():
        values = in_tiles(field)
        print(name, with_blosc(values), sep="\n", flush=True)
        with tempfile.NamedTemporaryFile() as file:
            values.tofile(file.name)
            program = ROOT / "target/release/examples/bitpack"
            subprocess.run([program, values.dtype.name, file.name], check=True)
