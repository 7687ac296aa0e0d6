# 448: An error quoted part of a password

Subsystem: Security, permissions and credentials

**How it showed** (f21). The refusal of `https://ada:PASSWORD?@host` quoted the password.

**Cause.** The URL was cut at its first `?` before its `@` was looked for. Python did the same.

**Fix.** If a `?` comes before the last `@`, either side may be secret, and only the scheme is shown. Python leaves such a URL to the engine. A `Content-Range` that holds anything but a range is no longer quoted either, since a server could echo a secret query there.

**Cost.** None.

**Test.** `a_password_may_hold_a_question_mark_and_a_query_an_at_sign`.
