"""Selections with gaps, operands from elsewhere and weights: the same code runs on xarray."""

import re

import numpy as np
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused
from support.data.winds import assert_like_xarray

pytestmark = pytest.mark.filterwarnings("ignore")
LON = np.arange(0.0, 360, 30)
STATIONS = {
    "lat": xr.DataArray([59, -31, 12, 59, -58], {"station": list("ABCDE")}),
    "lon": xr.DataArray([18, 151, 290, 333, 1], dims="station"),
}


def write(path, start, steps, seed, calendar="standard", lon=LON):
    random, dims = np.random.default_rng(seed), ("time", "lat", "lon")
    time = xr.date_range(start, periods=steps, freq="12h", calendar=calendar)
    shape = (steps, 5, len(lon))

    def quarters():
        return np.where(random.random(shape) < 0.1, np.nan, random.integers(-40, 40, shape) / 4)

    packed = {"dtype": "i2", "scale_factor": 0.25, "_FillValue": -99, "chunks": (50, 2, 5)}
    variables = {
        "t": (dims, quarters(), {"units": "K"}, {"chunks": (1, *shape[1:])}),
        "p": (dims, quarters(), {"units": "mm"}, packed),
        "area": (dims[1:], random.integers(0, 9, shape[1:]) / 8, {}, {"chunks": (3, 4)}),
    }
    labels = {"time": time, "lat": np.linspace(60, -60, 5, dtype="f4"), "lon": lon}
    labels["cell"] = (dims[1:], np.arange(5 * len(lon)).reshape(5, -1))
    labels["band"] = ("lat", ["north", "warm", "equator", "dry", "south"])
    dataset = xr.Dataset(variables, labels)
    dataset.time.encoding["calendar"] = calendar
    dataset.to_zarr(path, zarr_format=2, write_empty_chunks=True)
    return path


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    home = tmp_path_factory.mktemp("space")
    return {
        "ds": write(home / "ds", "2019-01-01", 900, 1),
        "other": write(home / "other", "2018-12-01", 500, 2),
        "model": write(home / "model", "2019-01-01", 200, 3, "noleap"),
        "shifted": write(home / "shifted", "2019-01-01", 10, 4, lon=LON - 180),
    }


@pytest.fixture(scope="module")
def libraries(paths):
    """The names that code sees in xarray, and in Gridshift."""
    loaded = {name: xr.open_zarr(path, chunks=None).load() for name, path in paths.items()}
    shared = {"np": np, "xr": xr, "stations": STATIONS, "held": loaded["other"]}
    shared["regions"] = REGIONS
    shared["cos"] = np.cos(np.deg2rad(loaded["ds"].lat.astype("f8"))).drop_vars("band")
    lazy = {name: gridshift.source(path) for name, path in paths.items()}
    return shared | loaded | {"lib": xr}, shared | lazy | {"lib": gridshift}


@pytest.fixture
def compare(libraries, cluster, tmp_path):
    def compare(code, **tolerance):
        theirs, ours = (eval(code, dict(names)) for names in libraries)
        result = ours.to_zarr(tmp_path / "out", cluster=cluster.location).load()
        if isinstance(theirs, xr.DataArray):
            assert ours.name == theirs.name
        assert_like_xarray(result, theirs, **tolerance)
        return result, theirs

    return compare


