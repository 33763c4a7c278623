# `studio events --follow` repeated or missed events

standby/13 and stress/08, found by an independent tester (a model).

- **How it showed.** On a cut-off agent's machine it printed the history every 2 s. In a burst of 4,000 events it silently missed up to half.
- **Cause.** The cut-off agent took the successor's number for one of a lost store. Pruning to 1,000 events preceded their publication.
- **Fix.** Only an agent that can confirm its lease answers a number beyond its own. The events that follow a waiting call stay for two minutes, and
  each response names the last pruned number, so the command reports a gap.
- **Elsewhere.** Every read on that machine showed the cut-off agent's state, while writes went to the successor. The agent marks such an answer, and
  the client looks for a successor. Without one, that costs each command 3 s.
- **Tests.** `TestCutOffAgentAnswersAReadOnlyWithoutASuccessor`,
  `TestCutOffAgentRepeatsNoEventAndStoresNoCorrection`, `TestFollowerGetsEveryEventOfABurst`.
