"""The Python client: an expression gives what it gives in xarray, and jobs end when they should."""

import datetime
import lzma
import os
import pickle
import shutil
import signal
import subprocess
import sys

import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
from xarray.groupers import TimeResampler

import gridshift
from support import wait_until
from support.data.archives import weather, write
from support.data.cf_archive import cf_dataset, write_cf_archive
from support.hosted import gone

ENDLESS = "synth://?years=1980..2024&grid=1500x3000&seed=7"
OPS = ("median", "mean", "sum", "count", "min", "max", "var", "std")


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    return write_cf_archive(tmp_path_factory.mktemp("api") / "in.zarr")


@pytest.fixture
def t2m(archive):
    return gridshift.source(archive)["t2m"]


@pytest.fixture
def dest(tmp_path):
    return tmp_path / "out.zarr"


def assert_like_xarray(ours: xr.DataArray, theirs: xr.DataArray):
    assert ours.dims == theirs.dims
    xr.testing.assert_allclose(ours, theirs, rtol=1e-12)
    for name in theirs.coords:
        attrs = {key: value for key, value in theirs[name].attrs.items() if key != "bounds"}
        assert attrs.items() <= ours[name].attrs.items()


XARRAY_EXPRESSIONS = {
    **{op: lambda a, op=op: getattr(a.resample(time="YS"), op)() for op in OPS},
    "main job": lambda a: a.sel(time=slice("2019", "2020")).resample(time="YS").quantile(0.9),
    "several q": lambda a: a.resample(time="MS").quantile([0.9, 0.1], method="median_unbiased"),
    "a list of one q": lambda a: a.resample(time="YS").quantile([0.5]),
    "q over time": lambda a: a.quantile([0.25, 0.75], "time"),
    "days": lambda a: a.sel(time="2019-02").resample(time="1D").max(),
    "over space": lambda a: a.mean(["lat", "lon"]),
    "over everything": lambda a: a.sum(),
    "periods and space": lambda a: a.resample(time="MS").mean(...),
    "one number": lambda a: a.sel(lat=55.0).resample(time="YS").min(),
    "one index": lambda a: a.isel(lon=-1, lat=slice(-4, None)).max(),
    "one instant": lambda a: a.sel(time="2019-03-01T12"),
    "one datetime": lambda a: a.sel(time=np.datetime64("2019-03-01")),
    "one month": lambda a: a.sel(time="2019-03"),
    "open ends": lambda a: a.sel(time=slice(None, "2019-01"), lat=slice(58, None)),
    "sel, then isel": lambda a: a.sel(time="2019").isel(time=slice(3, -3)),
    "isel, then sel": lambda a: a.isel(time=slice(90)).sel(time="2019"),
    "twice": lambda a: a.sel(time="2019").sel(time="2019-03").isel(lon=slice(2, 6)).isel(lon=1),
    "a date": lambda a: a.sel(time=slice(None, datetime.date(2019, 2, 1))),
    "drop": lambda a: a.sel(lat=55.0, drop=True).isel(time=7, drop=True).isel(lon=0),
    "an offset": lambda a: a.resample(time=pd.offsets.MonthBegin()).min(),
    "usual keywords": lambda a: a.std(dim="time", skipna=True, ddof=0, keep_attrs=True),
    "year ends": lambda a: a.resample(time="YE").mean(),
    "month ends": lambda a: a.resample(time=TimeResampler("ME", label="right")).quantile([0.1, 1]),
    "groupby": lambda a: a.groupby("time.year").quantile(0.9),
    "ddof": lambda a: a.resample(time="MS").std(ddof=1),
    "too few for ddof": lambda a: a.isel(time=slice(60)).resample(time="D").var(ddof=1),
    "skipna": lambda a: a.resample(time="MS").mean(skipna=False),
    "skipna of quantiles": lambda a: a.resample(time="MS").quantile([0.1, 0.9], skipna=False),
    "min_count": lambda a: a.resample(time="MS").sum(min_count=60),
    "nearest": lambda a: a.sel(lat=56.25, lon=-3, time="2019-03-01T07", method="nearest"),
    "lists": lambda a: a.sel(lat=[55.0]).isel(lon=[2, 3, 4], time=range(40)).max("time"),
    "one length": lambda a: a.isel(time=slice(9)).chunk(3).chunk({"time": None, "lat": -1}),
}


