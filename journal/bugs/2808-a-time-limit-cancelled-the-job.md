# 2808: A batch job's time limit cancelled the job

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of deployments, w09, w12 and w14.

**How it showed.** If Python got SIGTERM a moment before its engine, the job was cancelled and its checkpoints deleted. So it was if the next allocation's nodes had started before the limit, as the manual advises. And the manual's script cancelled a waiting allocation.

**Cause.** `run` took its parent's death for Ctrl-C. It took SIGTERM for that too while any node went on. The script ran `down` also after `run` had failed.

**Fix.** After its parent's death `run` waits 2 s for a SIGTERM, so the job of a killed Python is cancelled that much later. Python writes a line before it closes stdin on purpose, which is not delayed. Inside a Slurm job, SIGTERM cancels no job of a shared cluster. Looking for leaving nodes would not do, since they may have left 90 s before. The script says `run && down`.

**Tests.** `test_a_run_whose_parent_gets_sigterm_first_keeps_its_work`, `test_the_end_of_a_slurm_job_cancels_nothing_on_the_nodes_of_the_next`.
