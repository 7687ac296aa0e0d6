"""The Python client in a real Jupyter kernel, driven through the notebook protocol."""

import base64
from collections.abc import Iterator

import psutil
import pytest
from jupyter_client.manager import KernelManager

from support.clients.page import browser, chromium
from support.data.archives import synthetic

PATIENCE_S = 300


class Notebook:
    def __init__(self, folder, sockets):
        # Over TCP, Jupyter chooses ports that anybody may take before the kernel has bound them.
        self.kernel = KernelManager(transport="ipc", ip=str(sockets / "kernel"))
        self.kernel.start_kernel(cwd=folder)
        self.client = self.kernel.client()
        self.client.start_channels()
        self.client.wait_for_ready(PATIENCE_S)

    def run(self, cell: str) -> Iterator[dict]:
        """Runs a cell, and yields its outputs as they arrive."""
        request = self.client.execute(cell, stop_on_error=False)
        while True:
            message = self.client.get_iopub_msg(timeout=PATIENCE_S)
            if message["parent_header"].get("msg_id") != request:
                continue
            if message["content"].get("execution_state") == "idle":
                return
            if message["msg_type"] not in ("status", "execute_input"):
                yield {"kind": message["msg_type"], **message["content"]}

    def define_yearly_maxima(self, source: str):
        cell = f"import gridshift; job = gridshift.source({source!r}).resample(time='YS').max()"
        assert not list(self.run(cell))


@pytest.fixture
def notebook(tmp_path, tmp_path_factory, monkeypatch):
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path / "ipython"))
    notebook = Notebook(tmp_path, sockets=tmp_path_factory.mktemp("ipc"))  # A short path.
    yield notebook
    notebook.client.stop_channels()
    notebook.kernel.shutdown_kernel(now=True)


def test_a_plan_is_a_table_and_progress_is_one_bar(notebook):
    notebook.define_yearly_maxima(synthetic("2019..2020", "10x20"))
    (plan,) = notebook.run("job.plan()")
    assert "<td>17,544</td>" in plan["data"]["text/html"]

    *bars, result = notebook.run("job.to_zarr('out.zarr', threads=1)")
    assert [bar["kind"] for bar in bars].count("display_data") == 1
    assert '<progress value="1.000">' in bars[-1]["data"]["text/html"]
    assert "t2m_count" in result["data"]["text/html"]


def test_arrays_a_plot_and_a_client_show_in_a_browser(notebook, cluster):
    if not chromium():
        pytest.skip("no chromium on the PATH; install it, or name it in CHROMIUM")
    cells = [
        f"import gridshift; ds = gridshift.source({synthetic('2019..2020', '10x20')!r}); ds",
        "ds.t2m",
        f"client = gridshift.Client({str(cluster.location)!r}); ds.t2m.max('time').plot();",
        "ds.t2m.max('time').to_netcdf('max.nc'); client",
    ]
    outputs = [output for cell in cells for output in notebook.run(cell)]
    assert [output for output in outputs if "data" not in output] == []
    (picture,) = (own["data"]["image/png"] for own in outputs if "image/png" in own["data"])

    with browser() as running:
        tab = running.new_page()
        tab.set_content("".join(output["data"].get("text/html", "") for output in outputs))
        shown = tab.inner_text("body")
    wanted = ["gridshift.Dataset (14.2 MB)", "gridshift.DataArray (14.0 MB)", "17544", "2019-01-01"]
    wanted += ["not computed", "2 metre temperature", "/max.nc"]
    assert [text for text in wanted if text not in shown] == []
    assert cluster.status()["page"].partition("#")[2] not in str(outputs)
    assert base64.b64decode(picture).startswith(b"\x89PNG")


def test_the_stop_button_cancels_the_job_and_spares_the_kernel(notebook):
    notebook.define_yearly_maxima(synthetic("1980..2024", "1500x3000"))
    shown = notebook.run("job.to_zarr('out.zarr', threads=1)")
    # The second drawing, since the first is still being set up when it shows.
    assert [next(shown)["kind"] for _ in range(2)] == ["display_data", "update_display_data"]
    notebook.kernel.interrupt_kernel()
    *_, bar, error = shown
    assert "cancelled" in bar["data"]["text/plain"]
    assert error["ename"] == "KeyboardInterrupt"
    left = psutil.Process(notebook.kernel.provisioner.pid).children(recursive=True)
    assert [process.cmdline()[1] for process in left] == ["serve"], "only the idle engine"
    assert [it["kind"] for it in notebook.run("job.plan()")] == ["execute_result"]
