# 1062: Equal sources in the planner, the catalog and the cache

Subsystem: Plans and the planner

Changes [journal 136](136-operands.md), which made further sources beside a privileged first one.

## The problem

An axis was `Source` or `OtherSource(name)`, and code that asked for the first got it wrong for the second, or refused. Only the first source could be rechunked into a group for each period, or give `idxmax` its dates. The catalog kept it in a field of its own.
A task named a later source's variable by its address and its name, and the first's by its name alone. So the same work had two cache keys, by the order of the operands.

## The choice

There is one `AxisLabels::Source(name)`, and the catalog has one map of sources. A task's pipeline names no source, since its arrays do, so its key is the same in any order. The coordinates of all sources are treated alike by the schema (journal 1020).
Versions were already checked for each array, whichever source it came from.

One source still has no name in the plan. It is the plan's parameter, which lets one saved plan run on any archive, and it gives the result its global attributes and the command line its choice of variables.

## Options

| Option | Against it |
|---|---|
| Number the sources, and give a job a list | It changes the job's record, every check of access, and the JSON of every plan. It would remove only `Option` from a name. |
| Write the job's own address into the plan before binding | The resume hash and `history` of the main job would change, and with them its bytes. |
