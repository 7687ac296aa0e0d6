"""Runs the `gridshift` binary, and follows its jobs."""

from gridshift.engine.command import REFUSED, Command, Report, binary, flags
from gridshift.engine.resident import call

__all__ = ["REFUSED", "Command", "Report", "binary", "call", "flags"]
