// The messages of the module that the consumers' tests run.
#pragma once

#include <tandem/tandem.hpp>

// The talker emits so many Lines.
struct Say {
    std::uint32_t lines = 1;
    std::uint32_t bytes = 0;
};
TANDEM_FIELDS(Say, lines, bytes)

struct Line {
    std::uint64_t count = 0;  // Of this talker's, from 1.
    std::string text;
};
TANDEM_FIELDS(Line, count, text)

// As a later version has it.
namespace louder {
struct Line {
    std::uint64_t count = 0;
    std::string text;
    int volume = 11;
};
TANDEM_FIELDS(Line, count, text, volume)
}  // namespace louder

// The talker emits it again, and ends.
struct Farewell {};
TANDEM_FIELDS(Farewell)

// The boss starts a new job in each millisecond. A job emits one Line and ends.
struct Hire {
    std::uint32_t jobs = 0;
};
TANDEM_FIELDS(Hire, jobs)
