# 442: Parsing a path with `..` stalled a node, and revealed other users' paths

Subsystem: Security, permissions and credentials

**How it showed.** Paths of 0.5 MB full of `..` stalled a node until it counted as lost (f02). A refusal of `/proc/self/fd/N/../x` quoted the path of another user's job (f04).

**Cause.** One parser served the command line and messages. For each `..` it asked the file system for a link, with the nodes' rights, on the threads that send heartbeats, and before any check.

**Fix.** `Location::from_str`, which messages and records use, reads nothing, and refuses `..` and relative paths. The parser that reads links has another name, `from_typed`. Only the command line uses it, and the planner's subprocess for the targets of references, whose refusal quotes the target as it is written.
Links are resolved by a bounded walk that treats a missing name like a folder, so that no outcome tells whether a name exists in a closed folder. The planner looks at a user's source through the confined walk, where it used `Path::exists`.

A test fails if a crate that handles requests reaches a file by any other way than a `Location`.

**Left.** A link of the user's own can still tell whether a name in a closed folder is itself a link.

**Cost.** None for Gridshift's own clients.

**Tests.** `only_a_typed_path_depends_on_the_file_system`, `test_a_refusal_does_not_tell_where_a_link_leads`, `test_a_link_does_not_tell_what_is_in_a_closed_folder`.
