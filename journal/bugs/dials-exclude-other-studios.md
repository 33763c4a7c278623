# One studio's dials used up all others' handshakes

- **Found by** a developer (a model), by reading.
- **Symptom.** While one address exceeded a node's rate of handshakes, another studio's dial succeeded only by chance.
- **Cause.** The rate precedes authentication, and was one for all.
- **Fix.** Beyond the rate, a node admits 20 further addresses per second, once each.
- **Left.** Studios behind the flooding address share its turn.
- **Tests.** `TestHandshakeStormLeavesRoomForAdministrators`.
