"""A Zarr reader sees each chunk absent or final, and only once its manifest is there."""

import contextlib

import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift as package
from support import Opens, Peak, chunk_hashes, gridshift, wait_until
from support.data.archives import chunk_path, synthetic, weather, write
from support.data.oracle import Request, open_zarr
from support.faults import Held

MEDIAN = Request(chunks={"time": "year", "lat": 4, "lon": 5}, reduce=("median",), by="year")


@pytest.mark.parametrize("reduction", [("--by=year", "--reduce=median"), ()])
def test_a_polling_reader_sees_each_chunk_absent_or_final(tmp_path, new_cluster, reduction):
    cluster, dest = new_cluster(3, "--memory=64MiB"), tmp_path / "out"
    request = ("--var=t2m", "--chunks=time=year,lat=15,lon=20", *reduction)
    views = []

    def poll() -> int:
        views.append(chunk_hashes(dest))
        return 0

    source = write(weather(steps=1461, grid=(30, 40), freq="5D"), tmp_path / "in", {"time": 1})
    with Peak(poll, interval_s=0.001):
        with Held(chunk_path(source, 1460)):  # The last of 20 years waits until another is seen.
            job = cluster.submit(source, dest, *request)
            wait_until(lambda: any(views), "the reader to see a chunk")
        cluster.wait(job)

    final = chunk_hashes(dest)
    assert all(seen.items() <= final.items() for seen in views)
    assert any(0 < len(seen) < len(final) for seen in views)
    wait_until(lambda: not cluster.spill_files(), "scratch to be empty")


def test_killing_everything_before_the_first_manifest_leaves_no_chunk(tmp_path, new_cluster):
    source, dest = write(weather(steps=365), tmp_path / "in", {"time": 1}), tmp_path / "out"
    cluster = new_cluster(3)
    with Held(chunk_path(source, 200)) as held:
        cluster.submit(source, dest, *MEDIAN)
        held.wait_for_reader()
        cluster.kill()

    assert not chunk_hashes(dest)
    result = open_zarr(dest)
    assert np.isnan(result["t2m"]).all()
    assert not (result["t2m_count"] >= 0).any()
    assert "2019" in str(gridshift("verify", dest, status=1))

    new_cluster(2).run(source, dest, *MEDIAN)
    MEDIAN.check(source, dest)


def test_a_resume_reads_only_the_years_that_are_not_committed(tmp_path, new_cluster):
    source, dest = write(weather(steps=731), tmp_path / "in", {"time": 1}), tmp_path / "out"
    cluster = new_cluster(2)
    with Held(chunk_path(source, 500)) as held:
        job = cluster.submit(source, dest, *MEDIAN)
        held.wait_for_reader()
        wait_until(lambda: cluster.status(job)["sub_shuffles_committed"], "2019 to commit")
        cluster.kill()

    with Opens(source / "t2m/c") as opens:
        outcome = new_cluster(3).run(source, dest, *MEDIAN)

    assert sorted(opens.paths) == sorted(chunk_path(source, day) for day in range(365, 731))
    assert outcome["sub_shuffles_reused"] == 1
    MEDIAN.check(source, dest)


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_verify_names_a_damaged_chunk(tmp_path, cluster, damage):
    dest = tmp_path / "out"
    cluster.run(synthetic("2019..2020", "9x14"), dest, *MEDIAN)
    gridshift("verify", dest)
    key = max(chunk_hashes(dest))
    stored = (dest / key).read_bytes()
    (dest / key).unlink()
    if damage != "delete":
        (dest / key).write_bytes(stored[:-1] + bytes([stored[-1] ^ 1]) * (damage == "flip"))

    assert key in str(gridshift("verify", dest, status=1))


def test_an_uncommitted_chunk_of_integers_is_not_read_as_data(tmp_path, cluster):
    packed = weather(4).fillna(0).astype("i2")
    packed["t2m"].attrs |= {"scale_factor": 0.01, "add_offset": 280.0}
    source, dest = write(packed, tmp_path / "in", {"time": 1}), tmp_path / "out"
    chunk_path(source, 3).write_bytes(b"torn")
    cluster.run(source, dest, "--chunks=time=2", status=1)

    with contextlib.suppress(KeyError, FileNotFoundError):  # The array may be absent as a whole.
        assert np.isnan(open_zarr(dest)["t2m"][-1]).all()


