# 1500: Short periods and pairs of variables spent their time in calls for a few values

Subsystem: The shuffle, and its speed

## The problem

A mean of three hours has a result for every three values, and each result took a virtual call and a bounds-checked write. One cell of a tile whose sum needed a second level
sent all the others through exact digits too. A variance always went through big integers. `polyfit` and `corr` added each row of 75 values by itself, and a slope and its intercept kept the same sums twice.

## What changed

No result changes a bit. Each quick path either proves that it has rounded once, or leaves the cell to the old arithmetic.

- **Quotients.** A sum in two levels is divided with a fused multiply-add and an error bound (Ziv's strategy). Exact ties are common, as for a count of 4, so they are recognised and not left open.
- **Variances** are worked out in 128-bit integers where those are enough.
- **Products** are two terms from a fused multiply-add, where Dekker's method gave four. So the AVX2 level now also asks for FMA.
- **Rows of pairs** are joined into runs of up to 1,024, and an intercept uses the sums of its slope.

User core-seconds for 1.8 GB a variable on four cores, from single runs. Reading one variable takes about 1.2.

| | With the new products only | Also with joined rows and shared sums |
|---|---|---|
| `polyfit` | 17.2 | 7.1 |
| `corr` | 9.7 | 6.1 |

The first three changes were not timed by themselves: the only build from before them was the misleading one below.

## A wrong guess

The first profiles put half of a plain mean into Blosc's unshuffle. I blamed incremental compilation, and a build without it was as slow. The cause was `lto = "off"`, which was set to save
build time. It also ends inlining between the codegen units of one crate, so no loop over an iterator is vectorised: 43 ms against 0.7 ms for that function. Never time such a build.
