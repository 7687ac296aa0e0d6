# 2465: A corrected threshold with other chunks continued a series

Subsystem: NetCDF results

**Found by** independent testing of suspicions, g20.

**How it showed.** One series counted days above 285 in one year, and above 275 in the next.

**Cause.** Baselines are compared where their names agree, and a name held the chunks.

**Fix.** A stored baseline also gets a name and a digest that do not depend on chunks: a sum of the hashes of its elements with their positions. A baseline that the job computes is still named by its tiles, which stays a known issue.

**Test.** `test_a_stored_threshold_counts_by_its_values_whatever_its_chunks`.
