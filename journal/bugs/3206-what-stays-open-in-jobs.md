# 3206: Lost work and waits that stay open

Subsystem: Lost nodes, stragglers and coordinators

None of these gives a wrong answer.

| What | Found out | Test, expected to fail |
|---|---|---|
| A fill saves no checkpoint (w16) | Checkpoints lie in DEST under a claim, and a fill has neither. They would need a place in CLUSTER, with its own accounting and removal. | `a_fill_goes_on_from_a_checkpoint_after_all_nodes_were_stopped` |
| A full scratch disk costs more reads than none (X26) | Reproduced: 22 reads against 2, and 8 against 1 with more memory. The attempt keeps tiles that were sized for a disk, so few fit in each pass. A new attempt would choose pruning, but lose what the gang holds. | `a_full_disk_costs_about_as_many_reads_as_no_disk` |
| A healthy owner is taken for a straggler (P26) | Where each input goes to one shard, the owner of the shards in hand gets all frames, and the others idle. The rule for stragglers assumes equal shares. Excusing it would also excuse a slow node in such jobs. | `a_healthy_owner_of_many_small_shards_is_not_excluded` |

## No bug, or no fix

- **A job that loses its nodes faster than it can save** (H6) makes no net progress, and promise 11 says that it must fail. What could be saved and is not is in [3202](3202-periodic-checkpoints-of-sums.md).
- **A corrupt chunk is found only when it is read** (H18): [747](747-corrupt-chunks.md) shows that no fix is possible.
- **A task that cannot be interrupted keeps its memory after its job** (P27). It still uses that memory, so to give it away would break the budget.
- **Checkpoints that are discarded for "other batches"** (X25). New nodes take over a checkpoint's batches only if those fit them and are not much slower. The manual says so. This was read, not run.
- **Fresh objects without ETags are fetched several times** (X27). They are recent, so each check of their versions hashes them, and `bytes_read` counts only what readers decode. This was read, not run, and the number of fetches was not confirmed.

Not tried: a small node that passes its budget by a few MiB (P15, X24). That depends on how many pages of the program the kernel maps, so no test fails reliably.