def fail_in_2020(source, run):
    """Has `run` fail, with 2019 committed. Afterwards the source is sound again."""
    chunk = chunk_path(source, 7)
    sound = chunk.read_bytes()
    chunk.write_bytes(b"torn")
    with Held(chunk) as held:
        job = run()
        wait_until(lambda: job.status().sub_shuffles_committed, "2019 to commit")
        held.wait_for_reader()
    with pytest.raises(package.GridshiftError):
        job.result()
    chunk.write_bytes(sound)


@pytest.mark.parametrize(
    ("dtype", "attrs", "compute"),
    [
        ("i2", {"scale_factor": 0.01, "add_offset": 280.0}, None),
        ("i1", {"_Unsigned": "true", "missing_value": -1}, None),
        ("u1", {"valid_min": 1}, None),
        ("i8", {}, None),
        ("bool", {}, None),
        ("i4", {"units": "days since 2000-01-01"}, None),
        ("f8", {"units": "days since 2000-01-01", "calendar": "noleap"}, None),
        ("f4", {}, lambda x: x > 100),
        ("f4", {}, lambda x: x.map_blocks(package.function(lambda b: b.astype("u1"), version=1))),
    ],
    ids=[
        "packed",
        "unsigned",
        "range",
        "int64",
        "bool",
        "dates",
        "cftime",
        "comparison",
        "function",
    ],
)
def test_an_array_that_cannot_show_a_gap_appears_once_it_is_whole(
    tmp_path, cluster, dtype, attrs, compute
):
    values = np.arange(1, 33).reshape(8, 2, 2) * 7
    times = np.datetime64("2019-01-01") + np.arange(8).astype("m8[D]") * 92
    stored = xr.Dataset({"t2m": (("time", "y", "x"), values.astype(dtype), attrs)}, {"time": times})
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    compute = compute or (lambda x: x)
    expected = compute(xr.open_zarr(source, consolidated=False)["t2m"].load())
    lazy = compute(package.source(source)["t2m"].chunk(time=4))
    fail_in_2020(source, lambda: lazy.submit(dest, cluster=cluster.location))

    with pytest.raises(FileNotFoundError):
        xr.open_zarr(dest)
    with pytest.raises(FileNotFoundError):
        zarr.open_array(dest / "t2m", mode="r")
    partial = package.open(dest, partial=True, decode_times="calendar" not in attrs)
    assert partial["t2m_present"].all(["y", "x"]).values.tolist() == [True] * 4 + [False] * 4
    gaps = partial["t2m"][4:]
    assert (gaps == -(2.0**63) if "calendar" in attrs else gaps.isnull()).all()  # Undecoded NaT.
    committed = values[:4] if "calendar" in attrs else expected[:4]
    np.testing.assert_array_equal(partial["t2m"][:4], committed)

    lazy.to_zarr(dest, cluster=cluster.location)
    gridshift("verify", dest)
    result = xr.open_zarr(dest)["t2m"]
    assert result.dtype == expected.dtype
    np.testing.assert_array_equal(result, expected)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    ("dtype", "reduce"),
    [
        ("f4", lambda x: (x > 100).resample(time="YS").sum()),
        ("f4", lambda x: x.resample(time="YS").count()),
        ("i8", lambda x: x.resample(time="YS").max()),
        ("u8", lambda x: x.resample(time="YS").min()),
    ],
    ids=["sum of booleans", "count", "int64", "uint64"],
)
@pytest.mark.filterwarnings("ignore:.*(consolidated metadata|not recognized as a component)")
def test_no_uncommitted_integer_of_a_reduction_reads_as_a_number(
    tmp_path, cluster, dtype, reduce, zarr_format
):
    values = (np.arange(1, 33).reshape(8, 2, 2) * 7).astype(dtype)
    times = np.datetime64("2019-01-01") + np.arange(8).astype("m8[D]") * 92
    stored = xr.Dataset({"t2m": (("time", "y", "x"), values)}, {"time": times})
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = reduce(package.source(source)["t2m"])
    with Held(chunk_path(source, 7)) as held:
        job = lazy.submit(dest, cluster=cluster.location, zarr_format=zarr_format)
        held.wait_for_reader()
        with contextlib.suppress(KeyError, FileNotFoundError):
            assert xr.open_zarr(dest)["t2m"][-1].isnull().all()
        assert package.open(dest, partial=True)["t2m"][-1].isnull().all()
    job.result()
    np.testing.assert_array_equal(xr.open_zarr(dest)["t2m"], reduce(stored["t2m"]))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.filterwarnings("ignore:.*(consolidated metadata|not recognized as a component)")
