# 180: The slowest waits again

## The problem

The forty users were last measured at bb2dc5d ([101](101-two-days-on-one-archive.md)), and much changed afterwards. Two seeds of five had a p95 of 1.5.

## A discount that was counted twice

We listed each slow request with what ran beside it. A request for two cold years was passed by a later one for four, of which two were cold and two were copied from the result cache.
The queue charges a fifth for input that the local caches probably hold. It worked out that share over all four years, and applied it to the two that were left.
Only uncommitted sub-shuffles now count.
