"""`idxmax` and `idxmin` give what xarray gives, on any number of nodes."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift as gs
from support import gridshift
from support.data.archives import weather, write
from support.data.oracle import open_zarr


def with_ties(**dates) -> xr.Dataset:
    """Few distinct values, one cell that is always missing, and one that is in the second year."""
    days = weather(steps=800, grid=(5, 20), **dates)
    values = np.round(days["t2m"].values / 15) - 19
    values[:, 0, 0] = values[360:735, 1, 1] = np.nan
    values[:, 2, 2] = np.where(np.arange(800) % 2, 0.0, -0.0)
    values[5, 3, 3], values[7, 3, 3], values[:, 4, 4] = np.inf, -np.inf, -np.inf
    return days.copy(data={"t2m": values})


def assert_same_labels(found: xr.DataArray, expected: xr.DataArray):
    """Compares as text, since cftime refuses to compare a date with NaN."""
    assert found.dims == expected.dims
    assert found.dtype == expected.dtype
    assert (pd.isna(found.values) == pd.isna(expected.values)).all()
    assert list(map(repr, found.values.flat)) == list(map(repr, expected.values.flat))
    for dim in expected.dims:
        np.testing.assert_array_equal(found[dim], expected[dim])


def by_year(t2m: xr.DataArray, name: str) -> xr.DataArray:
    return t2m.resample(time="YS").map(lambda year: getattr(year, name)("time").rename("t2m"))


TIMES = {
    "standard": ({}, {}),
    "nanoseconds": ({"start": "2019-01-01 00:00:00.000000001"}, {}),
    "fractions of days": ({"freq": "25h"}, {"units": "days since 2019-01-01", "dtype": "f8"}),
    "noleap": ({"calendar": "noleap", "use_cftime": True}, {}),
    "360_day, as floats": ({"calendar": "360_day", "use_cftime": True}, {"dtype": "f8"}),
    "before 1678": ({"start": "1500-01-01", "use_cftime": True}, {}),
}


@pytest.mark.filterwarnings("ignore:Unable to decode time axis")
@pytest.mark.parametrize("name", ["idxmax", "idxmin"])
@pytest.mark.parametrize(("dates", "encoding"), TIMES.values(), ids=list(TIMES))
def test_dates_keep_their_type_and_calendar(cluster, tmp_path, name, dates, encoding):
    days = with_ties(**dates)
    days["time"].encoding = dict(encoding)
    source = write(days, tmp_path / "in", {"time": 7})
    ours, theirs = (
        it["t2m"].isel(time=slice(3, None)) for it in (gs.source(source), open_zarr(source))
    )

    whole = getattr(ours, name)("time").to_zarr(tmp_path / "whole", cluster=cluster.location)
    yearly = getattr(ours.resample(time="YS"), name)()
    years = yearly.to_zarr(tmp_path / "years", cluster=cluster.location)

    assert_same_labels(whole["t2m"], getattr(theirs.load(), name)("time"))
    assert_same_labels(years["t2m"], by_year(theirs, name))
    assert_same_labels(gs.open(tmp_path / "years", chunks={})["t2m"].compute(), years["t2m"])


@pytest.mark.parametrize("dtype", ["i8", "f8"])
def test_plain_xarray_never_reads_a_missing_cftime_date_as_a_date(cluster, tmp_path, dtype):
    days = with_ties(calendar="noleap", use_cftime=True)
    days["time"].encoding = {"dtype": dtype}
    source = write(days, tmp_path / "in", {"time": 7})
    cluster.run(source, tmp_path / "gaps", "--reduce=idxmax")
    cluster.run(source, tmp_path / "full", "--reduce=idxmax", "--isel=lat=1:")

    with pytest.raises((OverflowError, ValueError)):
        open_zarr(tmp_path / "gaps").load()
    expected = days["t2m"].isel(lat=slice(1, None)).idxmax("time")
    assert_same_labels(open_zarr(tmp_path / "full")["t2m"], expected)


@pytest.mark.parametrize("dtype", ["i8", "f8"])
def test_a_second_job_skips_a_missing_cftime_date(cluster, tmp_path, dtype):
    days = with_ties(calendar="noleap", use_cftime=True).isel(lat=[0])
    days["time"].encoding = {"dtype": dtype}
    cluster.run(write(days, tmp_path / "in", {"time": 7}), tmp_path / "dates", "--reduce=idxmax")
    stored = gs.source(tmp_path / "dates")["t2m"].isel(lat=0)
    dates = days["t2m"].isel(lat=0, lon=slice(1, None)).idxmax("time")

    count = stored.count().compute(cluster=cluster.location)
    assert (count.item(), count.dtype) == (dates.size, "int64")
    earliest = stored.idxmin("lon").compute(cluster=cluster.location)
    assert (earliest.item(), earliest.dtype) == (dates.lon[dates.values.argmin()], "float64")
    with pytest.raises(gs.RequestRefused, match="cannot store these values"):
        gs.source(gs.open(tmp_path / "dates"))


@pytest.mark.parametrize("chunks", [{"time": 1}, {"time": 100, "lon": 7}], ids=str)
@pytest.mark.parametrize("others", [(), ("mean",), ("quantile:0.9",), ("median", "max")], ids=str)
def test_the_bits_depend_on_neither_the_nodes_nor_the_other_reductions(
    cluster, tmp_path, others, chunks
):
    days = with_ties()
    source = write(days, tmp_path / "in", chunks)
    request = ("--by=year", "--chunks=lon=9", *(f"--reduce={it}" for it in others))
    request += ("--reduce=idxmax", "--reduce=idxmin")

    gridshift("run", source, tmp_path / "one", *request, "--nodes=1")
    cluster.run(source, tmp_path / "three", *request)

    for name in ("idxmax", "idxmin"):
        assert_same_labels(open_zarr(tmp_path / "one")[f"t2m_{name}"], by_year(days["t2m"], name))
    one, three = (
        {it.relative_to(dest): it.read_bytes() for it in dest.glob("t2m_*/**/*") if it.is_file()}
        for dest in (tmp_path / "one", tmp_path / "three")
    )
    assert one == three
    assert len(one) >= 6


def test_readers_aggregate_and_do_not_send_the_values(cluster, tmp_path):
    source = "synth://?years=2019..2019&grid=20x30&seed=3"
    gridshift(
        "synth",
        tmp_path / "in",
        "--years=2019..2019",
        "--grid=20x30",
        "--seed=3",
        "--chunks=time=365",
    )

    outcome = cluster.run(source, tmp_path / "out", "--reduce=idxmax", "--reduce=mean")

    assert outcome["bytes_sent"] < outcome["bytes_read"] / 10
    expected = open_zarr(tmp_path / "in")["t2m"].load().idxmax("time")
    assert_same_labels(open_zarr(tmp_path / "out")["t2m_idxmax"], expected)


@pytest.mark.parametrize(
    "labels",
    [
        np.linspace(9.5, -3, 20),
        np.arange(20) ** 2,
        pd.to_timedelta(np.arange(20), "h").as_unit("ns"),
    ],
    ids=["floats", "uneven integers", "durations"],
)
def test_along_another_dimension(cluster, tmp_path, labels):
    days = with_ties().assign_coords(lon=labels).isel(time=slice(40))
    days["t2m"][4, 2] = np.nan
    source = write(days, tmp_path / "in", {"time": 7})
    ours = gs.source(source).isel(lon=slice(1, None)).idxmin("lon")

    found = ours.to_zarr(tmp_path / "out", cluster=cluster.location)["t2m"]

    t2m = open_zarr(source)["t2m"].isel(lon=slice(1, None)).load()
    assert_same_labels(found, t2m.idxmin("lon"))
    assert "standard_name" not in found.attrs
    assert found.attrs.get("units") != "K"


def test_integers_that_round_to_the_same_float_are_told_apart(cluster, tmp_path):
    days = weather(steps=50, grid=(3, 4))
    offsets = np.random.default_rng(3).integers(0, 40, days["t2m"].shape)
    days = days.copy(data={"t2m": 2**62 + offsets})

    cluster.run(write(days, tmp_path / "in", {"time": 7}), tmp_path / "out", "--reduce=idxmin")

    assert_same_labels(open_zarr(tmp_path / "out")["t2m"], days["t2m"].idxmin("time"))


def test_a_cached_result_does_not_outlive_its_labels(cluster, tmp_path):
    days = with_ties()
    source = write(days, tmp_path / "in", {"time": 7})
    cluster.run(source, tmp_path / "before", "--reduce=idxmax", "--over=lon")
    days = days.assign_coords(lon=days["lon"] - 180)
    days[["lon"]].to_zarr(source, mode="a", consolidated=False)

    cluster.run(source, tmp_path / "after", "--reduce=idxmax", "--over=lon")

    assert_same_labels(open_zarr(tmp_path / "after")["t2m"], days["t2m"].idxmax("lon"))


@pytest.mark.filterwarnings("ignore:The data type")
@pytest.mark.parametrize(
    ("over", "expected"),
    [("time,lat", "one dimension"), ("lat", "no coordinate"), ("lon", "no coordinate")],
)
def test_what_has_no_label_to_give_is_refused(tmp_path, over, expected):
    days = weather(steps=5, grid=(2, 2)).drop_vars("lat").assign_coords(lon=["west", "east"])
    source = write(days, tmp_path / "in", {})
    outcome = gridshift("plan", source, "--reduce=idxmax", f"--over={over}", status=2)
    assert expected in outcome["error"]


def test_not_skipping_missing_values_is_refused():
    with pytest.raises(gs.RequestRefused, match="always skips"):
        gs.source("synth://?years=2019..2019&grid=2x2").idxmax("time", skipna=False)