@pytest.mark.parametrize(
    "code",
    [
        "ds.t.sel(time=ds.time.dt.season == 'JJA')",
        "ds.p.sel(time=ds.time.dt.hour == 12).resample(time='MS').mean()",
        "(ds.p > 9).sel(time=ds.time.dt.season == 'DJF').resample(time='MS').max()",
        "(ds.p > 9).sel(time=ds.time.dt.hour == 0).resample(time='MS').max()",
        "ds.p.sel(time=ds.time.dt.season == 'DJF').resample(time='MS').max()",
        "ds.isel(time=slice(3, None, 7), lat=slice(None, None, -1), lon=[11, 0, 0, 4, 3])",
        "ds.t.sel(lon=[300, 330, 0, 30], lat=[30]).quantile([0.1, 0.9], 'time')",
        "ds.p.sel(lon=(ds.lon > 290) | (ds.lon < 40)).chunk(time=99, lon=3).isel(lon=[3, 0])",
        "ds.sel(stations, method='nearest')",
        "ds.p.sel(stations, method='nearest').sel(station=['D', 'B']).resample(time='YS').sum()",
        "(ds.t * ds.area + cos).mean('time').sel(stations, method='nearest')",
        "ds.t.quantile([0.2, 0.5, 0.7], 'time').isel(quantile=[2, 0], lon=[5, 1])",
        "ds.p.isel(time=xr.DataArray([800, 2], dims='n'), lon=xr.DataArray([1, 9], dims='n'))",
        "ds.t.resample(time='MS').mean().isel(time=[13, 1, 2]).isel(time=slice(1, None))",
        "ds.t.resample(time='D').max().isel(time=slice(None, None, 2)).resample(time='YS').mean()",
        "ds.t.isel(time=slice(0, 90, 3)).cumsum('time').isel(time=[9, 4, 20], lat=[4, 0])",
        "ds.t.isel(time=slice(0, 90, 3), lon=[4, 2]).idxmax('lon').rename('at')",
        "ds.t.idxmax('time').rename('at').sel(stations, method='nearest').isel(station=[1, 2])",
        "ds.t.sel(time='2019').sel(time=ds.time.sel(time='2019').dt.month == 2).isel(time=3)",
        "ds.t.sel(time=slice('2019-02', '2019-03', 5))",
        "ds.t.sel(lat=[58, -1], method='nearest', tolerance=3)",
        "ds.t.where(ds.time.dt.month.isin([1, 7]), drop=True).mean('time')",
        "ds.t.sortby('lat').sel(lat=slice(-30, 30))",
        "model.t.sel(time=model.time.dt.day == 1)",
    ],
)
def test_selections_with_gaps(compare, code):
    compare(code)


def test_longitudes_can_be_relabelled_and_sorted(libraries, cluster):
    code = "ds.p.assign_coords(lon=(ds.lon + 180) % 360 - 180).sortby('lon').sel(lon=slice(-70, 9))"
    theirs, ours = (eval(code, dict(names)) for names in libraries)
    xr.testing.assert_equal(ours.compute(cluster=cluster.location), theirs)


def test_a_selection_keeps_the_packing_and_reads_only_its_chunks(paths, cluster, tmp_path):
    ds = gridshift.source(paths["ds"])
    summer_noons = ds.t.sel(time=(ds.time.dt.season == "JJA") & (ds.time.dt.hour == 12))
    # 900 steps by 5 by 12, in chunks of 50 by 2 by 5: two corners of the grid at three times.
    corners = ds.p.isel(time=[0, 1, 899], lat=[0, 1], lon=[10, 11, 0])
    for name, lazy, chunks, chunk_bytes in [("t", summer_noons, 92, 480), ("p", corners, 4, 1000)]:
        job = lazy.submit(tmp_path / name, cluster=cluster.location)
        result, status = job.result(), job.status()
        assert status.input_chunks == lazy.plan().input_chunks == chunks
        assert status.bytes_read == lazy.plan().bytes_read == chunks * chunk_bytes
    assert result.p.encoding["dtype"] == "int16"


@pytest.mark.parametrize("compressors", [None, "auto"])
def test_gaps_are_read_from_an_object_store_and_from_the_local_cache(
    libraries, new_cluster, s3, tmp_path, compressors
):
    """Uncompressed chunks are otherwise fetched in place, where a selection has no room."""
    stored = libraries[0]["ds"][["t"]].isel(time=slice(60)).reset_coords(drop=True).drop_encoding()
    encoding = {"t": {"chunks": (4, 3, 12), "compressors": compressors}}
    stored.to_zarr(tmp_path / "in", encoding=encoding, write_empty_chunks=True)
    bucket = s3.bucket()
    s3.upload(tmp_path / "in", f"{bucket}/in")
    cluster = new_cluster(2, "--local-cache=64MiB", "--cache=0", env=s3.env)
    # The first two selections are alike in the shapes and the numbers of their chunks.
    for number, (flag, lon) in enumerate([("0,90", [0, 90]), ("30,60", [30, 60])] * 2):
        array = "--var=t" if number < 3 else "--expr=t*1"
        cluster.run(f"{bucket}/in", tmp_path / f"out{number}", array, f"--sel=lon={flag}")
        xr.testing.assert_equal(xr.open_zarr(tmp_path / f"out{number}").t, stored.t.sel(lon=lon))


