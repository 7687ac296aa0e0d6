# 965: The copy to NetCDF passed its memory budget, through glibc's arenas

Subsystem: NetCDF results

**How it showed.** On a busy machine `test_a_result_of_five_times_the_budget_is_copied_within_it` failed once: the copy to NetCDF took 86 MiB of a budget of 80. Other runs took 46, 59 or 72.

**Cause.** zarr reads in a pool of threads, which gains one whenever a read is asked for before the last one's thread is idle again. glibc gives each thread an arena, and keeps a freed block of up to 32 MiB in each. With five threads the copy always took 99 MiB.

**Fix.** While a copy with a budget runs, glibc maps each allocation of 1 MiB or more by itself, and so returns it. That copy now takes 29 to 43 MiB.

**Cost.** No time that could be measured. Afterwards the process keeps fixed thresholds for `malloc`: the highest to which glibc would raise them itself.

**Test.** `test_the_copy_stays_within_its_budget_however_many_threads_zarr_has`. The older test is unchanged.
