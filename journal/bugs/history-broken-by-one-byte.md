# One byte that is not UTF-8 broke the history on every box

- **Found by** a model testing the gateway.
- **How it showed.** After an admin request with a Latin-1 letter in its path, `tandem history` said that the answer was not JSON, also after every box had restarted.
- **Cause.** The target was recorded as it came, and Boost.JSON writes a string without checking it.
- **Fix.** Such a byte is percent-encoded when the history is written out, which also mends entries that are already stored.
- **Test.** `HistoryJson.IsValidThoughARequestWasNotUtf8`.
