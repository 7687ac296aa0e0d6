"""An earlier result of a function is kept only under the same version and arguments."""

import base64
import glob
import hashlib
import os
import subprocess
import sys
import textwrap
import time

import numpy as np
import pytest
import xarray as xr

import gridshift
from support import BINARY, wait_until

HELPERS = """
SCALE = 2
def scaled(values):
    return values * SCALE
"""
SCRIPT = """
import dataclasses, enum, functools, re, sys
import numpy as np, xarray as xr
import gridshift, helpers

NAMES = {"north", "south", "east", "west"}
WEIGHTS = np.arange(5.0)

class Mode(enum.Enum):
    LOW = 1

@dataclasses.dataclass
class Shift:
    by: float
    def __call__(self, values):
        return values + self.by * Mode.LOW.value

def depth(n, step=1):
    return 0 if n == 0 else step + depth(n - 1)

def make(offset):
    shift, pattern = Shift(0.5), re.compile("a+")
    def peak(values, axis, extra, names, table):
        assert "north" in {"north", "south", "up"} and pattern
        total = WEIGHTS.sum() + len(NAMES) + depth(3) + offset + extra
        return shift(helpers.scaled(values.max(axis))) + total
    return peak

t2m = gridshift.source("synth://?years=2019..2020&grid=2x3")["t2m"].fillna(0)
peak = gridshift.function(functools.partial(make(1), extra=7), setup=None, version="1")
table = xr.DataArray([1.0, 2.0], {"q": ["low", "high"]})
request = t2m.resample(time="YS").reduce(peak, names={"north", "south", "up"}, table=table)
try:
    job = request.submit(sys.argv[1], cluster=sys.argv[2])
    job.result()
    print("reused", job.status().sub_shuffles_reused)
except gridshift.DestinationInUse:
    print("another request")
"""
CHANGES = {
    "version": ('version="1"', 'version="2"'),
    "no version": (', version="1"', ""),
    "environment": ('version="1"', 'version="1", environment={"LEVEL": 1}'),
    "keyword of a partial": ("extra=7", "extra=8"),
    "set": ('names={"north", ', "names={"),
    "values": ("[1.0, 2.0]", "[1.0, 3.0]"),
    "labels": ('"high"', '"top"'),
    "code": ("values.max(axis)", "values.min(axis)"),
    "constant": ("depth(3)", "depth(4)"),
    "default of a function that it calls": ("step=1", "step=2"),
    "closure": ("make(1)", "make(2)"),
    "global array": ("arange(5.0)", "arange(6.0)"),
    "global set": (', "west"', ""),
    "method": ("values + self.by", "values - self.by"),
    "field of an object": ("Shift(0.5)", "Shift(1.5)"),
    "member of an enumeration": ("LOW = 1", "LOW = 2"),
    "global of another module": ("SCALE = 2", "SCALE = 3"),
    "code of another module": ("values * SCALE", "values / SCALE"),
}


def run(folder, dest, cluster, edit=lambda text: text, seed="1") -> str:
    for name, text in {"script.py": SCRIPT, "helpers.py": HELPERS}.items():
        (folder / name).write_text(edit(text))
    command = [sys.executable, folder / "script.py", dest, cluster.location]
    env = os.environ | {"PYTHONHASHSEED": seed}
    return subprocess.check_output(command, env=env, text=True).strip()


@pytest.fixture(scope="module")
def done(tmp_path_factory, cluster):
    folder = tmp_path_factory.mktemp("identity")
    assert run(folder, folder / "out.zarr", cluster) == "reused 0"
    return folder / "out.zarr"


def test_the_same_function_resumes_from_other_files_and_lines(done, cluster, tmp_path):
    def moved(text: str) -> str:
        return "# A new comment.\n\nif True:" + textwrap.indent(text, "  ")

    assert run(tmp_path, done, cluster, moved, seed="2") == "reused 2"


@pytest.mark.parametrize("change", CHANGES)
def test_another_version_code_or_argument_is_another_request(change, done, cluster, tmp_path):
    old, new = CHANGES[change]
    assert old in SCRIPT + HELPERS

    assert run(tmp_path, done, cluster, lambda text: text.replace(old, new)) == "another request"


