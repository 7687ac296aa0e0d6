# 3569: Access changed in a copy, two downs at once, and stalled nodes of another version

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's commands, r10, r11 and r17.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `token revoke` and `allow --withdraw` succeeded on the copy of a running cluster, and the user went on running jobs through that copy. `doctor` passed it. | They did not make the check that the other commands make. | They do, and so does `token create`. No other error of that check stops a revocation. | `test_no_access_is_changed_in_a_copy` |
| Of two `down` on a crashed cluster, one failed. | It took the other's change of the lease for a takeover. | A lease that has become shut down is none. | `test_two_downs_at_once_both_shut_a_crashed_cluster_down` |
| `down` succeeded beside stalled nodes of 0.7.0, which went on when they woke. | A lease of another version that nobody renews passed for a cluster without nodes. | It is refused if its holder's port accepts connections and answers nothing. That holds for `allow` too. | `test_down_is_refused_while_nodes_of_another_version_are_stalled` |

The lease of a later release may not be readable, and its stalled holder is then still taken for gone.
