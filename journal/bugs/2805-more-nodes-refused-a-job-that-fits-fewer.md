# 2805: More nodes refused a job that fits fewer

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the simulation, seed 96015806 with splits.

**How it showed.** A job that barely fits a few nodes was refused on more of the same size.

**Cause.** A wide gang's short batches take more room. The scheduler then falls back on the batches of a lone node, and the check of a submission did not.

**Fix.** It does now.

**Test.** `more_nodes_refuse_no_job_that_fits_fewer`.
