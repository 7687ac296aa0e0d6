"""`coarsen` gives xarray's values and coordinates, along any dimensions at once."""

import numpy as np
import pytest
import xarray as xr

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module", params=["standard", "360_day"])
def archive(request, tmp_path_factory):
    random = np.random.default_rng(3)
    values = random.integers(0, 99, (300, 14, 21)).astype("f4")
    times = xr.date_range("1999-12-20", periods=300, freq="5h", calendar=request.param)
    source = xr.Dataset(
        {
            "x": (("time", "lat", "lon"), np.where(values < 30, np.nan, values), {"units": "K"}),
            "n": (("lon", "time"), values[:, 0].T.astype("i2")),
            "mask": (("lat", "lon"), values[0] / 8),
        },
        {
            "time": times,
            "lat": ("lat", np.linspace(61.3, -7.7, 14, dtype="f4"), {"units": "degrees_north"}),
            "lon": np.arange(21) * 0.1 - 0.7,
            "column": ("lon", np.arange(21)),
            "area": (("lat", "lon"), np.where(values[1] < 9, np.nan, values[1])),
            "issued": ("time", times[::-1]),
            "height": 2.0,
        },
    )
    path = tmp_path_factory.mktemp("coarsen") / "in"
    source.to_zarr(path, encoding={"x": {"chunks": (17, 5, 8)}})
    return path


@pytest.mark.parametrize(
    "code",
    [
        "ds.x.coarsen(lat=2, lon=3).mean()",
        "ds.x.coarsen(time=24, lat=4, lon=5, boundary='trim').max()",
        "ds.x.coarsen(time=24, lat=4, lon=5, boundary='trim', side='right').median()",
        "ds.x.coarsen(time=20, lat=9, lon=10, boundary='pad').sum()",
        "ds.x.coarsen(time=15, lat=9, lon=17, boundary='pad', side='right').count()",
        "ds.x.coarsen({'lat': 3, 'lon': 4}, dict(lat='pad', lon='trim'), 'right').std()",
        "ds.x.coarsen(lat=20, lon=1, boundary='pad').min()",
        "ds.x.coarsen(lat=2).mean(skipna=False)",
        "(ds.x > 90).coarsen(time=3, lon=7).any()",
        "ds.coarsen(time=4, lat=7).max()",
        "ds.x.chunk(time=40, lon=6).coarsen(time=4, lon=3).sum().chunk(lat=5)",
        "ds.x.coarsen(lat=2, lon=3).max().coarsen(lon=2, time=2, boundary='pad').min()",
        "ds.x.coarsen(lon=4, boundary='pad', side='right').max().sel(lon=slice(-0.7, 0.5))",
        "ds.x.coarsen(time=4, lon=3).max().isel(time=[70, 3, 4], lat=[2, 0], lon=5)",
        "ds.x.coarsen(time=4, lon=3).max().sel(time='2000-01').resample(time='7D').sum()",
        "ds.x.resample(time='D').max().coarsen(time=5, lat=2, boundary='trim').sum()",
        "ds.x.coarsen(time=5).max().idxmax('time')",
        "ds.x.coarsen(lon=3).max() - ds.n.coarsen(lon=3).min()",
        "ds.x.coarsen(lat=7, lon=3).max() * stored.mask.coarsen(lat=7, lon=3).min()",
        "ds.x.rename(lat='y').transpose('lon', ...).coarsen(y=2, lon=7).var()",
        "ds.x.assign_coords(lon=np.arange(21) ** 2).coarsen(lon=3).sum().sel(lon=slice(9, 200))",
        "ds.x.drop_vars('lon').coarsen(lon=3).sum()",
    ],
)
def test_blocks_are_xarrays(code, archive, cluster, tmp_path):
    stored = xr.load_dataset(archive, engine="zarr")
    expected = eval(
        code.replace(".chunk(", ".pipe(lambda x, **_: x, "),
        globals() | {"ds": stored, "stored": stored},
    )
    lazy = eval(code, globals() | {"ds": gridshift.source(archive), "stored": stored})
    found = lazy.compute(temp_store=tmp_path, cluster=cluster.location)
    assert found.sizes == expected.sizes
    xr.testing.assert_equal(found.coords.to_dataset(), expected.coords.to_dataset())
    xr.testing.assert_allclose(found, expected, rtol=1e-6)


@pytest.mark.parametrize(("side", "hours"), [("left", [7.5, 25]), ("right", [5, 22.5])])
def test_a_padded_block_has_the_mean_of_its_own_times(side, hours, archive, cluster, tmp_path):
    """xarray cannot pad the dates of cftime."""
    x = gridshift.source(archive).x.isel(time=slice(7))
    found = x.coarsen(time=4, boundary="pad", side=side).max()
    found = found.compute(temp_store=tmp_path, cluster=cluster.location)
    assert ((found.indexes["time"] - x.indexes["time"][0]).total_seconds() / 3600).tolist() == hours


