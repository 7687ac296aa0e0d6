# 801: The simulation limits the time without progress

Subsystem: Tests, simulation and outside checks

**The problem.** The sweep's time limit of [176](176-a-sweep-that-can-be-trusted.md) was too loose and wrong at once. It took reads for progress until there had been eight passes
over all users' input since the last new file. That had been four, and was raised without a reason. It still failed seven seeds of [178](178-two-hundred-thousand-seeds.md) that end rightly.

**Cause.** It compared one total of reads with one guess at the input. The total had intermediate files in it, the guess left out abandoned jobs, and a file was new only once for all jobs of a DEST.

**The limit now.** After the last fault, the seconds without progress may add up to five minutes, as before. Progress is

- a staged file, or an opened sub-shuffle, that is new **to its job**, or
- a read of a chunk or an intermediate file that has been read at most twice for each operand since the last such file. The second read is for a failed proof. The jobs on one source add up.

A node that computes still has two minutes after either. With the usual settings, and for the tests' own seeds, the fixed limit stays.

**Why it is right.** A job has only so many such steps, and a job that fails needs a cause ([800](800-narrower-excuses.md)), so every livelock reaches the limit.
**Why it is as strict.** One plain job may now read each chunk twice, where it could make four passes and then eight, or read one chunk thousands of times.
The allowance reaches four with two operands or jobs on one source, and eight with four. Beyond that it is higher than it was, but only by reads that those operands need.

## The nine seeds

All nine pass, and so do 600 new seeds with random settings, from 15,000,000.

| Seeds | |
|---|---|
| 12802566, 13102346 | The old limit still fails them. Their intermediate files are now counted one by one. |
| 12020360, 12611697, 12815012, 12413520, 14502760 | Other changes have shifted them, so the old limit passes them too. Their causes are gone: intermediate files, an abandoned job's reads and a second job's files all count rightly. The last has a unit test. |
| 12707616 | Shifted too. Its cause remains: a task that cannot be interrupted keeps its memory until it ends. To free that sooner would break the budget. The check is unchanged. |
| 12407467 | Shifted too. Its cause remains: a node whose only core serves another job can be taken for a straggler. That costs a repair, and no answer. The check is unchanged. |
