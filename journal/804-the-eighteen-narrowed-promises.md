# 804: Eighteen promises that had been narrowed, and what remained of each

Subsystem: Tests, simulation and outside checks

Kind: measurement

A review of the history found eighteen changes that had narrowed a promise. This is what remains of each, and why. Numbers are those of [the promises](../docs/guarantees.md).

| The exception | What remains |
|---|---|
| 1: an absent chunk of integers can pass for data | Nothing ([660](660-absent-chunks-that-read-as-data.md)). |
| 1: small files can outlast a job | Only a write that is on its way, which cannot be recalled ([665](bugs/665-a-write-after-the-end.md)). |
| 12, 14: timestamps are trusted | Not on tmpfs or overlayfs ([351](bugs/351-files-that-never-settle.md)). A stalled write, a file server's clock and another machine's dirty pages stay assumed: only reading all input again could show them. |
| 13: a user can delete another's result in a common folder | The words. Such a delete is refused ([456](bugs/456-results-that-were-not-private.md)), but the owner's name lies in DEST, and whoever can write there can change it. |
| Nothing keeps two overwrites apart | Nothing ([202](bugs/202-two-overwrites.md)). |
| 7: a small node may pass its budget by a child's 16 MiB | Nothing ([763](bugs/763-a-planner-on-a-small-node.md)). |
| 7: a small coordinator may pass it by 6 MB | Nothing ([763](bugs/763-a-planner-on-a-small-node.md)). |
| 8: a repair can be a whole second read, and crashes are limited | Both. What no disk has kept must be read again, and without a limit a job that kills its nodes would never end. An outage no longer counts towards that limit ([802](bugs/802-an-outage-spent-the-crashes.md)). |
| 11: a failure by crashes takes as long as they do | All of it. A crash cannot be counted before it happens. |
| 13: a fault in a C decoder ends the node | All of it, as a known issue. A fix is possible ([786](786-a-crash-in-a-c-decoder.md)). |
| 9: a damaged record or an upgrade fails a job | Both, and it says so. Such a job is now fenced ([210](bugs/210-a-damaged-record-and-leftovers.md)). After an upgrade, failing is what keeps a wrong answer from being resumed ([492](492-what-an-upgrade-keeps.md)). |
| A source that is being repacked cannot be told | All of it. The store is then a valid archive of other values. |
| Some failures need a new DEST | All of it. A published chunk may never change, so two states of a source cannot share a DEST. |
| 16: intermediate files can be left, with a warning | All of it. The result is whole, and they cannot be removed while DEST is away. The cluster sweeps staging once it is back ([208](bugs/208-fencing-after-an-outage.md)), and could remove these too. That is not built, and a resume does it. |
| 10: a job can commit after it failed for DEST | Only until DEST is back ([208](bugs/208-fencing-after-an-outage.md)). No fence can be written before. |
| Any machine *of the cluster* may die; reuse lasts as long as the cache | These were corrections. A dead client cannot receive an answer, and a cache is finite. |
| `down` cannot know of a silent node | All of it. That node leaves when it wakes. |
| Five differences from xarray and xclim | Four are fixed ([482](bugs/482-a-method-beside-a-median.md), [270](bugs/270-arithmetic-in-place.md), [238](bugs/238-the-chunks-of-an-xarray-source.md), [352](bugs/352-objects-without-etags.md)). Of the fifth, the bootstrap by `"YS-JUL"` stays, since xclim's is biased ([490](bugs/490-tx90p-beside-xclim.md)). |

Two statements were corrected. Promise 6 now says that precomputing sends every cell of the chunks that it reads.
And the reference tells apart a token's two limits: 32 KiB for the names of files and DEST, which it had right, and 1 MiB for the request.
