"""Finds the latitudes and the longitudes of a Dataset, by the CF conventions."""

from __future__ import annotations

import re
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from gridshift.bounds import Bounds, bounds_of, usable_bounds
from gridshift.errors import RequestRefused
from gridshift.plain import AnyDataset, AnyVariable, PlainDataset, PlainVariable, along

_UNITS = {"latitude": "degrees?_?(north|N)", "longitude": "degrees?_?(east|E)"}
_SHORT_NAMES = {"latitude": "lat", "longitude": "lon"}
_MIN_STEP = 0.001
_POLE = ("grid_north_pole_latitude", "grid_north_pole_longitude")


@dataclass(frozen=True, eq=False)
class Grid:
    """The horizontal grid of a Dataset."""

    dataset: AnyDataset
    lat_name: Hashable
    lon_name: Hashable
    has_lone_rows: bool = True
    """Whether steps that abruptly grow leave out rows or columns, or else begin coarser cells."""

    @property
    def lat(self) -> AnyVariable:
        return self.dataset.variables[self.lat_name]

    @property
    def lon(self) -> AnyVariable:
        return self.dataset.variables[self.lon_name]

    @classmethod
    def find(cls, dataset: AnyDataset) -> Grid | None:
        """The grid of `dataset`, if it has latitudes and longitudes."""
        lat, lon = (_coordinate(dataset, axis) for axis in _UNITS)
        return None if lat is None or lon is None else cls(dataset, lat, lon)

    @classmethod
    def of(cls, dataset: AnyDataset, described: str) -> Grid:
        """The grid of `dataset`, which a refusal calls `described`."""
        if (grid := cls.find(dataset)) is None:
            raise RequestRefused(
                f"{described} has no latitudes and longitudes among {list(dataset.coords)}\n"
                "  Name them lat and lon, or give them the units degrees_north and degrees_east."
            )
        return grid

    @classmethod
    def along(cls, dataset: AnyDataset, dims: Collection[Hashable]) -> Grid | None:
        """The grid of `dataset`, with one global cell for an axis that is constant along `dims`."""
        variables, names = dict[Hashable, AnyVariable](dataset.variables), []
        for axis, end in (("latitude", 90.0), ("longitude", 180.0)):
            name = _coordinate(dataset, axis)
            if (
                name is None
                or variables[name].size == 1
                or {*variables[name].dims}.isdisjoint(dims)
            ):
                name = f"every {axis}"
                variables[name] = PlainVariable((name,), np.zeros(1))
                variables[f"{name}_b"] = PlainVariable((f"{name}_b",), np.array([-end, end]))
            names.append(name)
        is_known = any(name in dataset.variables for name in names)
        return cls(PlainDataset(variables, names), names[0], names[1]) if is_known else None

    @classmethod
    def of_centres(cls, lat: np.ndarray, lon: np.ndarray, dims: tuple[str, ...] = ()) -> Grid:
        """The grid whose cells have these centres, in degrees: rectilinear, or along `dims`."""
        north = {"standard_name": "latitude", "units": "degrees_north"}
        east = {"standard_name": "longitude", "units": "degrees_east"}
        variables: dict[Hashable, AnyVariable] = {
            "lat": PlainVariable(dims or ("lat",), lat, north),
            "lon": PlainVariable(dims or ("lon",), lon, east),
        }
        return cls(PlainDataset(variables, list(variables)), "lat", "lon")

    @classmethod
    def of_rotated_pole(cls, dataset: AnyDataset) -> Grid | None:
        """The true centres of the cells of `dataset`, if it describes a rotated pole."""
        variables = dataset.variables.values()
        by_name = {str(variable.attrs.get("standard_name")): variable for variable in variables}
        y, x = by_name.get("grid_latitude"), by_name.get("grid_longitude")
        poles = [variable.attrs for variable in variables if variable.attrs.keys() >= {*_POLE}]
        if y is None or x is None or len(poles) != 1 or poles[0].get("north_pole_grid_longitude"):
            return None
        ones = dict.fromkeys(map(str, y.dims + x.dims), 1)
        up, right = (np.deg2rad(degrees(along(axis, ones), axis.attrs)) for axis in (y, x))
        tilt, turn = (np.deg2rad(float(poles[0][key])) for key in _POLE)
        front = np.cos(up) * np.cos(right)
        north = np.sin(tilt) * np.sin(up) + np.cos(tilt) * front
        outward = np.sin(tilt) * front - np.cos(tilt) * np.sin(up)
        lon = np.arctan2(np.cos(up) * np.sin(right), outward) + turn + np.pi
        return cls.of_centres(np.rad2deg(np.arcsin(north.clip(-1, 1))), np.rad2deg(lon), (*ones,))

    @classmethod
    def regular(cls, step: float) -> Grid:
        """The global grid with cells of `step` degrees, which CDO calls global_STEP."""
        if not _MIN_STEP <= step <= 180 or abs(180 / step - round(180 / step)) > 1e-6:
            raise RequestRefused(
                f"no global grid has cells of {step} degrees\n"
                f"  Give a step of at least {_MIN_STEP} that divides 180."
            )
        centres = (np.arange(round(360 / step)) + 0.5) * step
        return cls.of_centres(centres[: len(centres) // 2] - 90, centres - 180)

    @property
    def sizes(self) -> dict[str, int]:
        """The grid's dimensions, in the order in which files of weights number its cells."""
        pairs = zip(self.lat.dims + self.lon.dims, self.lat.shape + self.lon.shape, strict=True)
        return {str(dim): size for dim, size in pairs}

    @property
    def is_rectilinear(self) -> bool:
        return self.lat.ndim == self.lon.ndim == 1 and self.lat.dims != self.lon.dims

    @property
    def may_be_of_stations(self) -> bool:
        """Whether it is a list of points, which neither have bounds nor lie in rows or columns."""
        is_list = self.lat.ndim == 1 and self.lat.dims == self.lon.dims
        return is_list and all(
            "bounds" not in {*axis.attrs, *axis.encoding}
            and 2 * len(np.unique(axis.values)) >= axis.size
            for axis in (self.lat, self.lon)
        )

    def centres(self) -> tuple[np.ndarray, np.ndarray]:
        """The latitudes and the longitudes in degrees. They broadcast to the shape of `sizes`."""
        ones = dict.fromkeys(self.sizes, 1)
        lat, lon = (degrees(along(axis, ones), axis.attrs) for axis in (self.lat, self.lon))
        if (abs(lat) > 90.001).any():
            raise RequestRefused(f"{self.lat_name} has latitudes beyond 90 degrees")
        return lat, lon

    def bounds(self, axis: Hashable) -> np.ndarray:
        """The two edges of each cell along one axis in degrees, or NaN where none are stored."""
        centres, stored = self.dataset.variables[axis], bounds_of(self.dataset, axis)
        pairs = stored.pairs if stored else np.full((centres.size, 2), np.nan)
        return degrees(pairs, centres.attrs)

    def stored_bounds(self) -> dict[Hashable, Bounds]:
        """The bounds of an array on this grid, by the names of their coordinates."""
        return usable_bounds(self.dataset, [self.lat_name, self.lon_name])

    def coordinates(self, taken: Collection[Hashable]) -> dict[Hashable, AnyVariable]:
        """The coordinates of an array on this grid, whose own names are `taken`."""
        names = [*(dim for dim in self.sizes if dim in self.dataset.coords), self.lat_name]

        def without_bounds(labels: AnyVariable) -> AnyVariable:
            attrs = {key: value for key, value in labels.attrs.items() if key != "bounds"}
            values = labels.values
            if values.dtype == object:  # As in xarray, a missing name is NaN.
                values = np.where(np.equal(values, np.array(None)), np.nan, values)
            return PlainVariable(labels.dims, values, attrs, labels.encoding)

        variables = self.dataset.variables
        if len(self.sizes) == 1:  # Points may have names, heights and the like.
            names += [
                name
                for name in self.dataset.coords
                if name not in taken and self._is_along_points(name)
            ]
        return {name: without_bounds(variables[name]) for name in [*names, self.lon_name]}

    def _is_along_points(self, name: Hashable) -> bool:
        return self.dataset.variables[name].dims == self.lat.dims


def degrees(angles: np.ndarray, attrs: Mapping[Any, Any]) -> np.ndarray:
    """`angles` of a variable with these `attrs` in degrees, as float64."""
    values = np.asarray(angles, "float64")
    return np.rad2deg(values) if str(attrs.get("units")).startswith("rad") else values


def _coordinate(dataset: AnyDataset, axis: str) -> Hashable | None:
    def is_axis(name: Hashable, variable: AnyVariable) -> bool:
        return (
            bool(
                str(name).lower() in (axis, _SHORT_NAMES[axis])
                or variable.attrs.get("standard_name") == axis
                or re.fullmatch(_UNITS[axis], str(variable.attrs.get("units")))
            )
            and variable.attrs.get("standard_name") != f"grid_{axis}"
        )

    variables = dataset.variables
    bounds = {{**labels.attrs, **labels.encoding}.get("bounds") for labels in variables.values()}
    bounds |= {f"{name}_b" for name in variables}
    found = [
        name
        for name, variable in variables.items()
        if variable.ndim and name not in bounds and is_axis(name, variable)
    ]
    if len(found := [name for name in found if name in dataset.coords] or found) > 1:
        raise RequestRefused(f"{found} are all {axis}s\n  Drop all but one.")
    if found and (variables[found[0]].dtype.kind not in "iuf" or not variables[found[0]].size):
        raise RequestRefused(f"{found[0]} holds no numbers")
    return found[0] if found else None
