"""A progress bar, drawn in a terminal or in a notebook."""

from __future__ import annotations

import html
import shutil
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from gridshift.engine.status import JobStatus
from gridshift.engine.units import duration, size
from gridshift.escape import escape

_BAR_WIDTH = 20


@contextmanager
def progress_bar(wanted: bool | None) -> Iterator[Callable[[JobStatus], None]]:
    """Yields a function that redraws the bar. None draws only in a terminal or a notebook."""
    if wanted is not False and _in_notebook():
        yield _NotebookBar().draw
    elif wanted or (wanted is None and sys.stderr.isatty()):
        try:
            yield _draw_in_terminal
        finally:
            print(file=sys.stderr)
    else:
        yield lambda _status: None


def caption(status: JobStatus) -> str:
    """How far a job is, in one line."""
    if status.state == "queued":
        place = f", in place {status.queue_place}" if status.queue_place else ""
        cause = f", waiting for {status.waiting_for}" if status.waiting_for else ""
        return f"queued{place}{cause}"
    committed = f"{status.sub_shuffles_committed}/{status.sub_shuffles} committed"
    parts = [committed] if status.sub_shuffles else []  # A result in memory has no commits.
    if status.state != "running":
        ending = "done" if status.state == "committed" else status.state
        parts.append(f"{ending} after {duration(status.wall_s)}")
    elif status.waiting_for:
        parts.append(f"waiting for {escape(status.waiting_for)}")
    elif status.bytes_read and status.wall_s:
        # On a resume, bytes_done includes an earlier run's work, so it would inflate the rate.
        rate = min(status.bytes_read, status.bytes_done or status.bytes_read) / status.wall_s
        left_s = max(status.bytes_planned - status.bytes_done, 0) / rate
        parts += [f"{size(rate)}/s", f"{duration(left_s)} left"]
    return f"{status.fraction_done:4.0%}  {', '.join(parts)}"


def _draw_in_terminal(status: JobStatus) -> None:
    bar = ("#" * int(status.fraction_done * _BAR_WIDTH)).ljust(_BAR_WIDTH, "-")
    width = shutil.get_terminal_size().columns - 1
    line = f"[{bar}] {caption(status)}"
    print(f"\r{line:<{width}.{width}}", end="", file=sys.stderr, flush=True)


def _in_notebook() -> bool:
    ipython = sys.modules.get("IPython")
    return ipython is not None and hasattr(ipython.get_ipython(), "kernel")


class _NotebookBar:
    """Plain HTML that is replaced in place, so it needs no widget extension."""

    def __init__(self) -> None:
        self._output: Any = None

    def draw(self, status: JobStatus) -> None:
        text = caption(status)
        bar = f'<progress value="{status.fraction_done:.3f}"></progress> {html.escape(text)}'
        bundle = {"text/html": bar, "text/plain": text}
        if self._output is None:
            display = sys.modules["IPython"].display.display
            self._output = display(bundle, raw=True, display_id=True)
        else:
            self._output.update(bundle, raw=True)
