# 2200: One number versioned both a result's records and its values

Subsystem: Updates and edits

**Found by** the design review (L10).

**How it showed.** Correcting any wrong answer raised `RESULT_FORMAT`, and a DEST of another format takes no job and no edit. The way out, `--overwrite`, loses what was appended.

**Fix.** `RESULT_FORMAT` now versions only the records, and stays 7. `ANSWERS_VERSION` is 8, and is part of every cache key, checkpoint, recipe and request hash. Each revision records it.

| What a plain rerun does with its result from 0.7.0 | |
|---|---|
| Resume it | Not built. It would report possibly wrong values as current, or mix them with corrected ones. |
| Refuse it | Not built. A script that reruns its request would stop at the upgrade. |
| **Compute it again, as an update** | Chosen. Readers see the old result meanwhile, and the guard against loss applies. |

The hashes of two releases cannot be compared, so the request is recognised by its description. If that is abridged or differs, as when a method now builds another plan, the run asks for `--update`.
Results of 0.7.0 stay sources without `--old-result checked`, since programs that read them must keep working.

**Cost.** Caches start cold, and the first update or rerun after the upgrade computes everything.

**Test.** `test_earlier_answers.py`, on 26 results that the real 0.7.0 left.