def test_the_command_line_joins_ranges(paths, cluster, tmp_path):
    flags = ["--var", "t", "--sel", "lon=300..,..30", "--sel", "lat=60,-30", "--reduce", "max"]
    cluster.run(paths["ds"], tmp_path / "out", *flags)
    box = xr.open_zarr(paths["ds"]).t.sel(lon=[300, 330, 0, 30], lat=[60, -30])
    assert_like_xarray(xr.open_zarr(tmp_path / "out")[["t"]].load(), box.max("time").load())


@pytest.mark.parametrize(
    ("source", "ranges", "lon"),
    [
        ("ds", "-30..,..30", [330, 0, 30]),
        ("ds", "330..,..390", [330, 0, 30]),
        ("ds", "-30..30,100..120", [330, 0, 30, 120]),
        ("ds", "-60..,..-30", [300, 330]),
        ("ds", "330..360,0..30", [330, 0, 30]),
        ("shifted", "150..180,-180..-150", [150, -180, -150]),
        ("shifted", "150..,..210", [150, -180, -150]),
        ("shifted", "330..,..30", [-30, 0, 30]),
        ("shifted", "-30..,..30,90", [-30, 0, 30, 90]),
    ],
)
def test_a_list_takes_each_box_of_longitudes_in_any_convention(
    paths, cluster, tmp_path, source, ranges, lon
):
    report = cluster.run(paths[source], tmp_path / "out", "--var=area", f"--sel=lon={ranges}")
    assert xr.open_zarr(tmp_path / "out").lon.values.tolist() == lon
    assert not report["warnings"]


@pytest.mark.parametrize(
    ("grid", "ranges", "lon"),
    [
        (range(0, 361, 30), "0..30,90..90", [0, 30, 90]),
        (range(0, 361, 30), "-30..,..30", [330, 0, 30]),
        (range(-180, 181, 30), "150..,..210", [150, -180, -150]),
        (range(0, 700, 50), "0..50,100..100", [0, 50, 100]),
        (range(330, -1, -30), "90..90,30..0", [90, 30, 0]),
    ],
)
def test_a_list_on_an_unusual_grid_takes_each_part_once(cluster, tmp_path, grid, ranges, lon):
    xr.Dataset({"x": ("lon", np.ones(len(grid)))}, {"lon": grid}).to_zarr(tmp_path / "in")
    report = cluster.run(tmp_path / "in", tmp_path / "out", f"--sel=lon={ranges}")
    assert xr.open_zarr(tmp_path / "out").lon.values.tolist() == lon
    assert not report["warnings"]


@pytest.mark.parametrize(
    ("grid", "wanted", "lon"),
    [
        (range(0, 360, 30), "-40..40", [330, 0, 30]),
        (range(0, 360, 30), "-30..30", [330, 0, 30]),
        (range(0, 360, 30), "330..390", [330, 0, 30]),
        (range(0, 360, 30), "-60..-30", [300, 330]),
        (range(0, 360, 90), "-180..180", [270, 0, 90, 180]),
        (range(0, 361, 30), "-30..30", [330, 0, 30]),
        (range(330, -1, -30), "30..-30", [30, 0, 330]),
        (range(-180, 180, 30), "120..220", [120, 150, -180, -150]),
        (range(-180, 180, 10), "350..370", [-10, 0, 10]),
        (range(-180, 180, 90), "0..360", [0, 90, -180, -90]),
        (range(0, 360, 60), "-60..", [300, 0, 60, 120, 180]),
        (range(0, 360, 90), "-30..", [0, 90, 180]),
        (range(0, 360, 90), "..-30", [180, 270]),
        (range(-180, 180, 90), "..200", [0, 90, -180]),
        (range(-180, 180, 90), "200..", [-90, 0]),
        (range(0, 360, 30), "nearest:-70", [300]),
        (range(-180, 180, 30), "nearest:290", [-60]),
    ],
)
def test_longitudes_of_another_convention_are_refused_with_their_spelling(
    cluster, tmp_path, grid, wanted, lon
):
    xr.Dataset({"x": ("lon", np.ones(len(grid)))}, {"lon": grid}).to_zarr(path := tmp_path / "in")
    error = cluster.run(path, tmp_path / "out", f"--sel=lon={wanted}", status=2)["error"]
    cluster.run(path, tmp_path / "out", "--sel", re.search(r"write (lon=\S+), or", error)[1])
    assert xr.open_zarr(tmp_path / "out").lon.values.tolist() == lon

    method, _, ends = wanted.rpartition(":")
    at = (
        float(ends) if method else slice(*(float(end) if end else None for end in ends.split("..")))
    )
    with pytest.raises(gridshift.RequestRefused, match="the grid's longitudes run from"):
        gridshift.source(path).x.sel(lon=at, method=method or None).compute()
    for several in ([grid[1], at], xr.DataArray([at, grid[1]], dims="station")) if method else ():
        with pytest.raises(gridshift.RequestRefused, match="not the nearest place"):
            gridshift.source(path).x.sel(lon=several, method=method)


