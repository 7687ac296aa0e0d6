# 4104: The random sweeps met a chunk that changes during its job by luck

Subsystem: Tests, simulation and outside checks

**Found by** two sweeps, which failed after a job's first steps had become shorter. No promise was broken. Each demands that some run meets a chunk that changes while its job runs, and none did.

**Cause.** One workload in nine has such a chunk, and it changes at a random time in the first two seconds. On the next commit exactly one of 200 runs met the change, and one of 300. So any change of timing could fail these tests, and they tested that case hardly at all.

**Fix.** The seeds stay. The first 32 run twice more without their faults: once to learn when the job runs, and once with a chunk that changes within that time. Then 18 and 12 of the 32 meet the change. Four sweeps do this.

A test of joining a running job held its function at a file that the function itself tested. Such a file now counts as read, so the function asks a child process.

**Two planted bugs were no longer caught.** Since owners lend their memory, the logs of `no_shard_moves_if_readers_have_no_room_to_keep_their_blocks` had room after 8 s, so the test now also adds its node after 16 s. There the planted bug reads 4,384 chunks for 4,000. With a node that joins after 12 s the sound code reads up to 4,096, probably since the logs fill just after shards have moved. And the sweep's sample lacked the one case that shows a late tombstone, which now has a test of its own.
