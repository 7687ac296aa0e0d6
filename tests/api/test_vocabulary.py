"""The vocabulary check of `make lint` finds what it should, and nothing else."""

import runpy

import pytest

from support import ROOT

check = runpy.run_path(str(ROOT / "tools/check_vocabulary.py"))["check"]


@pytest.mark.parametrize(
    "line",
    ["Two parcels.", "let max_parcel_bytes", "new RawParcel()", "MOST_FILES", "pub struct Room;"],
)
def test_a_retired_word_is_found_in_prose_and_in_identifiers(line):
    ((path, number, _),) = check({"crates/a/src/lib.rs": f"\n{line}\n"})
    assert (path, number) == ("crates/a/src/lib.rs", 2)


def test_a_retired_word_is_found_in_a_path():
    assert check({"bench/parcels.py": ""})


@pytest.mark.parametrize("line", ["compiled", "room for it", "(028-squeezed-parcels.md)"])
def test_longer_words_ordinary_words_and_journal_links_pass(line):
    assert not check({"docs/page.md": line})


def test_a_type_name_may_be_reused_only_in_tests():
    first = {"crates/a/src/lib.rs": "pub(crate) struct Span;\nenum Error {}"}
    assert len(check(first | {"crates/b/src/x.rs": "enum Span {}\nenum Error {}"})) == 2
    assert not check(first | {"crates/b/tests/x.rs": "enum Span {}"})
    assert not check(first | {"crates/b/src/x.rs": "#[cfg(test)]\nmod tests {\n    enum Span {}"})
