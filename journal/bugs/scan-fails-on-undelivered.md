# A scan with mail never ended well while an `Undelivered` waited

**Found by** a model testing backups.

**How it showed.** A parked process had an `Undelivered` in its mail, and its module had no handler for one. Every box ended the scan with "this box has not yet heard of a module".

**Cause.** A gateway knew only the messages that some module describes.

**Fix.** The catalog also knows the runtime's own messages.

**Test.** `Catalog.DescribesTheRuntimesOwnMessagesThoughNoModuleDoes`.
