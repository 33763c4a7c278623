# `draw` refuses to replace an unedited PNG sketch of 1dd2685

review11-agent/02, found by an independent tester (a model).

- **How it showed.** After the upgrade, a repeated `draw` exited with 1 and "may have been edited". The changelog said so only of SVG sketches.
- **Cause.** The proof that a sketch is unedited reproduces only the PNG encoder of 178d49d.
- **Decision.** The refusal stays, because it loses nothing, and the changelog states it. Reproducing the older encoder was not attempted.
- **Cost.** The user must move those files or use another `--output`.
- **Test.** None was added, because the code is unchanged.
