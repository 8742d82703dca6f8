# Signing out ended nothing on the server

- **Found by** the model that built sessions, which noted it as a limit.
- **How it showed.** A token and its sessions work after a sign-out. A tab that has signed in at another box may still have the token in that origin's storage, until the tab is closed.
- **Cause.** Boxes keep no sessions, and one origin cannot reach the storage of another.
- **Fix.** The map [lists the sessions that have ended](../ending-access.md).
- **Test.** `EndingAccess.ASessionCanBeEndedWithoutRevokingItsToken`.