def synthetic():
    return gridshift.source("synth://?years=2019..2020&grid=2x3")["t2m"].fillna(0)


def save_mask(folder, number):
    (folder / "masks").mkdir(exist_ok=True)
    np.save(folder / "masks/mask.npy", number)


def times_mask(folder, **options):
    """The yearly maxima times the number in a file that no text of the function names."""

    def masked(values, axis):
        return values.max(axis) * np.load(*glob.glob(os.path.join(folder, "masks/*.npy")))

    options["files"] = folder / "masks"
    limited = gridshift.function(masked, memory="100MiB", dtype="float32", per_cell=True, **options)
    return synthetic().resample(time="YS").reduce(limited)


def test_without_a_version_a_corrected_file_never_leaves_the_old_numbers(cluster, tmp_path):
    save_mask(tmp_path, 1.0)
    lazy, dest = times_mask(tmp_path), tmp_path / "out.zarr"
    first = lazy.to_zarr(dest, cluster=cluster.location).t2m.load()
    save_mask(tmp_path, 2.0)

    with pytest.raises(gridshift.DestinationInUse, match=r'(?s)mode="w".*version='):
        lazy.to_zarr(dest, cluster=cluster.location)
    xr.testing.assert_equal(gridshift.open(dest).t2m, first)
    xr.testing.assert_equal(lazy.to_zarr(dest, mode="w", cluster=cluster.location).t2m, 2 * first)


def read_by_netcdf4(path):
    import netCDF4

    with netCDF4.Dataset(path) as file:
        return float(file["scale"][0])


WAYS_TO_READ = pytest.mark.parametrize(
    ("write", "read"),
    [
        (lambda scale, path: np.savetxt(path, scale), lambda path: np.loadtxt(path)),
        (xr.DataArray.to_netcdf, read_by_netcdf4),
    ],
    ids=["by Python", "by compiled code"],
)


@WAYS_TO_READ
def test_a_corrected_file_is_another_request_under_one_version(write, read, cluster, tmp_path):
    def scaled(values, axis):
        with open(tmp_path / "calls", "a+") as log:
            log.write("What the function writes does not count.")
        return values.max(axis) * read(*glob.glob(f"{tmp_path}/*.data"))

    def request():
        return synthetic().reduce(gridshift.function(scaled, version="1"), "time")

    dest = tmp_path / "out.zarr"
    for _ in range(2):  # Nor does the time at which a file was written.
        write(xr.DataArray([1.0], name="scale"), tmp_path / "scale.data")
        (earlier := request()).to_zarr(dest, cluster=cluster.location)
    write(xr.DataArray([2.0], name="scale"), tmp_path / "scale.data")
    for lazy in (earlier, request()):
        with pytest.raises(gridshift.DestinationInUse):
            lazy.to_zarr(dest, cluster=cluster.location)


@WAYS_TO_READ
@pytest.mark.parametrize("listed", ["tables/scale", "tables"])
def test_a_file_that_only_real_values_need_must_be_listed(write, read, listed, cluster, tmp_path):
    def scaled(values, axis):  # The trial's values are below 100.
        return values.max(axis) * (read(path) if values.max() > 200 else 1)

    def run(dest, **options):
        lazy = synthetic().reduce(gridshift.function(scaled, version="1", **options), "time")
        return lazy.to_zarr(tmp_path / dest, cluster=cluster.location).t2m

    (path := tmp_path / "tables/scale").parent.mkdir()
    write(xr.DataArray([2.0], name="scale"), path)
    with pytest.raises(gridshift.FunctionFailed, match=r"tables/scale, and .*files="):
        run("unlisted")
    for _ in range(2):
        assert run("out", files=[tmp_path / listed]).min() > 400
    write(xr.DataArray([3.0], name="scale"), path)
    with pytest.raises(gridshift.DestinationInUse):
        run("out", files=[tmp_path / listed])


def test_a_listed_file_must_exist(tmp_path):
    with pytest.raises(gridshift.RequestRefused, match="this machine lacks"):
        gridshift.function(np.max, files=tmp_path / "mistyped")