@pytest.mark.parametrize("units", ["degrees_east", "degree_E", "m"])
def test_a_longitude_of_any_name_is_known_by_its_units(cluster, tmp_path, units):
    labels = ("xt_ocean", np.arange(0, 360, 30), {"units": units})
    xr.Dataset({"x": ("xt_ocean", np.ones(12))}, {"xt_ocean": labels}).to_zarr(tmp_path / "in")
    box = (tmp_path / "in", tmp_path / "out", "--sel=xt_ocean=-30..30")
    if units == "m":
        cluster.run(*box)
        assert xr.open_zarr(tmp_path / "out").xt_ocean.values.tolist() == [0, 30]
    else:
        assert "write xt_ocean=330..330,0..30" in cluster.run(*box, status=2)["error"]


@pytest.mark.parametrize(
    "code",
    [
        "ds.area.sel(lon=slice(0, 360))",
        "ds.area.sel(lon=slice(-10, 360))",
        "ds.area.sel(lon=slice(180, 360))",
        "ds.area.sel(lon=slice(-20, 100))",
        "ds.area.sel(lon=slice(0, 100)).sel(lon=slice(-60, 40))",
        "ds.area.sel(lon=-5, method='nearest')",
        "shifted.area.sel(lon=slice(0, 180))",
    ],
)
def test_longitudes_beyond_the_grid_that_lose_nothing_are_selected_as_in_xarray(compare, code):
    compare(code)


@pytest.mark.parametrize(
    "code",
    [
        "ds.t * ds.lat + ds.time.dt.dayofyear",
        "np.maximum(held.area, ds.p).sel(time='2019-03', lon=[90, 0]).mean('time')",
        "ds[['t', 'p']] - held[['t', 'p']].mean('time')",
        "ds.t.where(held.area > 0.5).max(['lat', 'lon'])",
        "(ds.t > xr.DataArray([0, 5], {'level': ['low', 'high']})).resample(time='YS').sum()",
        "ds.t * xr.DataArray(np.arange(12, dtype='u1'), dims='lon')",
        "model.t - model.t.time.dt.month",
        "ds.t.sel(time='2019-02') - other.p.sel(time='2019-02')",
        "ds.t.isel(time=slice(0, 400)) * held.p.isel(time=slice(62, 462))",
        "(ds.t > other.t.quantile(0.9, 'time')).resample(time='MS').sum()",
        "(ds.area * model.t).resample(time='MS').mean()",
        "lib.corr(ds.t.sel(time='2019-02'), other.t.sel(time='2019-02'), 'time')",
        "lib.merge([ds.t.mean('time'), other.p.max('time')])",
        "ds.t * shifted.area",
        "ds.t * held.area.isel(lon=slice(1, None))",
        "ds.t * held.area.isel(lat=slice(None, None, -1))",
        "ds.t.isel(time=slice(0, 500)) - other.t",
        "ds.t.isel(lon=[1, 2, 4]) - ds.p.isel(lon=[1, 2, 5])",
    ],
)
def test_operands(compare, code):
    compare(code)


