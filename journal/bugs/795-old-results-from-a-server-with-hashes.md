# 795: A result of 0.5.0 from a web server did not resume

Subsystem: Sources that change, resuming and upgrades

**How it showed.** After [788](788-etags-that-are-made-of-the-time.md), nothing that 0.5.0 had committed from a web server resumed, not even from a bucket that was read by its HTTPS address.

**Cause.** Every ETag beside a Last-Modified was taken for one that is made of the time.

**Fix.** For old manifests, an ETag with 32 hexadecimal digits in a row is trusted. Those of nginx and Apache are shorter. New jobs still check each recent object by its bytes.

**Cost.** A server that hashes a time in whole seconds passes for one that hashes the bytes.

**Test.** `what_an_old_version_read_from_the_web_is_trusted_only_by_a_digest`.
