"""GRIB as the forecast centres write it: their grids, their names, and series of forecasts."""

import os
import random
from pathlib import Path

import eccodes
import numpy as np
import pytest
import xarray as xr
from numcodecs import Zstd

import gridshift as python_api
from support import gridshift
from support.data.grib import dated, message, open_grib
from support.data.oracle import open_zarr

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

EXAMPLES = int(os.environ.get("GRIDSHIFT_EXAMPLES", 150))
RULES = Path(__file__).parents[2] / "crates/formats/eccodes/rules.txt.zst"
RANDOM = np.random.default_rng(0)


def healpix(side: int, order: str) -> tuple[int, dict]:
    keys = {"gridType": "healpix", "Nside": side, "orderingConvention": order}
    return 12 * side**2, {"sample": "regular_gg_pl", **keys, "numberOfDataPoints": 12 * side**2}


GRIDS = {
    "reduced_gg in edition 1": (6114, {"edition": 1, "sample": "reduced_gg_pl_32"}),
    "reduced_gg": (13280, {"sample": "reduced_gg_pl_48"}),
    "model levels in edition 1": (6114, {"edition": 1, "sample": "reduced_gg_ml"}),
    "reduced_ll": (313362, {"edition": 1, "sample": "reduced_ll_sfc"}),
    "rings": healpix(3, "ring"),
    "nested": healpix(8, "nested"),
    "base pixels": healpix(1, "nested"),
}


@pytest.mark.parametrize("grid", GRIDS)
def test_grids_of_one_dimension(tmp_path, cluster, grid):
    points, keys = GRIDS[grid]
    keys |= {"longitudeOfFirstGridPointInDegrees": 45} if "Nside" in keys else {}
    fields = [message(RANDOM.random((1, points)), **keys, dataTime=at) for at in (0, 600)]
    (path := tmp_path / "in.grib").write_bytes(b"".join(fields))
    found = python_api.source(path).compute(cluster=cluster.location)
    xr.testing.assert_allclose(found, open_grib(path), rtol=0, atol=1e-9)


def test_a_region_of_a_reduced_grid_is_refused(tmp_path):
    handle = eccodes.codes_grib_new_from_samples("reduced_gg_pl_32_grib2")
    eccodes.codes_set(handle, "longitudeOfLastGridPointInDegrees", 180)
    (path := tmp_path / "in.grib").write_bytes(eccodes.codes_get_message(handle))
    assert "only some longitudes" in gridshift("describe", path)["left_out"]["t"]


NUMBERS = {
    2: ["table2Version", "indicatorOfParameter"],
    3: ["discipline", "parameterCategory", "parameterNumber"],
}
DATASETS = {"tigge": 4, "s2s": 6, "uerra": 10, "destine": 12}


def message_near(rule: str, draw: random.Random) -> bytes:
    """A field that meets `rule`, or all but one of its conditions."""
    numbers, _, table, conditions, _ = rule.split("|", 4)
    numbers = [*map(int, numbers.split("."))]
    keys = {"centre": draw.choice(["ecmf", "ecmf", "kwbc", "edzw"])}
    wanted = dict(pair.split("=") for pair in conditions.split() if draw.random() < 0.9)
    if len(numbers) == 3:
        keys["tablesVersion"] = draw.choice([4, 30, 34])
        keys["productionStatusOfProcessedData"] = DATASETS.get(table, 0)
        keys["productDefinitionTemplateNumber"] = 8 * ("typeOfStatisticalProcessing" in wanted)
    if len(table) == 4 and table != "era6":
        keys["centre"] = table
    keys |= {key: int(value) for key, value in wanted.items() if value.lstrip("-").isdigit()}
    keys |= zip(NUMBERS[len(numbers)], numbers, strict=True)
    return message(np.ones((9, 4)), len(numbers) - 1, deleteLocalDefinition=1, **keys)


