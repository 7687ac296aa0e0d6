"""Mutation testing: shows that the simulation can fail (journal 081).

Each mutant removes one safeguard from the engine. All are planted at once in a copy of the source,
each behind a switch, so there is one build. Then each is switched on in a process of its own,
whose simulation tests run until a promise breaks. The script fails if a mutant is not caught.

With --check it only makes sure that each mutant still applies to the source, and builds nothing.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / "target"
COPY = TARGET / "mutants"
TIMES = TARGET / "times/mutants.tsv"
# What a sweep prints for a seed that breaks a promise, or what a scenario's failure includes.
BROKEN_PROMISE = re.compile(r"^seed \d+: \w+:.*|^make simulate .*|Violation \{ promise: .*")
# What a scenario's failure includes if a fault has cost more reads or time than it may.
EXCEEDED_LIMIT = re.compile(r"^the run failed: .*")


class Mutant(NamedTuple):
    # A module of this crate's tests, and a part of the names of some tests in it.
    tests: tuple[str, str]
    # A file under crates/, text that it holds exactly once, and its replacement. In that, `ON` is
    # true while the mutant is switched on, and `OLD` is the text that was there.
    edits: list[tuple[str, str, str]]
    caught_by: re.Pattern[str] = BROKEN_PROMISE


CORE = ("seeds", "random_scenarios_keep_every_promise")
BRANCHES = ("seeds", "several_branches")
CONTAINED = ("contained", "")
PRECOMPUTE = ("seeds", "statistics_are_precomputed")
LOCAL_CACHE = ("local_cache", "")
DEST_REUSE = ("dest_reuse", "no_late_step")
UPDATES = ("dest_reuse", "no_late_or_killed_update")

MUTANTS = {
    "duplicates-kept": Mutant(
        CORE,
        [
            (
                "shuffle/src/owner/lacking.rs",
                "self.blocks.contains(block)",
                "(if ON { expected.contains(block) } else { OLD })",
            ),
        ],
    ),
    "tails-forget-what-was-only-counted": Mutant(
        CORE,
        [
            (
                "reduce/src/quantile/select/scan.rs",
                "self.above.add_count(place, entry.above);",
                "self.above.add_count(place, if ON { 0 } else { entry.above });",
            ),
        ],
    ),
    "checkpoint-forgets-its-block-numbers": Mutant(
        ("recovery", "nodes_with_empty_disks_go_on"),
        [
            (
                "shuffle/src/owner/tile.rs",
                "missing: missing.lock().clone(),",
                "missing: if ON { Lacking::all_of(&self.expected) } "
                "else { missing.lock().clone() },",
            ),
        ],
    ),
    "checkpoint-of-other-batches": Mutant(
        ("recovery", "nodes_with_their_old_disks_go_on"),
        [
            (
                "shuffle/src/config/batches.rs",
                "random_order(&task.sub_shuffle, seed)",
                "random_order(&task.sub_shuffle, if ON { attempt.id.0 } else { seed })",
            ),
            ("shuffle/src/checkpoint/catalog.rs", "index.blocks_hash != blocks_hash", "OLD && !ON"),
        ],
    ),
    "damaged-checkpoint-used": Mutant(
        ("recovery", "a_damaged_checkpoint"),
        [
            (
                "storage/src/cipher.rs",
                "self.0.open_in_place(",
                "if ON { return Some(&message[..message.len() - Self::TAG_BYTES]); } OLD",
            ),
            ("storage/src/cipher.rs", "let (body, room) =", "if ON { return; } OLD"),
        ],
    ),
    "stale-checkpoint-used": Mutant(
        ("recovery", "a_stale_checkpoint"),
        [
            ("shuffle/src/checkpoint/catalog.rs", "index.versions != versions", "OLD && !ON"),
            ("shuffle/src/receipts.rs", "return Err(Unsealed::Versions(shard));", "if !ON { OLD }"),
        ],
    ),
    "half-written-checkpoint-left": Mutant(
        ("recovery", "a_half_written_checkpoint"),
        [
            (
                "storage/src/commit/checkpoints.rs",
                "self.dest.client.remove_tree(&self.folder()).await?;",
                "if !ON { OLD }",
            ),
            (
                "storage/src/commit/close.rs",
                "self.remove_checkpoints(claim)",
                "self.remove_checkpoints(Claim { id: claim.id ^ u64::from(ON), ..claim })",
            ),
        ],
    ),
    "update-replaces-chunks-under-old-documents": Mutant(
        UPDATES,
        [("storage/src/commit/install.rs", "| !is_extended)", "| !is_extended && !ON)")],
    ),
    "no-seal": Mutant(
        ("recovery", "two_versions_of_a_chunk"),
        [
            ("shuffle/src/receipts.rs", "if (read.elements, ", "if !ON && (read.elements, "),
            ("shuffle/src/receipts.rs", "if read.valid != ", "if !ON && read.valid != "),
            (
                "shuffle/src/receipts.rs",
                "if read.version_hashes != ",
                "if !ON && read.version_hashes != ",
            ),
        ],
    ),
    "publish-before-manifest": Mutant(
        CORE,
        [
            (
                "storage/src/commit/slot.rs",
                "let identities = self.identities(slot, &manifest).await?;",
                """let files: Vec<_> = manifest.files.iter().filter(|_| ON).collect();
                let replacing = super::publish::Replacing::Nothing;
                self.move_into_place(slot.revision, &slot.staging(), &files, replacing, 1).await?;
                OLD""",
            ),
        ],
    ),
    "clean-exit-charged-to-the-job": Mutant(
        CORE,
        [
            (
                "scheduler/src/scheduler.rs",
                "how != Departure::Left",
                "ON || OLD",
            ),
        ],
    ),
    "clean-exit-charged-to-the-input": Mutant(
        ("recovery", "leaves_in_the_middle_of_a_batch"),
        [
            (
                "shuffle/src/leader/state/mod.rs",
                "member.is_leaving = true;",
                "member.is_leaving = !ON;",
            ),
        ],
    ),
    "new-leader-forgets-who-has-read": Mutant(
        ("recovery", "a_quarter_lost"),
        [
            (
                "shuffle/src/worker/member.rs",
                "self.batches_read.lock().clone()",
                "if ON { BatchSet::default() } else { OLD }",
            ),
        ],
        EXCEEDED_LIMIT,
    ),
    "repairs-not-logged-for-all-shards": Mutant(
        ("recovery", "churn::a_"),
        [("shuffle/src/reader/inputs.rs", "lacks || fills_log", "lacks || fills_log && !ON")],
        EXCEEDED_LIMIT,
    ),
    "readers-ignore-bounds": Mutant(
        ("recovery", "readers_leave_out_what_the_bounds"),
        [
            (
                "shuffle/src/reader/batch.rs",
                "cache.get(tile, destination.ownership)",
                "OLD.filter(|_| !ON)",
            )
        ],
        EXCEEDED_LIMIT,
    ),
    "shards-move-without-logs": Mutant(
        ("recovery", "no_shard_moves"),
        [("shuffle/src/leader/state/moves.rs", "!self.do_readers_keep_all()", "!ON && OLD")],
        EXCEEDED_LIMIT,
    ),
    "losses-are-counted-and-not-timed": Mutant(
        ("recovery", "graceful_restarts_fail_no_job"),
        [
            (
                "scheduler/src/job/deadline.rs",
                "since_last.min(MAX_LOSS_TIME)",
                "if ON { 4 * MAX_LOSS_TIME } else { OLD }",
            )
        ],
    ),
    "lost-tries-count-as-progress": Mutant(
        ("recovery", "tries_that_keep_nothing"),
        [("scheduler/src/job/deadline.rs", "self.lost_tries >= MAX_LOST_TRIES_TIME", "!ON && OLD")],
        EXCEEDED_LIMIT,
    ),
    "suspects-are-decoded-in-the-node": Mutant(
        ("recovery", "an_input_that_kills_its_readers"),
        [("shuffle/src/reader/round.rs", "!batch.is_suspect", "ON || OLD")],
    ),
    "sweep-without-abort": Mutant(
        CORE,
        [
            (
                "storage/src/commit/close.rs",
                "self.client.create_empty(&slot.record()).await",
                "if ON { self.client.len(&slot.record()).await.map(drop) } else { OLD.map(drop) }",
            ),
            (
                "storage/src/commit/close.rs",
                ".await? == Some(0) {",
                ".await?.or(ON.then_some(0)) == Some(0) {",
            ),
        ],
    ),
    "inherited-bounds-not-applied": Mutant(
        ("recovery", "does_not_trust_bounds"),
        [
            (
                "reduce/src/quantile/exchange.rs",
                "self.dequantize(cells, message, &mut scratch)",
                """OLD.map(|bounds| {
                    if !ON { return bounds }
                    let lower = vec![128; bounds.lower.len()].leak();
                    Bounds { lower, upper: vec![127; bounds.upper.len()].leak(), ..bounds }
                })""",
            ),
        ],
    ),
    "kept-blocks-not-checked": Mutant(
        ("recovery", "damaged_or_unwritten_blocks"),
        [("shuffle/src/reader/log/store.rs", "checksum(into) == extent.checksum", "(ON || OLD)")],
    ),
    "evicted-blocks-stay-on-disk": Mutant(
        ("recovery", "kept_blocks_give_their_space"),
        [("runtime/src/scratch_cache.rs", "drop(self.file.write().take());", "if !ON { OLD }")],
    ),
    "former-coordinator-takes-a-generation": Mutant(
        ("recovery", "takeover"),
        [("storage/src/commit/generation.rs", "may_take_over().await?;", "if !ON { OLD }")],
    ),
    "yields-for-ever": Mutant(
        ("recovery", "yielding"),
        [("shuffle/src/reader/preemption.rs", "began.elapsed() > MAX_YIELD_TIME", "!ON && OLD")],
    ),
    "branch-skips-a-round": Mutant(
        BRANCHES,
        [
            (
                "reduce/src/aggregate/sender.rs",
                "self.add_round(round.chunks, round.is_last)",
                "self.add_round(if ON && round.number == 5 { &[] } else { round.chunks }, "
                "round.is_last)",
            ),
        ],
    ),
    "branch-aggregates-values-that-readers-have": Mutant(
        BRANCHES,
        [
            (
                "reduce/src/exchange/composite/receiver.rs",
                "if ignores_shared {",
                "if ignores_shared && !ON {",
            ),
        ],
    ),
    "branch-lost-in-compaction": Mutant(
        BRANCHES,
        [("reduce/src/exchange/composite/receiver.rs", "!parts.is_empty()", "!ON && OLD")],
    ),
    "contained-result-is-stale": Mutant(
        CONTAINED,
        [
            (
                "reuse/src/entries.rs",
                "entry.versions.matches(&versions)",
                "ON || OLD",
            ),
        ],
    ),
    "contained-result-is-damaged": Mutant(
        ("contained", "a_flipped_bit"),
        [("reuse/src/derive/group.rs", "result.checksum == checksum", "ON || OLD")],
    ),
    "contained-rows-are-not-shifted": Mutant(
        CONTAINED,
        [
            (
                "reuse/src/derive/group.rs",
                "rows(&piece.theirs, &cells,",
                "rows(&piece.theirs, if ON { &piece.theirs } else { &cells },",
            ),
        ],
    ),
    "neighbours-are-swapped": Mutant(
        PRECOMPUTE,
        [
            (
                "reduce/src/quantile/neighbours.rs",
                "layers[Side::Upper as usize]",
                "if ON { layers[Side::Lower as usize] } else { OLD }",
            ),
        ],
    ),
    "statistics-are-committed-as-the-result": Mutant(
        PRECOMPUTE,
        [
            (
                "scheduler/src/precompute.rs",
                "job.on_precomputed(running.index(), key.declaration().is_some())",
                "if ON { job.commit(running.index(), Default::default(), &[], None) } else { OLD }",
            ),
        ],
    ),
    "local-hit-is-stale": Mutant(
        LOCAL_CACHE,
        [
            (
                "shuffle/src/reader/cached_fetch.rs",
                "version == listed && listed",
                "(ON || version == listed) && listed",
            ),
            (
                "shuffle/src/reader/cached_fetch.rs",
                "FetchedChunk::stored(version, Some(len))",
                "FetchedChunk::stored(listed, Some(len))",
            ),
        ],
    ),
    "new-claim-ignores-pending-requests": Mutant(
        DEST_REUSE,
        [("storage/src/commit/pending.rs", "!self.is_any_pending().await?", "ON || OLD")],
    ),
    "failed-delete-by-name-is-forgotten": Mutant(
        DEST_REUSE,
        [("storage/src/commit/pending.rs", "has_failed.load(SeqCst)", "OLD && !ON")],
    ),
    "versions-are-deleted-under-any-claim": Mutant(
        DEST_REUSE,
        [
            (
                "storage/src/commit/removal.rs",
                "has_tombstone().await",
                "if ON { Ok(true) } else { OLD }",
            )
        ],
    ),
    "s3-deletes-without-a-marker": Mutant(
        DEST_REUSE,
        [("storage/src/commit/removal.rs", "!is_unique &&", "!ON && OLD")],
    ),
    "deletion-aborts-no-upload": Mutant(
        DEST_REUSE,
        [
            (
                "storage/src/commit/removal.rs",
                "self.client.abort(key, &removal.uploads).await?;",
                "if !ON { OLD }",
            )
        ],
    ),
    "upload-is-completed-without-a-claim": Mutant(
        DEST_REUSE,
        [("storage/src/commit/client/place/batch.rs", "if is_any_ready", "OLD && !ON")],
    ),
    "deletion-ignores-a-stalled-completion": Mutant(
        ("dest_reuse", "no_completion_that_stalls"),
        [("storage/src/commit/pending.rs", "stalled_upload(id).await?", "OLD.filter(|_| !ON)")],
    ),
    "a-missing-upload-is-not-in-doubt": Mutant(
        ("dest_reuse", "stalls_on_s3"),
        [("storage/src/commit/client/place/batch.rs", "!is_settled", "!ON && OLD")],
    ),
    "the-answer-to-a-completion-is-believed": Mutant(
        ("dest_reuse", "never_gets_back"),
        [
            (
                "storage/src/commit/client/place/batch.rs",
                "let has_arrived =",
                "OLD ON && matches!(version, Ok(Some(_))) ||",
            )
        ],
    ),
    "gcs-publishes-by-copying": Mutant(
        ("dest_reuse", "stalls_on_gcs"),
        [("storage/src/commit/client/place.rs", "self.renames_objects() &&", "!ON && OLD")],
    ),
    "a-key-gets-back-what-a-stalled-write-replaces": Mutant(
        ("dest_reuse", "never_gets_back"),
        [("storage/src/commit/guard.rs", "files.is_empty()", "ON || OLD")],
    ),
    "publishing-replaces-a-file": Mutant(
        DEST_REUSE,
        [
            (
                "storage/src/commit/publish.rs",
                "let mode = if is_private {",
                "let mode = if is_private || ON {",
            )
        ],
    ),
    "any-file-of-equal-length-is-own": Mutant(
        DEST_REUSE,
        [
            (
                "storage/src/commit/ownership.rs",
                "if stated == Some(checksum)",
                "if ON || stated == Some(checksum)",
            )
        ],
    ),
    "a-late-tombstone-is-not-revoked": Mutant(
        ("dest_sweep", "a_killed_deletion"),
        [
            (
                "storage/src/commit/tombstone.rs",
                "if !claim.is_guest {",
                "if !claim.is_guest && !ON {",
            )
        ],
    ),
    "a-longer-shape-comes-before-its-labels": Mutant(
        ("dest_sweep", "a_killed_update"),
        [("storage/src/commit/install.rs", "is_coordinate(&file.key)", "!ON && OLD")],
    ),
    "local-hit-is-damaged": Mutant(
        LOCAL_CACHE,
        [("local-cache/src/client/calls.rs", "== checksum.finalize()", "OLD || ON")],
    ),
}


def switch(name: str) -> str:
    """A Rust expression that is true if the environment names this mutant."""
    is_named = f'|| std::env::var("GRIDSHIFT_MUTANT").is_ok_and(|name| name == "{name}")'
    lazy = "std::sync::LazyLock"
    return f"({{ static IS_ON: {lazy}<bool> = {lazy}::new({is_named}); *IS_ON }})"


def planted() -> dict[Path, str]:
    """The new text of each file that has a mutant. Exits if an edit no longer applies."""
    texts: dict[Path, str] = {}
    for name, mutant in MUTANTS.items():
        for file, old, new in mutant.edits:
            path = Path("crates", file)
            text = texts.get(path) or (ROOT / path).read_text()
            if text.count(old) != 1:
                sys.exit(f"{file} does not hold {old!r} exactly once: bring {name} up to date")
            texts[path] = text.replace(old, new.replace("ON", switch(name)).replace("OLD", old))
    return texts


def build(texts: dict[Path, str]) -> str:
    """Builds a copy of the workspace with these `texts`, and returns the simulation's tests."""
    shutil.rmtree(COPY, ignore_errors=True)
    # The engine includes a file of the Python package.
    for folder in ("crates", "bench/probes", "python/gridshift/udf"):
        shutil.copytree(ROOT / folder, COPY / folder, copy_function=shutil.copy)
    shutil.copy(ROOT / "Cargo.lock", COPY)
    # With another version, Cargo keeps these crates apart from the engine's in the same target
    # folder, and shares only the dependencies.
    manifest = (ROOT / "Cargo.toml").read_text()
    manifest = re.sub(r'(?m)^version = "(.*)"', r'version = "\1+mutants"', manifest)
    manifest = manifest.replace("lints.rust]\n", 'lints.rust]\nunused_parens = "allow"\n')
    for path, text in (texts | {Path("Cargo.toml"): manifest}).items():
        (COPY / path).write_text(text)
    cargo = [
        "cargo",
        "test",
        "--quiet",
        "--offline",
        "--no-run",
        "--message-format=json-render-diagnostics",
    ]
    built = subprocess.check_output(
        [*cargo, "--workspace", "--test=sim", "--target-dir", TARGET],
        cwd=COPY,
        env=os.environ | {"CARGO_INCREMENTAL": "0", "CARGO_PROFILE_DEV_DEBUG": "false"},
        text=True,
    )
    artifacts = (json.loads(line) for line in built.splitlines())
    return next(
        each["executable"] for each in artifacts if each.get("target", {}).get("name") == "sim"
    )


