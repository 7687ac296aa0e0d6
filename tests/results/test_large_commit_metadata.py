"""What a user commits to their own repository stops no node, and stays within its memory."""

import asyncio
import functools

import icechunk
import pytest
import zarr
from zarr.core.buffer.cpu import Buffer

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


def test_an_update_refuses_a_commit_of_very_many_groups(new_cluster, tmp_path):
    shared = MultiUserCluster(new_cluster(1), tmp_path)
    shared.run("ada", shared.era, dest := shared.ada / "out.icechunk")
    repository = icechunk.Repository.open(icechunk.local_filesystem_storage(str(dest)))
    session = repository.writable_session("main")
    group = Buffer.from_bytes(b'{"zarr_format":3,"node_type":"group"}')

    async def add_groups():
        for number in range(70_000):
            await session.store.set(f"{number}/zarr.json", group)

    asyncio.run(add_groups())
    session.commit("Groups")

    outcome = shared.run("ada", shared.era, dest, *MEAN, "--update", status=2)
    assert "too many groups" in outcome["error"]
