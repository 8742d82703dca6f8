# A token with a prefix saw a message from outside it

- **Found by** a model testing the gateway.
- **How it showed.** A read of a parked process showed the sender and the body of a message that a scan hid from the same token.
- **Cause.** The code that writes `parked` was not given the token.
- **Fix.** Reads and listings give `null` for such a sender, and only the type of its message. The `reason` stays, since it is the parked process's own text.
- **Test.** `Tokens.APrefixHidesTheMessageFromOutsideItThatParkedAProcess`.
