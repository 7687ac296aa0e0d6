"""A variable of several files has all its steps or is refused, and one without dates is kept."""

import json

import numpy as np
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift as python_api
from support.data.archives import weather
from support.data.grib import T2M, message, open_grib
from support.data.netcdf import packed, write_file
from support.data.oracle import open_zarr

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

FIELD = np.random.default_rng(0).normal(280, 9, (9, 14))
IDS = {"t": 130, "u": 131}


def source_in(folder, suffix: str):
    return folder / "*.zarr" if suffix == "zarr" else folder


def write_months(folder, suffix: str, files: list[tuple[str, int]]):
    """For each of `files`, three days of that month, with the variables of these letters."""
    folder.mkdir()
    for number, (names, month) in enumerate(files):
        path = folder / f"{number}.{suffix}"
        values = xr.Dataset(dict.fromkeys(names, weather(3, start=f"2020-{month:02}-01")["t2m"]))
        if suffix == "nc":
            write_file(values, path)
        elif suffix == "zarr":
            values.to_zarr(path)
        else:
            dates = [20200001 + 100 * month + day for day in range(3)]
            fields = [message(FIELD, paramId=IDS[it], dataDate=at) for at in dates for it in names]
            path.write_bytes(b"".join(fields))
    return python_api.source(source_in(folder, suffix))


@pytest.mark.parametrize("suffix", ["nc", "grib", "zarr"])
@pytest.mark.parametrize(
    ("files", "month"),
    [
        ([("u", 1), ("tu", 2), ("tu", 3)], 1),
        ([("tu", 1), ("u", 2), ("tu", 3)], 2),
        ([("tu", 1), ("tu", 2), ("u", 3)], 3),
        ([("t", 1), ("t", 3), ("u", 1), ("u", 2), ("u", 3)], 2),
    ],
    ids=["first", "middle", "last", "files of its own"],
)
def test_a_period_that_lacks_a_variable_is_refused(tmp_path, cluster, suffix, files, month):
    source = write_months(tmp_path / "in", suffix, files)
    file = f"{files.index(('u', month))}.{suffix}"
    for request in (source["t"], source):
        with pytest.raises(
            python_api.RequestRefused, match=f"t is missing at 2020-0{month}-01.*{file}"
        ):
            request.max().compute(cluster=cluster.location)
    run = (source_in(tmp_path / "in", suffix), tmp_path / "out", "--var=t")
    assert file in cluster.run(*run, status=2)["error"]
    assert source["u"].compute(cluster=cluster.location).sizes["time"] == 9


@pytest.mark.parametrize("suffix", ["nc", "grib", "zarr"])
@pytest.mark.parametrize(
    "files",
    [
        [("t", 1), ("t", 2), ("u", 1), ("u", 2)],
        [("tu", 1), ("t", 2), ("u", 2)],
        [("t", 1), ("t", 2), ("u", 2), ("u", 3)],
        [("tu", 1), ("tu", 3)],
    ],
    ids=["apart", "together and apart", "other periods", "a gap in both"],
)
def test_variables_may_have_files_of_their_own(tmp_path, cluster, suffix, files):
    for variable in write_months(tmp_path / "in", suffix, files).data_vars.values():
        assert variable.compute(cluster=cluster.location).sizes["time"] == 6


@pytest.mark.parametrize("suffix", ["nc", "grib", "zarr"])
def test_a_period_that_has_another_variable_in_its_place_is_refused(tmp_path, cluster, suffix):
    write_months(tmp_path / "in", suffix, [("t", 1), ("u", 2), ("t", 3)])
    run = (source_in(tmp_path / "in", suffix), tmp_path / "out", "--var=t")
    error = cluster.run(*run, status=2)["error"]
    assert "t is missing at 2020-02-01" in error


@pytest.mark.parametrize("lacking", [2000, 2001, 2002])
def test_a_file_that_has_only_the_dates_is_refused(tmp_path, cluster, lacking):
    for year in (2000, 2001, 2002):
        data = weather(4, start=f"{year}-01-01")
        write_file(data.drop_vars(["t2m"] * (year == lacking)), tmp_path / f"in/{year}.nc")
    error = cluster.run(tmp_path / "in", tmp_path / "out", status=2)["error"]
    assert all(words in error for words in (f"t2m is missing at {lacking}-01-01", f"{lacking}.nc"))


def test_variables_in_files_of_their_own_may_have_other_frequencies(tmp_path, cluster):
    daily = weather(70)
    for name, data in {"daily": daily, "monthly": daily.resample(time="MS").mean()}.items():
        for month, part in data.groupby("time.month"):
            write_file(part.rename(t2m=name), tmp_path / f"in/{name}{month}.nc")
    source = python_api.source(tmp_path / "in")
    assert [len(source[name].compute(cluster=cluster.location)) for name in source] == [70, 3]


