# 4350: A long answer without a length is measured first, and never held

Subsystem: Slow, silent and unreachable stores

[4204](4204-chunked-answers-and-client-options.md) received a chunked or compressed answer whole, two large ones at a time. A second reading found that this bounded nothing.
The permit ended with the collecting, so each request could hold 16 MiB while it waited to be decoded, and 16 MiB more until it was read. And one user's slow server could keep both permits from all other users. Both were read in the code, and not provoked.

| Option | |
|---|---|
| Keep the permit until the body is read | Not built. One body is more than the smallest headroom of 12 MiB, and users would still wait for each other |
| Stream it into the caller's buffer without a length | Not built. Every caller checks the length before it reads, and `object_store` needs it too |
| Spill it to a file | Not built. That is scratch space which nobody has reserved |
| **Count its bytes, ask again, and stream the second answer** | Chosen. Nothing is shared, and a request holds at most 256 KiB |

A body of up to 256 KiB is kept from the first answer. A longer one costs twice its bytes, on servers that 0.8.0 could not read at all.

The second answer must have the first one's `ETag` and `Last-Modified`. A reader stops at the stated length, so the last bytes are held back until the body has ended, and gzip's checksum has been compared.
Any `Transfer-Encoding` used to count as chunked, though only that one marks its end. Others are refused now.

**Tests.** Those of `encodings.rs`, and `test_answers_that_are_too_long_to_hold_are_read`.
