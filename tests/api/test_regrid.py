"""`regrid` agrees with CDO, reads its input once, and does not depend on chunks or nodes."""

import dask.array
import numpy as np
import pytest
import scipy.sparse
import xarray as xr

import gridshift
from support.clients.cdo import cdo

pytestmark = pytest.mark.filterwarnings("ignore")

GAUSSIAN = np.rad2deg(np.arcsin(np.polynomial.legendre.leggauss(48)[0]))
GRIDS = {
    "with poles": (np.linspace(90, -90, 61), np.arange(0, 360, 3.0)),
    "centred": (np.arange(-85, 90, 10.0), np.arange(-175, 180, 10.0)),
    "Gaussian": (GAUSSIAN[::-1], np.arange(96) * 3.75),
    "Europe": (np.arange(35.2, 70, 1.7), np.arange(-20.3, 30, 2.1)),
    "Pacific": (np.array([-31.0, -22, -9.7, -1, 5.3, 19]), np.arange(251.1, 140, -7.7)),
}
ERA = "synth://?years=1980..2024&grid=721x1440"


def field(grid: str, gaps: float = 0.0) -> xr.DataArray:
    (lat, lon), random = GRIDS[grid], np.random.default_rng(5)
    values = random.normal(280, 9, (5, len(lat), len(lon)))
    coords = {
        "time": xr.date_range("2000", periods=5),
        "lat": ("lat", lat, {"units": "degrees_north"}),
        "lon": ("lon", lon, {"units": "degrees_east"}),
    }
    values[random.random(values.shape) < gaps] = np.nan
    return xr.DataArray(values, coords, list(coords), "tas", {"units": "K"})


@pytest.fixture
def stored(tmp_path):
    def store(array, name="in.nc"):
        array.to_netcdf(tmp_path / name)
        return tmp_path / name

    return store


@pytest.fixture
def compute(cluster, tmp_path):
    return lambda lazy: lazy.compute(cluster=cluster.location, temp_store=tmp_path)


def by_cdo(operator, source):
    cdo("-b", "F64", operator, source, source.with_name("cdo.nc"))
    return xr.load_dataset(source.with_name("cdo.nc")).tas


@pytest.mark.parametrize(
    ("method", "old", "new", "gaps"),
    [
        ("conservative", "with poles", "centred", 0),
        ("conservative", "with poles", "Europe", 0.6),
        ("conservative", "centred", "with poles", 0.3),
        ("conservative", "Gaussian", "centred", 0),
        ("conservative", "Europe", "Gaussian", 0),
        ("bilinear", "with poles", "Gaussian", 0),
        ("bilinear", "centred", "Pacific", 0),
        ("bilinear", "Europe", "with poles", 0),
        ("nearest", "Gaussian", "Europe", 0.3),
        ("nearest", "centred", "Pacific", 0),
    ],
)
def test_computed_weights_give_cdos_values(method, old, new, gaps, stored, compute):
    source, target = stored(field(old, gaps)), stored(field(new), "grid.nc")
    found = compute(gridshift.source(source).tas.regrid(gridshift.source(target), method))
    operator = {"conservative": "con", "bilinear": "bil", "nearest": "nn"}[method]
    xr.testing.assert_allclose(found, by_cdo(f"remap{operator},{target}", source), rtol=1e-11)
    assert found.units == "K"


def test_stored_bounds_decide_the_cells(stored, compute):
    data = field("centred").to_dataset()
    edges = {"lat": np.r_[-90, np.arange(-77, 90, 10.0), 90], "lon": np.arange(-183, 178, 10.0)}
    for dim, at in edges.items():
        data[f"{dim}_bnds"] = (dim, "bnds"), np.stack([at[:-1], at[1:]], -1)
        data[dim].attrs["bounds"] = f"{dim}_bnds"
    source, target = stored(data), stored(field("Gaussian"), "grid.nc")
    found = compute(gridshift.source(source).tas.regrid(field("Gaussian")))
    xr.testing.assert_allclose(found, by_cdo(f"remapcon,{target}", source), rtol=1e-11)