@pytest.mark.parametrize(
    ("keys", "label"),
    [({"step": [0, 6, 12, 18]}, "step 12 h"), ({"number": [0, 1, 2, 3]}, "member 2")],
)
def test_a_step_or_a_member_that_lacks_a_variable_is_refused(tmp_path, cluster, keys, label):
    ((key, labels),) = keys.items()
    fields = [
        message(FIELD, productDefinitionTemplateNumber=1, paramId=id, **{key: at})
        for at in labels
        for id in IDS.values()
    ]
    (path := tmp_path / "in.grib").write_bytes(b"".join(fields[:4] + fields[5:]))
    assert label in cluster.run(path, tmp_path / "out", "--var=t", status=2)["error"]


def test_a_forecast_begins_without_accumulations_and_has_one_land_mask(tmp_path, cluster):
    (tmp_path / "in").mkdir()
    surface = {"typeOfLevel": "surface", "level": 0}
    for day in (1, 2):
        for step in (0, 3, 6, 9, 12, 18):
            keys = surface | {"dataDate": 20200100 + day}
            fields = [message(FIELD, **keys, paramId=134, step=step)]
            if step in (6, 12, 18):
                rain = {"stepType": "accum", "paramId": 228, "stepRange": f"0-{step}"}
                fields.append(message(FIELD, **keys, **rain))
            if (day, step) == (1, 0):
                fields.append(message(FIELD, **keys, paramId=172))
            (tmp_path / f"in/{day}-{step}.grib").write_bytes(b"".join(fields))
    source = python_api.source(tmp_path / "in")
    shapes = {name: it.compute(cluster=cluster.location).shape[:-2] for name, it in source.items()}
    assert shapes == {"sp": (2, 6), "tp": (2, 3), "lsm": ()}


def test_references_without_a_period_of_a_variable_fail_or_read_it_as_missing(tmp_path, cluster):
    data = weather(6).assign(u=lambda data: data["t2m"] + 1)
    data.chunk(time=2).to_zarr(store := tmp_path / "store", zarr_format=2, consolidated=False)
    (store / "t2m/1.0.0").unlink()
    files = {str(path.relative_to(store)): path for path in store.rglob("*") if path.is_file()}
    refs = {key: it.read_text() if it.name[0] == "." else [str(it)] for key, it in files.items()}
    (path := tmp_path / "refs.json").write_text(json.dumps({"version": 1, "refs": refs}))
    assert "is missing" in cluster.run(path, tmp_path / "out", "--var=t2m", status=1)["error"]
    filled = python_api.source(path, absent_chunks="fill")["t2m"].compute(cluster=cluster.location)
    xr.testing.assert_equal(filled, xr.open_zarr(store, consolidated=False)["t2m"])


def two_editions(folder, keys: dict[int, dict], order=(1, 1, 2, 2), files=2) -> list[bytes]:
    """A message for each day, in these editions. The grid crosses the prime meridian."""
    grid = {"longitudeOfFirstGridPointInDegrees": -1, "longitudeOfLastGridPointInDegrees": 2.25}
    surface = grid | {"typeOfLevel": "surface", "level": 0}
    days = [
        message(FIELD + day, edition, **surface | keys[edition], dataDate=20200101 + day)
        for day, edition in enumerate(order)
    ]
    folder.mkdir()
    for number, part in enumerate([days] if files == 1 else [days[:2], days[2:]]):
        (folder / f"{number}.grib").write_bytes(b"".join(part))
    return days


def accumulated(parameter: int) -> dict[int, dict]:
    return {key: {"stepType": "accum", "paramId": parameter, "stepRange": "0-24"} for key in (1, 2)}


@pytest.mark.parametrize("files", [1, 2])
@pytest.mark.parametrize(("name", "parameter"), [("tp", 228), ("cp", 143), ("ssrd", 169)])
def test_a_series_that_changes_its_edition_is_joined(tmp_path, cluster, files, name, parameter):
    expected = []
    for day in two_editions(tmp_path / "in", accumulated(parameter), files=files):
        (tmp_path / "day.grib").write_bytes(day)
        expected.append(open_grib(tmp_path / "day.grib")[name].drop_vars("number", errors="ignore"))
    found = python_api.source(tmp_path / "in")[name].compute(cluster=cluster.location)
    np.testing.assert_array_equal(found, expected)
    assert list(found["time"].values) == [day["time"].values for day in expected]


@pytest.mark.parametrize("files", [1, 2])
@pytest.mark.parametrize("order", [(1, 1, 2, 2), (2, 2, 1, 1), (1, 2, 2, 1)], ids=str)
@pytest.mark.parametrize(
    "keys",
    [accumulated(179), T2M, {key: {"paramId": 137} for key in (1, 2)}],
    ids=["no name in edition 2", "another level", "both"],
)
def test_a_series_that_cannot_be_joined_across_editions_is_refused(
    tmp_path, cluster, keys, order, files
):
    two_editions(tmp_path / "in", keys, order, files)
    for variable in python_api.source(tmp_path / "in").data_vars.values():
        with pytest.raises(python_api.RequestRefused, match="other edition"):
            variable.max().compute(cluster=cluster.location)


