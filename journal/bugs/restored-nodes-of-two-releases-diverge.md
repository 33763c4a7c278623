# Restored nodes of two releases diverged

Found by an independent tester (a model).

**How it showed.** A backup of level 4 was restored beside a roster of level 5, in which a studio had once removed a standby. Of three restored nodes, one or two ran 2f407166. The minority stopped with a
different state hash, and needed `cluster replace`. Without the removal, all three served.

**Cause.** The restore's first command raised the level and stored [the removed keys](outdated-home-revives-removed-standby.md). A node of 2f407166 applied the same command without either.

**Fix.** With such keys, the first command is `start_level5_epoch`, at which an earlier release exits with its home intact. It serves once it is upgraded. Below level 5, `start_epoch` ignores the keys.

**Cost.** Such a restore needs this release on its nodes, as that of a backup of level 5 does. The `cluster restore` of 2f407166 still creates homes for that release.

**Not tried.** A recovery also raises the level at once for such keys. A survivor of 2f407166 meets a roster of level 5 only after a downgrade.

**Test.** `TestOnlyACommandOfLevel5RestoresTheKeysOfRemovedHomes`.
