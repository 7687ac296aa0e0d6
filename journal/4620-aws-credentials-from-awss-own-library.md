# 4620: AWS credentials come from AWS's own library

Subsystem: Security, permissions and credentials

**The problem.** Journal 1646 read three settings of a profile by hand, once in Rust and once in Python. A comparison with botocore showed settings that were passed over in silence:
`AWS_DEFAULT_PROFILE` (the default profile's keys were used), and a container's endpoint with a plain token (the machine's role was asked). Reading `object_store` added `AWS_EC2_METADATA_DISABLED` and `AWS_CA_BUNDLE`. Roles, single sign-on and `credential_process` were refused.

| Option | |
|---|---|
| Refuse every such setting by name | Safe and small, but most institutes on AWS use roles or single sign-on. |
| `reqsign` | Not tried. It is a second implementation of AWS's rules, and the point was to stop having one. |
| `aws-config`'s whole default chain | It reads the files itself, takes one with a Latin-1 byte for empty, and **goes on to the machine's role** if the profile or its `source_profile` is missing. It knows nothing of half-written files (journal 3920). |
| **`aws-config`'s parser and providers, one at a time** | Chosen. We read the texts, choose the one source that is configured, and ask only that. |

Journal 1646 rejected the library because it "brings its own HTTP stack". That was wrong: without default features it has none, and an adapter of 60 lines gives it our guarded client, with the bucket's proxy and certificates, and with error pages cut to their code.
It adds 35 crates. No code of it runs before an S3 bucket is opened. The larger binary still costs something: in development builds of nearby commits, 100 runs of `--version` took 1.35 CPU seconds instead of 1.32, and 1,210 page faults each instead of 1,116 (one measurement, under load).

**What the library did not spare us.**

- It does not know `AWS_DEFAULT_PROFILE`, quoted names, `name: value` or indented sections, all of which botocore takes. A rewrite of 20 lines comes before its parser.
- Its cache of credentials belongs to its service clients. Ours renews in the background, five minutes before the end, and keeps the old keys if that fails: a node's lease must not wait for STS.
- Its errors and logs hold what a `credential_process` writes to stderr, and whole responses. A token's holder reads a job's errors, so those texts are dropped, and its log targets are always off.
- It ignores `mfa_serial`, which STS then denies obscurely. That stays a refusal.

So the Rust side has grown, by about 500 lines, and has not shrunk as was hoped.

**Python.** botocore would have been a second library, slow to import and pinned by s3fs. Python now asks its resident engine (`store-options`) for what the settings add, and asks again after a denial.
That also ended a disagreement: for an anonymous bucket Python used the profile's endpoint, and the engine did not.

**Left.** Each planner's child fetches its own keys, which is one more request to STS for a job. Nothing has met the real services: the tests use a local model of STS, the portal and the container's endpoint.
