# 1203: A second reading of the three limits that are called undecidable

Subsystem: Zarr, codecs and CF conventions

Kind: measurement

A loss may stay a limit only if the bytes cannot tell it from a value. `docs/limits.md` made three such claims. Each was checked by somebody who had not written it, by looking for a damaged input that no writer leaves.

**A lost Zarr label that reads as 0** (journal 1122). *Agreed, once narrowed.* The pairs of stores in the tests are equal byte for byte. But the claim also covered a label with cell bounds:
the levels 10 and 20, with the bounds 5 to 15 and 15 to 25, read as 0 and 20. The bounds tell, so that is now refused. What remains is a scalar, and a label for which 0 fits the other labels and any bounds.
A scalar's bounds are not looked at. Such a coordinate is nearly always a float, to which xarray gives the fill value NaN; that was confirmed for both formats of Zarr.

**A file that is damaged into another sound file** (journal 1141). *Agreed, once narrowed.* A GRIB file that ends with a message, zeros among packed values, and a zeroed field in the place of ECMWF's padding are each a file that ecCodes writes.
A classic NetCDF file with a part of a record past its counted ones is not: the library never leaves other bytes than zeros there. It was read without that step, and is now refused, with the same option.
What remains are steps of which nothing, or only less than a record of zeros, reached the file.

**A setting that no comparison shows** (journal 1101). *Not agreed as stated.* Edits of NumPy and SciPy, and a module that the function imports by itself, were missed although a comparison shows them. Journal 1201 fixes those.
The rest is no case of equal bytes. It is state in the user's process, and no inspection can say whether a program depends on it. Two designs would end it:

| | Why not |
|---|---|
| Refuse every function that uses an unfamiliar package, until it has `setup=` | Nearly all refusals would be of sound functions, and users would add an empty `setup` unread. |
| Run functions in forks of the user's process | Nodes are other machines. |

So it stays a limit of any system that runs functions elsewhere, as it is of Dask, and the page says what is compared. It is an open risk, and is not covered by the rule above.
