"""The exceptions of the package. Their messages are the engine's own wherever it has one."""

import re

from gridshift.escape import escape

_PYTHON_WORDS = {
    "--absent-chunks fill": 'absent_chunks="fill" to gridshift.source',
    "--reduce var or std": "a var or a std",
    "--var": "ds[...]",
    "--sel": "sel",
    "--isel": "isel",
    "--chunks": "chunk",
    "--by": "resample",
    "--over": "dim",
    "--reduce": "reduction",
    "--ddof": "ddof",
    "--min-count": "min_count",
    "--codec": "codec",
    "--layout": "layout",
}
_FLAG = re.compile(rf"(?<!\S)(?:{'|'.join(_PYTHON_WORDS)})(?![\w-])")


def in_python_words(message: str) -> str:
    """An error of the engine, with each request flag replaced by its counterpart in Python."""
    return _FLAG.sub(lambda flag: _PYTHON_WORDS[flag[0]], message)


class GridshiftError(Exception):
    """The base of everything that Gridshift raises."""

    def __str__(self) -> str:
        return escape(super().__str__())


class RequestRefused(GridshiftError, ValueError):
    """The request cannot be run as it stands. Nothing was written."""


class JobFailed(GridshiftError):
    """The job ended early. What it committed is kept, and the same request resumes it."""


class JobCancelled(GridshiftError):
    """The job was cancelled. What it committed is kept, and the same request resumes it."""


class IncompleteResult(GridshiftError):
    """Some of a result's chunks are not there."""
