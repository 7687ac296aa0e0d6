"""An update gives a fresh run's result, and computes only what has changed."""

import random

import numpy as np
import pytest
import xarray as xr

import gridshift
import support
from gridshift import errors
from support.data.archives import weather
from support.data.growing import GrowingArchive, visible

DATA = weather(3000, (4, 5), "2010-01-01")
YEARLY = ("--by=year", "--reduce=quantile:0.9")
BASE = slice("2010", "2011")
REQUESTS = {
    "yearly p90": lambda x: x.resample(time="YS").quantile(0.9),
    "monthly means": lambda x: x.resample(time="MS").mean(),
    "a station": lambda x: x.isel(lat=1, lon=2),
    "a copy in groups": lambda x: x.chunk(time="year"),
    "a copy in long chunks": lambda x: x.chunk(time=500, lat=2),
    "the last days": lambda x: x.isel(time=slice(-400, None)).chunk(time=100),
    "booleans": lambda x: (x > 285).chunk(time=300),
    "hot days": lambda x: (x > 290).resample(time="YS").sum(),
    "a fixed base": lambda x: (
        (x > x.sel(time=BASE).quantile(0.9, "time")).resample(time="YS").sum()
    ),
    "a moving base": lambda x: (x - x.mean("time")).resample(time="YS").max(),
    "a mean": lambda x: x.mean("time"),
    "a mean in Celsius": lambda x: x.mean("time") - 273.15,
    "a mean of maxima": lambda x: x.resample(time="YS").max().mean("time"),
    "one summer cell": lambda x: x.groupby("time.season").max().sel(season="JJA").isel(lat=0),
    "a sum of all": lambda x: x.sum(),
    "hot maxima": lambda x: (x.resample(time="D").max() > 290).resample(time="YS").sum(),
    "summers": lambda x: x.sel(time=x.time.dt.season == "JJA").resample(time="YS").mean(),
    "stations": lambda x: x.isel(lat=xr.DataArray([0, 3]), lon=xr.DataArray([4, 1])),
    "a median": lambda x: x.median("time"),
    "a climatology": lambda x: x.groupby("time.month").mean(),
    "anomalies": lambda x: x.groupby("time.dayofyear") - x.groupby("time.dayofyear").mean(),
    "a rolling mean": lambda x: x.rolling(time=5, center=True).mean().resample(time="YS").max(),
}


@pytest.fixture
def archive(tmp_path):
    return GrowingArchive(DATA, tmp_path / "in", 1900, 10)


def update(cluster, request, source, dest, mode="update", **options):
    lazy = request(gridshift.source(source)["t2m"])
    lazy.to_zarr(dest, mode=mode, cluster=cluster.location, **options)


@pytest.mark.parametrize("seed", range(len(REQUESTS)))
def test_random_appends_and_corrections(cluster, tmp_path, seed):
    # Only a repository may give its chunks other labels.
    slides = list(REQUESTS)[seed] == "the last days"
    draw, dest = random.Random(seed), tmp_path / ("out.icechunk" if slides else "out")
    steps, steps_a_chunk = draw.randrange(300, 1800), draw.choice([5, 31, 73, 400])
    archive = GrowingArchive(DATA, tmp_path / "in", steps, steps_a_chunk)
    first = request = list(REQUESTS.values())[seed % len(REQUESTS)]
    update(cluster, request, archive.path, dest, draw.choice(["update", "w-"]))
    for turn in range(4):
        if draw.random() < 0.7:
            archive.append(draw.choice([1, 1, 30, 290]))
        if draw.random() < 0.6:
            archive.correct(start := draw.randrange(archive.steps), start + draw.choice([1, 30]))
        if turn == 3:
            request = draw.choice(list(REQUESTS.values()))
        try:
            # Another request may have fewer values at the same labels.
            update(cluster, request, archive.path, dest, allow_loss=request is not first)
        except errors.DestinationInUse as refusal:
            if request is first or slides or "has opened it earlier" not in str(refusal):
                raise
            xr.testing.assert_identical(gridshift.open(dest), gridshift.open(tmp_path / "fresh2"))
            update(cluster, request, archive.path, dest, "w")
        update(cluster, request, archive.path, fresh := tmp_path / f"fresh{turn}", "w-")
        xr.testing.assert_identical(gridshift.open(dest), gridshift.open(fresh))
        assert support.gridshift("verify", dest)["complete"]
    support.gridshift("delete", dest)
    assert not dest.exists()


@pytest.mark.parametrize(
    "name", ["hot maxima", "summers", "stations", "a station", "a fixed base", "a mean of maxima"]
)
def test_a_new_day_costs_at_most_two_years(cluster, tmp_path, name):
    def bytes_read() -> int:
        REQUESTS[name](gridshift.source(archive.path)["t2m"]).plan().save(plan := tmp_path / "plan")
        flags = ("--plan", plan, "--update", "--no-reuse")
        return cluster.run(archive.path, tmp_path / "out", *flags)["bytes_read"]

    steps = 24 * 3480  # Until July of the tenth year.
    data = weather(steps + 24, (4, 5), "2010-01-01", "h")
    archive = GrowingArchive(data, tmp_path / "in", steps, 24 if name == "hot maxima" else 240)
    first = bytes_read()
    archive.append(24)
    assert 0 < bytes_read() < first / 5


