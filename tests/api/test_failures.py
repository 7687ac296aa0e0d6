"""An error is a typed value from the node to `--json` and to Python's exceptions."""

import pickle
import re

import pytest

import gridshift as gs
from gridshift.errors import _CLASS_OF_KIND
from gridshift.wording import OPTION_WORDS
from support.binary import ROOT
from support.data.archives import chunk_path, weather, write


@pytest.fixture
def source(tmp_path):
    """Its path holds a flag, which no client may take for an option."""
    return write(weather(20), tmp_path / "old --sel new", {"time": 5})


def test_a_missing_chunk_is_typed_in_json_and_outlives_the_nodes(new_cluster, source, tmp_path):
    cluster, chunk = new_cluster(2), chunk_path(source, 2)
    chunk.unlink()
    failed = cluster.run(source, tmp_path / "out", "--reduce=mean", status=1)
    failure = failed["failure"]

    assert (failure["kind"], failure["objects"]) == ("missing_input", [str(chunk)])
    assert {"option": "absent_chunks_fill"} in failure["message"]
    assert "Nothing is committed.\n" in failed["error"]
    assert "--absent-chunks fill" in failed["error"]
    cluster.kill()
    cluster.add(1)
    assert cluster.wait(failed["id"], status=1)["failure"] == failure


def test_a_refusal_is_typed_in_json(cluster, source, tmp_path):
    def refusal(*request):
        failure = cluster.run(source, tmp_path / "out", *request, status=2)["failure"]
        return failure["kind"], failure["name"], failure["option"]

    assert refusal("--var=snow") == ("unknown_name", "snow", None)
    assert refusal("--isel=time=50:60") == ("invalid_request", None, "isel")
    assert refusal("--no-such-option") == ("invalid_request", None, None)


@pytest.mark.parametrize("error", [gs.MissingInput, gs.CorruptInput])
def test_a_failed_job_raises_the_class_of_its_kind(cluster, source, tmp_path, error):
    chunk = chunk_path(source, 2)
    chunk.unlink() if error is gs.MissingInput else chunk.write_bytes(b"damaged")
    with pytest.raises(error) as raised:
        gs.source(source)["t2m"].mean("time").to_zarr(tmp_path / "out", cluster=cluster.location)

    assert raised.value.failure.objects == (str(chunk),)
    assert str(chunk) in str(raised.value)
    assert "--absent-chunks" not in str(raised.value)
    assert pickle.loads(pickle.dumps(raised.value)).failure == raised.value.failure


def test_a_refusal_is_in_pythons_words(cluster, source, tmp_path):
    t2m, where = gs.source(source)["t2m"], {"cluster": cluster.location}
    with pytest.raises(gs.RequestRefused, match=r'^sel\(time="1900"') as raised:
        t2m.sel(time="1900").mean("time").submit(tmp_path / "out", **where)
    assert raised.value.failure.option == "sel"

    t2m.mean("time").to_zarr(tmp_path / "out", **where)
    with pytest.raises(gs.DestinationInUse) as raised:
        t2m.max("time").submit(tmp_path / "out", **where)
    assert raised.value.failure.objects == (str(tmp_path / "out"),)


def variants(file: str, enum: str) -> set[str]:
    body = re.search(rf"enum {enum} {{(.*?)\n}}", (ROOT / file).read_text(), re.DOTALL)[1]
    names = re.findall(r"^    (\w+),$", body, re.MULTILINE)
    return {re.sub(r"(?<!^)(?=[A-Z])", "_", name).lower() for name in names}


def test_python_and_the_reference_know_every_option_and_kind():
    assert variants("crates/failure/src/message.rs", "Flag") == set(OPTION_WORDS)
    kinds = variants("crates/failure/src/lib.rs", "FailureKind")
    assert kinds >= set(_CLASS_OF_KIND)
    reference = (ROOT / "docs/reference.md").read_text()
    assert [kind for kind in kinds if f"`{kind}`" not in reference] == []
