"""A lazy Dataset as a container: what it holds, in which order, and what reductions keep of it."""

import copy
import pickle

import numpy as np
import pytest
import xarray as xr

import gridshift

TIME = xr.date_range("2000-11-01", periods=30, freq="5D").delete(slice(12, 19))
RANDOM = np.random.default_rng(0)
DS = xr.Dataset(
    {
        "t": (("time", "y", "x"), RANDOM.random((TIME.size, 2, 3)), {"units": "K"}),
        "mask": (("y", "x"), [[1, np.nan, 0], [0, 1, 1]], {"units": "1", "comment": "land"}),
        "zonal": (("time", "y"), RANDOM.random((TIME.size, 2))),
        "Basin": ("x", np.int16([3, 4, 4])),
    },
    {
        "time": TIME,
        "y": [10.0, 20.0],
        "lon": (("y", "x"), [[10.0, 100, 350], [15, 105, 355]], {"units": "degrees_east"}),
    },
)


@pytest.fixture
def both(new_both):
    return new_both(ds=DS)


@pytest.mark.parametrize("step", ["", ".isel(y=0)", ".isel(y=0, drop=True)", "[['Basin']]"])
def test_a_dataset_contains_its_variables_and_its_coordinates(both, step):
    ours, theirs = (eval(f"ds{step}", scope) for scope in (both.lazy, both.eager))
    for name in [*DS.variables, "x", "time.month", "other", 0]:
        assert (name in ours) == (name in theirs), name


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT", "zarr", "memory"])
@pytest.mark.filterwarnings("ignore:Consolidated")
def test_variables_come_in_xarrays_order(tmp_path, cluster, format):
    # HDF5 stores the names of more than eight members in a hash table.
    many = DS.assign({name: DS.t for name in "qZbwEac"})
    if format == "zarr":
        many.to_zarr(given := tmp_path / "in.zarr")
    elif format != "memory":
        many.to_netcdf(given := tmp_path / "in.nc", format=format)
    expected = many if format == "memory" else xr.load_dataset(given)
    lazy = gridshift.source(many if format == "memory" else given)
    assert list(lazy) == list(lazy.data_vars) == list(expected)
    assert list(lazy.mean("time").compute(cluster=cluster.location)) == list(expected)
    if format != "memory":
        backwards = xr.open_dataset(given)[list(expected)[::-1]]
        assert list(gridshift.source(backwards)) == list(backwards)


@pytest.mark.parametrize(
    "edit",
    [
        "ds.lon.values[0] -= 360",
        "ds['lon'].values = ds.lon.values - 360",
        "ds.lon.data = ds.lon.values - 360",
        "ds.lon[:] = 0",
        "ds.lon.loc[{'y': 10}] = 0",
        "ds.lon[0].values[:] = 0",
        "np.asarray(ds.lon)[:] = 0",
        "lon = ds.lon; lon -= 360",
        "ds.t.lon.variable.values = ds.lon.values - 360",
        "ds.t['lon'].values[:] = 0",
        "ds.coords['lon'].values[:] = 0",
        "ds.y.values[0] = 0",
        "ds.t.values = 0",
    ],
)
def test_an_edit_of_values_in_place_is_refused(both, edit):
    with pytest.raises((gridshift.RequestRefused, ValueError), match=r"in place|read-only|assign"):
        exec(edit, both.lazy)
    xr.testing.assert_identical(both.lazy["ds"].lon, DS.lon)


@pytest.mark.parametrize(
    "make", [xr.DataArray.copy, copy.deepcopy, np.negative, lambda x: pickle.loads(pickle.dumps(x))]
)
def test_what_is_made_of_a_coordinate_can_be_edited(both, make):
    made = make(both.lazy["ds"].lon)
    made[0] = 0
    made.attrs["units"] = "m"
    assert made.values[0, 0] == 0
    xr.testing.assert_identical(both.lazy["ds"].lon, DS.lon)


@pytest.mark.parametrize(
    "code",
    [
        "ds.lon * ds.y + ds.lon",
        "xr.where(ds.lon > 180, ds.lon - 360, ds.lon, keep_attrs=True)",
        "xr.merge([ds.lon.rename('a'), ds.lon.to_dataset(name='b')], compat='equals')",
        "ds.time.dt.month.groupby('time.year').max()",
        "xr.DataArray(np.ones(ds.t.shape), ds.coords, ds.t.dims).assign_coords(east=ds.lon)",
    ],
)
def test_xarray_computes_with_the_coordinates(both, code):
    xr.testing.assert_identical(eval(code, both.lazy), eval(code, both.eager))


