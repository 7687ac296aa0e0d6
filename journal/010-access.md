# 010: Tokens, the access policy, and confining users' paths

Subsystem: Security, permissions and credentials

Status: partly superseded by [025](025-coordinator-memory.md), [450](bugs/450-edits-of-the-policy.md)

## The problem

Forty users share nodes that act with the operator's rights, in folders that the users own. The operator should have nothing to
set up, hundreds of nodes start at once on an empty folder, and their clocks may be years apart.
The options here were weighed by reasoning and by tests. Only the rehearsal was timed.

## Identity (4f148f5)

A certificate authority with a certificate for each node would add nothing, since every node could read the authority's key.
So there is one key and one self-signed certificate, which both sides pin. No date is checked, so no clock matters.
To change it, stop the nodes and remove `identity.pem`.

The object store's put-if-absent makes a file as the umask says, and a `chmod` afterwards leaves a moment in which another user
can open it. So the key is written to a file that is born 0600, and renamed without replacing. A key that others can read is refused.
On S3 only the bucket's policy can protect it. Whoever can write into the cluster's folder is the operator.

## Tokens (4f148f5)

A token is 256 random bits. Its SHA-256 is the name of an empty file, so one listing reads all, and two edits never race.
A token is checked at every call, against a listing at most a second old. An unknown one waits for a new listing, of which there
are at most ten a second: a new token works at once, and guesses cannot flood the store.

## Links (c0e253e)

| Option | Why not |
|---|---|
| Resolve SOURCE and DEST at submit | Misses a link inside them, or one swapped in later. |
| Search them for links at submit | Visits 400,000 chunks, and still misses a later one. |
| `openat2`, or Landlock | Need Linux 5.6 and 5.13. Many batch systems run older kernels. |
| Hold the folder open, and hand the library `/proc/self/fd/N/name` | A dropped future closes N under a running write, and the library tries for ever to remake a removed folder. |
| **Walk each path with `openat` and `O_NOFOLLOW`, and act on the last descriptor** | Chosen. It costs an object store of our own. |

The policy resolves a job's places, compares them with the grants, and returns them *confined*. The mark travels in the `Location`,
through `join` and over the wire. A confined path takes no link, no `..` and no absolute name from a store's metadata, and waits on no
pipe. A link is an error, never an absent chunk. The commit protocol's suite runs on this store too.

A property test compares it with the library's store, and found one difference: the library's copy is a hard link, so to rename a
copy onto its original does nothing. Ours is a true copy, and the test now leaves that case out.

A URL cannot name an endpoint: that comes from the nodes' environment, and buckets are compared as whole names.

## Attacked from outside (f5a481d)

`tests/test_security.py` and `tests/test_abuse.py` use the real binary, and a client of their own for what the binary would never send.
Certificates, tokens, `..`, links, names in metadata, endpoints, and garbage on the ports held at the first try. These did not,
in the release build of deb6d8e, with the nodes' memory capped at 4 GiB:

| With a token, a user could | Effect | Since 8685a75 |
|---|---|---|
| Declare a rectilinear grid of 10^15 chunks, 4 GiB strings, 60 MB of attributes, or sparse `zarr.json` files | The coordinator died allocating | Rehearsal |
| Supply a coordinate that inflates, is not stored, or has 4 million chunks | It took 2.2 GB, or gave no verdict in 70 s | Rehearsal |
| Do the first of those *after* the job was recorded | Each successor died in turn: no node was left | Rehearsal |
| Forge a manifest for sub-shuffle 99 of 1 in their DEST | A panic in each successor: no node was left | It is not counted |
| Put sparse files in place of DEST's records | It took 1.1 to 2.0 GB | 32 MiB at a time |
| Send 2,100 submissions that are refused | Another user was turned away | 200 a user |
| Ask for 100,000 quantiles | Accepted | Messages of 32 KiB |
| Read `CLUSTER/jobs` and `ended` from their own account | Others' paths and errors | Folders are 0700 |
| Be given a token named `operator` | They would own the operator's jobs | The name is refused |

Until deb6d8e `status` also showed everybody's paths and errors to every user.

The wrong guess was that checks on sizes were enough. There were several, but the library allocates before they run.

| Option | Why not |
|---|---|
| More checks | Each of the seven cases needs its own, and the next version of the library others. |
| Catch panics | A failed allocation is no panic. |
| Try the plan in a child process first | The user swaps the metadata between the two looks. |
| Plan only in the child | The coordinator needs the plan itself, and all of its types would have to cross a pipe. |
| **Plan in a child under `setrlimit`, which returns the bytes that it read; plan again from those** | Chosen, and later given up for the row above (025). |

Median time to accept a job, of 11, **on a busy shared machine** (load about 90 on 32 cores): 11 ms for the operator and 29 ms for a user on a small
archive; 22 and 65 ms on 45 hourly years. A user's 45 years at full size were accepted in 0.5 s, and a plan of 394,488 sub-shuffles in 2.5 s.

## What this does not cover

- A user who owns DEST can still fill it with millions of files, or with large and valid manifests, which nodes list and read.
- Nothing limits what a user writes. That is for the file system's quotas.
- An archive built of links, as git-annex makes, can be read only by the operator.
- A resolved path must be the same on every node.
- Hard links are left to the kernel's `fs.protected_hardlinks`, which distributions turn on.
- Of two edits of the policy at the same moment, the later wins.