@pytest.mark.parametrize("variables", ["t2m", ["t2m", "rain"]], ids=["DataArray", "Dataset"])
@pytest.mark.parametrize("words", XARRAY_EXPRESSIONS.values(), ids=XARRAY_EXPRESSIONS)
@pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore:Slicing with a datetime.date")
def test_an_expression_gives_what_it_gives_in_xarray(cluster, archive, dest, words, variables):
    ours = words(gridshift.source(archive)[variables]).to_zarr(dest, cluster=cluster.location)
    with xr.set_options(use_flox=False, use_numbagg=False, use_bottleneck=False):
        theirs = words(xr.open_zarr(archive, chunks=None)[variables].astype("f8"))
    for array in theirs.data_vars.values() if isinstance(theirs, xr.Dataset) else [theirs]:
        assert_like_xarray(ours[array.name], array)


def test_a_label_that_occurs_twice_selects_both(cluster, tmp_path, dest):
    overlapping = weather(9).isel(time=[0, 1, 2, 2, 3])
    source, day = write(overlapping, tmp_path / "in", {}), np.datetime64("2019-01-03")
    ours = gridshift.source(source).sel(time=day).to_zarr(dest, cluster=cluster.location)
    xr.testing.assert_equal(ours, overlapping.sel(time=day))


def test_month_ends_follow_the_calendar(cluster, tmp_path, dest):
    days = weather(100, calendar="360_day", use_cftime=True)
    source = gridshift.source(write(days, tmp_path / "in", {"time": 31}))
    ours = source.resample(time="ME").max().to_zarr(dest, cluster=cluster.location)
    xr.testing.assert_equal(ours["t2m"], days["t2m"].resample(time="ME").max())


@pytest.mark.filterwarnings("ignore:Numcodecs codecs are not in the Zarr version 3")
def test_what_cannot_be_read_is_refused_unless_it_is_left_out(cluster, tmp_path, dest):
    days = weather(100)
    days = days.assign(orography=days["t2m"].isel(time=0, drop=True), version=3, odd=days["t2m"])
    raw = {"format": lzma.FORMAT_RAW, "filters": [{"id": lzma.FILTER_LZMA2}]}
    days["odd"].encoding = {"compressors": [{"name": "numcodecs.lzma", "configuration": raw}]}
    days.to_zarr(tmp_path / "in", group="surface", consolidated=False)
    with pytest.raises(gridshift.RequestRefused, match="in a group"):
        gridshift.source(tmp_path / "in")
    with pytest.warns(UserWarning, match="leaving out odd.*lzma"):
        surface = gridshift.source(tmp_path / "in", group="surface")
    for whole in (
        surface,
        surface.max("time"),
        surface.drop_vars("orography") * 2,
        surface.agg(["min", "max"], "time"),
        surface.polyfit("time", 1),
        gridshift.merge([surface]),
        gridshift.DataTree.from_dict({"all": surface}),
    ):
        with pytest.raises(gridshift.RequestRefused, match=r"(?s)odd cannot be read.*drop_vars"):
            whole.to_zarr(dest, cluster=cluster.location)
    assert "lzma" in cluster.run(tmp_path / "in/surface", dest, "--reduce=max", status=2)["error"]
    surface[["t2m"]].max("time").plan()
    surface.assign(odd=surface["t2m"]).plan()
    peaks = surface.max("time").drop_vars("odd").to_zarr(dest, cluster=cluster.location)
    assert set(peaks) == {"orography", "t2m", "t2m_count", "version"}


def test_a_repeat_with_other_keywords_is_not_reused(cluster, t2m, tmp_path):
    def variance(name, **keywords):
        first = t2m.isel(time=slice(30)).var("time", **keywords)
        return first.to_zarr(tmp_path / name, cluster=cluster.location)["t2m"]

    assert (variance("sample", ddof=1) > variance("population")).all()
    assert variance("strict", skipna=False).isnull().any()


def test_attributes_are_kept(cluster, t2m, dest):
    result = t2m.resample(time="YS").quantile(0.9).to_zarr(dest, cluster=cluster.location)
    assert cf_dataset()["t2m"].attrs.items() <= result["t2m"].attrs.items()
    assert result.attrs["institution"] == cf_dataset().attrs["institution"]