def test_a_corrected_lazy_array_is_another_request_under_one_version(cluster, tmp_path):
    def write(number):
        xr.Dataset({"scale": ("one", [number])}).to_zarr(tmp_path / "scale", mode="w")
        scale = xr.open_zarr(tmp_path / "scale", chunks=None).scale
        scaled = gridshift.function(lambda x, axis: x.max(axis) * scale.values, version="1")
        synthetic().reduce(scaled, "time").to_zarr(tmp_path / "out", cluster=cluster.location)

    write(1.0)
    write(1.0)
    with pytest.raises(gridshift.DestinationInUse):
        write(2.0)


def test_an_upgraded_package_is_another_request_under_one_version(tmp_path, monkeypatch):
    def level(values, axis):
        import drought

        return values.max(axis) * drought.LEVEL

    def write(number):
        (site / "drought.py").write_text(f"LEVEL = {number}")
        versioned = gridshift.function(level, version="1", setup=None)
        synthetic().reduce(versioned, "time").to_zarr(tmp_path / "out")

    (site := tmp_path / "site-packages").mkdir()
    monkeypatch.syspath_prepend(site)
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    write(1)
    write(1)
    with pytest.raises(gridshift.DestinationInUse):
        write(20)


@pytest.mark.parametrize("way", ["in place", "overwriting", "netcdf"])
def test_without_a_version_a_half_finished_result_is_not_resumed(way, cluster, tmp_path):
    def level(values, axis):
        number = float((tmp_path / "level").read_text())
        if number == 1 and len(values) == 366 * 24:
            while not list(tmp_path.glob("*out*/t2m/c/0/*/*")):
                time.sleep(0.02)
            raise ValueError("2019 is published")
        return values.max(axis) * 0 + number

    limited = gridshift.function(level, memory="100MiB", dtype="float32", per_cell=True)
    lazy = synthetic().resample(time="YS").reduce(limited)

    def write():
        if way == "netcdf":
            return xr.load_dataset(*lazy.to_netcdf(tmp_path / "out.nc", cluster=cluster.location))
        mode = "w" if way == "overwriting" else "w-"
        return lazy.to_zarr(tmp_path / "out.zarr", mode=mode, cluster=cluster.location)

    (tmp_path / "level").write_text("1")
    with pytest.raises(gridshift.FunctionFailed, match="2019 is published"):
        write()
    (tmp_path / "level").write_text("2")
    if way == "in place":
        with pytest.raises(gridshift.DestinationInUse, match="version="):
            write()
    else:
        assert (write().t2m == 2).all()


@pytest.mark.parametrize("version", [None, "1"])
def test_a_running_job_is_joined_only_with_a_version(version, cluster, tmp_path):
    def waiting(values, axis):
        # A file that the function tested itself would be part of its request.
        while subprocess.call(["test", "-e", tmp_path / "go"]):
            time.sleep(0.02)
        return values.max(axis)

    options = {"dtype": "float32", "per_cell": True, "reads_elsewhere": True}
    limited = gridshift.function(waiting, version=version, memory="100MiB", **options)
    lazy, dest = synthetic().reduce(limited, "time"), tmp_path / "out.zarr"
    first = lazy.submit(dest, cluster=cluster.location)
    if version:
        assert lazy.submit(dest, cluster=cluster.location).id == first.id
    else:
        with pytest.raises(gridshift.DestinationInUse, match="version="):
            lazy.submit(dest, cluster=cluster.location)
    (tmp_path / "go").touch()
    assert first.result().t2m.notnull().all()


@pytest.mark.parametrize("version", [None, "1"])
def test_a_saved_plan_runs_twice_in_one_store_only_with_a_version(version, cluster, tmp_path):
    save_mask(tmp_path, 1.0)
    times_mask(tmp_path, version=version).plan().save(tmp_path / "plan.json")
    command = [BINARY, "run", "synth://?years=2019..2020&grid=2x3", tmp_path / "out.zarr"]
    command += ["--plan", tmp_path / "plan.json", "--cluster", cluster.location]
    subprocess.run(command, check=True)

    again = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (again.returncode == 0) == bool(version)
    assert ("has no version" in again.stderr) != bool(version)


