# 3568: Links in closed folders, and a small node's program

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S16 and P15. Both stay open.

**Whether a name in a closed folder is a link** ([3161](3161-limits-of-security-that-stay.md)). Three fixes were weighed, and none was built, since each refuses input that works today.

| Option | Why not |
|---|---|
| Follow a link only in a folder that is open to all, or on the way to a grant | It refuses `~/scratch/out.zarr` if the home folder is closed to all but its user and the nodes. |
| The same, and the client resolves its own links | A client cannot resolve the paths in a file of references, and one on another machine sees other links or none. |
| The client proves that it sees each link, by its inode and change time | The same two cases, and a further planning for each link. |

It tells only that a guessed name leads to a place that the user may read anyway. Expected to fail: `test_a_path_through_a_closed_folder_tells_nothing_about_it`.

**A small node's memory** ([1943](1943-a-small-node-unmaps-its-code.md)). The program is larger than the smallest budget and an idle node's 30 MB together. Its pages are unmapped only after a look, so nothing bounds them between two looks. Which pages a job touches is chance.
`test_a_small_node_stays_within_its_budget_whatever_code_it_runs` has the kernel map them all, and is expected to fail: 82 MB, against a limit of 72 MB. It shows the cause, and not how often a job meets it.
