"""The same code gives the same answer through the HTTPS API, or a refusal that names the cause."""

import multiprocessing
import pickle
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr

import gridshift as gs
from gridshift.remote.store import RemoteStore
from support import files, gridshift, wait_until
from support.data.archives import weather, write
from support.faults.link import Link


def noise(like: gs.DataArray, seed=0) -> xr.DataArray:
    values = np.random.default_rng(seed).random(like.shape)
    return xr.DataArray(values, {dim: like[dim].values for dim in like.dims}, like.dims)


def masks(t2m):
    field = noise(t2m.isel(time=0))
    return xr.concat([field > 0.5, field > 0.2], "region").assign_coords(region=["a", "b"])


def halves(t2m):
    return t2m.isel(time=slice(100)), t2m.isel(time=slice(100, None))


REQUESTS = {
    "quantile": lambda t2m: t2m.resample(time="YS").quantile(0.9),
    "anomaly": lambda t2m: t2m.groupby("time.month") - t2m.groupby("time.month").mean(),
    "weights": lambda t2m: t2m.weighted(np.cos(np.deg2rad(t2m.lat))).mean(["lat", "lon"]),
    "operand": lambda t2m: (t2m * noise(t2m)).max("time"),
    "regrid": lambda t2m: t2m.regrid(45).mean("time"),
    "regions": lambda t2m: t2m.regions(masks(t2m)).mean(),
    "climate": lambda t2m: gs.climate.su(t2m, thresh=10),
    "concat": lambda t2m: gs.concat(halves(t2m), "time"),
    "merge": lambda t2m: gs.merge([t2m.min("time").rename("low"), t2m.max("time").rename("high")]),
    "xarray's own": lambda t2m: t2m.differentiate("lat").max("lon"),
    "dot": lambda t2m: gs.dot(t2m, noise(t2m.isel(time=0)), dim=["lat", "lon"]),
    "computed keys": lambda t2m: t2m.groupby((t2m > 280).rename("is_warm")).mean(),
    "mask of its own": lambda t2m: t2m.isel(lat=t2m.mean(["time", "lon"]).compute() > 0).std(),
}


@pytest.fixture(scope="module")
def ada(institute) -> gs.RemoteClient:
    return institute.connect()


@pytest.fixture
def t2m(ada, institute) -> gs.DataArray:
    return ada.source(institute.era).t2m


@pytest.mark.parametrize("name", REQUESTS)
def test_a_request_gives_what_it_gives_locally(institute, t2m, name):
    here, there = REQUESTS[name](gs.source(institute.era).t2m), REQUESTS[name](t2m)
    assert repr(there) == repr(here)
    assert there.plan().bytes_read == here.plan().bytes_read
    results = [there.compute(), here.compute()]
    for result in results:
        result.attrs.pop("history", None)  # It says whether a job has run.
    xr.testing.assert_identical(*results)


def test_an_operand_may_be_longer_than_a_call(ada, institute, dest, tmp_path):
    source = "synth://?years=2001..2001&grid=12x20"
    field = ada.source(source).t2m
    operand = noise(field)
    assert operand.nbytes > ada.remote.greeting["max_body_bytes"]
    product = (field * operand).max("time")
    expected = (gs.source(source).t2m * operand).max("time").compute()
    xr.testing.assert_equal(product.compute(), expected)
    product.plan().save(tmp_path / "plan.json")
    gridshift("run", source, tmp_path / "saved.zarr", f"--plan={tmp_path / 'plan.json'}")
    xr.testing.assert_equal(gs.open(tmp_path / "saved.zarr").t2m, expected)


def test_files_are_joined(ada, institute, tmp_path):
    (folder := institute.data / tmp_path.name).mkdir()
    whole = xr.open_zarr(institute.era).load().drop_encoding()
    paths = [str(folder / f"{number}.nc") for number in range(2)]
    for part, path in zip(halves(whole), paths, strict=True):
        part.to_netcdf(path)
    joined = [
        ada.source(f"{folder}/*.nc"),
        ada.open_mfdataset(paths, preprocess=lambda part: part[["t2m"]]),
        gs.concat([ada.source(path) for path in paths], "time"),
    ]
    for dataset in joined:
        np.testing.assert_array_equal(dataset.t2m.values, whole.t2m)


@pytest.mark.parametrize("suffix", [".zarr", ".icechunk"])
def test_a_result_is_written_updated_overwritten_and_deleted(ada, institute, dest, suffix):
    dest, data = dest.replace(".zarr", suffix), weather()
    source = write(data.isel(time=slice(200)), institute.data / f"{Path(dest).name}.zarr", {})

    def daily():
        return ada.source(source).t2m.resample(time="D")

    first = daily().max().to_zarr(dest)
    xr.testing.assert_equal(first.t2m, daily().max().compute())
    shutil.rmtree(source)
    write(data, source, {})
    updated = daily().max().to_zarr(dest, mode="update")
    xr.testing.assert_equal(updated.t2m, daily().max().compute())
    with pytest.raises(gs.DestinationInUse):
        daily().min().to_zarr(dest)
    xr.testing.assert_equal(daily().min().to_zarr(dest, mode="w").t2m, daily().min().compute())
    xr.testing.assert_identical(ada.open(dest), gs.open(dest))
    assert ada.delete(dest)
    assert not ada.delete(dest)
    assert not Path(dest).exists()


