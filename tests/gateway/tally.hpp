// The messages of the module that the gateway's tests deploy.
#pragma once

#include <tandem/tandem.hpp>

struct Add {
    std::int64_t amount = 0;
    std::string note;
};
TANDEM_FIELDS(Add, amount, note)

struct Total {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Total, total)

// Emits `count` Lines of `bytes` each.
struct Say {
    std::uint32_t count = 1;
    std::uint32_t bytes = 0;
};
TANDEM_FIELDS(Say, count, bytes)

struct Line {
    std::string text;
};
TANDEM_FIELDS(Line, text)

struct Throw {};
TANDEM_FIELDS(Throw)
