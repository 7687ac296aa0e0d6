"""`concat`, `merge`, `to_dataarray` and `open_mfdataset` are xarray's, and read in place."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import gridshift
from gridshift import RequestRefused

pytestmark = pytest.mark.filterwarnings("ignore")

GRID = {"lat": np.linspace(60, -60, 5), "lon": np.arange(7) * 50.0}
PACKED = {"dtype": "i2", "scale_factor": 0.25, "add_offset": 200.0, "_FillValue": -9999}


def run(start, days, seed, chunks=(30, 5, 7), **encoding):
    time = xr.date_range(start, periods=days, calendar="noleap")
    values = np.random.default_rng(seed).integers(1000, 1200, (days, 5, 7)).astype("f4") / 4
    values[::11, 2] = np.nan
    tas = xr.Variable(("time", *GRID), values, {"units": "K"}, {"chunks": chunks, **encoding})
    land = (tuple(GRID), np.arange(35).reshape(5, 7) % 2)
    return xr.Dataset({"tas": tas, "land": land}, {"time": time, **GRID, "height": 2.0})


@pytest.fixture
def both(new_both):
    """Three runs that follow each other, each stored in its own way."""
    both = new_both(
        past=run("2013", 730, 0),
        future=run("2015", 400, 1, (100, 2, 3), **PACKED),
        later=run("2016-02-05", 40, 2, (7, 5, 4), **PACKED).transpose("lon", "time", "lat"),
    )
    both.eager["pd"] = both.lazy["pd"] = pd
    both.run("whole = lib.concat([past.tas, future.tas, later.tas], 'time')")
    return both


def assert_identical(both, code):
    xr.testing.assert_identical(both.ours(code).drop_attrs(), eval(code, both.eager).drop_attrs())


@pytest.mark.parametrize(
    "code",
    [
        "whole",
        "whole.resample(time='YS').quantile(0.9, method='lower')",
        "whole.resample(time='7D').max().resample(time='YS').min()",
        "whole.groupby('time.dayofyear').max()",
        "whole.isel(time=[900, 3, 1140, 4, 901, 5], lon=slice(1, 5))",
        "whole.sel(time=slice('2014-12', '2015-01')).rolling(time=3).max()",
        "lib.concat([past.tas - 273, future.tas * 2], 'time')",
        "lib.concat([past.tas.max('time'), future.tas.count('time')], 'what')",
        "lib.concat([past.tas > 280, future.tas > 280], 'time').sum('time')",
        "lib.concat([past.tas, future.tas], pd.Index(['a', 'b'], name='run'), join='outer')",
        "lib.concat([whole.isel(time=at) for at in (1000, 5, -1)], 'time')",
        "lib.concat([past, future[['tas']]], 'time')",
        "lib.concat([past, future], 'time', data_vars='minimal', coords='minimal', "
        "compat='override')",
        "lib.concat([past.land[0] - past.land[1], past.land], 'k', coords='minimal')",
        "lib.concat([computed(later.tas), past.tas], 'time')",
        "lib.merge([past.tas, future.tas, past.land])",
        "lib.merge([past.tas, future.land, computed(later.land).rename('sea')], join='inner')",
        "past[['tas', 'land']].to_dataarray().stack(cell=['lat', 'lon'], create_index=False).T",
    ],
)
def test_a_concatenation_is_xarrays(both, code):
    assert_identical(both, code)


def test_sources_are_read_in_place_and_only_where_they_are_selected(both):
    def plan(code):
        return eval(code, both.lazy).resample(time="YS").mean().plan()

    assert plan("whole").input_chunks == sum(
        plan(f"{name}.tas").input_chunks for name in both.paths
    )
    assert "intermediate" not in str(plan("lib.concat([past.tas - 273, future.tas], 'time')"))
    selected = "whole.sel(time='2015-01', lat=60, lon=[0, 50])"
    assert plan(selected).input_chunks == 1

    for chunk in [*(both.paths["past"] / "tas/c").rglob("*/0/0")]:
        chunk.unlink()
    assert_identical(both, selected)
    with pytest.raises(gridshift.MissingInput, match="past"):
        both.ours("whole.max()")


@pytest.mark.parametrize(
    ("code", "visits"),
    [
        ("future.tas.stack(cell=['lon', 'lat'], create_index=False)", 1),
        (
            "future.tas.isel(time=np.random.default_rng(0).permutation(400))"
            ".isel(time=slice(9, 390))",
            1,
        ),
        (
            "lib.concat([future.tas.isel(time=slice(n, None, 3)) for n in range(3)], 'time')"
            ".sortby('time')",
            3,
        ),
    ],
)
def test_going_back_and_forth_between_chunks_does_not_read_them_again(both, code, visits):
    assert eval(code, both.lazy).plan().input_chunks <= visits * 4 * 3 * 3
    assert_identical(both, code)


def test_a_copy_of_many_small_steps_has_few_chunks():
    years = [gridshift.source(f"synth://?years={year}&grid=4x8").t2m for year in (2014, 2015)]
    (stage,) = gridshift.concat(years, "time").plan().stages
    assert stage["shuffle"]["tile"][0] > 1000


def test_a_late_part_needs_no_more_memory_than_an_early_one():
    halves = [f"synth://?years={years}&grid=400x800" for years in ("1980..2014", "2015..2024")]
    whole = gridshift.concat([gridshift.source(half).t2m for half in halves], "time")
    back_and_forth = whole.sel(time=slice("2014-12-31", "2015-01-01")).isel(time=[0, 30, 1, 31] * 2)
    assert back_and_forth.max("time").plan().least_memory_bytes < 200e6


def test_parts_that_are_packed_alike_stay_packed(both, tmp_path):
    code = "lib.concat([future.tas, later.tas], 'time')"
    stored = eval(code, both.lazy).to_zarr(tmp_path / "out", cluster=both.options["cluster"]).tas
    assert (stored.encoding["dtype"], stored.units) == ("i2", "K")
    xr.testing.assert_equal(stored, eval(code, both.eager))


def test_a_result_has_no_units_that_only_some_of_its_parts_have(both):
    both.run("celsius = (future.tas - 273).assign_attrs(units='degC')")
    with pytest.raises(RequestRefused, match="different units: 'K' and 'degC'"):
        both.ours("lib.concat([past.tas, celsius], 'time')")
    assert "units" not in both.ours("lib.concat([future.tas, celsius], 'scale')").attrs
    assert both.ours("whole").attrs == {"units": "K"}


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("lib.concat([past.tas, future], 'time')", "cannot concatenate"),
        ("lib.concat([past.tas, future.tas], 'run', join='exact')", "cannot concatenate"),
        ("lib.concat([past, future], 'time', data_vars='minimal')", "land lacks time"),
        ("lib.merge([past.land, future.land])", "same name, land"),
        (
            "lib.concat([past.land, past.land.assign_coords(lat=past.lat + 1e-6)], 'run')",
            "rounding",
        ),
    ],
)
def test_a_doubtful_concatenation_is_refused(both, code, reason):
    with pytest.raises(RequestRefused, match=reason):
        both.ours(code)


def test_a_part_is_not_read_under_labels_that_it_has_lost(both):
    last = eval("lib.concat([past.tas.isel(time=-1), future.tas], 'time')", both.lazy)
    run("2015", 1, 3)[["tas"]].drop_encoding().to_zarr(both.paths["past"], append_dim="time")
    for stale in (last, both.lazy["whole"]):
        with pytest.raises(RequestRefused, match="have changed"):
            both.compute(stale)


def test_fifty_members_are_opened_along_a_new_dimension(tmp_path, cluster):
    for member in range(50):
        dataset = run("2001", 60, member).drop_encoding().assign_coords(member=member * 2)
        dataset.to_netcdf(tmp_path / f"r{member:02}.nc")
    options = {"combine": "nested", "concat_dim": "member", "preprocess": lambda ds: ds - 1}
    ours = gridshift.open_mfdataset(tmp_path / "r*.nc", **options).tas
    theirs = xr.open_mfdataset(sorted(tmp_path.glob("r*.nc")), **options).tas.load()
    assert ours.sel(member=[8, 2]).plan().input_chunks == 2
    for job in (lambda x: x.resample(time="MS").max().std("member"), lambda x: x.median("member")):
        result = job(ours).compute(cluster=cluster.location, temp_store=tmp_path)
        xr.testing.assert_allclose(result, job(theirs.astype("f8")))


def test_preprocessed_files_are_ordered_by_their_labels(tmp_path, cluster):
    for number, (start, member) in enumerate([("2002", 7), ("2001", 3), ("2001", 7), ("2002", 3)]):
        dataset = run(start, 9, number)[["tas"]].drop_encoding().assign_attrs(member=member)
        dataset.to_netcdf(tmp_path / f"{number}.nc")
    ours, theirs = (
        lib.open_mfdataset(
            f"{tmp_path}/*.nc", preprocess=lambda ds: ds.expand_dims(member=[ds.attrs["member"]])
        )
        for lib in (gridshift, xr)
    )
    xr.testing.assert_equal(ours.compute(cluster=cluster.location, temp_store=tmp_path), theirs)


def test_a_part_in_a_bucket_is_read_beside_a_local_one(both, s3, monkeypatch, tmp_path):
    s3.upload(both.paths["future"], url := f"{s3.bucket()}/future")
    for name, value in s3.env.items():
        monkeypatch.setenv(name, value)
    both.lazy["future"] = gridshift.source(url)
    code = "lib.concat([past.tas, future.tas, -future.tas], 'time').median('time')"
    for _ in ("from the bucket", "from the local cache"):
        ours = eval(code, both.lazy).compute(nodes=2, scratch=tmp_path, local_cache="64MiB")
        xr.testing.assert_equal(ours, eval(code, both.eager))


def test_concatenations_may_be_nested_deeply(both):
    nested, expected = both.lazy["past"].tas[:3], both.eager["past"].tas[:3]
    for level in range(12):
        nested = gridshift.concat([nested], f"level{level}")
    np.testing.assert_array_equal(nested.compute().squeeze(), expected)


def test_parts_of_two_calendars_are_refused_also_if_they_have_bounds(tmp_path):
    def part(calendar):
        edges = xr.date_range("2001", periods=2, calendar=calendar).values
        time = ("time", edges[:1], {"bounds": "edges"}, {"units": "days since 2001-01-01"})
        data = xr.Dataset(
            {"t": ("time", [1.0]), "edges": (("time", "two"), [edges])}, {"time": time}
        )
        data.to_zarr(tmp_path / calendar)
        return gridshift.source(tmp_path / calendar).t

    with pytest.raises(RequestRefused, match="several calendars"):
        gridshift.concat([part("noleap"), part("360_day")], "time")


def test_a_coordinate_that_only_the_first_part_has_hides_no_difference_in_another(both):
    both.run("a = past.tas[:2].assign_coords(area=1.0, run=('time', [1, 2]))")
    both.run("b = past.tas[:2].assign_coords(run=('time', [3, 4]))")
    assert both.ours("lib.concat([a, b], 'member')").run.values.tolist() == [[1, 2], [3, 4]]


def test_neighbouring_dates_may_be_three_centuries_apart():
    parts = [xr.DataArray([1.0], {"time": np.array([year], "M8[ns]")}) for year in ("1700", "2200")]
    found = gridshift.concat([*map(gridshift.source, parts)], "time").compute()
    xr.testing.assert_equal(found, xr.concat(parts, "time"))


def test_a_thinned_stack_of_padded_overhanging_chunks_fits_a_small_node(tmp_path):
    sizes = {"lon": 160, "time": 5, "lat": 80}
    x = xr.DataArray(np.ones([*sizes.values()], "f4"), {dim: range(n) for dim, n in sizes.items()})
    x.rename("x").to_zarr(tmp_path / "in", encoding={"x": {"chunks": (32, 999, 9)}})

    def thinned(module, x):
        both = module.concat([x, x[:, 1:]], "member", join="outer")
        return both.stack(cell=["time", "lon"]).thin(cell=2).unstack()

    lazy = thinned(gridshift, gridshift.source(tmp_path / "in")["x"])
    lazy.to_netcdf(tmp_path / "out.nc", nodes=1, threads=1, memory="256MiB")
    expected = thinned(xr, x)
    found = xr.load_dataarray(tmp_path / "out.nc").transpose(*expected.dims)
    xr.testing.assert_equal(found, expected)


@pytest.mark.xfail(reason="it keeps the long chunk of `time_bounds`", raises=ValueError)
def test_xarray_saves_results_that_it_has_joined(tmp_path):
    monthly = gridshift.source("synth://?years=2000..2001&grid=2x2").t2m.resample(time="MS").max()
    stores = [tmp_path / year for year in ("2000", "2001")]
    for store in stores:
        monthly.sel(time=store.name).to_zarr(store)
    xr.open_mfdataset(stores, engine="zarr").to_zarr(tmp_path / "joined")