@pytest.mark.parametrize(
    "code",
    [
        "ds.mean('time')",
        "ds.sum(['time', 'x'])",
        "ds.count('time')",
        "ds.std('time')",
        "ds.any('time')",
        "ds.max()",
        "ds.quantile(0.9, 'time')",
        "ds.quantile([0.1, 0.9], 'time')",
        "ds.reduce(np.ptp, 'time')",
        "ds.resample(time='YS').mean()",
        "ds.resample(time='MS').max()",
        "ds.resample(time='YS').var(['time', 'y'])",
        "ds.resample(time='YS').reduce(np.ptp)",
        "ds.groupby('time.season').quantile([0.1, 0.9])",
        "ds.groupby('time.year').sum()",
        "ds.groupby(['time.year', 'time.season']).min()",
        "ds.groupby('time.month') - ds.groupby('time.month').mean()",
    ],
)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_reduction_keeps_the_variables_that_lack_its_dimensions(both, code):
    ours, theirs = both.ours(code), eval(code, both.eager)
    xr.testing.assert_allclose(ours, theirs)


@pytest.mark.parametrize("code", ["ds.mean('time')", "ds.resample(time='YS').mean()"])
def test_a_stored_reduction_has_the_static_variables_in_its_root(both, cluster, tmp_path, code):
    eval(code, both.lazy).to_zarr(tmp_path / "out", cluster=cluster.location)
    stored, expected = xr.open_zarr(tmp_path / "out"), eval(code, both.eager)
    xr.testing.assert_allclose(stored[list(expected)], expected, check_dim_order=False)
    assert stored.mask.attrs.items() >= DS.mask.attrs.items()
    assert stored.Basin.dtype.kind == "i"


@pytest.mark.parametrize(
    ("flags", "code"),
    [
        ("--chunks time=7", "ds"),
        ("--isel time=2:9", "ds.isel(time=slice(2, 9))"),
        ("--reduce mean", "ds.mean('time')"),
        ("--reduce max --over time,x", "ds.max(['time', 'x'])"),
        (
            "--reduce std --by year",
            "ds.drop_dims('time').merge(ds[['t', 'zonal']].resample(time='YS').std())",
        ),
    ],
)
def test_the_command_line_keeps_static_variables(both, cluster, tmp_path, flags, code):
    cluster.run(both.paths["ds"], tmp_path / "out", *flags.split())
    expected = eval(code, both.eager)
    stored = xr.open_zarr(tmp_path / "out")
    xr.testing.assert_allclose(stored[list(expected)], expected)
    if flags == "--reduce mean":
        assert list(stored) == ["t", "t_count", "zonal", "zonal_count", "Basin", "mask"]


def test_a_loop_over_years_writes_one_series_with_static_variables(both, cluster, tmp_path):
    for year in ("2000", "2001"):
        means = both.lazy["ds"].sel(time=year).resample(time="YS").mean()
        means.to_netcdf(tmp_path / "out_{year}.nc", cluster=cluster.location)
    written = xr.open_mfdataset(str(tmp_path / "out_*.nc"))[list(DS)]
    xr.testing.assert_allclose(written, DS.resample(time="YS").mean())


def with_scalars(tmp_path, form):
    """A Dataset with variables that have no dimensions, and where it is stored in this `form`."""
    data = DS.assign(P0=((), 1e5, {"units": "Pa"}), crs=((), np.int32(0), {"epsg": "4326"}))
    if form == "files":
        for year, part in data.groupby("time.year"):
            data.sel(time=part.time).to_netcdf(tmp_path / f"in_{year}.nc")
        return data, str(tmp_path / "in_*.nc")
    if form.startswith("NETCDF"):
        data.to_netcdf(tmp_path / "in.nc", format=form)
        return data, tmp_path / "in.nc"
    if form == "icechunk":
        icechunk = pytest.importorskip("icechunk")
        storage = icechunk.local_filesystem_storage(str(tmp_path / "in"))
        session = icechunk.Repository.create(storage).writable_session("main")
        data.to_zarr(session.store, consolidated=False)
        session.commit("all")
    else:
        data.to_zarr(tmp_path / "in", zarr_format=int(form[-1]), consolidated=False)
    return data, tmp_path / "in"


@pytest.mark.parametrize(
    "form", ["zarr2", "zarr3", "icechunk", "NETCDF4", "NETCDF3_64BIT", "files"]
)
def test_variables_without_dimensions_are_kept(cluster, tmp_path, form):
    data, source = with_scalars(tmp_path, form)
    gaps = "allow" if form == "files" else "error"
    requests = {"copy": ["--chunks=time=7"], "mean": ["--reduce=mean", f"--time-gaps={gaps}"]}
    for name, options in requests.items():
        cluster.run(source, tmp_path / name, *options)
        stored = xr.open_zarr(tmp_path / name).load()
        for scalar in ("P0", "crs"):
            xr.testing.assert_identical(stored[scalar], data[scalar])
    lazy = gridshift.source(source, time_gaps=gaps)
    xr.testing.assert_allclose(
        lazy.mean("time").compute(cluster=cluster.location), data.mean("time")
    )
    lazy.chunk(time=7).to_netcdf(tmp_path / "out.nc", cluster=cluster.location)
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc")[list(data)], data)


