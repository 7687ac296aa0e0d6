# 2464: A series took a year whose variables had each other's names

Subsystem: NetCDF results

**Found by** independent testing of the connectors, e11.

**How it showed.** `tmax` was a minimum in one file and a maximum in the next.

**Cause.** A recipe hashes the outputs in their order, and the names were added sorted.

**Fix.** A file also records the names in the order of the outputs. A first version recorded only given names, and missed a swap of the source's own (independent testing of this fix, r04). The recipes stay as they are, so that a series of 0.7.0 can be continued; its files lack that record.

**Test.** `test_two_variables_keep_their_own_names`.
