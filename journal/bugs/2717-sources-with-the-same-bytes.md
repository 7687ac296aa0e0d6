# 2717: Rows about sources that no reader can fix

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Each row of the list of known bugs below was looked at again. In each, two inputs have the same bytes and call for different answers. A refusal would then hit the sound one too.

| Row | The one input | The other |
|---|---|---|
| W25 | A store whose writer has packed the chunks anew, and changes `scale_factor` only after the job has ended | A store whose values were corrected. If the metadata changes before the job's end, the job fails (`packed_anew` in `tests/faults/test_bad_input.py`), and no later job gets the values (`test_what_was_computed_halfway_through_a_repacking_is_not_reused`). |
| W10 | An archive without its first or last file | One that begins in April, or is still growing. Its partial period is labelled as xarray labels it, and its count shows the steps. |
| W3 | Two sets of daily means, stamped at 00:00 and 12:00, in files of one step without bounds or `cell_methods`, named by their times | Analyses at 00 and 12 UTC (`two analyses a day` in `tests/formats/test_irregular_times.py`). Anything that tells them apart is used (journal 2415). |
| W16 | The last GRIB file, cut between two messages | A shorter download (journal 2428). |
| W17 | The store of member 7 without its label's chunk | The store of member 0 (`test_a_lost_scalar_reads_as_the_zero_that_zarr_omits`). |
| P11 | -32767 as data, or a coordinate of zeros that zarr has omitted | A value that was never written, or a lost chunk. These are refused, and `--absent-chunks fill` settles it. |
| P11 | A broken link that nobody needs | A year on a disk that is not mounted. It is refused, and a narrower glob settles it. |
| X30 | A classic file whose header has shrunk | One whose writer was killed (journal 2424). It is refused, and `--extra-bytes padding` settles it. |

Where the sound input is the common one, it is read. Where it is rare, it is refused. The tests that T5 names assert these choices, and so are no expected failures.

One case of W17 stays open. A lost scalar whose bounds exclude 0 has other bytes than a sound store, but those bounds are not looked at (`test_its_bounds_tell_a_lost_scalar_from_an_omitted_zero`).