def test_other_variables_of_the_same_times_may_be_in_the_other_edition(tmp_path, cluster):
    unnamed = {"parameterCategory": 17, "parameterNumber": 190}
    fields = [
        message(FIELD, edition, **keys, dataDate=20200101 + day)
        for day in range(3)
        for edition, keys in [(1, {"paramId": 130}), (2, unnamed)]
    ]
    (tmp_path / "in.grib").write_bytes(b"".join(fields))
    cluster.run(tmp_path / "in.grib", tmp_path / "out", "--var=t")
    assert open_zarr(tmp_path / "out").sizes["time"] == 3


def with_static_variables(year: int) -> xr.Dataset:
    data = weather(4, start=f"{year}-01-01")
    land = weather(1)["t2m"].isel(time=0, drop=True).drop_attrs(deep=False)
    return data.assign(land=land, weight=np.cos(np.deg2rad(data["lat"])).drop_attrs(deep=False))


@settings(max_examples=10)
@given(st.lists(st.sampled_from(["NETCDF4", "NETCDF3_CLASSIC", "packed"]), min_size=2, max_size=4))
def test_variables_that_every_file_repeats_are_kept(tmp_path_factory, cluster, storage):
    home, years = tmp_path_factory.mktemp("static"), []
    for number, format in enumerate(storage):
        years.append(data := with_static_variables(2000 + number))
        options = packed(data) if format == "packed" else {"format": format}
        write_file(data, home / f"in/{number}.nc", **options)
    expected = xr.concat(years, "time", data_vars="minimal", compat="equals")
    cluster.run(home / "in", home / "out", "--var=t2m", "--var=land", "--var=weight")
    xr.testing.assert_allclose(open_zarr(home / "out"), expected, atol=0.01)
    found = python_api.source(home / "in").compute(cluster=cluster.location)
    xr.testing.assert_allclose(found, expected, atol=0.01)


@pytest.mark.parametrize("value", [0, np.nan])
def test_copies_of_a_static_variable_that_differ_are_refused(tmp_path, cluster, value):
    years = [with_static_variables(year) for year in (2000, 2001, 2002)]
    for number, data in enumerate(years):
        write_file(data, tmp_path / f"in/{number}.nc")
    source = python_api.source(tmp_path / "in")
    source["land"].compute(cluster=cluster.location)

    land = years[2]["land"].copy()
    land.values.flat[np.nanargmax(land.values)] = value
    write_file(years[2].assign(land=land), tmp_path / "in/2.nc")
    for request in (source["land"], source):
        with pytest.raises(python_api.RequestRefused, match=r"0\.nc.*2\.nc.*different values"):
            request.compute(cluster=cluster.location)
    assert "land" in cluster.run(tmp_path / "in", tmp_path / "out", status=2)["error"]
    assert len(source["t2m"].compute(cluster=cluster.location)) == 12


def test_equal_copies_may_exceed_what_one_plan_compares(tmp_path, cluster):
    field = np.ones((2048, 2048))  # 32 MiB, in each of 18 files.
    for number in range(18):
        data = xr.Dataset({"land": (("y", "x"), field), "t": (("time", "y", "x"), [field, field])})
        data["time"] = xr.date_range("2000", periods=19)[number : number + 2]
        write_file(data, tmp_path / f"in/{number}.nc", compression="zstd")
    cluster.run(tmp_path / "in", tmp_path / "out", "--var=land", "--var=t", "--isel=time=0:1")


def test_a_step_that_every_forecast_lacks_is_noticed(tmp_path, cluster):
    (folder := tmp_path / "in").mkdir()
    for day in (1, 2):
        for step in (0, 6, 18, 24, 30):
            field = message(FIELD, dataDate=20200100 + day, step=step)
            (folder / f"{day}_{step}.grib").write_bytes(field)
    cluster.run(folder, tmp_path / "out", "--reduce=sum", "--over=step", status=2)
    cluster.run(folder, tmp_path / "out", "--reduce=sum", "--over=time")


@pytest.mark.parametrize(("lacking", "status"), [(None, 0), (5, 2), (21, 2), (54, 2)])
def test_the_steps_of_forecasts_may_widen(tmp_path, cluster, lacking, status):
    steps = [*range(12), *range(12, 36, 3), *range(36, 73, 6)]
    fields = (
        message(FIELD, dataDate=20200100 + day, step=step)
        for day in (1, 2)
        for step in steps
        if step != lacking
    )
    (folder := tmp_path / "in").mkdir()
    for number, field in enumerate(fields):
        (folder / f"{number}.grib").write_bytes(field)
    cluster.run(folder, tmp_path / "out", "--reduce=max", "--over=step", status=status)
