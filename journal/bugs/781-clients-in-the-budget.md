# 781: Waiting clients passed the memory budget

Subsystem: Memory and disk budgets

**How it showed.** 600 clients took a coordinator of 40 MiB to 62 and 68 MiB above idle (b09). One token's 500 connections with 60 calls each took it to 49 MiB.

**Cause.** A user could keep 512 connections, the operator any number, and each any number of calls that waited for permits. None of that followed from the budget.

**Options.** Evicting the oldest makes hundreds of honest clients evict each other before any long poll ends. Refusing the newest starves some at random, and a queue of connections needs the memory that is lacking.

**Fix.** One client may stay connected for each 2 MiB of the budget, the operator's too, and 48 of one user. Whoever holds more than a fair share loses a place to a newcomer.
Any other client is served too, but without a long poll: its answer says to hang up and call again in about a second. Meanwhile it counts among the strangers of journal 453.
Nodes are told from the operator's clients by the proof of journal 785.

Three more things that a peer could make a node hold are bounded: four calls of a connection may wait for permits, an answer keeps its permit until it is sent, and a handshake may take 4 KiB.

The same loads now take 15, 24 and 18 MiB. A full queue of jobs still refuses the next job, as documented.

**Cost.** Clients beyond the limit hear of their jobs up to 1.5 s later, and each costs a handshake a second.

**Tests.** `test_hundreds_of_clients_at_once_under_the_minimum_budget`, with one job and with 600. It used to wait for 600 open connections, and now waits until each client has its answer and has ended rightly.
`test_calls_with_a_token_stay_within_a_small_nodes_budget`, `test_a_users_clients_are_all_served_while_another_user_fills_a_small_node`, `a_long_handshake_is_cut_off_before_its_deadline`.
