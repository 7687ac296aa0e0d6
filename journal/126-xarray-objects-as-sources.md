# 126: Proving that an xarray object holds the values of its files

Subsystem: xarray objects as sources

## The problem

Users have an `open_mfdataset` line already, and want to pass its result. A 400 TB archive must then be read from its files. But an xarray
object does not say whether it still holds its files' values. After `copy(data=...)`, `assign_coords` or an assignment to an element, it has the same
`encoding["source"]` as before. Reading the files then would be a wrong answer that nobody notices.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Trust `encoding["source"]` | See above. After `open_mfdataset` it also names only the first file. |
| Compare a sample of values with the files | It misses one edited element. |
| Open the files again, and compare Dask's names | Names depend on the chunks and on each step, so any `sel` defeats it. |
| Allow layers by their names | `roll` is a `getitem` and a `concatenate`, and `map_blocks` takes any name. |
| **Run the graph on stand-ins** | |

A stand-in has a shape and no values. It can be sliced and concatenated, and records which box of which stored array lies where. Any other use raises.
So the result is a proof, whatever the layers are called. It costs one pass over the selected tasks, and none for an array that is as it was opened.

The boxes must then make one box of the array that the engine would see: the same shift in each file, whole files in the order of their dates, the default
decoding, the same dimensions, and equal labels. The order of the files is read from their own time coordinates, since the object's may have been replaced.

## When the proof fails

The values are copied, which is always right. So a private name that changes in xarray or Dask costs a copy or a refusal, and never a wrong answer. Lazy values
over 1 GiB are refused with the reason, since computing them in the client is what the user came here to avoid.

A copy loses the attributes that mask or scale. xarray keeps `valid_range` through arithmetic, and the engine would apply it to the new values.
