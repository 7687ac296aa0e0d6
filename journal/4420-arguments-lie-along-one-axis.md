# 4420: A function's arguments lie one after another along one axis

Subsystem: Users' functions

Follows [140](140-functions-in-the-plan.md).

## The problem

A stage has one set of axes, so the arguments of a function were broadcast like the operands of a map. Two daily series of 30 years, along `time` and `t_ref`, took 17 GiB for 48 cells, which are 4 MB.
With a third series, as in quantile mapping, it was 1.6 TiB. The refusal advised smaller tiles, though a tile was one cell.

## Options

| Option | Verdict |
|---|---|
| A region for each argument, as a generalised join | Sizing, receipts, dependencies and the seal all count a tile's elements as the volume of one region. Each would need a second rule. Not built. |
| An earlier stage stores the other arguments, and the owner reads them when it finishes a tile | A read outside the shuffle, which the seal does not count, and a write of every argument. Not built. |
| Pad all arguments to one axis in the client | `apply_ufunc` did that for excluded dimensions. It costs the longest length for each argument, and does nothing for a dimension that one lacks. |
| **Concatenate them in the binder** | Chosen. The shuffle sees one ordinary array, and only the child takes it apart. The same request now shuffles 1,051,200 elements, which is its input. |

The *packed* dimensions are those that a tile has whole, and that only some arguments have. Each argument's are flattened by a take, and the takes are the parts of a concatenation. A packed dimension that the results keep becomes layers, as a new dimension does.
Arguments stay broadcast if that costs under 1.5 times as much, which keeps the stage's own time axis. Either way the function gets each argument with length 1 along what it lacks.

## What the first design missed

- **A kept dimension can make a product too.** The rank of each day of `x[time]` among `ref[t_ref]` has no core dimension in `x`, and cost `time * t_ref` again. So a kept dimension is packed too, while the cost is above (arguments + 1) times the sum of the arguments and the results, and a cell stays within 4 million elements.
  A lower threshold would make `lon` whole for a global index beside a field, and leave few tiles for a slow function. So an argument that lacks kept dimensions is still repeated along them in the shuffle, within that factor.
- **A concatenation cuts all its parts alike.** Maps beside series would be read many times, and above 16 times that is refused. The chunks of an earlier stage are not known while binding, so the request is planned twice, once with each argument first stored in the same chunks. That plan wins if the other fails, or reads 1.5 times as much.
- The stage that stores an argument had the depth of its reader, and was sorted after it. The planner panicked in 14 of the first 40 random cases.
- Tiles were sized by the input alone, and upsampling makes 24 times as much. Results count now.
- Without a time axis the rule for 64 tiles did not apply, and a small input was one tile.
