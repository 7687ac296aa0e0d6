# 046: Versions for the protocol and the stored formats

Subsystem: Sources that change, resuming and upgrades

Status: partly superseded by [1191](1191-what-an-upgrade-keeps.md)

**Problem.** An outside check of 60cf308 upgraded a cluster from 6ea3408 with one job open. The new coordinator
logged "missing field `arrival`" for ever, and served nothing. The two builds also joined one cluster without a word.
The only guard compared the package's version, which had always been 0.1.0, and came after the record was parsed.
Messages and plans are postcard, which has no field names: other bytes may well parse, as something else.

## The choice

The package's version is for people. `cluster/src/versions.rs` has a number for the protocol and one for each format.
Only this design was built; the others below were thought through, and not tried.

| What | Where its version is | Another version |
|---|---|---|
| Calls | The gRPC method, `/gridshift.vN.Node/Call` | `UNIMPLEMENTED`, before the body is read |
| Frames | ALPN, `gridshift-frames/N` | No TLS handshake |
| A node's child process | The first four bytes of its input | It exits with status 76 |
| Leases, jobs, closings, endings | A JSON envelope, with a checksum | See below |
| A job's plan | Its first four bytes | The job is planned again |
| `policy.json` | A `format` field | Users may do nothing |

A header on each call would not do: a node of 0.1.0 ignores headers, and would parse the message. It does refuse
a method that it does not know.

**The lease names its holder's protocol.** A node or a client that sees a lease of another protocol change twice
is refused. A lease that was shut down is succeeded at once, and one that stands still after 12 missed renewals:
twice as long as its own kind wait, so that a stray node of another version does not win an ordinary takeover.
There are no rolling upgrades across versions of the protocol.

**0.1.0 cannot be taught to check.** If it could read a new lease, it would get no answer from the holder, plead against it,
and take over when it could. So a new lease has a sentence where 0.1.0 expects the number of the term, and its
parser quotes that: `invalid type: string "THIS CLUSTER NEEDS GRIDSHIFT 0.2.0 OR NEWER. Upgrade this program."`.

**An open job is planned again.** Its user, submission, claim and request hash keep their names in every format
(`StableFields`). The job goes on only if the new plan has the same hash, and DEST is still open to its claim. Otherwise
DEST is fenced and the job fails with the reason.

When this was written, jobs that 6ea3408 and 60cf308 had left open were planned again, committed and verified.
Both builds' nodes and clients were kept out of a new cluster, and new ones out of theirs. That was before 0.2.0 changed the request hash
and DEST's records for other reasons. Since then, a job that 0.1.0 left open fails with that reason, and needs a new DEST.

## Remembering to raise a version

The old guard failed because nobody raised it. So tests trace each message and stored type through its `Deserialize`, and
compare the shape with a snapshot in `schemas/`, which they rewrite only for a higher version. Types may be renamed. So may the
fields and variants of postcard types, unless a name moves: two swapped variants have the same shape, and another meaning.

`serde-reflection` was considered, and not tried: it keys types by their bare names, and we have two `Listen`s and several
`Result`s and `Range`s. The tracer in `crates/schema` goes by position instead. It cannot see a new meaning, or
the hand-packed bytes inside a frame.
