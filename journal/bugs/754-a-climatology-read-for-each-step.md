# 754: An anomaly fetches its climatology again for each time step

Subsystem: Plans and the planner

**How it showed** (seed 31701742 with climatologies). The simulation said that a job had not ended. With the limit lifted it commits the right bytes, 38 s later.

**Cause.** The anomaly fetches the chunks of its climatology from DEST again for each hour of input: twelve tiles, each 31 times in a month. Reading a month takes 125 s, with no node stuck.
The [limit on time without progress](../801-a-limit-on-time-without-progress.md) counts most of those reads as wasted, which they are.

**Still open.** The limit stays, and the seed still fails. Keeping those chunks needs memory in a reader's budget, and was not tried, since this costs only time.

**Test.** `an_anomaly_does_not_spend_minutes_on_reading_its_climatology_again` is expected to fail.
