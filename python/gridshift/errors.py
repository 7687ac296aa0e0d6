"""The exceptions of the package, and the typed failures of the engine that they are made from."""

from __future__ import annotations

import re
from dataclasses import dataclass
from types import TracebackType
from typing import Any, Self

from gridshift.escape import escape
from gridshift.wording import OPTION_WORDS, in_pythons_words

_URL_SECRETS = (
    re.compile(r"(\b[a-zA-Z]\w*://?)[^\s/:]*:[^\s/]*(?=@)"),
    re.compile(r"""(\b(?i:https?):/[^\n?]*\?)[^\s'"]+"""),
    re.compile(r"""(\b(?!synth:)[a-zA-Z]\w*:/[^\s?]*\?)[^\s=/]*=[^\s'"]*"""),
)
"""A URL's password, a web address's query, and a bucket's query, which unlike a glob has an `=`.
`pathlib` may have merged the slashes."""


@dataclass(frozen=True)
class Failure:
    """Why the engine refused a request, or why a job ended early."""

    kind: str
    """Such as "missing_input". The reference lists all kinds."""
    message: str
    """What happened and what to do, in Python's words."""
    objects: tuple[str, ...] = ()
    """The chunks, files or folders that are at fault."""
    name: str | None = None
    """The variable, dimension or keyword that is at fault."""
    option: str | None = None
    """The method or keyword that is at fault, such as "sel"."""
    min_memory_bytes: int | None = None
    """The smallest memory budget of a node with which the request would be accepted."""

    @classmethod
    def from_report(cls, report: dict[str, Any]) -> Self | None:
        """The failure in a command's `--json` output, if it has one."""
        if (failure := report.get("failure")) is None:
            return cls("other", report["error"]) if report.get("error") else None
        parts = (
            part["text"] if "text" in part else OPTION_WORDS[part["option"]]
            for part in failure["message"]
        )
        return cls(
            kind=failure["kind"],
            message=in_pythons_words("".join(parts)),
            objects=tuple(failure["objects"]),
            name=failure["name"],
            option=OPTION_WORDS.get(failure["option"]),
            min_memory_bytes=failure["min_memory_bytes"],
        )


def _without_secrets(message: str) -> str:
    for secret in _URL_SECRETS:
        message = secret.sub(r"\1***", message)
    return message


class GridshiftError(Exception):
    """The base of everything that Gridshift raises."""

    failure: Failure | None = None
    """The engine's account of it. `None` if the package raised it by itself."""
    full_traceback: TracebackType | None = None
    """The frames inside Gridshift too, which `__traceback__` leaves out."""

    def __init__(self, *args: object) -> None:
        super().__init__(*(_without_secrets(arg) if isinstance(arg, str) else arg for arg in args))

    @classmethod
    def of(cls, failure: Failure) -> GridshiftError:
        """An exception of this class, or of its direct subclass for the failure's kind."""
        specific = _CLASS_OF_KIND.get(failure.kind, cls)
        error = (specific if cls in specific.__bases__ else cls)(failure.message)
        error.failure = failure
        return error

    def __reduce__(self) -> tuple[Any, ...]:
        """A traceback cannot be pickled."""
        return type(self), self.args, vars(self) | {"full_traceback": None}

    def __str__(self) -> str:
        return escape(super().__str__())


class RequestRefused(GridshiftError, ValueError):
    """The request cannot be run as it stands. Nothing was written."""


class UnsupportedArgument(RequestRefused, TypeError):
    """A function does not take this argument, though xarray's may."""


class UnknownName(RequestRefused):
    """There is no variable, dimension or keyword called `failure.name`."""


class AccessDenied(RequestRefused):
    """The cluster does not let this user do that."""


class DestinationInUse(RequestRefused):
    """The store holds something else. `mode="w"` replaces only a result of Gridshift."""


class ClusterTooSmall(RequestRefused):
    """The job does not fit the nodes. `failure.min_memory_bytes` may say what it would fit."""


class ClusterBusy(RequestRefused):
    """The cluster has too many jobs. The same request may be accepted later."""


class JobFailed(GridshiftError):
    """The job ended early. What it committed is kept.

    The same request resumes it, unless it has a function without `version=`.
    """


class MissingInput(JobFailed):
    """The input chunk in `failure.objects` is not in the store."""


class CorruptInput(JobFailed):
    """An input chunk in `failure.objects` cannot be decoded, or crashes the nodes that read it."""


class SourceChanged(JobFailed):
    """The source changed while the job ran, or since a part of the result was committed."""


class StoreFailed(JobFailed):
    """A store has failed, is full or does not answer."""


class NodesLost(JobFailed):
    """Nodes kept dying, or could not reach each other."""


class FunctionFailed(JobFailed):
    """The user's function `failure.name` raised an exception, crashed, or exceeded its limits."""


class JobCancelled(GridshiftError):
    """The job was cancelled. What it committed is kept, as after `JobFailed`."""


class ConnectionFailed(GridshiftError):
    """A remote cluster does not answer, or is not shown to be the right one. Its jobs go on."""


class ResultReplaced(GridshiftError):
    """A result was overwritten or removed after it was opened."""


class IncompleteResult(GridshiftError):
    """Some of a result's chunks are not there."""


_CLASS_OF_KIND: dict[str, type[GridshiftError]] = {
    "unknown_name": UnknownName,
    "access_denied": AccessDenied,
    "dest_conflict": DestinationInUse,
    "insufficient_resources": ClusterTooSmall,
    "overloaded": ClusterBusy,
    "missing_input": MissingInput,
    "corrupt_input": CorruptInput,
    "poison_input": CorruptInput,
    "source_changed": SourceChanged,
    "store_failed": StoreFailed,
    "nodes_lost": NodesLost,
    "function_failed": FunctionFailed,
}
