"""What a release left of each kind of write, finished or killed, is safe with this version.

The states come from `support/data/recorded_writes.py`. These tests name no record of the commit
protocol, so they hold whatever becomes of it.
"""

import functools
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import gridshift as gs
from gridshift.errors import DestinationInUse, GridshiftError
from support import files, gridshift
from support.data import repositories
from support.data.recorded_writes import (
    FIRST_YEAR,
    FORMATS,
    GRID,
    RECORDS,
    WRITES,
    maxima,
    recorded,
    restore,
)
from support.data.synthetic_reference import hours_of, values

VERSIONS = sorted(path.name.removesuffix(".tar.xz") for path in RECORDS.iterdir())
STATES = [f"{version}/{label}" for version in VERSIONS for label in recorded(version)]
EDITS = ("append", "region", "variable", "foreign")
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@functools.cache
def year_of(seed: int, year: int, last_day: str = "12-31") -> np.ndarray:
    """Each cell's maximum and count."""
    hours = hours_of(year, year)
    hours = hours[hours <= np.datetime64(f"{year}-{last_day}T23").astype(np.int64)]
    series = values(seed, GRID, hours[:, None, None], *np.indices(GRID))
    return np.stack([np.nanmax(series, axis=0), np.isfinite(series).sum(axis=0)])


def holds(found: xr.Dataset, seeds: dict[str, list[int]] | None, last_day="12-31") -> bool:
    """Whether `found` has exactly these variables, with their labels, values and counts."""
    if {name for name in found.data_vars if not name.endswith(("_count", "_bnds"))} != set(
        seeds or ()
    ):
        return False
    for name, own in (seeds or {}).items():
        years = range(FIRST_YEAR, FIRST_YEAR + len(own))
        days = ["12-31"] * (len(own) - 1) + [last_day]
        expected = np.stack(list(map(year_of, own, years, days)), axis=1)
        if found.time.dt.year.values.tolist() != list(years):
            return False
        if not np.array_equal([found[name], found[f"{name}_count"]], expected):
            return False
    return True


class State:
    def __init__(self, label: str, request, tmp_path, monkeypatch):
        version, place, self.kind, self.name, self.moment = label.split("/")
        self.write, self.how, home = WRITES[self.kind], FORMATS[self.name], tmp_path / "home"
        self.dest = f"{home}/{self.name}"
        if place == "bucket":
            s3 = request.getfixturevalue("s3")
            for variable, value in s3.env.items():
                monkeypatch.setenv(variable, value)
            home, self.dest = s3.path(bucket := s3.bucket()), f"{bucket}/{self.name}"
        restore(version, label.partition("/")[2], home)
        self.folder: Path = home / self.name

    def by_other_programs(self) -> xr.Dataset:
        if self.name.endswith(".icechunk"):
            return repositories.read(self.folder)
        return xr.open_zarr(self.folder, chunks=None).load()

    def require(self, seeds):
        assert holds(self.by_other_programs(), seeds)
        if self.kind != "foreign":
            assert holds(gs.open(self.dest), seeds)
            assert gridshift("verify", self.dest)["complete"]


@pytest.fixture
def state(label, request, tmp_path, monkeypatch):
    return State(label, request, tmp_path, monkeypatch)


def opens_whole_or_not_at_all(state: State):
    try:
        found = gs.open(state.dest).load()
    except GridshiftError:
        assert state.moment != "finished" or state.kind in ("delete", "foreign")
        return
    last_day = "06-30" if state.kind == "update" else "12-31"
    is_old = state.moment != "finished" and holds(found, state.write.before, last_day)
    assert is_old or holds(found, state.write.after)


@pytest.mark.parametrize("label", STATES)
def test_it_is_finished_and_takes_an_update_an_append_and_a_deletion(state):
    opens_whole_or_not_at_all(state)

    if (state.kind, state.name, state.moment) == ("append", "v3.icechunk", "applied"):
        # That commit is the whole append, so the repeat finds its labels there.
        with pytest.raises(gs.RequestRefused, match="would repeat"):
            state.write.change(state.dest, state.how)
    elif state.moment != "finished":
        # A plain run does not resume what a release with other answers has begun.
        mode = {"mode": "update"} if state.kind == "run" else {}
        state.write.change(state.dest, state.how | mode)
    if state.kind == "delete":
        assert not files(state.folder)
        WRITES["run"].change(state.dest, state.how)
    seeds = state.write.after or WRITES["run"].after
    state.require(seeds)

    year = FIRST_YEAR + len(seeds["t2m"])
    longer = maxima(f"{FIRST_YEAR}", f"{year}", seed := seeds["t2m"][0])
    if state.kind in EDITS:
        # An update would undo the edit.
        with pytest.raises(DestinationInUse):
            longer.to_zarr(state.dest, mode="update", **state.how)
    else:
        longer.to_zarr(state.dest, mode="update", **state.how)
        seeds, year = {"t2m": [seed] * (len(seeds["t2m"]) + 1)}, year + 1
    state.require(seeds)

    more = [maxima(f"{year}", f"{year}", own[-1]).rename(name) for name, own in seeds.items()]
    gs.merge(more).to_zarr(state.dest, append_dim="time")
    state.require({name: [*own, own[-1]] for name, own in seeds.items()})

    if state.kind == "foreign":
        assert not files(state.folder / "__gridshift")
    else:
        gs.delete(state.dest)
        assert not files(state.folder)


@pytest.mark.parametrize(
    "label", [label for label in STATES if "/foreign/" not in label and "/finished" not in label]
)
def test_it_is_deleted_without_being_finished(state):
    gs.delete(state.dest)
    assert not files(state.folder)
