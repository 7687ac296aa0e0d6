# 090: Moving cache hits out of the shuffle crate

Subsystem: Caches and reuse

`shuffle/src/cached/` knew about quantiles, in a crate that should know no reduction. It is now the crate `reuse` (86abeea).

It needs the owner's buffers and staging, so that derived files have a cold run's bytes. So `reuse` lies above `shuffle`, and a worker reaches it through the trait `ResultCache`.
The other way round, those buffers and `Task` would have needed a third crate below both.

A cached statistic was identified by a `Debug` string that skipped a reduction's first parameter if it had quantile levels. A later reduction could so have been served another's
values. The registry now gives a `StatisticKey`: the reduction itself, with one level. A test changes each parameter of each reduction, and requires another key.
