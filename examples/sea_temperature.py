"""Real data: the yearly mean and range of the equatorial sea temperature, in one read.

The OSTIA analysis is a NetCDF file of `iris-sample-data`. A quarter of it is land, which stays NaN.
Writes yearly.zarr and yearly.png in the current folder.
"""

from pathlib import Path

import iris_sample_data
import matplotlib.pyplot as plt

import gridshift

ostia = gridshift.source(Path(iris_sample_data.path, "ostia_monthly.nc"))
sst = ostia["surface_temperature"].sel(time=slice("2007", "2009"))
ds = sst.resample(time="YS").agg(["mean", "min", "max"]).to_zarr("yearly.zarr")
print(ds)

_, (above, below) = plt.subplots(2, figsize=(10, 5), sharex=True, layout="constrained")
ds["surface_temperature_mean"].sel(time="2008").squeeze().plot(ax=above)
spread = ds["surface_temperature_max"] - ds["surface_temperature_min"]
spread.mean("latitude").plot.line(ax=below, x="longitude")
below.set(title="Warmest month less coldest month", ylabel="K")
plt.savefig("yearly.png")
