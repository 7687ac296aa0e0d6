"""The nodes give the numbers that the user's Python would, or the function is refused.

In each case's files, `{k}` is 1 at first, and then 2. The function `f` returns it.
"""

import os
import subprocess
import sys

import pytest

from support import BINARY, ROOT, Cluster

SCIENCE = ROOT / ".tools/science/bin/python"
RUN = """
import sys, gridshift
t2m = gridshift.source("synth://?years=2019..2020&grid=1x1").t2m.fillna(0)

def call(block):
    return block * 0 + (f(block) if f.__code__.co_argcount else f())

try:
    options = globals().get("options", dict(setup=None))
    limited = gridshift.function(call, memory="600MiB", dtype="f8", **options)
    result = t2m.chunk(time="year").map_blocks(limited, template=t2m)
    print(*set(result.compute(cluster=sys.argv[1]).values.ravel()))
except gridshift.FunctionFailed as error:
    print("failed:", error)
except gridshift.RequestRefused as error:
    print("refused:", error)
"""
LEVEL = "def level(): return {k}\n"
AT_TOP = "import {0}\ndef f(): return {0}.level()"
INSIDE = "def f():\n    import {0}\n    return {0}.level()"
BY_NAME = "import importlib\ndef f(): return importlib.import_module('own').level()"
PACKAGE = {
    "site-packages/drought/__init__.py": "from .core import level",
    "site-packages/drought/core.py": LEVEL,
    "site-packages/drought-{k}.0.dist-info/METADATA": "Name: drought\nVersion: {k}.0\n",
    "site-packages/drought-{k}.0.dist-info/RECORD": "drought/__init__.py,,\n",
}
LAZY = """
import xarray as xr
xr.Dataset(dict(w=("x", [{k}]))).to_zarr("w", mode="w", consolidated=False)
W = xr.open_zarr("w", chunks=None, consolidated=False).w
def f(): return W.values[0]
"""
METACLASS = """
class Defaults(type): scale = {k}
class Model(metaclass=Defaults): pass
def f(): return Model.scale
"""
CHANGES = {
    "folder without __init__": (AT_TOP.format("tools.fit"), {"tools/fit.py": LEVEL}),
    "such a folder imported inside": (INSIDE.format("tools.fit"), {"tools/fit.py": LEVEL}),
    "name like gridshift": (AT_TOP.format("gridshift_own"), {"gridshift_own.py": LEVEL}),
    "package without __version__": (AT_TOP.format("drought"), PACKAGE),
    "package imported inside": (INSIDE.format("drought"), PACKAGE),
    "own module imported inside": (INSIDE.format("own"), {"own.py": LEVEL}),
    "own module imported by its name": (BY_NAME, {"own.py": LEVEL}),
    "lazily opened array": (LAZY, {}),
    "metaclass": (METACLASS, {}),
}
MODEL = """
import functools
SCALE = 2
def scale(): return SCALE
"""
SETTINGS = {
    "set by the function": (
        "import model\ndef f():\n    model.SCALE = 3\n    return model.scale()",
        MODEL,
    ),
    "read under lru_cache": (
        "import model\nmodel.SCALE = 3\ndef f(): return model.scale()",
        MODEL.replace("def scale", "@functools.lru_cache\ndef scale"),
    ),
}

COMPILED_MODEL = """
import ctypes
def _variable(): return ctypes.c_int.in_dll(ctypes.CDLL(None), "optind")
def set_scale(k): _variable().value = k
def scale(): return _variable().value
"""
"""It keeps its setting in a variable of the C library."""
INSTALLED_SETTINGS = {
    "global": ("model.SCALE = 3", MODEL),
    "closure": (
        "model.set_scale(3)",
        "def make(own): return (lambda: own[-1]), own.append\nscale, set_scale = make([2])",
    ),
    "compiled code": ("model.set_scale(3)", COMPILED_MODEL),
}


class Project:
    """A folder of scripts. It and its `site-packages` are on the PYTHONPATH of client and node."""

    def __init__(self, cluster: Cluster, folder):
        self.cluster, self.folder = cluster, folder
        path = [ROOT / "python", folder, folder / "site-packages"]
        self.env = {"PYTHONPATH": os.pathsep.join(map(str, path))}
        cluster.add(1, "--memory=2GiB", env=self.env)

    def run(self, script: str, files=None, k=1, python=sys.executable, seed="1") -> str:
        for old in self.folder.glob("site-packages/*.dist-info/*"):
            old.unlink()
        for name, text in {**(files or {}), "script.py": f"import os\n{script}{RUN}"}.items():
            path = self.folder / name.replace("{k}", str(k))
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text.replace("{k}", str(k)))
            os.utime(path, (k, k) if ".dist-info" in name else (k + 10, k + 10))
        env = os.environ | self.env | {"PYTHONHASHSEED": seed}
        env["PATH"] = f"{BINARY.parent}{os.pathsep}{env['PATH']}"
        command = [python, "script.py", self.cluster.location]
        return subprocess.check_output(command, cwd=self.folder, env=env, text=True).strip()


@pytest.fixture
def project(new_cluster, tmp_path):
    (tmp_path / "project").mkdir()
    return Project(new_cluster(0), tmp_path / "project")


@pytest.mark.parametrize("case", CHANGES)
def test_the_nodes_run_the_code_as_it_is_now(project, case):
    assert [project.run(*CHANGES[case], k=k) for k in (1, 2)] == ["1.0", "2.0"]


