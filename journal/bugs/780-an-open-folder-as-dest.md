# 780: A result was not private in a folder that nodes could not replace

Subsystem: Security, permissions and credentials

**How it showed.** A user made DEST open to all in a sticky folder, and every account could read the result. The operator got a warning, and the user none. If root had made the folder, nobody was warned.

**Cause.** Only its owner can close a folder, and journal 456 went on when it could not be made anew.

**Fix.** A token holder's job is refused, before anything is written, if DEST is another account's than the nodes', every account can enter it and all folders above it, and it cannot be replaced.

**Cost.** A user whose granted folder is such a DEST must name a folder inside it.

**Test.** `test_an_open_folder_that_the_nodes_cannot_replace_is_refused_as_dest`.
