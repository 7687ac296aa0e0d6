"""Chooses the lints and tests that concern a change, and has `make` run them (journal 3941)."""

import argparse
import os
import re
import subprocess
import tomllib
from fnmatch import fnmatch
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CONCERNS = tomllib.loads((ROOT / ".ci/concerns.toml").read_text())
RUST_SETTINGS = ("Cargo.toml", "Cargo.lock", "clippy.toml", "rustfmt.toml", "deny.toml")


def git(*words: str) -> list[str]:
    return subprocess.check_output(["git", *words], cwd=ROOT, text=True).splitlines()


def changed_files(base: str | None) -> list[str]:
    """All that differs from `base`. Without one: the uncommitted work, or else the last commit."""
    untracked = git("ls-files", "--others", "--exclude-standard")
    (since,) = git("merge-base", base or "HEAD", "HEAD")
    changed = git("diff", "--name-only", "--no-renames", since) + untracked
    if changed or base:
        return changed
    return git("show", "--name-only", "--no-renames", "--format=", "--first-parent", "HEAD")


def files_named(name: str) -> set[str]:
    """The test files that a name in concerns.toml stands for."""
    pattern = f"tests/{name.replace('/', '/test_')}.py"
    return {str(path.relative_to(ROOT)) for path in ROOT.glob(pattern)}


def importers(path: str) -> set[str]:
    """The test files that import `path`, if it is a module under tests/."""
    if not fnmatch(path, "tests/*/*.py"):
        return set()
    *folders, module = Path(path).with_suffix("").parts[1:]
    package = r"\.".join(folders)
    imports = re.compile(rf"^from {package}(\.{module} import| import .*\b{module}\b)", re.M)
    return {file for file in files_named("*/*") if imports.search((ROOT / file).read_text())}


def concerned_files(path: str) -> set[str]:
    names = next(names for pattern, names in CONCERNS.items() if fnmatch(path, pattern))
    return importers(path).union(*map(files_named, names))


def rust_filter(changed: list[str]) -> str:
    """A nextest filterset: the changed crates and their dependents, or all if a setting changed."""
    if set(changed) & set(RUST_SETTINGS):
        return "all()"
    folders = {Path(*Path(path).parts[:2]) for path in changed}
    manifests = sorted(ROOT / folder / "Cargo.toml" for folder in folders)
    crates = (tomllib.loads(path.read_text()) for path in manifests if path.is_file())
    return " | ".join(f"rdeps(={crate['package']['name']})" for crate in crates)


def make_arguments(changed: list[str]) -> list[str]:
    whole = files_named("*/*") & set(changed)
    quick = set().union(*map(concerned_files, changed)) - whole
    crates = rust_filter(changed)
    return [
        "lint-python",
        *(["lint-rust", "check-rust", f"CRATES={crates}"] if crates else []),
        "check-recent",
        "check-oldest",
        f"WHOLE_TESTS={' '.join(sorted(whole))}",
        f"QUICK_TESTS={' '.join(sorted(quick))}",
    ]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base", help="a commit or a branch")
    parser.add_argument("make", nargs="+", help="the command that makes the chosen targets")
    given = parser.parse_args()
    if stale := [name for names in CONCERNS.values() for name in names if not files_named(name)]:
        print(f"warning: .ci/concerns.toml names tests that do not exist: {stale}", flush=True)
    os.execvp(given.make[0], given.make + make_arguments(changed_files(given.base)))
