# 033: Healthy owners were taken for stragglers

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [080](080-one-straggler-rule.md)

## The problem

Moving an owner's work costs a second read, so it pays only if the owner is several times slower. Healthy owners were still
moved: in three seeds without a fault (1745, 2178, 103296), and once among 64 machines whose speeds differ by two, where the job
read 1.7 times its input and was no faster ([030](030-wide-gangs.md)).

## Three causes (271356d)

**The last to finish was given up at twice the others' time.** That is when waiting has cost as much as a repeat. But an owner
with one shard more, or with work for a second gang, takes twice as long too. It now gets three times.

**Waiting for one owner was counted while frames to others were under way**, if those were no more than a quarter of the
owners. In a gang of 64 that is always so. Where the wire sets the pace, readers seldom pack, and the owner at which frames queue
was blamed however narrowly it was the slowest. That count now only makes a suspect. Blame needs half of the time to pass with no
frame under way to any but suspects. A test with 64 owners on a full wire blames one that is ten times slower, and not one that
is twice. In a gang of four the old count was already that strict, so nothing changes there.

**Blame added up over a whole pass.** An owner that stalls a quarter of the time, as in spells of merging, was moved in the
end, to gain a quarter. Time without blame now counts in its favour, one for one. Unbroken blame had been tried, and never moved
anyone ([023](023-scale.md)); this still moves the simulation's ten times slower owner under every seed of its test.

A move also stops paying at three quarters done, not at four fifths, if the owner is four times slower.

With a link that is ten times slower, its node received 0.23 to 0.28 of what the others did, against 0.22 to 0.30 before
(three runs each on a busy machine). `test_node_ten_times_slower_has_its_work_moved` allows 0.5.

## What is not known

All three were changed at once. They were found by reading, and the run on 64 machines was not repeated. Which of them moved that
owner, if either did, is a guess.
