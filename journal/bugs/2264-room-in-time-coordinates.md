# 2264: A growing result could not be opened during an update's last step

Subsystem: Committing and verifying Zarr results

**Found by** independent testing under faults (a04).

**How it showed.** xarray raised an error of the codec, and after a kill did so until the update was run again. In format 2 it found no result.

**Cause.** The time coordinate was one chunk of exactly its length. The longer chunk and the root's document cannot be replaced together.

**Fix.** Along time, the chunk of a narrow coordinate has room for 32,768 steps, or for a multiple of 524,288. A reader with the old document finds its labels at the start of the new chunk. Each such coordinate costs 256 KiB to decode, and a few stored bytes. A result of 0.7.0 meets the old gap once more, as does one that outgrows its room or grows along another dimension. Withdrawing the documents meanwhile would have left the result as unreadable. A temporary root that names a second copy of the coordinate has no spare key in format 2.

**Test.** `test_a_result_that_grows_can_be_read_until_its_root_is_replaced`.