def test_only_the_years_that_changed_are_computed(archive, tmp_path):
    def planned() -> dict[str, str]:
        plan = support.gridshift("plan", archive.path, *YEARLY, "--update", dest)
        return {stale["label"]: stale["reason"] for stale in plan["update"]["computes"]}

    first = support.gridshift("run", archive.path, dest := tmp_path / "out", *YEARLY)
    archive.append(1)
    archive.correct(800, 830)
    assert planned() == {"2012": "inputs_changed", "2015": "new"}
    refused = support.gridshift("run", archive.path, dest, *YEARLY, status=2)
    assert "--update" in refused["error"]

    done = support.gridshift("run", archive.path, dest, *YEARLY, "--update")
    assert done["sub_shuffles_reused"] == 4
    assert done["bytes_read"] < first["bytes_read"] / 4
    support.gridshift("run", archive.path, fresh := tmp_path / "fresh", *YEARLY)
    assert visible(dest) == visible(fresh)

    assert planned() == {}
    for again in (["--update"], []):
        assert support.gridshift("run", archive.path, dest, *YEARLY, *again)["bytes_read"] == 0
    support.gridshift("run", archive.path, dest, *YEARLY, "--overwrite")


@pytest.mark.parametrize("dtype", ["f4", "f8", "i8"])
@pytest.mark.parametrize("by", ["--over=time", "--by=time.month"])
def test_partial_sums_give_the_same_bits_and_are_kept(cluster, tmp_path, dtype, by):
    data, draw = weather(30_000, (2, 3), "2010-01-01", "h"), np.random.default_rng(1)
    if dtype == "i8":
        values = draw.integers(-(2**63), 2**63, data.t2m.shape)
    else:
        exponents = draw.integers(np.finfo(dtype).minexp - 20, np.finfo(dtype).maxexp - 20, 30_000)
        values = np.ldexp(data.t2m.values.astype(dtype) - 280, exponents[:, None, None])
        # The second half cancels the first, but for one small value.
        values[15_000:, 0], values[[0, 15_000], 0] = -values[:15_000, 0], 1e-40
        values[:, 1, 0], values[5, 1, 1:], values[6, 1, 2] = np.nan, np.inf, -np.inf
    data = data.copy(data={"t2m": values.astype(dtype)})
    archive, dest = GrowingArchive(data, tmp_path / "in", 29_000, 240), tmp_path / "out"
    request = (by, "--reduce=mean", "--reduce=sum", "--no-reuse")
    cluster.run(archive.path, dest, *request, "--update")
    archive.append(1000)
    assert cluster.run(archive.path, dest, *request, "--update")["sub_shuffles_reused"] == 3
    cluster.run(archive.path, fresh := tmp_path / "fresh", *request)
    xr.testing.assert_identical(gridshift.open(dest), gridshift.open(fresh))


CLIMATOLOGIES = {
    "days of the year": lambda x: x.groupby("time.dayofyear").mean(),
    "hours": lambda x: x.groupby("time.hour").sum(),
    "two keys": lambda x: x.groupby(["time.month", "time.hour"]).max(),
    "zonal": lambda x: x.groupby("time.dayofyear").mean(["time", "lon"]),
    "some days": lambda x: x.groupby("time.dayofyear").mean().sel(dayofyear=[60, 200, 366]),
}


@pytest.mark.parametrize("name", CLIMATOLOGIES)
def test_a_climatology_reads_only_the_years_that_changed(cluster, tmp_path, name):
    def computed() -> list[str]:
        request(gridshift.source(archive.path)["t2m"]).plan().save(plan := tmp_path / "plan")
        planned = support.gridshift("plan", archive.path, "--plan", plan, "--update", dest)
        update(cluster, request, archive.path, dest)
        fresh = request(gridshift.source(archive.path)["t2m"]).to_zarr(
            tmp_path / f"fresh{archive.steps}", cluster=cluster.location
        )
        xr.testing.assert_identical(gridshift.open(dest), fresh)
        labels = [stale["label"] for stale in planned["update"]["computes"]]
        return [label.split()[-1] for label in labels if label.startswith("stage 0")]

    request, dest, steps = CLIMATOLOGIES[name], tmp_path / "out", 24 * 4747  # To 30 December 2022.
    data = weather(steps + 48, (2, 3), "2010-01-01", "h")
    archive = GrowingArchive(data, tmp_path / "in", steps, 240)
    update(cluster, request, archive.path, dest)
    archive.append(24)
    archive.correct(steps - 24 * 500, steps - 24 * 470)
    # Of a few days, it is cheaper to read all years.
    assert computed() == ["2021", "2022"] or name == "some days"
    archive.append(24)
    assert not {"2010", "2010..2013", "2014..2017"} & set(computed())


