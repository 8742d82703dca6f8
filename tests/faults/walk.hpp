// What the fault workload's clients send and see. Each step of a walker is emitted with its cause and its effect, and
// is folded into a digest, so that the outputs alone show whether they all belong to one execution.
#pragma once

#include <cstdint>
#include <string>
#include <tandem/tandem.hpp>

namespace walk {

// A client's input. It repeats its own producer and number, which a handler cannot otherwise see.
struct Push {
    std::string producer;
    std::uint64_t seq = 0;
    std::uint64_t nonce = 0;
    std::uint32_t hops = 0;  // How many further steps it causes, one after another.
};
TANDEM_FIELDS(Push, producer, seq, nonce, hops)

// A point in a walker's history: the reply to an input.
struct Mark {
    std::uint64_t number = 0;
    std::uint64_t digest = 0;
};
TANDEM_FIELDS(Mark, number, digest)

struct Step {
    std::string kind;         // "input", "message", "timer" or "idle".
    std::string origin;       // The producer, or the walker whose step caused this one.
    std::uint64_t cause = 0;  // The input's number, or that step's.
    std::uint64_t proof = 0;  // The input's nonce, or that step's digest.
    std::uint64_t now = 0;
    std::uint64_t draw = 0;
    std::uint64_t digest = 0;
    std::string sent_to;         // The walker that this step sent a message to, if any.
    std::uint64_t timer_us = 0;  // The delay of the timer that this step set, if any.
};
TANDEM_FIELDS(Step, kind, origin, cause, proof, now, draw, digest, sent_to, timer_us)

constexpr std::uint64_t walkers = 32;

}  // namespace walk
