"""A user's function with its options, and the `code` that stands for it in a plan."""

from __future__ import annotations

import contextlib
import functools
import math
import os
import re
import subprocess
import sys
import warnings
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from types import EllipsisType
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from gridshift import engine
from gridshift.api.logical_plan import Deferred
from gridshift.engine.clusters import or_default
from gridshift.errors import GridshiftError, RequestRefused
from gridshift.udf import (
    adapters,
    edits,
    generators,
    identity,
    packages,
    pickling,
    stand_ins,
    trial,
)
from gridshift.udf.preparation import INHERITED_VARIABLES, UnsentVariableError
from gridshift.udf.stand_ins import Adapter, Outcome, Sample

_SPARE_BYTES = 64 << 20
"""What is added to a trial's memory, for the allocator and for libraries that load later."""
_BYTES_PER_ELEMENT = 48
"""The memory for each element of a block: six temporary arrays of float64."""
_SHOWN_LINES = 20
_SHOWN_GLOBALS = 5
_SETTING_TOLERANCE = 1e-6
"""By how much a result may differ between two processes, since threads add in another order."""
_SETUP_ADVICE = "Make your settings in gridshift.function(func, setup=FUNCTION)."
_LAZY_ADVICE = (
    "it computes a lazy array that is not among its arguments\n"
    "  Pass that as an argument, by itself or in a list or a dict, or compute it first."
)


class Trial(NamedTuple):
    """What calling an `adapter` on a `sample` has shown."""

    adapter: Adapter
    sample: Sample
    outcome: Outcome | None
    """None if the function has raised an exception for all values."""
    error: str = ""
    memory_bytes: int = 0
    """The peak of the process's private memory."""
    files: Collection[str] = ()
    """The files and listings that it has read, apart from installed ones, if it has a version."""
    draws: bool = False
    """Whether it has changed the state of a random generator that came with it."""
    suspects: Collection[trial.Place] | None = None
    """The places in packages that then held other values than in this process."""


