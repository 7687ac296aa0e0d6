"""The order in which tests start, and the tests that `make check` chooses."""

import runpy

import pytest

from support import ROOT, durations

make_arguments = runpy.run_path(ROOT / ".ci/check.py")["make_arguments"]


@pytest.fixture(autouse=True)
def a_test_is_its_seconds(monkeypatch):
    monkeypatch.setattr(durations, "expected_s", int)


@pytest.mark.parametrize("workers", [1, 3, 50])
@pytest.mark.parametrize("seconds", [[], [1] * 40, [99] * 40, [*range(99)], [900, *[60] * 9, 0]])
def test_no_order_loses_or_repeats_a_test(seconds, workers):
    assert sorted(durations.longest_first(seconds, workers)) == sorted(seconds)


def test_each_workers_share_begins_with_long_tests():
    ordered = durations.longest_first([1, 2, 3, 4, 5, 6, 60, 70, 80, 200], workers=2)
    assert ordered == [200, 1, 2, 3, 4, 80, 70, 60, 5, 6]


def test_a_change_to_a_crate_checks_its_dependents_and_its_commands():
    arguments = make_arguments(["crates/cli/src/main.rs"])
    assert {"lint-rust", "check-rust", "CRATES=rdeps(=gridshift)"} <= set(arguments)
    assert "tests/api/test_command_line.py" in arguments[-1]


def test_a_changed_test_file_runs_whole_and_a_deleted_one_does_not():
    arguments = make_arguments(["tests/api/test_docs.py", "tests/api/test_gone.py", "README.md"])
    assert arguments[-2:] == ["WHOLE_TESTS=tests/api/test_docs.py", "QUICK_TESTS="]
    assert "check-rust" not in arguments


def test_a_changed_helper_runs_the_tests_that_import_it():
    assert __file__.removeprefix(f"{ROOT}/") in make_arguments(["tests/support/durations.py"])[-1]
