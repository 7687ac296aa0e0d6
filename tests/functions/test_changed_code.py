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
    limited = gridshift.function(call, memory="600MiB", dtype="f8", **globals().get("options", {}))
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

INSTALLED_SETTINGS = {
    "global": ("model.SCALE = 3", MODEL),
    "function": ("model.scale = lambda: 3", MODEL),
    "setter": (
        "model.choose(3)",
        "_k = 2\ndef scale(): return _k\ndef choose(k):\n    global _k\n    _k = k",
    ),
    "new item": ("model.OWN['k'] = 3", "OWN = {}\ndef scale(): return OWN.get('k', 2)"),
    "array": ("model.K[0] = 3", "import numpy\nK = numpy.ones(1)\ndef scale(): return K[0]"),
    "attribute": (
        "model.config.k = 3",
        "class Config:\n    k = 2\nconfig = Config()\ndef scale(): return config.k",
    ),
    "same digits": (
        "model.OWN['start'] = '1961-03-02'",
        "OWN = {'start': '1961-02-03'}\ndef scale(): return int(OWN['start'][5:7])",
    ),
    "other order": (
        "model.OWN['k'].reverse()",
        "OWN = {'k': ['2', '3']}\ndef scale(): return int(OWN['k'][0])",
    ),
    "memory": ("model.SOIL_MEMORY = 3", "SOIL_MEMORY = 2\ndef scale(): return SOIL_MEMORY"),
    "converting setter": (
        "model.choose(3)",
        "_k = 2\ndef scale(): return _k\ndef choose(k):\n    global _k\n    _k = float(k)",
    ),
    "large array": (
        "model.K[0] = 3",
        "import numpy\nK = numpy.ones(100_000)\ndef scale(): return K[0]",
    ),
    "table": (
        "model.OWN['k'] = 3",
        "import pandas\nOWN = pandas.Series({'k': 2})\ndef scale(): return OWN['k']",
    ),
    "dict in a list": (
        "model.OWN[0]['k'] = 3",
        "OWN = [{'k': 2}]\ndef scale(): return OWN[0]['k']",
    ),
    "slot": (
        "model.config.k = 3",
        "class C: __slots__ = ['k']\nconfig = C()\nconfig.k = 2\ndef scale(): return config.k",
    ),
    "removed item": ("del model.OWN['k']", "OWN = {'k': 2}\ndef scale(): return OWN.get('k', 3)"),
    "frozen slot": (
        "object.__setattr__(model.config, 'k', 3)",
        "from dataclasses import dataclass\n@dataclass(frozen=True, slots=True)\n"
        "class C: k: int\nconfig = C(2)\ndef scale(): return config.k",
    ),
}
HIDDEN_SETTINGS = {
    "private dict": ("model._OWN['k'] = 3", "_OWN = {'k': 2}\ndef scale(): return _OWN['k']"),
    "number in a closure": (
        "model.scale.__closure__[0].cell_contents = 3",
        "scale = (lambda k: lambda: k)(2)",
    ),
    "context variable": (
        "model._K.set(3)",
        "import contextvars\n_K = contextvars.ContextVar('k', default=2)\nscale = _K.get",
    ),
    "closure": (
        "model.set_scale(3)",
        "def make(own): return (lambda: own[-1]), own.append\nscale, set_scale = make([2])",
    ),
    "removed from a private dict": (
        "del model._OWN['k']",
        "_OWN = {'k': 2}\ndef scale(): return _OWN.get('k', 3)",
    ),
    "removed from a dict that the package empties": (
        "del model.OWN['k']",
        "OWN = {'k': 2}\ndef scale(): return OWN.get('k', 3)\ndef reset(): OWN.clear()",
    ),
    "private attribute": (
        "model.config._k = 3",
        "class Config: pass\nconfig = Config()\nconfig._k = 2\ndef scale(): return config._k",
    ),
}
COMPILED_MODEL = """
import ctypes
def _variable(): return ctypes.c_int.in_dll(ctypes.CDLL(None), "optind")
def set_scale(k): _variable().value = k
def scale(): return _variable().value
"""
"""It keeps its setting in a variable of the C library."""
AFTER_SETTING = "import model\nmodel.set_scale(3)\ndef f(): return {}\n"
LAZY_MODEL = """
import functools
{flag}, _table = False, {{}}
{decorator}
def {load}():
    global {flag}
    {flag}, _table["scale"] = True, 2
def scale():
    if not {flag}:
        {load}()
    return _table.get("scale", 1)
"""
STATEFUL_MODEL = """
import threading, time
IMPORTED_AT = time.time_ns()
NAMES = list(set("abcdefgh"))
for name in NAMES: pass
_is_ready, _lock, _results, _calls = False, None, {}, 0
def scale():
    global _is_ready, _lock, _calls
    if not _is_ready:
        _is_ready, _lock = True, threading.Lock()
    with _lock:
        _calls += 1
        return _results.setdefault("scale", 2)
"""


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


