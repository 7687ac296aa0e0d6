"""No step of a NetCDF result is lost unless the user has asked for its file to be replaced."""

import errno
import fcntl
import os
import shutil

import pytest
import xarray as xr

import gridshift
from gridshift.netcdf import files
from support.data.archives import weather, write

DAYS = weather(1462, freq="12h")
DAILY = ("--by=day", "--reduce=max")


@pytest.fixture
def source(tmp_path):
    return write(DAYS, tmp_path / "in.zarr", {"time": 100})


@pytest.fixture
def out(tmp_path):
    (tmp_path / "out").mkdir()
    return tmp_path / "out"


@pytest.fixture
def save(source, cluster, out):
    def save(times, statistic=daily, name="p_{year}.nc", **options):
        result = statistic(gridshift.source(source).t2m.sel(time=times))
        result.to_netcdf(out / name, cluster=cluster.location, **options)

    return save


def daily(t2m):
    return t2m.resample(time="D").max()


def change(source, data):
    shutil.rmtree(source)
    write(data, source, {"time": 100})


def contents(folder):
    return {file.name: file.read_bytes() for file in folder.glob("[!.]*")}


def steps_in(file):
    return xr.load_dataset(file).sizes["time"]


@pytest.mark.parametrize("options", [{}, {"mode": "w"}, {"mode": "w", "series": "a"}], ids=str)
@pytest.mark.parametrize(
    ("first", "second", "statistic"),
    [
        ("2019", "2020", lambda t2m: t2m.resample(time="D", closed="right").sum()),
        ("2019", "2020", lambda t2m: t2m.resample(time="QS-DEC").mean()),
        (slice("2019-01", "2019-09"), slice("2019-10", "2020-09"), daily),
        (slice("2019", "2020-11"), "2020-12", daily),
        ("2020-02", "2020-01", lambda t2m: t2m.resample(time="MS").max()),
    ],
    ids=["closed right", "seasons", "water years", "December", "the month before"],
)
def test_other_times_take_no_step_from_a_file(save, out, first, second, statistic, options):
    save(first, statistic, **options)
    before = contents(out)
    with pytest.raises(gridshift.DestinationInUse, match=r"lacks \d+ of its steps"):
        save(second, statistic, **options)
    assert contents(out) == before
    assert len(os.listdir(out)) == len(before)


def test_a_step_that_is_made_of_other_times_needs_an_overwrite(save, out):
    def water_years(t2m):
        return t2m.resample(time="YS-OCT").sum()

    save("2019", water_years)
    before = contents(out)
    with pytest.raises(gridshift.DestinationInUse, match="other values of t2m"):
        save("2020", water_years)
    assert contents(out) == before


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
def test_a_longer_result_adds_its_steps_without_an_overwrite(save, source, out, calendar):
    change(source, data := weather(1462, freq="12h", calendar=calendar))
    save(slice("2019-03", "2020-11"))
    save(slice("2019", "2020"))
    with xr.open_mfdataset(f"{out}/p_*.nc") as joined:
        xr.testing.assert_equal(joined.t2m, daily(data.t2m.sel(time=slice("2019", "2020"))))


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
def test_a_pattern_keeps_the_steps_that_a_rolling_source_has_lost(source, cluster, out, options):
    cluster.run(source, out / "p_{year}.nc", *DAILY)
    before = contents(out)
    change(source, DAYS.sel(time="2020-11"))

    error = cluster.run(source, out / "p_{year}.nc", *DAILY, *options, status=2)["error"]

    assert "lacks 336 of its" in error
    assert contents(out) == before


@pytest.mark.parametrize(
    ("name", "changed", "words"),
    [
        ("p_2020.nc", DAYS.sel(time="2020-11"), "lacks 336 of its"),
        ("p_2020.nc", DAYS.sel(time="2020") + 1, "other values"),
        ("p_{year}.nc", DAYS.sel(time="2020") + 1, "other values"),
    ],
)
def test_the_same_command_on_a_changed_source_needs_an_overwrite(
    source, cluster, out, name, changed, words
):
    change(source, DAYS.sel(time="2020"))
    cluster.run(source, out / name, *DAILY)
    before = contents(out)
    change(source, changed)

    error = cluster.run(source, out / name, *DAILY, status=2)["error"]
    assert words in error
    assert "--overwrite" in error
    assert contents(out) == before

    cluster.run(source, out / name, *DAILY, "--overwrite")
    xr.testing.assert_equal(xr.load_dataset(out / "p_2020.nc").t2m, daily(changed.t2m))
    assert os.listdir(out) == ["p_2020.nc"]