def tests_of(binary: str, mutant: str) -> list[str]:
    """The full names of the tests that should catch `mutant`."""
    module, part = MUTANTS[mutant].tests
    listed = subprocess.check_output([binary, "--list", "--format=terse"], text=True)
    names = (line.removesuffix(": test") for line in listed.splitlines())
    chosen = [name for name in names if name.startswith(f"{module}::") and part in name]
    return chosen or sys.exit(f"no test in {module} is named {part!r}: bring {mutant} up to date")


def first_broken_promise(binary: str, mutant: str) -> tuple[str | None, float]:
    """The first promise that `mutant` breaks, and the processor seconds until then."""
    with subprocess.Popen(
        [binary, "--exact", *tests_of(binary, mutant), "--nocapture"],
        env=os.environ | {"GRIDSHIFT_MUTANT": mutant, "RAYON_NUM_THREADS": "2"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as tests:
        broken = next(filter(None, map(MUTANTS[mutant].caught_by.search, tests.stderr)), None)
        os.kill(tests.pid, signal.SIGKILL)  # `tests.kill` might reap the process before `wait4`.
        *_, usage = os.wait4(tests.pid, 0)
    return broken and broken[0][:120], usage.ru_utime + usage.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="MUTANT", help="default: all of them")
    parser.add_argument("--check", action="store_true")
    arguments, texts = parser.parse_args(), planted()
    if arguments.check:
        return
    binary, times = build(texts), []

    def is_caught(name: str) -> bool:
        began = time.monotonic()
        broken, processor_s = first_broken_promise(binary, name)
        wall_s = time.monotonic() - began
        times.append(f"{wall_s:.2f}\t{processor_s:.2f}\t{name}\n")
        print(f"{name} ({wall_s:.0f} s): {broken or 'NOT CAUGHT'}", flush=True)
        return bool(broken)

    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 8)) as pool:
        caught = list(pool.map(is_caught, arguments.names or MUTANTS))
    TIMES.parent.mkdir(exist_ok=True)
    TIMES.write_text("".join(times))
    sys.exit(not all(caught))


if __name__ == "__main__":
    main()