def test_parameters_have_the_names_and_the_units_of_eccodes(tmp_path):
    rules = [
        rule for rule in Zstd().decode(RULES.read_bytes()).decode().splitlines() if rule[0] != "|"
    ]
    draw, path, compared = random.Random(0), tmp_path / "in.grib", 0
    for rule in ["0.1.8||kwbc|typeOfStatisticalProcessing=1|", *draw.sample(rules, EXAMPLES)]:
        try:
            path.write_bytes(message_near(rule, draw))
        except eccodes.GribInternalError:  # The rule is about a template that is not read.
            continue
        handle = eccodes.codes_new_from_message(path.read_bytes())
        expected = [eccodes.codes_get(handle, key) for key in ("cfVarName", "units")]
        described = gridshift("describe", path, "--no-dates")
        if not described["variables"]:
            (reason,) = described["left_out"].values()
            process = eccodes.codes_get_long(handle, "typeOfStatisticalProcessing")
            assert f"statistical process {process} is not supported" in reason, rule
            assert process > 3, "means, sums and extremes are read"
        for name, variable in described["variables"].items():
            found = (
                ["unknown"] * 2 if name.startswith("param_") else [name, variable["units"] or ""]
            )
            assert found == [expected[0].replace("/", "_"), expected[1]], rule
            compared += 1
    assert compared > 0.85 * EXAMPLES


def era5_rain(path: Path, hours) -> Path:
    """Hourly sums from the forecasts of 06 and 18 UTC, for these `hours` of 2020."""
    with path.open("wb") as file:
        for hour in hours:
            step = (hour - 7) % 12 + 1
            start = dated(np.datetime64("2020-01-01T00") + hour - step)
            keys = {"paramId": 228, "stepType": "accum", "stepRange": f"{step - 1}-{step}"}
            file.write(
                message(RANDOM.random((9, 4)), 1, level=0, typeOfLevel="surface", **start, **keys)
            )
    return path


def test_accumulations_are_grouped_by_their_valid_time(tmp_path, cluster):
    path = era5_rain(tmp_path / "in.grib", range(48))
    both = python_api.source(path)["tp"], open_grib(path)["tp"].astype("f8")
    for key in (both[0]["valid_time"].dt.floor("D").rename("day"), "valid_time.hour"):
        found, expected = (tp.groupby(key).sum() for tp in both)
        xr.testing.assert_allclose(found.compute(cluster=cluster.location), expected)

    cluster.run(path, tmp_path / "out", "--by=valid_time=D:closed=right", "--reduce=sum")
    hourly = open_grib(path, time_dims=["valid_time"])["tp"].astype("f8")
    expected = hourly.resample(valid_time="D", closed="right").sum()
    xr.testing.assert_allclose(open_zarr(tmp_path / "out")["tp"], expected)


def test_an_hour_that_is_lost_within_the_period_fails_the_job(tmp_path, cluster):
    path = era5_rain(tmp_path / "in.grib", [*range(20), *range(21, 48)])
    for number, request in enumerate(["--over=step", "--by=valid_time=day"]):
        outcome = cluster.run(path, tmp_path / f"{number}", request, "--reduce=sum", status=1)
        assert "is missing" in outcome["error"]


def test_forecasts_that_overlap_have_no_axis_of_valid_times(tmp_path, cluster):
    cells = [(0, 0), (0, 12), (1200, 0)]
    fields = [message(np.ones((2, 2)), dataTime=start, step=step) for start, step in cells]
    (path := tmp_path / "in.grib").write_bytes(b"".join(fields))
    request = (path, tmp_path / "out", "--reduce=max")
    assert "one valid_time" in cluster.run(*request, "--by=valid_time=day", status=2)["error"]
    assert "is missing" in cluster.run(*request, status=1)["error"]


def test_accumulations_that_start_before_a_season_leave_no_gap_in_its_analyses(tmp_path):
    hour, fields = np.timedelta64(1, "h"), []
    surface, values = {"typeOfLevel": "surface", "level": 0}, np.ones((9, 2))
    for year in (2001, 2002):
        for start in np.datetime64(f"{year}-06-30T18") + 12 * hour * np.arange(4):
            for step in (6, 12):
                span = {"stepType": "accum", "stepRange": f"{step - 1}-{step}"}
                for keys in (
                    {"paramId": 167, **dated(start + step * hour)},
                    {"paramId": 228, **dated(start), **span},
                ):
                    fields.append(message(values, 1, **surface, **keys))
    (tmp_path / "in.grib").write_bytes(b"".join(fields))
    assert (python_api.source(tmp_path / "in.grib").t2m.sum("time").compute() == 16).all()
