"""The size and the speed of each codec on chunks of results: `python -m bench.speed.codecs`.

The libraries are those that the engine links. Each cell has the stored size as a share of the
chunk's, and the GB/s at which one core compresses and decompresses it.
"""

import timeit
from importlib.util import find_spec
from pathlib import Path

import iris_sample_data
import numcodecs
import numpy as np
import xarray as xr

from bench.common.fields import MIDDLE_K, STEP_K, levels

CODECS = {
    "zstd:1": numcodecs.Zstd(1),
    "blosc:lz4:5": numcodecs.Blosc("lz4", 5),
    "blosc:zstd:1": numcodecs.Blosc("zstd", 1),
    "blosc:zstd:3": numcodecs.Blosc("zstd", 3),
}


def sample(path: Path, name: str) -> np.ndarray:
    return xr.load_dataset(path, decode_times=False)[name].values


def chunks() -> dict[str, np.ndarray]:
    packed = np.stack([levels(0, (300, 600), hour) for hour in range(720)])
    kelvin = (packed * STEP_K + MIDDLE_K).astype("f4")
    iris = Path(iris_sample_data.path)
    cmip = Path(find_spec("esmvaltool_sample_data").origin).parent.rglob("ta_day_*.nc")
    return {
        "a map": kelvin[0],
        "time series": kelvin[:, 75:150, :75],
        "series of int16": packed[:, 75:150, :75],
        "Celsius": kelvin[0] - np.float32(273.15),
        "anomalies": kelvin[0] - kelvin.mean(0, "f8"),
        "a daily mean": kelvin[:24].mean(0, "f8"),
        "a p90": np.quantile(kelvin[:, 75:150, :75].astype("f8"), 0.9, 0),
        "counts": np.full((75, 75), 8760),
        "booleans": kelvin[:4] > 290,
        "mostly zeros": np.maximum(kelvin[0] - 297, 0),
        "CMIP6 ta": sample(max(cmip, key=lambda file: file.stat().st_size), "ta"),
        "A1B air temperature": sample(iris / "A1B_north_america.nc", "air_temperature"),
        "OSTIA with land": sample(iris / "ostia_monthly.nc", "surface_temperature"),
    }


def measure(codec, chunk: np.ndarray) -> str:
    stored, out = codec.encode(chunk), np.empty_like(chunk)
    steps = (lambda: codec.encode(chunk), lambda: codec.decode(stored, out))
    speeds = [chunk.nbytes / min(timeit.repeat(step, number=1, repeat=7)) / 1e9 for step in steps]
    assert out.tobytes() == chunk.tobytes()
    return f"{len(stored) / chunk.nbytes:.3f}, {speeds[0]:.2f}, {speeds[1]:.1f}"


if __name__ == "__main__":
    numcodecs.blosc.use_threads = False
    print("| |", " | ".join(CODECS), "|")
    for name, chunk in chunks().items():
        cells = (measure(codec, np.ascontiguousarray(chunk)) for codec in CODECS.values())
        print("|", name, "|", " | ".join(cells), "|")
