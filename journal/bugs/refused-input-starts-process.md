# An input that got 400 started its process

Three models found it apart, testing deploys, the gateway and the runtime. A first input had a value for which `SavedAs::load` throws. It got 400, but the process ran with its defaults, and took messages that `starts_on` should have turned away.

**Cause.** The process is started before its handler decodes the message, and the check before that knows only the schema.

**Fix.** From protocol 8 the start is undone. No handler has run, so nobody is told of an exit.

**Test.** `Lives.AnInputThatTheModuleCannotDecodeStartsNone` in `tests/runtime`.
