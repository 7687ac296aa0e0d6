# 3962: Two old faults that new random draws showed

Subsystem: Lost nodes, stragglers and coordinators

A new kind of fault and some new awaits changed what the simulation's seeds do, and two tests failed. Both causes are in 0.8.0's code, and both cost only time. No seed or limit was changed.

**A shard that came back to its owner lacked bounds.** In `a_wide_gang_that_loses_two_leaders_decodes_most_inputs_itself`, a leader moved two shards to a node that had joined, and was killed.
The next leader gave them back to the first owner, which still held them under its old number. Readers had meanwhile filtered blocks by the second owner's bounds. They had not queued those bounds
for the first, since its queue lacked the shards then. Its proof failed on an unknown version, and the shards were read again.

I first guessed that the heir's sample was biased. A print at each place that fails a proof showed the unknown version, and the readers' routing tables showed the number that came back.
A reader now queues its kept bounds again when an ownership regains a shard. It also compares the shards themselves, and not only their number.

**A leaving coordinator waited 15 s for nothing.** In random scenario 66 it wanted to save a checkpoint, and waited for the leader's list of versions. The sub-shuffle committed without it, so the list never came.
It handed over just before the simulation counted the members. It now asks again after each peer timeout whether the checkpoint is still wanted.
