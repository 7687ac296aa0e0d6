# 070: Forty users, one archive

Being measured.
