"""An update is compared with the result that it would replace, and loses no value unless it may."""

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift
import support
from support.data.archives import weather, write
from support.data.growing import visible
from support.multi_user import MultiUserCluster

DATA = weather(900, (4, 6), "2010-01-01")
YEARLY = ("--by=year", "--reduce=quantile:0.9", "--update")
PACKED = {"t2m": {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280, "_FillValue": -9999}}
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


def blanked(data, *where):
    data = data.copy(deep=True)
    data.t2m[where] = np.nan
    return data


def yearly(t2m):
    return t2m.resample(time="YS").max()


class Result:
    """A result of `request`, whose source is written anew for each update."""

    def __init__(self, cluster, home, request, name="out", **options):
        self.path, self._source, self._request = home / name, home / "in", request
        self._options = options | {"cluster": cluster.location}

    def update(self, data, **options):
        data.to_zarr(self._source, mode="w", encoding={"t2m": {"chunks": (100, 4, 6)}})
        lazy = self._request(gridshift.source(self._source, absent_chunks="fill").t2m)
        return lazy.to_zarr(self.path, mode="update", **self._options | options).load()

    def check_refuses(self, data, match):
        before = gridshift.open(self.path).load()
        with pytest.raises(gridshift.GridshiftError, match=f"(?s)lose data.*{match}.*allow_loss="):
            self.update(data)
        xr.testing.assert_identical(gridshift.open(self.path), before)


@pytest.mark.parametrize(
    ("request_", "name", "options"),
    [
        (yearly, "out", {}),
        (yearly, "out.icechunk", {}),
        (yearly, "out", {"zarr_format": 2, "encoding": PACKED}),
        (lambda t2m: t2m.chunk(time=300), "out.icechunk", {"encoding": PACKED}),
        (lambda t2m: t2m.chunk(time="year"), "out", {}),
        (lambda t2m: t2m.chunk(time="year"), "out", {"layout": "rectilinear"}),
        (
            lambda t2m: t2m,
            "out",
            {"encoding": {"t2m": {"chunks": (50, 2, 3), "shards": (300, 4, 6)}}},
        ),
        (lambda t2m: (t2m - 273.15).transpose("lon", "time", "lat"), "out", {"zarr_format": 2}),
        (lambda t2m: t2m.resample(time="YS").reduce(np.nanmax), "out", {}),
    ],
    ids=[
        "counts",
        "repository",
        "packed",
        "copy",
        "groups",
        "rectilinear",
        "shards",
        "formula",
        "function",
    ],
)
@pytest.mark.filterwarnings("ignore:All-NaN")
def test_no_value_becomes_missing(cluster, tmp_path, request_, name, options):
    result = Result(cluster, tmp_path, request_, name, **options)
    before = result.update(DATA.isel(time=slice(800)))
    pruned = blanked(DATA, slice(365, 730), 1, 2)
    cells = int(before.t2m.sel(time="2011").isel(lat=1, lon=2).count())
    result.check_refuses(pruned, f"`t2m` would become missing in {cells} cell.*time = 2011-01-0")
    assert result.update(DATA + 1).t2m.mean() > before.t2m.mean() + 0.5
    assert (
        result.update(pruned, allow_loss=True).t2m.sel(time="2011").isel(lat=1, lon=2).count() == 0
    )


@pytest.mark.parametrize(
    "request_",
    [yearly, lambda t2m: t2m.count("time"), lambda t2m: t2m.groupby("time.month").mean()],
    ids=["yearly", "count", "climatology"],
)
def test_no_count_falls_though_another_rises(cluster, tmp_path, request_):
    result, whole = Result(cluster, tmp_path, request_), DATA.fillna(280)
    result.update(blanked(whole, slice(20), 0, 0))
    result.check_refuses(blanked(whole, 5, 3, 3), r"would fall in 1 cell.*lon = 180")


