# 044: Limits on forged manifests, and resuming after a source has grown

Subsystem: Sources that change, resuming and upgrades

## Limits come from the plan

An outside check of 60cf308 took a coordinator with `--memory 64MiB` to 1,852 MiB. A user had linked one
forged manifest of 30 MB into 60 slots of her own DEST. A record in a user's DEST had a fixed limit of 32 MiB,
but the coordinator kept the label of each, and nothing limited their number.

The same fixed limit was too small for an honest job: at 16 bytes for each input's version, a sub-shuffle of
over 2.1 million inputs did all its work and then could not read its own manifest.

So no constant will do. The plan now gives the number of manifests, and the most files, periods and bytes of
one. These limits travel in the claim, which lives in CLUSTER and never comes from DEST. A leader checks its
own manifest against them before it writes it. A user can still ask for a vast plan, so a job whose largest
manifest exceeds that user's quota at the coordinator is refused at once. A user can also end 200 jobs
together, so all of one user's closing jobs share one budget for manifests.

Listings were unbounded too: `list_with_delimiter` returns a whole folder. A user's DEST is now listed as a
stream, of which each caller keeps a bounded part. Such a listing shows no empty folder, so one that a killed
node left in a user's staging may stay there. The operator's DEST is listed as before.

## One digest for all versions

The list of versions had one use: a resume compared it with the source, and named a chunk that had changed.
The seal compares versions before there is a manifest, and the cache already kept only a 128-bit hash. A
manifest now has that hash, and two sums: of the versions, and of the versions weighted by index. If one chunk
has changed, the ratio of the sums' changes is its index, so the error still names it. If several have, the
error says so and names none. Only the hash decides whether anything changed.

## Appends

The request's hash and the cache's key both held the array's whole metadata, and so its shape. Every append
changed both. They now hold the metadata without the shape, and without the chunk list of a rectilinear grid.
In their place is what the plan made of them: the selection, and the input chunks under it.

That also had to cover a year that grows inside a chunk that keeps its version. Its selection is longer, so it
has another key.

While doing this I found that the request's hash had each period's start, but not which indices belong to it.
A time label that moved across the new year, in a source with no cut there, was not noticed by a resume. The
hash now has the whole geometry.

Attributes that do not change how values are read have left the hash, since whoever appends often updates one.

Not solved: an append that rewrites a partly filled chunk gives it a new version, and nothing says that the old
part is unchanged. A sub-shuffle that read that chunk is computed again, in a new DEST.

## The seal's count of received elements

It was filled in from the plan and then compared with the plan. It is now the sum that the owner's kernel made
over the parcels. The kernel refuses a wrong sum by itself, so the seal is a second line of defence: it
notices an owner that finished another tile than the leader planned.
