# Four procedures of the manuals were incomplete

**IDs:** operator3/03, operator3/07. **Found by** an independent tester (a model), whose script follows the manuals.

| How it showed | Cause | Fix |
|---|---|---|
| After the upgrade steps, a lost machine's owner token still worked. | The agent keeps the deleted token in memory. | The step stops and starts the agent. |
| Studios stayed paused after an upgrade. | No step ended the pause. | The steps name `studio resume`. |
| Metrics scrapes failed after `cluster move`. | The certificates name the old hosts, and a node's home cannot sign new ones. | The procedure ends with `cluster renew`. |
| `studio style add` failed under the systemd unit. | The unit made the data directory read-only. | The unit leaves the usual locations to their file permissions, and the setup creates `styles/`. |

**Test.** The tester's scripts, on the real binary. They imitate the unit with a bind mount, so the unit has not run under systemd.

**Cost.** The agent could write whatever its user may in `/home`, `/media`, `/mnt` and `/srv`, until studio-unit-writes-too-much.md.