@dataclass(frozen=True)
class Function:
    """A function with the options that `gridshift.function` has given it. Calling it calls that."""

    func: Callable[..., Any]
    version: str | None = None
    setup: Callable[[], object] | EllipsisType | None = ...
    """None says that there are no settings to make, and `...` that the user has said nothing."""
    environment: Mapping[str, str | None] | None = field(default=None, repr=False)
    files: Collection[str] = ()
    reads_elsewhere: bool = False
    memory_bytes: int | None = None
    timeout_s: float = 3600
    dtype: DTypeLike | None = None
    per_cell: bool = False
    block_elements: int | None = None
    """The most elements of all arguments in one call. None leaves that to the engine."""
    _held: list[tuple[Any, bool]] = field(
        default_factory=list, init=False, repr=False, compare=False
    )
    """The generators sent, and whether a trial drew. Each call has a `Function` of its own."""

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return self.func(*args, **kwargs)

    @property
    def name(self) -> str:
        named = getattr(self.func, "func", self.func)  # A partial has no name.
        return str(getattr(named, "__name__", type(named).__name__))

    def try_on(
        self,
        adapter: Adapter,
        sample: Sample,
        task: Callable[..., Outcome] = stand_ins.once,
        may_reuse: bool = False,
    ) -> Trial:
        """Has `task` call `adapter`, which holds this function, on `sample` in a fresh process.

        If it `may_reuse` the last equal trial, that must decide nothing but the memory.
        """
        pickled = self._pickled(functools.partial(task, adapter, sample), None)
        self._start_imports(pickled.imports)
        compared = edits.compared(pickled)
        run = _reported if may_reuse and not pickled.undeclared_packages else _reported.__wrapped__
        try:
            report = run(pickled.text, (*compared[0],), (*compared[1].items(),), self.timeout_s)
        except subprocess.TimeoutExpired:
            problem = f"took more than {self.timeout_s} s"
        except subprocess.CalledProcessError as error:
            lines = [line for line in error.stderr.splitlines() if not line.startswith("Extension")]
            problem = "\n  ".join([f"ended with status {error.returncode}", *lines[-_SHOWN_LINES:]])
        else:
            (outcome, *fields, there), here = report, trial.texts_at(*compared)
            suspects = [place for place, text in here.items() if there.get(place, text) != text]
            tried = Trial(adapter, sample, outcome and Outcome(*outcome), *fields)
            tried = tried._replace(suspects=suspects)
            kind, _, reason = tried.error.partition("\n")[0].partition(": ")
            if kind == UnsentVariableError.__name__:
                if pickled.holds_lazy_array:  # Starting an engine reads the environment.
                    reason = _LAZY_ADVICE
                raise RequestRefused(f"the function {self.name} cannot run on the nodes: {reason}")
            return tried
        raise RequestRefused(f"a trial of the function {self.name} on stand-in values {problem}")

    def _start_imports(self, modules: Sequence[str]) -> None:
        """Has the engine of `compute` import `modules` while a trial does so (journal 4640)."""
        if modules and not self.environment and or_default(None) is None:
            options = engine.flags({"python": sys.executable, "memory": trial.MAX_MEMORY_BYTES})
            with contextlib.suppress(GridshiftError):  # Then `compute` imports them.
                engine.call("start-imports", *options, *modules)

    def code(
        self, adapter: Adapter, labels: Mapping[str, np.ndarray], tried: Trial | Sample
    ) -> dict[str, Any]:
        """The plan's `code` for `adapter`. Exceptions name the `labels` of their block.

        If it has not been `tried`, this is the sample on which it is tried if there is a need.
        """
        located = functools.partial(adapters.located, adapter=adapter, labels=labels)
        if isinstance(tried, Sample):
            is_needed = self.memory_bytes is None or self._pickled(located, ()).undeclared_packages
            tried = (
                self.try_on(adapter, tried, may_reuse=self.version is None)
                if is_needed
                else Trial(adapter, tried, None)
            )
        memory_bytes, bytes_per_element = self.memory_bytes, 0
        if memory_bytes is None:
            memory_bytes = tried.memory_bytes * 5 // 4 + _SPARE_BYTES
            bytes_per_element = _BYTES_PER_ELEMENT
        files = {*self.files, *tried.files}
        pickled = self._pickled(located, files)
        fingerprint = "" if self.version is None else self._identity(adapter, pickled, files)
        self._check_packages_are_unedited(pickled, tried)
        if named := [name for name, is_named in pickled.undeclared_packages.items() if is_named]:
            self._check_is_the_same_here(named, tried)
        self._held.extend((own, tried.draws) for own in pickled.generators)
        # An import that a node has made before sees no variable of `environment`. Only a trial
        # shows whether it looks for one that is not sent.
        may_share_imports = tried.memory_bytes and not self.environment
        return {
            "name": self.name,
            "version": self.version,
            "fingerprint": fingerprint,
            "pickle": pickled.text,
            "imports": pickled.imports if may_share_imports else [],
            "python": sys.executable,
            "memory_bytes": memory_bytes,
            "bytes_per_element": bytes_per_element,
            "block_elements": self.block_elements,
            "timeout_s": math.ceil(min(self.timeout_s, 2**31)),
        }

    def end_call(self) -> None:
        """Lets the next call draw other numbers. Until then, each `code` draws the same."""
        for own, draws in {id(own): (own, draws) for own, draws in self._held}.values():
            (generators.advance if draws else generators.note_call)(own)
        self._held.clear()

    def _identity(
        self, adapter: Any, pickled: pickling.Pickled, files: Collection[str]
    ) -> Deferred:
        """The fingerprint. The files count as they are when the request is sent."""
        versions = [(name, packages.version(name)) for name in sorted(pickled.required_packages)]
        code = identity.fingerprint((adapter, self._setup, self.environment, versions))
        return Deferred(functools.partial(identity.with_files, code, files))

    @property
    def _setup(self) -> Callable[[], object] | None:
        return self.setup if callable(self.setup) else None

    def _pickled(self, adapter: Any, files: Collection[str] | None) -> pickling.Pickled:
        # Without a version no result is kept, so it does not matter which files it reads.
        notes_files = self.version is not None
        allowed = None
        if files is not None:
            allowed = {"listed": frozenset(files), "reads_elsewhere": self.reads_elsewhere}
        return pickling.dumps(
            adapter, self.name, self.setup, self.environment, notes_files, allowed
        )

    def _check_packages_are_unedited(self, pickled: pickling.Pickled, tried: Trial) -> None:
        if names := edits.edited_places(pickled, tried.suspects):
            raise RequestRefused(
                f"the function {self.name} may give other numbers in a new process than in this "
                f"one, and so on the nodes\n  There {', '.join(names[:_SHOWN_GLOBALS])} has another"
                f" value.\n  {_SETUP_ADVICE} If you have edited a package by mistake, start Python"
                " again."
            )

    def _check_is_the_same_here(self, packages: Collection[str], tried: Trial) -> None:
        """Repeats the trial in this process, since `packages` may keep a setting anywhere."""
        if (outcome := tried.outcome) is None:
            problem = "fails on stand-in values, so it is unknown whether it needs any"
        else:
            problem, block = "gives other numbers there", tried.sample.block
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                if tried.draws:
                    return
                here = tried.adapter(*block(outcome.kind))
                if stand_ins.are_close(here, outcome.results, _SETTING_TOLERANCE):
                    return
                if not stand_ins.are_close(here, tried.adapter(*block(outcome.kind)), 0):
                    return  # It is random.
        raise RequestRefused(
            f"the function {self.name} uses {' and '.join(packages)}, which the nodes import anew "
            f"without the settings that you have made here, and it {problem}\n  {_SETUP_ADVICE} "
            "If there are none, pass setup=None."
        )


