# 3207: A job avoided its only large node, and failed for lack of one

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the simulation, seed 200005440.

**How it showed.** The only node that was large enough lost the store for 72 s. It was back 53 s before the job failed with "no node that is left has the memory".

**Cause.** A job that fits no node stops avoiding sick ones, but did so only as its wait began. A probe that was under way then ended later, and had the node avoided for ten minutes.

**Fix.** The job stops avoiding nodes each time that it is found to fit none.

**Test.** That seed, and `a_job_that_fits_no_node_avoids_none_that_is_found_sick_meanwhile`, which does not depend on its course.
