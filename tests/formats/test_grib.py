"""GRIB files have the values of ecCodes and the names and coordinates of cfgrib, or are refused."""

import itertools
import os
import tempfile
import time
from pathlib import Path

import eccodes
import iris_sample_data
import numpy as np
import pytest
import virtualizarr
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import gridshift as python_api
from support import gridshift
from support.data.archives import weather
from support.data.grib import T2M, dated, message, open_grib, write_grib
from support.data.oracle import open_zarr
from support.multi_user import MultiUserCluster

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

PACKINGS = ["grid_simple", "grid_ccsds", "grid_complex", "grid_complex_spatial_differencing"]
FIELD = weather(1)["t2m"].values[0]
WHOLE = np.nan_to_num(FIELD, nan=250)
PADDING = "--extra-bytes=padding"


def assert_as_cfgrib(cluster, path: Path, *options, name=None, **reading):
    """Copies each variable of `path`, and compares it and its coordinates with cfgrib's."""
    for own, expected in open_grib(path, **reading).data_vars.items():
        dest = Path(tempfile.mkdtemp(dir=path.parent), "out")
        cluster.run(path, dest, f"--var={name or own}", "--chunks=latitude=all", *options)
        found = open_zarr(dest)[name or own]
        xr.testing.assert_equal(found, expected)
        assert (found.dtype, found.attrs["units"]) == (expected.dtype, expected.attrs["units"])


def write(path: Path, messages) -> Path:
    path.write_bytes(b"".join(messages))
    return path


