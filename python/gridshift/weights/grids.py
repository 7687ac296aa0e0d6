"""Finds the latitudes and the longitudes of an xarray object, by the CF conventions."""

from __future__ import annotations

import re
from collections.abc import Hashable
from dataclasses import dataclass

import numpy as np
import xarray as xr

from gridshift.errors import RequestRefused
from gridshift.weights.matrix import along

_UNITS = {"latitude": "degrees?_?(north|N)", "longitude": "degrees?_?(east|E)"}
_SHORT_NAMES = {"latitude": "lat", "longitude": "lon"}
_MIN_STEP = 0.001


@dataclass(frozen=True, eq=False)
class Grid:
    """The horizontal grid of a Dataset."""

    dataset: xr.Dataset
    lat: xr.DataArray
    lon: xr.DataArray

    @classmethod
    def find(cls, dataset: xr.Dataset) -> Grid | None:
        """The grid of `dataset`, if it has latitudes and longitudes."""
        lat, lon = (_coordinate(dataset, axis) for axis in _UNITS)
        return None if lat is None or lon is None else cls(dataset, lat, lon)

    @classmethod
    def of(cls, dataset: xr.Dataset, described: str) -> Grid:
        """The grid of `dataset`, which a refusal calls `described`."""
        if (grid := cls.find(dataset)) is None:
            raise RequestRefused(
                f"{described} has no latitudes and longitudes among {list(dataset.coords)}\n"
                "  Name them lat and lon, or give them the units degrees_north and degrees_east."
            )
        return grid

    @classmethod
    def of_centres(cls, lat: xr.Variable, lon: xr.Variable) -> Grid:
        """The grid whose cells have these centres, in degrees."""
        dataset = xr.Dataset(coords={"lat": lat, "lon": lon})
        dataset["lat"].attrs = {"standard_name": "latitude", "units": "degrees_north"}
        dataset["lon"].attrs = {"standard_name": "longitude", "units": "degrees_east"}
        return cls(dataset, dataset["lat"], dataset["lon"])

    @classmethod
    def regular(cls, step: float) -> Grid:
        """The global grid with cells of `step` degrees, which CDO calls global_STEP."""
        if not _MIN_STEP <= step <= 180 or abs(180 / step - round(180 / step)) > 1e-6:
            raise RequestRefused(
                f"no global grid has cells of {step} degrees\n"
                f"  Give a step of at least {_MIN_STEP} that divides 180."
            )
        centres = (np.arange(round(360 / step)) + 0.5) * step
        lat, lon = centres[: len(centres) // 2] - 90, centres - 180
        return cls.of_centres(xr.Variable("lat", lat), xr.Variable("lon", lon))

    @property
    def sizes(self) -> dict[str, int]:
        """The grid's dimensions, in the order in which files of weights number its cells."""
        return {str(dim): size for dim, size in {**self.lat.sizes, **self.lon.sizes}.items()}

    @property
    def is_rectilinear(self) -> bool:
        return self.lat.ndim == self.lon.ndim == 1 and self.lat.dims != self.lon.dims

    def centres(self) -> tuple[np.ndarray, np.ndarray]:
        """The latitudes and the longitudes in degrees. They broadcast to the shape of `sizes`."""
        dims = list(self.sizes)
        lat, lon = (degrees(along(axis.variable, dims)) for axis in (self.lat, self.lon))
        if (abs(lat) > 90.001).any():
            raise RequestRefused(f"{self.lat.name} has latitudes beyond 90 degrees")
        return lat, lon

    def bounds(self, centres: xr.DataArray) -> np.ndarray | None:
        """The two edges of each cell along one axis in degrees, as CF or xESMF stores them."""
        named = centres.attrs.get("bounds") or centres.encoding.get("bounds")
        for name in (named, f"{centres.name}_b"):
            if name in self.dataset.variables:
                edges = self.dataset.variables[name]
                if edges.shape == (centres.size + 1,):
                    pairs = np.stack([edges.values[:-1], edges.values[1:]], -1)
                elif centres.dims[0] in edges.dims and edges.size == 2 * centres.size:
                    pairs = edges.transpose(centres.dims[0], ...).values.reshape(-1, 2)
                else:
                    raise RequestRefused(
                        f"{name} does not hold two bounds for each {centres.name}\n  Drop it."
                    )
                return degrees(xr.Variable(["cell", "edge"], pairs, centres.attrs))
        return None

    def coordinates(self) -> dict[Hashable, xr.Variable]:
        """The coordinates of an array on this grid."""
        names = [*(dim for dim in self.sizes if dim in self.dataset.coords), self.lat.name]
        coordinates = {
            name: self.dataset.variables[name].copy() for name in [*names, self.lon.name]
        }
        for coordinate in coordinates.values():
            coordinate.attrs.pop("bounds", None)
        return coordinates


def degrees(angles: xr.Variable) -> np.ndarray:
    """`angles` in degrees, as float64."""
    values = np.asarray(angles.values, "float64")
    return np.rad2deg(values) if str(angles.attrs.get("units")).startswith("rad") else values


def _coordinate(dataset: xr.Dataset, axis: str) -> xr.DataArray | None:
    def is_axis(name: Hashable, variable: xr.Variable) -> bool:
        return (
            bool(
                str(name).lower() in (axis, _SHORT_NAMES[axis])
                or variable.attrs.get("standard_name") == axis
                or re.fullmatch(_UNITS[axis], str(variable.attrs.get("units")))
            )
            and variable.attrs.get("standard_name") != f"grid_{axis}"
        )

    variables = dataset.variables
    bounds = {(labels.attrs | labels.encoding).get("bounds") for labels in variables.values()}
    bounds |= {f"{name}_b" for name in variables}
    found = [
        name
        for name, variable in variables.items()
        if variable.ndim and name not in bounds and is_axis(name, variable)
    ]
    if len(found := [name for name in found if name in dataset.coords] or found) > 1:
        raise RequestRefused(f"{found} are all {axis}s\n  Drop all but one.")
    if found and (dataset[found[0]].dtype.kind not in "iuf" or not dataset[found[0]].size):
        raise RequestRefused(f"{found[0]} holds no numbers")
    return dataset[found[0]] if found else None
