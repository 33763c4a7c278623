# A move and a rename between two scans break no promise

A shared pair is moved into a directory that a private definition lists, and that directory is renamed before the next scan. The pair stays shared.

Every scan finds the pair in its shared style, and its final path is in that style too. The documents say that the agent records styles at each
scan, and hold a pair back only from a style that is not its own. Nothing is shared more widely than before, and no command has confirmed another
state: `studio style add` returns only after a scan. So this was left as it is.
