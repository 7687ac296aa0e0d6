"""Logical plans from end to end: saved, edited, run, explained and refused."""

import json
import re
import subprocess

import numpy as np
import pytest
import xarray as xr

import gridshift
import support
from support import tree_hashes
from support.data.archives import synthetic

SOURCE = synthetic("2019..2020", "4x6")
FLAGS = ["--sel=time=2019-01..2019-02", "--by=month", "--reduce=mean", "--reduce=quantile:0.9"]


def in_python():
    t2m = gridshift.source(SOURCE).t2m.sel(time=slice("2019-01", "2019-02"))
    return t2m.resample(time="MS").agg(["mean", "quantile:0.9"])


@pytest.mark.parametrize("content", [b"CDF\x01\xff", b'{"version": 1, "refs": {}}', b"{\xff"])
def test_saving_replaces_only_a_plan(tmp_path, content):
    saved, plan = tmp_path / "plan.json", in_python().plan()
    for _ in range(2):
        plan.save(saved)
        support.gridshift("plan", SOURCE, *FLAGS, "--save", saved)
    saved.write_bytes(content)
    support.gridshift("plan", SOURCE, *FLAGS, "--save", saved, status=2)
    with pytest.raises(gridshift.RequestRefused, match="other than a plan"):
        plan.save(saved)
    assert saved.read_bytes() == content


def test_flags_a_saved_plan_python_and_a_graph_are_one_request(cluster, tmp_path):
    saved, from_python, graph = (tmp_path / f"{name}.json" for name in ("flags", "python", "graph"))
    support.gridshift("plan", SOURCE, *FLAGS, "--save", saved)
    in_python().plan().save(from_python)
    scan, select, aggregate, write = json.loads(saved.read_text())["operators"]
    apart = [aggregate | {"functions": [function]} for function in aggregate["functions"]]
    operators = [scan, select, *apart, write | {"outputs": [{"input": 2}, {"input": 3}]}]
    graph.write_text(json.dumps({"version": 3, "operators": operators}))

    def result(dest):
        return tree_hashes(dest, lambda key: key.parts[0] != "__gridshift")

    cluster.run(SOURCE, tmp_path / "out", *FLAGS)
    for file in (saved, from_python, graph):
        cluster.run(SOURCE, tmp_path / file.stem / "new", "--plan", file, "--no-reuse")
        assert result(tmp_path / file.stem / "new") == result(tmp_path / "out")
        resumed = cluster.run(SOURCE, tmp_path / "out", "--plan", file, "--no-reuse")
        assert resumed["sub_shuffles_reused"] == resumed["sub_shuffles"] == 2


def test_the_stages_are_the_same_in_text_in_json_and_in_python():
    report, plan = support.gridshift("plan", SOURCE, *FLAGS), in_python().plan()
    text = subprocess.check_output([support.BINARY, "plan", SOURCE, *FLAGS], text=True)
    assert (plan.stages, plan.explain) == (report["stages"], report["explain"])
    assert plan.stages[0]["branches"][0]["aggregate"]["functions"] == ["mean", "quantile:0.9"]
    assert text.startswith(plan.explain)
    assert repr(plan).startswith(plan.explain)
    assert "Scan: t2m float32 [time=0:1416, lat=0:4, lon=0:6] input_chunks=1416" in text


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        ('{"version": 7}', "version 7"),
        (
            '{"version": 3, "operators": [{"op": "write", "outputs": [{"input": 0}]}]}',
            "not an earlier",
        ),
        ("--reduce mean", "not JSON"),
    ],
)
def test_a_bad_plan_is_refused_with_nothing_written(text, reason, tmp_path):
    (file := tmp_path / "plan.json").write_text(text)
    refusal = support.gridshift("run", SOURCE, tmp_path / "out", "--plan", file, status=2)
    assert reason in refusal["error"]
    assert not (tmp_path / "out").exists()


def test_an_endless_file_a_missing_one_and_flags_beside_a_plan_are_refused(tmp_path):
    for arguments, reason in [
        (["/dev/zero"], "longer than"),
        ([tmp_path / "absent"], "cannot read"),
        (["/dev/null", "--reduce=mean"], "cannot be used with"),
    ]:
        assert reason in support.gridshift("plan", SOURCE, "--plan", *arguments, status=2)["error"]


@pytest.mark.filterwarnings("ignore")
def test_python_can_use_names_and_labels_that_flags_cannot_spell(cluster, tmp_path):
    labels = ["a..b", "nearest:c", " d"]
    values = np.arange(12.0).reshape(3, 4)
    original = xr.Dataset({"v": (("x=y", "p,q"), values)}, {"x=y": labels})
    original.to_zarr(tmp_path / "in", zarr_format=2)
    for number, label in enumerate(labels):
        mean = gridshift.source(tmp_path / "in").v.sel({"x=y": label}).mean("p,q")
        result = mean.to_zarr(tmp_path / f"out{number}", cluster=cluster.location)
        assert result.v == original.v.sel({"x=y": label}).mean("p,q")


@pytest.mark.parametrize(
    ("build", "words"),
    [
        (lambda t2m: t2m.sel(time="2030"), 'sel(time="2030")'),
        (lambda t2m: t2m.isel(lat=slice(9, None)), "isel(lat=slice(9, None))"),
        (lambda t2m: t2m.isel(lat=0.5), "Give integers"),
        (lambda t2m: t2m.chunk(lat="year"), 'chunk(lat="year")'),
        (lambda t2m: t2m.mean("time", ddof=np.int64(1)), "ddof: there is no variance"),
        (lambda t2m: t2m.quantile(float("nan"), "time"), "between 0 and 1"),
    ],
)
def test_errors_in_python_name_no_flag(build, words):
    with pytest.raises(gridshift.RequestRefused, match=re.escape(words)) as refusal:
        build(gridshift.source(SOURCE).t2m).plan()
    assert "--" not in str(refusal.value)
