"""An unknown field of Zarr v3 metadata is ignored only if it says that it may be."""

import json

import pytest
import xarray as xr

from support.data.archives import weather
from support.data.oracle import open_zarr

pytestmark = pytest.mark.filterwarnings("ignore")


def with_field(path, node, field, consolidated=False):
    weather(3).assign(d2m=lambda data: data["t2m"]).to_zarr(path, consolidated=consolidated)
    document = path / node / "zarr.json"
    document.write_text(json.dumps(json.loads(document.read_text()) | {"shifted": field}))
    return path


@pytest.mark.parametrize("consolidated", [False, True])
@pytest.mark.parametrize("field", [{"by": 1}, {"must_understand": True}, 1], ids=str)
@pytest.mark.parametrize("node", ["", "t2m", "time"], ids=["group", "variable", "coordinate"])
def test_a_mandatory_field_is_refused(tmp_path, cluster, node, field, consolidated):
    source = with_field(tmp_path / "in", node, field, consolidated)
    refused = cluster.run(source, tmp_path / "out", "--var=t2m", status=2)
    assert "unknown field `shifted`" in refused["error"]


def test_a_mandatory_field_of_a_lone_array_is_refused(tmp_path, cluster):
    source = with_field(tmp_path / "in", "t2m", {}) / "t2m"
    assert "`shifted`" in cluster.run(source, tmp_path / "out", status=2)["error"]


def test_a_mandatory_field_of_another_variable_does_not_matter(tmp_path, cluster):
    cluster.run(with_field(tmp_path / "in", "d2m", {}), tmp_path / "out", "--var=t2m")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), weather(3))


@pytest.mark.parametrize("node", ["", "t2m", "time"], ids=["group", "variable", "coordinate"])
def test_an_optional_field_is_ignored(tmp_path, cluster, node):
    source = with_field(tmp_path / "in", node, {"must_understand": False})
    cluster.run(source, tmp_path / "out", "--var=t2m")
    xr.testing.assert_equal(open_zarr(tmp_path / "out"), weather(3))
