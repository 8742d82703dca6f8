// The simulator's main process type. A cell emits a note of every event: its cause, its random draw, the time, and what
// it sent, all folded into a hash chain. So its readers alone can tell whether it had a single, fault-free history.
#pragma once

#include <atomic>
#include <memory>
#include <tandem/tandem.hpp>

#include "base/ids.hpp"
#include "module/module.hpp"

namespace tandem::sim {

// How a chain of events goes on: to any of so many cells, the sender too, for so many more steps.
struct Route {
    std::uint32_t cells = 0;
    std::uint32_t steps = 0;
};
TANDEM_FIELDS(Route, cells, steps)

// From a client.
struct Start {
    std::string client;
    std::uint64_t number = 0;
    Route route;
    std::string ballast;  // Kept in the state, to give snapshots a size.
};
TANDEM_FIELDS(Start, client, number, route, ballast)

// From another cell, and to itself by a timer. Each names the note of the event that sent it.
struct Hop {
    std::uint64_t note = 0;
    std::uint64_t chain = 0;
    Route route;
};
TANDEM_FIELDS(Hop, note, chain, route)

struct Alarm {
    std::uint64_t note = 0;
    std::uint64_t chain = 0;
    Route route;
};
TANDEM_FIELDS(Alarm, note, chain, route)

// Its handler throws.
struct Poison {};
TANDEM_FIELDS(Poison)

enum class Cause : std::uint8_t { input, message, timer };

struct Note {
    Cause cause = Cause::input;
    std::string from;
    std::uint64_t number = 0;  // Of the input, or of the note that this event stems from.
    std::uint64_t their_chain = 0;
    Time time;
    std::uint64_t draw = 0;
    std::vector<std::string> sent_to;
    std::optional<Time> alarm;
    std::uint64_t chain = 0;

    // The chain that this note must have, after one with `previous`.
    [[nodiscard]] std::uint64_t extend(std::uint64_t previous) const;
};
TANDEM_FIELDS(Note, cause, from, number, their_chain, time, draw, sent_to, alarm, chain)

// The reply to a Start, and the part of the state that a read is checked by.
struct Mark {
    std::uint64_t notes = 0;
    std::uint64_t chain = 0;
};
TANDEM_FIELDS(Mark, notes, chain)

// `Message` is the version of Hop that it sends and takes.
template <class Message>
struct BasicCell {
    Mark mark;
    std::string ballast;

    void on(Context& ctx, const Start& start);
    void on(Context& ctx, const Message& hop);
    void on(Context& ctx, const Alarm& alarm);
    void on(Context& ctx, const Poison& poison);
    void step(Context& ctx, Note note, Route route);
};
using Cell = BasicCell<Hop>;
TANDEM_FIELDS(Cell, mark, ballast)

// For Options::handler_time. A quarter of all events seem to take a second, and no two copies agree on which.
const std::atomic<Duration>& fickle_handler_time();

std::string cell_name(std::size_t number);
std::shared_ptr<const Module> cell_module();
// The same behaviour with another layout of Hop, so that messages must be converted while a deploy is under way.
std::shared_ptr<const Module> next_cell_module();
// The same two, with dials beside the cells.
std::shared_ptr<const Module> module_with_dials();
std::shared_ptr<const Module> next_module_with_dials();

}  // namespace tandem::sim
