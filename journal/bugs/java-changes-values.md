# The Java client changed values on their way

- **Found by** a model testing the Java client.
- **How it showed.** A record's `Value` that was passed on as a body, and a class whose fields are not public, both left as `{}`. `send` returned, and the process got 0 in place of 250. The integer 123456790 was read into a `float` as 123456792. The `float` 3e10 reached a `double` field as 30000001024.5. After `sendAsync(null)` had thrown, `close` never returned.
- **Causes.** Jackson writes only the fields that it can see, and its check for objects with none was off so that a message may have no fields. An integer was taken for the short spelling of a float. The half that marks a rounded number is lost in a `double` only from 2^53 on. A future kept its place if building its input threw anything but a `TandemException`.
- **Fix.** A `Value` is written as its JSON. `WholeObjects` refuses a class with more hidden fields than it has accessors of other names, so a class that hides only some fields is caught too. The same mistake was in three more places: reading left a plain class's field at 0 if the value lacked it, reading passed over hidden fields, and a `Date` went as milliseconds into a field of any unit. An integer must fit a `float` exactly, and the mark below 2^53 is 10^-10.
- **A bug in that fix.** The new mark gave a keyed repeat another digest than 0.7.0's library had, so the gateway hashes the two marks alike.
- **A wrong guess.** It seemed that the cluster prints the float 123456792 as `123456790`, as an older test had it, and so that the cluster would have to change too. `std::to_chars` gives the exact digits.
- **Not chosen.** Jackson's own `FAIL_ON_EMPTY_BEANS` refuses true empty messages, and misses a class with one public field. Writing private fields would break every class whose getters have other names.
- **Cost.** A class with a private field that is not meant to be sent must mark it `transient`. A plain class is read by way of a tree, and a record as before.

**Tests.** `JsonTest`, and `OddAnswersTest.closesAfterAFutureCouldNotBegin`.
