"""A program that opened a plain Zarr result before an update never misreads it afterwards."""

import contextlib

import numpy as np
import pytest
import xarray as xr

import gridshift as gs
import support
from gridshift import climate, errors
from support.data.archives import weather, write
from support.data.growing import visible

DATA = weather(4 * 365, (4, 6), "2001-01-01").assign_coords(
    expver=("time", ["0005"] * 4 * 365), area=(("lat", "lon"), np.arange(24.0).reshape(4, 6))
)
PACKED = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 250.0, "_FillValue": -32767}


def yearly(x, q=0.9):
    return x.resample(time="YS").quantile(q)


def copy(x):
    return x.chunk(time=100)


def encoded(**encoding):
    return lambda x: (copy(x), {"t2m": encoding})


def uncompressed(length, steps=slice(None)):
    return lambda x: (x[steps].chunk(time=length), {"t2m": {"compressors": None}})


def months(x):
    return x.chunk(time="month")


def square(x):
    return copy(x.isel(lon=slice(4)))


MISREAD = {
    "an earlier start": (lambda x: yearly(x[365:]), yearly, "`time`"),
    "a later start": (copy, lambda x: copy(x[100:]), "`time`"),
    "another period": (
        lambda x: yearly(x[:365]),
        lambda x: x[:365].resample(time="MS").quantile(0.9).chunk(time=1),
        "`time_bounds`",
    ),
    "another quantile": (yearly, lambda x: yearly(x, 0.5), "`quantile`"),
    "a label that is dropped": (
        lambda x: copy(x[:, 1]),
        lambda x: copy(x[:, 1].drop_vars("lat")),
        "`lat`",
    ),
    "reversed latitudes": (copy, lambda x: copy(x[:, ::-1]), "`lat`"),
    "another grid": (copy, lambda x: copy(x.assign_coords(area=DATA.area + 1)), "`area`"),
    "other units": (copy, lambda x: copy(x.assign_attrs(units="degC")), "units"),
    "another order": (square, lambda x: square(x).transpose("time", "lon", "lat"), "t2m"),
    "chunks of the same size": (copy, lambda x: x.chunk(time=200, lat=2), "other elements"),
    "uncompressed chunks of another size": (uncompressed(100), uncompressed(300), "other elements"),
    "a shift in an uncompressed chunk": (
        uncompressed(-1),
        uncompressed(-1, slice(9, None)),
        "`time`",
    ),
    "a compressor": (uncompressed(100), copy, "other elements or bytes"),
    "another packing": (encoded(**PACKED), encoded(**PACKED | {"scale_factor": 0.02}), "scale"),
    "another fill value": (encoded(**PACKED), encoded(**PACKED | {"_FillValue": 0}), "(?i)fill"),
    "another type": (encoded(dtype="f4"), encoded(**PACKED | {"dtype": "i4"}), "would decode"),
    "a mask that shrinks": (lambda x: copy(x > 280), lambda x: copy(x[:900] > 280), "fill value"),
}
SAFE = {
    "more years": (lambda x: yearly(x[:500]), yearly),
    "more steps in a chunk": (lambda x: copy(x[:450]), copy),
    "more steps in a group": (lambda x: months(x[:70]), lambda x: months(x[:100])),
    "more uncompressed steps": (uncompressed(-1, slice(450)), uncompressed(-1)),
    "more cells": (lambda x: x[:, :2].chunk(lat=2, time=100), lambda x: x.chunk(lat=2, time=100)),
    "fewer years at the end": (yearly, lambda x: yearly(x[:730])),
    "a corrected flag": (copy, lambda x: copy(x.assign_coords(expver=("time", ["0001"] * 1460)))),
    "a shift into larger chunks": (copy, lambda x: x[50:].chunk(time=300)),
    "a wider type": (encoded(dtype="f4"), encoded(dtype="f8")),
    "another name": (yearly, lambda x: yearly(x[365:]).rename("later")),
    "fewer dimensions": (yearly, lambda x: x.quantile(0.5, "time")),
}


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write(DATA, tmp_path_factory.mktemp("source") / "in.zarr", {"time": 365})


@pytest.fixture
def update(cluster, source):
    def update(request, dest, **how):
        result = request(gs.source(source).t2m)
        result, encoding = result if isinstance(result, tuple) else (result, None)
        how = {"mode": "update", "encoding": encoding, "cluster": cluster.location} | how
        return result.to_zarr(dest, **how)

    return update


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("change", MISREAD)
def test_an_update_that_an_open_dataset_would_misread_is_refused(
    update, tmp_path, change, zarr_format
):
    first, second, reason = MISREAD[change]
    update(first, dest := tmp_path / "out.zarr", zarr_format=zarr_format)
    before = visible(dest)
    with pytest.raises(errors.RequestRefused, match=r"(?s:opened it.*\.icechunk)") as error:
        update(second, dest, zarr_format=zarr_format)
    error.match(reason)
    assert visible(dest) == before


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("change", SAFE)
def test_an_open_dataset_gets_right_values_or_none(update, tmp_path, change, zarr_format):
    first, second = SAFE[change]
    update(first, dest := tmp_path / "out.zarr", zarr_format=zarr_format)
    group = "2001-02" if change == "more steps in a group" else None
    opened, old = (xr.open_zarr(dest, group=group, chunks=None).t2m for _ in range(2))
    old.load()
    new = update(second, dest, zarr_format=zarr_format)
    xr.testing.assert_identical(new, update(second, tmp_path / "fresh", zarr_format=zarr_format))
    # The last year of the first result may have been incomplete.
    with contextlib.suppress(ValueError):
        assert ((opened.values == old.values) | np.isnan(opened.values))[:-1].all()


