# 2262: In Zarr format 2, an unfinished count read as 0

Subsystem: Committing and verifying Zarr results

**Found by** a search of 664 combinations of type, operation, encoding and format, made to confirm [1920](1920-an-unfinished-count-read-as-a-number.md) (a01, g15). It found nothing else.

**How it showed.** xarray read `t_count` as 0 for periods that were not committed, as if they had no valid value.

**Cause.** A count beside NaN was exempt from being withheld, because it reads as -1. In format 2 it has no fill value.

**Fix.** The exemption holds only in format 3.

**Test.** `test_an_uncommitted_count_never_reads_as_zero`.
