"""Golden-file tests: each request gives the bytes that it gave when it was recorded.

Other tests say whether an answer is right. These say that it has not changed by a bit, so that a
refactoring can be trusted. `recorded_results.tsv` has a hash of every chunk and metadata file.
Only `__gridshift/` is left out: its commit records name paths and file versions. So are the
source's path and the version in `history`.

When a result is meant to change, record those cases again (all, if none is named), and say why in
the commit message:

    PYTHONPATH=tests .venv/bin/python tests/results/test_recorded_results.py CASE...
"""

import hashlib
import math
import re
import shlex
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from numcodecs import Blosc, Zlib
from zarr.codecs import BloscCodec, GzipCodec

import gridshift
import support
from support import Cluster, tree_hashes
from support.data.archives import synthetic

TABLE = Path(__file__).with_name("recorded_results.tsv")
NODE_OPTIONS = "--memory --scratch --scratch-budget --threads --listen --advertise"

# The name of a source, and then the options of `gridshift run`.
COMMANDS = {
    "main_job": "synthetic --var t2m --sel time=2019..2020 --chunks time=year,lat=4,lon=5 "
    "--by year --reduce quantile:0.9",
    "median": "daily --var t2m --by year --reduce median",
    "mean": "daily --var t2m --by year --reduce mean",
    "sum": "daily --var t2m --reduce sum --min-count 790",
    "count": "daily --var t2m --by year --reduce count",
    "min": "daily --var t2m --reduce min --chunks lat=4",
    "max": "daily --var t2m --sel time=2019-01..2019-03 --by month --reduce max",
    "var": "daily --var t2m --by year --reduce var --ddof 1",
    "std": "daily --var t2m --sel time=2020-02..2020-03 --by month --reduce std --min-count all",
    "moments_together": "daily --var t2m --reduce mean --reduce std --reduce min --reduce count",
    "quantiles_with_a_mean": "daily --var t2m --by year --reduce quantile:0.1,0.5,0.9 "
    "--reduce mean --reduce median",
    "method_hazen": "daily --var t2m --reduce quantile:0.25 --method hazen",
    "method_lower": "daily --var t2m --reduce quantile:0,1,0.33 --method lower",
    "method_median_unbiased": "daily --var t2m --reduce quantile:0.99 --method median_unbiased",
    "method_of_a_median": "daily --var t2m --reduce median --method hazen",
    "all_variables": "daily --by time=year --reduce mean",
    "by_day": "synthetic --sel time=2020-02-28T13..2020-03-01T05 --by day --reduce max",
    "calendar_360_day": "days_360 --sel time=2019-02..2019-04 --by month --reduce mean",
    "calendar_noleap": "noleap --by year --reduce quantile:0.75",
    "select_a_box": "daily --var t2m --sel lat=50..-20 --sel lon=40..200 --reduce mean",
    "select_by_index": "daily --var t2m --isel time=-300:-7 --isel lon=3 --reduce median",
    "select_both_ways": "daily --var t2m --sel time=2019-06.. --isel time=5:70 "
    "--sel lon=nearest:100 --reduce sum",
    "over_space": "daily --var t2m --isel time=0:90 --over lat,lon --reduce mean --reduce max",
    "over_one_axis": "daily --var t2m --isel time=0:40 --over lon --reduce quantile:0.5",
    "over_time_and_space": "daily --var t2m --over time,lat,lon --by year --reduce quantile:0.9",
    "packed": "daily --var rain --by year --reduce quantile:0.9 --reduce sum",
    "packed_rechunk": "daily --var rain --chunks time=all,lat=5,lon=7",
    "wide_integers": "integers --reduce min --reduce max --reduce mean",
    "four_dimensions": "levels --sel level=850..500 --by year --reduce quantile:0.9",
    "over_levels": "levels --isel time=0:60 --over level --reduce var",
    "sharded_source": "sharded --by year --reduce quantile:0.05",
    "gzip_source": "gzipped --sel time=2020 --reduce std",
    "zarr_2_source": "zarr_2 --by year --reduce median",
    "absent_chunks": "holed --absent-chunks fill --by year --reduce mean",
    "rechunk": "daily --var t2m --chunks time=400,lat=5,lon=all",
    "rechunk_unchanged": "levels --isel time=0:100",
    "rechunk_into_groups": "daily --chunks time=year,lat=5",
    "rechunk_rectilinear": "daily --var t2m --chunks time=year,lon=7 --layout rectilinear",
    "rechunk_synthetic": "synthetic --sel time=2020 --chunks time=year,lat=4,lon=5",
    "codec_none": "daily --var t2m --chunks time=all --codec none",
    "codec_gzip": "daily --var t2m --reduce mean --codec gzip:3",
    "codec_blosc": "daily --var t2m --chunks time=all,lat=5 --codec blosc:zstd:4",
    "codec_zstd_rechunk": "daily --var t2m --chunks time=400,lat=5,lon=all --codec zstd",
    "codec_zstd": "daily --var t2m --reduce quantile:0.9 --codec zstd:9",
}