def test_python_replaces_by_default_only_a_file_that_is_named_in_full(save, source, out):
    save(slice(None))
    change(source, DAYS.sel(time=slice("2019-12", None)))
    with pytest.raises(gridshift.DestinationInUse, match="lacks 334 of its steps"):
        save(slice(None))
    assert steps_in(out / "p_2019.nc") == 365
    save("2019", name="p_2019.nc")
    assert steps_in(out / "p_2019.nc") == 31


def test_an_overwrite_of_a_pattern_may_group_its_steps_anew(save, out):
    save(slice(None))
    save(slice(None), lambda t2m: t2m.resample(time="MS").max(), mode="w")
    assert [steps_in(file) for file in out.iterdir()] == [12, 12]


@pytest.mark.parametrize("has_links", [True, False])
@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_file_that_appears_at_the_last_moment_is_kept(
    save, out, monkeypatch, is_rerun, has_links
):
    def publish_late(new, file, expected, publish=files.publish):
        file.write_text("mine")
        publish(new, file, expected)

    if not has_links:
        monkeypatch.setattr(os, "link", failing_with(errno.EPERM))
    if is_rerun:
        save("2019")
    monkeypatch.setattr(files, "publish", publish_late)
    with pytest.raises(gridshift.DestinationInUse, match="has just written it"):
        save("2019", mode="w")
    assert contents(out) == {"p_2019.nc": b"mine"}


def test_a_period_of_another_series_that_appears_during_the_job_is_noticed(save, out, monkeypatch):
    def sync_beside_a_new_file(path, sync=files.sync):
        (out / "p_2020.nc").write_text("mine")
        sync(path)

    monkeypatch.setattr(files, "sync", sync_beside_a_new_file)
    with pytest.raises(gridshift.DestinationInUse, match=r"(?s)such as p_2020\.nc.*is kept in"):
        save("2019")
    assert contents(out) == {"p_2020.nc": b"mine"}


def failing_with(number):
    def fail(*_):
        raise OSError(number, os.strerror(number))

    return fail


@pytest.mark.parametrize("number", [errno.ENOSYS, errno.ENOLCK])
def test_a_file_system_without_locks_is_named_as_the_cause(save, out, monkeypatch, number):
    monkeypatch.setattr(fcntl, "flock", failing_with(number))
    with pytest.raises(gridshift.RequestRefused, match="cannot lock files"):
        save("2019")
    assert os.listdir(out) == []


def test_a_file_that_a_killed_export_has_moved_aside_is_put_back(save, out, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    save("2019")
    before = contents(out)
    with monkeypatch.context() as as_on_nfs:
        as_on_nfs.setattr(files, "_exchange", lambda *_: False)
        as_on_nfs.setattr(os, "link", interrupt)
        with pytest.raises(KeyboardInterrupt):
            save("2019", mode="w")
    with pytest.raises(gridshift.DestinationInUse, match="lacks"):
        save("2019-01", mode="w")
    assert contents(out) == before


@pytest.mark.parametrize("can_exchange", [True, False], ids=["local", "as on NFS"])
def test_a_file_that_is_replaced_just_after_the_last_look_is_put_back(
    tmp_path, monkeypatch, can_exchange
):
    if not can_exchange:
        monkeypatch.setattr(files, "_exchange", lambda *_: False)
    file, new, theirs = (tmp_path / name for name in ("file", "new", "theirs"))
    for path in (file, new, theirs):
        path.write_text(path.name)
    version_of, expected = files.version_of, files.version_of(file)

    def overtaken(path):
        found = version_of(path)
        if theirs.exists():
            theirs.replace(file)
        return found

    monkeypatch.setattr(files, "version_of", overtaken)
    with pytest.raises(FileExistsError):
        files.publish(new, file, expected)
    assert file.read_text() == "theirs"
