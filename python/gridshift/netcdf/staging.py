"""What a request asks of each variable in a file, and in which codec its job then stages that."""

from __future__ import annotations

import json
from collections.abc import Hashable, Iterable

import xarray as xr

from gridshift.errors import RequestRefused
from gridshift.netcdf import numbers
from gridshift.netcdf.chunks import Filters, StoredChunks
from gridshift.netcdf.writer import Storage, in_file_order
from gridshift.result.store import STORED_ARRAYS

FIRST_STEP = "gridshift_first_step"
"""The key in the encoding of one file's Dataset that says where along time it begins in the result.
The place is None if the file's steps are not consecutive there."""
_MASKS = ("_FillValue", "missing_value")


class Staging:
    """The codecs of one export."""

    def __init__(self, plan: str) -> None:
        self._plan = json.loads(plan)
        self._write = self._plan["operators"][-1]
        if self._write.keys() & {"zarr_format", "consolidated"}:
            raise RequestRefused("a NetCDF file has no Zarr format and no consolidated metadata")
        self._codec = self._write.pop("codec", "zlib")
        self._asked: dict[Hashable, dict[str, str]] = {
            name: dict(setting.partition("=")[::2] for setting in text.split(",") if setting)
            for name, text in self._write.get("encoding", {}).items()
        }
        self._placed: set[Hashable] | None = None
        """The variables that the nodes compress for the files, once those are chosen."""

    def choose_codecs(self, parts: Iterable[xr.Dataset]) -> str:
        """The plan in which nodes compress for NetCDF what all planned `parts` can take as it is.

        Other variables are decoded again, so they get the engine's default, which is far faster.
        """
        staged: dict[Hashable, dict[str, str]] = {}
        encoded_here = set()
        for part in parts:
            for name, variable in (
                () if staged or numbers.has_ranges(part) else in_file_order(part).items()
            ):
                if not (asked := self._settings(name, part)).keys() & _MASKS:
                    self._asked[name] = asked | numbers.one_mask(variable)
            for name, (filters, _, _, stored) in self.storage(part).items():
                if not stored:
                    encoded_here.add(name)
                codec = "" if name in encoded_here else filters.codec()
                staged[name] = self._settings(name, part) | {"codec": codec}
        self._placed = staged.keys() - encoded_here
        self._write["encoding"] = {
            name: ",".join(f"{key}={value}" for key, value in settings.items() if value)
            for name, settings in (self._asked | staged).items()
        }
        return json.dumps(self._plan)

    def storage(self, part: xr.Dataset) -> dict[Hashable, Storage]:
        """How the file that holds `part` stores each variable that the job computes."""
        storage = {}
        for name, variable in in_file_order(part).items():
            asked, chunk, stored = self._settings(name, part), None, None
            if lengths := asked.get("chunks"):
                chunk = dict(zip(part[name].dims, map(int, lengths.split("x")), strict=True))
            # The engine stores no NaN beside a mask that was asked for.
            has_nan = not asked.keys() & _MASKS
            may_place = variable.dims and (self._placed is None or name in self._placed)
            if may_place and numbers.keeps_bits(variable, has_nan):
                first = part.encoding.get(FIRST_STEP, {}).get(variable.dims[0], 0)
                arrays = [] if first is None else variable.encoding[STORED_ARRAYS]
                stored = StoredChunks.find(arrays, variable, first, is_asked=bool(chunk))
            filters = Filters.of(asked.get("codec", self._codec))
            storage[name] = Storage(filters, chunk, asked.get("_FillValue") != "none", stored)
        return storage

    def _settings(self, name: Hashable, part: xr.Dataset) -> dict[str, str]:
        """The variable's encoding. As in the engine, one without a name is not for counts."""
        counts = (variable.attrs.get("ancillary_variables") for variable in part.variables.values())
        is_count = (
            name in counts and part[name].attrs.get("standard_name") == "number_of_observations"
        )
        return self._asked.get(name, {} if is_count else self._asked.get("", {}))
