# `tandem send` misread an empty key, and a number with a leading zero

A model testing the clients and connectors found it. With `--key ""` each run was applied. After number 9, `--seq 010` was answered `duplicate` and dropped. Keys that differed by a space or line break at the end passed for one.

**Cause.** Empty was taken for absent, CLI11 reads a leading zero as octal, and the key went into a header unchecked.

**Fix.** Such a key or producer is a usage error, and every command's integers lose their leading zeros.

**Test.** `Arguments.AKeyOrProducerThatWouldNotIdentifyTheInputIsAMistake` and `ANumberWithLeadingZerosIsDecimal`.
