"""Random histories of one store, compared after each step with a model of what it must hold.

The source is a rolling archive with a file for each day, and the result is a copy of it.
"""

import contextlib
import datetime
import random
import shutil

import pytest
import xarray as xr
import zarr

import gridshift
import support
from support import files
from support.data.archives import weather
from support.data.repositories import commit, read, repository
from support.faults import Held

DATA = weather(200, (4, 4), "2010-01-01")
STEPS = 14
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Object at")


class Model:
    """Each `do_` method takes one step on the store, and notes what must follow from it."""

    def __init__(self, home, name, cluster, draw):
        self.home, self.dest, self.cluster, self.draw = home, home / name, cluster, draw
        self.source: dict[int, xr.DataArray] = {}
        self.held: dict[int, xr.DataArray] = {}
        self.notes: dict[str, int] = {}
        self.is_edited, self.backup = False, None
        self.is_nested = draw.random() < 0.5
        self.do_grow()

    def save(self, day):
        self.source[day] = DATA.t2m[day] + self.draw.randrange(100)
        self.source[day].to_netcdf(self.home / f"{day:03}.nc")

    def request(self, is_whole=True):
        pattern, order = f"{self.home}/*.nc", self.draw.sample(["lat", "lon"], 2)
        if is_whole and not self.dest.suffix:  # An update of plain Zarr keeps the order.
            order.sort(reverse=self.is_nested)
        if self.is_nested:
            days = gridshift.open_mfdataset(pattern, combine="nested", concat_dim="time")
        else:
            days = gridshift.source(pattern)
        return days.t2m.chunk(time=4, lat=2, lon=2).transpose("time", *order)

    def write(self, request, *, is_refused=False, **how) -> bool:
        with pytest.raises(gridshift.GridshiftError) if is_refused else contextlib.nullcontext():
            request.to_zarr(self.dest, cluster=self.cluster.location, **how)
        return not is_refused

    def do_grow(self):
        for _ in range(3):
            self.save(max(self.source, default=-1) + 1)

    def do_correct(self):
        self.save(self.draw.choice(list(self.source)))

    def do_roll(self):
        self.do_grow()
        del self.source[oldest := min(self.source)]
        (self.home / f"{oldest:03}.nc").unlink()

    def do_update(self):
        would_lose = self.is_edited or not self.held.keys() <= self.source.keys()
        if self.write(self.request(), mode="update", is_refused=would_lose):
            self.held = dict(self.source)

    def do_cancel_and_update(self):
        """The update is stopped while it reads a source that it has never seen."""
        if self.is_edited or not self.held.keys() <= self.source.keys():
            return
        shutil.rmtree(ones := self.home / "ones", ignore_errors=True)
        xr.ones_like(DATA.isel(time=0, drop=True)).to_zarr(ones)
        request = (self.request() * gridshift.source(ones).t2m).assign_attrs(units="K")
        with Held(ones / "t2m/c/0/0") as held:
            job = request.submit(self.dest, mode="update", cluster=self.cluster.location)
            held.wait_for_reader()
            job.cancel()
        self.check_values()
        self.do_update()

    def do_overwrite(self):
        self.write(self.request(), mode="w")
        self.held, self.notes, self.is_edited = dict(self.source), {}, False

    def do_append(self, is_refused=False):
        self.do_grow()
        if self.write(self.request(is_whole=False)[-3:], append_dim="time", is_refused=is_refused):
            self.held |= list(self.source.items())[-3:]
            self.is_edited = True

    def do_append_to_a_lost_chunk(self):
        """It is refused if it needs that chunk. Either way the loss is still seen."""
        if not self.dest.suffix and len(self.held) % 4:
            steps = zarr.open_array(self.dest / "t2m").chunks[0]
            chunk = min(files(self.dest / f"t2m/c/{(len(self.held) - 1) // steps}"))
            chunk.rename(self.home / "lost")
            self.do_append(is_refused=len(self.held) % steps > 0)
            findings = support.gridshift("verify", self.dest, status=1)["findings"]
            assert [self.dest / finding["key"] for finding in findings] == [chunk]
            (self.home / "lost").rename(chunk)

    def do_annotate(self):
        self.notes[f"note{len(self.notes)}"] = 1
        with commit(self.dest) if self.dest.suffix else contextlib.nullcontext(self.dest) as store:
            zarr.open_group(store).attrs.update(self.notes)

    def do_expire(self):
        if self.dest.suffix:
            repository(self.dest).expire_snapshots(now := datetime.datetime.now(datetime.UTC))
            repository(self.dest).garbage_collect(now)

    def do_back_up_or_restore(self):
        if self.backup:
            shutil.rmtree(self.dest)
            shutil.copytree(self.home / "backup", self.dest)
        else:
            shutil.copytree(self.dest, self.home / "backup")
            self.backup = (self.held, self.notes, self.is_edited)
        held, notes, self.is_edited = self.backup
        self.held, self.notes = dict(held), dict(notes)

    def do_delete_and_update(self):
        support.gridshift("delete", self.dest, *["--force"] * bool(self.dest.suffix))
        assert not files(self.dest)
        self.held, self.notes, self.is_edited = {}, {}, False
        self.do_update()

    def check_values(self):
        stored = read(self.dest) if self.dest.suffix else xr.open_zarr(self.dest)
        expected = xr.concat(list(self.held.values()), "time")
        xr.testing.assert_equal(stored.t2m.transpose(*expected.dims), expected)
        assert stored.attrs.items() >= self.notes.items()


# In 0.7.0, seed 3 finds swapped tiles, 4 a dropped day, and 10 a hidden loss (journal 2609).
@pytest.mark.parametrize("seed", [*range(6), 10])
def test_a_store_holds_what_its_history_says(cluster, tmp_path, seed):
    draw = random.Random(seed)
    model = Model(tmp_path, "out" if seed % 3 else "out.icechunk", cluster, draw)
    steps = [name for name in vars(Model) if name.startswith("do_")] + ["do_update"] * 3
    for step in ["do_update", *draw.sample(steps, STEPS)]:
        print(step)
        getattr(model, step)()
        model.check_values()
        assert support.gridshift("verify", model.dest)["complete"]
