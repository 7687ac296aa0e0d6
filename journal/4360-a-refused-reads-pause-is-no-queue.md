# 4360: A refused read's pause is no queue

Subsystem: Slow, silent and unreachable stores

## The problem

Behind a store that allows 500 requests a second, a country in chunks of 260 KB took up to twice as long as in 0.8.0 ([4110](4110-fetching-only-the-parts-of-a-chunk.md)). Its log, as served and refused requests in each tenth of a second:

| | |
|---|---|
| 0.8.0 | 50/0 86/80 51/46 48/11 54/4 51/3 39/1 57/4 42/0 13/0 |
| Before | 89/0 54/100 44/58 38/6 4/0 6/0 5/0 6/0 6/0, and so on for three seconds |
| Now | 49/0 74/0 56/73 52/17 49/10 39/8 49/0 59/5 33/0 |

Six in a tenth of a second are two nodes with a window of one. No read was refused more than four times, so it was no tail of the backoff, and this store sends no `Retry-After`.

A refused read keeps its place in the window, and was then counted again and again. Each of its tries caused another cut, though no cut slows them. And its pauses counted as the time that its reply took, so the window saw a queue and lost one for each such reply.
0.8.0 did both too, but grew back by one for each round trip. [4201](4201-refusals-that-come-at-any-rate.md) had made that 2%. Its model hid the fault, because it gave the window only the time of the last try.

## The rule

**A refusal counts once.** A read from before the last cut says nothing about delays, and in an overloaded store only a read's first refusal causes a cut. Two constants of the same code changed with it:

- Near a limit a window grows by a quarter for each round trip, and by one after 20 without a refusal. Growth by 2% never brought nodes to equal shares, and left a window small for 5 s after the other nodes had finished.
- The pause follows the node's load, which is how overfull its window is and how much is refused. It grows only linearly with one read's refusals.

In the unit tests' model, time over the ideal, as the mean of ten seeds. Each node has a fixed share of the reads, which is harder than a real job.

| | 2 nodes, 500 reads | 8 nodes, 2,000 reads (refused) | An outage of 0.3 s, which explains 1.08 | 8 nodes, 20,000 reads |
|---|---|---|---|---|
| Before | 3.83 | 1.61 (1,441) | 2.36 | 1.28 |
| Only delays ignored | 1.46 | 1.45 (1,435) | 1.80 | 1.19 |
| **All** | 1.12 | 1.05 (1,238) | 1.13 | 1.19 |
| All, but delays count | 1.59 | 1.07 (998) | 1.33 | 1.23 |
| All, but every try cuts | 1.18 | 1.07 (853) | 1.25 | 1.27 |
| All, but growth by 2% | 1.15 | 1.04 (1,214) | 1.18 | 1.23 |
| All, but never faster growth | 1.13 | 1.05 (1,233) | 1.22 | 1.20 |
| All, but exponential pauses | 1.13 | 1.03 (1,750) | 1.16 | 1.20 |

The last column varies from seed to seed up to 1.46, before and after, so the test now judges the mean of ten. One node alone at 500 a second pays for the slower growth: 1.09, where it was 1.03.

## Other options

| Option | |
|---|---|
| Grow by one for each round trip once a window has lost half (20c39325) | Built at the same time, and taken out here with its test. It mends a collapse afterwards. The two were not compared |
| Take one off the window for each first refusal | In a model in Python: fewer refusals at the start, but 1.26 on two nodes with fixed shares |
| Cut from the reads in flight, not from the window | There, a third fewer refusals at the start. But a refused listing, with nothing in flight, would close the window |
| A refused read gives up its place, and queues again | There, half the refusals on 8 nodes in the same time. Not built: metadata would wait behind bodies. It is the next step if refusals matter |

**A wrong guess** was that repeated cuts were the whole cause. A model with only those took 1.2 times the ideal, and gave the store's log only once the pauses counted as delay.

## Measured

`bench.stores.parts`, in turns, at a load of 200 on 32 cores. The new build is not optimised. Seconds:

| Case | 0.8.0 | Before | Now |
|---|---|---|---|
| `small_country` | 2.15, 2.28, 2.22, 2.19 | 4.31, 2.43, 2.23, 4.60 | 2.19, 2.20, 2.32, 2.13 |
| Its refusals | 41 to 102 | 91 to 161 | 112 to 196 |
| The same on 8 nodes | 2.36, 2.57, 2.54 | 2.85, 3.37, 2.88 | 2.64, 2.52, 2.56 |
| Its refusals | 147 to 194 | 210 to 265 | 274 to 293 |
| `country` | 5.54, 5.40, 5.37, 5.28 | 2.70, 3.19, 2.69, 5.07 | 2.88, 2.75, 2.56, 2.71 |

The chunks now take 0.98 to 1.13 times their requests over the store's rate. A short job draws more refusals than in 0.8.0, most of them in its first burst, since the first cut waits for ten.

`bench.stores.tails`, two runs each: with 5% of chance refusals 5.5 and 6.0 s, against 5.5 and 5.4 s when calm. At a limit of 400 a second 12.1 and 13.6 s with about 620 refusals, and 0.8.0 took 13.6 and 13.2 s with about 790.

Seven tenths of the rows, which 4110 left untimed, are read whole as in 0.8.0: 2.70, 3.04, 3.37, 4.14 and 3.03 s, against 3.91, 2.29, 3.32, 3.55 and 3.06 s.
