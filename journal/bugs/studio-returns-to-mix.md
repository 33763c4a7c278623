# A studio returned to a mix that it had left

consent/14 = history/02, history/06 and connectors/09. Found by an independent tester (a model).

- **Symptom.** During an outage the owner withdrew a style and shared it again, vetoed a mix and lost `state/`, or disabled a model and
  restarted. The studio then sent its style to that mix.
- **Cause.** A withdrawal was derived from the current consent, a veto was only in `state/`, and a disabled model only in memory.
- **Fix.** Each is a departure in `identity/mix-decisions.json`, by genesis hash, written before the command returns. It overrides
  an approval, and a restore takes the union. A field in the mix's record, which two reports proposed, would be lost
  with `state/`.
- **Test.** `TestOfflineDepartureOutlastsLostState`.
- **Cost.** One durable write per decision. The file grows by about 100 bytes per decision.
