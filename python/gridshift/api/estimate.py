"""How a request will be run, and what that will cost."""

from __future__ import annotations

import html
import json
import os
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, Self

from gridshift.engine import Report
from gridshift.engine.units import size
from gridshift.errors import RequestRefused
from gridshift.escape import escape


@dataclass(frozen=True, repr=False)
class Plan:
    """The engine's stages and estimates. It shows as a tree and a table, also in a notebook."""

    sub_shuffles: int
    input_chunks: int
    elements: int
    tiles: int
    passes: int
    result_files: int
    bytes_read: int
    bytes_sent: int
    bytes_spilled: int
    bytes_written: int
    nodes: int
    least_memory_bytes: int
    stages: list[dict[str, Any]]
    """For each stage its `sub_shuffles`, `scans`, `map`, `branches`, `tile_ops` and `writes`."""
    explain: str
    """The stages as text, as `gridshift plan` prints them."""
    logical_plan: dict[str, Any]
    """The request, as the engine is given it."""
    wait_s: float | None = None
    """On a cluster that has finished a job: the predicted seconds from submission to result."""
    queue_s: float | None = None
    """The part of `wait_s` in which the cluster works for other jobs."""
    jobs_ahead: int | None = None
    series_copy: dict[str, Any] | None = None
    """If a copy in series would be far cheaper: its `chunks`, and the `bytes_read` from it."""

    @classmethod
    def from_report(cls, report: Report) -> Self:
        """Builds a plan from the output of `gridshift plan --json`."""
        return cls(
            **{field.name: report[field.name] for field in fields(cls) if field.name in report}
        )

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the logical plan to a file, which `gridshift run --plan` runs.

        Only an earlier plan is replaced, so that a mistaken name costs no data.
        """
        if os.path.isfile(path) and os.path.getsize(path) and not _holds_a_plan(path):
            raise RequestRefused(f"cannot write {path}: it holds something other than a plan")
        Path(path).write_text(json.dumps(self.logical_plan, indent=2) + "\n", encoding="utf-8")

    def __repr__(self) -> str:
        rows = (f"{name:<20}{value:>20}" for name, value in self._rows().items())
        return "\n".join([escape(self.explain), *rows])

    def _repr_html_(self) -> str:
        rows = "".join(
            f'<tr><th style="text-align:left">{name}</th><td>{html.escape(value)}</td></tr>'
            for name, value in self._rows().items()
        )
        return f"<pre>{html.escape(escape(self.explain))}</pre><table>{rows}</table>"

    def _rows(self) -> dict[str, str]:
        wait = {} if self.wait_s is None else {"wait, roughly": f"{self.wait_s:,.1f} s"}
        copy = {}
        if self.series_copy:
            chunks, read = self.series_copy["chunks"], size(self.series_copy["bytes_read"])
            copy["or read"] = f"about {read} from a copy in chunks of {escape(chunks)}"
        return {
            "sub-shuffles": f"{self.sub_shuffles:,}",
            "input chunks": f"{self.input_chunks:,}",
            "elements": f"{self.elements:,}",
            "tiles/sub-shuffle": f"{self.tiles:,}",
            "passes": f"{self.passes:,}",
            "read": size(self.bytes_read),
            **copy,
            "send, roughly": size(self.bytes_sent),
            "spill, roughly": size(self.bytes_spilled),
            "write": size(self.bytes_written),
            "result files": f"{self.result_files:,}",
            "nodes assumed": f"{self.nodes:,}",
            "minimum node memory": size(self.least_memory_bytes),
            **wait,
        }


def _holds_a_plan(path: str | os.PathLike[str]) -> bool:
    with open(path, "rb") as file:
        try:
            return file.read(1) == b"{" and "operators" in json.loads(b"{" + file.read())
        except ValueError:
            return False
