"""Mutation testing: shows that the simulation can fail.

Removes one safeguard at a time from a copy of the engine, and runs the seeds of `make test` on it.
Prints which checkers caught each mutant, and fails if none did.

That takes a build and 1,200 seeds for each. With --check, which `make test` runs, it only
makes sure that each mutant still applies to the source, so that none goes out of date unseen.
"""

import collections
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SEEDS = "0..1200"
# A separate target folder, so that Cargo never takes a mutant's build for the engine's.
TARGET = ROOT / "target/mutants"

# Each mutant's edits: a file under crates/, text that it holds exactly once, and its replacement.
MUTANTS = {
    "duplicates-kept": [
        (
            "shuffle/src/owner/tile.rs",
            "!self.missing.lock().contains(header.number)",
            "!self.expected.contains(header.number)",
        ),
    ],
    "tails-forget-what-was-only-counted": [
        (
            "reduce/src/quantile/select/compact.rs",
            "fill(unsent, K::MAX);",
            "fill(unsent, K::NO_LOWER_BOUND);",
        ),
    ],
    "no-seal": [
        ("shuffle/src/receipts.rs", "if (read.elements, ", "if false && (read.elements, "),
        ("shuffle/src/receipts.rs", "if read.valid != ", "if false && read.valid != "),
        (
            "shuffle/src/receipts.rs",
            "if read.version_hashes != ",
            "if false && read.version_hashes != ",
        ),
    ],
    "publish-before-manifest": [
        (
            "storage/src/commit/slot.rs",
            "let ours = manifest.encode();",
            """for file in &manifest.files { self.move_into_place(&slot.staging(), file).await?; }
            let ours = manifest.encode();""",
        ),
    ],
    "clean-exit-charged-to-the-job": [
        ("cluster/src/coordinator/scheduler/mod.rs", "if how != Departure::Left {", "if true {"),
    ],
    "clean-exit-charged-to-the-input": [
        (
            "shuffle/src/leader/state/mod.rs",
            "member.is_leaving = true;",
            "member.is_leaving = false;",
        ),
    ],
    "sweep-without-abort": [
        (
            "storage/src/commit/close.rs",
            "self.client.create_empty(&slot.record()).await",
            "self.client.len(&slot.record()).await",
        ),
        ("storage/src/commit/close.rs", ".await? == Some(0) {", ".await?.unwrap_or(0) == 0 {"),
    ],
}


def copy_workspace(copy: Path) -> None:
    """Copies get new times, so that Cargo takes nothing from another mutant's build."""
    for folder in ("crates", "bench/probes"):
        shutil.copytree(ROOT / folder, copy / folder, copy_function=shutil.copy, dirs_exist_ok=True)
    for file in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / file, copy)


def mutated(edits: list[tuple[str, str, str]]) -> dict[str, str]:
    """The new text of each file that `edits` change. Exits if one of them no longer applies."""
    texts = {name: (ROOT / "crates" / name).read_text() for name, _, _ in edits}
    for name, old, new in edits:
        if texts[name].count(old) != 1:
            sys.exit(f"{name} does not hold {old!r} exactly once: bring the mutant up to date")
        texts[name] = texts[name].replace(old, new)
    return texts


def catches(copy: Path, edits: list[tuple[str, str, str]]) -> collections.Counter[str]:
    """Runs a mutant, and returns how many seeds broke each promise."""
    copy_workspace(copy)
    for name, text in mutated(edits).items():
        (copy / "crates" / name).write_text(text)
    cargo = ["cargo", "run", "--quiet", "-p", "gridshift-sim", "--target-dir", TARGET]
    run = subprocess.run([*cargo, SEEDS], cwd=copy, capture_output=True, text=True, check=False)
    if "seeds broke a promise" not in run.stdout:
        sys.exit(run.stderr)
    return collections.Counter(re.findall(r"^seed \d+: (\w+):", run.stderr, re.MULTILINE))


def main() -> None:
    for edits in MUTANTS.values():
        mutated(edits)
    if sys.argv[1:] == ["--check"]:
        return
    survivors = []
    with tempfile.TemporaryDirectory() as copy:
        for name in sys.argv[1:] or MUTANTS:
            caught = catches(Path(copy), MUTANTS[name])
            found = ", ".join(f"{promise} in {seeds} seeds" for promise, seeds in caught.items())
            print(f"{name}: {found or 'NOT CAUGHT'}", flush=True)
            survivors += [] if caught else [name]
    sys.exit(bool(survivors))


if __name__ == "__main__":
    main()
