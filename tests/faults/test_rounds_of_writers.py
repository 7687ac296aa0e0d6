"""Four processes change one chunk of a store at once, round after round, and no call may fail.

`GRIDSHIFT_EXAMPLES=200` gives each of the five kinds of store 200 rounds, and not 2 (journal 3001).
"""

import multiprocessing
import os
import random
import warnings
from concurrent.futures import ProcessPoolExecutor

import pytest
import xarray as xr

import gridshift as gs
from support import gridshift
from support.data.archives import weather, write

ROUNDS = int(os.environ.get("GRIDSHIFT_EXAMPLES", 2))
ROUNDS_PER_STORE = 10
WRITERS = 4
SHARED_DAY = WRITERS
DATA = weather(SHARED_DAY + 1 + ROUNDS_PER_STORE, (3, 4)).round()
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


def edit(together, source, store, cluster, step, day, number):
    """Makes one writer's call, once all writers are ready."""
    warnings.filterwarnings("ignore", "Consolidated metadata")
    warnings.filterwarnings("error", "another program has changed|cannot remove")
    t2m = gs.source(store if step == "add one" else source, absent_chunks="fill").t2m
    one_day = t2m.isel(time=slice(day, day + 1))
    data, how = {
        "rewrite": (one_day + number, {"region": "auto"}),
        "add one": (one_day + 1, {"region": "auto"}),
        "append": (one_day, {"append_dim": "time"}),
        "add a map": (t2m.isel(time=day, drop=True).rename(f"map{number}"), {"mode": "a"}),
    }[step]
    together.wait()
    data.to_zarr(store, cluster=cluster, same_units=True, **how)


def expect(held: xr.Dataset, step, day, number) -> xr.Dataset:
    if step == "append":
        return xr.concat([held, DATA.isel(time=[day])], "time", data_vars="minimal")
    if step == "add a map":
        return held.assign({f"map{number}": DATA.t2m.isel(time=day, drop=True)})
    held = held.copy(deep=True)
    held.t2m[day] = held.t2m[day] + 1 if step == "add one" else DATA.t2m[day] + number
    return held


@pytest.mark.timeout(600 + 60 * ROUNDS)
@pytest.mark.parametrize(
    "kind", ["ours.zarr", "theirs.zarr", "ours.icechunk", "bucket/ours.zarr", "bucket/theirs.zarr"]
)
def test_every_simultaneous_writer_arrives_once(request, new_cluster, tmp_path, monkeypatch, kind):
    s3 = request.getfixturevalue("s3") if kind.startswith("bucket") else None
    for variable, value in s3.env.items() if s3 else ():
        monkeypatch.setenv(variable, value)
    cluster, draw = new_cluster(1).location, random.Random(kind)
    source, home = write(DATA, tmp_path / "in.zarr", {"time": 5}), s3.bucket() if s3 else tmp_path
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(WRITERS, context) as writers:
        together = manager.Barrier(WRITERS, timeout=300)
        for turn in range(ROUNDS):
            if turn % ROUNDS_PER_STORE == 0:
                store = f"{home}/{turn}-{os.path.basename(kind)}"
                held = DATA.isel(time=slice(SHARED_DAY + 1))
                if "theirs" in kind:
                    opened = gs.stores.zarr_store(store, read_only=False)
                    held.to_zarr(opened, zarr_format=draw.choice([2, 3]))
                else:
                    gs.source(source).sel(time=held.time).to_zarr(store, cluster=cluster)
            calls = []
            for writer in range(WRITERS):
                step = draw.choice(["rewrite", "add one", "add a map" if writer else "append"])
                day = {"add one": SHARED_DAY, "append": held.sizes["time"]}.get(step, writer)
                calls.append((step, day, WRITERS * turn + writer))
                held = expect(held, *calls[-1])
            print(turn, calls)
            where = (together, source, store, cluster)
            for call in [writers.submit(edit, *where, *call) for call in calls]:
                call.result()
            if "ours" in kind:
                gridshift("verify", store)
            opened = gs.open(store) if "ours" in kind else xr.open_zarr(gs.stores.zarr_store(store))
            xr.testing.assert_equal(opened, held)
