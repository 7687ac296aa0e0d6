"""A result as NetCDF: xarray, CDO and ncdump read it, it appears whole, and it fits the budget."""

import os
import shutil
import subprocess
import sys
from functools import partial

import netCDF4
import numpy as np
import psutil
import pytest
import xarray as xr

import gridshift as package
from support import gridshift, start, wait_until
from support.clients.cdo import cdo, ncdump
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.cf_archive import write_cf_archive
from support.faults import Held

MAXIMA = ("--var=t2m", "--by=year", "--reduce=max")


@pytest.fixture(scope="module", params=["standard", "360_day"])
def archive(request, tmp_path_factory):
    return write_cf_archive(tmp_path_factory.mktemp("cf") / "in.zarr", calendar=request.param)


@pytest.fixture
def source(tmp_path):
    dataset = weather()
    dataset.lat.attrs["units"], dataset.lon.attrs["units"] = "degrees_north", "degrees_east"
    dataset.attrs |= {"nested": {"a": [1]}, "flag": True, "nothing": None, "names": ["a", "b"]}
    return write(dataset, tmp_path / "in.zarr", {"time": 73})


@pytest.fixture
def out(tmp_path):
    (tmp_path / "out").mkdir()
    return tmp_path / "out"


EXPRESSIONS = {
    "a rechunk": lambda ds: ds[["t2m", "rain"]].chunk(time="year", lat=4),
    "year ends": lambda ds: ds.t2m.resample(time="YE").quantile([0.1, 0.9]),
    "one quantile": lambda ds: ds.rain.sel(lat=55.0).groupby("time.year").quantile(0.9),
    "one number": lambda ds: ds.rain.max(keep_attrs=False),
    "packed": lambda ds: ds.rain.isel(time=3),
    "booleans": lambda ds: ds.t2m > 280,
    "dates": lambda ds: ds.t2m.idxmax("time", keep_attrs=False),
}


@pytest.mark.parametrize("name", EXPRESSIONS)
def test_a_file_holds_what_to_zarr_returns(archive, cluster, out, name):
    lazy = EXPRESSIONS[name](package.source(archive))

    assert lazy.to_netcdf(out / "out.nc", cluster=cluster.location) == [str(out / "out.nc")]

    assert os.listdir(out) == ["out.nc"]
    assert ncdump("-k", out / "out.nc").strip() == "netCDF-4"
    expected = lazy.to_zarr(out / "out.zarr", cluster=cluster.location).load()
    found = xr.load_dataset(out / "out.nc")
    xr.testing.assert_equal(found.reset_coords(), expected.reset_coords())
    for variable in ("t2m", "rain"):
        if variable in expected:
            assert found[variable].dtype == expected[variable].dtype
            assert expected[variable].attrs.items() <= found[variable].attrs.items()
            assert set(found[variable].coords) == set(expected[variable].coords)


def test_a_rechunk_keeps_its_stored_bits(archive, cluster, out):
    cluster.run(archive, out / "rain.nc", "--var=rain", "--chunks=time=all,lat=2")

    with netCDF4.Dataset(out / "rain.nc") as file:
        file.set_auto_maskandscale(False)
        stored = xr.open_zarr(archive, decode_cf=False).rain
        np.testing.assert_array_equal(file["rain"][:], stored, strict=True)
        assert file["rain"].chunking() == [835, 2, 7]


def test_cdo_reads_the_grid_the_dates_the_levels_and_the_gaps(source, cluster, out):
    request = ("--by=month", "--reduce=quantile:0.1,0.9", "--min-count=all")
    done = cluster.run(source, out / "q.nc", *request)
    expected = weather().t2m.resample(time="MS").quantile([0.1, 0.9], skipna=False)

    assert (done["state"], done["files"]) == ("committed", [str(out / "q.nc")])
    assert "gridtype  = lonlat" in cdo("griddes", out / "q.nc")
    assert cdo("showdate", out / "q.nc").split() == list(expected.time.dt.strftime("%F").values)
    assert "time = UNLIMITED" in ncdump("-h", out / "q.nc")
    cdo("timmean", "-sellevel,0.9", "-selname,t2m", out / "q.nc", out / "mean.nc")
    found = xr.load_dataset(out / "mean.nc").t2m.squeeze()
    assert expected.isnull().any()
    np.testing.assert_allclose(found, expected.sel(quantile=0.9).mean("time"), rtol=1e-12)


