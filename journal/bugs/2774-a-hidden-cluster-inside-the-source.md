# 2774: A refused request on Dask put CLUSTER inside its source

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w08.

**How it showed.** DEST lay in the source and was refused, but the nodes' keys and cache stayed there.

**Cause.** The hidden CLUSTER is made beside DEST, and only its nodes can check the request.

**Fix.** It goes beside the outermost store that holds DEST. In a bucket a store is known only by its name, and a folder of NetCDF files is none.

**Test.** `test_a_refused_dest_leaves_no_cluster_inside_its_source`.
