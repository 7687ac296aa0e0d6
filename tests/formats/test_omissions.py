"""A result that lacks a coordinate or a group of its source says so."""

import json
import warnings

import netCDF4
import numpy as np
import pytest

import gridshift
from support.data.archives import weather

DATA = weather(4, (2, 2)).assign_coords(height=("lat", [1.0, 2.0]))


def save(data, path, **options):
    if path.suffix == ".nc":
        data.to_netcdf(path, **options)
    else:
        data.to_zarr(path, consolidated=False, **options)
    return path


@pytest.mark.parametrize("name", ["in.zarr", "in.nc"])
def test_a_copy_names_the_groups_and_labels_that_it_lacks(cluster, tmp_path, name):
    whole = save(DATA, tmp_path / f"whole_{name}")
    source = save(DATA.assign_coords(level=[1, 2]), tmp_path / name)
    save(DATA.rename(t2m="inner"), source, group="inner", mode="a")

    told = cluster.run(source, tmp_path / "copy")["warnings"]
    assert [text.partition(":")[0] for text in told] == ["leaving out inner", "leaving out level"]
    assert not cluster.run(source, tmp_path / "one", "--var=t2m")["warnings"]
    assert not cluster.run(whole, tmp_path / "whole")["warnings"]

    lazy = gridshift.source(source)
    for copy in (lazy.compute, lambda: lazy.chunk(time=1).to_zarr(tmp_path / "stored")):
        with pytest.warns(UserWarning, match="leaving out") as caught:
            copy()
        assert any("level" in str(warning.message) for warning in caught)
    with warnings.catch_warnings(action="error", category=UserWarning):
        lazy.t2m.compute()
        gridshift.source(whole).compute()


def test_a_named_variable_names_a_coordinate_that_cannot_be_read(cluster, tmp_path):
    source = save(DATA, tmp_path / "in.zarr")
    array = json.loads((file := source / "height/zarr.json").read_text())
    file.write_text(json.dumps(array | {"codecs": [*array["codecs"], {"name": "unknown"}]}))
    (told,) = cluster.run(source, tmp_path / "copy", "--var=t2m")["warnings"]
    assert told.startswith("the coordinate height is not carried over")


def test_a_copy_keeps_attributes_of_compound_types(cluster, tmp_path):
    with netCDF4.Dataset(source := save(DATA, tmp_path / "in.nc"), "a") as file:
        kind = np.dtype([("serial", "i4"), ("gain", "f8")], align=True)
        file.createCompoundType(kind, "sensor")
        file["t2m"].sensor = file.sensor = np.array((7, 0.5), kind)
    cluster.run(source, tmp_path / "copy")
    copy = gridshift.open(tmp_path / "copy")
    assert copy.sensor == copy.t2m.sensor == {"serial": 7, "gain": 0.5}
    gridshift.source(source).to_netcdf(tmp_path / "copy.nc", cluster=cluster.location)
    with netCDF4.Dataset(tmp_path / "copy.nc") as file:
        assert json.loads(file.sensor) == copy.sensor
