# Queries gave wrong rows or sums, and did not refuse

Models found these by testing queries against SQLite, and by doing a utility's job from the manual.

| How it showed | Cause | Fix |
|---|---|---|
| `f = a between 1 and 5` counted 25 rows, and SQLite 10 | PostgreSQL's grammar binds `in`, `between` and `like` more tightly than `=`, and `is null` more loosely | A chain that the two group differently is refused, and needs brackets. The tree has no brackets, so their depth at each operator comes from the tokens |
| Of 9.50, 100 and 2500, the largest decimal was 9.50 | A `SavedAs` was described as the plain text that it saves | A type that has `std::numeric_limits` and is saved as text gets a remark. A query does not sort or compare it, not even with `=`, since '9.50' is saved as '9.5' |
| A sum lacked 700 cents for as long as an account was parked | Only waiting inputs were counted | Messages at a process that waits for an operator count too |
| Over HTTP such an answer ended with `"end":true` | The lack showed only in a further member | A query or a scan that lacks something ends with `"end":false` |
| The C++ client's `query` threw at an infinity | It read rows by the rules for inputs | It reads them as a module's own values. That also lets through an enum's unnamed number, a date such as February 31, and deep nesting |
| Two different enums, or a local time and one in UTC, compared by their numbers. This was only read | The binder knew only units | Both are refused, the times also through `+` and `-` |

**Not chosen.** Regrouping a chain as SQLite does would silently change the answer for an author who meant PostgreSQL's. An error status for an answer that lacks inputs would need a new parameter, which boxes of 0.7.0 refuse, and a scan has sent its status long before it knows.
To refuse every type that is saved as text would stop sorting by an address or an id, whose text sorts well enough.

**Cost.** A decimal is recognised only once its module is rebuilt. `query` of 0.7.0's Python and TypeScript libraries takes `"end":false` for an answer that broke off, so `allow_waiting` needs the new library there.

**Open.** A scan without `mail=true` does not count the messages that wait at parked processes.

**Tests.** `Oracle.ConditionsWithoutBracketsAreRefusedOrGroupedAsBySqlite`, which draws 3,000 chains, `Language.ValuesThatOnlyLookAlikeAreNotCompared`, `InShard.SoAreMessagesFromOtherProcesses` and `Queries.AreAnsweredThroughEveryInterface*`.