# The name of a source, what Python makes of it, and the options of `to_zarr`.
EXPRESSIONS = {
    "python_main_job": (
        "synthetic",
        lambda ds: (
            ds.t2m.sel(time=slice("2019", "2020"))
            .chunk(time="year", lat=4, lon=5)
            .resample(time="YS")
            .quantile(0.9)
        ),
        {},
    ),
    "python_dataset": ("daily", lambda ds: ds.groupby("time.year").std(ddof=1), {}),
    "python_selections": (
        "levels",
        lambda ds: ds.t.sel(level=850).sel(lat=10.0, method="nearest").isel(lon=-1).mean("time"),
        {},
    ),
    "python_several": (
        "daily",
        lambda ds: ds.t2m.isel(time=slice(9, 99)).agg(["max", "quantile:0.2,0.8"], method="hazen"),
        {"codec": "gzip"},
    ),
    "python_rechunk": (
        "noleap",
        lambda ds: ds.sel(time=slice(None, "2020-03")).chunk(time="year", lat=-1),
        {"layout": "rectilinear"},
    ),
}


def noise(*shape: int) -> np.ndarray:
    """Integers below 2**16, by the SplitMix64 hash. NumPy's generators may change by version."""
    state = np.arange(1, math.prod(shape) + 1, dtype="u8") * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        state = (state ^ (state >> np.uint64(shift))) * np.uint64(factor)
    return (state >> np.uint64(48)).astype("i8").reshape(shape)


def daily(calendar="standard") -> xr.Dataset:
    """800 days of `t2m`, 2% missing. The time axis is written by hand, and not by xarray."""
    draws = noise(800, 9, 14)
    t2m = np.where(draws % 50 == 0, np.nan, 250 + draws / 1000).astype("f4")
    labels = {
        "time": ("time", np.arange(800), {"units": "days since 2019-01-01", "calendar": calendar}),
        "lat": ("lat", np.arange(80.0, -81, -20), {"units": "degrees_north"}),
        "lon": np.arange(14) * 25.0,
    }
    return xr.Dataset({"t2m": (tuple(labels), t2m, {"units": "K"})}, labels, {"history": "made up"})


def write_sources(folder: Path) -> dict[str, str]:
    """Writes the archives, and returns where each is."""
    plain, dims = daily(), ("time", "lat", "lon")
    packing = {"scale_factor": 0.01, "add_offset": 100.0, "_FillValue": -3}
    rain = (dims, (noise(800, 9, 14) % 900 - 3).astype("i2"), packing)
    level = (("time", "level", "lat", "lon"), noise(800, 4, 9, 14) / 7)
    integers = plain.drop_vars("t2m").assign(n=(dims, noise(800, 9, 14) + 2**60))
    levels = plain.drop_vars("t2m").assign(t=level).assign_coords(level=[1000, 850, 500, 200])
    archives = {
        "daily": (plain.assign(rain=rain), {"chunks": (50, 9, 14)}),
        "days_360": (daily("360_day"), {"chunks": (45, 5, 14)}),
        "noleap": (daily("noleap"), {"chunks": (100, 9, 8), "compressors": None}),
        "integers": (integers, {"chunks": (200, 9, 14)}),
        "levels": (levels, {"chunks": (60, 3, 9, 14), "compressors": BloscCodec()}),
        "sharded": (plain, {"chunks": (25, 3, 14), "shards": (200, 9, 14)}),
        "gzipped": (plain, {"chunks": (73, 9, 14), "compressors": GzipCodec()}),
        "zarr_2": (plain, {"chunks": (99, 9, 14), "compressors": Blosc(), "filters": [Zlib()]}),
        "holed": (plain, {"chunks": (100, 9, 14)}),
    }
    for name, (dataset, encoding) in archives.items():
        with warnings.catch_warnings(action="ignore"):
            dataset.to_zarr(
                folder / name,
                encoding=dict.fromkeys(dataset.data_vars, encoding),
                zarr_format=2 if name == "zarr_2" else 3,
                consolidated=False,
            )
    (folder / "holed/t2m/c/2/0/0").unlink()
    paths = {name: str(folder / name) for name in archives}
    return paths | {"synthetic": synthetic("2018..2021", "8x10")}


