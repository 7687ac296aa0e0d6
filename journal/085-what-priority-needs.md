# 085: Each priority mechanism switched off, and a request window that stuck

Subsystem: Scheduling and sharing a cluster

Kind: measurement

Status: partly superseded by [1441](1441-long-jobs-pause-their-reads-on-every-node.md)

## The problem

Priority was enforced in six places, beside a discount for cached input and a rule on delay in the request window. With the store now scheduled
([083](083-sharing-the-store.md)), some might no longer pay.

## Measured

`cargo run -p gridshift-sim --example waits -- day --grid 18 --cache-years 8 --seeds 6`: 40 requests on 16 variables with Zipf's law, local caches of a quarter, and a
node killed, which is the coordinator on every other seed. Each mechanism was switched off by a patch that was not committed. The p95 of the two-year requests, over a cold one alone:

| Off | Seeds 0 to 5 | Mean wait | Elsewhere | |
|---|---|---|---|---|
| (before 083) | 3.68, 1.61, 2.32, 1.42, 2.43, 3.57 | 0.80 | | |
| nothing | 2.89, 1.04, 1.29, 1.02, 1.32, 1.95 | 0.61 | | |
| the request window's priorities | as above | | The gate is asked before each request. | **Deleted** (fc3234d) |
| the queue's order | 2.81, 1.49, 1.52, 1.13, 1.90, 8.09 | 0.92 | | Kept |
| the gate, for the store | 4.13, 1.67, 2.75, 1.47, 3.65, 7.88 | 1.06 | | Kept |
| the gate, for the cores | 2.90, 1.04, 1.29, 1.02, 1.32, 1.93 | 0.62 | It gained on real cores in [035](035-the-slowest-twentieth.md), and not on simulated ones. It also makes years free their space in order. | Kept |
| priority for CPU permits | 2.90, 1.03, 1.29, 1.04, 1.31, 1.88 | 0.59 | Where the cores are the limit, a request beside a long job takes 3.1 to 3.7 times its time alone, for 2.4 to 2.8. | Kept |
| batch preemption | as with nothing off | 0.61 | Of seven yielding tests, only two passed in 100 s. | Kept |
| the memory queue's order | as with nothing off | 0.61 | Only its unit test needs it: small requests must not pass a large one for ever. Preemption needs the rest of that queue. | Kept |
| the discount | 2.30, 1.04, 1.29, 1.01, 1.30, 1.88 | 0.60 | Behind six cold jobs, a cached one takes 17.6 s without it, and under 1.6 s with it: it gets no place otherwise. | Kept |
| the rule on delay | 2.95, 1.04, 1.27, 1.08, 1.32, 1.96 | 0.61 | The simulation has no TCP. On a narrow link the rule saved a tenth of the bytes ([053](053-fetching-ahead.md)). | Kept |

**Only one mechanism went.** Six more show no gain on this day, whose store is the limit and whose nodes have ample memory. They serve other cases. The evidence is weakest for
the gate for the cores and the memory queue's order. The discount could go if nodes reported what their caches hold. It now counts stored bytes against the caches' size, and not decoded ones.

## The window stuck at its floor

The window shrinks while the mean delay is four times a baseline, and the baseline was the fastest reply ever seen. With one reply of 10 ms among those of 60 ms, a unit test
never got the window of 100 that the delay needs (77206ab). The baseline is now the lowest *moving average*, so single replies hardly move it.

It must also expire, for a store that has become slower. If it did so at fixed times, as in BBR, it would ratchet up under a standing queue. So it expires only after 2 s at the floor,
and then becomes half of the mean. That was tested with models of a store, and not on a narrow link.