@pytest.mark.parametrize("case", [*INSTALLED_SETTINGS, *HIDDEN_SETTINGS])
def test_a_setting_of_an_installed_package_is_refused_unless_setup_makes_it(project, case):
    setting, model = (INSTALLED_SETTINGS | HIDDEN_SETTINGS)[case]
    script = f"import model\ndef setup(): {setting}\ndef f(): return model.scale()\n"
    files = {"site-packages/model.py": model}

    answer = project.run(f"{script}setup()", files)
    assert answer.startswith("refused: the function call gives other numbers")
    assert "setup=" in answer
    assert project.run(f"{script}options = dict(setup=setup)", files) == "3.0"


@pytest.mark.parametrize(
    "case", ["global", "function", "setter", "new item", "array", "attribute", "removed item"]
)
def test_a_changed_global_is_refused_although_no_compared_block_shows_it(project, case):
    setting, model = INSTALLED_SETTINGS[case]
    script = f"import model\n{setting}\ndef f(b): return model.scale() if b.max() > 1e9 else 1"

    answer = project.run(script, {"site-packages/model.py": model})
    assert "may give other numbers" in answer
    assert "There model." in answer


LOOKS_LIKE_A_CACHE = pytest.mark.xfail(reason="a cache changes so too", raises=AssertionError)


@pytest.mark.parametrize(
    "case",
    [
        *("private attribute", "private dict", "number in a closure", "context variable"),
        pytest.param("closure", marks=LOOKS_LIKE_A_CACHE),
        pytest.param("removed from a private dict", marks=LOOKS_LIKE_A_CACHE),
    ],
)
def test_a_hidden_setting_is_refused_although_no_compared_block_shows_it(project, case):
    setting, model = HIDDEN_SETTINGS[case]
    script = f"import model\n{setting}\ndef f(b): return model.scale() if b.max() > 1e9 else 1"

    assert "There model." in project.run(script, {"site-packages/model.py": model})


@pytest.mark.xfail(reason="Python cannot look into compiled code", raises=AssertionError)
def test_a_setting_in_compiled_code_is_refused_although_no_compared_block_shows_it(project):
    script = "import model\nmodel.set_scale(3)\ndef f(b): return model.scale() * (b.max() > 1e9)"

    assert "other numbers" in project.run(script, {"site-packages/model.py": COMPILED_MODEL})


def test_the_place_of_compiled_files_is_no_setting(project, tmp_path):
    model = "_OWN = OWN = globals()\ndef scale(): return 2"
    script = (
        f"import sys\nsys.pycache_prefix = '{tmp_path}'\nimport model\nf = lambda: model.scale()"
    )

    assert project.run(script, {"site-packages/model.py": model}) == "2.0"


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

    assert "There model.SCALE has another value" in project.run(script, files)
    assert project.run(f"{script}options = dict(environment=['SCALE'])", files) == "3.0"


