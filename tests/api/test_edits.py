"""`append_dim`, `region` and `mode="a"`, beside xarray, in stores of either maker and format."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import gridshift as gs
from support import files, gridshift, tree_hashes
from support.data import repositories
from support.data.archives import weather, write
from support.data.formats import new_repository

DATA = weather(90, (5, 6))
KINDS = ["ours.zarr", "ours.icechunk", "v3.zarr", "v2.zarr", "theirs.icechunk"]
pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


class Store:
    """A store of one of the `KINDS`, and the means to make lazy data for it."""

    def __init__(self, folder, kind, cluster):
        self.path, self._cluster = folder / kind, cluster.location
        self.is_ours, self.is_repository = kind.startswith("ours"), kind.endswith(".icechunk")

    def lazy(self, data):
        path = self.path.with_name(f"{random.getrandbits(64)}.zarr")
        return gs.source(write(data, path, {"time": 7}))

    def begin(self, data, steps=10, **encoding):
        if self.is_ours:
            self.edit(self.lazy(data).chunk(time=steps, lat=3))
            return
        encoding = {"t2m": {"chunks": (steps, 3, 6), **encoding}}
        if self.is_repository:
            new_repository(self.path)
            with repositories.commit(self.path) as store:
                data.to_zarr(store, consolidated=False, encoding=encoding)
        else:
            data.to_zarr(self.path, zarr_format=int(self.path.name[1]), encoding=encoding)

    def edit(self, data, **how):
        data = self.lazy(data) if isinstance(data, xr.Dataset) else data
        return data.to_zarr(self.path, cluster=self._cluster, **how)

    def holds(self, expected):
        if self.is_repository:
            xr.testing.assert_equal(repositories.read(self.path), expected)
        for consolidated in () if self.is_repository else (True, False):
            xr.testing.assert_equal(xr.open_zarr(self.path, consolidated=consolidated), expected)
        if self.is_ours:
            assert not gridshift("verify", self.path)["warnings"]
            xr.testing.assert_equal(gs.open(self.path), expected)
        elif not self.is_repository:
            assert not (self.path / "__gridshift").exists()


@pytest.fixture(params=KINDS)
def store(request, tmp_path, cluster):
    return Store(tmp_path, request.param, cluster)


def only(*kinds):
    return pytest.mark.parametrize("store", kinds, indirect=True)


def days(start, stop, data=DATA):
    return data.isel(time=slice(start, stop))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("theirs", [{"append_dim": "time"}, {"region": "auto"}], ids=str)
def test_an_append_keeps_what_xarray_has_written_into_a_result(
    tmp_path, cluster, zarr_format, theirs
):
    store, appends = Store(tmp_path, "ours.zarr", cluster), "append_dim" in theirs
    store.edit(store.lazy(days(0, 15)).chunk(time=10), zarr_format=zarr_format)
    expected, end = DATA.copy(deep=True), 33 if appends else 15
    expected["t2m"][12 + 3 * appends : end] += 1
    days(12 + 3 * appends, end, expected).to_zarr(store.path, **theirs)
    if appends:
        with pytest.raises(gs.IncompleteResult, match=r"(?s)another program.*open_zarr"):
            gs.open(store.path)

    with pytest.warns(UserWarning, match="ordinary Zarr store"):
        store.edit(days(end, 50), append_dim="time")
    store.edit(days(50, 60), append_dim="time")
    gridshift("delete", store.path, status=2)
    store.is_ours = False
    store.holds(days(0, 60, expected))


@pytest.mark.parametrize("seed", range(2))
def test_random_edits_give_what_xarray_gives(store, tmp_path, seed):
    r, reference = random.Random(f"{seed} {store.path.name}"), tmp_path / "reference.zarr"
    data = weather(
        200, (5, 6), calendar=r.choice(["standard", "noleap"]), freq=r.choice(["D", "6h"])
    )
    end, steps = r.choice([10, 13, 20]), r.choice([1, 10])
    store.begin(days(0, end, data), steps)
    days(0, end, data).to_zarr(reference)
    for step in r.sample(["append", "append", "auto", "slices", "add", "replace"], 5):
        data = data + np.float32(1)
        start, stop = sorted(r.sample(range(end + 1), 2))
        if step == "append":
            new, how = days(end, end := end + r.choice([1, 10, 23]), data), {"append_dim": "time"}
        elif step == "auto":
            new, how = (
                days(start, stop, data).isel(lat=slice(r.randrange(4), 4)),
                {"region": "auto"},
            )
        elif step == "slices":
            region = {"time": slice(start, stop), "lat": slice(None), "lon": "auto"}
            new, how = days(start, stop, data)[["t2m"]], {"region": region}
        elif step == "add":
            data["twice"] = 2 * data.t2m
            new, how = days(0, end, data)[["twice"]], {"mode": "a"}
        else:
            new, how = days(0, end, data), {"mode": r.choice(["a", "r+"])}
        new.to_zarr(reference, **how)
        returned = store.edit(store.lazy(new).chunk(time=r.choice([4, 10]), lat=3), **how)
        xr.testing.assert_equal(returned, expected := xr.load_dataset(reference, engine="zarr"))
        store.holds(expected)
    assert not list(tmp_path.glob(".gridshift*"))
    if store.is_ours:
        gridshift("delete", store.path)
        assert not store.path.exists()


@only("ours.zarr", "ours.icechunk")
def test_statistics_grow_with_their_counts_and_bounds(store, tmp_path, cluster):
    def monthly(data):
        return store.lazy(data).t2m.resample(time="MS").mean()

    revised = DATA.where((DATA.time < np.datetime64("2019-02")) | (DATA.t2m > 275))
    store.edit(monthly(days(0, 59)))
    store.edit(monthly(days(59, 90)), append_dim="time")
    store.edit(monthly(days(31, 90, revised)), region="auto")
    store.holds(monthly(revised).to_zarr(tmp_path / "fresh.zarr", cluster=cluster.location))
    assert len(gs.open(store.path).history.splitlines()) == 3
    with pytest.raises(gs.RequestRefused, match="t2m_count"):
        store.edit(monthly(days(31, 90)), region="auto", compact=True)


@only("ours.zarr", "ours.icechunk")
def test_only_an_overwrite_drops_what_was_appended(store):
    first = store.lazy(days(0, 20))
    store.edit(first)
    store.edit(days(20, 30), append_dim="time")
    for mode in ("w-", "update"):
        with pytest.raises(gs.DestinationInUse, match='mode="w"'):
            store.edit(first, mode=mode)
    store.holds(days(0, 30))
    store.edit(first, mode="w")
    store.holds(days(0, 20))


APPEND, AUTO = {"append_dim": "time"}, {"region": "auto"}
NOON = DATA.assign_coords(time=DATA.time + np.timedelta64(12, "h"))
REFUSED = {
    "repeat the label": (days(19, 30), APPEND),
    "out of order": (days(0, 5), APPEND),
    "order: the store ends": (DATA.isel(time=[22, 21]), APPEND),
    "lat has other values": (days(20, 30).assign_coords(lat=-DATA.lat), APPEND),
    "elements along lon": (days(20, 30).isel(lon=slice(3)), APPEND),
    "no variable 'u'": (days(20, 30).rename(t2m="u"), APPEND),
    "in 'degC'": (days(20, 30, DATA.assign(t2m=DATA.t2m.assign_attrs(units="degC"))), APPEND),
    "cannot hold time": (days(20, 30, NOON), APPEND),
    "cannot hold t2m": (days(20, 30, DATA.copy(data={"t2m": DATA.t2m.values * 9})), APPEND),
    "calendar": (days(20, 30).convert_calendar("noleap"), APPEND),
    "no dimension 'level'": (days(20, 30), {"append_dim": "level"}),
    "no label time": (days(15, 25), AUTO),
    "not consecutive": (DATA.isel(time=[11, 13]), AUTO),
    "time has other values": (days(12, 14), {"region": {"time": slice(0, 2)}}),
    "elements along time": (days(12, 14), {"mode": "a"}),
    "does not go with": (days(20, 30), APPEND | {"mode": "w"}),
}


@only("v3.zarr")
@pytest.mark.parametrize("message", REFUSED)
def test_what_would_be_wrong_is_refused_and_nothing_is_written(store, message):
    store.begin(days(10, 20), dtype="i2", scale_factor=0.01, add_offset=280, _FillValue=-9999)
    before, (data, how) = tree_hashes(store.path), REFUSED[message]
    with pytest.raises(gs.RequestRefused, match=message):
        store.edit(data, **how)
    assert tree_hashes(store.path) == before


@only("ours.zarr")
def test_maxima_do_not_go_into_a_store_of_means(store):
    store.edit(store.lazy(days(0, 59)).t2m.resample(time="MS").mean())
    maxima = store.lazy(days(59, 90)).t2m.resample(time="MS").max()
    with pytest.raises(gs.RequestRefused, match="time: maximum"):
        store.edit(maxima, **APPEND)
    methods = gs.open(store.path).t2m.cell_methods
    assert store.edit(maxima.assign_attrs(cell_methods=methods), **APPEND).sizes["time"] == 3


@only("v3.zarr")
def test_a_region_relabels_no_values_outside_it(store):
    data = DATA.assign_coords(height=(("lat", "lon"), np.ones((5, 6))), version=("time", [5] * 90))
    store.begin(data)
    with pytest.raises(gs.RequestRefused, match="height has other values"):
        store.edit(days(0, 10, data.assign_coords(height=data.height + 1)), **AUTO)
    revised = data.assign_coords(version=("time", [1] * 10 + [5] * 80))
    store.edit(days(0, 10, revised), **AUTO)
    store.holds(revised)


@only("v2.zarr")
def test_new_values_get_the_packing_and_the_order_of_the_store(store, tmp_path):
    packing = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 280.0, "_FillValue": -9999}
    store.begin(days(0, 15), **packing)
    store.edit(days(15, 30).transpose("lon", "time", "lat"), append_dim="time")
    days(0, 30).to_zarr(tmp_path / "whole.zarr", encoding={"t2m": packing})
    store.holds(xr.open_zarr(tmp_path / "whole.zarr"))


@only("ours.zarr", "ours.icechunk")
def test_a_store_that_does_not_exist(store):
    with pytest.raises(gs.RequestRefused, match="holds no Zarr group"):
        store.edit(DATA, append_dim="time")
    assert not store.path.exists()
    store.edit(DATA, mode="a")
    store.holds(DATA)


@only("ours.zarr", "ours.icechunk", "v3.zarr")
def test_regions_of_one_chunk_that_are_written_at_once_all_arrive(store):
    store.begin(days(0, 4, DATA * 0))
    parts = [store.lazy(days(day, day + 1)) for day in range(4)]
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda part: store.edit(part, region="auto"), parts))
    store.holds(days(0, 4))


@only("ours.icechunk")
def test_each_edit_is_a_snapshot_that_shares_the_other_chunks(store):
    store.begin(days(0, 20))
    before = files(store.path / "chunks")
    store.edit(days(20, 30), append_dim="time")
    first, _ = repositories.snapshots(store.path)
    xr.testing.assert_equal(repositories.read(store.path, first), days(0, 20))
    assert len(files(store.path / "chunks").keys() - before.keys()) <= len(before) + 1


@pytest.mark.parametrize("name", ["out.zarr", "out.icechunk"])
def test_in_a_bucket(s3, tmp_path, monkeypatch, name):
    for variable, value in s3.env.items():
        monkeypatch.setenv(variable, value)
    data, url = gs.source(write(DATA, tmp_path / "in.zarr", {"time": 7})), f"{s3.bucket()}/{name}"
    days(0, 25, data).to_zarr(url)
    xr.testing.assert_equal(days(25, 90, data).to_zarr(url, append_dim="time"), DATA)
    gridshift("verify", url)
    assert files(s3.path(url)) == files(s3.path(url).parent)
