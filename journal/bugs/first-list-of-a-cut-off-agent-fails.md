# The first `mix list` of a cut-off agent failed

Found by an independent tester (a model), in [an unreleased change](cut-off-agent-shows-older-version.md).

- **How it showed.** With a standby in sync and one unfinished mix, the first `mix list` after the loss of the network, or after an offline start, failed after 55 s. Later ones omitted that mix.
- **Cause.** The handler read whether the agent was cut off before the confirmation that found it out. The answer was then refused, and the client searched for a successor.
- **Fix.** The agent repeats a list during which it has noticed the cut-off.
- **Test.** `TestCutOffAgentShowsNoMixThatItsStandbyCouldContradict` now begins with the list.
