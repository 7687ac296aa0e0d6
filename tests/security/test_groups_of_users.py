"""The nodes write nothing outside a user's DEST, so the client keeps a consolidated root true."""

import pytest
import xarray as xr
import zarr

from support import wait_until
from support.multi_user import MEAN, MultiUserCluster

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


def test_a_users_group_is_listed_truly_or_not_at_all(new_cluster, tmp_path):
    def years() -> dict[str, int]:
        groups = zarr.open_consolidated(root).group_keys()
        return {own: xr.open_zarr(root, group=own).sizes["time"] for own in groups}

    site = MultiUserCluster(new_cluster(1), tmp_path)
    zarr.create_group(root := site.ada / "archive.zarr")
    for group in "ab":
        site.run("ada", site.era, root / group, *MEAN, "--isel=time=0:100")
    zarr.consolidate_metadata(root)

    site.run("ada", site.era, root / "a", *MEAN, "--update")
    assert (whole := years()["a"]) > years()["b"] == 1

    job = site.run("ada", site.era, root / "b", *MEAN, "--update", "--detach")["job"]
    wait_until(lambda: site.cluster.status(job)["state"] == "committed", "the update")
    assert years() == {"a": whole}
    assert not site.command("ada", "wait", site.folder, job)["warnings"]
    assert years() == {"a": whole, "b": whole}

    site.command("ada", "delete", root / "a", "--cluster", site.folder)
    assert years() == {"b": whole}
