# A mix showed shares above its terms

sketches/05 and sharing/15, found by independent testers (models).

- **Symptom.** After a member was dropped, `mix status` showed 50% for a style that was drawn at its limit of 30%. The page's list did the same.
- **Cause.** The shown weights were normalized without the terms.
- **Fix.** The agent's view of a generator has the shares that it draws. The page limits a mix's styles once, where it parses the mix.
- **Cost.** None.
- **Test.** `TestPartialMixKeepsTheLargestShare`, and `TestPagesSetAndFollowTerms` for a withdrawn style in the list.
