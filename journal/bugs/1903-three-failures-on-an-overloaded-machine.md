# 1903: Three tests that failed on an overloaded machine, and a wrong guess about Azurite

Subsystem: Tests, simulation and outside checks

`make test` ran at a load of 200 to 350 on 32 cores, with a disk that was nearly full. Three Python tests failed, and none is traced.

**Two tests on Azure.** Azurite gave no answer for one blob: for 30 s to the engine, and six times for 30 s to the test's own client. [1720](1720-reused-pids.md) saw the same.

**Wrong guess, or at least not shown:** that its garbage collector drops the bytes of an upload in progress. It runs every ten minutes, its protection of new bytes queries a field that they lack,
and the first failure came ten minutes after its start. But with a collection every millisecond, 150 uploads and both tests passed. So the change that turned it off was dropped.

**`test_a_long_job_does_not_flush_the_hot_years`** read 365 of the 731 hot chunks again. No cache was skipped. About 12 s passed before the second job, so the likely cause is that
writes to the cache reached their deadline on the slow disk and were dropped, as they should be.