def test_a_repeated_meridian_and_any_order_of_labels_change_nothing(stored, compute):
    plain = field("with poles")
    cyclic = xr.concat([plain, plain[..., :1].assign_coords(lon=[360.0])], "lon")
    odd = cyclic.roll(lon=7, lat=3, roll_coords=True).transpose("lon", "time", "lat")
    for method in ("conservative", "bilinear", "nearest"):
        expected, found = (
            compute(gridshift.source(stored(array, name)).tas.regrid(field("Europe"), method))
            for array, name in [(plain, f"{method}.nc"), (odd, f"odd {method}.nc")]
        )
        xr.testing.assert_allclose(found.transpose(*expected.dims), expected, rtol=1e-14)


def test_na_thres_and_skipna_say_how_much_may_be_missing(stored, compute):
    data = field("with poles", gaps=0.1)
    tas = gridshift.source(stored(data)).tas
    missing = compute(tas.isnull().regrid(10))
    for options, limit in [({"na_thres": 0.2}, 0.2), ({"na_thres": 0}, 0), ({"skipna": False}, 0)]:
        assert (compute(tas.regrid(10, **options)).isnull() == (missing > limit)).all()


@pytest.mark.parametrize("make", ["gencon", "genbil", "gendis"])
def test_cdos_weights_lead_to_a_curvilinear_grid_and_back(make, stored, compute, tmp_path):
    (tmp_path / "rotated").write_text(
        "gridtype=projection\nxsize=20\nysize=15\nxunits=degrees\nyunits=degrees\nxfirst=-10\n"
        "xinc=1\nyfirst=-7\nyinc=1\ngrid_mapping_name=rotated_latitude_longitude\n"
        "grid_north_pole_longitude=-162.\ngrid_north_pole_latitude=39.25\n"
    )
    curvilinear, source = tmp_path / "curvilinear.nc", stored(field("with poles"))
    cdo("-f", "nc", "setgridtype,curvilinear", f"-const,0,{tmp_path}/rotated", curvilinear)
    for grid in (curvilinear, "r90x45"):
        cdo(f"{make},{grid}", source, tmp_path / "weights.nc")
        found = compute(gridshift.source(source).tas.regrid(weights=tmp_path / "weights.nc"))
        expected = by_cdo(f"remap,{grid},{tmp_path}/weights.nc", source)
        np.testing.assert_allclose(found, expected, 1e-12)
        np.testing.assert_allclose(found.lat, expected.lat, atol=1e-5)
        source = (tmp_path / "cdo.nc").rename(tmp_path / "regridded.nc")


def test_weights_of_xesmf_and_of_scipy_are_applied_as_they_are(stored, compute):
    data, target = field("Pacific"), field("Europe")
    matrix = scipy.sparse.random(target[0].size, data[0].size, 0.2, random_state=1)
    entries = {"row": matrix.row + 1, "col": matrix.col + 1, "S": matrix.data}
    file = stored(xr.Dataset({name: ("n_s", own) for name, own in entries.items()}), "weights.nc")
    tas = gridshift.source(stored(data)).tas
    for weights in (file, matrix.tocsr()):
        found = compute(tas.regrid(target, weights=weights, skipna=False))
        expected = data.values.reshape(5, -1) @ matrix.T
        np.testing.assert_allclose(found.values.reshape(5, -1), expected, 1e-13)


def test_weights_of_another_grid_are_refused(stored, tmp_path):
    source = stored(field("with poles"))
    cdo("gencon,r36x18", source, tmp_path / "weights.nc")
    tas = gridshift.source(source).tas
    for array, reason in [
        (tas.sortby("lat"), "another grid"),
        (tas.isel(lat=slice(9)), "7,320 cells"),
    ]:
        with pytest.raises(gridshift.RequestRefused, match=reason):
            array.regrid(weights=tmp_path / "weights.nc")


def test_a_result_has_the_files_grid_and_no_trace_of_the_old_one(stored, compute, tmp_path):
    cdo("gencon,global_20", stored(field("Europe")), tmp_path / "weights.nc")
    data = field("Europe").drop_vars(["lat", "lon"]).rename(lat="rlat", lon="rlon").to_dataset()
    data["pole"] = (), 0, {"grid_mapping_name": "rotated_latitude_longitude"}
    data.tas.attrs |= {"grid_mapping": "pole", "cell_measures": "area: areacella"}
    lazy = gridshift.source(stored(data, "rotated.nc")).regrid(weights=tmp_path / "weights.nc")
    found = compute(lazy)
    assert (list(found), found.tas.attrs) == (["tas"], {"units": "K"})
    xr.testing.assert_allclose(found.tas, by_cdo("remapcon,global_20", tmp_path / "in.nc"))