@pytest.mark.parametrize(
    "code",
    [
        "ds.t * held.area.assign_coords(lat=held.lat + 0.001)",
        "ds.t * xr.DataArray(np.arange(11), dims='lon')",
        "ds.t.isel(time=slice(0, 9)) - model.t.isel(time=slice(0, 9))",
        "ds.t.isel(lon=xr.DataArray([1, 4])) - ds.p.isel(lon=xr.DataArray([1, 5]))",
    ],
)
def test_operands_with_other_labels_are_refused(libraries, code):
    with pytest.raises(RequestRefused, match="does not match the other operands"):
        eval(code, dict(libraries[1])).plan()


def test_groups_of_a_descending_coordinate_keep_its_order(tmp_path):
    held = xr.Dataset({"t": (("lat", "lon"), [[1.0, 2], [4, 8], [16, 32]])}, {"lat": [30, 0, -30]})
    held.to_zarr(tmp_path / "in")
    grouped = gridshift.source(tmp_path / "in").t.groupby("lat").max(...)
    xr.testing.assert_equal(grouped.compute(), held.t.groupby("lat").max(...))
    assert float(grouped.sel(lat=30).compute()) == 2


def test_equal_numbers_of_hours_and_of_days_are_other_labels(tmp_path):
    def forecast(name, units):
        step = xr.Variable("step", [0, 1, 2], {"units": units})
        xr.Dataset({"t": ("step", [1.0, 2, 4])}, {"step": step}).to_zarr(tmp_path / name)
        return gridshift.source(tmp_path / name).t

    hours = forecast("hours", "hours")
    (hours - forecast("other", "hours")).plan()
    with pytest.raises(RequestRefused, match=r"0 to 2 days, and they have 3 from 0 to 2 hours"):
        (hours - forecast("days", "days")).plan()


@pytest.mark.parametrize(
    ("code", "advice"),
    [
        ("ds.t.sel(lon=[0, 31])", "not all values found"),
        ("ds.t.isel(lat=[0, 5])", "out of bounds"),
        ("ds.t.sel(time=ds.time.dt.year == 1)", "selects nothing"),
        ("ds.t.isel(lat=xr.DataArray([[0, 1]], dims=['a', 'lat']))", "other names"),
        ("ds.t * ds.time", "must hold numbers"),
        ("ds.t * xr.DataArray(np.zeros(3 << 20), {'n': np.arange(3 << 20)})", "gridshift.source"),
        ("ds.t.weighted(held.t.isel(time=0))", "fillna"),
        ("ds.t.weighted(cos).sum_of_squares()", "not supported"),
        ("ds.t.groupby(regions[1:])", "does not have the array's labels"),
        ("ds.t.groupby(regions) - 1", "can only be reduced"),
        ("ds.t.groupby('time.month').longest_run().plan()", "use resample"),
        ("model.t.idxmax('time').isel(lon=[3, 1]).mean('lon').sizes", "computed dates"),
    ],
)
def test_what_is_not_supported_is_refused_when_it_is_written(libraries, code, advice):
    with pytest.raises(RequestRefused, match=advice):
        eval(code, dict(libraries[1]))


def test_dates_that_cannot_be_decoded_are_not_aligned_by_position(tmp_path):
    def source(name, units):
        times = xr.Variable("time", [0, 1, 2], {"units": units})
        xr.Dataset({"x": ("time", [1.0, 2, 3])}, {"time": times}).to_zarr(tmp_path / name)
        return gridshift.source(tmp_path / name).x

    months, days = source("a", "months since 2000-01-01"), source("b", "days since 2000-01-01")
    for lazy in (lambda: months + days, lambda: days + months, lambda: months + days.time.dt.day):
        with pytest.raises(RequestRefused, match="cannot read times"):
            lazy().plan()


def test_the_values_of_an_operand_identify_the_request(paths, cluster, tmp_path):
    """Neither the result cache nor DEST may take other weights or positions for the same."""
    t, expected = gridshift.source(paths["ds"]).t, xr.open_zarr(paths["ds"]).t.load()
    for number, (factors, columns) in enumerate([(1, [0, 2]), (2, [0, 2]), (2, [0, 3])]):
        weights = xr.DataArray(np.full(5, factors), dims="lat")
        lazy = (t.isel(lon=columns) * weights).resample(time="YS").max()
        result = lazy.to_zarr(tmp_path / f"out{number}", cluster=cluster.location)
        assert_like_xarray(result, (expected.isel(lon=columns) * weights).resample(time="YS").max())
        if number:
            with pytest.raises(RequestRefused, match=r"another request|different request"):
                lazy.to_zarr(tmp_path / f"out{number - 1}", cluster=cluster.location)


