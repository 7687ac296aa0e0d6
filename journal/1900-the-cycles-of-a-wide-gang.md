# 1900: The cycles of a wide gang on 255 machines, turns for frames, and stored input

Subsystem: The shuffle, and its speed

Kind: measurement

## The questions for separate machines

In [1700](1700-the-tail-of-a-wide-gang.md) cores were 90% busy, and the kernels that read, filter and select had only a fifth of that time. The rest is the kernel's and the network's, which one machine does not show.

1. Who faults pages in, and who copies bytes? 64 machines with a quarter of the grid give each the input, the tiles and the blocks that it has among 255.
2. What do the changes gain on 255 machines, and do heirs' bounds still miss there?
3. What do two years take on 600 machines, with and without the loss of a quarter?
4. Slow machines of the run for question 2 were excluded as unreachable, with a hundred runnable threads. Do turns for frames end that?
5. How much longer than only reading it does a wide gang take on a compressed archive that several S3 servers serve?

**The records of these runs were lost before they were committed.** The figures below are from notes made at the time. All answers were checked.
The machines were shared one-core VMs, which differ by a factor of two or more, so only figures from one set compare. Builds had no LTO, except for the last question.

## Where the cycles go

The 64 machines took 125 s when new, and 111 s afterwards. Their profile is flat.

| Tunnel | TLS and async tasks | Filter | Making the input | Page faults | Quickselect | Decoding bounds | Bit-packing |
|---|---|---|---|---|---|---|---|
| 13 to 15% | 13% | 9% | 7% | 7% | 5% | 5% | 5% |

**Wrong guess:** that page faults or copies hid one large cost. No single change can gain more than a tenth. Two were tried.

- An even group of bounds is now decoded with one addition (ef5126bb). A reader took 0.066 s a tile for 0.070, which is within the noise.
- Ranking by counting, in place of quickselect, was slower. It was not committed.

## 255 machines

| | Seconds | Input read |
|---|---|---|
| p90 of 8 GB a machine, on 16 | 28, 25 | |
| The same on 255 | 61 (new machines), 48, 50 | 1.006, 1.001, 1.002 |
| A full-size year on 255 | 204 | 1.048 |

So heirs' bounds no longer miss: that job had read 2.2 times its input. But a machine of the wide gang has about half the rate of one in the narrow gang, as at 0.6.0, where the target is 85%.
Nothing was read in the last 14 of 48 s, of which the commit through one S3 server took 5 to 10. The full-size year spilled 4% of its input, and 14 slow machines were excluded as unreachable.

## Slow machines that seemed unreachable

A slow owner ran a thread for each frame that had arrived. They crowded out the thread that answers peers. Its full sockets also tripped `TCP_USER_TIMEOUT`, which broke sound links.
Frames now take turns (af151b7e), and links for frames have no such timeout. Each row is one full-size year, on another set of 255 machines.

| | Seconds | Most runnable threads: median machine, worst | Machines excluded |
|---|---|---|---|
| Before | 155 | 60, 210 | 16 |
| With turns, run first, on new machines | 157 | 12, 28 | 5 |

The time shows no gain, though new machines are usually a tenth slower. Turns were kept for the fewer exclusions. That run read 1.007 times its input.

## Stored input

Sixty-four machines read 191 GB of zstd chunks from four S3 servers.

| Only reading, by the slowest host | Only reading, if shares were balanced | p90 | Mean |
|---|---|---|---|
| 56.2, 51.5, 52.8 s | 46.0, 45.0, 44.3 s | 66.9, 62.0, 60.3 s | 65.7 s |

The p90 read its input once and sent 8.6%. It took 1.17 times the first column, and 1.38 times the second. The target is 1.2, and the second is the fairer yardstick, since a gang balances its reads.

[1901](1901-two-years-on-499-machines.md) has the third question.
