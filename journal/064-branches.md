# 064: One scan, several branches

Being measured.
