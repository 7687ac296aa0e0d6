"""`gridshift.Client`, plots, results with Dask, and errors in Python's words."""

import re

import dask.array
import matplotlib.figure
import numpy as np
import pytest

import gridshift
from gridshift.api.computation import _MAX_INPUT_BYTES_BESIDE_CLUSTER
from support.clients.page import ask
from support.data.archives import synthetic, weather, write
from support.multi_user import MEAN, MultiUserCluster


@pytest.fixture
def t2m():
    return gridshift.source(synthetic("2019..2019", "40x60")).t2m


def test_a_user_sees_their_own_jobs_and_computes_on_their_cluster(
    new_cluster, tmp_path, monkeypatch
):
    site = MultiUserCluster(new_cluster(1), tmp_path)
    site.run("bo", site.era, site.bo / "secret-plan.zarr")
    earlier = site.run("ada", site.era, site.ada / "<b>.zarr", *MEAN)["id"]
    monkeypatch.setenv("GRIDSHIFT_TOKEN", site.tokens["ada"])
    monkeypatch.chdir(site.vault)
    limit = "gridshift.api.computation._MAX_INPUT_BYTES_BESIDE_CLUSTER"
    monkeypatch.setattr(limit, _MAX_INPUT_BYTES_BESIDE_CLUSTER)  # As it is outside the tests.
    largest = gridshift.source(site.era).t2m.max()

    with pytest.raises(gridshift.AccessDenied, match="temp_store="):
        largest.compute(cluster=site.folder, temp_store=site.vault)
    assert largest.compute(cluster=site.folder) == weather().t2m.max()  # It is too small for a job.
    large = gridshift.source(synthetic("2019..2019", "40x60")).t2m.max()
    assert large.compute(cluster=site.folder) == large.compute()
    with gridshift.Client(site.folder, temp_store=site.ada) as client:
        on_cluster = large.compute()
    assert large.compute() == on_cluster  # On this machine again.

    assert [(job.user, job.state) for job in client.jobs()] == [("ada", "committed")] * 3
    assert {job.user for job in client.jobs(everyone=True)} == {"ada", "bo"}
    assert client.job(earlier).result().t2m.sizes["time"] == 3
    assert ask(client.dashboard_link, "/status")["viewer"] == "ada"
    for shown in (repr(client), client._repr_html_()):
        assert client.dashboard_link.partition("#")[2] not in shown
        assert "dashboard_link" in shown
        assert earlier in shown
        assert "secret-plan" not in shown
    assert "&lt;b&gt;.zarr" in client._repr_html_()


@pytest.mark.parametrize("name", ["out.nc", "out_{year}.nc", "out.cdf"])
def test_a_job_that_wrote_netcdf_says_how_to_open_it(new_cluster, tmp_path, t2m, name):
    with gridshift.Client(new_cluster(1).location) as client:
        t2m.isel(time=slice(2)).to_netcdf(tmp_path / name)
        with pytest.raises(gridshift.GridshiftError, match=r"xarray\.open_mfdataset") as raised:
            client.job(client.jobs()[0].id).result()
    assert not isinstance(raised.value, gridshift.ResultReplaced)


def test_a_client_of_no_cluster_is_refused_and_is_not_the_default(tmp_path, t2m):
    with pytest.raises(gridshift.RequestRefused, match="no cluster"):
        gridshift.Client(tmp_path)
    assert t2m.isel(time=0).compute().shape == (40, 60)


def test_compute_may_pass_its_result_through_a_bucket(t2m, s3, monkeypatch):
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    bucket, first_day = s3.bucket(), t2m.isel(time=slice(24)).max("time")

    assert first_day.compute(temp_store=bucket).equals(first_day.compute())
    assert s3.client().list_objects_v2(Bucket=bucket.removeprefix("s3://"))["KeyCount"] == 0


def test_a_plot_shows_the_computed_values(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    t2m = gridshift.source(write(weather(), tmp_path / "in.zarr", {"time": 99})).t2m
    left, right = matplotlib.figure.Figure().subplots(1, 2)

    mesh = t2m.max("time").plot(ax=left, cluster=cluster.location)
    (line,) = t2m.max(["lat", "lon"]).plot.line(ax=right, cluster=cluster.location)

    np.testing.assert_array_equal(mesh.get_array(), weather().t2m.max("time"))
    np.testing.assert_array_equal(line.get_ydata(), weather().t2m.max(["lat", "lon"]))
    assert "[K]" in right.get_ylabel()
    with pytest.raises(gridshift.RequestRefused, match="Select or reduce first"):
        gridshift.source(synthetic("2019..2019", "300x600")).t2m.plot()


def test_results_are_dask_arrays_with_a_block_for_each_file(t2m, cluster, tmp_path):
    dest = tmp_path / "out.zarr"
    written = (
        t2m.isel(time=slice(48)).chunk(time=-1, lat=25).to_zarr(dest, cluster=cluster.location)
    )

    for result in (written, gridshift.open(dest)):
        assert isinstance(result.t2m.mean("time").data, dask.array.Array)
        assert result.t2m.chunks == ((48,), (25, 15), (60,))
    assert gridshift.open(dest, chunks=None).t2m.chunks is None


MISTAKES = {
    "sel(lat=slice(-30, 30)): this selects nothing": lambda a: a.sel(lat=slice(-30, 30)).plan(),
    'sel(time="1990"): there is no label': lambda a: a.sel(time="1990").plan(),
    "isel(lon=slice(5, 5))": lambda a: a.isel(lon=slice(5, 5)).plan(),
    "between 0 and 1": lambda a: a.quantile(90, "time").plan(),
    "a parameter twice": lambda a: a.agg(["quantile:0.9:q=0.1"], "time"),
    'memory="40MiB"': lambda a: a.plan(memory="1MiB"),
    "there is no option `synchronizer`": lambda a: a.to_zarr("x", synchronizer=True),
    "`scratch_budget`": lambda a: a.chunk(-1).plan(memory="40MiB", scratch_budget=0),
    "Choose another store": lambda a: a.to_zarr(__file__),
    "Use to_netcdf": lambda a: a.to_zarr("x.nc"),
    "there is no mode 'a'": lambda a: a.submit("x", mode="a"),
    "gridshift.apply": lambda a: a.argsort(),
    "Select or reduce it first": lambda a: float(a.mean("time")),
    "neither true nor false": lambda a: bool(a == 0),
}


@pytest.mark.parametrize("words", MISTAKES)
def test_an_error_says_in_pythons_words_what_to_do(t2m, words):
    with pytest.raises(gridshift.RequestRefused, match=re.escape(words)) as refused:
        MISTAKES[words](t2m)
    assert not re.search(r"--[a-z]|\b(DEST|FIRST|START)\b|quantile:0", str(refused.value))
