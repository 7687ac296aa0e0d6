# 4134: A copy in series, and what `auto` means

Subsystem: Plans and the planner

## The problem

`chunk(time=-1, lat="auto", lon="auto")` dropped `auto`, and planned one chunk of gigabytes. And nothing told a user that one place in an archive of maps reads 1.6 TB.

## The choice

`auto` takes what the other lengths leave of 4 MiB: 10 x 11 cells for a year of hours. Dask aims at 128 MiB, with which 45 years of one place would read 5.7 GB (calculated). At 4 MiB they read 185 MB.
Small pieces were already handled: tiles are coalesced, and chunks are sharded. ERA5's 45 years are 75,000 files.

`auto` changes nothing in a reduction, whose tiles are chosen by their bytes already, nor where an earlier `chunk` gave a length. Python sends it only beside another length, so `chunk("auto")` is still no change.

The recipe says `time=8760` and not `time=year`. Calendar years are unequal, and become a Zarr group each, which cannot be read as one array.

`plan` advises the copy if the request decodes at least 1 GiB, and 20 times what it would from the copy. It also counts only the needed parts of a chunk now.

## Measurement

45 hourly years of one place, from a copy of 20 x 22 cells in a folder, with a development build and its own node, on a machine with a load of 80:

| | Seconds |
|---|---|
| Yearly 90th percentiles | 2.8, 1.9, 1.9 |
| The series itself | 3.4, 2.5, 2.2 |

From S3 with 30 ms for each request and 200 MB/s, with an optimised build, the percentiles took 2.6, 3.2 and 2.6 s, and the series 3.3, 4.0 and 3.8 s. Both fetched 128 MB, and wrote to a folder.