@pytest.mark.parametrize(
    "request_",
    [
        lambda t2m: t2m.resample(time="YS").quantile(0.9),
        lambda t2m: (t2m - 273.15).mean("time"),
        lambda t2m: t2m.groupby("time.season").max(),
        lambda t2m: yearly(t2m) - 273.15,
        lambda t2m: t2m.weighted(t2m.time.dt.days_in_month).mean("time"),
    ],
    ids=["yearly", "all", "climatology", "uncounted", "weighted"],
)
@pytest.mark.parametrize("steps", [750, 880], ids=["short", "long"])
def test_a_growing_period_hides_no_loss(cluster, tmp_path, request_, steps):
    result = Result(cluster, tmp_path, request_)
    result.update(DATA.isel(time=slice(steps)))
    result.check_refuses(blanked(DATA, 740, 1), "`t2m")
    result.update(blanked(DATA + 1, slice(steps, steps + 10)))


def test_a_result_without_counts_loses_no_part_of_a_year(cluster, tmp_path):
    result = Result(cluster, tmp_path, lambda t2m: yearly(t2m) - 273.15)
    result.update(DATA.fillna(280))
    result.check_refuses(blanked(DATA.fillna(280), slice(40, 50)), "240 are missing now")


def test_cells_are_compared_by_label(cluster, tmp_path):
    result = Result(cluster, tmp_path, lambda t2m: t2m, "out.icechunk")
    result.update(DATA.isel(time=slice(50, 300)))
    turned = DATA.isel(time=slice(400), lat=slice(None, None, -1))
    result.check_refuses(blanked(turned, 60, 3, 0), "1 cell, such as time = 2010-03-02.*lat = 80")
    assert result.update(turned).t2m.equals(turned.t2m)


def test_cells_are_followed_into_groups_and_back(cluster, tmp_path):
    flat, grouped = (
        Result(cluster, tmp_path, lambda t2m, steps=steps: t2m.chunk(time=steps), "out.icechunk")
        for steps in (500, "year")
    )
    flat.update(DATA)
    for result in (grouped, flat):
        result.check_refuses(blanked(DATA, 400, 0, 0), "1 cell, such as time = 2011-02-05")
        result.update(DATA)


def test_a_month_is_not_the_year_whose_label_it_has(cluster, tmp_path):
    Result(cluster, tmp_path, yearly, "out.icechunk").update(DATA)
    monthly = Result(cluster, tmp_path, lambda t2m: t2m.resample(time="MS").max(), "out.icechunk")
    assert monthly.update(DATA).sizes["time"] == 30


def test_a_refused_update_is_not_computed_again(s3, new_cluster, tmp_path):
    nodes, dest = new_cluster(1, env=s3.env), f"{s3.bucket()}/out"
    request = (source := write(DATA, tmp_path / "in", {"time": 365}), dest, *YEARLY, "--no-reuse")
    nodes.run(*request)
    before = visible(s3.path(dest))
    zarr.open_array(source / "t2m")[365:400] = np.nan
    for _ in range(2):
        error = nodes.wait(nodes.submit(*request), status=1)["error"]
        assert "`t2m_count` would fall in 24 cells, such as time = 2011-01-01" in error
        assert visible(s3.path(dest)) == before
    assert support.gridshift("verify", dest, env=s3.env)["complete"]
    assert nodes.run(*request, "--allow-loss")["bytes_read"] == 0
    assert xr.open_zarr(s3.path(dest)).t2m_count[1].max() <= 330


def test_a_user_with_a_token_is_protected(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    update = ("ada", source := shared.data / "in.nc", shared.ada / "out", *YEARLY)
    DATA.isel(time=slice(750)).to_netcdf(source)
    shared.run(*update)
    blanked(DATA, 740).to_netcdf(source)
    assert "are missing now" in shared.run(*update, status=1)["error"]
    DATA.to_netcdf(source)
    shared.run(*update)


def test_labels_that_the_source_has_lost_may_be_dropped_too(cluster, tmp_path):
    result = Result(cluster, tmp_path, yearly)
    result.update(DATA)
    result.check_refuses(DATA.sel(time=slice("2011")), "has lost 170 of its 900 steps")
    assert result.update(DATA.sel(time=slice("2011")), allow_loss=True).sizes["time"] == 2


@pytest.mark.parametrize("options", [{"mode": "w"}, {"append_dim": "time"}, {}])
def test_only_an_update_takes_the_argument(tmp_path, options):
    t2m = gridshift.source(write(DATA, tmp_path / "in", {})).t2m
    with pytest.raises(gridshift.RequestRefused, match='only for mode="update"'):
        t2m.to_zarr(tmp_path / "out", allow_loss=True, **options)