@pytest.mark.parametrize("case", SETTINGS)
def test_a_module_and_its_functions_share_their_globals(project, case):
    script, model = SETTINGS[case]
    assert project.run(script, {"model.py": model}) == "3.0"


@pytest.mark.parametrize("case", INSTALLED_SETTINGS)
def test_a_less_common_package_is_refused_unless_setup_makes_its_settings(project, case):
    setting, model = INSTALLED_SETTINGS[case]
    script = f"import model\ndef setup(): {setting}\ndef f(): return model.scale()\nsetup()\n"
    files = {"site-packages/model.py": model}

    answer = project.run(f"{script}options = dict()", files)
    assert answer.startswith("refused: the function call ")
    assert ("model.SCALE has another value" if case == "global" else "uses model") in answer
    assert "setup=" in answer
    assert project.run(f"{script}options = dict(setup=setup)", files) == "3.0"


@pytest.mark.parametrize("case", INSTALLED_SETTINGS)
def test_a_less_common_package_without_settings_needs_no_setup(project, case):
    files = {"site-packages/model.py": INSTALLED_SETTINGS[case][1]}
    script = "def f():\n    import model\n    return model.scale()\nf()\noptions = dict()"
    assert project.run(script, files) == ("1.0" if case == "compiled code" else "2.0")


@pytest.mark.parametrize("place", ["LIMIT", "_limit", "_options['limit']"])
def test_a_setting_is_noticed_though_it_changes_nothing_in_the_trial(project, place):
    model = f"LIMIT = _limit = 1e6\n_options = dict(limit=1e6)\ndef level(x): return x > {place}"
    script = f"import model\nmodel.{place} = 200\ndef f(x): return model.level(x)\n"
    answer = project.run(f"{script}options = dict()", {"site-packages/model.py": model})
    assert "has another value" in answer


COMMON_EDITS = {
    "constant": ("np.euler_gamma = 3", "np.euler_gamma"),
    "own function": ("np.median = lambda values: 3", "np.median([1, 1, 7])"),
    "other function": ("np.median = np.mean", "np.median([1, 1, 7])"),
    "attribute": ("stats.gamma.badvalue = 3.0", "scipy.stats.gamma.cdf(1, -1)"),
    "method": ("type(stats.gumbel_r)._ppf = lambda self, q: 3", "scipy.stats.gumbel_r.ppf(0.9)"),
    "imported inside": ("constants.g = 3", "inside()"),
}


@pytest.mark.parametrize("case", COMMON_EDITS)
def test_an_edit_of_a_common_package_is_refused_unless_setup_makes_it(project, case):
    if not SCIENCE.exists():
        pytest.skip("run `make .tools/science/.synced`")
    edit, use = COMMON_EDITS[case]
    script = (
        "import numpy as np, scipy\nfrom scipy import constants, stats\n"
        "def inside():\n    from scipy.constants import g\n    return g\n"
        f"def setup():\n    from scipy import constants, stats\n    {edit}\n"
        f"def f(): return {use}\nsetup()\n"
    )
    assert "has another value" in project.run(script, python=SCIENCE)
    assert project.run(f"{script}options = dict(setup=setup)", python=SCIENCE) == "3.0"


def test_a_variable_that_a_package_reads_as_it_is_imported_is_refused_unless_sent(project):
    model = "import os\nSCALE = int(os.environ.get('SCALE', 2))\ndef scale(): return SCALE"
    script = "os.environ['SCALE'] = '3'\nimport model\ndef f(): return model.scale()\n"
    files = {"site-packages/model.py": model}

    assert "it reads SCALE of your environment" in project.run(script, files)
    script += "options = dict(setup=None, environment=['SCALE'])"
    assert project.run(script, files) == "3.0"


def test_the_options_of_xclim_reach_the_nodes(project):
    if not SCIENCE.exists():
        pytest.skip("run `make .tools/science/.synced`")
    script = """
import numpy as np, xarray as xr, xclim
xclim.set_options(check_missing="pct", missing_options={"pct": {"tolerance": 0.5}})
def f():
    days = xr.date_range("2001", periods=365)
    tas = xr.DataArray(np.where(days.month < 4, np.nan, 280), {"time": days}, attrs={"units": "K"})
    return xclim.atmos.tg_mean(tas).to_dataarray().item()
"""
    # Importing xclim takes more than the usual limit.
    script += "limit = gridshift.function\ngridshift.function = lambda f, **_: limit(f, dtype='f8')"

    assert project.run(f"import gridshift{script}", python=SCIENCE) == "280.0"


def test_an_edited_constant_of_scipy_is_refused(project):
    if not SCIENCE.exists():
        pytest.skip("run `make .tools/science/.synced`")
    script = "import scipy.constants\nscipy.constants.g = 3\ndef f(): return scipy.constants.g"

    assert "There scipy.constants.g has" in project.run(script, python=SCIENCE)


def test_nodes_with_another_version_of_a_package_do_not_run_the_function(project):
    script = f"import sys\nsys.path.insert(0, 'mine/site-packages')\n{AT_TOP.format('drought')}"
    files = PACKAGE | {"mine/site-packages/drought.py": "def level(): return 2"}

    assert "another drought than" in project.run(script, files)


def test_a_function_may_use_a_distribution_of_scipy(project):
    if not SCIENCE.exists():
        pytest.skip("run `make .tools/science/.synced`")
    script = "from scipy.stats import gamma\ndef f(): return gamma.mean(2)"

    assert project.run(script, python=SCIENCE) == "2.0"
