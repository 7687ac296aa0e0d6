# 4520: Reading results over HTTPS

Subsystem: Committing and verifying Zarr results

## The problem

A local reader opens DEST itself. It reads the claim, the chain of revisions and the metadata, has `verify --quick` run, and after each read of values it reads the claim and the revision's successor again.
At 50 ms each of those is a round trip, and a remote client may not read the records at all: they hold the pass of a shared result, checkpoints and the files of earlier stages.

## Options

| Option | Round trips to open a small result and load it | |
|---|---|---|
| Serve every key, and run the local reader on a remote store | About 20, by counting the reader's requests, and two more for each later read | Serves the records. Not built. |
| Have the node build the Dataset | 1 | A second reader of Zarr, in Rust, and no lazy reading. Not built. |
| One call that gathers what the reader needs, and a version that the node checks | 1, and 1 for each later file | Chosen |

## The choice

- **A version is the claim's id and the revision.** A deletion writes its tombstone, and an update its commit, before either touches a file, and neither is taken back. So one look *after* a read proves it.
  The node looks before it sends a file's last piece. A client that gets a short body repeats the call, and is then told why.
- **The successor is read before the claim.** A deletion also removes the record of the successor, so in the other order a result that was updated and then deleted could pass both looks.
- **Opening runs as a query, in the sandbox,** since a user with an account may have written every record. Reading a file parses only the claim, which has a limit of 16 KiB, so it needs no subprocess.
- **Absent is an error.** A job writes every chunk, and so does an edit. The first plan had a status for a chunk that is rightly absent; no such chunk exists.
- **`job` asks more than the local reader does.** That accepts any result in whose history the job stands. A remote overwrite keeps the claim ([4522](4522-overwrites-without-a-client.md)), so the job must have made the *current* revision.
- **Rights are those of a source:** the grants, and no private result of another's. Whoever may write a shared folder can put a claim at its top, and so make all results in it look like files of their own.
  Therefore the folder of each *key* is checked, and not only DEST. In a bucket, which has no permissions, a result under a grant to write must be the caller's own.
- **A file is read in pieces of 512 KiB, each by a request for one version of it.** One streamed request would be faster from a bucket, but would need its own retries, and hold a connection to the store for as long as the slowest client likes.

Chunks come with the first answer only if all of them fit in 1 MiB. A part of them would be bytes that nobody has asked for.