@pytest.mark.parametrize(
    "options", [{}, {"layout": "rectilinear"}, {"zarr_format": 2}, {"consolidated": False}]
)
def test_every_layout_opens(ada, t2m, dest, options):
    written = t2m.chunk(time="month").to_zarr(dest, **options)
    xr.testing.assert_equal(written.t2m, t2m.compute())
    xr.testing.assert_identical(ada.open(dest), gs.open(dest))


@pytest.fixture
def large(ada, dest) -> str:
    """A result of 25 MB, which does not travel as it is opened."""
    source = ada.source("synth://?years=2001..2001&grid=24x30").t2m
    source.chunk(time=-1, lat=6, lon=6).to_zarr(dest, codec="none")
    return dest


def test_only_what_is_looked_at_travels_and_cuts_cost_only_time(institute, large):
    with Link(institute.port) as link:
        opened = institute.connect(url=link.url).open(large, chunks=None).t2m
        link.cut_every(300_000)
        series = opened.isel(lat=7, lon=7).load()
        assert link.cuts > 2
        assert link.received_bytes < opened.nbytes / 10
    xr.testing.assert_identical(series, gs.open(large).t2m.isel(lat=7, lon=7))


def test_a_lost_chunk_is_an_error_unless_the_result_is_opened_as_partial(ada, large):
    opened = ada.open(large)
    min(files(Path(large, "t2m/c"))).unlink()
    with pytest.raises(gs.IncompleteResult):
        opened.load()
    with pytest.raises(gs.IncompleteResult):
        ada.open(large)
    xr.testing.assert_identical(ada.open(large, partial=True), gs.open(large, partial=True))


def test_a_result_that_was_overwritten_is_not_mixed_with_the_new(ada, t2m, large):
    opened = ada.open(large)
    t2m.to_zarr(large, mode="w")
    with pytest.raises(gs.ResultReplaced):
        opened.load()


def test_a_result_is_not_overwritten_from_its_own_lazy_values(ada, t2m, dest):
    mean = t2m.mean("time").to_zarr(dest).t2m
    with pytest.raises(gs.DestinationInUse, match="the request reads it"):
        (t2m.max("time") - mean).to_zarr(dest, mode="w")


def first_series(lazy):
    return lazy.isel(lat=0, lon=0).values


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_another_process_has_its_own_connection(ada, institute, large, monkeypatch, start):
    monkeypatch.setenv("GRIDSHIFT_TOKEN", institute.tokens["ada"])
    arrays = [ada.open(large, chunks=None).t2m, ada.source(large).t2m]
    assert institute.tokens["ada"].encode() not in pickle.dumps(arrays)
    with multiprocessing.get_context(start).Pool(1) as pool:
        for values in pool.map(first_series, arrays):
            np.testing.assert_array_equal(values, first_series(arrays[0]))


def test_a_job_is_listed_and_followed_by_another_connection(ada, institute, t2m, dest):
    job = t2m.mean("time").submit(dest)
    later = institute.connect()
    assert job.id in [status.id for status in later.jobs()]
    xr.testing.assert_equal(later.job(job.id).result().t2m, t2m.mean("time").compute())
    assert job.status().state == "committed"
    assert job.id in repr(later)
    assert later.dashboard_link.startswith("https://")
    assert job.id not in [status.id for status in institute.connect("bo").jobs()]
    with pytest.raises(gs.AccessDenied):
        institute.connect("bo").open(dest)


def test_a_job_is_cancelled(ada, dest):
    job = ada.source("synth://?years=1700..2200&grid=225x450").t2m.mean("time").submit(dest)
    assert job.cancel().state == "cancelled"
    with pytest.raises(gs.JobCancelled):
        job.result()


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_ctrl_c_before_the_answer_withdraws_the_job_or_says_that_it_could_not(
    institute, dest, monkeypatch, is_cut_off
):
    ada, errors = institute.connect(), [gs.ConnectionFailed("cut off")] * is_cut_off
    errors.append(KeyboardInterrupt())

    def call(method, *arguments, call=ada.remote.connection.call, **options):
        answer = call(method, *arguments, **options)
        if method == "PUT" and errors:
            raise errors.pop()
        return answer

    monkeypatch.setattr(ada.remote.connection, "call", call)
    with pytest.raises(KeyboardInterrupt) as interrupt:
        ada.source("synth://?years=1700..2200&grid=225x450").t2m.mean("time").submit(dest)
    (job,) = (ada.job(status.id) for status in ada.jobs() if status.dest == dest)
    assert hasattr(interrupt.value, "__notes__") == is_cut_off
    if is_cut_off:
        job.cancel()
    with pytest.raises(gs.JobCancelled):
        job.wait()


