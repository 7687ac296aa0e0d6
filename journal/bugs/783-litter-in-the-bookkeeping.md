# 783: Users' files in `__gridshift` made nodes list without limit

Subsystem: Security, permissions and credentials

**How it showed.** With 6,000 files in `__gridshift/litter`, each look at DEST read every page of them.

**Cause.** A user's DEST is listed recursively, as a stream. That bounded what was kept, and not what was passed over.

**Fix.** A listing of a folder's children leaves each child folder at its first file, or in a bucket after 200. Any listing of a user's DEST fails once it has passed over 250,000 names, links and empty folders included.
The error names the folder.

**Not limited.** What a user puts in a job's own staging is deleted with it. That is done once for each file, so it costs a node no more than it cost the user.

**Cost.** One more request for each folder of over 200 objects in a bucket. A user who has put 250,000 files among the records must remove them before a resume or a `delete --cluster`.

**Tests.** `test_nodes_list_only_so_much_of_what_a_user_has_put_in_dest`, `test_a_listing_of_a_users_dest_stops_at_a_quarter_of_a_million_names`, `test_a_listing_of_a_users_dest_skips_what_lies_in_its_folders`, `test_data_behind_a_skipped_folder_of_a_users_dest_is_found`.
