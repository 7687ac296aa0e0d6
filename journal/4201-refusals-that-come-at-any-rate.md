# 4201: Refusals that come at any rate, and Retry-After

Subsystem: Slow, silent and unreachable stores

## The problem

Each 503 cut the request window to 0.7, and it grew back by one for each round trip. With a share *p* of chance refusals it settles near the square root of 2/*p*, whatever the node needs.
A node that needed 50 connections took 2.5 times as long at 1%, and six to nine times at 5%. And `Retry-After` was ignored: 40 chunks drew 10,027 refused requests, and the job failed.

## Options

| Option | |
|---|---|
| Cut in proportion to the refused share, as DCTCP does | Not built. It settles at 2/*p*, which is 40 at 5%. That is better, but still a cap that has nothing to do with the store |
| Ignore shares under 10% | Not built. A real limit would then be met with 10% of refusals for ever |
| Learn the background share from the effect of cuts | Not built. Telling 1% from none takes 300 answers, and a short job has few more |
| **Cut at once above 15%. Below, cut after 12 refusals as an experiment, and undo it if 6 more come at the smaller window** | Chosen. After an undo, 100 refusals are ignored |

Under a real limit a cut ends the refusals until the window has grown back. Chance refusals go on. That is all that tells them apart, and it needs no estimate of either rate.

In the unit tests' model, with 20,000 reads of 100 ms:

| Limit | Growth of one for each round trip | Growth of at most 0.02 for each answer (chosen) | At best |
|---|---|---|---|
| 100 a second, one node | 211 s; 2,965 refused | 208 s; 1,382 | 200 s |
| The same, with the client's backoff in the model | not run | 200 s; 1,315 | 200 s |
| 500 a second, one node, with backoff | not run | 41 s; 448 | 40 s |
| 2,000 a second, eight nodes, with backoff | not run | 11.3 s; 1,253 | 10 s |

**Wrong guesses.** That the usual additive growth could stay: at a window of 10, one more for each round trip is by itself a tenth of the requests, and waiting for 12 refusals made that show.
And that the model could do without the client's backoff: eight nodes then took 24 s with 8,896 refusals, because a refused request keeps its permit, so that no cut slowed its retries.

The runs with processes are in [4200](4200-one-rule-for-late-requests.md).

## Retry-After

A refused read waits as it is told. After a 429 all reads of that client do, since that status is about the client. After a 503 only the refused one does: some servers add the header to chance refusals, and a pause of the whole node for each would be the old fault again.
A store may serve nothing for 90 s in this way, which covers a limit for each minute. A longer wait fails the read at once, without a request, and the error names the wait.
The wait counts as silence, so a server that asks for patience for ever fails the job as soon as a dead one does.

Against a server that allows 60 requests a minute, the job of 40 chunks now ends, with 227 requests served and 98 refused (one run).

**Not done:** writes keep their exponential backoff, and do not read the header. A lease that waited as told would be lost.