def test_an_uncommitted_count_never_reads_as_zero(tmp_path, cluster, zarr_format):
    source, dest = write(weather(4), tmp_path / "in", {"time": 1}), tmp_path / "out"
    with Held(chunk_path(source, 3)):
        job = cluster.submit(source, dest, "--reduce=mean", f"--zarr-format={zarr_format}")
        unfinished = xr.open_zarr(dest).load()
    assert unfinished["t2m"].isnull().all()
    assert np.all(unfinished.get("t2m_count", -1) == -1)
    cluster.wait(job)
    assert xr.open_zarr(dest)["t2m_count"].equals(weather(4).t2m.count("time"))


@pytest.mark.parametrize("dtype", ["i8", "u8"])
def test_an_unfinished_array_rounds_no_integer(tmp_path, cluster, dtype):
    values = np.full((8, 2, 2), 2**60, dtype)
    values[1] += 1
    times = np.datetime64("2019-01-01") + np.arange(8).astype("m8[D]") * 92
    stored = xr.Dataset({"t2m": (("time", "y", "x"), values)}, {"time": times})
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = package.source(source)["t2m"].chunk(time=1)
    fail_in_2020(source, lambda: lazy.submit(dest, cluster=cluster.location))

    partial = package.open(dest, partial=True)["t2m"]
    assert (partial[0] == 2**60).all()
    assert partial[7].isnull().all()
    with pytest.raises(package.IncompleteResult, match="would round"):
        partial[1].load()


@pytest.mark.parametrize("mask", [{}, {"_FillValue": -999}, {"missing_value": -999}])
def test_a_committed_year_of_integers_is_read_after_a_failure(tmp_path, cluster, mask):
    stored = weather(8, start="2019-07-10", freq="61D").fillna(0).astype("i2")
    stored["t2m"].attrs |= mask
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = package.source(source)["t2m"].chunk(time="year")
    fail_in_2020(source, lambda: lazy.submit(dest, cluster=cluster.location))

    for year in (xr.open_zarr(dest / "2019"), xr.open_zarr(dest, group="2019", consolidated=False)):
        np.testing.assert_array_equal(year["t2m"], stored["t2m"].sel(time="2019"))
    if mask:
        assert xr.open_zarr(dest, group="2020")["t2m"].isnull().all()
    else:
        assert not (dest / "2020/zarr.json").exists()
    assert package.open(dest, partial=True)["t2m"].sel(time="2020").isnull().all()
    gridshift("delete", dest)
    assert not dest.exists()


@pytest.mark.filterwarnings("ignore:.*(consolidated metadata|not recognized as a component)")
@pytest.mark.parametrize(("chunk", "group"), [(3, ""), ("year", "2019")])
def test_floats_are_read_while_the_integers_beside_them_are_withheld(
    tmp_path, cluster, chunk, group
):
    stored = weather(8, start="2019-07-10", freq="61D")
    stored["wet"] = stored["t2m"].fillna(0).astype("i2")
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = package.source(source)[["t2m", "wet"]].chunk(time=chunk)
    with Held(source / "wet/c/0/0/0") as held:
        job = lazy.submit(dest, cluster=cluster.location)
        held.wait_for_reader()
        wait_until((dest / group / "t2m/c/0/0/0").exists, "the first floats")
        meanwhile = xr.open_zarr(dest / group)
        assert list(meanwhile) == ["t2m"]
        np.testing.assert_array_equal(meanwhile["t2m"][:3], stored["t2m"][:3])
    job.result()

    gridshift("verify", dest)
    assert set(xr.open_zarr(dest / group, consolidated=True)) == {"t2m", "wet"}


@pytest.mark.filterwarnings("ignore:.*not recognized as a component")
def test_floats_are_read_after_the_integers_beside_them_have_failed(tmp_path, cluster):
    stored = weather(4)
    stored["wet"] = stored["t2m"].fillna(0).astype("i2")
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    (source / "wet/c/3/0/0").write_bytes(b"torn")
    cluster.run(source, dest, "--chunks=time=2", status=1)

    assert list(xr.open_zarr(dest, consolidated=False)) == ["t2m"]
    gridshift("verify", dest, status=1)
    assert not gridshift("delete", dest)["other_files_kept"]
    assert not dest.exists()


