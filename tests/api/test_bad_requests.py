"""A request that cannot be run exits 2, says what to change, and writes nothing."""

import pytest

from support import gridshift, tree_hashes
from support.data.archives import weather, write

MEAN = ("--var=t2m", "--by=year", "--reduce=mean")


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return write(weather(), tmp_path_factory.mktemp("source") / "in", {"time": 50})


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("--var=t2", ["t2", "t2m"]),
        ("--var=t2m --sel=level=1..2", ["level", "lat"]),
        ("--var=t2m --chunks=level=3", ["level", "lat"]),
        ("--var=t2m --reduce=mean --over=level", ["level", "lat"]),
        ("--var=t2m --sel=time=1990..1991", ["1990", "2019"]),
        ("--var=t2m --sel=lat=-30..30", ["lat", "80 to -80", "order"]),
        ("--var=t2m --isel=lon=5:5", ["lon"]),
        ("--var=t2m --chunks=lat=0", ["lat"]),
        ("--var=t2m --chunks=lat=year", ["lat"]),
        ("--var=t2m --reduce=quantile:90", ["90", "0", "1"]),
        ("--var=t2m --reduce=mode", ["mode", "median"]),
        ("--var=t2m --reduce=quantile:0.9 --method=cubic", ["cubic", "linear"]),
        ("--var=t2m --reduce=std:ddof=0 --reduce=var --ddof=1", ["std:ddof=0", "--ddof"]),
        ("--var=t2m --by=year", ["--reduce"]),
    ],
)
def test_a_bad_request(tmp_path, source, options, words):
    outcome = gridshift("run", source, tmp_path / "out", *options.split(), status=2)
    assert outcome["state"] == "refused"
    assert all(word in outcome["error"] for word in words), outcome["error"]
    assert not list(tmp_path.iterdir())


def test_a_cluster_refuses_as_a_local_run_does(tmp_path, source, cluster):
    assert "t2m" in cluster.run(source, tmp_path / "out", "--var=t2", status=2)["error"]
    assert not list(tmp_path.iterdir())


def test_a_source_that_is_not_there(tmp_path):
    outcome = gridshift("run", tmp_path / "typo.zarr", tmp_path / "out", *MEAN, status=2)
    assert "typo.zarr" in outcome["error"]
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("content", ["a file", "an archive", "another result"])
def test_a_dest_that_holds_something_else(tmp_path, source, cluster, content):
    dest = tmp_path / "out"
    if content == "a file":
        dest.mkdir()
        (dest / "thesis.tex").write_text("the only copy")
    elif content == "an archive":
        write(weather(), dest, {})
    else:
        cluster.run(source, dest, "--var=t2m", "--by=year", "--reduce=max")
    before = tree_hashes(dest)

    assert str(dest) in cluster.run(source, dest, *MEAN, status=2)["error"]
    assert tree_hashes(dest) == before
