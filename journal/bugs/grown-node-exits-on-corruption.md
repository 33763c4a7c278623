# The first node of a grown cluster exited on a checksum failure

ID: replica/11. Found by an independent tester (a model).

The node advised a restore although two healthy peers ran, because it looked for peers in the list that it had read at its start.
It now takes the members that it knew when the failure occurred.

Test: `TestFirstNodeOfAGrownClusterRejoinsAfterCorruption`. The fix costs nothing.
