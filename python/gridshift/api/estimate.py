"""What a request will cost."""

from __future__ import annotations

from dataclasses import dataclass, fields
from typing import Self

from gridshift.engine import Report
from gridshift.engine.units import size


@dataclass(frozen=True, repr=False)
class Plan:
    """The engine's estimate. It shows as a table, in a terminal and in a notebook."""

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

    @classmethod
    def from_report(cls, report: Report) -> Self:
        """From the output of `gridshift plan --json`."""
        return cls(**{field.name: report[field.name] for field in fields(cls)})

    def __repr__(self) -> str:
        return "\n".join(f"{name:<20}{value:>20}" for name, value in self._rows().items())

    def _repr_html_(self) -> str:
        rows = "".join(
            f'<tr><th style="text-align:left">{name}</th><td>{value}</td></tr>'
            for name, value in self._rows().items()
        )
        return f"<table>{rows}</table>"

    def _rows(self) -> dict[str, str]:
        return {
            "sub-shuffles": f"{self.sub_shuffles:,}",
            "input chunks": f"{self.input_chunks:,}",
            "elements": f"{self.elements:,}",
            "tiles a sub-shuffle": f"{self.tiles:,}",
            "passes": f"{self.passes:,}",
            "read": size(self.bytes_read),
            "send, roughly": size(self.bytes_sent),
            "spill, roughly": size(self.bytes_spilled),
            "write": size(self.bytes_written),
            "result files": f"{self.result_files:,}",
            "nodes assumed": f"{self.nodes:,}",
            "least node memory": size(self.least_memory_bytes),
        }
