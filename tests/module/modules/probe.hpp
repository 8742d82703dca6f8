// The messages of the ordinary module.
#pragma once

#include <tandem/fields.hpp>

struct Probe {
    std::uint32_t rounds = 0;
};
TANDEM_FIELDS(Probe, rounds)

struct Findings {
    std::uint64_t math_hash = 0;
    std::string text;
};
TANDEM_FIELDS(Findings, math_hash, text)
