# `style add` left a directory's photos in a style that listed them (studio/09)

- **Found by** an independent tester (a model).
- **Symptom.** After a split, `style add client client` succeeded, but 40 of the directory's 120 pairs stayed in the shared group.
- **Cause.** A split writes one line per photo, the longest line wins, and the command took only equal lines from other
  definitions.
- **Fix.** It takes every line below its directories too, except a private style's subdirectory, which is the way to nest a
  private style in a shared one. Taking a private style's photos could leak them when the new style is shared, and leaving them
  could when the old one is. So they move, and are held back until a release.
- **Test.** `TestNewStyleTakesThePhotosThatAnotherListsBelowItsDirectory`.
- **Cost.** A new style around a shared style's subdirectory now takes those pairs.
