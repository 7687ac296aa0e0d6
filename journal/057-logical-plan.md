# 057: A request is a graph of operators, not a list of options

Subsystem: Plans and the planner

Status: partly superseded by [092](092-a-plan-that-runs.md)

## The problem

A request was a flat record of command-line options. It could say "one scan, one reduction step, one
result" and nothing else, so a daily maximum followed by a yearly percentile, or a mean and a percentile
that share a scan but not a shuffle, had no place in it. Three smaller faults came from the same root:

- Python sent its request as arguments. A label such as `a..b` or a dimension such as `p,q` could not be
  spelled, and Python's errors named flags.
- The hash that resumes a job was taken over the request's `Display` text.
- A sub-shuffle's period was recovered from its label, by dropping the words that contain `=`.

Before any change, the result bytes of 48 requests were recorded (`tests/results/recorded_results.tsv`).
They are the same afterwards.

## Choices

One design was built. The alternatives were weighed by reading, and not run.

**A list in topological order, and not a nested tree.** Operators name their inputs by index, and an input
must come earlier. So a cycle cannot be written, one pass checks the whole graph, and nothing recurses on
a user's input. A tree would have to repeat a step that two others read, which a threshold from a
climatology needs. Substrait has a standard form, but it is relational: it has no dimensions, labels or chunks.

**JSON everywhere, also inside postcard messages.** Postcard does not describe itself, so it allows no optional
field, no named parameter, and no look at the version before the rest. With JSON text on the wire there is one
parser and one set of limits for files, clients and job records. The main job's plan is under 500 bytes.
Unknown fields are refused: a plan that is half understood would give a wrong answer.

**No location in a plan.** SOURCE and DEST are given beside it. The access policy then checks two fields of the
submission, as before, and a saved plan runs on any archive. A second source would be a second such parameter.

**Lowering is general, and the executor is not yet.** Any well-formed plan is cut into stages, with several
branches and with dependencies. Equal scans are shared, and aggregates that differ only in their functions are
fused. One function, `lower_for_execution`, then refuses what is more than one scan with one branch. So a
physical `Stage` has exactly one branch, and no list of dependencies: the scheduler would not honour one.
Within that branch, a mean and a percentile do get an exchange each, and `gridshift plan` names them.

**The hash is of the canonical plan.** Variables and reduced dimensions are written out, dimensions are sorted,
and `absent_chunks` is reset. Flags, Python, a saved file and a graph with split aggregates all resume each
other. The hash changed, so `RESULT_FORMAT` was raised, and a DEST that an earlier version began is refused by
that name. The result cache's key was already made of the task's fields, and not of text.

**`history` still holds flags.** It is part of the result's bytes. That is why `method` and `ddof` exist on the
aggregate as well as on each function: `--reduce median --method nearest` must be printed again as it was.

**Nothing in the planner is tunable.** Its constants decide tiles and shards, and so the result's bytes.

## What we got wrong

We took a limit of 1 MiB of text, 256 operators and 32 branches to bound the cost of a hostile plan. It did, but
badly: a scan of 250,000 one-letter variables under 200 different selections was copied into every stage.
A stage now refers to its scan by index, and a branch could name at most 64 dimensions. That limit went when plans came to be bound to the source's schema first:
an operator that names a dimension which its input lacks is now refused before anything is copied, so the source's own dimensions are the limit.

| `gridshift plan`, debug build, one run each | Peak memory | Processor time |
|---|---|---|
| An empty plan | 17 MiB | 0.01 s |
| 1 MiB of `{"a":0}` where names belong | 51 MiB | 0.09 s |
| The wide plan, with the scan copied | 491 MiB | 3.1 s |
| The wide plan, now | 52 MiB | 0.16 s |

## What is left

- A plan with several branches or stages is lowered and then refused. So is a function with `inputs`.
- `--method` without any reduction has no place in a plan, and no longer appears in `history`.
- For a label that flags cannot spell, `history` shows flags that would not select it.
- Python's errors are the engine's, with flags replaced from a table. The engine does not yet return them as data.
