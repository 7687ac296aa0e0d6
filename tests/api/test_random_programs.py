"""Random programs of xarray's methods give xarray's answer, or a refusal that the manual lists.

`make fuzz-xarray PROGRAM_SEEDS=1000:1400` runs other seeds, with more programs for each.
`tests/support/fuzz/small_limits.py` makes their small arrays take the paths of large arrays.
"""

import os
import random

import pytest

from support import ROOT, Cluster
from support.fuzz import small_limits
from support.fuzz.archives import draw_archives
from support.fuzz.check import fuzz
from support.fuzz.programs import draw_program
from support.fuzz.refusals import LISTED

pytestmark = pytest.mark.filterwarnings("ignore")

SEEDS = range(*map(int, os.environ.get("GRIDSHIFT_SEEDS", "0:5").split(":")))
PROGRAMS = int(os.environ.get("GRIDSHIFT_EXAMPLES", 8))
SIZES = ["small", "small", "small", "long", "small", "small", "small", "wide"]
TUNING = "member_input_bytes=1KiB,max_batch_inputs=2,min_inputs_for_feedback=1"
"""So that even small inputs are shuffled between nodes, in several batches, and with bounds."""


@pytest.fixture(scope="module")
def spreading_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("programs"), env={"GRIDSHIFT_TUNING": TUNING}) as cluster:
        cluster.add(3, "--threads=1", "--cache=64MiB")
        yield cluster


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_program_gives_xarrays_answer(spreading_cluster, tmp_path, seed):
    size = SIZES[seed % len(SIZES)]
    outcomes, findings = fuzz(seed, size, PROGRAMS, tmp_path, spreading_cluster.location)
    print("outcomes:", dict(outcomes))
    assert not findings, "\n\n".join(findings)
    assert outcomes["same"] + outcomes["same twice"] > 0


def test_the_manual_announces_each_refusal_that_excuses_a_program():
    manual = "".join(page.read_text() for page in (ROOT / "docs").glob("*.md"))
    assert [words for words in LISTED.values() if words not in manual] == []


def test_cells_with_bounds_are_regridded_in_some_programs():
    def has_regridding(seed):
        archives, dyadic = draw_archives(r := random.Random(seed), "small")
        return any("regridded" in value.code for value in draw_program(r, archives, dyadic, 3))

    assert any(map(has_regridding, range(1000)))


def test_the_planner_still_has_each_limit_that_can_be_lowered():
    for file in small_limits.LIMITS:
        assert small_limits.lowered(file) != (small_limits.SOURCES / file).read_text()
