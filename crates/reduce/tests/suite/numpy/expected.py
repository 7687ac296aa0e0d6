"""Records NumPy's quantiles and xarray's decoding: python expected.py > expected.jsonl"""

import json
import warnings

import numpy as np
import xarray as xr

METHODS = [
    "inverted_cdf",
    "averaged_inverted_cdf",
    "closest_observation",
    "interpolated_inverted_cdf",
    "hazen",
    "weibull",
    "linear",
    "median_unbiased",
    "normal_unbiased",
    "lower",
    "higher",
    "midpoint",
    "nearest",
]
QS = [0.0, 0.01, 0.1, 0.25, 1 / 3, 0.35, 0.5, 0.55, 0.7, 0.75, 0.9, 0.95, 1.0]
ENCODINGS = [
    ("i2", {"scale_factor": 0.0123, "add_offset": 273.15, "_FillValue": -32767}),
    ("i2", {"scale_factor": np.float32(0.0123), "add_offset": np.float32(273.15)}),
    ("i2", {"scale_factor": -0.1, "_FillValue": 1, "missing_value": 100}),
    ("i2", {"_Unsigned": "true", "_FillValue": -1, "add_offset": 0.1}),
    ("u1", {"_Unsigned": "false"}),
    ("i4", {"scale_factor": 1e-7, "_FillValue": 0}),
    ("i8", {"_FillValue": -(2**63)}),
    ("f4", {"_FillValue": 0.0}),
    ("f4", {"scale_factor": np.float32(0.1), "missing_value": 100.0}),
    ("f8", {"scale_factor": 0.1, "add_offset": 1 / 3}),
]


def words(values):
    return " ".join(repr(float(value)) for value in values)


def bits(values, dtype):
    return np.array(values, dtype).view(f"u{np.dtype(dtype).itemsize}").tolist()


def name(dtype):
    return f"{np.dtype(dtype).kind.upper()}{8 * np.dtype(dtype).itemsize}"


def quantiles():
    rng = np.random.default_rng(7)
    samples = [rng.normal(size=n).round(3) for n in (1, 2, 3, 4, 5, 10, 11, 20, 101)]
    samples += [[np.nan], [np.inf], [-np.inf, 1, np.nan, 2, 2, np.inf], [-1e308, 1e308]]
    for sample in samples:
        yield {"sample": {"qs": QS, "values": words(sample)}}
        for method in METHODS:
            expected = np.nanquantile(np.array(sample, "f8"), QS, method=method)
            yield {"quantiles": {"method": method, "expected": words(expected)}}


def decodings():
    for dtype, attrs in ENCODINGS:
        stored = np.array([-(2**63), -32767, -1, 0, 1, 77, 100, 12345, 32767]).astype(dtype)
        decoded = xr.decode_cf(xr.Dataset({"v": ("x", stored, attrs)})).v.values
        masked = [attrs[key] for key in ("_FillValue", "missing_value") if key in attrs]
        encoding = {
            "dtype": name(dtype),
            "fill": 0,
            "missing": bits(masked, dtype),
            "scale": attrs.get("scale_factor"),
            "offset": attrs.get("add_offset"),
            "decoded": name(decoded.dtype),
            "unsigned": json.loads(attrs.get("_Unsigned", "null")),
            "extreme_type": "F64",
        }
        line = {"encoding": encoding, "stored": bits(stored, dtype), "expected": words(decoded)}
        yield {"decoded": line}


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    for line in (*quantiles(), *decodings()):
        print(json.dumps(line, default=float))
