# 1923: A climatology keeps partial sums for spans of years

Subsystem: Plans and the planner

Continues [1561](1561-plans-for-updates.md).

**The problem.** An update by day of the year read all years. So did one by hour, or by two keys. Partial sums were kept only for calendar periods that lie in one group, and a day's exact sum takes 56 bytes, beside 96 of hourly input.

**The mechanism.** The first stage groups by span and key, with a section for each span, and the second merges the spans. It replaces the split by days, and serves any keys.

**How long a span is.** Every update reads the partial sums of all spans. All three were built. The input is 45 hourly years of 24 x 24 (911 MB), with one day appended and a recent month corrected.
These are single runs of a development build on four cores, with the input in the page cache. A plain run took 1.8 s.

| Spans | Decoded by the update | Of that, the source | DEST | Time | A correction long ago reads |
|---|---|---|---|---|---|
| Each year | 566 MB | 23 MB | 35 MB | 4.6 s | 1 year |
| **Four years, and the last ones apart** | 176 MB | 23 MB | 12 MB | 2.3 s | 4 years |
| Powers of two without a limit | 82 MB | 23 MB | 5 MB | 2.1 s | up to 32 years |

A span for each year is what was asked for, but its update was slower than a plain run. Without a limit, one New Year's Day reads most of the archive. So a span doubles until its input is six times its sums, which is one year for a daily cycle.
The last two years stay apart. The first day of a year may merge earlier ones, and then also reads two or four of those.

By day of the year from daily data, one set of sums is as large as 14 years of input, so nothing is kept.

**What was wrong at first.** The planner merged the spans in pairs, since it did not know that they are years. The maximum by two keys crashed it: only a map has room for a second key's axis.
And `plan --update` said "24 of 23 sub-shuffles", counting those of the plain plan.

## Every row of the table

`python -m bench.speed.updates`, under the same conditions. Each entry is the time, the bytes decoded, which include partial sums, and the sub-shuffles computed. All values equalled the plain run's.

| | Nothing changed | Update | Plain run |
|---|---|---|---|
| daily mean | 0.58 s, 0 MB | 0.72 s, 11 MB, 1 of 49 | 2.01 s, 911 MB |
| monthly mean | 0.65 s, 0 MB | 0.75 s, 23 MB, 2 of 46 | 2.02 s, 911 MB |
| station | 0.61 s, 0 MB | 0.69 s, 23 MB, 2 of 46 | 0.70 s, 911 MB |
| yearly p90 | 0.51 s, 0 MB | 0.72 s, 23 MB, 2 of 46 | 3.06 s, 911 MB |
| hot days | 0.67 s, 0 MB | 1.02 s, 23 MB, 2 of 46 | 1.81 s, 911 MB |
| fixed base | 0.87 s, 0 MB | 1.26 s, 23 MB, 2 of 47 | 4.51 s, 1517 MB |
| mean | 0.59 s, 0 MB | 0.71 s, 24 MB, 3 of 47 | 0.96 s, 911 MB |
| monthly climatology | 1.36 s, 0 MB | 1.46 s, 40 MB, 3 of 47 | 1.34 s, 911 MB |
| daily climatology | 1.26 s, 0 MB | 2.14 s, 176 MB, 3 of 14 | 1.55 s, 911 MB |
| daily cycle | 1.69 s, 0 MB | 1.98 s, 58 MB, 3 of 47 | 1.71 s, 911 MB |

On so small a grid a climatology's update saves reads, but no time: it takes over a second when nothing has changed. No larger grid or slower store was timed.

With nothing changed, a yearly p90 of 400,000 chunks took 4.28, 4.45 and 4.11 s, and read none. The source was the mock of `bench/sharing/store.py` with 30 ms a request, and got 4,950 requests. DEST was a folder.