def test_a_small_question_takes_few_round_trips_and_leaves_nothing(institute):
    with Link(institute.port) as link:
        ada = institute.connect(url=link.url)
        t2m = ada.source(institute.era).t2m
        t2m.sel(lat=slice(None, 0)).resample(time="YS").quantile(0.9).compute()
        assert link.round_trips <= 12
        assert link.connections == 1
        passed_through = Path(ada.jobs()[0].dest)
        wait_until(lambda: not passed_through.exists(), "the temporary result to go")


def test_the_result_of_a_compute_that_lost_its_network_is_kept(institute, monkeypatch):
    def lost(*_):
        monkeypatch.undo()
        raise gs.ConnectionFailed("the lid is closed")

    ada = institute.connect()
    mean = ada.source(institute.era).t2m.mean("time")
    monkeypatch.setattr(ada.remote, "pinned", lost)
    with pytest.raises(gs.ConnectionFailed):
        mean.compute()
    kept = ada.job(ada.jobs()[0].id).result()
    xr.testing.assert_equal(kept.t2m, mean.compute())


@pytest.mark.parametrize("options", [{}, {"codec": "none"}, {"memory": "200MiB"}])
def test_netcdf_has_the_same_bytes(institute, t2m, tmp_path, options):
    for name, source in {"here": gs.source(institute.era).t2m, "there": t2m}.items():
        source.resample(time="D").mean().to_netcdf(tmp_path / name / "mean.nc", **options)
    assert [*files(tmp_path / "there")] == [tmp_path / "there/mean.nc"]
    assert (tmp_path / "there/mean.nc").read_bytes() == (tmp_path / "here/mean.nc").read_bytes()


def test_a_download_that_fails_leaves_nothing(ada, tmp_path, monkeypatch):
    def fetch(store, key, fetch=RemoteStore.fetch):
        if key.startswith("t2m/c/2/"):
            raise gs.IncompleteResult("this chunk is lost")
        return fetch(store, key)

    monkeypatch.setattr(RemoteStore, "fetch", fetch)
    t2m = ada.source("synth://?years=2001..2001&grid=8x8").t2m.chunk(time=500)
    with pytest.raises(gs.IncompleteResult):
        t2m.to_netcdf(tmp_path / "t2m.nc")
    assert [*tmp_path.iterdir()] == []


def test_no_call_with_an_operand_is_longer_than_a_proxy_usually_takes(ada, monkeypatch):
    def call(method, route, body=None, call=ada.remote.connection.call, **options):
        assert len(body or b"") <= 1 << 20
        return call(method, route, body, **options)

    monkeypatch.setattr(ada.remote.connection, "call", call)
    source = "synth://?years=2001..2001&grid=4x5"
    there, here = ada.source(source).t2m, gs.source(source).t2m
    xr.testing.assert_equal(*((it * noise(here)).max("time").compute() for it in (there, here)))


def test_a_series_of_files_is_continued_only_by_its_name(t2m, tmp_path):
    daily, days = t2m.resample(time="D").max(), tmp_path / "{year}{month}{day}.nc"
    assert len(daily.isel(time=slice(2)).to_netcdf(days)) == 2
    with pytest.raises(gs.DestinationInUse, match="series="):
        daily.isel(time=slice(2, 3)).to_netcdf(days)
    for day in range(2):
        daily.isel(time=[day]).to_netcdf(tmp_path / "named" / days.name, series="tmax")
    assert len(files(tmp_path / "named")) == 2


REFUSED = {
    "append_dim": lambda it: it.t2m.to_zarr(it.dest, append_dim="time"),
    "function": lambda it: it.t2m.reduce(lambda values, axis: values.sum(axis), "time"),
    "`threads`": lambda it: it.t2m.mean().compute(threads=2),
    "`trace`": lambda it: it.t2m.to_zarr(it.dest, trace="trace.json"),
    "temp_store": lambda it: it.t2m.mean().compute(temp_store="/tmp"),
    "storage_options": lambda it: it.ada.source("s3://bucket/a", storage_options={"key": "k"}),
    "no absolute path": lambda it: it.t2m.to_zarr("out.zarr"),
    "cannot be listed": lambda it: it.ada.open_mfdataset("/a/*.nc", preprocess=lambda part: part),
    "cannot open a Dataset": lambda it: it.ada.source(weather()),
    "on this machine": lambda it: it.t2m - it.local,
    "on this machine and": lambda it: gs.concat([it.local, it.t2m], "member"),
    "one request cannot read": lambda it: gs.merge([it.t2m, it.bos.rename("other")]),
    "no other cluster": lambda it: it.t2m.mean().compute(cluster=it.folder),
    "`source` method": lambda it: it.local.mean().compute(cluster=it.ada),
}


@pytest.mark.parametrize("cause", REFUSED)
def test_what_cannot_work_is_refused_by_name(ada, institute, t2m, dest, cause):
    local, bos = gs.source(institute.era).t2m, institute.connect("bo").source(institute.era).t2m
    given = SimpleNamespace(ada=ada, t2m=t2m, dest=dest, local=local, bos=bos)
    given.folder = institute.folder
    with pytest.raises(gs.RequestRefused, match=cause):
        REFUSED[cause](given)
