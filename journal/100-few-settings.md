# 100: Only a few settings, passed as arguments

Subsystem: Running and watching a cluster

## The problem

[Entry 058](058-tuning.md) made every tuning number a setting in one process-wide structure. That gave 318 settings, of which 211 said "a guess",
and 133 files read the static. A search of the tests, benchmarks and journal found 13 that anybody had ever overridden, and four of those only in order to
test overriding itself. A reader of the code had to open a second crate to learn a number, and the simulation could not vary any, since all its seeds share a process.

## Options

| Option | Verdict |
|---|---|
| Keep about 50, and pass a handle to every crate | Not built. A handle would have reached `reduce` and `formats`, whose numbers nobody changes. |
| Settings for each node, on the `Host` trait | Not built. Nodes of one gang must agree on how an attempt is cut, so the check that fails a job on a mismatch would have stayed. |
| **Only the coordinator has settings, and sends them with each attempt** | Chosen. Every setting that was really used is a decision of the coordinator, or follows one. |

## What changed

- Eleven settings were left. They are those that a test or a benchmark changes, and the ones that decide how work is cut, which the simulation now draws
  from seed 20,000 on. Lower seeds keep their scenarios.
- 264 became constants in the file that uses them. Their values did not change.
- The timeouts between nodes stay in one table, as fixed multiples of `--silence`, because each must keep its proportion to the others.
- Two switches went: `serves_contained` and `prefers_holders`. Their comparisons are settled ([069](069-the-local-cache.md), [070](070-one-archive.md)).
- Nodes with different overrides now work together. The error for that case is gone.

The cost: trying another value of a constant takes a build. The comments no longer say "a guess", which does not make the numbers any better founded.
A constant that cites no journal entry was not measured.

## A wrong guess

The first draw of settings included one or five input chunks a batch, and 20 of 200 seeds then missed the simulation's deadline of five minutes. Each batch costs
up to 200 simulated milliseconds, and a job has thousands of inputs. With a deadline of 500 minutes, all 200 ended with every promise kept, so they were slow and not stuck.
We then dropped those two sizes from the draw, which was wrong: it changed the workload of a fault test because the test had failed. They are drawn again, beside 100 and 4,096.
Only their scenarios have a longer deadline. For each batch it grows by ten times the scenario's cost of a blocking task, a packet and a store request, and the slowest
of the 200 seeds needs 6.8 times. Every other scenario keeps the five minutes.
