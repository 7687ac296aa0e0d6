# 500: The second check of the promises

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of the fixes repeated the check of [the promises of 0.5.0](../tests/promises/PROMISES.md), with every node its own process, at ba52b698, 51115c56 and 675af386. The load was 50 to 350, on 32 cores.

**What ran.** Eight runs of random traffic, of 4 or 5 minutes: four on a file system and four on S3, one of them with 2% of its answers spoiled. They had 2,380 requests and 314 faults, and a reader saw 62,298 chunks.
Twenty drills: sleepers, deadlines, lasting faults, takeovers, restarts, chores, jobs that read elsewhere, and sharing. The judge caught 13 of 13 planted errors.
Further scripts added 144 reruns after a correction of the source, 182 deletes and overwrites that slept while another result took their DEST, large plans beside a killed coordinator, and a token's holder with hostile sources, DESTs, plans and clients.

**What was adapted.** The references of anomalies and wind speeds now round each step to float32, as the engine and xarray do, with the same tolerance. The sleepers know the new place of intermediate files, and run again in a DEST that was closed.

| Promises | Verdict (checks) |
|---|---|
| 1, 2, 4, 7, 8 | held (2,937; 2,937; 4,740; 5,471; 54) |
| 9, 10, 11; 12 to 16 | held (1,567; 1,061; 2,843; at least 207 each) |
| 5 | **broken, and fixed:** a repeated `delete --cluster` removed the next result ([journal 501](bugs/501-a-repeated-delete.md)). It held in 119 sleeps after that. |
| 6 | held: no sleeper harmed a later job |
| 3, 33, 44 | **broken, and new since 0.5.0:** a bucket's DEST is closed while a deleter sleeps, and stays so if it is killed or loses an answer. That is the price of [journal 200](200-late-deletes.md), and a known issue. One needless case is fixed ([journal 502](bugs/502-a-deposed-deleter.md)). Late writes left small files, as admitted, once in an overwrite's hidden folder. |
| 17 | **broken, as in 0.5.0:** a list of years read 749 chunks for 48, and a month of a climatology 853 for 96. A known issue. Slices held. |
| 26 | **broken, as in 0.5.0,** in 5 of 72 jobs under faults that never end: the coordinator gets only small packets from the source's store, or clients cannot reach it. Both are now known issues. It held under faults that end. |
| 49 | **broken, as in 0.5.0:** 1.4 to 2.2 times as long, at a load of 180. A known issue. In its first pair 0.5.0 gave 1.5, at a load of 53. |
| 31, 32, 48 | held: a takeover took at most 6.8 s, and a failure at most 131 s |
| 18 to 25, 27 to 30, 34 to 39, 43, 45 to 47, 51, 54, 55, 57 | held, some in a few checks only. The known issues of 20 and 48 were not provoked. |
| 42, 52, 53, 56, 58 | held (45; 18; 47; 78; 9) |
| 41 | one check, which held |
| Not exercised | 40, 50; power loss; upgrades; Azure, Dask and Slurm |
