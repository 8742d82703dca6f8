// Carries states and messages from one version of a module to another. Fields and enumerators are matched by name. An
// added field takes its C++ default, and numbers may widen. Anything else needs an upgrade hook, or leave to lose data.
#pragma once

#include <algorithm>
#include <span>

#include "module/schema/schema.hpp"

namespace tandem::abi {
struct Director;
}

namespace tandem::schema {

// What an operator allows a deploy to lose: "Meter.total" names a field, and "Reading" whole messages.
using Drops = std::span<const std::string>;

inline bool is_dropped(Drops drops, std::string_view name) {
    return std::ranges::find(drops, name) != drops.end();
}

// Whether `next` can read the state, and every message of the same name, of each process type that it shares with
// `running`. The problem lists everything that stands in the way, and what to do about it. A type that `next` drops,
// and whether a removed field holds data, are left to the runtime, which has the processes.
[[nodiscard]] Problem check_upgrade(const Schema& running, const Schema& next, Drops drops = {});

// Whether `next` loses nothing of any message that `running` could send. Handlers go on sending during a deploy, so
// it is not enough that the messages which wait when it begins can be converted.
[[nodiscard]] Problem check_sendable_messages(const Schema& running, const Schema& next, Drops drops);

// A sentence for each difference that matters to what is stored.
std::vector<std::string> list_changes(const Schema& running, const Schema& next);

// Whether a state that was saved as `earlier` can go back to `process` without losing what a hook of `earlier`
// converted. Matched by name, a replaced field would look newly added, and one that kept its name would keep its new
// meaning. This is apart from check_upgrade because it matters only for states that the hook has in fact converted.
[[nodiscard]] Problem check_rollback(const Schema& running, const Process& earlier, const Schema& next,
                                     const Process& process, Drops drops);

// The place in `process.upgrades_from` of the hook for this earlier state, if there is one.
std::optional<std::size_t> find_upgrade_hook(const Schema& from, TypeId state, const Schema& to,
                                             const Process& process);
// The place in `to.message_hooks()` of the hook that turns `sent` into a message for `receiver`, if there is one.
std::optional<std::size_t> find_message_hook(const Schema& from, const Message& sent, const Schema& to,
                                             const Process& receiver);

struct Conversion {
    enum class Removed : std::uint8_t { dropped, refused_unless_default, refused };

    Removed removed = Removed::dropped;  // What becomes of a field that the target lacks.
    Drops drops;                         // These fields may be removed, and are reset if they cannot be converted.
    bool refuses_new_fields = false;     // A field that the source lacks is a problem.
    bool refuses_renames = false;        // It is one only if the same struct also loses a field.
    bool refuses_retyping = false;       // So is an integer for an enum, or another clock. A client may use either.
    Origin origin = Origin::module;
    std::size_t most_bytes = SIZE_MAX;
    bool vets = false;                  // It is a problem if a SavedAs changes a value in loading it.
    bool narrows = false;               // A value that fits may leave an optional, and go into a smaller integer.
    abi::Director* director = nullptr;  // Only for a state that is vetted slowly.
};

// These append to `out`, and leave it as it was if there is a problem.
[[nodiscard]] Problem transcode(const Schema& from, TypeId from_type, ByteView value, const Schema& to, TypeId to_type,
                                Buffer& out, const Conversion& rules = {});
// Turns a whole message that `from` knows into the one of the same name that `receiver`, a process of `to`, accepts.
[[nodiscard]] Problem transcode_message(const Schema& from, ByteView message, const Schema& to, const Process& receiver,
                                        Buffer& out, const Conversion& rules = {});

// Loading a map or a set merges the keys that are equal in its order, which no description shows. `kept` is what a
// module saved once it had loaded `given`.
[[nodiscard]] Problem check_entries_kept(const Schema& schema, TypeId type, ByteView given, ByteView kept,
                                         const Conversion& rules);
[[nodiscard]] bool holds_map_or_set(const Schema& schema, TypeId type);

}  // namespace tandem::schema
