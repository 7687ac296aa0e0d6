"""Runs the `gridshift` binary, and follows its jobs."""

from gridshift.engine.command import REFUSED, Command, Report, binary, call, flags

__all__ = ["REFUSED", "Command", "Report", "binary", "call", "flags"]
