// What a module says about itself, as plain data: enough to read and write its messages and states without its code.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tandem/fields.hpp"

namespace tandem::description {

// A later format only adds lists at the end of Module, which an earlier one is taken to have empty.
inline constexpr std::uint32_t format = 2;

using TypeId = std::uint32_t;  // A place in Module::types.

// Fingerprints depend on these numbers, so new kinds go at the end.
enum class Kind : std::uint8_t {
    boolean,
    signed_integer,    // `size` bytes wide. An enum is its underlying integer, and an Enum.
    unsigned_integer,  // `size` bytes wide.
    floating,          // `size` bytes wide.
    text,
    array,      // Exactly `size` of parts[0].
    list,       // Any number of parts[0].
    set,        // Any number of distinct parts[0].
    map,        // From parts[0] to parts[1].
    optional,   // Nothing, or parts[0].
    tuple,      // Each of the parts. A pair is one too.
    structure,  // Named parts.
    variant,    // One of the named parts.
};

struct Part {
    std::string name;
    TypeId type = 0;
    std::string initial;  // The encoded value that a new struct has here; empty if that is all zeros.
};
TANDEM_FIELDS(Part, name, type, initial)

struct Type {
    Kind kind = Kind::boolean;
    std::uint64_t size = 0;
    std::string name;  // A struct's name, or the unit of a number that is a duration, a time or a date.
    std::vector<Part> parts;
};
TANDEM_FIELDS(Type, kind, size, name, parts)

struct Message {
    std::string name;
    std::uint32_t fingerprint = 0;
    TypeId type = 0;
};
TANDEM_FIELDS(Message, name, fingerprint, type)

struct Process {
    std::string name;
    TypeId state = 0;
    std::vector<Message> accepts;
    std::vector<TypeId> upgrades_from;  // Earlier states that the process has a hook for.
    // The output keeps at least this much. So it does the cluster's default, but for remark::counts_records.
    std::uint64_t keep_output_seconds = 0;
    std::uint64_t keep_output_records = 0;
};
TANDEM_FIELDS(Process, name, state, accepts, upgrades_from, keep_output_seconds, keep_output_records)

struct Enumerator {
    std::string name;
    std::int64_t number = 0;
    friend bool operator==(const Enumerator&, const Enumerator&) = default;
};
TANDEM_FIELDS(Enumerator, name, number)

struct Enum {
    TypeId type = 0;
    std::string name;
    std::vector<Enumerator> enumerators;
    bool has_or = false;  // Its author has given it an operator|.
};
TANDEM_FIELDS(Enum, type, name, enumerators, has_or)

// Turns a message of an earlier version into `later`.
struct MessageHook {
    TypeId earlier = 0;
    Message later;
};
TANDEM_FIELDS(MessageHook, earlier, later)

// Which messages of a process type are special, by fingerprint.
struct Rules {
    std::vector<std::uint32_t> internal;   // No client may send these.
    std::vector<std::uint32_t> starts_on;  // If it is empty, any message starts a process.
    std::vector<std::uint32_t> purposes;   // These have a handler for the timeout of an ask.
};
TANDEM_FIELDS(Rules, internal, starts_on, purposes)

struct Table {
    std::string name;
    Message value;
};
TANDEM_FIELDS(Table, name, value)

// A module's last type may be a struct of this name, which nothing holds. Each of its parts is a remark on the part's
// type. Boxes and clients of 0.5.0 pass over it, whereas they would refuse one more list in Module.
inline constexpr std::string_view remarks_name = "tandem.remarks";

// The names of those parts.
namespace remark {
inline constexpr std::string_view clock = "clock";                  // A time of the clock `initial`, not the system's.
inline constexpr std::string_view unlisted_enum = "unlisted enum";  // Named `initial`. No enumerator of it was found.
inline constexpr std::string_view only_in_asks = "only in asks";  // The process `initial` has no plain handler for it.
inline constexpr std::string_view reloaded = "reloaded";          // See abi::Module::message_upgrades.
inline constexpr std::string_view vetted = "vetted";              // Likewise.
inline constexpr std::string_view always_vetted = "always vetted";  // A state or table that loads may still be refused.
inline constexpr std::string_view choice = "choice";  // This string is `initial`, or another of its choices.
inline constexpr std::string_view number_choice = "number choice";  // Likewise for a number, in decimal.
inline constexpr std::string_view always_loads = "always loads";  // Loading this state calls none of the author's code.
// These two come in pairs. The service `initial` takes the first type, and answers with the second.
inline constexpr std::string_view service_request = "service request";
inline constexpr std::string_view service_reply = "service reply";
// Calls to the service `initial` with this request need no names.
inline constexpr std::string_view harmless_to_repeat = "harmless to repeat";
// The process `initial` has a handler for tandem::Undelivered together with this purpose.
inline constexpr std::string_view refusal_ends_ask = "refusal ends ask";
inline constexpr std::string_view reads_caller = "reads caller";  // Some handler does. The type means nothing.
inline constexpr std::string_view ends_asks = "ends asks";        // Likewise.
// The process `initial` keeps just its `keep_output_records`. Before 0.6.0, a number under the default meant nothing.
inline constexpr std::string_view counts_records = "counts records";
}  // namespace remark

struct Module {
    std::uint32_t format = description::format;
    std::vector<Type> types;
    std::vector<Message> messages;  // Every type that is accepted, sent, emitted or replied.
    std::vector<Process> processes;
    // From format 2 on.
    std::vector<Enum> enums;
    std::vector<std::uint32_t> sendable;  // The fingerprints of what handlers send, schedule or reply.
    std::vector<MessageHook> message_hooks;
    std::vector<Rules> rules;  // In the order of `processes`.
    std::vector<Table> tables;
};
TANDEM_FIELDS(Module, format, types, messages, processes, enums, sendable, message_hooks, rules, tables)

}  // namespace tandem::description
