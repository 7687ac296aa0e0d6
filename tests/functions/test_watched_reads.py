"""A function with a version reads nothing of whose change a later job would not know."""

import contextlib
import ctypes.util
import glob
import multiprocessing
import os
import socket
import sqlite3
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

import gridshift


def times(factor, **options):
    """The maxima times `factor(maximum)`. The trial's values are below 100, and real ones above."""

    def scaled(values, axis):
        return values.max(axis) * factor(values.max())

    t2m = gridshift.source("synth://?years=2019..2019&grid=2x3").t2m.isel(time=slice(9)).fillna(280)
    return t2m.reduce(gridshift.function(scaled, version="1", **options), "time")


def opens(path):
    with contextlib.suppress(FileNotFoundError), open(path):
        return [path]
    return []


LOOKS = {
    "listdir": os.listdir,
    "walk": lambda folder: [name for *_, names in os.walk(folder) for name in names],
    "iterdir": lambda folder: [*folder.iterdir()],
    "glob": lambda folder: glob.glob("*.txt", root_dir=folder),
    "rglob": lambda folder: [*folder.rglob("*.txt")],
    "open": lambda folder: opens(folder / "late.txt"),
    "exists": lambda folder: [1] * (folder / "late.txt").exists(),
    "isfile": lambda folder: [1] * os.path.isfile(folder / "late.txt"),
    "access": lambda folder: [1] * os.access(folder / "late.txt", os.R_OK),
}


@pytest.mark.parametrize("look", LOOKS.values(), ids=LOOKS)
def test_a_file_that_appears_makes_another_request(look, cluster, tmp_path):
    (folder := tmp_path / "flags[1]").mkdir()
    lazy = times(lambda _: 1 + len(look(folder)))
    for _ in range(2):
        lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    (folder / "late.txt").touch()
    with pytest.raises(gridshift.DestinationInUse):
        lazy.to_zarr(tmp_path / "out", cluster=cluster.location)


@pytest.mark.parametrize("way", ["listdir", "glob", "open", "exists"])
def test_a_folder_that_only_real_values_need_must_be_listed(way, cluster, tmp_path):
    def factor(peak):
        return 1 + (peak > 200 and len(look(folder)))

    look, folder = LOOKS[way], tmp_path / "flags[1]"
    folder.mkdir()
    with pytest.raises(gridshift.FunctionFailed, match=r"List its folder in .*files="):
        times(factor).compute(cluster=cluster.location)
    assert times(factor, files=folder).compute(cluster=cluster.location).min() > 200


def test_the_time_of_a_file_counts_if_the_function_asks_for_it(cluster, tmp_path):
    (file := tmp_path / "flag").touch()
    requests = {"size": os.path.getsize, "time": os.path.getmtime}
    lazy = {name: times(lambda _, ask=ask: 1 + ask(file)) for name, ask in requests.items()}
    for name, own in lazy.items():
        own.to_zarr(tmp_path / name, cluster=cluster.location)
    os.utime(file, (1, 1))
    lazy["size"].to_zarr(tmp_path / "size", cluster=cluster.location)
    with pytest.raises(gridshift.DestinationInUse):
        lazy["time"].to_zarr(tmp_path / "time", cluster=cluster.location)


def test_a_glob_counts_only_by_what_matches(cluster, tmp_path):
    lazy = times(lambda _: 1 + len([*tmp_path.glob("*.txt"), *glob.glob(f"{tmp_path}/*.csv")]))
    jobs = []
    for _ in range(2):
        jobs.append(lazy.submit(tmp_path / "out", cluster=cluster.location))
        jobs[-1].result()
    assert [job.status().sub_shuffles_reused for job in jobs] == [0, 1]


def test_compiled_code_is_watched_in_other_threads(cluster, tmp_path):
    def read():
        with netCDF4.Dataset(tmp_path / "factor.nc") as file:
            return float(file["factor"][0])

    def factor(peak):
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(read if peak > 200 else float).result()

    xr.DataArray([2.0], name="factor").to_netcdf(tmp_path / "factor.nc")
    with pytest.raises(gridshift.FunctionFailed, match=r"reads \S+factor.nc"):
        times(factor).compute(cluster=cluster.location)


def write_database(path, number):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute(f"pragma user_version = {number}")


def read_database(path):
    assert netCDF4  # With it, the open descriptors are watched too.
    with contextlib.closing(sqlite3.connect(path)) as database:
        return np.mean(database.execute("pragma user_version").fetchone())


@pytest.mark.parametrize(
    ("write", "read"),
    [
        (lambda path, number: path.write_bytes(bytes([number])), lambda path: np.memmap(path)[0]),
        (write_database, read_database),
    ],
    ids=["memmap", "sqlite"],
)
def test_a_file_that_is_opened_for_update_counts_as_read(write, read, cluster, tmp_path):
    write(path := tmp_path / "factor", 1)
    lazy = times(lambda _: read(path))
    lazy.to_zarr(tmp_path / "out", cluster=cluster.location)
    write(path, 2)
    with pytest.raises(gridshift.DestinationInUse):
        lazy.to_zarr(tmp_path / "out", cluster=cluster.location)


def test_a_file_of_its_own_among_the_users_settings_counts(cluster, tmp_path):
    (path := tmp_path / ".config/factor").parent.mkdir()
    path.write_text("2")
    with pytest.raises(gridshift.FunctionFailed, match=r"reads \S+/factor"):
        times(lambda peak: peak > 200 and int(path.read_text())).compute(cluster=cluster.location)


def in_a_worker(_):
    worker = multiprocessing.get_context("spawn").Process(target=int)
    worker.start()
    worker.join()
    return 2


def over_the_network(_):
    with socket.create_server(("127.0.0.1", 0)) as server:
        socket.create_connection(server.getsockname()).close()
    return 2


@pytest.mark.parametrize(
    "factor",
    [lambda _: int(subprocess.check_output(["echo", "2"])), in_a_worker, over_the_network],
    ids=["program", "worker", "network"],
)
def test_reads_that_no_watch_sees_need_the_users_word(factor, cluster):
    limits = {"memory": "400MiB", "dtype": "f8"}
    with pytest.raises(gridshift.FunctionFailed, match="reads_elsewhere=True"):
        times(factor, **limits).compute(cluster=cluster.location)
    assert (
        times(factor, reads_elsewhere=True, **limits).compute(cluster=cluster.location).min() > 400
    )


@pytest.mark.parametrize("word", ["per_cell", "reads_elsewhere"])
def test_text_does_not_pass_for_the_users_word(word):
    with pytest.raises(gridshift.RequestRefused, match="True or False"):
        gridshift.function(np.max, **{word: "False"})


def test_its_own_folders_and_a_search_for_a_library_do_not_count(cluster):
    def factor(_):
        ctypes.util.find_library("m")
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "draft").write_text("2")
            os.rename(Path(folder, "draft"), Path(folder, "factor"))
            return int(next(Path(folder).iterdir()).read_text())

    assert times(factor).compute(cluster=cluster.location).min() > 400
