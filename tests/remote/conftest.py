"""A cluster with two users that serves its HTTPS API."""

import pytest

from support import Cluster
from support.clients.laptop import Institute


@pytest.fixture(scope="session")
def institute(tmp_path_factory):
    """Shared by the tests that kill no node."""
    home = tmp_path_factory.mktemp("institute")
    with Cluster(home) as cluster:
        yield Institute(cluster, home, 2)


@pytest.fixture
def dest(institute, tmp_path):
    """A new name in ada's folder."""
    return str(institute.ada / f"{tmp_path.name}.zarr")
