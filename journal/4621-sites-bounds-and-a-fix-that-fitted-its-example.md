# 4621: Slurm's replies, lower bounds, and a fix that fitted only its example

Subsystem: Code structure, packaging and documents

**Slurm.** Sites wrap `sbatch` to print banners, and all of stdout was taken for the id. Taking the last line would fail where a warning follows, so every reply is now searched for the line that has the expected form.
With `--clusters` the id comes as `42;NAME`. `down` runs in another process and needs that name too.

| Where to keep the name | |
|---|---|
| Take it from the options | They may list several clusters, and a variable or the site may choose. |
| Write the launch record again | That could bring the record back after a `down`, and with it the nodes. |
| **A note beside the record** | Chosen. `down` removes it. |

**One-step NetCDF files.** An earlier fix compared the bytes past the records with those one buffer earlier, and the reported file passed. A sweep of 72 sound files over formats, types and lengths still had 6 refusals, all in CDF-5.
The library writes the header again for each definition, so the text that is left has moved by the size of a dimension: 12 bytes, or 20 in CDF-5. The report's history repeated every 6 bytes, and 12 is a multiple of 6.
With a history that does not repeat, all four files that were tried were refused, in both formats. Now 32 bytes, at least 8 of them not zero, are looked for anywhere in the header.

**Lower bounds.** xarray and zarr now have the oldest versions of the lock file as their bounds, and a test keeps them equal. The others were tried with
`uv pip install --resolution lowest-direct --only-binary :all: -r pyproject.toml --all-extras` on Python 3.11:

| Declared | What happened | Now |
|---|---|---|
| cftime 1.6 | 1.6.2 cannot be imported beside NumPy 2 | 1.6.4 |
| h5py 3.11 | `to_netcdf` fails in `H5DOwrite_chunk` | 3.12.1 |
| netCDF4 1.7 | With 1.7.1.post1 a test of `to_netcdf` gave no verdict in 40 s; the cause was not looked for | 1.7.2 |
| NumPy 2.0 | Up to 2.2.4 a deep copy of an array of `StringDType` is a segmentation fault, and coordinates are copied | 2.2.5 |
| obstore 0.8 | It cannot take a certificate, which `AWS_CA_BUNDLE` needs | 0.11 |

No test keeps those five, or the other bounds, true. A third environment in `make test` would, at the price of its minutes.
With the five raised and the rest at their lowest, `tests/api/test_python_api.py` passed.

**The conda recipe** was built once with rattler-build 0.63, for x86-64 and Python 3.12, from the sources just before journal 4620. The mirror of conda-forge at hand lacked `cargo-bundle-licenses` and obstore.
So the first came from `cargo install`, the build skipped its tests, and their three commands were run by hand on the installed package, with obstore from PyPI. They passed.
