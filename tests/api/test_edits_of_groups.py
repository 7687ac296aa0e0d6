"""Edits of a group that inherits labels from the groups above it."""

import pytest
import xarray as xr

import gridshift as gs
from support.data.archives import weather, write

DATA = weather(8, (3, 4))
EARLY = DATA.isel(time=slice(4))
pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    ("steps", "how"),
    [
        (slice(4, 8), {"append_dim": "time"}),
        (slice(4), {"region": {"time": "auto"}}),
        (slice(4), {"mode": "a"}),
    ],
    ids=["append", "region", "variable"],
)
def test_new_labels_must_equal_the_inherited_ones(tmp_path, cluster, zarr_format, steps, how):
    groups = {"/": DATA.drop_dims("time"), "/model/daily": EARLY}
    xr.DataTree.from_dict(groups).to_zarr(root := tmp_path / "tree.zarr", zarr_format=zarr_format)
    new = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 2})).isel(time=steps)
    where = {"store": root / "model/daily", "cluster": cluster.location, **how}
    with pytest.raises(gs.RequestRefused, match="inherits its labels along lat"):
        new.isel(lat=slice(None, None, -1)).to_zarr(**where)
    new.to_zarr(**where)
    stored = xr.open_datatree(root, engine="zarr")["model/daily"].to_dataset()
    xr.testing.assert_equal(stored, DATA.isel(time=slice(steps.stop)))


def test_a_group_does_not_outgrow_the_labels_that_it_inherits(tmp_path, cluster):
    xr.DataTree.from_dict({"/": EARLY, "/qc": EARLY}).to_zarr(root := tmp_path / "tree.zarr")
    new = gs.source(write(DATA.drop_vars("time"), tmp_path / "in.zarr", {"time": 2}))
    with pytest.raises(gs.RequestRefused, match="inherits its labels along time"):
        new.to_zarr(root / "qc", append_dim="time", cluster=cluster.location)