@functools.lru_cache(maxsize=8)
def _reported(
    pickled: str,
    places: tuple[trial.Place, ...],
    packages: tuple[tuple[str, bool], ...],
    timeout_s: float,
) -> Any:
    """What a trial's process reports. `groupby(...).map` makes the same call for every group."""
    arguments = pickled, places, dict(packages)
    return trial.in_new_process("try_on", arguments, timeout_s, INHERITED_VARIABLES)


def function(
    func: Callable[..., Any],
    *,
    version: str | int | None = None,
    setup: Callable[[], object] | EllipsisType | None = ...,
    environment: Collection[str] | Mapping[str, str | None] | None = None,
    files: str | os.PathLike[str] | Collection[str | os.PathLike[str]] | None = None,
    reads_elsewhere: bool | None = None,
    memory: int | str | None = None,
    timeout: float | None = None,
    dtype: DTypeLike | None = None,
    per_cell: bool | None = None,
) -> Function:
    """`func` with options of its own, for `apply`, `reduce`, `apply_ufunc` and `map_blocks`.

    Parameters
    ----------
    version
        Your name for the state of all that it depends on. Change it whenever that changes. A job
        resumes, or takes a finished result for current, only with the same version, code,
        arguments, packages and files, and never without a version.
    setup
        Called without arguments in each process that will run `func`, to make settings there.
        None says that less common packages need none, which is then not checked.
    environment
        The names of the environment variables to send, or a dict of their values, in which None
        leaves one unset. They are stored with the job, so send no secret.
    files
        The files and folders that it may read, beside those that its trial reads. With a `version`,
        reading any other fails the job.
    reads_elsewhere
        True says that you change the `version` with whatever it reads through the network or
        another process. Otherwise a function with a version may use neither.
    memory
        What one process that runs it may allocate, with Python and its imports: bytes, or text such
        as "2GiB". By default it is estimated from a trial on a small sample.
    timeout
        The seconds that it may take for one tile. An hour by default.
    dtype
        The type of its results. By default, the type that it returns in the trial.
    per_cell
        True says that it treats each cell by itself, so `reduce` may give it any part of the other
        dimensions. Otherwise it gets whole arrays, which only small ones can be.
    """
    for given in (func, func if setup is None or setup is ... else setup):
        if not callable(given):
            raise RequestRefused(f"a {type(given).__name__} is not a function")
    if timeout is not None and not timeout > 0:
        raise RequestRefused(f"timeout must be a positive number of seconds, not {timeout!r}")
    if version is not None and (version == "" or not isinstance(version, str | int)):
        raise RequestRefused(f'version must be text such as "2", or an integer, not {version!r}')
    for name, flag in {"per_cell": per_cell, "reads_elsewhere": reads_elsewhere}.items():
        if flag not in (True, False, None):
            raise RequestRefused(f"{name} must be True or False, not {flag!r}")
    options = {
        "version": None if version is None else str(version),
        "environment": None if environment is None else _variables(environment),
        "files": None if files is None else _paths(files),
        "reads_elsewhere": reads_elsewhere,
        "memory_bytes": memory and _bytes(memory),
        "timeout_s": timeout,
        "dtype": dtype,
        "per_cell": per_cell,
    }
    changes: dict[str, Any] = {name: it for name, it in options.items() if it is not None}
    changes |= {} if setup is ... else {"setup": setup}
    return replace(func if isinstance(func, Function) else Function(func), **changes)


def _paths(files: str | os.PathLike[str] | Collection[str | os.PathLike[str]]) -> list[str]:
    given = [files] if isinstance(files, str | os.PathLike) else files
    paths = [os.path.abspath(os.path.expanduser(path)) for path in given]
    if absent := [path for path in paths if not os.path.exists(path)]:
        raise RequestRefused(
            f"files lists {absent[0]}, which this machine lacks, so its changes cannot be seen\n"
            "  List files and folders that are here too. Without a version, none are needed."
        )
    return paths


def _variables(environment: Collection[str] | Mapping[str, str | None]) -> dict[str, str | None]:
    if isinstance(environment, Mapping):
        return {name: None if it is None else str(it) for name, it in sorted(environment.items())}
    names = [environment] if isinstance(environment, str) else sorted(environment)
    return {name: os.environ.get(name) for name in names}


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
