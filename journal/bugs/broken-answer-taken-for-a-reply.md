# A service's answer that broke off counted as a reply

- **Found by** a model testing connectors.
- **How it showed.** A connection closed after the status line of a 200. The process got a receipt of defaults, and the call was not made again.
- **Cause.** libcurl 7.88 reports success for an answer that ends within its headers, and an empty body is `{}`.
- **Fix.** An answer counts only after the empty line that ends the headers of a final status. Cutting answers at every byte showed a second hole: a body with no length ends with its connection, so a cut one was an empty reply or an unreadable one.
  If such a body is unfinished JSON, or is empty though the headers announce JSON, the call is made again, and the answer counts if it comes the same. To repeat for ever would hang the askers of a service that always answers so.
- **Cost.** Such a service gets each call twice, under one key. An answer with no length and no type that is cut just after its headers is still an empty reply, as HTTP says.
- **Test.** `ServiceAnswers.*`.
