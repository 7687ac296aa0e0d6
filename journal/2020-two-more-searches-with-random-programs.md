# 2020: Two more searches with random programs

Subsystem: Tests, simulation and outside checks

Kind: measurement

## The problem

[Journal 1841](1841-ten-thousand-random-programs.md) left six differences of ours in 10,026 programs. The aim is none that is undeclared, with under 5% refused.

## The six

| Difference | Cause | What else it hid |
|---|---|---|
| A Dataset's variable without dimensions was not reduced | xarray leaves a variable alone if it has only other dimensions, but reduces a scalar. We left both. | Grouped quantiles, and the sum of a missing scalar. An extreme stays as it is, so that a `crs` keeps its type. |
| Padded booleans were float32 | A gap had the smallest type that held its value, and relied on the array to widen it. | `reindex` and `concat` too. Booleans padded with 2.5 were computed as float16: 2.5 - 0.1 gave 2.4004. |
| A grouped `fillna` kept a coordinate | Its first step dropped it, and its second brought it back. | DataArrays too. |
| The order of a coordinate's axes | In a Dataset, `transpose()` and `...` apply to each coordinate by itself. We used the variable's order. | |

## The searches

Each ran on a copy of the code as it was at its start, on a machine with up to 400 runnable processes. All have the six mended, and the third also the steps of journals 2022 and 2023.

| Seeds from | Routes | Programs | Refused | Findings |
|---|---|---|---|---|
| 80000 | From memory | 1,873 | 62 (3.3%) | 1 |
| 81000 | All | 4,969 | 157 (3.2%) | 3 |
| 82000 | All | 6,769 | 192 (2.8%) | 5 |

| Seed | Difference | Outcome |
|---|---|---|
| 81194 | A variable that already had the groups' dimension got it first. | Ours, and mended |
| 82117 | `to_dataarray` lacked an axis of a constant coordinate that two variables had along different dimensions. | Ours, and now declared. Broadcast, it would fit no variable, and a plan has no place for such a coordinate. Taking it from the Dataset's template failed for that reason. |
| 81167 | `cov` dropped an auxiliary `lat` beside an operand's dimension `lat`. | Declared already. The comparison knew the rule only for results, and now also for the product before a sum. |
| 82095, 82195 | The mean of some cftime dates differed by a microsecond. | Declared already: xarray cuts it off, and we round. The comparison now allows that. |
| 82197 | The square root of the maxima of `uint8`, with an empty period, was computed in float16: 1.7324 for 1.7321. | **Ours, and open.** NumPy does that for bytes, but xarray's gap has made them float32. |
| 81169 | A job of seven nested concatenations failed, since its leaders fell silent. | Ours, and mended. Each level asked the one below it eight times for the memory of a fetch, so eight levels took 12 s from memory. A concatenation now remembers its answers. |
| 82239 | Padded `coarsen` gave float64 means of `uint16` labels. | xarray's padding makes them float32, so ours differ by its rounding error. The comparison does not yet allow that. |
| 80000 | The order of a coordinate's axes after a climate index | The test's model had transposed it. |

So the refusals meet their aim, and the differences miss it. 82197 was found too late to be mended, and is a known issue. I first took 81169 for a node that the busy machine had starved.
About one program in 3,000 finds a new corner, and each search so far has found some.
