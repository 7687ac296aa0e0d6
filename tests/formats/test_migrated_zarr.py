"""A store of Zarr format 2 after `zarr migrate v3` is read as before, or is refused."""

import json

import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.metadata.migrate_v3 import migrate_v2_to_v3

import gridshift

pytestmark = pytest.mark.filterwarnings("ignore")

VALUES = np.array([[np.nan, 280], [285, 290], [np.nan, 295]])
DATA = xr.Dataset(
    {name: (("time", "x"), VALUES, {"units": "K"}) for name in ("t", "packed")},
    {"time": xr.date_range("2019", periods=3), "x": [0, 1]},
)
ENCODING = {
    "t": {"_FillValue": -9999.0},
    "packed": {"dtype": "u1", "_FillValue": 0, "add_offset": 200.0},
}
V2 = {"zarr_format": 2, "consolidated": False}


def migrate(path):
    migrate_v2_to_v3(input_store=zarr.storage.LocalStore(path))


@pytest.fixture
def path(tmp_path):
    DATA.to_zarr(path := tmp_path / "in.zarr", encoding=ENCODING, **V2)
    migrate(path)
    return path


def remove_old_metadata(path):
    for file in [*path.rglob(".z*")]:
        file.unlink()


@pytest.mark.parametrize("is_consolidated", [False, True])
def test_it_keeps_its_masks_and_dimensions(cluster, path, tmp_path, is_consolidated):
    for zarr_format in (2, 3) if is_consolidated else ():
        zarr.consolidate_metadata(path, zarr_format=zarr_format)
    xr.testing.assert_equal(gridshift.source(path).mean("time").compute(), DATA.mean("time"))
    cluster.run(path, tmp_path / "copy", "--chunks=x=1")
    xr.testing.assert_equal(gridshift.open(tmp_path / "copy"), DATA)


def test_a_lone_array_without_names_keeps_its_mask(tmp_path):
    values = np.array([-9999.0, 1, 3])
    zarr.create_array(path := tmp_path / "t.zarr", data=values, fill_value=-9999, zarr_format=2)
    migrate(path)
    assert gridshift.source(path).t.mean().item() == 2


def test_xarrays_view_of_its_old_metadata_is_a_source(path):
    xr.testing.assert_equal(gridshift.source(xr.open_zarr(path, **V2)).compute(), DATA)


def test_a_variable_that_was_added_in_the_old_format_is_found(path):
    DATA.t.rename("u").drop_vars(["time", "x"]).to_zarr(path, mode="a", **V2)
    xr.testing.assert_equal(gridshift.source(path).compute(), DATA.assign(u=DATA.t))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    "change",
    [
        lambda group: group["t"].resize((2, 2)),
        lambda group: group["t"].attrs.update(scale_factor=2),
        lambda group: group["t"].attrs.update(_ARRAY_DIMENSIONS=["x", "time"]),
        lambda group: group["time"].attrs.update(units="hours since 2000-01-01"),
        lambda group: group.attrs.update(title="new"),
    ],
    ids=["shape", "packing", "dimensions", "dates", "global"],
)
def test_it_is_refused_once_one_set_of_metadata_has_changed(path, zarr_format, change):
    change(zarr.open_group(path, zarr_format=zarr_format, use_consolidated=False))
    with pytest.raises(gridshift.RequestRefused, match="formats 2 and 3"):
        gridshift.source(path).t.mean().compute()


def test_without_its_old_metadata_it_is_refused_until_the_masks_are_stated(cluster, path, tmp_path):
    remove_old_metadata(path)
    refusal = cluster.run(path, tmp_path / "out", "--var=packed", status=2)["error"]
    assert "dimension_names" in refusal

    for file in path.glob("*/zarr.json"):
        array = json.loads(file.read_text())
        array["dimension_names"] = array["attributes"].pop("_ARRAY_DIMENSIONS")
        if file.parent.name in ENCODING:
            array["attributes"]["missing_value"] = array["fill_value"]
        file.write_text(json.dumps(array))
    xr.testing.assert_equal(gridshift.source(path).compute(), DATA)


@pytest.mark.parametrize("has_old_metadata", [True, False])
def test_names_of_dimensions_alone_do_not_unmask_it(path, has_old_metadata):
    for file in path.glob("*/zarr.json"):
        array = json.loads(file.read_text())
        array["dimension_names"] = array["attributes"]["_ARRAY_DIMENSIONS"]
        file.write_text(json.dumps(array))
    if has_old_metadata:
        xr.testing.assert_equal(gridshift.source(path).compute(), DATA)
    else:
        remove_old_metadata(path)
        with pytest.raises(gridshift.RequestRefused, match="marks missing values"):
            gridshift.source(path).t.compute()


def test_a_store_of_format_3_with_keys_of_format_2_is_not_taken_for_one(tmp_path):
    keys = {"chunk_key_encoding": {"name": "v2", "separator": "."}}
    data = DATA.fillna(0).astype(int)
    data.to_zarr(tmp_path / "in", encoding=dict.fromkeys(data.variables, keys))
    xr.testing.assert_equal(gridshift.source(tmp_path / "in").compute(), data)


def test_an_append_leaves_it_as_it_is(path):
    later = gridshift.source(DATA.assign_coords(time=xr.date_range("2020", periods=3)))
    with pytest.raises(gridshift.RequestRefused, match="would outdate"):
        later.to_zarr(path, append_dim="time")
    xr.testing.assert_equal(gridshift.source(path).compute(), DATA)


def test_an_append_without_its_old_metadata_is_refused(path):
    remove_old_metadata(path)
    later = gridshift.source(DATA.assign_coords(time=xr.date_range("2020", periods=3)))
    with pytest.raises(gridshift.RequestRefused, match="does not name its dimensions"):
        later.to_zarr(path, append_dim="time")


def test_a_result_still_opens(path, tmp_path):
    gridshift.source(path).to_zarr(result := tmp_path / "result", **V2)
    migrate(result)
    xr.testing.assert_equal(gridshift.open(result), DATA)
