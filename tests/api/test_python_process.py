"""What becomes of jobs and of temporary stores when Python forks, ends or is killed."""

import subprocess
import sys

import psutil
import pytest

from support import files, wait_until
from support.data.archives import chunk_path, weather, write
from support.faults import Held
from support.hosted import gone

IN_MEMORY = "gridshift.source(xarray.DataArray([[1.0, 2.0]], dims=('a', 'b')), temp_store='.')"


def python(script: str, folder) -> subprocess.Popen:
    command = [sys.executable, "-c", f"import gridshift, os, sys, xarray\n{script}"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    return subprocess.Popen(command, cwd=folder, text=True, **pipes)


@pytest.mark.parametrize("end", ["job.cancel()", "os.kill(os.getpid(), 9)"])
def test_a_forked_process_keeps_no_job_alive(tmp_path, end):
    source = write(weather(), tmp_path / "in", {"time": 400})
    script = f"""
job = gridshift.source("in").t2m.max().submit("out", threads=1)
print(flush=True)
input()
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
{end}
"""
    with Held(chunk_path(source, 0)), python(script, tmp_path) as user:
        user.stdout.readline()
        run = psutil.Process(user.pid).children()
        print(file=user.stdin, flush=True)
        try:
            wait_until(lambda: gone(run), "the job to end", timeout_s=60)
        finally:
            user.kill()


def test_a_submitted_job_keeps_the_copy_of_an_xarray_object(tmp_path, new_cluster):
    source = write(weather(), tmp_path / "in", {"time": 400})
    cluster = new_cluster(1, "--first-come-first-served", "--threads=1")
    script = f"print({IN_MEMORY}.sum().submit('out', cluster='{cluster.location}').id)"

    with Held(chunk_path(source, 0)):
        for number in range(8):
            cluster.submit(source, tmp_path / f"ahead{number}", "--reduce=max")
        job = python(script, tmp_path).communicate()[0].strip()
        python(IN_MEMORY, tmp_path).communicate()

    cluster.wait(job)
    python(IN_MEMORY, tmp_path).communicate()
    assert not list(tmp_path.glob(".gridshift-*"))


def test_the_next_python_removes_the_temporary_stores_of_a_killed_one(tmp_path):
    script = f"{IN_MEMORY}\nprint(flush=True)\nsys.stdin.read()"
    with python(script, tmp_path) as living, python(script, tmp_path) as killed:
        assert living.stdout.readline() == killed.stdout.readline() == "\n"
        killed.kill()
        killed.wait()

        python(IN_MEMORY, tmp_path).communicate()

        assert len(list(tmp_path.glob("*.zarr"))) == 1, "only the living one's is left"
    assert not list(tmp_path.iterdir())


def test_a_job_that_a_fork_has_submitted_keeps_the_copy_too(tmp_path, new_cluster):
    cluster = new_cluster(1, "--first-come-first-served", "--threads=1")
    source = write(weather(), tmp_path / "in", {"time": 400})
    script = f"""
total = {IN_MEMORY}.sum()
if os.fork() == 0:
    print(total.submit("out", cluster="{cluster.location}").id, flush=True)
    os._exit(0)
os.wait()
"""
    with Held(chunk_path(source, 0)):
        for number in range(8):
            cluster.submit(source, tmp_path / f"ahead{number}", "--reduce=max")
        job = python(script, tmp_path).communicate()[0].strip()

    cluster.wait(job)


def test_the_next_python_removes_what_a_killed_one_has_left_in_a_bucket(tmp_path, s3, monkeypatch):
    for name, value in (s3.env | {"XDG_CACHE_HOME": str(tmp_path / "cache")}).items():
        monkeypatch.setenv(name, value)
    script = IN_MEMORY.replace("'.'", repr(bucket := s3.bucket()))
    with python(f"{script}\nprint(flush=True)\nsys.stdin.read()", tmp_path) as living:
        living.stdout.readline()
        kept = files(s3.path(bucket))
        python(f"{script}\nos.kill(os.getpid(), 9)", tmp_path).communicate()
        python(script, tmp_path).communicate()
        assert files(s3.path(bucket)) == kept != []
    assert not files(s3.path(bucket))
    assert not list(tmp_path.rglob("*.lock"))


def test_a_new_python_opens_a_result_without_decoding_it(tmp_path):
    script = """
gridshift.source("synth://?years=2001&grid=2x2").t2m.isel(time=slice(3)).to_zarr("out")
print(gridshift.open("out", decode_cf=False).time.dtype.kind)
"""
    assert python(script, tmp_path).communicate()[0] == "i\n"
