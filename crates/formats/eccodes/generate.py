"""Writes `rules.txt.zst`: the rules by which the installed ecCodes names GRIB parameters.

    .venv/bin/python crates/formats/eccodes/generate.py

Each line is `NUMBERS|FILE|TABLE|CONDITIONS|VALUE`, and lines are sorted by their first field alone.
NUMBERS are those of the parameter, if the rule is about one. TABLE is a centre or a dataset, and is
empty for the WMO's. `src/grib/parameters.rs` applies the rules.
"""

import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import eccodeslib
from numcodecs import Zstd

EXPORT = Path(eccodeslib.__file__).parent / "bin/codes_export_resource"
NUMBERS = {
    1: ["table2Version", "indicatorOfParameter"],
    2: ["discipline", "parameterCategory", "parameterNumber"],
}

Rule = tuple[tuple[tuple[str, str], ...], str]
"""The keys that a message must have, and the value that it then gets."""


def definition(path: str) -> str:
    """One of ecCodes' definition files without its comments, or nothing if there is none."""
    with tempfile.NamedTemporaryFile() as file:
        subprocess.run([EXPORT, "-d", path, file.name], capture_output=True, check=False)
        return re.sub(r"(?m)^\s*#.*|(?<=[;}])\s*#.*", "", Path(file.name).read_text())


def rules(text: str) -> list[Rule]:
    found = re.findall(r"""(?m)^\s*(['"]?)(.*)\1\s*=\s*\{([^}]*)\}""", text)
    return [
        (tuple(re.findall(r"(\w+)\s*=\s*([^;]*?)\s*;", body)), value if quote else value.strip())
        for quote, value, body in found
    ]


def parameters(folder: str, suffix: str) -> list[Rule]:
    """Rules whose values are cfgrib's name unless `cfVarName` has one, units and a long name."""
    ids, units, names = (
        {frozenset(keys): own for keys, own in rules(definition(f"{folder}/{file}{suffix}.def"))}
        for file in ("paramId", "units", "name")
    )

    def value(keys: frozenset[tuple[str, str]], short: str) -> str:
        name = f"p{ids.get(keys)}" if short == "~" or short[:1].isdigit() else short
        return f"{name}|{units.get(keys, '')}|{names.get(keys, '')}"

    short_names = rules(definition(f"{folder}/shortName{suffix}.def"))
    return [(keys, value(frozenset(keys), short)) for keys, short in short_names]


def line(edition: int, file: str, table: str, rule: Rule) -> str:
    keys, value = rule
    numbers = ".".join(str(int(dict(keys)[key])) for key in NUMBERS[edition] if key in dict(keys))
    others = " ".join(f"{key}={number}" for key, number in keys if key not in NUMBERS[edition])
    return f"{numbers}|{file}|{table}|{others}|{value}\n"


def lines() -> Iterator[str]:
    centres = re.findall(r"(?m)^(\d+) ([a-z]\w+) ", definition("common/c-11.table"))
    section = definition("grib2/section.4.def")
    datasets = rules(section.split("concept datasetForLocal(unknown) {")[1].split("\n}")[0])
    yield from (line(2, "centre", "", ((("centre", code),), name)) for code, name in centres)
    yield from (line(2, "dataset", "", rule) for rule in datasets)
    for table in sorted({"", *(name for _, name in centres + datasets)}):
        for edition in NUMBERS:
            folder = f"grib{edition}/localConcepts/{table}" if table else f"grib{edition}"
            files = {
                f"parameter{end}": parameters(folder, end) for end in ("", ".lte33", ".legacy")
            }
            others = ["cfVarName", "cfName", "cfName.legacy"]
            others += ["MTG2SwitchConcept", "MTG2SwitchViaTablesVersionConcept"]
            files |= {file: rules(definition(f"{folder}/{file}.def")) for file in others}
            yield from (line(edition, file, table, rule) for file in files for rule in files[file])


if __name__ == "__main__":
    text = "".join(sorted(lines(), key=lambda line: line.partition("|")[0]))
    Path(__file__).with_name("rules.txt.zst").write_bytes(Zstd(19).encode(text.encode()))
