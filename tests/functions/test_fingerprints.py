"""A function's fingerprint is the same in each process, and changes with whatever it uses."""

import json
import os
import subprocess
import sys

import pytest

# Each defines `f`, whose result depends on the K in it.
CASES = {
    "cached property": "class C:\n @cached_property\n def k(_): return K\nf = lambda: C().k",
    "named tuple": "class C(NamedTuple):\n def k(_): return K\nc = C()\nf = lambda: c.k()",
    "function's attribute": "def f(): return f.k\nf.k = K",
    "arguments": "args = argparse.Namespace(k=K)\nf = lambda: args.k",
    "polynomial": "p = np.poly1d([K, 0])\nf = lambda: p(1)",
    "date": "day = cftime.DatetimeNoLeap(2000, 1, K)\nf = lambda: day.day",
    "pattern": "p = re.compile('aK')\nf = lambda: p.match('a1')",
    "distribution": "d = stats.norm(K)\nf = lambda: d.mean()",
    "docstring": "a = argparse.Namespace(__doc__=str({*'abcdefgh'}), k=K)\nf = lambda: a.k",
    "enumeration": "class E(enum.IntEnum):\n A = K\ne = E.A\nf = lambda: e",
    "fields": "a = np.empty(9, np.dtype('i1,f8', True))\na['f0'] = a['f1'] = K\nf = lambda: a",
    "lazy array": "x = xr.DataArray(dask.array.zeros(K << 50, chunks=1 << 50))\nf = lambda: x.size",
    "logger": "log = logging.getLogger('own')\nf = lambda: log.info('') or K",
}
SCRIPT = """
import json, sys
from gridshift.udf.identity import fingerprint
IMPORTS = '''
import argparse, cftime, dask.array, enum, logging, re, numpy as np, xarray as xr
from functools import cached_property
from scipy import stats
from typing import NamedTuple
'''
def of(source):
    exec(IMPORTS + source, names := {"__name__": "__main__"})
    try:
        return fingerprint(names["f"])
    except MemoryError:
        return None
cases = json.load(sys.stdin).items()
print(json.dumps({name: [of(text.replace("K", k)) for k in "12"] for name, text in cases}))
"""


@pytest.fixture(scope="module")
def two_processes():
    def run(seed):
        env, cases = os.environ | {"PYTHONHASHSEED": seed}, json.dumps(CASES).encode()
        return json.loads(
            subprocess.check_output([sys.executable, "-c", SCRIPT], input=cases, env=env)
        )

    return run("1"), run("2")


@pytest.mark.parametrize("case", CASES)
def test_a_fingerprint_changes_only_with_the_function(two_processes, case):
    first, second = (process[case] for process in two_processes)
    assert first == second
    assert first[0] != first[1]