@pytest.mark.parametrize(
    "code",
    [
        "ds.t.weighted(cos).mean(['lat', 'lon'])",
        "ds.p.weighted(cos).sum(['lon', 'lat']).resample(time='YS').mean()",
        "ds.p.weighted(cos).mean()",
        "ds.t.weighted(cos).mean(['lat', 'lon'], skipna=False)",
        "ds.t.weighted(cos).mean('lon')",
        "ds[['t', 'p']].weighted(ds.area).mean(['lat', 'lon'])",
        "ds.p.weighted(held.area > 0.9).mean('lon')",
        "ds.p.weighted(other.area).sum('lat', skipna=False)",
        "ds.p.weighted(held.area).sum_of_weights('lat')",
        "ds.t.weighted(ds.time.dt.days_in_month).mean('time')",
    ],
)
def test_weighted(compare, code):
    result, theirs = compare(code)
    if isinstance(theirs, xr.DataArray) and "of_weights" not in code:
        units = result[theirs.name].attrs.get("units")
        assert units in ((None,) if ").sum(" in code else ("K", "mm"))


@pytest.mark.parametrize(
    "code",
    [
        "ds.t.diff('time')",
        "ds.diff('time', label='lower')",
        "ds.p.diff('lon', 2).resample(time='YS').mean()",
        "(ds.p * 2).diff('time').isel(time=[5, 1])",
        "ds.p.resample(time='MS').sum().diff('time').sel(time='2019')",
        "ds.t.groupby('time.year').mean().diff('year')",
    ],
)
def test_diff(compare, code):
    compare(code)


@pytest.mark.parametrize(
    "code",
    [
        "ds.t.polyfit('time', 1)",
        "ds.t.sel(time=str(ds.time.dt.year.values[0])).polyfit('time', 1)",
        "ds[['t', 'p']].resample(time='MS').mean().polyfit('time', 1)",
        "model.p.polyfit('time', 1)",
        "ds.p.mean('time').polyfit('lon', deg=1)",
        "ds.t.groupby('time.year').mean().polyfit('year', 1)",
    ],
)
def test_polyfit(libraries, cluster, code):
    theirs, ours = (eval(code, dict(names)) for names in libraries)
    result = ours.compute(cluster=cluster.location).reset_coords(drop=True)
    # xarray's least squares lose digits to times that are 1e18 nanoseconds from their origin.
    xr.testing.assert_allclose(
        result, theirs, rtol=1e-6, atol=1e-25 if "'time', 1" in code else 1e-9
    )


REGIONS = xr.DataArray(
    np.random.default_rng(0).choice([3, 7, 8, np.nan], (12, 5)),
    {"lon": LON, "lat": np.linspace(60, -60, 5)},
    name="region",
)


@pytest.mark.parametrize(
    "code",
    [
        "ds.t.groupby(regions).mean()",
        "ds.p.groupby(regions.fillna(0).astype(int)).quantile(0.9)",
        "ds.p.groupby(regions).max(...)",
        "ds[['t', 'p']].resample(time='MS').max().groupby(regions).sum()",
        "(ds.t * cos).groupby(regions).sum() / (ds.t.notnull() * cos).groupby(regions).sum()",
        "ds.t.isel(lat=slice(1, 3)).groupby('cell').mean().resample(time='YS').mean()",
        "ds.t.groupby('band').mean(['lat', 'lon'])",
    ],
)
def test_regions(compare, code):
    compare(code)


def test_points_and_regions_do_not_get_a_tile_for_each_time_step():
    t2m = gridshift.source("synth://?years=2019..2020&grid=5x12").t2m
    regions = REGIONS.drop_vars("lat")
    for lazy in (t2m.sel(STATIONS, method="nearest"), t2m.groupby(regions).mean()):
        assert lazy.plan().tiles < 20


