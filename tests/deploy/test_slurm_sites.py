"""Sites that wrap Slurm's commands, or have several clusters. The commands are a model here."""

import os
import sys

import pytest

from support import gridshift

MODEL = """
import os, pathlib, subprocess, sys

folder, command = pathlib.Path(sys.argv[0]).parent, os.path.basename(sys.argv[0])
options = dict(word.partition("=")[::2] for word in sys.argv[1:])
cluster, reply = options.get("--clusters", ""), os.environ["REPLY"]
if command == "srun":
    program = next(place for place, word in enumerate(sys.argv[1:], 1) if word[:2] != "--")
    os.execv(sys.argv[program], sys.argv[program:])
print("Welcome. 7 days; then maintenance", *[f"CLUSTER: {cluster}"] * bool(cluster), sep="\\n")
if command == "sbatch":
    (folder / "job").write_text(options["--wrap"])
    (folder / "cluster").write_text(cluster)
    print(reply)
elif cluster != (folder / "cluster").read_text():
    sys.exit(command == "squeue" and "slurm_load_jobs error: Invalid job id specified")
elif command == "scancel":
    (folder / "cancelled").touch()
elif "--jobs" in options:
    assert sys.argv[-1] == "42"
    # The job starts once `up` has seen it in the queue.
    if (job := folder / "job").exists():
        print(f"PENDING {os.environ['REASON']}")
        if os.environ["REASON"] == "Priority":
            quiet = subprocess.DEVNULL
            subprocess.Popen(job.read_text(), shell=True, stdout=quiet, stderr=quiet)
        job.unlink()
    else:
        print("RUNNING None" if "%r" in options["--format"] else "RUNNING")
print("WARNING your quota is nearly used")
"""
NODE = ("--on=slurm", "--nodes=1", "--threads=1", "--listen=127.0.0.1:0", "--advertise=127.0.0.1")
ON_NORTH = "--slurm-option=--clusters=north"


@pytest.fixture
def slurm(tmp_path, monkeypatch):
    (folder := tmp_path / "bin").mkdir()
    for command in ("sbatch", "srun", "squeue", "scancel"):
        (folder / command).write_text(f"#!{sys.executable} -IS{MODEL}")
        (folder / command).chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")
    monkeypatch.setenv("REASON", "Priority")
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    return folder


@pytest.mark.parametrize(("reply", "options"), [("42", ()), ("42;north", (ON_NORTH,))])
def test_up_follows_its_job_and_down_cancels_it(slurm, tmp_path, monkeypatch, reply, options):
    monkeypatch.setenv("REPLY", reply)
    try:
        assert len(gridshift("up", tmp_path / "cluster", *NODE, *options)["nodes"]) == 1
        assert not (slurm / "cancelled").exists()
    finally:
        gridshift("down", tmp_path / "cluster")
    assert (slurm / "cancelled").exists()
    assert not list(tmp_path.glob("cluster/launches/*"))


@pytest.mark.parametrize(
    ("reply", "options", "words"),
    [("42;north", (ON_NORTH,), "never start"), ("Out of credit", (), "Out of credit")],
)
def test_a_launch_that_fails_cancels_its_job(slurm, tmp_path, reply, options, words):
    site = {"REPLY": reply, "REASON": "InvalidAccount"}
    failed = gridshift("up", tmp_path / "cluster", *NODE, *options, env=site, status=None)
    assert words in failed["error"]
    assert (slurm / "cancelled").exists()
    assert not list(tmp_path.glob("cluster/launches/*"))
