"""An update drops only what its source could give again, and nothing that a user has added."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift
import support
from support import tree_hashes
from support.data.archives import weather, write
from support.data.growing import GrowingArchive
from support.data.repositories import commit, repository
from support.faults import Gate
from support.multi_user import MultiUserCluster

DATA = weather(1461, (4, 5), "2010-01-01")
YEARS = ["2010", "2011", "2012", "2013"]
YEARLY = ("--by=year", "--reduce=max")
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


def save(home, years, suffix="nc") -> list:
    paths = [home / f"{year}.{suffix}" for year in years]
    for year, path in zip(years, paths, strict=True):
        if suffix == "nc":
            DATA.sel(time=year).to_netcdf(path)
        else:
            write(DATA.sel(time=year), path, {"time": 73})
    return paths


def refusal(cluster, source, dest, *request) -> str:
    """The message of an update that is refused, and has written nothing."""
    before = tree_hashes(dest)
    error = cluster.run(source, dest, *request, "--update", status=2)["error"]
    assert tree_hashes(dest) == before
    assert "remove this one" not in error
    return error


@pytest.mark.parametrize(
    ("lost", "named", "suffix", "name", "flags"),
    [
        (0, "before 2011-01-01", "nc", "out", YEARLY),
        (1, "between 2010-12-31 00:00 and 2012-01-01", "zarr", "out", ("--chunks=time=100",)),
        (
            2,
            "after 2011-12-31",
            "nc",
            "out.icechunk",
            ("--over=time", "--reduce=mean", "--time-gaps=allow"),
        ),
    ],
)
def test_a_year_that_the_source_has_lost(cluster, tmp_path, lost, named, suffix, name, flags):
    paths = save(tmp_path, YEARS[:3], suffix)
    cluster.run(source := tmp_path / f"*.{suffix}", dest := tmp_path / name, *flags)
    paths[lost].rename(tmp_path / "gone")
    save(tmp_path, YEARS[3:], suffix)
    error = refusal(cluster, source, dest, *flags)
    assert all(part in error for part in ("of its 1096 steps", named, "--overwrite"))
    assert named in support.gridshift("plan", source, *flags, "--update", dest, status=2)["error"]
    cluster.run(source, dest, *flags, "--overwrite")
    cluster.run(source, dest, *flags, "--update")


def test_new_steps_in_a_gap_hide_no_lost_one(cluster, tmp_path):
    DATA.drop_isel(time=range(100, 110)).to_netcdf(source := tmp_path / "in.nc")
    cluster.run(source, dest := tmp_path / "out", *YEARLY, "--update")
    DATA.drop_isel(time=[200]).to_netcdf(source)
    assert "lost 1 of its" in refusal(cluster, source, dest, *YEARLY)


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_years_that_were_not_read_may_go(cluster, tmp_path, suffix):
    first, *_ = save(tmp_path, YEARS[:3], suffix)
    flags = (*YEARLY, "--sel=time=2011..2013", "--update")
    cluster.run(source := tmp_path / f"*.{suffix}", dest := tmp_path / "out", *flags)
    first.rename(tmp_path / "gone")
    save(tmp_path, YEARS[3:], suffix)
    cluster.run(source, dest, *flags)
    assert gridshift.open(dest).t2m.equals(DATA.t2m[365:].resample(time="YS").max())


def test_a_lost_member_or_variable(cluster, tmp_path):
    def members(*numbers):
        return DATA.assign(tp=DATA.t2m * 2).expand_dims(member=list(numbers))

    members(1, 2, 3).to_netcdf(source := tmp_path / "in.nc")
    flags = ("--over=member", "--reduce=mean")
    cluster.run(source, dest := tmp_path / "out", *flags, "--update")
    members(1, 3, 4).to_netcdf(source)
    assert "no longer has member = 2" in refusal(cluster, source, dest, *flags)
    members(1, 2, 3)[["t2m"]].to_netcdf(source)
    assert "computed from `tp`" in refusal(cluster, source, dest, *flags)
    members(1, 2, 3, 4).to_netcdf(source)
    cluster.run(source, dest, *flags, "--var=t2m", "--update")


def test_steps_may_move_to_another_source_but_not_vanish(cluster, tmp_path):
    def update(*paths):
        joined = gridshift.concat([gridshift.source(path).t2m for path in paths], "time")
        yearly = joined.resample(time="YS").max()
        return yearly.to_zarr(tmp_path / "out", mode="update", cluster=cluster.location)

    final, recent = tmp_path / "final.nc", tmp_path / "recent.nc"
    for end in (700, 1000):
        DATA.isel(time=slice(end)).to_netcdf(final)
        DATA.isel(time=slice(end, end + 90)).to_netcdf(recent)
        assert update(final, recent).t2m.equals(DATA.t2m[: end + 90].resample(time="YS").max())
    for left in (final, recent):
        with pytest.raises(gridshift.GridshiftError, match=r'(?s)would lose data.*mode="w"'):
            update(left)


@pytest.mark.parametrize(
    ("array", "chunk", "options"),
    [
        ("t2m", 100, {}),
        ("t2m", 100, {"zarr_format": 2}),
        ("t2m", 100, {"consolidated": False}),
        ("2011/t2m", "year", {}),
    ],
)
def test_attributes_that_a_user_has_set_stay(cluster, tmp_path, array, chunk, options):
    def update():
        copy = gridshift.source(archive.path).t2m.chunk(time=chunk)
        copy.to_zarr(dest, mode="update", cluster=cluster.location, **options)

    archive, dest = GrowingArchive(DATA, tmp_path / "in", 1200, 50), tmp_path / "out"
    update()
    mine = {"long_name": "mine", "checked": {"by": ["me", 1.0]}}
    zarr.open_array(dest / array).attrs.update(mine)
    zarr.open_group(dest).attrs["doi"] = "10.1/x"
    for version in (1, 2):
        archive.append(100)
        zarr.open_array(archive.path / "t2m").attrs["version"] = version
        update()
        for use_consolidated in (None, False):
            root = zarr.open_group(dest, mode="r", use_consolidated=use_consolidated)
            assert root.attrs["doi"] == "10.1/x"
            assert root[array].attrs.asdict().items() >= (mine | {"version": version}).items()
    assert support.gridshift("verify", dest)["complete"]


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("addition", ["variable", "steps", "region"])
def test_data_that_xarray_has_written_stays(cluster, tmp_path, addition, zarr_format):
    def update():
        copy = gridshift.source(archive.path).t2m.chunk(time=100)
        copy.to_zarr(dest, mode="update", cluster=cluster.location, zarr_format=zarr_format)

    archive, dest = GrowingArchive(DATA, tmp_path / "in", 700, 50), tmp_path / "out"
    update()
    if addition == "variable":
        xr.Dataset({"mask": (("lat", "lon"), np.ones((4, 5)))}).to_zarr(dest, mode="a")
    elif addition == "steps":
        (DATA.isel(time=slice(700, 900)) + 1).to_zarr(dest, append_dim="time")
    else:
        (DATA.isel(time=slice(100)) + 1).to_zarr(dest, region="auto")
    edited = xr.open_zarr(dest).load()
    archive.append(100)
    with pytest.raises(gridshift.GridshiftError, match="another program"):
        update()
    xr.testing.assert_identical(xr.open_zarr(dest), edited)


def test_a_user_with_a_token_is_protected_too(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    update = ("ada", shared.data / "*.nc", dest := shared.ada / "out", *YEARLY, "--update")
    first, _ = save(shared.data, YEARS[:2])
    shared.run(*update)
    zarr.open_array(dest / "t2m").attrs["comment"] = "mine"
    save(shared.data, YEARS[2:])
    shared.run(*update)
    assert xr.open_zarr(dest).t2m.sel(time="2013").comment == "mine"
    first.unlink()
    assert "would lose data" in shared.run(*update, status=2)["error"]


def check_is_refused(cluster, dest, request, named: str):
    before = tree_hashes(dest)
    with pytest.raises(gridshift.GridshiftError, match=f"(?s)would lose data.*{named}"):
        update(cluster, dest, request)
    assert tree_hashes(dest) == before


def update(cluster, dest, request):
    return request.to_zarr(dest, mode="update", cluster=cluster.location)


def stored(data, path, **options):
    data.to_zarr(path, mode="w")
    return gridshift.source(path, **options).t2m


@pytest.mark.parametrize(
    ("coordinate", "labels"),
    [
        ("station", np.arange(300)),
        ("station", 2**60 + np.arange(6)),
        ("station", 9e10 + np.arange(6)),
        ("station", np.array([f"{'x' * 80}{number}" for number in range(6)], object)),
        ("station", np.random.default_rng(0).random(150_000)),
        ("name", np.array(list("abcdef"), object)),
        ("lat", np.linspace(1, 2, 6)),
        ("day", xr.date_range("2000", periods=6).values),
    ],
    ids=lambda given: given if isinstance(given, str) else f"{len(given)}-{given.dtype}",
)
def test_no_label_stands_in_for_another(cluster, tmp_path, coordinate, labels):
    def mean(stations):
        return stored(data.isel(station=stations), tmp_path / "in").mean("station")

    values = (("station", "sample"), np.ones((len(labels), 2)))
    data = xr.Dataset({"t2m": values}, {coordinate: ("station", labels)})
    update(cluster, dest := tmp_path / "out", mean(slice(-1)))
    check_is_refused(cluster, dest, mean(slice(1, None)), "lost 1|" + coordinate)
    update(cluster, dest, mean(slice(None)))


@pytest.mark.parametrize(
    "labels",
    [{"model": list("AABBBC"), "run": [1, 2, 1, 2, 3, 2]}, {"member": [1, 1, 2, 2, 3, 4]}],
    ids=["pairs", "repeats"],
)
def test_no_element_stands_in_for_one_with_its_label(cluster, tmp_path, labels):
    def mean(members):
        return stored(data.isel(member=members), tmp_path / "in").mean("member")

    coordinates = {name: ("member", own) for name, own in labels.items()}
    data = xr.Dataset({"t2m": (("member", "x"), np.ones((6, 2)))}, coordinates)
    update(cluster, dest := tmp_path / "out", mean([0, 1, 2, 3]))
    check_is_refused(cluster, dest, mean([0, 1, 2, 4, 5]), r"2\) along `member`")
    update(cluster, dest, mean([5, 3, 2, 1, 0]))


def test_a_source_may_be_reordered_extended_and_described_anew(cluster, tmp_path):
    data = DATA.isel(time=slice(20)).assign_coords(
        lat=[0.1, 0.2, 0.3, 0.4], height=("lat", np.arange(4.0)), expver=("time", [5] * 20)
    )
    update(cluster, dest := tmp_path / "out", stored(data.drop_isel(lat=1), tmp_path / "in"))
    data = data.assign_coords(height=data.height + 0.5, expver=data.expver - 4)
    data = data.assign_coords(lat=data.lat.values.astype("f4")).isel(lat=slice(None, None, -1))
    assert update(cluster, dest, stored(data, tmp_path / "moved")).t2m.equals(data.t2m)


@pytest.mark.parametrize(
    "names",
    [{"lat": [1492, 1317, 1152, 1026]}, {"lat": range(4), "name": ("lat", list("abcd"))}],
    ids=["numbers", "names"],
)
@pytest.mark.xfail(
    reason="names and numbers may also stand for places that other elements take",
    raises=gridshift.DestinationInUse,
)
def test_a_station_with_a_name_may_get_another_height_and_last_report(cluster, tmp_path, names):
    def archive(days):
        described = {"height": np.arange(4) + days, "last": DATA.time.values[days - 4 : days]}
        data = DATA.isel(time=slice(days)).assign_coords(names)
        return data.assign_coords({name: ("lat", own) for name, own in described.items()})

    update(cluster, dest := tmp_path / "out", stored(archive(10), tmp_path / "in"))
    assert update(cluster, dest, stored(archive(20), tmp_path / "in")).t2m.equals(archive(20).t2m)
    check_is_refused(cluster, dest, stored(archive(20).isel(lat=[0, 1, 3]), tmp_path / "in"), "lat")


@pytest.mark.parametrize("name", ["lat", "wmo"], ids=["index", "auxiliary"])
def test_a_station_is_known_by_its_declared_id(cluster, tmp_path, name):
    def archive(days, ids=(1492, 1317, 1152, 1026)):
        described = {"height": np.arange(4) + days, "last": DATA.time.values[days - 4 : days]}
        data = DATA.isel(time=slice(days))
        data = data.assign_coords({name: ("lat", list(ids), {"cf_role": "timeseries_id"})})
        data = data.assign_coords({name: ("lat", own) for name, own in described.items()})
        return stored(data, tmp_path / "in")

    update(cluster, dest := tmp_path / "out", archive(10))
    assert update(cluster, dest, archive(20)).sizes["time"] == 20
    check_is_refused(cluster, dest, archive(20, (1492, 1317, 1152, 7)), f"{name} = 1026")

    update(cluster, dest := tmp_path / "counted", archive(10, range(1, 5)))
    check_is_refused(cluster, dest, archive(20, range(1, 5)), "height|lost")


@pytest.mark.parametrize("places", [[0, 24, 48, 72], list("abcd")], ids=["lags", "names"])
@pytest.mark.parametrize("labels", [DATA.time.values[:5], np.arange(5) * 7], ids=["dates", "ids"])
def test_no_run_takes_the_place_of_another(cluster, tmp_path, places, labels):
    def archive(first):
        data = DATA.isel(time=slice(10)).assign_coords(lat=places, run=("lat", labels[first:][:4]))
        return stored(data, tmp_path / "in")

    update(cluster, dest := tmp_path / "out", archive(0))
    check_is_refused(cluster, dest, archive(1), "lost 1|run = 0")


def test_steps_between_those_that_were_read_may_go(cluster, tmp_path):
    for data in (DATA, DATA.drop_isel(time=range(365, 400))):
        t2m = stored(data, tmp_path / "in")
        update(cluster, tmp_path / "out", t2m.sel(time=t2m.time.dt.month == 7).max("time"))


def test_denser_steps_hide_no_lost_ones(cluster, tmp_path):
    update(
        cluster, dest := tmp_path / "out", stored(DATA.isel(time=slice(0, 99, 3)), tmp_path / "in")
    )
    denser = stored(DATA.isel(time=slice(99)).drop_isel(time=30), tmp_path / "in")
    check_is_refused(cluster, dest, denser, "lost 1 of its 33")


@pytest.mark.parametrize("is_dated", [True, False])
def test_no_file_stands_in_for_another(cluster, tmp_path, is_dated):
    def joined(days, folder="a"):
        (tmp_path / folder).mkdir(exist_ok=True)
        for day in days:
            DATA.isel(time=day, drop=not is_dated).to_netcdf(tmp_path / folder / f"{day}.nc")
        parts = [gridshift.source(tmp_path / folder / f"{day}.nc").t2m for day in days]
        return gridshift.concat(parts, "time", time_gaps=None if is_dated else "allow").max("time")

    update(cluster, dest := tmp_path / "out", joined([0, 1, 2]))
    check_is_refused(cluster, dest, joined([1, 2, 3]), "0.nc")
    update(cluster, dest, joined([0, 1, 2, 3], "moved"))


@pytest.mark.parametrize("base_end", ["2010", "2013"])
def test_a_baseline_does_not_stand_in_for_lost_steps(cluster, tmp_path, base_end):
    def anomalies(first, base_end):
        base = stored(DATA, tmp_path / "base").sel(time=slice(base_end)).mean("time")
        return (stored(DATA.sel(time=slice(first, None)), tmp_path / "in") - base).max("time")

    update(cluster, dest := tmp_path / "out", anomalies("2012", "2010"))
    check_is_refused(cluster, dest, anomalies("2013", base_end), "before 2013")


@pytest.mark.parametrize("is_joined", [True, False])
def test_an_xarray_operand_is_a_source_too(cluster, tmp_path, is_joined):
    def request(first):
        if is_joined:
            return gridshift.concat([DATA.t2m[first:50], t2m[50:]], "time").max("time")
        return (t2m - DATA.t2m[first:]).max("time")

    t2m = stored(DATA, tmp_path / "in")
    update(cluster, dest := tmp_path / "out", request(5))
    check_is_refused(cluster, dest, request(10), "xarray operand")
    update(cluster, dest, request(0))


def test_a_window_with_weights_may_slide(cluster, tmp_path):
    t2m = stored(DATA, tmp_path / "in")
    for window in (t2m[:400], t2m[100:500]):
        update(cluster, tmp_path / "out.icechunk", window * window.time.dt.days_in_month)


@pytest.mark.parametrize("encoding", [{}, {"shards": (730, 4, 5)}], ids=["chunks", "shards"])
def test_a_chunk_that_was_there_is_not_filled(cluster, tmp_path, encoding):
    def yearly(path=tmp_path / "in"):
        return gridshift.source(path, absent_chunks="fill").t2m.resample(time="YS").max()

    ocean, dest = DATA.where(DATA.lat != DATA.lat[0]), tmp_path / "out"
    for end in (730, 1095):
        stored = {"t2m": {"chunks": (73, 1, 5), **encoding}}
        ocean.isel(time=slice(end)).to_zarr(tmp_path / "in", mode="w", encoding=stored)
        update(cluster, dest, yearly())
    zarr.open_array(tmp_path / "in/t2m")[73:146, 2] = np.nan
    check_is_refused(cluster, dest, yearly(), r"lost chunks.*\[1, 2, 0\]")


@pytest.mark.parametrize("flag", ["--absent-chunks=fill", "--sel=time=2011"])
def test_a_lost_chunk_of_one_store_among_several(cluster, tmp_path, flag):
    first, _ = save(tmp_path, YEARS[:2], "zarr")
    cluster.run(source := tmp_path / "*.zarr", dest := tmp_path / "out", *YEARLY)
    (first / "t2m/c/1/0/0").unlink()
    assert "lost chunks" in refusal(cluster, source, dest, *YEARLY, flag)


@pytest.mark.parametrize("name", ["out", "out.icechunk"])
def test_attributes_follow_an_array_into_groups_and_back(cluster, tmp_path, name):
    t2m, dest = stored(DATA, tmp_path / "in"), tmp_path / name
    update(cluster, dest, t2m.chunk(time=500))
    with commit(dest) if dest.suffix else contextlib.nullcontext(dest) as store:
        zarr.open_array(store, path="t2m").attrs["comment"] = "mine"
    for chunk in ("year", 500):
        assert update(cluster, dest, t2m.chunk(time=chunk)).t2m.comment == "mine"


@pytest.mark.parametrize("addition", ["attribute", "array"])
def test_what_is_added_while_an_update_computes_stays(s3, tmp_path, addition):
    s3.upload(write(DATA, tmp_path / "in", {"time": 365}), source := f"{s3.bucket()}/in")
    command = ("run", source, dest := tmp_path / "out", *YEARLY, "--update")
    support.gridshift(*command, "--sel=time=2010", env=s3.env)
    with ThreadPoolExecutor() as pool, Gate(s3, rb"GET \S*/t2m/c/3/") as gate:
        status = int(addition == "array")
        updating = pool.submit(support.gridshift, *command, env=gate.node_env(), status=status)
        gate.wait_for_sender()
        if addition == "array":
            xr.Dataset({"mine": ("lat", np.ones(4))}).to_zarr(dest, mode="a")
        else:
            zarr.open_group(dest).attrs["mine"] = 1
        gate.deliver()
        updating.result()
    result = xr.open_zarr(dest)
    assert np.all(result.mine == 1)
    assert result.sizes["time"] == (1 if addition == "array" else 4)


def test_a_chunk_that_is_lost_after_the_planning_is_not_filled(new_cluster, s3, tmp_path):
    source, dest = write(DATA, tmp_path / "in", {"time": 365}), f"{s3.bucket()}/out"
    request = (source, dest, *YEARLY, "--absent-chunks=fill", "--update")
    support.gridshift("run", *request, env=s3.env)
    with Gate(s3, rb"PUT \S*/intent") as gate:
        nodes = new_cluster(1, env=gate.node_env())
        job = nodes.submit(*request)
        (source / "t2m/c/0/0/0").unlink()
        gate.deliver()
        assert "would lose data" in nodes.wait(job, status=1)["error"]
    assert xr.open_zarr(s3.path(dest)).t2m.equals(DATA.t2m.resample(time="YS").max())


@pytest.mark.parametrize("is_pruned", [True, False])
def test_an_append_after_the_planning_hides_no_lost_chunk(new_cluster, s3, tmp_path, is_pruned):
    source = write(DATA.isel(time=slice(1095)), tmp_path / "in", {"time": 365})
    t2m = gridshift.source(source, absent_chunks="fill").t2m
    summers = t2m.sel(time=t2m.time.dt.month.isin([6, 7, 8])).resample(time="YS").max()
    summers.plan().save(plan := tmp_path / "plan.json")
    request = (source, dest := f"{s3.bucket()}/out", "--plan", plan, "--update")
    support.gridshift("run", *request, env=s3.env)
    before = xr.load_dataset(s3.path(dest), engine="zarr")
    zarr.open_array(source / "t2m")[0, 0, 0] = 0
    with Gate(s3, rb"PUT \S*/intent") as gate:
        nodes = new_cluster(1, env=gate.node_env())
        job = nodes.submit(*request)
        if is_pruned:
            (source / "t2m/c/0/0/0").unlink()
        DATA.isel(time=[1095]).drop_vars(["lat", "lon"]).to_zarr(source, append_dim="time")
        gate.deliver()
        ending = nodes.wait(job, status=int(is_pruned))
    assert ("would lose data" in str(ending["error"])) == is_pruned
    assert xr.open_zarr(s3.path(dest)).t2m.equals(before.t2m)


@pytest.mark.parametrize("name", ["out", "out.icechunk"])
@pytest.mark.parametrize("flags", [(), ("--update",)], ids=["run", "update"])
def test_a_chunk_that_comes_after_the_planning_is_missed_later(
    new_cluster, s3, tmp_path, name, flags
):
    source, dest = write(DATA, tmp_path / "in", {"time": 365}), f"{s3.bucket()}/{name}"
    late = (chunk := source / "t2m/c/2/0/0").rename(tmp_path / "late")
    request = (source, dest, *YEARLY, "--absent-chunks=fill")
    with Gate(s3, rb"PUT \S*/intent") as gate:
        nodes = new_cluster(1, env=gate.node_env())
        nodes.submit(*request, *flags)
        nodes.kill()
    late.rename(chunk)
    nodes = new_cluster(1, env=s3.env)
    nodes.run(*request)
    chunk.unlink()
    assert "`t2m_count` would fall" in nodes.run(*request, "--update", status=1)["error"]


@pytest.mark.parametrize("name", ["out", "out.icechunk"])
@pytest.mark.parametrize("first", [(), ("--update",)], ids=["run", "update"])
def test_a_run_that_has_failed_for_an_absent_chunk_may_be_filled(cluster, tmp_path, name, first):
    source = write(DATA, tmp_path / "in", {"time": 365})
    (source / "t2m/c/3/0/0").unlink()
    request = (source, tmp_path / name, *YEARLY)
    cluster.run(*request, *first, status=1)
    cluster.run(*request, *first, "--absent-chunks=fill")
    cluster.run(*request, "--update", "--absent-chunks=fill")
    (source / "t2m/c/0/0/0").unlink()
    yearly = gridshift.source(source, absent_chunks="fill").t2m.resample(time="YS").max()
    with pytest.raises(gridshift.GridshiftError, match="would lose data"):
        update(cluster, tmp_path / name, yearly)
    assert gridshift.open(tmp_path / name).t2m[0].notnull().all()


def test_filling_a_failed_run_loses_nothing_that_it_has_committed(cluster, tmp_path):
    source = write(DATA, tmp_path / "in", {"time": 365})
    cluster.run(*(request := (source, dest := tmp_path / "out", *YEARLY, "--update")))
    max(dest.glob("__gridshift/*/slots/*")).unlink()
    (source / "t2m/c/0/0/0").unlink()
    assert "lose data" in cluster.run(*request, "--absent-chunks=fill", status=1)["error"]
    assert xr.open_zarr(dest).t2m.equals(DATA.t2m.resample(time="YS").max())


@pytest.mark.parametrize("lost", [range(365), [700], [1460]], ids=["first", "middle", "last"])
@pytest.mark.parametrize(
    "combine",
    [lambda t2m, index: t2m - index, lambda t2m, index: t2m.weighted(index).mean("time")],
    ids=["difference", "weights"],
)
def test_an_xarray_operand_along_time_alone_is_a_source_too(cluster, tmp_path, combine, lost):
    t2m, index = stored(DATA, tmp_path / "in"), DATA.t2m.mean(["lat", "lon"])
    update(cluster, dest := tmp_path / "out", combine(t2m, index))
    check_is_refused(cluster, dest, combine(t2m, index.drop_isel(time=lost)), "xarray operand")


def test_a_series_of_xarray_that_is_concatenated_is_a_source_too(cluster, tmp_path):
    recent, early = stored(DATA, tmp_path / "in")[50:, 0, 0], DATA.t2m[:50, 0, 0]
    update(cluster, dest := tmp_path / "out", gridshift.concat([early, recent], "time"))
    check_is_refused(cluster, dest, gridshift.concat([early[5:], recent], "time"), "xarray operand")


def test_a_window_may_slide_along_an_operand_that_lags(cluster, tmp_path):
    t2m, index = stored(DATA, tmp_path / "in"), DATA.t2m.mean(["lat", "lon"])
    for first in (0, 100):
        update(cluster, tmp_path / "out.icechunk", t2m[first : first + 400] - index[: first + 390])


@pytest.mark.parametrize("is_killed", [True, False])
def test_an_attribute_that_is_set_during_the_last_step_stays(s3, tmp_path, is_killed):
    source, dest = write(DATA, tmp_path / "in", {"time": 365}), f"{s3.bucket()}/out"
    command = ("run", str(source), dest, *YEARLY, "--update")
    support.gridshift(*command, "--sel=time=2010", env=s3.env)
    root = json.loads((s3.path(dest) / "zarr.json").read_text())
    root["attributes"]["mine"] = 1
    with ThreadPoolExecutor() as pool, Gate(s3, rb"(PUT|POST) \S*/out/t2m/c/") as gate:
        if is_killed:
            gate.kill_sender(*command)
        else:
            pool.submit(support.gridshift, *command, env=gate.node_env())
            gate.wait_for_sender()
        s3.client().put_object(
            Bucket=dest.split("/")[2], Key="out/zarr.json", Body=json.dumps(root)
        )
        if is_killed:
            support.gridshift(*command, env=s3.env)
        else:
            gate.deliver()
            pool.shutdown()
    result = xr.open_zarr(s3.path(dest))
    assert result.sizes["time"] == 4
    assert result.attrs["mine"] == 1


def test_a_reset_branch_is_compared_with_its_own_sources(cluster, tmp_path):
    first, _ = save(tmp_path, YEARS[:2])
    request = (tmp_path / "*.nc", dest := tmp_path / "out.icechunk", "--over=time", "--reduce=mean")
    cluster.run(*request)
    whole = repository(dest).lookup_branch("main")
    first.unlink()
    cluster.run(*request, "--overwrite")
    repository(dest).reset_branch("main", whole)
    assert "before 2011" in refusal(cluster, *request)


@pytest.mark.parametrize("points", [[[0, 2], [2, 0]], [0, 2]], ids=["auxiliary", "scalar"])
def test_an_added_array_keeps_all_its_coordinates(cluster, tmp_path, points):
    t2m, dest = stored(DATA, tmp_path / "in"), tmp_path / "out.icechunk"
    old, new = (t2m.isel(lat=xr.DataArray(at, dims=["point"] * np.ndim(at))) for at in points)
    update(cluster, dest, old.mean("time"))
    old.max("time").rename("tmax").to_zarr(dest, mode="a", cluster=cluster.location)
    with pytest.raises(gridshift.GridshiftError, match="tmax has been added, whose `lat`"):
        update(cluster, dest, new.mean("time"))
    assert "tmax" in update(cluster, dest, old.min("time"))


@pytest.mark.parametrize("statistic", ["mean", "count"])
def test_dates_are_reduced_over_all_years(cluster, tmp_path, statistic):
    dates = stored(DATA.time.broadcast_like(DATA.t2m).to_dataset(name="t2m"), tmp_path / "in")
    request = getattr(dates, statistic)("time")
    assert update(cluster, tmp_path / "out", request).t2m.equals(request.compute())
