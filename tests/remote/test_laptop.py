"""A client that has nothing but an address and a token, on a slow network that fails."""

import os
import shutil
import signal
import threading

import iris_sample_data
import pytest

import gridshift as gs
from support import ROOT, Cluster, chunk_hashes, gridshift, wait_until
from support.clients.laptop import Institute
from support.faults.link import Link
from support.pages import BLOCK, END_OF_BLOCK, as_one_script, follow

ENDLESS = 'institute.source("synth://?years=1700..2200&grid=225x450").t2m.mean("time")'


def finished(laptop, line="") -> str:
    printed, log = laptop.communicate(line)
    assert laptop.returncode == 0, printed + log
    return printed


def python_blocks(page: str) -> list[tuple[str, str, str]]:
    """The page's examples, but for those that start or use a cluster of their own."""
    blocks = BLOCK.findall((ROOT / page).read_text())
    return [block for block in blocks if block[0] == "python" and "Client(" not in block[1]]


def replaced(blocks, *pairs: tuple[str, str]):
    for old, new in pairs:
        assert any(old in code for _, code, _ in blocks), old
        blocks = [(language, code.replace(old, new), shown) for language, code, shown in blocks]
    return blocks


def without_trailer(file) -> bytes:
    """A NetCDF file without its origin, which only a local client can record in full."""
    data, _, origin = file.read_bytes().rpartition(b'{"request": ')
    assert len(origin) < len(data)
    return data


def test_it_has_nothing_else(institute, tmp_path):
    script = f"""
import os, pytest, subprocess
assert subprocess.check_output(["ls", "-A", {str(institute.home)!r}]) == b""
assert not os.path.exists("/proc/self") and not hasattr(os, "fork")
for call in (gridshift.source, gridshift.open, gridshift.Client, gridshift.delete):
    with pytest.raises(gridshift.GridshiftError, match="gridshift.connect"):
        call("era.zarr")
t2m = institute.source({str(institute.era)!r}).t2m
with pytest.raises(gridshift.RequestRefused, match="function"):
    t2m.reduce(lambda values, axis: values.sum(axis), "time")
for _ in range(2):
    t2m.max("time").to_netcdf("twice.nc", memory="200MiB")
"""
    finished(institute.start_on_laptop(script, tmp_path, institute.url))


@pytest.mark.long
def test_the_main_job_and_the_tutorial_outlast_cuts_and_the_coordinator(tmp_path):
    home, here, there = (tmp_path / name for name in ("institute", "here", "there"))
    with Cluster(home) as cluster, Link((site := Institute(cluster, home, 3)).port, 0.05) as link:
        era, samples, results = site.data / "archive.zarr", site.data / "samples", site.ada
        gridshift("synth", era, "--years=2018..2021", "--grid=30x60", "--chunks=time=48")
        shutil.copytree(iris_sample_data.path, samples)
        main_job = replaced(python_blocks("README.md")[:1], ('"era.zarr"', repr(str(era))))
        main_job.append(("python", 'p90.to_zarr("p90.zarr").t2m.to_netcdf("read.nc")', ""))
        tutorial = python_blocks("docs/tutorial.md")
        blocks = main_job + replaced(tutorial, ("{iris_sample_data.path}", str(samples)))
        here.mkdir()
        printed_here = follow(blocks, here)

        stores = [(f'"{name}.zarr"', f'"{results}/{name}.zarr"') for name in ("p90", "anomaly")]
        remote = replaced(blocks, ("gridshift.source(", "institute.source("), *stores)
        # Only files are resumed, and the longest JSON here takes 2 MB.
        link.cut_every(5_000, 20_000, 50_000, 100_000, 2_500_000)
        laptop = site.start_on_laptop(as_one_script(remote), there, link.url)
        wait_until(lambda: cluster.status()["jobs"] or laptop.poll(), "the main job")
        os.kill(site.coordinator()["pid"], signal.SIGKILL)
        link.cut()
        printed_there = finished(laptop).split(END_OF_BLOCK)[:-1]

    assert link.cuts > 5
    for ours, theirs in zip(printed_here, printed_there, strict=True):
        assert "sub-shuffles" in ours or theirs == ours  # A plan is for the cluster's nodes.
    for name, array in {"p90.zarr": "t2m", "anomaly.zarr": "surface"}.items():
        assert chunk_hashes(results / name, array) == chunk_hashes(here / name, array) != {}
    for name in ("read.nc", "el-nino.png", "model-bias.png"):
        assert (there / name).read_bytes() == (here / name).read_bytes(), name
    for name in ("p90.nc", *(f"anomaly_{year}.nc" for year in range(2006, 2011))):
        assert without_trailer(there / name) == without_trailer(here / name), name


def running_job(institute, dest, laptop) -> str:
    def found():
        assert laptop.poll() is None, laptop.communicate()
        return [job["id"] for job in institute.cluster.status()["jobs"] if job["dest"] == dest]

    return wait_until(found, "the job")[0]


def test_ctrl_c_cancels_the_job(institute, dest, tmp_path):
    script = f"{ENDLESS}.to_zarr({dest!r}, progress=True)"
    laptop = institute.start_on_laptop(script, tmp_path, institute.url)
    job = running_job(institute, dest, laptop)
    laptop.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in laptop.communicate()[1]
    assert institute.cluster.wait(job, status=1)["state"] == "cancelled"


def test_a_job_outlives_its_client_and_one_that_only_follows_it(institute, dest, tmp_path):
    laptop = institute.start_on_laptop(f"{ENDLESS}.to_zarr({dest!r})", tmp_path, institute.url)
    job = running_job(institute, dest, laptop)
    laptop.kill()
    laptop.communicate()
    script = f"institute.job({job!r}).result(progress=True)"
    follower = institute.start_on_laptop(script, tmp_path, institute.url)
    assert follower.stderr.read(2).strip() == "["  # The bar is drawn.
    follower.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in follower.communicate()[1]
    assert institute.cluster.status(job)["state"] in ("queued", "running")
    assert institute.connect().job(job).cancel().state == "cancelled"


def test_a_wait_outlasts_an_outage_and_says_how_to_go_on_after_a_long_one(institute, dest):
    with Link(institute.port) as link:
        patient = institute.connect(url=link.url)
        job = eval(ENDLESS, {"institute": patient}).submit(dest)
        hasty = institute.connect(url=link.url, patience_s=0).job(job.id)
        link.is_down = True
        link.cut()
        with pytest.raises(gs.ConnectionFailed) as failure:
            hasty.wait()
        assert job.id in failure.value.__notes__[0]

        def come_back(dropped=link.dropped):
            wait_until(lambda: link.dropped > dropped + 2, "some attempts")
            gridshift("cancel", institute.folder, job.id)
            link.is_down = False

        threading.Thread(target=come_back).start()
        with pytest.raises(gs.JobCancelled):
            job.wait()
