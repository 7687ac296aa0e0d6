"""What the packages declare is what the tests use."""

import re
import tomllib

import pytest
from packaging.requirements import Requirement
from packaging.version import Version

from support import ROOT


def read(name: str) -> dict:
    return tomllib.loads((ROOT / name).read_text())


DECLARED = [Requirement(line) for line in read("pyproject.toml")["project"]["dependencies"]]


@pytest.mark.parametrize("name", ["xarray", "zarr"])
def test_the_lower_bound_is_the_oldest_version_that_is_tested(name):
    """These two change their interfaces often. The lock file has a version for each Python."""
    (bound,) = next(needed.specifier for needed in DECLARED if needed.name == name)
    locked = [
        package["version"] for package in read("uv.lock")["package"] if package["name"] == name
    ]
    assert (bound.operator, Version(bound.version)) == (">=", min(map(Version, locked)))


def test_the_conda_recipe_has_the_wheels_version_and_requirements():
    recipe = (ROOT / "packaging/conda/recipe.yaml").read_text()
    assert f'version: "{read("Cargo.toml")["workspace"]["package"]["version"]}"' in recipe
    to_run = re.findall(r"- (.+)", recipe.split("  run:\n")[1].split("\n\n")[0])
    assert set(map(Requirement, to_run)) == {Requirement("python"), *DECLARED}
