"""No error quotes the query of a URL, whichever argument has held it."""

import json

import pytest

import gridshift as package
from support import gridshift
from support.servers.clouds import WebServer, files_in

SOURCE = "synth://?years=2000&grid=4x8"


@pytest.fixture
def signed(tmp_path):
    with WebServer(files_in(tmp_path)) as server:
        yield f"{server.origin}/absent.nc?sig=SECRET&expires=1"


@pytest.mark.parametrize(
    "options",
    [["--plan"], ["--regrid"], ["--regrid=45", "--regrid-weights"], ["--reduce=mean", "--regions"]],
)
def test_a_command_hides_the_query_of_a_file_that_it_cannot_read(tmp_path, signed, options):
    refusal = gridshift("run", SOURCE, tmp_path / "out.zarr", *options, signed, status=2)
    assert "absent.nc" in refusal["error"]
    assert "SECRET" not in json.dumps(refusal)


@pytest.mark.parametrize(
    "change", [("", ""), ("//", "//ada:SECRET@"), ("sig=SECRET&expires=1", "SECRET"), ("ab", "a b")]
)
def test_python_hides_the_secrets_of_a_netcdf_dest(signed, change):
    with pytest.raises(package.RequestRefused) as refusal:
        package.source(SOURCE).t2m.mean("time").to_netcdf(signed.replace(*change))
    assert "SECRET" not in repr(refusal.value)
