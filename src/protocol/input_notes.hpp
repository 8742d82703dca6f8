// What may follow a request::Input in its payload. Most inputs need none of these, and so pay no byte for them.
#pragma once

#include <variant>

#include "base/hash.hpp"
#include "base/wire.hpp"
#include "protocol/cut_requests.hpp"

namespace tandem {

// Tells a repeat of an input from a different input under the same number or key. Zero stands for "not known".
using InputDigest = std::uint32_t;

inline InputDigest digest_from(std::uint64_t hash) {
    const auto digest = static_cast<InputDigest>(hash);
    return digest == 0 ? 1 : digest;
}

// Whom a producer belongs to: the hash of a token's name. Only an admin chooses names, so 32 bits are enough.
enum class OwnerId : std::uint32_t { nobody };

inline OwnerId owner_id(std::string_view name) {
    return OwnerId{digest_from(hash64(name))};
}

// 128 bits of an idempotency key's hash.
struct KeyId {
    wire::Fixed64 low{};
    wire::Fixed64 high{};
    friend bool operator==(const KeyId&, const KeyId&) = default;
};

namespace input_note {

// Of what the client sent, which no deploy changes. Without this note, that is the message itself.
struct Digest {
    InputDigest digest = 0;
};

// With a producer's first input to a process, so that producers can be listed by name.
struct Producer {
    ByteView name;
};

// With an input under an idempotency key.
struct Key {
    KeyId id;
};

// The input has no message, because only an earlier module accepts it. Unless it is a repeat, it is refused.
struct Outdated {
    // The problem of a probe, which asks whether an input is a repeat without putting its message in the log. No
    // schema's problem has a control character.
    static constexpr std::string_view body_is_needed = "\x01";

    ByteView problem;
};

// The gateway sent it before an earlier input of this producer to this process was answered.
struct Follows {};

// The gateway made the message by this module's defaults and enumerators. A shard that runs another answers Modules,
// unless the input is a repeat or has an Alternative for that module.
struct ReadBy {
    ModuleHash module{};
};

// During a deploy, what the module that is being deployed makes of the same input.
struct Alternative {
    ModuleHash module{};
    ByteView message;  // Empty if it is the same.
    ByteView problem;  // Empty unless that module refuses it.
};

// A line of a batch. Unless it is a repeat, it is answered Busy while the line before it has no outcome.
struct InBatch {
    std::uint64_t batch = 0;  // Differs among those of one gateway.
    std::uint64_t line = 0;   // From 1.
    std::uint64_t after = 0;  // The latest earlier line to that process whose outcome the gateway lacks, if any.
    bool is_resent = false;
};

// The digest that an earlier release gave this input, if that differs. A repeat may match either.
struct FormerDigest {
    InputDigest digest = 0;
};

// The producer has the answers through this number, and will repeat none of those inputs.
struct Acknowledged {
    std::uint64_t through = 0;
};

// The producer's numbers run through all processes (position_requests.hpp). The input is the
// process's next if that has had the number `after`, and the shard has reached that position.
struct Skips {
    std::uint64_t after = 0;
    std::uint64_t position = 0;
    std::uint64_t reach = 0;
};

// The name of the token that sent it.
struct Caller {
    ByteView name;
};

// One byte in place of the Caller that most inputs have.
struct ByAdmin {
    static constexpr std::string_view name = "admin";
};

// An input has one of these two. One from a gateway that has yet to hear of the upgrade
// has neither, and must not pass for unlimited.
struct Limits {
    ByteView bytes;  // As SenderLimits has them.
};
struct NoLimits {};

// From `since::owned_producers` on, if the token was made to stand for another. Otherwise its Caller is the owner.
struct Owner {
    OwnerId id{};
};

// From `since::vouched_repeats` on. Nothing shows that the sender is sure of its count, so a repeat that cannot be
// compared is answered Unvouched.
struct Unvouched {};

// From `since::mail_while_held` on. It is an admin's, so a shard that is held after a restore keeps it as mail.
struct EvenIfHeld {};

// From `since::kept_refusals` on, with a key. If the input is refused, so is every repeat of it that has this note.
struct KeepsRefusal {};

// From `since::portable_keys` on, with a key. Its digest as a client that spells enumerators the other way would have
// it: by number in place of by name, or the reverse. A repeat may match this too.
struct RespeltDigest {
    InputDigest digest = 0;
};

using Any =
    std::variant<Digest, Producer, Key, Outdated, Follows, ReadBy, Alternative, InBatch, FormerDigest, Acknowledged,
                 Skips, Caller, ByAdmin, Limits, NoLimits, Owner, Unvouched, EvenIfHeld, KeepsRefusal, RespeltDigest>;

}  // namespace input_note

// The longest name of a producer that is logged. One with a longer name is listed by its hash.
inline constexpr std::size_t longest_listed_producer = 200;

// All the notes of one input, as plain values. Each is absent if it has its default.
struct InputNotes {
    InputDigest digest = 0;
    ByteView producer;
    KeyId key;
    ByteView outdated;
    bool follows = false;
    std::optional<ModuleHash> read_by;  // Zero if the gateway knows of no code.
    input_note::Alternative alternative;
    input_note::InBatch in_batch;
    InputDigest former_digest = 0;
    InputDigest respelt_digest = 0;
    std::optional<std::uint64_t> acknowledged;
    std::optional<input_note::Skips> skips;
    ByteView caller;
    std::optional<ByteView> limits;
    OwnerId stands_for{};
    bool is_unvouched = false;
    bool even_if_held = false;
    bool keeps_refusal = false;

