# A refresh of a partner's emptied default style never completed (clients10/03)

- **Found by** an independent tester (a model).
- **Symptom.** `mix refresh` accepted a style that `mix create` refused. The mix waited, and the partner got a `problem` event.
- **Cause.** Only `PlanMix` called `checkPartnerStyles`.
- **Fix.** `PlanRepeatedMix` shares that check. An ID that already has a mix is exempt, so a repeated command still succeeds. `CreateMix` and `RepeatMix` still
  accept such a request, because a program may rely on the mix waiting for the style.
- **Cost.** The plan of a refresh can wait for the catalogue. It is also refused while the partner's default style is only temporarily absent.
- **Test.** `TestRefreshOfADefaultStyleThatIsNoLongerOfferedIsRefused`, which fails without the fix.
