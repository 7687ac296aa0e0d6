"""Large chunks that can be read in parts: stripes and clipped inputs, beside xarray (journal 4130).

A stored chunk may reach past its array's edge. These have rows of 512 KiB, of which 40 cells
are data, so they are as large as real ones to the planner, and small on disk.
"""

import random

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift
import support
from support import Cluster, chunk_hashes
from support.data.records import forge

ROWS, COLUMNS, STORED_COLUMNS = 70, 40, 1 << 17
# Each has two stripes or more, and inputs of one or several runs of stored elements.
LAYOUTS = {
    "maps": {"chunks": (1, 1, ROWS, STORED_COLUMNS)},
    "two steps and levels": {"chunks": (2, 2, 45, STORED_COLUMNS)},
    "columns first": {"chunks": (1, STORED_COLUMNS // 32, ROWS, COLUMNS), "order": "F"},
}
YEARLY_MAX = ("--var=x", "--by=year", "--reduce=max", "--chunks=lat=6,lon=20")


def weather(steps: int) -> xr.Dataset:
    chance = np.random.default_rng(1)
    values = chance.integers(0, 1000, (2, 36, 2, ROWS, COLUMNS)).astype("f4")
    values[chance.random(values.shape) < 0.02] = np.nan
    dims = ("time", "level", "lat", "lon")
    coordinates = {"time": xr.date_range("2019", periods=steps, freq="MS")}
    coordinates |= {"lat": np.arange(ROWS) * 1.0, "lon": np.arange(COLUMNS) * 9.0}
    return xr.Dataset({"x": (dims, values[0, :steps]), "y": (dims, values[1, :steps])}, coordinates)


def write(data: xr.Dataset, path, layout="maps", compressor=None):
    compressors = [compressor or numcodecs.Blosc("lz4", 5, numcodecs.Blosc.SHUFFLE)]
    encoding = LAYOUTS[layout] | {"compressors": compressors}
    with zarr.config.set({"array.order": encoding.pop("order", "C")}):
        data.to_zarr(path, zarr_format=2, encoding=dict.fromkeys(data, encoding))
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has room for the whole rows that a formula reads."""
    with Cluster(tmp_path_factory.mktemp("nodes")) as cluster:
        cluster.add(2, "--memory=2GiB")
        yield cluster


@pytest.fixture(scope="module", params=LAYOUTS)
def archive(request, tmp_path_factory):
    return write(weather(14), tmp_path_factory.mktemp("stripes") / request.param, request.param)


def draw_selection(draw: random.Random) -> dict:
    first = draw.randrange(ROWS - 1)
    choices = {
        "time": [slice(1, None), slice(3, 12), [0, 1, 5, 13]],
        "level": [1, [1, 0]],
        "lat": [slice(first, draw.randint(first + 1, ROWS)), slice(3, None), [2, 40, 41, 69]],
        "lon": [slice(7, 31), [*range(33, 40), *range(9)]],
    }
    return {dim: draw.choice(own) for dim, own in choices.items() if draw.random() < 0.4}


REQUESTS = {
    "a copy": lambda d: d["x"],
    "yearly medians": lambda d: d["x"].resample(time="YS").median(),
    "a zonal maximum": lambda d: d["x"].max("lon"),
    "a formula": lambda d: (d["x"] - d["y"]).max("time"),
    "a comparison": lambda d: (d["x"] > d["y"].isel(time=0)).sum("time"),
    "anomalies": lambda d: d["x"] - d["x"].min("time"),
    "a halo": lambda d: d["x"].shift(lat=1),
    "a rolling maximum": lambda d: d["x"].rolling(time=2).max(),
    "blocks": lambda d: d["x"].coarsen(lat=2, boundary="pad").max(),
    "a fold": lambda d: d["x"].resample(time="QS").max().min("time"),
}


@pytest.mark.parametrize("seed", range(len(REQUESTS)))
def test_random_requests_give_xarrays_values(cluster, archive, tmp_path, seed):
    draw = random.Random(f"{archive.name} {seed}")
    request, selection = list(REQUESTS.values())[seed], draw_selection(draw)
    tiles = {"time": -1, "lat": draw.choice([1, 6, 7, 20]), "lon": draw.choice([8, 40])}
    lazy = request(gridshift.source(archive).isel(selection).chunk(tiles)).rename("found")
    expected = request(weather(14).isel(selection))
    lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    for own in (xr.open_zarr(tmp_path / "out")["found"], lazy.compute()):
        np.testing.assert_array_equal(own.transpose(*expected.dims), expected, str(selection))


def test_a_year_is_cut_into_stripes_and_a_region_has_room_only_for_its_rows(tmp_path):
    source = write(weather(12), tmp_path / "in.zarr")
    globe = support.gridshift("plan", source, *YEARLY_MAX, "--isel=level=0:1")
    region = support.gridshift("plan", source, *YEARLY_MAX, "--isel=level=0:1", "--isel=lat=9:11")
    assert globe["sub_shuffles"] > 1
    assert region["bytes_read"] * 15 < globe["bytes_read"]
    assert region["least_memory_bytes"] <= globe["least_memory_bytes"]


def test_chunks_without_parts_stay_whole(tmp_path):
    source = write(weather(12)[["x"]], tmp_path / "in.zarr", compressor=numcodecs.Zstd())
    assert support.gridshift("plan", source, *YEARLY_MAX, "--isel=level=0:1")["sub_shuffles"] == 1


def test_an_update_reads_only_the_stripes_of_years_that_have_changed(cluster, tmp_path):
    data, dest = weather(36)[["x"]].isel(level=[0]), tmp_path / "out"
    source = write(data.isel(time=slice(24)), tmp_path / "in.zarr")
    first = cluster.run(source, dest, *YEARLY_MAX)
    data.isel(time=slice(24, 36)).to_zarr(source, append_dim="time")
    appended = cluster.run(source, dest, *YEARLY_MAX, "--update")
    data["x"][3] += 1
    data[["x"]].isel(time=[3]).drop_vars(["lat", "lon"]).to_zarr(
        source, region={"time": slice(3, 4)}
    )
    corrected = cluster.run(source, dest, *YEARLY_MAX, "--update")

    assert first["sub_shuffles"] > 2
    assert appended["bytes_read"] == corrected["bytes_read"] == first["bytes_read"] // 2
    cluster.run(source, tmp_path / "fresh", *YEARLY_MAX)
    assert chunk_hashes(dest) == chunk_hashes(tmp_path / "fresh")
    np.testing.assert_array_equal(xr.open_zarr(dest)["x"], data["x"].resample(time="YS").max())


def test_a_result_without_stripes_or_counts_is_updated_unless_its_input_has_lost_values(
    cluster, tmp_path
):
    source, dest = write(weather(24)[["x"]].isel(level=[0]), tmp_path / "in"), tmp_path / "out"

    def update(rows: int):
        filled = gridshift.source(source)["x"].chunk(lat=rows, lon=20).fillna(0)
        sums = filled.resample(time="YS").sum()
        assert (sums.plan().sub_shuffles > 2) == (rows > 0)
        sums.to_zarr(dest, mode="update", cluster=cluster.location)

    def write_as_0_8_0_did():
        update(rows=-1)
        for manifest in dest.glob("__gridshift/*/slots/*"):
            forge(manifest, stored=None)

    write_as_0_8_0_did()
    update(rows=6)

    dest = tmp_path / "other"
    write_as_0_8_0_did()
    zarr.open_array(source / "x", mode="r+")[15, 0, 69] = np.nan
    with pytest.raises(gridshift.GridshiftError, match=r"lacks .* values for 2020"):
        update(rows=6)


@pytest.mark.xfail(
    reason="stripes turn shards of 2 x 3 chunks into 3 x 2, which an earlier reader would misread",
    raises=AssertionError,
)
def test_a_result_is_updated_when_its_year_is_first_cut_into_stripes(cluster, tmp_path):
    data, dest = weather(12)[["x"]].isel(level=[0]), tmp_path / "out"
    source = write(data.isel(time=slice(2)), tmp_path / "in.zarr")
    reductions = [f"--reduce={name}" for name in ("max", "min", "mean", "sum", "var")]
    request = ("--by=year", *reductions, "--chunks=lat=2,lon=1", "--update")
    cluster.run(source, dest, *request)
    data.isel(time=slice(2, 12)).to_zarr(source, append_dim="time")
    cluster.run(source, dest, *request)


def test_an_absent_chunk_is_named_or_filled_in_every_stripe(cluster, tmp_path):
    data = weather(12)[["x"]].isel(level=[0])
    source = write(data, tmp_path / "in.zarr")
    (source / "x/5.0.0.0").unlink()
    assert "x/5.0.0.0" in cluster.run(source, tmp_path / "out", *YEARLY_MAX, status=1)["error"]
    cluster.run(source, tmp_path / "out", *YEARLY_MAX, "--absent-chunks=fill")
    expected = data["x"].drop_isel(time=5).count("time")
    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "out")["x_count"][0], expected)