def run(case: str, sources: dict[str, str], cluster: Cluster, dest: Path) -> dict[str, str]:
    """Runs a case, and returns a hash of each file of its result."""
    if case in COMMANDS:
        source, *request = shlex.split(COMMANDS[case])
        cluster.run(sources[source], dest, *request)
    else:
        source, build, options = EXPRESSIONS[case]
        computation = build(gridshift.source(sources[source]))
        job = computation.submit(dest, cluster=cluster.location, **options)
        cluster.wait(job.id)
    hashes = tree_hashes(dest, lambda key: key.parts[0] != "__gridshift")
    for key in (key for key in hashes if key.endswith("zarr.json")):
        text = re.sub(r"# Gridshift [\w.-]+", "", (dest / key).read_text())
        hashes[key] = hashlib.sha256(text.replace(sources[source], "").encode()).hexdigest()
    return {key: digest[:16] for key, digest in sorted(hashes.items())}


def recorded() -> dict[str, dict[str, str]]:
    table: dict[str, dict[str, str]] = {}
    for line in TABLE.read_text().splitlines():
        case, key, digest = line.split("\t")
        table.setdefault(case, {})[key] = digest
    return table


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    return write_sources(tmp_path_factory.mktemp("recorded"))


@pytest.mark.parametrize("case", [*COMMANDS, *EXPRESSIONS])
def test_a_result_has_its_recorded_bytes(case, sources, cluster, tmp_path):
    assert run(case, sources, cluster, tmp_path / "result.zarr") == recorded()[case]


def test_python_and_the_command_line_give_the_same_bytes():
    assert recorded()["python_main_job"] == recorded()["main_job"]


def test_the_names_that_scripts_rely_on_still_work(cluster, tmp_path):
    source, dest = tmp_path / "era.zarr", tmp_path / "p90.zarr"
    support.gridshift("synth", source, "--years", "2019..2019", "--grid", "2x3", "--seed", "7")
    request = ["--var", "t2m", "--sel", "time=2019-01", "--reduce", "quantile:0.9"]
    cost = {"sub_shuffles", "input_chunks", "bytes_read"}
    assert cost <= support.gridshift("plan", source, *request).keys()

    report = cluster.run(source, dest, *request)
    work = {"wall_s", "sub_shuffles_reused", "bytes_sent", "bytes_spilled"}
    assert cost | work | {"elements", "valid_elements"} <= report.keys()
    assert report["state"] == "committed"
    support.gridshift("verify", dest)

    status = cluster.status()
    assert {"coordinator", "nodes", "jobs"} <= status.keys()
    assert all({"id", "host", "pid"} <= node.keys() for node in status["nodes"])


@pytest.mark.parametrize(
    ("command", "options"),
    [
        ("run", f"--cluster --nodes --detach --json {NODE_OPTIONS}"),
        ("up", f"--nodes --on {NODE_OPTIONS}"),
        ("node", NODE_OPTIONS),
        *((command, "--json") for command in ("down", "status", "wait", "cancel")),
    ],
)
def test_the_options_that_scripts_rely_on_still_exist(command, options):
    usage = subprocess.run([support.BINARY, command, "--help"], capture_output=True, check=True)
    assert set(options.split()) <= set(re.findall(r"--[a-z-]+", usage.stdout.decode()))


def record(cases: list[str]) -> None:
    table = recorded()
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home)) as cluster:
        cluster.add(2)
        sources = write_sources(Path(home, "sources"))
        for case in cases or [*COMMANDS, *EXPRESSIONS]:
            table[case] = run(case, sources, cluster, Path(home, case))
    rows = [(case, *row) for case in [*COMMANDS, *EXPRESSIONS] for row in table[case].items()]
    TABLE.write_text("".join("\t".join(row) + "\n" for row in rows))


if __name__ == "__main__":
    record(sys.argv[1:])