def test_regions_read_each_chunk_once(paths):
    part = {"lat": slice(1, None), "lon": slice(3, None)}
    p = gridshift.source(paths["ds"]).p.isel(part)
    plan = p.groupby(REGIONS.isel(part).fillna(0)).mean().plan()
    assert plan.input_chunks == p.plan().input_chunks == 18 * 3 * 3


@pytest.mark.parametrize(
    ("flags", "code"),
    [
        (
            "--expr=wind=hypot(t,p) --sel=time=2019 --reduce=max",
            "np.hypot(ds.t, ds.p).sel(time='2019').max('time').rename('wind')",
        ),
        (
            "--expr=where(t>-2.5,t*area,coords.lon) --isel=lon=2:7",
            "xr.where(ds.t > -2.5, ds.t * ds.area, ds.lon).isel(lon=slice(2, 7))",
        ),
        (
            "--var=p --weights=cos(deg2rad(coords.lat)) --sel=lat=30..-60 "
            "--over=lat,lon --reduce=mean",
            "ds.p.isel(lat=slice(1, 5)).weighted(cos[1:]).mean(['lat', 'lon'])",
        ),
        (
            "--expr=t>0 --weights=area --over=lat,lon --reduce=sum",
            "(ds.t > 0).weighted(ds.area).sum(['lat', 'lon'])",
        ),
    ],
)
def test_the_command_line_has_expressions_and_weights(
    paths, libraries, cluster, tmp_path, flags, code
):
    cluster.run(paths["ds"], tmp_path / "out", *flags.split())
    expected = eval(code, dict(libraries[0]))
    assert_like_xarray(xr.open_zarr(tmp_path / "out")[[expected.name or "t"]].load(), expected)


def test_the_command_line_runs_a_plan_that_python_saved(paths, libraries, cluster, tmp_path):
    code = "(ds.t - other.t.mean('time')).isel(time=slice(0, 99, 7)).weighted(cos).mean('lat')"
    theirs, ours = (eval(code, dict(names)) for names in libraries)
    ours.plan().save(tmp_path / "plan.json")
    cluster.run(paths["ds"], tmp_path / "out", "--plan", tmp_path / "plan.json")
    assert_like_xarray(xr.open_zarr(tmp_path / "out").load(), theirs)


def runs_of(series):
    edges = np.flatnonzero(np.diff(np.concatenate([[0], np.abs(series) > 0, [0]])))
    return edges[1::2] - edges[::2]


@pytest.mark.parametrize("frequency", ["MS", "YS", None])
@pytest.mark.parametrize("daily", [False, True])
def test_run_lengths(libraries, cluster, frequency, daily):
    theirs, ours = (names["ds"].p.isel(time=slice(5, None)) for names in libraries)
    if daily:
        theirs, ours = (x.resample(time="D").max() > -3 for x in (theirs, ours))
    else:  # Whole groups are runs at the first latitude, and elsewhere zeros and NaNs end them.
        theirs, ours = (x.where(x.lat < 60, 1) for x in (theirs, ours))
    statistics = {
        "longest_run": lambda runs: runs.max(initial=0),
        "count_runs:min_length=3": lambda runs: (runs >= 3).sum(),
        "count_in_runs:min_length=6": lambda runs: runs[runs >= 6].sum(),
    }
    if frequency:
        theirs, ours = theirs.resample(time=frequency), ours.resample(time=frequency)
    result = ours.agg(statistics, "time").compute(cluster=cluster.location)
    for call, of_runs in statistics.items():

        def measure(values, axis, of_runs=of_runs):
            return np.apply_along_axis(lambda one: of_runs(runs_of(one)), np.ravel(axis)[0], values)

        expected = theirs.reduce(measure, "time")
        xr.testing.assert_equal(result[f"p_{call.partition(':')[0]}"], expected)


def test_a_weighted_mean_of_the_command_line_keeps_its_units(paths, cluster, tmp_path):
    flags = ["--var=t", "--over=lat,lon", "--reduce=mean", "--weights=cos(deg2rad(coords.lat))"]
    cluster.run(paths["ds"], tmp_path / "out", *flags)
    assert xr.open_zarr(tmp_path / "out").t.attrs["units"] == "K"