@pytest.mark.parametrize(("chunks", "stages"), [((186, 181, 360), 1), ((8760, 75, 75), 2)])
def test_only_long_series_are_rechunked_first(chunks, stages, tmp_path):
    coords = gridshift.source(ERA).t2m.sel(time="2001").coords
    zeros = xr.DataArray(
        dask.array.zeros((8760, 721, 1440), dtype="f4", chunks=chunks),
        coords,
        ["time", "lat", "lon"],
    )
    zeros.to_dataset(name="x").drop_encoding().to_zarr(tmp_path, compute=False)
    assert len(gridshift.source(tmp_path).x.regrid(1.5).plan().stages) == stages


def test_the_bits_depend_on_neither_chunks_nor_nodes(tmp_path):
    data, results = field("with poles", gaps=0.01), []
    for number, chunks in enumerate([(1, 61, 120), (5, 7, 11), (2, 61, 1)]):
        data.to_zarr(tmp_path / f"{number}", encoding={"tas": {"chunks": chunks}})
        regridded = gridshift.source(tmp_path / f"{number}").tas.regrid(field("Gaussian"))
        results.append(regridded.compute(nodes=number + 1, threads=1).values.tobytes())
    assert len(set(results)) == 1


def test_regridding_and_a_yearly_quantile_are_one_pass():
    t2m = gridshift.source(ERA).t2m
    plan = t2m.regrid(1.5).resample(time="YS").quantile(0.9).plan()
    assert (len(plan.stages), plan.sub_shuffles) == (1, 45)
    assert plan.bytes_read < 1.001 * t2m.nbytes
    assert plan.bytes_sent < t2m.nbytes / 30


def test_later_steps_see_the_regridded_values(stored, compute):
    lazy = (gridshift.source(stored(field("Gaussian", 0.2).astype("f4"))).tas - 273).regrid(20)
    whole = compute(lazy)
    assert whole.dtype == "float32"
    for code in [
        "x.quantile(0.9, 'time')",
        "x.sel(lat=slice(0, 50)).isel(time=[3, 1], lon=4)",
        "(x - x.mean('time')).isel(time=slice(1, 3))",
        "x.rolling(time=2).max().coarsen(lon=2).min()",
    ]:
        found, expected = compute(eval(code, {"x": lazy})), eval(code, {"x": whole})
        xr.testing.assert_allclose(found, expected, atol=1e-5)


@pytest.mark.parametrize(
    ("code", "reason"),
    [
        ("x.regrid(1, 'cubic')", "one of"),
        ("x.regrid(7)", "divides 180"),
        ("x.regrid('coarse')", "cannot regrid to a str"),
        ("x.regrid(1, na_thres=2)", "from 0 to 1"),
        ("x.regrid(xr.Dataset())", "the target has no latitudes"),
        ("x.mean('lon').regrid(1)", "the array has no latitudes"),
        ("x.isel(lat=[3]).regrid(1)", "single row"),
        ("x.regrid(1, weights=[1])", "cannot take weights from a list"),
        ("x.regrid(1, weights='absent.nc')", "cannot read the weights"),
        ("x.regrid(0.005, 'nearest')", "there may be"),
    ],
)
def test_what_has_no_answer_is_refused(code, reason):
    with pytest.raises(gridshift.RequestRefused, match=reason):
        eval(code, {"x": gridshift.source(ERA).t2m.isel(time=0), "xr": xr})


@pytest.mark.parametrize("kept", [{"lat": np.r_[:4, 14:18]}, {"lon": np.r_[:5, 18:23]}])
def test_cells_are_not_stretched_over_a_hole(kept):
    t2m = gridshift.source("synth://?years=2001&grid=18x36").t2m
    with pytest.raises(gridshift.RequestRefused, match="has a hole from"):
        t2m.isel(kept).regrid(30)


@pytest.mark.parametrize("label", [0.0, 180.0])
def test_one_column_around_the_globe_is_the_zonal_mean(label):
    t2m = gridshift.source("synth://?years=2001&grid=18x36").t2m.isel(time=0)
    zones = xr.Dataset(coords={"lat": t2m.lat.values, "lon": [label], "lon_b": [0.0, 360]})
    zonal = t2m.regrid(zones).compute().isel(lon=0)
    np.testing.assert_allclose(zonal, t2m.mean("lon").compute(), rtol=1e-6)
