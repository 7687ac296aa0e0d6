# 810: `--absent-chunks fill` for a dimension's labels

Subsystem: Zarr, codecs and CF conventions

Status: superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)

**How it showed.** Since [805](805-labels-that-cannot-be-zero.md), the sound labels 0, 2, 3, 4 in chunks of one, or a lone 0 Pa, failed a job. The message said to restore a chunk that had never been there.

**Cause.** No option reached a dimension's labels.

**Fix.** `--absent-chunks fill` overrides the spacing and the attributes, and the message names it. It does not override a label that is out of order or far from the others, since
archives of the ocean are always read with it, and a lost step would be dated at the epoch. There the message says how to store the omitted chunk.

**Cost.** With that option, the lost months of 805 are read as 0 again.

**Test.** `test_an_omitted_label_that_is_in_doubt_may_be_filled` and `test_any_other_omitted_label_must_be_stored`.