@pytest.mark.parametrize("keys", [["time.season"], ["time.year", "time.month"]])
def test_cdo_reads_a_climatology(source, cluster, out, keys):
    package.source(source).t2m.groupby(keys).max().to_netcdf(out / "a.nc", cluster=cluster.location)
    expected = weather().t2m.groupby(keys).max().transpose(..., "lat", "lon")

    assert xr.load_dataset(out / "a.nc").t2m.transpose(*expected.dims).equals(expected)
    printed = cdo("outputf,%.9g,1", "-selname,t2m", out / "a.nc").split()
    np.testing.assert_array_equal(np.array(printed, "f4"), expected.values.ravel())


def test_a_file_for_each_period(source, out):
    done = gridshift("run", source, out / "t_{year}-{month}.nc", "--sel=time=2019-11..2020-02-09")
    names = [f"t_{month}.nc" for month in ("2019-11", "2019-12", "2020-01", "2020-02")]

    assert (sorted(os.listdir(out)), done["files"]) == (names, [str(out / name) for name in names])
    expected = weather().t2m.sel(time=slice("2019-11", "2020-02-09"))
    for name in names:
        assert xr.load_dataset(out / name).t2m.equals(expected.sel(time=name[2:-3]))
    cdo("mergetime", *done["files"], out / "merged.nc")
    np.testing.assert_array_equal(xr.load_dataset(out / "merged.nc").t2m, expected)


def test_an_overwrite_leaves_no_period_of_the_old_result(source, cluster, out):
    cluster.run(source, out / "p_{year}.nc", *MAXIMA)
    one_year = (source, out / "p_{year}.nc", "--sel=time=2019", "--overwrite")
    assert "such as p_2020.nc" in cluster.run(*one_year, status=2)["error"]
    assert xr.load_dataset(out / "p_2019.nc").sizes["time"] == 1

    (out / "p_2019.nc").unlink()
    assert "such as p_2020.nc" in cluster.run(*one_year, status=2)["error"]
    named_in_full = (source, out / "p_2019.nc", *one_year[2:])
    cluster.run(*named_in_full)
    cluster.run(*named_in_full, "--reduce=min", "--by=year")
    assert sorted(os.listdir(out)) == ["p_2019.nc", "p_2020.nc", "p_2021.nc"]


def test_the_same_request_is_written_again_for_fewer_or_more_years(source, cluster, out):
    def write_years(years, reduce=lambda t2m: t2m.resample(time="YS").max(), mode=None):
        t2m = package.source(source).t2m.sel(time=years)
        reduce(t2m).to_netcdf(out / "p_{year}.nc", mode, cluster=cluster.location)

    for years in (slice("2019", "2020"), "2020", slice(None), slice("2020", "2021")):
        write_years(years)
    with xr.open_mfdataset(f"{out}/p_*.nc") as joined:
        np.testing.assert_array_equal(joined.t2m, weather().t2m.resample(time="YS").max())

    write_years(slice(None), lambda t2m: t2m - t2m.mean("time"), "w")
    with pytest.raises(package.DestinationInUse, match=r"such as p_2019\.nc"):
        write_years(slice("2020", "2021"), lambda t2m: t2m - t2m.mean("time"), "w")


def test_lists_of_other_seasons_are_another_request(source, cluster, out):
    summers, winters = "2019-06..2019-08,2020-06..2020-08", "2020-01..2020-02,2021-01..2021-02"
    cluster.run(source, out / "p_{year}.nc", *MAXIMA, f"--sel=time={summers}")
    again = (source, out / "p_{year}.nc", *MAXIMA, f"--sel=time={winters}", "--overwrite")
    assert "p_2019.nc" in cluster.run(*again, status=2)["error"]


