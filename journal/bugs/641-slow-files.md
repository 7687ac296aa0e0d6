# 641: A slow mount was taken for a silent one

Subsystem: Slow, silent and unreachable stores

**How it showed.** After [380](../380-one-deadline-for-silence.md), a job on chunks of 6 MB failed on a mount that delivered 50 kB/s. No release had this.

**Cause.** A read showed its progress only every 8 MiB. Reads that share a link end together, so 64 of them over 4 MB/s would show none for two minutes.

**Fix.** A file is read in steps of 256 KiB.

**Cost.** More system calls. A mount that gives each read under 4 kB/s can still count as silent.

**Test.** `a_read_of_a_few_megabytes_shows_its_progress_many_times`.