def test_a_years_sum_may_exceed_every_float(cluster, tmp_path):
    data = weather(3 * 365, (2, 3), "2013-01-01")
    values = np.random.default_rng(2).uniform(0.5, 1, data.t2m.shape) * np.finfo("f8").max
    values[:, 1] *= [-1, 2.0**-60, 2.0**-72]
    # In one row the second year cancels the first, and the third is small.
    values[365:730, 0], values[730:, 0] = -values[:365, 0], [1, 1e-300, 1e290]
    archive = GrowingArchive(data.copy(data={"t2m": values}), tmp_path / "in", 3 * 365, 73)
    request = ("--over=time", "--reduce=mean", "--reduce=sum", "--no-reuse")
    cluster.run(archive.path, dest := tmp_path / "out", *request, "--update")
    cluster.run(archive.path, fresh := tmp_path / "fresh", *request)
    assert np.isfinite(gridshift.open(dest).t2m_mean).all()
    xr.testing.assert_identical(gridshift.open(dest), gridshift.open(fresh))


def test_new_netcdf_files_cost_only_their_years(cluster, tmp_path):
    def add(year: str, offset=0):
        (DATA.sel(time=year) + offset).to_netcdf(tmp_path / f"{year}.nc")

    for year in ("2010", "2011", "2012"):
        add(year)
    cluster.run(source := tmp_path / "*.nc", dest := tmp_path / "out", *YEARLY, "--no-reuse")
    add("2013")
    add("2011", offset=1)
    assert cluster.run(source, dest, *YEARLY, "--update", "--no-reuse")["sub_shuffles_reused"] == 2
    cluster.run(source, fresh := tmp_path / "fresh", *YEARLY)
    assert visible(dest) == visible(fresh)


@pytest.mark.parametrize(
    "other",
    [
        ("--reduce=quantile:0.9", "--over=time"),
        ("--by=year", "--reduce=quantile:0.1,0.9"),
        (*YEARLY, "--sel=time=2010..2011"),
        (*YEARLY, "--chunks=lat=3"),
        ("--chunks=time=year",),
    ],
    ids=["fewer dimensions", "more dimensions", "fewer years", "other chunks", "groups"],
)
def test_another_request_leaves_nothing_of_the_first(cluster, archive, tmp_path, other):
    for turn, request in enumerate([YEARLY, other, YEARLY]):
        cluster.run(archive.path, dest := tmp_path / "out", *request, "--update")
        cluster.run(archive.path, fresh := tmp_path / f"fresh{turn}", *request)
        assert visible(dest) == visible(fresh)


def test_a_lost_chunk_is_computed_and_a_foreign_one_is_kept(cluster, archive, tmp_path):
    cluster.run(archive.path, dest := tmp_path / "out", *YEARLY)
    (chunk := dest / "t2m/c/1/0/0").write_bytes(b"?" * chunk.stat().st_size)
    before = visible(dest)
    archive.append(400)
    assert str(chunk) in cluster.run(archive.path, dest, *YEARLY, "--update", status=1)["error"]
    assert visible(dest) == before

    chunk.unlink()
    assert cluster.run(archive.path, dest, *YEARLY, "--update", "--no-reuse")["bytes_read"] == 0
    assert support.gridshift("verify", dest)["complete"]


def test_what_cannot_be_updated_is_refused(cluster, archive, tmp_path):
    cluster.run(archive.path, result := tmp_path / "out", *YEARLY)
    for source, dest, why in [
        (result, archive.path, "already holds other data"),
        (result, result, "the request reads it"),
        (archive.path, tmp_path / "out.nc", "cannot be updated in place"),
    ]:
        assert why in cluster.run(source, dest, "--var=t2m", "--update", status=2)["error"]


def test_a_dataset_from_before_an_update_is_not_read_after_it(cluster, archive, tmp_path):
    cluster.run(archive.path, dest := tmp_path / "out", *YEARLY)
    opened = gridshift.open(dest)
    archive.correct(0, 400)
    cluster.run(archive.path, dest, *YEARLY, "--update")
    with pytest.raises(errors.ResultReplaced, match="was updated"):
        opened.load()


def test_an_operand_along_time_counts_only_where_it_is_used(cluster, archive, tmp_path):
    def reused(heavy_day):
        x = gridshift.source(archive.path)["t2m"]
        weights = x.time.dt.days_in_month + 1000 * (np.arange(x.sizes["time"]) == heavy_day)
        request = (x * weights).resample(time="YS").max()
        job = request.submit(tmp_path / "out", mode="update", cluster=cluster.location)
        np.testing.assert_array_equal(next(iter(job.result().values())), request.compute())
        return job.status().sub_shuffles_reused

    reused(heavy_day=364)
    archive.append(10)
    assert [reused(heavy_day) for heavy_day in (364, 365, 729)] == [5, 4, 5]