@st.composite
def fields(draw, shape, edition: int) -> dict:
    """Arguments of `message`."""
    random = np.random.default_rng(draw(st.integers(0, 99)))
    values = random.standard_normal(shape) * draw(st.sampled_from([1, 1, 1e-6, 4e4, 0]))
    values = values.cumsum(1) + draw(st.sampled_from([0, -3.7, 287]))
    if draw(st.booleans()):
        values[:, : shape[1] // 2] = values[0, 0]
    values[random.random(shape) < draw(st.sampled_from([0, 0, 0.1, 0.9]))] = np.nan
    values[0, 0] = 1
    packing = draw(st.sampled_from(PACKINGS if edition == 2 else PACKINGS[:1]))
    options = {"bits": draw(st.integers(1, 24)), "decimalScaleFactor": draw(st.integers(-1, 3))}
    values = values * draw(st.sampled_from([1, 1, 1, 0])) + draw(st.sampled_from([0, 7.3]))
    return {"values": values, "packing": packing, **options}


@settings(max_examples=25)
@given(st.data())
def test_random_packings(cluster, draws):
    edition, shape = (
        draws.draw(st.sampled_from([1, 2, 2])),
        (draws.draw(st.sampled_from([5, 41])), 37),
    )
    times = xr.date_range("1999-12-31", periods=12, freq="5h").values
    each = [
        message(edition=edition, **draws.draw(fields(shape, edition)), **dated(at)) for at in times
    ]
    with tempfile.TemporaryDirectory() as home:
        assert_as_cfgrib(cluster, write(Path(home, "in.grib"), draws.draw(st.permutations(each))))


def edited(stored: bytes, values=None, **keys) -> bytes:
    handle = eccodes.codes_new_from_message(stored)
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    if values is not None:
        eccodes.codes_set_values(handle, values.astype("f8").ravel())
    return eccodes.codes_get_message(handle)


@pytest.mark.parametrize("order", [0, 1, 2])
def test_complex_packing_with_missing_values_in_its_groups(tmp_path, cluster, order):
    values = weather(1, (41, 60))["t2m"].values[0]
    values[5:9], values[0, 0] = np.nan, np.nan
    packed = message(np.nan_to_num(values, nan=280), packing=PACKINGS[3 if order else 2])
    keys = {"orderOfSpatialDifferencing": order} if order else {}
    packed = edited(packed, np.nan_to_num(values, nan=9999), **keys)
    handle = eccodes.codes_new_from_message(packed)
    assert eccodes.codes_get(handle, "missingValueManagementUsed") == 1
    assert np.isnan(open_grib(write(tmp_path / "in.grib2", [packed]))["t"]).sum() > 240
    assert_as_cfgrib(cluster, tmp_path / "in.grib2")


def sections(stored: bytes) -> dict[int, bytes]:
    found, at = {}, 16
    while at < len(stored) - 4:
        section = stored[at:][: int.from_bytes(stored[at : at + 4])]
        found[section[4]], at = section, at + len(section)
    return found


def test_fields_that_share_a_message_and_its_bitmap(tmp_path, cluster):
    u, v, t = (message(FIELD + n, paramId=id) for n, id in enumerate([131, 132, 130]))
    v, t = sections(v), sections(t)
    body = u[16:-4] + v[4] + v[5] + b"\0\0\0\6\6\xfe" + v[7] + t[3] + t[4] + t[5] + t[6] + t[7]
    joined = u[:8] + (len(body) + 20).to_bytes(8) + body + b"7777"
    path = write(tmp_path / "gfs.t00z.pgrb2.f000", [joined, b"\0" * 11])
    assert set(open_grib(path)) == {"u", "v", "t"}
    assert_as_cfgrib(cluster, path)


def test_a_message_of_edition_1_over_8_mib(tmp_path, cluster):
    field = weather(1, (2001, 1440))["t2m"].values[0]
    large = [message(np.nan_to_num(field + n), 1, bits=24, dataTime=100 * n) for n in (0, 1)]
    assert len(large[0]) > 1 << 23
    assert_as_cfgrib(cluster, write(tmp_path / "in.grb", large))


@pytest.mark.parametrize("edition", [1, 2])
def test_members_steps_and_levels_with_a_gap(tmp_path, cluster, edition):
    ensemble = {"productDefinitionTemplateNumber": 1} if edition == 2 else {}
    cells = itertools.product([3, 0], [20200301, 20200229], [0, 6, 300], [500, 850, 1000])
    each = [
        message(FIELD + n, edition, **ensemble, number=member, dataDate=day, step=step, level=level)
        for n, (member, day, step, level) in enumerate(cells)
    ]
    path = write(tmp_path / "in.grib", each[:7] + each[8:])
    assert len(open_grib(path).dims) == 6
    assert "is missing" in cluster.run(path, tmp_path / "out", "--reduce=max", status=1)["error"]
    assert_as_cfgrib(cluster, path, "--absent-chunks=fill")


@pytest.mark.parametrize("edition", [1, 2])
def test_accumulations_end_at_their_step(tmp_path, cluster, edition):
    keys = {"typeOfLevel": "surface", "level": 0, "stepType": "accum", "paramId": 169}
    each = [
        message(FIELD + end, edition, **keys, stepRange=f"{end - 1}-{end}") for end in (1, 2, 12)
    ]
    assert_as_cfgrib(cluster, write(tmp_path / "in.grib", each))


def degrees(**angles) -> dict:
    names = {
        "top": "latitudeOfFirstGridPoint",
        "bottom": "latitudeOfLastGridPoint",
        "left": "longitudeOfFirstGridPoint",
        "right": "longitudeOfLastGridPoint",
        "down": "jDirectionIncrement",
        "across": "iDirectionIncrement",
    }
    return {f"{names[name]}InDegrees": angle for name, angle in angles.items()}


GRIDS = {
    "tenths": degrees(top=50.3, bottom=49.5, left=3.1, right=4.4, down=0.1, across=0.1),
    "northwards": degrees(top=-80, bottom=80) | {"jScansPositively": 1},
    "across the meridian": degrees(left=-6.0, right=7.0, across=1),
}


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("grid", GRIDS)
def test_grids(tmp_path, cluster, edition, grid):
    assert_as_cfgrib(cluster, write(tmp_path / "in.grib", [message(FIELD, edition, **GRIDS[grid])]))


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("runs_west", [False, True])
@pytest.mark.parametrize(
    ("west", "east", "labels"),
    [
        (160, -170, (160, 190)),
        (160, 190, (160, 190)),
        (0, -10, (0, 350)),
        (10, -20, (10, 340)),
        (200, -170, (-160, 190)),
        (350, 20, (-10, 20)),
        (340, 0, (-20, 0)),
        (340, 360, (340, 360)),
        (180, 170, (-180, 170)),
        (180, 180, (-180, 180)),
        (0, 0, (0, 360)),
    ],
)
def test_each_cell_has_its_own_longitude(tmp_path, cluster, edition, runs_west, west, east, labels):
    labels = np.arange(labels[0], labels[1] + 1, 10.0)[:: -1 if runs_west else 1]
    left, right = (east, west) if runs_west else (west, east)
    grid = {"iScansNegatively": int(runs_west)} | degrees(left=left, right=right, across=10)
    path = write(
        tmp_path / "in.grib", [message(np.tile(labels, (9, 1)), edition, paramId=130, **grid)]
    )
    found = python_api.source(path)["t"].compute(cluster=cluster.location)
    assert list(found["longitude"]) == list(found[0]) == list(labels)
    # cfgrib sorts the labels and not the values, so it is right only where they are in order.
    theirs = eccodes.codes_get_array(
        eccodes.codes_new_from_message(path.read_bytes()), "longitudes"
    )
    if (np.diff(theirs[: len(labels)]) > 0).all() and not runs_west:
        xr.testing.assert_equal(found, open_grib(path)["t"])


@pytest.mark.parametrize("edition", [1, 2])
def test_a_grid_that_runs_west_is_not_mirrored_as_in_cfgrib(tmp_path, cluster, edition):
    stored = message(WHOLE, edition, **degrees(left=13, right=0, across=1), iScansNegatively=1)
    cluster.run(write(tmp_path / "in.grib", [stored]), tmp_path / "out", "--chunks=latitude=all")
    handle, (found,) = eccodes.codes_new_from_message(stored), open_zarr(tmp_path / "out").values()
    for key, ours in [("longitudes", found["longitude"].broadcast_like(found)), ("values", found)]:
        assert list(np.ravel(ours)) == list(eccodes.codes_get_array(handle, key).astype("f4"))


@pytest.mark.parametrize("edition", [1, 2])
def test_a_regular_gaussian_grid(tmp_path, cluster, edition):
    field = weather(1, (64, 128))["t2m"].values[0]
    path = write(tmp_path / "in.grib", [message(field, edition, sample="regular_gg_pl")])
    cluster.run(path, tmp_path / "out", "--chunks=latitude=all")
    xr.testing.assert_allclose(open_zarr(tmp_path / "out"), open_grib(path), rtol=1e-13, atol=0)


def test_real_files(tmp_path, cluster):
    era5 = Path(xr.__file__).parent / "tests/data/example.grib"
    assert_as_cfgrib(cluster, write(tmp_path / "in.grib", [era5.read_bytes()]))

    # This file's step is rounded to 0.667 degrees, and cfgrib adds up that error.
    soil = Path(virtualizarr.__file__).parent / "tests/data/ecmwf_soil_8vars_tiny.grib1"
    soil = write(tmp_path / "soil.grib", [soil.read_bytes()])
    cluster.run(soil, tmp_path / "out", "--var=swvl4", "--chunks=latitude=all")
    found, expected = open_zarr(tmp_path / "out"), open_grib(soil, filter_by_keys={"paramId": 42})
    np.testing.assert_allclose(found["latitude"], [1, 1 / 3, -1 / 3, -1])
    xr.testing.assert_equal(found.drop_vars("latitude"), expected.drop_vars("latitude"))


def test_variables_that_cfgrib_needs_filters_for_from_python(tmp_path, cluster):
    wind = {"typeOfLevel": "heightAboveGround", "level": 10, "paramId": 165}
    kinds = [T2M[2], wind, {"level": 500}, {"level": 850}, {"typeOfLevel": "hybrid", "level": 3}]
    kinds += [{"parameterCategory": 17, "parameterNumber": 190}]
    each = [
        message(FIELD + n + hour, **keys, dataTime=hour)
        for n, keys in enumerate(kinds)
        for hour in (0, 600)
    ]
    path = write(tmp_path / "in.grib", each)
    source = python_api.source(path)
    assert set(source) == {"t2m", "u10", "t_isobaricInhPa", "t_hybrid", "param_0_17_190"}
    assert_as_cfgrib(cluster, path, name="t_hybrid", filter_by_keys={"typeOfLevel": "hybrid"})

    # cfgrib's `t` is one of two here, so it is copied, and not taken for the other.
    hybrid = {"engine": "cfgrib", "indexpath": "", "filter_by_keys": {"typeOfLevel": "hybrid"}}
    opened = xr.open_dataset(path, **hybrid)["t"]
    xr.testing.assert_equal(python_api.source(opened).compute(), opened)

    t2m, u10 = (open_grib(path, filter_by_keys={"paramId": id}) for id in (167, 165))
    found = (source["t2m"] + source["u10"]).max("time").compute(cluster=cluster.location)
    np.testing.assert_allclose(found, (t2m["t2m"] + u10["u10"]).max("time"), rtol=1e-7)


def sample(name: str) -> bytes:
    return eccodes.codes_get_message(eccodes.codes_grib_new_from_samples(name))


REFUSED = {
    "spherical harmonics": lambda: sample("sh_pl_grib1"),
    "rotated_ll": lambda: sample("rotated_ll_pl_grib2"),
    "grid_ieee": lambda: message(WHOLE, packing="grid_ieee"),
    "grid_jpeg": lambda: message(WHOLE, packing="grid_jpeg"),
    "grid_second_order": lambda: message(np.tile(WHOLE, (1, 9)), 1, packing="grid_second_order"),
    "by columns": lambda: message(WHOLE, jPointsAreConsecutive=1),
    "alternating rows": lambda: message(WHOLE, alternativeRowScanning=1),
    "template 4.5": lambda: message(WHOLE, productDefinitionTemplateNumber=5),
    "grids differ": lambda: message(WHOLE) + message(WHOLE[:5], dataDate=20200101),
    "different products": lambda: message(WHOLE) + message(WHOLE, generatingProcessIdentifier=7),
}


@pytest.mark.parametrize("problem", REFUSED)
def test_all_else_is_refused_by_name(tmp_path, cluster, problem):
    path = write(tmp_path / "in.grib", [REFUSED[problem]()])
    ((name, reason),) = gridshift("describe", path)["left_out"].items()
    for options in ([f"--var={name}"], []):
        error = cluster.run(path, tmp_path / "out", *options, "--chunks=latitude=1", status=2)[
            "error"
        ]
        assert all(problem in text and "in.grib" in text for text in (reason, error))


def test_a_real_file_on_a_projection_is_refused():
    path = Path(iris_sample_data.path, "polar_stereo.grib2")
    with pytest.raises(python_api.GridshiftError, match=r"no variables|polar_stereo"):
        python_api.source(path)


@pytest.mark.parametrize("age_s", [3, 11])
def test_a_users_set_may_take_longer_to_index_than_one_subprocess_may_run(
    tmp_path, new_cluster, age_s
):
    site, times = MultiUserCluster(new_cluster(1), tmp_path), xr.date_range("2019", periods=200)
    for number, at in enumerate(times.values):
        with open(site.ada / f"{number}.grib", "wb") as file:
            file.write(message(WHOLE + number, **dated(at)))
            file.truncate(3_000_000)  # Each byte of padding is looked at.
    time.sleep(age_s)  # A file that changed in the last 10 s is not cached.
    site.run("ada", site.ada / "*.grib", site.ada / "out", "--reduce=count", PADDING)
    assert (open_zarr(site.ada / "out")["t"] == 200).all()


def test_repeated_fields_and_files_on_s3(tmp_path, s3, new_cluster):
    data, bucket = weather(40)["t2m"], s3.bucket()
    first = write_grib(data[:25], tmp_path / "in/a.grib", 1)
    second = write_grib(data[24:], tmp_path / "in/b.grib", 1)
    write_grib(data[20:24], tmp_path / "in/c.grib", 1)
    s3.upload(tmp_path / "in", f"{bucket}/in")
    outcome = new_cluster(2, env=s3.env).run(f"{bucket}/in", tmp_path / "out", "--chunks=time=all")
    assert not outcome["warnings"]
    expected = np.concatenate([open_grib(first)["t2m"], open_grib(second)["t2m"][1:]])
    np.testing.assert_array_equal(open_zarr(tmp_path / "out")["t2m"], expected)


@pytest.mark.parametrize(
    "spans", [((0, 3), (0, 3)), ((0, 1), (0, 3)), ((0, 3), (0, 1)), ((0, 3), (2, 5))], ids=str
)
def test_other_values_for_the_same_labels_are_refused(tmp_path, cluster, spans):
    for member, span in enumerate(spans):
        write_grib(weather(5)["t2m"][slice(*span)] + member, tmp_path / f"in/{member}.grib")
    error = cluster.run(tmp_path / "in", tmp_path / "out", "--reduce=max", status=2)["error"]
    named = ("0.grib", "1.grib", f"2019-01-0{spans[1][0] + 1}", "different values")
    assert all(words in error for words in named), error


@pytest.mark.parametrize("repacked", [{"packing": "grid_ccsds"}, {"bits": 10}], ids=str)
def test_a_repeated_field_may_be_packed_differently(tmp_path, cluster, repacked):
    values, source = weather(1)["t2m"].values[0], tmp_path / "in"
    source.mkdir()
    write(source / "0.grib", [message(values)])
    write(source / "1.grib", [message(values, **repacked)])
    cluster.run(source, tmp_path / "out")
    np.testing.assert_array_equal(
        open_zarr(tmp_path / "out")["t"], open_grib(source / "0.grib")["t"]
    )

    write(source / "1.grib", [message(values + 0.5, **repacked)])
    assert "different values" in cluster.run(source, tmp_path / "no", status=2)["error"]


@pytest.mark.parametrize(
    ("key", "dim", "labels"),
    [("level", "isobaricInhPa", [500, 850, 700]), ("dataTime", "time", [0, 600, 1200])],
)
def test_a_variable_never_gets_the_label_of_another(tmp_path, cluster, key, dim, labels):
    each = zip([156, 130, 130], labels, strict=True)
    path = write(tmp_path / "in.grib", [message(WHOLE, paramId=id, **{key: at}) for id, at in each])
    both = ("--var=gh", "--var=t", f"--isel={dim}=0:1")
    assert dim in cluster.run(path, tmp_path / "out", *both, status=2)["error"]
    source = python_api.source(path)
    with pytest.raises(python_api.RequestRefused, match=dim):
        source.isel({dim: 0}).compute(cluster=cluster.location)
    for name, id in [("gh", 156), ("t", 130)]:
        expected = open_grib(path, filter_by_keys={"paramId": id})[name]
        xr.testing.assert_equal(source[name].compute(cluster=cluster.location), expected)


def test_the_level_that_two_variables_share_may_be_selected(tmp_path, cluster):
    each = [(156, 500), (130, 500), (130, 850)]
    fields = [message(WHOLE + at, paramId=id, level=at) for id, at in each]
    source = python_api.source(write(tmp_path / "in.grib", fields))
    found = source.sel(isobaricInhPa=500).compute(cluster=cluster.location)
    assert found["isobaricInhPa"] == 500
    np.testing.assert_array_equal(found["gh"], found["t"])


def test_operands_at_two_levels_give_a_result_without_one(tmp_path, cluster):
    each = [(156, 500), (130, 500), (130, 850)]
    fields = [message(WHOLE, paramId=id, level=at) for id, at in each]
    source = python_api.source(write(tmp_path / "in.grib", fields))
    where_warm = source["gh"].where(source["t"].sel(isobaricInhPa=850) > 0)
    assert "isobaricInhPa" not in where_warm.compute(cluster=cluster.location).coords
    for level, expected in [(850, None), (500, 500)]:
        difference = 2 * source["gh"] - source["t"].sel(isobaricInhPa=level)
        assert difference.compute(cluster=cluster.location).coords.get("isobaricInhPa") == expected


def with_a_bad_month(stored: bytes) -> bytes:
    return stored[:30] + bytes([stored[30] ^ 0x40]) + stored[31:]


UNREADABLE = {
    "date is not valid": with_a_bad_month,
    "unit of time": lambda stored: edited(stored, indicatorOfUnitOfTimeRange=3),
    "template 4.2": lambda stored: edited(stored, productDefinitionTemplateNumber=2),
}


@pytest.mark.parametrize("problem", UNREADABLE)
def test_a_field_that_cannot_be_read_fails_its_variable(tmp_path, cluster, problem):
    days = [message(WHOLE, **T2M[2], dataDate=20200101 + day) for day in range(3)]
    path = write(tmp_path / "in.grib", [days[0], UNREADABLE[problem](days[1]), days[2]])
    outcome = cluster.run(path, tmp_path / "out", "--var=t2m", "--reduce=mean", status=None)
    assert problem in str(outcome["error"])


def test_another_kind_of_product_for_the_same_time_leaves_no_gap(tmp_path, cluster):
    t2m = message(WHOLE, **T2M[2])
    path = write(tmp_path / "in.grib", [t2m, UNREADABLE["template 4.2"](t2m)])
    cluster.run(path, tmp_path / "out", "--var=t2m")


def test_a_mean_of_analyses_has_no_step(tmp_path, cluster):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 0}
    keys |= {"typeOfTimeIncrement": 1, "indicatorOfUnitForTimeRange": 1, "forecastTime": 0}
    months = {20200101: 31 * 24, 20200201: 29 * 24}
    each = [message(WHOLE, **keys, dataDate=at, lengthOfTimeRange=n) for at, n in months.items()]
    cluster.run(path := write(tmp_path / "in.grib", each), tmp_path / "out", "--chunks=time=all")
    xr.testing.assert_equal(open_zarr(tmp_path / "out")["avg_t"], open_grib(path)["avg_t"])


