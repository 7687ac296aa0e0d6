"""A bucket that fails between a job's commit and the opening of its result."""

import obstore.exceptions
import pytest

import gridshift as gs
from gridshift.result import store as stored


@pytest.fixture
def job(tmp_path, cluster):
    largest = gs.source("synth://?years=2000..2000&grid=2x2").t2m.max("time")
    return largest.submit(tmp_path / "out.zarr", cluster=cluster.location)


@pytest.fixture
def cut_answer(monkeypatch):
    """The next read of a result's documents fails, as obstore's does if its answer is cut short."""

    def fail(*_, nodes_of=stored.nodes_of):
        monkeypatch.setattr(stored, "nodes_of", nodes_of)
        raise obstore.exceptions.GenericError("error decoding response body")

    monkeypatch.setattr(stored, "nodes_of", fail)


def test_a_broken_connection_costs_only_time(job, cut_answer, monkeypatch):
    monkeypatch.setattr(stored, "_OPENING_RETRY_S", 600, raising=False)
    assert job.result().notnull().all()


def test_a_lasting_failure_says_that_the_result_is_whole(job, cut_answer, monkeypatch):
    monkeypatch.setattr(stored, "_OPENING_RETRY_S", -1, raising=False)
    with pytest.raises(gs.StoreFailed, match="has written all of"):
        job.result()
