# 125: Credentials for each store, and which hosts a node may call

Subsystem: Security, permissions and credentials

## The problem

Every bucket was built from the process's `AWS_*` variables. So a node could not read a public bucket without signing, or read from one
endpoint and write to another. `gs://`, Azure and `https://` were refused. Most public archives need one of these.

Adding them brings two dangers. A location is copied into job records, logs, the status page and a result's `history`, so it must hold no secret.
And a node acts with the operator's rights inside the operator's network, so a user's URL must not lead it to another host.

## Where credentials live

| Option | Why not, or why |
|---|---|
| In the URL, and removed wherever it is shown | Job records must outlive a coordinator, so they would hold the secret. One missed `Display` leaks it. |
| Sent with the job, and kept in memory | A failover or a restart loses them, and the job with them. The caches would share one user's data with another who lacks the key. |
| Try the default chain, then go unsigned | A metadata service that fails once would turn a node anonymous. Azure answers 404 for a private blob, which `--absent-chunks fill` reads as missing values. |
| **Each process has its own, by bucket** (chosen) | Nothing to redact, since nothing is sent. The price: a user of a shared cluster cannot bring a key, and must ask the operator. |

Being anonymous is no secret, and is the common case, so it is part of the URL and works on any cluster: `gs://anonymous@bucket`, as in Arrow.
A bucket's entry replaces the environment. Mixing the two would send an AWS session token to whichever endpoint the entry names.

## What else leaked

- **Error pages.** `object_store` puts the response's body into its error. S3 documents errors that quote the signature and the session token, and a web
  server's 404 page often quotes the query. Now only the `<Code>` is kept. That also bounds the memory for a hostile page.
- **The URL in `object_store`'s errors.** A web server's query is therefore added below `object_store`, in the HTTP client.
- **clap** quotes an argument that it cannot parse, which is exactly the refused signed URL.

## Redirects

`object_store`'s client follows ten redirects to anywhere, and has no setting for that. Its DNS hook does not see literal addresses. So we make the
`reqwest` client ourselves, with redirects off, and follow them in `GuardedClient`. Even a redirect on the same host is refused for a user's job, since
it may leave the granted folder. The cost is that only `allow_http`, `allow_invalid_certificates` and `proxy_url` of the client's options still apply.

## What differs between stores

- Azure has no ranges that count from the end, which a shard's index needs. The size is looked up first.
- Azure may answer a copy with "pending", and `object_store` takes that for success. Staging would then be deleted under the copy. Files are published there
  by reading and writing them. That is from Azure's documentation: Azurite always copies at once.
- `object_store` takes a 405 from a web server for an absent object. It is now an error.
- A presigned URL holds for GET alone, so a refused HEAD is repeated as a GET of one byte.
- A server may ignore `If-None-Match` without a word. So each bucket is tried with two puts before the first job writes to it.

## A wrong guess

The issue expected fake-gcs-server to test GCS as DEST. Version 1.56.1 has the XML API's reads and none of its writes, so the tests translate those.
