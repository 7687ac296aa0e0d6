# 1922: A result that xarray has appended to becomes an ordinary Zarr store

Subsystem: Committing and verifying Zarr results

**How it showed.** After `ds.to_zarr(result, append_dim="time")`, our own append failed. It called a chunk damaged, and advised `delete --force`, or named one of xarray's chunks and advised moving it away.
`verify`, `gridshift.open` and a rerun gave like advice. Each would have lost the appended data.

| Option | |
|---|---|
| Refuse, and name the cause | Safe, but a store of xarray's can be appended to, and this one is no harder. |
| Adopt xarray's files into the manifests | The store must be read whole, and `delete` would then remove another program's data ([1583](1583-editing-a-store-of-another-program.md)). |
| Adopt only the files that the patch replaces | `verify` would call the result complete without knowing xarray's chunks, and `delete` would leave them without metadata. |
| **Give up the claim, and edit the store as a guest** | Chosen. It needs no new state. |

An edit that meets another program's file makes its base its own successor, as an aborted guest does, so no other revision can commit. Then the claim and its records go, and no file of the store.
Python warns that it is now an ordinary Zarr store. `delete` and `mode="w"` refuse it, as they refuse any.

The bytes cannot tell an append from damage, so the other messages now name both, and say first how to keep the data.

**Edits are now simulated** (`dest_reuse/edits.rs`): ten appenders at once, killed, paused and with late and repeated requests, on S3, Azure and GCS. The store is ours, another program's, or ours after another's append, with the documents of Zarr format 3 or of format 2.
No append that reports success may be lost, no object may go back, and no document may come before its chunks.

Seed 537 found that a repeated request had left a staged file, so that the edit tried to publish the first job's chunk again, over xarray's, and failed for ever. A changed chunk is now no obstacle there. An absent one still is.

The simulation of the whole cluster still writes only format 3. The format changes only keys and documents, which reach the commit protocol as they do here.
