# 1700: The tail of a wide gang

Subsystem: The shuffle, and its speed

## The question for separate machines

At full size on 255 machines, reading ended after 117 s and the job took 196 ([1302](1302-pacing-a-wide-gang.md)). Meanwhile about 0.15 GB/s was sent, which is what one owner can receive.
Which owners fall behind, when, and why? Does it help to limit the frames that an owner takes at once, or to move its shards? On one machine no owner is slower than another, and the wire is nearly free.

Once that is mended: what do the chosen design and 0.6.0 take on the same machines, in turns? And what do two years take on 600, with and without the loss of a quarter?

## The causes

The leader logged each owner's share of its input, and each machine was profiled.

- **About one machine in twenty is four to six times slower than the fastest,** and they were the same ones in every run. Owning alone needs more than their core. When reading ended, four had 32 to 43% of their input, and the last needed 100 s more.
  The rule for stragglers never fired: it waits for the median member to idle, and readers with logs do not.
- **Slow owners filled the send window.** It had 34 frames, and each owner could hold two. In the first minute the fastest machine was 40 to 80% idle.
- A slow reader held five chunks of 1 GB, which took it two minutes.

**Wrong guess:** that one healthy owner had fallen behind its bounds, and was sent unfiltered blocks for that reason.

## What was tried

A full-size year on one set of 255 machines, without LTO. Single runs, with checked answers. The switches are in 0f7d0063, which is merged without its changes.

| | Seconds | Cores busy |
|---|---|---|
| As it was | 289 | 78% |
| An owner with a lasting backlog sheds half of its shards; three batches in hand; eight frames received at once | 199 | 78% |
| That, with two batches in hand, a window of 110, and one frame for each owner | 178 | 92% |
| That, with two more rounds of lag, and later shedding | 176 | 91% |

The changes within a row were not timed singly, since a run costs 13 core-hours.

Shedding moved 80 to 110 shards, often of healthy owners, which stand still for 6 to 12 s while they make bounds. It often gave them to slow machines that had just caught up, and so shed again. It was also a second mechanism.

## The choice

- The existing rule excludes an owner that has had under half of the median's input for three peer timeouts. A slow machine has read only a few chunks, so little is repeated.
- Heirs are chosen by how much they have read, which shows their spare time.
- An owner with a backlog gets no batches after a loss too. Before, the first loss turned that rule off.
- The window grows with the node's memory, a wide gang has one frame for each owner, and large batches are not queued.

On another set of machines that took **175 and 183 s, and 0.6.0 took 253 s** between them. The target is 100 s. Cores are 90% busy for 150 s, so what is left is cycles: about 40% go to the network, and 10% to clearing pages.
The limit on frames received at once was left out, since a slow reader would hold a place. In one run six slow owners were then excluded as unreachable, perhaps for that reason, which cost 7% more reads.

## Heirs' bounds missed

At 8 GB for each machine, two moved shards failed their proof in each of two runs. The answers were right, but cost 2.2 reads, and 56 and 58 s.

A frame ended at the first entry that did not fit, which is usually a large one. So during a replay an heir lacks one large block of every reader, and those are the hours near its quantile. A frame now ends once the largest nearby entry might not fit.
That this was the cause is inferred, and a unit test shows only that frames are now unbiased. It may also explain the misses of [1301](1301-the-readers-log.md).

## Left

`a_member_is_reinstated_only_twice_in_one_attempt` failed in one of its seven seeds between these changes, and passes again after the last. Neither was traced, so it may pass by chance.
