# `box add` and `rotate` broke relative paths in the boxes' files

**Found by** a model testing the operator's procedures. After the next blackout no host started.

**Cause.** A path stayed relative only if the file lay beside the configuration.

**Fix.** Paths are no longer normalised, and one that starts in that folder is saved as relative.

**Test.** `Folder.SavesPathsAsTheOperatorWroteThem`.
