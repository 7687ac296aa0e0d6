# 753: A poison chunk can crash eight nodes, not six

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1361](../1361-decoding-in-a-child-process.md)

**How it showed.** In both seeds of [752](752-a-poison-chunk-late-in-a-slow-read.md) a poison chunk ended eight nodes before its job failed, where six are promised.

**Cause.** A leader counts its readers' crashes, and the count dies with it. Crash markers keep it, but readers write them only after two failures ([034](../034-deadly-inputs.md)).

**Still open.** Markers from the start would cost every healthy batch two requests, and were not tried. The retry budget bounds the crashes of leaders, the error names the right chunk, and nothing wrong is committed.

**Test.** `a_poison_chunk_that_kills_leaders_ends_no_more_than_six_nodes` is expected to fail.
