# A tab acted as the account that signed in last

pages/01 and pages/13, found by an independent tester (a model).

**Symptom.** A tab that refused the reload after another tab's sign-in still said "alice", and put 8 of her 12 photos into Bob's
workspace. A dead link showed the sign-in form in a browser that was still signed in.

**Cause.** Each request read the token from localStorage, which all tabs share. A refused link left the stored token alone but
did not use it.

**Fix.** A tab keeps the token with which it signed in. When that is refused, the tab reloads without a prompt, and clears the
stored token only if it is its own. After a refused link the page shows the account that is still signed in, and says so.

**Test.** `TestTabKeepsItsAccountWhenAnotherTabSignsIn`, `TestRefusedLinkShowsTheAccountThatIsStillSignedIn`.

**Cost.** None.
