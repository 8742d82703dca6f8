// The messages of the processes that these tests run: an account that misbehaves on request, and the parts of a flood.
#pragma once

#include <tandem/tandem.hpp>

namespace suspects {

struct Add {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Add, amount)

struct Total {
    std::int64_t total = 0;
    std::int64_t tariff = 0;  // What the running code bills for each unit.
};
TANDEM_FIELDS(Total, total, tariff)

enum class Way : std::uint8_t {
    throws,
    crashes,
    smashes_the_heap,
    recurses,
    loops,
    allocates,
    emits_too_much,
    sets_too_many_timers,
    sends_too_large_a_message,
    crashes_on_some_copies,
    emits_an_address,
    emits_uninitialised_memory,
    keeps_an_address,
    aborts,
    sets_timers_by_an_address,
};

struct Misbehave {
    Way way = Way::throws;
    std::string words;  // What it throws.
};
TANDEM_FIELDS(Misbehave, way, words)

// Sends to the witness, and then crashes unless its node's stack starts at one of these addresses.
struct OnlyOn {
    std::vector<std::uint64_t> stacks;
    bool crashes = true;  // Or else it sends again.
};
TANDEM_FIELDS(OnlyOn, stacks, crashes)

// Asks for a message to be passed on, so that it comes from a process and not from a client.
struct Relay {
    std::string to;
    std::optional<Misbehave> misbehave;
    Add add;
};
TANDEM_FIELDS(Relay, to, misbehave, add)

// What a lease does outside its handlers.
enum class Flaw : std::uint8_t {
    none,
    destructor_crashes,
    destructor_loops,
    loading_throws,
    loading_crashes,
    loading_loops,
    saving_crashes,
};

struct Spoil {
    Flaw flaw = Flaw::none;
};
TANDEM_FIELDS(Spoil, flaw)

struct Grow {
    std::uint64_t bytes = 0;
};
TANDEM_FIELDS(Grow, bytes)

struct Say {
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
};
TANDEM_FIELDS(Say, count, bytes)

struct Text {
    std::string text;
    std::vector<Text> quotes;
};
TANDEM_FIELDS(Text, text, quotes)

// Sends `burst` parcels to `to` in every `period`, until `length` has passed.
struct Flood {
    std::string to;
    std::int64_t burst = 0;
    std::chrono::milliseconds period{};
    std::chrono::milliseconds length{};
    std::uint64_t work = 0;  // Rounds of arithmetic that each parcel costs its receiver.
};
TANDEM_FIELDS(Flood, to, burst, period, length, work)

// Sends itself this message until it is killed.
struct Spin {};
TANDEM_FIELDS(Spin)

struct Traffic {
    bool flooding = false;
    std::int64_t sent = 0;
    std::int64_t received = 0;
    std::int64_t out_of_order = 0;
};
TANDEM_FIELDS(Traffic, flooding, sent, received, out_of_order)

}  // namespace suspects
