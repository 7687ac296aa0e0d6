"""The exceptions of the package. Their messages are the engine's own wherever it has one."""

from gridshift.escape import escape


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
