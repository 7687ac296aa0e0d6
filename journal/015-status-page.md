# 015: The status page, and what protects it

Subsystem: Running and watching a cluster

## The problem

Users want to see why they wait, and operators what 1,000 nodes are doing. But a browser trusts no certificate of ours, so the page is plain
HTTP on a port that anyone may reach. And it shows results, which the policy keeps from other users. The options were weighed by reasoning,
and by looking at screenshots. Only the maps were timed.

## What protects it (deb6d8e)

| Option | Why not |
|---|---|
| Nothing, and no paths or maps | Then it cannot tell users which job is theirs. |
| The user's token | It would cross the network in the clear, and land in chats with the address. |
| TLS under the cluster's certificate | A warning in every browser, which teaches users to accept any certificate. |
| Random keys, kept by the coordinator | Every address would die with it, just when people look. |
| **An HMAC under the identity, of the hash of the user's token** | Chosen. Every node can check it, nothing is stored, and it ends with the token. |

The key is the address's fragment, which a browser carries over a redirect and puts in no request line. The script sends it in a header.
An eavesdropper still gets one user's view. Text enters the page only as text nodes, under a policy that allows no inline script.

`/metrics` needs no key, because it has no names. Its few lines of text did not seem worth a library.

## Keeping out of the way

The coordinator takes one snapshot a second, which all visitors share. Throughput and the counters are differences between snapshots, so the
engine has no instruments in it, and the simulation runs without any of this. The price: if more than 50 jobs end in a second, some are missed.

## Maps (3013d6a)

| Option | Why not |
|---|---|
| Owners send samples with their receipts | Every job would pay, though few are watched, and a resumed period would have none. |
| Open DEST as a source | Its user can rewrite its metadata, and journal 010 shows what that can do. |
| **Work out from the plan where the cells lie, and read them when somebody looks** | Chosen. |

A map is at most 120 cells wide, and is made coarser until it needs at most 2,000 chunks and 128 MiB, of which one chunk is held at a time.
One is read at a time, followed by a rest four times as long, and 4 MiB of them are cached.

One request each, over loopback, **on a busy shared machine** (load about 90 on 32 cores):

| Grid | Tiles | Map | First | Cached |
|---|---|---|---|---|
| 300 x 600 | 32 | 120 x 60 | 10 ms | 2 ms |
| 3000 x 6000 | 3,200 | 63 x 31 | 240 ms | 4 ms |

What a watched page costs a running job was not measured.

## A thousand nodes

Up to 12 nodes get a row each. Beyond that each gets a cell in a grid for memory and one for scratch, and only the three fullest get rows.
The test gives the page a made-up status of 1,000 nodes and 1,500 queued jobs; no cluster of that size has been watched. Its first screenshot
showed that 30 rows of queue filled more than a screen, so there are now 10, and 10 more of the viewer's own. Others showed that a single
lost leader was reported as "one leader after another".
