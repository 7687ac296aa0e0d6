"""Runs the binary as a script would."""

import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
BINARY = Path(os.environ.get("GRIDSHIFT_BINARY", Path(sys.executable).with_name("gridshift")))
MAIN_JOB = ("--var=t2m", "--chunks=time=year,lat=75,lon=75", "--by=year", "--reduce=quantile:0.9")


class Outcome(dict):
    """The object that `--json` printed, and what went to stderr."""

    stderr: str


def gridshift(*args, status=0, env=None, timeout_s=500, wrapper=()) -> Outcome:
    """Runs a command with `--json`, and asserts its exit status unless that is `None`."""
    command = [str(part) for part in (*wrapper, BINARY, *args, "--json")]
    done = subprocess.run(
        command,
        env=os.environ | (env or {}),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_s,
    )
    if status not in (None, done.returncode):
        raise AssertionError(
            f"exit status {done.returncode}, not {status}: {shlex.join(command)}\n"
            f"{done.stdout}{done.stderr}"
        )
    outcome = Outcome(json.loads(done.stdout))
    outcome.stderr = done.stderr
    return outcome


def start(*args, env=None, wrapper=(), **streams) -> subprocess.Popen:
    """Starts `node` or `run` in a process group of its own. It cannot outlive this process."""
    return subprocess.Popen(
        [str(part) for part in (*wrapper, BINARY, *args, "--exit-with-stdin")],
        env=os.environ | (env or {}),
        stdin=subprocess.PIPE,
        start_new_session=True,
        text=True,
        **streams,
    )