@pytest.mark.parametrize("version", [None, "1"])
def test_a_cancelled_job_promises_a_resume_only_with_a_version(version, cluster, tmp_path):
    def waiting(values, axis):
        time.sleep(3600)

    options = {"version": version, "memory": "100MiB", "dtype": "float32", "per_cell": True}
    lazy = synthetic().reduce(gridshift.function(waiting, **options), "time")
    job = lazy.submit(tmp_path / "out", cluster=cluster.location)
    job.cancel()
    with pytest.raises(gridshift.JobCancelled) as cancelled:
        job.result()
    assert ("again to resume" in str(cancelled.value)) == bool(version)
    assert ("waiting has no version" in str(cancelled.value)) != bool(version)


def test_a_job_without_a_version_outlives_its_coordinator(new_cluster, tmp_path):
    def waiting(values, axis):
        (tmp_path / "called").touch()
        while not (tmp_path / "go").exists():
            time.sleep(0.02)
        return values.max(axis)

    cluster = new_cluster(1)
    limited = gridshift.function(waiting, memory="100MiB", dtype="float32", per_cell=True)
    job = synthetic().reduce(limited, "time").submit(tmp_path / "out", cluster=cluster.location)
    wait_until((tmp_path / "called").exists, "the function to start")
    cluster.nodes[0].kill()
    (tmp_path / "go").touch()
    cluster.add(1)

    expected = synthetic().max("time").compute(cluster=cluster.location)
    np.testing.assert_array_equal(job.result().t2m, expected)


def test_map_blocks_resumes_with_more_memory(cluster, tmp_path):
    def third(block):
        return block.astype("f8") / 3

    t2m, reused = synthetic().isel(time=slice(4)), []
    for memory in (None, "300MiB"):
        lazy = t2m.map_blocks(gridshift.function(third, version=1, memory=memory), template=t2m)
        job = lazy.submit(tmp_path / "out", cluster=cluster.location)
        assert job.result().t2m.dtype == np.float64
        reused.append(job.status().sub_shuffles_reused)
    assert reused == [0, 1]


def install(folder, source: str):
    """Puts `helpers` in `folder` as `pip install --target` does, beside a damaged package."""
    (folder / "helpers.py").write_text(source)
    digest = base64.urlsafe_b64encode(hashlib.sha256(source.encode()).digest()).rstrip(b"=")
    for name, record in {"helpers": b"helpers.py,sha256=%s,\n" % digest, "other": b"\xff"}.items():
        (folder / f"{name}-1.0.dist-info").mkdir()
        (folder / f"{name}-1.0.dist-info/RECORD").write_bytes(record)


def test_a_package_on_pythonpath_is_sent_only_if_it_was_edited(new_cluster, tmp_path, monkeypatch):
    def with_lock(text: str) -> str:
        """A module with a lock cannot be pickled."""
        return text.replace("SCALE = 2", "import threading\nSCALE, LOCK = 2, threading.Lock()")

    install(tmp_path, with_lock(HELPERS))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    cluster, plain = new_cluster(1), tmp_path / "plain"
    assert run(tmp_path, plain, cluster, with_lock) == "reused 0"

    # The node's copy of the module stays as it was installed.
    (elsewhere := tmp_path / "elsewhere").mkdir()
    install(elsewhere, HELPERS)
    monkeypatch.setenv("PYTHONPATH", str(elsewhere))
    run(elsewhere, tmp_path / "edited", cluster, lambda text: text.replace("E = 2", "E = 3"))
    assert (gridshift.open(tmp_path / "edited").t2m > gridshift.open(plain).t2m + 100).all()


def test_a_script_whose_line_a_warning_shows_is_not_a_file_that_was_read(cluster, tmp_path):
    script = """
import sys, warnings, gridshift
def peak(values, axis):
    warnings.warn("shown with this line")
    return values.max(axis)
t2m = gridshift.source("synth://?years=2019..2019&grid=2x3").t2m
t2m.reduce(gridshift.function(peak, version="1"), "time").to_zarr("out", cluster=sys.argv[1])
"""
    for comment in ("", "# An edit."):
        (tmp_path / "script.py").write_text(script + comment)
        subprocess.run([sys.executable, "script.py", cluster.location], cwd=tmp_path, check=True)