def test_two_requests_do_not_share_a_pattern(source, cluster, out):
    cluster.run(source, out / "p_{year}.nc", *MAXIMA, "--sel=time=2019")
    cluster.run(source, out / "p_{year}.nc", "--sel=time=2020", status=2)
    assert os.listdir(out) == ["p_2019.nc"]
    cluster.run(source, out / "p_{year}.nc", *MAXIMA, "--sel=time=2020", "--chunks=lat=2")


def test_only_gridshifts_own_files_are_replaced(source, cluster, out):
    cluster.run(source, out / "a.nc", *MAXIMA)
    cluster.run(source, out / "a.nc", *MAXIMA)
    assert "--overwrite" in cluster.run(source, out / "a.nc", status=2)["error"]
    cluster.run(source, out / "a.nc", "--overwrite")
    assert xr.load_dataset(out / "a.nc").t2m.equals(weather().t2m)

    weather().to_netcdf(out / "b_2020.nc")
    refused = cluster.run(source, out / "b_{year}.nc", *MAXIMA, "--overwrite", status=2)
    assert "Gridshift did not write it" in refused["error"]
    assert sorted(os.listdir(out)) == ["a.nc", "b_2020.nc"]


@pytest.mark.parametrize("mode", [0o600, 0o660])
def test_a_file_that_is_written_again_keeps_its_permissions(source, cluster, out, mode):
    cluster.run(source, out / "a.nc", *MAXIMA)
    (out / "a.nc").chmod(mode)
    cluster.run(source, out / "a.nc", *MAXIMA)
    assert (out / "a.nc").stat().st_mode & 0o777 == mode


def derive_with_xarray(result, path):
    (xr.load_dataset(result).assign(doubled=lambda ds: ds.t2m * 2)).to_netcdf(path)


def correct_one_value(result, path):
    shutil.copy(result, path)
    with netCDF4.Dataset(path, "a") as file:
        file["t2m"][0, 0, 0] = 1