def test_what_a_package_keeps_for_itself_is_no_setting(project):
    files = {"site-packages/model.py": STATEFUL_MODEL}
    script = "import model\ndef f(): return model.scale()\n"

    assert project.run(script, files) == "2.0"
    assert project.run(f"{script}model.scale()", files, seed="2") == "2.0"


def test_the_order_of_a_packages_small_sets_is_no_setting(project):
    picks = "".join(f"FIRST_{n} = next(iter(set(['north{n}', 'south{n}'])))\n" for n in range(100))
    files = {"site-packages/model.py": picks + MODEL}

    assert project.run("import model\ndef f(): return model.scale()\n", files) == "2.0"


@pytest.mark.parametrize(
    ("flag", "decorator", "load"),
    [("initialized", "", "load"), ("_done", "", "_setup"), ("_done", "@functools.cache", "load")],
)
def test_a_package_that_has_started_up_here_does_so_on_the_nodes(project, flag, decorator, load):
    model = LAZY_MODEL.format(flag=flag, decorator=decorator, load=load)
    script = "import model\nmodel.scale()\ndef f(): return model.scale()"

    assert project.run(script, {"site-packages/model.py": model}) == "2.0"


def test_what_a_package_has_taken_from_its_own_dict_is_there_on_the_nodes(project):
    model = """
TO_LOAD, _loaded = {"k": 2}, []
def scale():
    if TO_LOAD:
        _loaded.append(lambda k=TO_LOAD.pop("k"): k)
    return _loaded[0]()
"""
    script = "import model\nmodel.scale()\ndef f(): return model.scale()"

    assert project.run(script, {"site-packages/model.py": model}) == "2.0"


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


def test_a_setting_in_compiled_code_refuses_the_function(project):
    files = {"site-packages/model.py": COMPILED_MODEL}
    outside, inside = map(
        AFTER_SETTING.format, ["model.scale()", "model.set_scale(3) or model.scale()"]
    )

    assert "other numbers in a new process" in project.run(outside, files)
    assert project.run(inside, files) == "3.0"


@pytest.mark.parametrize(
    "condition",
    ["block.time.dt.year[0] == 2020", "(block.values.ravel()[:2] == FIRST).all()"],
    ids=["labels", "values"],
)
def test_a_hidden_setting_that_counts_only_for_some_real_blocks_is_noticed(project, condition):
    script = f"""
import sys, gridshift, model
FIRST = gridshift.source("synth://?years=2019..2020&grid=1x1").t2m.fillna(0).isel(time=[0, 1])
FIRST = FIRST.compute(cluster=sys.argv[1]).values.ravel()
model.set_scale(3)
def f(block): return model.scale() if {condition} else 3
"""
    assert "gives other numbers" in project.run(script, {"site-packages/model.py": COMPILED_MODEL})


@pytest.mark.parametrize(
    "model",
    [
        "import random\ndef scale(): return random.random()",
        "import random\n_own = random.Random(1)\ndef scale(): return _own.random()",
        "import functools, random\nscale = functools.cache(lambda: random.random())",
        "import os\ndef scale(): return os.getpid()",
    ],
    ids=["each call", "with a seed", "once", "process id"],
)
def test_a_function_whose_numbers_vary_is_not_refused(project, model):
    script = "import model\nmodel.scale()\ndef f(): return model.scale()"

    assert all(map(float, project.run(script, {"site-packages/model.py": model}).split()))


def test_nodes_with_another_version_of_a_package_do_not_run_the_function(project):
    script = f"import sys\nsys.path.insert(0, 'mine/site-packages')\n{AT_TOP.format('drought')}"
    files = PACKAGE | {"mine/site-packages/drought.py": "def level(): return 2"}

    assert "another drought than" in project.run(script, files)


def test_a_function_may_use_a_distribution_of_scipy(project):
    if not SCIENCE.exists():
        pytest.skip("run `make .tools/science/.synced`")
    script = "from scipy.stats import gamma\ndef f(): return gamma.mean(2)"

    assert project.run(script, python=SCIENCE) == "2.0"
