"""The command line, Python and the reference all take their reductions from the registry."""

import inspect
import subprocess

import pytest
import xarray as xr

import gridshift as gs
from gridshift.api.registry import reductions
from support import BINARY, ROOT, gridshift

SOURCE = "synth://?years=2019..2019&grid=2x2"


@pytest.fixture(scope="module")
def declared() -> list[dict]:
    return gridshift("reductions")["reductions"]


def test_each_is_in_the_help_and_the_reference_and_is_a_method(declared):
    run_help = subprocess.check_output([BINARY, "run", "--help"], text=True)
    listed = run_help.partition("--reduce <OP>")[2].partition("--by")[0]
    reference, t2m = (ROOT / "docs/reference.md").read_text(), gs.source(SOURCE)["t2m"]

    for spec in (it for it in declared if it["inputs"] == 1):
        name, parameters = spec["name"], spec["parameters"]
        assert f" {name}" in listed
        assert f"`{name}`" in reference
        assert name in dir(t2m)
        method = getattr(t2m.resample(time="YS"), name)
        assert spec["help"] in method.__doc__
        assert {it["name"] for it in parameters} <= set(inspect.signature(method).parameters)
        parsers = reductions()[name].parameters
        examples = {it["name"]: parsers[it["name"]].parse(it["example"]) for it in parameters}
        assert method(**examples).plan().sub_shuffles == 1


def test_a_reduction_of_two_variables_is_refused_with_the_reason():
    outcome = gridshift("plan", SOURCE, "--reduce=cov", status=2)
    assert "it takes 2 variables, and is given 1" in outcome["error"]
    with pytest.raises(gs.RequestRefused, match="takes 2 variables"):
        gs.source(SOURCE).agg(["cov"], "time").plan()


def test_each_reduction_has_parameters_of_its_own(cluster, tmp_path):
    t2m = gs.source(SOURCE)["t2m"]

    def run(computation, name) -> xr.Dataset:
        return computation.to_zarr(tmp_path / name, cluster=cluster.location)

    together = run(t2m.agg(["var", "std:ddof=5", "quantile:0.3:method=lower"], "time"), "all")

    alone = {
        "var": t2m.var("time"),
        "std": t2m.std("time", ddof=5),
        "quantile": t2m.quantile(0.3, "time", method="lower"),
    }
    for name, computation in alone.items():
        found, expected = together[f"t2m_{name}"], run(computation, name)["t2m"]
        assert found.values.tobytes() == expected.values.tobytes()
        assert found.attrs["cell_methods"] == expected.attrs["cell_methods"]
    assert (together["t2m_std"] ** 2 > 1.0001 * together["t2m_var"]).all()
