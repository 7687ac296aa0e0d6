"""Members and levels of GRIB files have the labels that cfgrib gives them."""

import numpy as np
import pytest
import xarray as xr

import gridshift
from support.data.grib import message, open_grib

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.recent]

FIELD = np.arange(15.0).reshape(5, 3)


def check_is_cfgribs(path, messages, dim: str):
    path.write_bytes(b"".join(messages))
    (expected,) = open_grib(path).values()
    found = gridshift.source(path)[expected.name].compute()
    assert found.dims == expected.dims
    xr.testing.assert_equal(found[dim].variable, expected[dim].variable)
    np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize("definition", [23, 26, 27, 30, 31, 40])
def test_the_members_of_ecmwfs_local_definitions(tmp_path, definition):
    keys = {"setLocalDefinition": 1, "localDefinitionNumber": definition}
    members = (message(FIELD + number, 1, **keys, number=number) for number in (1, 2, 3))
    check_is_cfgribs(tmp_path / "in.grib", members, "number")


@pytest.mark.parametrize(
    ("edition", "kind"),
    [(1, "potentialVorticity"), (2, "potentialVorticity"), (2, "snowLayer"), (2, "hybridHeight")],
)
def test_rarer_types_of_level(tmp_path, edition, kind):
    levels = (message(FIELD + at, edition, typeOfLevel=kind, level=at) for at in (1500, 2000))
    check_is_cfgribs(tmp_path / "in.grib", levels, kind)
