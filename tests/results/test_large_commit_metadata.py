"""What a user commits to their own repository stops no node, and stays within its memory."""

import functools

import icechunk
import pytest
import zarr

from support.multi_user import MEAN, MultiUserCluster


def nested(depth):
    return functools.reduce(lambda inner, _: [inner], range(depth), [])


@pytest.mark.parametrize(
    ("place", "value", "refusal"),
    [
        ("commit", lambda: {"tree": nested(20), "numbers": [0] * 1000}, None),
        ("commit", lambda: nested(900), "nested too deeply"),
        ("repository", lambda: nested(900), "nested too deeply"),
        ("commit", lambda: [0] * 500_000, "too large"),
        ("attribute", lambda: [0] * 500_000, "too many values"),
        ("attribute", lambda: '"0",' * 150_000, None),
    ],
)
def test_an_update_takes_a_commit_or_refuses_it(new_cluster, tmp_path, place, value, refusal):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    shared.run("ada", shared.era, dest := shared.ada / "out.icechunk")
    repository = icechunk.Repository.open(icechunk.local_filesystem_storage(str(dest)))
    session = repository.writable_session("main")
    zarr.open_group(session.store).attrs["note"] = value() if place == "attribute" else "checked"
    session.commit("A note", metadata={"own": value()} if place == "commit" else {})
    if place == "repository":
        repository.set_metadata({"own": value()})

    outcome = shared.run("ada", shared.era, dest, *MEAN, "--update", status=2 if refusal else 0)

    assert refusal is None or refusal in outcome["error"]
    shared.run("bo", shared.era, shared.bo / "out.zarr")
    assert shared.cluster.nodes[0].poll() is None
