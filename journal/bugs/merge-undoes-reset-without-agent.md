# A merge undid a token reset from a stopped home

Found by an independent tester (a model).

- **How it showed.** After a takeover, `studio account reset` in the stopped previous home printed a token that never worked, and the ended one stayed valid.
- **Cause.** A successor's write beats any write of a home that has missed the takeover, which was meant for the unconfirmed writes of a cut-off agent.
- **Fix.** A token that was issued without an agent is marked, and the merge orders it by its time.
- **Cost.** That order depends on the two clocks, as in a restore. A reset on a cut-off agent fails with an unknown outcome, and still loses against the successor's.
- **Test.** `TestResetInAStoppedHomeEndsTheSuccessorsToken`.
