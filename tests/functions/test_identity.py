"""The same function resumes from another Python process, and any other is another request."""

import base64
import glob
import hashlib
import os
import subprocess
import sys
import textwrap

import numpy as np
import pytest
import xarray as xr
import zarr
from numcodecs import Blosc

import gridshift

HELPERS = """
SCALE = 2
def scaled(values):
    return values * SCALE
"""
SCRIPT = """
import dataclasses, enum, functools, re, sys
import numpy as np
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
    def peak(values, axis, extra):
        assert "north" in {"north", "south", "up"} and pattern
        total = WEIGHTS.sum() + len(NAMES) + depth(3) + offset + extra
        return shift(helpers.scaled(values.max(axis))) + total
    return peak

t2m = gridshift.source("synth://?years=2019..2020&grid=2x3")["t2m"]
request = t2m.resample(time="YS").reduce(functools.partial(make(1), extra=7))
try:
    job = request.submit(sys.argv[1], cluster=sys.argv[2])
    job.result()
    print("reused", job.status().sub_shuffles_reused)
except gridshift.DestinationInUse:
    print("another request")
"""
CHANGES = {
    "code": ("values.max", "values.min"),
    "constant": ("depth(3)", "depth(4)"),
    "global array": ("arange(5.0)", "arange(1.0, 6.0)"),
    "global set": ('"east", "west"', '"east"'),
    "closure": ("make(1)", "make(2)"),
    "keyword": ("extra=7", "extra=8"),
    "default": ("step=1", "step=2"),
    "instance": ("Shift(0.5)", "Shift(1.5)"),
    "method": ("values + self.by", "values - self.by"),
    "enum": ("LOW = 1", "LOW = 2"),
    "own module": ("SCALE = 2", "SCALE = 3"),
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
def test_a_changed_function_is_another_request(change, done, cluster, tmp_path):
    old, new = CHANGES[change]
    assert old in SCRIPT + HELPERS

    assert run(tmp_path, done, cluster, lambda text: text.replace(old, new)) == "another request"


UNSEEN = pytest.mark.xfail(reason="no text names the file", raises=pytest.fail.Exception)


@pytest.mark.parametrize(
    "named", ["path", "folder and name", "store", pytest.param("pattern", marks=UNSEEN)]
)
def test_a_function_whose_file_was_corrected_is_another_request(named, cluster, tmp_path):
    file = tmp_path / "masks.zarr/land.npy"
    file.parent.mkdir()
    parts = {
        "path": [file],
        "folder and name": [str(tmp_path), "masks.zarr/land.npy"],
        "store": [file.parent, "*"],
        "pattern": [tmp_path, "*/*.npy"],
    }[named]
    settings = {"mask": parts, "dest": tmp_path / "out.zarr"}

    def times_mask(values, axis):
        return values.max(axis) * np.load(*glob.glob(os.path.join(*settings["mask"])))

    def run_with(mask: float):
        np.save(file, mask)
        masked = gridshift.function(times_mask, memory="100MiB", dtype="float32")
        t2m = gridshift.source("synth://?years=2019..2019&grid=2x3")["t2m"]
        job = t2m.reduce(masked, "time").submit(settings["dest"], cluster=cluster.location)
        job.result()
        return job.status().sub_shuffles_reused

    assert [run_with(1.0), run_with(1.0)] == [0, 1]
    with pytest.raises(gridshift.DestinationInUse):
        run_with(0.0)


def maximum_by(func):
    t2m = gridshift.source("synth://?years=2019..2019&grid=2x3")["t2m"]
    return t2m.reduce(gridshift.function(func, memory="300MiB", dtype="float32"), "time")


def resumes(lazy, dest, cluster) -> bool:
    job = lazy.submit(dest, cluster=cluster.location)
    job.result()
    return job.status().sub_shuffles_reused == 1


@pytest.mark.parametrize("kind", ["result", "large store"])
def test_a_store_that_was_corrected_after_its_function_was_applied_is_seen(kind, cluster, tmp_path):
    settings = {"mask": tmp_path / "mask.zarr", "dest": tmp_path / "out.zarr"}

    def store(value: float):
        if kind == "result":
            mask = gridshift.source(xr.DataArray([value], dims="x", name="mask"))
            mask.to_zarr(settings["mask"], mode="w", cluster=cluster.location)
        elif settings["mask"].exists():
            zarr.open_array(settings["mask"] / "mask")[0] = value
            os.utime(settings["mask"] / "mask/c/0", (1, 1))
        else:
            zarr.create_array(settings["mask"] / "mask", data=np.full(1001, value), chunks=(1,))

    def times_mask(values, axis):
        return values.max(axis) * zarr.open_array(settings["mask"] / "mask")[0]

    store(1.0)
    masked = maximum_by(times_mask)
    assert [resumes(masked, settings["dest"], cluster) for _ in range(2)] == [False, True]
    store(2.0)
    with pytest.raises(gridshift.DestinationInUse):
        resumes(masked, settings["dest"], cluster)


def test_files_that_a_function_names_but_does_not_read_let_it_resume(
    cluster, tmp_path, monkeypatch
):
    calls, folder = tmp_path / "calls.csv", str(tmp_path)
    settings = {"pipe": tmp_path / "pipe.txt", "next": tmp_path / "next.zarr"}
    os.mkfifo(settings["pipe"])
    np.save(tmp_path / "mask.npy", 1.0)

    def noting(values, axis):
        with calls.open("a") as file, open(os.path.join(folder, "log.txt"), "w") as log:
            print(len(settings), file=file)
            print(os.getpid(), file=log)
        return values.max(axis) * np.load(os.path.join(folder, "mask.npy"))

    assert not resumes(maximum_by(noting), tmp_path / "out", cluster)
    gridshift.source(tmp_path / "out").to_zarr(settings["next"], cluster=cluster.location)
    monkeypatch.chdir(tmp_path)
    assert resumes(maximum_by(noting), tmp_path / "out", cluster)


def test_a_chunk_that_moves_within_a_functions_store_is_a_change(cluster, tmp_path):
    mask = tmp_path / "mask.zarr"
    stored = zarr.create_array(mask, data=np.array([1.0, 0.0]), chunks=(1,))
    masked = maximum_by(lambda values, axis: values.max(axis) * zarr.open_array(mask)[0])
    assert not resumes(masked, tmp_path / "out", cluster)
    stored[:] = [0.0, 1.0]
    with pytest.raises(gridshift.DestinationInUse):
        resumes(masked, tmp_path / "out", cluster)


def test_a_function_that_uses_zarr_resumes_after_this_process_has_used_blosc(cluster, tmp_path):
    mask = tmp_path / "mask.zarr"
    zarr.create_array(mask, data=np.ones(1))

    def times_mask(values, axis):
        return values.max(axis) * zarr.open_array(mask)[0]

    assert not resumes(maximum_by(times_mask), tmp_path / "out", cluster)
    Blosc().encode(np.zeros(9))  # It makes a lock, and keeps it in a global.
    assert resumes(maximum_by(times_mask), tmp_path / "out", cluster)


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
    cluster, dest = new_cluster(1), tmp_path / "out"

    assert run(tmp_path, dest, cluster, with_lock) == "reused 0"
    edited = run(tmp_path, dest, cluster, lambda text: text.replace("SCALE = 2", "SCALE = 3"))
    assert edited == "another request"