    [[nodiscard]] OwnerId owner() const { return stands_for != OwnerId::nobody ? stands_for : owner_id(caller); }

    void put(Buffer& out) const {
        const auto put_if = [&](bool present, const auto& note) {
            if (present) wire::put_frame<input_note::Any>(out, note);
        };
        put_if(digest != 0, input_note::Digest{digest});
        put_if(!producer.empty() && producer.size() <= longest_listed_producer, input_note::Producer{producer});
        put_if(key != KeyId{}, input_note::Key{key});
        put_if(!outdated.empty(), input_note::Outdated{outdated});
        put_if(read_by.has_value(), input_note::ReadBy{read_by.value_or(ModuleHash{})});
        put_if(alternative.module != ModuleHash{}, alternative);
        put_if(in_batch.line != 0, in_batch);
        put_if(former_digest != 0, input_note::FormerDigest{former_digest});
        put_if(acknowledged.has_value(), input_note::Acknowledged{acknowledged.value_or(0)});
        put_if(skips.has_value(), skips.value_or(input_note::Skips{}));
        const bool is_by_admin = caller == input_note::ByAdmin::name;
        put_if(is_by_admin, input_note::ByAdmin{});
        put_if(!is_by_admin && !caller.empty(), input_note::Caller{caller});
        if (limits) limits->empty() ? put_if(true, input_note::NoLimits{}) : put_if(true, input_note::Limits{*limits});
        put_if(stands_for != OwnerId::nobody, input_note::Owner{stands_for});
        put_if(is_unvouched, input_note::Unvouched{});
        put_if(even_if_held, input_note::EvenIfHeld{});
        put_if(keeps_refusal, input_note::KeepsRefusal{});
        put_if(respelt_digest != 0, input_note::RespeltDigest{respelt_digest});
        put_if(follows, input_note::Follows{});
    }

    // False if they are malformed.
    bool read(ByteView notes) {
        const wire::Overloaded take{[&](const input_note::Digest& note) { digest = note.digest; },
                                    [&](const input_note::Producer& note) { producer = note.name; },
                                    [&](const input_note::Key& note) { key = note.id; },
                                    [&](const input_note::Outdated& note) { outdated = note.problem; },
                                    [&](const input_note::ReadBy& note) { read_by = note.module; },
                                    [&](const input_note::Alternative& note) { alternative = note; },
                                    [&](const input_note::InBatch& note) { in_batch = note; },
                                    [&](const input_note::FormerDigest& note) { former_digest = note.digest; },
                                    [&](const input_note::Acknowledged& note) { acknowledged = note.through; },
                                    [&](const input_note::Skips& note) { skips = note; },
                                    [&](const input_note::Caller& note) { caller = note.name; },
                                    [&](input_note::ByAdmin /*note*/) { caller = input_note::ByAdmin::name; },
                                    [&](const input_note::Limits& note) { limits = note.bytes; },
                                    [&](input_note::NoLimits /*note*/) { limits = ByteView(); },
                                    [&](const input_note::Owner& note) { stands_for = note.id; },
                                    [&](input_note::Unvouched /*note*/) { is_unvouched = true; },
                                    [&](input_note::EvenIfHeld /*note*/) { even_if_held = true; },
                                    [&](input_note::KeepsRefusal /*note*/) { keeps_refusal = true; },
                                    [&](const input_note::RespeltDigest& note) { respelt_digest = note.digest; },
                                    [&](const input_note::Follows& /*note*/) { follows = true; }};
        return wire::for_each_frame<input_note::Any>(notes, take).empty();
    }
};

}  // namespace tandem
