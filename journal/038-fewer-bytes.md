# 038: Fewer bytes and fewer frames on 128 machines

Subsystem: The shuffle, and its speed

## The problem

Two years on 256 machines are two gangs of 128. So we ran one year of 3800 x 7600 on 128 one-core VMs, at 970b1e9, and sampled
every machine twice a second. It took 46.5 and 48.1 s: 170 and 165 MB/s a machine, where 16 machines do about 270.

- The engine's own code had a quarter of each core. The kernel, the tunnel and the host had three fifths, for only 37 MB/s sent.
  A plain all-to-all moves 132 with a whole core. By that, a frame costs as much as 220 KB of payload, and ours held 290.
- Batches could not simply be larger. A reader has 68 chunks, and the ramps at both ends ([022](022-many-machines.md)) use most of them.
- In the second run the median machine was half idle. A few slow ones had run short of memory, and were merging and spilling.

## Three changes

**Cut-offs in a byte a cell (978cd82).** [030](030-wide-gangs.md) had left this because rounded floors might fall from one stage
to the next. They may: only the owner's need be exact, and a reader that sieves by looser ones just sends a little more.
By itself it gave 44.0 s on the 128, and then 51.2 s with an owner moved as slow, which is no gain that one could show. But it makes
a stage cheap enough to have more of them, and a reader of 1 GB chunks keeps 0.3 to 0.5 GB of cut-offs, for 1.

**Ceilings for tails (324eec4).** A floor alone must let the whole top tenth through. With a ceiling as well, and a stage at 30%,
the last 70% of a year sends about 7% of its values, for 17%. The chance of a miss is now worked out for drawing without
replacement, which narrows that stage by a sixth. Merged tails keep the places of values that were only counted.

**The dock (324eec4).** Frames stay open across batches. Three other ways were thought through, and not built. Larger batches, read
in rounds, would all be handed out at the start, to slow machines too. Owners could push cut-offs to readers, but by our
estimate the messages cost what the earlier cut-offs save. And an owner could hold its answer until it has new cut-offs, which
blocks the link and the window.

## What each gave

Two years, 8 GB a machine (one year on 40); MB/s a machine. Each version ran on new processes, one version after another on the same
machines, and its first run touches fresh memory. The variants were switches in a build that was never committed.
All but the first row also have the changes of [037](037-cycles.md).

| | Sent, on 6 | 6 VMs | 16 VMs | 40 VMs | 64 VMs |
|---|---|---|---|---|---|
| 970b1e9 | 15.9% | 267, 313 | 256, 277; 272, 256 | 230, 213 | 209; 187 (an owner was moved) |
| floors at 3 and 10% as before, and the dock | 15.4% | 346, 392 | | | |
| floors, with the new stages | 13.1% | 340, 382, 400 | | 275, 273 | |
| ceilings, no dock | 11.0% | 345, 376, 370 | | | |
| ceilings, two stages | 13.0% | 371, 402, 407 | | | 251, 255 |
| **ceilings, new stages, dock** | 11.0% | 355, 404; 359, 410, 401 | 337, 357; 326, 305 | 286, 299 | 216, 230; 233, 239 |
| the same, with `TCP_CORK` | 11.1% | 353, 400, 401 | | | |
| **and late owners are spared (b7145cd)** | | | 363, 388 | | 248, 257; 230, 262, 255 |

**Wrong guess:** that the bytes were most of it. We expected ceilings to save two fifths of them and a quarter of the time. They save
three tenths of the bytes and, at 6 machines, 3% of the time; at 40, 7%. The dock gives 8% even at 6, and the rest came from 037.

Cut-offs also take effect later than they are due. On 64 machines those for 30% were in use at about 65%, latest for the slowest
owners. Their tiles then passed the size at which they are merged, and everyone waited five seconds a year. Now a sample that
comes after half the tile is skipped, and where memory is ample the merge comes later. Our first version of that (b7145cd) put it
off on any node, and made those of 300 MiB fall back to small batches; a test caught it (0d5de5a).

Two stages did as well on 64 as that, without it. We kept the four because they send less, which matters where the wire is the limit.

## What it costs elsewhere

Each stage goes through all that has arrived, and a ceiling is a second bitmap. On one busy machine that took about a tenth more
processor time, so a cluster on one machine keeps to floors and to fewer stages. In network namespaces, whose links cost little, it
was 7.69 s for 7.26 (medians of five, busy machine). **So on a fast network ceilings may cost 5%.** We cannot tell such a network from a slow one beforehand.

With 45 years of small chunks on 16 machines there is no gain to be seen: 267, against 274 earlier on others. A year takes two
seconds there, and sends 15.6%.

## Large chunks had not become slower

030 left that open. On two halves of one cluster, 080f9c2 and 978cd82 had read 1,686 and 1,740 chunks of 1 GB after 238 s, when we
stopped them. Both were held up by a few slow owners. At b7145cd the whole job takes 270 s, for 374, and reads its input once.

## What is left

Narrow gangs gained more than wide ones, so **scaling got worse as a ratio**: two years on 64 machines run at 67% of their
rate on 16, where it was 81%. The slowest of these machines received at a fifth of the median's rate, and owned as many tiles as any.
Dealing shards by speed is the next thing to build. Machines that were slow stayed so for minutes, but a short test of the
processor did not tell which they were.
