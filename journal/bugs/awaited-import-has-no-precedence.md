# After a deletion, a mix waited for the imports of all other styles

Found by a model, in the first timeline of a deletion.

- **Symptom.** In a new studio with 15 styles, a deleted pair's style had not been imported 65 s later, while a mix waited for it and 13 other styles were decoded.
- **Cause.** A mix with deposits gives precedence through the publisher, which asked for a base only once the style had a revision. It also asked for every
  style that had ever had a deposit, so those shared the rank. On workers, any task took back the slots that an awaited training had borrowed.
- **Fix.** The publisher asks for the styles of the waiting mixes, imported or not, and for no other meanwhile. A heartbeat tells a worker that its training is awaited,
  and three of its slots then take no task. An awaited training preempts another in the agent instead of going to a smaller worker.
- **Tests.** `TestOnlyTheStyleOfAWaitingMixHasPrecedence`, `TestSlotTakesNoTaskWhileAMixWaitsForTheWorkersTraining`,
  `TestAwaitedTrainingPreemptsTheAgentInsteadOfTakingASmallerWorker`.
