# The studio's systemd unit allowed too many writes

wide-unit, found by a developer (a model) who reviewed 5eb9e4a. No release had it.

**Symptom.** The fix in incomplete-operator-steps.md removed `ProtectHome` and made `/home`, `/media`, `/mnt` and `/srv` writable. The agent and its
hooks could then change the drawings and any other file there that the user's permissions allow.

**Cause.** A unit cannot know the data directory, so the fix allowed all usual ones.

**Fix.** `ProtectHome=read-only` is back, and only the guide's `/srv/drawings/styles` is writable. Another data directory takes a drop-in.

**Test.** `TestStudioUnitWritesOnlyToTheHomeAndStylesDirectory` compares the unit with the guide, and fails for both earlier units. On the
real binary, `studio style add` and `remove` worked with a read-only bind mount of the data directory and a writable one of `styles/`.
`systemd-analyze verify` accepts the unit, which has not run under systemd.

**Cost.** Without the drop-in, `studio style add` fails with "read-only file system" in another data directory, as with the unit of 178d49d.