def test_only_gridshift_reads_the_committed_chunks_of_unmasked_integers(tmp_path, cluster):
    stored = weather(8, start="2019-07-10", freq="61D").fillna(0).astype("i2")
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = package.source(source)["t2m"].chunk(time=3)
    fail_in_2020(source, lambda: lazy.submit(dest, cluster=cluster.location))
    with pytest.raises(FileNotFoundError):
        xr.open_zarr(dest)
    np.testing.assert_array_equal(package.open(dest, partial=True)["t2m"][:3], stored["t2m"][:3])


@pytest.mark.parametrize("kind", ["s3", "azure"])
def test_a_group_in_a_bucket_is_there_while_its_integers_are_withheld(request, tmp_path, kind):
    store, stored = request.getfixturevalue(kind), weather(4)
    stored["wet"] = stored["t2m"].fillna(0).astype("i2")
    source, url = write(stored, tmp_path / "in", {"time": 1}), f"{store.bucket()}/out.zarr"
    (source / "wet/c/3/0/0").write_bytes(b"torn")
    gridshift("run", source, url, "--chunks=time=2", env=store.env, status=1)
    copy = store.path(url) if kind == "s3" else store.download(url, tmp_path / "copy")
    assert (copy / "t2m/zarr.json").exists()
    assert not (copy / "wet/zarr.json").exists()
    assert b"group" in (copy / "zarr.json").read_bytes()


@pytest.mark.parametrize("kind", ["s3", "azure"])
def test_a_result_of_integers_in_a_bucket_gets_its_documents(request, tmp_path, kind):
    store = request.getfixturevalue(kind)
    stored = weather(4).fillna(0).astype("i2").assign(floats=weather(4)["t2m"])
    source = write(stored, tmp_path / "in", {"time": 1})
    url = f"{store.bucket()}/out.zarr"
    for options in (["--chunks=time=2"], ["--chunks=time=4", "--overwrite"], ["--chunks=time=4"]):
        gridshift("run", source, url, *options, env=store.env)
        gridshift("verify", url, env=store.env)
    assert not gridshift("delete", url, env=store.env)["other_files_kept"]


@pytest.mark.parametrize("node", ["", "t2m"])
@pytest.mark.parametrize("has_failed", [False, True], ids=["running", "failed"])
def test_the_empty_group_that_a_reader_creates_gives_way_to_the_result(
    tmp_path, cluster, node, has_failed
):
    stored = weather(8, start="2019-07-10", freq="61D").fillna(0).astype("i2")
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = package.source(source)["t2m"].chunk(time=3)
    if has_failed:
        fail_in_2020(source, lambda: lazy.submit(dest, cluster=cluster.location))
    with Held(chunk_path(source, 7)) as held:
        job = None if has_failed else lazy.submit(dest, cluster=cluster.location)
        if job:
            held.wait_for_reader()
        zarr.open(dest / node)  # Its default is to create what it does not find.
        assert package.open(dest, partial=True)["t2m"][-1].isnull().all()
    (job or lazy.submit(dest, cluster=cluster.location)).result()

    gridshift("verify", dest)
    np.testing.assert_array_equal(xr.open_zarr(dest)["t2m"], stored["t2m"])


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("has_attributes", [False, True], ids=["consolidated", "attributes"])
def test_a_group_that_a_user_has_changed_does_not_pass_for_the_result(
    tmp_path, cluster, has_attributes
):
    stored = weather(8).fillna(0).astype("i2")
    source, dest = write(stored, tmp_path / "in", {"time": 1}), tmp_path / "out"
    lazy = package.source(source)["t2m"].chunk(time=3)
    with Held(chunk_path(source, 7)) as held:
        job = lazy.submit(dest, cluster=cluster.location)
        held.wait_for_reader()
        zarr.open_group(dest).attrs.update({"note": "mine"} if has_attributes else {})
        zarr.consolidate_metadata(dest)
    if has_attributes:
        with pytest.raises(package.GridshiftError, match=r"has written .*zarr\.json"):
            job.result()
        assert zarr.open_group(dest).attrs["note"] == "mine"
        (dest / "zarr.json").unlink()
        job = lazy.submit(dest, cluster=cluster.location)
    job.result()

    gridshift("verify", dest)
    np.testing.assert_array_equal(xr.open_zarr(dest)["t2m"], stored["t2m"])
