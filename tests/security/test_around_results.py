"""In a common folder, nothing leads from a folder above into another user's result."""

import json
import shutil
from pathlib import Path

import pytest

from support import Cluster, gridshift, tree_hashes
from support.clients.https import HTTPS, new_id
from support.clients.results import Results
from support.data.records import forge
from support.multi_user import MEAN, MultiUserCluster

CLOSED = "is a private result of ada"
SCAN = {"op": "scan", "variables": ["t2m"]}
COPY = {"version": 3, "operators": [SCAN, {"op": "write", "outputs": [{"input": 0}]}]}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    home = tmp_path_factory.mktemp("site")
    with Cluster(home / "service") as cluster:
        cluster.add(1, HTTPS)
        yield MultiUserCluster(cluster, home)


@pytest.fixture
def team(site) -> Path:
    """A sticky folder with the private result `runs/hers`."""
    (folder := site.home / new_id()).mkdir()
    folder.chmod(0o1777)
    for user in site.tokens:
        gridshift("allow", site.folder, f"--user={user}", f"--write={folder}")
    site.run("ada", site.era, folder / "runs/hers")
    return folder


def test_forged_records_reach_no_file_of_a_result_below_them(site, team):
    bo, his, before = Results(site, "bo"), team / "his", tree_hashes(team / "runs")
    site.run("bo", site.era, his)
    shutil.copytree(his / "__gridshift", team / "__gridshift")
    (slot,) = team.glob("__gridshift/*/slots/0.0")
    files = json.loads(slot.read_text())["record"]["files"]
    forge(slot, files=[file | {"key": f"runs/hers/{file['key']}"} for file in files[:1]])
    version = bo.open(his)["version"]

    refusals = [
        bo.query("verify", 403, dest=team),
        bo.open(team, 403, partial=True),
        bo.post("share", team, 403, version=version, readers=["everyone"]),
        bo.post("delete", team, 403, version=version),
        *(bo.run(dest=team, mode=mode, status=403) for mode in ("w-", "w", "update")),
        site.command("bo", "delete", team, f"--cluster={site.folder}", status=2),
        site.run("bo", site.era, team, *MEAN, status=2),
    ]

    assert all(CLOSED in refusal["error"] for refusal in refusals)
    assert tree_hashes(team / "runs") == before
    assert bo.post("delete", his, version=version)["deleted"]


@pytest.mark.parametrize("name", ["t2m", "absent"])
def test_no_call_tells_which_names_a_private_result_holds(site, team, name):
    ada, bo = Results(site, "ada"), Results(site, "bo")
    listing = {"plan": COPY, "options": {"files": True}}
    for source in (f"runs/hers/{name}", f"*/*/{name}/c/*/*/*", f"{{runs/hers/{name}/zarr.json,a}}"):
        assert CLOSED in bo.query("schema", 403, source=team / source, **listing)["error"]
        assert CLOSED in bo.query("describe", 403, source=team / source)["error"]
        assert CLOSED in bo.run(source=team / source, status=403)["error"]
    assert CLOSED in bo.post("delete", team / "runs/hers" / name, 403, version="0-0")["error"]
    assert ada.query("schema", source=team / "*/*/t2m/c/*/*/*", **listing)["files"]
