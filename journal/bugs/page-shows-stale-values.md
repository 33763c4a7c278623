# The page showed stale or wrong values

pages/08, pages/11, pages/12, pages/14, pages/15 and pages/16, found by an independent tester (a model).

**Symptom.** Shares summed to 100.3%. A repeated start kept the first name. Activity showed escapes in names. The Approve dialog
had the shares from before a veto. A new link was off the screen. A second tab missed photos, Enter on a partner started the
mix, a style tab discarded an edit, a ZIP entry exceeded 255 bytes, a link's lifetime was overstated, a removed account's link
stayed, and the dashboard counted studios that cannot connect.

**Cause.** Locked and unlocked shares were rounded separately. A repeated request ID keeps its name. Events used `%q`. The
dialog held the row's first state. The link was focused while a modal dialog was open. The others were omissions.

**Fix.** The unlocked shares divide what the shown locked ones leave. The page renames a mix that has another name. Events quote
without escapes. The dialog reads the latest state. The link is shown after its dialog closes. The board polls the workspace and
reloads it before a download. Names are cut to 200 bytes. Only the name field submits the form, and a style tab asks first.

**Test.** forms_test.go and board_test.go in internal/studio/web, `TestEventOfADurableChangeOutlastsAPowerLoss` for the names,
and `TestDashboardNamesWhoBlocksAMix`.

**Cost.** One more request every 5 s from a visible mix.
