# 2771: Nodes on Dask lost their options once all had gone

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w07.

**How it showed.** A call from Python that came while no node ran started them with the default budgets, for good.

**Cause.** The options of `up` were kept only in the plugin, which that call replaced.

**Fix.** The scheduler keeps them beside the folder, until `gridshift.dask.down`.

**Test.** `test_a_call_while_no_node_runs_keeps_the_nodes_options`.
