"""Writes the lists of entries in README.md and bugs/README.md, from each entry's first lines."""

import re
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).parent
MARKER = "<!-- journal/index.py writes all that follows. -->\n"
SUBSYSTEMS = (
    "Plans and the planner",
    "Selections, labels and coordinates",
    "Reductions, expressions and climate indices",
    "The Python client and the command line",
    "Users' functions",
    "Zarr, codecs and CF conventions",
    "NetCDF, GRIB, Kerchunk and Icechunk sources",
    "xarray objects as sources",
    "The shuffle, and its speed",
    "Memory and disk budgets",
    "Scheduling and sharing a cluster",
    "Caches and reuse",
    "Sources that change, resuming and upgrades",
    "Committing and verifying Zarr results",
    "Updates and edits",
    "Deleting and overwriting",
    "NetCDF results",
    "Lost nodes, stragglers and coordinators",
    "Slow, silent and unreachable stores",
    "Security, permissions and credentials",
    "Running and watching a cluster",
    "Code structure, packaging and documents",
    "Tests, simulation and outside checks",
)


@dataclass(frozen=True)
class Entry:
    number: int
    subsystem: str
    is_measurement: bool
    line: str


def read_entry(path: Path) -> Entry:
    title, *paragraphs = path.read_text().split("\n\n")[:4]
    fields = dict(re.findall(r"^(Subsystem|Kind|Status): (.*)$", "\n".join(paragraphs), re.M))
    if fields.get("Subsystem") not in SUBSYSTEMS:
        raise ValueError(f"{path.name} needs a line 'Subsystem: ' with one of {SUBSYSTEMS}")
    number, title = path.name.partition("-")[0], re.sub(r"^# (\d+[:.]? )?", "", title)
    status = f" (**{fields['Status']}**)" if "Status" in fields else ""
    line = f"- [{number}]({path.name}) {title}{status}\n"
    return Entry(int(number), fields["Subsystem"], fields.get("Kind") == "measurement", line)


def page(folder: Path) -> str:
    """What the README.md of `folder` should hold."""
    entries = sorted(map(read_entry, sorted(folder.glob("[0-9]*.md"))), key=lambda e: e.number)
    text = (folder / "README.md").read_text().partition(MARKER)[0] + MARKER
    for subsystem in SUBSYSTEMS:
        own = [entry for entry in entries if entry.subsystem == subsystem]
        others = "".join(entry.line for entry in own if not entry.is_measurement)
        measurements = "".join(entry.line for entry in own if entry.is_measurement)
        text += f"\n## {subsystem}\n" if own else ""
        text += f"\n{others}" if others else ""
        text += f"\n**Measurements and checks**\n\n{measurements}" if measurements else ""
    return text


if __name__ == "__main__":
    for folder in (JOURNAL, JOURNAL / "bugs"):
        (folder / "README.md").write_text(page(folder))
