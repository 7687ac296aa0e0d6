"""A user's function with its limits, and the `code` that stands for it in a plan."""

from __future__ import annotations

import contextlib
import math
import re
import subprocess
import sys
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from gridshift.errors import RequestRefused
from gridshift.udf import comparison, named_files, pickling, trial
from gridshift.udf.method import Method

_SPARE_BYTES = 64 << 20
"""What is added to a trial's memory, for the allocator and for libraries that load later."""
_BYTES_PER_ELEMENT = 48
"""The memory for each element of a block: six temporary arrays of float64."""
_SHOWN_LINES = 20


class Code(dict[str, Any]):
    """A plan's `code`, whose fingerprint still lacks the files that the function names."""

    texts: Collection[str] = ()

    def with_files(self, written: Collection[str]) -> dict[str, Any]:
        """The code of a job that starts now, and writes to the places `written` (journal 793)."""
        files = named_files.digest(self.texts, written)
        return self | {"fingerprint": self["fingerprint"] + (files and f"-files{files}")}


@dataclass(frozen=True)
class Function:
    """A function with the limits that `gridshift.function` has given it. Calling it calls that."""

    func: Callable[..., Any]
    memory_bytes: int | None = None
    timeout_s: float = 3600
    dtype: DTypeLike | None = None

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self.func(*args, **kwargs)

    @property
    def name(self) -> str:
        named = getattr(self.func, "func", self.func)  # A partial has no name.
        return str(getattr(named, "__name__", type(named).__name__))

    def try_on_sample(self, adapter: Any, sample: trial.Sample) -> trial.Trial:
        """Calls `adapter`, which holds this function, on random arguments."""
        pickled = pickling.dumps(adapter, self.name).text
        try:
            return trial.run(pickled, sample, self.timeout_s)
        except subprocess.TimeoutExpired:
            problem = f"took more than {self.timeout_s} s"
        except subprocess.CalledProcessError as error:
            lines = [line for line in error.stderr.splitlines() if not line.startswith("Extension")]
            problem = "\n  ".join([f"ended with status {error.returncode}", *lines[-_SHOWN_LINES:]])
        raise RequestRefused(
            f"a trial of the function {self.name} on a random sample {problem}\n"
            "  There is no trial if you give gridshift.function(func, memory=SIZE, dtype=TYPE)."
        )

    def code(
        self, adapter: Any, given: Any, sample: trial.Sample, tried: trial.Trial | None
    ) -> Code:
        """The plan's `code` for `adapter`. It must have been `tried`, or have its memory given.

        `given` is what the user passes to the function, apart from lazy arrays.
        """
        memory_bytes, bytes_per_element = self.memory_bytes, 0
        if memory_bytes is None:
            assert tried is not None
            memory_bytes = tried.memory_bytes * 5 // 4 + _SPARE_BYTES
            bytes_per_element = _BYTES_PER_ELEMENT
        pickled = self._with_hidden_settings(adapter, sample)
        method = Method((given, self.func, pickled.settings))
        code = Code(
            name=self.name,
            fingerprint="-".join([method.hex + pickled.fingerprint, *map(str, method.numbers)]),
            pickle=pickled.text,
            python=sys.executable,
            memory_bytes=memory_bytes,
            bytes_per_element=bytes_per_element,
            timeout_s=math.ceil(min(self.timeout_s, 2**31)),
        )
        code.texts = pickled.texts
        return code

    def _with_hidden_settings(self, adapter: Any, sample: trial.Sample) -> pickling.Pickled:
        """The pickle of `adapter`, with what it needs to give on the nodes what it gives here."""
        pickled = pickling.dumps(adapter, self.name)
        packages = comparison.may_hide_settings(pickled.packages)
        if not packages or not comparison.differs(pickled.text, sample):
            return pickled
        with contextlib.suppress(RequestRefused):
            pickled = pickling.dumps(adapter, self.name, sends_all_state=True)
            if comparison.agrees(pickled.text, sample):
                return pickled
        raise RequestRefused(
            f"the function {self.name} gives other numbers in a new process than in this one, and "
            f"so would on the nodes\n  If you have made a setting in {' or '.join(packages)}, make "
            "it inside the function. If you have edited a package, start Python again."
        )


def function(
    func: Callable[..., Any],
    *,
    memory: int | str | None = None,
    timeout: float | None = None,
    dtype: DTypeLike | None = None,
) -> Function:
    """`func` with limits of its own, for `reduce`, `apply_ufunc` and `map_blocks`.

    The same request with other limits resumes a job that has failed.

    Parameters
    ----------
    memory
        What one process that runs it may allocate, with Python and its imports: bytes, or text such
        as "2GiB". By default it is estimated from a trial on a small sample.
    timeout
        The seconds that it may take for one tile. An hour by default.
    dtype
        The type of its results. By default, the type that it returns in the trial.
    """
    if not callable(func):
        raise RequestRefused(f"a {type(func).__name__} is not a function")
    if timeout is not None and not timeout > 0:
        raise RequestRefused(f"timeout must be a positive number of seconds, not {timeout!r}")
    limits = {"memory_bytes": memory and _bytes(memory), "timeout_s": timeout, "dtype": dtype}
    given: dict[str, Any] = {name: limit for name, limit in limits.items() if limit is not None}
    return replace(func if isinstance(func, Function) else Function(func), **given)


def stored_type(dtype: DTypeLike, name: str) -> str:
    """The plan's name for `dtype`, which the function `name` returns."""
    dtype = np.dtype(dtype)
    if dtype.kind not in "biuf" or dtype.itemsize > 8:
        raise RequestRefused(
            f"the function {name} returns {dtype}\n  It must return real numbers or booleans."
        )
    return dtype.name


def _bytes(size: int | str) -> int:
    if not (match := re.fullmatch(r"(\d+\.?\d*) ?(?:([KMGT])(i?))?B?", str(size), re.IGNORECASE)):
        raise RequestRefused(f'memory must be bytes, or text such as "2GiB", not {size!r}')
    power = " KMGT".index((match[2] or " ").upper())
    return int(float(match[1]) * (1024 if match[3] else 1000) ** power)
