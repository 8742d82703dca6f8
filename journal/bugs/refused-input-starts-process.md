# An input that got 400 started its process

Three models found it apart, testing deploys, the gateway and the runtime. A first input had a value for which `SavedAs::load` throws. It got 400, but the process ran with its defaults, and took messages that `starts_on` should have turned away.

**Cause.** The process is started before its handler decodes the message, and the check before that knows only the schema.

**Fix.** From protocol 8 the start is undone. No handler has run, so nobody is told of an exit.

At a parked process the same input was `saved`, and parked it again later. The module now decodes an input before it joins the mail. A module that was built with 0.5.0 has no function for that, and must be built again.

**Tests.** `Lives.AnInputThatTheModuleCannotDecodeStartsNone` and `Answers.AParkedProcessRefusesAnInputThatTheModuleCannotDecode` in `tests/runtime`.