def sharing_a_bitmap(field: np.ndarray, count: int) -> bytes:
    """One message of several levels. Each later one says that the bitmap before it applies."""
    first, *later = (message(field + n, level=100 * n) for n in range(1, count + 1))
    rest = (it[4] + it[5] + b"\0\0\0\6\6\xfe" + it[7] for it in map(sections, later))
    body = first[16:-4] + b"".join(rest)
    return first[:8] + (len(body) + 20).to_bytes(8) + body + b"7777"


def test_many_fields_that_share_a_bitmap(tmp_path, cluster):
    field = weather(1, (161, 360))["t2m"].values[0]
    assert_as_cfgrib(cluster, write(tmp_path / "in.grib", [sharing_a_bitmap(field, 8)]))


def test_a_field_that_shares_a_bitmap_which_is_not_there_is_damaged(tmp_path, cluster):
    path = write(tmp_path / "in.grib", [sharing_a_bitmap(WHOLE, 2)])
    assert "bitmap" in cluster.run(path, tmp_path / "out", status=1)["error"]


def test_angles_in_thousandths_of_a_degree(tmp_path, cluster):
    keys = {"basicAngleOfTheInitialProductionDomain": 0, "subdivisionsOfBasicAngle": 1000}
    keys |= {"latitudeOfFirstGridPoint": 80_000, "latitudeOfLastGridPoint": -80_000}
    keys |= {"jDirectionIncrement": 20_000, "longitudeOfLastGridPoint": 3250}
    stored = message(WHOLE, **keys, iDirectionIncrement=250)
    assert_as_cfgrib(cluster, write(tmp_path / "in.grib", [stored]))


def test_a_users_files_on_tmpfs_are_indexed_in_rounds(new_cluster, tmp_path):
    site = MultiUserCluster(new_cluster(1, "--memory=1GiB"), tmp_path)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        gridshift("allow", site.folder, f"--read={folder}")
        # Passing over all their padding takes more CPU time than one planner of a user has.
        for step in range(300):
            path = write(Path(folder, f"{step}.grib"), [message(WHOLE, step=step)])
            os.truncate(path, 1 << 20)
        site.run("ada", folder, site.ada / "out", "--reduce=max", "--over=step", PADDING)