def change_one_byte(result, path):
    content = bytearray(result.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize(
    "make", [derive_with_xarray, partial(cdo, "mulc,2"), correct_one_value, change_one_byte]
)
def test_a_file_that_a_user_made_from_a_result_is_not_replaced(source, cluster, out, make):
    cluster.run(source, out / "result.nc", *MAXIMA, "--codec=none")
    make(out / "result.nc", mine := out / "mine.nc")
    before = mine.read_bytes()

    for options in ([], ["--overwrite"]):
        refused = cluster.run(source, mine, *MAXIMA, "--codec=none", *options, status=2)
        assert "Gridshift did not write it" in refused["error"]
    assert mine.read_bytes() == before


def test_a_result_is_a_source_and_is_still_replaced_after_it_was_read(source, cluster, out):
    cluster.run(source, out / "a.nc", *MAXIMA)
    found = package.source(out / "a.nc").t2m.compute(cluster=cluster.location)
    assert found.equals(xr.load_dataset(out / "a.nc").t2m)
    cluster.run(source, out / "a.nc", *MAXIMA)


def test_a_file_that_the_request_reads_is_not_replaced(source, cluster, out, tmp_path):
    cluster.run(source, file := out / "a.nc", *MAXIMA)
    (link := tmp_path / "link.nc").symlink_to(file)
    cluster.run(source, other := out / "b.nc", *MAXIMA)
    before = file.read_bytes()
    requests = [package.source(name).t2m for name in (file, link, f"{out}/a*.nc", [file])]
    for request in (*requests, package.source(other).t2m - package.source(file).t2m):
        with pytest.raises(package.DestinationInUse, match="reads it"):
            request.mean("time").to_netcdf(file)
    cluster.run(out, file, "--reduce=mean", "--overwrite", status=2)
    assert file.read_bytes() == before


def test_a_link_that_the_request_reads_is_not_replaced(source, cluster, out, tmp_path):
    cluster.run(source, file := out / "a.nc", *MAXIMA)
    (link := tmp_path / "t2m_2019.nc").symlink_to(file)
    warmer = package.source(tmp_path / "t2m_*.nc").t2m + 1
    with pytest.raises(package.DestinationInUse, match="reads it"):
        warmer.to_netcdf(tmp_path / "t2m_{year}.nc", cluster=cluster.location)
    assert link.is_symlink()


@pytest.mark.parametrize(
    ("name", "options", "words"),
    [
        ("{year}.nc", "--reduce=max", "no dates"),
        ("{year}/a.nc", "", "folder"),
        ("a.nc", "--chunks=time=all --memory=64MiB", "smaller chunks"),
        ("a.nc", "--var=typo", "typo"),
    ],
)
def test_what_cannot_be_written_is_refused_before_the_job(out, name, options, words):
    source = synthetic("2019..2019", "30x60")
    assert words in gridshift("run", source, out / name, *options.split(), status=2)["error"]
    assert os.listdir(out) == []


def test_a_binary_without_the_package_says_so(source, out):
    refused = gridshift("run", source, out / "a.nc", env={"GRIDSHIFT_PYTHON": "false"}, status=2)
    assert "pip install" in refused["error"]
    assert os.listdir(out) == []


def test_a_lost_node_and_a_killed_writer_leave_the_old_file_and_the_job_is_not_repeated(
    new_cluster, source, out
):
    cluster, file = new_cluster(3), out / "a.nc"
    cluster.run(source, file, *MAXIMA)
    before = file.read_bytes()
    run = ("run", source, file, f"--cluster={cluster.location}", "--overwrite")
    with Held(chunk_path(source, 10)):
        client = start(*run, stdout=subprocess.DEVNULL)
        wait_until(lambda: len(cluster.status()["jobs"]) == 2, "the job")
        cluster.nodes[-1].kill()
        # The writer opens the old file once more, when the new one is complete.
        old_file = Held(file)
    with old_file:
        wait_until((out / ".a.nc.gridshift-files/a.nc").exists, "the writer")
        (writer,) = psutil.Process(client.pid).children()
        writer.kill()
        assert client.wait() == 1
        client.stdin.close()
    assert file.read_bytes() == before

    assert gridshift(*run)["bytes_read"] == 0
    assert xr.load_dataset(file).t2m.equals(weather().t2m)
    assert os.listdir(out) == ["a.nc"]


MEASURE_THE_COPY = """
import re, sys, gridshift
def status(field):
    return int(re.search(field + r":\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
t2m = gridshift.source(sys.argv[1]).t2m.chunk(time="year", lat=20, lon=20)
t2m.isel(time=slice(9)).to_netcdf(sys.argv[2])
idle = status("VmRSS")
t2m.to_netcdf(sys.argv[2], memory="80MiB", codec="none")
print(status("VmHWM") - idle)
"""


def test_a_result_of_five_times_the_budget_is_copied_within_it(out):
    command = [sys.executable, "-c", MEASURE_THE_COPY, synthetic("2019..2020", "60x100")]
    assert int(subprocess.check_output([*command, out / "a.nc"])) <= 80 << 20
    assert (out / "a.nc").stat().st_size > 400 << 20


START_ZARRS_THREADS = """
import asyncio, threading, zarr.core.sync
async def start(barrier):
    await asyncio.gather(*(asyncio.to_thread(barrier.wait) for _ in range(barrier.parties)))
zarr.core.sync.sync(start(threading.Barrier(5)))
"""


def test_the_copy_stays_within_its_budget_however_many_threads_zarr_has(out):
    script = START_ZARRS_THREADS + MEASURE_THE_COPY
    command = [sys.executable, "-c", script, synthetic("2019..2020", "60x100"), out / "a.nc"]
    assert int(subprocess.check_output(command)) <= 80 << 20
