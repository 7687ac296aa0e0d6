"""Benchmarks. Run each from the project's root, as `python -m bench.speed.one_machine`."""

import sys
from pathlib import Path

# The benchmarks start clusters and servers with the tests' `support` package.
sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