def test_attributes_can_be_left_behind(cluster, archive, dest):
    mean = gridshift.source(archive)[["t2m"]].mean("time", keep_attrs=False)
    assert mean.attrs == mean.t2m.attrs == {}
    for result in (mean.to_zarr(dest, cluster=cluster.location), xr.open_zarr(dest)):
        assert list(result.attrs) == ["history"]
        assert result["t2m"].attrs.keys() <= {"ancillary_variables"}
        assert result["lat"].attrs["units"] == "degrees_north"


def test_several_reductions_in_one_read(cluster, t2m, dest):
    job = t2m.agg(["mean", "quantile:0.1,0.9"], "time").submit(dest, cluster=cluster.location)
    assert set(job.result().data_vars) >= {"t2m_mean", "t2m_quantile", "t2m_count"}
    assert (job.status().state, job.status().elements) == ("committed", cf_dataset()["t2m"].size)


def test_python_resumes_what_the_command_line_began(cluster, archive, t2m, dest):
    cluster.run(archive, dest, "--var=t2m", "--by=year", "--reduce=max")
    job = t2m.resample(time="YS").max().submit(dest, cluster=cluster.location)
    job.result()
    assert job.status().sub_shuffles_reused == job.status().sub_shuffles > 0


def test_plan_is_a_table():
    t2m = gridshift.source("synth://?years=1980..2024&grid=300x600&seed=7")["t2m"]
    tiles = t2m.sel(time=slice("2019", "2020")).chunk(time="year", lat=75, lon=75)
    plan = tiles.resample(time="YS").quantile(0.9).plan()
    assert (plan.sub_shuffles, plan.input_chunks) == (2, 17_544)
    assert ["read", "12.6", "GB"] in [line.split() for line in repr(plan).splitlines()]
    assert "<td>17,544</td>" in plan._repr_html_()


REFUSED = {
    "between 0 and 1": lambda a: a.quantile(90, "time"),
    "latitude": lambda a: a.sel(latitude=slice(0, 1)),
    "selects nothing of lat": lambda a: a.isel(lat=slice(0, 4, -2)),
    "not all values found": lambda a: a.sel(lat=[50, 55.1]),
    "cannot resample by 'B'": lambda a: a.resample(time="B").mean(),
    "must include 'time'": lambda a: a.resample(time="YS").mean("lat"),
    "no origin or offset": lambda a: a.resample(time=TimeResampler("YS", offset="1h")).max(),
    "Give one length": lambda a: a.chunk(lat=(2, 4)),
    "Invalid fill method": lambda a: a.sel(lat=55.1, method="best"),
    "no variance": lambda a: a.resample(time="YS").mean(ddof=1),
    "no option `mode`": lambda a: a.plan(mode="w"),
}


@pytest.mark.parametrize(("message", "words"), REFUSED.items(), ids=REFUSED)
def test_a_bad_request_is_refused_and_writes_nothing(t2m, dest, message, words):
    with pytest.raises(gridshift.RequestRefused, match=message):
        words(t2m).submit(dest)
    assert not dest.exists()


def test_a_failure_carries_the_engines_message(cluster, archive, tmp_path, dest):
    damaged = shutil.copytree(archive, tmp_path / "damaged.zarr")
    (damaged / "t2m/c/3/0/0").unlink()
    with pytest.raises(gridshift.JobFailed, match=r'(?s)t2m/c/3/0/0.*absent_chunks="fill"'):
        gridshift.source(damaged)["t2m"].count("time").to_zarr(dest, cluster=cluster.location)
    lenient = gridshift.source(damaged, absent_chunks="fill")["t2m"]
    counts = lenient.count("time").to_zarr(dest, cluster=cluster.location)["t2m"]
    assert counts.sum() == cf_dataset()["t2m"].drop_isel(time=range(150, 200)).count()


@pytest.mark.parametrize("layout", ["groups", "rectilinear"])
def test_open_joins_either_layout(cluster, archive, dest, layout):
    months = gridshift.source(archive).chunk(time=TimeResampler("MS"), lat=4)
    months.to_zarr(dest, cluster=cluster.location, layout=layout)
    whole = xr.open_zarr(archive, chunks=None)
    for result in (gridshift.open(dest), xr.open_dataset(dest, engine="gridshift")):
        for at in (slice(None, None, -7), [3, 500, 90], 100, slice(0, 0)):
            xr.testing.assert_identical(result["rain"].isel(time=at), whole["rain"].isel(time=at))
        xr.testing.assert_identical(result.assign_attrs(history="made up"), whole)
    chunked = pickle.loads(pickle.dumps(gridshift.open(dest, chunks={})["t2m"]))
    assert chunked.chunksizes["time"][:3] == (24, 62, 56)
    xr.testing.assert_identical(chunked.compute(), whole["t2m"])


