# One description of types hung a gateway

- **Found by** a model testing the gateway.
- **How it showed.** A binary client with a `read` token described 700,000 messages in one frame. The box answered nobody for the 30 s that were watched.
- **Cause.** A schema finds names by scanning, so checking them takes the square of their number, on the gateway's thread.
- **Fix.** A client's description may have 2,048 messages, and as many fields or enumerators in one type. The C++ client describes one message at a time.
- **Test.** `Binary.RefusesADescriptionThatWouldTakeLongToSearch`.
