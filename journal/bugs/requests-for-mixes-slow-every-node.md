# One studio's requests for mixes could slow every node

ID: create-mix-cost. Found by the project's developers (models), who [measured each command](../costly-requests.md).

- **Symptom.** `CreateMix` took 1 to 3 ms of Apply with partners of the largest consent and catalogue entry, and a studio could send 500 a second.
- **Cause.** Each request decoded every partner's profile and searched its consent, and the rate counted only the request's size. A waiting refresh decoded
  the profiles again whenever it advanced.
- **Fix.** The state keeps a profile's styles decoded until it changes. A request is charged an eighth of its members' consents, whose sizes are cached too.
- **A second bug.** Changes of the consent shared the rate of all commands. A large restriction needs more tokens than a flood of smaller commands leaves, so it was
  refused for as long as that lasted. They now have their own rate.
- **Cost.** With five partners of the largest consent, a studio creates about 12 mixes per second and node (computed).
- **Tests.** `TestCreateMixIsChargedForThePartnersConsent`, `TestRequestsForMixesDecodeAProfileOncePerChange`, `TestFloodOfCommandsDoesNotDelayARestriction`.