@pytest.mark.parametrize(
    "code",
    [
        "x.coarsen(step=2).mean()",
        "x.coarsen(step=3).max().idxmax('step')",
        "x.coarsen(step=2).mean().sel(step=np.timedelta64(30, 'm'))",
        "x.swap_dims(step='number').coarsen(number=4, boundary='pad').min()",
    ],
)
def test_the_mean_of_durations_is_a_duration(code, new_both):
    steps = np.array([0, 1, 3, 6, 12, 25], "timedelta64[h]")
    labels = {"step": steps, "number": ("step", np.arange(6))}
    x = xr.DataArray(np.arange(12.0).reshape(2, 6) ** 2, labels, ("lat", "step"), "x")
    both = new_both(ds=x.to_dataset())
    both.run("x = ds.x")
    xr.testing.assert_allclose(both.ours(code), eval(code, both.eager))


def test_the_blocks_of_times_are_part_of_a_netcdf_series_recipe(cluster, tmp_path):
    """Blocks count from the first selected time, so a year alone has other blocks."""
    t2m = gridshift.source("synth://?years=2001..2003&grid=2x2").t2m

    def write(years, **blocks):
        lazy = t2m.sel(time=years).coarsen(blocks, "trim").max()
        lazy.to_netcdf(tmp_path / f"{min(blocks)}_{{year}}.nc", cluster=cluster.location)

    write(slice("2001", "2002"), lat=2)
    write("2003", lat=2)
    write(slice("2001", "2002"), time=7)
    with pytest.raises(gridshift.RequestRefused, match="series"):
        write("2003", time=7)


@pytest.mark.parametrize("call", ["quantile([0.25, 0.5], {})", "quantile(0.9, {})", "idxmax({})"])
def test_reductions_that_xarrays_blocks_lack(call, archive, cluster, tmp_path):
    lazy = eval(f"x.{call.format('')}", {"x": gridshift.source(archive).x.coarsen(lat=7)})
    found = lazy.compute(temp_store=tmp_path, cluster=cluster.location)
    stored = xr.load_dataset(archive, engine="zarr").x.astype("f8")
    for block in range(2):
        expected = eval(f"x.{call.format(repr('lat'))}", {"x": stored[:, 7 * block :][:, :7]})
        np.testing.assert_allclose(found.isel(lat=block), expected, rtol=1e-15)


def test_a_result_keeps_units_and_says_what_was_reduced(archive, cluster, tmp_path):
    lazy = gridshift.source(archive).x.coarsen(time=24, lat=2, boundary="trim").mean()
    lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    result = xr.open_zarr(tmp_path / "out", decode_times=False)
    assert (result.x.units, result.lat.units) == ("K", "degrees_north")
    assert result.x.cell_methods == "time: lat: mean"
    assert result.time.units.startswith("seconds since")
    assert result.x_count.max() <= 48
    assert result.x_count.sum() == xr.open_zarr(archive).x[:288].count()


def test_a_selection_of_blocks_reads_only_their_elements():
    t2m = gridshift.source("synth://?years=2001..2010&grid=8x8").t2m
    stage = t2m.coarsen(time=6, lon=2).mean().isel(time=slice(10, 20), lon=3).plan().stages[0]
    assert stage["scans"][0]["indices"] == [[60, 120], [0, 8], [6, 8]]


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("x.coarsen(lat=4).mean()", "14 elements along `lat`, which is no multiple of 4"),
        ("x.coarsen(lat=15, boundary='trim').mean()", "fill no block"),
        ("x.coarsen(lat=4, boundary='pad').mean(skipna=False)", "padded block"),
        ("x.coarsen(lat=4, boundary='pad').any()", "padding"),
        ("x.coarsen(lat=0)", "positive integer"),
        ("x.coarsen(level=2)", "some of"),
        ("x.coarsen(lat=2, side='middle')", "side of lat"),
        ("x.coarsen(lat=2, coord_func='min')", "mean of its coordinates"),
        ("x.coarsen(lat=2).mean('time')", "no dimension"),
        ("x.assign_coords(lat=list('abcdefghijklmn')).coarsen(lat=2).max()", "without a mean"),
    ],
)
def test_what_has_no_answer_is_refused(code, reason, archive):
    with pytest.raises(gridshift.RequestRefused, match=reason):
        eval(code, {"x": gridshift.source(archive).x}).plan()