def test_open_tells_absent_from_nan(cluster, t2m, dest):
    lazy = t2m.chunk(time="year").to_zarr(dest, cluster=cluster.location)
    shutil.rmtree(dest / "2019/t2m/c")
    assert lazy["t2m"].sel(time="2019").isnull().all(), "it was read before it was asked for"
    with pytest.raises(gridshift.IncompleteResult, match="2019"):
        gridshift.open(dest)
    partial = gridshift.open(dest, partial=True)
    present = partial["t2m_present"]
    assert (present == (partial["time"].dt.year != 2019)).all()
    assert partial["t2m"].isnull().where(present, False).any()


def test_open_tells_which_shard_is_absent(cluster, dest):
    t2m = gridshift.source("synth://?years=2019..2019&grid=41x53&seed=7")["t2m"]
    stored = t2m.isel(time=slice(24)).chunk(lat=1, lon=1).max("time")
    expected = t2m.isel(time=slice(24)).to_zarr(dest.with_name("copy"), cluster=cluster.location)
    result = stored.to_zarr(dest, cluster=cluster.location)
    np.testing.assert_array_equal(result["t2m"], expected["t2m"].max("time"))
    (dest / "t2m_count/c/1/1").unlink()
    partial = gridshift.open(dest, partial=True)
    assert (partial["t2m_count"] == -1).sum() > 1
    assert (partial["t2m_count_present"] == (partial["t2m_count"] != -1)).all()


def test_a_result_on_s3(s3, t2m, monkeypatch):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    dest = f"{s3.bucket()}/out.zarr"
    t2m.chunk(time="year").to_zarr(dest, nodes=1)
    result = gridshift.open(dest, partial=True)
    xr.testing.assert_identical(result["t2m"], cf_dataset()["t2m"])
    assert result["t2m_present"].all()


@pytest.mark.parametrize("shared", [False, True], ids=["own nodes", "a cluster"])
def test_cancel(new_cluster, dest, shared):
    where = {"cluster": new_cluster(1).location} if shared else {"nodes": 1, "threads": 1}
    job = gridshift.source(ENDLESS)["t2m"].resample(time="YS").max().submit(dest, **where)
    wait_until(lambda: job.status().state == "running", "the job to run")
    assert job.cancel().state == "cancelled"
    with pytest.raises(gridshift.JobCancelled):
        job.result()


def start_endless_job(dest, options: str) -> subprocess.Popen:
    """Starts a Python process, and returns once it is waiting for its job."""
    script = f"""
import gridshift, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
yearly = gridshift.source({ENDLESS!r})["t2m"].resample(time="YS").max()
yearly.to_zarr({os.fspath(dest)!r}, progress=True, {options})
"""
    python = subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE)
    assert python.stderr.read(2) == b"\r["
    return python


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL], ids=lambda ending: ending.name)
def test_nothing_outlives_python(tmp_path, dest, ending):
    scratch = tmp_path / "scratch"
    with start_endless_job(dest, f"nodes=2, threads=1, scratch={str(scratch)!r}") as python:
        engine = psutil.Process(python.pid).children(recursive=True)
        python.send_signal(ending)
        python.communicate()
    assert len(engine) == 5, "the idle engine, the run, its two nodes, and the shell that cleans up"
    wait_until(lambda: gone(engine), "the engine to end")
    assert not list(scratch.iterdir())


def test_an_interrupt_cancels_the_job_on_a_cluster(new_cluster, dest):
    cluster = new_cluster(1)
    with start_endless_job(dest, f"cluster={str(cluster.location)!r}") as python:
        python.send_signal(signal.SIGINT)
        assert b"KeyboardInterrupt" in python.communicate()[1]
    assert [job["state"] for job in cluster.status()["jobs"]] == ["cancelled"]


def test_progress_in_a_terminal(cluster, t2m, dest, capsys):
    t2m.resample(time="YS").max().to_zarr(dest, cluster=cluster.location)
    assert capsys.readouterr().err == ""
    t2m.resample(time="YS").max().to_zarr(dest, cluster=cluster.location, progress=True)
    assert "[####################] 100%" in capsys.readouterr().err