@pytest.mark.parametrize(
    "between", [lambda x: x.chunk(time=300), lambda x: copy(x).rename("t"), lambda x: copy(x[:50])]
)
def test_keys_get_no_other_meaning_in_two_steps(update, tmp_path, between):
    for request in (copy, between):
        update(request, dest := tmp_path / "out.zarr")
    later = DATA.time.values + np.where(np.arange(1460) < 50, 0, 1).astype("m8[D]")
    with pytest.raises(errors.RequestRefused, match="opened it earlier"):
        update(lambda x: copy(x.assign_coords(time=later)), dest)
    assert update(copy, dest).t2m.equals(DATA.t2m)


@pytest.mark.parametrize("chunks", [{"time": -1}, {"time": "year"}], ids=["series", "years"])
def test_a_growing_result_forgets_none_of_its_readers(update, tmp_path, chunks):
    def record_bytes():
        return max(
            len(path.read_bytes()) for path in dest.glob("__gridshift/*/revisions/*/contents.json")
        )

    sizes = []
    update(lambda x: x[:100].chunk(chunks), dest := tmp_path / "out.zarr")
    for steps in (101, 102, 103):
        update(lambda x, steps=steps: x[:steps].chunk(chunks), dest)
        sizes.append(record_bytes())
    assert sizes[-1] < sizes[0] + 100
    update(lambda x: x[:1100].chunk(chunks), dest)
    for misread in (
        lambda x: x[1:].chunk(time=101),
        lambda x: x.chunk(time=202, lat=2),
        lambda x: x.chunk(time=101).assign_attrs(units="degC"),
    ):
        with pytest.raises(errors.RequestRefused, match="opened it earlier"):
            update(misread, dest)
    assert update(lambda x: x.chunk(time=101), dest).t2m.equals(DATA.t2m)


def test_an_update_is_refused_if_its_readers_cannot_all_be_recorded(update, tmp_path):
    def flagged(x):
        return months(x[:365].assign_attrs(flag_meanings="word " * 4000))

    update(flagged, dest := tmp_path / "out.zarr")
    with pytest.raises(errors.RequestRefused, match="cannot record all 12 arrays"):
        update(lambda x: flagged(x).rename("other"), dest)


@pytest.mark.parametrize(
    "requests",
    [
        [lambda x, n=n: copy(x[:n]) for n in (450, 420, 420, 430, 410, 460)],
        [lambda x, n=n: x[:n].chunk(time="year") for n in (1200, 1205, 1201, 1202, 1210)],
        [lambda x, n=n: yearly(x[: 365 * n]) for n in (4, 3, 3, 2, 4)],
        [
            lambda x, n=n, rows=rows: x[:n, :rows].chunk(time=100, lat=2)
            for n, rows in [(200, 4), (200, 2), (300, 2)]
        ],
    ],
    ids=["steps", "groups", "years", "rows"],
)
def test_a_result_that_has_shrunk_is_updated_again(update, tmp_path, requests):
    for request in requests:
        result = update(request, tmp_path / "out.zarr", allow_loss=True)
    assert result.equals(update(requests[-1], tmp_path / "fresh.zarr"))


def test_chunks_may_be_gathered_in_shards_unless_a_reader_would_take_the_first(update, tmp_path):
    shards = encoded(chunks=(100, 4, 6), shards=(200, 4, 6))
    update(copy, dest := tmp_path / "blosc.zarr", codec="blosc")
    with pytest.raises(errors.RequestRefused, match="other elements"):
        update(shards, dest, codec="blosc")
    update(copy, dest := tmp_path / "zstd.zarr", codec="zstd")
    opened = xr.open_zarr(dest, chunks=None).t2m
    assert update(shards, dest, codec="zstd").t2m.equals(DATA.t2m)
    with pytest.raises(RuntimeError, match="Zstd"):
        opened[100].load()


@pytest.mark.parametrize(
    "index",
    [
        lambda x: climate.cdd((x - 275).assign_attrs(units="mm/d")),
        lambda x: climate.wsdi(x, slice("2001", "2002")),
    ],
    ids=["cdd", "wsdi"],
)
def test_an_index_keeps_its_type_as_a_year_ends(update, tmp_path, index):
    for days in (1094, 1095, 1096):
        result = update(lambda x, days=days: index(x[:days]), tmp_path / "out.zarr")
    assert result.sizes["time"] == 4


def test_the_advice_of_a_refusal_works(update, tmp_path):
    first, second, _ = MISREAD["an earlier start"]
    for dest, mode in [(tmp_path / "out.icechunk", "update"), (tmp_path / "out.zarr", "w")]:
        update(first, dest)
        assert update(second, dest, mode=mode).sizes["time"] == 4


def test_a_bucket_and_a_plan_refuse_too(s3, source):
    dest, request = f"{s3.bucket()}/out.zarr", ("--by=year", "--reduce=max", "--update")
    support.gridshift("run", source, dest, "--sel=time=2002..", *request, env=s3.env)
    for command in (("run", source, dest, *request), ("plan", source, *request, dest)):
        assert ".icechunk" in support.gridshift(*command, env=s3.env, status=2)["error"]
