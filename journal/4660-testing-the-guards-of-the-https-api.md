# 4660: Testing the guards of the HTTPS API as a user with a token

Subsystem: Security, permissions and credentials

## What was tried

Two users on a cluster on loopback, with a folder each and one in common, against every route, with the code beside it.
Grants, revoking, the status, its page and the metrics, the two certificates, slow readers, long chains of operators and the table of xarray's methods held. These did not:

| Found | Cause | Fix |
|---|---|---|
| **One user deleted chunks of another's private result.** He copied his own result's records into the common folder, named her files in the manifest, and deleted that folder as his result. A sticky folder does not stop that. `verify` told him which of her files exist, and their lengths. The local `delete --cluster` shares the code. | Only DEST's own claim was asked whose it is. | A user's DEST is refused if another user's result lies below it. |
| A glob such as `team/*/t2m/c/*/*/*` listed the files of a private result, and `describe` read the first. `delete` and `schema` answered differently for a name that it holds. | Privacy was checked only for the folder before the first wildcard. | Each folder that a glob enters is checked, and so is a DEST without a claim. |
| A temporary result that counted as 20 KB took 9 MB and 2,290 inodes of CLUSTER, with chunks of one element. Any token may ask for that. | Only the values were counted. | Each file counts 8 KiB more. |
| A call of a method could carry the fingerprint of any other, or of a function. By the code, it would resume that one's result in a common folder, with other values. | Only a user with the grant for functions could choose a fingerprint before. | It must be the SHA-256 of the call. |
| A location of 13 MB was sent to the coordinator again and again, for 10 s and 2.5 s of a processor, and ended as a 503. A malformed one was quoted in an answer of 40 MB. A list of 2.7 million readers took about twice its user's memory. | Lengths were checked only by the coordinator. | Locations are checked as they are parsed, these bodies may take 64 KiB, and long errors are cut. |
| After Ctrl-C, a traceback with variables showed the token, in urllib3's frames. | The header was a plain string. | Its `repr` hides it. |

## How to keep forged records from a result below them

| Option | Verdict |
|---|---|
| Check each key that a record names | About 60 places turn a key into a path, and one that is missed loses data. |
| Let no path in a confined store enter a folder with a claim | Overwrites, groups and sources of several results all do so by design. |
| Trust a DEST that the nodes made private | A team's folder of the nodes with a default ACL looks the same. |
| Walk DEST for other users' claims | Chosen. It costs a `stat` for each file, so it is done only where another user's grant overlaps DEST. We did not time it on a large result. |

The walk takes no lock. That is enough in a sticky folder: nobody but its owner can move a result below another's records.

A glob is refused, and does not skip the closed folder, because an archive that silently lacks a member gives a wrong number.
