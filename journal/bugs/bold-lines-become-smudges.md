# Curves draw a dry brush's dense lines as gray smudges (open, freehand-curves)

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** In a style of bold, grainy black lines, enlarged PNG files had thin lines on a soft gray tone where the model's pixels have bold lines on paper. Wide gray regions were over 3% of the ink in 16 and 13
of 33 sketches of two trainings, as with c7530d31. From the first generator, 2f407166 drew them in 1 sketch, and merged dense lines into black blots instead. The peak's marker has none.

**Cause.** With a patched build, `traceFaithfully` preferred the attempt with `keepsTones` in the four smudged sketches of eight, because it has fewer wrong marks: 11 to 588 pixels against 188 to 1,466.

**Attempt.** None of 24 drawn tangles of bold lines showed it, so it has no test of its own. The choice between the attempts was not changed without one, because it also keeps marks on tones.
