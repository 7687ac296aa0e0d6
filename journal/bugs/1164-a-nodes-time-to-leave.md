# 1164: Slurm, Dask and local runs killed a node before it had left

Subsystem: Lost nodes, stragglers and coordinators

**Problem.** A node that is told to leave takes up to 3 s to tell the cluster, and up to 20 s for its writes. Three launchers cut that short.

| Launcher | What it did | Now |
|---|---|---|
| Slurm's time limit | It signals `srun` too, which kills its tasks at once. A node also exited at the second of Slurm's two SIGTERMs. | `sbatch --signal=TERM@30`, and only a second Ctrl-C exits at once. |
| The Dask plugin | It killed the node after 5 s, and read no more of its log meanwhile. | 25 s, and the log is drained. |
| `run` without a cluster | It killed its nodes after 5 s. | 25 s. |

Slurm sends that signal up to a minute earlier than asked, so 30 s are enough, and 90 would end a short allocation as soon as it starts.
Inside an allocation that the user made, `up` cannot ask for the signal. The example script has the line.
