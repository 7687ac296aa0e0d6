# 540: Another account's folder above DEST shared a private result

Subsystem: Security, permissions and credentials

**How it showed.** By reading, and then by its test: an account made `/scratch/results` first, setgid or with a default ACL, and could read a user's result in it.

**Cause.** A parent shares what is made in it, and journal 447 looked only at who had made DEST itself.

**Fix.** Nothing is shared that way if a folder between the granted one and DEST belongs to an untrusted account, and lies where a group or everybody may write.
Refusing such a DEST would turn away everybody who works in a colleague's folder.

**Left.** Whoever may write in a folder above DEST can still rename DEST, and put another folder in its place ([961](961-a-swapped-dest.md) mends that).

**Cost.** A team whose folder one member has made in a common folder must use `share`, or have the operator grant that folder itself.

**Tests.** `test_a_strangers_folder_above_dest_shares_no_result`, `test_a_colleagues_folder_shares_with_its_group_if_nobody_else_could_have_made_it`.