@pytest.mark.parametrize(
    "program",
    [
        lambda ds: ds.P0,
        lambda ds: ds.P0 * ds.crs + ds.P0,
        lambda ds: ds[next(iter(DS))] / ds.P0,
        lambda ds: ds * ds.P0,
        lambda ds: ds.mean(),
        lambda ds: ds.std("time"),
        lambda ds: ds.isel(time=3),
        lambda ds: ds.resample(time="YS").max(),
        lambda ds: ds.groupby("time.month") - ds.groupby("time.month").mean(),
        lambda ds: ds.rolling(time=3).mean(),
        lambda ds: ds.expand_dims(member=2),
    ],
)
def test_a_variable_without_dimensions_is_computed_with(cluster, tmp_path, program):
    data, source = with_scalars(tmp_path, "zarr3")
    ours = program(gridshift.source(source)).compute(cluster=cluster.location)
    xr.testing.assert_allclose(ours, program(data))


@pytest.mark.parametrize(
    "program", [lambda ds: ds, lambda ds: ds[["t"]], lambda ds: ds.drop_vars("crs")]
)
def test_a_computed_dataset_keeps_its_grid_mapping(cluster, tmp_path, program):
    data = DS.assign(t=DS.t.assign_attrs(grid_mapping="crs"), crs=np.int32(1))
    data.to_netcdf(tmp_path / "in.nc")
    ours = program(gridshift.source(tmp_path / "in.nc")).max("time")
    xr.testing.assert_equal(ours.compute(cluster=cluster.location), program(data).max("time"))


def test_a_variable_without_dimensions_that_files_disagree_about_is_refused(cluster, tmp_path):
    for year in ("2000", "2001"):
        DS.sel(time=year).assign(P0=float(year)).to_netcdf(tmp_path / f"{year}.nc")
    lazy = gridshift.source(str(tmp_path / "*.nc"), time_gaps="allow")
    with pytest.raises(gridshift.RequestRefused, match=r"P0 in .* different values"):
        lazy.mean("time").plan()
    lazy.drop_vars("P0").mean("time").plan()


@pytest.mark.parametrize("suffix", ["zarr", "nc"])
def test_text_and_bounds_do_not_make_a_dataset_unreadable(cluster, tmp_path, suffix):
    data = DS.assign(note=("time", ["x"] * DS.sizes["time"]))
    data = data.assign(time_bnds=(("time", "nb"), np.stack([DS.time, DS.time], 1)))
    data = data.assign_coords(time=data.time.assign_attrs(bounds="time_bnds"))
    data.time.encoding["units"] = "hours since 2000-01-01"
    (data.to_netcdf if suffix == "nc" else data.to_zarr)(source := tmp_path / f"in.{suffix}")
    with pytest.warns(UserWarning, match="leaving out note"):
        lazy = gridshift.source(source)
    for whole in (lazy, lazy.drop_vars("note")):
        ours = whole.mean("time").compute(cluster=cluster.location)
        xr.testing.assert_allclose(ours, DS.mean("time"))


def stations(names, height):
    coords = {"station": [1, 2, 3], "name": ("station", names), "height": height}
    return xr.Dataset({"rain": ("station", np.arange(3.0) + height)}, coords)


@pytest.mark.parametrize("suffix", ["zarr", "nc"])
@pytest.mark.parametrize(
    "program",
    [
        lambda rain: rain.swap_dims(station="name"),
        lambda rain: rain.swap_dims(station="name").sel(name="b"),
        lambda rain: rain.rename(name="site").isel(station=[2, 0]).swap_dims(station="site"),
        lambda rain: rain.expand_dims("height"),
        lambda rain: rain.isel(station=2).expand_dims("name"),
    ],
)
def test_a_new_index_follows_its_source(cluster, tmp_path, program, suffix):
    def store(data):
        (data.to_netcdf if suffix == "nc" else data.to_zarr)(source, mode="w")

    source = tmp_path / f"in.{suffix}"
    store(stations(["a", "b", "c"], 2.0))
    request = program(gridshift.source(source)["rain"])
    store(changed := stations(["b", "c", "d"], 10.0))
    xr.testing.assert_equal(request.compute(cluster=cluster.location), program(changed["rain"]))


def test_a_joined_dataset_keeps_a_coordinate_of_text_that_has_gaps(cluster, tmp_path):
    def joined(library, rain):
        unnamed = rain.drop_vars("name").isel(station=[1, 2])
        return library.Dataset({"first": rain.isel(station=[0, 1]), "second": unnamed}) * 2

    (data := stations(["a", "b", "c"], 2.0)).to_netcdf(tmp_path / "in.nc")
    lazy = joined(gridshift, gridshift.source(tmp_path / "in.nc")["rain"])
    expected = joined(xr, data["rain"])
    xr.testing.assert_equal(lazy.compute(cluster=cluster.location), expected)
