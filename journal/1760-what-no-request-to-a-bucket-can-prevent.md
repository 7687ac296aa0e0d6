# 1760: Azure copies the blocks itself, and what no request to a bucket can prevent

Subsystem: Deleting and overwriting

Status: partly superseded by [1921](1921-a-key-in-doubt-is-never-freed.md)

Supersedes "What remains" in [1461](1461-random-claim-ids-stalled-completions-and-kept-files.md), and [835](bugs/835-a-stalled-answer-from-dest.md).

Four cases were left in which a request takes effect after a deletion has ended. One is fixed. The others are now assumptions about the store, in `docs/limits.md`.

## A block that is repeated with its list, on Azure

Journal 1000 said that Azure cannot refuse this. That holds only for a block that carries its bytes.

| Option | |
|---|---|
| Leave an uncommitted block whose id has another length | Not built. It would also stop other programs from writing there, and Azure discards it after a week. |
| Publish over a marker, by `If-Match` | Not built. Readers fail at the marker during each publishing. |
| **Put Block From URL, with the ETag of the staged blob** | Chosen. A deletion removes that blob, and a repeated staging gets another ETag. The bytes no longer pass through a node. |

Each block still takes two requests. Azure must be allowed to read the source: by the same SAS token, by the bearer token, or by a signature made with the account's key.
It can refuse for reasons that no emulator shows, such as a firewall. `object_store` signs no URL under a customer's encryption key, and lets a signature start at the node's own time, so a fast clock is refused too.
A refusal must not end all writing to Azure, so the node then sends the bytes as before, and the old case remains there. The first version retried a 500. That is how Azurite refuses an account's SAS token, so it counts as a refusal.

Azurite shows the fix with a key and with a container's SAS token. A bearer token was not tried. `dest_reuse` now repeats copied blocks like any other request.

## A delete by name

On a server that ignores the condition, the only request that frees a key removes whatever is there. It names nothing that a later writer could change, so no later state of the bucket makes it fail.
The only defence is never to send one, which means no `delete` and no `mode="w"` on such a server. Users would then delete with other tools, which send the same request and do not close DEST.

## A write that the store has checked, and carries out much later

Plain Zarr needs two things. The key of a chunk that is not committed is absent, and a deleted result leaves no file. So publishing ends with a write to a free key, and the only condition that it can put on that key,
"absent", holds again after a deletion. Every other guard lies beside the key: an open upload, or the source's version. If the store tests that guard and only later writes, no request can revoke the write.
GCS does not show such a copy at all, so a deleter cannot tell it from one that a killed node never sent. On S3 a record makes the deleter wait, but any wait must end, since the node may have been killed after an abort.

A deleter's marker on S3 is the same case. Its condition is the file's ETag, which a rerun with the same bytes has again, and its other guard is the open upload. The same request must give the same bytes.
Recording markers as completions are recorded would stretch "longer than a deletion and a rerun" to 15 minutes, and make every deletion after a killed one wait. That was not built: the marker gives an error, and never a number.

These are limits of that layout, and not of every design. Giving up one of the two needs would end the wrong number: withholding all documents until the job's end, or publishing over markers.
Each would cost every user the reading of a running job's committed years, to guard against a stall that was seen only with a server held by `strace`. An Icechunk DEST has neither need, since its chunks' names are never used again.

## The second reading

Somebody who had not written this agreed on the delete by name, and on the marker. They did not agree that the stalled write is impossible to prevent: it is a trade-off, as the last paragraph shows, and can give a wrong number.
So it keeps one line in the README and in the known issues. They also asked that a node logs when Azure refuses a copy, and that the limits say when that happens.

## A stalled answer

Journal 835 feared that a repeat would double the time in which a silent DEST is noticed. But a store whose answer has begun is not silent. If the retries of a read end inside a body, they now begin once more.
A store that never answers fails as soon as before.
