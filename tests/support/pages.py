"""Runs the examples of a page of the documentation.

Its `sh` and `python` blocks are run in order, as one session. A `text` block is what the block
before it prints, with `...` for whatever is left out. A `py` block needs packages of
tests/functions/science.txt, and is run only in that environment. Other blocks are not run.
"""

import os
import re
import subprocess
import sys

import pytest

from support.binary import BINARY, gridshift

BLOCK = re.compile(r"^```(sh|python)\n(.*?)^```\n(?:```text\n(.*?)^```\n)?", re.M | re.S)
END_OF_BLOCK = "-- end of block --"


def as_one_script(blocks) -> str:
    statements = []
    for language, code, _ in blocks:
        shell = f"__import__('subprocess').run(['sh', '-ec', {code!r}], check=True)"
        statements += [shell if language == "sh" else code, f"print({END_OF_BLOCK!r})"]
    return "\n".join(statements)


def follow(blocks, folder, python=sys.executable) -> list[str]:
    """What each block prints."""
    env = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", "MPLBACKEND": "agg"}
    command = [python, "-u", "-c", as_one_script(blocks)]
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)
    if done.returncode != 0:
        gridshift("down", folder / "cluster")
        pytest.fail(done.stdout + done.stderr)
    return done.stdout.split(END_OF_BLOCK)[:-1]


def check_page(text: str, folder, python=sys.executable):
    """Follows the page in `folder`, and compares what it prints with what it shows."""
    blocks = BLOCK.findall(text)
    assert blocks
    for (_, _, shown), printed in zip(blocks, follow(blocks, folder, python), strict=True):
        parts = (re.escape(part.strip()) for part in shown.split("..."))
        assert re.search(".*".join(parts), printed, re.S), f"{shown}\nis not in\n{printed}"
