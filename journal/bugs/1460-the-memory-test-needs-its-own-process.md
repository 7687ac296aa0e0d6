# 1460: The simulation's memory test needs a process of its own

Subsystem: Tests, simulation and outside checks

**The problem.** `two_thousand_jobs_leave_no_more_behind_than_five_hundred` failed once in CI, after it had joined the other simulation tests in one binary. It allows 12,000 bytes of growth.

**The cause.** There is no leak, and the first guess, the new records of a job's spending, was wrong. Alone, nodes hold 289,110 bytes after 500 jobs and 289,211 after 2,000, and nothing stays allocated.
With the same 500 jobs on 18 threads at once, every thread's nodes again held 289,110 bytes. But five threads "leaked" 12,056 bytes, three 5,542, and one -5,542.
So objects of fixed sizes pass between threads, and the counter is per thread. The only such pool on this path is that of the `regex` crate: a static expression makes another match cache when its others are in use.
That last step was reasoned from the list of statics, and not traced.

**The choice.** The test is a binary of its own again, with the same limit. That costs one more link, and takes the counting allocator out of the other tests. A warm-up would not do, since the pool grows with contention.
