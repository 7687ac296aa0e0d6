"""Fails on retired words, and on a Rust type name that is defined twice (journal 060).

    python tools/check_vocabulary.py [PATH...]

It reads every text file that Git tracks, and reports on those under the given paths.
`retired_words.toml` lists the words, what to write instead, and the exceptions.
"""

import collections
import fnmatch
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
RULES = tomllib.loads(Path(__file__).with_name("retired_words.toml").read_text())

ALLOWED = re.compile("|".join(RULES["allowed"]))
WORDS = {re.compile(rf"\b(?:{old})\b"): new for old, new in RULES["words"].items()}
ANY_WORD = re.compile("|".join(word.pattern for word in WORDS))
WORD_BREAK = re.compile(r"_|(?<=[a-z0-9])(?=[A-Z])")
OLD_PREFIX = re.compile(r"\b(?:MOST|LEAST)_[A-Z_]+")
TYPE_DEFINITION = re.compile(
    r"^(?: *(?:pub(?:\(.+?\))? )?(?:struct|enum|trait|union)|(?:pub(?:\(.+?\))? )?type) ([A-Z]\w*)"
)
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:#\[.*\n)*mod \w+ \{", re.MULTILINE)
TEST_FILE = re.compile(r"/(?:tests|fuzz|schemas)(?:/|\.rs$)")

# A file's path, a line number, and what is wrong there.
Finding = tuple[str, int, str]


def retired_words(path: str, text: str) -> Iterator[Finding]:
    """Looks inside identifiers too. The path itself counts as line 0."""
    for number, line in enumerate([path, *text.splitlines()]):
        line = ALLOWED.sub(" ", line)
        for name in OLD_PREFIX.findall(line):
            yield path, number, f"{name}: use MAX_ or MIN_"
        words = WORD_BREAK.sub(" ", line).lower()
        if ANY_WORD.search(words):
            for old, new in WORDS.items():
                if found := old.search(words):
                    yield path, number, f"{found[0]}: use {new}"


def type_definitions(files: dict[str, str]) -> Iterator[tuple[str, str, int]]:
    """The name, path and line of each type that a crate defines outside its tests."""
    for path, text in files.items():
        if fnmatch.fnmatch(path, "crates/*/src/*.rs") and not TEST_FILE.search(path):
            for number, line in enumerate(TEST_MODULE.split(text)[0].splitlines(), 1):
                if found := TYPE_DEFINITION.match(line):
                    yield found[1], path, number


def bad_type_names(files: dict[str, str]) -> Iterator[Finding]:
    places = collections.defaultdict(list)
    for name, path, number in type_definitions(files):
        places[name].append((path, number))
        if name in RULES["types"]:
            yield path, number, f"type {name} is retired"
    for name, found in places.items():
        if len(found) > 1 and name not in RULES["types_in_each_crate"]:
            for path, number in found:
                others = ", ".join(
                    other for other, line in found if (other, line) != (path, number)
                )
                yield path, number, f"type {name} is also defined in {others}"


def check(files: dict[str, str]) -> list[Finding]:
    """All findings in `files`, which maps each path to its text."""
    words = [finding for path, text in files.items() for finding in retired_words(path, text)]
    return sorted([*words, *bad_type_names(files)])


def tracked_files() -> dict[str, str]:
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
    files = {}
    for path in listing.split("\0"):
        is_exempt = any(fnmatch.fnmatch(path, pattern) for pattern in RULES["exempt"])
        if (ROOT / path).is_file() and not is_exempt:
            content = (ROOT / path).read_bytes()
            if b"\0" not in content:
                files[path] = content.decode(errors="replace")
    return files


def main() -> None:
    under = tuple(sys.argv[1:]) or ""
    findings = [finding for finding in check(tracked_files()) if finding[0].startswith(under)]
    for path, number, problem in findings:
        print(f"{path}:{number}: {problem}")
    sys.exit(f"{len(findings)} problems with names" if findings else None)


if __name__ == "__main__":
    main()
