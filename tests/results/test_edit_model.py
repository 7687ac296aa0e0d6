"""Random edits of a store that xarray wrote from a NetCDF file, compared after each with a model.

`test_store_model.py` does the same for Gridshift's own results.
"""

import contextlib
import datetime
import itertools
import random
import shutil

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr

import gridshift
from support import files, tree_hashes
from support.data.realistic import regional_model, station_network
from support.data.repositories import commit, repository
from support.faults import Gate

DAYS = 60
SIDE_GROUP = xr.Dataset({"t2m": ("member", [1.0, 2.0])}, attrs={"title": "control"})
pytestmark = pytest.mark.filterwarnings("ignore")


class Killed(BaseException):
    """Stands for the death of the Python whose engine was killed."""


class Model:
    """Each `do_` method takes one step on the store, and makes `held` what must follow from it."""

    def __init__(self, home, kind, s3, cluster, draw):
        self.home, self.s3, self.cluster, self.draw = home, s3, cluster, draw
        self.is_repository, self.numbers = kind == "repository", itertools.count(1)
        self.folder = home / ("out.icechunk" if self.is_repository else "out")
        self.dest = f"{s3.bucket()}/out" if s3 else str(self.folder)
        self.folder = s3.path(self.dest) if s3 else self.folder
        self.archive = xr.load_dataset(
            self.saved(draw.choice([regional_model, station_network])(DAYS))
        )
        self.held, self.backup = self.archive.isel(time=slice(5)).copy(deep=True), None
        self.create(2 if kind == "format 2" else 3)

    def create(self, zarr_format):
        if self.is_repository:
            import icechunk

            self.held.t2m.attrs.pop("bias", None)  # Icechunk stores no NaN in an attribute.
            icechunk.Repository.create(icechunk.local_filesystem_storage(self.dest))
        chunks = tuple(
            self.draw.choice([3, 4]) if dim == "time" else 2 for dim in self.held.t2m.dims
        )
        encoding = {"filters": [numcodecs.BitRound(20), numcodecs.Shuffle(4)]}
        if zarr_format == 3:
            encoding = self.draw.choice([{}, {"shards": tuple(2 * edge for edge in chunks)}])
        how = {"zarr_format": zarr_format, "consolidated": not self.is_repository}
        with self.writable() as store:
            self.held.to_zarr(store, encoding={"t2m": {"chunks": chunks, **encoding}}, **how)
            SIDE_GROUP.to_zarr(store, group="control", **how)

    def writable(self):
        if self.is_repository:
            return commit(self.folder)
        return contextlib.nullcontext(gridshift.stores.zarr_store(self.dest, read_only=False))

    def saved(self, data):
        data.to_netcdf(path := self.home / f"{next(self.numbers)}.nc")
        return path

    def write(self, data, **how):
        lazy = gridshift.source(self.saved(data)) if isinstance(data, xr.Dataset) else data
        how["same_units"] = True  # Corrections have no units, nor have some variables.
        # Only nodes that the call starts know the bucket's server.
        lazy.to_zarr(self.dest, cluster=None if self.s3 else self.cluster.location, **how)

    def next_days(self):
        start = self.held.sizes["time"]
        return self.archive.isel(time=slice(start, start + self.draw.randint(1, 5)))

    def appended(self):
        new = self.next_days()
        how = {"data_vars": "minimal", "coords": "minimal", "compat": "override"}
        self.held = xr.concat([self.held, new], "time", **how)
        return new

    def corrected(self):
        """Some days of which the model now has a warmer `t2m`."""
        days = slice(*sorted(self.draw.sample(range(self.held.sizes["time"] + 1), 2)))
        self.held.t2m[{"time": days}] += 1
        return {"time": days}

    def do_append(self):
        self.write(self.appended(), append_dim="time")

    def do_rewrite_a_region(self):
        region = self.corrected()
        self.write(self.held.isel(region), region=self.draw.choice([region, "auto"]))

    def do_correct_in_place(self):
        t2m = gridshift.source(self.dest, absent_chunks="fill").t2m
        self.write(t2m.isel(self.corrected()) + 1, region="auto")

    def do_add_a_variable(self):
        self.held[name := f"map{next(self.numbers)}"] = self.held.t2m.max("time")
        self.write(gridshift.source(self.saved(self.held))[name], mode="a")

    def do_try_what_would_mislabel(self):
        new, before = self.next_days(), tree_hashes(self.folder)
        wrong = [
            self.archive.isel(time=[2]),
            new.assign(t2m=new.t2m.assign_attrs(units="degC")),
            new.assign_coords(lat=new.lat + 1),
            new.drop_vars("t2m"),
        ]
        with pytest.raises(gridshift.RequestRefused):
            self.write(self.draw.choice(wrong), append_dim="time")
        with pytest.raises(gridshift.RequestRefused):
            self.write(self.held.rename(t2m="control"), mode="a")
        assert tree_hashes(self.folder) == before

    def do_append_with_xarray(self):
        with self.writable() as store:
            new = self.appended().assign_attrs(self.held.attrs)
            new.to_zarr(store, append_dim="time", consolidated=not self.is_repository)

    def do_mask_with_zarr(self):
        self.held.t2m[place := self.draw.randrange(3)] = np.nan
        with self.writable() as store:
            zarr.open_array(store, path="t2m")[place] = np.nan

    def do_annotate(self):
        self.held.attrs |= (note := {f"note{next(self.numbers)}": "checked"})
        with self.writable() as store:
            zarr.open_group(store).attrs.update(note)
            if not self.is_repository:
                zarr.consolidate_metadata(store)

    def do_expire(self):
        if self.is_repository:
            repository(self.folder).expire_snapshots(now := datetime.datetime.now(datetime.UTC))
            repository(self.folder).garbage_collect(now)

    def do_back_up_or_restore(self):
        if self.backup is None:
            shutil.copytree(self.folder, self.home / "backup")
            self.backup = self.held
        else:
            shutil.rmtree(self.folder)
            shutil.copytree(self.home / "backup", self.folder)
        self.held = self.backup.copy(deep=True)

    def do_kill_and_repeat(self):
        """The engine is killed before one of the writes by which it commits or installs an edit."""

        def killed(command, *arguments, plan=None, call=gridshift.engine.call, **options):
            if command != "edit" or plan is None:
                return call(command, *arguments, plan=plan, **options)
            (patch := self.home / "patch.json").write_text(plan)
            writes = rb"PUT \S*\.next|POST \S*/out/(?!__gridshift)\S*uploadId"
            with Gate(self.s3, writes, letting=self.draw.randrange(3)) as gate:
                gate.kill_sender("edit", self.dest, f"--plan={patch}")
            raise Killed

        if not self.s3:
            return
        if self.draw.random() < 0.5:
            data, how = self.appended(), {"append_dim": "time"}
        else:
            region = self.corrected()
            data, how = self.held.isel(region), {"region": "auto"}
        lazy = gridshift.source(self.saved(data))
        with pytest.MonkeyPatch.context() as patched:
            patched.setattr(gridshift.engine, "call", killed)
            with pytest.raises(Killed):
                self.write(lazy, **how)
        self.write(lazy, **how)

    def check(self):
        store = self.folder
        if self.is_repository:
            store = repository(self.folder).readonly_session("main").store
        for consolidated in {False, not self.is_repository}:
            stored = xr.load_dataset(store, engine="zarr", consolidated=consolidated)
            xr.testing.assert_allclose(stored, self.held, rtol=0, atol=0.01)
            for name, variable in self.held.variables.items():
                assert stored[name].attrs.keys() >= variable.attrs.keys()
            assert stored.attrs.items() >= self.held.attrs.items()
        assert xr.open_zarr(store, group="control", consolidated=False).identical(SIDE_GROUP)
        assert self.s3 or self.is_repository or not files(self.folder / "__gridshift")


@pytest.mark.parametrize("seed", range(8))
def test_a_store_of_xarrays_holds_what_its_history_says(
    request, cluster, tmp_path, monkeypatch, seed
):
    draw, kind = random.Random(seed), ["format 2", "format 3", "repository", "bucket"][seed % 4]
    s3 = request.getfixturevalue("s3") if kind == "bucket" else None
    for variable, value in s3.env.items() if s3 else ():
        monkeypatch.setenv(variable, value)
    model = Model(tmp_path, kind, s3, cluster, draw)
    steps = [name for name in vars(Model) if name.startswith("do_")] + ["do_back_up_or_restore"]
    for step in draw.sample(steps, len(steps)):
        print(step)
        getattr(model, step)()
        model.check()
