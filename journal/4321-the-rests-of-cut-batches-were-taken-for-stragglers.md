# 4321: The rests of cut batches were taken for stragglers

Subsystem: Lost nodes, stragglers and coordinators

**The problem.** After a first run's steps had been reordered, three tests of the simulation failed. The change had only shifted their draws. One showed an old fault, and two had passed by luck.

## A resumed mean read 700 chunks twice

`sums_that_readers_hold_are_saved_now_and_then_and_survive_a_power_cut` made 5,002 reads against a limit of 5,000. That looked like noise at a limit. It was not: 13 of 16 seeds made 4,301 to 4,330, and three made 4,656, 4,670 and 5,002.

Before the cut, a node with many batches gets less far in each. So the checkpoint had 9 to 12 rounds of 15 batches, and 18 to 21 of the others. The long rests have neighbouring numbers, and one new node got them all. The others were done after 70 s.
The leader took the mean time of those short batches for the time of a repeat, and had the 15 read again. Both readings shared the store, so the job ended 140 s later than it need have (calculated from the reads).

| Option | Verdict |
|---|---|
| Hand out the longest rests first, and evenly | Not built. The leader does not know a batch's length, and a long rest would still look late. |
| Never repeat a reader that keeps the usual rate | Not built. It would delay the repeat of one hung read in every job. |
| **The same, only while some batch is cut** | Chosen. A reader gathers no delay while it is fetching, and its cores have read over a third of the bytes a second that idle ones did. |

All 16 seeds now make 4,300 to 4,330 reads. A reader of cut batches that stalls is repeated once it has stopped fetching, and one that slows down once its mean has fallen so far.
`a_node_that_gets_the_longest_rests_of_cut_batches_is_no_straggler` allows 4,400, which two of its six seeds exceeded before.

## Two tests that passed by luck

| Test | What the draws do | Replacement |
|---|---|---|
| `a_job_whose_every_read_takes_minutes_outlives_thirty_coordinators` demands that its kills last 120 s | The thirtieth came after 118 to 136 s in 12 runs. No job failed. | The same thirty kills, and six more |
| `an_input_that_kills_leaders_and_coordinators_by_turns_fails_the_job` demands that one of six runs kills both | 2 of 48 runs do so in one scenario, and 8 of 48 in the other. So about one draw in seven passed. All 96 jobs failed in time. | The same six runs, and more until one has killed both. Each must pass. |

`check_when` stays as it is, since in other tests the situation that must occur may be the very feature.
