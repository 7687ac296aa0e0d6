# 3920: Credentials are renewed under open clients

Subsystem: Security, permissions and credentials

**The problem.** A client of a bucket kept the keys that it was built with. Only a store that was opened later saw new ones.
With CLUSTER in S3, six nodes and new keys in `~/.aws/credentials` in the middle of the main job, the lease could be neither renewed nor taken once the old keys expired. The job failed and the cluster stayed dead, in three runs of three.
With CLUSTER in a folder, attempts failed and began again, which read the input 1.42 to 1.44 times.

## Where to renew

| Option | |
|---|---|
| Open CLUSTER anew after a denial | Not built. It leaves the attempts, the clients and every later holder of a store to do the same. |
| Wrap the `ObjectStore`, and swap the whole client | Not built. A multipart upload and a listing keep the old client, so both would need their own resumption. |
| A `CredentialProvider` alone | Not enough. `object_store` signs once, and does not retry a denial. Keys that expire before the file is written would still fail a job. |
| **A provider, and an HTTP layer that signs a denied request anew** | Chosen. One loop covers reads, parts, pages of a listing and the conditional requests that we make ourselves. Nothing above it sees the denial. |

Our conditional requests already signed themselves again, once for S3 and once for Azure. Both now use the provider's `Signer`. That removed their own test of `skip_signature`, which took `False` for true and left them unsigned.

`object_store` chooses among the kinds of credentials only in its builder. So a `Signer` builds a store, and keeps nothing but its provider. A library such as aws-config would be another way to make `Signer::S3`, and `aws_profile.rs` would go.
Only credentials from a file take this path. Roles and environment variables behave as before.

## When a denied request waits

Each denial has the files read at once. If they hold nothing new, the request must either wait or fail quickly.

| The store says | The request |
|---|---|
| The request is not allowed | Fails. |
| The keys are unknown or expired, and they have worked in this process or its parent | Waits up to 20 s, which is below the 30 s after which a request counts as unanswered. All requests share that wait. |
| The keys have expired, and have never worked here | Waits 5 s. A node may first touch DEST late in a job. |
| The keys are unknown, and have never worked here | Fails. |

- S3's answer to a HEAD request has no code, so the same key is asked for one byte.
- The first version trusted the code alone. But by Azure's documentation, a SAS token for one directory gets `AuthenticationFailed` outside it, and we look for results above DEST. Each job would have waited 20 s.
  So a read that was accepted earlier is sent again first. If it still is, nothing waits.
- The planner and the decoders are new processes, which have seen nothing work. Letting them always wait would make each submission with a wrong key take 20 s. The node tells them what it knows, in a variable that holds no secret.

## A file that is being written

Tools truncate the file, or remove it first. An empty `~/.aws/credentials` is valid, and would send the process to the machine's role, which is another identity.
So a file that has fewer settings than before, and changed less than 10 s ago, counts as half written, and its last whole text is used. A line counts once it has its end. A child process has no such text, and waits.
Keeping the old text for ever was rejected: an operator who removes a key must be able to rely on that.

New credentials are taken only if the endpoint, the account and a web server's variant are the same. Otherwise open stores keep the old ones, and only new stores get the new.

## Python

- With any `storage_options`, Python merged the file of `GRIDSHIFT_STORES` into one JSON text for the engine, which froze it. The options now travel in a variable of their own.
- obstore has callbacks for credentials, but caches their answers and does not retry a denial. `RenewingStore` makes a new client instead. It does not if the variables that chose the user have changed since the store was opened.

## Afterwards

The same six nodes commit the job with CLUSTER in S3 or in a folder, and read the input 1.00 times.
With six gaps of 9 s in a row between expiry and renewal, the job still committed, under a second coordinator.

## What remains

- A request of Azure's batch delete has signatures in its body, which are not renewed. Only the clean-up of CLUSTER uses it.
- A session of S3 Express, and the exchange of a Google key for a token, were not tried. Neither was any real cloud.
