# 784: A source with huge metadata crashed `describe` and `plan`

Subsystem: Memory and disk budgets

**How it showed.** Under a limit of 512 MiB, 40 MB of attributes aborted `describe`. Without a limit, a source could take the machine's memory.

**Cause.** Only nodes read metadata in a sandbox.

**Options.** A subprocess would cost each of the Python package's many calls a second start, and need a message for each command's answer.

**Fix.** While a command reads metadata, the kernel limits its own process to 4 GiB, or 70% of the free memory, or what `ulimit -d` says. The abort or the fault that follows a failed allocation ends it with a refusal, in JSON too.
That holds for `describe`, `plan`, `schema`, `precompute`, `doctor` and a local `run`, which lifts the limit before it starts its nodes.

**Cost.** Metadata of more than 4 GiB needs `ulimit -d`. Rust's own line about the allocation comes before the error.

**Tests.** `test_metadata_that_exhausts_memory_makes_describe_fail_with_an_error`, `test_a_command_limits_its_own_memory_for_metadata`.
