"""Overrides in GRIDSHIFT_TUNING take effect, are checked, and never change a result."""

import re
from fractions import Fraction

import pytest
from test_recorded_results import recorded, run, write_sources

from support import gridshift
from support.binary import ROOT
from support.data.archives import synthetic

YEARLY = ("--by", "year", "--chunks", "lat=4,lon=5", "--reduce", "quantile:0.9")
UNITS = {"": 1, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "TiB": 2**40}


def number(text: str) -> Fraction | None:
    """The value of an integer or a size in docs/tuning.md. None for any other type."""
    match = re.fullmatch(r"(\d+)([KMGT]iB)?", text)
    return Fraction(match[1]) * UNITS[match[2] or ""] if match else None


def scaled_overrides(factor: Fraction) -> str:
    """Multiplies every count and size that docs/tuning.md lists by `factor`, within its range."""
    table = (ROOT / "docs/tuning.md").read_text()
    overrides = []
    for key, *texts in re.findall(r"^\| `(\S+)` \| (\S+) \| (\S+) to (\S+) \|", table, re.M):
        default, low, high = map(number, texts)
        if default is not None and low is not None and high is not None:
            overrides.append(f"{key}={int(min(max(default * factor, low), high))}")
    assert len(overrides) > 5
    return ",".join(overrides)


@pytest.mark.parametrize("factor", [Fraction(1, 3), Fraction(3)], ids=["third", "triple"])
def test_no_setting_changes_the_bytes_of_a_result(factor, tmp_path, new_cluster):
    sources = write_sources(tmp_path / "sources")
    cluster = new_cluster(2, env={"GRIDSHIFT_TUNING": scaled_overrides(factor)})
    cases = ["main_job", "median", "moments_together", "quantiles_with_a_mean", "sharded_source"]
    for case in [*cases, "packed_rechunk", "rechunk_synthetic", "codec_blosc", "codec_zstd"]:
        assert run(case, sources, cluster, tmp_path / case) == recorded()[case], case


def test_an_override_reaches_local_nodes_and_is_shown(tmp_path):
    """It switches quantile bounds off."""
    job = (synthetic("2019..2019", "40x50"), "--by=year", "--reduce=quantile:0.9", "--nodes=2")
    job += ("--chunks=lat=20,lon=25",)
    usual = gridshift("run", job[0], tmp_path / "usual", *job[1:])
    assert "tuning" not in usual.stderr

    override = "min_inputs_for_feedback=10000"
    tuned = gridshift(
        "run", job[0], tmp_path / "tuned", *job[1:], env={"GRIDSHIFT_TUNING": override}
    )
    assert override in tuned.stderr
    assert tuned["feedback_bytes"] == 0 < usual["feedback_bytes"]


@pytest.mark.parametrize("override", ["no_such_setting=1", "max_batch_inputs=0", "fast"])
def test_a_bad_override_is_refused_before_anything_is_written(override, tmp_path):
    command = ("run", synthetic("2019..2019", "8x10"), tmp_path / "out", *YEARLY)
    outcome = gridshift(*command, env={"GRIDSHIFT_TUNING": override}, status=2)
    assert override.split("=")[0] in outcome["error"]
    assert not (tmp_path / "out").exists()


def test_nodes_with_different_tuning_work_together(tmp_path, new_cluster):
    sources = write_sources(tmp_path / "sources")
    cluster = new_cluster(1)
    cluster.add(1, env={"GRIDSHIFT_TUNING": scaled_overrides(Fraction(1, 3))})
    assert "tuning is overridden" in cluster.logs()
    for case in ["main_job", "rechunk_synthetic"]:
        assert run(case, sources, cluster, tmp_path / case) == recorded()[case], case
