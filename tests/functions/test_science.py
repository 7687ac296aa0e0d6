"""SciPy, numba and xclim work unchanged inside a function, within the memory that is estimated.

The nodes' own Python lacks them, so these tests also show that a function runs in its user's.
"""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from support import BINARY, ROOT
from support.pages import check_page

PYTHON = ROOT / ".tools/science/bin/python"


@pytest.mark.parametrize(
    "case",
    [
        "extreme_values",
        "skewness",
        "exponential_window",
        "jit",
        "gufunc",
        "indices",
        "spells",
        "quantities",
    ],
)
def test_it_equals_xarray_and_resumes(case, new_cluster, tmp_path):
    if not PYTHON.exists():
        pytest.skip("run `make .tools/science/.synced`")
    days = xr.date_range("2018-01-01", "2020-12-31")
    values = np.random.default_rng(1).normal(283, 6, (len(days), 5, 7)).astype("f4")
    about = {"units": "K", "standard_name": "air_temperature", "cell_methods": "time: mean"}
    tas = (("time", "lat", "lon"), values, about, {"chunks": (10, 5, 7)})
    xr.Dataset({"tas": tas}, {"time": days}).to_zarr(tmp_path / "in", zarr_format=2)
    # xarray's own methods run in the nodes' Python.
    of_nodes = {"GRIDSHIFT_PYTHON": str(PYTHON)} if case == "exponential_window" else {}
    cluster = new_cluster(2, "--memory=2GiB", env=of_nodes)

    def sub_shuffles_run() -> int:
        script = Path(__file__).with_name("science.py")
        command = [PYTHON, script, case, tmp_path / "in", tmp_path / "out", cluster.location]
        env = {"PYTHONPATH": str(ROOT / "python"), "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
        return int(subprocess.check_output(command, env=os.environ | env))

    assert sub_shuffles_run() > 0
    if case not in ("extreme_values", "skewness"):  # The others have a version.
        assert sub_shuffles_run() == 0


def test_the_examples_of_xclim_and_xsdba_run(tmp_path, monkeypatch):
    if not PYTHON.exists():
        pytest.skip("run `make .tools/science/.synced`")
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"))
    page = (ROOT / "docs/functions.md").read_text().partition("\n## ")[0]

    assert page.count("```py\n") == 2
    check_page(page.replace("```py\n", "```python\n"), tmp_path, PYTHON)
