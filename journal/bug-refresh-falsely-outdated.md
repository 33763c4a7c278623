# A refresh calls its current result outdated

review3-agent/01, found by an independent tester (a model). **Open; no fix was tried.**

A partner added pairs, and the requester refreshed at once. The mix had the newest revision, but `--wait` printed `complete, outdated` in 2 of
2 runs. One run of 178d49d did not show it, so bd5cb97, which lets the partner wait for its training, probably exposed it.

`markOutdatedStyles` compares with the cached catalogue of partners, which `WatchMixes` does not refresh. The watch could fetch the
catalogue before it sends a finished mix as outdated.
