"""Reaches an engine, on this machine or on a remote cluster, and follows its jobs.

`ask` and the `Engine` that `of` gives work with both. `call` and `Command` run this machine's
binary, for what only that can do.
"""

from gridshift.engine.choice import ask, of, on
from gridshift.engine.command import REFUSED, Command, Report, binary, flags
from gridshift.engine.interface import Engine, JobRequest
from gridshift.engine.resident import call

__all__ = [
    "REFUSED",
    "Command",
    "Engine",
    "JobRequest",
    "Report",
    "ask",
    "binary",
    "call",
    "flags",
    "of",
    "on",
]
