# 1802: Work from a checkpoint counts as progress in full

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1940](../1940-a-gain-is-measured-against-the-last-minute.md)

**The problem.** A job that kept its progress through every SIGTERM failed for "no net progress". It was found by testing promise 27 with allocations of uneven length:
one of 200 s, and then 1 and 12 s by turns. The batches left had gone from 125 to 75, 71, 68 and 64 when the job failed.

**The cause.** The [deadline](../1360-one-deadline-without-net-progress.md) adds the shares that are fetched, decoded and delivered. A checkpoint brought back only the third.
So 40% in one run scored 1.2, and a resumed job could not pass that mark until it had nearly ended. Each short allocation was waste, and nothing cleared it.

**The choice.** What is delivered counts as fetched and decoded too. A second high-water mark for delivered work would do the same, with one more field and one more rule.

## Left as it is

**Two nodes under thirty coordinator kills.** 0.6.0 finished that job, since it waited for as long as the kills lasted. Each node lives for 15 s and finishes no batch, for nearly four minutes.
That is a job without net progress, which must now fail within three. No rule can give both, since nobody knows that the kills will stop. The same holds for the narrower promise 27.

**Noise, in both directions.** A hopeless round that gets further than all before it clears the waste. And a job that has lost much, and regains it unevenly, adds up its bad rounds until it passes its old mark.

| Option, weighed and not built | Why not |
|---|---|
| A new mark takes back only a part of the waste | Hopeless jobs fail sooner, and so do jobs that gain in one round of three. |
| Forget the old mark after four setbacks | If hopeless rounds differ by chance, the next four pass the new mark half of the time. |
| Clear the waste once four rounds in a row are above four earlier ones | By chance in 1 of 70 tries, and fast churn gives 55 tries. It is the best of these, and a further rule. |

Both are known issues, with expected failures in `deadline.rs`.

**A test depended on that noise.** `test_lost_coordinators_count_only_against_the_job_that_ran` read far ahead once, so that no later round would set a mark.
But small gains are saved only after a setback, and its record still said 0. It now loses one node before it reads ahead.
