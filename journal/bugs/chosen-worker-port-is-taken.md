# A home exited if its chosen worker port was taken before it listened

- **Found by** reading, after `studio.Run` had once ended early in `TestWaitingStandbyStoresRestrictions` on a busy machine. That error was not kept and did not
  recur, so this is only its likeliest cause.
- **Cause.** A home with a standby finds a free worker port, releases it, opens its store, and then listens. The port is in the range of outgoing connections,
  and any of them can take it meanwhile. The home then exited, although its owner had chosen no port.
- **Fix.** The home chooses a port again and repeats the start of its role, up to 3 times in a row. A port that the owner has chosen is still an error.
- **Test.** `TestHomeChoosesAnotherWorkerPortIfItsChoiceIsTakenBeforeItListens`.
- **The page's port on the LAN** had the same window. A tester (a model) started a real standby beside a program that held that port for 20 ms in every 50, and 6 of 14 starts exited.
  The same repetition now covers it, and a gateway that fails to listen closes its other listeners. The test is `TestHomeChoosesAnotherPagePortIfItsChoiceIsTakenBeforeItListens`.
  A second tester (a model) repeated that on the fix, also with an agent and with `--listen`: none of 28 starts exited, with 7 repetitions among them. Of the 14 that were
  inspected, each served the page and the API and had no extra listener. A taken port that the owner had chosen was still an error.
- **Cost.** None.
