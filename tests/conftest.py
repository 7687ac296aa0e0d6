"""Fixtures that always clean up, and the rule that CI skips nothing."""

import contextlib
import itertools
import os
import subprocess
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

from support import Cluster, S3Server
from support.data.both import Both
from support.servers.clouds import AzureServer, GcsServer
from support.servers.gcs import GcsModel

pytest_plugins = ["support.budgeted", "support.durations"]

IN_CI = os.environ.get("CI") == "true"

# Tests write an archive, close it, and at once count what is read of it. Their nodes are told that
# it is at rest. `test_recent_files.py`, the promises on files, and all local runs keep the default.
Cluster.settle_time = "0s"

settings.register_profile(
    "gridshift",
    deadline=None,
    derandomize=True,
    print_blob=True,
    suppress_health_check=list(HealthCheck),
)
settings.register_profile("new cases", settings.get_profile("gridshift"), derandomize=False)


def pytest_addoption(parser):
    parser.addoption("--new-cases", action="store_true", help="property tests draw other cases")


def pytest_configure(config):
    settings.load_profile("new cases" if config.getoption("--new-cases") else "gridshift")


def fail_if_skipped(report):
    # pytest reports an expected failure as a skip, although the test has run.
    if IN_CI and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"a skip is a failure in CI: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return fail_if_skipped((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return fail_if_skipped((yield))


@pytest.fixture(scope="session", autouse=True)
def index_cache(tmp_path_factory) -> Path:
    """Keeps the indexes of the tests' file sets out of the account's own cache."""
    os.environ["XDG_CACHE_HOME"] = str(tmp_path_factory.mktemp("cache"))
    return Path(os.environ["XDG_CACHE_HOME"], "gridshift/index")


@pytest.fixture(scope="session", autouse=True)
def clusters_run_small_requests():
    """A test that gives `compute` a cluster is about its nodes, however small the input is."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("gridshift.api.computation._MAX_INPUT_BYTES_BESIDE_CLUSTER", 1)
        yield


@pytest.fixture
def new_cluster(tmp_path):
    """`new_cluster(nodes, *node_options, location=, env=)` starts a cluster for this test."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def new(nodes, *options, **where) -> Cluster:
            cluster = stack.enter_context(Cluster(tmp_path / f"cluster{next(numbers)}", **where))
            stack.callback(lambda: print(cluster.logs()))  # Shown if the test fails.
            if nodes:
                cluster.add(nodes, *options)
            return cluster

        yield new


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three nodes, shared by the tests that inject no fault."""
    with Cluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.add(3)
        yield cluster


@pytest.fixture(autouse=True)
def no_internal_errors(monkeypatch):
    """A job would hide an internal error of `compute` in memory, by giving the right values."""
    monkeypatch.setattr("gridshift.result.in_memory.warn_of_internal_error", pytest.fail)


@pytest.fixture
def new_both(cluster, tmp_path):
    """`new_both(name=dataset)` stores archives, to run the same code on xarray and on Gridshift."""
    return lambda **archives: Both(tmp_path, cluster, **archives)


@pytest.fixture(scope="session")
def s3(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="session")
def azure(tmp_path_factory):
    with AzureServer(tmp_path_factory.mktemp("azure")) as server:
        yield server


@pytest.fixture(scope="session")
def gcs():
    with GcsServer() as server:
        yield server


@pytest.fixture
def writable_gcs():
    with GcsModel() as server:
        yield server


@pytest.fixture
def new_volume(tmp_path):
    """Makes a small file system, in a mount namespace that ends with the test."""
    script = 'mount -t tmpfs -o "$1" none "$0" && echo && exec cat'
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}

    def mount(mib: int, inodes=100_000) -> Path:
        (folder := tmp_path / "volume").mkdir()
        command = ["unshare", "-m", "sh", "-c", script, folder, f"size={mib}m,nr_inodes={inodes}"]
        holder = stack.enter_context(subprocess.Popen(command, **pipes))
        if not holder.stdout.readline():
            pytest.skip("this account cannot mount a file system")
        return Path(f"/proc/{holder.pid}/root{folder}")

    with contextlib.ExitStack() as stack:
        yield mount
