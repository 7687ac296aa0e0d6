# 745: A server that sends a few bytes a second was waited for without end

Subsystem: Slow, silent and unreachable stores

**How it showed.** Such a server was waited for as long as it sent.

**Cause.** Each byte counted as progress.

**Fix.** Only each KiB of a response does, and a response that takes over 15 s for one fails like a timeout. The HTTP client checks this too, so it also holds for coordinates and listings.
One full packet has more than a KiB, so a link that is merely slow or shared never looks like this.

**Cost.** A server that sends under 70 bytes a second fails its jobs.

**Tests.** `a_body_that_comes_a_byte_at_a_time_is_given_up_and_a_slow_one_is_not`; `any_response_that_trickles_fails`.
