# 3201: The simulation excused "no net progress" too easily, and hid a wrong verdict

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the list of known bugs, T6.

**How it showed.** Any eight attempts excused that error, also those of other jobs. So did 100 s below the highest progress ever, though promise 11 protects a job that regains lost work. With a stricter check, a mean on two nodes that were killed in turn failed while its user saw its progress rise.

**Cause.** The deadline judged by one sum of what is fetched, decoded and delivered. The first two jump with each loss, which hid a slow rise of the third.

**Fix.** A job gains if either that sum or what is delivered passes its recent peaks. A job that only hovers has two chances of a lucky gain, and so fails later, which is a known issue.

The simulation now judges by what the user saw: no gain over the last six losses and 85 s, for 100 s, or eight tries of this very job from nothing since its last commit. For that, `leader_started` names the job, and says whether it resumes.

**Test.** `a_job_gains_by_what_is_delivered_although_ever_less_is_being_read`, and those of `checks/net_progress.rs`.
